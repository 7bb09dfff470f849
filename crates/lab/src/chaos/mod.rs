//! Random scenarios and faults by the thousand, each simulated and held to the promises.
//!
//! A seed stands for a whole trial, so one that fails can be replayed exactly.

mod ailments;
mod archives;
mod catalogs;
mod crowds;
mod deaths;
mod disasters;
mod draw;
mod losses;
mod networks;
mod overloads;
mod rarities;
mod recoveries;
mod stalls;
#[cfg(test)]
mod tests;
mod trees;

use std::fmt::Write;
use std::io;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Mutex;

use crate::population::Population;
use crate::report::Report;
use crate::sim::{self, ArchiveAudit, Options, Sabotage};

/// Seeds from this one on stand for trials in which recordings lose one replica after another.
pub const FIRST_LOSS_SEED: u64 = 4_000_000_000;
/// Seeds from this one on have regions, large calls, whole keyframes or very long outages.
pub const FIRST_RARE_SEED: u64 = 5_000_000_000;
/// Seeds from this one on have a full cluster.
pub const FIRST_CROWD_SEED: u64 = 6_000_000_000;
/// Seeds from this one on have shared, policed, rerouted and radio links, and thin uplinks.
pub const FIRST_ROUGH_SEED: u64 = 7_000_000_000;
/// Seeds from this one on have delays that wander, gaps, and congested ways back.
pub const FIRST_UNSTEADY_SEED: u64 = 7_500_000_000;
/// Seeds from this one on have links without loss, and either playout delay.
pub const FIRST_LOSSLESS_SEED: u64 = 8_000_000_000;
/// Seeds from this one on have an archive, which has faults of its own.
pub const FIRST_ARCHIVE_SEED: u64 = 9_000_000_000;
/// Seeds from this one on have relays that fail in part, and reads from either side of a cut.
pub const FIRST_AILING_SEED: u64 = 10_000_000_000;
/// Seeds from this one on have zones that fail, and a catalog whose store fails too.
pub const FIRST_CATALOG_SEED: u64 = 11_000_000_000;
/// Seeds from this one on do the same with more calls, each of 3 Mbit/s and with viewers.
pub const FIRST_BUSY_CATALOG_SEED: u64 = 13_500_000_000;
/// Seeds from this one on lose a zone, a region or both homes of a call, or have a slow relay.
pub const FIRST_DISASTER_SEED: u64 = 14_000_000_000;
/// Seeds from this one on offer more viewers or calls than the cores carry, and then lose a relay or a zone.
pub const FIRST_OVERLOAD_SEED: u64 = 15_000_000_000;
/// Seeds from this one on do the same on faster cores too, and so with larger crowds.
pub const FIRST_LARGE_OVERLOAD_SEED: u64 = 15_500_000_000;
/// Seeds from this one on have a tour on many relays, and lose those that forward it, or their zones.
pub const FIRST_TREE_SEED: u64 = 16_000_000_000;
/// Seeds from this one on have busy relays that lose their cores, a zone or all their processes for a
/// while, and must recover.
pub const FIRST_RECOVERY_SEED: u64 = 17_000_000_000;
/// Seeds from this one on have relays that are overloaded or have just been, one of which then dies.
pub const FIRST_DEATH_SEED: u64 = 17_500_000_000;

/// One seed's scenario, with all its faults.
pub struct Trial {
    population: Population,
    options: Options,
}

impl Trial {
    /// The trial that a seed stands for, on a system that may be broken on purpose.
    pub fn new(seed: u64, sabotage: Option<Sabotage>) -> Self {
        let (population, options) = match seed {
            ..FIRST_LOSS_SEED => draw::draw(seed),
            FIRST_LOSS_SEED..FIRST_RARE_SEED => losses::draw(seed),
            FIRST_RARE_SEED..FIRST_CROWD_SEED => rarities::draw(seed),
            FIRST_CROWD_SEED..FIRST_ROUGH_SEED => crowds::draw(seed),
            FIRST_ROUGH_SEED..FIRST_UNSTEADY_SEED => networks::rough(seed),
            FIRST_UNSTEADY_SEED..FIRST_LOSSLESS_SEED => networks::unsteady(seed),
            FIRST_LOSSLESS_SEED..FIRST_ARCHIVE_SEED => networks::lossless(seed),
            FIRST_ARCHIVE_SEED..FIRST_AILING_SEED => archives::draw(seed),
            FIRST_AILING_SEED..FIRST_CATALOG_SEED => ailments::draw(seed),
            FIRST_CATALOG_SEED..FIRST_DISASTER_SEED => {
                catalogs::draw(seed, seed >= FIRST_BUSY_CATALOG_SEED)
            }
            FIRST_DISASTER_SEED..FIRST_OVERLOAD_SEED => disasters::draw(seed),
            FIRST_OVERLOAD_SEED..FIRST_LARGE_OVERLOAD_SEED => overloads::draw(seed, 0.3),
            FIRST_LARGE_OVERLOAD_SEED..FIRST_TREE_SEED => overloads::draw(seed, 0.8),
            FIRST_TREE_SEED..FIRST_RECOVERY_SEED => trees::draw(seed),
            FIRST_RECOVERY_SEED..FIRST_DEATH_SEED => recoveries::draw(seed),
            FIRST_DEATH_SEED.. => deaths::draw(seed),
        };
        Self { population, options: Options { sabotage, ..options } }
    }

    /// The trial as a scenario file, with comments for the faults that a file cannot describe.
    pub fn describe(&self) -> String {
        let mut text = toml::to_string(&self.population.scenario).unwrap_or_default();
        let Options { structure, max_drift, lease, injected_faults, archive, .. } = &self.options;
        writeln!(text, "\n# {structure:?}\n# drift up to {max_drift}, lease {lease:?}").ok();
        if let Some(archive) = archive {
            writeln!(text, "# {archive:?}").ok();
        }
        for (at, fault) in injected_faults {
            writeln!(text, "# at {at}: {fault:?}").ok();
        }
        for (client, during) in &self.population.outages {
            writeln!(text, "# {client:?} is cut off from {} to {}", during.start, during.end).ok();
        }
        text
    }

    /// Simulates and judges the trial, and stores its history in `folder` if there is one.
    pub fn run(&self, folder: Option<&Path>) -> io::Result<TrialResult> {
        let mut history = sim::run(&self.population, &self.options, |_| {});
        history.run.count_in(&self.population, &history.viewers);
        let seed = self.population.scenario.seed;
        let is_overload = (FIRST_OVERLOAD_SEED..FIRST_TREE_SEED).contains(&seed);
        let stalls = stalls::counts(&self.population, &history, is_overload);
        let is_crowd = (FIRST_CROWD_SEED..FIRST_ROUGH_SEED).contains(&seed);
        let limit = is_crowd.then_some(crowds::LONGEST_PAUSE);
        let pauses =
            limit.map(|limit| ("paused", stalls::pauses(&self.population, &history, limit)));
        let short_reads = ailments::short_reads(&history);
        let is_of_catalog = (FIRST_CATALOG_SEED..FIRST_DISASTER_SEED).contains(&seed);
        let of_catalog = is_of_catalog.then(|| catalogs::counts(&self.population, &history));
        let is_recovery = (FIRST_RECOVERY_SEED..FIRST_DEATH_SEED).contains(&seed);
        let of_recovery = is_recovery.then(|| recoveries::counts(&self.population, &history));
        let at_death =
            (seed >= FIRST_DEATH_SEED).then(|| deaths::counts(&self.population, &history));
        let sure_reads = history.early_reads.iter().filter(|read| read.is_sure).count();
        let reads = [sure_reads, history.early_reads.len() - sure_reads];
        let ArchiveAudit { dropped, dropped_early, unarchived } = history.archive;
        let report = crate::judge::judge(&self.population, history.run, &history.viewers, folder)?;
        let mut violations = report.violations;
        let is_disaster = (FIRST_DISASTER_SEED..FIRST_OVERLOAD_SEED).contains(&seed);
        let allowed_gap = is_disaster.then(|| disasters::allowed_gap(seed));
        // These count for themselves the freezes that a promise covers.
        let is_starved =
            seed >= FIRST_DEATH_SEED || (is_recovery && !recoveries::loses_a_zone(seed));
        if is_starved
            || allowed_gap.flatten().is_some_and(|it| report.longest_freeze_ms as f64 <= it.as_ms())
        {
            violations.freeze = 0;
        }
        let counts = violations.counts().into_iter().chain(stalls).chain(pauses);
        let counts = counts.chain([("dropped_early", dropped_early), ("unarchived", unarchived)]);
        let counts =
            counts.chain([("short_read", short_reads)]).chain(of_catalog.into_iter().flatten());
        let counts = counts.chain(of_recovery.into_iter().flatten());
        let counts = counts.chain(at_death.into_iter().flatten());
        let wrong = counts.filter(|&(_, count)| count > 0);
        Ok(TrialResult {
            wrong: wrong.map(|(name, count)| format!("{name} {count}")).collect(),
            report,
            dropped,
            reads,
        })
    }
}

/// The result of one trial.
pub struct TrialResult {
    /// The judge's report.
    pub report: Report,
    /// Each kind of violation or stall that there was, with its count.
    pub wrong: Vec<String>,
    /// Frames that relays dropped because the archive had them.
    pub dropped: u64,
    /// Reads in mid-run that passed for whole, and those that failed aloud.
    pub reads: [usize; 2],
}

/// The results of many trials.
#[derive(Debug, Default)]
pub struct Sweep {
    /// Each seed that broke a promise, stalled or panicked, in order, with what went wrong.
    pub failures: Vec<(u64, String)>,
    /// Each seed that had gaps of over 300 ms, in order, with how many.
    pub long_gaps: Vec<(u64, u64)>,
    /// Viewers admitted.
    pub admitted: u64,
    /// Viewers refused.
    pub refused: u64,
    /// Faults that struck relays.
    pub faults: usize,
    /// Frames that relays dropped because the archive had them.
    pub dropped: u64,
    /// Reads in mid-run that passed for whole, and those that failed aloud.
    pub reads: [usize; 2],
}

impl Sweep {
    /// Runs a trial for each seed, on every core, and calls `done` after each.
    pub fn run(seeds: Range<u64>, sabotage: Option<Sabotage>, done: impl Fn() + Sync) -> Self {
        let (seeds, sweep) = (Mutex::new(seeds), Mutex::new(Self::default()));
        let next = || seeds.lock().ok()?.next();
        let work = || {
            while let Some(seed) = next() {
                let trial = AssertUnwindSafe(|| Trial::new(seed, sabotage).run(None));
                let result = catch_unwind(trial).ok().and_then(Result::ok);
                sweep.lock().expect("adding up never panics").add(seed, result);
                done();
            }
        };
        // A trial is too small to share, so each thread is a pool of its own.
        let alone = || rayon::ThreadPoolBuilder::new().num_threads(1).build().expect("a thread");
        std::thread::scope(|scope| {
            for _ in 0..rayon::current_num_threads() {
                scope.spawn(|| alone().install(work));
            }
        });
        let mut sweep = sweep.into_inner().expect("adding up never panics");
        sweep.failures.sort();
        sweep.long_gaps.sort();
        sweep
    }

    fn add(&mut self, seed: u64, result: Option<TrialResult>) {
        let Some(TrialResult { report, wrong, dropped, reads }) = result else {
            return self.failures.push((seed, "panic".into()));
        };
        self.admitted += report.viewers.admitted;
        self.refused += report.viewers.refused;
        self.dropped += dropped;
        self.reads = [0, 1].map(|kind| self.reads[kind] + reads[kind]);
        self.faults += report.faults.len();
        if report.long_gaps > 0 {
            self.long_gaps.push((seed, report.long_gaps));
        }
        if !wrong.is_empty() {
            self.failures.push((seed, wrong.join(", ")));
        }
    }
}
