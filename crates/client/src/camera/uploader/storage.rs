//! Where the frames that a camera keeps are: in memory, in the spool, or in both.
//!
//! Every frame that saving needs is written to the spool at once. Memory has the newest frames, those
//! that the spool has not taken, and those that have been read back to be sent.

use std::collections::BTreeMap;
use std::sync::Arc;

use panorelay_proto::recording::{FrameSet, RecordedFrame, Unfinished};
use panorelay_proto::unit::{Frame, Unit};
use panorelay_proto::units::Time;

use crate::camera::params::params;
use crate::camera::spool::{FrameInfo, SpoolEvent, SpoolRequest};

/// The most frames of one take in the spool, since each takes 100 bytes of memory: over nine hours.
const MAX_SPOOLED_FRAMES: usize = 1 << 20;

#[derive(Debug)]
pub(super) struct Entry {
    pub info: FrameInfo,
    /// When the camera was given it.
    pub pushed: Time,
}

/// A frame's units, and when each was last given to a home.
#[derive(Debug)]
struct Body {
    whole: RecordedFrame,
    sent: Vec<Option<Time>>,
}

#[derive(Debug, Default)]
pub(super) struct Storage {
    /// One for each frame that is `recent` or `spooled`.
    entries: BTreeMap<Frame, Entry>,
    /// One for each frame that is `recent` or `loaded`.
    bodies: BTreeMap<Frame, Body>,
    /// The frames that have been in memory ever since they were made, and their size.
    recent: FrameSet,
    recent_bytes: usize,
    spooled: FrameSet,
    /// The frames that have been read back.
    loaded: FrameSet,
    /// The frames about which the spool has yet to answer, with their sizes.
    writing: BTreeMap<Frame, usize>,
    reading: BTreeMap<Frame, usize>,
    /// After a failure, nothing is written or read before these times.
    write_at: Option<Time>,
    read_at: Option<Time>,
}

impl Storage {
    /// Keeps a frame that was pushed, and sent live, at that time.
    pub fn insert(&mut self, pushed: Time, info: FrameInfo, whole: RecordedFrame) {
        self.recent.insert(info.frame);
        self.recent_bytes += info.bytes as usize;
        self.entries.insert(info.frame, Entry { info, pushed });
        self.bodies.insert(info.frame, Body { sent: vec![Some(pushed); whole.units.len()], whole });
    }

    /// Notes a frame that an earlier process has left in the spool.
    pub fn insert_spooled(&mut self, pushed: Time, info: FrameInfo) {
        self.spooled.insert(info.frame);
        self.entries.insert(info.frame, Entry { info, pushed });
    }

    pub fn entries(&self) -> &BTreeMap<Frame, Entry> {
        &self.entries
    }

    /// Every frame that it has, wherever that is.
    pub fn frames(&self) -> FrameSet {
        self.recent.union(&self.spooled)
    }

    pub fn spooled(&self) -> &FrameSet {
        &self.spooled
    }

    pub fn has_recent(&self) -> bool {
        !self.recent.is_empty()
    }

    /// Drops from memory the oldest frames that are spooled or not `needed`, until the rest fit
    /// `limit_bytes`. Returns whether they do.
    pub fn evict(&mut self, needed: &FrameSet, limit_bytes: usize) -> bool {
        if self.recent_bytes > limit_bytes {
            for frame in self.recent.without(&needed.without(&self.spooled)).iter() {
                self.unload(frame);
                if self.recent_bytes <= limit_bytes {
                    break;
                }
            }
        }
        self.recent_bytes <= limit_bytes
    }

    /// Forgets frames, wherever they are.
    pub fn remove(&mut self, frames: &FrameSet) {
        self.spooled = self.spooled.without(frames);
        frames.iter().for_each(|frame| self.unload(frame));
    }

    /// Notes that the spool has been told to keep only the `needed` frames.
    pub fn release(&mut self, needed: &FrameSet) {
        self.remove(&self.spooled.without(needed).without(&self.recent));
        self.spooled = self.spooled.common(needed);
    }

    /// Asks the spool to take the oldest `needed` frames that it lacks, unless it is far behind.
    pub fn write(&mut self, now: Time, needed: &FrameSet, requests: &mut Vec<SpoolRequest>) {
        let mut waiting_bytes: usize = self.writing.values().sum();
        for frame in needed.without(&self.spooled).iter() {
            if waiting_bytes >= params().spool_queue_bytes
                || Some(now) < self.write_at
                || self.spooled.len() >= MAX_SPOOLED_FRAMES
            {
                return;
            }
            let info = self.entries[&frame].info;
            if self.writing.insert(frame, info.bytes as usize).is_none() {
                waiting_bytes += info.bytes as usize;
                requests.push(SpoolRequest::Write(info, self.bodies[&frame].whole.clone()));
            }
        }
    }

    /// Reads back the oldest of the `wanted` frames, and lets go of all others that were read back.
    pub fn read_ahead(&mut self, now: Time, wanted: &FrameSet, requests: &mut Vec<SpoolRequest>) {
        let (mut window, mut window_bytes) = (FrameSet::default(), 0);
        let mut waiting_bytes: usize = self.reading.values().sum();
        for frame in wanted.common(&self.spooled).without(&self.recent).iter() {
            if window_bytes >= params().spool_queue_bytes {
                break;
            }
            let bytes = self.entries[&frame].info.bytes as usize;
            window.insert(frame);
            window_bytes += bytes;
            if !self.loaded.contains(frame)
                && waiting_bytes < params().spool_queue_bytes
                && Some(now) >= self.read_at
                && self.reading.insert(frame, bytes).is_none()
            {
                waiting_bytes += bytes;
                requests.push(SpoolRequest::Read(frame));
            }
        }
        self.loaded.without(&window).iter().for_each(|frame| self.unload(frame));
    }

    /// Takes in an answer of the spool. Returns a frame that is now lost.
    pub fn on_spool(&mut self, now: Time, event: SpoolEvent, needed: &FrameSet) -> Option<Frame> {
        let later = Some(now + params().checkpoint_interval);
        match event {
            SpoolEvent::Checkpointed(_) => {}
            SpoolEvent::Written(frame) => {
                // A checkpoint that followed the write may have released a frame that is not needed.
                if self.writing.remove(&frame).is_some() && needed.contains(frame) {
                    self.spooled.insert(frame);
                }
            }
            SpoolEvent::NotWritten(frame) => {
                self.writing.remove(&frame);
                self.write_at = later;
            }
            SpoolEvent::Read(whole) => {
                let frame = whole.frame;
                if self.reading.remove(&frame).is_some() && self.spooled.contains(frame) {
                    self.loaded.insert(frame);
                    self.bodies.insert(frame, Body { sent: vec![None; whole.units.len()], whole });
                }
            }
            SpoolEvent::NotRead(frame) => {
                self.reading.remove(&frame);
                self.read_at = later;
            }
            SpoolEvent::Damaged(frame) => return self.reading.remove(&frame).map(|_| frame),
        }
        None
    }

    /// The units of `frames` that are in memory, are not among `unfinished` and were last sent before
    /// `sent_before`, in that order, until they have used up `room_bytes`. They count as sent now.
    pub fn resend(
        &mut self,
        now: Time,
        (frames, unfinished): (impl Iterator<Item = Frame>, &[Unfinished]),
        sent_before: Time,
        room_bytes: &mut usize,
    ) -> Vec<Arc<Unit>> {
        let mut units = Vec::new();
        for frame in frames {
            let Some(body) = self.bodies.get_mut(&frame) else { continue };
            let begun = unfinished.iter().find(|begun| begun.frame == frame);
            // A home tells of a track only once that has its own unit and all that it carries. If every track's
            // ancestors went first, they would be due again before any track was whole.
            let mut units_by_track = Vec::from_iter(body.whole.units.iter().zip(&mut body.sent));
            units_by_track.sort_by_key(|(unit, _)| unit.header.track);
            for (unit, sent) in units_by_track {
                if *room_bytes == 0 {
                    return units;
                }
                let has_come = begun.is_some_and(|begun| begun.has(unit.header.track));
                if *sent <= Some(sent_before) && !has_come {
                    *sent = Some(now);
                    *room_bytes = room_bytes.saturating_sub(unit.header.size as usize);
                    units.push(Arc::clone(unit));
                }
            }
        }
        units
    }

    /// Drops a frame from memory, and forgets it unless the spool has it.
    fn unload(&mut self, frame: Frame) {
        if self.recent.contains(frame) {
            self.recent_bytes -= self.entries[&frame].info.bytes as usize;
        }
        self.recent.remove(frame);
        self.loaded.remove(frame);
        self.bodies.remove(&frame);
        if !self.spooled.contains(frame) {
            self.entries.remove(&frame);
        }
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::recording::LevelRun;
    use panorelay_proto::sample;
    use panorelay_proto::unit::Track;

    use super::*;

    #[test]
    fn a_frame_that_carries_ancestors_is_sent_again_one_whole_track_at_a_time() {
        let ids = [(2, 0), (5, 0), (0, 4), (2, 4), (5, 4)];
        let units = ids.map(|(track, frame)| Arc::new(sample::unit(Track(track), frame)));
        let whole = RecordedFrame { frame: 4, units: units.into() };
        let info = FrameInfo::of(&whole, LevelRun { start: 4, level: None }, None);
        let (mut storage, mut room_bytes) = (Storage::default(), usize::MAX);
        storage.insert(Time(0), info, whole);
        let sent = storage.resend(Time(1), (4..5, &[]), Time(0), &mut room_bytes);
        let sent = Vec::from_iter(sent.iter().map(|it| (it.header.track.0, it.header.frame)));
        assert_eq!(sent, [(0, 4), (2, 0), (2, 4), (5, 0), (5, 4)]);
    }
}
