//! The other regions that may have a call, and that a router cannot reach.
//!
//! Their silence does not show that the call has no camera. A newcomer's own path to them may be
//! sound, so it is told to ask there too.

use std::collections::BTreeSet;

use panorelay_proto::member::{Endpoint, Member};
use panorelay_proto::placement;
use panorelay_proto::units::Time;
use panorelay_proto::wire::Message;

use crate::context::Context;
use crate::params::peers::params;
use crate::router::call::Call;

#[derive(Default)]
pub(crate) struct Regions {
    /// Since when any has been silent.
    silent_since: Option<Time>,
    /// Relays of those regions, once they have been silent for longer than the longest handshake takes.
    pub unreached: Vec<Endpoint>,
}

impl Regions {
    pub fn review(&mut self, call: &Call, misses_homes: bool, cx: &Context<'_>) {
        let silent = match &call.homes {
            Some(homes) if misses_homes => {
                let homes = homes.relays().filter_map(|home| cx.shard.member(home));
                homes.filter(|it| !it.shares_region_with(&cx.shard.config.member)).collect()
            }
            _ if call.links.asks_far() => best_of_silent_regions(call, cx),
            _ => Vec::new(),
        };
        self.silent_since = self.silent_since.or(Some(cx.now)).filter(|_| !silent.is_empty());
        self.unreached.clear();
        if self.silent_since.is_some_and(|since| cx.now - since >= params().suspect_after * 2.0) {
            let named = silent.into_iter().take(Message::MAX_FALLBACKS);
            self.unreached.extend(named.map(|member| placement::router(&call.name, member)));
        }
    }
}

/// The call's best member in each other region of which no relay is heard, and then the second best.
fn best_of_silent_regions<'a>(call: &Call, cx: &'a Context<'_>) -> Vec<&'a Member> {
    let living = call.links.open.values().filter(|link| link.is_alive(cx.now));
    let heard = living.filter_map(|link| cx.shard.member(link.relay));
    let mut seen = BTreeSet::from_iter(heard.chain([&cx.shard.config.member]).map(|it| &it.region));
    let members = &cx.shard.members;
    let mut best = Vec::new();
    for member in members.iter().filter(|it| seen.insert(&it.region)) {
        let ranked = placement::rank_from(&member.region, &call.name, members, members.len());
        best.extend(
            ranked.into_iter().filter(|it| it.shares_region_with(member)).take(2).enumerate(),
        );
    }
    best.sort_by_key(|&(rank, _)| rank);
    best.into_iter().map(|(_, member)| member).collect()
}
