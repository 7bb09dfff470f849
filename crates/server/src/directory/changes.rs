//! The changes to calls that a node has taken in, for others that cannot reach the catalog.

use std::time::Instant;

use panorelay_proto::call::CallName;
use panorelay_proto::member::Member;

use super::seen_rooms::SeenRooms;

/// What a node has taken in since it started.
pub(super) struct Changes {
    pub rooms: SeenRooms,
    /// Tells this start of the node from the others.
    pub start: u64,
    pub names: Vec<(Instant, CallName)>,
    /// It has every change that the catalog had at this time.
    pub level_at: Option<Instant>,
    /// When a watch last showed that it has had all since then too.
    pub watched_at: Option<Instant>,
    pub relays: Vec<Member>,
}

impl Default for Changes {
    fn default() -> Self {
        let (rooms, names, level_at, watched_at, relays) = Default::default();
        Self { rooms, start: fastrand::u64(1..), names, level_at, watched_at, relays }
    }
}

impl Changes {
    pub fn note(&mut self, name: &CallName) {
        self.names.push((Instant::now(), name.clone()));
    }
}
