//! A relay's own place in the two trees: who its parents are, and what it pulls from each.

use std::collections::BTreeSet;
use std::sync::Arc;

use panorelay_proto::call::Homes;
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::placement;
use panorelay_proto::units::Time;
use panorelay_proto::wire::{Pull, Route, Want};
use smallvec::SmallVec;

use crate::context::Context;
use crate::params::peers::params;
use crate::router::links::{Distance, Link, Links};

/// With up to so many zones in a region, the relays of one suffice to forward a call to all.
const FEW_ZONES: usize = 4;

/// What a relay needs of a call, for itself and for its children.
#[derive(Clone, Copy)]
pub(crate) struct Need {
    /// Whether it has viewers, standbys or the camera, and so needs the base by both paths.
    pub is_own: bool,
    /// What it needs by one of them.
    pub tracks: Want,
}

/// Its place in one home's tree.
struct Branch {
    home: RelayId,
    parent: RelayId,
    /// A relay that it asks to be its parent instead, and since when.
    trial: Option<(RelayId, Time)>,
    /// Since when the path through the parent has been broken. A new one is given time to answer.
    broken_at: Option<Time>,
}

#[derive(Default)]
pub(crate) struct Parents {
    /// The ingest's first. A home has none in its own tree.
    branches: SmallVec<[Branch; 2]>,
    /// The home in whose tree it has children, unless it is a home itself.
    forwards: Option<RelayId>,
    /// Whether tiles come by way of the second home.
    is_detoured: bool,
    /// When the last detour ended. Its tiles go on until the usual path delivers again.
    returned_at: Option<Time>,
    /// Whether its region has more than [`FEW_ZONES`], and the member list by which that is so.
    has_many_zones: bool,
    members: Arc<[Member]>,
}

impl Branch {
    fn new(now: Time, home: RelayId) -> Self {
        Self { home, parent: home, trial: None, broken_at: Some(now + params().suspect_after) }
    }

    fn relays(&self) -> impl Iterator<Item = RelayId> + use<> {
        std::iter::once(self.parent).chain(self.trial.map(|(relay, _)| relay))
    }

    /// The route through a relay, if media is getting through by it.
    fn route_by<'a>(&self, relay: RelayId, links: &'a Links, now: Time) -> Option<&'a Route> {
        let link = links.dialled(relay)?;
        // A home that falls behind is the camera's to replace.
        let flows = link.is_alive(now) && (relay == self.home || !link.is_behind(now));
        (flows && link.route.path.first() == Some(&self.home)).then_some(&link.route)
    }

    fn route<'a>(&self, links: &'a Links, now: Time) -> Option<&'a Route> {
        self.route_by(self.parent, links, now)
    }

    fn is_settled(&self) -> bool {
        self.broken_at.is_none() && self.trial.is_none()
    }

    /// Follows referrals, and begins again at the home if the path stays broken.
    fn review(&mut self, links: &Links, now: Time) {
        let mut onward = None;
        if let Some((tried, _)) = self.trial
            && let Some(route) = self.route_by(tried, links, now)
        {
            if route.referral.is_none() || self.route(links, now).is_none() {
                (self.parent, self.trial) = (tried, None);
            } else {
                onward = route.referral;
            }
        }
        let route = self.route(links, now);
        self.broken_at = if route.is_some() { None } else { self.broken_at.or(Some(now)) };
        let first = match route {
            Some(route) => route.referral,
            None => self.has_waited(links, now).then_some(self.home),
        };
        let current = self.trial.filter(|&(_, since)| now - since < params().suspect_after * 2.0);
        let begin = |relay| (relay, now);
        let trial = first.map(|first| onward.map(begin).or(current).unwrap_or(begin(first)));
        self.trial = trial.filter(|&(relay, _)| relay != self.parent);
    }

    /// Whether it is time to give up a broken path. A parent that still answers is mending it, and
    /// takes all that are below it along.
    fn has_waited(&self, links: &Links, now: Time) -> bool {
        let answers =
            links.dialled(self.parent).is_some_and(|it| it.is_alive(now) && !it.is_behind(now));
        let wait = if answers { params().suspect_after * 2.0 } else { params().load_interval };
        self.broken_at.is_some_and(|at| now - at >= wait)
    }
}

impl Parents {
    /// Brings its place into line with the homes, and with what its parents have said.
    pub fn review(&mut self, homes: &Homes, is_own: bool, links: &Links, cx: &Context<'_>) {
        let (me, now) = (cx.shard.id(), cx.now);
        if !Arc::ptr_eq(&self.members, &cx.shard.members) {
            self.members = cx.shard.members.clone();
            let near =
                self.members.iter().filter(|it| it.shares_region_with(&cx.shard.config.member));
            self.has_many_zones = BTreeSet::from_iter(near.map(|it| &it.zone)).len() > FEW_ZONES;
        }
        let has_children =
            |&home: &RelayId| links.children(now).any(|(_, it)| it.pull.home == home);
        let kept = self.forwards.filter(|&home| homes.include(home));
        self.forwards = kept
            .into_iter()
            .chain(homes.relays())
            .find(has_children)
            .filter(|_| !homes.include(me));
        let mut earlier = std::mem::take(&mut self.branches);
        for home in homes.relays().filter(|&it| it != me && (is_own || Some(it) == self.forwards)) {
            // Homes are each other's direct children, and neither is inside the other's tree.
            let fits = |it: RelayId| it == home || !(homes.include(it) || homes.include(me));
            let found = earlier.iter().position(|it| it.home == home && it.relays().all(fits));
            let mut branch = found.map_or_else(|| Branch::new(now, home), |at| earlier.remove(at));
            branch.review(links, now);
            let mut taken = self.branches.iter().chain(&earlier).flat_map(Branch::relays);
            branch.trial.take_if(|&mut (tried, _)| !fits(tried) || taken.any(|it| it == tried));
            self.branches.push(branch);
        }
        self.review_detour(links, cx);
    }

    fn review_detour(&mut self, links: &Links, cx: &Context<'_>) {
        let now = cx.now;
        let [usual, other] = &self.branches[..] else {
            (self.is_detoured, self.returned_at) = (false, None);
            return;
        };
        let is_lossy = |branch: &Branch| cx.shard.peers.is_lossy(now, branch.parent);
        let is_broken =
            usual.broken_at.is_some_and(|at| at <= now) || (is_lossy(usual) && !is_lossy(other));
        let is_detoured =
            (is_broken || (self.is_detoured && !usual.is_settled())) && other.broken_at.is_none();
        if std::mem::replace(&mut self.is_detoured, is_detoured) && !is_detoured {
            self.returned_at = Some(now);
        }
        let delivered = links.dialled(usual.parent).and_then(|link| link.tiles_at);
        self.returned_at.take_if(|at| delivered > Some(*at) || now - *at > params().suspect_after);
    }

    /// The relays that it pulls from.
    pub fn relays(&self) -> impl Iterator<Item = RelayId> {
        self.branches.iter().flat_map(Branch::relays)
    }

    /// Whether a relay is a parent, and not only being tried as one.
    pub fn includes(&self, relay: RelayId) -> bool {
        self.branches.iter().any(|branch| branch.parent == relay)
    }

    /// The home in whose tree it has children, unless it is a home itself.
    pub fn forwards(&self) -> Option<RelayId> {
        self.forwards
    }

    /// The parent that it takes tiles from.
    pub fn tile_source(&self) -> Option<RelayId> {
        self.branches.get(usize::from(self.is_detoured)).map(|branch| branch.parent)
    }

    /// Its parent in a home's tree.
    pub fn toward(&self, home: RelayId) -> Option<RelayId> {
        self.branch(home).map(|branch| branch.parent)
    }

    /// The route from a home to its parent, if media is getting through by it.
    pub fn route<'a>(&self, home: RelayId, links: &'a Links, now: Time) -> Option<&'a Route> {
        self.branch(home)?.route(links, now)
    }

    /// What to ask of the relay on a link that it has dialled, without the count of its descendants.
    pub fn pull(
        &self,
        link: &Link,
        (homes, need): (&Homes, Need),
        links: &Links,
        cx: &Context<'_>,
    ) -> Pull {
        let has_it = |branch: &&Branch| branch.relays().any(|relay| relay == link.relay);
        let Some(branch) = self.branches.iter().find(has_it) else { return Pull::default() };
        let gives_tiles = self.tile_source() == Some(link.relay)
            || (self.returned_at.is_some() && branch.parent == link.relay);
        Pull {
            take: homes.take.id,
            want: if gives_tiles { need.tracks } else { Want::Base },
            home: branch.home,
            is_second: branch.home != homes.ingest,
            can_forward: need.is_own && self.can_forward((branch.home, link), homes, links, cx),
            descendants: 0,
        }
    }

    /// Whether it may have children in a home's tree, below the relay on this link.
    fn can_forward(
        &self,
        (home, parent): (RelayId, &Link),
        homes: &Homes,
        links: &Links,
        cx: &Context<'_>,
    ) -> bool {
        if cx.shard.is_draining()
            || homes.include(cx.shard.id())
            || self.forwards.is_some_and(|it| it != home)
        {
            return false;
        }
        let is_zone_taken = || {
            let others = self.branches.iter().filter(|branch| branch.home != home);
            let mut paths = others.filter_map(|it| it.route(links, cx.now)).flat_map(|it| &it.path);
            paths.any(|&relay| Distance::to(relay, cx) == Distance::SameZone)
                && cx.shard.config.member.has_other_zones(&cx.shard.members)
        };
        match parent.distance {
            Distance::SameZone => true,
            Distance::SameRegion => {
                self.has_many_zones && zone_follows(homes, cx) == Some(home) && !is_zone_taken()
            }
            // If both trees have entered a region by one zone, the second home's gives way.
            Distance::Far => self.forwards == Some(homes.ingest) || !is_zone_taken(),
        }
    }

    fn branch(&self, home: RelayId) -> Option<&Branch> {
        self.branches.iter().find(|branch| branch.home == home)
    }
}

/// The home in whose tree the relays of this one's zone may forward, where zones are many. It is the home
/// in that zone, or else the one that all of them draw alike.
fn zone_follows(homes: &Homes, cx: &Context<'_>) -> Option<RelayId> {
    homes.relays().min_by_key(|&home| {
        let is_elsewhere = Distance::to(home, cx) != Distance::SameZone;
        (is_elsewhere, placement::zone_lot(&cx.shard.config.member.zone, home))
    })
}
