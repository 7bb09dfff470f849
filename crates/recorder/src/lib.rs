//! Saved is saved: a frame counts once two disks have synced it and all that it needs, and the
//! catalog says so.
//!
//! Each relay has one [`Recorder`]. Frames come from its shards or from `inbound` connections into
//! its `takes`, and from there to its disk. `replication` gives them further copies on its `peers`,
//! by way of the `outbox`, and `archiving` moves them to the archive. None of that waits for the
//! catalog, which only confirms frames to their camera, and tells readers what there is.
//! `docs/dev/recorder.md` has the design.

mod archive;
mod archiving;
mod arrival;
mod catalog_link;
mod disk;
mod inbound;
mod members;
mod memory_archive;
mod outbox;
pub mod params;
mod peers;
mod recorder;
mod replication;
mod status;
mod takes;

pub use archive::{ArchiveEvent, ArchiveMode, ArchiveRequest, ArchivedTakes, Survey, Upload};
pub use archiving::stretch_frames;
pub use arrival::Arrival;
pub use disk::{DiskEvent, DiskRequest, MemoryDisk, Unread};
pub use inbound::READ_WINDOW;
pub use members::Redundancy;
pub use memory_archive::MemoryArchive;
pub use outbox::EgressGates;
pub use recorder::Recorder;
pub use replication::Need;
pub use status::{Handover, RecorderStatus};
