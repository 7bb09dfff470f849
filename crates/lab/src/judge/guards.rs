//! Checks each cohort's tally against the guards: the conditions under which a figure counts.

use panorelay_proto::units::{Rate, Time, TimeDelta};

use super::merge::Merge;
use super::recording;
use super::tally::{CohortTally, Share, Tally};
use super::viewer::{AGE_LIMIT, BUDGET_WINDOW, JOIN_LIMIT};
use crate::histogram::Histogram;
use crate::history::{ByteSeries, CameraLog, Run};
use crate::report::{Guard, Guards, Limit, Measure};
use crate::scenario::{Camera, Cohort, Floor, Link};

/// How long a storm's traffic is judged for. It is compared with the mean of the period before.
const STORM_LASTS: TimeDelta = TimeDelta::ms(2000);
const BEFORE_STORM: TimeDelta = TimeDelta::ms(5000);
/// A link whose RTT can exceed this has the limits for link traces.
const LONG_RTT_MS: f64 = 150.0;

/// The guards of one cohort, which watches the calls of `group`.
pub fn of_cohort(
    run: &Run,
    tally: &Tally,
    group: usize,
    cohort: &Cohort,
    found: &CohortTally,
) -> Guards {
    use Limit::{AtLeast, AtMost};
    let relax = has_rough_links(&run.scenario.calls[group].camera, cohort);
    let on_traces = |usual: f64, relaxed: f64| if relax { relaxed } else { usual };
    let p99_ms = |spans: &Histogram| (spans.count() > 0).then(|| spans.percentile(99).as_ms());
    let [camera, egress] = storm_peaks(run, tally, group);
    let refused = Some(found.wrongly_refused as f64);
    let stall_ms_per_min = found.stall.value().map(|share| share * 60e3);
    let tracks = cohort.decoders.map(|_| found.most_tracks.0 as f64);
    let budget = run.scenario.calls[group].budget(cohort).map(Rate::as_mbps);
    let most_mbps = budget.map(|_| Rate::of(found.most_in_window.0, BUDGET_WINDOW).as_mbps());
    let measures = [
        ("age", "p99_ms", p99_ms(&found.age), AtMost(AGE_LIMIT.as_ms())),
        ("smooth", "frames_displayed", found.frames_shown.value(), AtLeast(0.95)),
        ("smooth", "time_frozen", found.time_frozen.value(), AtMost(on_traces(0.005, 0.02))),
        ("sharp", "focus_sharp", found.focus_sharp.value(), AtLeast(on_traces(0.95, 0.9))),
        ("sharp", "viewport_above_base", found.viewport_above_base.value(), AtLeast(0.9)),
        ("fair", "viewers_mostly_late", found.mostly_late.value(), AtMost(on_traces(0.01, 0.05))),
        ("quality", "rate_displayed", found.quality.value(), AtLeast(0.5)),
        ("stall", "stall_ms_per_min", stall_ms_per_min, AtMost(on_traces(100.0, 250.0))),
        ("stall", "pictures_of_even_age", found.even_age.value(), AtLeast(0.99)),
        ("sacrifice", "frames_favouring_focus", found.rightly_sacrificed.value(), AtLeast(0.99)),
        ("join", "p99_less_3_rtt_ms", p99_ms(&found.join), AtMost(JOIN_LIMIT.as_ms())),
        ("join", "refused_with_room", refused, AtMost(0.0)),
        ("storm", "camera_peak", camera, AtMost(1.25)),
        ("storm", "egress_peak", egress, AtMost(1.5)),
        ("saving", "saved_within_1s", saving(run, group, recording::saved_in_time), AtLeast(0.99)),
        (
            "saving",
            "at_uplinks_level",
            saving(run, group, recording::saved_at_uplinks_level),
            AtLeast(0.9),
        ),
        ("decoders", "most_tracks", tracks, AtMost(cohort.decoders.unwrap_or(0) as f64)),
        ("budget", "most_mbps_in_10s", most_mbps, AtMost(budget.unwrap_or(0.0))),
    ];
    let waived_share = |name: &str| match name {
        "viewport_above_base" if run.scenario.cluster.floor == Floor::Low => 0.0,
        "focus_sharp" | "viewport_above_base" | "viewers_mostly_late" | "rate_displayed" => {
            found.overloaded.value().unwrap_or(0.0)
        }
        _ => 0.0,
    };
    let guard = |rows: &[(&'static str, _, _, _)]| {
        let measures = rows.iter().map(|&(_, name, value, limit)| Measure {
            waived_share: waived_share(name),
            ..Measure::new(name, value, limit)
        });
        (rows[0].0, Guard::new(measures.collect()))
    };
    Guards(measures.chunk_by(|a, b| a.0 == b.0).map(guard).collect())
}

/// Whether the limits for link traces apply: they also serve long RTTs and uplinks that swing.
fn has_rough_links(camera: &Camera, cohort: &Cohort) -> bool {
    let is_rough = |link: &Link| link.traces.is_some() || link.rtt_ms.high > LONG_RTT_MS;
    is_rough(&cohort.link) || is_rough(&camera.uplink) || camera.uplink.swing_s.is_some()
}

fn saving(run: &Run, group: usize, of_camera: fn(&Run, &CameraLog) -> Share) -> Option<f64> {
    let mut share = Share::default();
    if run.scenario.calls[group].record.is_on() {
        let cameras = run.cameras.iter().filter(|camera| camera.group == group);
        cameras.for_each(|camera| share.merge(&of_camera(run, camera)));
    }
    share.value()
}

/// The camera's and the egress's worst peak over their means, in the storms of a group's calls.
fn storm_peaks(run: &Run, tally: &Tally, group: usize) -> [Option<f64>; 2] {
    let mut worst = [None; 2];
    for (at, storm) in run.scenario.storms() {
        let camera = &run.cameras[storm.call];
        let beside = at - BEFORE_STORM..at + STORM_LASTS;
        if camera.group != group || run.faults.iter().any(|fault| beside.contains(&fault.at)) {
            continue;
        }
        let started = crate::scenario::moment(run.scenario.calls[group].start_s);
        let egress = tally.storm_egress.get(&storm.call);
        let peaks = [
            peak(&camera.sent, started, at, TimeDelta::ms(1000)),
            egress.and_then(|egress| peak(egress, started, at, TimeDelta::ms(100))),
        ];
        for (worst, peak) in worst.iter_mut().zip(peaks) {
            *worst = worst.iter().copied().chain(peak).reduce(f64::max);
        }
    }
    worst
}

/// The highest rate in any `window` of a storm, over the mean before it.
fn peak(meter: &ByteSeries, started: Time, storm: Time, window: TimeDelta) -> Option<f64> {
    let from = started.max(storm - BEFORE_STORM);
    let mean = meter.rate(from, storm - from);
    let starts = (storm.0..=(storm + STORM_LASTS - window).0).step_by(ByteSeries::SLOT.0 as usize);
    let peak = starts.map(|start| meter.rate(Time(start), window)).max()?;
    (mean.0 > 0).then(|| peak / mean)
}
