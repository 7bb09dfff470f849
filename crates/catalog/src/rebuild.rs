//! Epochs. One begins whenever the store may lack something that it has confirmed: when it is lost or
//! restored. Reads then fail until every relay has reported what it has.

use std::collections::BTreeSet;

use panorelay_proto::member::RelayId;
use panorelay_store::{Op, Revision};
use serde::{Deserialize, Serialize};

use crate::encoding::{self, encode};
use crate::keys;
use crate::results::{if_unchanged, put_empty};
use crate::roster::{DiskState, RelayRecord, Roster};

/// How many of its predecessors an epoch names.
const MAX_EARLIER: usize = 16;

/// The value of [`keys::EPOCH`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    /// A random number.
    pub number: u64,
    /// Whether its rebuild is over.
    pub is_ready: bool,
    /// When that ended, in milliseconds since 1970, or 0 if it never has.
    pub ready_ms: u64,
    /// The relays whose earlier disks it had to do without.
    pub missing: BTreeSet<RelayId>,
    /// The epochs that are known to have come before it, the latest first.
    #[serde(deserialize_with = "encoding::or_default")]
    pub earlier: Vec<u64>,
    /// Unused. Stored epochs have values in this place.
    #[serde(deserialize_with = "encoding::or_default")]
    pub reserved: (BTreeSet<RelayId>, bool),
    /// The relays that an operator has named, as those whose disks must refill the store.
    #[serde(deserialize_with = "encoding::or_default")]
    pub named: BTreeSet<RelayId>,
    /// The relays that earlier epochs had to do without, if nobody has accepted that.
    #[serde(deserialize_with = "encoding::or_default")]
    pub missed_before: BTreeSet<RelayId>,
    /// The groups of calls in which it may lack takes that were known to have lost frames, if nobody has accepted that.
    #[serde(deserialize_with = "encoding::or_default")]
    pub forgotten: BTreeSet<u64>,
}

impl Epoch {
    /// The epoch `number`. It follows the present one, and the one that its beginner has `remembered`.
    pub fn after(number: u64, present: Option<&Self>, remembered: Option<u64>) -> Self {
        let remembered =
            remembered.filter(|&it| present.is_none_or(|present| present.number != it));
        let stored = present.iter().flat_map(|it| [&it.number].into_iter().chain(&it.earlier));
        let earlier = remembered.iter().chain(stored).copied().take(MAX_EARLIER).collect();
        let unfinished = present.filter(|it| !it.is_ready);
        let named = unfinished.map(|it| it.named.clone()).unwrap_or_default();
        let mut missed_before = present.map(|it| it.missed_before.clone()).unwrap_or_default();
        // Every saved frame was on two disks, so one missing disk hides nothing.
        missed_before
            .extend(present.iter().filter(|it| it.missing.len() > 1).flat_map(|it| &it.missing));
        let forgotten = present.map(|it| it.forgotten.clone()).unwrap_or_default();
        Self { number, earlier, named, missed_before, forgotten, ..Self::default() }
    }

    /// Begins the epoch `number`, if the present one still has `revision`. It leaves a store without one empty.
    pub fn begin(
        number: u64,
        present: Option<&Self>,
        revision: Revision,
        remembered: Option<u64>,
    ) -> Op {
        let epoch = Self::after(number, present, remembered);
        let ops = present.map(|_| epoch.replace(present)).unwrap_or_default();
        if_unchanged(keys::EPOCH.into(), revision, ops)
    }

    /// The writes that put this epoch in the place of the present one.
    pub fn replace(&self, present: Option<&Self>) -> Vec<Op> {
        let mut ops = vec![self.put(), put_empty(keys::guard(self.number))];
        ops.extend(present.map(|present| Op::Delete(keys::guard(present.number))));
        ops
    }

    pub fn put(&self) -> Op {
        Op::Put(keys::EPOCH.into(), encode(self))
    }

    fn reporters<'a>(&self, roster: &'a Roster) -> impl Iterator<Item = &'a RelayRecord> + Clone {
        roster.iter().map(|(_, record)| record).filter(|it| it.report.epoch == self.number)
    }

    /// The relays that have yet to report: all that the operator, the store or any reporter knows of.
    pub fn awaited(&self, roster: &Roster) -> BTreeSet<RelayId> {
        let mut known = &roster.those(RelayRecord::may_be_needed) | &self.named;
        known.extend(self.reporters(roster).flat_map(|record| &record.report.awaits));
        &known - &roster.those(|it| it.report.epoch == self.number && it.report.is_done)
    }

    /// The named relays that have neither registered in this epoch nor been given up.
    pub fn still_named(&self, roster: &Roster) -> BTreeSet<RelayId> {
        &self.named - &roster.those(|it| it.report.epoch == self.number)
    }

    /// The relays whose earlier disks it lacks, if they could have confirmed a frame by themselves.
    pub fn unaccepted_loss(&self, roster: &Roster) -> Option<BTreeSet<RelayId>> {
        let missing = &self.missing | &self.missed_before;
        roster.could_confirm(&missing, |it| !it.report.is_blank).then_some(missing)
    }

    /// The missing disks that a later epoch could not find out by itself. It would wait for a relay that this
    /// one has yet to do without, but would take a disk that is new in this one for the relay's earlier disk.
    pub fn to_remember(&self, roster: &Roster) -> BTreeSet<RelayId> {
        if self.is_ready {
            return self.unaccepted_loss(roster).unwrap_or_default();
        }
        let is_new = |it: &RelayRecord| {
            it.report.epoch == self.number && it.report.is_blank && it.disk.is_some()
        };
        let replaced = &self.finished(roster, 0).missing & &roster.those(is_new);
        // A rebuild that has been opened again still has those of its first end.
        &(&replaced | &self.missing) | &self.missed_before
    }

    /// A relay's record once it has been given up.
    pub fn given_up(&self, mut record: RelayRecord) -> RelayRecord {
        record.state = DiskState::Removed;
        (record.report.epoch, record.report.is_done) = (self.number, true);
        record
    }

    /// The epoch once its rebuild is over.
    pub fn finished(&self, roster: &Roster, wall_clock_ms: u64) -> Self {
        // A relay that came blank or was removed after the first end of the rebuild had no part in it.
        let is_first = self.ready_ms == 0;
        let is_missing = |&(relay, record): &(RelayId, &RelayRecord)| {
            let has_new_disk = record.report.is_blank && record.disk.is_some();
            let is_gone = record.state == DiskState::Removed || has_new_disk;
            let counts = is_first || self.missing.contains(&relay) || record.disk.is_none();
            is_gone && counts || record.report.is_partial
        };
        let veterans = self.reporters(roster).filter(|record| !record.report.is_blank);
        let remembered = veterans.flat_map(|record| &record.report.awaits);
        let known_before = remembered.chain(&self.named).copied().collect();
        let missing: BTreeSet<_> =
            roster.iter().filter(is_missing).map(|(relay, _)| relay).collect();
        let (ready_ms, missing) = (wall_clock_ms.max(1), &missing & &known_before);
        let mut finished = Self { is_ready: true, ready_ms, missing, ..self.clone() };
        // One missing disk hides nothing, and must not count along with one that a later epoch lacks.
        if (&finished.missing | &finished.missed_before).len() == 1 {
            finished.missed_before.clear();
        }
        finished
    }
}
