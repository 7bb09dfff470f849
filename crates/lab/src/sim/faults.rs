//! Faults that a scenario file cannot describe, for random trials and tests to inject.

use panorelay_proto::units::{Rate, TimeDelta};

use crate::actor::CameraFault;
use crate::scenario::{FaultKind, Target};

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
    /// A relay fails in part. The judge is told that it was isolated.
    Ail {
        /// The relay.
        relay: Target,
        /// How.
        ailment: Ailment,
        /// For how long.
        span: TimeDelta,
    },
    /// Something happens to a relay that forwards a call to others, and is not one of its homes.
    /// Nothing does if there is none.
    Forwarder {
        /// The call.
        call: usize,
        /// Which of them, from 0 to 1. Each has a share of that range by how many relays are below it.
        pick: f64,
        /// Whether it happens to that relay's whole zone.
        whole_zone: bool,
        /// What happens.
        harm: Harm,
        /// For how long.
        span: TimeDelta,
    },
    /// Other work fills the relays' machines alike and for good, until their own takes this share of what
    /// is left to the busiest thread.
    Squeeze {
        /// The share, from 0 to 1.
        busy: f64,
    },
    /// Other work takes most of every relay's cores for a while. The judge is not told.
    Hog {
        /// The share of their former time that the relays' threads still get.
        share: f64,
        /// For how long.
        span: TimeDelta,
    },
    /// Somebody reads a call's recording while it is being made.
    Read {
        /// The call.
        call: usize,
        /// Whether the reader reaches the relay that was struck last and no other, whatever cuts that off.
        is_beside_fault: bool,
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
    /// A relay dies, and comes back with its disk as it was some time before. The judge is told that it
    /// was killed.
    RollBack {
        /// Its index.
        relay: usize,
        /// How long before.
        age: TimeDelta,
        /// How long it is down.
        span: TimeDelta,
    },
    /// Something happens to a camera that goes on running.
    Camera {
        /// Its call.
        call: usize,
        /// What happens.
        fault: CameraFault,
    },
    /// A camera dies, and later begins a new take.
    CameraRestart {
        /// Its call.
        call: usize,
        /// How much later.
        span: TimeDelta,
    },
}

/// Any way in which a relay fails.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Harm {
    /// As a scenario can ask for.
    Fault(FaultKind),
    /// As in [`InjectedFault::Partition`].
    Cut(Cut),
    /// As in [`InjectedFault::Ail`].
    Ail(Ailment),
}

/// A way in which a relay fails in part.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ailment {
    /// Packets to its recorder are lost.
    RecorderDeaf,
    /// Packets to and from its recorder are lost.
    RecorderCut,
    /// What each of its threads sends beyond this rate is lost.
    ThrottledOut(Rate),
    /// What each of its threads is sent beyond this rate is lost.
    ThrottledIn(Rate),
    /// What each of its threads is sent queues for a link of this rate.
    ShapedIn {
        /// The link's rate.
        rate: Rate,
        /// A packet that finds this much queue is lost.
        buffer: TimeDelta,
    },
    /// Half of what it sends is lost, at random.
    Lossy,
    /// Packets to and from some other relays are lost at random, as on a bad path between two zones.
    LossyWith {
        /// Those relays.
        relays: [u32; 2],
        /// The share that is lost each way.
        share: f64,
    },
    /// Of what it is sent, nine in ten large packets are lost and one in ten small ones, as behind a throttle that others fill.
    Starved,
    /// Of what it sends, only small packets arrive, as behind a tunnel with a wrong MTU.
    SmallOnly,
    /// Its network is down and up in turn.
    Flapping {
        /// For how long it is down.
        down: TimeDelta,
        /// For how long it is then up.
        up: TimeDelta,
    },
    /// Packets to and from the relays of other regions are lost.
    CutFromOtherRegions,
    /// Packets to and from the relays of other zones are lost.
    CutFromOtherZones,
    /// Its requests to the catalog's store are lost.
    CutFromCatalog,
    /// Its process runs only for so long in every 100 ms, as under a CPU quota.
    Slow(TimeDelta),
    /// Its disk refuses frames.
    DiskFull,
    /// Its disk answers nothing.
    DiskHung,
    /// Every read of a frame from its disk fails.
    ReadsFail,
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
