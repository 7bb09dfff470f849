//! Group commit: one sync covers all that was written since the last, of every take.

use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::machine::ConnId;
use panorelay_proto::recording::{Key, RecordedFrame};
use panorelay_proto::unit::Frame;
use panorelay_proto::units::{Time, TimeDelta};

use crate::params::{Params, params};

/// What one sync covers.
#[derive(Debug, Default)]
pub(crate) struct Batch {
    /// Each frame written, and its size.
    pub frames: Vec<(Key, Frame, usize)>,
    /// Each manifest written, and whether it was a tombstone.
    pub manifests: Vec<(Key, bool)>,
    /// How many logs have lost their last frames to the archive.
    emptied: usize,
    /// How many frames and bytes each peer has sent.
    from_peers: BTreeMap<ConnId, (usize, usize)>,
}

impl Batch {
    fn take_count(&self) -> usize {
        BTreeSet::from_iter(self.frames.iter().map(|(key, ..)| key)).len()
    }

    /// Whether it has so much from one peer that this may soon be held up by its window.
    fn fills_a_window(&self) -> bool {
        let Params { window_bytes, window_frames, .. } = *params();
        self.from_peers.values().any(|it| 3 * it.0 > window_frames || 3 * it.1 > window_bytes)
    }

    fn is_empty(&self) -> bool {
        self.frames.is_empty() && self.manifests.is_empty()
    }
}

#[derive(Debug, Default)]
pub(crate) struct GroupCommit {
    open: Batch,
    syncing: Option<Batch>,
    /// When the latest sync was asked for.
    began: Time,
    /// How many takes that one had frames of.
    synced_takes: usize,
    /// Whether the sync under way is overdue.
    pub is_hung: bool,
    unsynced_bytes: usize,
    /// Why no frames are taken, and until when.
    refusal: Option<(String, Time)>,
    /// Why none are taken for now, whatever the disk does.
    pub barred: Option<String>,
    pub synced_bytes: u64,
}

impl GroupCommit {
    /// Whether the disk may be given this frame. If so, the next sync covers it.
    pub fn admit(&mut self, now: Time, key: &Key, frame: &RecordedFrame) -> bool {
        if self.unsynced_bytes > params().max_unsynced_bytes {
            self.refuse(now, "the disk cannot keep up".into());
        }
        let is_admitted = self.refusal.is_none() && self.barred.is_none();
        if is_admitted {
            self.unsynced_bytes += frame.bytes();
            self.open.frames.push((key.clone(), frame.frame, frame.bytes()));
        }
        is_admitted
    }

    /// Notes a replica, whose sender waits for the next sync.
    pub fn note_replica(&mut self, conn: ConnId, bytes: usize) {
        let sent = self.open.from_peers.entry(conn).or_default();
        *sent = (sent.0 + 1, sent.1 + bytes);
    }

    pub fn add_manifest(&mut self, key: &Key, tombstone: bool) {
        self.open.manifests.push((key.clone(), tombstone));
    }

    /// Notes a log that is replaced by its manifest, since the archive has all its frames.
    pub fn note_emptied(&mut self) {
        self.open.emptied += 1;
    }

    /// Whether more logs may be emptied before the next sync.
    pub fn has_room_to_empty(&self) -> bool {
        self.open.emptied < params().replaced_per_sync
    }

    /// Whether the sync under way covers a take's tombstone.
    pub fn is_syncing_tombstone(&self, key: &Key) -> bool {
        let mut manifests = self.syncing.iter().flat_map(|it| &it.manifests);
        manifests.any(|(other, is_tombstone)| *is_tombstone && other == key)
    }

    /// The least time from one sync to the next, which comes at the first tick after that.
    pub fn pause(&self) -> TimeDelta {
        let ticks = self.synced_takes.div_ceil(params().takes_per_sync_tick.max(1));
        match ticks.min(params().max_sync_ticks) {
            0 | 1 => TimeDelta::ZERO,
            ticks => params().tick * (ticks as f64 - 0.5),
        }
    }

    /// Whether a sync would begin now, if it had anything to cover.
    pub fn may_sync(&self, now: Time) -> bool {
        self.syncing.is_none() && (now - self.began >= self.pause() || self.open.fills_a_window())
    }

    /// Whether to ask for a sync now.
    pub fn begin_sync(&mut self, now: Time) -> bool {
        let due = self.may_sync(now) && !self.open.is_empty();
        if due {
            self.synced_takes = self.open.take_count();
            (self.syncing, self.began) = (Some(std::mem::take(&mut self.open)), now);
        }
        due
    }

    /// Returns whether the sync under way is overdue.
    pub fn check_hung(&mut self, now: Time) -> bool {
        self.is_hung = self.syncing.is_some() && now - self.began > params().sync_timeout;
        self.is_hung
    }

    /// Returns what the sync that has just ended covered.
    pub fn end_sync(&mut self) -> Batch {
        let batch = self.syncing.take().unwrap_or_default();
        self.is_hung = false;
        self.unsynced_bytes -= batch.frames.iter().map(|&(.., bytes)| bytes).sum::<usize>();
        batch
    }

    pub fn is_idle(&self) -> bool {
        self.open.is_empty()
    }

    pub fn refusal(&self) -> Option<String> {
        self.refusal.as_ref().map(|(why, _)| why).or(self.barred.as_ref()).cloned()
    }

    pub fn expire_refusal(&mut self, now: Time) {
        self.refusal.take_if(|(_, until)| now >= *until);
    }

    /// Takes no frames for a while. Returns whether it was taking them until now.
    pub fn refuse(&mut self, now: Time, why: String) -> bool {
        self.refusal.replace((why, now + params().retry_interval)).is_none()
    }

    /// Takes a frame out of the oldest batch that has it.
    pub fn withdraw(&mut self, key: &Key, frame: Frame) {
        for batch in self.syncing.iter_mut().chain([&mut self.open]) {
            if let Some(at) = batch.frames.iter().position(|(k, f, _)| (k, *f) == (key, frame)) {
                self.unsynced_bytes -= batch.frames.remove(at).2;
                return;
            }
        }
    }
}
