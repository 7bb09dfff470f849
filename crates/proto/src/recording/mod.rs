//! What cameras, recorders and their clients say about recordings.

mod ancestors;
mod archived;
mod camera;
mod frame;
mod intake;
mod key;
mod levels;
mod listing;
mod manifest;
mod message;
mod receipt;
mod roots;
mod set;
mod shown;
mod stalls;
mod stream;
mod visit;

pub use archived::{Archived, Mirrored};
pub use camera::{CameraId, TakeSecret};
pub use frame::{FrameDigest, RecordedFrame, recorded_tracks};
pub use intake::{Intake, Unfinished};
pub use key::Key;
pub use levels::{LevelRun, Levels, RecordMode};
pub use listing::{ArchiveReport, Found, Holding, ListRequest, ListSource, Listed, Uncertainty};
pub use manifest::{Manifest, Pair};
pub use message::{Deleted, Incarnation, RecorderHello, RecorderMessage, ReplicaStatus, Wanted};
pub use receipt::{DiskId, HeldTwice, Receipt};
pub use roots::Roots;
pub use set::FrameSet;
pub use shown::Shown;
pub use stalls::Stalls;
pub use stream::StreamId;
pub use visit::{Extent, Import, PendingInput, SpooledInput, VisitTag};

/// The most that a camera keeps of its recording, saved or not: about 70 s at 60 Mbit/s.
pub const MAX_KEPT_BYTES: usize = 512 << 20;
