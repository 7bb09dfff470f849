//! An operator's commands, which work on the store with no relay running.
//!
//! Run [`Overview::ops`], give the result to [`Overview::read`], and run the operations that a method
//! returns. If they have not [taken effect](took_effect), something changed in between: begin again.

mod choosing;
mod founding;

use std::collections::BTreeSet;

use panorelay_proto::call::CallName;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::Key;
use panorelay_store::{Applied, Entry, List, Op, Revision};

pub use self::founding::{Claim, Occupied, Unfit, list_heartbeats, memory_for_another_relay};
pub use crate::choice::Standing;
use crate::choice::{self, Choice};
use crate::doubt;
pub use crate::doubt::Loss;
use crate::encoding::{decode, encode};
use crate::interface::{CatalogError, Scope};
use crate::rebuild::Epoch;
use crate::record::Record;
use crate::results::Results;
pub use crate::results::took_effect;
use crate::roster::{DiskState, Roster};
use crate::status::{AuditRecord, Status};
use crate::tally::{Retired, Tally};
use crate::{cluster_id, keys};

/// The catalog has never heard of a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the catalog knows no relay {0}")]
pub struct UnknownRelay(pub RelayId);

/// All that the catalog holds besides takes, at one moment. The default is that of an empty store.
#[derive(Clone, Debug, Default)]
pub struct Overview {
    ids: BTreeSet<u64>,
    ids_revision: Revision,
    has_fences: bool,
    choice: Choice,
    choice_revision: Revision,
    epoch: Option<Epoch>,
    epoch_revision: Revision,
    roster: Roster,
    audit: AuditRecord,
    tally: Tally,
    tally_revision: Revision,
}

impl Overview {
    /// The transaction that reads one.
    pub fn ops() -> Vec<Op> {
        let values = [cluster_id::KEY, keys::EPOCH, keys::AUDIT, keys::TALLY, choice::KEY]
            .map(|key| Op::Get(key.into()));
        let fences = Op::List(List::under(cluster_id::FENCES, 1));
        values.into_iter().chain([fences, Roster::default().refresh()]).collect()
    }

    /// Decodes the result of [`Self::ops`].
    pub fn read(applied: Applied) -> Result<Self, CatalogError> {
        let results = Results::new(Self::ops(), applied);
        let mut roster = Roster::default();
        roster.absorb(&results)?;
        Ok(Self {
            ids: results.value(cluster_id::KEY)?.unwrap_or_default(),
            ids_revision: results.revision_of(cluster_id::KEY),
            has_fences: results.under(cluster_id::FENCES).next().is_some(),
            choice: results.value(choice::KEY)?.unwrap_or_default(),
            choice_revision: results.revision_of(choice::KEY),
            epoch: results.value(keys::EPOCH)?,
            epoch_revision: results.revision_of(keys::EPOCH),
            roster,
            audit: results.value(keys::AUDIT)?.unwrap_or_default(),
            tally: results.value(keys::TALLY)?.unwrap_or_default(),
            tally_revision: results.revision_of(keys::TALLY),
        })
    }

    /// The state of the catalog.
    pub fn status(&self) -> Status {
        Status::new(self.epoch.as_ref(), &self.roster, &self.audit)
    }

    /// Whether the store may be an old copy, and relays that are about to check it could tell.
    pub fn is_being_checked(&self) -> bool {
        self.roster.awaits_testimony() && self.roster.missing_witnesses().is_some()
    }

    /// The relays that have been given up, and have not registered again.
    pub fn removed(&self) -> BTreeSet<RelayId> {
        self.roster.those(|it| it.state == DiskState::Removed)
    }

    /// Begins a rebuild, in which every relay reports all that it has. No record is dropped, and an empty
    /// store stays empty.
    pub fn rebuild(&self, random: u64) -> Vec<Op> {
        vec![Epoch::begin(random, self.epoch.as_ref(), self.epoch_revision, None)]
    }

    /// Why reads fail until [`Self::accept_losses`]. Nothing can be accepted during a rebuild.
    pub fn losses(&self) -> Vec<Loss> {
        let epoch = self.epoch.as_ref().filter(|it| it.is_ready);
        let of_epoch =
            |it| doubt::losses(&Scope::All, it, &self.roster, self.tally.judge(&Scope::All, it));
        epoch.map(of_epoch).unwrap_or_default()
    }

    /// Lets reads go on without what the catalog may lack. A disk that returns still adds all that it has.
    pub fn accept_losses(&self) -> Vec<Op> {
        let mut then = Vec::new();
        if let Some(epoch) = self.epoch.as_ref().filter(|it| it.is_ready) {
            then.extend(self.roster.write_verdict());
            let (missing, missed_before, forgotten) = Default::default();
            then.push(Epoch { missing, missed_before, forgotten, ..epoch.clone() }.put());
            if self.tally.judge(&Scope::All, epoch) != Retired::Whole {
                then.push(Op::Put(keys::TALLY.into(), encode(&self.tally.clone().accepted(epoch))));
            }
        }
        let unchanged = vec![
            (keys::EPOCH.into(), self.epoch_revision),
            (keys::ROSTER.into(), self.roster.version()),
            (keys::TALLY.into(), self.tally_revision),
        ];
        vec![Op::If { unchanged, then, otherwise: Vec::new() }]
    }

    /// Gives up a relay's disk: its copies no longer count, and no rebuild waits for it. Its takes stay
    /// in the catalog, so any loss fails their reads. A relay that still runs registers again.
    pub fn remove_relay(&self, relay: RelayId) -> Result<Vec<Op>, UnknownRelay> {
        let epoch = self.epoch.as_ref().ok_or(UnknownRelay(relay))?;
        let awaited = epoch.awaited(&self.roster).contains(&relay).then(Default::default);
        let record = self.roster.get(relay).cloned().or(awaited).ok_or(UnknownRelay(relay))?;
        let unchanged = vec![
            (keys::EPOCH.into(), self.epoch_revision),
            (keys::ROSTER.into(), self.roster.version()),
        ];
        let then =
            self.roster.write([(relay, epoch.given_up(self.roster.without_testimony(record)))]);
        Ok(vec![Op::If { unchanged, then, otherwise: Vec::new() }])
    }
}

/// The listings of which one has an entry if the catalog knows of any take of this call.
pub fn any_take(call: &CallName) -> Vec<Op> {
    let scope = Scope::Call(call.clone());
    [keys::TAKES, keys::RETIRED].map(|it| Op::List(List::under(keys::scope(it, &scope), 1))).into()
}

/// The keys of which one has a take's record.
pub fn record_keys(take: &Key) -> Vec<String> {
    [keys::TAKES, keys::RETIRED].map(|prefix| keys::take(prefix, take)).into()
}

/// The region in which the take with this record began.
pub fn region_of(record: &Entry) -> Option<String> {
    decode::<Record>(&record.value).map(|it| it.region)
}
