//! Dates a stream's frames by their own times, since they may be encoded long after they were filmed.

use panorelay_proto::units::{Time, TimeDelta};

/// An input whose time goes back by more than this has begun again.
const MAX_STEP_BACK: TimeDelta = TimeDelta::secs(1.0);

/// The time line of a stream, on the camera's clock. It goes on from one of the stream's takes to the next.
#[derive(Clone, Copy, Debug, Default)]
pub struct StreamClock {
    /// The newest frame's time in its stream.
    time: Option<TimeDelta>,
    /// When that time was zero, by the frame that has come soonest.
    origin: Option<Time>,
}

impl StreamClock {
    /// Notes the next frame's time in its stream.
    pub fn note(&mut self, time: TimeDelta) {
        if self.time.replace(time).is_some_and(|last| last - time > MAX_STEP_BACK) {
            self.origin = None;
        }
    }

    /// Notes a gap before that frame which the stream's times leave out. It counts only as far as frames do come later,
    /// since the camera's clock may merely have jumped.
    pub fn skip(&mut self, gap: TimeDelta) {
        self.origin = self.origin.map(|it| it + gap);
    }

    /// When that frame was filmed. One without a time of its own only repeats the last, unless none has a time.
    pub fn filmed(&mut self, captured: Time) -> Time {
        let Some(time) = self.time else { return captured };
        let origin = self.origin.unwrap_or(Time::NEVER).min(captured - time);
        *self.origin.insert(origin) + time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_is_dated_by_its_time_in_its_stream_however_late_it_is_captured() {
        // Seconds in the stream, of the capture, and of the filming.
        let held_back = [(0, 100, 100), (1, 160, 101), (40, 161, 140)];
        let reconnected = [(10_000_000, 200, 200), (10_000_001, 230, 201)];
        let begun_again = [(0, 300, 300)];
        let mut clock = StreamClock::default();
        for (time, captured, filmed) in [&held_back[..], &reconnected, &begun_again].concat() {
            clock.note(TimeDelta::ms(1000 * time));
            assert_eq!(clock.filmed(Time(captured * 1_000_000)), Time(filmed * 1_000_000));
        }
    }

    #[test]
    fn a_gap_in_the_timestamps_counts_as_far_as_time_has_passed() {
        // The stream's second second is captured at 130 s, after timestamps that skip so many seconds.
        for (skipped, filmed) in [(0, 101), (20, 121), (3600, 130)] {
            let mut clock = StreamClock::default();
            clock.note(TimeDelta::ZERO);
            clock.filmed(Time(100_000_000));
            clock.note(TimeDelta::ms(1000));
            clock.skip(TimeDelta::ms(1000 * skipped));
            assert_eq!(clock.filmed(Time(130_000_000)), Time(filmed * 1_000_000));
        }
    }
}
