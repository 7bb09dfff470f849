//! The frames that can still reach a viewer in time, and when each is due.

use crate::quantity::Span;
use crate::unit::Frame;

#[derive(Clone, Copy, Debug)]
pub(super) struct Horizon {
    pub first: Frame,
    pub newest: Frame,
    /// How long before `first` is due a burst sent now begins to arrive.
    pub slack: Span,
    pub frame_span: Span,
}

impl Horizon {
    /// The same as `slack`, for any frame.
    pub fn slack_of(&self, frame: Frame) -> Span {
        self.slack + Span(self.frame_span.0 * i64::from(frame.saturating_sub(self.first)))
    }

    /// The frame on the screen so long after the burst begins to arrive, or else `first`.
    pub fn frame_at(&self, after: Span) -> Frame {
        self.first + self.frames_in(after - self.slack)
    }

    /// How many whole frames fit in a while.
    pub fn frames_in(&self, span: Span) -> Frame {
        if span < self.frame_span { 0 } else { (span / self.frame_span) as Frame }
    }

    /// One bit for each frame from `from` to the newest, `first` being the lowest bit.
    pub fn bits_from(&self, from: Frame) -> u64 {
        let below = |frame: Frame| !u64::MAX.unbounded_shl(frame.saturating_sub(self.first));
        below(self.newest + 1) & !below(from)
    }
}
