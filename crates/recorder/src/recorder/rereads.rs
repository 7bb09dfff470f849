//! Frames whose reads have failed. They are tried again until they read, or prove damaged.

use std::collections::BTreeMap;
use std::ops::Bound;

use panorelay_proto::recording::{FrameSet, Key};
use panorelay_proto::unit::Frame;
use panorelay_proto::units::Time;

use crate::DiskRequest;
use crate::params::params;

/// One frame is tried at a time, in turn: the next at once if it reads, and else after a wait.
#[derive(Debug, Default)]
pub(super) struct Rereads {
    frames: BTreeMap<Key, FrameSet>,
    last: Option<(Key, Frame)>,
    is_waiting: bool,
    next_at: Time,
}

impl Rereads {
    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    pub fn has_any(&self, key: &Key) -> bool {
        self.frames.contains_key(key)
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
        if self.is_waiting && self.last.as_ref().is_some_and(|it| (&it.0, it.1) == (key, frame)) {
            self.is_waiting = false;
            self.next_at = if has_failed { now + params().retry_interval } else { now };
        }
    }

    /// The read to make now, if one is due.
    pub fn due(&mut self, now: Time) -> Option<DiskRequest> {
        if self.is_waiting || now < self.next_at {
            return None;
        }
        let first = |(key, frames): (&Key, &FrameSet)| Some((key.clone(), frames.first()?));
        let after_last = self.last.as_ref().and_then(|(key, last)| {
            let of_take = self.frames.get(key).and_then(|it| it.next_from(last + 1));
            let mut later = self.frames.range((Bound::Excluded(key), Bound::Unbounded));
            of_take.map(|frame| (key.clone(), frame)).or_else(|| later.find_map(first))
        });
        let (key, frame) = after_last.or_else(|| self.frames.iter().find_map(first))?;
        (self.last, self.is_waiting) = (Some((key.clone(), frame)), true);
        Some(DiskRequest::Read(key, frame))
    }
}
