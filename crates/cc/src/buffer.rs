//! What is known of the buffer before the link: how deep it is, and whether others fill it.

use panorelay_proto::quantity::{Rate, Time, TimeDelta};
use panorelay_proto::windowed_min::WindowedMin;

/// A burst fills the queue this deep: a little more than the time between two reports.
const DEEPEST: TimeDelta = TimeDelta::ms(22);
/// Bursts that are held apart fill it for their gap and this long, as they wait for a report too.
const GAP_SLACK: TimeDelta = TimeDelta::ms(12);
/// No burst is added until this share of the depth is free.
const LEAST_FREE: f64 = 0.25;
/// Bursts shrink no further than this in a buffer that cannot hold them.
const SHALLOWEST: TimeDelta = TimeDelta::ms(3);
/// Loss is compared between the two halves of the depth after this many packets in the deeper.
const LOSS_SAMPLE: u32 = 40;
/// How long the least delay is remembered. Longer would miss a change of route.
const DELAY_MEMORY: TimeDelta = TimeDelta::ms(30_000);
/// One that was not measured is kept for long enough to drain a full buffer and measure it.
const HEARSAY_MEMORY: TimeDelta = TimeDelta::ms(1500);
/// No two clocks drift apart faster than this.
const FASTEST_DRIFT: f64 = 0.005;
/// A queue that stays this long for this long, although we leave it alone, is someone else's.
const STANDING: TimeDelta = TimeDelta::ms(25);
const STANDING_FOR: TimeDelta = TimeDelta::ms(700);
/// The largest packet, headers included.
const FULL_PACKET_BYTES: usize = 1500;

#[derive(Clone, Copy, Debug, Default)]
struct Losses {
    packets: u32,
    lost: u32,
}

impl Losses {
    fn share(self) -> f64 {
        f64::from(self.lost) / f64::from(self.packets.max(1))
    }
}

#[derive(Debug)]
pub(super) struct DelayTracker {
    depth: TimeDelta,
    /// The least time between bursts. The longer it is, the deeper they fill the queue.
    pub gap: TimeDelta,
    /// The delay that we cause ourselves. On a thin link, most of it is a packet's own time.
    own_queue: TimeDelta,
    /// Of packets that met a short queue, and of those that met a long one.
    losses: [Losses; 2],
    /// Arrival on the receiver's clock less sending on ours.
    least_delay: WindowedMin<TimeDelta>,
    recent_delay: WindowedMin<TimeDelta>,
    /// How much the receiver's clock is known to have gained. Those two are kept without it.
    drift: TimeDelta,
}

impl DelayTracker {
    pub fn new() -> Self {
        Self {
            depth: DEEPEST,
            gap: TimeDelta::ZERO,
            own_queue: TimeDelta::ZERO,
            losses: Default::default(),
            least_delay: WindowedMin::new(DELAY_MEMORY),
            recent_delay: WindowedMin::new(STANDING_FOR),
            drift: TimeDelta::ZERO,
        }
    }

    pub fn prefetch(&self) {
        self.least_delay.prefetch();
        self.recent_delay.prefetch();
    }

    /// How much of our own may wait in it.
    pub fn depth(&self) -> TimeDelta {
        self.depth * ((self.gap + GAP_SLACK) / DEEPEST).max(1.0)
    }

    /// Less free room than this is not worth a burst, unless the link would run dry before the next.
    pub fn least_free(&self, depth: TimeDelta) -> TimeDelta {
        (depth * LEAST_FREE - self.gap).max(TimeDelta::ZERO)
    }

    /// The delay of a packet that does not queue, between the two clocks.
    pub fn least_delay(&self) -> Option<TimeDelta> {
        Some(self.least_delay.get()? + self.drift)
    }

    /// The queue that another flow keeps in it, if one does.
    pub fn standing_queue(&self) -> Option<TimeDelta> {
        Some(self.recent_delay.get()? - self.least_delay.get()?)
            .filter(|&queue| queue > STANDING.max(self.own_queue) + self.gap)
    }

    /// Notes a least delay that is only hearsay, and so is soon forgotten.
    pub fn expect(&mut self, now: Time, delay: TimeDelta) {
        self.least_delay.push(now - DELAY_MEMORY + HEARSAY_MEMORY, delay);
        self.recent_delay.push(now, delay);
    }

    /// Notes a packet's delay on a link of about this rate.
    pub fn on_delay(&mut self, now: Time, delay: TimeDelta, rate: Rate) {
        self.own_queue = DEEPEST * (1.0 - LEAST_FREE) + rate.time_for(FULL_PACKET_BYTES);
        self.least_delay.push(now, delay - self.drift);
        self.recent_delay.push(now, delay - self.drift);
    }

    /// A receiver's clock that gains makes the delay grow as a queue would, but not the round trip.
    /// `floor` is what the least delay must be by now, going by that, `elapsed` after the last call.
    pub fn allow_for_drift(&mut self, floor: TimeDelta, elapsed: TimeDelta) {
        let gained = self.least_delay().map_or(TimeDelta::ZERO, |least| floor - least);
        if gained > TimeDelta::ZERO && self.standing_queue().is_none() {
            self.drift += gained.min(elapsed * FASTEST_DRIFT);
        }
    }

    /// Random loss hits a burst anywhere. Loss that hits only its tail means that it is too long.
    pub fn on_fate(&mut self, in_tail: bool, lost: bool) {
        let losses = &mut self.losses[usize::from(in_tail)];
        (losses.packets, losses.lost) =
            (losses.packets.saturating_add(1), losses.lost.saturating_add(lost.into()));
        if self.losses[1].packets >= LOSS_SAMPLE {
            let [head, tail] = std::mem::take(&mut self.losses).map(Losses::share);
            let factor = if tail > 0.2 + 3.0 * head { 0.7 } else { 1.02 };
            self.depth = (self.depth * factor).clamp(SHALLOWEST, DEEPEST);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delay_that_was_told_shows_a_first_queue_for_what_it_is_and_is_soon_forgotten() {
        let (mut buffer, rate) = (DelayTracker::new(), Rate::mbps(5.0));
        let (told, met) = (TimeDelta::ms(30), TimeDelta::ms(230));
        buffer.expect(Time(0), told);
        buffer.on_delay(Time(0) + met, met, rate);
        assert_eq!((buffer.least_delay(), buffer.standing_queue()), (Some(told), None));
        buffer.on_delay(Time(1) + HEARSAY_MEMORY, met, rate);
        assert_eq!((buffer.least_delay(), buffer.standing_queue()), (Some(met), None));
    }
}
