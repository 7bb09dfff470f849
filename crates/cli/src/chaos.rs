//! `panorelay chaos`: random scenarios and faults in the simulator.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use panorelay_lab::chaos::{Sweep, Trial, TrialResult};
use tracing::Level;
use tracing::subscriber::with_default;

use crate::experiment::progress_bar;
use crate::failure::Outcome;
use crate::output::answer;

/// Simulate random scenarios and faults, and list the seeds that break a promise
#[derive(clap::Args)]
pub struct Args {
    /// How many seeds to try
    #[arg(long, value_name = "N", default_value_t = 1000)]
    seeds: u32,
    /// The first seed. From 4000000000 on, recordings lose one replica after another. From
    /// 5000000000 on, there are regions, large calls, whole keyframes and very long outages. From
    /// 6000000000 on, the cluster is full. From 7000000000 on, links are rough and uplinks thin.
    /// From 7500000000 on, delays wander, and links have gaps or a congested way back.
    /// From 8000000000 on, links lose nothing and playout is short. From 9000000000 on, there is an
    /// archive that fails too. From 10000000000 on, relays fail in part while recordings are read.
    /// From 11000000000 on, whole zones fail, and so does the catalog. From 14000000000 on, viewers
    /// lose a zone, a region or both homes, or have a slow relay. From 15000000000 on, more come
    /// than slow cores carry, and a relay or a zone then fails. From 16000000000 on, a tour loses
    /// the relays that forward it. From 17000000000 on, busy relays must recover from an overload or
    /// an outage. From 17500000000 on, a relay dies among overloaded ones
    #[arg(long, value_name = "SEED", default_value_t = 0)]
    from: u64,
    /// Run this one seed, and print its scenario, its log and its report
    #[arg(long, value_name = "SEED", conflicts_with_all = ["seeds", "from"])]
    replay: Option<u64>,
    // Gains near misses, which show sooner whether a change helps: there were ten to a hundred gaps
    // of over 330 ms for each failure. The time saved was not measured. Off because they are no
    // failures. Turn it on to compare two versions. See journal/random-trials.md.
    /// List the seeds that had gaps of over 300 ms too
    #[arg(long, conflicts_with = "replay")]
    gaps: bool,
    // Gains the cause of a failure that the log alone hides, which has no figure. Off because it
    // makes the log far longer. Turn it on to debug one seed. No journal entry covers it.
    /// Add every message that anyone sends to the log of a replay
    #[arg(long, requires = "replay")]
    messages: bool,
    /// Where a replay leaves report.json, report.html and the history
    #[arg(long, value_name = "DIR", requires = "replay")]
    out: Option<PathBuf>,
}

pub fn run(Args { seeds, from, replay: seed, gaps, messages, out }: Args) -> Outcome {
    if let Some(seed) = seed {
        return replay(seed, messages, out.as_deref());
    }
    let seeds = u64::from(seeds).min(u64::MAX - from);
    let bar = progress_bar("chaos", seeds);
    let Sweep { failures, long_gaps, admitted, refused, faults, .. } =
        Sweep::run(from..from + seeds, None, || bar.inc(1));
    bar.finish_and_clear();
    for (seed, what) in &failures {
        answer!("seed {seed}: {what}");
    }
    if gaps {
        for (seed, count) in &long_gaps {
            answer!("gaps {seed}: {count}");
        }
    }
    let gap_count: u64 = long_gaps.iter().map(|(_, count)| count).sum();
    answer!("{gap_count} gaps over 300 ms, in {} trials", long_gaps.len());
    answer!("{faults} faults, {admitted} viewers admitted, {refused} refused");
    answer!("{} passed, {} failed", seeds - failures.len() as u64, failures.len());
    if failures.is_empty() {
        return Ok(ExitCode::SUCCESS);
    }
    answer!("see one with: panorelay chaos --replay SEED");
    Ok(ExitCode::FAILURE)
}

fn replay(seed: u64, messages: bool, out: Option<&Path>) -> Outcome {
    let trial = Trial::new(seed, None);
    answer!("{}", trial.describe());
    let level = if messages { Level::TRACE } else { Level::DEBUG };
    let log = tracing_subscriber::fmt().with_max_level(level).with_ansi(false);
    let log =
        log.without_time().with_level(false).with_target(false).log_internal_errors(false).finish();
    let folder = out.map(|out| out.join("history"));
    // One thread keeps the log in the same order every time.
    let alone = rayon::ThreadPoolBuilder::new().num_threads(1).build()?;
    let TrialResult { report, wrong, .. } =
        alone.install(|| with_default(log, || trial.run(folder.as_deref())))?;
    // The log is long, and often piped into something that stops reading.
    answer!("{}", report.summary().trim_end());
    out.map(|out| report.write(out)).transpose()?;
    if wrong.is_empty() {
        return Ok(ExitCode::SUCCESS);
    }
    answer!("seed {seed}: {}", wrong.join(", "));
    Ok(ExitCode::FAILURE)
}
