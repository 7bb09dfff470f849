//! This process's monotonic clock, in the core's units.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wall_clock::WallTime;
use rustix::time::{ClockId, Timespec, clock_gettime};

static START: LazyLock<Instant> = LazyLock::new(Instant::now);

/// The time since this process first asked.
pub fn now() -> Time {
    Time(START.elapsed().as_micros() as i64)
}

/// The date by the [cluster's wall clock](crate::wall_clock).
pub fn wall_time() -> WallTime {
    crate::wall_clock::WALL_CLOCK.now()
}

/// How long the machine has been suspended since it booted. [`now`] stands still meanwhile.
pub fn suspended() -> TimeDelta {
    read(ClockId::Boottime) - read(ClockId::Monotonic)
}

/// How long all threads of this process have run, in the kernel too.
pub fn process_ran() -> TimeDelta {
    read(ClockId::ProcessCPUTime)
}

/// The same for this thread.
pub(crate) fn thread_ran() -> TimeDelta {
    read(ClockId::ThreadCPUTime)
}

fn read(clock: ClockId) -> TimeDelta {
    let Timespec { tv_sec, tv_nsec } = clock_gettime(clock);
    TimeDelta(tv_sec * 1_000_000 + tv_nsec / 1000)
}

/// A span as the standard library's `Duration`; zero if it is negative.
pub fn duration(span: TimeDelta) -> Duration {
    Duration::from_micros(span.0.max(0) as u64)
}

/// Sleeps until [`now`] reaches `time`.
pub fn sleep_until(time: Time) {
    std::thread::sleep(duration(time - now()));
}

pub(crate) fn instant(time: Time) -> Instant {
    *START + duration(time - Time(0))
}

/// Rounds up, so that a timer has always expired at the time returned for it.
pub fn time(instant: Instant) -> Time {
    let since = instant.saturating_duration_since(*START);
    Time(since.as_secs() as i64 * 1_000_000 + i64::from(since.subsec_nanos().div_ceil(1000)))
}
