//! The report's tables, which the terminal and the page both show.

use std::fmt;

use super::data::{Eye, Fault, Links, Report};
use super::picture::{ByteUse, PictureQuality};
use super::{Figures, Limit};

/// Rows of text under a row of headings. The first column names each row; the rest are figures.
pub struct Table {
    pub headings: Vec<&'static str>,
    pub rows: Vec<Row>,
}

pub struct Row {
    pub cells: Vec<String>,
    /// Whether it shows something that failed.
    pub bad: bool,
}

impl Table {
    pub fn new(headings: &[&'static str]) -> Self {
        Self { headings: headings.to_vec(), rows: Vec::new() }
    }

    pub fn push(&mut self, cells: &[&dyn fmt::Display], bad: bool) {
        self.rows.push(Row { cells: cells.iter().map(ToString::to_string).collect(), bad });
    }
}

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let mut lines = vec![self.headings.clone()];
        lines.extend(self.rows.iter().map(|row| row.cells.iter().map(String::as_str).collect()));
        let width = |column: usize| lines.iter().map(|line| line[column].chars().count()).max();
        for line in &lines {
            let cells = line.iter().enumerate().map(|(column, cell)| match width(column) {
                Some(width) if column > 0 => format!("  {cell:>width$}"),
                width => format!("{cell:0$}", width.unwrap_or(0)),
            });
            writeln!(f, "{}", cells.collect::<String>().trim_end())?;
        }
        Ok(())
    }
}

/// Every table that has something in it.
pub fn all(report: &Report) -> Vec<Table> {
    let tables =
        [turns, picture, bytes, cohorts, late, guards, faults, cost].map(|table| table(report));
    tables.into_iter().filter(|table| !table.rows.is_empty()).collect()
}

/// A share in percent.
pub fn percent(share: f64) -> String {
    format!("{:.2}%", share * 100.0)
}

fn turns(report: &Report) -> Table {
    let turns = &report.turns;
    let title = turns.matching_rival.map_or("Turn-to-sharp", |_| "Turn to 2 dB over H.264");
    let mut table = Table::new(&[title, "turns", "in 150 ms", "p50 ms", "p99 ms"]);
    let (owed, link) = (&turns.by_owed_level, &turns.by_link);
    let mut rows = vec![
        ("large", &turns.large),
        ("storm", &turns.storm),
        ("owed low", &owed.low),
        ("owed middle", &owed.middle),
        ("owed top", &owed.top),
        ("link steady", &link.steady),
        ("link fell", &link.fell),
        ("link rose", &link.rose),
        ("calls of up to 40", &report.small_calls.turns.all),
        ("larger calls", &report.large_calls.turns.all),
    ];
    rows.retain(|(_, figures)| figures.count > 0 && **figures != turns.all);
    if let Some(matching) = &turns.matching_rival {
        let kinds =
            [("all, to 0 dB over", &matching.all), ("storm, to 0 dB over", &matching.storm)];
        rows.extend(kinds.into_iter().filter(|(_, figures)| figures.count > 0));
    }
    for (name, figures) in [("all", &turns.all)].into_iter().chain(rows) {
        let Figures { count, within_150ms, p50_ms, p99_ms } = figures;
        table.push(&[&name, count, &percent(*within_150ms), p50_ms, p99_ms], false);
    }
    table
}

fn cohorts(report: &Report) -> Table {
    let mut table = Table::new(&[
        "Cohort",
        "turns",
        "in 150 ms",
        "stall ms/min",
        "flicker/min",
        "bare",
        "age ms",
        "cong. loss",
        "least share",
        "fails",
    ]);
    let mut rows = vec![("all", &report.turns, report.eye, report.links, &report.guards)];
    if report.cohorts.len() > 1 {
        let cohorts = report.cohorts.iter();
        rows.extend(cohorts.map(|it| (&it.name[..], &it.turns, it.eye, it.links, &it.guards)));
    }
    for (name, turns, eye, links, guards) in rows {
        let Eye { stall_ms_per_min, flicker_per_min, bare, mean_age_ms } = eye;
        let Links { congestion_loss, least_share } = links;
        let failed = guards.failed();
        let cells = vec![
            name.to_owned(),
            turns.all.count.to_string(),
            percent(turns.all.within_150ms),
            format!("{stall_ms_per_min:.0}"),
            format!("{flicker_per_min:.1}"),
            percent(bare),
            format!("{mean_age_ms:.0}"),
            percent(congestion_loss),
            format!("{least_share:.2}"),
            failed.join(" "),
        ];
        table.rows.push(Row { cells, bad: !failed.is_empty() });
    }
    table
}

fn late(report: &Report) -> Table {
    let mut table = Table::new(&[
        "Why turns were late",
        "turns",
        "of all",
        "p50 ms",
        "low/mid/top",
        "steady/fell/rose",
        "viewer@s",
    ]);
    for late in &report.late {
        let (owed, link) = (late.by_owed_level, late.by_link);
        let owed = format!("{}/{}/{}", owed.low, owed.middle, owed.top);
        let link = format!("{}/{}/{}", link.steady, link.fell, link.rose);
        let example =
            late.examples.first().map(|e| format!("{}@{:.2}", e.viewer, e.at_ms as f64 / 1e3));
        let (cause, share) = (late.cause.meaning(), percent(late.share_of_turns));
        table.push(
            &[
                &cause,
                &late.count,
                &share,
                &late.p50_ms,
                &owed,
                &link,
                &example.unwrap_or_default(),
            ],
            false,
        );
    }
    table
}

fn guards(report: &Report) -> Table {
    let mut table = Table::new(&["Guards, in the worst cohort", "value", "limit", ""]);
    for (guard, measures) in report.guards.0.iter().map(|(name, guard)| (name, &guard.measures)) {
        for measure in measures {
            if measure.value.is_none() && measure.waived_share == 0.0 {
                continue;
            }
            let (sign, limit) = match measure.limit {
                Limit::AtMost(limit) => ('≤', limit),
                Limit::AtLeast(limit) => ('≥', limit),
            };
            let show = |value: f64| match limit {
                0.0 | 1.0 | 2.0.. => format!("{value:.0}"),
                ..1.0 => percent(value),
                _ => format!("{value:.2}×"),
            };
            let name = format!("{guard}: {}", measure.name.replace('_', " "));
            let state = match (measure.value, if measure.ok { "ok" } else { "FAILS" }) {
                (None, _) => "waived".into(),
                (_, state) if measure.waived_share == 0.0 => state.into(),
                (_, state) => format!("{state}, {} waived", percent(measure.waived_share)),
            };
            let value = measure.value.map(show).unwrap_or_default();
            table.push(&[&name, &value, &format!("{sign} {}", show(limit)), &state], !measure.ok);
        }
    }
    table
}

fn faults(report: &Report) -> Table {
    let mut table = Table::new(&[
        "Faults",
        "at s",
        "viewers",
        "longest freeze ms",
        "stall ms",
        "new standby ms",
        "sharp again p50 ms",
        "p99 ms",
    ]);
    for fault in &report.faults {
        let name = format!("{:?} relay {}", fault.kind, fault.relay).to_lowercase();
        let at = format!("{:.1}", fault.at_s);
        let (p50, p99) = (fault.sharp_again_p50_ms, fault.sharp_again_p99_ms);
        let Fault { viewers, longest_freeze_ms, stall_ms, new_standby_ms, .. } = fault;
        table.push(
            &[&name, &at, viewers, longest_freeze_ms, stall_ms, new_standby_ms, &p50, &p99],
            false,
        );
    }
    table
}

fn cost(report: &Report) -> Table {
    let (mut table, cost) = (Table::new(&["The run", ""]), &report.cost);
    let figures = [
        ("longest freeze, ms", report.longest_freeze_ms as f64, 0),
        ("egress, Gbit", cost.egress_gbit, 2),
        ("between relays, Mbit/s", cost.between_relays_mbps.unwrap_or(0.0), 1),
        ("between zones, Mbit/s", cost.between_zones_mbps.unwrap_or(0.0), 1),
        ("relay CPU, s", cost.relay_cpu_s, 2),
        ("Gbit/s for each core", cost.gbit_per_core, 2),
        ("viewers for each core", cost.viewers_per_core, 0),
        ("relay's peak memory, MiB", cost.relay_peak_mib as f64, 0),
        ("gaze updates a second", report.gaze.updates_per_s as f64, 0),
        ("gaze lag p99, ms", report.gaze.lag_p99_ms, 1),
        ("voice: transit p50, ms", report.voices.transit_p50_ms as f64, 0),
        ("voice: transit p99, ms", report.voices.transit_p99_ms as f64, 0),
        ("voice: packets missed, %", report.voices.missed * 100.0, 2),
        ("voice: longest gap, ms", report.voices.longest_gap_ms as f64, 0),
        ("driver late p99, ms", report.driver_late_p99_ms, 1),
    ];
    for (name, value, digits) in figures.into_iter().filter(|&(_, value, _)| value > 0.0) {
        table.push(&[&name, &format!("{value:.digits$}")], false);
    }
    table
}

/// What became of the bytes of footage: for all viewers, and for each cohort if there are several.
fn bytes(report: &Report) -> Table {
    let mut table = Table::new(&[
        "Bytes received",
        "base",
        "on screen",
        "beside it",
        "ancestors",
        "never used",
    ]);
    let cohorts = report.cohorts.iter().filter(|_| report.cohorts.len() > 1);
    let cohorts = cohorts.map(|cohort| (cohort.name.as_str(), cohort.bytes));
    for (name, bytes) in [("all", report.bytes)].into_iter().chain(cohorts) {
        let Some(ByteUse { base, on_screen, beside_screen, ancestors, never_used }) = bytes else {
            continue;
        };
        let shares = [base, on_screen, beside_screen, ancestors, never_used].map(percent);
        let cells = [name.to_owned()].into_iter().chain(shares).collect();
        table.rows.push(Row { cells, bad: false });
    }
    table
}

/// A row for all viewers of footage, and one for each cohort if there are several.
fn picture(report: &Report) -> Table {
    let mut table = Table::new(&[
        "Viewport PSNR, dB",
        "mean",
        "p5",
        "over H.264",
        "at p5",
        "over AV1",
        "over x264 medium",
        "base/low/mid/top %",
        "original %",
        "Mbit/s",
    ]);
    let cohorts = report.cohorts.iter().filter(|_| report.cohorts.len() > 1);
    let cohorts = cohorts.map(|cohort| (cohort.name.as_str(), cohort.picture));
    for (name, picture) in [("all", report.picture)].into_iter().chain(cohorts) {
        let Some(PictureQuality {
            viewport_psnr_db,
            p5_db,
            gain,
            viewport_levels,
            original_share,
            received_mbps,
        }) = picture
        else {
            continue;
        };
        let signed = |gain: Option<f64>| gain.map_or("no rival".into(), |db| format!("{db:+.2}"));
        table.push(
            &[
                &name,
                &format!("{viewport_psnr_db:.2}"),
                &format!("{p5_db:.2}"),
                &signed(gain.gain_h264_db),
                &signed(gain.p5_gain_h264_db),
                &signed(gain.gain_av1_db),
                &signed(gain.gain_x264_medium_db),
                &viewport_levels.map(|share| format!("{:.0}", share * 100.0)).join("/"),
                &format!("{:.0}", original_share * 100.0),
                &format!("{received_mbps:.2}"),
            ],
            false,
        );
    }
    table
}
