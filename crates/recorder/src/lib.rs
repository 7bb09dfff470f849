//! Saved is saved: a frame counts once two relays have synced it and all that it needs.
//!
//! Three machines take part. The camera's `Uploader` keeps frames until both homes hold them. Each
//! relay's [`Recorder`] writes what its shards hand it, and copies to another relay whatever too
//! few hold, and moves finished stretches to the archive. An [`AdminClient`] lists, reads and deletes.
//! `docs/dev/recorder.md` has the design.

mod admin;
mod age;
mod archive;
mod arrival;
mod coverage;
mod disk;
mod listing;
pub mod params;
mod reading;
mod recorder;
mod request;
mod rivals;

pub use admin::{AdminClient, AdminError};
pub use age::Age;
pub use archive::{
    ArchiveEvent, ArchiveMode, ArchiveRequest, ArchivedTakes, MemoryArchive, Survey, Upload,
};
pub use disk::{Continuity, DiskEvent, DiskRequest, KeptStamps, MemoryDisk, Unread};
pub use listing::{Account, Copies, Listing};
pub use reading::read_archive_alone;
pub use recorder::{EgressGates, Handover, Need, Recorder, RecorderStatus, Redundancy};
pub use request::{Finding, Request, Task};
pub use rivals::Claimant;
