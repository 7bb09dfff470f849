//! The decisions and changes that an operator would ask about, each with its cause.
//!
//! A shard does no I/O, so it collects events for its driver to log and count. When a relay dies,
//! thousands of viewers fail over at once, so repeats are folded into a count.

use panorelay_proto::call::CallName;
use panorelay_proto::member::RelayId;
use panorelay_proto::wire::{MigrationCause, Reason, SwitchCause};
use serde::Serialize;

/// With this many entries waiting, events are folded whatever their peer, which a client may invent.
const MAX_ENTRIES: usize = 64;

/// What happened, and why.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "event", content = "cause", rename_all = "snake_case")]
pub enum EventKind {
    /// A viewer has made this relay its edge, in place of the peer.
    Failover(SwitchCause),
    /// A viewer, a camera or a relay was turned away.
    Refusal(Reason),
    /// As a call's ingest, this relay has asked a viewer of the peer to move.
    Migration(MigrationCause),
    /// The camera of a call whose ingest this relay now is has replaced or demoted the peer.
    HomeChange(SwitchCause),
    /// The peer has stopped sending heartbeats on a call's link.
    PeerSilent,
    /// A peer that was silent is heard again.
    PeerBack,
    /// No other relay answers this one.
    Partitioned,
    /// Another relay answers again.
    Rejoined,
    /// Viewers are sent fewer tiles than their links would carry.
    Shortage(Resource),
    /// Viewers are no longer held back.
    ShortageOver,
    /// A call takes more than its share of the egress, and gives way to other calls.
    OverShare,
    /// The relay runs so slowly that it sends its cameras and viewers to others.
    Slow,
    /// It takes work again.
    SlowOver,
}

/// What a relay can be short of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Resource {
    /// Its configured capacity.
    Egress,
    /// A shard's core.
    Cpu,
}

impl EventKind {
    /// Every event with every cause.
    pub fn all() -> Vec<Self> {
        let mut all = vec![Self::PeerSilent, Self::PeerBack, Self::Partitioned, Self::Rejoined];
        all.extend(SwitchCause::ALL.map(Self::Failover));
        all.extend(SwitchCause::ALL.map(Self::HomeChange));
        all.extend(MigrationCause::ALL.map(Self::Migration));
        all.extend([Reason::Full, Reason::Denied, Reason::Version].map(Self::Refusal));
        all.extend([Resource::Egress, Resource::Cpu].map(Self::Shortage));
        all.extend([Self::ShortageOver, Self::OverShare, Self::Slow, Self::SlowOver]);
        all
    }
}

/// One or more events of one kind and cause that concern one peer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RelayEvent {
    /// What happened, and why.
    pub kind: EventKind,
    /// The other relay concerned, if any.
    pub peer: Option<RelayId>,
    /// The call of the first of them, if it had one.
    pub call: Option<CallName>,
    /// More about the first of them, for people. It may be empty.
    pub detail: String,
    /// How many there were.
    pub count: u64,
}

impl RelayEvent {
    /// An event of the whole shard.
    pub(crate) fn new(kind: EventKind) -> Self {
        Self { kind, peer: None, call: None, detail: String::new(), count: 1 }
    }

    /// An event in one call.
    pub(crate) fn of_call(kind: EventKind, call: &CallName, peer: Option<RelayId>) -> Self {
        Self { call: Some(call.clone()), peer, ..Self::new(kind) }
    }
}

/// The events that the driver has not collected yet, in the order of their first occurrence.
#[derive(Default)]
pub(crate) struct Events(Vec<RelayEvent>);

impl Events {
    pub fn push(&mut self, event: RelayEvent) {
        let is_full = self.0.len() >= MAX_ENTRIES;
        let is_repeat = |earlier: &&mut RelayEvent| {
            earlier.kind == event.kind && (earlier.peer == event.peer || is_full)
        };
        match self.0.iter_mut().find(is_repeat) {
            Some(earlier) => earlier.count += event.count,
            None => self.0.push(event),
        }
    }

    pub fn take(&mut self) -> Vec<RelayEvent> {
        std::mem::take(&mut self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeats_are_counted_and_invented_peers_cannot_fill_the_memory() {
        let (mut events, call) = (Events::default(), "hall".parse().unwrap());
        let failover = EventKind::Failover(SwitchCause::Silent);
        for peer in [7, 7, 7].into_iter().chain(100..10_000) {
            events.push(RelayEvent::of_call(failover, &call, Some(RelayId(peer))));
        }
        events.push(RelayEvent::new(EventKind::Partitioned));
        let taken = events.take();
        assert_eq!(taken.len(), MAX_ENTRIES + 1);
        assert_eq!(taken.iter().map(|event| event.count).sum::<u64>(), 3 + 9900 + 1);
        assert_eq!(taken[MAX_ENTRIES].kind, EventKind::Partitioned);
        assert!(events.take().is_empty());
    }
}
