//! What one thread or one driver has observed, and how such parts are merged.

use std::collections::BTreeMap;

use panorelay_proto::units::{Time, TimeDelta};
use serde::{Deserialize, Serialize};

use crate::histogram::Histogram;
use crate::history::{CameraLog, ViewerLog};
use crate::judge::VOID_LATENESS;

/// What some of the cameras and viewers saw: those of one thread, one driver or all drivers.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Part {
    pub cameras: Vec<CameraLog>,
    pub viewers: Vec<ViewerLog>,
    /// The calls whose recordings could not be read back, with why.
    pub failed_reads: Vec<(usize, String)>,
    pub lateness: Histogram,
    /// How many packets were late enough to count toward a void run, by the second in which they were due.
    pub overdue: BTreeMap<i64, u64>,
    pub load: f64,
    pub clock_error: TimeDelta,
}

impl Part {
    /// Notes that a packet which its link delivered at `due` is now in the kernel's hands.
    pub(super) fn on_sent(&mut self, due: Time, now: Time) {
        self.lateness.record(now - due);
        if now - due > VOID_LATENESS {
            *self.overdue.entry(due.0 / 1_000_000).or_default() += 1;
        }
    }

    pub(super) fn merge(&mut self, other: Self) {
        self.cameras.extend(other.cameras);
        self.viewers.extend(other.viewers);
        self.failed_reads.extend(other.failed_reads);
        self.lateness.merge(&other.lateness);
        other
            .overdue
            .into_iter()
            .for_each(|(at_s, count)| *self.overdue.entry(at_s).or_default() += count);
        self.load = self.load.max(other.load);
        self.clock_error = self.clock_error.max(other.clock_error);
    }
}
