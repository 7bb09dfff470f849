//! A set of recent frames of one track.

use panorelay_proto::unit::{Frame, MAX_CHAIN_FRAMES};

/// Enough words for the longest chain and 64 frames more, wherever in its word the newest frame is.
const WORDS: usize = MAX_CHAIN_FRAMES as usize / 64 + 2;

/// Remembers more frames, up to the newest, than any chain spans.
///
/// The newest come first in memory, so that the usual question reads one line of the CPU's cache.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C)]
pub(crate) struct RecentFrames {
    /// Which run of 64 frames `words[0]` stands for. Each further word stands for the run before.
    newest_word: u32,
    words: [u64; WORDS],
}

impl RecentFrames {
    pub fn insert(&mut self, frame: Frame) {
        let word = frame / 64;
        if word > self.newest_word {
            self.words = std::array::from_fn(|age| self.word(word.wrapping_sub(age as u32)));
            self.newest_word = word;
        }
        if let Some(word) = self.words.get_mut((self.newest_word - word) as usize) {
            *word |= 1 << (frame % 64);
        }
    }

    pub fn remove(&mut self, frame: Frame) {
        let age = self.newest_word.wrapping_sub(frame / 64);
        if let Some(word) = self.words.get_mut(age as usize) {
            *word &= !(1 << (frame % 64));
        }
    }

    /// The part that questions about the newest frames read, for a prefetch.
    pub fn newest(&self) -> &[u64] {
        &self.words[..2]
    }

    pub fn contains(&self, frame: Frame) -> bool {
        self.word(frame / 64) >> (frame % 64) & 1 == 1
    }

    /// One bit for each of the 64 frames from `first`, lowest first.
    pub fn window(&self, first: Frame) -> u64 {
        let pair = u128::from(self.word(first / 64 + 1)) << 64 | u128::from(self.word(first / 64));
        (pair >> (first % 64)) as u64
    }

    fn word(&self, word: u32) -> u64 {
        self.words.get(self.newest_word.wrapping_sub(word) as usize).copied().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_slides_forward_and_forgets_the_oldest() {
        let mut set = RecentFrames::default();
        [3, 63, 64, 66, 639].into_iter().for_each(|frame| set.insert(frame));
        assert_eq!(set.window(62), 0b10110);
        set.insert(640);
        set.remove(66);
        let held = [3, 63, 64, 66, 639, 640].map(|frame| set.contains(frame));
        assert_eq!(held, [false, false, true, false, true, true]);
    }
}
