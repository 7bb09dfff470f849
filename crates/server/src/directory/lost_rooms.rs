//! Gives a catalog that was lost or restored the decisions that it lacks: those that the records keep, and those
//! of running calls that this node has lately read.

use std::collections::BTreeMap;
use std::io;

use futures_util::{StreamExt, TryStreamExt, stream};
use panorelay_proto::call::CallName;
use panorelay_proto::decisions::Decisions;
use panorelay_relay::{ACTIVE_ROOMS, room_key};
use panorelay_store::{Entry, Op};

use super::Directory;
use crate::stored::{self, AT_ONCE};

impl Directory {
    /// A room that has just been read, with all that this node knew of it. The catalog may have been put back.
    pub(crate) fn complete_room(&self, name: &CallName, mut room: Decisions) -> Decisions {
        self.changes.lock().rooms.complete(name, &mut room);
        self.any_cached(name).inspect(|call| _ = room.adopt(&call.room));
        room
    }

    /// Notes that the rooms which have changed have been read once more.
    pub(crate) fn note_reading_of_rooms(&self) {
        self.changes.lock().rooms.note_reading();
    }

    /// Merges all that this node knows of rooms into the catalog's. The later decision stands.
    pub(super) async fn give_rooms_back(&self) -> io::Result<()> {
        let mut rooms = BTreeMap::new();
        for (name, call) in
            self.keys.calls().all().into_iter().filter(|(_, it)| !it.room.is_empty())
        {
            rooms.insert(name, call.room.clone());
        }
        for (name, seen) in self.changes.lock().rooms.iter() {
            rooms.entry(name.clone()).or_default().adopt(seen);
        }
        let keys = Vec::from_iter(rooms.keys().map(|name| room_key(name.as_str())));
        let entries = stored::get_all(&self.store, keys).await?;
        let mut merges = Vec::new();
        for ((name, room), entry) in rooms.iter().zip(entries) {
            merges.push(self.merge_room(name, entry, room));
        }
        stream::iter(merges).buffer_unordered(AT_ONCE).try_collect().await
    }

    async fn merge_room(
        &self,
        name: &CallName,
        mut entry: Option<Entry>,
        kept: &Decisions,
    ) -> io::Result<()> {
        let key = &room_key(name.as_str());
        loop {
            // Relays too take a room that cannot be read for one that is not stored.
            let mut room: Decisions =
                stored::value(entry.as_ref()).ok().flatten().unwrap_or_default();
            let [before, _] = room.essence();
            room.adopt(kept);
            if room.essence()[0] == before {
                return Ok(());
            }
            let unchanged = (key.to_owned(), stored::revision(entry.as_ref()));
            let mut puts = vec![stored::put(key, &room)];
            if room.has_transient_news_for(&Decisions::default()) {
                // Only a run that is marked as going on is ever ended.
                puts.push(Op::Put(format!("{ACTIVE_ROOMS}{name}"), Vec::new()));
            }
            if stored::swap(&self.store, unchanged, puts).await?.is_some() {
                return Ok(());
            }
            entry = stored::get(&self.store, key).await?;
        }
    }
}
