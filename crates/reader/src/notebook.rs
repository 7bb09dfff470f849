//! Which notes a call has, by the listings of its notebook and of its recordings.

use std::collections::{BTreeMap, BTreeSet};

use panorelay_catalog::Terms;
use panorelay_proto::note::{FRAMES, NoteId, note_take};
use panorelay_proto::recording::{Extent, Key, Manifest};
use panorelay_proto::unit::TakeId;

use crate::listing::Listing;

/// One version of a note.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Version {
    /// It counts from 1. No two whole versions of a change have one number, since each is [reserved](Notebook::next_number).
    pub number: u64,
    /// When it was written, in milliseconds since 1970.
    pub written_ms: u64,
    /// The take that holds it. That has the number of the take which the note is pinned to.
    pub key: Key,
    /// The id of its visit in the notebook, once it has one. No other note is in that.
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
    /// Those of them that have notes which are yet to be erased.
    pub unerased_takes: BTreeSet<TakeId>,
    /// The versions that a later one has replaced, and that are yet to be erased.
    pub replaced: Vec<(NoteId, Key)>,
    /// When each version was written, be it deleted or unfinished.
    pub writes_ms: Vec<u64>,
    /// The numbers of each note's versions and reservations, in order, be they deleted or unfinished.
    numbers: BTreeMap<NoteId, Vec<u64>>,
}

impl Notebook {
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
        let numbers = call.takes.keys().map(|key| key.take);
        book.deleted_takes = numbers.filter(|it| !book.takes.contains_key(it)).collect();
        book.add(notebook.takes.values().map(|it| &it.manifest));
        book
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

    fn add<'a>(&mut self, manifests: impl Iterator<Item = &'a Manifest>) {
        let mut by_note = BTreeMap::<NoteId, Vec<(Version, &Manifest)>>::new();
        for manifest in manifests {
            let take = manifest.take.id;
            if !manifest.deleted && self.deleted_takes.contains(&take) {
                self.unerased_takes.insert(take);
            }
            let (Some(id), Some(number)) = (manifest.stream, manifest.stream_ms) else { continue };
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
            self.writes_ms.extend(writes.filter_map(|it| Some(it.last()?.0.written_ms)));
            self.numbers.insert(id, versions.iter().map(|it| it.0.number).collect());
            // A deletion covers a change that was saved at the same time, whose take may not be a tombstone yet.
            let is_deleted = versions.iter().any(|(version, manifest)| {
                manifest.extent == Some(Extent::Visit)
                    || self.deleted_takes.contains(&version.key.take)
            });
            let is_whole = |it: &Manifest| !it.deleted && it.saved.covers(&(0..FRAMES).into());
            match versions.iter().rposition(|it| is_whole(it.1)).filter(|_| !is_deleted) {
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

#[cfg(test)]
mod tests {
    use panorelay_proto::recording::{CameraId, TakeSecret};

    use super::*;

    fn version(note: &str, number: u64, frames: u32) -> Manifest {
        let secret = TakeSecret::new(format!("{note} {number}").as_bytes());
        Manifest {
            camera: Some(CameraId::of(Some(secret), "")),
            stream: Some(NoteId::new(note.as_bytes())),
            stream_ms: Some(number),
            saved: (0..frames).into(),
            ..Manifest::new("hall@notes".parse().unwrap(), note_take(TakeId(5)))
        }
    }

    fn standing(book: &Notebook) -> Vec<u64> {
        book.notes.values().map(|it| it.number).collect()
    }

    #[test]
    fn the_last_whole_version_stands_and_only_earlier_ones_are_to_be_erased() {
        let (mut book, all) = (Notebook::default(), [(1, 3), (2, 3), (3, 2)]);
        let all = all.map(|(number, frames)| version("a", number, frames));
        book.add(all.iter().chain([&version("unfinished", 1, 1)]));
        assert_eq!(standing(&book), [2]);
        assert_eq!(book.replaced, [(NoteId::new(b"a"), all[0].key())]);
        assert!(book.deleted.is_empty());
    }

    /// Three changes take their steps in every order, as if nothing had them take turns.
    #[test]
    fn of_the_changes_that_go_ahead_each_has_a_higher_number_than_the_last() {
        let (id, mut contests) = (NoteId::new(b"a"), 0);
        for order in 0..3_u32.pow(12) {
            let turns = (0..12).map(|nth| (order / 3_u32.pow(nth) % 3) as usize);
            if (0..3).any(|writer| turns.clone().filter(|&it| it == writer).count() != 4) {
                continue;
            }
            let (mut all, mut steps) = (vec![version("a", 1, 3)], [0; 3]);
            let (mut numbers, mut checked) = ([None; 3], Vec::new());
            for writer in turns {
                let mut book = Notebook::default();
                book.add(all.iter());
                steps[writer] += 1;
                match (steps[writer], numbers[writer]) {
                    (1, _) => numbers[writer] = Some(book.next_number(id)),
                    (2, Some(number)) => all.push(version("a", number, 1)),
                    (3, Some(number)) if book.is_last(id, number) => checked.push(number),
                    (4, Some(number)) => all.push(version("a", number, 3)),
                    _ => numbers[writer] = None,
                }
            }
            assert!(checked.is_sorted_by(|earlier, later| earlier < later), "{order}: {checked:?}");
            contests += usize::from(checked.len() > 1);
        }
        assert!(contests > 0);
    }

    #[test]
    fn a_change_does_not_bring_back_a_note_that_was_deleted_meanwhile() {
        let (mut book, mut first) = (Notebook::default(), version("a", 1, 3));
        first.delete(Extent::Visit);
        book.add([first, version("a", 2, 3)].iter());
        assert_eq!((standing(&book), book.deleted.len()), (vec![], 1));
    }

    #[test]
    fn a_note_is_gone_as_soon_as_its_take_is() {
        let mut book = Notebook { deleted_takes: [TakeId(5)].into(), ..Notebook::default() };
        book.add([version("a", 1, 3)].iter());
        assert_eq!((standing(&book), book.deleted.len()), (vec![], 1));
        assert_eq!(book.unerased_takes, [TakeId(5)].into());
    }
}
