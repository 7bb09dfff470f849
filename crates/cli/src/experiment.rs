//! What `sim` and `bench` have in common: their flags and their progress bar.

use std::path::PathBuf;
use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};
use panorelay_lab::history::{Run, ViewerLog};
use panorelay_lab::judge::{JudgedShare, judge_rest};
use panorelay_lab::population::Population;
use panorelay_lab::scenario::Scenario;
use panorelay_lab::source::Structure;
use panorelay_proto::unit::{Frame, USUAL_CHAIN_FRAMES};
use panorelay_relay::feed::Strategy;

use crate::failure::{Outcome, bad_input};
use crate::output::answer;

/// A scenario, and how to run it.
#[derive(clap::Args)]
pub struct Experiment {
    /// The scenario file
    scenario: PathBuf,
    // Gains real heads and links in place of modelled ones; that gain was not measured. Off because
    // the traces are not part of the repository. Turn it on to take the published figures again.
    // See journal/planner.md.
    /// The folder that holds the head and link traces which the scenario names
    /// [default: modelled heads and links]
    #[arg(long, value_name = "DIR")]
    traces: Option<PathBuf>,
    // Gains real units and a figure for the picture's quality; that gain was not measured. Off
    // because the footage must first be encoded. Turn it on for a scenario that names footage. See
    // journal/footage.md.
    /// The folder that holds the footage which the scenario names: see `panorelay footage`
    #[arg(long, value_name = "DIR")]
    footage: Option<PathBuf>,
    /// Where to leave report.json, report.html and the history
    #[arg(long, value_name = "DIR")]
    pub out: Option<PathBuf>,
    /// Replaces the scenario's seed
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    // Gains only a comparison. Off because both baselines lose: on `swing`, 60.2% (keyframe) and
    // 3.1% (sphere) of turns were sharp in time, against 98.0% (docs/figures.md). Turn it on to
    // take those figures again. See journal/ways-into-a-tile.md for the first; no entry covers the
    // second.
    /// Make the relays choose tiles as other systems do, for comparison
    #[arg(long)]
    baseline: Option<Baseline>,
    // Gains shorter chains into a tile if it is short: 5.5 units on average at 32, and 17.5 at 128.
    // Off because the best interval depends on the footage: 8 costs 4 to 158% more bytes than 32
    // with the synthetic source, and up to 51% with real clips. Turn it on to compare intervals.
    // See journal/video-encoding.md.
    /// Frames between keyframes: one number, or four for the base and the low, middle and top levels
    /// [default: follows the footage]
    #[arg(long, value_name = "FRAMES", value_parser = intervals)]
    keyframe_interval: Option<[Frame; 4]>,
    // Gains only a comparison, and the journal has no figure for it. Off because without layers a
    // chain holds every frame since its keyframe. Turn it on to see what layers are worth. See
    // journal/video-encoding.md for the layers' sizes.
    /// Encodes without temporal layers
    #[arg(long)]
    no_layers: bool,
    // Gains a harder case: the synthetic source no longer cuts its base's keyframes. Turns differed
    // by under a point, but 4 of 8 runs of `audit-still` at 15 frames/s froze, against none. Off
    // because the real encoder's base is so cheap that it has no such keyframes. Turn it on to try
    // the promises with another camera. See journal/base-keyframes.md.
    /// Sends each keyframe of the base whole, however large, as other cameras may
    #[arg(long)]
    whole_keyframes: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Baseline {
    /// A tile changes only at its next keyframe
    Keyframe,
    /// The whole sphere, at the one level that fits
    Sphere,
}

impl Experiment {
    /// Reads the scenario and its traces, and makes sure that the results can be written.
    pub fn population(&self) -> anyhow::Result<Population> {
        let mut scenario = Scenario::load(&self.scenario).map_err(bad_input)?;
        scenario.seed = self.seed.unwrap_or(scenario.seed);
        scenario.load_footage(self.footage.as_deref()).map_err(bad_input)?;
        let population = Population::new(scenario, self.traces.as_deref()).map_err(bad_input)?;
        if let Some(out) = &self.out {
            let blame = |error| bad_input(format!("{}: {error}", out.display()));
            std::fs::create_dir_all(out).map_err(blame)?;
        }
        Ok(population)
    }

    /// How relays choose tiles.
    pub fn strategy(&self) -> Strategy {
        match self.baseline {
            None => Strategy::Chain,
            Some(Baseline::Keyframe) => Strategy::Keyframe,
            Some(Baseline::Sphere) => Strategy::Sphere,
        }
    }

    /// How cameras encode.
    pub fn structure(&self) -> Structure {
        let intervals = self.keyframe_interval.map_or([None; 4], |intervals| intervals.map(Some));
        Structure { layers: !self.no_layers, whole_keyframes: self.whole_keyframes, intervals }
    }

    /// Judges a run, prints its summary and the driver's `remarks`, and writes its report.
    pub fn conclude(
        &self,
        driver: &str,
        population: &Population,
        run: Run,
        viewers: &[ViewerLog],
        shares: &[JudgedShare],
        remarks: &str,
    ) -> Outcome {
        let run = Run { driver: self.heading(driver, population), ..run };
        let folder = self.out.as_ref().map(|out| out.join("history"));
        let spinner = ProgressBar::new_spinner().with_message("judging");
        spinner.enable_steady_tick(Duration::from_millis(100));
        let report = judge_rest(population, run, viewers, shares, folder.as_deref())?;
        spinner.finish_and_clear();
        answer!("{}{remarks}", report.summary());
        if let Some(out) = &self.out {
            report.write(out)?;
            answer!("the report is {}", out.join("report.html").display());
        }
        Ok(report.exit_code().into())
    }

    /// The report's heading: the driver's name, any baseline, and any overridden parameters.
    fn heading(&self, driver: &str, population: &Population) -> String {
        let mut driver =
            [&[driver.to_owned()], panorelay_proto::params::applied()].concat().join(", ");
        if self.traces.is_none() && population.names_traces() {
            driver += ", modelled traces";
        }
        match self.baseline {
            None => driver,
            Some(Baseline::Keyframe) => format!("{driver}, keyframe baseline"),
            Some(Baseline::Sphere) => format!("{driver}, sphere baseline"),
        }
    }
}

fn intervals(text: &str) -> Result<[Frame; 4], String> {
    let number = |part: &str| part.parse().ok().filter(|n| (1..=USUAL_CHAIN_FRAMES).contains(n));
    match text.split(',').map(number).collect::<Option<Vec<Frame>>>().as_deref() {
        Some(&[all]) => Ok([all; 4]),
        Some(&[base, low, middle, top]) => Ok([base, low, middle, top]),
        _ => Err(format!("expected one or four numbers from 1 to {USUAL_CHAIN_FRAMES}")),
    }
}

/// A bar of so many steps, drawn only on a terminal.
pub fn progress_bar(title: &str, steps: u64) -> ProgressBar {
    let style =
        ProgressStyle::with_template("{msg} {wide_bar} {percent:>3}% {elapsed}, {eta} left");
    ProgressBar::new(steps)
        .with_style(style.expect("a valid template"))
        .with_message(title.to_owned())
}
