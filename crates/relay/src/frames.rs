//! A set of recent frames of one track.

use panorelay_proto::unit::Frame;

/// Remembers at least the 192 frames up to the newest, which is more than any chain spans.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RecentFrames {
    /// Which run of 64 frames `words[0]` stands for.
    first_word: u32,
    words: [u64; 4],
}

impl RecentFrames {
    pub fn insert(&mut self, frame: Frame) {
        let word = frame / 64;
        if word > self.first_word + 3 {
            let first_word = word - 3;
            self.words = std::array::from_fn(|index| self.word(first_word + index as u32));
            self.first_word = first_word;
        }
        if let Some(index) = word.checked_sub(self.first_word) {
            self.words[index as usize] |= 1 << (frame % 64);
        }
    }

    pub fn remove(&mut self, frame: Frame) {
        let index = (frame / 64).wrapping_sub(self.first_word);
        if let Some(word) = self.words.get_mut(index as usize) {
            *word &= !(1 << (frame % 64));
        }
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
        self.words.get(word.wrapping_sub(self.first_word) as usize).copied().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_slides_forward_and_forgets_the_oldest() {
        let mut set = RecentFrames::default();
        [3, 63, 64, 66, 255].into_iter().for_each(|frame| set.insert(frame));
        assert_eq!(set.window(62), 0b10110);
        set.insert(256);
        set.remove(66);
        let held = [3, 63, 64, 66, 255, 256].map(|frame| set.contains(frame));
        assert_eq!(held, [false, false, true, false, true, true]);
    }
}
