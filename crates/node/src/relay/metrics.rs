//! A relay's status as Prometheus metrics. No label holds a call's name, so their number is fixed.

use std::collections::BTreeSet;

use panorelay_catalog::State;
use panorelay_proto::catalog::Coverage;
use panorelay_proto::unit::Level;
use panorelay_proto::wire::{Reason, VERSION};
use panorelay_relay::Counters;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;

use super::{Control, RelayStatus};
use crate::runner::Stopped;
use crate::wall_clock::{WALL_CLOCK, machine_setting};

/// Finest around the 150 ms that a turn should take at most.
const TURN_BUCKETS_S: [f64; 11] = [0.0, 0.05, 0.1, 0.15, 0.2, 0.3, 0.5, 1.0, 2.0, 4.0, 8.0];

/// An empty histogram of turn-to-sharp. Clones count into the same buckets.
pub(super) fn turns() -> Histogram {
    Histogram::new(TURN_BUCKETS_S)
}

impl Control {
    /// The answer to `GET /metrics`.
    pub async fn metrics(&self) -> Result<String, Stopped> {
        let status = self.status().await?;
        let mut metrics = Metrics(Registry::with_prefix("panorelay"));
        let labels = vec![
            ("relay", status.member.id.to_string()),
            ("version", status.version.clone()),
            ("protocol", VERSION.to_string()),
        ];
        metrics.0.register("build", "Which relay this is, and what it runs", Info::new(labels));
        let help = "From a turn of the head until the view is sharp, as viewers report it";
        metrics.0.register("turn_to_sharp_seconds", help, self.turns.clone());
        let help = "Failovers, refusals, migrations, changes of home and partitions, by cause";
        metrics.0.register("events", help, self.event_counts.clone());
        metrics.gauge("ready", "Whether it takes new work", self.is_ready().into());
        let ahead = machine_setting() - WALL_CLOCK.estimate().setting;
        let help = "How far this machine's clock is ahead of the cluster's, which is used";
        metrics.gauge("clock_ahead_seconds", help, (ahead.as_ms() / 1000.0).round());
        metrics.load(&status);
        metrics.uplinks(&status);
        metrics.totals(&status);
        metrics.shards(&status);
        metrics.recordings(&status);
        metrics.catalog(&status);
        let mut text = String::new();
        encode(&mut text, &metrics.0).expect("a string takes any text");
        Ok(text)
    }
}

/// A family of metrics of one kind that one label tells apart.
type Family<M> = prometheus_client::metrics::family::Family<[(&'static str, String); 1], M>;
type Total = prometheus_client::metrics::counter::Counter<f64, std::sync::atomic::AtomicU64>;

struct Metrics(Registry);

impl Metrics {
    fn gauge(&mut self, name: &str, help: &str, value: f64) {
        self.0.register(name, help, ConstGauge::new(value));
    }

    fn counter(&mut self, name: &str, help: &str, value: u64) {
        self.0.register(name, help, ConstCounter::new(value));
    }

    fn counters<V: ToString>(
        &mut self,
        (name, label): (&str, &'static str),
        help: &str,
        values: impl IntoIterator<Item = (V, f64)>,
    ) {
        let family = Family::<Total>::default();
        for (which, value) in values {
            family.get_or_create(&[(label, which.to_string())]).inc_by(value);
        }
        self.0.register(name, help, family);
    }

    fn load(&mut self, status: &RelayStatus) {
        let calls: BTreeSet<_> = status.calls().map(|part| &part.call).collect();
        let cameras = status.calls().filter(|part| part.camera).count();
        let connections = status.shards.iter().map(|shard| shard.connections).sum();
        for (name, help, count) in [
            ("viewers", "Viewers that it sends to", status.viewers()),
            ("standbys", "Viewers whose standby it is", status.standbys()),
            ("replays", "Viewers that it sends a recording", status.replays()),
            ("calls", "Calls in which it has any part", calls.len()),
            ("cameras", "Cameras for which it is a home", cameras),
            ("connections", "Connections of every kind to its shards", connections),
            ("members", "Relays that its member list offers for work", status.working_members),
            ("short", "Whether egress or CPU holds its tiles back", status.is_short().into()),
            ("etcd_lost", "Whether it cannot follow etcd", status.etcd_trouble.is_some().into()),
        ] {
            self.gauge(name, help, count as f64);
        }
        for (name, help, rate) in [
            ("capacity_bytes_per_second", "Its egress limit", status.member.capacity),
            ("room_bytes_per_second", "How much more in bases it would admit", status.room()),
        ] {
            self.gauge(name, help, rate.0 as f64 / 8.0);
        }
        let fullness = status.shards.first().map_or(0.0, |it| it.shard.cpu_fullness);
        let help = "The CPU that it has committed, as a share of the most that it admits";
        self.gauge("cpu_committed_ratio", help, fullness);
    }

    /// Each camera is counted by its ingest alone. No series names a call, as there are thousands.
    fn uplinks(&mut self, status: &RelayStatus) {
        let ingested = status.calls().filter(|it| it.camera && it.ingest == Some(status.member.id));
        let uplinks: Vec<_> = ingested.filter_map(|part| part.uplink).collect();
        let bandwidths = uplinks.iter().map(|uplink| uplink.bandwidth.0 as f64 / 8.0);
        let help = "What the thinnest uplink carries, of the cameras whose ingest it is";
        self.gauge("thinnest_uplink_bytes_per_second", help, bandwidths.fold(f64::NAN, f64::min));
        let family = Family::<Gauge>::default();
        for level in Level::ALL {
            let short = uplinks.iter().filter(|it| it.levels[level.index()] != Coverage::Whole);
            family.get_or_create(&[("level", level.name().to_owned())]).set(short.count() as i64);
        }
        let help = "Cameras whose ingest it is that leave out some or all tiles of a level";
        self.0.register("cameras_leaving_out", help, family);
    }

    fn totals(&mut self, status: &RelayStatus) {
        let counters = status.shards.iter().map(|status| &status.shard.counters);
        let sum = |part: fn(&Counters) -> u64| counters.clone().map(part).sum::<u64>();
        self.counter("admitted", "Newcomers admitted", sum(|it| it.admitted));
        self.counter("takeovers", "Viewers that turned to it as standby", sum(|it| it.takeovers));
        self.counter("reports", "Gaze reports used", sum(|it| it.reports));
        self.counter("reports_dropped", "Reports that came too fast", sum(|it| it.reports_dropped));
        self.counter("received_bytes", "New media from cameras and relays", sum(|it| it.bytes_in));
        let sent = [
            ("viewers", sum(|it| it.bytes_to_viewers)),
            ("relays", sum(|it| it.bytes_to_relays)),
            ("recordings", status.recorder.sent_bytes),
        ];
        self.counters(("sent_bytes", "to"), "Media sent", sent.map(|(to, n)| (to, n as f64)));
        // A series that appears only with its first refusal would hide that one from `rate`.
        let expected = [Reason::Full, Reason::Denied, Reason::Version].map(|reason| (reason, 0));
        let refused = counters.clone().flat_map(|it| it.refused.clone()).chain(expected);
        let refused = refused.map(|(reason, count)| (word(reason), count as f64));
        let busy = ("busy".to_owned(), sum(|it| it.refused_busy) as f64);
        self.counters(("refused", "reason"), "Refusals sent", refused.chain([busy]));
    }

    fn shards(&mut self, status: &RelayStatus) {
        let busy = status.shards.iter().map(|shard| shard.busy_s).enumerate();
        self.counters(("busy_seconds", "shard"), "How long each shard has had work to do", busy);
    }

    fn recordings(&mut self, RelayStatus { recorder, .. }: &RelayStatus) {
        let lone = recorder.lacking_copy.iter().map(|(_, frames)| frames).sum();
        for (name, help, count) in [
            ("recording_takes", "Takes of which it holds frames", recorder.takes),
            ("recording_lone_frames", "Frames that it holds and that lack a second copy", lone),
            ("recording_refused", "Whether it takes no frames", recorder.refusal.is_some().into()),
            (
                "archive_backlog_bytes",
                "What waits on its disk for the archive",
                recorder.archive_backlog_bytes as usize,
            ),
            (
                "archive_failing",
                "Whether its last upload failed",
                recorder.archive_trouble.is_some().into(),
            ),
        ] {
            self.gauge(name, help, count as f64);
        }
        self.counter("recording_synced_bytes", "Frames synced to disk", recorder.synced_bytes);
        self.counter("recording_damaged_frames", "Frames found damaged", recorder.damaged_frames);
    }

    /// Every relay gives the counts of the whole cluster.
    fn catalog(&mut self, status: &RelayStatus) {
        let catalog = status.recorder.catalog.clone().unwrap_or_default();
        let (counts, is_rebuilding) = (catalog.counts, catalog.state == State::Rebuilding);
        let is_unreachable = status.catalog_trouble.is_some();
        for (name, help, count) in [
            ("unreachable", "Whether the catalog does not answer it", is_unreachable.into()),
            ("rebuilding", "Whether reads wait for a rebuild", is_rebuilding.into()),
            ("takes", "Takes in the catalog", counts.takes),
            ("short_takes", "Takes that lack a copy or a second zone", counts.short_takes),
            ("lost_frames", "Saved frames that no relay or archive has", counts.lost_frames),
        ] {
            self.gauge(&format!("catalog_{name}"), help, count as f64);
        }
    }
}

/// A reason as the protocol spells it.
fn word(reason: Reason) -> String {
    serde_json::json!(reason).as_str().unwrap_or_default().into()
}
