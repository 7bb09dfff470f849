//! Saved is saved: a frame counts once two relays have synced it and all that it needs.
//!
//! Three machines take part. The camera's [`Saver`] keeps frames until both homes hold them. Each
//! relay's [`Recorder`] writes what its shards hand it, and copies to another relay whatever too
//! few hold. An [`Operator`] lists, reads and deletes. `docs/recording.md` tells the whole story.

mod disk;
mod intake;
mod manifest;
mod note;
mod operator;
mod reading;
mod recorder;
mod saver;
mod set;
mod survey;

pub use disk::{DiskEvent, DiskRequest, MemoryDisk};
pub use intake::{RecordedFrame, Unfinished, is_recorded};
pub use manifest::{Key, Manifest, Pair};
pub use note::{Greeting, Holding, Note, Wanted};
pub use operator::{Finding, Operator, OperatorError, Request, Task};
pub use recorder::{Need, Recorder, RecorderStatus, Redundancy};
pub use saver::{MAX_KEPT_BYTES, MAX_UNSAVED, Saver};
pub use set::FrameSet;
pub use survey::{Account, Copies, Survey};
