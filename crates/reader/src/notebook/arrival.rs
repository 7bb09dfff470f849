//! What an import does with a version of a note that a file brings.

use panorelay_proto::note::NoteId;
use panorelay_proto::recording::{Key, Manifest};

use super::{Notebook, Stage};

/// What becomes of such a version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arrival {
    /// It is saved under this number.
    New(u64),
    /// The call has had it, or has a later one from the same source.
    Known,
    /// Its note has been changed here too, and saving it would erase that change.
    Changed,
    /// Its note has been deleted here, or its take has.
    Deleted,
}

impl Notebook {
    /// Judges the version of the manifest `source`, which would have this id and this key here.
    pub fn arrival(&self, source: &Manifest, id: NoteId, key: &Key) -> Arrival {
        if self.deleted.contains_key(&id) || self.deleted_takes.contains(&key.take) {
            return Arrival::Deleted;
        }
        let number = source.stream_ms.unwrap_or(1);
        let Some(here) = self.notes.get(&id) else { return Arrival::New(number) };
        // Only a change that is made here has a reservation of the same number.
        let is_changed = self.numbers[&id].iter().filter(|&&it| it == here.number).count() > 1;
        let written_ms = key.take.0.saturating_add(source.length_ms());
        if self.stages.get(key) >= Some(&Stage::Whole) {
            Arrival::Known
        } else if is_changed {
            Arrival::Changed
        } else if number <= here.number || written_ms < here.written_ms {
            Arrival::Known
        } else {
            // A change that is being made here has at least this number, and a later date, so it stands.
            Arrival::New(here.number + 1)
        }
    }
}
