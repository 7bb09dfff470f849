//! Saving, reading and erasing a call's notes, which are takes of its notebook. Every method blocks.

use std::collections::BTreeMap;
use std::io;

use axum::body::Bytes;
use panorelay_node::recording::operate;
use panorelay_proto::call::CallName;
use panorelay_proto::note::{Note, NoteId, NotePart};
use panorelay_proto::recording::{Extent, Key, Manifest, RecordMode, RecordedFrame};
use panorelay_proto::unit::{Frame, TakeId};
use panorelay_proto::units::TimeDelta;
use panorelay_publisher::{Config, Publisher, Saving, Scratch, Spool, spool_note};
use panorelay_reader::{Finding, Notebook, Request, TakeName, Task};

use super::Recordings;

/// How long a note waits while nothing of it is saved. A relay's death costs it a few seconds.
const PATIENCE: TimeDelta = TimeDelta::secs(15.0);

impl Recordings {
    /// A call's notes, from the same sources as its recordings. It fails if any may be missing.
    pub fn notebook(&self, call: &CallName) -> io::Result<Notebook> {
        self.list_notes(call, Task::List)
    }

    /// Those that the catalog has, which costs the archive nothing.
    pub(crate) fn notebook_in_catalog(&self, call: &CallName) -> io::Result<Notebook> {
        self.list_notes(call, Task::ListCatalog)
    }

    fn list_notes(&self, call: &CallName, task: Task) -> io::Result<Notebook> {
        let mut book = Notebook::list(call, |it| self.first_page(self.request(Some(it), task)))?;
        book.doubt.take().map(io::Error::other).map_or(Ok(book), Err)
    }

    /// One part of each of these versions of one call's notes, as far as they are within reach.
    pub(crate) fn read_notes(
        &self,
        keys: &[Key],
        part: NotePart,
    ) -> io::Result<BTreeMap<Key, Bytes>> {
        let (mut found, mut present) = (BTreeMap::new(), None);
        let Some(first) = keys.first() else { return Ok(found) };
        let request = Request {
            take: Some(first.take).filter(|&take| keys.iter().all(|it| it.take == take)),
            camera: first.camera.filter(|_| keys.len() == 1),
            named: keys.iter().map(TakeName::of).collect(),
            frames: part as Frame..part as Frame + 1,
            ..self.request(Some(&first.call), Task::Fetch)
        };
        for finding in operate(request, self.trust.clone())? {
            match finding? {
                Finding::Take(manifest) => present = Some(manifest.key()),
                Finding::Frame { frame, .. } if frame.frame == part as Frame => {
                    found.extend(
                        present.clone().zip(frame.units.first().map(|it| it.bytes.clone())),
                    );
                }
                _ => {}
            }
        }
        Ok(found)
    }

    /// Saves one version of a note as a camera would, and returns once the catalog has confirmed it. The entries must
    /// be shards, and the token must have the right to publish.
    pub fn save_note(
        &self,
        (call, take): (&CallName, TakeId),
        name: (NoteId, u64),
        (note, pictures): (&Note, [Option<Bytes>; 2]),
    ) -> io::Result<()> {
        self.save_take(name.0, note.manifest(call, take, name), note.frames(take, pictures))
    }

    /// The same for the [reservation](Notebook::next_number) of that version's number.
    pub fn reserve_note(
        &self,
        (call, take): (&CallName, TakeId),
        name: (NoteId, u64),
        note: &Note,
    ) -> io::Result<()> {
        // So it sorts before its version, and is erased as one that this has replaced.
        let manifest = Manifest { span_ms: Some(0), ..note.manifest(call, take, name) };
        let mut frames = note.frames(take, [None, None]);
        frames.truncate(1);
        self.save_take(name.0, manifest, frames)
    }

    fn save_take(
        &self,
        id: NoteId,
        manifest: Manifest,
        frames: Vec<RecordedFrame>,
    ) -> io::Result<()> {
        let scratch = Scratch::create()?;
        let spool = Spool::open(scratch.path().into(), u64::MAX).map_err(io::Error::other)?;
        let config = Config {
            entries: self.entries.clone().into(),
            trust: self.trust.clone(),
            call: manifest.call.clone(),
            token: self.token.clone(),
            renew_token: Box::new(|| None),
            record: RecordMode::Fit,
            stream: id,
            age: TimeDelta::ZERO,
            on_superseded: None,
            saving: Saving { spool: Some(spool), patience: PATIENCE },
            has_successor: Box::new(|| false),
            should_stop: Box::new(|| false),
            report: Box::new(|_| ()),
        };
        spool_note(&config, manifest, frames).map_err(io::Error::other)?;
        if !Publisher::save_spool(config).unwrap_or(false) {
            return Err(io::Error::other(
                "saving a note takes two relays that keep recordings, and the catalog",
            ));
        }
        Ok(())
    }

    /// Erases a note with all its versions, and any that is being saved.
    pub(crate) fn erase_note(&self, version: &Key) -> io::Result<()> {
        self.delete_take(&version.call, (TakeName::of(version), Extent::Visit))
    }

    /// Erases the notes of a call's deleted takes, and versions that have been replaced. Returns the notes that are left.
    pub fn tidy_notes(&self, call: &CallName) -> io::Result<Notebook> {
        let book = self.notebook(call)?;
        self.tidy_listed(call, &book).map(|()| book)
    }

    /// The same by a listing that has been made. One that is in doubt erases nothing.
    pub(crate) fn tidy_listed(&self, call: &CallName, book: &Notebook) -> io::Result<()> {
        if book.doubt.is_some() {
            return Ok(());
        }
        let replaced = book.replaced.iter().map(|(_, key)| TakeName::of(key)).collect();
        for (named, extent) in [(book.unerased.clone(), Extent::Visit), (replaced, Extent::Take)] {
            if !named.is_empty() {
                let all = self.request(Some(&call.notebook()), Task::Delete);
                self.carry_out(Request { named, extent: Some(extent), ..all })?;
            }
        }
        Ok(())
    }
}
