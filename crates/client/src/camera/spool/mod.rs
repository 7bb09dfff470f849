//! What a camera asks of its spool: the disk on which frames wait until two relays hold them.
//!
//! The camera never waits for an answer. A spool that is slow, full or missing only leaves frames in
//! memory for longer.

mod memory;
mod messages;

pub use self::memory::MemorySpool;
pub use self::messages::{FrameInfo, SpoolEvent, SpoolRequest, SpooledTake, TakeState};
