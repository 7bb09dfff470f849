//! The clock of a replay: which frame of one take is shown when.
//!
//! Unlike a live call, a recording can wait. So the clock runs at an even pace or stands at one frame:
//! after a seek, while it is paused, and when the base has run dry.

use panorelay_proto::recording::FrameSet;
use panorelay_proto::unit::{Frame, TakeId};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::Due;

/// The longest that a picture stands while the clock runs on. A longer gap in the recording is jumped,
/// and a frame that is later stops the clock.
const LONGEST_WAIT: TimeDelta = TimeDelta::ms(250);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Clock {
    /// It stands at a frame, and has since then.
    Standing(Frame, Time),
    /// This frame is the next, and is due then.
    Running(Frame, Time),
}

impl Clock {
    pub fn frame(self) -> Frame {
        let (Self::Standing(frame, _) | Self::Running(frame, _)) = self;
        frame
    }

    /// What the reports say. A clock that stands has not `has_shown`.
    pub fn due(self, now: Time, take: TakeId) -> Due {
        match self {
            Self::Standing(frame, _) => Due { take, frame, at: now, has_shown: false },
            Self::Running(frame, at) => Due { take, frame, at, has_shown: true },
        }
    }

    /// The next frame, if it is due and `has_come`, with its time. It stops a clock that has long waited for it.
    pub fn poll(
        &mut self,
        now: Time,
        interval: TimeDelta,
        has_come: impl Fn(Frame) -> bool,
    ) -> Option<(Frame, Time)> {
        let Self::Running(next, at) = *self else { return None };
        if now - at > LONGEST_WAIT {
            *self = Self::Standing(next, now);
            return None;
        }
        // A late frame delays the rest, since two that are shown at once would be drawn as one.
        (at <= now && has_come(next)).then(|| (next, at.max(now - interval * 0.5)))
    }

    /// The clock that runs on from a frame which was due `at` this time, if a `saved` one follows.
    pub fn after(
        (frame, at): (Frame, Time),
        interval: TimeDelta,
        saved: &FrameSet,
    ) -> Option<Self> {
        let next = saved.next_from(frame + 1)?;
        let gap = interval * f64::from(next - frame - 1);
        Some(Self::Running(next, at + interval + gap.min(LONGEST_WAIT)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: TimeDelta = TimeDelta::ms(40);

    fn at(ms: i64) -> Time {
        Time(0) + TimeDelta::ms(ms)
    }

    #[test]
    fn a_late_frame_is_waited_for_and_no_frame_is_shown_early() {
        let mut clock = Clock::Running(10, at(0));
        assert_eq!(clock.poll(at(-1), INTERVAL, |_| true), None);
        assert_eq!(clock.poll(at(5), INTERVAL, |_| true), Some((10, at(0))));
        assert_eq!(clock.poll(at(41), INTERVAL, |frame| frame > 10), None);
        assert_eq!(clock.poll(at(100), INTERVAL, |_| true), Some((10, at(80))));
    }

    #[test]
    fn a_clock_that_gets_no_frame_stops_at_the_first_that_it_lacks() {
        let mut clock = Clock::Running(10, at(0));
        assert_eq!(clock.poll(at(5000), INTERVAL, |frame| frame > 100), None);
        assert_eq!(clock, Clock::Standing(10, at(5000)));
    }

    #[test]
    fn a_short_gap_takes_its_time_and_a_long_one_is_jumped() {
        let saved = FrameSet::from_iter([10, 12, 5000]);
        let after = |frame| Clock::after((frame, at(0)), INTERVAL, &saved);
        assert_eq!(after(10), Some(Clock::Running(12, at(80))));
        assert_eq!(after(12), Some(Clock::Running(5000, at(290))));
        assert_eq!(after(5000), None);
    }
}
