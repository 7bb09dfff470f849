//! The frames that can still reach a viewer in time, and when each is due.

use panorelay_proto::cache::Cache;
use panorelay_proto::unit::{Frame, MAX_CHAIN_FRAMES};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::Due;

/// No more slack than this is counted on, whatever a viewer claims.
const MAX_SLACK: TimeDelta = TimeDelta::ms(1000);

#[derive(Clone, Copy, Debug)]
pub(crate) struct PlayoutWindow {
    /// The next frame that the viewer would show, however late.
    pub wanted: Frame,
    pub first: Frame,
    pub newest: Frame,
    /// How long before `first` is due a burst sent now begins to arrive.
    pub slack: TimeDelta,
    pub frame_interval: TimeDelta,
}

impl PlayoutWindow {
    /// For a burst that begins to arrive at `arrival`, on the viewer's clock. A viewer that has not
    /// said when frames are `due` wants the newest at once.
    pub fn new(cache: &Cache, newest: Frame, due: Option<Due>, arrival: Time) -> Self {
        let frame_interval = cache.take().frame_interval();
        let Some(due) = due else {
            return Self {
                wanted: newest,
                first: newest,
                newest,
                slack: TimeDelta::ZERO,
                frame_interval,
            };
        };
        let late = arrival - due.at;
        let missed = (late / frame_interval + 1.0).clamp(0.0, 1e9) as Frame;
        let oldest = newest.saturating_sub(cache.reach());
        let first = due.frame.saturating_add(missed).clamp(oldest, newest);
        let slack = frame_interval * (f64::from(first) - f64::from(due.frame)) - late;
        let slack = slack.clamp(-frame_interval, MAX_SLACK);
        Self { wanted: due.frame, first, newest, slack, frame_interval }
    }

    /// Like `slack`, for any frame.
    pub fn slack_of(&self, frame: Frame) -> TimeDelta {
        self.slack + TimeDelta(self.frame_interval.0 * i64::from(frame.saturating_sub(self.first)))
    }

    /// The frame on the screen so long after the burst begins to arrive, or else `first`.
    pub fn frame_at(&self, after: TimeDelta) -> Frame {
        self.first + self.frames_in(after - self.slack)
    }

    /// How many whole frames fit in a while, up to a chain's, so that sums of frames cannot overflow.
    pub fn frames_in(&self, span: TimeDelta) -> Frame {
        if span < self.frame_interval {
            return 0;
        }
        (span / self.frame_interval).min(MAX_CHAIN_FRAMES.into()) as Frame
    }

    /// How many frames it has, up to the 64 that have a bit.
    pub fn len(&self) -> usize {
        (self.newest - self.first).min(63) as usize + 1
    }

    /// One frame's bit, or 0 if it has none.
    pub fn bit(&self, frame: Frame) -> u64 {
        1u64.unbounded_shl(frame.wrapping_sub(self.first))
    }

    /// The frames that some bits stand for, in order.
    pub fn frames_of(&self, mut bits: u64) -> impl Iterator<Item = Frame> + use<> {
        let first = self.first;
        std::iter::from_fn(move || {
            let frame = (bits != 0).then(|| first + bits.trailing_zeros())?;
            bits &= bits - 1;
            Some(frame)
        })
    }

    /// One bit for each frame from `from` to the newest, `first` being the lowest bit.
    pub fn bits_from(&self, from: Frame) -> u64 {
        let below = |frame: Frame| !u64::MAX.unbounded_shl(frame.saturating_sub(self.first));
        below(self.newest + 1) & !below(from)
    }
}
