//! Turns the tally of all viewers, and the rest of the run, into the report.

use panorelay_proto::units::TimeDelta;
use rayon::prelude::*;

use super::merge::Merge;
use super::tally::{ByteTally, CohortTally, EyeTally, Tally, TurnTally, VoiceTally};
use super::{guards, recording};
use crate::histogram::Histogram;
use crate::history::ByteSeries;
use crate::history::Run;
use crate::report::{self, Figures, Gain, Guards, PictureQuality, Report, Sample, Turns, Viewers};

/// A run is void if the driver sent packets later than this at p99: it then measured the driver,
/// not the relays.
pub(crate) const VOID_LATENESS: TimeDelta = TimeDelta::ms(5);

/// The report of a run.
pub fn reach(run: &Run, tally: &Tally, sample: Option<Sample>) -> Report {
    let (scenario, cohorts) = (&run.scenario, cohorts(run, tally));
    let [mut all, large_calls] = tally.by_call_size.clone();
    all.merge(&large_calls);
    let mut everyone = CohortTally::default();
    for cohort in &tally.cohorts {
        everyone.merge(cohort);
    }
    let gains: Vec<_> = cohorts.iter().filter_map(|cohort| Some(cohort.picture?.gain)).collect();
    let picture =
        everyone.psnr.figures().map(|all| PictureQuality { gain: Gain::mean(&gains), ..all });
    let mut violations = tally.violations;
    let cameras = || run.cameras.par_iter();
    violations.saved_early = cameras().map(|camera| recording::saved_early(run, camera)).sum();
    violations.saved_lost = cameras().map(|camera| recording::saved_lost(run, camera)).sum();
    Report {
        name: scenario.name.clone(),
        seed: scenario.seed,
        driver: run.driver.clone(),
        duration_s: scenario.duration_s,
        void: run.lateness.percentile(99) > VOID_LATENESS,
        driver_late_p99_ms: run.lateness.percentile(99).as_ms(),
        viewers: Viewers {
            admitted: cohorts.iter().map(|cohort| cohort.viewers.admitted).sum(),
            refused: cohorts.iter().map(|cohort| cohort.viewers.refused).sum(),
        },
        turns: turns(&all),
        small_calls: report::Calls { turns: turns(&tally.by_call_size[0]) },
        large_calls: report::Calls { turns: turns(&large_calls) },
        late: late(tally, all.all.count()),
        guards: Guards::worst(cohorts.iter().map(|cohort| &cohort.guards)),
        cohorts,
        violations,
        wronged: tally.wronged.iter().copied().collect(),
        longest_freeze_ms: whole_ms(tally.longest_gap.0),
        long_gaps: tally.long_gaps,
        eye: eye(&everyone.eye),
        picture,
        bytes: byte_use(&everyone.bytes),
        links: links(&everyone),
        faults: faults(run, tally),
        gaze: report::Gaze {
            updates_per_s: (tally.reports as f64 / (scenario.duration_s - scenario.warmup_s))
                as u64,
            lag_p99_ms: run.gaze_lag.percentile(99).as_ms(),
        },
        voices: voices(&tally.voices),
        camera: report::Camera { keyframe_requests: 0 },
        cost: cost(run, tally),
        distribution: [all.all, all.large, all.storm],
        sample,
        side_by_side: Vec::new(),
    }
}

fn cohorts(run: &Run, tally: &Tally) -> Vec<report::Cohort> {
    let groups = run.scenario.calls.iter().enumerate();
    let specs = groups.flat_map(|(group, calls)| {
        calls.audience.iter().enumerate().map(move |(audience, spec)| (group, audience, spec))
    });
    let cohort = |((group, audience, spec), found)| report::Cohort {
        guards: guards::of_cohort(run, tally, group, spec, found),
        name: format!("calls[{group}].audience[{audience}]"),
        viewers: Viewers { admitted: found.admitted, refused: found.refused },
        turns: turns(&found.turns),
        eye: eye(&found.eye),
        picture: found.psnr.figures(),
        bytes: byte_use(&found.bytes),
        links: links(found),
    };
    specs.zip(&tally.cohorts).map(cohort).collect()
}

fn byte_use(tally: &ByteTally) -> Option<report::ByteUse> {
    let &ByteTally { base, on_screen, beside_screen, ancestors, never_used } = tally;
    let all = base + on_screen + beside_screen + ancestors + never_used;
    (all > 0).then(|| report::ByteUse {
        base: share(base, all),
        on_screen: share(on_screen, all),
        beside_screen: share(beside_screen, all),
        ancestors: share(ancestors, all),
        never_used: share(never_used, all),
    })
}

fn eye(tally: &EyeTally) -> report::Eye {
    report::Eye {
        stall_ms_per_min: share(tally.stall_us, tally.watched_us) * 60e3,
        flicker_per_min: share(tally.flicker_millionths, tally.still_us) * 60.0,
        bare: share(tally.bare_us, tally.watched_us),
        mean_age_ms: share(tally.age_ms_us, tally.watched_us),
    }
}

fn voices(VoiceTally { transit, missed, longest_gap }: &VoiceTally) -> report::Voices {
    report::Voices {
        packets: transit.count(),
        missed: share(*missed, transit.count() + missed),
        transit_p50_ms: whole_ms(transit.percentile(50)),
        transit_p99_ms: whole_ms(transit.percentile(99)),
        longest_gap_ms: whole_ms(longest_gap.0),
    }
}

fn links(tally: &CohortTally) -> report::Links {
    let shares = tally
        .shared_links
        .values()
        .filter_map(|link| Some(share(link.least.0?.0 * link.viewers, link.sum)));
    report::Links {
        congestion_loss: tally.congestion.value().unwrap_or(0.0),
        least_share: shares.fold(1.0, f64::min),
    }
}

fn turns(tally: &TurnTally) -> Turns {
    let [all, large, storm] = tally.matching.each_ref().map(figures);
    Turns {
        matching_rival: (all.count > 0).then_some(report::MatchingRival { all, large, storm }),
        beyond_rivals: share(tally.beyond_rivals, tally.all.count()),
        all: figures(&tally.all),
        large: figures(&tally.large),
        storm: figures(&tally.storm),
        owed_levels: tally.by_owed.each_ref().map(|turns| share(turns.count(), tally.all.count())),
        by_owed_level: tally.by_owed.each_ref().map(figures).into(),
        by_link: tally.by_trend.each_ref().map(figures).into(),
    }
}

fn figures(turns: &Histogram) -> Figures {
    Figures {
        count: turns.count(),
        within_150ms: share(turns.count_within(report::IN_TIME), turns.count()),
        p50_ms: took_ms(turns, 50),
        p99_ms: took_ms(turns, 99),
    }
}

fn late(tally: &Tally, turns: u64) -> Vec<report::Late> {
    let rows = tally.late.iter().map(|(&cause, late)| report::Late {
        cause,
        count: late.took.count(),
        share_of_turns: share(late.took.count(), turns),
        p50_ms: took_ms(&late.took, 50),
        by_owed_level: late.by_owed.into(),
        by_link: late.by_trend.into(),
        examples: late.examples.0.clone(),
    });
    let mut rows: Vec<_> = rows.collect();
    rows.sort_by_key(|row| std::cmp::Reverse(row.count));
    rows
}

fn faults(run: &Run, tally: &Tally) -> Vec<report::Fault> {
    let faults = run.faults.iter().zip(&tally.faults).map(|(fault, cost)| report::Fault {
        at_s: fault.at.0 as f64 / 1e6,
        kind: fault.kind,
        relay: fault.relay,
        viewers: cost.sharp_again.count(),
        longest_freeze_ms: whole_ms(cost.longest_gap.0),
        stall_ms: whole_ms(cost.stall.0),
        new_standby_ms: whole_ms(cost.new_standby.0),
        sharp_again_p50_ms: took_ms(&cost.sharp_again, 50),
        sharp_again_p99_ms: took_ms(&cost.sharp_again, 99),
    });
    faults.collect()
}

fn cost(run: &Run, tally: &Tally) -> report::Cost {
    let (egress_gbit, relay_cpu_s) = (tally.bytes as f64 * 8e-9, run.cost.relay_cpu_s);
    let per_core = |amount: f64| if relay_cpu_s > 0.0 { amount / relay_cpu_s } else { 0.0 };
    let (warm, end) = (run.scenario.warm(), run.scenario.end());
    let mbps = |bytes: &ByteSeries| bytes.rate(warm, end - warm).as_mbps();
    report::Cost {
        egress_gbit,
        relay_cpu_s,
        gbit_per_core: per_core(egress_gbit),
        viewers_per_core: per_core(tally.watched_us as f64 * 1e-6),
        relay_peak_mib: run.cost.relay_peak_mib,
        between_relays_mbps: run.between_relays.as_ref().map(mbps),
        between_zones_mbps: run.between_zones.as_ref().map(mbps),
    }
}

fn share(part: u64, whole: u64) -> f64 {
    part as f64 / whole.max(1) as f64
}

fn whole_ms(span: TimeDelta) -> u64 {
    (span.0.max(0) as u64).div_ceil(1000)
}

/// A turn's time in the report. The histogram rounds the 9,999 ms of a turn that was never sharp
/// up, and this undoes that.
fn took_ms(spans: &Histogram, percent: u64) -> u64 {
    whole_ms(spans.percentile(percent).min(report::NEVER_SHARP))
}
