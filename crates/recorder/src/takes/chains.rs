//! Finds the frames of a camera that cannot be decoded, because it has left out one that they need.

use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::recording::{FrameSet, HeldTwice, RecordedFrame};
use panorelay_proto::unit::{Frame, MAX_CHAIN_FRAMES, Track};

/// The most frames that are remembered for one camera. The oldest go first.
const MAX_FRAMES: usize = 2 * MAX_CHAIN_FRAMES as usize;
/// The most frames that are read at once for one camera.
const MAX_READS: usize = 64;

/// The parents of the frames that lie closely behind a gap. Any other frame passes as sound.
#[derive(Debug, Default)]
pub(crate) struct Chains {
    parents: BTreeMap<Frame, Vec<(Frame, Track)>>,
    /// The frames that were written before the camera connected, and have not been read since.
    unseen: FrameSet,
    /// Those of them that the disk has been asked for.
    reading: FrameSet,
    /// The camera's last commit, if it waits for those.
    pub commit: Option<Vec<HeldTwice>>,
}

impl Chains {
    pub fn new(unseen: FrameSet) -> Self {
        Self { unseen, ..Self::default() }
    }

    /// Those of some frames whose parents only the disk knows.
    pub fn unseen_of(&self, frames: &FrameSet) -> FrameSet {
        self.unseen.common(frames)
    }

    /// The next of the `wanted` frames to read. One whose read has failed is no longer `held`.
    pub fn next_reads(&mut self, wanted: &FrameSet, held: &FrameSet) -> FrameSet {
        self.reading = self.reading.common(held);
        let room = MAX_READS - self.reading.len();
        let next = wanted.without(&self.reading).iter().take(room).collect();
        self.reading.add(&next);
        next
    }

    /// Notes a frame that the disk has read. After the last, it returns the commit that has waited.
    pub fn on_read(&mut self, whole: &RecordedFrame) -> Option<Vec<HeldTwice>> {
        if self.reading.contains(whole.frame) {
            self.add(whole);
        }
        self.commit.take_if(|_| self.reading.is_empty())
    }

    /// Notes a frame that is being written.
    pub fn add(&mut self, whole: &RecordedFrame) {
        let carried = BTreeSet::from_iter(
            whole.split().0.iter().map(|it| (it.header.frame, it.header.track)),
        );
        let parents =
            whole.units.iter().filter_map(|it| Some((it.header.parent?, it.header.track)));
        self.unseen.remove(whole.frame);
        self.reading.remove(whole.frame);
        self.parents.insert(whole.frame, parents.filter(|it| !carried.contains(it)).collect());
        if self.parents.len() > MAX_FRAMES {
            self.parents.pop_first();
        }
    }

    pub fn is_empty(&self) -> bool {
        self.parents.is_empty() && self.unseen.is_empty()
    }

    /// The frames `from` this one on with a chain that leads to one which is not `present`.
    pub fn broken(&self, from: Frame, present: &FrameSet) -> FrameSet {
        let mut broken = BTreeSet::new();
        for (&frame, parents) in self.parents.range(from..) {
            for &(parent, track) in parents {
                if !present.contains(parent) || broken.contains(&(parent, track)) {
                    broken.insert((frame, track));
                }
            }
        }
        broken.into_iter().map(|(frame, _)| frame).collect()
    }

    /// Keeps only the frames that are still close behind a gap.
    pub fn retain(&mut self, follows_gap: impl Fn(Frame) -> bool) {
        self.parents.retain(|&frame, _| follows_gap(frame));
    }
}
