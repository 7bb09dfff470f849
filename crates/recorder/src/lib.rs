//! Saved is saved: a frame counts once two relays have synced it and all that it needs.
//!
//! Three machines take part. The camera's `Uploader` keeps frames until both homes hold them. Each
//! relay's [`Recorder`] writes what its shards hand it, and copies to another relay whatever too
//! few hold. An [`AdminClient`] lists, reads and deletes. `docs/recording.md` tells the whole story.

mod disk;
mod intake;
mod operator;
mod reading;
mod recorder;
mod survey;

pub use disk::{DiskEvent, DiskRequest, MemoryDisk};
pub use operator::{AdminClient, AdminError, Finding, Request, Task};
pub use recorder::{Need, Recorder, RecorderStatus, Redundancy};
pub use survey::{Account, Copies, Survey};
