//! The link's time from now until the newest frame is due, and how much of it is spoken for.
//!
//! This is the feasibility test for earliest deadline first: by each deadline, the bytes that go
//! before it must fit what the link carries until then.

use panorelay_proto::unit::Frame;
use panorelay_proto::units::{Rate, TimeDelta};
use smallvec::{SmallVec, smallvec};

use super::window::PlayoutWindow;

/// Slots are handled this many at a time, in SIMD registers and without a branch. Most timelines
/// have no more.
const LANES: usize = 16;

/// Bytes against time. It has one slot for each frame interval, in the order of sending: a frame's
/// slot is its place in the window, moved by its deadline offset.
pub(super) struct Timeline {
    window: PlayoutWindow,
    bytes_a_second: f32,
    /// For each slot, the bytes booked up to and in it.
    booked: SmallVec<[[f32; LANES]; 2]>,
    /// For each slot, the most that those may be if all are to arrive in time.
    limits: SmallVec<[[f32; LANES]; 2]>,
}

impl Timeline {
    pub fn new(window: PlayoutWindow, rate: Rate) -> Self {
        let groups = (2 * window.len()).div_ceil(LANES);
        let [booked, limits] = [0.0, f32::INFINITY].map(|bytes| smallvec![[bytes; LANES]; groups]);
        Self { window, bytes_a_second: rate.0 as f32 / 8.0, booked, limits }
    }

    /// The bytes that the link carries in so many seconds.
    pub fn bytes_in(&self, seconds: f32) -> f32 {
        seconds * self.bytes_a_second
    }

    /// Whether so many more bytes can arrive by a frame's deadline, and leave all others in time.
    pub fn fits(&self, frame: Frame, offset: TimeDelta, bytes: f32) -> bool {
        let slot = self.slot(frame, offset);
        let mut is_late = false;
        for (group, (booked, limits)) in self.booked.iter().zip(&self.limits).enumerate() {
            for lane in 0..LANES {
                is_late |= is_from(slot, group, lane) & (booked[lane] + bytes > limits[lane]);
            }
        }
        !is_late && self.booked.as_flattened()[slot] + bytes <= self.capacity(frame)
    }

    /// The bytes that go before any frame with this deadline offset.
    pub fn bytes_before(&self, offset: TimeDelta) -> f32 {
        let slot = self.slot(self.window.first, offset).checked_sub(1);
        slot.map_or(0.0, |slot| self.booked.as_flattened()[slot])
    }

    /// Books bytes that must arrive by a frame's deadline.
    pub fn book(&mut self, frame: Frame, offset: TimeDelta, bytes: f32) {
        let slot = self.slot(frame, offset);
        self.limit(slot, self.capacity(frame));
        self.add_from(slot, bytes);
    }

    /// Lets no more go before a frame than leaves it this `margin`.
    pub fn protect(&mut self, frame: Frame, offset: TimeDelta, margin: TimeDelta) {
        let most = self.capacity(frame) - self.bytes_in(margin.as_secs() as f32);
        self.limit(self.slot(frame, offset), most);
    }

    fn limit(&mut self, slot: usize, bytes: f32) {
        let limit = &mut self.limits.as_flattened_mut()[slot];
        *limit = limit.min(bytes);
    }

    /// Books bytes that go whether or not they arrive in time.
    pub fn occupy(&mut self, frame: Frame, offset: TimeDelta, bytes: f32) {
        self.add_from(self.slot(frame, offset), bytes);
    }

    fn add_from(&mut self, slot: usize, bytes: f32) {
        for (group, booked) in self.booked.iter_mut().enumerate() {
            for (lane, booked) in booked.iter_mut().enumerate() {
                *booked += if is_from(slot, group, lane) { bytes } else { 0.0 };
            }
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

/// Whether a lane of a group is `slot` or a later one. It compares 32 bits, as SSE2 can.
fn is_from(slot: usize, group: usize, lane: usize) -> bool {
    lane as i32 >= slot as i32 - (group * LANES) as i32
}
