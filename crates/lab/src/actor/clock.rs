//! Each simulated host's own clock, with an offset and a drift.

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
    /// The drift of a cheap crystal: 50 ppm.
    pub const CRYSTAL_DRIFT: f64 = 50e-6;

    /// A random clock that gains or loses at most `max_drift` seconds a second.
    pub fn draw(max_drift: f64, rng: &mut Rng) -> Self {
        Self { offset: MAX_OFFSET * rng.f64(), drift: max_drift * (2.0 * rng.f64() - 1.0) }
    }

    /// What the clock reads at a true time.
    pub fn local(self, now: Time) -> Time {
        now + self.offset + TimeDelta(now.0) * self.drift
    }

    /// The true time by which the clock reads `local`, at most a few microseconds late.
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
