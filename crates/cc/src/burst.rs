//! How long a burst may be, given the bottleneck's buffer.
//!
//! Random loss hits a burst anywhere, and a buffer that is too shallow drops only its end. So the
//! loss rates of the two halves of bursts are compared, and bursts shrink while they differ.

use panorelay_proto::units::TimeDelta;

use crate::params::params;

/// A burst must last for the enforced gap between bursts and this wait for the next feedback.
const FEEDBACK_WAIT: TimeDelta = TimeDelta::ms(12);
/// No burst is sent until this share of the burst length is free.
const MIN_FREE_SHARE: f64 = 0.25;
/// The longest burst through a policer. Flows that share one get its tokens by turns, and longer
/// bursts, which feedback prompts, can keep falling just after another flow's.
const POLICED_LENGTH: TimeDelta = TimeDelta::ms(8);
/// The halves are compared after this many packets in second halves.
const SAMPLE_PACKETS: u32 = 40;

#[derive(Clone, Copy, Debug, Default)]
struct LossCount {
    packets: u32,
    lost: u32,
}

impl LossCount {
    fn ratio(self) -> f64 {
        f64::from(self.lost) / f64::from(self.packets.max(1))
    }
}

#[derive(Debug)]
pub(crate) struct BurstSizer {
    length: TimeDelta,
    /// The minimum time between bursts, which a relay that is short of CPU imposes.
    pub gap: TimeDelta,
    /// Losses in the first and in the second halves of bursts.
    halves: [LossCount; 2],
}

impl BurstSizer {
    pub fn new() -> Self {
        Self { length: params().max_burst, gap: TimeDelta::ZERO, halves: Default::default() }
    }

    /// How much of our own data may wait at the bottleneck, as time at the sending rate.
    pub fn length(&self, is_policed: bool) -> TimeDelta {
        let length = self.length * ((self.gap + FEEDBACK_WAIT) / params().max_burst).max(1.0);
        if is_policed { length.min(self.gap + POLICED_LENGTH) } else { length }
    }

    pub fn is_shortest(&self) -> bool {
        self.length < params().min_burst * 1.5
    }

    /// The least free part of `length` that is worth a burst.
    pub fn min_free(&self, length: TimeDelta) -> TimeDelta {
        (length * MIN_FREE_SHARE - self.gap).max(TimeDelta::ZERO)
    }

    /// Counts a packet that was delivered or lost.
    pub fn on_packet(&mut self, in_second_half: bool, is_lost: bool) {
        let count = &mut self.halves[usize::from(in_second_half)];
        count.packets = count.packets.saturating_add(1);
        count.lost = count.lost.saturating_add(is_lost.into());
        if self.halves[1].packets >= SAMPLE_PACKETS {
            let [first, second] = std::mem::take(&mut self.halves).map(LossCount::ratio);
            let factor = if second > 0.2 + 3.0 * first { 0.7 } else { 1.02 };
            self.length = (self.length * factor).clamp(params().min_burst, params().max_burst);
        }
    }
}
