//! Faults that a scenario file cannot describe, for random trials and tests to inject.

use panorelay_proto::units::TimeDelta;

use crate::scenario::Target;

/// A fault that a scenario file cannot ask for.
#[derive(Clone, Debug, PartialEq)]
pub enum InjectedFault {
    /// Some of a relay's packets are lost. The judge is told that it was isolated.
    Partition {
        /// The relay.
        relay: Target,
        /// Which packets.
        cut: Cut,
        /// For how long; for good if none.
        span: Option<TimeDelta>,
    },
    /// A relay that was not there before starts, and joins the member list.
    Arrive {
        /// Its index.
        relay: usize,
    },
    /// A relay's disk fills up, or has room again.
    Disk {
        /// Its index.
        relay: usize,
        /// Whether it refuses frames from now on.
        full: bool,
    },
    /// A camera dies, and later begins a new take.
    CameraRestart {
        /// Its call.
        call: usize,
        /// How much later.
        span: TimeDelta,
    },
}

/// What is wrong with the archive for a while.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ArchiveFault {
    /// The archive refuses every request.
    Down,
    /// The archive does nothing until the fault is over.
    Stalled,
    /// The archive does each request at once, and answers late.
    AnswersLate,
    /// The archive answers each request with an error, and does it some seconds later all the same.
    ActsLate,
}

/// Whom a relay cannot reach, or cannot hear.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Peers {
    /// The other relays.
    pub relays: bool,
    /// Cameras and viewers.
    pub clients: bool,
}

impl Peers {
    /// Everyone.
    pub const ALL: Self = Self { relays: true, clients: true };
}

/// Which of a relay's packets are lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cut {
    /// Packets from these peers are lost.
    pub inbound: Peers,
    /// Packets to these peers are lost.
    pub outbound: Peers,
}
