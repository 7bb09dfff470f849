//! One change to one take's record: what the record becomes, and the operations that write it.

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{Extent, Key, Manifest};
use panorelay_store::{Op, Revision};

use crate::encoding::encode;
use crate::ended;
use crate::interface::{CatalogError, Config, Inspection, Stored};
use crate::keys;
use crate::progress::{Holder, Progress};
use crate::record::{Belonging, Record};
use crate::results::{Results, put_empty};

/// The most records in one transaction. It leaves each room for [`MAX_SIDE_KEYS`] more operations.
pub const MAX_BATCH: usize = 64;
/// The most index and inbox keys that are written with one record. A holder that gets no
/// notice learns the news at its next scan.
const MAX_SIDE_KEYS: usize = 32;
/// A commit may not break a take's saved frames into more runs than this. A publisher begins a new take long before.
const MAX_SAVED_RUNS: usize = 4096;
/// Only a commit may make a record larger than this, and a batch ends once its records have as much together.
pub const MAX_RECORD_BYTES: usize = 192 << 10;
/// Commits have so much more room, so that what holders report of their disks never stops a camera.
const COMMIT_RESERVE_BYTES: usize = 32 << 10;

/// A camera's request to have frames confirmed.
#[derive(Clone, Debug)]
pub struct Commit {
    pub manifest: Manifest,
    pub progress: Progress,
}

/// All that one relay has to say of a take at one moment.
pub struct Update<'a> {
    pub key: &'a Key,
    pub config: &'a Config,
    /// What its disk has.
    pub stored: Option<Stored>,
    /// Whether its disk may have more, which it cannot read at present.
    pub may_have_more: bool,
    /// Whether that is its report to a rebuild.
    pub is_recovery: bool,
    /// Whether a scan has come upon the take.
    pub is_found: bool,
    /// The take's entry in its progress key.
    pub progress: Option<&'a Progress>,
    pub commit: Option<&'a Commit>,
    /// The take as it has been placed.
    pub placed: Option<&'a Manifest>,
    /// Whether it will go on committing through its progress key.
    pub is_writer: bool,
    pub deletes: Option<Extent>,
    /// The date, in milliseconds since 1970.
    pub wall_clock_ms: u64,
    /// The final manifest that it has put in the archive.
    pub retired: Option<&'a Manifest>,
    pub inspection: Option<&'a Inspection>,
}

/// For so long a deletion may have had no event. If it has had one, that is still kept, and so is not repeated.
const UNTOLD_MS: u64 = 7 * 86_400_000;

/// The commit would make the record too large.
pub struct TooLarge;

impl Update<'_> {
    /// What a record becomes. None stands for no record.
    pub fn apply(&self, old: Option<&Record>) -> Result<Option<Record>, TooLarge> {
        let Some(mut record) = old.cloned().or_else(|| self.new_record()) else { return Ok(None) };
        if let Some(progress) =
            self.progress.filter(|_| record.writers.contains(&self.config.relay))
        {
            record.progress.merge(progress);
        }
        if let Some(placed) = self.placed {
            record.place(placed);
        }
        if self.deletes.is_some_and(|extent| !record.has_outgrown(self.key, extent)) {
            if self.deletes >= Some(Extent::Take) && self.deletes > record.belonging.extent {
                record.deleted_ms = record.deleted_ms.max(Some(self.wall_clock_ms));
            }
            record.delete(self.deletes);
        }
        if let Some(commit) = self.commit.filter(|_| !record.deleted) {
            let most_runs = MAX_SAVED_RUNS.max(record.progress.saved.run_count());
            record.progress.merge(&commit.progress);
            record.merge_manifest(&commit.manifest);
            let is_too_large = record.progress.saved.run_count() > most_runs
                || encode(&record).len() > MAX_RECORD_BYTES + COMMIT_RESERVE_BYTES;
            if !commit.progress.saved.is_empty() && is_too_large {
                return Err(TooLarge);
            }
        }
        record.writers.remove(&self.config.relay);
        record.writers.extend((self.is_writer && !record.deleted).then_some(self.config.relay));
        let mut reported = record.clone();
        self.report(&mut reported);
        if let Some(inspection) = self.inspection.filter(|_| !record.deleted) {
            reported.note_inspection(inspection);
        }
        let reported_bytes = encode(&reported).len();
        if reported_bytes <= MAX_RECORD_BYTES || reported_bytes <= encode(&record).len() {
            record = reported;
        } else if self.is_recovery {
            record.doubt();
        }
        if self.retired.is_some_and(|manifest| record.is_replaced_by(manifest)) {
            (record.is_retired, record.progress.copies) = (true, Default::default());
            return Ok(Some(record));
        }
        // Any change brings a retired record back under the audit.
        record.is_retired &= old == Some(&record);
        Ok(Some(record))
    }

    /// Whether a record says more than the relay's own manifest.
    pub fn is_news(&self, record: &Record) -> bool {
        let stored = self.stored.as_ref().map(|stored| &stored.manifest);
        stored.or(self.commit.map(|commit| &commit.manifest)).is_some_and(|own| {
            let mut merged = own.clone();
            merged.merge(&record.manifest(self.key));
            Manifest { holders: own.holders.clone(), heard_ms: own.heard_ms, ..merged } != *own
        })
    }

    /// An empty record, if the take needs one. A manifest that outlives its frames needs one only in a
    /// rebuild, so that a read fails if the archive no longer has them.
    fn new_record(&self) -> Option<Record> {
        // A note's deletion has an event, whose mark may have been lost along with the catalog.
        let may_be_untold = |it: &Manifest| {
            let since_ms = self.wall_clock_ms.saturating_sub(UNTOLD_MS);
            // A tombstone without a date is later than its note.
            it.call.is_notebook() && it.deleted_ms.or(it.heard_ms) >= Some(since_ms)
        };
        let needs_record = |Stored { manifest, frames, .. }: &&Stored| {
            !frames.is_empty()
                || match manifest.deleted {
                    true => {
                        !manifest.archived.erased || self.is_recovery && may_be_untold(manifest)
                    }
                    false => self.is_recovery,
                }
        };
        let tombstone = self.deletes.map(|_| Manifest::tombstone(self.key.clone()));
        let manifest = (self.commit.map(|commit| &commit.manifest))
            .or(self.stored.as_ref().filter(needs_record).map(|stored| &stored.manifest))
            .or(tombstone.as_ref())?;
        Some(Record::new(&manifest.take, &self.config.region))
    }

    /// Lists this relay for exactly what its disk has. That never shrinks what is owed, so a disk that
    /// has been rolled back need not be recognised as such.
    fn report(&self, record: &mut Record) {
        let own = Holder { relay: self.config.relay, disk: self.config.disk.unwrap_or_default().0 };
        let listed = record.progress.copies.on(|holder| holder == own).without(record.archived());
        record.progress.copies.remove(own.relay);
        record.unreadable.remove(own.relay);
        let has_erased = self.stored.as_ref().is_some_and(|stored| stored.manifest.deleted);
        if has_erased && self.stored.as_ref().is_some_and(|stored| !stored.awaits_tombstone) {
            record.keepers.retain(|keeper| keeper.relay != own.relay);
            record.keepers.insert(own);
        }
        if self.may_have_more && !has_erased {
            record.progress.copies.add(own, &listed);
            let found = self.stored.as_ref().map(|stored| stored.frames.clone());
            record.unreadable.add(own, &listed.without(&found.unwrap_or_default()));
        }
        let Some(stored) = &self.stored else { return };
        record.progress.copies.add(own, &stored.frames);
        record.unreadable.add(own, &stored.unreadable);
        if self.is_recovery {
            record.recover(&stored.manifest, &stored.frames);
        } else if self.is_found && record.writers.is_empty() {
            record.recover(&stored.manifest, &Default::default());
        }
        record.merge_manifest(&stored.manifest);
    }
}

/// The operations that replace a record, keep the index in step, and tell holders other than `author`
/// what they must act on.
pub fn write(
    key: &Key,
    old: Option<&Record>,
    new: Option<&Record>,
    author: Option<RelayId>,
) -> Vec<Op> {
    let [before, after] = [old, new].map(|record| record.map(Record::relays).unwrap_or_default());
    let in_index = |&relay| keys::take(&keys::index(relay), key);
    let replace = |prefix, record: Option<&Record>| match record {
        Some(record) => Op::Put(keys::take(prefix, key), encode(record)),
        None => Op::Delete(keys::take(prefix, key)),
    };
    let mut ops = vec![replace(keys::TAKES, new.filter(|it| !it.is_retired))];
    if old.iter().chain(&new).any(|it| it.is_retired) {
        ops.push(replace(keys::RETIRED, new.filter(|it| it.is_retired)));
    }
    ops.extend(new.and_then(|new| ended::mark_change(key, old, new)));
    ops.extend(after.difference(&before).map(in_index).map(put_empty));
    ops.extend(before.difference(&after).map(in_index).map(Op::Delete));
    if old.zip(new).is_some_and(|(old, new)| concerns_holders(key, old, new)) {
        let others = after.iter().filter(|&&relay| Some(relay) != author);
        ops.extend(others.map(|&relay| notify(relay, key)));
    }
    ops.truncate(MAX_SIDE_KEYS);
    ops
}

/// Whether a take has been placed or deleted, has ended or has lost a writer. The last matters since a writer's
/// receipts may list a holder for frames that it has since lost or dropped.
fn concerns_holders(key: &Key, old: &Record, new: &Record) -> bool {
    let facts = |it: &Record| {
        let Belonging { visit, extent, is_end_confirmed, .. } = it.belonging;
        (it.deleted, it.rank, visit, extent, is_end_confirmed)
    };
    facts(new) != facts(old)
        || !old.writers.is_subset(&new.writers)
        || new.manifest(key).is_closed() && !old.manifest(key).is_closed()
}

/// Asks a relay to read a take's record.
pub fn notify(relay: RelayId, key: &Key) -> Op {
    put_empty(keys::take(&keys::inbox(relay), key))
}

/// Reads a take's record, wherever it is. Its key under [`keys::TAKES`] is read in any case.
pub fn read_record(key: &Key) -> Op {
    let [audited, retired] = [keys::TAKES, keys::RETIRED].map(|prefix| keys::take(prefix, key));
    Op::If {
        unchanged: vec![(audited.clone(), Revision::ABSENT)],
        then: vec![Op::Get(audited.clone()), Op::Get(retired)],
        otherwise: vec![Op::Get(audited)],
    }
}

/// The record that [`read_record`] has found, if any, and its revision.
pub fn found_record(
    key: &Key,
    results: &Results,
) -> Result<(Option<Record>, Revision), CatalogError> {
    let retired = keys::take(keys::RETIRED, key);
    let is_retired = results.entry(&retired).is_some();
    let name = if is_retired { retired } else { keys::take(keys::TAKES, key) };
    let mut record = results.value::<Record>(&name)?;
    if let Some(record) = &mut record {
        record.is_retired = is_retired;
    }
    Ok((record, results.revision_of(&name)))
}

/// The comparisons that hold while a take has no record.
pub fn no_record(key: &Key) -> Vec<(String, Revision)> {
    [keys::TAKES, keys::RETIRED].map(|prefix| (keys::take(prefix, key), Revision::ABSENT)).into()
}

/// Does `then` if a take's record is still `old`, of this revision, and otherwise reads it.
pub fn if_record_unchanged(
    key: &Key,
    old: Option<&Record>,
    revision: Revision,
    then: Vec<Op>,
) -> Op {
    Op::If { unchanged: same_record(key, old, revision), then, otherwise: vec![read_record(key)] }
}

/// The comparisons that hold while a take's record is still `old`, of this revision.
pub fn same_record(key: &Key, old: Option<&Record>, revision: Revision) -> Vec<(String, Revision)> {
    let prefix = old.map(|old| if old.is_retired { keys::RETIRED } else { keys::TAKES });
    prefix.map_or_else(|| no_record(key), |it| vec![(keys::take(it, key), revision)])
}

/// The size of the values that operations may put.
pub fn put_bytes(ops: &[Op]) -> usize {
    let of_one = |op: &Op| match op {
        Op::Put(key, value) => key.len() + value.len(),
        Op::If { then, otherwise, .. } => put_bytes(then) + put_bytes(otherwise),
        Op::Get(_) | Op::List(_) | Op::Delete(_) => 0,
    };
    ops.iter().map(of_one).sum()
}

/// Divides operations into transactions within the store's limits, and gives the length of each.
pub fn batches(ops: Vec<Op>) -> Vec<(Vec<Op>, usize)> {
    let (mut batches, mut bytes) = (Vec::<Vec<Op>>::new(), 0);
    for op in ops {
        let size = put_bytes(std::slice::from_ref(&op));
        match batches.last_mut().filter(|it| it.len() < MAX_BATCH && bytes < MAX_RECORD_BYTES) {
            Some(batch) => batch.push(op),
            None => {
                batches.push(vec![op]);
                bytes = 0;
            }
        }
        bytes += size;
    }
    batches.into_iter().map(|batch| (batch.len(), batch)).map(|(len, batch)| (batch, len)).collect()
}
