//! The frames that can still reach a viewer in time, and when each is due.

use crate::cache::Cache;
use crate::quantity::{Span, Time};
use crate::unit::Frame;
use crate::wire::Due;

/// No more slack than this is counted on, whatever a viewer claims.
const MAX_SLACK: Span = Span::ms(1000);

#[derive(Clone, Copy, Debug)]
pub(super) struct Horizon {
    /// The next frame that the viewer would show, however late.
    pub wanted: Frame,
    pub first: Frame,
    pub newest: Frame,
    /// How long before `first` is due a burst sent now begins to arrive.
    pub slack: Span,
    pub frame_span: Span,
}

impl Horizon {
    /// For a burst that begins to arrive at `arrival`, on the viewer's clock. A viewer that has not
    /// said when frames are `due` wants the newest at once.
    pub fn new(cache: &Cache, newest: Frame, due: Option<Due>, arrival: Time) -> Self {
        let frame_span = cache.take().frame_span();
        let Some(due) = due else {
            return Self { wanted: newest, first: newest, newest, slack: Span::ZERO, frame_span };
        };
        let late = arrival - due.at;
        let missed = (late / frame_span + 1.0).clamp(0.0, 1e9) as Frame;
        let oldest = newest.saturating_sub(cache.reach());
        let first = due.frame.saturating_add(missed).clamp(oldest, newest);
        let slack = frame_span * (f64::from(first) - f64::from(due.frame)) - late;
        let slack = slack.clamp(-frame_span, MAX_SLACK);
        Self { wanted: due.frame, first, newest, slack, frame_span }
    }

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
