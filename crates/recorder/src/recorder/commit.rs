//! Group commit: the only way by which a frame comes to be called held.

use panorelay_proto::machine::Net;
use panorelay_proto::recording::{Key, RecordedFrame};
use panorelay_proto::unit::Frame;
use panorelay_proto::units::Time;

use super::Recorder;
use crate::params::params;

/// What one sync covers.
#[derive(Debug, Default)]
struct Batch {
    frames: Vec<(Key, Frame, usize)>,
    /// Each manifest written, and whether it was a tombstone.
    manifests: Vec<(Key, bool)>,
}

impl Batch {
    fn is_empty(&self) -> bool {
        self.frames.is_empty() && self.manifests.is_empty()
    }
}

#[derive(Debug, Default)]
pub(super) struct Commit {
    open: Batch,
    syncing: Option<Batch>,
    unsynced_bytes: usize,
    refusal: Option<(String, Time)>,
    pub synced_bytes: u64,
}

impl Commit {
    /// Whether the disk may be given this frame. If so, the next sync covers it.
    pub fn admit(&mut self, now: Time, key: &Key, frame: &RecordedFrame) -> bool {
        if self.unsynced_bytes > params().max_unsynced_bytes {
            self.refuse(now, "the disk cannot keep up".into());
        }
        if self.refusal.is_none() {
            self.unsynced_bytes += frame.bytes();
            self.open.frames.push((key.clone(), frame.frame, frame.bytes()));
        }
        self.refusal.is_none()
    }

    pub fn add_manifest(&mut self, key: &Key, tombstone: bool) {
        self.open.manifests.push((key.clone(), tombstone));
    }

    /// Whether to ask for a sync now.
    pub fn begin_sync(&mut self) -> bool {
        let due = self.syncing.is_none() && !self.open.is_empty();
        if due {
            self.syncing = Some(std::mem::take(&mut self.open));
        }
        due
    }

    pub fn is_idle(&self) -> bool {
        self.open.is_empty()
    }

    pub fn refusal(&self) -> Option<String> {
        self.refusal.as_ref().map(|(why, _)| why.clone())
    }

    pub fn expire_refusal(&mut self, now: Time) {
        self.refusal.take_if(|(_, until)| now >= *until);
    }

    /// Returns whether it was taking frames until now.
    fn refuse(&mut self, now: Time, why: String) -> bool {
        self.refusal.replace((why, now + params().disk_retry)).is_none()
    }

    /// Takes a frame out of the oldest batch that has it.
    fn withdraw(&mut self, key: &Key, frame: Frame) {
        for batch in self.syncing.iter_mut().chain([&mut self.open]) {
            if let Some(at) = batch.frames.iter().position(|(k, f, _)| (k, *f) == (key, frame)) {
                self.unsynced_bytes -= batch.frames.remove(at).2;
                return;
            }
        }
    }
}

impl Recorder {
    pub(super) fn on_refused(
        &mut self,
        now: Time,
        key: &Key,
        frame: Frame,
        why: String,
        net: &mut dyn Net,
    ) {
        self.commit.withdraw(key, frame);
        if let Some(take) = self.takes.get_mut(key) {
            take.coming.remove(frame);
        }
        if self.commit.refuse(now, why) {
            self.tend_inbounds(now, net);
        }
    }

    pub(super) fn on_synced(&mut self, now: Time, outcome: Result<(), String>, net: &mut dyn Net) {
        let Some(batch) = self.commit.syncing.take() else { return };
        let mut touched = std::collections::BTreeSet::new();
        for (key, frame, bytes) in batch.frames {
            self.commit.unsynced_bytes -= bytes;
            let Some(take) = self.takes.get_mut(&key) else { continue };
            take.coming.remove(frame);
            if outcome.is_ok() && !take.manifest.deleted {
                take.held.insert(frame);
                self.commit.synced_bytes += bytes as u64;
            }
            touched.insert(key);
        }
        for (key, tombstone) in batch.manifests {
            let Some(take) = self.takes.get_mut(&key) else { continue };
            match outcome {
                Ok(()) => take.erased |= tombstone,
                Err(_) => take.forget_written_manifest(now),
            }
            touched.insert(key);
        }
        touched.iter().for_each(|key| self.report(now, key, net));
        self.active.append(&mut touched);
        if outcome.is_err_and(|why| self.commit.refuse(now, why)) {
            self.tend_inbounds(now, net);
        }
    }
}
