//! The link's rate, from how far apart it spaces packets that queued behind one another.
//!
//! Every burst is a probe, so a rise is seen without sending more and a fall without waiting for
//! a loss. Random loss says nothing here, and is not taken for congestion.

use std::collections::VecDeque;

use crate::quantity::{Rate, Span};

/// Busy time is summed in slices at least this long, or this full.
const SLICE: Span = Span::ms(8);
const SLICE_BYTES: usize = 256 << 10;
/// Enough slices to tell a change from a few milliseconds of jitter.
const RECENT_SLICES: usize = 3;
/// Enough slices to know a steady rate within about 2%.
const STEADY_SLICES: usize = 24;
/// Recent slices this many times faster or slower than the rest mean that the link has changed.
const CHANGE: f64 = 1.25;
/// No estimate leaves these bounds, whatever a peer claims.
const SLOWEST: Rate = Rate::mbps(0.02);
const FASTEST: Rate = Rate::mbps(4000.0);

/// Bytes, and how long the link was busy with them.
#[derive(Clone, Copy, Debug, Default)]
struct Slice {
    bytes: usize,
    busy: Span,
}

#[derive(Debug)]
pub(super) struct Estimate {
    rate: Rate,
    open: Slice,
    /// Newest first.
    slices: VecDeque<Slice>,
}

impl Estimate {
    pub fn new(rate: Rate) -> Self {
        let rate = rate.clamp(SLOWEST, FASTEST);
        Self { rate, open: Slice::default(), slices: VecDeque::new() }
    }

    pub fn rate(&self) -> Rate {
        self.rate
    }

    /// Counts a packet that arrived `gap` after the one it queued behind.
    pub fn sample(&mut self, bytes: usize, gap: Span) {
        self.open.bytes += bytes;
        self.open.busy += gap;
        // A link far faster than believed fills a slice with bytes long before it does with time.
        let full = self.rate.bytes_in(SLICE * 3.0).clamp(6000, SLICE_BYTES);
        if self.open.busy < SLICE && self.open.bytes < full {
            return;
        }
        self.slices.truncate(STEADY_SLICES - 1);
        self.slices.push_front(std::mem::take(&mut self.open));
        let change = self.mean(RECENT_SLICES) / self.rate;
        if !(1.0 / CHANGE..=CHANGE).contains(&change) {
            self.slices.truncate(RECENT_SLICES - 1);
        }
        self.rate = self.mean(STEADY_SLICES).min(self.rate * 3.0).clamp(SLOWEST, FASTEST);
    }

    fn mean(&self, count: usize) -> Rate {
        let newest = self.slices.iter().take(count);
        let (bytes, busy) = newest.fold((0, Span::ZERO), |(b, t), s| (b + s.bytes, t + s.busy));
        Rate::of(bytes, busy)
    }
}
