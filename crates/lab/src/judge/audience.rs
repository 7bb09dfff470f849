//! Judges many viewers side by side, and picks those whose histories are stored.

use rayon::prelude::*;

use super::merge::Merge;
use super::setting::PreparedRun;
use super::tally::Tally;
use super::viewer;
use crate::history::ViewerHistory;
use crate::population::Population;

/// Of more viewers than this, only a sample is stored.
pub const STORE_ALL: usize = 5000;
/// A sample has about so many viewers, from so many calls: each needs its camera's units stored.
const SAMPLE_VIEWERS: usize = 500;
const SAMPLE_CALLS: usize = 32;

pub fn tally<T: Sync, E: Send>(
    prepared: &PreparedRun,
    viewers: &[T],
    stored: bool,
    history: impl Fn(&T) -> Result<ViewerHistory, E> + Sync,
) -> Result<Tally, E> {
    let empty = || Tally::new(prepared.run);
    let tallies = viewers.par_iter().try_fold(empty, |mut tally, viewer| {
        viewer::judge(prepared, &history(viewer)?, stored, &mut tally);
        Ok(tally)
    });
    tallies.try_reduce(empty, |mut tally, other| {
        tally.merge(&other);
        Ok(tally)
    })
}

pub fn is_stored(population: &Population, viewer: usize) -> bool {
    let candidates = population.calls[population.calls.len().min(SAMPLE_CALLS) - 1].viewers.end;
    population.viewers.len() <= STORE_ALL
        || viewer < candidates && viewer.is_multiple_of(candidates.div_ceil(SAMPLE_VIEWERS))
}
