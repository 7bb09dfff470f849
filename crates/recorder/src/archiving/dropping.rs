//! When archived frames are read back, and dropped from the disk.
//!
//! In a folder each holder reads each stretch back as soon as it could drop it. In a bucket, where requests
//! have a price, holders wait for a batch of stretches. They also take turns, so that the last copy outlives
//! the upload by some seconds.

use panorelay_proto::recording::{FrameSet, Key};
use panorelay_proto::unit::Frame;
use panorelay_proto::units::Time;

use super::Archiver;
use super::segments::{droppable, rank, stretch_frames};
use crate::archive::{ArchiveMode, ArchiveRequest};
use crate::params::params;
use crate::takes::{TakeState, Takes};

/// The stretches in a batch. One check reads back at most two batches, so that a backlog frees the disk as it goes.
const BATCH_STRETCHES: Frame = 6;

impl Archiver {
    /// Reads back the frames of a take that it could drop. Returns whether it must be asked again.
    pub(super) fn check(&mut self, now: Time, take: &TakeState, takes: &Takes) -> bool {
        let (manifest, key) = (take.manifest(), take.manifest().key());
        let Some(progress) = self.pending.get_mut(&key) else { return false };
        if self.checking.contains_key(&key) {
            return true;
        }
        let frames = (self.mode == ArchiveMode::Durable)
            .then(|| droppable(take, &progress.refuted, now < self.full_until));
        let frames = frames.unwrap_or_default();
        let Some(first) = frames.first() else {
            (progress.check_error, progress.checkable_since) = (None, None);
            return false;
        };
        let may_wait = self.reliance.is_sound_bucket() && takes.syncs.refusal().is_none();
        let batch = stretch_frames(manifest).saturating_mul(BATCH_STRETCHES);
        let mut end = (first / batch + 2).saturating_mul(batch);
        if may_wait && !manifest.is_closed() {
            end = end.min(frames.end() - frames.end() % batch);
        }
        let sought = frames.before(end);
        progress.checkable_since =
            progress.checkable_since.or(Some(now)).filter(|_| !sought.is_empty());
        // A turn lasts two stretches, which is enough to download a batch.
        let turn = if may_wait { rank(manifest, takes.me) } else { 0 };
        let turn_at = progress
            .checkable_since
            .map(|since| since + params().archive_stretch * (2 * turn) as f64);
        if turn_at.is_some_and(|at| now >= at.max(progress.trim_at))
            && self.checking.len() < params().archive_uploads
            && (takes.syncs.has_room_to_empty() || !sought.covers(&take.held))
        {
            progress.trim_at = now + params().archive_stretch * 0.25;
            self.requests.push(ArchiveRequest::Check(key.clone(), sought.clone()));
            self.checking.insert(key, sought);
        }
        true
    }

    /// Drops the frames that the archive has given back unaltered. Only here is any dropped.
    pub fn on_checked(
        &mut self,
        now: Time,
        key: &Key,
        found: Result<FrameSet, String>,
        takes: &mut Takes,
    ) {
        let (Some(sought), Some(progress), Some(take)) =
            (self.checking.remove(key), self.pending.get_mut(key), takes.get(key))
        else {
            return;
        };
        progress.check_error = found.as_ref().err().cloned();
        let Ok(found) = found else { return };
        progress.refuted.add(&sought.without(&found));
        if found == sought
            && !droppable(take, &progress.refuted, now < self.full_until)
                .without(&sought)
                .is_empty()
        {
            (progress.trim_at, self.next_check) = (now, now);
        }
        let frames = droppable(take, &progress.refuted, now < self.full_until).common(&sought);
        // An upload of frames that another holder has meanwhile archived is still reading them.
        let frames = frames.without(&self.uploading.get(key).cloned().unwrap_or_default().into());
        if !frames.is_empty() && self.mode == ArchiveMode::Durable {
            takes.trim(key, frames);
        }
    }
}
