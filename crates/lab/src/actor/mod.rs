//! A scenario's cameras and viewers: the product's own clients, with modelled heads and sources,
//! and logs.
//!
//! The simulator and the load driver run these same
//! [`Machine`](panorelay_proto::machine::Machine)s. They are given the run's true time, and pass
//! the client inside the time of its own [`Clock`].

mod camera;
mod clock;
mod participant;
mod source;
mod viewer;

use std::collections::BTreeMap;
use std::net::SocketAddr;

use fastrand::Rng;
use panorelay_proto::call::CallName;
use panorelay_proto::member::Member;
use panorelay_reader::{Request, Task};

pub use self::camera::{CameraActor, CameraFault};
pub use self::clock::Clock;
pub use self::source::CameraSource;
pub use self::viewer::ViewerActor;
use crate::population::Population;

/// How many relays' addresses a client is given, as by a DNS name with several records. Some may be
/// dead, but no random trial has so many relays that all of these could be.
const ENTRIES: usize = 6;

/// The name of the call with this number.
pub fn call_name(call: usize) -> CallName {
    format!("call-{call}").parse().expect("letters, digits and a dash are a name")
}

/// Undoes [`call_name`].
pub fn calls_by_name(population: &Population) -> BTreeMap<CallName, usize> {
    (0..population.calls.len()).map(|call| (call_name(call), call)).collect()
}

/// How a call's recording is read back after a run.
pub fn read_request(call: usize, members: &[Member], token: String) -> Request {
    let entries = entries(members, &mut Rng::with_seed(call as u64));
    Request::new(entries, token, Some(call_name(call)), Task::Fetch)
}

/// A few relays' addresses for a client to dial first, whether they are alive or not.
pub fn entries(members: &[Member], rng: &mut Rng) -> Vec<SocketAddr> {
    let mut chosen = rng.choose_multiple(members, ENTRIES);
    rng.shuffle(&mut chosen);
    chosen.iter().map(|member| member.endpoint(usize::from(rng.u16(..))).address).collect()
}
