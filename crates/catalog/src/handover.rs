//! A relay's drain. Its record is closed first, so that of two relays which drain at once, at least one
//! sees that it cannot count on the other.

use std::collections::BTreeSet;
use std::ops::Bound;

use panorelay_proto::recording::Key;
use panorelay_proto::units::Time;

use crate::interface::Drain;
use crate::params::params;
use crate::update::MAX_BATCH;
use crate::writer::Writer;

/// A drain, from when the store has the relay as closed.
#[derive(Clone, Debug, Default)]
pub struct Handover {
    /// The takes that the scan found to need more copies elsewhere.
    lacking: BTreeSet<Key>,
    /// The last of them that was read again.
    after: Option<Key>,
    due: Time,
    /// Whether there were fewer than two other open disks at any time.
    pub lacked_disks: bool,
    pub is_done: bool,
}

impl Handover {
    pub fn state(&self) -> Drain {
        if self.is_done { Drain::Done } else { Drain::Pending(self.lacking.len()) }
    }

    pub fn is_waiting(&self) -> bool {
        !self.lacking.is_empty()
    }

    pub fn set_lacking(&mut self, key: &Key, is_lacking: bool) {
        if is_lacking {
            self.lacking.insert(key.clone());
        } else {
            self.lacking.remove(key);
        }
    }

    /// Has the next batch of lacking takes read again.
    pub fn recheck(&mut self, now: Time, writer: &mut Writer) {
        if now < self.due || writer.is_scanning() {
            return;
        }
        let start = self.after.as_ref().map_or(Bound::Unbounded, Bound::Excluded);
        let batch: Vec<_> = self.lacking.range((start, Bound::Unbounded)).take(MAX_BATCH).collect();
        for key in &batch {
            let job = writer.job(key);
            (job.known, job.demands.scan) = (None, true);
        }
        self.after = batch.get(MAX_BATCH - 1).map(|&key| key.clone());
        self.due = now + params().min_interval * if self.after.is_some() { 1.0 } else { 4.0 };
    }
}
