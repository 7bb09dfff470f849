//! `panorelay sim`: a scenario in virtual time.

use std::time::Instant;

use panorelay_lab::sim;
use panorelay_proto::units::Rate;

use crate::experiment::{Experiment, progress_bar};
use crate::failure::Outcome;

/// Run a scenario in virtual time and judge it. One seed always gives the same report
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    experiment: Experiment,
    // Gains the traffic of a cluster that has one, which is about half between zones. Off because a
    // scenario's figures are for relays alone. Turn it on to size such a cluster. See
    // journal/bytes-between-zones.md.
    /// Give the relays an archive
    #[arg(long)]
    archive: bool,
}

pub fn run(Args { experiment, archive }: Args) -> Outcome {
    let (population, started) = (experiment.population()?, Instant::now());
    let (strategy, structure) = (experiment.strategy(), experiment.structure());
    let archive = archive.then(Default::default);
    let options = sim::Options { strategy, structure, archive, ..sim::Options::default() };
    let bar = progress_bar(&population.scenario.name, population.scenario.end().0 as u64);
    let threads = sim::useful_threads(&population).min(rayon::current_num_threads());
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build()?;
    let history =
        pool.install(|| sim::run(&population, &options, |now| bar.set_position(now.0 as u64)));
    bar.finish_and_clear();
    let remarks = format!("{}\nsimulated in {:.1?}", balance(&history.egress), started.elapsed());
    experiment.conclude("sim", &population, history.run, &history.viewers, &[], &remarks)
}

fn balance(egress: &[Rate]) -> String {
    let mbps = || egress.iter().map(|rate| rate.as_mbps());
    let (busiest, mean) = (mbps().fold(0.0, f64::max), mbps().sum::<f64>() / egress.len() as f64);
    let each: Vec<_> = mbps().map(|mbps| format!("{mbps:.0}")).collect();
    let ratio = busiest / mean.max(f64::MIN_POSITIVE);
    format!("egress by relay, Mbit/s: {} (busiest {ratio:.2} times the mean)", each.join(" "))
}
