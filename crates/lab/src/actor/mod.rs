//! The cast at work: core's cameras and viewers, with the heads, sources and logs around them.
//!
//! The simulator and the load driver run these same [`Machine`](panorelay_core::machine::Machine)s.
//! They are given the run's true time, and show the machine inside a [`Clock`] of its own.

mod camera;
mod clock;
mod viewer;

use std::net::SocketAddr;

use fastrand::Rng;
use panorelay_core::call::CallName;
use panorelay_core::member::Member;

pub use self::camera::CameraActor;
pub use self::clock::Clock;
pub use self::viewer::ViewerActor;

/// How many relays' addresses a party is given, as a name with several records would.
const ENTRIES: usize = 3;

/// The name of a call of the cast.
pub fn call_name(call: usize) -> CallName {
    format!("call-{call}").parse().expect("letters, digits and a dash are a name")
}

/// A few relays to enter by, whether alive or not.
pub fn entries(members: &[Member], rng: &mut Rng) -> Vec<SocketAddr> {
    let mut chosen = rng.choose_multiple(members, ENTRIES);
    rng.shuffle(&mut chosen);
    chosen.iter().map(|member| member.place(usize::from(rng.u16(..))).address).collect()
}
