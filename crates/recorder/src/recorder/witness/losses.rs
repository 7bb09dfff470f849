//! Noticing that two other relays have lost their disks together.
//!
//! A camera may have left its homes for those two, beyond a cut, and nothing else is left to show it.
//! Either would have told the old homes. So there is no doubt if one was heard with its old disk after
//! the other had its new one, nor for a relay that was never known to have another.

use std::collections::BTreeSet;

use panorelay_proto::member::RelayId;
use panorelay_proto::units::Time;

use super::{MAX_WITNESSED, Witness};
use crate::recorder::peers::Peers;
use crate::recorder::store::Store;
use crate::recorder::sync::rank_candidates;

impl Witness {
    pub fn disk_of(&self, relay: RelayId) -> Option<u64> {
        self.kept.disks.get(&relay).copied()
    }

    /// Gives its own disk a new number. Numbers are only told apart, so the calendar may be wrong.
    pub fn name_disk(&mut self, me: RelayId, calendar_ms: u64) {
        self.kept.disks.insert(me, calendar_ms.max(self.kept.own.last).saturating_add(1));
    }

    pub fn unheard_disks(&self) -> BTreeSet<RelayId> {
        self.kept.exposed.iter().flat_map(|(_, unheard)| unheard).copied().collect()
    }
}

impl Store {
    /// Takes in the disks that peers have named, and dials the peers that are yet to name theirs.
    pub fn review_disks(&mut self, now: Time, peers: &mut Peers) {
        if !peers.has_members {
            return;
        }
        let mut replaced = Vec::new();
        for (relay, disk) in std::mem::take(&mut self.witness.named_disks) {
            let Witness { kept, has_news, .. } = &mut self.witness;
            if kept.disks.len() >= MAX_WITNESSED && !kept.disks.contains_key(&relay) {
                continue;
            }
            let before = kept.disks.insert(relay, disk);
            *has_news |= before != Some(disk) || !kept.exposed.is_empty();
            if before.is_some_and(|before| before != disk) {
                replaced.push(relay);
            } else {
                kept.exposed.iter_mut().for_each(|(_, unheard)| _ = unheard.remove(&relay));
            }
        }
        for relay in replaced {
            self.doubt_exposed(now, relay);
            self.expose(relay, peers);
        }
        self.witness.kept.exposed.retain_mut(|(key, unheard)| {
            unheard.retain(|relay| peers.members.iter().any(|member| member.id == *relay));
            !unheard.is_empty() && self.takes.get(key).is_none_or(|take| take.may_go_on())
        });
        self.witness.unheard_disks().into_iter().for_each(|relay| _ = peers.address(now, relay));
    }

    /// A relay has lost its disk. That is the second for the takes that were waiting to hear it.
    fn doubt_exposed(&mut self, now: Time, relay: RelayId) {
        let exposed = self.witness.kept.exposed.iter_mut();
        let keys = exposed.filter_map(|(key, unheard)| unheard.remove(&relay).then(|| key.clone()));
        for key in Vec::from_iter(keys) {
            let Some(take) = self.takes.get_mut(&key).filter(|it| it.may_go_on()) else { continue };
            // It was given every frame that was saved until the camera left it.
            let end = take.held.end().max(take.manifest.saved.end());
            take.manifest.doubted_end = take.manifest.doubted_end.max(Some(end));
            self.write_manifest(now, &key);
            self.active.insert(key);
        }
    }

    /// It is the first for the open takes whose ends this relay would vouch for.
    fn expose(&mut self, relay: RelayId, peers: &Peers) {
        for (key, take) in &mut self.takes {
            let is_home = take.manifest.pair.relays.contains(&self.me);
            if !is_home || take.manifest.is_closed() || take.provenance.is_second_hand() {
                continue;
            }
            rank_candidates(take, peers);
            let homes = take.candidates.iter().chain(&take.manifest.pair.relays);
            let mut others = BTreeSet::from_iter(homes.copied().filter(|&it| it != self.me));
            if others.remove(&relay) {
                self.witness.kept.exposed.push((key.clone(), others));
                // A new stamp has every peer give its testimony again.
                self.witness.stamped_at = None;
            }
        }
    }
}
