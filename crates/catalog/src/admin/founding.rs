//! Only a command fills an empty store, and a node uses a store only if that is its folder's.
//!
//! Nothing tells a new cluster from one whose catalog is lost, so the operator says which it is.

use std::collections::BTreeSet;

use panorelay_proto::member::RelayId;
use panorelay_store::{Op, Revision};

use super::Overview;
use crate::cluster_id::{self, fence, list};
use crate::encoding::encode;
use crate::keys;
use crate::rebuild::Epoch;
use crate::results::{if_unchanged, put_empty};
use crate::view::{Memory, Position};

/// What a node's folder says of its past.
#[derive(Clone, Debug, Default)]
pub struct Claim {
    /// The ids that it is stamped with. It has none if it is new, or if it is from a release that gave none.
    pub ids: BTreeSet<u64>,
    /// The relay that is to record there, if any relay has recorded there before.
    pub veteran: Option<RelayId>,
    /// The id of its disk.
    pub disk: Option<u64>,
}

/// Why a node cannot use a store, and the way out.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unfit {
    /// The store is empty, and the folder has no id.
    #[error(
        "the catalog is empty. For a new cluster, run `panorelay catalog init`. For one that has \
         run before, run `panorelay catalog restore`"
    )]
    Empty,
    /// The store is empty, and the folder has these ids.
    #[error(
        "the catalog is empty, although this node has used one. Check --etcd, --cluster and \
         --catalog. If the catalog is lost, run `panorelay catalog restore --id {} RELAY...` with \
         the numbers of all relays that keep recordings", list(.0)
    )]
    Lost(BTreeSet<u64>),
    /// Each has other ids.
    #[error(
        "this node's folder is of cluster {own}, and the catalog is of cluster {other}. If its \
         catalog was lost, and this one was filled by mistake, run `panorelay catalog restore --id \
         {own} RELAY...`. Otherwise give the node its own cluster's catalog, or an empty folder. \
         `panorelay recording import` brings recordings from one cluster to another",
        own = list(.folder), other = list(.catalog)
    )]
    Foreign {
        /// The folder's ids.
        folder: BTreeSet<u64>,
        /// The store's.
        catalog: BTreeSet<u64>,
    },
    /// The folder has recordings and no id, and nobody has said whose they are.
    #[error(
        "the recordings of relay {0} name no cluster. If they are this cluster's own, from an \
         earlier release, run `panorelay catalog restore RELAY...` with the numbers of all such relays"
    )]
    Unstamped(RelayId),
    /// Relays of the cluster use another store, which was chosen later.
    #[error(
        "the cluster has moved to another catalog. Give this node the --etcd, --cluster or --catalog \
         of the others. To move back, stop them all and run `panorelay catalog restore` on this one"
    )]
    Abandoned,
}

/// A command would fill a store that is another cluster's, or that is filled already.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Occupied {
    /// It has these ids.
    #[error("the catalog already belongs to cluster {}", list(.0))]
    By(BTreeSet<u64>),
    /// It is from a release that gave no ids.
    #[error("an earlier release has used this catalog: run `panorelay catalog restore`")]
    Earlier,
}

impl Overview {
    /// The ids of the store's cluster. It has none until a command has filled it.
    pub fn ids(&self) -> BTreeSet<u64> {
        self.epoch.as_ref().map(|_| self.ids.clone()).unwrap_or_default()
    }

    /// Founds a cluster in an empty store. It has recorded nothing, so no rebuild is needed.
    pub fn init(&self, random: [u64; 2], wall_clock_ms: u64) -> Result<Vec<Op>, Occupied> {
        if !self.ids.is_empty() {
            return Err(Occupied::By(self.ids.clone()));
        }
        if self.epoch.is_some() {
            return Err(Occupied::Earlier);
        }
        let [id, number] = random;
        let epoch =
            Epoch { number, is_ready: true, ready_ms: wall_clock_ms.max(1), ..Epoch::default() };
        Ok(self.fill(&[id].into(), &epoch))
    }

    /// Begins a rebuild that waits for these `relays`, and for any other that they remember. Their folders
    /// may lack a stamp. The cluster has the `ids` that are given, or else the store's, or else a new one.
    ///
    /// It undoes an `init` or a `restore` with other ids, as long as no relay has registered since.
    pub fn restore(
        &self,
        ids: &BTreeSet<u64>,
        relays: &BTreeSet<RelayId>,
        random: [u64; 2],
    ) -> Result<Vec<Op>, Occupied> {
        let [id, number] = random;
        let is_other = !ids.is_empty() && !self.ids.is_empty() && ids.is_disjoint(&self.ids);
        if is_other && self.roster.iter().next().is_some() {
            return Err(Occupied::By(self.ids.clone()));
        }
        let mut ids = if is_other { ids.clone() } else { ids | &self.ids };
        if ids.is_empty() {
            ids.insert(id);
        }
        let mut epoch = Epoch::after(number, self.epoch.as_ref(), None);
        epoch.named.extend(relays);
        Ok(self.fill(&ids, &epoch))
    }

    /// Replaces the ids and the epoch, unless anything has changed since they were read.
    fn fill(&self, ids: &BTreeSet<u64>, epoch: &Epoch) -> Vec<Op> {
        let mut then = epoch.replace(self.epoch.as_ref());
        then.push(Op::Put(cluster_id::KEY.into(), encode(ids)));
        then.extend(ids.iter().map(|&id| put_empty(fence(id))));
        then.extend(self.ids.difference(ids).map(|&id| Op::Delete(fence(id))));
        // Relays have used the former ids. Those of a store that none has used may be a mistake.
        if *ids != self.ids && self.roster.iter().next().is_some() {
            then.extend(cluster_id::default_name(&self.ids).as_deref().map(cluster_id::keep_name));
        }
        let unchanged = vec![
            (cluster_id::KEY.into(), self.ids_revision),
            (keys::EPOCH.into(), self.epoch_revision),
            (keys::ROSTER.into(), self.roster.version()),
        ];
        vec![Op::If { unchanged, then, otherwise: Vec::new() }]
    }

    /// The ids to stamp a node's folder with, if the node may use this store.
    pub fn admit(&self, claim: &Claim) -> Result<BTreeSet<u64>, Unfit> {
        let ids = self.ids();
        if !claim.ids.is_empty() && ids.is_empty() {
            return Err(Unfit::Lost(claim.ids.clone()));
        }
        if !claim.ids.is_empty() && claim.ids.is_disjoint(&ids) {
            return Err(Unfit::Foreign { folder: claim.ids.clone(), catalog: ids });
        }
        if self.choice.is_abandoned() {
            return Err(Unfit::Abandoned);
        }
        if let Some(relay) = claim.veteran.filter(|_| claim.ids.is_empty()) {
            // A disk's id is as good as a stamp, since only this cluster's relays register theirs here.
            let is_known =
                claim.disk.is_some() && self.roster.iter().any(|it| it.1.disk == claim.disk);
            let is_named =
                self.epoch.iter().any(|it| it.still_named(&self.roster).contains(&relay));
            if ids.is_empty() || !(is_known || is_named) {
                return Err(Unfit::Unstamped(relay));
            }
        }
        if ids.is_empty() { Err(Unfit::Empty) } else { Ok(&ids | &claim.ids) }
    }

    /// The write that must come before any [fenced](cluster_id::fenced) transaction, if this is a store of
    /// fd232922, which has ids and no fences.
    pub fn add_fences(&self) -> Option<Vec<Op>> {
        let puts = self.ids.iter().map(|&id| put_empty(fence(id))).collect();
        let write = if_unchanged(cluster_id::KEY.into(), self.ids_revision, puts);
        (!self.has_fences).then(|| vec![write])
    }
}

/// The transaction that reads the heartbeats which were written after a revision.
pub fn list_heartbeats(after: Revision) -> Vec<Op> {
    keys::list_relays(keys::PROGRESS, after).collect()
}

/// The bytes of an [`Event::Remember`](crate::Event::Remember), for another relay of the same cluster. That has
/// written nothing to the store yet, and must not take this for a sign that the store has gone back.
pub fn memory_for_another_relay(memory: &[u8]) -> Option<Vec<u8>> {
    let mut memory = Memory::read(memory)?;
    memory.position = Position { own_revision: Revision::ABSENT, ..memory.position };
    Some(encode(&memory))
}
