//! Reading each note on some takes once, while changes erase the versions that were listed.

use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::note::NoteId;
use panorelay_proto::recording::Key;
use panorelay_proto::unit::TakeId;

use super::Notebook;
use crate::listing::Listing;

/// Which notes have been read so far, in one or more passes over a notebook.
#[derive(Debug, Default)]
pub struct Collection {
    takes: BTreeSet<TakeId>,
    done: BTreeSet<NoteId>,
    /// The versions that this pass has yet to read.
    wanted: BTreeMap<Key, NoteId>,
    /// The versions that were found replaced without a successor, and how many of them are new in this pass.
    erased: BTreeSet<Key>,
    newly_erased: usize,
}

impl Collection {
    /// One of the notes on these takes.
    pub fn new(takes: BTreeSet<TakeId>) -> Self {
        Self { takes, ..Self::default() }
    }

    /// Takes in a new listing of the notebook. That of its `call` says which takes are deleted.
    pub fn begin_pass(&mut self, notebook: &Listing, call: &Listing) {
        let Notebook { notes, torn, .. } = Notebook::of(notebook, call);
        let standing = notes.into_iter().map(|(id, it)| (it.key, id));
        let is_unread =
            |(key, id): &(Key, NoteId)| self.takes.contains(&key.take) && !self.done.contains(id);
        let wanted = standing.filter(is_unread).collect();
        let torn = Vec::from_iter(torn.into_iter().filter(is_unread).map(|it| it.0));
        let known = self.erased.len();
        self.erased.extend(torn);
        (self.wanted, self.newly_erased) = (wanted, self.erased.len() - known);
    }

    /// Takes in that a version has been read whole, and says whether it is wanted.
    pub fn add(&mut self, version: &Key) -> bool {
        self.wanted.remove(version).is_some_and(|id| self.done.insert(id))
    }

    /// How many notes it has.
    pub fn count(&self) -> usize {
        self.done.len()
    }

    /// How many more there may be, after a pass.
    pub fn lacking(&self) -> usize {
        self.wanted.len() + self.newly_erased
    }
}
