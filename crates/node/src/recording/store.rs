//! A relay's recordings on its disk: a directory with one log for each take.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use panorelay_proto::recording::{FrameSet, Key, Manifest, RecordedFrame};
use panorelay_proto::unit::Frame;
use panorelay_recorder::DiskEvent;

use super::log::{self, Offsets};
use super::record::Record;
use super::sync_log::SyncLog;

/// Frames are refused when less than this is free, so that manifests and tombstones still fit.
const RESERVE_BYTES: u64 = 64 << 20;

/// Where and how a relay keeps recordings.
#[derive(Clone, Debug)]
pub struct StoreConfig {
    /// A directory that is this relay's alone. It is made if it is missing.
    pub directory: PathBuf,
    /// The most that it may keep there, if that is less than the disk holds.
    pub limit_bytes: Option<u64>,
    /// A file in which to list each frame as it is synced, as evidence for a judge.
    pub sync_log: Option<PathBuf>,
}

/// Where the synced frames are. Any thread may read frames through it.
#[derive(Clone)]
pub(super) struct Index {
    directory: Arc<Path>,
    offsets: Arc<Mutex<BTreeMap<Key, Offsets>>>,
}

impl Index {
    fn lock(&self) -> MutexGuard<'_, BTreeMap<Key, Offsets>> {
        self.offsets.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Reads and checks a frame.
    pub fn read(&self, key: Key, frame: Frame) -> DiskEvent {
        let offset = self.lock().get(&key).and_then(|offsets| offsets.get(&frame).copied());
        let file = File::open(log::path_of(&self.directory, &key)).ok();
        match file.zip(offset).and_then(|(file, offset)| log::read(&file, offset)) {
            Some((Record::Frame(found), _)) if found.frame == frame => DiskEvent::Read(key, found),
            _ => DiskEvent::Damaged(key, frame),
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

/// A log that has been written to since the last sync.
struct Dirty {
    file: File,
    synced_bytes: u64,
    bytes: u64,
    frames: Vec<(Frame, u64)>,
}

/// The directory of a relay's recordings. One thread writes to it.
pub struct Store {
    index: Index,
    /// The directory itself, locked: two relays on one directory would be one copy, not two.
    directory: File,
    limit_bytes: u64,
    used_bytes: u64,
    sizes: BTreeMap<Key, u64>,
    dirty: BTreeMap<Key, Dirty>,
    /// Why the next sync cannot vouch for all that came before it.
    failure: Option<io::Error>,
    sync_log: Option<SyncLog>,
    buffer: Vec<u8>,
}

impl Store {
    /// Takes the directory, without reading it yet.
    pub fn open(config: &StoreConfig) -> io::Result<Self> {
        fs::create_dir_all(&config.directory)?;
        let path = config.directory.canonicalize()?;
        let directory = File::open(&path)?;
        directory.try_lock().map_err(|_| io::Error::other("another relay is using it"))?;
        // The directory may be new, and must itself outlast a loss of power.
        for parent in path.ancestors().skip(1).filter_map(|parent| File::open(parent).ok()) {
            parent.sync_all().ok();
        }
        Ok(Self {
            index: Index { directory: path.into(), offsets: Arc::default() },
            directory,
            limit_bytes: config.limit_bytes.unwrap_or(u64::MAX),
            used_bytes: 0,
            sizes: BTreeMap::new(),
            dirty: BTreeMap::new(),
            failure: None,
            sync_log: config.sync_log.as_deref().map(SyncLog::open).transpose()?,
            buffer: Vec::new(),
        })
    }

    pub(super) fn index(&self) -> Index {
        self.index.clone()
    }

    /// Finds every take. A log that cannot be read is left as it is, and counts as empty.
    pub(super) fn load(&mut self) -> Vec<(Manifest, FrameSet)> {
        let entries = fs::read_dir(&self.index.directory).into_iter().flatten().flatten();
        let mut takes = Vec::new();
        for path in entries.map(|entry| entry.path()) {
            let Some(key) = log::key_of(&path) else { continue };
            match log::recover(&path, &key).and_then(|log| self.directory.sync_all().map(|()| log))
            {
                Ok(log::Recovered { manifest, offsets, bytes }) => {
                    let held: FrameSet = offsets.keys().copied().collect();
                    if let Some(sync_log) = &mut self.sync_log {
                        sync_log.add(&key, &held);
                    }
                    takes.extend(manifest.map(|manifest| (manifest, held)));
                    self.used_bytes += bytes;
                    self.sizes.insert(key.clone(), bytes);
                    self.index.lock().insert(key, offsets);
                }
                Err(error) => tracing::error!("cannot read {}: {error}", path.display()),
            }
        }
        takes
    }

    /// Appends a manifest, or replaces the log with it if it is a tombstone.
    pub(super) fn note(&mut self, manifest: Box<Manifest>) {
        let (key, deleted, record) = (manifest.key(), manifest.deleted, Record::Manifest(manifest));
        let outcome = if deleted { self.erase(&key, &record) } else { self.append(&key, record) };
        self.failure = self.failure.take().or(outcome.err());
    }

    /// Appends a frame, or says why not.
    pub(super) fn write(&mut self, key: &Key, frame: RecordedFrame) -> io::Result<()> {
        let needed = frame.bytes() as u64;
        let space = rustix::fs::fstatvfs(&self.directory)?;
        let free = space.f_bavail.saturating_mul(space.f_frsize);
        if free < RESERVE_BYTES + needed || self.used_bytes + needed > self.limit_bytes {
            return Err(io::Error::new(io::ErrorKind::StorageFull, "the disk is full"));
        }
        self.append(key, Record::Frame(frame))
    }

    /// Syncs every log that was written to. If any fails, all are put back as they were: after a
    /// failed sync the kernel may still show data that it will never write.
    pub(super) fn sync(&mut self) -> io::Result<()> {
        let dirty = std::mem::take(&mut self.dirty);
        let mut outcome = self.failure.take().map_or(Ok(()), Err);
        outcome = outcome.and_then(|()| dirty.values().try_for_each(|log| log.file.sync_data()));
        if dirty.values().any(|log| log.synced_bytes == 0) {
            outcome = outcome.and_then(|()| self.directory.sync_all());
        }
        for (key, log) in dirty {
            if outcome.is_err() {
                // If even this fails, the next records overwrite what is there.
                log.file.set_len(log.synced_bytes).ok();
                self.used_bytes -= log.bytes - log.synced_bytes;
                continue;
            }
            if let Some(sync_log) = &mut self.sync_log {
                sync_log.add(&key, &log.frames.iter().map(|&(frame, _)| frame).collect());
            }
            self.sizes.insert(key.clone(), log.bytes);
            self.index.lock().entry(key).or_default().extend(log.frames);
        }
        outcome
    }

    fn append(&mut self, key: &Key, record: Record) -> io::Result<()> {
        if !self.dirty.contains_key(key) {
            let path = log::path_of(&self.index.directory, key);
            let file = File::options().write(true).create(true).truncate(false).open(path)?;
            // A log that could not be recovered is added to, never overwritten.
            let bytes = self.sizes.get(key).copied().map_or_else(|| length(&file), Ok)?;
            self.dirty
                .insert(key.clone(), Dirty { file, synced_bytes: bytes, bytes, frames: vec![] });
        }
        let log = self.dirty.get_mut(key).expect("it was just opened");
        record.encode(log.synced_bytes, &mut self.buffer);
        log.file.write_all_at(&self.buffer, log.bytes)?;
        if let Record::Frame(frame) = record {
            log.frames.push((frame.frame, log.bytes));
        }
        log.bytes += self.buffer.len() as u64;
        self.used_bytes += self.buffer.len() as u64;
        Ok(())
    }

    /// Whatever moment the power fails, either the whole log or the tombstone is there.
    fn erase(&mut self, key: &Key, tombstone: &Record) -> io::Result<()> {
        let fresh = self.index.directory.join("tombstone.new");
        tombstone.encode(0, &mut self.buffer);
        let file = File::create(&fresh)?;
        file.write_all_at(&self.buffer, 0)?;
        file.sync_data()?;
        fs::rename(fresh, log::path_of(&self.index.directory, key))?;
        self.index.lock().remove(key);
        let before = self.sizes.insert(key.clone(), self.buffer.len() as u64);
        let before = self.dirty.remove(key).map(|log| log.bytes).or(before).unwrap_or(0);
        self.used_bytes = self.used_bytes.saturating_sub(before) + self.buffer.len() as u64;
        self.directory.sync_all()
    }
}

fn length(file: &File) -> io::Result<u64> {
    Ok(file.metadata()?.len())
}
