//! The notes of a file that is being imported. Each ends up in its call, or the import says which has not.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use anyhow::{Context, ensure};
use panorelay_proto::call::CallName;
use panorelay_proto::note::{FRAMES, NoteId};
use panorelay_proto::recording::{Key, Manifest, RecordedFrame};
use panorelay_publisher::{Config, FetchedNote, Publisher};
use panorelay_reader::{Arrival, Notebook};
use panorelay_server::recordings::Recordings;

use crate::failure::bad_input;
use crate::options::Cluster;
use crate::output::{complain, say};

/// One import's notes.
pub struct NoteImport<'a> {
    cluster: &'a Cluster,
    /// The notes of each call, as they were last listed.
    books: BTreeMap<CallName, Notebook>,
    /// The latest version that the file has of each note, with its key here and what has become of it.
    brought: BTreeMap<(CallName, NoteId), (Manifest, Key, Arrival)>,
}

impl<'a> NoteImport<'a> {
    pub fn new(cluster: &'a Cluster) -> Self {
        Self { cluster, books: BTreeMap::new(), brought: BTreeMap::new() }
    }

    /// Has the calls listed again before the next note, since they are about to change.
    pub fn forget_listings(&mut self) {
        self.books.clear();
    }

    fn book(&mut self, call: &CallName) -> anyhow::Result<&Notebook> {
        Ok(match self.books.entry(call.clone()) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => {
                let (entries, token) = (self.cluster.addresses()?, self.cluster.token.clone());
                let book = Recordings::new(entries, self.cluster.trust()?, token)
                    .notebook(call)
                    .with_context(|| format!("cannot list the notes of {call}"))?;
                place.insert(book)
            }
        })
    }

    /// Saves one version, unless the call has had it or it would undo what has been done there.
    pub fn add(
        &mut self,
        config: Config,
        source: Manifest,
        frames: Vec<RecordedFrame>,
        partial: bool,
    ) -> anyhow::Result<()> {
        // A whole notebook's file may have a reservation, or a version that was never confirmed.
        if !source.saved.covers(&(0..FRAMES).into()) {
            return Ok(());
        }
        let (call, take) = (config.call.without_notebook(), source.take.id);
        if !frames.iter().map(|it| it.frame).eq(0..FRAMES) {
            let why = format!("the file lacks a part of a note on take {}", take.0);
            ensure!(partial, bad_input(format!("{why} (--partial imports the rest)")));
            complain!("WARNING: {why}");
            return Ok(());
        }
        let mut note = FetchedNote { source: source.clone(), frames, replacement: None };
        let book = self.book(&call)?;
        if !book.notes.contains_key(&note.id()) {
            note.replacement = book.replacement(take);
        }
        let name = (call.clone(), note.id());
        if let Some((other, ..)) = self.brought.get(&name) {
            if other.stream_ms >= source.stream_ms {
                return Ok(());
            }
            self.forget_listings();
        }
        let key = Key { call: call.notebook(), take, camera: Some(note.camera()) };
        let arrival = self.book(&call)?.arrival(&source, note.id(), &key);
        if let Arrival::New(number) = arrival {
            note.spool(&config, number)?;
            Publisher::save_spool(config).context("a note is not saved: run this again")?;
        }
        self.brought.insert(name, (source, key, arrival));
        Ok(())
    }

    /// Lists the notes once more, and fails unless each of the file's is there. Returns how many the file has.
    pub fn finish(mut self) -> anyhow::Result<usize> {
        self.forget_listings();
        let (brought, mut problems) = (std::mem::take(&mut self.brought), Vec::new());
        for ((call, id), (source, key, arrival)) in &brought {
            let book = self.book(call)?;
            let is_outranked =
                |number| book.notes[id].number == number && book.notes[id].key != *key;
            let why = match (book.arrival(source, *id, key), *arrival) {
                (Arrival::Known, Arrival::New(number)) if is_outranked(number) => CHANGED,
                (Arrival::Known, _) => continue,
                (Arrival::Changed, _) => CHANGED,
                (Arrival::Deleted, _) => "it has been deleted there, or its take has",
                (Arrival::New(_), _) => "it is not saved",
            };
            problems.push(format!("note {id} is not imported into {call}, since {why}"));
        }
        let count = brought.len() - problems.len();
        if count > 0 {
            say!("Imported {count} note{}", if count == 1 { "" } else { "s" });
        }
        ensure!(problems.is_empty(), "{}: another --call would get all", problems.join("; "));
        Ok(count)
    }
}

const CHANGED: &str = "it has been changed there too";
