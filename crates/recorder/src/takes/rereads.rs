//! Frames whose reads have failed. They are tried again until they read, or prove damaged.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use panorelay_proto::recording::{FrameSet, Key};
use panorelay_proto::unit::Frame;
use panorelay_proto::units::Time;

use crate::disk::DiskRequest;
use crate::params::params;

/// How many are tried at once on a disk that reads again. Until they have been, readers cannot have them.
const WINDOW: usize = 8;

/// Frames are tried in turn: several at once while they read, and else one after each wait.
#[derive(Debug, Default)]
pub(crate) struct Rereads {
    frames: BTreeMap<Key, FrameSet>,
    last: Option<(Key, Frame)>,
    waiting: BTreeSet<(Key, Frame)>,
    is_reading: bool,
    next_at: Time,
}

impl Rereads {
    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    pub fn has_any(&self, key: &Key) -> bool {
        self.frames.contains_key(key)
    }

    pub fn of(&self, key: &Key) -> FrameSet {
        self.frames.get(key).cloned().unwrap_or_default()
    }

    pub fn insert(&mut self, key: &Key, frame: Frame) {
        self.frames.entry(key.clone()).or_default().insert(frame);
    }

    /// Returns whether the frame was among them.
    pub fn remove(&mut self, key: &Key, frame: Frame) -> bool {
        let Some(frames) = self.frames.get_mut(key).filter(|it| it.contains(frame)) else {
            return false;
        };
        frames.remove(frame);
        if frames.is_empty() {
            self.frames.remove(key);
        }
        true
    }

    /// Notes the disk's answer to any read.
    pub fn on_answer(&mut self, now: Time, key: &Key, frame: Frame, has_failed: bool) {
        if self.waiting.remove(&(key.clone(), frame)) {
            self.is_reading = !has_failed;
            if has_failed {
                self.next_at = now + params().retry_interval;
            }
        }
    }

    /// The reads to make now.
    pub fn due(&mut self, now: Time) -> impl Iterator<Item = DiskRequest> + '_ {
        std::iter::from_fn(move || self.next_due(now))
    }

    fn next_due(&mut self, now: Time) -> Option<DiskRequest> {
        let window = if self.is_reading { WINDOW } else { 1 };
        if self.waiting.len() >= window || now < self.next_at {
            return None;
        }
        let first = |(key, frames): (&Key, &FrameSet)| Some((key.clone(), frames.first()?));
        let after_last = self.last.as_ref().and_then(|(key, last)| {
            let of_take = self.frames.get(key).and_then(|it| it.next_from(last + 1));
            let mut later = self.frames.range((Bound::Excluded(key), Bound::Unbounded));
            of_take.map(|frame| (key.clone(), frame)).or_else(|| later.find_map(first))
        });
        let (key, frame) = after_last.or_else(|| self.frames.iter().find_map(first))?;
        if !self.waiting.insert((key.clone(), frame)) {
            return None;
        }
        self.last = Some((key.clone(), frame));
        Some(DiskRequest::Read(key, frame))
    }
}
