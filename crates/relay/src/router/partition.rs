//! Whether what a router sends still reaches any other relay.
//!
//! The homes send each other the base, so a cut in either direction stops the feedback within a
//! frame. That does not say which of the two is cut off, so each then pings all its links. Only the
//! one that nobody answers is alone. While all is well, this costs no packet.

use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::Message;

use super::CallRouter;
use crate::context::Context;
use crate::events::{EventKind, RelayEvent};
use crate::params::peers::params;
use crate::shard_message::ShardMessage;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum PartitionDetector {
    /// All that was sent has been followed by an answer.
    #[default]
    Answered,
    /// Media has left at this time, and nothing has come back since.
    Owed(Time),
    /// The links have been pinged, and an answer is due by this time.
    Pinged(Time),
    /// The same, and earlier pings have gone unanswered.
    Lost(Time),
}

impl PartitionDetector {
    pub fn on_sent(&mut self, now: Time) {
        if *self == Self::Answered {
            *self = Self::Owed(now);
        }
    }

    pub fn is_lost(self) -> bool {
        matches!(self, Self::Lost(_))
    }

    /// What it becomes with a ping. The wait counts from the ping, so a relay that
    /// was paused does not take its own silence for the others'.
    fn pinged(self, now: Time, rtt: TimeDelta) -> Self {
        let due = now + rtt + params().pong_margin;
        if matches!(self, Self::Owed(_)) { Self::Pinged(due) } else { Self::Lost(due) }
    }

    pub fn deadline(self) -> Time {
        match self {
            Self::Answered => Time::NEVER,
            Self::Owed(since) => since + params().ping_after,
            Self::Pinged(due) | Self::Lost(due) => due,
        }
    }
}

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

    /// Tells the camera and the subscriber lists at once if contact has been lost or regained.
    pub(super) fn set_reachable(&mut self, partition: PartitionDetector, cx: &mut Context<'_>) {
        if std::mem::replace(&mut self.partition, partition).is_lost() != partition.is_lost() {
            let kind =
                if partition.is_lost() { EventKind::Partitioned } else { EventKind::Rejoined };
            cx.shard.events.push(RelayEvent::of_call(kind, &self.call, None));
            self.tell_cameras_alone(cx);
            for &shard in self.by_call.keys() {
                cx.shard.post(shard, ShardMessage::CutOff(self.call.clone(), partition.is_lost()));
            }
        }
    }

    pub(super) fn tell_cameras_alone(&mut self, cx: &mut Context<'_>) {
        let partitioned = self.is_partitioned(cx);
        self.sources
            .iter_mut()
            .for_each(|(&conn, source)| source.tell_alone(conn, partitioned, cx));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_relay_that_wakes_from_a_pause_asks_before_it_believes_itself_alone() {
        let woken = Time(5_000_000);
        let pinged = PartitionDetector::Owed(Time(0)).pinged(woken, TimeDelta::ZERO);
        assert!(!pinged.is_lost() && pinged.deadline() == woken + params().pong_margin);
        assert!(pinged.pinged(pinged.deadline(), TimeDelta::ZERO).is_lost());
    }
}
