//! A call's witnesses: a few relays of each region, which stand in for a catalog that does not answer.
//!
//! A take that begins without the catalog needs a majority of its region's witnesses. An order needs so many in
//! every region that the silent are no majority. So some witness has heard of both, and tells each of the other.

use std::collections::BTreeMap;

use panorelay_proto::call::CallName;
use panorelay_proto::member::RelayId;
use panorelay_proto::placement;
use panorelay_proto::units::TimeDelta;

use crate::context::ShardState;

/// Any two of five may be down, and so may one zone of three.
const PER_REGION: usize = 5;
/// How long the catalog or a camera's home is given to answer, before the witnesses are asked too.
pub(super) const WITNESS_DELAY: TimeDelta = TimeDelta::ms(100);

/// The witnesses of each region.
pub(super) struct Witnesses<'a>(BTreeMap<&'a str, Vec<RelayId>>);

impl<'a> Witnesses<'a> {
    /// Relays on both sides of a partition must choose alike, so those that are down are chosen too, until they
    /// have drained or are given up. The zones take turns.
    pub fn new(call: &CallName, shard: &'a ShardState) -> Self {
        let listed = shard.members.iter().chain([&shard.config.member]);
        let down = shard.relays_down.iter().map(|(&id, (region, zone))| (id, (region, zone)));
        let mut places = BTreeMap::from_iter(down);
        places.extend(listed.clone().map(|it| (it.id, (&it.region, &it.zone))));
        let drained = listed.filter(|it| it.has_drained).map(|it| &it.id);
        for relay in drained.chain(&shard.relays_gone) {
            places.remove(relay);
        }
        let mut relays = Vec::from_iter(places);
        relays.sort_by_cached_key(|&(relay, _)| placement::lot(call, relay));
        let mut turns = BTreeMap::<_, usize>::new();
        relays.sort_by_cached_key(|&(_, place)| {
            *turns.entry(place).and_modify(|it| *it += 1).or_default()
        });
        let mut regions = BTreeMap::<_, Vec<_>>::new();
        for (relay, (region, _)) in relays {
            let chosen = regions.entry(region.as_str()).or_default();
            if chosen.len() < PER_REGION {
                chosen.push(relay);
            }
        }
        Self(regions)
    }

    /// Those of all regions.
    pub fn all(&self) -> impl Iterator<Item = RelayId> {
        self.0.values().flatten().copied()
    }

    /// Those of one region.
    pub fn of(&self, region: &str) -> &[RelayId] {
        self.0.get(region).map_or(&[], Vec::as_slice)
    }

    /// Whether something is so of most witnesses in any one region.
    pub fn have_majority(&self, is_so: impl Fn(RelayId) -> bool) -> bool {
        self.0.values().any(|all| all.iter().filter(|&&it| is_so(it)).count() * 2 > all.len())
    }
}
