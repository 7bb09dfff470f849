//! The relays' records: which disk each has, where it stands, and whether its copies count.

use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::member::RelayId;
use panorelay_store::{Op, Revision};
use serde::{Deserialize, Serialize};

use crate::encoding::{self, encode};
use crate::interface::{CatalogError, Scope};
use crate::keys;
use crate::progress::Holder;
use crate::results::{Results, if_unchanged, put_empty};
use crate::unentered::Unentered;

/// Whether a relay's disk takes frames.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskState {
    #[default]
    Open,
    /// It takes no more, and other relays that drain must not count on it.
    Closed,
    /// It is closed, and two other disks have all its frames, so a rebuild need not wait for it.
    Drained,
    /// An operator has given it up.
    Removed,
}

/// What the catalog may have wrong about a disk, until its relay has scanned it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Unchecked {
    #[default]
    Nothing,
    /// It may lack copies that it is listed for, so the status is not clean.
    Copies,
    /// It may also have takes that have no records, so listings wait.
    Takes,
}

/// What a relay has contributed to the rebuild of an epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub epoch: u64,
    /// Whether all its takes have their records.
    pub is_done: bool,
    /// Whether its disk knew nothing of any earlier epoch or release.
    pub is_blank: bool,
    /// Whether its disk could not read all that it has.
    pub is_partial: bool,
    /// The relays that it knew of, which must report too.
    pub awaits: BTreeSet<RelayId>,
}

/// One relay's record.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayRecord {
    /// Its present disk. Copies that are listed for any other are gone.
    pub disk: Option<u64>,
    pub state: DiskState,
    /// A number that differs at each of its starts.
    pub boot: u64,
    /// Whether the auditor has missed its heartbeats. Only the relay itself takes that back.
    pub is_down: bool,
    pub zone: String,
    pub region: String,
    pub has_archive: bool,
    pub report: Report,
    #[serde(deserialize_with = "encoding::or_default")]
    pub unchecked: Unchecked,
    /// If it is down, and no relay that was following the store has vouched for its last heartbeat: the
    /// revision of that. The store may then be an old copy, which lacks what the relay wrote later.
    #[serde(deserialize_with = "encoding::or_default")]
    pub unwitnessed: Option<Revision>,
    /// The calls that listings lack a take of, because it cannot read that.
    #[serde(deserialize_with = "encoding::or_default")]
    pub unentered: Unentered,
    /// Whether it has an archive, and does not rely on that to outlive any one relay.
    #[serde(deserialize_with = "encoding::or_default")]
    pub doubts_archive: bool,
    /// As `unwitnessed`, but also where nothing shows that the store went on without the auditor, as
    /// after a power cut. That casts doubt only on takes that have not ended.
    #[serde(deserialize_with = "encoding::or_default")]
    pub unfollowed: Option<Revision>,
    /// Whether it names itself in the records of the tombstones that it has, as 979a6056 does not.
    #[serde(deserialize_with = "encoding::or_default")]
    pub reports_tombstones: bool,
}

impl RelayRecord {
    /// Whether the cluster has room for copies on it when all is well. A relay that has drained is
    /// expected back, since it cannot tell a restart from a removal.
    pub fn is_expected(&self) -> bool {
        self.disk.is_some() && self.state != DiskState::Removed
    }

    /// Whether it may have frames that no other disk has.
    pub fn may_be_needed(&self) -> bool {
        self.disk.is_some() && matches!(self.state, DiskState::Open | DiskState::Closed)
    }

    /// Whether new copies can go to it.
    pub fn accepts_copies(&self) -> bool {
        self.disk.is_some() && self.state == DiskState::Open && !self.is_down
    }
}

/// Why the store may lack what these relays saved. Every saved frame was on two, so one cannot hide any.
fn may_be_old_copy(relays: &BTreeSet<RelayId>) -> Option<String> {
    (relays.len() > 1).then(|| {
        let names = Vec::from_iter(relays.iter().map(RelayId::to_string)).join(", ");
        format!(
            "relays {names} went down while no other was following the catalog, which may \
             therefore be an old copy that lacks what they saved: start them, or give them up \
             with `panorelay catalog remove-relay`"
        )
    })
}

/// A cache of all relays' records.
#[derive(Clone, Debug, Default)]
pub struct Roster {
    relays: BTreeMap<RelayId, (RelayRecord, Revision)>,
    /// The revision of [`keys::ROSTER`] that these belong to.
    version: Revision,
}

impl Roster {
    pub fn version(&self) -> Revision {
        self.version
    }

    pub fn get(&self, relay: RelayId) -> Option<&RelayRecord> {
        self.relays.get(&relay).map(|(record, _)| record)
    }

    pub fn revision_of(&self, relay: RelayId) -> Revision {
        self.relays.get(&relay).map_or(Revision::ABSENT, |&(_, revision)| revision)
    }

    pub fn iter(&self) -> impl Iterator<Item = (RelayId, &RelayRecord)> + Clone {
        self.relays.iter().map(|(&relay, (record, _))| (relay, record))
    }

    /// The relays whose records meet a condition.
    pub fn those(&self, condition: impl Fn(&RelayRecord) -> bool) -> BTreeSet<RelayId> {
        self.iter().filter(|(_, record)| condition(record)).map(|(relay, _)| relay).collect()
    }

    /// Whether any relay that is up relies on an archive.
    pub fn relies_on_archive(&self) -> bool {
        let mut up = self.iter().filter(|(_, it)| !it.is_down && it.state != DiskState::Removed);
        up.any(|(_, it)| it.has_archive && !it.doubts_archive)
    }

    /// Why a listing may lack takes, if it may.
    pub fn doubt(&self, scope: &Scope) -> Option<String> {
        let mut disks = self.iter().filter(|(_, record)| record.is_expected());
        let unread = disks.find_map(|(relay, it)| Some((relay, it.unentered.within(scope)?)));
        self.old_copy_doubt().or(unread.map(|(relay, call)| {
            format!(
                "relay {relay} cannot read a log of {call} that the catalog lacks: its own log \
                 names the file, so check its owner and mode, or remove it"
            )
        }))
    }

    /// Why the store may be an old copy, if it may.
    fn old_copy_doubt(&self) -> Option<String> {
        may_be_old_copy(&self.those(|it| it.unwitnessed.is_some() && it.may_be_needed()))
    }

    /// Why a take with these holders may have gone on beyond its record, if it has not ended.
    pub fn doubt_of_unended(&self, holders: &BTreeSet<RelayId>) -> Option<String> {
        let relays = self.those(|it| it.unfollowed.is_some() && it.may_be_needed());
        // One of two holders will do, since a camera that has lost the other goes on with any second relay.
        let least = holders.len().saturating_sub(1).clamp(1, 2);
        may_be_old_copy(&relays).filter(|_| relays.intersection(holders).count() >= least)
    }

    /// Whether these relays are enough to confirm a frame while all zones are up.
    pub fn could_confirm(&self, relays: &BTreeSet<RelayId>) -> bool {
        let records = Vec::from_iter(relays.iter().filter_map(|&relay| self.get(relay)));
        let [first, _, ..] = records[..] else { return false };
        let is_other_zone = |it: &RelayRecord| it.region == first.region && it.zone != first.zone;
        records.iter().any(|it| it.region != first.region || is_other_zone(it))
            || !self.iter().any(|(_, it)| it.is_expected() && is_other_zone(it))
    }

    /// The relays that are up and have yet to check this much of their disks.
    pub fn checking(&self, least: Unchecked) -> BTreeSet<RelayId> {
        self.those(|it| it.unchecked >= least && it.may_be_needed() && !it.is_down)
    }

    /// Why an empty catalog proves nothing, if it does not. One relay with an empty disk cannot tell a
    /// new cluster from one whose store was lost.
    pub fn lone_disk_warning(&self) -> Option<String> {
        let disks = self.those(|it| it.disk.is_some()).len();
        (disks < 2 && self.iter().all(|(_, it)| it.report.is_blank)).then(|| {
            "the catalog is new, and has heard from at most one disk, which was empty: if this \
             cluster has recorded before, start a relay that has its old disk, and otherwise a \
             second one that keeps recordings"
                .into()
        })
    }

    /// The same as a reason to fail, which a cluster that keeps no recordings at all does not have.
    pub fn lone_disk_doubt(&self) -> Option<String> {
        self.lone_disk_warning().filter(|_| self.iter().any(|(_, it)| it.disk.is_some()))
    }

    /// The record of a holder's relay, unless that disk has been replaced or given up.
    pub fn of_holder(&self, holder: Holder) -> Option<&RelayRecord> {
        let record = self.get(holder.relay)?;
        (record.disk == Some(holder.disk) && record.state != DiskState::Removed).then_some(record)
    }

    /// Whether a reader should try a holder. One that cannot reach the store may have no record yet.
    pub fn may_exist(&self, holder: Holder) -> bool {
        self.get(holder.relay).is_none() || self.of_holder(holder).is_some()
    }

    /// Whether a holder's copies count towards those that a frame should have.
    pub fn is_up(&self, holder: Holder) -> bool {
        self.of_holder(holder).is_some_and(|record| !record.is_down)
    }

    /// Whether a relay that drains may count on a holder.
    pub fn is_open(&self, holder: Holder) -> bool {
        self.of_holder(holder).is_some_and(RelayRecord::accepts_copies)
    }

    /// Reads what has changed, which costs one comparison if nothing has.
    pub fn refresh(&self) -> Op {
        let changes = keys::list_relays(keys::RELAYS, self.version);
        Op::If {
            unchanged: vec![(keys::ROSTER.into(), self.version)],
            then: Vec::new(),
            otherwise: changes.chain([Op::Get(keys::ROSTER.into())]).collect(),
        }
    }

    /// Takes in the results of [`Self::refresh`].
    pub fn absorb(&mut self, results: &Results) -> Result<(), CatalogError> {
        let version = results.revision_of(keys::ROSTER);
        if version > self.version {
            for entry in results.under(keys::RELAYS) {
                let Some(relay) = keys::relay_of(&entry.key) else { continue };
                self.relays.insert(relay, (encoding::read(entry)?, entry.revision));
            }
            self.version = version;
        }
        Ok(())
    }

    /// Writes those of these records that are still as cached. A transaction can do so only once.
    pub fn write(&self, records: impl IntoIterator<Item = (RelayId, RelayRecord)>) -> Vec<Op> {
        let write_one = |(relay, record)| {
            let revision = self.revision_of(relay);
            let put = Op::Put(keys::relay(relay), encode(&record));
            if_unchanged(keys::relay(relay), revision, vec![put])
        };
        records.into_iter().map(write_one).chain([put_empty(keys::ROSTER)]).collect()
    }
}
