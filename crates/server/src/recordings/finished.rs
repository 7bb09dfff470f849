//! A recording as `recording.finished` needs to know it.

use panorelay_reader::{State, Visit};

use super::Recording;
use crate::events::{FinishedRecording, Listed};

/// None if all of it has been deleted. `has_spool` is whether any spool has input of its call.
pub(crate) fn listed(visit: Visit, has_spool: bool) -> Option<Listed> {
    let Recording { id, takes, began_ms, end_ms, seconds, whole, visit, .. } =
        Recording::of(visit)?;
    let is_growing = matches!(visit.state(), State::Growing(_));
    Some(Listed {
        recording: FinishedRecording { id, began_ms, end_ms, seconds, whole },
        takes,
        is_finished: !is_growing && !visit.parts.iter().any(|it| it.is_out_of_reach),
        is_spooled: has_spool && !whole,
    })
}
