//! Finding out whether a whole disk has died, once any of its writes or reads has failed.
//!
//! To meet the fault in each frame would take days, and so would reading each again afterwards. So a
//! sample speaks for the disk: while none of it can be read, no frame there counts as a copy.

use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::recording::{FrameSet, Key};
use panorelay_proto::unit::Frame;
use panorelay_proto::units::Time;

use crate::disk::DiskRequest;
use crate::params::params;

/// About how many frames are in a sample.
const SAMPLE_FRAMES: usize = 8;

/// What came of reading a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reading {
    Sound,
    Damaged,
    Failed,
}

#[derive(Debug, Default)]
pub(crate) struct Probe {
    /// The frames that were held when the disk was found dead.
    pub suspended: BTreeMap<Key, FrameSet>,
    /// Whether the disk has failed at anything since the last sample was chosen.
    pub is_wanted: bool,
    /// Whether the last sample met errors, and no sound frame. New frames would be as unreadable.
    pub fails_reads: bool,
    has_met_error: bool,
    waiting: BTreeSet<(Key, Frame)>,
    next_at: Time,
    rounds: usize,
}

impl Probe {
    pub fn is_due(&self, now: Time) -> bool {
        (self.is_wanted || !self.suspended.is_empty())
            && self.waiting.is_empty()
            && now >= self.next_at
    }

    /// The reads of a sample that is spread evenly over the suspended frames, or else those that are `held`.
    pub fn begin<'a>(
        &mut self,
        now: Time,
        held: impl Iterator<Item = (&'a Key, &'a FrameSet)>,
    ) -> Vec<DiskRequest> {
        let takes = match self.suspended.is_empty() {
            true => Vec::from_iter(held),
            false => Vec::from_iter(&self.suspended),
        };
        let total: usize = takes.iter().map(|(_, frames)| frames.len()).sum();
        let stride = total.div_ceil(SAMPLE_FRAMES).max(1);
        let mut skip = self.rounds % stride;
        for (key, frames) in takes {
            for run in frames.runs() {
                while skip < run.len() {
                    self.waiting.insert((key.clone(), run.start + skip as Frame));
                    skip += stride;
                }
                skip -= run.len();
            }
        }
        (self.rounds, self.has_met_error) = (self.rounds + 1, false);
        (self.is_wanted, self.next_at) = (false, now + params().retry_interval);
        self.waiting.iter().map(|(key, frame)| DiskRequest::Read(key.clone(), *frame)).collect()
    }

    /// Ends a frame's suspension, since it has been found damaged or written anew.
    pub fn settle(&mut self, key: &Key, frame: Frame) {
        let Some(frames) = self.suspended.get_mut(key) else { return };
        frames.remove(frame);
        if frames.is_empty() {
            self.suspended.remove(key);
        }
    }

    /// Notes the disk's answer to any read. Returns whether the disk is dead, if that settles it.
    pub fn on_answer(&mut self, key: &Key, frame: Frame, reading: Reading) -> Option<bool> {
        if self.waiting.is_empty() || !self.waiting.remove(&(key.clone(), frame)) {
            return None;
        }
        let has_failed = reading != Reading::Sound;
        self.has_met_error |= reading == Reading::Failed;
        if !has_failed {
            self.waiting.clear();
        }
        if self.waiting.is_empty() {
            self.fails_reads = has_failed && self.has_met_error;
        }
        self.waiting.is_empty().then_some(has_failed)
    }
}
