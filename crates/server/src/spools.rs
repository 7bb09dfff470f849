//! Tells the API which recordings may yet grow, since an ingest's spool has input of theirs.
//!
//! The catalog's `spools/CALL` says when each take and stream of that call in each spool began. Only the
//! spool's ingest removes its entry, so the entry outlasts a crash, as the spool does. Input that a spool could
//! not take is named in an entry that nobody removes, so its recording is never whole.

use std::collections::{BTreeMap, BTreeSet};
use std::{fs, io};

use panorelay_catalog::input::{SPOOLS, Unsaved, spools_key};
use panorelay_catalog::{EPOCH_KEY, Terms};
use panorelay_ingest::Spool;
use panorelay_node::store::StoreClient;
use panorelay_proto::call::CallName;
use panorelay_reader::{Visit, expect_spooled};
use panorelay_store::{Op, Revision};
use tokio::task::block_in_place;

use crate::{data, stored};

/// Stands for a spool's id in the entry of input that is lost.
const LOST: &str = "lost";

/// Keeps the catalog in step with one spool.
pub struct SpoolReporter {
    spool: Spool,
    /// The calls for which the catalog may name this spool. None until it has been read.
    reported: Option<BTreeSet<CallName>>,
    /// The catalog's epoch at that reading. A restore begins another, and may bring old entries back.
    epoch: Option<Vec<u8>>,
}

impl SpoolReporter {
    pub fn new(spool: Spool) -> Self {
        Self { spool, reported: None, epoch: None }
    }

    /// Writes what has changed, and what the catalog has lost.
    pub async fn report(&mut self, store: &StoreClient) -> io::Result<()> {
        let epoch = stored::get(store, EPOCH_KEY).await?.map(|it| it.value);
        if self.reported.is_none() || epoch != self.epoch {
            let entries = stored::list(store, SPOOLS, Revision::ABSENT).await?;
            let calls = entries.iter().filter_map(|it| it.key[SPOOLS.len()..].parse().ok());
            (self.reported, self.epoch) = (Some(calls.collect()), epoch);
        }
        let reported = self.reported.get_or_insert_default();
        reported.extend(block_in_place(|| self.spool.calls()));
        let losses = self.spool.losses_ms();
        reported.extend(losses.keys().cloned());
        if reported.is_empty() || !self.spool.folder().exists() {
            return Ok(());
        }
        let id = block_in_place(|| id_of(&self.spool))?;
        // A call's ingests share its key, and one that is exiting has no later turn.
        let mut due = Vec::from_iter(reported.iter().cloned());
        while !due.is_empty() {
            let entries = stored::get_all(store, due.iter().map(spools_key).collect()).await?;
            for (call, entry) in std::mem::take(&mut due).into_iter().zip(entries) {
                let before: Unsaved = stored::value(entry.as_ref())?.unwrap_or_default();
                let (mut unsaved, key) = (before.clone(), spools_key(&call));
                unsaved.insert(id.clone(), block_in_place(|| self.spool.beginnings_ms(&call)));
                let lost = unsaved.entry(LOST.into()).or_default();
                lost.extend(losses.get(&call).into_iter().flatten());
                lost.sort_unstable();
                lost.dedup();
                unsaved.retain(|_, times| !times.is_empty());
                if unsaved != before {
                    let unchanged = (key.clone(), stored::revision(entry.as_ref()));
                    let write = if unsaved.is_empty() {
                        Op::Delete(key)
                    } else {
                        stored::put(key, &unsaved)
                    };
                    let is_written = stored::swap(store, unchanged, vec![write]).await?.is_some();
                    due.extend((!is_written).then_some(call));
                } else if !unsaved.contains_key(&id) {
                    reported.remove(&call);
                }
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

/// The catalog's entries for one call, or for all.
async fn read_entries(
    store: &StoreClient,
    call: Option<&CallName>,
) -> io::Result<Vec<(CallName, Unsaved)>> {
    let (prefix, mut calls) = (call.map_or(SPOOLS.into(), spools_key), Vec::new());
    for entry in stored::list(store, &prefix, Revision::ABSENT).await? {
        let unsaved = stored::value(Some(&entry))?.unwrap_or_default();
        calls.extend(entry.key[SPOOLS.len()..].parse().ok().map(|call| (call, unsaved)));
    }
    Ok(calls)
}

/// When each take and stream of a call in any spool began.
#[derive(Clone, Default)]
pub struct Spooled(BTreeMap<CallName, Vec<u64>>);

impl Spooled {
    /// Of the only spool that there is.
    pub fn of(spool: &Spool) -> Self {
        let with_times = |call: CallName| (call.clone(), spool.beginnings_ms(&call));
        block_in_place(|| Self(spool.calls().into_iter().map(with_times).collect()))
    }

    /// What the catalog says of one call, or of all.
    pub async fn read(store: &StoreClient, call: Option<&CallName>) -> io::Result<Self> {
        let times =
            |(call, unsaved): (_, Unsaved)| (call, unsaved.into_values().flatten().collect());
        Ok(Self(read_entries(store, call).await?.into_iter().map(times).collect()))
    }

    /// Adds what the catalog names as lost, which outlasts the process that has lost it.
    pub async fn with_losses(
        mut self,
        store: &StoreClient,
        call: Option<&CallName>,
    ) -> io::Result<Self> {
        for (call, mut unsaved) in read_entries(store, call).await? {
            if let Some(lost) = unsaved.remove(LOST) {
                self.0.entry(call).or_default().extend(lost);
            }
        }
        Ok(self)
    }

    /// Whether a spool has any input of a call.
    pub fn has_any(&self, call: &CallName) -> bool {
        self.0.contains_key(call)
    }

    /// Marks those of one call's visits to which a spool may add.
    pub fn mark(&self, terms: &Terms, visits: &mut [Visit]) {
        let Some(times) = visits.first().and_then(|it| self.0.get(&it.call)) else { return };
        times.iter().for_each(|&time_ms| expect_spooled(visits, &terms.spooled_at(time_ms)));
    }
}
