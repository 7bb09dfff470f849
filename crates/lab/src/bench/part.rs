//! What one thread or one driver has observed, and how such parts are merged.

use std::collections::BTreeMap;

use panorelay_proto::units::TimeDelta;
use serde::{Deserialize, Serialize};

use crate::histogram::Histogram;
use crate::history::{CameraLog, ViewerLog};

/// What some of the cameras and viewers saw: those of one thread, one driver or all drivers.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Part {
    pub cameras: Vec<CameraLog>,
    pub viewers: Vec<ViewerLog>,
    pub lateness: Histogram,
    pub overdue: BTreeMap<i64, u64>,
    pub load: f64,
    pub clock_error: TimeDelta,
}

impl Part {
    pub(super) fn merge(&mut self, other: Self) {
        self.cameras.extend(other.cameras);
        self.viewers.extend(other.viewers);
        self.lateness.merge(&other.lateness);
        other
            .overdue
            .into_iter()
            .for_each(|(at_s, count)| *self.overdue.entry(at_s).or_default() += count);
        self.load = self.load.max(other.load);
        self.clock_error = self.clock_error.max(other.clock_error);
    }
}
