//! The relays among which an edge of a large call chooses its viewers' new standbys.
//!
//! When a zone dies, two thirds of all viewers need one at once, which is too many to ask of one home.
//! So the ingest names each edge's partners beforehand: a few in each of several zones. The edges of
//! a zone are spaced evenly along the relays of another, so that each relay is named about as often.

use std::collections::BTreeMap;

use fastrand::Rng;
use panorelay_proto::call::CallName;
use panorelay_proto::member::{Endpoint, Member, RelayId};
use panorelay_proto::placement::router_shard;
use panorelay_proto::wire::Partner;

use super::candidate::{AdmissionContext, Candidate};
use super::load_table::LoadTable;
use super::params::params;

/// An edge has partners in other zones than its own until there are so many zones' worth, or no more zones.
const OTHER_ZONES: usize = 2;

impl LoadTable {
    /// The partners of each relay whose turn it is. A call that its homes can serve by themselves has none.
    pub fn partners(
        &self,
        context: AdmissionContext<'_>,
        has_turn: impl Fn(RelayId) -> bool,
    ) -> Vec<(RelayId, Vec<Partner>)> {
        if !self.is_dense() {
            return Vec::new();
        }
        let mut all = Vec::new();
        for region in self.regions() {
            let mut zones = BTreeMap::<&str, Vec<&Candidate>>::new();
            for relay in self.within(region).filter(|relay| relay.carries(context)) {
                zones.entry(&relay.load.member.zone).or_default().push(relay);
            }
            let zones = Vec::from_iter(zones.into_values());
            for (zone, relays) in zones.iter().enumerate() {
                for (place, edge) in relays.iter().enumerate().filter(|it| has_turn(it.1.id())) {
                    all.push((edge.id(), partners_of(&zones, (zone, place), context)));
                }
            }
        }
        all
    }
}

/// The partners of the relay at a `place` in one `zone` of a region.
fn partners_of(
    zones: &[Vec<&Candidate>],
    (zone, place): (usize, usize),
    context: AdmissionContext<'_>,
) -> Vec<Partner> {
    let edge = zones[zone][place];
    let in_zone = |other: usize| {
        let relays = &zones[other % zones.len()];
        let (before, after) = relays.split_at(place * relays.len() / zones[zone].len());
        let others = after.iter().chain(before).filter(|it| it.id() != edge.id());
        others.filter_map(|it| it.as_partner(context, edge.viewers)).take(params().partners)
    };
    let mut partners = Vec::new();
    for other in zone + 1..zone + zones.len() {
        if partners.len() >= OTHER_ZONES * params().partners {
            break;
        }
        partners.extend(in_zone(other));
    }
    partners.extend(in_zone(zone));
    partners
}

/// Draws a standby for a viewer of `edge`, among those of its partners that are `listed`.
///
/// The edge does not know which of them have died, but the viewer says which relays to `avoid`. A zone in
/// which one has failed it is not tried if another will do, and one in which two have is taken to be lost.
pub(crate) fn draw_standby<'a>(
    partners: &[Partner],
    (call, edge): (&CallName, &Member),
    avoid: &[RelayId],
    listed: impl Fn(RelayId) -> Option<&'a Member>,
    random: &mut Rng,
) -> Option<Endpoint> {
    let failed = Vec::from_iter(avoid.iter().filter_map(|&relay| listed(relay)));
    let class = |member: &Member| {
        let failures = failed.iter().filter(|it| it.shares_zone_with(member)).count();
        (failures > 1, member.shares_zone_with(edge), failures)
    };
    let allowed = partners.iter().filter(|it| !avoid.contains(&it.relay));
    let members = allowed.filter_map(|it| Some((it, listed(it.relay)?)));
    let mut pool = Vec::from_iter(members.filter(|(_, member)| !member.draining));
    let best = pool.iter().map(|(_, member)| class(member)).min()?;
    pool.retain(|(_, member)| class(member) == best);
    let total: u64 = pool.iter().map(|(partner, _)| u64::from(partner.weight)).sum();
    let mut left = random.u64(..total.max(1));
    let (partner, member) = pool.into_iter().find(|(partner, _)| {
        let is_drawn = left < partner.weight.into();
        left = left.saturating_sub(partner.weight.into());
        is_drawn
    })?;
    let shard = random.usize(..usize::from(partner.shards.max(1)));
    Some(member.endpoint(router_shard(call, member) + shard))
}
