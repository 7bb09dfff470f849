//! Reads notes for the API, so that many who ask at once cost the relays little.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use axum::body::Bytes;
use panorelay_control::events::noted::{ListedNote, NamedNote, NoteState};
use panorelay_proto::call::CallName;
use panorelay_proto::decisions::Decisions;
use panorelay_proto::note::{NoteId, NotePart};
use panorelay_proto::recording::Key;
use panorelay_reader::{Notebook, Version};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use crate::recordings::Recordings;
use crate::shared_reads::SharedReads;

/// How many requests a node has under way at the recorders. Each takes threads and connections of its own.
const AT_ONCE: usize = 16;
/// How much a node keeps in memory of what it has read.
const CACHE_BYTES: usize = 64 << 20;

pub struct Notes {
    turns: Semaphore,
    listings: SharedReads<Notebook>,
    /// The calls' decisions, by which viewers' rights are judged.
    pub rooms: SharedReads<Decisions>,
    cache: Mutex<Cache>,
}

/// Parts of versions, which never change. Only a listing says whether one may still be shown.
#[derive(Default)]
struct Cache {
    parts: BTreeMap<(Key, NotePart), Bytes>,
    oldest_first: VecDeque<(Key, NotePart)>,
    bytes: usize,
}

impl Cache {
    fn add(&mut self, name: (Key, NotePart), payload: &[u8]) {
        // A payload that has come from the network may keep a much larger buffer alive.
        if self.parts.insert(name.clone(), Bytes::copy_from_slice(payload)).is_none() {
            self.oldest_first.push_back(name);
            self.bytes += payload.len();
        }
        while self.bytes > CACHE_BYTES
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.bytes -= self.parts.remove(&oldest).map_or(0, |it| it.len());
        }
    }
}

impl Default for Notes {
    fn default() -> Self {
        let (listings, rooms, cache) = Default::default();
        Self { turns: Semaphore::new(AT_ONCE), listings, rooms, cache }
    }
}

impl Notes {
    /// Runs blocking work at the recorders, when it has its turn.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let _turn = self.turns.acquire().await.map_err(io::Error::other)?;
        spawn_blocking(work).await?
    }

    /// A call's notes, by a listing that began after this was called. All who wait share the next.
    pub async fn list(&self, recordings: Recordings, call: &CallName) -> io::Result<Arc<Notebook>> {
        let name = call.clone();
        self.listings.get(call, self.run(move || recordings.notebook(&name))).await
    }

    /// One part of each of these versions, as far as they are within reach.
    pub async fn read(
        &self,
        recordings: Recordings,
        keys: Vec<Key>,
        part: NotePart,
    ) -> io::Result<BTreeMap<Key, Bytes>> {
        let mut found = self.cached(&keys, part);
        if found.len() == keys.len() {
            return Ok(found);
        }
        let _turn = self.turns.acquire().await.map_err(io::Error::other)?;
        // Another request may have read them meanwhile.
        found.extend(self.cached(&keys, part));
        let lacking = Vec::from_iter(keys.into_iter().filter(|it| !found.contains_key(it)));
        let read = spawn_blocking(move || recordings.read_notes(&lacking, part)).await??;
        for (key, payload) in read {
            self.cache.lock().add((key.clone(), part), &payload);
            found.insert(key, payload);
        }
        Ok(found)
    }

    fn cached(&self, keys: &[Key], part: NotePart) -> BTreeMap<Key, Bytes> {
        let cache = self.cache.lock();
        let find = |key: &Key| Some((key.clone(), cache.parts.get(&(key.clone(), part))?.clone()));
        keys.iter().filter_map(find).collect()
    }
}

/// A notebook's notes as events need to know them.
pub fn listed(book: Notebook) -> Vec<ListedNote> {
    let kept = book.notes.into_iter().map(|it| (it, false));
    let list = |((id, version), is_deleted): ((NoteId, Version), bool)| {
        let note =
            NamedNote { id: id.to_string(), version: version.number, take: version.key.take.0 };
        let Version { visit, written_ms, .. } = version;
        ListedNote { state: NoteState { note, is_deleted }, visit, written_ms }
    };
    kept.chain(book.deleted.into_iter().map(|it| (it, true))).map(list).collect()
}
