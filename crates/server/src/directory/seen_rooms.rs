//! The rooms of running calls as a node has lately read them, for a catalog that is put back from a copy.

use std::collections::BTreeMap;

use panorelay_proto::call::CallName;
use panorelay_proto::decisions::Decisions;

/// A room is forgotten if it has not been read in so many readings of the changed rooms, which take as long as a run
/// lies idle before it ends. An outage of the catalog does not count.
const KEPT_FOR_READINGS: u64 = 1200;

/// The rooms with decisions that no record keeps, each with the reading in which it was last seen.
#[derive(Default)]
pub(super) struct SeenRooms {
    rooms: BTreeMap<CallName, (Decisions, u64)>,
    readings: u64,
}

impl SeenRooms {
    /// Notes a room that has just been read, and adds what was seen of it before.
    pub fn complete(&mut self, name: &CallName, room: &mut Decisions) {
        let mut seen_in = room.has_any().then_some(self.readings);
        if let Some((seen, earlier)) = self.rooms.remove(name) {
            room.adopt(&seen);
            seen_in.get_or_insert(earlier);
        }
        if let Some(seen_in) = seen_in
            && room.has_transient_news_for(&Decisions::default())
        {
            self.rooms.insert(name.clone(), (room.clone(), seen_in));
        }
    }

    /// Notes that the rooms which have changed have been read once more.
    pub fn note_reading(&mut self) {
        self.readings += 1;
        self.rooms.retain(|_, (_, seen_in)| self.readings - *seen_in < KEPT_FOR_READINGS);
    }

    pub fn iter(&self) -> impl Iterator<Item = (&CallName, &Decisions)> {
        self.rooms.iter().map(|(name, (room, _))| (name, room))
    }
}
