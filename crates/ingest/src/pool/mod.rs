//! Has a camera tiled by whichever ingest of a pool has room.
//!
//! The ingest that holds the camera's connection is its *front*. It keeps the stream's log, and its `route` lends
//! that to one tiler after another: itself, or one of its peers over a `link`, whose other end is the `tiler`. The
//! next one goes on where the last has stopped, when that has no room, drains or dies. Whatever a tiler has taken
//! and never saved is lent again as a `backlog`, which is only recorded. A `standby` is a next tiler that
//! is decoding already.

mod backlog;
mod link;
pub mod notices;
pub mod route;
pub mod standby;
pub mod tiler;
mod wire;
