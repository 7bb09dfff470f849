//! Finds the pictures that went into a decoder and did not come out.
//!
//! ffmpeg goes on when it cannot decode a picture, or has no memory for it, and still ends well.

use std::collections::{BTreeSet, VecDeque};

use super::books::{DISORDER, Fate, ROUNDING};
use crate::input::demux::SECOND;

/// While only sound comes out: how many pictures a decoder may hold, for its threads and their
/// order, and how far behind that sound a picture may still be of use.
const MAX_IN_DECODER: usize = 64;
const MAX_LAG: i64 = 5 * SECOND;
/// More than the pipe to a decoder holds.
const MAX_AWAITED: usize = 1 << 16;
const MAX_REMEMBERED: usize = 256;

/// The pictures that a decoder owes, each known by the time at which it is to be shown.
#[derive(Default)]
pub struct Tally {
    awaited: BTreeSet<i64>,
    /// The latest that came out, newest first.
    decoded: VecDeque<i64>,
    /// If the decoder thins pictures, it leaves out those that follow another by no more than this.
    spacing: Option<i64>,
    /// Those that have not come out, until they are taken.
    missing: Vec<(i64, Fate)>,
}

impl Tally {
    pub fn new(spacing: Option<i64>) -> Self {
        Self { spacing, ..Self::default() }
    }

    /// Notes a picture that goes in.
    pub fn expect(&mut self, time: i64) {
        // Some cameras send a picture's side data as a packet of its own, with the same timestamp.
        if self.decoded.front().is_none_or(|it| (it - time).abs() > ROUNDING) {
            self.awaited.insert(time);
        }
        if self.awaited.len() > MAX_AWAITED {
            self.give_up_oldest();
        }
    }

    /// Notes a picture that has come out. ffmpeg moves one whose timestamp goes back to that of the last.
    pub fn see_picture(&mut self, time: i64) {
        // A second one with the same time must not stand in for a later one that is thinned out.
        let is_again = self.spacing.is_some()
            && self.decoded.front().is_some_and(|it| (it - time).abs() <= ROUNDING);
        let later = self.awaited.first().filter(|_| !is_again);
        let own = self.awaited.range(..=time + ROUNDING).next_back().or(later);
        if let Some(&own) = own {
            self.awaited.remove(&own);
        }
        if self.decoded.is_empty() {
            // A stream may begin with pictures whose references were never sent.
            self.awaited = self.awaited.split_off(&time);
        }
        self.decoded.push_front(time);
        self.decoded.truncate(MAX_REMEMBERED);
        while self.awaited.first().is_some_and(|&it| it < time - DISORDER) {
            self.give_up_oldest();
        }
    }

    /// Notes sound that has come out.
    pub fn see_sound(&mut self, time: i64) {
        while self.awaited.iter().nth(MAX_IN_DECODER).is_some_and(|&it| it < time - MAX_LAG) {
            self.give_up_oldest();
        }
    }

    /// Notes that the decoder has ended well. The last picture may have been cut short with its stream.
    pub fn see_end(&mut self) {
        while self.awaited.len() > 1 {
            self.give_up_oldest();
        }
        self.give_up_oldest_as(Fate::Incomplete);
    }

    /// Those that have been found missing since this was last asked.
    pub fn take_missing(&mut self) -> Vec<(i64, Fate)> {
        std::mem::take(&mut self.missing)
    }

    fn give_up_oldest(&mut self) {
        self.give_up_oldest_as(Fate::Lost);
    }

    /// Gives the oldest that fate, unless it was thinned out.
    fn give_up_oldest_as(&mut self, fate: Fate) {
        let Some(time) = self.awaited.pop_first() else { return };
        let is_near =
            |spacing| self.decoded.iter().any(|it| (-ROUNDING..=spacing).contains(&(time - it)));
        let is_thinned = self.spacing.is_some_and(|spacing| is_near(spacing + ROUNDING));
        if !self.decoded.is_empty() {
            self.missing.push((time, if is_thinned { Fate::Thinned } else { fate }));
        }
    }
}
