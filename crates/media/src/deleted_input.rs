//! Which of a source's pictures had surely arrived when their recording was deleted.
//!
//! A camera may hear of a deletion much later. But the catalog confirms no frame after one, so all that had
//! arrived when a saved frame was encoded is older.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use panorelay_proto::unit::Frame;

use crate::lineage::Name;

/// Up to this much is always on its way through a decoder. Viewers would freeze if that were left out.
const USUAL_DELAY_S: f64 = 1.0;
/// The most unsaved frames whose backlogs are remembered.
const MAX_UNSAVED: usize = 4096;

/// Where a picture is in its stream, and up to where that had arrived for its take.
#[derive(Clone, Copy)]
pub(crate) struct Position {
    pub stream: Name,
    pub time_s: f64,
    /// Infinite once the take has been overtaken, since nothing that arrives later is for it.
    pub arrived_s: f64,
}

/// Follows one take's source.
#[derive(Default)]
pub(crate) struct DeletedInput {
    /// One more than the take's newest saved frame.
    pub saved_end: Arc<AtomicU32>,
    erased_before: Frame,
    /// The frames that had a backlog behind them: the unsaved ones, the newest saved, and that at the last deletion.
    unsaved: VecDeque<(Frame, Position)>,
    saved: Option<Position>,
    deleted: Option<Position>,
}

impl DeletedInput {
    /// Whether a deletion covers the picture that would be this frame. To be asked of each.
    pub fn covers(&mut self, frame: Frame, picture: Position, erased_before: Frame) -> bool {
        let saved_end = self.saved_end.load(Ordering::Relaxed);
        while let Some((_, position)) = self.unsaved.pop_front_if(|(frame, _)| *frame < saved_end) {
            self.saved = Some(position);
        }
        if std::mem::replace(&mut self.erased_before, erased_before) < erased_before {
            self.deleted = self.saved;
        }
        let is_covered = self.deleted.is_some_and(|it| {
            it.arrived_s.is_infinite()
                || it.stream == picture.stream && picture.time_s < it.arrived_s
        });
        let has_backlog = picture.arrived_s - picture.time_s > USUAL_DELAY_S;
        if !is_covered && has_backlog && self.unsaved.len() < MAX_UNSAVED {
            self.unsaved.push_back((frame, picture));
        }
        is_covered
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_that_may_have_arrived_after_a_deletion_is_kept() {
        for (saved_end, is_covered) in [(1, false), (2, true)] {
            let mut input = DeletedInput::default();
            let at = |time_s, arrived_s| Position { stream: Name::default(), time_s, arrived_s };
            assert!(!input.covers(0, at(0.0, 0.1), 0) && !input.covers(1, at(0.1, 30.0), 0));
            input.saved_end.store(saved_end, Ordering::Relaxed);
            assert_eq!(input.covers(2, at(0.2, 40.0), 2), is_covered);
            assert!(!input.covers(3, at(30.1, 40.0), 2));
        }
    }
}
