//! What one relay knows of the store as a whole, and how it notices that the store has gone back.

use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::member::RelayId;
use panorelay_store::{Op, Revision};
use serde::{Deserialize, Serialize};

use crate::encoding::{decode, encode};
use crate::interface::CatalogError;
use crate::keys;
use crate::lost::LostTakes;
use crate::rebuild::Epoch;
use crate::results::Results;
use crate::roster::{DiskState, RelayRecord, Roster};
use crate::status::AuditRecord;
use crate::tally::{Tally, UndatedTally};

/// How far a relay has seen the store come. In the same epoch, no later request finds less.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub epoch: Option<u64>,
    pub revision: Revision,
    /// The revision of the relay's own progress key, which other writers cannot make up for.
    pub own_revision: Revision,
}

/// What a relay keeps on its disk, so that a restart does not make it forget.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memory {
    pub position: Position,
    /// The relays that a rebuild would have to hear from.
    pub relays: BTreeSet<RelayId>,
    /// The disk's [fingerprint](crate::Inventory::fingerprint) when the catalog last knew all its takes.
    #[serde(deserialize_with = "crate::encoding::or_default")]
    pub fingerprint: u64,
    #[serde(deserialize_with = "crate::encoding::or_default")]
    pub fingerprint_parts: Vec<u32>,
    /// The relays that have been given up, which a backup of the store may not know.
    #[serde(deserialize_with = "crate::encoding::or_default")]
    pub removed: BTreeSet<RelayId>,
    #[serde(deserialize_with = "crate::encoding::or_default")]
    undated_tally: UndatedTally,
    /// The region and the zone of each registered disk, when the catalog was last ready and witnessed.
    #[serde(deserialize_with = "crate::encoding::or_default")]
    pub zones: BTreeMap<RelayId, (String, String)>,
    /// The last epoch that it has reported to, and the relays whose earlier disks that was known to lack. A new
    /// epoch is told of them, so that no loss of the store passes for an operator's acceptance.
    #[serde(deserialize_with = "crate::encoding::or_default")]
    pub missed: (u64, BTreeSet<RelayId>),
    /// The takes that were known in that epoch to have lost frames.
    #[serde(deserialize_with = "crate::encoding::or_default")]
    pub lost: LostTakes,
    #[serde(deserialize_with = "crate::encoding::or_default")]
    pub tally: Tally,
}

impl Memory {
    /// Decodes what a disk of any release has kept.
    pub fn read(bytes: &[u8]) -> Option<Self> {
        let mut memory: Self = decode(bytes)?;
        let undated = Tally::from(std::mem::take(&mut memory.undated_tally));
        if undated.version > memory.tally.version {
            memory.tally = undated;
        }
        Some(memory)
    }

    /// The remembered disks in the other zones of a region.
    pub fn in_other_zones(&self, region: &str, zone: &str) -> impl Iterator<Item = RelayId> {
        let others = self.zones.iter().filter(move |(_, it)| it.0 == region && it.1 != zone);
        others.map(|(&relay, _)| relay)
    }

    /// Whether these relays' disks were all in one zone, which could confirm nothing by itself.
    pub fn needed_others(&self, relays: &BTreeSet<RelayId>) -> bool {
        let zones = BTreeSet::from_iter(relays.iter().map(|relay| self.zones.get(relay)));
        let needed_other =
            |(region, zone): &(String, String)| self.in_other_zones(region, zone).next().is_some();
        zones.len() == 1 && zones.into_iter().flatten().any(needed_other)
    }
}

/// What a reply shows of the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Continuity {
    /// It has all that it had when the request was sent.
    Continuous,
    /// It has another epoch, or none, or has gone back. Nothing that was cached holds.
    Broken,
}

/// One relay's cache of the epoch and the roster.
#[derive(Clone, Debug)]
pub struct View {
    relay: RelayId,
    pub memory: Memory,
    pub roster: Roster,
    epoch: Option<Epoch>,
    epoch_revision: Revision,
    /// The epoch that the relay had known before it joined this one.
    pub left: Option<u64>,
    /// Whether the store has no epoch, or has gone back within one.
    needs_epoch: bool,
    /// The revision and version of the store's tally, when it was last read.
    stored_tally: (Revision, u64),
    /// The takes with lost frames that the store's last audit has found, once that has been read.
    pub audited_losses: Option<LostTakes>,
}

impl View {
    pub fn new(relay: RelayId, memory: Memory) -> Self {
        let (roster, epoch_revision, stored_tally) = Default::default();
        Self {
            relay,
            memory,
            roster,
            epoch: None,
            left: None,
            epoch_revision,
            needs_epoch: false,
            stored_tally,
            audited_losses: None,
        }
    }

    /// The store's epoch, if it has one that can be trusted.
    pub fn epoch(&self) -> Option<&Epoch> {
        self.epoch.as_ref().filter(|_| !self.needs_epoch)
    }

    pub fn is_ready(&self) -> bool {
        self.epoch().is_some_and(|epoch| epoch.is_ready)
    }

    /// The comparison that holds while the epoch's value is as cached.
    pub fn epoch_unchanged(&self) -> (String, Revision) {
        (keys::EPOCH.into(), self.epoch_revision)
    }

    /// Why reads fail while the catalog is not ready.
    pub fn rebuilding(&self) -> CatalogError {
        let awaited = self.epoch().map(|epoch| epoch.awaited(&self.roster));
        CatalogError::Rebuilding(awaited.into_iter().flatten().collect())
    }

    /// Makes operations take effect only in the present epoch, however late they land.
    pub fn guarded(&self, ops: Vec<Op>) -> Op {
        let guard = keys::guard(self.memory.position.epoch.unwrap_or_default());
        Op::If { unchanged: vec![(guard, Revision::ABSENT)], then: Vec::new(), otherwise: ops }
    }

    /// Begins an epoch, if the store has gone back. One that is empty stays so.
    pub fn begin_epoch(&self, number: u64) -> Option<Op> {
        let (present, remembered) = (self.epoch.as_ref(), self.memory.position.epoch);
        self.needs_epoch.then(|| Epoch::begin(number, present, self.epoch_revision, remembered))
    }

    /// Reads the store's tally if it has changed, or else gives it this disk's if that is newer.
    pub fn exchange_tally(&self) -> Op {
        let (own, (revision, version)) = (&self.memory.tally, self.stored_tally);
        let put = (own.version > version).then(|| Op::Put(keys::TALLY.into(), encode(own)));
        Op::If {
            unchanged: vec![(keys::TALLY.into(), revision)],
            then: Vec::from_iter(put),
            otherwise: vec![Op::Get(keys::TALLY.into())],
        }
    }

    fn absorb_tally(&mut self, results: &Results) {
        let Ok(Some(tally)) = results.value::<Tally>(keys::TALLY) else { return };
        self.stored_tally = (results.revision_of(keys::TALLY), tally.version);
        if tally.version >= self.memory.tally.version {
            self.memory.tally = tally;
        }
    }

    /// A whole transaction: `ops`, between the reads by which its reply is judged.
    pub fn transaction(&self, ops: impl IntoIterator<Item = Op>) -> Vec<Op> {
        let before = Op::Get(keys::progress(self.relay));
        let after = [Op::Get(keys::EPOCH.into()), self.roster.refresh()];
        [before].into_iter().chain(ops).chain(after).collect()
    }

    /// Takes in the reply to a transaction that was sent at `sent`, unless that is [`Continuity::Broken`].
    pub fn absorb(
        &mut self,
        sent: Position,
        results: &Results,
    ) -> Result<Continuity, CatalogError> {
        let epoch: Option<Epoch> = results.value(keys::EPOCH)?;
        let number = epoch.as_ref().map(|epoch| epoch.number);
        let own_revision = results.revision_of(&keys::progress(self.relay));
        if sent.epoch.is_none() || sent.epoch != self.memory.position.epoch {
            return Ok(Continuity::Broken);
        }
        if number != sent.epoch {
            // The relay's epoch is over, so a store that shows it again is a backup.
            self.memory.position.revision = Revision(u64::MAX);
            return Ok(Continuity::Broken);
        }
        self.needs_epoch |= results.revision < sent.revision || own_revision < sent.own_revision;
        if self.needs_epoch {
            return Ok(Continuity::Broken);
        }
        self.roster.absorb(results)?;
        self.absorb_tally(results);
        if results.was_read(keys::AUDIT) {
            let audit: Option<AuditRecord> = results.value(keys::AUDIT).ok().flatten();
            self.audited_losses = Some(audit.unwrap_or_default().lost);
        }
        if results.revision_of(keys::EPOCH) > self.epoch_revision {
            (self.epoch, self.epoch_revision) = (epoch, results.revision_of(keys::EPOCH));
        }
        let position = &mut self.memory.position;
        position.revision = position.revision.max(results.revision);
        if results.was_written(&keys::progress(self.relay)) {
            position.own_revision = position.own_revision.max(results.revision);
        }
        self.remember_relays();
        Ok(Continuity::Continuous)
    }

    /// Starts afresh from a reply that was [`Continuity::Broken`]. It must be newer than any that this
    /// was called with before. Its roster is whole only if the cache was empty, so it may take two.
    pub fn reset(&mut self, results: &Results, had_roster: bool) -> Result<(), CatalogError> {
        let epoch: Option<Epoch> = results.value(keys::EPOCH)?;
        let number = epoch.as_ref().map(|epoch| epoch.number);
        let is_new = number.is_some() && number != self.memory.position.epoch;
        (self.roster, self.stored_tally, self.audited_losses) = Default::default();
        if is_new && had_roster {
            *self = Self::new(self.relay, self.memory.clone());
            return Ok(());
        }
        (self.epoch, self.epoch_revision) = (epoch, results.revision_of(keys::EPOCH));
        self.needs_epoch = !is_new || self.has_left(number, results)?;
        if !self.needs_epoch {
            self.left = self.memory.position.epoch;
            self.memory.position = Position { epoch: number, ..Position::default() };
            self.absorb(self.memory.position, results)?;
        }
        Ok(())
    }

    /// Whether this relay took part in an epoch before the one that it remembers. The store is then a
    /// backup from before the last rebuild. If the order is the reverse, the relay's folder is the backup.
    fn has_left(&self, epoch: Option<u64>, results: &Results) -> Result<bool, CatalogError> {
        let own: Option<RelayRecord> = results.value(&keys::relay(self.relay))?;
        let took_part =
            own.is_some_and(|it| Some(it.report.epoch) == epoch && it.state != DiskState::Removed);
        let is_earlier = |number| self.epoch.iter().any(|it| it.earlier.contains(&number));
        Ok(took_part && self.memory.position.epoch.is_some_and(|it| !is_earlier(it)))
    }

    fn remember_zones(&mut self) {
        let disks = self.roster.iter().filter(|(_, it)| it.is_expected());
        let zones = disks.map(|(relay, it)| (relay, (&it.region, &it.zone)));
        let remembered = self.memory.zones.iter().map(|(&relay, it)| (relay, (&it.0, &it.1)));
        if !zones.clone().eq(remembered) {
            let owned =
                zones.map(|(relay, (region, zone))| (relay, (region.clone(), zone.clone())));
            self.memory.zones = owned.collect();
        }
    }

    fn remember_relays(&mut self) {
        // Until its report is stored, this relay may be the only one that knows of the others.
        let own = self.roster.get(self.relay).filter(|it| it.state != DiskState::Removed);
        let has_reported = own.map(|it| it.report.epoch) == self.memory.position.epoch;
        if let Some(epoch) = self.epoch().filter(|_| has_reported) {
            let lost = self.audited_losses.as_ref().map(|it| it.with_forgotten(&epoch.forgotten));
            self.memory.missed = (epoch.number, epoch.to_remember(&self.roster));
            if let Some(lost) = lost {
                self.memory.lost = lost;
            }
        }
        if self.is_ready() && has_reported {
            self.memory.relays.clear();
            if self.roster.is_witnessed() {
                self.remember_zones();
            }
        }
        let Memory { relays, removed, position, .. } = &mut self.memory;
        let reporters = self.roster.those(|it| Some(it.report.epoch) == position.epoch);
        *removed =
            &(&*removed - &reporters) | &self.roster.those(|it| it.state == DiskState::Removed);
        relays.extend(self.roster.those(RelayRecord::may_be_needed).difference(removed));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tally_of_an_earlier_release_is_kept() {
        // Version 3 of a tally, with five takes up to number 9 in group 7.
        let tally = [3, 1, 1, 7, 5, 9, 0, 4];
        let zones_and_missed = [0, 1, 0];
        let stored = [&[1, 0, 0, 0, 0, 0, 0, 0][..], &tally, &zones_and_missed].concat();
        let memory = Memory::read(&stored).unwrap();
        assert_eq!(encode(&memory.tally), [&[1][..], &tally, &[0, 0]].concat());
        assert_eq!(memory.missed.0, 1);
        assert_eq!(Memory::read(&encode(&memory)), Some(memory));
    }
}
