//! The roll: a key for each relay that has no lease, and says what it means if its record is missing.
//!
//! A record ends with its lease, and only a relay that knew it can write it back. One that starts
//! later would take those that are left for the whole cluster, and one with an old list would take a
//! removed relay for lost. The roll is written in one step with each record. It is behind
//! only where an earlier release wrote the record, or etcd is from a snapshot, and is then mended.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::{fs, io};

use panorelay_proto::member::{Member, RelayId};
use serde_json::Value;

use super::proto::{Put, Record, Unchanged};
use super::{EtcdError, Membership, NO_LEASE};
use crate::relay::{parse_member, write_member_lines};

/// Below the records' own prefix, so that one listing and one watch have both.
const FOLDER: &str = "roll/";
/// In place of a member: it has left in order, or has been forgotten after a drain that was cut short.
const DRAINED: &[u8] = b"drained";
/// In place of a member: its record had no lease, and so lasts until an operator deletes it.
const KEPT: &[u8] = b"kept";
/// In place of a member: the roll does not know, so each relay goes by its own list.
const UNKNOWN: &[u8] = b"unknown";
/// Of a member on a list that has no revisions. No removal on the roll is known to be later.
const UNDATED: i64 = i64::MAX;

/// What a relay has seen of the roll.
#[derive(Default)]
pub(super) struct Roll {
    /// Who is on it, and as of which revision.
    names: BTreeMap<RelayId, i64>,
    /// Those of them whose entries say nothing, or nothing that is still so.
    void: BTreeSet<RelayId>,
    /// Those of them that an earlier release has removed.
    removed: BTreeSet<RelayId>,
    /// The records that are newer than their entries.
    ahead: BTreeMap<RelayId, Ahead>,
    /// Whether the list is still as an earlier release has left it.
    is_inherited: bool,
    /// If so, the revision of that one's last record. It knew all who were on the roll by then.
    inherited_at: i64,
    /// If so, since when some other has been running. That one misses any who has been lost since.
    witnessed_from: Option<i64>,
    /// Those of them that last said that they drain, with nothing left to hand over or in an earlier
    /// release, and at which revision.
    pub draining: BTreeMap<RelayId, i64>,
    /// The revision at which each relay's record was last seen to change. The last known list has them.
    revisions: BTreeMap<RelayId, i64>,
}

/// What a record that came without its entry means for the roll.
struct Ahead {
    entry: Vec<u8>,
    revision: i64,
    is_in_etcd: bool,
}

impl Roll {
    /// Reads the revisions of a last known list.
    pub fn recall(path: &Path) -> Self {
        let text = fs::read_to_string(path).unwrap_or_default();
        let dated = |line: &str| {
            let id = parse_member(line.as_bytes()).ok()?.id;
            let revision = serde_json::from_str::<Value>(line).ok()?["revision"].as_i64();
            Some((id, revision))
        };
        let lines = Vec::from_iter(text.lines().filter_map(dated));
        Self {
            is_inherited: lines.first().is_some_and(|it| it.1.is_none()),
            revisions: lines.iter().map(|&(id, it)| (id, it.unwrap_or(UNDATED))).collect(),
            ..Self::default()
        }
    }

    /// Writes a last known list.
    pub fn write(&self, path: &Path, members: &[Member]) -> io::Result<()> {
        let dated = |member: &Member| {
            let mut line = serde_json::to_value(member)?;
            line["revision"] = self.revisions.get(&member.id).copied().unwrap_or(0).into();
            Ok(line)
        };
        write_member_lines(path, &members.iter().map(dated).collect::<io::Result<Vec<_>>>()?)
    }

    /// Takes in a record. The entry that was written with it, if any, comes next.
    pub fn on_record(&mut self, member: &Member, revision: i64, is_listed: bool) {
        let known = self.revisions.entry(member.id).or_default();
        // That is from a snapshot, or may be.
        if is_listed && member.has_left && revision < *known {
            return;
        }
        *known = revision;
        let entry = match member {
            Member { has_left: false, .. } if member.is_gone() => KEPT.into(),
            Member { draining: true, is_handing_over: false, is_lost: false, .. } => DRAINED.into(),
            _ => serde_json::to_vec(member).expect("a member has only string keys"),
        };
        self.ahead.insert(member.id, Ahead { entry, revision, is_in_etcd: true });
    }

    /// What comes later is news to any list.
    pub fn end_listing(&mut self) {
        (self.inherited_at, self.witnessed_from) = (0, None);
    }

    pub fn on_record_ended(&mut self, relay: RelayId) {
        self.ahead.entry(relay).and_modify(|it| it.is_in_etcd = false);
    }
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

    fn record_key(&self, relay: RelayId) -> Vec<u8> {
        format!("{}{relay}", self.prefix).into()
    }

    /// Comes before a whole new list is entered.
    pub(super) fn begin_roll(&mut self, records: &[Record]) {
        let me = self.relay.member().id;
        let revision_of = |key| records.iter().find(|it| it.key == key).map_or(0, |it| it.revision);
        let own = revision_of(self.record_key(me));
        let is_inherited =
            self.roll.is_inherited && own > revision_of(self.on_roll_as(me, Vec::new()).key);
        let is_running = |it: &&Record| {
            parse_member(&it.value).is_ok_and(|member| {
                member.id != me && !member.draining && it.key == self.record_key(member.id)
            })
        };
        let running = records.iter().filter(is_running).map(|it| it.revision);
        let witnessed_from = running.min().filter(|_| self.roll.is_inherited);
        let revisions = std::mem::take(&mut self.roll.revisions);
        let inherited_at = if is_inherited { own } else { 0 };
        self.roll = Roll { revisions, inherited_at, witnessed_from, ..Roll::default() };
    }

    /// For a relay that has ended its drain, and leaves no record that says so.
    pub(super) async fn say_has_drained(&mut self, me: RelayId) -> Result<i64, EtcdError> {
        let put = self.on_roll_as(me, DRAINED.into());
        let condition = Unchanged::since(self.record_key(me), self.written);
        self.client().put_all(vec![put], vec![condition]).await
    }

    /// Takes in a key if it is of the roll. Etcd gives it after the relay's record, if there is one.
    pub(super) fn on_roll(&mut self, record: &Record) {
        let name = str::from_utf8(&record.key).ok().and_then(|it| it.strip_prefix(&self.prefix));
        let number = name.and_then(|it| it.strip_prefix(FOLDER)?.parse().ok());
        let Some(id) = number.map(RelayId) else { return };
        // A key that has been deleted compares as 0.
        self.roll.names.insert(id, if record.value.is_empty() { 0 } else { record.revision });
        self.roll.draining.remove(&id);
        self.roll.void.remove(&id);
        self.roll.removed.remove(&id);
        if self.roll.ahead.get(&id).is_some_and(|it| it.revision > record.revision) {
            return;
        }
        self.roll.ahead.remove(&id);
        // An etcd from a snapshot may tell of a removal from before the relay's return.
        let is_current = self.roll.revisions.get(&id) <= Some(&record.revision);
        let was_seen = record.revision < self.roll.inherited_at
            || self.roll.witnessed_from.is_some_and(|it| it < record.revision);
        self.changed |= match &record.value[..] {
            DRAINED if is_current => self.list.note_drained(id),
            KEPT if is_current => self.list.note_deleted(id),
            DRAINED | KEPT | UNKNOWN | [] => {
                self.roll.void.insert(id);
                return;
            }
            _ if was_seen && !self.list.has(id) => {
                self.roll.removed.insert(id);
                return;
            }
            value => {
                let Some(member) = parse_member(value).ok().filter(|it| it.id == id) else {
                    return;
                };
                self.roll.revisions.entry(id).or_insert(record.revision);
                let may_be_forgotten = member.draining && !member.is_handing_over;
                self.roll.draining.extend(may_be_forgotten.then_some((id, record.revision)));
                self.list.note_lost(member)
            }
        };
    }

    /// Writes one thing that the roll lacks, unless its key has changed meanwhile.
    pub(super) async fn tend_roll(&mut self) -> Result<(), EtcdError> {
        let mut writes = self.roll_mends();
        writes.extend(self.roll_lacks().into_iter().map(|(put, revision)| {
            let condition = Unchanged::since(put.key.clone(), revision);
            (put, vec![condition])
        }));
        let Some((put, conditions)) = fastrand::choice(writes) else { return Ok(()) };
        self.client().put_all(vec![put], conditions).await.map(drop)
    }

    /// The entries that an earlier release has overtaken, to be written if no record has changed since.
    pub(super) fn roll_mends(&self) -> Vec<(Put, Vec<Unchanged>)> {
        let ahead =
            self.roll.ahead.iter().map(|(&id, it)| {
                (id, it.entry.clone(), if it.is_in_etcd { it.revision } else { 0 })
            });
        let removed = self.roll.removed.iter().map(|&id| (id, UNKNOWN.into(), 0));
        let mend = |(id, entry, record_at)| {
            let put = self.on_roll_as(id, entry);
            let entry = Unchanged::since(put.key.clone(), *self.roll.names.get(&id)?);
            Some((put, vec![entry, Unchanged::since(self.record_key(id), record_at)]))
        };
        ahead.chain(removed).filter_map(mend).collect()
    }

    /// The missing members that are not on it, as after an upgrade or a loss of etcd's data, for their
    /// records may not be written back for minutes. And those that died in a drain, once forgotten.
    pub(super) fn roll_lacks(&self) -> Vec<(Put, i64)> {
        let Roll { names, void, .. } = &self.roll;
        let missing =
            self.list.missing().filter(|it| !names.contains_key(&it.id) || void.contains(&it.id));
        // Only a record without a lease may go with the word that it was kept.
        let missing = missing.map(|it| {
            (
                self.roll_entry(&Member { draining: false, ..it.clone() }),
                names.get(&it.id).copied().unwrap_or(0),
            )
        });
        let forgotten = self.roll.draining.iter().filter(|(id, _)| !self.list.has(**id));
        missing
            .chain(forgotten.map(|(&id, &at)| (self.on_roll_as(id, DRAINED.into()), at)))
            .collect()
    }
}
