//! The relays that a viewer dials when its edge and its standby fail together.
//!
//! The addresses that it came with may all be in one region. It cannot ask for others once that region
//! has failed, so it is told beforehand, and again whenever the members change what it should know.

use std::collections::BTreeSet;
use std::sync::Arc;

use panorelay_proto::call::{CallName, Homes};
use panorelay_proto::member::{Endpoint, Member, RelayId};
use panorelay_proto::placement;
use panorelay_proto::wire::Message;

use super::context::ShardState;
use crate::admission::params::params;

/// The most viewers of a call whose fallbacks a shard renews in one tick.
const RENEWALS_PER_TICK: usize = 64;

/// What a viewer was last told, and what that was made from.
pub(super) struct Told {
    members: Arc<[Member]>,
    sessions: usize,
    endpoints: Vec<Endpoint>,
    has_near: bool,
}

impl Told {
    pub fn message(&self) -> Option<Message> {
        let (endpoints, has_near) = (self.endpoints.clone(), self.has_near);
        (!endpoints.is_empty()).then_some(Message::Fallbacks { endpoints, has_near })
    }
}

/// One call's ranking of the members.
#[derive(Default)]
pub(super) struct Fallbacks {
    /// The list that the ranking was made from.
    members: Arc<[Member]>,
    /// For each region its best relays. The shard's own region is the first, and the others follow in
    /// the order in which a camera would turn to them.
    regions: Vec<Vec<RelayId>>,
    /// How many viewers' fallbacks have been renewed in this tick.
    pub renewals: usize,
}

impl Fallbacks {
    /// Brings what a viewer was `told` up to date with the members. Returns the news, if there is any.
    pub fn renew(
        &mut self,
        call: (&CallName, Option<&Homes>),
        told: &mut Told,
        edge: RelayId,
        shard: &ShardState,
    ) -> Option<Message> {
        if Arc::ptr_eq(&told.members, &shard.members) || self.renewals >= RENEWALS_PER_TICK {
            return None;
        }
        let before = std::mem::replace(told, self.choose(call, told.sessions, edge, shard));
        self.renewals += 1;
        told.message().filter(|_| told.endpoints != before.endpoints)
    }

    /// Fallbacks for a standby of `edge`, on a shard with so many `sessions` of the call. Each relay that
    /// is used must pull the call, so a small call's viewers get the same ones, and a tour's scatter.
    pub fn choose(
        &mut self,
        (call, homes): (&CallName, Option<&Homes>),
        sessions: usize,
        edge: RelayId,
        shard: &ShardState,
    ) -> Told {
        if !Arc::ptr_eq(&self.members, &shard.members) {
            *self = Self::rank(call, shard);
        }
        let width = 1 + sessions / params().pull_viewers as usize;
        let pick = |best: &Vec<RelayId>, next: usize| {
            let is_free = |&&it: &&RelayId| it != edge && it != shard.id();
            shard.member(
                *best
                    .iter()
                    .filter(is_free)
                    .cycle()
                    .nth(sessions % width.min(best.len()) + next)?,
            )
        };
        let mut chosen: Vec<_> = self.regions.iter().filter_map(|it| pick(it, 0)).collect();
        // When regions are cut from each other, only the ingest's has the call.
        let ingest = homes.and_then(|homes| shard.member(homes.ingest));
        let is_beside_ingest = |it: &Member| ingest.is_some_and(|home| it.shares_region_with(home));
        chosen.sort_by_key(|it| {
            !it.shares_region_with(&shard.config.member) && !is_beside_ingest(it)
        });
        // A far relay may be down unknown to the member list, so room that is left goes to a second.
        for second in self.regions.iter().filter_map(|it| pick(it, 1)) {
            if !second.shares_region_with(&shard.config.member) && !chosen.contains(&second) {
                chosen.push(second);
            }
        }
        let spread = if width > 1 { sessions } else { 0 };
        let endpoint = |it: &Member| it.endpoint(placement::router_shard(call, it) + spread);
        let has_near = chosen.first().is_some_and(|it| it.shares_region_with(&shard.config.member));
        let endpoints = chosen.into_iter().take(Message::MAX_FALLBACKS).map(endpoint).collect();
        Told { members: shard.members.clone(), sessions, endpoints, has_near }
    }

    fn rank(call: &CallName, shard: &ShardState) -> Self {
        let members = shard.members.clone();
        let ranked =
            placement::rank_from(&shard.config.member.region, call, &members, members.len());
        let mut seen = BTreeSet::new();
        let firsts = ranked.iter().filter(|it| seen.insert(&it.region));
        let best_beside = |first: &&Member| {
            let near = ranked.iter().filter(|it| it.shares_region_with(first));
            near.map(|it| it.id)
                .take((params().dense_above / params().viewers_per_edge) as usize)
                .collect()
        };
        let regions = firsts.map(best_beside).collect();
        Self { members, regions, renewals: 0 }
    }
}
