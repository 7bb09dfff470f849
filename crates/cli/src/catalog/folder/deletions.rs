//! Has the catalog judge the tombstones that a relay's folder cannot vouch for.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use panorelay_catalog::admin::{Fate, FoundTombstone, undeleted};
use panorelay_catalog::cluster_id::is_continuous;
use panorelay_node::recording::tombstones::{doubt, doubted, read_tombstone, unvetted};
use panorelay_node::store::StoreClient;
use panorelay_proto::recording::Key;
use panorelay_store::{Applied, Op};

use super::files::Folder;

/// Runs transactions on a store, as the catalog's procedures want.
pub fn on(store: &StoreClient) -> impl Fn(Vec<Op>) -> anyhow::Result<Applied> {
    |ops| Ok(store.transact_blocking(ops)?)
}

/// The tombstones of an earlier release that a folder has at its first start. They may have been copied in.
#[derive(Default)]
pub struct Unsigned(Vec<(PathBuf, Key)>);

impl Unsigned {
    pub fn find(folder: &Folder) -> Self {
        Self(folder.recorder.map(|_| unvetted(folder.path())).unwrap_or_default())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Takes out those that are not this cluster's, since a catalog that has forgotten nothing has their takes.
    pub fn take_foreign(&mut self, folder: &Folder, store: &StoreClient) -> anyhow::Result<Self> {
        match folder.recorder.zip(folder.memory()).filter(|_| !self.is_empty()) {
            Some((relay, memory)) if is_continuous(relay, &memory, on(store))? => {
                let takes = Vec::from_iter(self.0.iter().map(|(_, key)| key.clone()));
                let kept = undeleted(&takes, on(store))?;
                Ok(Self(self.0.extract_if(.., |(_, key)| kept.contains(key)).collect()))
            }
            _ => Ok(Self::default()),
        }
    }

    /// Keeps them from being loaded. A folder in which they cannot be moved fails aloud when it is.
    pub fn doubt(self) -> Self {
        Self(self.0.into_iter().filter_map(|(path, key)| Some((doubt(&path).ok()?, key))).collect())
    }

    /// Gives the catalog those doubted ones that it does not show to be foreign, as the cluster's own.
    pub fn restore(
        &mut self,
        folder: &Folder,
        store: &StoreClient,
        ids: &BTreeSet<u64>,
    ) -> anyhow::Result<()> {
        self.take_foreign(folder, store)?;
        while let Some((path, _)) = self.0.last() {
            anyhow::ensure!(!ids.is_empty(), "the cluster has no id yet");
            if let Some(found) = read_tombstone(path)? {
                FoundTombstone { cluster: ids.first().copied(), ..found }.judge(ids, on(store))?;
            }
            self.0.pop();
        }
        Ok(())
    }
}

/// Judges all that can be judged at present. A file goes once the catalog has no more need of it.
pub fn judge(folder: &Path, store: &StoreClient, ids: &BTreeSet<u64>) -> anyhow::Result<()> {
    for path in doubted(folder)? {
        let Some(tombstone) = read_tombstone(&path)? else { continue };
        let key = tombstone.manifest.key();
        match tombstone.judge(ids, on(store))? {
            Fate::Withheld | Fate::Unknown => continue,
            Fate::Kept => {
                tracing::warn!("{key} is kept, although another cluster has deleted its copy")
            }
            Fate::Deleted => {}
        }
        fs::remove_file(path)?;
    }
    Ok(())
}
