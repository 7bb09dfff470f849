//! The relays that a viewer dials when its edge and its standby fail together.
//!
//! The addresses that it came with may all be in one region. It cannot ask for others once that region
//! has failed, so it is told beforehand.

use std::collections::BTreeSet;
use std::sync::Arc;

use panorelay_proto::call::{CallName, Homes};
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::placement;
use panorelay_proto::wire::Message;

use super::context::ShardState;
use crate::admission::params::params;

/// One call's ranking of the members.
#[derive(Default)]
pub(super) struct Fallbacks {
    /// The list that the ranking was made from.
    members: Arc<[Member]>,
    /// For each region its best relays. The shard's own region is the first, and the others follow in
    /// the order in which a camera would turn to them.
    regions: Vec<Vec<RelayId>>,
}

impl Fallbacks {
    /// Fallbacks for a standby of `edge`, on a shard with so many `sessions` of the call. Each relay that
    /// is used must pull the call, so a small call's viewers get the same ones, and a tour's scatter.
    pub fn choose(
        &mut self,
        (call, homes): (&CallName, Option<&Homes>),
        sessions: usize,
        edge: RelayId,
        shard: &ShardState,
    ) -> Option<Message> {
        if !Arc::ptr_eq(&self.members, &shard.members) {
            *self = Self::rank(call, shard);
        }
        let width = 1 + sessions / params().pull_viewers as usize;
        let pick = |best: &Vec<RelayId>| {
            let is_free = |&&it: &&RelayId| it != edge && it != shard.id();
            shard
                .member(*best.iter().filter(is_free).cycle().nth(sessions % width.min(best.len()))?)
        };
        let mut chosen: Vec<_> = self.regions.iter().filter_map(pick).collect();
        // When regions are cut from each other, only the ingest's has the call.
        let ingest = homes.and_then(|homes| shard.member(homes.ingest));
        let is_beside_ingest = |it: &Member| ingest.is_some_and(|home| it.shares_region_with(home));
        chosen.sort_by_key(|it| {
            !it.shares_region_with(&shard.config.member) && !is_beside_ingest(it)
        });
        let spread = if width > 1 { sessions } else { 0 };
        let endpoint = |it: &Member| it.endpoint(placement::router_shard(call, it) + spread);
        let has_near = chosen.first()?.shares_region_with(&shard.config.member);
        let endpoints = chosen.into_iter().take(Message::MAX_FALLBACKS).map(endpoint).collect();
        Some(Message::Fallbacks { endpoints, has_near })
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
        Self { members, regions }
    }
}
