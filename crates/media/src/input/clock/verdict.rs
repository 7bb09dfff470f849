//! Decides between a track's timestamps and its count, once they have parted for good.
//!
//! A loss and a jump of the clock look alike in one track. They differ in the order of the stream: after a
//! loss the track is as far ahead of the other as it was before, and after a jump it is further.

use super::scatter::{Span, TOLERANCE_S};
use super::track::PATIENCE_S;

/// A live stream's gap in both tracks is left out if it is longer than this. Either the clock has
/// jumped, or viewers have already waited for that long.
pub const MAX_GAP_S: f64 = 1.0;

/// How a track is interleaved with the other.
#[derive(Clone, Copy)]
pub struct Order {
    /// How far it has lately been ahead, and how far its count puts the packets that wait.
    pub usual: Span,
    pub counted: Span,
    /// How much of a difference means nothing.
    pub slack_s: f64,
}

impl Order {
    /// How much further ahead than usual the track would be after a gap.
    fn misfit_s(&self, gap_s: f64) -> f64 {
        let Span { least, most } = self.counted;
        let shift_s = Span { least: least + gap_s, most: most + gap_s }.shift_from(self.usual);
        shift_s - shift_s.clamp(-self.slack_s, self.slack_s)
    }
}

/// The gaps that the next packet of a track may follow. A negative one means that the other track lacks time.
pub struct Case {
    /// What its timestamps say.
    pub stamped_s: f64,
    /// What they say if they are on the other track's clock, and whether that was the last to be set.
    pub shared: Option<(f64, bool)>,
    /// None if the other track is silent.
    pub order: Option<Order>,
    /// The longest gap that is kept.
    pub reach_s: f64,
}

impl Case {
    /// The gap that is likeliest before the order is heard.
    pub fn presumed_s(&self) -> f64 {
        match self.shared {
            Some((gap_s, true))
                if gap_s.abs() < self.stamped_s.abs()
                    && (-PATIENCE_S..=self.reach_s).contains(&gap_s) =>
            {
                gap_s
            }
            _ if (0.0..=self.reach_s).contains(&self.stamped_s) => self.stamped_s,
            _ => self.counted_s(),
        }
    }

    /// Whether the order speaks against that so far.
    pub fn is_contested(&self) -> bool {
        self.gap_s() != self.presumed_s()
    }

    /// The presumed gap, unless the order is against it and for another.
    pub fn gap_s(&self) -> f64 {
        let presumed_s = self.presumed_s();
        let is_better = |&gap_s: &f64| {
            let margin_s = (gap_s - presumed_s).abs() / 2.0;
            let fits = |gap_s| self.order.is_some_and(|it| it.misfit_s(gap_s).abs() < margin_s);
            margin_s > TOLERANCE_S && gap_s <= self.reach_s && fits(gap_s) && !fits(presumed_s)
        };
        let gaps = self
            .shared
            .map(|it| it.0)
            .into_iter()
            .chain([self.stamped_s, self.counted_s().min(presumed_s)]);
        gaps.filter(|&it| it >= -PATIENCE_S).find(is_better).unwrap_or(presumed_s)
    }

    /// The gap if the timestamps say nothing: none, unless the other track has gone on without this one.
    fn counted_s(&self) -> f64 {
        let Some(Order { usual, counted, slack_s }) = self.order else { return 0.0 };
        let lag_s = usual.least - counted.most - slack_s;
        if lag_s > 2.0 * TOLERANCE_S { lag_s + usual.width().min(counted.width()) } else { 0.0 }
    }
}
