//! Logs the shards' events, and counts them for Prometheus.

use std::io;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::{self, JoinHandle};

use panorelay_relay::{EventKind, RelayEvent};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;

/// Events that may wait for a slow log. Beyond this many they are counted but not logged.
const QUEUE_LENGTH: usize = 4096;

/// How many events there have been, by `event` and `cause`. Clones share their counts.
pub(super) type EventCounts = Family<[(&'static str, String); 2], Counter>;

/// Where shards leave their events. It never blocks.
#[derive(Clone)]
pub(super) struct EventSink {
    pub counts: EventCounts,
    to_log: SyncSender<RelayEvent>,
}

/// The thread that writes the log, so that a slow standard error cannot hold up media.
/// Dropping this waits until every [`EventSink`] is gone and its events are written.
pub(super) struct EventLog(Option<JoinHandle<()>>);

impl EventLog {
    pub fn start() -> io::Result<(Self, EventSink)> {
        let counts = EventCounts::default();
        // A series that appears only with its first event would hide that one from `rate()`.
        for kind in EventKind::all() {
            counts.get_or_create(&labels(kind)).inc_by(0);
        }
        let (to_log, events) = sync_channel(QUEUE_LENGTH);
        let write_all = move || events.into_iter().for_each(log);
        let thread = thread::Builder::new().name("event-log".into()).spawn(write_all)?;
        Ok((Self(Some(thread)), EventSink { counts, to_log }))
    }
}

impl Drop for EventLog {
    fn drop(&mut self) {
        if let Some(thread) = self.0.take() {
            thread.join().ok();
        }
    }
}

impl EventSink {
    pub fn record(&self, event: RelayEvent) {
        self.counts.get_or_create(&labels(event.kind)).inc_by(event.count);
        self.to_log.try_send(event).ok();
    }
}

/// The event's name and its cause, which is empty if it has only one.
fn labels(kind: EventKind) -> [(&'static str, String); 2] {
    let json = serde_json::json!(kind);
    ["event", "cause"].map(|label| (label, json[label].as_str().unwrap_or_default().to_owned()))
}

fn log(RelayEvent { kind, peer, call, detail, count }: RelayEvent) {
    let [(_, event), (_, cause)] = labels(kind);
    let cause = (!cause.is_empty()).then_some(cause);
    let detail = (!detail.is_empty()).then_some(detail);
    let (peer, call) = (peer.map(|peer| peer.0), call.map(String::from));
    let text = describe(kind);
    if matches!(
        kind,
        EventKind::PeerSilent
            | EventKind::Partitioned
            | EventKind::Shortage(_)
            | EventKind::OverShare
    ) {
        tracing::warn!(event, cause, peer, call, detail, count, "{text}");
    } else {
        tracing::info!(event, cause, peer, call, detail, count, "{text}");
    }
}

fn describe(kind: EventKind) -> &'static str {
    match kind {
        EventKind::Failover(_) => "viewers moved here from a peer",
        EventKind::Refusal(_) => "refused connections",
        EventKind::Migration(_) => "asked viewers to move off a relay",
        EventKind::HomeChange(_) => "a camera changed its homes",
        EventKind::PeerSilent => "a peer has fallen silent",
        EventKind::PeerBack => "a peer is heard again",
        EventKind::Partitioned => "no other relay answers",
        EventKind::Rejoined => "other relays answer again",
        EventKind::Slow => "this relay runs too slowly, so its cameras and viewers go to others",
        EventKind::SlowOver => "this relay takes work again",
        EventKind::Shortage(_) => "holding viewers' tiles back",
        EventKind::ShortageOver => "no longer holding tiles back",
        EventKind::OverShare => "a call takes more than its share, and gives way to other calls",
    }
}
