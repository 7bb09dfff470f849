//! What a camera asks of its spool: the disk on which frames wait until two relays hold them.
//!
//! The camera never waits for an answer. A spool that is slow, full or missing only leaves frames in
//! memory for longer.
//!
//! `takes` has the rules by which requests become files. They reach the file system only through a `disk`, so
//! random trials run them on one that crashes.

mod disk;
mod filming;
mod memory;
mod memory_disk;
mod messages;
mod segment;
mod take_folder;
mod takes;

pub use self::disk::{Disk, DiskFile};
pub use self::filming::Filming;
pub use self::memory::MemorySpool;
pub use self::memory_disk::MemoryDisk;
pub use self::messages::{FrameInfo, SpoolEvent, SpoolRequest, SpooledTake, TakeState};
pub use self::takes::SpoolTakes;
