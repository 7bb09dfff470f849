//! The clock that the relays of one call share. It orders decisions that were made on two sides of a
//! cut, for which the relays' wall clocks may differ too much. No seat or ticket is judged by it.

use panorelay_proto::room::ClockReading;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wall_clock::WallTime;

/// Ages that differ by less than this are the same, but for the delay between relays.
const TOLERANCE: TimeDelta = TimeDelta::ms(1000);
/// A reading is never early, so one that is ahead has come by a faster way. A smaller gain than this is
/// not worth passing on.
const STEP: TimeDelta = TimeDelta::ms(20);
/// The latest reading: the year 2248. It keeps sums of times far from overflowing.
const MAX_MS: u64 = 1 << 43;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct CallClock {
    /// When it read 0, and when it was started, in this relay's own time.
    zero: Time,
    started: Time,
}

impl CallClock {
    pub fn of(now: Time, ClockReading { now_ms, age_ms }: ClockReading) -> Self {
        let ago = |ms: u64| now - TimeDelta::ms(ms.min(MAX_MS) as i64);
        Self { zero: ago(now_ms), started: ago(age_ms) }
    }

    /// A new clock, set by this relay's wall clock.
    pub fn start(now: Time, date: WallTime) -> Self {
        Self::of(now, ClockReading { now_ms: date.ms(), age_ms: 0 })
    }

    pub fn ms(self, at: Time) -> u64 {
        (at - self.zero).as_ms() as u64
    }

    pub fn age(self, now: Time) -> TimeDelta {
        now - self.started
    }

    pub fn reading(self, now: Time) -> ClockReading {
        ClockReading { now_ms: self.ms(now), age_ms: self.age(now).as_ms() as u64 }
    }

    /// This clock, with the reading of another.
    pub fn set_by(self, other: Self) -> Self {
        Self { zero: other.zero, ..self }
    }

    /// The clock that stands when two meet: the older, or of two of an age the one that is ahead.
    /// The margins overlap, so that whatever the delay, one of two relays gives way.
    pub fn merge(self, other: Self) -> Self {
        let is_older = other.started + TOLERANCE < self.started;
        let is_ahead = other.zero + STEP < self.zero;
        if is_older || (is_ahead && other.started < self.started + TOLERANCE * 3.0) {
            Self { zero: other.zero, started: self.started.min(other.started) }
        } else {
            self
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_clocks_come_to_agree_and_one_that_has_long_run_is_not_moved() {
        let (now, delay) = (Time(60_000_000), TimeDelta::ms(150));
        for younger_ms in (0..10_000).step_by(50) {
            for date_ms in [700_000, 1_300_000] {
                let old = CallClock::start(Time(0), WallTime::from_ms(1_000_000));
                let mut clocks =
                    [old, CallClock::start(Time(younger_ms * 1000), WallTime::from_ms(date_ms))];
                for _ in 0..3 {
                    let [a, b] = clocks.map(|it| CallClock::of(now, it.reading(now - delay)));
                    clocks = [clocks[0].merge(b), clocks[1].merge(a)];
                }
                assert!(clocks[0].ms(now).abs_diff(clocks[1].ms(now)) <= 170, "{younger_ms}");
                assert!(younger_ms < 3000 || clocks[0] == old);
            }
        }
    }
}
