//! A relay's recordings on its disk: a directory with one log for each take.

mod direct;
mod dirty;
mod load;
mod marks;
mod origin;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::sync::atomic::Ordering;

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{FrameSet, Key, Manifest, RecordedFrame};

use self::direct::Tail;
use self::dirty::{Buffers, Dirty, write_and_sync};
use self::origin::Origins;
use super::identity;
use super::index::{Index, Position};
use super::record::{Mark, Record, write_records};
use super::sorted_map::SortedMap;
use super::sync_log::SyncLog;

/// A log goes on in a new file once its last has this size. Whole files are removed.
pub(super) const SEGMENT_BYTES: u64 = 32 << 20;
/// Once there is room again, a sync writes so many of the manifests that have waited for it.
const DEFERRED_PER_SYNC: usize = 16;
/// The file that is about to replace a take's log.
const NEW_MANIFEST: &str = "manifest.new";
/// Frames are refused when less than this is free, so that manifests and tombstones still fit.
pub const RESERVE_BYTES: u64 = 64 << 20;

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

/// What the marks of a directory's logs follow from.
type Secret = [u8; 16];

/// The part of a take's log that has yet to be read.
#[derive(Default)]
struct UnreadTake {
    segments: BTreeSet<u32>,
    /// What the rest of the log says.
    manifest: Option<Box<Manifest>>,
}

/// The directory of a relay's recordings. One thread gives it work.
pub struct Store {
    index: Index,
    relay: RelayId,
    /// The ids of its cluster, which its recorder tells cameras and peers.
    pub(super) cluster: Vec<u64>,
    /// Without it, every log counts as its own.
    origins: Option<Origins>,
    /// The directory itself, locked: two relays on one directory would be one copy, not two.
    directory: File,
    limit_bytes: u64,
    /// The size of all segments as of the last sync, and of the frames that wait for the next.
    used_bytes: u64,
    waiting_bytes: u64,
    /// What the file system had free at the first write since the last sync.
    free_bytes: Option<u64>,
    /// The size of each segment of each take.
    segments: BTreeMap<Key, SortedMap<u64>>,
    /// The segment of each take that may be added to, if one may, and its mark.
    marks: BTreeMap<Key, (u32, Mark)>,
    /// The last segments from which frames have been dropped. They are not added to, so that they can go.
    spent: BTreeMap<Key, u32>,
    secret: Option<Secret>,
    /// What could not be read. Nothing but a tombstone changes or removes it.
    unread: BTreeMap<Key, UnreadTake>,
    /// The takes of which manifests were found that cannot be believed.
    doubtful: BTreeSet<Key>,
    /// The frames that were found after damage, and may be part of a payload. They are not claimed.
    unproven: BTreeMap<Key, FrameSet>,
    /// Those of them that are in the index all the same, for readers to compare with other copies.
    unconfirmed: BTreeMap<Key, FrameSet>,
    /// Whether the names of all its files are known.
    is_listed: bool,
    /// Whether a log has been replaced since the directory was last synced.
    has_new_names: bool,
    dirty: BTreeMap<Key, Dirty>,
    /// The end of each segment that the last sync wrote directly. None if no write may be direct.
    tails: Option<BTreeMap<(Key, u32), Tail>>,
    buffers: Buffers,
    /// The latest manifests that there was no room for. Each is written before its take's next frame.
    deferred: BTreeMap<Key, Box<Manifest>>,
    /// Why the next sync cannot vouch for all that came before it.
    failure: Option<io::Error>,
    sync_log: Option<SyncLog>,
}

impl Store {
    /// Takes the directory, without reading it yet.
    pub fn open(config: &StoreConfig) -> io::Result<Self> {
        fs::create_dir_all(&config.directory)?;
        let path = config.directory.canonicalize()?;
        let directory = File::open(&path)?;
        directory.try_lock().map_err(|_| io::Error::other("another relay is using it"))?;
        // A crash may have left one.
        fs::remove_file(path.join(NEW_MANIFEST)).ok();
        // The directory may be new, and must itself outlast a loss of power.
        for parent in path.ancestors().skip(1).filter_map(|parent| File::open(parent).ok()) {
            parent.sync_all().ok();
        }
        Ok(Self {
            index: Index::new(&path),
            relay: RelayId(0),
            cluster: Vec::new(),
            origins: None,
            directory,
            limit_bytes: config.limit_bytes.unwrap_or(u64::MAX),
            used_bytes: 0,
            waiting_bytes: 0,
            free_bytes: None,
            segments: BTreeMap::new(),
            marks: BTreeMap::new(),
            spent: BTreeMap::new(),
            secret: None,
            unread: BTreeMap::new(),
            doubtful: BTreeSet::new(),
            unproven: BTreeMap::new(),
            unconfirmed: BTreeMap::new(),
            is_listed: true,
            has_new_names: false,
            dirty: BTreeMap::new(),
            tails: None,
            buffers: Buffers::default(),
            deferred: BTreeMap::new(),
            failure: None,
            sync_log: config.sync_log.as_deref().map(SyncLog::open).transpose()?,
        })
    }

    /// Says whose it is.
    pub fn of(self, relay: RelayId) -> Self {
        Self { relay, ..self }
    }

    /// Says which ids its folder is stamped with.
    pub fn in_cluster(self, cluster: Vec<u64>) -> Self {
        Self { cluster, ..self }
    }

    /// Has large writes bypass the page cache, where the file system can do that.
    pub(super) fn uncached(self) -> Self {
        Self { tails: Some(BTreeMap::new()), ..self }
    }

    /// Where its logs are.
    pub fn folder(&self) -> &std::path::Path {
        &self.index.directory
    }

    pub(super) fn index(&self) -> Index {
        self.index.clone()
    }

    /// Appends a manifest, or replaces the log with it if it is a tombstone.
    pub(super) fn write_manifest(&mut self, manifest: Box<Manifest>) {
        self.adopt_old_log(&manifest.key());
        self.deferred.remove(&manifest.key());
        let outcome = if manifest.deleted {
            self.erase(manifest)
        } else if self.has_room_for_manifests() {
            self.append(manifest)
        } else {
            self.deferred.insert(manifest.key(), manifest);
            Ok(())
        };
        self.failure = self.failure.take().or(outcome.err());
    }

    /// Manifests may go a little beyond where frames stop, so that takes can be ended there, and
    /// leave the rest of the reserve to tombstones.
    fn has_room_for_manifests(&mut self) -> bool {
        let slack = (self.limit_bytes / 64).min(RESERVE_BYTES / 2);
        self.used_bytes < self.limit_bytes.saturating_add(slack)
            && !self.free_bytes().is_ok_and(|free| free < RESERVE_BYTES / 2)
    }

    fn free_bytes(&mut self) -> io::Result<u64> {
        let Some(free) = self.free_bytes else {
            let space = rustix::fs::fstatvfs(&self.directory)?;
            return Ok(*self.free_bytes.insert(space.f_bavail.saturating_mul(space.f_frsize)));
        };
        Ok(free)
    }

    fn has_room(&mut self, bytes: u64) -> io::Result<bool> {
        let has_room = self.free_bytes()? >= RESERVE_BYTES + bytes
            && self.used_bytes + bytes <= self.limit_bytes;
        self.free_bytes.take_if(|_| !has_room);
        Ok(has_room)
    }

    /// Notes in the index whether the disk is too full for another call. The last of its room is
    /// for the takes that are running.
    pub(super) fn review_room(&mut self) {
        let spare_bytes = self.free_bytes().unwrap_or(0).saturating_sub(RESERVE_BYTES);
        let size_bytes = self.limit_bytes.min(self.used_bytes.saturating_add(spare_bytes));
        let has_room = self.has_room(RESERVE_BYTES.min(size_bytes / 10));
        self.index.is_full.store(has_room.is_ok_and(|it| !it), Ordering::Relaxed);
        self.free_bytes = None;
    }

    /// Forgets frames that the archive has, as `manifest` says. Their room is freed by the next sync.
    pub(super) fn trim(&mut self, manifest: Box<Manifest>, frames: &FrameSet) {
        let key = manifest.key();
        self.deferred.remove(&key);
        let mut index = self.index.lock();
        let offsets = index.entry(key.clone()).or_default();
        let unconfirmed = self.unconfirmed.get(&key).map(|it| it.common(&manifest.archived.frames));
        let trimmed = frames.union(&unconfirmed.unwrap_or_default());
        let dropped = offsets.entries().iter().filter(|(frame, _)| trimmed.contains(*frame));
        if let Some(segment) = dropped.map(|(_, at)| at.segment).max() {
            let spent = self.spent.entry(key.clone()).or_default();
            *spent = segment.max(*spent);
        }
        offsets.retain(|frame, _| !trimmed.contains(frame));
        let is_empty = offsets.entries().is_empty()
            && self.dirty.get(&key).is_none_or(|it| it.frames.is_empty());
        drop(index);
        // Frames that cannot be believed may yet be true, and the last copies.
        let unarchived = manifest.saved.without(&manifest.archived.frames);
        let is_spare = self.unproven.get(&key).is_none_or(|it| it.common(&unarchived).is_empty());
        let is_empty = is_empty && is_spare && self.is_listed && !self.unread.contains_key(&key);
        let outcome = if is_empty { self.replace(manifest) } else { self.append(manifest) };
        if let Some(dirty) = self.dirty.get_mut(&key) {
            dirty.trimmed = is_spare;
        }
        self.failure = self.failure.take().or(outcome.err());
    }

    /// Removes the log of a take that has no frames left. A tombstone stays while it stands for files
    /// that could not be removed, and so does a log that could not be read.
    pub(super) fn forget(&mut self, key: &Key) {
        if self.unread.contains_key(key) || self.dirty.contains_key(key) {
            return;
        }
        self.index.lock().remove(key);
        self.remove_segments(key, &[0].into());
        if self.segments.get(key).is_some_and(|it| it.since(1).is_empty()) {
            self.remove_segments(key, &BTreeSet::new());
            self.segments.remove(key);
            self.marks.remove(key);
            self.index.numbered().remove(key);
        }
    }

    /// Has the next sync write a frame, or says why not.
    pub(super) fn write(&mut self, key: &Key, frame: RecordedFrame) -> io::Result<()> {
        let needed = self.waiting_bytes + frame.bytes() as u64;
        if !self.has_room(needed)? {
            return Err(io::Error::new(io::ErrorKind::StorageFull, "the disk is full"));
        }
        self.write_deferred(key)?;
        self.open_log(key)?.frames.push(frame);
        self.waiting_bytes = needed;
        Ok(())
    }

    /// Writes and syncs every log that was added to. If any fails, all are put back as they were:
    /// after a failed sync the kernel may still show data that it will never write.
    pub(super) fn sync(&mut self) -> io::Result<()> {
        if !self.deferred.is_empty() && self.has_room_for_manifests() {
            for key in Vec::from_iter(self.deferred.keys().take(DEFERRED_PER_SYNC).cloned()) {
                self.write_deferred(&key).ok();
            }
        }
        let mut dirty = std::mem::take(&mut self.dirty);
        (self.waiting_bytes, self.free_bytes) = (0, None);
        let mut outcome =
            self.failure.take().map_or_else(|| write_and_sync(&mut dirty, &mut self.buffers), Err);
        if self.has_new_names || dirty.values().any(|log| log.synced_bytes == 0) {
            outcome = outcome.and_then(|()| self.sync_directory());
        }
        self.tails.iter_mut().for_each(BTreeMap::clear);
        for (key, log) in dirty {
            if outcome.is_err() {
                // If even this fails, the next records overwrite what is there.
                log.file.set_len(log.synced_bytes).ok();
                self.set_size(&key, log.segment, log.synced_bytes);
                if let Some(manifest) = log.deferred {
                    self.deferred.entry(key).or_insert(manifest);
                }
                continue;
            }
            if let Some((tails, tail)) = self.tails.as_mut().zip(log.tail) {
                tails.insert((key.clone(), log.segment), tail);
            }
            if let Some(sync_log) = &mut self.sync_log {
                sync_log.add(&key, log.contents);
            }
            self.set_size(&key, log.segment, log.bytes);
            let mut index = self.index.lock();
            let offsets = index.entry(key.clone()).or_default();
            if let Some(unconfirmed) = self.unconfirmed.get_mut(&key) {
                log.offsets.iter().for_each(|&(frame, _)| unconfirmed.remove(frame));
            }
            for &(frame, offset) in &log.offsets {
                offsets.insert(frame, Position { segment: log.segment, offset });
            }
            if log.trimmed && !self.unread.contains_key(&key) {
                // The last segment has just been given the manifest.
                let kept = offsets
                    .entries()
                    .iter()
                    .map(|(_, at)| at.segment)
                    .chain([log.segment])
                    .collect();
                drop(index);
                self.remove_segments(&key, &kept);
            }
        }
        outcome
    }

    fn write_deferred(&mut self, key: &Key) -> io::Result<()> {
        if let Some(manifest) = self.deferred.get(key) {
            self.append(manifest.clone())?;
            self.open_log(key)?.deferred = self.deferred.remove(key);
        }
        Ok(())
    }

    fn append(&mut self, manifest: Box<Manifest>) -> io::Result<()> {
        self.open_log(&manifest.key())?.append(&Record::Manifest(manifest));
        Ok(())
    }

    fn open_log(&mut self, key: &Key) -> io::Result<&mut Dirty> {
        if !self.dirty.contains_key(key) {
            let (segment, file, mark, bytes) = self.open_segment(key)?;
            self.spent.remove(key);
            self.marks.insert(key.clone(), (segment, mark));
            self.set_size(key, segment, bytes);
            let mut log = Dirty::new(segment, file, mark, bytes);
            log.tail = self
                .tails
                .as_mut()
                .map(|it| it.remove(&(key.clone(), segment)).unwrap_or_default());
            self.dirty.insert(key.clone(), log);
        }
        Ok(self.dirty.get_mut(key).expect("it was just opened"))
    }

    /// The segment in which a log goes on, with its file, mark and size. One that has no mark, or
    /// could not be read, is left as it is.
    fn open_segment(&self, key: &Key) -> io::Result<(u32, File, Mark, u64)> {
        let mut options = File::options();
        options.read(true).write(true).create(true).truncate(false);
        let mut segment = 0;
        if let Some(&(last, bytes)) = self.segments.get(key).and_then(|it| it.entries().last()) {
            let mark = self.marks.get(key).filter(|(marked, _)| *marked == last);
            let goes_on = bytes < SEGMENT_BYTES && self.spent.get(key) != Some(&last);
            if let Some(&(_, mark)) = mark.filter(|_| goes_on) {
                return Ok((last, options.open(self.index.path(key, last))?, mark, bytes));
            }
            segment = last + u32::from(bytes > 0 || self.unread.contains_key(key));
        }
        loop {
            let file = options.open(self.index.path(key, segment))?;
            if file.metadata()?.len() == 0 {
                return Ok((segment, file, self.mark_for(key)?, 0));
            }
            segment += 1;
        }
    }

    /// Replaces a take's log with its tombstone. On a full disk the frames go first, to make room for that.
    /// The catalog has the tombstone by then.
    fn erase(&mut self, tombstone: Box<Manifest>) -> io::Result<()> {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        match self.replace(tombstone.clone()) {
            Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) => {
                let key = tombstone.key();
                self.index.lock().remove(&key);
                for &(segment, _) in self.segments.get(&key).iter().flat_map(|it| it.entries()) {
                    // A file that is only unlinked keeps its room while a reader has it open.
                    File::create(self.index.path(&key, segment))?;
                }
                self.replace(tombstone)
            }
            outcome => outcome,
        }
    }

    /// Leaves nothing of a take's log but a manifest. Whenever the power fails, a manifest is there.
    fn replace(&mut self, manifest: Box<Manifest>) -> io::Result<()> {
        let (key, fresh) = (manifest.key(), self.index.directory.join(NEW_MANIFEST));
        // Should the other segments outlast it, they must still fit its mark. A tombstone has no use for
        // them, and must show that it is this folder's.
        let own = self.derived_mark(&key).filter(|_| manifest.deleted);
        let mark = own.map_or_else(|| self.mark_for(&key), Ok)?;
        let file = File::create(&fresh)?;
        let record = Record::Manifest(manifest).encode_marked(Some(mark), 0);
        let bytes = record.size();
        write_records(&file, &[record])?;
        file.sync_data()?;
        fs::rename(fresh, self.index.path(&key, 0))?;
        self.index.lock().remove(&key);
        self.unread.remove(&key);
        self.spent.remove(&key);
        self.tails.iter_mut().for_each(BTreeMap::clear);
        self.marks.insert(key.clone(), (0, mark));
        if let Some(log) = self.dirty.remove(&key) {
            self.set_size(&key, log.segment, log.bytes);
        }
        self.set_size(&key, 0, bytes);
        self.has_new_names = true;
        // Other segments may go only once the new name lasts. Without any, it shares the next sync.
        if !self.segments[&key].since(1).is_empty() {
            self.sync_directory()?;
            self.remove_segments(&key, &[0].into());
        }
        Ok(())
    }

    fn sync_directory(&mut self) -> io::Result<()> {
        self.directory.sync_all()?;
        self.has_new_names = false;
        Ok(())
    }

    /// A file that cannot be removed is tried again with the next.
    fn remove_segments(&mut self, key: &Key, kept: &BTreeSet<u32>) {
        let Some(segments) = self.segments.get_mut(key) else { return };
        segments.retain(|segment, bytes| {
            let stays =
                kept.contains(&segment) || fs::remove_file(self.index.path(key, segment)).is_err();
            self.used_bytes -= if stays { 0 } else { bytes };
            stays
        });
    }

    fn set_size(&mut self, key: &Key, segment: u32, bytes: u64) {
        let before = self.segments.entry(key.clone()).or_default().insert(segment, bytes);
        self.used_bytes = self.used_bytes + bytes - before.unwrap_or(0);
    }
}

/// A mark for a new segment.
pub(super) fn new_mark() -> io::Result<Mark> {
    Ok(Mark::new(u32::from_be_bytes(identity::random()?)).unwrap_or(Mark::MAX))
}
