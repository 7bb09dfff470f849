//! Whether a relay can say where a take ends, when its camera has not.
//!
//! Each relay of the last pair was given every frame that was saved after the manifest's latest news.
//! It has them still, unless its disk has since been emptied or put back.

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{Manifest, ReplicaStatus};
use panorelay_proto::units::Time;

use super::take::TakeState;
use crate::params::params;

impl TakeState {
    /// Whether it is time to end the take for a camera that never did.
    pub fn is_abandoned(&self, now: Time, me: RelayId) -> bool {
        self.could_close(me)
            && self.session.is_none()
            && now - self.changed > params().abandon_timeout
    }

    /// Whether it may have frames beyond the end that is known of it.
    pub fn may_go_on(&self) -> bool {
        !self.erased && (!self.manifest.is_closed() || self.manifest.is_end_presumed())
    }

    pub fn could_close(&self, me: RelayId) -> bool {
        let manifest = &self.manifest;
        !manifest.is_closed() && self.has_tail && manifest.pair.relays.contains(&me)
    }

    /// Notices from another copy of the manifest that its own disk is from before the take's end.
    pub fn doubt_tail(&mut self, other: &Manifest) {
        let known = self.held.end().max(self.manifest.saved.end());
        if !self.has_met_camera && other.saved.end() > known {
            self.set_second_hand(true);
        }
    }

    /// Sees whether the rest of the pair has said that it has nothing later than this relay has.
    pub fn compare_tails(&mut self, me: RelayId) {
        let Manifest { pair, holders, settled, .. } = &self.manifest;
        if self.has_tail || !pair.relays.contains(&me) {
            return;
        }
        let is_second_hand = self.provenance.is_second_hand();
        let is_level = |other: &ReplicaStatus| {
            let has_its_tail =
                || !other.second_hand && other.held.since(*settled).without(&self.held).is_empty();
            other.held.end() <= self.held.end() && (!is_second_hand || has_its_tail())
        };
        let answer = |relay| self.syncs.get(relay)?.answer.as_ref();
        let mut others = pair.relays.iter().filter(|&&relay| relay != me);
        // Nothing was saved to a pair of which one has never synced a frame. Otherwise two that hold
        // nothing may both have lost their frames.
        let has_saved_nothing = !pair.relays.iter().all(|relay| holders.contains(relay))
            || self.manifest.may_name_empty_holders();
        // Neither holds a frame of what the archive has to its end. The other has the take first-hand.
        let Manifest { archived, ended, .. } = &self.manifest;
        let is_archived = is_second_hand && self.manifest.is_closed() && archived.ended == *ended;
        if others.all(|relay| answer(relay).is_some_and(is_level))
            && (!self.held.is_empty() || has_saved_nothing || is_archived)
            && (!is_second_hand || pair.relays.len() > 1)
        {
            self.set_second_hand(false);
            self.has_tail = true;
        }
    }
}
