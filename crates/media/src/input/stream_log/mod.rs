//! Keeps on disk what has arrived of a recorded stream until its frames would outlast the process.
//!
//! A log is a folder (`files`). `TIME.pieces` has the stream from a keyframe on, and goes once takes have
//! kept all of it. `NUMBER.take` says which stretch of the stream a take has, and `voices` has those that no
//! kept frame carries. The folder is removed once takes have kept the stream. A crash or a failure leaves a
//! `backlog` wherever no take has kept the stream. Only the `writer` and the `syncer` touch the disk.

mod backlog;
mod files;
mod log;
mod syncer;
mod writer;

pub use self::backlog::Backlog;
pub use self::files::LogSetup;
pub use self::log::{Claim, StreamLog};
pub use self::writer::LogFolder;
