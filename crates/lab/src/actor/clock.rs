//! A party's own idea of the time.

use fastrand::Rng;
use panorelay_proto::units::{Time, TimeDelta};

/// Clocks start up to an hour apart.
const MAX_OFFSET: TimeDelta = TimeDelta::ms(3_600_000);

/// A monotonic clock that started at some other moment, and runs a little fast or slow.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    offset: TimeDelta,
    drift: f64,
}

impl Clock {
    /// What a cheap crystal gains or loses: 50 millionths.
    pub const CRYSTAL_DRIFT: f64 = 50e-6;

    /// Any clock that gains or loses at most `max_drift` seconds a second.
    pub fn draw(max_drift: f64, rng: &mut Rng) -> Self {
        Self { offset: MAX_OFFSET * rng.f64(), drift: max_drift * (2.0 * rng.f64() - 1.0) }
    }

    /// What it reads at a true moment.
    pub fn local(self, now: Time) -> Time {
        now + self.offset + TimeDelta(now.0) * self.drift
    }

    /// A true moment by which it reads `local`, at most a few microseconds after the first.
    pub fn truth(self, local: Time) -> Time {
        let elapsed = TimeDelta((local - self.offset).0);
        Time(elapsed.0 + 2) - elapsed * (self.drift / (1.0 + self.drift))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deadline_is_never_met_early() {
        let rng = &mut Rng::with_seed(1);
        for _ in 0..10_000 {
            let clock = Clock::draw(0.01, rng);
            let deadline = clock.local(Time(0)) + TimeDelta(rng.i64(0..2_000_000_000));
            let late = clock.local(clock.truth(deadline)) - deadline;
            assert!((0..5).contains(&late.0), "{clock:?} {deadline:?} {late:?}");
        }
    }
}
