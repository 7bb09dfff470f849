//! Follows the chains of a take's frames, to say which earlier frames each one needs.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::{LevelRun, RecordedFrame};
use crate::unit::{Frame, MAX_CHAIN_FRAMES, Unit};

/// For each unit of a take's newest frames, the oldest frame that holds part of its chain. None if the chain is
/// broken.
#[derive(Debug, Default)]
pub struct Roots(BTreeMap<Frame, Vec<Option<Frame>>>);

impl Roots {
    /// Takes in the next frame, which belongs to this run. Returns the oldest frame that holds part of its
    /// chains, unless one of those is broken.
    pub fn add(&mut self, whole: &RecordedFrame, run: LevelRun) -> Option<Frame> {
        let (frame, (_, own)) = (whole.frame, whole.split());
        let root = |(place, unit): (usize, &Arc<Unit>)| match unit.header.parent {
            None => Some(frame),
            // The frame itself carries that chain.
            Some(parent) if parent < run.start && !unit.header.track.is_essential() => Some(frame),
            Some(parent) => *self.0.get(&parent)?.get(place)?,
        };
        let roots: Vec<_> = own.iter().enumerate().map(root).collect();
        let oldest_root = roots.iter().copied().min().flatten();
        let oldest_parent = frame.saturating_sub(MAX_CHAIN_FRAMES);
        self.0.insert(frame, roots);
        self.0 = self.0.split_off(&oldest_parent);
        oldest_root
    }
}
