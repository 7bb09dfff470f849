//! What cameras, recorders and their clients say about recordings.

mod frame;
mod intake;
mod levels;
mod manifest;
mod message;
mod owner;
mod receipt;
mod set;
mod stamps;

pub use frame::{FrameDigest, RecordedFrame, recorded_tracks};
pub use intake::{Intake, Unfinished};
pub use levels::{LevelRun, Levels, RecordMode};
pub use manifest::{Archived, Key, Manifest, Mirrored, Pair, Provenance};
pub use message::{
    ArchiveAnswer, ArchiveReport, RecorderHello, RecorderMessage, ReplicaStatus, Standing, Wanted,
};
pub use owner::{CameraId, Claim, Owner, Proof, Seniority, TakeSecret};
pub use receipt::Receipt;
pub use set::FrameSet;
pub use stamps::{Stamps, Testimony};

/// The most that a camera keeps of its recording, saved or not: about 70 s at 60 Mbit/s.
pub const MAX_KEPT_BYTES: usize = 512 << 20;
