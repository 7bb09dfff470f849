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

#[derive(Debug, Default)]
pub(crate) struct Probe {
    /// The frames that were held when the disk was found dead.
    pub suspended: BTreeMap<Key, FrameSet>,
    /// Whether the disk has failed at anything since the last sample was chosen.
    pub is_wanted: bool,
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

    /// The reads of a sample that is spread evenly over the frames that are `held` or suspended.
    pub fn begin<'a>(
        &mut self,
        now: Time,
        held: impl Iterator<Item = (&'a Key, &'a FrameSet)>,
    ) -> Vec<DiskRequest> {
        let mut takes = Vec::from_iter(held);
        takes.extend(&self.suspended);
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
        self.rounds += 1;
        (self.is_wanted, self.next_at) = (false, now + params().retry_interval);
        self.waiting.iter().map(|(key, frame)| DiskRequest::Read(key.clone(), *frame)).collect()
    }

    /// Notes the disk's answer to any read. Returns whether the disk is dead, if that settles it.
    pub fn on_answer(&mut self, key: &Key, frame: Frame, has_failed: bool) -> Option<bool> {
        if self.waiting.is_empty() || !self.waiting.remove(&(key.clone(), frame)) {
            return None;
        }
        if !has_failed {
            self.waiting.clear();
        }
        self.waiting.is_empty().then_some(has_failed)
    }
}
