//! A set of a take's recent units, laid out by frame.
//!
//! A viewer asks about every track of a few frames, which here are a few neighbouring words.

use panorelay_proto::prefetch::prefetch;
use panorelay_proto::unit::{Frame, MAX_CHAIN_FRAMES, Track, UnitId};

/// A frame is remembered until one this much later comes: more than any chain spans.
pub(super) const MEMORY_FRAMES: Frame = 2 * MAX_CHAIN_FRAMES;
/// A viewer is mostly busy with the next frame, those that its delay holds, and their parents.
const BUSY_FRAMES: usize = 14;

#[derive(Clone, Debug)]
pub(super) struct Units {
    /// A ring of rows. Each is a frame's number, then one bit for each track.
    rows: Vec<u64>,
    row_words: usize,
    latest: Frame,
}

/// The tracks that a set has of one frame.
#[derive(Clone, Copy)]
pub(super) struct Tracks<'a>(&'a [u64]);

impl Tracks<'_> {
    pub fn contains(self, track: Track) -> bool {
        self.0.get(place(track) / 64).is_some_and(|word| word & bit(track) != 0)
    }
}

impl Units {
    pub fn new(tracks: usize) -> Self {
        let row_words = 1 + (tracks + 1).div_ceil(64);
        Self { rows: vec![0; row_words * MEMORY_FRAMES as usize], row_words, latest: 0 }
    }

    pub fn of(&self, frame: Frame) -> Tracks<'_> {
        let row = &self.rows[self.start(frame)..][..self.row_words];
        Tracks(if row[0] == u64::from(frame) { &row[1..] } else { &[] })
    }

    pub fn insert(&mut self, track: Track, frame: Frame) {
        self.latest = self.latest.max(frame);
        self.word(track, frame).into_iter().for_each(|word| *word |= bit(track));
    }

    pub fn remove(&mut self, track: Track, frame: Frame) {
        self.word(track, frame).into_iter().for_each(|word| *word &= !bit(track));
    }

    /// The newest unit of each track but the original, in order of age and then of track.
    pub fn newest(&self) -> Vec<UnitId> {
        let (mut ids, mut seen) = (Vec::new(), vec![0; self.row_words - 1]);
        for frame in (0..=self.latest).rev().take(MEMORY_FRAMES as usize) {
            let words = seen.iter_mut().zip(self.of(frame).0);
            for (first, (seen, word)) in (0..).step_by(64).zip(words) {
                while word & !*seen != 0 {
                    let offset = (word & !*seen).trailing_zeros() as u16;
                    let track = (first + offset).checked_sub(1).map(Track);
                    ids.extend(track.map(|track| UnitId { track, frame }));
                    *seen |= 1 << offset;
                }
            }
        }
        ids
    }

    /// Asks the processor for the frames that a viewer is busy with.
    pub fn prefetch(&self) {
        let end = self.start(self.latest + 1) + self.row_words;
        prefetch(&self.rows[end.saturating_sub(BUSY_FRAMES * self.row_words)..end]);
    }

    /// Where a unit's bit is, unless a later frame has taken its row.
    fn word(&mut self, track: Track, frame: Frame) -> Option<&mut u64> {
        let start = self.start(frame);
        let row = &mut self.rows[start..][..self.row_words];
        if row[0] < u64::from(frame) {
            row.fill(0);
            row[0] = u64::from(frame);
        }
        (row[0] == u64::from(frame)).then(|| &mut row[1 + place(track) / 64])
    }

    fn start(&self, frame: Frame) -> usize {
        (frame % MEMORY_FRAMES) as usize * self.row_words
    }
}

/// Which bit of a row is a track's. The original, whose number is far beyond the others', has the first.
fn place(track: Track) -> usize {
    if track == Track::ORIGINAL { 0 } else { track.index() + 1 }
}

fn bit(track: Track) -> u64 {
    1 << (place(track) % 64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_gives_way_to_a_much_later_one_and_never_to_an_earlier() {
        let (mut units, later) = (Units::new(98), 5 + MEMORY_FRAMES);
        units.insert(Track(97), 5);
        assert!(units.of(5).contains(Track(97)) && !units.of(5).contains(Track(33)));
        assert!(!units.of(later).contains(Track(97)));
        units.insert(Track(0), later);
        units.insert(Track(1), 5);
        assert!(!units.of(5).contains(Track(97)) && !units.of(5).contains(Track(1)));
        let held = [0, 1, 97].map(|track| units.of(later).contains(Track(track)));
        assert_eq!(held, [true, false, false]);
    }

    #[test]
    fn each_track_has_one_newest() {
        let mut units = Units::new(98);
        let held = [(97, 250), (97, 260), (0, 261), (0, 255), (3, 100)];
        held.into_iter().for_each(|(track, frame)| units.insert(Track(track), frame));
        let newest: Vec<_> = units.newest().iter().map(|id| (id.track.0, id.frame)).collect();
        assert_eq!(newest, [(0, 261), (97, 260), (3, 100)]);
    }
}
