//! Which notes a call has, by the listings of its notebook and of its recordings.

use std::collections::{BTreeMap, BTreeSet};

use panorelay_catalog::Terms;
use panorelay_proto::call::CallName;
use panorelay_proto::note::{FRAMES, NoteId, note_take};
use panorelay_proto::recording::{CameraId, Extent, Key, Manifest};
use panorelay_proto::unit::TakeId;

use crate::listing::{Copies, Listing};
use crate::take_name::TakeName;

mod arrival;
mod collection;
#[cfg(test)]
mod tests;

pub use self::arrival::Arrival;
pub use self::collection::Collection;

/// How often a notebook is listed again for a note that changes during each listing.
const MAX_LISTINGS: usize = 4;

/// One version of a note.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Version {
    /// It counts from 1. No two whole versions of a change have one number, since each is [reserved](Notebook::next_number).
    pub number: u64,
    /// When it was written, in milliseconds since 1970.
    pub written_ms: u64,
    /// The take that holds it. That has the number of the take which the note is pinned to.
    pub key: Key,
    /// The id of its visit in the notebook, once it has one.
    pub visit: Option<u64>,
}

/// A recorded take that notes can be pinned to.
#[derive(Clone, Debug, PartialEq)]
pub struct Pinnable {
    /// The id of its recording.
    pub recording: u64,
    /// Its place among the takes of its call.
    pub rank: u64,
    /// Its manifest.
    pub manifest: Manifest,
}

/// How far a take has come. It never goes back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Begun,
    Whole,
    Erased,
    ErasedWithVisit,
}

impl Stage {
    fn of(take: &Manifest) -> Self {
        match take {
            Manifest { extent: Some(Extent::Visit), .. } => Self::ErasedWithVisit,
            Manifest { deleted: true, .. } => Self::Erased,
            Manifest { saved, .. } if saved.covers(&(0..FRAMES).into()) => Self::Whole,
            _ => Self::Begun,
        }
    }
}

/// A call's notes at one moment.
#[derive(Clone, Debug, Default)]
pub struct Notebook {
    /// The version that stands of each note.
    pub notes: BTreeMap<NoteId, Version>,
    /// The last version of each note that has been deleted, by itself or with its recording.
    pub deleted: BTreeMap<NoteId, Version>,
    /// The call's recorded takes, but for deleted ones.
    pub takes: BTreeMap<TakeId, Pinnable>,
    /// Those deleted ones.
    pub deleted_takes: BTreeSet<TakeId>,
    /// When takes were deleted whose cameras have saved later frames under the same number.
    renewed_ms: BTreeMap<TakeId, u64>,
    /// The versions on deleted takes that are yet to be erased.
    pub unerased: BTreeSet<TakeName>,
    /// The versions that a later one has replaced, and that are yet to be erased.
    pub replaced: Vec<(NoteId, Key)>,
    /// When each version was written, be it deleted or unfinished.
    pub writes_ms: Vec<u64>,
    /// Why notes, changes or deletions may be missing.
    pub doubt: Option<String>,
    /// The last version that a change has erased of each note that has no whole one. A listing is not of one moment, so it
    /// may have missed the successor, which the next listing then has.
    torn: BTreeMap<Key, NoteId>,
    /// Each version and each take of the call that it was judged by.
    stages: BTreeMap<Key, Stage>,
    /// The numbers of each note's versions and reservations, in order, be they deleted or unfinished.
    numbers: BTreeMap<NoteId, Vec<u64>>,
}

impl Notebook {
    /// A call's notes, from wherever `list` finds a call's takes.
    pub fn list<E>(
        call: &CallName,
        mut list: impl FnMut(&CallName) -> Result<Listing, E>,
    ) -> Result<Self, E> {
        let mut notebook = list(&call.notebook())?;
        let (mut torn, mut tries) = (Self::torn_in(&notebook), 0);
        let mut doubt = None;
        while !torn.is_empty() && doubt.is_none() {
            let mut later = list(&call.notebook())?;
            later.has_other_archives = false;
            let ids = BTreeSet::from_iter(torn.values().copied());
            let is_torn = |it: &Copies| it.manifest.stream.is_some_and(|id| ids.contains(&id));
            tries += 1;
            doubt = later
                .doubt(None)
                .or((tries > MAX_LISTINGS).then(|| "one keeps being changed".into()));
            notebook.takes.extend(later.takes.into_iter().filter(|it| is_torn(&it.1)));
            let earlier = std::mem::replace(&mut torn, Self::torn_in(&notebook));
            torn.retain(|key, id| ids.contains(id) && !earlier.contains_key(key));
        }
        let mut takes = list(call)?;
        // No take is retired to an archive that is one relay's alone.
        (notebook.has_other_archives, takes.has_other_archives) = (false, false);
        // A take that cannot be read hides no note.
        takes.damaged.clear();
        let doubt = doubt.or(notebook.doubt(None)).or(takes.doubt(None));
        let doubt = doubt.map(|why| format!("notes may be missing: {why}"));
        Ok(Self { doubt, ..Self::of(&notebook, &takes) })
    }

    fn torn_in(notebook: &Listing) -> BTreeMap<Key, NoteId> {
        let mut book = Self::default();
        book.add(notebook.takes.values().map(|it| &it.manifest));
        book.torn
    }

    /// Judges the listing of a notebook. That of its `call` must be no older, so that it shows every deletion.
    pub fn of(notebook: &Listing, call: &Listing) -> Self {
        let mut book = Self::default();
        for visit in call.visits(0, &|_| Terms::default()) {
            for part in &visit.parts {
                let manifest = call.takes[&part.name.key(visit.call.clone())].manifest.clone();
                let take = Pinnable { recording: visit.id, rank: part.rank, manifest };
                book.takes.entry(part.name.take).or_insert(take);
            }
        }
        book.stages
            .extend(call.takes.iter().map(|(key, it)| (key.clone(), Stage::of(&it.manifest))));
        let numbers = call.takes.keys().map(|key| key.take);
        book.deleted_takes = numbers.filter(|it| !book.takes.contains_key(it)).collect();
        call.takes.values().for_each(|it| book.note_renewal(&it.manifest));
        book.add(notebook.takes.values().map(|it| &it.manifest));
        book
    }

    /// Whether it knows all that an `earlier` one did.
    pub fn has_all_of(&self, earlier: &Self) -> bool {
        earlier.stages.iter().all(|(key, stage)| self.stages.get(key) >= Some(stage))
    }

    /// Whether it was judged by this take, be that deleted or unfinished.
    pub fn knows(&self, key: &Key) -> bool {
        self.stages.contains_key(key)
    }

    /// The camera of the call's take of this number, if that has replaced a deleted one.
    pub fn replacement(&self, take: TakeId) -> Option<CameraId> {
        let kept = &self.takes.get(&take)?.manifest;
        let mut all = self.stages.range(Key::of_number(&kept.call, take));
        kept.camera.filter(|_| all.any(|(_, &stage)| stage >= Stage::Erased))
    }

    /// The number for a note's next version, which outranks any that is being saved.
    ///
    /// A change first saves a *reservation* of it, which is a take without words, and lists the notebook again.
    /// It goes on only if that [is the last](Self::is_last). So whoever reads the note later finds the reservation,
    /// even if the catalog has been lost in between.
    pub fn next_number(&self, id: NoteId) -> u64 {
        self.numbers.get(&id).and_then(|all| all.last()).map_or(1, |last| last + 1)
    }

    /// Whether one take alone has this number of a note, and none has a higher.
    pub fn is_last(&self, id: NoteId, number: u64) -> bool {
        let all = self.numbers.get(&id).into_iter().flatten();
        all.filter(|&&it| it >= number).eq([&number])
    }

    /// Notes a take of the call, if it has been deleted and a renewal has its number.
    fn note_renewal(&mut self, old: &Manifest) {
        let Some(Pinnable { manifest: kept, .. }) = self.takes.get(&old.take.id) else { return };
        if let Some(deleted_ms) = old.deleted_ms.filter(|_| old.renewals < kept.renewals) {
            // A deletion that is widened later is dated again, and no note on the renewal is older than its frames.
            let skipped_ms = f64::from(kept.first_own_frame()) * 1000.0 / kept.take.fps;
            let first_ms =
                kept.began_ms.map_or(u64::MAX, |it| it.saturating_add(skipped_ms as u64));
            let at_ms = self.renewed_ms.entry(old.take.id).or_default();
            *at_ms = deleted_ms.min(first_ms).max(*at_ms);
        }
    }

    /// Whether a version was pinned to a take that has been deleted.
    fn is_on_deleted_take(&self, version: &Manifest) -> bool {
        let dates = version.heard_ms.zip(self.renewed_ms.get(&version.take.id));
        self.deleted_takes.contains(&version.take.id)
            || dates.is_some_and(|(saved_ms, &deleted_ms)| saved_ms <= deleted_ms)
    }

    fn add<'a>(&mut self, manifests: impl Iterator<Item = &'a Manifest>) {
        let mut by_note = BTreeMap::<NoteId, Vec<(Version, &Manifest)>>::new();
        for manifest in manifests {
            let take = manifest.take.id;
            if !manifest.deleted && self.is_on_deleted_take(manifest) {
                self.unerased.insert(TakeName::of(&manifest.key()));
            }
            let (Some(id), Some(number)) = (manifest.stream, manifest.stream_ms) else { continue };
            self.stages.insert(manifest.key(), Stage::of(manifest));
            let written_ms = take.0.saturating_add(manifest.span_ms.unwrap_or(0));
            let version =
                Version { number, key: manifest.key(), written_ms, visit: manifest.visit_id() };
            if manifest.take == note_take(take) {
                by_note.entry(id).or_default().push((version, manifest));
            }
        }
        for (id, mut versions) in by_note {
            versions.sort_by(|one, other| one.0.cmp(&other.0));
            let writes = versions.chunk_by(|one, other| one.0.number == other.0.number);
            // No version is dated before its take's number, which a camera's clock may have put in the future.
            let date = |(it, take): &(Version, &Manifest)| {
                it.written_ms.min(take.heard_ms.unwrap_or(u64::MAX))
            };
            self.writes_ms.extend(writes.filter_map(|it| it.last().map(date)));
            self.numbers.insert(id, versions.iter().map(|it| it.0.number).collect());
            // A deletion covers a change that was saved at the same time, whose take may not be a tombstone yet.
            let is_deleted = versions.iter().any(|(_, manifest)| {
                manifest.extent == Some(Extent::Visit) || self.is_on_deleted_take(manifest)
            });
            let whole = versions.iter().rposition(|it| Stage::of(it.1) == Stage::Whole);
            let erased =
                versions.iter().rfind(|it| it.1.deleted).filter(|_| whole.is_none() && !is_deleted);
            let replaced = erased.filter(|it| it.1.extent == Some(Extent::Take));
            self.torn.extend(replaced.map(|it| (it.0.key.clone(), id)));
            match whole.filter(|_| !is_deleted) {
                Some(stands) => {
                    let earlier = versions[..stands].iter().filter(|it| !it.1.deleted);
                    self.replaced.extend(earlier.map(|it| (id, it.0.key.clone())));
                    self.notes.insert(id, versions.swap_remove(stands).0);
                }
                None if is_deleted || versions.iter().all(|it| it.1.deleted) => {
                    self.deleted.extend(versions.pop().map(|it| (id, it.0)));
                }
                // It is being saved, or its writer has died before it could be confirmed.
                None => {}
            }
        }
    }
}
