//! Which notes `note.saved` and `note.deleted` tell of.
//!
//! The catalog marks each version of a note that is saved or deleted, as it marks an ended take. The notebook is
//! then listed, and each marked note is told of unless its last event says the same.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A note as an event names it. Its words are left out, since events outlast a deletion.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NamedNote {
    /// Its id in the call's notes.
    pub id: String,
    /// It counts the note's changes, from 1.
    pub version: u64,
    /// The take that it is pinned to.
    pub take: u64,
}

/// How a note stands.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NoteState {
    /// The note.
    pub note: NamedNote,
    /// Whether it has been deleted.
    pub is_deleted: bool,
}

/// A note as it is listed.
#[derive(Clone, Debug)]
pub struct ListedNote {
    /// How it stands.
    pub state: NoteState,
    /// The id of its visit in the notebook, which its marks have.
    pub visit: Option<u64>,
    /// When its last version was written, in milliseconds since 1970.
    pub written_ms: u64,
}
