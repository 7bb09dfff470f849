//! The path's delay without a queue: one way (LEDBAT's *base delay*, RFC 6817), and the RTT.
//!
//! A one-way delay is an arrival time on the receiver's clock less a send time on ours, so it
//! includes the clocks' offset. The offset cancels in a queuing delay.

use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::windowed_min::WindowedMin;

use crate::params::params;

/// A base delay that was not measured is kept long enough to drain a full buffer and measure it.
const HINT_LIFETIME: TimeDelta = TimeDelta::ms(1500);
/// No two clocks drift apart faster than this.
const MAX_DRIFT: f64 = 0.005;

#[derive(Debug)]
pub(crate) struct DelayTracker {
    /// One-way delays, less `drift`.
    base: WindowedMin<TimeDelta>,
    rtt: WindowedMin<TimeDelta>,
    /// How much the receiver's clock is known to have gained on ours.
    drift: TimeDelta,
    /// The one-way delay of the last feedback.
    backward: Option<TimeDelta>,
}

impl DelayTracker {
    pub fn new() -> Self {
        Self {
            base: WindowedMin::new(params().base_delay_window),
            rtt: WindowedMin::new(params().rtt_window),
            drift: TimeDelta::ZERO,
            backward: None,
        }
    }

    pub fn prefetch(&self) {
        self.base.prefetch();
        self.rtt.prefetch();
    }

    /// The one-way delay of a packet that meets no queue.
    pub fn base(&self) -> Option<TimeDelta> {
        Some(self.base.get()? + self.drift)
    }

    /// The minimum recent RTT.
    pub fn rtt(&self) -> Option<TimeDelta> {
        self.rtt.get()
    }

    /// The RTT with whatever queue the way back now has, which no sender can shorten. So much `variation`
    /// is no queue.
    pub fn loaded_rtt(&self, variation: TimeDelta) -> Option<TimeDelta> {
        self.rtt().max(self.base().zip(self.backward).map(|(forth, back)| forth + back - variation))
    }

    /// Takes a base delay and an RTT that are known from elsewhere, and soon forgets them.
    pub fn hint(&mut self, now: Time, delay: TimeDelta, rtt: TimeDelta) {
        self.rtt.push(now - params().rtt_window + HINT_LIFETIME, rtt);
        self.base.push(now - params().base_delay_window + HINT_LIFETIME, delay);
    }

    /// A packet's one-way `delay`, less its own `service` time at the bottleneck. A busy thin link
    /// carries only full packets, whose tens of milliseconds would otherwise raise the base delay
    /// again and again. The service time is an estimate, so it never lowers the base delay.
    pub fn without_service(&self, delay: TimeDelta, service: TimeDelta) -> TimeDelta {
        match self.base() {
            // A shorter one is within the jitter that every use of the base delay allows for.
            Some(base) if service > params().jitter => (delay - service).max(base).min(delay),
            _ => delay,
        }
    }

    /// Notes the one-way delay of a packet, and that of the feedback which reported it.
    pub fn on_delays(&mut self, now: Time, forward: TimeDelta, backward: TimeDelta) {
        self.backward = Some(backward);
        self.base.push(now, forward - self.drift);
        self.rtt.push(now, (forward + backward).max(TimeDelta::ZERO));
    }

    /// Follows a receiver's clock that gains. That raises the one-way delay as a queue would, but
    /// lowers the feedback's delay, `backward`, by as much. `elapsed` is the time since the last call.
    pub fn correct_drift(&mut self, backward: TimeDelta, elapsed: TimeDelta) {
        let (Some(base), Some(rtt)) = (self.base(), self.rtt()) else { return };
        let gained = rtt - backward - params().jitter - base;
        if gained > TimeDelta::ZERO {
            self.drift += gained.min(elapsed * MAX_DRIFT);
        }
    }

    /// Forgets the delays of a route that is no longer in use.
    pub fn on_route_change(&mut self) {
        *self = Self::new();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hint_reveals_a_queue_that_the_first_packets_meet_and_then_expires() {
        let mut delays = DelayTracker::new();
        let (hinted, met) = (TimeDelta::ms(30), TimeDelta::ms(230));
        delays.hint(Time(0), hinted, hinted * 2.0);
        delays.on_delays(Time(0) + met, met, hinted);
        assert_eq!(delays.base(), Some(hinted));
        delays.on_delays(Time(1) + HINT_LIFETIME, met, hinted);
        assert_eq!(delays.base(), Some(met));
    }
}
