//! Finds the frames of a camera that cannot be decoded, because it has left out one that they need.

use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::recording::{FrameSet, RecordedFrame};
use panorelay_proto::unit::{Frame, MAX_CHAIN_FRAMES, Track};

/// The most frames that are remembered for one camera. The oldest go first.
const MAX_FRAMES: usize = 2 * MAX_CHAIN_FRAMES as usize;

/// The parents of the frames that lie closely behind a gap. Any other frame passes as sound.
#[derive(Debug, Default)]
pub(crate) struct Chains(BTreeMap<Frame, Vec<(Frame, Track)>>);

impl Chains {
    /// Notes a frame that is being written.
    pub fn add(&mut self, whole: &RecordedFrame) {
        let carried = BTreeSet::from_iter(
            whole.split().0.iter().map(|it| (it.header.frame, it.header.track)),
        );
        let parents =
            whole.units.iter().filter_map(|it| Some((it.header.parent?, it.header.track)));
        self.0.insert(whole.frame, parents.filter(|it| !carried.contains(it)).collect());
        if self.0.len() > MAX_FRAMES {
            self.0.pop_first();
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The frames `from` this one on with a chain that leads to one which is not `present`.
    pub fn broken(&self, from: Frame, present: &FrameSet) -> FrameSet {
        let mut broken = BTreeSet::new();
        for (&frame, parents) in self.0.range(from..) {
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
        self.0.retain(|&frame, _| follows_gap(frame));
    }
}
