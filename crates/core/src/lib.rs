//! Camera, relay and viewer as state machines: time and messages in, messages and deadlines out.
//!
//! Nothing here touches a socket, a clock or a disk, so the same code runs in a relay process and
//! in the simulator. `ARCHITECTURE.md` follows one unit through these modules.

pub mod cache;
pub mod machine;
pub mod quantity;
pub mod sphere;
pub mod take;
pub mod unit;
pub mod wire;
