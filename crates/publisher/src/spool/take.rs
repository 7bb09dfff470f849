//! What the spool notes of a take besides its frames.

use std::net::SocketAddr;

use panorelay_client::camera::TakeState;
use panorelay_node::socket::entries::Entries;
use serde::{Deserialize, Serialize};

/// Whom a take was being sent to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Destination {
    relays: Vec<SocketAddr>,
    /// The names that had those addresses, and may have others by now.
    #[serde(default)]
    names: Vec<String>,
    /// None for a cluster without keys.
    token_hash: Option<String>,
}

impl Destination {
    /// That of a publisher with these relays and this token, which may be empty.
    pub fn new(relays: &Entries, token: &str) -> Self {
        let token_hash = (!token.is_empty()).then(|| blake3::hash(token.as_bytes()).to_string());
        Self { relays: relays.addresses(), names: relays.names(), token_hash }
    }

    /// Whether the two have a relay or their token in common.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.relays.iter().any(|relay| other.relays.contains(relay))
            || self.names.iter().any(|name| other.names.contains(name))
            || self.token_hash.is_some() && self.token_hash == other.token_hash
    }
}

/// What `take.json` holds.
#[derive(Serialize, Deserialize)]
#[serde(tag = "format")]
pub(super) enum StateFile {
    #[serde(rename = "panorelay spool 1")]
    First { destination: Destination, state: Box<TakeState> },
}
