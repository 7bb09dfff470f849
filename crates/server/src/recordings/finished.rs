//! Which recordings `recording.finished` tells of, and when.

use panorelay_proto::unit::TakeId;
use panorelay_reader::{State, Visit};

use super::Recording;
use crate::events::{Awaited, FinishedRecording};

/// Those of a call's visits that have takes of these runs, once none of them grows any more or is out of reach.
pub(crate) fn finished(
    mut visits: Vec<Visit>,
    may_be_short: bool,
    is_spooled: impl Fn(TakeId) -> bool,
    runs: &Awaited,
) -> Option<Vec<FinishedRecording>> {
    let is_to_come = |&take: &TakeId| is_spooled(take) && !visits.iter().any(|it| it.has(take));
    if may_be_short || runs.takes.last().is_some_and(is_to_come) {
        return None;
    }
    visits.retain(|visit| match &runs.takes[..] {
        [] => visit.began_ms() <= runs.end && visit.end_ms() >= runs.start,
        takes => takes.iter().any(|&take| visit.has(take)),
    });
    let finished = |Recording { id, began_ms, end_ms, seconds, whole, visit, .. }| {
        let is_growing = matches!(visit.state(), State::Growing(_));
        (!is_growing && !visit.parts.iter().any(|it| it.is_out_of_reach))
            .then_some(FinishedRecording { id, began_ms, end_ms, seconds, whole })
    };
    visits.into_iter().filter_map(Recording::of).map(finished).collect()
}
