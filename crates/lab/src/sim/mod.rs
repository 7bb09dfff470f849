//! The simulator: the product's own state machines on a modelled network, in virtual time.
//!
//! It uses every thread of the current `rayon` pool, and one seed gives one history however many
//! those are. `docs/dev/testing.md` says what is modelled and what is not.

mod ailing;
mod archive;
mod client;
mod core;
mod endpoint;
#[cfg(test)]
mod endpoint_tests;
mod faults;
mod host;
mod mailboxes;
mod options;
mod packet;
mod program;
mod read_back;
mod reader;
mod recorder;
mod regions;
mod relay;
mod script;
mod store;
mod stream;
mod tcp;
mod thread;
mod world;

use panorelay_proto::units::Time;

pub use self::archive::ArchiveAudit;
pub use self::faults::{Ailment, ArchiveFault, Cut, Harm, InjectedFault, Peers};
pub use self::options::{ArchiveOptions, Options, Sabotage};
pub use self::reader::EarlyRead;
use self::script::Script;
pub use self::world::History;
use self::world::World;
use crate::population::Population;

/// The most threads that a run can keep busy. All synchronise at every step, and any more only
/// spin.
pub fn useful_threads(population: &Population) -> usize {
    /// A step of so many viewers is worth a thread's waking. A camera costs about ten viewers.
    const VIEWERS_PER_THREAD: usize = 100;
    let viewers: usize = population.calls.iter().map(|call| call.slots + 10).sum();
    viewers.div_ceil(VIEWERS_PER_THREAD)
}

/// Runs a scenario, and tells `progress` how far it has come.
pub fn run(
    population: &Population,
    options: &Options,
    mut progress: impl FnMut(Time) + Send,
) -> History {
    // From inside the pool, handing out work wakes nobody who has nothing to do.
    rayon::scope(|_| {
        let mut world = World::new(population, options);
        let mut script = Script::new(&mut world);
        let end = population.scenario.end();
        let mut warm_cpu_s = 0.0;
        while world.now < end {
            if world.now <= population.scenario.warm() {
                warm_cpu_s = cpu_s(&world);
            }
            script.play(&mut world);
            world.advance(script.deadline().min(end));
            progress(world.now);
        }
        world.advance(end);
        let relay_cpu_s = cpu_s(&world) - warm_cpu_s;
        let cameras = world.read_back(&mut script);
        let mut history = world.into_history(cameras);
        history.run.cost.relay_cpu_s = relay_cpu_s;
        history
    })
}

/// The time that the relays' work has taken so far, if that is modelled.
fn cpu_s(world: &World<'_>) -> f64 {
    world.relays.iter().flat_map(|relay| relay.cpu_times()).map(|time| time.as_secs()).sum()
}
