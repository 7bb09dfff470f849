//! Keeps on disk what has arrived of a recorded stream until it is encoded, so that a crash loses no backlog.
//!
//! A log is a folder. `TIME.pieces` has the timed pieces from a keyframe on (`files`), and goes once takes have
//! all of them. `NUMBER.take` says which stretch of the stream a take has. The folder is removed
//! at the stream's end, so only a crash leaves one, with a `backlog` wherever no take has the stream.

mod backlog;
mod files;
mod writer;

pub use self::backlog::Backlog;
pub use self::writer::StreamLog;
