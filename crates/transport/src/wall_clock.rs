//! The wall clock that a process goes by: its machine's, until it has an estimate of the cluster's.

use std::sync::{PoisonError, RwLock};
use std::time::SystemTime;

use panorelay_proto::units::TimeDelta;
use panorelay_proto::wall_clock::{Estimate, WallTime};
use rustix::time::{ClockId, clock_gettime};

/// The clock of this process.
pub static WALL_CLOCK: WallClock = WallClock(RwLock::new(None));

/// A date that the monotonic clock carries on, so that a step of the machine's clock does not move it.
#[derive(Default)]
pub struct WallClock(RwLock<Option<Estimate>>);

impl WallClock {
    /// The date. It jumps when the estimate changes.
    pub fn now(&self) -> WallTime {
        WallTime::default()
            + self.last_set().map_or_else(machine_date, |it| since_boot() + it.setting)
    }

    /// What it goes by.
    pub fn estimate(&self) -> Estimate {
        self.last_set().unwrap_or_else(|| Estimate::of(machine_setting()))
    }

    /// Goes by this estimate from now on, or else by the machine's clock.
    pub fn set(&self, estimate: Option<Estimate>) {
        *self.0.write().unwrap_or_else(PoisonError::into_inner) = estimate;
    }

    fn last_set(&self) -> Option<Estimate> {
        *self.0.read().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The time since 1970 by this machine's clock alone, which may be wrong and may jump.
pub fn machine_date() -> TimeDelta {
    TimeDelta(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64)
}

/// The [setting](panorelay_proto::wall_clock) of this machine's clock.
pub fn machine_setting() -> TimeDelta {
    machine_date() - since_boot()
}

/// The monotonic clock to which settings refer. It goes on while the machine is suspended.
pub fn since_boot() -> TimeDelta {
    let time = clock_gettime(ClockId::Boottime);
    TimeDelta(time.tv_sec * 1_000_000 + time.tv_nsec / 1000)
}
