//! Compares a whole disk with the catalog, a batch at a time: first the takes that the disk has, and then
//! those that the catalog lists it for.

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::Key;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_store::{List, MAX_LIST, Op, Revision};

use crate::interface::Inventory;
use crate::keys;
use crate::params::params;
use crate::results::Results;
use crate::update::MAX_BATCH;
use crate::writer::Writer;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Disk,
    Index,
    /// Only the last batches remain.
    Ending,
    Done,
}

/// The comparison of one relay's disk. A new one begins at once.
#[derive(Clone, Debug, Default)]
pub struct Scan {
    phase: Phase,
    after: Option<Key>,
    /// What remains of the takes that may have come while the relay was stopped, if those are known.
    new_takes: Option<Vec<Key>>,
    /// What remains of the last page of the index.
    indexed: Vec<Key>,
    due: Option<Time>,
    /// Whether the disk could not read all that it has, at some time since the scan began.
    pub is_partial: bool,
    /// Whether it is only the hourly one, with no reason to doubt the disk.
    is_routine: bool,
    /// Whether another must follow at once.
    must_repeat: bool,
    /// The last revision of the relay's progress key that it does not remember writing.
    foreign_write: Revision,
}

impl Scan {
    /// Whether every record has been set right.
    pub fn is_done(&self) -> bool {
        self.phase == Phase::Done
    }

    /// Whether the disk has been gone through since the last reason to doubt it.
    pub fn has_checked(&self) -> bool {
        (self.is_done() || self.is_routine) && !self.must_repeat
    }

    /// Puts first the takes that may have come since the disk's fingerprint had these parts, if they are few.
    pub fn begin_with_new_takes(&mut self, inventory: &dyn Inventory, earlier: &[u32]) {
        let (keys, fingerprint) = (keys_after(inventory, None), inventory.fingerprint());
        let (new, old): (Vec<_>, Vec<_>) =
            keys.partition(|key| fingerprint.may_be_new(key, earlier));
        self.new_takes = (new.len() < old.len()).then_some(new);
    }

    /// Whether the writer has been given all of those.
    pub fn has_entered_new_takes(&self) -> bool {
        self.new_takes.as_ref().is_some_and(Vec::is_empty)
    }

    /// Notes a write of the relay's progress key that it does not remember. Its machine may have been
    /// rolled back, with its memory and its disk.
    pub fn note_foreign_write(&mut self, revision: Revision) {
        let is_new = std::mem::replace(&mut self.foreign_write, revision) != revision;
        self.must_repeat |= is_new && self.due.is_some();
    }

    pub fn is_due(&self, now: Time) -> bool {
        self.is_done() && self.must_repeat || self.due.is_none_or(|due| now >= due)
    }

    /// Gives the writer its next batch, if it has finished the last. Returns the read of the index that
    /// is needed first, if any. `pace` is the time that each take should add to the scan.
    pub fn advance(
        &mut self,
        now: Time,
        pace: TimeDelta,
        relay: RelayId,
        inventory: &dyn Inventory,
        writer: &mut Writer,
    ) -> Option<Op> {
        if !self.is_due(now) || writer.is_scanning() {
            return None;
        }
        if self.is_done() {
            let (is_routine, foreign_write) = (!self.must_repeat, self.foreign_write);
            *self = Self { is_routine, foreign_write, ..Self::default() };
        }
        let batch = self.next_batch(inventory);
        self.due = Some(now + pace * batch.len() as f64);
        for key in &batch {
            let job = writer.job(key);
            (job.known, job.demands.scan) = (None, true);
            job.demands.is_indexed = self.phase != Phase::Disk;
        }
        if batch.is_empty() && self.phase == Phase::Ending {
            (self.phase, self.due) = (Phase::Done, Some(now + params().scan_interval));
        }
        (batch.is_empty() && self.phase == Phase::Index).then(|| {
            let prefix = keys::index(relay);
            let after = self.after.as_ref().map(|key| keys::take(&prefix, key));
            Op::List(List { after, ..List::under(prefix, MAX_LIST) })
        })
    }

    fn next_batch(&mut self, inventory: &dyn Inventory) -> Vec<Key> {
        if let Some(new) = self.new_takes.as_mut().filter(|it| !it.is_empty()) {
            return new.split_off(new.len().saturating_sub(MAX_BATCH));
        }
        if self.phase == Phase::Disk {
            let keys = keys_after(inventory, self.after.as_ref());
            let batch: Vec<_> = keys.take(MAX_BATCH).collect();
            self.after = batch.last().cloned();
            if batch.is_empty() {
                self.phase = Phase::Index;
            }
            return batch;
        }
        self.indexed.retain(|key| inventory.stored(key).is_none());
        self.indexed.split_off(self.indexed.len().saturating_sub(MAX_BATCH))
    }

    /// Takes in the page of the index that was asked for, if one was.
    pub fn absorb(&mut self, relay: RelayId, results: &Results) {
        let prefix = keys::index(relay);
        let Some(has_more) = results.has_more(&prefix).filter(|_| self.phase == Phase::Index)
        else {
            return;
        };
        self.indexed = results.under(&prefix).filter_map(|it| keys::take_of(&it.key)).collect();
        self.after = self.indexed.last().cloned();
        if !has_more {
            self.phase = Phase::Ending;
        }
    }
}

fn keys_after<'a>(
    inventory: &'a dyn Inventory,
    after: Option<&Key>,
) -> impl Iterator<Item = Key> + use<'a> {
    std::iter::successors(inventory.key_after(after), |key| inventory.key_after(Some(key)))
}
