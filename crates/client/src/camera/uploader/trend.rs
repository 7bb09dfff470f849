//! Whether saving keeps falling behind.

use panorelay_proto::units::{Time, TimeDelta};

use crate::camera::params::params;

/// The lag of saving, looked at twice in each `slow_after`.
#[derive(Debug, Default)]
pub(super) struct LagTrend {
    /// The last look: when, and the lag.
    last: Option<(Time, TimeDelta)>,
    /// At how many looks in a row the lag had grown.
    rises: u32,
}

impl LagTrend {
    /// Takes in the present lag. Returns whether it is long, and has been growing.
    pub fn is_growing(&mut self, now: Time, lag: TimeDelta) -> bool {
        let &mut (at, before) = self.last.get_or_insert((now, lag));
        if now - at >= params().slow_after * 0.5 {
            self.rises = if lag > before { self.rises + 1 } else { 0 };
            self.last = Some((now, lag));
        }
        self.rises >= 2 && lag >= params().slow_after.max(before)
    }
}
