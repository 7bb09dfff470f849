//! How long ago a key was written, judged by its revision, so that no relay's wall clock is trusted.

use std::collections::VecDeque;

use panorelay_proto::units::{Time, TimeDelta};
use panorelay_store::Revision;

use crate::params::params;

/// The store's revision at the times when this relay heard from it, within one epoch.
#[derive(Clone, Debug, Default)]
pub struct Ages {
    samples: VecDeque<(Time, Revision)>,
    /// Since when the store has answered without a break.
    in_touch_since: Option<Time>,
}

impl Ages {
    pub fn note(&mut self, now: Time, revision: Revision) {
        let gap = self.samples.back().map(|&(at, _)| now - at);
        if self.in_touch_since.is_none() || gap > Some(params().heartbeat * 2.0) {
            self.in_touch_since = Some(now);
        }
        if gap.is_none_or(|gap| gap >= params().heartbeat * 0.5) {
            self.samples.push_back((now, revision));
        }
        let longest = params().retire_after.max(params().seal_after).max(params().relay_timeout);
        while self.samples.get(1).is_some_and(|&(at, _)| now - at > longest) {
            self.samples.pop_front();
        }
    }

    pub fn note_failure(&mut self) {
        self.in_touch_since = None;
    }

    /// Whether a key with this revision was written at least `age` before `now`.
    pub fn is_older(&self, now: Time, revision: Revision, age: TimeDelta) -> bool {
        let first_seen = self.samples.partition_point(|&(_, seen)| seen < revision);
        self.samples.get(first_seen).is_some_and(|&(at, _)| now - at >= age)
    }

    /// Whether a key that is written at each heartbeat has stood still while the store was answering.
    pub fn has_stopped(&self, now: Time, revision: Revision) -> bool {
        let timeout = params().relay_timeout;
        self.in_touch_since.is_some_and(|since| now - since >= timeout)
            && self.is_older(now, revision, timeout)
    }
}
