//! The one log of a stream: its timed pieces, from their arrival until nobody needs them.
//!
//! Whoever accepts a stream takes it apart and times it once (`intake`). Each reader has a `cursor`: a decoder,
//! or the link to another tiler, which is lent a `share` and keeps that in a log of its own. The rules are in
//! `state`, which does no I/O. Its `segments` hold the pieces, and its `coverage` says which times still have to
//! be recorded.
//!
//! New pieces are read from memory, so no live reader waits for a disk. A recorded stream's log is also a folder
//! (`files`), which only the `writer` and the `syncer` change. `TIME.pieces` has a segment, `NUMBER.take` says which
//! stretch of the stream a take has, `settled.json` which times are none of this log's concern, and `voices` has
//! those that no kept frame carries. The folder is removed once takes have kept the stream. A crash or a failure
//! leaves a `backlog` wherever none has. Segments that fit neither the memory nor the folder go to `scratch` files.
//! Until its first take, the log of a pipe has that pipe's `opening` too. A lender also keeps its tilers' unsaved `talk`.

mod backlog;
mod bitrate;
mod claim;
mod coverage;
mod cursor;
mod files;
mod held;
mod holes;
mod intake;
mod loan;
mod log;
mod opening;
mod position;
mod scratch;
mod segments;
mod share;
mod state;
mod syncer;
mod talk;
#[cfg(test)]
mod trials;
mod writer;

pub use self::backlog::Backlog;
pub use self::claim::{Claim, Unconfirmed, UnsavedVoice};
pub use self::cursor::{Cursor, Tap};
pub use self::files::LogSetup;
pub use self::intake::Waiting;
pub use self::loan::Loan;
pub use self::log::{LogMarker, LogWatch, StreamLog};
pub use self::opening::Opening;
pub use self::share::{Receipt, Share};
pub use self::writer::LogFolder;
