//! Reads single frames of one take from the archive, an object at a time.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::{Duration, Instant};

use bytes::Bytes;
use object_store::Result;
use panorelay_proto::recording::{Key, RecordedFrame};
use panorelay_proto::unit::Frame;

use super::layout::{Folders, Object};
use super::{Archive, requests};
use crate::recording::Record;
use crate::recording::record::{HEAD_BYTES, Head};

/// A reader's window of frames spans at most so many whole objects.
const CACHED_OBJECTS: usize = 2;
/// After an error, reads fail at once for this long: a window of them must not each wait in turn.
const FAIL_FAST_FOR: Duration = Duration::from_secs(2);

/// The objects of one take, and the frames of those that were read last.
pub struct ArchiveReader {
    archive: Archive,
    key: Key,
    objects: Vec<Object>,
    cached: VecDeque<(Object, BTreeMap<Frame, RecordedFrame>)>,
    failed: Option<Instant>,
    /// The objects that could not be read while the archive answered, and when.
    unreadable: Vec<(Object, Instant)>,
}

impl ArchiveReader {
    pub fn new(archive: Archive, key: Key) -> Self {
        let (objects, unreadable) = (Vec::new(), Vec::new());
        Self { archive, key, objects, cached: VecDeque::new(), failed: None, unreadable }
    }

    pub fn key(&self) -> &Key {
        &self.key
    }

    /// A frame with good checksums, unless the archive has none or does not answer.
    pub async fn read(&mut self, frame: Frame) -> Option<RecordedFrame> {
        if let Some(whole) = self.cached.iter().find_map(|(_, frames)| frames.get(&frame)) {
            return Some(whole.clone());
        }
        if self.failed.is_some_and(|at| at.elapsed() < FAIL_FAST_FOR) {
            return None;
        }
        self.fetch(frame).await.unwrap_or_else(|error| {
            tracing::warn!("cannot read {} from the archive: {error}", self.key);
            self.failed = Some(Instant::now());
            None
        })
    }

    /// Tries each object that should have the frame: holders with gaps leave overlapping ones.
    async fn fetch(&mut self, frame: Frame) -> Result<Option<RecordedFrame>> {
        if !self.objects.iter().any(|object| object.frames.contains(&frame)) {
            self.objects.clear();
            for folders in self.archive.all_folders(&self.key).await? {
                self.objects.extend(self.archive.objects(&folders).await?);
            }
        }
        self.unreadable.retain(|(_, at)| at.elapsed() < FAIL_FAST_FOR);
        for object in self.objects.iter().filter(|object| object.frames.contains(&frame)) {
            if self.cached.iter().any(|(cached, _)| cached == object)
                || self.unreadable.iter().any(|(it, _)| it == object)
            {
                continue;
            }
            let bytes = match self.archive.get(&object.path).await {
                Err(error) if !requests::is_no_answer(&error) => {
                    // If the archive still answers, the fault is this object's alone.
                    self.archive.objects_with(&Folders::of(&self.key), &object.frames).await?;
                    tracing::warn!("cannot read {} from the archive: {error}", self.key);
                    self.unreadable.push((object.clone(), Instant::now()));
                    continue;
                }
                bytes => bytes?.unwrap_or_default(),
            };
            let frames = intact_frames(&self.key, &object.frames, &bytes);
            let found = frames.get(&frame).cloned();
            self.cached.truncate(CACHED_OBJECTS - 1);
            self.cached.push_front((object.clone(), frames));
            if found.is_some() {
                return Ok(found);
            }
        }
        Ok(None)
    }
}

/// The intact frames of an object. What follows a damaged head is missed, and so reported: a search
/// for the next head could find one inside a payload. Frames that are not those of its name are damage too.
pub(super) fn intact_frames(
    key: &Key,
    named: &Range<Frame>,
    whole: &Bytes,
) -> BTreeMap<Frame, RecordedFrame> {
    let mut object = &whole[..];
    let mut frames = BTreeMap::new();
    while let Some(head) =
        Head::decode(object).filter(|it| it.record_bytes() <= object.len() as u64)
    {
        let record;
        (record, object) = object.split_at(head.record_bytes() as usize);
        let body = whole.slice_ref(&record[HEAD_BYTES..]);
        if let Some(Record::Frame(whole)) = Record::decode(&head, body)
            && named.contains(&whole.frame)
            && whole.units.iter().all(|unit| unit.header.take == key.take)
        {
            frames.insert(whole.frame, whole);
        }
    }
    frames
}
