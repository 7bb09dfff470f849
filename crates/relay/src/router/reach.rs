//! Tells cameras, viewers and the operator when a router is cut off from the rest of its call.

use panorelay_proto::wire::Message;

use super::CallRouter;
use super::partition::PartitionDetector;
use crate::context::Context;
use crate::events::{EventKind, RelayEvent};
use crate::params::peers::params;
use crate::shard_message::ShardMessage;

impl CallRouter {
    /// Whether it reaches no other relay, as far as this call or any other has shown.
    pub(super) fn is_partitioned(&self, cx: &Context<'_>) -> bool {
        self.partition.is_lost() || cx.shard.summary.partitioned
    }

    /// Pings every link, if that is due.
    pub(super) fn check_partition(&mut self, cx: &mut Context<'_>) {
        if cx.now >= self.partition.deadline() {
            let filters = self.links.open.values().filter_map(|link| link.filter.as_ref());
            let rtt = filters.filter_map(|filter| filter.trunk.rtt()).min();
            let pinged = self.partition.pinged(cx.now, rtt.unwrap_or(params().initial_rtt));
            self.links.open.keys().for_each(|&conn| cx.net.send(conn, Message::Ping));
            self.set_reachable(pinged, cx);
        }
    }

    /// Tells the camera and the shards at once if a partition has begun or ended.
    pub(super) fn set_reachable(&mut self, partition: PartitionDetector, cx: &mut Context<'_>) {
        if std::mem::replace(&mut self.partition, partition).is_lost() != partition.is_lost() {
            self.report_partition(cx);
            for &shard in self.shards.keys() {
                cx.shard
                    .post(shard, ShardMessage::Partitioned(self.call.clone(), partition.is_lost()));
            }
        }
    }

    /// Has viewers look elsewhere while neither home answers. Relays that are cut off together still
    /// hear each other, and their viewers would take the camera to be away.
    pub(super) fn report_missing_homes(&mut self, cx: &mut Context<'_>) {
        let is_missing = |home| self.links.is_missing(cx.now, home);
        let live = self.homes.as_ref().filter(|homes| !homes.ended);
        let misses_homes = live.is_some_and(|homes| homes.relays().all(is_missing));
        if std::mem::replace(&mut self.misses_homes, misses_homes) || misses_homes {
            for &shard in self.shards.keys() {
                cx.shard.post(shard, ShardMessage::MissesHomes(self.call.clone(), misses_homes));
            }
        }
    }

    /// Tells the cameras and the operator whether it is partitioned, if that has changed.
    pub(super) fn report_partition(&mut self, cx: &mut Context<'_>) {
        let partitioned = self.is_partitioned(cx);
        if std::mem::replace(&mut self.was_partitioned, partitioned) != partitioned {
            let kind = if partitioned { EventKind::Partitioned } else { EventKind::Rejoined };
            cx.shard.events.push(RelayEvent::of_call(kind, &self.call, None));
        }
        self.sources
            .iter_mut()
            .for_each(|(&conn, source)| source.send_partitioned(conn, partitioned, cx));
    }
}
