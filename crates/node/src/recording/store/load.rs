//! Finding out what is in a relay's directory: at the start, and again for whatever could not be read.

use std::collections::{BTreeMap, BTreeSet};
use std::{fs, io};

use panorelay_proto::recording::{FrameSet, Key, Manifest};
use panorelay_recorder::{DiskEvent, Unread};

use super::Store;
use crate::recording::index::Offsets;
use crate::recording::log;
use crate::recording::origin::Origin;

/// The part of a take's log that has yet to be read.
#[derive(Default)]
pub(super) struct UnreadTake {
    segments: BTreeSet<u32>,
    /// What the rest of the log says.
    manifest: Option<Manifest>,
}

impl Store {
    /// Finds every take. What cannot be read is left as it is, for [`Self::reload`].
    pub(in crate::recording) fn load(&mut self) -> Vec<(Manifest, FrameSet)> {
        self.is_listed = false;
        self.reload()
    }

    /// Tries again whatever could not be read. Returns the takes with the frames that this adds.
    pub(in crate::recording) fn reload(&mut self) -> Vec<(Manifest, FrameSet)> {
        if !self.is_listed {
            match self.list() {
                Ok(()) => self.is_listed = true,
                Err(error) => {
                    tracing::error!("cannot read {}: {error}", self.index.directory.display());
                    return Vec::new();
                }
            }
        }
        let unread = std::mem::take(&mut self.unread);
        unread.into_iter().filter_map(|(key, take)| self.load_take(key, take)).collect()
    }

    /// Call it before [`Self::load`], which may change logs.
    pub(in crate::recording) fn review_origin(&self) {
        Origin::review(&self.index.directory, self.relay);
    }

    /// Call it after [`Self::load`]. Logs with marks were written beside an [`Origin`].
    pub(in crate::recording) fn origin(&self) -> (Origin, bool) {
        Origin::open(&self.index.directory, self.relay, !self.marks.is_empty())
    }

    /// The size of all logs, as of the last sync.
    pub(in crate::recording) fn used_bytes(&self) -> u64 {
        self.used_bytes
    }

    /// Whether all that it has been given is on the disk.
    pub(in crate::recording) fn is_synced(&self) -> bool {
        self.dirty.is_empty() && self.deferred.is_empty() && self.failure.is_none()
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
            if let Some((key, segment)) = log::segment_of(&entry?.path())
                && !self.segments.get(&key).is_some_and(|known| known.contains_key(&segment))
            {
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
    fn load_take(&mut self, key: Key, take: UnreadTake) -> Option<(Manifest, FrameSet)> {
        let UnreadTake { segments, mut manifest } = take;
        let (mut offsets, mut tail_bytes) = (Offsets::new(), log::LIVE_TAIL_BYTES);
        let (mut failed, mut doubtful) = (BTreeSet::new(), Vec::new());
        let mut marks = BTreeMap::new();
        for &segment in segments.iter().rev() {
            let path = self.path(&key, segment);
            let found =
                log::recover(&path, &key, self.derived_mark(&key), &mut manifest, tail_bytes);
            let found = found.unwrap_or_else(|error| log::Recovered {
                bytes: fs::metadata(&path).map_or(0, |it| it.len()),
                error: Some(error),
                ..log::Recovered::default()
            });
            // Of two copies of a frame, the later one replaced a damaged one.
            for (frame, offset) in found.frames.into_iter().rev() {
                offsets.entry(frame).or_insert((segment, offset));
            }
            tail_bytes = tail_bytes.saturating_sub(found.bytes);
            marks.extend(found.mark.or(found.doubtful.mark).map(|mark| (segment, mark)));
            doubtful.push((segment, found.doubtful));
            self.set_size(&key, segment, found.bytes);
            if let Some(mark) = found.mark {
                self.marks.entry(key.clone()).or_insert((segment, mark));
            }
            if let Some(error) = found.error {
                tracing::error!("cannot read {}, and will try again: {error}", path.display());
                failed.insert(segment);
            }
        }
        let mut readable = Offsets::new();
        for (segment, found) in doubtful {
            let log::Doubtful { mut frames, unconfirmed, unproven, manifest: unsure, .. } = found;
            // The later segments of a log have the same mark, which so outlasts their first heads.
            let is_marked = marks.range(..=segment).next().is_some();
            let unconfirmed = unconfirmed.into_iter().map(|it| (it, true));
            for ((frame, offset, mark), is_readable) in
                unproven.into_iter().map(|it| (it, false)).chain(unconfirmed)
            {
                if marks.values().any(|known| Some(*known) == mark) {
                    frames.push((frame, offset));
                } else if !is_marked {
                    self.unproven.entry(key.clone()).or_default().insert(frame);
                    readable.extend(is_readable.then_some((frame, (segment, offset))));
                }
            }
            if unsure.is_some() || !frames.is_empty() || self.unproven.contains_key(&key) {
                self.doubtful.insert(key.clone());
            }
            for (frame, offset) in frames.into_iter().rev() {
                offsets.entry(frame).or_insert((segment, offset));
            }
            manifest = manifest.or(unsure);
        }
        if !failed.is_empty() {
            // No segment that is to be read again may be written to meanwhile.
            let segments = if manifest.is_some() { failed } else { segments };
            if self.marks.get(&key).is_some_and(|(marked, _)| segments.contains(marked)) {
                self.marks.remove(&key);
            }
            self.unread.insert(key.clone(), UnreadTake { segments, manifest: manifest.clone() });
        } else if manifest.is_none() && !offsets.is_empty() {
            // Should a peer tell of the take, these must not pass for lost.
            self.unproven.entry(key.clone()).or_default().add(&offsets.keys().copied().collect());
        }
        let manifest = manifest?;
        if manifest.deleted && !(offsets.is_empty() && readable.is_empty()) {
            // The power failed in the middle of erasing it.
            self.write_manifest(Box::new(manifest.clone()));
            return Some((manifest, FrameSet::default()));
        }
        let mut index = self.index.lock();
        let known = index.entry(key.clone()).or_default();
        let is_unconfirmed =
            |frame| self.unconfirmed.get(&key).is_some_and(|it| it.contains(frame));
        offsets.retain(|&frame, _| !known.contains_key(&frame) || is_unconfirmed(frame));
        let held: FrameSet = offsets.keys().copied().collect();
        known.append(&mut offsets);
        readable.retain(|frame, _| !known.contains_key(frame));
        if !readable.is_empty() {
            self.unconfirmed
                .entry(key.clone())
                .or_default()
                .add(&readable.keys().copied().collect());
            known.append(&mut readable);
        }
        drop(index);
        if let Some(sync_log) = &mut self.sync_log {
            sync_log.add_recovered(&key, &held, |frame| {
                match self.index.read(key.clone(), frame) {
                    DiskEvent::Read(_, whole) => Some(whole),
                    _ => None,
                }
            });
        }
        Some((manifest, held))
    }
}
