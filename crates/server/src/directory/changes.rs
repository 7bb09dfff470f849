//! The changes to calls that a node has taken in, for others that cannot reach the catalog.

use std::time::Instant;

use panorelay_proto::call::CallName;
use panorelay_proto::member::Member;

/// What a node has taken in since it started.
pub(super) struct Changes {
    /// Tells this start of the node from the others.
    pub start: u64,
    pub names: Vec<(Instant, CallName)>,
    /// It has every change that the catalog had at this time.
    pub level_at: Option<Instant>,
    pub relays: Vec<Member>,
}

impl Default for Changes {
    fn default() -> Self {
        Self { start: fastrand::u64(1..), names: Vec::new(), level_at: None, relays: Vec::new() }
    }
}

impl Changes {
    pub fn note(&mut self, name: &CallName) {
        self.names.push((Instant::now(), name.clone()));
    }
}
