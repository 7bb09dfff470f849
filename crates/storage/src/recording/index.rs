//! Where on a relay's disk each synced frame is.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use panorelay_proto::recording::Key;
use panorelay_proto::unit::Frame;
use panorelay_reader::TakeName;
use panorelay_recorder::DiskEvent;

use super::log;
use super::record::Record;
use super::sorted_map::SortedMap;

/// A frame's segment, and where in that its record starts.
#[derive(Clone, Copy, Debug)]
#[repr(Rust, packed(4))]
pub(super) struct Position {
    pub segment: u32,
    pub offset: u64,
}

/// The position of each frame of a take.
pub(super) type Offsets = SortedMap<Position>;

/// Where the synced frames are. Any thread may read frames through it.
#[derive(Clone)]
pub(super) struct Index {
    pub directory: Arc<Path>,
    /// Whether the disk has no room for another call.
    pub is_full: Arc<AtomicBool>,
    offsets: Arc<Mutex<BTreeMap<Key, Offsets>>>,
    numbered: Arc<Mutex<BTreeSet<Key>>>,
    sync_began: Arc<Mutex<Option<Instant>>>,
}

impl Index {
    pub fn new(directory: &Path) -> Self {
        Self {
            directory: directory.into(),
            is_full: Arc::default(),
            offsets: Arc::default(),
            numbered: Arc::default(),
            sync_began: Arc::default(),
        }
    }

    pub fn lock(&self) -> MutexGuard<'_, BTreeMap<Key, Offsets>> {
        self.offsets.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The takes whose logs are named by their numbers alone.
    pub fn numbered(&self) -> MutexGuard<'_, BTreeSet<Key>> {
        self.numbered.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// When the sync began that is under way, if one is.
    pub fn sync_began(&self) -> MutexGuard<'_, Option<Instant>> {
        self.sync_began.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The file of one segment of a take's log.
    pub fn path(&self, key: &Key, segment: u32) -> PathBuf {
        let is_numbered = self.numbered().contains(key);
        let name = if is_numbered { TakeName::number(key.take) } else { TakeName::of(key) };
        log::path_of(&self.directory, &key.call, name, segment)
    }

    pub fn position(&self, key: &Key, frame: Frame) -> Option<Position> {
        self.lock().get(key)?.get(frame)
    }

    /// Reads and checks a frame.
    pub fn read(&self, key: Key, frame: Frame) -> DiskEvent {
        let offset = self.position(&key, frame);
        let read = |Position { segment, offset }| {
            log::read(&File::open(self.path(&key, segment))?, offset)
        };
        match offset.map_or(Ok(None), read) {
            Ok(Some(Record::Frame(found))) if found.frame == frame => DiskEvent::Read(key, found),
            Ok(_) => DiskEvent::Damaged(key, frame),
            Err(error) => DiskEvent::Unreadable(key, frame, error.to_string()),
        }
    }

    /// Whether a read has failed only since its frame was erased or archived meanwhile.
    pub fn was_dropped(&self, outcome: &DiskEvent) -> bool {
        matches!(outcome, DiskEvent::Damaged(key, frame) | DiskEvent::Unreadable(key, frame, _)
            if self.position(key, *frame).is_none())
    }

    /// The frame that follows `after` in the order of takes and frames; the first, after none.
    pub fn next(&self, after: Option<&(Key, Frame)>) -> Option<(Key, Frame)> {
        let takes = self.lock();
        let rest = after.map_or_else(|| takes.range::<Key, _>(..), |(key, _)| takes.range(key..));
        rest.into_iter().find_map(|(key, offsets)| {
            let from = after.filter(|(last, _)| last == key).map_or(0, |(_, frame)| frame + 1);
            Some((key.clone(), offsets.since(from).first()?.0))
        })
    }
}
