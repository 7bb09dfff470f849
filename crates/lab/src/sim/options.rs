//! How a scenario is to be simulated.

use panorelay_proto::units::{Time, TimeDelta};
use panorelay_relay::feed::Strategy;

use super::faults::{ArchiveFault, InjectedFault};
use crate::actor::Clock;
use crate::source::Structure;

/// The delay from one relay to another, and so how long relays can run without hearing from each
/// other. No link's round trip is shorter.
pub(super) const STEP: TimeDelta = TimeDelta::ms(2);

/// One thing done wrong on purpose, to show that the judge would notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sabotage {
    /// Viewers keep no second connection, and have only one address to dial. With more, most would find
    /// another relay within their playout delay.
    NoStandby,
    /// The first relay confirms frames without keeping them, so they have only one replica.
    OneHolder,
    /// Every relay takes its writes for synced, and never syncs.
    NoSync,
    /// The archive confirms uploads without keeping them.
    ArchiveLies,
    /// The catalog's store leaves takes out of listings until they have stood still for a while.
    StaleListings,
    /// A tile that is late stays on the screen, in place of the base.
    StaleTile,
}

/// The settings of a simulation that a scenario file does not give.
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
    /// Whether the last read waits until the catalog says that nothing is short of copies.
    pub awaits_repair: bool,
    /// What is broken on purpose.
    pub sabotage: Option<Sabotage>,
}

/// How a run's archive behaves.
#[derive(Clone, Debug, Default)]
pub struct ArchiveOptions {
    /// What is wrong with it, and when.
    pub faults: Vec<(std::ops::Range<Time>, ArchiveFault)>,
    // Catches a store that confirms without keeping; there is no figure for that. Off because it
    // leaves the relays' own copies unread. Half of the trials with an archive turn it on. See
    // journal/archive.md.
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
            awaits_repair: false,
            sabotage: None,
            strategy: Strategy::default(),
        }
    }
}
