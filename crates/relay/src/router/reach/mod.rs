//! Tells cameras, viewers and the operator when a router is cut off from the rest of its call.

mod absence;
mod partition;
mod regions;

use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::units::Time;
use panorelay_proto::wire::Message;

use self::absence::Absence;
use self::partition::PartitionDetector;
use self::regions::Regions;
use super::call::Call;
use crate::context::Context;
use crate::events::{EventKind, RelayEvent};
use crate::params::peers::params;
use crate::shard_message::ShardMessage;

pub(super) struct Reach {
    pub absence: Absence,
    pub partition: PartitionDetector,
    pub regions: Regions,
    /// Whether it last reported itself as partitioned.
    was_partitioned: bool,
    /// Whether neither home answered, at the last tick.
    misses_homes: bool,
    /// Since when it has been a home that misses the other.
    apart_since: Option<Time>,
}

impl Reach {
    pub fn new(now: Time) -> Self {
        let (absence, partition) = (Absence::new(now), PartitionDetector::default());
        Self {
            absence,
            partition,
            regions: Regions::default(),
            was_partitioned: false,
            misses_homes: false,
            apart_since: None,
        }
    }

    /// Notes that another relay has answered.
    pub fn on_answer(&mut self, call: &mut Call, cx: &mut Context<'_>) {
        self.set_reachable(call, PartitionDetector::Answered, cx);
    }

    /// Whether it reaches no other relay, as far as this call or any other has shown.
    pub fn is_partitioned(&self, cx: &Context<'_>) -> bool {
        self.partition.is_lost() || cx.shard.summary.partitioned
    }

    /// Pings every link, if that is due.
    pub fn check_partition(&mut self, call: &mut Call, cx: &mut Context<'_>) {
        if cx.now >= self.partition.deadline() {
            let filters = call.links.open.values().filter_map(|link| link.filter.as_ref());
            let rtt = filters.filter_map(|filter| filter.trunk.rtt()).min();
            let rtt = rtt.unwrap_or(params().initial_rtt) + call.links.patience();
            let pinged = self.partition.pinged(cx.now, rtt);
            call.links.open.keys().for_each(|&conn| cx.net.send(conn, Message::Ping));
            self.set_reachable(call, pinged, cx);
        }
    }

    /// Tells the camera and the shards at once if a partition has begun or ended.
    fn set_reachable(
        &mut self,
        call: &mut Call,
        partition: PartitionDetector,
        cx: &mut Context<'_>,
    ) {
        if std::mem::replace(&mut self.partition, partition).is_lost() != partition.is_lost() {
            self.report_partition(call, cx);
            call.post(|name| ShardMessage::Partitioned(name, partition.is_lost()), cx);
        }
    }

    /// Has viewers look elsewhere while neither home answers. Relays that are cut off together still
    /// hear each other, and their viewers would take the camera to be away.
    pub fn report_missing_homes(&mut self, call: &Call, cx: &mut Context<'_>) {
        let is_missing = |home| call.links.is_missing(cx.now, home);
        let live = call.homes.as_ref().filter(|homes| !homes.ended);
        let misses_homes = live.is_some_and(|homes| homes.relays().all(is_missing));
        self.regions.review(call, misses_homes, cx);
        if std::mem::replace(&mut self.misses_homes, misses_homes) || misses_homes {
            call.post(|name| ShardMessage::MissesHomes(name, misses_homes), cx);
        }
    }

    /// Whether the camera should replace this home, because no tiles can pass between it and the other.
    /// The second goes first. The ingest follows only if that has not helped, as when the cut is one-way.
    fn should_make_way(&mut self, call: &Call, cx: &Context<'_>) -> bool {
        let mut homes = call.homes.iter().flat_map(|homes| homes.relays());
        // Where more relays are cut off, a home on each side carries the base and the decisions to both.
        let is_cut = |home| call.links.is_missing(cx.now, home) || has_better_path(home, cx);
        let is_apart = call.is_home(cx)
            && homes.any(|home| home != cx.shard.id() && is_cut(home))
            && call.links.lost(cx.now).len() <= 1;
        self.apart_since = self.apart_since.or(Some(cx.now)).filter(|_| is_apart);
        let patience = params().suspect_after * if call.is_ingest(cx) { 4.0 } else { 1.0 };
        self.apart_since.is_some_and(|since| cx.now - since >= patience)
    }

    /// Tells the cameras and the operator whether it is partitioned, if that has changed.
    pub fn report_partition(&mut self, call: &mut Call, cx: &mut Context<'_>) {
        let partitioned = self.is_partitioned(cx);
        if std::mem::replace(&mut self.was_partitioned, partitioned) != partitioned {
            let kind = if partitioned { EventKind::Partitioned } else { EventKind::Rejoined };
            cx.shard.events.push(RelayEvent::of_call(kind, &call.name, None));
        }
        let partitioned = self.should_make_way(call, cx) || partitioned;
        call.sources
            .iter_mut()
            .for_each(|(&conn, source)| source.send_condition(conn, partitioned, cx));
    }
}

/// Whether the path from the other `home` is lossy, and the camera has a third zone to turn to. If paths from
/// that are lossy as well, no pair of homes would do better.
fn has_better_path(home: RelayId, cx: &Context<'_>) -> bool {
    let (shard, this) = (&*cx.shard, &cx.shard.config.member);
    let is_lossy = |relay| shard.peers.is_lossy(cx.now, relay);
    let Some(other) = is_lossy(home).then(|| shard.member(home)).flatten() else { return false };
    let has_zones = this.has_other_zones(&shard.members);
    let is_third = |it: &&Member| {
        let is_apart =
            |home: &Member| it.id != home.id && !(has_zones && it.shares_zone_with(home));
        it.shares_region_with(this) && !it.draining && is_apart(this) && is_apart(other)
    };
    let mut thirds = shard.members.iter().filter(is_third).peekable();
    thirds.peek().is_some() && !thirds.any(|it| is_lossy(it.id))
}
