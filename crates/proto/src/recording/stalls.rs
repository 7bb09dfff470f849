//! Where a take's camera was away. Frames are numbered without a gap, so their numbers alone do not date them.

use serde::{Deserialize, Serialize};

use crate::unit::Frame;

/// The frames at which a take goes on after a gap in its input. Of two lists, the greater is the newer.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stalls {
    /// How often the camera has changed the list. It learns a gap's length only as later frames come.
    revision: u32,
    delays_ms: Vec<(Frame, u64)>,
}

impl Stalls {
    /// The most that a manifest lists.
    pub const MAX: usize = 32;

    /// Whether the camera has never told of one.
    pub fn is_unset(&self) -> bool {
        self.revision == 0
    }

    /// It rises with each change.
    pub fn revision(&self) -> u32 {
        self.revision
    }

    /// The first frame after each stall, and how much later than their numbers say the frames from there on were
    /// filmed.
    pub fn delays_ms(&self) -> &[(Frame, u64)] {
        &self.delays_ms
    }

    /// How much later than its number says a frame was filmed.
    pub fn delay_ms(&self, frame: Frame) -> u64 {
        self.delays_ms.iter().rfind(|it| it.0 <= frame).map_or(0, |it| it.1)
    }

    /// Replaces the list, and says whether that has changed it. Of too many, the first ones and the last are kept.
    pub fn revise(&mut self, mut delays_ms: Vec<(Frame, u64)>) -> bool {
        if delays_ms.len() > Self::MAX {
            delays_ms.drain(Self::MAX - 1..delays_ms.len() - 1);
        }
        let has_changed = delays_ms != self.delays_ms;
        if has_changed {
            *self = Self { revision: self.revision.saturating_add(1), delays_ms };
        }
        has_changed
    }

    pub(super) fn is_valid(&self) -> bool {
        self.delays_ms.len() <= Self::MAX && self.delays_ms.is_sorted_by(|a, b| a.0 < b.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_revision_outranks_a_longer_list_and_the_newest_frames_keep_their_delay() {
        let mut stalls = Stalls::default();
        assert!(stalls.revise((1..=40).map(|nth| (10 * nth, u64::from(nth) * 1000)).collect()));
        assert!(stalls.is_valid());
        assert_eq!([9, 10, 19, 400].map(|frame| stalls.delay_ms(frame)), [0, 1000, 1000, 40_000]);
        let earlier = stalls.clone();
        assert!(stalls.revise(Vec::new()) && !stalls.revise(Vec::new()));
        assert!(stalls > earlier && !stalls.is_unset());
    }
}
