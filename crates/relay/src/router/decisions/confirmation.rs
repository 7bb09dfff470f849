//! Whether the guides' decisions have reached the relays that have the camera, and the catalog.
//!
//! To the homes a cut looks like the death of the guide's relays, so they go on feeding and admitting. The
//! guide is told that a decision is pending until a home is seen to know it. Meanwhile it is sent to the
//! relays that are not heard here, in case it reaches them: its ticket holds the decisions.

use panorelay_proto::cache::Cache;
use panorelay_proto::call::Homes;
use panorelay_proto::placement;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::Census;

use super::DecisionKeeper;
use super::state::Confirmation;
use crate::context::Context;
use crate::params::room::params;
use crate::router::call::Call;
use crate::router::census_state::Censuses;
use crate::shard_message::ShardMessage;

impl DecisionKeeper {
    /// Tells the shards that the decisions hold, once they are in effect and stored.
    pub fn confirm_decisions(&mut self, call: &Call, censuses: &Censuses, cx: &mut Context<'_>) {
        let Some(since) = self.confirmation.since else { return };
        let is_whole = !self.decisions.is_locked() || self.decisions.named_seats().is_some();
        if is_whole && !self.stored.is_behind && self.are_in_effect(call, censuses, since, cx) {
            let confirmed = self.decisions.clone();
            self.confirmation = Confirmation { confirmed, ..Confirmation::default() };
            call.shards.keys().for_each(|&shard| self.confirm_to(call, shard, cx));
        } else if cx.now - since < params().carry_time {
            self.send_guides_across(call, cx);
        }
    }

    /// For how long someone here has awaited the confirmation of an order.
    pub(super) fn waiting_time(&self, call: &Call, now: Time) -> Option<TimeDelta> {
        let is_awaited = self.decisions.has_any() && self.is_directed(call, now);
        self.confirmation.since.filter(|_| is_awaited).map(|since| now - since)
    }

    /// Whether an order is so new that the homes are asked at every tick whether their camera has it.
    pub fn has_just_decided(&self, now: Time) -> bool {
        let is_new = |since| now - since < params().catch_up;
        self.decisions.has_any() && self.confirmation.since.is_some_and(is_new)
    }

    /// Whether a take is known to be over. An end voids its tickets too, but may not have reached its camera.
    fn is_finished(&self, homes: &Homes) -> bool {
        homes.ended || (self.decisions.run().follows(homes.take.id) && !self.decisions.is_ended())
    }

    /// Whether a home that has the camera knows the decisions. Every relay that has frames to give then
    /// does too, since they come along the same links. The camera must know them too, unless every host does to
    /// which it could move. Without a camera there are no frames to withhold,
    /// unless it is at a relay that is not heard here.
    fn are_in_effect(
        &self,
        call: &Call,
        censuses: &Censuses,
        since: Time,
        cx: &Context<'_>,
    ) -> bool {
        let is_heard = |relay| call.links.has_heard_since(since, relay);
        let is_nowhere_else =
            || !self.decisions.has_any() || !self.may_be_hidden(call, is_heard, cx);
        let Some(homes) = &call.homes else { return is_nowhere_else() };
        // What a camera acknowledges holds for its own take alone.
        if self.decisions.has_any() && self.may_hide_later_take(call, homes.take.id, is_heard, cx) {
            return false;
        }
        let is_echo = |(census, at): &&(Census, Time)| {
            *at >= since && census.digest == self.decisions.digest()
        };
        let echoes = censuses.latest.values().filter(is_echo).map(|(census, _)| census);
        if self.has_put_out_camera || echoes.clone().any(|it| it.has_put_out_camera) {
            return true;
        }
        if call.has_heard_camera_since(since, cx) || echoes.clone().any(|it| it.has_camera) {
            let has_frames = call.cache.as_ref().and_then(Cache::newest).is_some();
            let stays_in_effect = !self.decisions.has_any()
                || !self.is_any_host_silent(call, is_heard, cx)
                || call.has_briefed_camera(self.decisions.digest())
                || echoes.clone().any(|it| it.is_camera_briefed);
            return stays_in_effect
                && (call.shards.is_empty() || (has_frames && call.advanced > since));
        }
        if self.is_finished(homes) {
            return is_nowhere_else();
        }
        let is_informed = |home| {
            home == cx.shard.id()
                || cx.shard.relays_gone.contains(&home)
                || censuses.latest.get(&home).filter(is_echo).is_some()
        };
        homes.relays().all(is_informed)
            && (self.decisions.is_ended() || !call.is_live(cx.now))
            && is_nowhere_else()
    }

    pub fn confirm_to(&self, call: &Call, shard: usize, cx: &mut Context<'_>) {
        let confirmed = &self.confirmation.confirmed;
        if !confirmed.is_empty() {
            cx.shard.post(shard, ShardMessage::Confirmed(call.name.clone(), confirmed.clone()));
        }
    }

    /// Has the guides here try each relay that is missing in turn, the homes first, while no frames come.
    fn send_guides_across(&mut self, call: &Call, cx: &mut Context<'_>) {
        let Confirmation { carried_at, tries, .. } = &mut self.confirmation;
        let Some(homes) = call.homes.as_ref().filter(|homes| !homes.ended) else { return };
        if cx.now - call.advanced <= params().absent_after + homes.take.frame_interval()
            || carried_at.is_some_and(|at| cx.now - at < params().carry_interval)
        {
            return;
        }
        let relays = homes.relays().chain(call.links.listed().filter(|&it| !homes.include(it)));
        let missing = relays.filter(|&relay| call.links.is_missing(cx.now, relay));
        let member = |id| cx.shard.members.iter().find(|it| it.id == id && !it.ports.is_empty());
        let missing: Vec<_> = missing.filter_map(member).collect();
        if let Some(index) = tries.checked_rem(missing.len()) {
            let endpoint = Box::new(placement::router(&call.name, missing[index]));
            (*carried_at, *tries) = (Some(cx.now), *tries + 1);
            call.post(|name| ShardMessage::Carry(name, endpoint.clone()), cx);
        }
    }
}
