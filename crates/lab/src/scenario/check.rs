//! Refuses a scenario that parses but makes no sense, naming the key at fault.

use std::ops::RangeInclusive;

use panorelay_proto::access::BUDGETS_MBPS;

use super::{BadInput, Calls, Camera, Event, Head, Link, Range, Scenario, Target};

/// The longest run, which keeps every moment far from overflow.
const DAY_S: f64 = 86_400.0;
/// The most viewers in a scenario. More is a typing error, and would exhaust memory.
const MAX_VIEWERS: f64 = 2e6;

type Checked = Result<(), BadInput>;

impl Scenario {
    /// Whether every value is in its range, and every event names something that exists.
    pub fn check(&self) -> Checked {
        within("duration_s", self.duration_s, 0.1..=DAY_S)?;
        within("warmup_s", self.warmup_s, 0.0..=DAY_S)?;
        require(self.warmup_s < self.duration_s, "warmup_s must be less than duration_s")?;
        within("cluster.relays", self.cluster.relays as f64, 1.0..=10_000.0)?;
        within("cluster.threads", self.cluster.threads as f64, 1.0..=256.0)?;
        within("cluster.egress_mbps", self.cluster.egress_mbps, 0.001..=4e6)?;
        within("cluster.regions", self.cluster.regions as f64, 1.0..=self.cluster.relays as f64)?;
        let relays_per_region = self.cluster.relays / self.cluster.regions;
        within("cluster.zones", self.cluster.zones as f64, 1.0..=relays_per_region as f64)?;
        within("cluster.wander_ms", self.cluster.wander_ms, 0.0..=1000.0)?;
        within("cluster.region_rtt_ms", self.cluster.region_rtt_ms, 0.0..=1000.0)?;
        within("cluster.core_speed", self.cluster.core_speed.unwrap_or(1.0), 0.01..=100.0)?;
        require(!self.calls.is_empty(), "there must be at least one [[calls]]")?;
        for (index, calls) in self.calls.iter().enumerate() {
            under(&format!("calls[{index}]"), self.check_calls(calls))?;
        }
        let most = |calls: &Calls| {
            let stays =
                calls.stay_s.map_or(1.0, |s| 1.0 + 2.0 * self.duration_s / (s.low + s.high));
            calls.count as f64 * calls.viewers.high * stays
        };
        within("the number of viewers", self.calls.iter().map(most).sum(), 0.0..=MAX_VIEWERS)?;
        for (index, event) in self.events.iter().enumerate() {
            under(&format!("events[{index}]"), self.check_event(event))?;
        }
        Ok(())
    }

    fn check_calls(&self, calls: &Calls) -> Checked {
        within("count", calls.count as f64, 1.0..=100_000.0)?;
        ranged("viewers", calls.viewers, 0.0..=MAX_VIEWERS)?;
        let whole = calls.viewers.low.fract() == 0.0 && calls.viewers.high.fract() == 0.0;
        require(whole, "viewers must be whole numbers")?;
        within("viewers_zipf", calls.viewers_zipf.unwrap_or(0.0), 0.0..=20.0)?;
        within("start_s", calls.start_s, 0.0..=self.duration_s)?;
        within("join_over_s", calls.join_over_s, 0.0..=DAY_S)?;
        ranged("stay_s", calls.stay_s, 0.1..=DAY_S)?;
        within("max_mbps", calls.max_mbps.unwrap_or(1.0), BUDGETS_MBPS)?;
        under("camera", check_camera(&calls.camera))?;
        for (index, cohort) in calls.audience.iter().enumerate() {
            let checked = within("share", cohort.share, 0.0..=1e6)
                .and(ranged("fov_deg", cohort.fov_deg[0], 1.0..=179.0))
                .and(ranged("fov_deg", cohort.fov_deg[1], 1.0..=179.0))
                .and(within("gaze_hz", cohort.gaze_hz, 0.1..=1000.0))
                .and(within("decoders", cohort.decoders.unwrap_or(1) as f64, 1.0..=255.0))
                .and(within("max_mbps", cohort.max_mbps.unwrap_or(1.0), BUDGETS_MBPS))
                .and(under("head", check_head(&cohort.head)))
                .and(under("link", check_link(&cohort.link)));
            under(&format!("audience[{index}]"), checked)?;
        }
        let shared = calls.audience.iter().any(|cohort| cohort.share > 0.0);
        require(shared, "audience must have a cohort with a share above 0")
    }

    fn check_event(&self, event: &Event) -> Checked {
        let calls: usize = self.calls.iter().map(|calls| calls.count).sum();
        let is_call = |key, call: usize| within(key, call as f64, 0.0..=(calls - 1) as f64);
        within("at_s", event.at_s, 0.0..=self.duration_s)?;
        let has_effect = event.storm.is_some() || event.fault.is_some() || event.catalog.is_some();
        require(has_effect, "storm, fault or catalog must be given")?;
        if let Some(fault) = &event.catalog {
            within("catalog.for_s", fault.for_s, 0.0..=DAY_S)?;
            within("catalog.backup_age_s", fault.backup_age_s, 0.0..=DAY_S)?;
        }
        if let Some(storm) = &event.storm {
            is_call("storm.call", storm.call)?;
            within("storm.share", storm.share, 0.0..=1.0)?;
            within("storm.yaw_deg", storm.yaw_deg.into(), -360.0..=360.0)?;
            within("storm.pitch_deg", storm.pitch_deg.into(), -90.0..=90.0)?;
            within("storm.within_ms", storm.within_ms, 0.0..=DAY_S * 1e3)?;
            within("storm.hold_s", storm.hold_s, 0.0..=DAY_S)?;
        }
        let Some(fault) = &event.fault else { return Ok(()) };
        within("fault.for_s", fault.for_s.unwrap_or(0.0), 0.0..=DAY_S)?;
        match fault.relay {
            Target::Busiest => Ok(()),
            Target::Zone(zone) => {
                let zones = self.cluster.regions * self.cluster.zones;
                within("fault.relay's zone", zone as f64, 0.0..=(zones - 1) as f64)
            }
            Target::Region(region) => {
                let last = self.cluster.regions - 1;
                within("fault.relay's region", region as f64, 0.0..=last as f64)
            }
            Target::Index(relay) => {
                within("fault.relay", relay as f64, 0.0..=(self.cluster.relays - 1) as f64)
            }
            Target::Ingest(call) | Target::Recorder(call) | Target::Homes(call) => {
                is_call("fault.relay's call", call)
            }
        }
    }
}

fn check_camera(camera: &Camera) -> Checked {
    require(camera.layout().is_valid(), "grid must have from 1 to 256 tiles")?;
    let is_name = |name: &String| name.parse::<panorelay_proto::call::CallName>().is_ok();
    require(camera.footage.as_ref().is_none_or(is_name), "footage must be a plain name")?;
    within("fps", camera.fps, 0.1..=480.0)?;
    within("top_mbps", camera.top_mbps, 0.01..=2000.0)?;
    require(camera.uplink.shared == 1, "uplink.shared must be 1: only viewers share links")?;
    under("uplink", check_link(&camera.uplink))
}

fn check_head(head: &Head) -> Checked {
    require(head.traces.is_none() || head.model.is_none(), "traces and model exclude each other")?;
    ranged("every_s", head.every_s, 0.0..=DAY_S)?;
    ranged("turn_deg", head.turn_deg, 0.0..=360.0)?;
    within("noise_deg", head.noise_deg, 0.0..=90.0)?;
    ranged("turn_ms", head.turn_ms, 1.0..=DAY_S * 1e3)
}

fn check_link(link: &Link) -> Checked {
    let both = link.traces.is_some() && link.swing_s.is_some();
    require(!both, "traces and swing_s exclude each other")?;
    ranged("mbps", link.mbps, 0.0..=1e6)?;
    ranged("swing_s", link.swing_s, 0.001..=DAY_S)?;
    ranged("rtt_ms", link.rtt_ms, 0.0..=10_000.0)?;
    ranged("jitter_ms", link.jitter_ms, 0.0..=10_000.0)?;
    ranged("loss", link.loss, 0.0..=1.0)?;
    ranged("loss_burst", link.loss_burst, 1.0..=1e6)?;
    ranged("rtt_swing_s", link.rtt_swing_s, 0.001..=DAY_S)?;
    within("shared", link.shared as f64, 1.0..=MAX_VIEWERS)?;
    ranged("reorder", link.reorder, 0.0..=1.0)?;
    ranged("batch_ms", link.batch_ms, 0.0..=1000.0)?;
    ranged("wander_ms", link.wander_ms, 0.0..=1000.0)?;
    ranged("gap_every_s", link.gap_every_s, 0.01..=DAY_S)?;
    ranged("gap_ms", link.gap_ms, 0.0..=10_000.0)?;
    ranged("gap_loss", link.gap_loss, 0.0..=1.0)?;
    ranged("back_queue_ms", link.back_queue_ms, 0.0..=2000.0)?;
    ranged("buffer_ms", link.buffer_ms, 0.0..=60_000.0)
}

fn require(holds: bool, otherwise: &str) -> Checked {
    if holds { Ok(()) } else { Err(BadInput(otherwise.into())) }
}

fn within(key: &str, value: f64, limits: RangeInclusive<f64>) -> Checked {
    let (low, high) = (limits.start(), limits.end());
    require(limits.contains(&value), &format!("{key} must be from {low} to {high}, not {value}"))
}

fn ranged(key: &str, range: impl Into<Option<Range>>, limits: RangeInclusive<f64>) -> Checked {
    let Some(Range { low, high }) = range.into() else { return Ok(()) };
    within(key, low, limits.clone())?;
    within(key, high, limits)?;
    require(low <= high, &format!("{key} must be [low, high], not [{low}, {high}]"))
}

fn under(table: &str, checked: Checked) -> Checked {
    checked.map_err(|why| BadInput(format!("{table}.{why}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn error(rest: &str) -> String {
        Scenario::parse(&format!("name = 'x'\nduration_s = 9\n[[calls]]\n{rest}")).unwrap_err().0
    }

    #[test]
    fn every_scenario_of_the_project_loads_and_survives_being_written() {
        let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios");
        for entry in std::fs::read_dir(folder).unwrap() {
            let path = entry.unwrap().path();
            if path.extension().is_some_and(|extension| extension == "toml") {
                let scenario = Scenario::load(&path).unwrap();
                assert_eq!(
                    Scenario::parse(&toml::to_string(&scenario).unwrap()).unwrap(),
                    scenario
                );
            }
        }
    }

    #[test]
    fn an_unknown_key_is_named_with_its_line() {
        let why = error("[[calls.audience]]\nlink = { mbps = 5, rtt = 3 }");
        assert!(why.starts_with("line 5: unknown field `rtt`"), "{why}");
    }

    #[test]
    fn a_senseless_value_is_named_with_its_table() {
        let why = error("camera.grid = [32, 9]");
        assert_eq!(why, "calls[0].camera.grid must have from 1 to 256 tiles");
        assert_eq!(error("viewers = [9, 3]"), "calls[0].viewers must be [low, high], not [9, 3]");
        assert!(error("camera.fps = nan").starts_with("calls[0].camera.fps"));
        assert!(error("record = 'best'").starts_with("line 4"));
        let event = "[[events]]\nat_s = 1\nfault = { kind = 'kill', relay = ";
        assert!(error(&format!("{event}'ingest:1' }}")).starts_with("events[0].fault.relay"));
        assert!(error(&format!("{event}'zone:1' }}")).starts_with("events[0].fault.relay's zone"));
        assert!(error(&format!("{event}'laziest' }}")).starts_with("line 6"));
    }
}
