//! Tells the API which recordings may yet grow, since an ingest's spool has input of theirs.
//!
//! The catalog's `spools/CALL` says when each take and stream of that call in each spool began. Only the
//! spool's ingest removes its entry, so the entry outlasts a crash, as the spool does.

use std::collections::{BTreeMap, BTreeSet};
use std::{fs, io};

use panorelay_ingest::Spool;
use panorelay_node::store::StoreClient;
use panorelay_proto::call::CallName;
use panorelay_store::{Op, Revision};
use tokio::task::block_in_place;

use crate::directory::Directory;
use crate::recordings::Recording;
use crate::{data, stored};

const PREFIX: &str = "spools/";

/// For each spool's id, times in milliseconds since 1970.
type Unsaved = BTreeMap<String, Vec<u64>>;

fn key(call: &CallName) -> String {
    format!("{PREFIX}{call}")
}

/// Keeps the catalog in step with one spool.
pub struct SpoolReporter {
    spool: Spool,
    /// The calls for which the catalog may name this spool. None until it has been read.
    reported: Option<BTreeSet<CallName>>,
}

impl SpoolReporter {
    pub fn new(spool: Spool) -> Self {
        Self { spool, reported: None }
    }

    /// Writes what has changed, and what the catalog has lost.
    pub async fn report(&mut self, store: &StoreClient) -> io::Result<()> {
        if self.reported.is_none() {
            let entries = stored::list(store, PREFIX, Revision::ABSENT).await?;
            let calls = entries.iter().filter_map(|it| it.key[PREFIX.len()..].parse().ok());
            self.reported = Some(calls.collect());
        }
        let reported = self.reported.get_or_insert_default();
        reported.extend(block_in_place(|| self.spool.calls()));
        if reported.is_empty() || !self.spool.folder().exists() {
            return Ok(());
        }
        let id = block_in_place(|| id_of(&self.spool))?;
        let entries = stored::get_all(store, reported.iter().map(key).collect()).await?;
        for (call, entry) in reported.clone().into_iter().zip(entries) {
            let before: Unsaved = stored::value(entry.as_ref())?.unwrap_or_default();
            let (mut unsaved, key) = (before.clone(), key(&call));
            unsaved.insert(id.clone(), block_in_place(|| self.spool.beginnings_ms(&call)));
            unsaved.retain(|_, times| !times.is_empty());
            if unsaved != before {
                let unchanged = (key.clone(), stored::revision(entry.as_ref()));
                let write =
                    if unsaved.is_empty() { Op::Delete(key) } else { stored::put(key, &unsaved) };
                stored::swap(store, unchanged, vec![write]).await?;
            } else if !unsaved.contains_key(&id) {
                reported.remove(&call);
            }
        }
        Ok(())
    }
}

/// A name that stays with the folder, wherever that is mounted.
fn id_of(spool: &Spool) -> io::Result<String> {
    let path = spool.folder().join("spool.id");
    if !path.try_exists()? {
        data::replace(&path, &format!("{:016x}", fastrand::u64(..)))?;
    }
    fs::read_to_string(path)
}

/// When each take and stream of a call in any spool began.
pub struct Spooled(BTreeMap<CallName, Vec<u64>>);

impl Spooled {
    /// Of the only spool that there is.
    pub fn of(spool: &Spool) -> Self {
        let with_times = |call: CallName| (call.clone(), spool.beginnings_ms(&call));
        block_in_place(|| Self(spool.calls().into_iter().map(with_times).collect()))
    }

    /// What the catalog says of one call, or of all.
    pub async fn read(store: &StoreClient, call: Option<&CallName>) -> io::Result<Self> {
        let (prefix, mut calls) = (call.map_or(PREFIX.into(), key), BTreeMap::new());
        for entry in stored::list(store, &prefix, Revision::ABSENT).await? {
            let unsaved: Unsaved = stored::value(Some(&entry))?.unwrap_or_default();
            let call = entry.key[PREFIX.len()..].parse().ok();
            calls.extend(call.map(|call| (call, unsaved.into_values().flatten().collect())));
        }
        Ok(Self(calls))
    }

    /// Marks the recordings that have input in a spool.
    pub fn mark(&self, directory: &Directory, recordings: &mut [Recording]) {
        for recording in recordings {
            let Some(times) = self.0.get(&recording.call) else { continue };
            let ends_ms = directory.cached(&recording.call).map(|it| it.ends_ms.clone());
            recording.expect_input(times, &ends_ms.unwrap_or_default());
        }
    }
}
