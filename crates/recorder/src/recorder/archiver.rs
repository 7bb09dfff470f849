//! Moving finished stretches of each take to the archive, and dropping them from the disk.
//!
//! Holders do not agree on who uploads. Each has a rank, and waits that many turns for the others.
//! What the archive holds spreads with the manifest, so every holder learns what it need not upload.
//! Before it drops any of that, each reads it back from the archive that it has itself.

use std::collections::BTreeMap;
use std::ops::Range;

use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::recording::{ArchiveReport, Archived, FrameSet, Key, Manifest, Mirrored};
use panorelay_proto::unit::Frame;
use panorelay_proto::units::{Time, TimeDelta};

use super::reliance::Reliance;
use super::store::Store;
use super::take::TakeState;
use crate::params::params;
use crate::{ArchiveMode, ArchiveRequest, Upload};

/// The most stretches that one check reads back, so that a backlog frees the disk as it goes.
const STRETCHES_PER_CHECK: Frame = 4;
/// The wait before frames that the archive has otherwise are offered again. Each try downloads them.
const CONFLICT_RETRY: TimeDelta = TimeDelta::ms(600_000);

/// The state of a recorder's uploads to the archive.
#[derive(Debug, Default)]
pub(super) struct Archiver {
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
    /// Frames that are said to be archived, and that this relay's archive did not give back.
    refuted: FrameSet,
    /// Why the last upload failed, and why the last check did.
    upload_error: Option<String>,
    check_error: Option<String>,
    /// Frames whose upload has met others of the same numbers, why it failed, and when to try again.
    conflict: Option<(FrameSet, String, Time)>,
    retry_at: Time,
    trim_at: Time,
}

/// What the archive lacks of a take.
struct Lacks {
    frames: FrameSet,
    /// A manifest with the take's end or its proof, or one that shows that it did not end there after all.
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
    pub fn backlog_bytes(&self, store: &Store) -> u64 {
        let waiting = self.pending.keys().filter_map(|key| store.takes.get(key));
        let bytes = |take: &TakeState| self.lacks(store.me, take).frames.len() * take.frame_bytes;
        waiting.map(bytes).sum::<usize>() as u64
    }

    /// Whether the archive has all that this relay could give it.
    pub fn is_flushed(&self, store: &Store) -> bool {
        let lacks_nothing = |take: &TakeState| {
            let Lacks { frames, end, reopening, tombstone, .. } = self.lacks(store.me, take);
            is_shut_out(&take.manifest) || frames.is_empty() && !end && !reopening && !tombstone
        };
        self.mode == ArchiveMode::Off || store.takes.values().all(lacks_nothing)
    }

    /// Whether it has yet to erase a take from an archive of which its manifests say nothing.
    pub fn owes_mirror(&self, me: RelayId, take: &TakeState) -> bool {
        self.mode == ArchiveMode::Mirror && take.manifest.deleted && self.lacks(me, take).tombstone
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
    pub fn reconsider(&mut self, members: &[Member], store: &mut Store) {
        let mode = self.reliance.reconsider(store.me, members).unwrap_or(self.mode);
        let identity = self.reliance.identity();
        if (self.mode, self.identity.as_str()) != (mode, identity) {
            (self.mode, self.identity) = (mode, identity.to_owned());
            self.mirrored.clear();
            store.stale.extend(store.takes.keys().cloned());
        }
    }

    fn lacks(&self, me: RelayId, take: &TakeState) -> Lacks {
        let (manifest, key) = (&take.manifest, take.manifest.key());
        let (progress, is_mirror) = (self.pending.get(&key), self.mode == ArchiveMode::Mirror);
        let mut archived = match is_mirror {
            true => self.mirrored.get(&key).cloned().unwrap_or_default(),
            false => manifest.archived.clone(),
        };
        let refuted = progress.map(|it| it.refuted.common(&take.held)).unwrap_or_default();
        archived.frames = archived.frames.without(&refuted);
        let is_holder = !manifest.deleted
            && if is_mirror { !take.held.is_empty() } else { manifest.holders.contains(&me) };
        let lacks_end = manifest.is_closed() && archived.ended != manifest.ended;
        let lacks_proof = manifest.owner.is_proven_late()
            && !archived.has_late_proof
            && !archived.frames.is_empty();
        Lacks {
            frames: take.held.without(&archived.frames),
            end: is_holder && (lacks_end || lacks_proof),
            reopening: is_holder && !manifest.is_closed() && archived.reopened < manifest.ended,
            tombstone: manifest.deleted && (!archived.erased || take.owes_tombstone),
            opening: archived.frames.is_empty() || !refuted.is_empty(),
        }
    }

    /// Begins a take's next upload, if it is this relay's turn. Returns whether any is left to do.
    fn upload(&mut self, now: Time, me: RelayId, take: &TakeState) -> bool {
        let (manifest, key, lacks) = (&take.manifest, take.manifest.key(), self.lacks(me, take));
        if is_shut_out(manifest) {
            return false;
        }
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
                next_stretch(now, take, due.as_ref().unwrap_or(&lacks.frames), self.is_flushing)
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
        // The number's own place takes no second claim, so a later camera must not get there first.
        let has_place =
            manifest.owner.claim().is_none_or(|it| it.is_established() || it.is_set_apart);
        let may_begin = has_room && (has_place || lacks.tombstone);
        if may_begin
            && now >= progress.retry_at.max(since + params().archive_takeover * turn as f64)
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
                let is_needed = is_needed || manifest.owner.apart().is_some() && !progress.has_turn;
                ArchiveRequest::Upload(Upload { key, manifest: is_needed.then_some(whole), frames })
                    .at(manifest.owner.apart())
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
        store: &mut Store,
    ) {
        self.uploading.remove(key);
        let (Some(progress), Some(take)) = (self.pending.get_mut(key), store.takes.get_mut(key))
        else {
            return;
        };
        progress.upload_error = outcome.as_ref().err().cloned();
        let Ok(archived) = outcome else {
            (progress.has_turn, progress.retry_at) = (false, now + params().retry_interval);
            return;
        };
        // Every holder reports a reopening, so that gives none the turn.
        progress.has_turn |= !archived.frames.is_empty();
        progress.refuted = progress.refuted.without(&archived.frames);
        let mut news = Manifest { deleted: archived.erased, ..take.manifest.clone() };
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
        take.merge(now, &news);
        take.owes_tombstone &= !news.deleted;
        store.active.insert(key.clone());
        // A backlog moves as fast as the archive takes it, not at the pace of the heartbeat.
        self.next_check = now;
    }

    /// Drops the frames that the archive has given back unaltered. Only here is any dropped.
    pub fn on_checked(
        &mut self,
        now: Time,
        key: &Key,
        found: Result<FrameSet, String>,
        store: &mut Store,
    ) {
        let (Some(sought), Some(progress), Some(take)) =
            (self.checking.remove(key), self.pending.get_mut(key), store.takes.get(key))
        else {
            return;
        };
        progress.check_error = found.as_ref().err().cloned();
        let Ok(found) = found else { return };
        progress.refuted.add(&sought.without(&found));
        if found == sought && !droppable(take, &progress.refuted).without(&sought).is_empty() {
            (progress.trim_at, self.next_check) = (now, now);
        }
        let frames = droppable(take, &progress.refuted).common(&sought);
        // An upload of frames that another holder has meanwhile archived is still reading them.
        let frames = frames.without(&self.uploading.get(key).cloned().unwrap_or_default().into());
        if !frames.is_empty() && self.mode == ArchiveMode::Durable {
            store.trim(key, frames);
        }
    }

    /// Begins the uploads that are due, and looks for what may be dropped.
    pub fn tick(&mut self, now: Time, store: &mut Store) {
        let is_settling = self.reliance.is_settling(now) && self.mode == ArchiveMode::Mirror;
        if now < self.next_check || is_settling && !self.is_flushing {
            return;
        }
        self.next_check = now + params().heartbeat_interval;
        let mut keys: Vec<_> = self.pending.keys().cloned().collect();
        let served = keys.partition_point(|key| Some(key) <= self.served.as_ref());
        keys.rotate_left(served);
        for key in keys {
            let is_unfinished = |take| self.upload(now, store.me, take) | self.check(now, take);
            if !store.takes.get(&key).is_some_and(is_unfinished) {
                self.pending.remove(&key);
            }
        }
    }

    /// Reads back the frames of a take that it could drop. Returns whether it must be asked again.
    fn check(&mut self, now: Time, take: &TakeState) -> bool {
        let key = take.manifest.key();
        let Some(progress) = self.pending.get_mut(&key) else { return false };
        if self.checking.contains_key(&key) {
            return true;
        }
        let frames =
            (self.mode == ArchiveMode::Durable).then(|| droppable(take, &progress.refuted));
        let frames = frames.unwrap_or_default();
        let Some(first) = frames.first() else {
            progress.check_error = None;
            return false;
        };
        if now >= progress.trim_at && self.checking.len() < params().archive_uploads {
            progress.trim_at = now + params().archive_stretch * 0.25;
            let stretch = stretch_frames(&take.manifest);
            let end = (first / stretch).saturating_add(STRETCHES_PER_CHECK).saturating_mul(stretch);
            let sought = frames.before(end);
            self.requests.push(
                ArchiveRequest::Check(key.clone(), sought.clone()).at(take.manifest.owner.apart()),
            );
            self.checking.insert(key, sought);
        }
        true
    }
}

/// Whether another camera's take is known to have the only place that this one could go to.
fn is_shut_out(manifest: &Manifest) -> bool {
    manifest.is_outranked() && manifest.owner.apart().is_none()
}

/// The oldest run of `lacking` within one finished stretch. Stretches begin at the same frames on
/// every holder, so two that upload at once write the same object.
fn next_stretch(
    now: Time,
    take: &TakeState,
    lacking: &FrameSet,
    is_flushing: bool,
) -> Range<Frame> {
    let manifest = &take.manifest;
    let stretch = stretch_frames(manifest);
    let Some(run) = lacking.runs().next() else { return 0..0 };
    let end = (run.start / stretch + 1).saturating_mul(stretch);
    // A take that has long stood still is archived to its end, closed or not.
    let is_over = manifest.is_closed() || now - take.changed >= params().archive_takeover * 2.0;
    if is_over || is_flushing || end <= manifest.settled {
        run.start..run.end.min(end)
    } else {
        0..0
    }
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
fn droppable(take: &TakeState, refuted: &FrameSet) -> FrameSet {
    let manifest = &take.manifest;
    let archived = manifest.archived.frames.without(&refuted.common(&take.held));
    let mut frames = take.held.common(&archived);
    // Unsaved frames need their ancestors on the homes, and only a holder can say where a take ends.
    if !manifest.is_closed() || manifest.archived.ended != manifest.ended {
        let end = manifest.settled.saturating_sub(manifest.take.chain_frames() + 1);
        // Whole stretches, so that each object is read back once.
        frames = frames.before(end - end % stretch_frames(manifest));
    }
    let mut existing = manifest.saved.clone();
    existing.add(&take.held);
    for gap in existing.without(&archived).runs() {
        frames = frames
            .without(&(gap.start..gap.end.saturating_add(manifest.take.chain_frames())).into());
    }
    frames
}
