//! The link's time from now until the newest frame is due, and how much of it is spoken for.
//!
//! This is the feasibility test for earliest deadline first: by each deadline, the bytes that go
//! before it must fit what the link carries until then.

use panorelay_proto::unit::Frame;
use panorelay_proto::units::{Rate, TimeDelta};
use smallvec::{SmallVec, smallvec};

use super::window::PlayoutWindow;

/// Bytes against time. It has one slot for each frame interval, in the order of sending: a frame's
/// slot is its place in the window, moved by its deadline offset.
pub(super) struct Timeline {
    window: PlayoutWindow,
    bytes_a_second: f32,
    /// For each slot, the bytes booked up to and in it.
    booked: SmallVec<[f32; 24]>,
    /// For each slot, the most that those may be if all are to arrive in time.
    limits: SmallVec<[f32; 24]>,
}

impl Timeline {
    pub fn new(window: PlayoutWindow, rate: Rate) -> Self {
        let slots = 2 * window.len();
        let (booked, limits) = (smallvec![0.0; slots], smallvec![f32::INFINITY; slots]);
        Self { window, bytes_a_second: rate.0 as f32 / 8.0, booked, limits }
    }

    /// The bytes that the link carries in so many seconds.
    pub fn bytes_in(&self, seconds: f32) -> f32 {
        seconds * self.bytes_a_second
    }

    /// Whether so many more bytes can arrive by a frame's deadline, and leave all others in time.
    pub fn fits(&self, frame: Frame, offset: TimeDelta, bytes: f32) -> bool {
        let slot = self.slot(frame, offset);
        let mut later = self.booked[slot..].iter().zip(&self.limits[slot..]);
        self.booked[slot] + bytes <= self.capacity(frame)
            && later.all(|(booked, limit)| booked + bytes <= *limit)
    }

    /// Books bytes that must arrive by a frame's deadline.
    pub fn book(&mut self, frame: Frame, offset: TimeDelta, bytes: f32) {
        let slot = self.slot(frame, offset);
        self.limits[slot] = self.limits[slot].min(self.capacity(frame));
        self.occupy(frame, offset, bytes);
    }

    /// Books bytes that go whether or not they arrive in time.
    pub fn occupy(&mut self, frame: Frame, offset: TimeDelta, bytes: f32) {
        let slot = self.slot(frame, offset);
        for booked in &mut self.booked[slot..] {
            *booked += bytes;
        }
    }

    fn slot(&self, frame: Frame, offset: TimeDelta) -> usize {
        let last = self.window.len() as i64 - 1;
        let place = (i64::from(frame) - i64::from(self.window.first)).clamp(0, last);
        let later = (offset.0 as f32 / self.window.frame_interval.0 as f32) as i64;
        (place + later.min(last + 1)).max(0) as usize
    }

    /// The bytes that the link can carry before a frame is due.
    fn capacity(&self, frame: Frame) -> f32 {
        self.bytes_in(self.window.slack_of(frame).0 as f32 / 1e6)
    }
}
