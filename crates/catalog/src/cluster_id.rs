//! Which cluster a store belongs to, so that a node can tell whether its folder is of the same one.
//!
//! A cluster's id is a random number that outlasts rebuilds. A node with an empty folder makes one up
//! if the store has none, and cannot know that the store was only lost. So a cluster may come to have
//! several ids, and any of them identifies it.

use std::collections::BTreeSet;

use panorelay_proto::member::RelayId;
use panorelay_store::{Applied, List, Op, Revision};

use crate::encoding::{decode, encode};
use crate::interface::CatalogError;
use crate::keys;
use crate::rebuild::Epoch;
use crate::results::{Results, if_unchanged};
use crate::roster::Roster;
use crate::view::{Memory, Position};

pub(crate) const KEY: &str = "cluster";
const FOUNDED: &str = "founded";
/// The prefix of the calls' records.
pub const CALLS: &str = "calls/";

/// What a store shows of its cluster.
#[derive(Clone, Debug, Default)]
pub struct Cluster {
    /// Its ids. A store of an earlier release has none.
    pub ids: BTreeSet<u64>,
    /// The revision of those.
    pub revision: Revision,
    /// When the store got the first of them, in milliseconds since 1970.
    pub founded_ms: Option<u64>,
    /// The number of the present epoch.
    pub epoch: Option<u64>,
    /// The disks that its relays have registered.
    pub disks: BTreeSet<u64>,
    /// The relays that a rebuild waits for.
    pub awaited: BTreeSet<RelayId>,
    /// Whether it has the record of any take.
    pub has_takes: bool,
    /// Whether it has the record of any call.
    pub has_calls: bool,
}

impl Cluster {
    /// The transaction that reads one.
    pub fn ops() -> Vec<Op> {
        let lists = [keys::TAKES, keys::RETIRED, CALLS].map(|it| Op::List(List::under(it, 1)));
        let gets = [KEY, FOUNDED, keys::EPOCH].map(|key| Op::Get(key.into()));
        gets.into_iter().chain(lists).chain([Roster::default().refresh()]).collect()
    }

    /// Decodes the result of [`Self::ops`].
    pub fn read(applied: Applied) -> Result<Self, CatalogError> {
        let (results, mut roster) = (Results::new(Self::ops(), applied), Roster::default());
        roster.absorb(&results)?;
        let epoch: Option<Epoch> = results.value(keys::EPOCH)?;
        let has_any = |prefix| results.under(prefix).next().is_some();
        let rebuild = epoch.iter().filter(|epoch| !epoch.is_ready);
        Ok(Self {
            ids: results.value(KEY)?.unwrap_or_default(),
            revision: results.revision_of(KEY),
            founded_ms: results.value(FOUNDED)?,
            epoch: epoch.as_ref().map(|epoch| epoch.number),
            disks: roster.iter().filter_map(|(_, record)| record.disk).collect(),
            awaited: rebuild.flat_map(|epoch| epoch.awaited(&roster)).collect(),
            has_takes: has_any(keys::TAKES) || has_any(keys::RETIRED),
            has_calls: has_any(CALLS),
        })
    }
}

/// The transaction that reads only the ids.
pub fn get_ids() -> Vec<Op> {
    vec![Op::Get(KEY.into())]
}

/// Decodes the result of [`get_ids`]: the ids and their revision.
pub fn read_ids(applied: Applied) -> Result<(BTreeSet<u64>, Revision), CatalogError> {
    let results = Results::new(get_ids(), applied);
    Ok((results.value(KEY)?.unwrap_or_default(), results.revision_of(KEY)))
}

/// The ids that a transaction has read among other things.
pub(crate) fn ids_in(results: &Results) -> BTreeSet<u64> {
    results.value(KEY).ok().flatten().unwrap_or_default()
}

/// The transaction that stores ids in place of those with this revision.
pub fn put_ids(ids: &BTreeSet<u64>, replaces: Revision, wall_clock_ms: u64) -> Vec<Op> {
    let mut puts = vec![Op::Put(KEY.into(), encode(ids))];
    if replaces == Revision::ABSENT {
        puts.push(Op::Put(FOUNDED.into(), encode(&wall_clock_ms)));
    }
    vec![if_unchanged(KEY.into(), replaces, puts)]
}

/// The transaction that reads the heartbeats which were written after a revision.
pub fn list_heartbeats(after: Revision) -> Vec<Op> {
    keys::list_relays(keys::PROGRESS, after).collect()
}

/// The epoch in the bytes of an [`Event::Remember`](crate::Event::Remember).
pub fn remembered_epoch(memory: &[u8]) -> Option<u64> {
    decode::<Memory>(memory)?.position.epoch
}

/// Whether the store is ready, and has all that it had when a relay remembered those bytes.
pub fn is_continuous<E: From<CatalogError>>(
    relay: RelayId,
    memory: &[u8],
    transact: impl FnOnce(Vec<Op>) -> Result<Applied, E>,
) -> Result<bool, E> {
    let Some(Memory { position, .. }) = decode(memory) else { return Ok(false) };
    let ops = vec![Op::Get(keys::EPOCH.into()), Op::Get(keys::progress(relay))];
    let results = Results::new(ops.clone(), transact(ops)?);
    let epoch = results.value::<Epoch>(keys::EPOCH)?;
    Ok(epoch.is_some_and(|it| it.is_ready && Some(it.number) == position.epoch)
        && results.revision >= position.revision
        && results.revision_of(&keys::progress(relay)) >= position.own_revision)
}

/// Those bytes for another relay of the same cluster. It has written nothing to the store yet, and
/// must not take that for a sign that the store has gone back.
pub fn memory_for_another_relay(memory: &[u8]) -> Option<Vec<u8>> {
    let mut memory: Memory = decode(memory)?;
    memory.position = Position { own_revision: Revision::ABSENT, ..memory.position };
    Some(encode(&memory))
}
