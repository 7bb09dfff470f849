//! The roll: a key for each relay that has no lease, and says what it means if its record is missing.
//!
//! A record ends with its lease, and only a relay that knew it can write it back. One that starts
//! later would take those that are left for the whole cluster, and one with an old list would take a
//! removed relay for lost. The roll is written in one step with each record, so it is never behind.

use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::member::{Member, RelayId};

use super::proto::{Put, Record, Unchanged};
use super::{EtcdError, Membership, NO_LEASE};
use crate::relay::parse_member;

/// Below the records' own prefix, so that one listing and one watch have both.
const FOLDER: &str = "roll/";
/// In place of a member: it has left in order, or has been forgotten after a drain that was cut short.
const DRAINED: &[u8] = b"drained";
/// In place of a member: its record had no lease, and so lasts until an operator deletes it.
const KEPT: &[u8] = b"kept";

/// What a relay has seen of the roll.
#[derive(Default)]
pub(super) struct Roll {
    /// Who is on it.
    pub names: BTreeSet<RelayId>,
    /// Those of them that last said that they drain, with nothing left to hand over or in an earlier
    /// release, and at which revision.
    pub draining: BTreeMap<RelayId, i64>,
    /// The revision at which each relay's record was last seen to change.
    pub revisions: BTreeMap<RelayId, i64>,
}

impl Membership {
    /// What goes on the roll together with a record.
    pub(super) fn roll_entry(&self, member: &Member) -> Put {
        let value = match member {
            Member { is_lost: true, .. } if member.is_gone() => KEPT.into(),
            Member { has_left: true, .. } => DRAINED.into(),
            _ => serde_json::to_vec(member).expect("a member has only string keys"),
        };
        self.on_roll_as(member.id, value)
    }

    fn on_roll_as(&self, relay: RelayId, value: Vec<u8>) -> Put {
        Put { key: format!("{}{FOLDER}{relay}", self.prefix).into(), value, lease: NO_LEASE }
    }

    /// Takes in a key if it is of the roll. Etcd gives it after the relay's record, if there is one.
    pub(super) fn on_roll(&mut self, record: &Record) {
        let name = str::from_utf8(&record.key).ok().and_then(|it| it.strip_prefix(&self.prefix));
        let number = name.and_then(|it| it.strip_prefix(FOLDER)?.parse().ok());
        let Some(id) = number.map(RelayId) else { return };
        self.roll.names.insert(id);
        self.roll.draining.remove(&id);
        // An etcd from a snapshot may tell of a removal from before the relay's return.
        let is_current = self.roll.revisions.get(&id) <= Some(&record.revision);
        self.changed |= match &record.value[..] {
            DRAINED => is_current && self.list.note_drained(id),
            KEPT => is_current && self.list.note_deleted(id),
            value => {
                let Some(member) = parse_member(value).ok().filter(|it| it.id == id) else {
                    return;
                };
                let may_be_forgotten = member.draining && !member.is_handing_over;
                self.roll.draining.extend(may_be_forgotten.then_some((id, record.revision)));
                self.list.note_lost(member)
            }
        };
    }

    /// Writes one thing that the roll lacks, unless its key has changed meanwhile.
    pub(super) async fn tend_roll(&mut self) -> Result<(), EtcdError> {
        let Some((put, revision)) = fastrand::choice(self.roll_lacks()) else { return Ok(()) };
        let condition = Unchanged::since(put.key.clone(), revision);
        self.client().put_all(vec![put], vec![condition]).await.map(drop)
    }

    /// The missing members that are not on it, as after an upgrade or a loss of etcd's data, for their
    /// records may not be written back for minutes. And those that died in a drain, once forgotten.
    pub(super) fn roll_lacks(&self) -> Vec<(Put, i64)> {
        let missing = self.list.missing().filter(|it| !self.roll.names.contains(&it.id));
        // Only a record without a lease may go with the word that it was kept.
        let missing =
            missing.map(|it| (self.roll_entry(&Member { draining: false, ..it.clone() }), 0));
        let forgotten = self.roll.draining.iter().filter(|(id, _)| !self.list.has(**id));
        missing
            .chain(forgotten.map(|(&id, &at)| (self.on_roll_as(id, DRAINED.into()), at)))
            .collect()
    }
}
