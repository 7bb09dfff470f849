//! Which relays the catalog hears from, for those who wait for every relay's word on another matter.

use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::member::RelayId;
use panorelay_store::{Applied, Op};

use crate::interface::CatalogError;
use crate::keys;
use crate::rebuild::Epoch;
use crate::results::Results;
use crate::roster::{DiskState, RelayRecord, Roster};

/// So many relays do the cluster's chores. The loss of one zone of two leaves at least two of them.
const STEWARDS: usize = 5;

/// What the keys begin with whose changes alter the [`Liveness`].
pub const KEYS: [&str; 2] = [keys::EPOCH, keys::ROSTER];

/// How the relays stood at one moment.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Liveness {
    /// The number of the epoch, if the store has one.
    pub epoch: Option<u64>,
    /// Whether its rebuild is over.
    pub is_ready: bool,
    /// The relays that have heartbeats, with a disk or without.
    pub running: BTreeSet<RelayId>,
    /// Those whose heartbeats have stopped.
    pub down: BTreeSet<RelayId>,
    /// Those that have been stopped in order or given up, and are in neither set above.
    pub gone: BTreeSet<RelayId>,
    /// How many of the others have disks.
    pub disks: usize,
    /// A few running relays, of as many zones as can be, which keep an eye on the catalog for all.
    pub stewards: BTreeSet<RelayId>,
    /// Whether all relays have registered, and none has an archive. Any that the cluster had has been given up.
    pub lacks_archive: bool,
}

/// Reads that again and again, at the cost of one comparison while no relay comes or goes.
#[derive(Clone, Debug, Default)]
pub struct LivenessReader {
    epoch: Option<u64>,
    roster: Roster,
}

impl LivenessReader {
    /// The transaction to run.
    pub fn ops(&self) -> Vec<Op> {
        vec![Op::Get(keys::EPOCH.into()), self.roster.refresh()]
    }

    /// The region and the zone of each of these relays, as of the last reading.
    pub fn places(&self, relays: &BTreeSet<RelayId>) -> BTreeMap<RelayId, (String, String)> {
        let records = self.roster.iter().filter(|(relay, _)| relays.contains(relay));
        records.map(|(relay, it)| (relay, (it.region.clone(), it.zone.clone()))).collect()
    }

    /// Decodes its result. None if the store is another than before, and has to be read again.
    pub fn absorb(&mut self, applied: Applied) -> Result<Option<Liveness>, CatalogError> {
        let results = Results::new(self.ops(), applied);
        let epoch: Option<Epoch> = results.value(keys::EPOCH)?;
        let number = epoch.as_ref().map(|it| it.number);
        if std::mem::replace(&mut self.epoch, number) != number {
            self.roster = Roster::default();
            return Ok(None);
        }
        self.roster.absorb(&results)?;
        let is_gone = |it: &RelayRecord| match it.state {
            DiskState::Open => false,
            DiskState::Closed => it.is_down,
            DiskState::Drained | DiskState::Removed => true,
        };
        let is_ready = epoch.is_some_and(|it| it.is_ready);
        let with_archive = self.roster.those(|it| it.has_archive && it.state != DiskState::Removed);
        Ok(Some(Liveness {
            epoch: number,
            is_ready,
            lacks_archive: is_ready
                && self.roster.iter().next().is_some()
                && with_archive.is_empty(),
            running: self.roster.those(|it| !it.is_down && !is_gone(it)),
            down: self.roster.those(|it| it.is_down && !is_gone(it)),
            gone: self.roster.those(is_gone),
            disks: self.roster.those(|it| it.disk.is_some() && !is_gone(it)).len(),
            stewards: self.stewards(),
        }))
    }

    /// Takes one from each zone in turn, first those that rely on an archive, and then those with disks.
    fn stewards(&self) -> BTreeSet<RelayId> {
        let is_working = |it: &RelayRecord| !it.is_down && it.state == DiskState::Open;
        let mut relays = Vec::from_iter(self.roster.iter().filter(|(_, it)| is_working(it)));
        relays.sort_by_key(|&(relay, it)| {
            (!it.has_archive || it.doubts_archive, it.disk.is_none(), relay)
        });
        let mut taken = BTreeMap::<_, usize>::new();
        let mut ranked = Vec::new();
        for (rank, (relay, record)) in relays.into_iter().enumerate() {
            let before = taken.entry((&record.region, &record.zone)).or_default();
            ranked.push((*before, rank, relay));
            *before += 1;
        }
        ranked.sort_unstable();
        ranked.into_iter().take(STEWARDS).map(|(.., relay)| relay).collect()
    }
}
