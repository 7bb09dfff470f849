//! The simulator: core's own machines on a modelled network, in virtual time.
//!
//! It uses every thread of the current `rayon` pool, and one seed gives one history however many
//! those are. `docs/simulator.md` says what is modelled and what is not.

mod archive;
mod client;
mod endpoint;
#[cfg(test)]
mod endpoint_tests;
mod host;
mod mailboxes;
mod packet;
mod program;
mod read_back;
mod recorder;
mod regions;
mod relay;
mod script;
mod stream;
mod world;

use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_relay::feed::Strategy;

pub use self::archive::{ArchiveAudit, ArchiveFault};
pub use self::relay::{Cut, Peers};
pub use self::script::InjectedFault;
use self::script::Script;
use self::world::World;
use crate::actor::Clock;
use crate::history::{Run, ViewerLog};
use crate::population::Population;
use crate::source::Structure;

/// The delay from one relay to another, and so how long relays can run without hearing from each
/// other. No link's round trip is shorter.
const STEP: TimeDelta = TimeDelta::ms(2);

/// One thing done wrong on purpose, to show that the judge would notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sabotage {
    /// Viewers keep no second connection.
    NoStandby,
    /// The first relay vouches for frames without keeping them, so they have only one holder.
    OneHolder,
    /// Every relay takes its writes for synced, and never syncs.
    NoSync,
    /// The archive confirms uploads without keeping them.
    ArchiveLies,
    /// A tile that is late stays on the screen, in place of the base.
    StaleTile,
}

/// What a scenario leaves open.
#[derive(Clone, Debug)]
pub struct Options {
    /// How relays choose tiles.
    pub strategy: Strategy,
    /// How every camera encodes.
    pub structure: Structure,
    /// The most that any clock gains or loses, in seconds a second.
    pub max_drift: f64,
    /// A relay that has failed leaves the member list after this long, as under etcd. Without
    /// it the list is static.
    pub lease: Option<TimeDelta>,
    /// What happens besides the scenario's events.
    pub injected_faults: Vec<(Time, InjectedFault)>,
    /// The archive that relays share, if they have one.
    pub archive: Option<ArchiveOptions>,
    /// What is broken on purpose.
    pub sabotage: Option<Sabotage>,
}

/// How a run's archive behaves.
#[derive(Clone, Debug, Default)]
pub struct ArchiveOptions {
    /// What is wrong with it, and when.
    pub faults: Vec<(std::ops::Range<Time>, ArchiveFault)>,
    /// Whether every running relay is wiped once the archive has caught up, so that recordings are
    /// read back from it alone. The judge is not told, so this excuses nothing.
    pub wipe_before_reading: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            structure: Structure::default(),
            max_drift: Clock::CRYSTAL_DRIFT,
            lease: None,
            injected_faults: Vec::new(),
            archive: None,
            sabotage: None,
            strategy: Strategy::default(),
        }
    }
}

/// What a run leaves for the judge.
pub struct History {
    /// The cameras and the faults.
    pub run: Run,
    /// Every viewer.
    pub viewers: Vec<ViewerLog>,
    /// What became of the archive.
    pub archive: ArchiveAudit,
    /// Each relay's mean egress after the warm-up, headers included.
    pub egress: Vec<Rate>,
}

/// The most threads that a run can keep busy. All meet every [`STEP`], and any more only spin.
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
        while world.now < end {
            script.play(&mut world);
            world.advance(script.deadline().min(end));
            progress(world.now);
        }
        world.advance(end);
        let cameras = world.read_back(&mut script);
        world.into_history(cameras)
    })
}
