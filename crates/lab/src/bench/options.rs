//! How the load driver is to run a scenario.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::SystemTime;

use panorelay_node::tls::Trust;
use panorelay_relay::feed::Strategy;

use super::distributed::Role;
use crate::population::Population;
use crate::source::Structure;

/// With this many viewers for each call, reports are nearly all that the relays receive.
const CROWD_VIEWERS: usize = 1000;

/// The load driver's settings.
pub struct Options {
    /// The cluster to run against.
    pub relays: Relays,
    /// How cameras encode.
    pub structure: Structure,
    /// The driver's threads; by default, as many as it needs of the cores that shards leave.
    pub threads: Option<usize>,
    /// A shell command that plays one viewer, in place of the driver's own viewers.
    pub viewer_command: Option<String>,
    /// Whether other drivers take part.
    pub role: Role,
    /// When to start, so that whoever injects an external cluster's faults knows when they are due.
    pub start: Option<SystemTime>,
}

/// The cluster under test.
pub enum Relays {
    /// The scenario's cluster, started on this machine, with the scenario's faults injected.
    Local {
        /// The `panorelay` binary.
        program: PathBuf,
        /// An empty folder for the relays' disks and logs.
        folder: PathBuf,
        /// How the relays choose tiles.
        strategy: Strategy,
    },
    /// An external cluster. Its operator must inject the scenario's faults, at the scenario's
    /// times.
    Running {
        /// The address of one or more relays.
        entries: Vec<SocketAddr>,
        /// Which certificates to trust.
        trust: Trust,
        /// What gives the right to publish and watch every call.
        token: String,
        /// The HTTP address of every relay, to ask how long packets waited and what it synced when.
        witnesses: Vec<SocketAddr>,
    },
}

impl Relays {
    /// Whether the driver sends with segmentation offload, and the relays do without receive offload.
    /// That saves the driver much in a crowd, and costs the relays a little on their trunks.
    pub(super) fn take_joined_packets(&self, population: &Population) -> bool {
        matches!(self, Self::Local { .. })
            && population.viewers.len() >= CROWD_VIEWERS * population.calls.len()
    }
}
