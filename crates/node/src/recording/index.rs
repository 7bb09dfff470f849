//! Where on a relay's disk each synced frame is.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use panorelay_proto::recording::Key;
use panorelay_proto::unit::Frame;
use panorelay_recorder::DiskEvent;

use super::log;
use super::record::Record;

/// For each frame of a take, its segment and where in that its record starts.
pub(super) type Offsets = BTreeMap<Frame, (u32, u64)>;

/// Where the synced frames are. Any thread may read frames through it.
#[derive(Clone)]
pub(super) struct Index {
    pub directory: Arc<Path>,
    offsets: Arc<Mutex<BTreeMap<Key, Offsets>>>,
}

impl Index {
    pub fn new(directory: &Path) -> Self {
        Self { directory: directory.into(), offsets: Arc::default() }
    }

    pub fn lock(&self) -> MutexGuard<'_, BTreeMap<Key, Offsets>> {
        self.offsets.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Reads and checks a frame.
    pub fn read(&self, key: Key, frame: Frame) -> DiskEvent {
        let offset = self.lock().get(&key).and_then(|offsets| offsets.get(&frame).copied());
        let read = |(segment, offset)| {
            log::read(&File::open(log::path_of(&self.directory, &key, segment))?, offset)
        };
        match offset.map_or(Ok(None), read) {
            Ok(Some(Record::Frame(found))) if found.frame == frame => DiskEvent::Read(key, found),
            Ok(_) => DiskEvent::Damaged(key, frame),
            Err(error) => DiskEvent::Unreadable(key, frame, error.to_string()),
        }
    }

    /// The frame that follows `after` in the order of takes and frames; the first, after none.
    pub fn next(&self, after: Option<&(Key, Frame)>) -> Option<(Key, Frame)> {
        let takes = self.lock();
        let rest = after.map_or_else(|| takes.range::<Key, _>(..), |(key, _)| takes.range(key..));
        rest.into_iter().find_map(|(key, offsets)| {
            let from = after.filter(|(last, _)| last == key).map_or(0, |(_, frame)| frame + 1);
            Some((key.clone(), *offsets.range(from..).next()?.0))
        })
    }
}
