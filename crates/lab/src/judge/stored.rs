//! Reads back a history that an earlier run has stored.

use std::io;

use panorelay_proto::units::Time;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::setting::PreparedRun;
use super::tally::Tally;
use crate::history::{CameraLog, Part, Run, Store, ViewerHistory};

/// Which viewers a history holds, and what was found of the others before they were forgotten.
#[derive(Serialize, Deserialize)]
pub(super) struct Index {
    pub stored: Vec<usize>,
    pub others: Tally,
}

pub(super) fn load_run(store: &Store) -> io::Result<Run> {
    let mut run: Run = store.read(Part::Run)?;
    run.scenario.check().map_err(io::Error::other)?;
    run.scenario.load_footage(Some(&store.footage())).map_err(io::Error::other)?;
    let calls = 0..run.scenario.calls.iter().map(|calls| calls.count).sum();
    let cameras = calls.into_par_iter().map(|call| store.read::<CameraLog>(Part::Camera(call)));
    run.cameras = cameras.collect::<io::Result<_>>()?;
    Ok(run)
}

pub(super) fn load_viewer(
    store: &Store,
    prepared: &PreparedRun,
    viewer: usize,
) -> io::Result<ViewerHistory> {
    let history: ViewerHistory = store.read(Part::Viewer(viewer))?;
    let is_whole = history.call < prepared.run.cameras.len()
        && history.cohort < prepared.settings.len()
        && [Time(0), history.join, history.leave, prepared.run.scenario.end()].is_sorted()
        && history.fov_deg.iter().all(|deg| (1.0..=179.0).contains(deg))
        && !history.gaze.is_empty()
        && !history.link.is_empty()
        && history.shown.is_sorted_by_key(|shown| shown.at);
    let broken = || io::Error::other(format!("the history of viewer {viewer} makes no sense"));
    is_whole.then_some(history).ok_or_else(broken)
}
