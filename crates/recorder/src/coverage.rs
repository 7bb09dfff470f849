//! Whether the relays that answered a listing can speak for the whole cluster.
//!
//! Any two relays can save a take between them, unknown to all others while those are cut off. So a
//! listing is complete only if every two relays include one that has answered, and knows all that
//! it ever knew.

use std::collections::BTreeSet;

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{Key, Manifest, Standing};
use panorelay_proto::units::TimeDelta;

use crate::Listing;

impl Listing {
    /// The members that did not answer, or could not read all their takes.
    pub fn unheard(&self) -> BTreeSet<RelayId> {
        let unread = self.standings.iter().filter(|(_, standing)| standing.hides_takes);
        unread.map(|(&relay, _)| relay).chain(self.silent.iter().copied()).collect()
    }

    /// Whether the relays that were not heard could have recorded what no other knows of, were they
    /// running. Nothing is erased unless this is false.
    pub fn may_be_partial(&self) -> bool {
        self.may_have_more(self.unheard())
    }

    /// As [`Self::may_be_partial`], but for the relays that have stopped after telling all they had.
    /// They told only a take's witnesses, so one of those must be left.
    pub fn relays_may_hide_takes(&self) -> bool {
        let mut unheard = self.unheard();
        if unheard.len() > 2 {
            return true;
        }
        unheard.retain(|relay| !self.standings.values().any(|it| it.stopped.contains(relay)));
        self.may_be_partial() && self.may_have_more(unheard)
    }

    /// Whether an open take's camera may have gone on with relays that were not heard.
    pub(super) fn may_hide_tail(&self, key: &Key) -> bool {
        self.relays_may_hide_takes() || self.may_be_partial() && !self.has_camera.contains(key)
    }

    /// Whether a take's home would doubt its end, had it seen the disks that the reader has.
    pub(super) fn has_unseen_losses(&self, manifest: &Manifest) -> bool {
        let is_replaced = |&&(relay, disk): &&(RelayId, u64)| {
            let disks = self.standings.get(&relay).map_or(&[][..], |standing| &standing.disks);
            disks.iter().any(|&(of, own)| of == relay && own != disk)
        };
        let is_removed = |relay| {
            !self.answered.contains(&relay)
                && (!self.silent.contains(&relay) || self.disputed.contains(&relay))
        };
        let would_doubt = |home: &Standing| {
            let mut replaced = Vec::from_iter(home.disks.iter().filter(is_replaced).map(|it| it.0));
            let is_unmet =
                |relay| !home.disks.is_empty() && home.disks.iter().all(|it| it.0 != relay);
            let unmet =
                self.standings.iter().filter(|(relay, it)| it.is_replaced && is_unmet(**relay));
            replaced.extend(unmet.map(|(relay, _)| relay));
            let has_removed = home.disks.iter().any(|&(relay, _)| is_removed(relay));
            replaced.len() + usize::from(has_removed) >= 2 && !manifest.is_closed()
                || home.unheard_disks.iter().any(|&relay| is_removed(relay))
                || replaced.iter().any(|relay| home.unheard_disks.contains(relay))
        };
        let mut homes = manifest.pair.relays.iter().filter_map(|home| self.standings.get(home));
        (!manifest.is_closed() || manifest.is_end_presumed())
            && !self.has_camera.contains(&manifest.key())
            && homes.any(would_doubt)
    }

    fn may_have_more(&self, unheard: BTreeSet<RelayId>) -> bool {
        match Vec::from_iter(unheard)[..] {
            [] => false,
            [relay] => !self.can_answer_for(relay),
            _ => true,
        }
    }

    /// Whether tombstones may be sent. Relays that are cut off would keep them, and erase on their
    /// return what the others have gone on recording.
    pub(super) fn may_delete(&self) -> bool {
        let (answered, silent) = (self.answered.len(), self.silent.len());
        (answered >= 2 || silent == 0) && (answered > silent || !self.may_be_partial())
    }

    /// Whether a relay has answered, and with all that it has of a take.
    pub(super) fn has_heard(&self, relay: RelayId, key: &Key) -> bool {
        self.answered.contains(&relay)
            && !self.has_more.contains(&(key.clone(), relay))
            && !self.standings.get(&relay).is_some_and(|standing| standing.hides_takes)
    }

    /// The relays whose disks are new or from the past, and may have had takes that only `unheard` has now.
    pub fn restored_without(&self, unheard: RelayId) -> impl Iterator<Item = RelayId> {
        let is_behind =
            move |it: &Standing| it.is_restored && !it.caught_up_with.contains(&unheard);
        let others = self.standings.iter().filter(move |&(&relay, _)| relay != unheard);
        others.filter(move |(_, standing)| is_behind(standing)).map(|(&relay, _)| relay)
    }

    /// Whether none that answered follows etcd, so that a silent relay may have a new partner there.
    pub fn may_lack_members(&self) -> bool {
        !self.standings.is_empty() && self.standings.values().all(|it| it.has_old_list)
    }

    /// Believes no relay whose disk disowns a stamp that another keeps of it, for the two may not have
    /// met yet. Any may have been given new stamps in the time that the listing `took`.
    pub(super) fn doubt_rolled_back(&mut self, took: TimeDelta) {
        let slack_ms = (took.as_secs() * 1000.0) as u64 + 1000;
        let is_disowned = |&&(relay, stamp): &&(RelayId, u64)| {
            let stamps = self.standings.get(&relay).and_then(|it| it.stamps.as_ref());
            stamps.is_some_and(|it| {
                it.disowns(stamp) && !(it.last..it.last.saturating_add(slack_ms)).contains(&stamp)
            })
        };
        let witnessed = self.standings.values().flat_map(|standing| &standing.witnessed);
        for relay in BTreeSet::from_iter(witnessed.filter(is_disowned).map(|it| it.0)) {
            self.standings.entry(relay).and_modify(|it| {
                (it.is_restored, it.caught_up_with, it.stopped) = (true, [].into(), [].into());
            });
            self.takes.values_mut().for_each(|copies| copies.doubt_tail_at(relay));
        }
    }

    /// Whether the others know of all that one relay has, although a disk cannot tell that it has
    /// been rolled back to a snapshot.
    fn can_answer_for(&self, unheard: RelayId) -> bool {
        let others = || self.answered.iter().filter(move |&&relay| relay != unheard);
        let standings = || others().filter_map(|relay| self.standings.get(relay));
        if self.restored_without(unheard).next().is_some() || self.may_lack_members() {
            return false;
        }
        if standings().any(|standing| standing.caught_up_with.contains(&unheard)) {
            return true;
        }
        // Relays of an earlier release say only whether they have heard from any other.
        if standings().count() < others().count() && self.is_in_touch {
            return true;
        }
        match standings().filter(|standing| !standing.remembers.is_empty()).count() {
            // Two disks make up for each other.
            2.. => true,
            // One disk shows that it has worked with that relay, and no other can tell how much since.
            _ if standings().any(|standing| standing.remembers.contains(&unheard)) => false,
            // Nothing shows that it has ever had a take, unless all have only just come back empty.
            _ => others().count() >= 2 && (self.is_in_touch || !self.takes.is_empty()),
        }
    }
}
