//! What relays tell each other of a take's place in the archive.

use serde::{Deserialize, Serialize};

use super::FrameSet;
use crate::unit::Frame;

/// What the archive is said to hold of a take. A relay drops no frame on the strength of this alone:
/// it looks into its own archive first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Archived {
    /// The frames that are in the archive.
    pub frames: FrameSet,
    /// The end of the take, if the archive has a closed manifest of it.
    pub ended: Option<Frame>,
    /// The latest end of the take that a manifest in the archive goes beyond.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reopened: Option<Frame>,
    /// Whether a manifest in the archive says that the camera has confirmed a presumed end.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_end_confirmed: bool,
    /// The frames of which a relay has found that its own copy is not the archive's.
    #[serde(default, skip_serializing_if = "FrameSet::is_empty")]
    pub differing: FrameSet,
    /// Whether the archive has the take's tombstone, and no frames.
    pub erased: bool,
    /// In the outcome of an erasure: whether the bucket can still restore frames. It is not stored.
    #[serde(skip)]
    pub is_restorable: bool,
    /// What has been done in an archive that relays do not rely on. The other fields say nothing of that.
    #[serde(default, skip_serializing_if = "Mirrored::is_never")]
    pub mirror: Mirrored,
}

/// Whether a take has been copied to an archive that relays do not rely on. It only moves on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mirrored {
    /// No frame of it has.
    #[default]
    Never,
    /// Some frames have.
    Copied,
    /// They have since been erased there.
    Erased,
}

impl Mirrored {
    fn is_never(&self) -> bool {
        *self == Self::Never
    }
}

impl Archived {
    /// What is wrong with a bucket that [can restore](Self::is_restorable) erased frames, and the way out.
    pub const RESTORABLE: &str = "the bucket keeps soft-deleted objects or old versions, from which deleted \
        recordings can be restored until they lapse: turn its soft deletion off, and give it a lifecycle \
        rule that expires old versions";

    /// The state of a take that has been deleted from the archive.
    pub fn erased() -> Self {
        Self { erased: true, ..Self::default() }
    }

    /// Whether nothing of the take is known to be in the archive.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Whether frames went to an archive, and are not known to have been erased there.
    pub fn may_have_frames(&self) -> bool {
        !self.erased && (!self.frames.is_empty() || self.mirror == Mirrored::Copied)
    }

    /// Merges another relay's knowledge into this.
    pub fn merge(&mut self, other: &Self) {
        let mut frames = self.frames.clone();
        frames.add(&other.frames);
        if frames.run_count() <= FrameSet::MAX_RUNS {
            self.frames = frames;
        }
        self.differing.add(&other.differing);
        self.differing = std::mem::take(&mut self.differing).within_limit();
        self.ended = self.ended.max(other.ended);
        self.reopened = self.reopened.max(other.reopened);
        self.is_end_confirmed |= other.is_end_confirmed;
        self.erased |= other.erased;
        self.mirror = self.mirror.max(other.mirror);
    }
}
