//! Holds pictures back for sound that comes long after them. Decoded, only few could wait.

use std::collections::VecDeque;

use super::clock::SECOND;
use super::piece::{Kind, Piece};

/// Sound that is no later than this is left to the timeline.
const SHORT_LAG: i64 = SECOND * 3 / 4;
/// The longest that pictures are held. With the timeline's own wait, more would make the decoder seem hung.
const MAX_LAG: i64 = 7 * SECOND;
const MAX_BYTES: usize = 64 << 20;
/// What each piece counts for at least.
const MIN_BYTES: usize = 256;

/// Pieces of pictures that wait for their sound, for as long as sound has been seen to need.
#[derive(Default)]
pub struct Holdback {
    /// Each after the time of its picture.
    pieces: VecDeque<(i64, Vec<u8>)>,
    bytes: usize,
    /// The newest time of each kind.
    picture: i64,
    sound: i64,
    lag: i64,
}

impl Holdback {
    /// Notes a piece, and says whether it has kept it.
    pub fn keeps(&mut self, piece: &Piece) -> bool {
        if let Some(time) = piece.time_of(Kind::Sound) {
            self.sound = time;
            self.lag = (self.picture - time).clamp(self.lag, MAX_LAG);
        }
        self.picture = piece.time_of(Kind::Picture).unwrap_or(self.picture);
        let is_kept = piece.kind == Kind::Picture && self.lag > SHORT_LAG;
        if is_kept {
            self.bytes += piece.bytes.len().max(MIN_BYTES);
            self.pieces.push_back((self.picture, piece.bytes.clone()));
        }
        is_kept
    }

    /// The next piece that need wait no longer.
    pub fn release(&mut self) -> Option<Vec<u8>> {
        let due = self.sound.max(self.picture - self.lag) + SHORT_LAG;
        let is_full = self.bytes > MAX_BYTES;
        self.pieces.front().filter(|(time, _)| is_full || *time <= due)?;
        let (_, bytes) = self.pieces.pop_front()?;
        self.bytes -= bytes.len().max(MIN_BYTES);
        Some(bytes)
    }

    /// All that is still held.
    pub fn rest(self) -> impl Iterator<Item = Vec<u8>> {
        self.pieces.into_iter().map(|(_, bytes)| bytes)
    }
}
