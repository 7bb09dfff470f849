//! The member list, and what it means for where a relay's frames should be.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use panorelay_proto::call::CallName;
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::placement;

/// A zone is *small* while another has over this many times as many relays running, as when it is only
/// beginning to return. A third copy of every take would overwhelm them.
const SMALL_ZONE_RATIO: usize = 2;

/// How many relays a recorder sees to it that each frame is on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Redundancy {
    /// A second failure is survived only if all has been copied since the first.
    Two,
    /// Any two relays may fail, at the price of half as much disk again.
    #[default]
    Three,
}

impl Redundancy {
    /// That number.
    pub fn copies(self) -> usize {
        match self {
            Self::Two => 2,
            Self::Three => 3,
        }
    }
}

/// How many relays and zones each frame should be in, as far as the region has them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Spread {
    pub copies: usize,
    pub zones: usize,
}

#[derive(Debug)]
pub(crate) struct Members {
    pub list: Arc<[Member]>,
    /// Whether no other member is left in this relay's region, and whether copies may then leave that.
    pub is_alone: bool,
    pub may_go_abroad: bool,
    places: BTreeMap<RelayId, usize>,
    /// The members to which copies may go, and this relay.
    region: Vec<Member>,
    zone_count: usize,
    small_zones: Vec<String>,
}

impl Members {
    /// The list as `me` sees it. A relay that is alone in its region cannot record within it, so
    /// its copies go anywhere, if they `may_go_abroad`.
    pub fn new(me: &Member, list: Arc<[Member]>, may_go_abroad: bool) -> Self {
        let others = list.iter().filter(|it| it.id != me.id);
        let is_alone = others.clone().all(|it| it.region != me.region || it.is_gone());
        let near = others.filter(|it| is_alone && may_go_abroad || it.region == me.region);
        let region = Vec::from_iter(near.chain([me]).cloned());
        let zone_count = BTreeSet::from_iter(region.iter().map(|it| &it.zone)).len();
        let places = list.iter().enumerate().map(|(place, it)| (it.id, place)).collect();
        Self { list, is_alone, may_go_abroad, places, region, zone_count, small_zones: Vec::new() }
    }

    pub fn me(&self) -> &Member {
        self.region.last().expect("a relay is in its own region")
    }

    pub fn get(&self, relay: RelayId) -> Option<&Member> {
        self.places.get(&relay).map(|&place| &self.list[place])
    }

    pub fn zone(&self, relay: RelayId) -> &str {
        &self.get(relay).unwrap_or(self.me()).zone
    }

    /// Whether the region has a zone that is not small, and in which none of these relays is.
    pub fn has_zone_beyond(&self, relays: &[RelayId]) -> bool {
        let taken = relays.iter().map(|&it| self.zone(it));
        let small = self.small_zones.iter().map(String::as_str);
        BTreeSet::from_iter(taken.chain(small)).len() < self.zone_count
    }

    pub fn is_in_small_zone(&self, relay: RelayId) -> bool {
        self.small_zones.iter().any(|zone| zone == self.zone(relay))
    }

    /// Works out which zones are small, given the relays that seem to be down.
    pub fn find_small_zones(&mut self, suspects: &BTreeSet<RelayId>) {
        let mut running = BTreeMap::<&str, usize>::new();
        for member in &self.region {
            let runs = !member.draining && !suspects.contains(&member.id);
            *running.entry(&member.zone).or_default() += usize::from(runs);
        }
        let most = running.values().copied().max().unwrap_or(0);
        let small = running.into_iter().filter(|&(_, count)| count * SMALL_ZONE_RATIO < most);
        self.small_zones = small.map(|(zone, _)| zone.to_owned()).collect();
    }

    pub fn spread(&self, redundancy: Redundancy) -> Spread {
        Spread { copies: redundancy.copies().min(self.region.len()), zones: self.zone_count.min(2) }
    }

    /// The other relays that may be given a call's frames, as its camera would choose among them.
    pub fn candidates(&self, call: &CallName) -> Vec<RelayId> {
        let ranked = placement::rank(call, &self.region, self.region.len());
        ranked.into_iter().map(|it| it.id).filter(|&it| it != self.me().id).collect()
    }

    /// The relays whose entries differ in the other list.
    pub fn differences(&self, other: &Self) -> BTreeSet<RelayId> {
        let relays = self.places.keys().chain(other.places.keys()).copied();
        relays.filter(|&relay| self.get(relay) != other.get(relay)).collect()
    }
}
