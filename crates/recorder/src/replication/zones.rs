//! Where a region has registered disks in two zones, nothing is confirmed in one, whoever looks alive.

use panorelay_catalog::Catalog;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{FrameSet, HeldTwice};

use super::replicas;
use crate::peers::Peers;
use crate::takes::TakeState;

/// A region, and one of its zones.
type Zone<'a> = (&'a str, &'a str);

/// Which zones relays are in, by the member list and the catalog's roster.
pub(crate) struct Zones<'a> {
    pub peers: &'a Peers,
    pub catalog: Option<&'a Catalog>,
}

impl Zones<'_> {
    fn of(&self, relay: RelayId) -> Option<Zone<'_>> {
        let listed = self.peers.members.get(relay).map(|it| (&*it.region, &*it.zone));
        listed.or_else(|| self.catalog?.zone_of(relay))
    }

    fn own(&self) -> Zone<'_> {
        let me = self.peers.members.me();
        (&me.region, &me.zone)
    }

    fn may_overlook(&self, relay: RelayId) -> bool {
        self.catalog.is_none_or(|catalog| catalog.may_overlook(relay))
    }

    /// Whether what is in this zone must be in another too. A member counts until the roster is known.
    fn needs_other(&self, (region, zone): Zone<'_>) -> bool {
        let mut members = self.peers.members.list.iter();
        self.catalog.is_some_and(|catalog| catalog.has_other_zone(region, zone))
            || members.any(|it| it.region == region && it.zone != zone && self.may_overlook(it.id))
    }

    /// This relay's region and zone, if disks of that zone cannot confirm anything by themselves.
    pub fn own_if_insufficient(&self) -> Option<(String, String)> {
        let (region, zone) = self.own();
        self.needs_other((region, zone)).then(|| (region.into(), zone.into()))
    }

    /// The zone of a part's holders, if both are in that one and it needs another.
    fn lone_zone(&self, part: &HeldTwice) -> Option<Zone<'_>> {
        let holders = part.receipts.each_ref().map(|it| it.relay);
        let zones = holders.map(|it| self.of(it));
        let home = zones.into_iter().flatten().next().unwrap_or(self.own());
        let is_together = zones.into_iter().flatten().all(|zone| zone == home);
        let is_unknown = holders.iter().any(|&it| self.of(it).is_none() && self.may_overlook(it));
        (is_unknown || is_together && self.needs_other(home)).then_some(home)
    }

    /// The frames that must not be confirmed yet: those of these parts that only one zone has, and all
    /// whose chains may need them. The archive outlasts a zone, so it counts as a second.
    pub fn withheld(&self, parts: &[HeldTwice], take: &TakeState, me: RelayId) -> FrameSet {
        let (manifest, mut withheld) = (take.manifest(), FrameSet::default());
        for part in parts.iter().filter(|it| !it.frames.is_empty()) {
            let Some(home) = self.lone_zone(part) else { continue };
            let replicas = take.comparison.as_ref().map(|it| replicas::answered(it, self.peers));
            let holdings = replicas.iter().flatten().map(|it| (it.relay, &it.held));
            let mut exposed = part.receipts[0].frames.common(&part.receipts[1].frames);
            for (relay, held) in holdings.chain([(me, &take.held)]) {
                if self.of(relay).is_some_and(|zone| zone != home) {
                    exposed = exposed.without(held);
                }
            }
            for run in exposed.without(&manifest.archived.frames).runs() {
                withheld
                    .add(&(run.start..run.end.saturating_add(manifest.take.chain_frames())).into());
            }
        }
        withheld
    }
}
