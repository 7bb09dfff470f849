//! Moving finished stretches of each take to the archive, and dropping them from the disk.
//!
//! Holders do not agree on who uploads. Each has a rank, and waits that many turns for the others.
//! What the archive holds spreads with the manifest, so every holder learns what it need not upload.
//! Before it drops any of that, each makes sure of the archive that it has itself (`dropping`).

mod dropping;
mod inspection;
mod reliance;
mod retirement;
mod segments;

use std::collections::BTreeMap;
use std::ops::Range;

use panorelay_catalog::Inspection;
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::recording::{ArchiveReport, Archived, FrameSet, Key, Manifest, Mirrored};
use panorelay_proto::unit::Frame;
use panorelay_proto::units::{Time, TimeDelta};

use self::inspection::Inspections;
use self::reliance::Reliance;
use self::retirement::{CatalogPages, Retirements, Step};
pub use self::segments::stretch_frames;
use self::segments::{next_stretch, rank};
use crate::archive::{ArchiveMode, ArchiveRequest, Upload};
use crate::params::params;
use crate::takes::{TakeState, Takes};

/// The wait before frames that the archive has otherwise are offered again. Each try downloads them.
const CONFLICT_RETRY: TimeDelta = TimeDelta::ms(600_000);

/// The state of a recorder's uploads to the archive.
#[derive(Debug, Default)]
pub(crate) struct Archiver {
    pub mode: ArchiveMode,
    pub reliance: Reliance,
    /// Whether the relay is about to stop, and so uploads all that it has without waiting.
    pub is_flushing: bool,
    pub requests: Vec<ArchiveRequest>,
    /// The takes that may have something to upload or to drop.
    pending: BTreeMap<Key, Progress>,
    /// The frames of each upload that is under way.
    uploading: BTreeMap<Key, Range<Frame>>,
    /// The frames that are being read back from the archive, so that they can be dropped.
    checking: BTreeMap<Key, FrameSet>,
    /// The take that began the last upload. Takes go in turn when there is not room for all.
    served: Option<Key>,
    /// In [`ArchiveMode::Mirror`], what the folder holds.
    mirrored: BTreeMap<Key, Archived>,
    /// The identity of that folder. Another may be mounted over it.
    identity: String,
    /// The takes that were copied to each folder that has been there before.
    left_behind: BTreeMap<String, BTreeMap<Key, Archived>>,
    retirements: Retirements,
    pub inspections: Inspections,
    pub catalog_pages: CatalogPages,
    /// Whether the bucket could still restore the frames of the last take that was erased in it.
    pub keeps_erased: bool,
    /// Until when the disk counts as full.
    full_until: Time,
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
    /// Where this relay's last upload ended, unless that failed.
    stored_to: Option<Frame>,
    /// Frames that are said to be archived, and that this relay's archive did not give back.
    refuted: FrameSet,
    /// Why the last upload failed, and why the last check did.
    upload_error: Option<String>,
    check_error: Option<String>,
    /// Frames whose upload has met others of the same numbers, why it failed, and when to try again.
    conflict: Option<(FrameSet, String, Time)>,
    retry_at: Time,
    trim_at: Time,
    /// Since when frames have been ready to be read back.
    checkable_since: Option<Time>,
}

/// How far the archive is with a deletion.
pub(crate) enum Erasure {
    NoArchive,
    UnderWay,
    Done,
    Failed,
}

/// What the archive lacks of a take.
struct Lacks {
    frames: FrameSet,
    /// A manifest with the take's end, or one that shows that it did not end there after all.
    end: bool,
    reopening: bool,
    tombstone: bool,
    /// Whether it may have no manifest at all.
    opening: bool,
}

impl Archiver {
    /// Has a take looked at until it needs nothing more.
    pub fn watch(&mut self, key: &Key) {
        if self.mode != ArchiveMode::Off && !self.pending.contains_key(key) {
            self.pending.insert(key.clone(), Progress::default());
        }
    }

    /// The bytes on the disk that the archive lacks.
    pub fn backlog_bytes(&self, takes: &Takes) -> u64 {
        let waiting = self.pending.keys().filter_map(|key| takes.get(key));
        let bytes = |take: &TakeState| self.lacks(takes.me, take).frames.len() * take.frame_bytes;
        waiting.map(bytes).sum::<usize>() as u64
    }

    /// Whether the archive has all that this relay could give it.
    pub fn is_flushed(&self, takes: &Takes) -> bool {
        let lacks_nothing = |take: &TakeState| {
            let Lacks { frames, end, reopening, tombstone, .. } = self.lacks(takes.me, take);
            frames.is_empty() && !end && !reopening && !tombstone
        };
        self.mode == ArchiveMode::Off || takes.all.values().all(|it| lacks_nothing(it))
    }

    /// How far the archive is with a take whose deletion was asked for at `since`.
    pub fn erasure(&self, me: RelayId, take: Option<&TakeState>, since: Time) -> Erasure {
        let has_failed = |it: &Progress| it.retry_at > since + params().retry_interval;
        match take {
            _ if self.mode == ArchiveMode::Off => Erasure::NoArchive,
            Some(take) if !self.lacks(me, take).tombstone => Erasure::Done,
            Some(take) if !self.pending.get(&take.manifest().key()).is_some_and(has_failed) => {
                Erasure::UnderWay
            }
            _ => Erasure::Failed,
        }
    }

    /// Whether it has copied frames of a take to a folder that is no longer there.
    pub fn has_left_behind(&self, key: &Key) -> bool {
        self.left_behind.values().filter_map(|it| it.get(key)).any(Archived::may_have_frames)
    }

    /// Begins to put a take's final manifest in the archive, so that the catalog can retire it.
    pub fn retire(&mut self, manifest: Manifest) {
        if self.mode == ArchiveMode::Durable {
            self.requests.extend(self.retirements.begin(manifest));
        }
    }

    /// Takes in what the archive has of such a take. Returns its final manifest, if that is there.
    pub fn on_found(
        &mut self,
        key: &Key,
        found: Result<Option<Box<Manifest>>, String>,
    ) -> Option<Manifest> {
        let may_go_on = self.mode == ArchiveMode::Durable && !self.uploading.contains_key(key);
        let Some(found) = found.ok().filter(|_| may_go_on) else {
            self.retirements.abandon(key);
            return None;
        };
        match self.retirements.on_found(key, found.as_deref())? {
            Step::Inspect(frames) => {
                self.inspections.ask(key, frames, None);
                None
            }
            Step::Retire(manifest) => Some(*manifest),
            Step::Store(request) => {
                self.uploading.insert(key.clone(), 0..0);
                self.requests.push(request);
                None
            }
        }
    }

    /// Moves inspections on, and returns those that have ended. A mirror need not have everything.
    pub fn inspect(&mut self) -> Vec<(Key, Inspection)> {
        if self.mode != ArchiveMode::Durable {
            self.inspections = Inspections::default();
        }
        self.requests.extend(self.inspections.begin());
        std::mem::take(&mut self.inspections.finished)
    }

    /// An error of the archive's that has not passed.
    pub fn trouble(&self, now: Time) -> Option<String> {
        let error = |it: &Progress| {
            let conflict = it.conflict.as_ref().map(|(_, why, _)| why);
            it.upload_error.as_ref().or(it.check_error.as_ref()).or(conflict).cloned()
        };
        self.pending.values().find_map(error).or_else(|| self.reliance.trouble(now))
    }

    /// What a reader is told of the archive, besides what is in it.
    pub fn report(&self, me: RelayId) -> ArchiveReport {
        let is_mirror = self.mode != ArchiveMode::Durable;
        ArchiveReport { is_mirror, is_unshared: self.reliance.is_unshared(me), damaged: Vec::new() }
    }

    /// Settles how far the archive is relied on, after a survey or a change of members.
    pub fn reconsider(&mut self, members: &[Member], takes: &mut Takes) {
        let mode = self.reliance.reconsider(takes.me, members).unwrap_or(self.mode);
        let identity = self.reliance.identity();
        if (self.mode, self.identity.as_str()) != (mode, identity) {
            let mirrored = std::mem::take(&mut self.mirrored);
            self.left_behind.insert(self.identity.clone(), mirrored);
            self.left_behind.remove(identity);
            (self.mode, self.identity) = (mode, identity.to_owned());
            takes.stale.extend(takes.all.keys().cloned());
        }
    }

    fn lacks(&self, me: RelayId, take: &TakeState) -> Lacks {
        let (manifest, key) = (take.manifest(), take.manifest().key());
        let (progress, is_mirror) = (self.pending.get(&key), self.mode == ArchiveMode::Mirror);
        let mut archived = match is_mirror {
            true => self.mirrored.get(&key).cloned().unwrap_or_default(),
            false => manifest.archived.clone(),
        };
        let refuted = progress.map(|it| it.refuted.common(&take.held)).unwrap_or_default();
        archived.frames = archived.frames.without(&refuted);
        let is_holder = !manifest.deleted
            && if is_mirror { !take.held.is_empty() } else { manifest.holders.contains(&me) };
        let lacks_end = manifest.is_closed()
            && (archived.ended != manifest.ended
                || manifest.is_end_confirmed && !archived.is_end_confirmed);
        Lacks {
            frames: take.held.without(&archived.frames),
            end: is_holder && lacks_end,
            reopening: is_holder && !manifest.is_closed() && archived.reopened < manifest.ended,
            tombstone: manifest.deleted && (!archived.erased || take.owes_tombstone),
            opening: archived.frames.is_empty() || !refuted.is_empty(),
        }
    }

    /// Begins a take's next upload, if it is this relay's turn. Returns whether any is left to do.
    fn upload(&mut self, now: Time, me: RelayId, take: &TakeState) -> bool {
        let (manifest, key, lacks) = (take.manifest(), take.manifest().key(), self.lacks(me, take));
        let has_room = self.uploading.len() < params().archive_uploads;
        let Some(progress) = self.pending.get_mut(&key) else { return false };
        if self.uploading.contains_key(&key) {
            return true;
        }
        progress.conflict.take_if(|(it, _, at)| now >= *at || it.common(&lacks.frames).is_empty());
        let due = progress.conflict.as_ref().map(|(frames, ..)| lacks.frames.without(frames));
        let frames = match lacks.reopening {
            true => 0..0,
            false => {
                let is_flushing = self.is_flushing || now < self.full_until && take.has_backlog();
                next_stretch(now, take, due.as_ref().unwrap_or(&lacks.frames), is_flushing)
            }
        };
        if frames.is_empty() && !lacks.end && !lacks.reopening && !lacks.tombstone {
            (progress.waiting, progress.has_turn, progress.upload_error) = (None, false, None);
            return !lacks.frames.is_empty();
        }
        let stretch = frames.start / stretch_frames(manifest);
        let waiting = progress.waiting.filter(|&(oldest, _)| oldest == stretch);
        let &mut (_, since) = progress.waiting.insert(waiting.unwrap_or((stretch, now)));
        let is_urgent = lacks.tombstone || lacks.reopening || self.is_flushing;
        let goes_first = progress.has_turn || is_urgent || self.mode == ArchiveMode::Mirror;
        let turn = if goes_first { 0 } else { rank(manifest, me) };
        if has_room && now >= progress.retry_at.max(since + params().archive_takeover * turn as f64)
        {
            let mut whole = Box::new(manifest.clone());
            self.uploading.insert(key.clone(), frames.clone());
            self.served = Some(key.clone());
            self.requests.push(if lacks.tombstone {
                ArchiveRequest::Erase(whole)
            } else {
                // A take may end before frames that were never saved. Its manifest then names them,
                // or they would pass for a sign that the camera came back.
                let is_past_end = manifest.is_closed() && frames.end > manifest.settled;
                if manifest.is_closed() {
                    whole.archived.frames.add(&take.held.since(manifest.settled));
                }
                let is_needed = lacks.end || lacks.reopening || lacks.opening || is_past_end;
                let continues = progress.stored_to.take() == Some(frames.start)
                    && !frames.is_empty()
                    && !is_needed
                    && progress.check_error.is_none()
                    && self.mode == ArchiveMode::Durable
                    && self.reliance.is_sound_bucket();
                ArchiveRequest::Upload(Upload {
                    key,
                    manifest: is_needed.then_some(whole),
                    frames,
                    continues,
                })
            });
        }
        true
    }

    /// Ends an upload that could not read its frames.
    pub fn on_unreadable(&mut self, key: &Key) {
        self.uploading.remove(key);
    }

    /// Sets aside the frames of an upload that the archive has otherwise, so that the rest can go on.
    pub fn on_differs(&mut self, now: Time, key: &Key, why: String) {
        if let Some((frames, progress)) = self.uploading.remove(key).zip(self.pending.get_mut(key))
        {
            let new = || (FrameSet::default(), why, now + CONFLICT_RETRY);
            progress.conflict.get_or_insert_with(new).0.add(&frames.into());
            progress.has_turn = false;
        }
    }

    /// Takes in the outcome of an upload.
    pub fn on_stored(
        &mut self,
        now: Time,
        key: &Key,
        outcome: Result<Archived, String>,
        takes: &mut Takes,
    ) {
        self.uploading.remove(key);
        self.requests.extend(self.retirements.on_stored(key));
        if let Some(erased) = outcome.as_ref().ok().filter(|it| it.erased) {
            self.keeps_erased = erased.is_restorable;
        }
        let (Some(progress), Some(take)) = (self.pending.get_mut(key), takes.get(key)) else {
            return;
        };
        progress.upload_error = outcome.as_ref().err().cloned();
        let Ok(archived) = outcome else {
            (progress.has_turn, progress.retry_at) = (false, now + params().retry_interval);
            return;
        };
        // Every holder reports a reopening, so that gives none the turn.
        progress.has_turn |= !archived.frames.is_empty();
        progress.stored_to = archived.frames.first().map(|_| archived.frames.end());
        progress.refuted = progress.refuted.without(&archived.frames);
        let mut news = Manifest { deleted: archived.erased, ..take.manifest().clone() };
        match self.mode {
            ArchiveMode::Mirror => {
                self.mirrored.entry(key.clone()).or_default().merge(&archived);
                if !archived.frames.is_empty() {
                    news.archived.mirror = Mirrored::Copied;
                } else if archived.erased && news.archived.mirror == Mirrored::Copied {
                    news.archived.mirror = Mirrored::Erased;
                }
            }
            _ => news.archived = archived,
        }
        takes.learn(now, &news).owes_tombstone &= !news.deleted;
        // A backlog moves as fast as the archive takes it, not at the pace of the heartbeat.
        self.next_check = now;
    }

    /// Begins the uploads that are due, and looks for what may be dropped.
    pub fn tick(&mut self, now: Time, takes: &mut Takes) {
        let is_settling = self.reliance.is_settling(now) && self.mode == ArchiveMode::Mirror;
        if now < self.next_check || is_settling && !self.is_flushing {
            return;
        }
        self.next_check = now + params().heartbeat_interval;
        if takes.syncs.refusal().is_some() {
            self.full_until = now + params().archive_stretch;
        }
        let mut keys: Vec<_> = self.pending.keys().cloned().collect();
        let served = keys.partition_point(|key| Some(key) <= self.served.as_ref());
        keys.rotate_left(served);
        for key in keys {
            let is_unfinished =
                |take| self.upload(now, takes.me, take) | self.check(now, take, takes);
            if !takes.get(&key).is_some_and(is_unfinished) {
                self.pending.remove(&key);
            }
        }
    }
}
