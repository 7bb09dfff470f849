//! What an imported tombstone does.
//!
//! Another cluster can delete only its own copy of a take, so its tombstone never erases one that this cluster
//! has. If that may have come from a disk that missed the deletion, it is withheld until the operator decides.

use std::collections::BTreeSet;

use panorelay_proto::call::CallName;
use panorelay_proto::recording::{Extent, Key, Manifest};
use panorelay_store::{Applied, Op};

use crate::interface::{CatalogError, Scope};
use crate::lookup::{Lookup, MAX_PAGE};
use crate::rebuild::Epoch;
use crate::record::{Dispute, Record};
use crate::results::{Results, took_effect};
use crate::roster::Roster;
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
    /// If that is only its file's date: the date of the oldest file that came with it. If that is after an
    /// import too, both may be those of a copy.
    pub folder_ms: Option<u64>,
}

/// What becomes of the take of a [`FoundTombstone`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It stays, and the tombstone counts for nothing.
    Kept,
    /// It is neither read nor erased. The tombstone is needed again if the catalog is lost.
    Withheld,
    /// The catalog lacks it, and has yet to learn what the archive has.
    Unknown,
    /// The tombstone holds.
    Deleted,
}

impl FoundTombstone {
    /// Judges it for the cluster with these ids, and stores the outcome.
    pub fn judge<E: From<CatalogError>>(
        &self,
        ids: &BTreeSet<u64>,
        transact: impl FnMut(Vec<Op>) -> Result<Applied, E>,
    ) -> Result<Fate, E> {
        let is_ours = self.cluster.is_some_and(|id| ids.contains(&id));
        change(&self.manifest.key(), transact, |record, results| {
            let epoch =
                results.value::<Epoch>(keys::EPOCH)?.filter(|it| it.is_ready).map(|it| it.number);
            if !is_ours && epoch.is_none() {
                return Err(CatalogError::Rebuilding(Vec::new()));
            }
            if !is_ours && record.is_none() && results.value(keys::ADOPTED)? != epoch {
                let mut roster = Roster::default();
                roster.absorb(results)?;
                if roster.iter().any(|(_, relay)| relay.has_archive) {
                    return Ok(Fate::Unknown);
                }
            }
            let fate =
                if is_ours { Fate::Deleted } else { self.foreign_fate(record.as_ref(), ids) };
            match fate {
                Fate::Kept | Fate::Unknown => {}
                Fate::Withheld => {
                    record.iter_mut().for_each(|it| it.dispute = Some(Dispute::Withheld))
                }
                Fate::Deleted => {
                    // This cluster may have other takes of another's visit.
                    let extent = if is_ours { self.manifest.extent } else { Some(Extent::Take) };
                    delete(
                        record.get_or_insert_with(|| Record::new(&self.manifest.take, "")),
                        extent,
                    );
                }
            }
            Ok(fate)
        })
    }

    fn foreign_fate(&self, record: Option<&Record>, ids: &BTreeSet<u64>) -> Fate {
        let may_precede = |imported_ms: u64| {
            self.deleted_ms.is_none_or(|ms| ms < imported_ms) || self.folder_ms >= Some(imported_ms)
        };
        // A record's own date may be that of a rebuild which an old disk has reopened.
        let may_have_come_later = |record: &Record| match (
            record.manifest(&self.manifest.key()).import_into(ids),
            record.maker(),
        ) {
            (Some(import), _) => import.at_ms.is_none_or(may_precede),
            (None, Some(id)) => !ids.contains(&id) && record.imported_ms.is_none_or(may_precede),
            (None, None) => record.imported_ms.is_some_and(may_precede),
        };
        match record {
            Some(record) if record.deleted => Fate::Deleted,
            _ if self
                .manifest
                .visit
                .and_then(|tag| tag.cluster)
                .is_some_and(|id| ids.contains(&id)) =>
            {
                Fate::Kept
            }
            None => Fate::Deleted,
            Some(record) if record.dispute == Some(Dispute::Kept) => Fate::Kept,
            Some(record) if record.is_withheld() || may_have_come_later(record) => Fate::Withheld,
            Some(_) => Fate::Kept,
        }
    }
}

/// Those of some takes that the catalog has, and has not deleted.
pub fn undeleted<E: From<CatalogError>>(
    takes: &[Key],
    mut transact: impl FnMut(Vec<Op>) -> Result<Applied, E>,
) -> Result<BTreeSet<Key>, E> {
    let mut undeleted = BTreeSet::new();
    for batch in takes.chunks(update::MAX_BATCH) {
        let ops = Vec::from_iter(batch.iter().map(update::read_record));
        let results = Results::new(ops.clone(), transact(ops)?);
        for key in batch {
            let (record, _) = update::found_record(key, &results)?;
            undeleted.extend(record.filter(|it| !it.deleted).map(|_| key.clone()));
        }
    }
    Ok(undeleted)
}

/// Keeps for good, or else deletes, each withheld take of a call. Returns those.
pub fn settle_withheld<E: From<CatalogError>>(
    call: &CallName,
    keeps: bool,
    mut transact: impl FnMut(Vec<Op>) -> Result<Applied, E>,
) -> Result<Vec<Key>, E> {
    let (scope, mut withheld) = (Scope::Call(call.clone()), Vec::new());
    let mut lookup = Lookup::new(&scope, None, MAX_PAGE);
    loop {
        let results = Results::new(lookup.ops(), transact(lookup.ops())?);
        let Some(page) = lookup.absorb(&results)? else { continue };
        withheld
            .extend(page.items.into_iter().filter(|it| it.record.is_withheld()).map(|it| it.key));
        let Some(next) = page.next else { break };
        lookup = Lookup::new(&scope, Some(&next), MAX_PAGE);
    }
    for key in &withheld {
        change(key, &mut transact, |record, _| {
            match record.as_mut().filter(|it| it.is_withheld()) {
                Some(record) if keeps => record.dispute = Some(Dispute::Kept),
                Some(record) => delete(record, Some(Extent::Take)),
                None => {}
            }
            Ok(())
        })?;
    }
    Ok(withheld)
}

fn delete(record: &mut Record, extent: Option<Extent>) {
    if !record.deleted {
        record.delete(extent);
        record.is_retired = false;
    }
}

/// Stores what `edit` makes of a take's record, given the state of the catalog. It begins again if the record
/// or the epoch changes meanwhile.
fn change<T, E: From<CatalogError>>(
    key: &Key,
    mut transact: impl FnMut(Vec<Op>) -> Result<Applied, E>,
    edit: impl Fn(&mut Option<Record>, &Results) -> Result<T, CatalogError>,
) -> Result<T, E> {
    loop {
        let ops = vec![
            Op::Get(keys::EPOCH.into()),
            Op::Get(keys::ADOPTED.into()),
            Roster::default().refresh(),
            update::read_record(key),
        ];
        let results = Results::new(ops.clone(), transact(ops)?);
        let (old, revision) = update::found_record(key, &results)?;
        let mut new = old.clone();
        let outcome = edit(&mut new, &results)?;
        let mut unchanged = update::same_record(key, old.as_ref(), revision);
        unchanged.push((keys::EPOCH.into(), results.revision_of(keys::EPOCH)));
        let then = update::write(key, old.as_ref(), new.as_ref(), None);
        if new == old
            || took_effect(&transact(vec![Op::If { unchanged, then, otherwise: Vec::new() }])?)
        {
            return Ok(outcome);
        }
    }
}
