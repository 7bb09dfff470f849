//! Has the catalog judge the tombstones that a relay's folder doubts.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use panorelay_catalog::admin::took_effect;
use panorelay_node::recording::tombstones::{doubted, read_tombstone};
use panorelay_node::store::StoreClient;

/// Judges all that can be judged at present. A file goes once the catalog has nothing left to do for it.
pub fn judge(folder: &Path, store: &StoreClient, ids: &BTreeSet<u64>) -> anyhow::Result<()> {
    for path in doubted(folder)? {
        let Some(tombstone) = read_tombstone(&path)? else { continue };
        loop {
            let read = store.transact_blocking(tombstone.ops())?;
            let Some(deletion) = tombstone.judge(read, ids)? else {
                let key = tombstone.manifest.key();
                tracing::warn!("{key} is kept, although another cluster has deleted its copy");
                break;
            };
            if took_effect(&store.transact_blocking(deletion)?) {
                break;
            }
        }
        fs::remove_file(path)?;
    }
    Ok(())
}
