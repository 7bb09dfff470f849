//! Gives a catalog that was lost or restored the ends, the openings and the owners' locks that it lacks.

use std::io;

use futures_util::{StreamExt, TryStreamExt, stream};
use panorelay_proto::decisions::Decisions;
use panorelay_relay::room_key;
use panorelay_store::Entry;

use super::Directory;
use crate::stored::{self, AT_ONCE};

impl Directory {
    /// Merges what each record keeps of its room into the catalog's. The later decision stands.
    pub(super) async fn give_rooms_back(&self) -> io::Result<()> {
        let mut calls = self.calls.read().clone();
        calls.retain(|_, call| !call.room.is_empty());
        let keys = Vec::from_iter(calls.keys().map(|name| room_key(name.as_str())));
        let entries = stored::get_all(&self.store, keys.clone()).await?;
        let mut merges = Vec::new();
        for ((key, entry), call) in keys.iter().zip(entries).zip(calls.values()) {
            merges.push(self.merge_room(key, entry, &call.room));
        }
        stream::iter(merges).buffer_unordered(AT_ONCE).try_collect().await
    }

    async fn merge_room(
        &self,
        key: &str,
        mut entry: Option<Entry>,
        kept: &Decisions,
    ) -> io::Result<()> {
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
            if stored::swap(&self.store, unchanged, vec![stored::put(key, &room)]).await?.is_some()
            {
                return Ok(());
            }
            entry = stored::get(&self.store, key).await?;
        }
    }
}
