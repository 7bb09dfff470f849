//! Camera, relay and viewer as state machines: time and messages in, messages and deadlines out.
//!
//! Nothing here touches a socket, a clock or a disk, so the same code runs in a relay process and
//! in the simulator. `ARCHITECTURE.md` follows one unit through these modules.

pub mod access;
pub mod admission;
pub mod atlas;
pub mod cache;
pub mod call;
pub mod camera;
mod door;
mod extreme;
pub mod feed;
mod frames;
pub mod hop;
pub mod machine;
pub mod member;
pub mod outlet;
pub mod placement;
pub mod prefetch;
pub mod quantity;
pub mod recording;
pub mod relay;
#[cfg(test)]
mod sample;
pub mod screen;
pub mod spacing;
pub mod sphere;
pub mod take;
pub mod trunk;
pub mod unit;
pub mod viewer;
pub mod wire;
