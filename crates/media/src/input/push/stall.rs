//! Counts time on by a track's packets while its timestamps stand still.
//!
//! Packets that were held up are stamped alike too, but after a gap, which they only fill.

use super::clock::SECOND;

/// No picture or sound is so short. Muxers make such steps, to keep timestamps rising.
const MAX_STILL_STEP: i64 = SECOND / 500;
/// How far behind their packets timestamps must have fallen.
const PROOF: i64 = SECOND / 2;
/// A longer step says nothing of the packets' rate.
const MAX_STEP: i64 = SECOND;
/// About how many packets that rate is taken from.
const MEMORY: i64 = 1024;

/// One track's timestamps.
#[derive(Default)]
pub struct Stall {
    last: Option<i64>,
    /// The time that earlier packets have spanned, and how many they were.
    span: i64,
    packets: i64,
    /// The last step forward with the still ones since: their length, and how many they are.
    run: (i64, i64),
    /// What is added to timestamps for this run, and for earlier ones.
    added: i64,
    offset: i64,
}

impl Stall {
    /// The timestamp that the next packet would have, had its clock never stood still.
    pub fn correct(&mut self, stamp: i64) -> i64 {
        let step = stamp - self.last.replace(stamp).unwrap_or(stamp);
        let (length, steps) = self.run;
        if (0..=MAX_STILL_STEP).contains(&step) {
            self.run = (length + step, steps + 1);
            let behind =
                (self.run.1 * self.span).checked_div(self.packets).unwrap_or(0) - self.run.0.max(0);
            if behind > PROOF || self.added > 0 {
                self.added = self.added.max(behind);
            }
            return stamp + self.offset + self.added;
        }
        let added = std::mem::take(&mut self.added);
        if added == 0 && length != 0 && length.abs() <= MAX_STEP {
            (self.span, self.packets) = (self.span + length, self.packets + steps);
        }
        if self.packets > MEMORY {
            (self.span, self.packets) = (self.span / 2, self.packets / 2);
        }
        // A clock that catches up needs no more help.
        let has_caught_up = (step - added).abs() < added / 2;
        self.offset += if has_caught_up { 0 } else { added };
        self.run = (step, 1);
        stamp + self.offset
    }
}
