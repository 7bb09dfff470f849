//! Lets the ingests of a pool find each other.
//!
//! Each keeps writing its room to the catalog's `pools/NAME/ADDRESS`, and reads the entries that follow its
//! own. So its work does not grow with the pool. While the catalog is down, the last known peers stand.

use std::collections::BTreeMap;
use std::io;
use std::time::{Duration, Instant};

use panorelay_ingest::Peer;
use panorelay_node::store::StoreClient;
use panorelay_store::{Entry, List, Op, Revision};

use crate::stored;

const POOLS: &str = "pools/";
/// How many others an ingest knows of.
const MAX_PEERS: usize = 32;
/// An entry that is not written for this long is of an ingest that has gone.
const LIFE: Duration = Duration::from_secs(5);

/// The ingests of all pools, as they have last described themselves.
pub async fn everyone(store: &StoreClient) -> io::Result<Vec<Peer>> {
    let page = stored::page(store, List::under(POOLS, panorelay_store::MAX_LIST)).await?;
    page.entries.iter().filter_map(|entry| stored::value(Some(entry)).transpose()).collect()
}

/// One ingest's place in a pool.
pub struct Membership {
    prefix: String,
    /// What it last wrote, and when.
    written: Option<(Peer, Instant)>,
    /// The revision of each peer's entry, and when that was first seen.
    seen: BTreeMap<String, (Revision, Instant)>,
}

impl Membership {
    pub fn new(pool: &str) -> Self {
        Self { prefix: format!("{POOLS}{pool}/"), written: None, seen: BTreeMap::new() }
    }

    /// Says how this ingest stands, and returns how the others do.
    pub async fn exchange(&mut self, store: &StoreClient, own: Peer) -> io::Result<Vec<Peer>> {
        let key = format!("{}{}", self.prefix, own.address);
        if self.written.as_ref().is_none_or(|(peer, at)| *peer != own || at.elapsed() > LIFE / 4) {
            stored::write(store, stored::put(&key, &own)).await?;
            self.written = Some((own, Instant::now()));
        }
        let (before, mut peers) = (std::mem::take(&mut self.seen), Vec::new());
        for entry in self.successors(store, &key).await? {
            let seen = before.get(&entry.key).filter(|(revision, _)| *revision == entry.revision);
            let seen_at = seen.map_or(Instant::now(), |(_, at)| *at);
            if seen_at.elapsed() < LIFE {
                peers.extend(stored::value::<Peer>(Some(&entry))?);
                self.seen.insert(entry.key, (entry.revision, seen_at));
            } else {
                let removal = vec![Op::Delete(entry.key.clone())];
                stored::swap(store, (entry.key, entry.revision), removal).await?;
            }
        }
        Ok(peers)
    }

    /// The entries after a key, with the first following the last.
    async fn successors(&self, store: &StoreClient, key: &str) -> io::Result<Vec<Entry>> {
        let first = List::under(&self.prefix, MAX_PEERS);
        let later = stored::page(store, List { after: Some(key.into()), ..first.clone() }).await?;
        let mut entries = later.entries;
        if !later.has_more {
            let earlier = stored::page(store, first).await?.entries;
            entries.extend(earlier.into_iter().filter(|entry| *entry.key < *key));
        }
        entries.truncate(MAX_PEERS);
        Ok(entries)
    }
}
