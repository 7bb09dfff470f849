//! The next two seconds of frames, in slots that grow longer the less is known of them.

use std::ops::Range;

use panorelay_proto::unit::Frame;

use crate::feed::window::PlayoutWindow;

pub const SLOTS: usize = 16;
/// Where each slot begins and the last one ends, in ticks from the first frame that can still arrive in time.
const TICKS: [Frame; SLOTS + 1] = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 11, 14, 18, 23, 30, 42, 62];
const TICK_S: f32 = 1.0 / 30.0;

/// One number for each slot.
pub type Series = [f32; SLOTS];

#[derive(Clone, Debug)]
pub struct Slots {
    /// Where each begins and the last one ends.
    pub starts: [Frame; SLOTS + 1],
    /// The same as in [`Self::offset`].
    pub offsets: [f32; SLOTS + 1],
    /// How long each is on the screen, in seconds.
    pub lasts_s: Series,
    /// When its middle frame is due, in seconds after the next burst begins to arrive.
    pub due_s: Series,
    /// The same for its last frame, and for the newest frame that the relay has.
    pub last_due_s: Series,
    pub newest_due_s: f32,
    /// The slot that has that frame.
    pub newest: usize,
    /// The time between two frames.
    pub frame_s: f32,
}

impl Slots {
    pub fn new(window: &PlayoutWindow) -> Self {
        let frame_s = window.frame_interval.as_secs() as f32;
        let mut starts = [window.first; SLOTS + 1];
        for slot in 1..=SLOTS {
            let frames = (TICKS[slot] as f32 * TICK_S / frame_s + 0.5) as Frame;
            starts[slot] =
                window.first.saturating_add(frames.max(starts[slot - 1] - window.first + 1));
        }
        let due_s = |frame| window.slack_of(frame).as_secs() as f32;
        let lasts_s: Series =
            std::array::from_fn(|slot| (starts[slot + 1] - starts[slot]) as f32 * frame_s);
        let last_due_s: Series = std::array::from_fn(|slot| due_s(starts[slot + 1] - 1));
        Self {
            starts,
            offsets: starts.map(|start| (start - window.first) as f32),
            lasts_s,
            due_s: std::array::from_fn(|slot| last_due_s[slot] - (lasts_s[slot] - frame_s) / 2.0),
            last_due_s,
            newest: starts[1..SLOTS].partition_point(|&start| start <= window.newest),
            newest_due_s: due_s(window.newest),
            frame_s,
        }
    }

    pub fn frames(&self, slot: usize) -> Range<Frame> {
        self.starts[slot]..self.starts[slot + 1]
    }

    /// How many frames one is after the first slot's.
    pub fn offset(&self, frame: Frame) -> f32 {
        (i64::from(frame) - i64::from(self.starts[0])) as f32
    }

    /// The frames of all slots.
    pub fn all(&self) -> Range<Frame> {
        self.starts[0]..self.starts[SLOTS]
    }
}
