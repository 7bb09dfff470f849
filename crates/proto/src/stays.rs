//! Which recorded frames were live while a viewer was in the call. It may go back to those alone.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::unit::{Frame, TakeId};

/// A ticket has room for so many. Older ones are forgotten.
const MAX_STAYS: usize = 16;

/// A viewer's stays in a recorded call, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stays(Vec<(TakeId, [Frame; 2])>);

impl Stays {
    /// Notes that the viewer is in the call at this frame. That extends its last stay if it has missed at most
    /// `max_gap` frames since, and otherwise begins another. Returns whether it has begun one.
    pub fn note(&mut self, take: TakeId, frame: Frame, max_gap: Frame) -> bool {
        let new_end = frame.saturating_add(1);
        if let Some((_, [_, end])) = self.0.iter_mut().rfind(|(id, _)| *id == take)
            && frame.saturating_sub(*end) <= max_gap
        {
            *end = new_end.max(*end);
            return false;
        }
        self.0.push((take, [frame, new_end]));
        self.0.drain(..self.0.len().saturating_sub(MAX_STAYS));
        true
    }

    /// Whether the viewer was in the call for all the time from the frame before this one until this one.
    pub fn covers_time_before(&self, take: TakeId, frame: Frame) -> bool {
        self.in_take(take).any(|stay| stay.start < frame && frame < stay.end)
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
        let begun = [10, 16, 23, 22].map(|frame| stays.note(TakeId(1), frame, 5));
        assert_eq!(begun, [true, false, true, false]);
        assert!(stays.note(TakeId(2), 25, 5));
        assert_eq!(Vec::from_iter(stays.in_take(TakeId(1))), [10..17, 23..24]);
    }

    #[test]
    fn the_oldest_stays_are_forgotten() {
        let mut stays = Stays::default();
        (0..=MAX_STAYS as u64).for_each(|take| _ = stays.note(TakeId(take), 0, 0));
        assert_eq!([0, 1].map(|take| stays.in_take(TakeId(take)).count()), [0, 1]);
    }
}
