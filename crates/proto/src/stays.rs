//! Which recorded frames were live while a viewer was in the call. It may go back to those alone.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::take::Take;
use crate::unit::{Frame, TakeId};
use crate::units::TimeDelta;

/// A ticket has room for so many. Older ones are forgotten.
const MAX_STAYS: usize = 16;
/// Within this time of its start, a take is sent again what was said just before it.
const REPEATS_FOR: TimeDelta = TimeDelta::ms(1000);

/// A viewer's stays in a recorded call, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stays(Vec<(TakeId, [Frame; 2])>);

impl Stays {
    /// Begins a stay at this frame. Only one that [goes on](Self::go_on) from an earlier take has a frame 0.
    pub fn begin(&mut self, take: TakeId, frame: Frame) {
        self.push(take, [frame.max(1), frame.saturating_add(1)]);
    }

    /// Extends the last stay to this frame, unless there is none or it has missed over `max_gap` frames since.
    /// Returns whether it has.
    pub fn go_on(&mut self, take: TakeId, frame: Frame, max_gap: Frame) -> bool {
        let (new_end, is_later) =
            (frame.saturating_add(1), self.0.last().is_some_and(|it| it.0 < take));
        match self.0.iter_mut().rfind(|(id, _)| *id == take) {
            Some((_, [_, end])) if frame.saturating_sub(*end) <= max_gap => {
                *end = new_end.max(*end)
            }
            None if is_later && frame <= max_gap => self.push(take, [0, new_end]),
            _ => return false,
        }
        true
    }

    fn push(&mut self, take: TakeId, frames: [Frame; 2]) {
        self.0.push((take, frames));
        self.0.drain(..self.0.len().saturating_sub(MAX_STAYS));
    }

    /// Whether the viewer was in the call for what reached the camera between this frame and the one before.
    pub fn has_heard(&self, take: &Take, frame: Frame) -> bool {
        let may_be_older = take.frame_interval() * f64::from(frame.saturating_sub(1)) < REPEATS_FOR;
        let has = |stay: Range<Frame>| stay.start == 0 || (stay.start < frame && !may_be_older);
        self.in_take(take.id).filter(|stay| frame < stay.end).any(has)
    }

    /// The frames of its stays in one take.
    pub fn in_take(&self, take: TakeId) -> impl Iterator<Item = Range<Frame>> {
        self.0.iter().filter(move |(id, _)| *id == take).map(|&(_, [first, end])| first..end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_gap_is_bridged_and_a_long_one_is_left_out() {
        let mut stays = Stays::default();
        assert!(!stays.go_on(TakeId(1), 3, 5));
        stays.begin(TakeId(1), 10);
        assert_eq!([16, 23].map(|frame| stays.go_on(TakeId(1), frame, 5)), [true, false]);
        stays.begin(TakeId(1), 23);
        assert!(stays.go_on(TakeId(1), 22, 5) && !stays.go_on(TakeId(2), 25, 5));
        assert_eq!(Vec::from_iter(stays.in_take(TakeId(1))), [10..17, 23..24]);
    }

    #[test]
    fn the_oldest_stays_are_forgotten() {
        let mut stays = Stays::default();
        (0..=MAX_STAYS as u64).for_each(|take| stays.begin(TakeId(take), 0));
        assert_eq!([0, 1].map(|take| stays.in_take(TakeId(take)).count()), [0, 1]);
    }
}
