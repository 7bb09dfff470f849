//! Judges a history by the definitions of `docs/dev/measuring.md`.
//!
//! The judge trusts nothing that the system reports: it has its own geometry and its own check of
//! chains, and works from the true gaze, the true link, what the camera made and what each viewer
//! received. Each viewer is judged alone, into a tally that adds up the same in any order.

mod audience;
mod byte_use;
mod cause;
mod chains;
mod eye;
mod guards;
mod merge;
mod milestones;
mod pictures;
mod psnr_tally;
pub(crate) mod recording;
pub(crate) mod room;
mod scoring;
mod setting;
mod shares;
mod sharpness;
mod sight;
mod standby;
mod stay;
mod stored;
mod story;
mod tally;
#[cfg(test)]
mod tests;
mod turns;
mod verdict;
mod viewer;
mod views;
mod voices;

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use panorelay_proto::units::Time;
use rayon::prelude::*;

use self::audience::{is_stored, tally};
use self::merge::Merge;
use self::setting::PreparedRun;
pub use self::shares::{JudgedShare, RunSummary, is_judged_by_its_driver};
use self::stored::{Index, load_run, load_viewer};
pub(crate) use self::verdict::VOID_LATENESS;
pub use self::views::{Comparison, verify};
use self::voices::Speakers;
use crate::history::{Part, Run, Store, ViewerLog};
use crate::population::Population;
use crate::report::Report;

/// Judges a run that has ended, and stores its history in `folder` if there is one.
///
/// The logs may come in any order, and from several machines.
pub fn judge(
    population: &Population,
    run: Run,
    logs: &[ViewerLog],
    folder: Option<&Path>,
) -> io::Result<Report> {
    judge_rest(population, run, logs, &[], folder)
}

/// Like [`judge`], where other drivers have judged `shares` of the viewers. Their logs need only have notes.
pub fn judge_rest(
    population: &Population,
    mut run: Run,
    logs: &[ViewerLog],
    shares: &[JudgedShare],
    folder: Option<&Path>,
) -> io::Result<Report> {
    run.count_in(population, logs);
    let store = folder.map(Store::create).transpose()?;
    let judged = BTreeSet::from_iter(shares.iter().flat_map(|share| &share.viewers));
    let rest = logs.iter().filter(|log| !judged.contains(&log.viewer()));
    let (mut stored, others): (Vec<_>, Vec<_>) =
        rest.clone().partition(|log| is_stored(population, log.viewer()));
    stored.sort_by_key(|log| log.viewer());
    let prepared = PreparedRun::new(&run);
    let speakers = Speakers::new(population, logs);
    let mut others =
        tally(&prepared, &others, false, |log| io::Result::Ok(speakers.unpack(population, log)))?;
    shares.iter().for_each(|share| others.merge(&share.tally));
    let mut all = tally(&prepared, &stored, true, |log| {
        let history = speakers.unpack(population, log);
        store.iter().try_for_each(|store| store.write(Part::Viewer(history.viewer), &history))?;
        io::Result::Ok(history)
    })?;
    all.merge(&others);
    let liveliest =
        stored.iter().find(|log| all.liveliest.0.is_some_and(|(_, v)| v == log.viewer()));
    let sample = liveliest.map(|log| story::sample(&prepared, &log.unpack(population)));
    let mut report = verdict::reach(&run, &all, sample);
    if let Some(store) = store {
        views::draw(&prepared, &all, &store)?;
        report.side_by_side = views::load(&prepared, &all, &store);
        let whole = rest.chain(shares.iter().flat_map(|share| &share.wronged));
        for log in whole.filter(|log| others.wronged.contains(&log.viewer())) {
            store.write(Part::Viewer(log.viewer()), &speakers.unpack(population, log))?;
        }
        let stored = stored.iter().map(|log| log.viewer()).collect();
        store_rest(&store, population, run, &Index { stored, others })?;
    }
    Ok(report)
}

/// Judges a stored history again, from its folder alone, to the same report.
pub fn check(folder: &Path) -> io::Result<Report> {
    let store = Store::open(folder);
    let (run, index) = (load_run(&store)?, store.read::<Index>(Part::Index)?);
    let prepared = PreparedRun::new(&run);
    let load = |&viewer: &usize| load_viewer(&store, &prepared, viewer);
    let mut all = tally(&prepared, &index.stored, true, load)?;
    all.merge(&index.others);
    let liveliest = all.liveliest.0.map(|(_, viewer)| load(&viewer)).transpose()?;
    let report =
        verdict::reach(&run, &all, liveliest.map(|history| story::sample(&prepared, &history)));
    Ok(Report { side_by_side: views::load(&prepared, &all, &store), ..report })
}

/// Describes frame by frame each late turn of a stored viewer, or its one turn nearest to a moment.
pub fn explain(folder: &Path, viewer: usize, near: Option<Time>) -> io::Result<String> {
    let store = Store::open(folder);
    let run = load_run(&store)?;
    let prepared = PreparedRun::new(&run);
    story::tell(&prepared, &load_viewer(&store, &prepared, viewer)?, near).map_err(io::Error::other)
}

fn store_rest(
    store: &Store,
    population: &Population,
    mut run: Run,
    index: &Index,
) -> io::Result<()> {
    let watched: BTreeSet<_> = index
        .stored
        .iter()
        .chain(&index.others.wronged)
        .map(|&viewer| population.viewers[viewer].call)
        .collect();
    run.cameras.par_iter_mut().try_for_each(|camera| {
        if !watched.contains(&camera.call) && !population.spec(camera.call).record.is_on() {
            camera.takes.clear();
        }
        store.write(Part::Camera(camera.call), camera)
    })?;
    run.scenario.store_footage(&store.footage()).map_err(io::Error::other)?;
    store.write(Part::Run, &run)?;
    store.write(Part::Index, index)
}
