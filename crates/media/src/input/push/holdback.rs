//! Holds pictures back for sound that comes long after them. Decoded, only few could wait.

use std::collections::VecDeque;

use crate::input::demux::{Kind, Piece, SECOND};

/// Sound that is no later than this is left to the timeline.
const SHORT_LAG: i64 = SECOND * 3 / 4;
/// The timeline may give up a picture's sound once it has pictures for this long after it, counting
/// no step for more than the second.
const TIMELINE_WAIT: i64 = SECOND * 95 / 100;
const MAX_STEP: i64 = SECOND / 4;
/// The longest that pictures are held.
pub const MAX_LAG: i64 = 30 * SECOND;
/// A lag is forgotten once sound has gained more than this, or the picture would stand still that long when sound stops.
const REMEMBERED_LAG: i64 = 7 * SECOND;
const MAX_BYTES: usize = 64 << 20;
/// More pictures than the timeline's wait holds.
const MAX_PASSED: usize = 256;
/// How long after a picture others may come that are shown before it.
const MAX_REORDERING: i64 = SECOND;

/// Pieces of pictures that wait for their sound, for as long as sound has been seen to need.
#[derive(Default)]
pub struct Holdback {
    /// Each after the time of its picture.
    pieces: VecDeque<(i64, Piece)>,
    bytes: usize,
    /// The times of the latest pictures that have gone on, newest first.
    passed: VecDeque<i64>,
    /// The time of the last picture that has gone on and is shown after all others, and when that is.
    anchor: (i64, i64),
    /// The newest time of each kind.
    picture: i64,
    sound: i64,
    pub lag: i64,
}

impl Holdback {
    /// One for sound that is known to `lag`.
    pub fn new(lag: i64) -> Self {
        Self { lag, ..Self::default() }
    }

    /// Notes a piece that has gone on without it.
    pub fn skip(&mut self, piece: &Piece) {
        self.sound = piece.time_of(Kind::Sound).unwrap_or(self.sound);
        self.picture = piece.time_of(Kind::Picture).unwrap_or(self.picture);
        self.pass(piece);
    }

    /// Notes a piece, and says whether it has kept it.
    pub fn keeps(&mut self, piece: &Piece) -> bool {
        if let Some(time) = piece.time_of(Kind::Sound) {
            let lag =
                Some(self.picture - time).filter(|lag| (0..=MAX_LAG).contains(lag)).unwrap_or(0);
            (self.sound, self.lag) = (time, self.lag.clamp(lag, lag + REMEMBERED_LAG));
        }
        self.picture = piece.time_of(Kind::Picture).unwrap_or(self.picture);
        let is_kept = piece.kind == Kind::Picture && self.lag > SHORT_LAG;
        if is_kept {
            let piece = piece.clone();
            self.bytes += piece.weight();
            self.pieces.push_back((self.picture, piece));
        } else {
            self.pass(piece);
        }
        is_kept
    }

    /// The next piece that need wait no longer.
    pub fn release(&mut self) -> Option<Piece> {
        let due = self.sound.max(self.picture - self.lag) + SHORT_LAG;
        let is_full = self.bytes > MAX_BYTES;
        self.pieces.front().filter(|(time, _)| is_full || *time <= due)?;
        self.pop()
    }

    /// The next piece that a decoder needs before it is left, so that it skips no picture.
    pub fn release_reordered(&mut self) -> Option<Piece> {
        self.pieces.front().filter(|(_, it)| it.time.is_none() || self.is_reordered(it))?;
        self.pop()
    }

    /// Whether a piece begins a picture that is shown before one that has gone on.
    pub fn is_reordered(&self, piece: &Piece) -> bool {
        let (decoded, shown) = self.anchor;
        let is_before = |time| time + piece.shown_after < shown && time - decoded < MAX_REORDERING;
        piece.time_of(Kind::Picture).is_some_and(is_before)
    }

    fn pop(&mut self) -> Option<Piece> {
        let (_, piece) = self.pieces.pop_front()?;
        self.bytes -= piece.weight();
        self.pass(&piece);
        Some(piece)
    }

    fn pass(&mut self, piece: &Piece) {
        if let Some(time) = piece.time_of(Kind::Picture) {
            if !self.is_reordered(piece) {
                self.anchor = (time, time + piece.shown_after);
            }
            self.passed.push_front(time);
            self.passed.truncate(MAX_PASSED);
        }
    }

    /// For how long the pictures that it holds last.
    pub fn delay(&self) -> i64 {
        self.pieces.front().map_or(0, |(oldest, _)| self.picture - oldest + SHORT_LAG)
    }

    /// The time of the newest picture that has gone on.
    pub fn newest_passed(&self) -> Option<i64> {
        self.passed.front().copied()
    }

    /// Whether sound of this time comes after its picture has left, and holding pictures longer would help.
    pub fn has_missed(&self, sound: i64) -> bool {
        let later = || self.passed.iter().take_while(|&&time| time >= sound);
        let steps = later().zip(later().skip(1)).map(|(next, one)| (next - one).min(MAX_STEP));
        (self.lag + 1..=MAX_LAG).contains(&(self.picture - sound))
            && (steps.sum::<i64>() > TIMELINE_WAIT || later().count() == MAX_PASSED)
    }

    /// All that is still held.
    pub fn rest(self) -> impl Iterator<Item = Piece> {
        self.pieces.into_iter().map(|(_, piece)| piece)
    }
}
