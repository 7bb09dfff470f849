//! Lets the ingests of a pool find each other.
//!
//! Each keeps writing its room to the catalog's `pools/NAME/ADDRESS`, and reads the entries that follow its
//! own. So its work does not grow with the pool. While the catalog is down, the last known peers stand,
//! and a file in its spool keeps them through a restart.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use panorelay_ingest::Peer;
use panorelay_node::recording::identity::replace_durably;
use panorelay_node::store::StoreClient;
use panorelay_proto::access::Secret;
use panorelay_proto::call::CallName;
use panorelay_proto::wall_clock::WallTime;
use panorelay_store::{Entry, List, Op, Revision};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::stored;

const POOLS: &str = "pools/";
/// How many others an ingest knows of.
const MAX_PEERS: usize = 32;
/// An entry that is not written for this long is of an ingest that has gone.
const LIFE: Duration = Duration::from_secs(5);

/// What an ingest says of itself.
#[derive(Serialize, Deserialize)]
pub struct Report {
    #[serde(flatten)]
    pub peer: Peer,
    /// The state of each of its calls that has not ended.
    #[serde(default)]
    pub states: BTreeMap<CallName, Value>,
    /// When it says so, by the cluster's clock.
    #[serde(default)]
    pub at_ms: u64,
}

impl Report {
    /// The state of a call, if the ingest has only just said that it has it.
    pub fn state_of(&self, call: &CallName, now: WallTime) -> Option<&Value> {
        let age = Duration::from_millis(self.at_ms.abs_diff(now.ms()));
        self.states.get(call).filter(|_| age < LIFE)
    }
}

/// The ingests of all pools, as they have last described themselves.
pub async fn everyone(store: &StoreClient) -> io::Result<Vec<Report>> {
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
    /// How the others last stood.
    pub peers: Vec<Peer>,
    file: Option<PathBuf>,
}

impl Membership {
    pub fn new(pool: &str) -> Self {
        let (written, seen, peers, file) = Default::default();
        Self { prefix: format!("{POOLS}{pool}/"), written, seen, peers, file }
    }

    /// Keeps its peers in a folder, and begins with any that are there. The cluster's `secret` names the
    /// file, since ingests of several clusters may share the folder.
    pub fn keep_in(&mut self, folder: &Path, secret: &Secret) {
        let key = blake3::derive_key("panorelay pool file", secret);
        let tag = blake3::keyed_hash(&key, self.prefix.as_bytes()).to_hex();
        let file = folder.join(format!("pool-{tag:.16}.json"));
        let kept = std::fs::read(&file).ok().and_then(|json| serde_json::from_slice(&json).ok());
        (self.peers, self.file) = (kept.unwrap_or_default(), Some(file));
    }

    /// Says how this ingest stands, and learns how the others do.
    pub async fn exchange(&mut self, store: &StoreClient, report: Report) -> io::Result<()> {
        let own = report.peer.clone();
        let key = format!("{}{}", self.prefix, own.address);
        // After a failure the peers' silence counts anew, since they may have been unable to write too.
        let before = std::mem::take(&mut self.seen);
        if self.written.as_ref().is_none_or(|(peer, at)| *peer != own || at.elapsed() > LIFE / 4) {
            stored::write(store, stored::put(&key, &report)).await?;
            self.written = Some((own, Instant::now()));
        }
        let mut peers = Vec::new();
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
        self.keep(peers)
    }

    /// The file is written only when a peer comes, goes, fills up or has room again.
    fn keep(&mut self, peers: Vec<Peer>) -> io::Result<()> {
        let outline = |it: &Peer| (it.address, it.pin.clone(), it.free_cores > 0.0);
        let has_changed = peers.iter().map(outline).ne(self.peers.iter().map(outline));
        self.peers = peers;
        let Some(file) = self.file.clone().filter(|_| has_changed) else { return Ok(()) };
        let json = serde_json::to_vec(&self.peers)?;
        // A disk that hangs must not take this ingest out of the pool, so nothing waits for it.
        tokio::task::spawn_blocking(move || {
            if let Err(error) = replace_durably(&file, &json) {
                tracing::warn!(%error, "cannot keep the pool's addresses in {}", file.display());
            }
        });
        Ok(())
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
