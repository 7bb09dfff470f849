//! How hard a network thread works, and how long packets wait for it.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use panorelay_proto::units::{Time, TimeDelta};

use crate::clock;

/// Waits are counted in steps of this, up to a quarter of a second.
const STEP: TimeDelta = TimeDelta(250);
const STEPS: usize = 1000;

/// Totals that one thread writes and any may read.
pub struct ThreadStats {
    busy_us: AtomicU64,
    worked_until_us: AtomicU64,
    sent_bytes: AtomicU64,
    waits: [AtomicU64; STEPS],
}

impl Default for ThreadStats {
    fn default() -> Self {
        Self {
            busy_us: 0.into(),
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
    }
}

/// With one writer, the bus need not be locked.
fn add(total: &AtomicU64, more: u64) {
    total.store(total.load(Relaxed) + more, Relaxed);
}
