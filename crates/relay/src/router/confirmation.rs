//! Whether the guides' decisions have reached the relays that have the camera, and the catalog.
//!
//! To the homes a cut looks like the death of the guide's relays, so they go on feeding and admitting. The
//! guide is told that a decision is pending until a home is seen to know it. Meanwhile it is sent to the
//! relays that are not heard here, in case it reaches them: its ticket holds the decisions.

use panorelay_proto::cache::Cache;
use panorelay_proto::placement;
use panorelay_proto::units::Time;

use super::CallRouter;
use super::room_state::Confirmation;
use crate::context::Context;
use crate::params::room::params;
use crate::shard_message::ShardMessage;

impl CallRouter {
    /// Tells the shards that the decisions hold, once they are in effect and stored.
    pub(super) fn confirm_decisions(&mut self, cx: &mut Context<'_>) {
        let Some(since) = self.confirmation.since else { return };
        let is_stored = cx.shard.catalog.is_none() || !self.stored.is_behind;
        let is_whole = !self.decisions.is_locked() || self.decisions.named_seats().is_some();
        if is_stored && is_whole && self.are_in_effect(since, cx) {
            let confirmed = self.decisions.clone();
            self.confirmation = Confirmation { confirmed, ..Confirmation::default() };
            self.shards.keys().for_each(|&shard| self.confirm_to(shard, cx));
        } else if cx.now - since < params().carry_time {
            self.send_guides_across(cx);
        }
    }

    /// Whether a home that has the camera knows the decisions. Every relay that has frames to give then
    /// does too, since they come along the same links. Without a camera there are no frames to withhold,
    /// unless it has gone to a relay that is not heard here.
    fn are_in_effect(&self, since: Time, cx: &Context<'_>) -> bool {
        let hears_all = self.links.hears_all_sought(cx.now);
        let Some(homes) = &self.homes else {
            return hears_all || (cx.shard.catalog.is_some() && !self.may_miss_homes(cx.now));
        };
        let echoes: Vec<_> =
            self.censuses.since(since).filter(|it| it.digest == self.decisions.digest()).collect();
        if self.has_heard_camera_since(since, cx) || echoes.iter().any(|census| census.has_camera) {
            let has_frames = self.cache.as_ref().and_then(Cache::newest).is_some();
            return self.shards.is_empty() || (has_frames && self.advanced > since);
        }
        let informed = echoes.len() + usize::from(self.is_home(cx));
        if homes.ended || self.decisions.is_ended() || self.decisions.run().follows(homes.take.id) {
            informed > 0 && (hears_all || cx.shard.catalog.is_some())
        } else {
            informed >= homes.relays().count() && hears_all && !self.is_live(cx.now)
        }
    }

    pub(super) fn has_heard_camera_since(&self, since: Time, cx: &Context<'_>) -> bool {
        self.is_home(cx) && self.sources.values().any(|it| it.homes.is_some() && it.heard > since)
    }

    pub(super) fn confirm_to(&self, shard: usize, cx: &mut Context<'_>) {
        let confirmed = &self.confirmation.confirmed;
        if !confirmed.is_empty() {
            cx.shard.post(shard, ShardMessage::Confirmed(self.call.clone(), confirmed.clone()));
        }
    }

    /// Has the guides here try each relay that is missing in turn, the homes first, while no frames come.
    fn send_guides_across(&mut self, cx: &mut Context<'_>) {
        let Confirmation { carried_at, tries, .. } = &mut self.confirmation;
        let Some(homes) = self.homes.as_ref().filter(|homes| !homes.ended) else { return };
        if cx.now - self.advanced <= params().absent_after + homes.take.frame_interval()
            || carried_at.is_some_and(|at| cx.now - at < params().carry_interval)
        {
            return;
        }
        let relays = homes.relays().chain(self.links.listed().filter(|&it| !homes.include(it)));
        let missing = relays.filter(|&relay| self.links.is_missing(cx.now, relay));
        let member = |id| cx.shard.members.iter().find(|it| it.id == id && !it.ports.is_empty());
        let missing: Vec<_> = missing.filter_map(member).collect();
        if let Some(index) = tries.checked_rem(missing.len()) {
            let endpoint = Box::new(placement::router(&self.call, missing[index]));
            (*carried_at, *tries) = (Some(cx.now), *tries + 1);
            for &shard in self.shards.keys() {
                cx.shard.post(shard, ShardMessage::Carry(self.call.clone(), endpoint.clone()));
            }
        }
    }
}
