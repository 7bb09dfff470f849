//! Has a camera tiled by whichever ingest of a pool has room.
//!
//! The ingest that holds the camera's connection has a `route` for it, which offers the stream to one tiler
//! after another: itself, or one of its `peers` over a `link`. It keeps the stream's `tail`, so that the next
//! tiler can go on from a keyframe when one has no room, drains or dies.

pub mod link;
pub mod route;
mod tail;
