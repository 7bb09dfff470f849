//! Reads notes for the API, so that many who ask at once cost the relays little.

mod writers;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::body::Bytes;
use futures_util::future::OptionFuture;
use panorelay_control::events::noted::{ListedNote, NamedNote, NoteState};
use panorelay_control::note_rights::LiveCall;
use panorelay_node::store::StoreClient;
use panorelay_proto::call::CallName;
use panorelay_proto::note::{NoteId, NotePart};
use panorelay_proto::recording::Key;
use panorelay_reader::{Notebook, Version};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use self::writers::Writers;
pub use self::writers::Writing;
use crate::events::objects::NodeObjects;
use crate::recordings::Recordings;
use crate::shared_reads::SharedReads;
use crate::stored;

/// How many requests a node has under way at the recorders. Each takes threads and connections of its own.
const AT_ONCE: usize = 16;
/// How much a node keeps in memory of what it has read.
const CACHE_BYTES: usize = 64 << 20;
/// For how many calls it remembers that the catalog lacks nothing.
const MAX_COMPLETE: usize = 100_000;
/// How long a listing that the catalog has answered waits for the names of the archive's takes.
const ARCHIVE_PATIENCE: Duration = Duration::from_secs(2);

pub struct Notes {
    turns: Semaphore,
    pub writers: Writers,
    listings: SharedReads<Notebook>,
    complete: Arc<Mutex<Complete>>,
    archived: SharedReads<Vec<Key>>,
    /// What viewers' rights are judged by.
    pub live_calls: SharedReads<LiveCall>,
    cache: Arc<Mutex<Cache>>,
    /// Whoever reads several of a call's notes holds its lock, so that others find them in the cache.
    readers: Mutex<BTreeMap<CallName, Weak<tokio::sync::Mutex<()>>>>,
}

/// The calls of which this process has seen the catalog have all that the archive has. That stays so within an epoch,
/// unless another cluster [adds to the archive](Notes::list_with_others).
///
/// It is not stored, since a catalog that is put back from a copy along with all disks begins no new epoch.
#[derive(Default)]
struct Complete {
    epoch: Option<Vec<u8>>,
    calls: BTreeSet<CallName>,
}

impl Complete {
    fn add(&mut self, epoch: Option<Vec<u8>>, call: CallName) {
        if epoch != self.epoch || self.calls.len() >= MAX_COMPLETE {
            *self = Self { epoch, calls: BTreeSet::new() };
        }
        self.calls.insert(call);
    }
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
        let (listings, complete, archived, live_calls, cache, readers) = Default::default();
        Self {
            turns: Semaphore::new(AT_ONCE),
            writers: Writers::default(),
            listings,
            complete,
            archived,
            live_calls,
            cache,
            readers,
        }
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
    /// If only the catalog answers, it has that one's notes and a [doubt](Notebook::doubt).
    pub async fn list(
        &self,
        (recordings, store): (Recordings, &StoreClient),
        call: &CallName,
    ) -> io::Result<Arc<Notebook>> {
        self.listings.get(call, self.list_alone(recordings, store, call.clone())).await
    }

    /// The same, with the notes that other clusters have put in the archive by now.
    pub async fn list_with_others(
        &self,
        sources: (Recordings, &StoreClient),
        archive: NodeObjects,
        call: &CallName,
    ) -> io::Result<Arc<Notebook>> {
        if !self.complete.lock().calls.contains(call) {
            return self.list(sources, call).await;
        }
        // An outage of the archive must not stop the notes of a call that the catalog was last seen to have in full.
        let notebook = call.notebook();
        let names = self.archived.get(call, archive.takes_of(&notebook));
        let archived = timeout(ARCHIVE_PATIENCE, names).await.ok().and_then(Result::ok);
        let book = self.list(sources.clone(), call).await?;
        if archived.is_none_or(|keys| keys.iter().all(|it| book.knows(it))) {
            return Ok(book);
        }
        self.complete.lock().calls.remove(call);
        self.list(sources, call).await
    }

    async fn list_alone(
        &self,
        recordings: Recordings,
        store: &StoreClient,
        call: CallName,
    ) -> io::Result<Notebook> {
        let mut listed = None;
        if self.complete.lock().calls.contains(&call) {
            let (recordings, call) = (recordings.clone(), call.clone());
            listed = Some(self.run(move || recordings.notebook_in_catalog(&call)).await?);
        }
        // That is after a listing which relies on the epoch, and before one which is to vouch for it.
        let epoch = stored::get(store, panorelay_catalog::EPOCH_KEY).await?.map(|it| it.value);
        let is_complete = |it: &Complete| it.epoch == epoch && it.calls.contains(&call);
        if let Some(book) = listed.filter(|_| is_complete(&self.complete.lock())) {
            return Ok(book);
        }
        let complete = self.complete.clone();
        let compare =
            move || match (recordings.notebook(&call), recordings.notebook_in_catalog(&call)?) {
                (Ok(all), book) if book.has_all_of(&all) => {
                    complete.lock().add(epoch, call);
                    Ok(book)
                }
                (Ok(all), _) => Ok(all),
                (Err(why), mut book) => {
                    book.doubt = Some(why.to_string());
                    Ok(book)
                }
            };
        self.run(compare).await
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
        let lock = (keys.len() > 1).then(|| self.lock_of(&keys[0].call));
        let locked = OptionFuture::from(lock.map(tokio::sync::Mutex::lock_owned)).await;
        let _turn = self.turns.acquire().await.map_err(io::Error::other)?;
        // Another request may have read them meanwhile.
        found.extend(self.cached(&keys, part));
        let lacking = Vec::from_iter(keys.into_iter().filter(|it| !found.contains_key(it)));
        // This goes on if the client gives up, so that its next request finds the notes.
        let cache = self.cache.clone();
        let read = move || {
            let (_locked, read) = (locked, recordings.read_notes(&lacking, part)?);
            read.iter().for_each(|(key, payload)| cache.lock().add((key.clone(), part), payload));
            io::Result::Ok(read)
        };
        found.extend(spawn_blocking(read).await??);
        Ok(found)
    }

    fn lock_of(&self, call: &CallName) -> Arc<tokio::sync::Mutex<()>> {
        let mut readers = self.readers.lock();
        readers.retain(|_, it| it.strong_count() > 0);
        let lock = readers.get(call).and_then(Weak::upgrade).unwrap_or_default();
        readers.insert(call.clone(), Arc::downgrade(&lock));
        lock
    }

    fn cached(&self, keys: &[Key], part: NotePart) -> BTreeMap<Key, Bytes> {
        let cache = self.cache.lock();
        let find = |key: &Key| Some((key.clone(), cache.parts.get(&(key.clone(), part))?.clone()));
        keys.iter().filter_map(find).collect()
    }
}

/// A notebook's notes as events need to know them.
pub fn listed(book: &Notebook) -> Vec<ListedNote> {
    let kept = book.notes.clone().into_iter().map(|it| (it, false));
    let list = |((id, version), is_deleted): ((NoteId, Version), bool)| {
        let note =
            NamedNote { id: id.to_string(), version: version.number, take: version.key.take.0 };
        let Version { visit, written_ms, .. } = version;
        ListedNote { state: NoteState { note, is_deleted }, visit, written_ms }
    };
    kept.chain(book.deleted.clone().into_iter().map(|it| (it, true))).map(list).collect()
}
