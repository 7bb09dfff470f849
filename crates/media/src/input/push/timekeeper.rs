//! Times a stream that is only passed on, so that each of its tilers can be told where in it they begin.

use std::collections::VecDeque;

use super::pump::decoded_s;
use super::timed::{Timed, TimedPieces};
use crate::input::demux::{Container, Kind};
use crate::{Lineage, Provenance};

/// A keyframe at which the stream may be cut.
struct Key {
    /// How many bytes come before it, and how many pictures.
    offset: u64,
    picture: u64,
    /// None while it waits for the clock.
    time_s: Option<f64>,
}

/// Follows one stream with the same clock as its first tiler has.
pub struct Timekeeper {
    seed: [u8; 32],
    pieces: TimedPieces,
    /// How many bytes it has been given.
    len: u64,
    keys: VecDeque<Key>,
    /// How many pictures have been timed, and when the next is expected.
    pictures: u64,
    next_s: Option<f64>,
    fps: f64,
}

impl Timekeeper {
    /// For a stream that is about to begin.
    pub fn new(container: Container) -> Self {
        let (seed, pieces) = (Lineage::default().seed(), TimedPieces::without_reader(container));
        let (len, keys, pictures, next_s, fps) = Default::default();
        Self { seed, pieces, len, keys, pictures, next_s, fps }
    }

    /// How many of the stream's bytes it has taken.
    pub fn offset(&self) -> u64 {
        self.len
    }

    /// Takes the next ones.
    pub fn push(&mut self, bytes: &[u8]) {
        self.len += bytes.len() as u64;
        self.pieces.push(bytes);
        while let Some(Timed { piece, fps, .. }) = self.pieces.pop() {
            let time = piece.time_of(Kind::Picture).filter(|_| piece.begins_picture);
            let Some(time_s) = time.map(decoded_s) else { continue };
            if let Ok(nth) = self.keys.binary_search_by_key(&self.pictures, |key| key.picture) {
                self.keys[nth].time_s = Some(time_s);
            }
            self.pictures += 1;
            (self.next_s, self.fps) = (Some(time_s + 1.0 / fps), fps);
        }
    }

    /// Notes that the next byte begins a keyframe.
    pub fn mark_cut(&mut self) {
        let picture = self.pictures + self.pieces.untimed_pictures();
        self.keys.push_back(Key { offset: self.len, picture, time_s: None });
    }

    /// Forgets the cuts before an offset.
    pub fn forget_before(&mut self, offset: u64) {
        while self.keys.pop_front_if(|key| key.offset < offset).is_some() {}
    }

    /// What a tiler is told that gets the stream from its start, or from the cut at this offset.
    pub fn provenance(&self, offset: u64) -> Provenance {
        let foreseen_s = |key: &Key| {
            let nth = key.picture.checked_sub(self.pictures)?;
            self.pieces.foreseen_times().nth(nth as usize).map(decoded_s)
        };
        // The clock knows nothing yet of a keyframe that is not whole.
        let counted_s =
            |key: &Key| Some(self.next_s? + (key.picture as f64 - self.pictures as f64) / self.fps);
        let key = self.keys.iter().find(|key| key.offset == offset);
        let first_key_s =
            key.and_then(|key| key.time_s.or_else(|| foreseen_s(key)).or_else(|| counted_s(key)));
        Provenance { seed: self.seed, first_key_s, deleted_s: None }
    }
}
