//! One track's units that a frame may have to carry after a change of level.

use std::ops::Range;
use std::sync::Arc;

use crate::unit::{Frame, Header, Unit};

/// The most units of one track, which bounds the cost of inserting an old one.
const MAX_UNITS: usize = 1 << 13;

/// A unit, with a copy of what pruning needs. The unit itself has left the CPU's cache by then.
#[derive(Clone, Debug)]
struct Ancestor {
    frame: Frame,
    size: u32,
    is_entry: bool,
    unit: Arc<Unit>,
}

/// Units by ascending frame.
#[derive(Clone, Debug, Default)]
pub(super) struct Ancestors(Vec<Ancestor>);

impl Ancestors {
    /// Keeps a unit. False if it has one of that frame already, or is full.
    pub fn insert(&mut self, unit: &Arc<Unit>) -> bool {
        let Header { frame, size, parent, .. } = unit.header;
        let Err(place) = self.find(frame) else { return false };
        if self.0.len() >= MAX_UNITS {
            return false;
        }
        let is_entry = parent.is_none() || unit.header.is_refresh();
        self.0.insert(place, Ancestor { frame, size, is_entry, unit: unit.clone() });
        true
    }

    pub fn get(&self, frame: Frame) -> Option<&Arc<Unit>> {
        Some(&self.0[self.find(frame).ok()?].unit)
    }

    /// The last keyframe or refresh frame among some frames.
    pub fn last_entry(&self, frames: Range<Frame>) -> Option<Header> {
        self.0.iter().rfind(|it| it.is_entry && frames.contains(&it.frame)).map(|it| it.unit.header)
    }

    pub fn retain(&mut self, is_needed: impl Fn(&Frame) -> bool) {
        self.0.retain(|it| is_needed(&it.frame));
    }

    pub fn sizes(&self) -> impl Iterator<Item = u32> {
        self.0.iter().map(|it| it.size)
    }

    fn find(&self, frame: Frame) -> Result<usize, usize> {
        match self.0.last() {
            Some(last) if last.frame < frame => Err(self.0.len()),
            _ => self.0.binary_search_by_key(&frame, |it| it.frame),
        }
    }
}
