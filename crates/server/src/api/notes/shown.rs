//! Finding the notes that an asker may read, and how the API shows them.

use std::io;
use std::sync::Arc;

use panorelay_control::note_rights::Place;
use panorelay_proto::note::{Note, NoteId, NotePart};
use panorelay_proto::unit::TakeId;
use panorelay_reader::{Notebook, Version};
use serde::Serialize;
use utoipa::ToSchema;

use super::asker::Asker;
use crate::api::answer::{Answer, forbidden, not_found};

/// A note that stands, with its words.
pub struct Found {
    pub id: NoteId,
    pub version: Version,
    pub note: Note,
}

/// Words that are pinned to a direction and a moment.
#[derive(Serialize, ToSchema)]
#[schema(as = Note)]
pub struct Shown {
    pub id: String,
    /// It counts the note's changes, from 1.
    pub version: u64,
    pub text: String,
    /// What its author calls themselves.
    pub author: String,
    /// The viewer that its author's token names. Only the owner is told.
    pub viewer: Option<String>,
    /// It is the same in all notes of one author, and is that author's `you`.
    pub author_key: Option<String>,
    /// The id of its recording, or null if its take was not recorded.
    pub recording: Option<u64>,
    /// The take that it is pinned to.
    pub take: u64,
    /// Its moment, in seconds from the start of that take.
    pub at_s: f64,
    /// About when that moment was, in milliseconds since 1970.
    pub time_ms: u64,
    /// Rightward from straight ahead.
    pub yaw_deg: f32,
    /// Upward from the horizon.
    pub pitch_deg: f32,
    /// When it was written, in milliseconds since 1970.
    pub made_ms: u64,
    /// When it was last changed, likewise.
    pub changed_ms: u64,
    pub has_snapshot: bool,
    pub has_photo: bool,
    /// Plays its moment, and does nothing else. It bears the token that asked if that only plays. Otherwise it works
    /// for a day, unless that token expires or is revoked first. Null if that token cannot play the moment.
    pub link: Option<String>,
}

pub fn place_of(book: &Notebook, take: TakeId) -> Option<Place> {
    let it = book.takes.get(&take)?;
    Some(Place { recording: it.recording, rank: it.rank, fps: it.manifest.take.fps })
}

fn check_whole(book: &Notebook) -> io::Result<()> {
    book.doubt.clone().map(io::Error::other).map_or(Ok(()), Err)
}

impl Shown {
    /// It as anyone may see it.
    pub fn public(book: &Notebook, Found { id, version, note }: &Found) -> Self {
        let (take, recorded) = (version.key.take.0, book.takes.get(&version.key.take));
        let time_ms = match recorded {
            Some(it) => it.manifest.filmed_ms(note.at_s),
            // Only a camera's clock has dated a take that is not recorded.
            None => note.moment_ms.unwrap_or(take.saturating_add((note.at_s * 1000.0) as u64)),
        };
        Self {
            id: id.to_string(),
            version: version.number,
            text: note.text.clone(),
            author: note.author.name.clone(),
            viewer: None,
            author_key: note.author.key.clone(),
            recording: recorded.map(|it| it.recording),
            take,
            at_s: note.at_s,
            time_ms,
            yaw_deg: note.yaw_deg,
            pitch_deg: note.pitch_deg,
            made_ms: note.made_ms,
            changed_ms: note.changed_ms,
            has_snapshot: note.has_snapshot,
            has_photo: note.has_photo,
            link: None,
        }
    }
}

/// Which notes a request is about.
#[derive(Clone, Copy)]
enum Wanted {
    Any,
    One(NoteId),
}

impl Asker {
    /// The call's notes. It fails if any may be missing.
    pub async fn notebook(&self) -> io::Result<Arc<Notebook>> {
        let book = self.known_notes().await?;
        check_whole(&book).map(|()| book)
    }

    /// The same for a request about one note, which may be another cluster's.
    pub async fn notebook_with(&self, id: NoteId) -> io::Result<Arc<Notebook>> {
        let book = self.listed(Wanted::One(id)).await?;
        check_whole(&book).map(|()| book)
    }

    /// Its listing looks for other clusters' notes, unless the one that is wanted is known.
    async fn listed(&self, wanted: Wanted) -> io::Result<Arc<Notebook>> {
        if let Wanted::One(id) = wanted {
            let book = self.known_notes().await?;
            if book.notes.contains_key(&id) || book.deleted.contains_key(&id) {
                return Ok(book);
            }
        }
        let sources = (self.site.recordings(), &self.site.directory.store);
        self.site.notes.list_with_others(sources, self.site.event_objects(), &self.call).await
    }

    /// Those that are known, which do for adding one while the archive is down.
    pub async fn known_notes(&self) -> io::Result<Arc<Notebook>> {
        let sources = (self.site.recordings(), &self.site.directory.store);
        self.site.notes.list(sources, &self.call).await
    }

    pub fn reaches(&self, book: &Notebook, take: TakeId) -> bool {
        self.rights.reaches(take, &|it| place_of(book, it))
    }

    /// Fails unless it may change or delete a note.
    pub fn check_change(&self, book: &Notebook, Found { version, note, .. }: &Found) -> Answer<()> {
        self.rights
            .check_change(note, version.key.take, &|it| place_of(book, it))
            .map_err(forbidden)
    }

    /// Those of the wanted notes that it may read, in the order of their moments. It fails if any is out of reach.
    pub async fn find(
        &self,
        is_wanted: impl Fn(&Notebook, NoteId, TakeId) -> bool,
    ) -> Answer<(Arc<Notebook>, Vec<Found>)> {
        self.find_in((Wanted::Any, check_whole), is_wanted).await
    }

    /// The same, from a listing that passes a `check`.
    async fn find_in(
        &self,
        (wanted, check): (Wanted, impl Fn(&Notebook) -> io::Result<()>),
        is_wanted: impl Fn(&Notebook, NoteId, TakeId) -> bool,
    ) -> Answer<(Arc<Notebook>, Vec<Found>)> {
        let mut outcome = self.try_to_find((wanted, &check), &is_wanted).await?;
        // A version may be replaced or deleted between the listing and the read.
        for _ in 0..2 {
            if outcome.is_err() {
                outcome = self.try_to_find((wanted, &check), &is_wanted).await?;
            }
        }
        let why = |id| {
            format!("note {id} is out of reach: if it is lost for good, the owner can delete it")
        };
        Ok(outcome.map_err(|id| io::Error::other(why(id)))?)
    }

    async fn try_to_find(
        &self,
        (wanted, check): (Wanted, &impl Fn(&Notebook) -> io::Result<()>),
        is_wanted: &impl Fn(&Notebook, NoteId, TakeId) -> bool,
    ) -> io::Result<Result<(Arc<Notebook>, Vec<Found>), NoteId>> {
        let book = self.listed(wanted).await?;
        check(&book)?;
        let wanted = Vec::from_iter(book.notes.iter().filter(|&(&id, it)| {
            is_wanted(&book, id, it.key.take) && self.reaches(&book, it.key.take)
        }));
        let keys = wanted.iter().map(|(_, it)| it.key.clone()).collect();
        let words = self.site.notes.read(self.site.recordings(), keys, NotePart::Words).await?;
        let mut found = Vec::new();
        for (&id, version) in wanted {
            let Some(note) = words.get(&version.key).and_then(|it| Note::decode(it)) else {
                return Ok(Err(id));
            };
            if self.rights.may_read(&note, version.key.take, &|it| place_of(&book, it)) {
                found.push(Found { id, version: version.clone(), note });
            }
        }
        found.sort_by_key(|Found { version, note, .. }| {
            let take = version.key.take;
            let rank = place_of(&book, take).map_or(take.0, |it| it.rank);
            (rank, (note.at_s * 1000.0) as u64, note.made_ms)
        });
        Ok(Ok((book, found)))
    }

    /// One note that it may read.
    pub async fn find_one(&self, id: NoteId) -> Answer<(Arc<Notebook>, Found)> {
        self.find_one_in(check_whole, id).await
    }

    /// One that it has just saved. The catalog has that, whatever the archive has.
    pub async fn find_saved(&self, id: NoteId) -> Answer<(Arc<Notebook>, Found)> {
        self.find_one_in(|_| Ok(()), id).await
    }

    async fn find_one_in(
        &self,
        check: impl Fn(&Notebook) -> io::Result<()>,
        id: NoteId,
    ) -> Answer<(Arc<Notebook>, Found)> {
        let (book, mut found) =
            self.find_in((Wanted::One(id), check), |_, other, _| other == id).await?;
        Ok((book, found.pop().ok_or(not_found("there is no such note"))?))
    }

    /// Notes as this asker is shown them.
    pub async fn show_all(&self, book: &Notebook, found: &[Found]) -> Vec<Shown> {
        let show = |found: &Found| {
            let viewer = found.note.author.viewer.clone().filter(|_| self.rights.is_owner);
            Shown { viewer, ..Shown::public(book, found) }
        };
        let mut shown = Vec::from_iter(found.iter().map(show));
        self.add_links(book, &mut shown).await;
        shown
    }

    /// The same for one.
    pub async fn show(&self, book: &Notebook, found: &Found) -> Shown {
        self.show_all(book, std::slice::from_ref(found)).await.remove(0)
    }
}
