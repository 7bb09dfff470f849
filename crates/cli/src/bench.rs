//! `panorelay bench`: a scenario on real processes, sockets, encryption and disks.

use std::cmp::Reverse;
use std::net::SocketAddr;
use std::ops::ControlFlow;
use std::path::Path;
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use indicatif::ProgressBar;
use panorelay_lab::bench::{self, History, Options, Progress, Relays, Role};
use panorelay_lab::scenario::{CatalogFault, CatalogFaultKind, Scenario, Target};

use crate::experiment::{Experiment, progress_bar};
use crate::failure::{Outcome, bad_input};
use crate::options::{Cluster, address};
use crate::output::{answer, complain};
use crate::signals::Stop;

/// How many of the driver's latest-running seconds are listed: enough to tell a burst of joins, a
/// storm or a fault from a machine that is slow throughout.
const WORST_SECONDS: usize = 6;

/// Run a scenario against real relay processes, and judge it
#[derive(clap::Args)]
#[command(mut_arg("entries", |entries| entries.required(false).env(None).help(RELAY_HELP)))]
pub struct Args {
    #[command(flatten)]
    experiment: Experiment,
    /// Threads for cameras and viewers [default: the cores that the relays leave]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=1024))]
    threads: Option<u16>,
    /// Have a program, such as a browser, play each viewer behind its link. It needs Linux, and root
    /// or `unshare -rn`
    #[arg(long, value_name = "COMMAND", conflicts_with = "entries")]
    viewer: Option<String>,
    /// Start at this Unix time, to be in step with a script that injects faults into a running
    /// cluster
    #[arg(long, value_name = "SECONDS", requires = "entries", conflicts_with = "follow")]
    #[arg(value_parser = unix_time)]
    start_at: Option<SystemTime>,
    // Gains checks that need the relays' own evidence, such as that no frame was called saved
    // before its sync; there is no figure for that. Off because only the operator knows those
    // addresses. Turn it on when driving a running cluster. See journal/at-scale.md.
    /// The HTTP address of each running relay: for gaze lag, and with its --sync-log for recordings
    #[arg(long, value_name = "HOST:PORT", requires = "entries", value_delimiter = ',')]
    #[arg(value_parser = address)]
    witness: Vec<SocketAddr>,
    #[command(flatten)]
    drivers: Drivers,
    #[command(flatten)]
    cluster: Cluster,
}

const RELAY_HELP: &str = "Drive a running cluster, by the UDP addresses of some of its relays \
    [default: start the scenario's cluster here]";

#[derive(clap::Args)]
#[command(next_help_heading = "Driving from several machines")]
struct Drivers {
    /// Wait here for the other drivers, and judge the whole run. Use a trusted network
    #[arg(long, value_name = "IP:PORT", requires_all = ["drivers", "entries"])]
    lead: Option<SocketAddr>,
    /// How many drivers share the scenario's cameras and viewers, the leader included
    #[arg(long, requires = "lead", value_parser = clap::value_parser!(u16).range(1..))]
    drivers: Option<u16>,
    /// Play a share of the cameras and viewers for the driver that leads at this address
    #[arg(long, value_name = "HOST:PORT", requires = "entries", conflicts_with = "lead")]
    follow: Option<String>,
}

impl Drivers {
    fn role(&self) -> Role {
        match (self.lead.zip(self.drivers), &self.follow) {
            (Some((address, drivers)), _) => Role::Lead { address, drivers: drivers.into() },
            (None, Some(leader)) => Role::Follow(leader.clone()),
            (None, None) => Role::Alone,
        }
    }
}

impl Args {
    fn options(&self, scenario: &Scenario, folder: &Path) -> anyhow::Result<Options> {
        let strategy = self.experiment.strategy();
        let lacks_witness = self.witness.is_empty() && self.drivers.follow.is_none();
        let is_simulated = |fault: &CatalogFault| {
            fault.rebuild
                || !matches!(fault.kind, CatalogFaultKind::Outage | CatalogFaultKind::Lose)
        };
        let relays = if scenario.catalog_faults().any(|(_, fault)| is_simulated(fault)) {
            return Err(bad_input(
                "of the catalog's faults, all but a plain outage or loss need `sim`",
            ));
        } else if self.cluster.entries.is_empty() && scenario.cluster.regions > 1 {
            return Err(bad_input("one machine is one region: use `sim`, or a running cluster"));
        } else if self.cluster.entries.is_empty() {
            Relays::Local { program: std::env::current_exe()?, folder: folder.into(), strategy }
        } else if strategy != Default::default() {
            return Err(bad_input("--baseline cannot change a running cluster"));
        } else if scenario.faults().any(|(_, fault)| {
            !matches!(fault.relay, Target::Index(_) | Target::Zone(_) | Target::Region(_))
        }) {
            return Err(bad_input("you strike a running cluster's faults: name relays by number"));
        } else if lacks_witness && scenario.calls.iter().any(|calls| calls.record.is_on()) {
            return Err(bad_input("to judge a running cluster's recordings, give --witness"));
        } else {
            let trust = self.cluster.trust()?;
            Relays::Running {
                entries: self.cluster.addresses()?,
                trust,
                token: self.cluster.token.clone(),
                witnesses: self.witness.clone(),
            }
        };
        Ok(Options {
            relays,
            structure: self.experiment.structure(),
            threads: self.threads.map(usize::from),
            viewer_command: self.viewer.clone(),
            role: self.drivers.role(),
            start: self.start_at,
        })
    }
}

fn unix_time(text: &str) -> Result<SystemTime, &'static str> {
    let since = text.parse().ok().and_then(|secs| Duration::try_from_secs_f64(secs).ok());
    let time = since.and_then(|since| SystemTime::UNIX_EPOCH.checked_add(since));
    time.ok_or("expected seconds since 1970, as from `date +%s`")
}

pub fn run(args: Args) -> Outcome {
    let (population, out) = (args.experiment.population()?, args.experiment.out.as_deref());
    // Recordings go beside the results if there are any, because the system's temporary folder may
    // be in memory.
    let folder = out.map_or_else(std::env::temp_dir, Path::to_owned);
    let folder = tempfile::TempDir::with_prefix_in("relays-", folder)?;
    let options = args.options(&population.scenario, folder.path())?;
    let bar = progress_bar(&population.scenario.name, population.scenario.end().0 as u64);
    let (stop, mut told) = (Stop::listen()?, 0);
    let history = bench::run(&population, &options, |progress| {
        show(&bar, &population.scenario, progress, &mut told);
        if stop.is_asked() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    bar.finish_and_clear();
    if let Some(out) = out {
        keep_logs(folder.path(), out)?;
    }
    drop(folder);
    let Some(history) = history? else {
        answer!("the leading driver has this slice's history");
        return Ok(ExitCode::SUCCESS);
    };
    let remarks = remarks(&history);
    let status = args.experiment.conclude(
        "bench",
        &population,
        history.run,
        &history.viewers,
        &history.shares,
        &remarks,
    )?;
    anyhow::ensure!(history.errors.is_empty(), "{}", history.errors.join("; "));
    Ok(status)
}

/// Updates the progress bar, and prints the faults after the first `told`.
fn show(bar: &ProgressBar, scenario: &Scenario, progress: Progress<'_>, told: &mut usize) {
    bar.set_position(progress.now.0.max(0) as u64);
    bar.set_message(format!("{}: {} watching", scenario.name, progress.watching));
    for fault in &progress.faults[std::mem::replace(told, progress.faults.len())..] {
        let (at_s, kind) = (fault.at.0 as f64 / 1e6, format!("{:?}", fault.kind).to_lowercase());
        bar.suspend(|| complain!("{at_s:.1} s: {kind} relay {}", fault.relay));
    }
}

fn keep_logs(folder: &Path, out: &Path) -> std::io::Result<()> {
    for file in folder.read_dir()? {
        let file = file?;
        if file.path().extension().is_some_and(|kind| kind == "log") {
            std::fs::rename(file.path(), out.join(file.file_name()))?;
        }
    }
    Ok(())
}

fn remarks(history: &History) -> String {
    let late_ms = |percent| history.run.lateness.percentile(percent).as_ms();
    let (p50, p99, worst, load) = (late_ms(50), late_ms(99), late_ms(100), history.driver_load);
    let mut text = format!(
        "the driver ran {p50:.1} ms late at p50, {p99:.1} at p99 and {worst:.1} at worst; \
        its busiest thread was {:.0}% busy",
        load * 100.0
    );
    let mut overdue: Vec<_> = history.overdue.iter().collect();
    overdue.sort_by_key(|&(_, count)| Reverse(count));
    if !overdue.is_empty() {
        let all = history.run.lateness.count() as f64;
        let share = |&(at_s, &count): &(&i64, &u64)| {
            format!("{:.2}% at {at_s} s", count as f64 / all * 100.0)
        };
        let worst: Vec<_> = overdue.iter().take(WORST_SECONDS).map(share).collect();
        text += &format!("\nof all packets, those over 5 ms late: {}", worst.join(", "));
    }
    if history.clock_error.0 > 0 {
        let error_ms = history.clock_error.as_ms();
        text += &format!("\nevery driver's clock was within {error_ms:.1} ms of this one's");
    }
    text
}
