//! Finding out whether the archive still has what it was given, for the catalog.
//!
//! An inspection lists a take, and reads one frame if that has failed before. An archive that does not
//! answer the listing shows nothing.

use std::collections::BTreeMap;

use panorelay_catalog::Inspection;
use panorelay_proto::recording::{FrameSet, Key, Manifest};
use panorelay_proto::unit::Frame;

use crate::archive::ArchiveRequest;

/// How many inspections run at once, and how many wait. Any others are asked for again.
const MAX_RUNNING: usize = 2;
const MAX_WAITING: usize = 4096;

#[derive(Debug)]
struct Task {
    sought: FrameSet,
    suspect: Option<Frame>,
    /// The frames that the archive has listed, once it has.
    listed: Option<FrameSet>,
}

#[derive(Debug, Default)]
pub(crate) struct Inspections {
    waiting: BTreeMap<Key, Task>,
    running: BTreeMap<Key, Task>,
    pub(super) finished: Vec<(Key, Inspection)>,
}

impl Inspections {
    pub fn ask(&mut self, key: &Key, sought: FrameSet, suspect: Option<Frame>) {
        if self.waiting.len() < MAX_WAITING && !self.running.contains_key(key) {
            self.waiting.entry(key.clone()).or_insert(Task { sought, suspect, listed: None });
        }
    }

    /// The first request of the next inspection, if one can begin.
    pub(super) fn begin(&mut self) -> Option<ArchiveRequest> {
        let has_room = self.running.len() < MAX_RUNNING;
        let (key, task) = self.waiting.first_entry().filter(|_| has_room)?.remove_entry();
        self.running.insert(key.clone(), task);
        Some(ArchiveRequest::Find(key))
    }

    /// Takes in a take's listing. Returns the read that is to follow, if any.
    pub fn on_found(
        &mut self,
        key: &Key,
        found: &Result<Option<Box<Manifest>>, String>,
    ) -> Option<ArchiveRequest> {
        let task = self.running.get_mut(key).filter(|it| it.listed.is_none())?;
        let listed = match found {
            Ok(None) => FrameSet::default(),
            Ok(Some(manifest)) if !manifest.deleted => manifest.archived.frames.clone(),
            _ => {
                self.running.remove(key);
                return None;
            }
        };
        task.suspect = task.suspect.filter(|&frame| listed.contains(frame));
        task.listed = Some(listed);
        let read = task.suspect.map(|frame| ArchiveRequest::Read(key.clone(), frame));
        if read.is_none() {
            self.finish(key, None);
        }
        read
    }

    /// Takes in the outcome of any read. A reader's that fails begins an inspection.
    pub fn on_read(&mut self, key: &Key, frame: Frame, is_sound: bool) {
        if self.running.get(key).is_some_and(|it| it.listed.is_some() && it.suspect == Some(frame))
        {
            self.finish(key, (!is_sound).then_some(frame));
        } else if !is_sound {
            self.ask(key, FrameSet::from_iter([frame]), Some(frame));
        }
    }

    fn finish(&mut self, key: &Key, damaged: Option<Frame>) {
        if let Some(Task { sought, listed: Some(listed), .. }) = self.running.remove(key) {
            let found = listed.without(&FrameSet::from_iter(damaged));
            self.finished.push((key.clone(), Inspection { sought, found }));
        }
    }
}
