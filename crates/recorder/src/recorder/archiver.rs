//! Moving finished stretches of each take to the archive, and dropping them from the disk.
//!
//! Holders do not agree on who uploads. Each has a rank, and waits that many turns for the others.
//! What the archive holds spreads with the manifest, so every holder learns what it may drop.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{Archived, FrameSet, Key, Manifest};
use panorelay_proto::unit::Frame;
use panorelay_proto::units::Time;

use super::store::Store;
use super::take::TakeState;
use crate::params::params;
use crate::{ArchiveMode, ArchiveRequest, Upload};

/// The state of a recorder's uploads to the archive.
#[derive(Debug, Default)]
pub(super) struct Archiver {
    pub mode: ArchiveMode,
    pub requests: Vec<ArchiveRequest>,
    /// The takes that may have something to upload or to drop.
    pending: BTreeMap<Key, Progress>,
    /// The takes with an upload under way.
    uploading: BTreeSet<Key>,
    /// The take that began the last upload. Takes go in turn when there is not room for all.
    served: Option<Key>,
    /// In [`ArchiveMode::Mirror`], what the folder holds.
    mirrored: BTreeMap<Key, Archived>,
    /// The archive's latest error, until it next succeeds.
    pub trouble: Option<String>,
    /// When the takes are next looked at.
    next_check: Time,
}

#[derive(Debug, Default)]
struct Progress {
    /// The number of the oldest stretch that is to be uploaded, and since when it has been. A holder
    /// that uploads it a few frames at a time does not keep its turn by that.
    waiting: Option<(Frame, Time)>,
    /// Whether the last upload was this relay's, which then goes on without waiting its turn.
    has_turn: bool,
    retry_at: Time,
    trim_at: Time,
}

impl Archiver {
    /// Has a take looked at until it needs nothing more.
    pub fn watch(&mut self, key: &Key) {
        if self.mode != ArchiveMode::Off && !self.pending.contains_key(key) {
            self.pending.insert(key.clone(), Progress::default());
        }
    }

    /// The bytes on the disk that the archive lacks.
    pub fn backlog_bytes(&self, takes: &BTreeMap<Key, TakeState>) -> u64 {
        let waiting = self.pending.keys().filter_map(|key| takes.get(key));
        let bytes = |take: &TakeState| {
            take.held.without(&self.archived(&take.manifest).frames).len() * take.frame_bytes
        };
        waiting.map(bytes).sum::<usize>() as u64
    }

    fn archived(&self, manifest: &Manifest) -> Archived {
        match self.mode {
            ArchiveMode::Mirror => self.mirrored.get(&manifest.key()).cloned().unwrap_or_default(),
            _ => manifest.archived.clone(),
        }
    }

    /// Begins a take's next upload, if it is this relay's turn. Returns whether any is left to do.
    fn upload(&mut self, now: Time, me: RelayId, take: &TakeState) -> bool {
        let (manifest, key) = (&take.manifest, take.manifest.key());
        if manifest.is_outranked() {
            return false;
        }
        let archived = self.archived(manifest);
        let lacking = take.held.without(&archived.frames);
        let lacks_end = !manifest.deleted
            && manifest.holders.contains(&me)
            && manifest.is_closed()
            && archived.ended != manifest.ended;
        let lacks_tombstone = manifest.deleted && !archived.erased;
        let has_room = self.uploading.len() < params().archive_uploads;
        let Some(progress) = self.pending.get_mut(&key) else { return false };
        if self.uploading.contains(&key) {
            return true;
        }
        let frames = next_stretch(now, take, &lacking);
        if frames.is_empty() && !lacks_end && !lacks_tombstone {
            (progress.waiting, progress.has_turn) = (None, false);
            return !lacking.is_empty();
        }
        let stretch = frames.start / stretch_frames(manifest);
        let waiting = progress.waiting.filter(|&(oldest, _)| oldest == stretch);
        let &mut (_, since) = progress.waiting.insert(waiting.unwrap_or((stretch, now)));
        let goes_first = progress.has_turn || lacks_tombstone || self.mode == ArchiveMode::Mirror;
        let turn = if goes_first { 0 } else { rank(manifest, me) };
        if has_room && now >= progress.retry_at.max(since + params().archive_takeover * turn as f64)
        {
            let whole = Box::new(manifest.clone());
            self.requests.push(if lacks_tombstone {
                ArchiveRequest::Erase(whole)
            } else {
                let manifest = (lacks_end || archived.frames.is_empty()).then_some(whole);
                ArchiveRequest::Upload(Upload { key: key.clone(), manifest, frames })
            });
            self.served = Some(key.clone());
            self.uploading.insert(key);
        }
        true
    }

    /// Ends an upload that could not read its frames.
    pub fn on_unreadable(&mut self, key: &Key) {
        self.uploading.remove(key);
    }

    /// Takes in the outcome of an upload.
    pub fn on_stored(
        &mut self,
        now: Time,
        key: &Key,
        outcome: Result<Archived, String>,
        store: &mut Store,
    ) {
        self.uploading.remove(key);
        self.trouble = outcome.as_ref().err().cloned();
        let (Some(progress), Some(take)) = (self.pending.get_mut(key), store.takes.get_mut(key))
        else {
            return;
        };
        progress.has_turn = outcome.is_ok();
        let Ok(archived) = outcome else {
            progress.retry_at = now + params().retry_interval;
            return;
        };
        let mut news = Manifest { deleted: archived.erased, ..take.manifest.clone() };
        match self.mode {
            ArchiveMode::Mirror => self.mirrored.entry(key.clone()).or_default().merge(&archived),
            _ => news.archived = archived,
        }
        take.merge(now, &news);
        store.active.insert(key.clone());
        // A backlog moves as fast as the archive takes it, not at the pace of the heartbeat.
        self.next_check = now;
    }

    /// Begins the uploads that are due, and drops what the archive has.
    pub fn tick(&mut self, now: Time, store: &mut Store) {
        if now < self.next_check {
            return;
        }
        self.next_check = now + params().heartbeat_interval;
        let mut keys: Vec<_> = self.pending.keys().cloned().collect();
        let served = keys.partition_point(|key| Some(key) <= self.served.as_ref());
        keys.rotate_left(served);
        for key in keys {
            let has_uploads =
                store.takes.get(&key).is_some_and(|take| self.upload(now, store.me, take));
            if !self.trim(now, &key, store) && !has_uploads {
                self.pending.remove(&key);
            }
        }
    }

    /// Drops what it may of a take. Returns whether it must be asked again.
    fn trim(&mut self, now: Time, key: &Key, store: &mut Store) -> bool {
        let (Some(progress), Some(take)) = (self.pending.get_mut(key), store.takes.get(key)) else {
            return false;
        };
        let frames = droppable(take);
        if frames.is_empty() || self.mode != ArchiveMode::Durable {
            return false;
        }
        // An upload of frames that another holder has meanwhile archived is still reading them.
        if now >= progress.trim_at && !self.uploading.contains(key) {
            progress.trim_at = now + params().archive_stretch * 0.25;
            store.trim(key, frames);
        }
        true
    }
}

/// The oldest run of `lacking` within one finished stretch. Stretches begin at the same frames on
/// every holder, so two that upload at once write the same object.
fn next_stretch(now: Time, take: &TakeState, lacking: &FrameSet) -> Range<Frame> {
    let manifest = &take.manifest;
    let stretch = stretch_frames(manifest);
    let Some(run) = lacking.runs().next() else { return 0..0 };
    let end = (run.start / stretch + 1).saturating_mul(stretch);
    // A take that has long stood still is archived to its end, closed or not.
    let is_over = manifest.is_closed() || now - take.changed >= params().archive_takeover * 2.0;
    if is_over || end <= manifest.settled { run.start..run.end.min(end) } else { 0..0 }
}

fn stretch_frames(manifest: &Manifest) -> Frame {
    ((params().archive_stretch / manifest.take.frame_interval()).round() as Frame).max(1)
}

/// A holder's place in the order of uploading: the second home, the ingest, and then the rest.
fn rank(manifest: &Manifest, me: RelayId) -> usize {
    let pair = &manifest.pair.relays;
    let others = manifest.holders.iter().filter(|relay| !pair.contains(relay));
    pair.iter().rev().chain(others).position(|&relay| relay == me).unwrap_or(0)
}

/// The frames that a holder may drop: the archive has them, and all that their chains can need.
fn droppable(take: &TakeState) -> FrameSet {
    let manifest = &take.manifest;
    let mut frames = take.held.common(&manifest.archived.frames);
    // Unsaved frames need their ancestors on the homes, and only a holder can say where a take ends.
    if !manifest.is_closed() || manifest.archived.ended != manifest.ended {
        frames = frames.before(manifest.settled.saturating_sub(manifest.take.chain_frames() + 1));
    }
    let mut existing = manifest.saved.clone();
    existing.add(&take.held);
    for gap in existing.without(&manifest.archived.frames).runs() {
        frames = frames
            .without(&(gap.start..gap.end.saturating_add(manifest.take.chain_frames())).into());
    }
    frames
}
