//! Finding out what is in a relay's directory: at the start, and again for whatever could not be read.

use std::collections::{BTreeMap, BTreeSet};
use std::{fs, io};

use panorelay_proto::recording::{CameraId, FrameSet, Key, Manifest};
use panorelay_proto::unit::Frame;
use panorelay_recorder::{DiskEvent, Unread};

use super::{Store, UnreadTake};
use crate::recording::index::Position;
use crate::recording::record::Mark;
use crate::recording::{identity, log};

type Positions = BTreeMap<Frame, Position>;

/// What the segments of one log were found to hold. They are read from the last to the first.
#[derive(Default)]
struct FoundLog {
    manifest: Option<Manifest>,
    frames: Positions,
    /// Frames that can be read, and are not claimed.
    unconfirmed: Positions,
    /// What follows damage in each segment, and each segment's mark.
    doubtful: Vec<(u32, log::Doubtful)>,
    marks: BTreeMap<u32, Mark>,
    /// The segments that could not be read to their ends.
    failed: BTreeSet<u32>,
}

impl FoundLog {
    /// Of two copies of a frame, the later one replaced a damaged one.
    fn add_frames(&mut self, segment: u32, frames: Vec<(Frame, u64)>) {
        for (frame, offset) in frames.into_iter().rev() {
            self.frames.entry(frame).or_insert(Position { segment, offset });
        }
    }
}

/// What a log with a manifest turned out to be.
enum Loaded {
    /// A take, with the frames that the log adds.
    Take(Manifest, FrameSet),
    /// An earlier release's log of a take that has another, as after an import.
    SecondLog(Manifest),
}

/// What stands for a take whose log is named by its number, until a manifest says whose it is.
fn unnamed(key: &Key) -> Key {
    Key { camera: Some(CameraId::default()), ..key.clone() }
}

/// A tree that has been filled in order has half-empty nodes, and one that is built at once has not.
fn compact<V>(map: &mut BTreeMap<Key, V>) {
    *map = std::mem::take(map).into_iter().collect();
}

impl Store {
    /// Finds every take. What cannot be read is left as it is, for [`Self::reload`].
    pub(in crate::recording) fn load(&mut self) -> Vec<(Manifest, FrameSet)> {
        self.is_listed = false;
        let takes = self.reload();
        compact(&mut self.segments);
        compact(&mut self.marks);
        compact(&mut self.index.lock());
        takes
    }

    /// Tries again whatever could not be read. Returns the takes with the frames that this adds.
    pub(in crate::recording) fn reload(&mut self) -> Vec<(Manifest, FrameSet)> {
        let listed = if self.is_listed { Ok(()) } else { self.list() };
        if let Err(error) = listed {
            tracing::error!("cannot read {}: {error}", self.index.directory.display());
            return Vec::new();
        }
        self.is_listed = true;
        let mut unread = Vec::from_iter(std::mem::take(&mut self.unread));
        unread.sort_by_key(|(key, _)| key.camera == Some(CameraId::default()));
        let mut takes = Vec::new();
        for (key, take) in unread {
            match self.load_take(key.clone(), take) {
                Some(Loaded::Take(manifest, frames)) => takes.push((manifest, frames)),
                Some(Loaded::SecondLog(manifest)) => self.join_logs(&key, manifest, &mut takes),
                None => {}
            }
        }
        self.finish_origins();
        takes
    }

    /// Makes the log that is named by a take's number a part of its other log, and adds what it holds
    /// to `takes`. What cannot be renamed counts as unread.
    fn join_logs(&mut self, old: &Key, manifest: Manifest, takes: &mut Vec<(Manifest, FrameSet)>) {
        let key = manifest.key();
        let segments = self.rename_segments(old, &key);
        let mut take = self.unread.remove(&key).unwrap_or_default();
        take.segments.extend(segments);
        let Some(Loaded::Take(mut manifest, mut frames)) = self.load_take(key.clone(), take) else {
            return;
        };
        let is_same = |it: &Manifest| it.take.id == key.take && it.key() == key;
        if let Some(at) = takes.iter().position(|(other, _)| is_same(other)) {
            let (other, held) = takes.swap_remove(at);
            manifest.merge(&other);
            frames.add(&held);
        }
        if manifest.deleted {
            self.write_manifest(Box::new(manifest.clone()));
            frames = FrameSet::default();
        }
        takes.push((manifest, frames));
    }

    /// Puts one log's segments after another's, and returns their new numbers.
    fn rename_segments(&mut self, old: &Key, key: &Key) -> Vec<u32> {
        let sizes = self.segments.remove(old).unwrap_or_default();
        self.marks.remove(old);
        self.unread.remove(old);
        self.unproven.remove(old);
        self.doubtful.remove(old);
        let last = self.segments.get(key).and_then(|it| it.entries().last());
        let (first, mut renamed) = (last.map_or(0, |(last, _)| last + 1), Vec::new());
        for (new, &(segment, bytes)) in (first..).zip(sizes.entries()) {
            self.used_bytes -= bytes;
            let path = self.index.path(old, segment);
            if let Err(error) = fs::rename(&path, self.index.path(key, new)) {
                tracing::error!("cannot rename {}, and will try again: {error}", path.display());
                self.unread.entry(old.clone()).or_default().segments.insert(segment);
            } else {
                renamed.push(new);
            }
        }
        renamed
    }

    /// Reads or makes the disk's id.
    pub(in crate::recording) fn identify(&self) -> io::Result<DiskEvent> {
        identity::identify(self.folder(), self.relay)
    }

    /// If a take has no log, it gets the old one of its number whose camera is not known yet. Returns
    /// whether it did.
    pub(super) fn adopt_old_log(&mut self, key: &Key) -> bool {
        fn hand_over<T>(map: &mut BTreeMap<Key, T>, key: &Key) {
            let entry = map.remove(&unnamed(key));
            map.extend(entry.map(|entry| (key.clone(), entry)));
        }
        if self.segments.contains_key(key) || !self.index.numbered().remove(&unnamed(key)) {
            return false;
        }
        self.index.numbered().insert(key.clone());
        hand_over(&mut self.segments, key);
        hand_over(&mut self.marks, key);
        hand_over(&mut self.unread, key);
        hand_over(&mut self.unproven, key);
        if self.doubtful.remove(&unnamed(key)) {
            self.doubtful.insert(key.clone());
        }
        true
    }

    /// What could not be read at the last try.
    pub(in crate::recording) fn unread(&self) -> Unread {
        let is_nameless = |take: &UnreadTake| take.manifest.is_none();
        Unread {
            takes: self.unread.keys().cloned().collect(),
            doubtful: self.doubtful.clone(),
            unproven: self.unproven.clone(),
            unconfirmed: self.unconfirmed.clone(),
            hides_takes: !self.is_listed || self.unread.values().any(is_nameless),
        }
    }

    /// Notes as unread every segment that is not known yet.
    fn list(&mut self) -> io::Result<()> {
        let mut found = BTreeMap::<Key, BTreeSet<u32>>::new();
        for entry in fs::read_dir(&self.index.directory)? {
            let Some((call, name, segment)) = log::segment_of(&entry?.path()) else { continue };
            let mut key = name.key(call);
            if name.camera.is_none() {
                key = unnamed(&key);
                self.index.numbered().insert(key.clone());
            }
            if self.segments.get(&key).is_none_or(|known| known.get(segment).is_none()) {
                found.entry(key).or_default().insert(segment);
            }
        }
        self.directory.sync_all()?;
        for (key, segments) in found {
            self.unread.entry(key).or_default().segments.extend(segments);
        }
        Ok(())
    }

    /// Without a manifest, a take's frames cannot be spoken of.
    fn load_take(&mut self, mut key: Key, take: UnreadTake) -> Option<Loaded> {
        let mut found = self.read_segments(&key, &take);
        self.weigh_doubtful(&key, &mut found);
        let FoundLog { manifest, frames, unconfirmed, failed, .. } = found;
        if !failed.is_empty() {
            // No segment that is to be read again may be written to meanwhile.
            let segments = if manifest.is_some() { failed } else { take.segments };
            if self.marks.get(&key).is_some_and(|(marked, _)| segments.contains(marked)) {
                self.marks.remove(&key);
            }
            let manifest = manifest.clone().map(Box::new);
            self.unread.insert(key.clone(), UnreadTake { segments, manifest });
        } else if manifest.is_none() && !frames.is_empty() {
            // Should a peer tell of the take, these must not pass for lost.
            self.unproven.entry(key.clone()).or_default().add(&frames.keys().copied().collect());
        }
        // The key's name is shared, so that each take keeps it once.
        let manifest = Manifest { call: key.call.clone(), ..manifest? };
        if manifest.key() != key {
            if !self.adopt_old_log(&manifest.key()) {
                return Some(Loaded::SecondLog(manifest));
            }
            key = manifest.key();
        }
        if manifest.deleted && !(frames.is_empty() && unconfirmed.is_empty()) {
            // The power failed in the middle of erasing it.
            self.write_manifest(Box::new(manifest.clone()));
            return Some(Loaded::Take(manifest, FrameSet::default()));
        }
        Some(Loaded::Take(manifest, self.add_to_index(&key, frames, unconfirmed)))
    }

    fn read_segments(&mut self, key: &Key, take: &UnreadTake) -> FoundLog {
        let mut log =
            FoundLog { manifest: take.manifest.as_deref().cloned(), ..FoundLog::default() };
        let mut tail_bytes = log::LIVE_TAIL_BYTES;
        let dispute = self.check_undisputed(key, &take.segments).err().map(|it| it.to_string());
        for &segment in take.segments.iter().rev() {
            let path = self.index.path(key, segment);
            let checked = match &dispute {
                Some(why) => Err(io::Error::other(why.clone())),
                None => self.check_origin(key, &path),
            };
            let found = checked.and_then(|()| {
                log::recover(&path, key, self.derived_mark(key), &mut log.manifest, tail_bytes)
            });
            let found = found.unwrap_or_else(|error| log::Recovered {
                bytes: fs::metadata(&path).map_or(0, |it| it.len()),
                error: Some(error),
                ..log::Recovered::default()
            });
            log.add_frames(segment, found.frames);
            tail_bytes = tail_bytes.saturating_sub(found.bytes);
            log.marks.extend(found.mark.or(found.doubtful.mark).map(|mark| (segment, mark)));
            log.doubtful.push((segment, found.doubtful));
            self.set_size(key, segment, found.bytes);
            if let Some(mark) = found.mark {
                self.marks.entry(key.clone()).or_insert((segment, mark));
            }
            if let Some(error) = found.error {
                tracing::error!("cannot read {}, and will try again: {error}", path.display());
                log.failed.insert(segment);
            }
        }
        log
    }

    /// Believes as much of what follows damage as the marks of the other segments prove.
    fn weigh_doubtful(&mut self, key: &Key, log: &mut FoundLog) {
        for (segment, found) in std::mem::take(&mut log.doubtful) {
            let log::Doubtful { mut frames, unconfirmed, unproven, manifest: unsure, .. } = found;
            // The later segments of a log have the same mark, which so outlasts their first heads.
            let is_marked = log.marks.range(..=segment).next().is_some();
            let unconfirmed = unconfirmed.into_iter().map(|it| (it, true));
            for ((frame, offset, mark), is_readable) in
                unproven.into_iter().map(|it| (it, false)).chain(unconfirmed)
            {
                if log.marks.values().any(|known| Some(*known) == mark) {
                    frames.push((frame, offset));
                } else if !is_marked {
                    self.unproven.entry(key.clone()).or_default().insert(frame);
                    log.unconfirmed
                        .extend(is_readable.then_some((frame, Position { segment, offset })));
                }
            }
            if unsure.is_some() || !frames.is_empty() || self.unproven.contains_key(key) {
                self.doubtful.insert(key.clone());
            }
            log.add_frames(segment, frames);
            log.manifest = log.manifest.take().or(unsure);
        }
    }

    /// Returns the frames that the disk holds from now on, and did not before.
    fn add_to_index(
        &mut self,
        key: &Key,
        mut frames: Positions,
        mut unconfirmed: Positions,
    ) -> FrameSet {
        let mut index = self.index.lock();
        let known = index.entry(key.clone()).or_default();
        let is_unconfirmed = |frame| self.unconfirmed.get(key).is_some_and(|it| it.contains(frame));
        frames.retain(|&frame, _| known.get(frame).is_none() || is_unconfirmed(frame));
        let held: FrameSet = frames.keys().copied().collect();
        known.extend(frames.into_iter());
        unconfirmed.retain(|&frame, _| known.get(frame).is_none());
        if !unconfirmed.is_empty() {
            let numbers = unconfirmed.keys().copied().collect();
            self.unconfirmed.entry(key.clone()).or_default().add(&numbers);
            known.extend(unconfirmed.into_iter());
        }
        drop(index);
        if let Some(sync_log) = &mut self.sync_log {
            sync_log.add_recovered(key, &held, |frame| match self.index.read(key.clone(), frame) {
                DiskEvent::Read(_, whole) => Some(whole),
                _ => None,
            });
        }
        held
    }
}
