//! Whether an imported tombstone holds.
//!
//! Another cluster can delete only its own copy of a take. So its tombstone holds here only if this cluster got
//! the take later, as from a disk that missed the deletion.

use std::collections::BTreeSet;

use panorelay_proto::recording::{Extent, Manifest};
use panorelay_store::{Applied, Op};

use crate::interface::CatalogError;
use crate::rebuild::Epoch;
use crate::record::Record;
use crate::results::Results;
use crate::{keys, update};

/// A tombstone that a relay has found in its folder, and cannot vouch for.
#[derive(Clone, Debug)]
pub struct FoundTombstone {
    /// What it says of its take.
    pub manifest: Manifest,
    /// An id of the cluster that wrote it, if it names any.
    pub cluster: Option<u64>,
    /// By when the take had been deleted, in milliseconds since 1970, if that is known.
    pub deleted_ms: Option<u64>,
}

impl FoundTombstone {
    /// The transaction whose result [`Self::judge`] needs.
    pub fn ops(&self) -> Vec<Op> {
        vec![Op::Get(keys::EPOCH.into()), update::read_record(&self.manifest.key())]
    }

    /// The transaction that deletes the take from the cluster with these ids, or None if it is to be kept.
    pub fn judge(
        &self,
        applied: Applied,
        ids: &BTreeSet<u64>,
    ) -> Result<Option<Vec<Op>>, CatalogError> {
        let (key, results) = (self.manifest.key(), Results::new(self.ops(), applied));
        let is_ours = |cluster: Option<u64>| cluster.is_some_and(|id| ids.contains(&id));
        let (old, revision) = update::found_record(&key, &results)?;
        let mut extent = self.manifest.extent;
        if !is_ours(self.cluster) {
            if !results.value::<Epoch>(keys::EPOCH)?.is_some_and(|epoch| epoch.is_ready) {
                return Err(CatalogError::Rebuilding(Vec::new()));
            }
            let came_later = |record: &Record| {
                let dates = record.imported_ms.zip(self.deleted_ms);
                dates.is_some_and(|(imported_ms, deleted_ms)| imported_ms > deleted_ms)
            };
            let is_recorded_here = is_ours(self.manifest.visit.and_then(|tag| tag.cluster));
            let is_kept = is_recorded_here || !old.as_ref().is_none_or(came_later);
            if is_kept && !old.as_ref().is_some_and(|record| record.deleted) {
                return Ok(None);
            }
            // This cluster may have had other takes of the visit for longer.
            extent = Some(Extent::Take);
        }
        let mut new = old.clone().unwrap_or_else(|| Record::new(&self.manifest.take, ""));
        if !new.deleted {
            new.delete(extent);
            new.is_retired = false;
        }
        let mut unchanged = update::same_record(&key, old.as_ref(), revision);
        unchanged.push((keys::EPOCH.into(), results.revision_of(keys::EPOCH)));
        let then = update::write(&key, old.as_ref(), Some(&new), None);
        Ok(Some(vec![Op::If { unchanged, then, otherwise: Vec::new() }]))
    }
}
