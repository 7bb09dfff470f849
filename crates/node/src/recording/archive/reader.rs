//! Reads single frames of one take from the archive, an object at a time.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::{Duration, Instant};

use object_store::Result;
use panorelay_proto::recording::{Key, RecordedFrame};
use panorelay_proto::unit::Frame;

use super::{Archive, path_of};
use crate::recording::{Record, read_fetched};

/// A reader's window of frames spans at most so many whole objects.
const CACHED_OBJECTS: usize = 2;
/// After an error, reads fail at once for this long: a window of them must not each wait in turn.
const FAIL_FAST_FOR: Duration = Duration::from_secs(2);

/// The objects of one take, and the frames of those that were read last.
pub struct ArchiveReader {
    archive: Archive,
    key: Key,
    objects: Vec<Range<Frame>>,
    cached: VecDeque<(Range<Frame>, BTreeMap<Frame, RecordedFrame>)>,
    failed: Option<Instant>,
}

impl ArchiveReader {
    pub fn new(archive: Archive, key: Key) -> Self {
        Self { archive, key, objects: Vec::new(), cached: VecDeque::new(), failed: None }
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
        if !self.objects.iter().any(|object| object.contains(&frame)) {
            self.objects = self.archive.objects(&self.key).await?;
        }
        for object in self.objects.iter().filter(|object| object.contains(&frame)) {
            if self.cached.iter().any(|(cached, _)| cached == object) {
                continue;
            }
            let bytes = self.archive.get(&path_of(&self.key, object)).await?.unwrap_or_default();
            let mut frames = BTreeMap::new();
            // What follows damage in an object is missed, and so reported.
            for record in read_fetched(&bytes[..]).flatten() {
                if let Record::Frame(whole) = record {
                    frames.insert(whole.frame, whole);
                }
            }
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
