//! Noticing that two other relays have lost their disks together.
//!
//! A camera may have left its homes for those two, beyond a cut, and nothing else is left to show it.
//! Either would have told the old homes. So there is no doubt if one was heard with its old disk after
//! the other had its new one, nor for a relay that was never known to have another.
//!
//! A snapshot has the old disk's number until it is caught out, and a new disk may take itself for its
//! relay's first. So after a boot a disk is on trial, and hearing it lifts no doubt.
//!
//! A member that is removed takes its disk with it. But a cluster is made smaller that way too, so
//! two removals count only if one of those members was known to be lost.

use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::Key;
use panorelay_proto::units::Time;

use super::{HEARING, MAX_WITNESSED, Witness};
use crate::KeptStamps;
use crate::recorder::peers::Peers;
use crate::recorder::store::Store;
use crate::recorder::sync::{candidates_of, possible_homes};
use crate::recorder::take::TakeState;

/// What a peer has said of its disk.
#[derive(Clone, Copy, Debug)]
pub(super) struct NamedDisk {
    pub disk: u64,
    pub is_replaced: bool,
    /// Whether it is past its trial, and owns the stamp that this relay keeps of it.
    pub is_sure: bool,
}

impl Witness {
    pub fn is_replaced(&self, relay: RelayId) -> bool {
        self.kept.replaced.contains(&relay)
    }

    /// Its own disk is not its first, which leaves nothing to be found out.
    pub(super) fn note_replaced(&mut self, me: RelayId) {
        self.is_on_trial = false;
        self.has_news |= self.kept.replaced.insert(me);
    }

    /// Call it once a disk that is behind has loaded.
    pub fn begin_trial(&mut self, me: RelayId, is_new: bool, is_restored: bool) {
        self.is_on_trial = true;
        if is_restored {
            self.note_replaced(me);
        } else if is_new {
            self.kept.new_since = self.kept.own.last;
        }
    }

    /// Call it at each heartbeat, after the stamps have been checked.
    pub fn tend_trial(&mut self, now: Time, me: RelayId, peers: &mut Peers) {
        if std::mem::take(&mut self.is_shown_earlier) && !self.is_replaced(me) {
            self.note_replaced(me);
            let others = peers.members.iter().map(|it| it.id).filter(|&relay| relay != me);
            Vec::from_iter(others).into_iter().for_each(|relay| peers.tell_all(now, relay));
        }
        if !self.at_peers.is_empty()
            && now - *self.first_heard_at.get_or_insert(now) >= HEARING
            && (self.in_etcd.is_some() || !self.has_etcd)
        {
            self.is_on_trial = false;
        }
    }

    pub fn disk_of(&self, relay: RelayId) -> Option<u64> {
        self.kept.disks.get(&relay).copied()
    }

    /// Gives its own disk a new number. Numbers are only told apart, so the calendar may be wrong.
    pub fn name_disk(&mut self, me: RelayId, calendar_ms: u64) {
        self.kept.disks.insert(me, calendar_ms.max(self.kept.own.last).saturating_add(1));
    }

    pub fn unheard_disks(&self) -> BTreeSet<RelayId> {
        let exposed = self.kept.exposed.iter().chain(&self.kept.exposed_by_removal);
        exposed.flat_map(|(_, unheard)| unheard).copied().collect()
    }

    /// Returns the members that are no longer listed, and whether each was lost.
    fn review_list(&mut self, peers: &Peers) -> BTreeMap<RelayId, bool> {
        if std::mem::replace(&mut self.is_list_reviewed, true) {
            return BTreeMap::new();
        }
        let listed = BTreeMap::from_iter(peers.members.iter().map(|it| (it.id, it.is_lost)));
        self.has_news |= self.kept.listed != listed;
        let mut removed = std::mem::replace(&mut self.kept.listed, listed);
        removed.retain(|relay, _| !self.kept.listed.contains_key(relay));
        removed
    }
}

impl KeptStamps {
    fn all_exposed(&mut self) -> impl Iterator<Item = &mut (Key, BTreeSet<RelayId>)> {
        self.exposed.iter_mut().chain(&mut self.exposed_by_removal)
    }
}

impl TakeState {
    fn is_open_at(&self, me: RelayId) -> bool {
        self.manifest.pair.relays.contains(&me) && !self.manifest.is_closed() && !self.erased
    }

    /// Or if it was ended since this relay started, which could not wait for members that it did not know.
    fn is_open_to_strangers_at(&self, me: RelayId) -> bool {
        let is_home = self.manifest.pair.relays.contains(&me);
        self.is_open_at(me) || is_home && self.may_go_on() && self.has_met_camera
    }
}

impl Store {
    /// Call it before the member list changes.
    pub fn remember_candidates(&mut self, peers: &Peers) {
        self.witness.is_list_reviewed = false;
        for take in self.takes.values_mut().filter(|take| take.is_open_at(self.me)) {
            take.exposure.former_candidates = possible_homes(take, self.me, peers);
        }
    }

    /// Takes in the disks that peers have named, and dials the peers that are yet to name theirs.
    pub fn review_disks(&mut self, now: Time, peers: &mut Peers) {
        if !peers.has_members || !self.witness.is_on {
            return;
        }
        self.remember_unmet(peers);
        let (mut replaced, mut strangers) = (Vec::new(), BTreeSet::new());
        for (relay, named) in std::mem::take(&mut self.witness.named_disks) {
            let NamedDisk { disk, is_replaced, is_sure } = named;
            let Witness { kept, has_news, named_disks, .. } = &mut self.witness;
            if kept.disks.len() >= MAX_WITNESSED && !kept.disks.contains_key(&relay) {
                continue;
            }
            let before = kept.disks.insert(relay, disk);
            *has_news |= before != Some(disk);
            if before.is_some_and(|before| before != disk) {
                kept.replaced.insert(relay);
                replaced.push((relay, true));
            } else if is_replaced && !kept.replaced.contains(&relay) {
                if peers.members.iter().any(|it| it.id == relay) {
                    *has_news |= kept.replaced.insert(relay);
                    strangers.insert(relay);
                    replaced.push((relay, true));
                } else {
                    // It is no candidate until it is listed.
                    named_disks.insert(relay, named);
                }
            } else if is_sure {
                kept.all_exposed().for_each(|(_, unheard)| *has_news |= unheard.remove(&relay));
            }
        }
        let removed = self.witness.review_list(peers);
        for (relay, is_lost) in replaced.into_iter().chain(removed.clone()) {
            self.doubt_exposed(relay, is_lost);
            self.expose(relay, (is_lost, strangers.contains(&relay)), &removed, peers);
        }
        self.write_doubts(now);
        self.forget_exposed(now);
        self.meet_candidates(now, peers);
        self.witness.unheard_disks().into_iter().for_each(|relay| _ = peers.address(now, relay));
    }

    /// A member that is gone when it is first listed was a candidate by a list that never came here.
    fn remember_unmet(&mut self, peers: &Peers) {
        if self.witness.is_list_reviewed {
            return;
        }
        let listed = &self.witness.kept.listed;
        let unmet = peers.members.iter().filter(|it| it.draining && !listed.contains_key(&it.id));
        let unmet = Vec::from_iter(unmet.map(|it| it.id));
        for take in self.takes.values_mut().filter(|it| it.is_open_to_strangers_at(self.me)) {
            take.exposure.former_candidates.extend(&unmet);
        }
    }

    /// A disk can be seen to be new only if the old one was known. Relays that were upgraded, and have
    /// shared no take, have yet to meet.
    fn meet_candidates(&mut self, now: Time, peers: &mut Peers) {
        for key in &self.active {
            if let Some(take) = self.takes.get_mut(key)
                && take.announcement.is_overdue
                && take.is_open_at(self.me)
                && !std::mem::replace(&mut take.exposure.has_met_candidates, true)
            {
                let homes = possible_homes(take, self.me, peers).into_iter();
                let unknown = homes.filter(|&relay| self.witness.disk_of(relay).is_none());
                unknown.for_each(|relay| peers.meet(now, relay));
            }
        }
    }

    /// A relay's disk has gone. That is the second for the takes that were waiting to hear it.
    fn doubt_exposed(&mut self, relay: RelayId, is_lost: bool) {
        let KeptStamps { exposed, exposed_by_removal, doubted, .. } = &mut self.witness.kept;
        for (key, unheard) in
            exposed.iter_mut().chain(exposed_by_removal.iter_mut().filter(|_| is_lost))
        {
            if unheard.remove(&relay) {
                doubted.insert(key.clone());
                self.takes.entry(key.clone()).and_modify(|it| it.exposure.is_doubt_written = false);
            }
        }
    }

    /// It is the first for the open takes whose ends this relay would vouch for, or may once it can
    /// read them. Of a stranger, it never met the disk that has gone.
    fn expose(
        &mut self,
        relay: RelayId,
        (is_lost, is_stranger): (bool, bool),
        removed: &BTreeMap<RelayId, bool>,
        peers: &Peers,
    ) {
        let unread = self.unread.takes.iter().filter(|key| !self.takes.contains_key(key));
        let with_removed = |mut homes: BTreeSet<_>, is_old: bool| {
            homes.extend(removed.keys().filter(|_| is_old));
            homes
        };
        let mut open = Vec::from_iter(unread.map(|key| {
            (key.clone(), with_removed(candidates_of(&key.call, self.me, peers, true), true))
        }));
        for (key, take) in &mut self.takes {
            if take.is_open_to_strangers_at(self.me) && !take.provenance.is_second_hand() {
                let mut homes = possible_homes(take, self.me, peers);
                if take.manifest.is_closed() && !is_stranger {
                    let is_unmet = |it: &RelayId| {
                        take.exposure.former_candidates.contains(it)
                            && self.witness.disk_of(*it).is_none()
                    };
                    homes.retain(|it| *it == relay || is_unmet(it));
                    if homes.iter().all(|it| *it == relay) {
                        continue;
                    }
                }
                open.push((key.clone(), with_removed(homes, !take.has_met_camera)));
                take.exposure.attended_since = None;
            }
        }
        let Witness { kept, stamped_at, .. } = &mut self.witness;
        let exposed = if is_lost { &mut kept.exposed } else { &mut kept.exposed_by_removal };
        for (key, mut others) in open {
            if others.remove(&relay) {
                exposed.push((key, others));
                // A new stamp has every peer give its testimony again.
                *stamped_at = None;
            }
        }
    }

    /// Puts each doubt into its manifest. It is kept beside the disks' numbers until that is synced.
    fn write_doubts(&mut self, now: Time) {
        for key in self.witness.kept.doubted.clone() {
            let is_due = |take: &TakeState| take.may_go_on() && !take.exposure.is_doubt_written;
            let is_done = match self.takes.get_mut(&key) {
                None => !self.unread.takes.contains(&key) && !self.unread.hides_takes,
                Some(take) if is_due(take) => {
                    // It was given every frame that was saved until the camera left it.
                    let end = take.held.end().max(take.manifest.saved.end());
                    take.manifest.doubted_end = take.manifest.doubted_end.max(Some(end));
                    take.exposure.is_doubt_written = true;
                    self.write_manifest(now, &key);
                    self.active.insert(key.clone());
                    false
                }
                Some(take) => take.is_written() && !self.commit.has_manifest(&key),
            };
            if is_done {
                self.witness.kept.doubted.remove(&key);
                self.witness.has_news = true;
            }
        }
    }

    /// Stops waiting for disks that can no longer tell more of a take. Its camera says itself what it
    /// has saved, if it is heard for a while.
    fn forget_exposed(&mut self, now: Time) {
        let Witness { kept, has_news, .. } = &mut self.witness;
        let mut pending = BTreeMap::new();
        for exposed in [&mut kept.exposed, &mut kept.exposed_by_removal] {
            exposed.retain_mut(|(key, unheard)| {
                unheard.retain(|relay| kept.listed.contains_key(relay));
                let is_settled = self.takes.get_mut(key).is_some_and(|take| {
                    let since =
                        take.chains_from().map(|_| take.exposure.attended_since.unwrap_or(now));
                    take.exposure.attended_since = since;
                    !take.may_go_on() || since.is_some_and(|since| now - since > HEARING)
                });
                let is_pending = !is_settled && !unheard.is_empty();
                *pending.entry(key.clone()).or_default() |= is_pending;
                *has_news |= !is_pending;
                is_pending
            });
        }
        for (key, is_pending) in pending {
            if let Some(take) = self.takes.get_mut(&key)
                && std::mem::replace(&mut take.exposure.is_pending, is_pending) != is_pending
            {
                self.active.insert(key);
            }
        }
    }
}
