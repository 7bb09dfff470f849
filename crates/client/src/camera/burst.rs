//! Notices an encoder that gives frames far faster than they can be shown, as after a stall.
//!
//! Viewers are then sent only the newest. The others would keep them waiting, and go to the recording later.

use panorelay_proto::units::{Time, TimeDelta};

use super::params::params;

#[derive(Debug, Default)]
pub(super) struct Burst {
    /// How much of the take has come beyond `burst_speed`.
    excess: TimeDelta,
    /// Since when frames have been kept from viewers.
    skipping_since: Option<Time>,
}

impl Burst {
    /// Notes a frame that lasts for `interval`, and has come `gap` after the last.
    pub fn on_frame(&mut self, now: Time, gap: TimeDelta, interval: TimeDelta) {
        self.excess = (self.excess - gap * params().burst_speed).max(TimeDelta::ZERO);
        if self.excess > params().max_burst {
            self.skipping_since.get_or_insert(now);
        }
        self.excess += interval;
    }

    /// Notes that the last frame came `gap` ago. Even in a long burst, viewers get a picture now and then.
    pub fn review(&mut self, now: Time, gap: TimeDelta, interval: TimeDelta) {
        let is_over = |since: &mut Time| gap > interval * 0.5 || now - *since > params().max_burst;
        if self.skipping_since.take_if(is_over).is_some() {
            self.excess = TimeDelta::ZERO;
        }
    }

    pub fn is_skipping(&self) -> bool {
        self.skipping_since.is_some()
    }
}
