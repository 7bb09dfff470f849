//! A set of recent frames of one track.

use std::array::from_fn;

use panorelay_proto::unit::{Frame, MAX_CHAIN_FRAMES};

/// Enough words for the longest chain and 64 frames more, wherever in its word the newest frame is.
const WORDS: usize = MAX_CHAIN_FRAMES as usize / 64 + 2;
/// The words that are kept inline. Nearly every question is about those.
const NEW_WORDS: usize = 2;

/// Remembers more frames, up to the newest, than any chain spans.
///
/// A viewer has one for each track, and two fit one line of the CPU's cache.
#[derive(Clone, Debug, Default)]
#[repr(align(32))]
pub(crate) struct RecentFrames {
    /// Which run of 64 frames `new[0]` stands for. Each further word stands for the run before.
    newest_word: u32,
    new: [u64; NEW_WORDS],
    /// The words after those. None until one of them has a frame.
    old: Option<Box<[u64; WORDS - NEW_WORDS]>>,
}

impl RecentFrames {
    pub fn insert(&mut self, frame: Frame) {
        let word = frame / 64;
        if word > self.newest_word {
            let aged = |age: usize| self.word(word.wrapping_sub(age as u32));
            let (new, old) = (from_fn(aged), from_fn(|age| aged(NEW_WORDS + age)));
            (self.newest_word, self.new) = (word, new);
            self.old = old.iter().any(|&word| word != 0).then(|| Box::new(old));
        }
        if let Some(word) = self.word_mut(word) {
            *word |= 1 << (frame % 64);
        }
    }

    /// Inserts `last` and every frame that its chain could span.
    pub fn insert_up_to(&mut self, last: Frame) {
        self.insert(last);
        let first = last.saturating_sub(MAX_CHAIN_FRAMES);
        for start in (first / 64..=last / 64).map(|word| word * 64) {
            let from_first = u64::MAX << first.saturating_sub(start);
            let up_to_last = u64::MAX >> (start + 63).saturating_sub(last);
            if let Some(word) = self.word_mut(start / 64) {
                *word |= from_first & up_to_last;
            }
        }
    }

    pub fn remove(&mut self, frame: Frame) {
        if let Some(word) = self.word_mut(frame / 64) {
            *word &= !(1 << (frame % 64));
        }
    }

    pub fn contains(&self, frame: Frame) -> bool {
        self.window(frame) & 1 == 1
    }

    /// One bit for each of the 64 frames from `first`, lowest first.
    #[inline]
    pub fn window(&self, first: Frame) -> u64 {
        // Nearly always the inline words hold the answer, which then takes no further branch.
        let inline = u128::from(self.new[0]) << 64 | u128::from(self.new[1]);
        match (u64::from(first) + 64).checked_sub(u64::from(self.newest_word) * 64) {
            Some(shift) => inline.unbounded_shr(shift.min(128) as u32) as u64,
            None => self.old_window(first),
        }
    }

    #[cold]
    fn old_window(&self, first: Frame) -> u64 {
        let pair = u128::from(self.word(first / 64 + 1)) << 64 | u128::from(self.word(first / 64));
        (pair >> (first % 64)) as u64
    }

    fn word(&self, word: u32) -> u64 {
        match self.newest_word.wrapping_sub(word) as usize {
            age @ ..NEW_WORDS => self.new[age],
            age @ NEW_WORDS..WORDS => self.old.as_ref().map_or(0, |old| old[age - NEW_WORDS]),
            _ => 0,
        }
    }

    fn word_mut(&mut self, word: u32) -> Option<&mut u64> {
        match self.newest_word.wrapping_sub(word) as usize {
            age @ ..NEW_WORDS => Some(&mut self.new[age]),
            age @ NEW_WORDS..WORDS => Some(&mut self.old.get_or_insert_default()[age - NEW_WORDS]),
            _ => None,
        }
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
        assert_eq!([set.window(576), set.window(639), set.window(640)], [1 << 63, 1, 0]);
        set.insert(640);
        set.remove(66);
        let held = [3, 63, 64, 66, 639, 640].map(|frame| set.contains(frame));
        assert_eq!(held, [false, false, true, false, true, true]);
    }

    #[test]
    fn a_chains_span_is_inserted_as_its_frames_would_be_one_by_one() {
        for before in [0, 130, 700, 1500] {
            for last in [0, 63, 64, 511, 512, 575, 576, 1000, 1301] {
                let mut at_once = RecentFrames::default();
                at_once.insert(before);
                let mut singly = at_once.clone();
                at_once.insert_up_to(last);
                (last.saturating_sub(MAX_CHAIN_FRAMES)..=last).for_each(|it| singly.insert(it));
                assert!((0..1600).all(|it| at_once.contains(it) == singly.contains(it)), "{last}");
            }
        }
    }
}
