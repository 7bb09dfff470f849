//! How hard a network thread works, and how long packets wait for it.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64};

use panorelay_proto::units::{Time, TimeDelta};

use crate::clock;

/// Waits are counted in steps of this, up to a quarter of a second.
const STEP: TimeDelta = TimeDelta(250);
const STEPS: usize = 1000;
/// Long enough to span several frames, whose arrival makes the work uneven.
pub const LOAD_WINDOW: TimeDelta = TimeDelta::ms(200);

/// How a thread has lately spent its time, in shares from 0 to 1.
#[derive(Clone, Copy, Debug, Default)]
pub struct ThreadLoad {
    /// At work on anything but accepting connections.
    pub busy: f64,
    /// Running or waiting for a core, likewise. Accepting takes whatever time is left, so it says
    /// nothing of how full the thread is.
    pub runnable: f64,
    /// Running, in the kernel too, and at whatever work.
    pub ran: f64,
    /// Accepting connections.
    pub accepting: f64,
    /// How long packets waited for it on average. None if it had none.
    pub lag: Option<TimeDelta>,
}

/// Totals that one thread writes and any may read.
pub struct ThreadStats {
    busy_us: AtomicU64,
    accepting_us: AtomicU64,
    /// The bits of the shares of a [`ThreadLoad`].
    load: [AtomicU64; 4],
    /// Its lag, or less than zero for none.
    lag_us: AtomicI64,
    /// The packets since its load was last measured, and the sum of their waits.
    packets: AtomicU64,
    waited_us: AtomicU64,
    worked_until_us: AtomicU64,
    sent_bytes: AtomicU64,
    waits: [AtomicU64; STEPS],
}

impl Default for ThreadStats {
    fn default() -> Self {
        Self {
            busy_us: 0.into(),
            accepting_us: 0.into(),
            load: Default::default(),
            lag_us: (-1).into(),
            packets: 0.into(),
            waited_us: 0.into(),
            worked_until_us: (clock::now().0 as u64).into(),
            sent_bytes: 0.into(),
            waits: std::array::from_fn(|_| 0.into()),
        }
    }
}

impl ThreadStats {
    /// How long the thread has had work to do, whether or not it had a core to do it on.
    pub fn busy(&self) -> TimeDelta {
        TimeDelta(self.busy_us.load(Relaxed) as i64)
    }

    /// How many packets waited in the kernel for up to so many microseconds, and for longer than
    /// the step before. Most packets that reach a relay are gaze reports.
    pub fn waits_us(&self) -> BTreeMap<u32, u64> {
        let steps = (1..).map(|step| step * STEP.0 as u32);
        steps.zip(self.waits.iter().map(|count| count.load(Relaxed))).filter(|w| w.1 > 0).collect()
    }

    /// All that the thread has sent, by its socket and through tunnels, headers included.
    pub fn sent_bytes(&self) -> u64 {
        self.sent_bytes.load(Relaxed)
    }

    /// How hard the thread has worked lately.
    pub fn load(&self) -> ThreadLoad {
        let [busy, runnable, ran, accepting] =
            self.load.each_ref().map(|it| f64::from_bits(it.load(Relaxed)));
        let lag = Some(TimeDelta(self.lag_us.load(Relaxed))).filter(|&it| it >= TimeDelta::ZERO);
        ThreadLoad { busy, runnable, ran, accepting, lag }
    }

    pub(crate) fn accepted(&self, span: TimeDelta) {
        add(&self.accepting_us, span.0 as u64);
    }

    pub(crate) fn sent(&self, total_bytes: u64) {
        self.sent_bytes.store(total_bytes, Relaxed);
    }

    /// When the thread last finished a tick.
    pub(crate) fn worked_until(&self) -> Time {
        Time(self.worked_until_us.load(Relaxed) as i64)
    }

    pub(crate) fn worked(&self, from: Time, until: Time) {
        add(&self.busy_us, (until - from).0 as u64);
        self.worked_until_us.store(until.0 as u64, Relaxed);
    }

    pub(crate) fn waited(&self, span: TimeDelta, packets: usize) {
        add(&self.waits[((span.0 / STEP.0) as usize).min(STEPS - 1)], packets as u64);
        add(&self.packets, packets as u64);
        add(&self.waited_us, span.0.max(0) as u64 * packets as u64);
    }
}

/// Keeps a thread's [`ThreadLoad`] up to date.
pub(crate) struct LoadMeter {
    /// Linux's count of how long the thread has waited to run. Without it, the wait between
    /// being woken and getting a core goes unseen.
    schedstat: Option<File>,
    window_start: Time,
    /// How long the thread had been busy, accepting, running and waiting to run by then.
    totals: [TimeDelta; 4],
}

impl LoadMeter {
    pub fn of_this_thread() -> Self {
        let schedstat = File::open("/proc/thread-self/schedstat").ok();
        Self { schedstat, window_start: clock::now(), totals: Default::default() }
    }

    pub fn measure(&mut self, now: Time, stats: &ThreadStats) {
        let span = now - self.window_start;
        if span < LOAD_WINDOW {
            return;
        }
        let accepting = TimeDelta(stats.accepting_us.load(Relaxed) as i64);
        let ran = clock::thread_ran();
        let totals = [stats.busy(), accepting, ran, self.waited_to_run().unwrap_or_default()];
        let [busy, accepting, ran, waited] =
            [0, 1, 2, 3].map(|it| (totals[it] - self.totals[it]) / span);
        let shares = [busy - accepting, (ran + waited).max(busy) - accepting, ran, accepting];
        for (kept, share) in stats.load.iter().zip(shares) {
            kept.store(share.clamp(0.0, 1.0).to_bits(), Relaxed);
        }
        let [waited_us, packets] = [&stats.waited_us, &stats.packets].map(|it| it.swap(0, Relaxed));
        stats.lag_us.store(waited_us.checked_div(packets).map_or(-1, |us| us as i64), Relaxed);
        (self.window_start, self.totals) = (now, totals);
    }

    fn waited_to_run(&self) -> Option<TimeDelta> {
        let mut line = [0; 64];
        let length = self.schedstat.as_ref()?.read_at(&mut line, 0).ok()?;
        let ns: i64 = str::from_utf8(&line[..length]).ok()?.split(' ').nth(1)?.parse().ok()?;
        Some(TimeDelta(ns / 1000))
    }
}

/// With one writer, the bus need not be locked.
fn add(total: &AtomicU64, more: u64) {
    total.store(total.load(Relaxed) + more, Relaxed);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_that_gives_its_idle_time_to_a_crowds_dials_does_not_seem_full() {
        let stats = ThreadStats::default();
        // The time that the test's own thread has run must not show.
        let totals = [0, 0, i64::MAX / 2, 0].map(TimeDelta);
        let mut meter = LoadMeter { schedstat: None, window_start: Time(0), totals };
        stats.worked(Time(0), Time(0) + LOAD_WINDOW);
        stats.accepted(LOAD_WINDOW * 0.75);
        meter.measure(Time(0) + LOAD_WINDOW, &stats);
        assert_eq!((stats.load().busy, stats.load().runnable), (0.25, 0.25));
    }
}
