//! What the ingests of a pool know of each other.

use std::net::SocketAddr;

use panorelay_proto::call::CallName;
use serde::{Deserialize, Serialize};

/// An ingest, as the others of its pool see it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Peer {
    /// Its HTTP server.
    pub address: SocketAddr,
    /// The hash of that server's certificate.
    pub pin: String,
    /// The cores that it has for new calls.
    pub free_cores: f64,
    /// The calls whose cameras it would take back.
    pub calls: Vec<CallName>,
}

impl Peer {
    /// Whether it is worth offering a call's stream to.
    pub(crate) fn may_take(&self, call: &CallName) -> bool {
        self.free_cores > 0.0 || self.calls.contains(call)
    }
}
