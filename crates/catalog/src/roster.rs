//! The relays' records: which disk each has, where it stands, and whether its copies count.

use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::member::RelayId;
use panorelay_store::{Op, Revision, Term};
use serde::{Deserialize, Serialize};

use crate::encoding::{self, encode};
use crate::interface::CatalogError;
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

/// The value of [`keys::WITNESSED`], with that key's revision.
#[derive(Clone, Copy, Debug, Default)]
pub struct Verdict {
    /// The last term that was witnessed.
    pub term: Option<Term>,
    pub revision: Revision,
}

/// What a relay's record says for a term that lacks a witness. A revision is that of the last [`Verdict`],
/// and the testimony lapses with the next one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Testimony {
    #[default]
    Owed,
    /// It has checked the store in this term, and has reported the frames that it got meanwhile.
    Given(Term),
    /// Its disk was replaced or given up before it was heard.
    Lost(Revision),
    /// Its disk is new since then, so it can tell nothing and hides nothing.
    Newcomer(Revision),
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
    /// Unused. Stored records have a value in this place.
    #[serde(deserialize_with = "encoding::or_default")]
    pub reserved: Option<Revision>,
    /// The calls that listings lack a take of, because it cannot read that.
    #[serde(deserialize_with = "encoding::or_default")]
    pub unentered: Unentered,
    /// Whether it has an archive, and does not rely on that to outlive any one relay.
    #[serde(deserialize_with = "encoding::or_default")]
    pub doubts_archive: bool,
    /// Unused. Stored records have values in this place.
    #[serde(deserialize_with = "encoding::or_default")]
    pub also_reserved: (Option<Revision>, bool),
    #[serde(deserialize_with = "encoding::or_default")]
    pub testimony: Testimony,
    /// Whether its disk is new, and [waits for an older one](crate::newcomers) to clear this.
    #[serde(deserialize_with = "encoding::or_default")]
    pub is_unnoted: bool,
    /// Whether it has been found to use another catalog. Only the relay itself takes that back.
    #[serde(deserialize_with = "encoding::or_default")]
    pub is_elsewhere: bool,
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

/// A cache of all relays' records.
#[derive(Clone, Debug, Default)]
pub struct Roster {
    relays: BTreeMap<RelayId, (RelayRecord, Revision)>,
    /// The revision of [`keys::ROSTER`] that these belong to.
    version: Revision,
    /// The store's term when they were last found to be current.
    pub term: Option<Term>,
    pub verdict: Verdict,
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

    /// The registered disks in the other zones of a region, whether or not their relays run.
    pub fn in_other_zones(
        &self,
        region: &str,
        zone: &str,
    ) -> impl Iterator<Item = (RelayId, &RelayRecord)> {
        self.iter()
            .filter(move |(_, it)| it.is_expected() && it.region == region && it.zone != zone)
    }

    /// Whether these relays could have confirmed a frame without any other. Two in one zone could not, if another
    /// zone of their region has a disk that `was_there` at the time.
    pub fn could_confirm(
        &self,
        relays: &BTreeSet<RelayId>,
        was_there: impl Fn(&RelayRecord) -> bool,
    ) -> bool {
        let mut zones = BTreeSet::new();
        for &relay in relays {
            match self.get(relay).filter(|it| it.disk.is_some()) {
                Some(record) => zones.insert((&record.region, &record.zone)),
                // Nothing says where its disk was.
                None => return relays.len() > 1,
            };
        }
        let needs_other = |&(region, zone): &(&String, &String)| {
            self.in_other_zones(region, zone).any(|(_, it)| was_there(it))
        };
        relays.len() > 1 && (zones.len() > 1 || !zones.iter().any(needs_other))
    }

    /// The relays that are up and have yet to check this much of their disks.
    pub fn checking(&self, least: Unchecked) -> BTreeSet<RelayId> {
        self.those(|it| it.unchecked >= least && it.may_be_needed() && !it.is_down)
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
        let verdict = Op::If {
            unchanged: vec![(keys::WITNESSED.into(), self.verdict.revision)],
            then: Vec::new(),
            otherwise: vec![Op::Get(keys::WITNESSED.into())],
        };
        Op::If {
            unchanged: vec![(keys::ROSTER.into(), self.version)],
            then: Vec::new(),
            otherwise: changes.chain([Op::Get(keys::ROSTER.into()), verdict]).collect(),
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
            let revision = results.revision_of(keys::WITNESSED);
            if revision > self.verdict.revision {
                self.verdict = Verdict { term: results.value(keys::WITNESSED)?, revision };
            }
            self.version = version;
        }
        self.term = Some(results.term);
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
