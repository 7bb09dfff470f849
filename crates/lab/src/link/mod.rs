//! A link's true rate over time, and what it does to packets.
//!
//! The rate is known for the whole run, so a packet's fate is settled as it enters: a
//! [`Bottleneck`] works out when it leaves the queue, a [`LinkDirection`] when it arrives, and
//! neither stores it. A [`Shaper`] also holds packets until they arrive.

mod bottleneck;
mod curve;
mod direction;
mod profile;
#[cfg(test)]
mod tests;
mod wander;

pub use self::bottleneck::{Bottleneck, Dropped};
pub use self::curve::Curve;
pub use self::direction::{LinkDirection, Shaper};
pub use self::profile::{HEADER_BYTES, Link, MTU_BYTES, rtt_at};
pub use self::wander::{Wander, wander_at};
