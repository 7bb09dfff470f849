//! Whether the guides' decisions have reached the relays that have the camera.
//!
//! To those a cut looks like the death of the guide's relays, so they go on feeding and admitting. The
//! guide is told that a decision is pending until a home is seen to know it. Meanwhile it is sent to the
//! relays that are not heard here, in case it reaches them: its ticket holds the decisions.

use std::sync::Arc;

use panorelay_proto::cache::Cache;
use panorelay_proto::decisions::Decisions;
use panorelay_proto::placement;
use panorelay_proto::units::Time;

use super::CallRouter;
use crate::context::Context;
use crate::params::room::params;
use crate::shard_message::ShardMessage;

#[derive(Default)]
pub(super) struct Confirmation {
    /// The decisions that are known to hold.
    confirmed: Arc<Decisions>,
    /// When the latest of any others came.
    since: Option<Time>,
    /// When guides were last sent to another relay, and how often they have been.
    carried_at: Option<Time>,
    tries: usize,
}

impl Confirmation {
    pub fn new(now: Time, recalled: &Decisions) -> Self {
        Self { since: (!recalled.is_empty()).then_some(now), ..Self::default() }
    }

    pub fn await_since(&mut self, now: Time) {
        self.since = Some(now);
    }
}

impl CallRouter {
    /// Tells the shards that the decisions hold, once frames still come and a home knows them. Every relay
    /// that has frames to give then does too, since they come along the same links.
    pub(super) fn confirm_decisions(&mut self, cx: &mut Context<'_>) {
        let Some(since) = self.confirmation.since else { return };
        let has_frames = self.cache.as_ref().and_then(Cache::newest).is_some();
        let mut cameras = self.sources.values().filter(|source| source.take.is_some());
        let is_source = self.is_home(cx) && cameras.any(|source| source.heard > since);
        if has_frames && self.advanced > since && (is_source || self.room.is_echoed()) {
            let confirmed = self.decisions.clone();
            self.confirmation = Confirmation { confirmed, ..Confirmation::default() };
            self.shards.keys().for_each(|&shard| self.confirm_to(shard, cx));
        } else if cx.now - since < params().carry_time {
            self.send_guides_across(cx);
        }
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
