//! Turns arrival times into capacity samples, by packet-train dispersion.
//!
//! A *train* is the packets of one burst. No other flow's packets lie between them, so the bottleneck
//! spaces them by its rate. Jitter and a radio's batches move each arrival, but over a train those errors
//! cancel, apart from the first and the last.

use panorelay_proto::units::{Time, TimeDelta};

use super::bandwidth::BandwidthEstimator;
use crate::params::params;

/// Jitter keeps packets in order, so it stretches the start of a train. This much is not sampled.
const WARM_UP: TimeDelta = TimeDelta::ms(1);
/// Each packet counts for this much of the warm-up, or an estimate far too high would never fall.
const MIN_WARM_UP_STEP: TimeDelta = TimeDelta(60);
/// A single gap this much longer than the rate explains is an outage. Two in a row are a slower link.
const OUTAGE: TimeDelta = TimeDelta::ms(40);
/// A gap that could have carried this many more packets is a pause of the receiver.
const PAUSE_PACKETS: f64 = 20.0;
/// No shorter gap is a pause.
const MIN_PAUSE: TimeDelta = TimeDelta::ms(5);
/// Pauses that follow one another within this time are how the path delivers, and are sampled.
const PAUSE_SPACING: TimeDelta = TimeDelta::ms(200);
/// A longer gap between two packets is an outage, and says nothing more about the link's rate.
pub(crate) const MAX_GAP: TimeDelta = TimeDelta::ms(150);

/// A packet that has arrived.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Delivery {
    /// On our clock.
    pub sent: Time,
    /// On the receiver's clock.
    pub arrived: Time,
    pub bytes: usize,
}

#[derive(Debug, Default)]
pub(crate) struct TrainSampler {
    /// The newest packet that has arrived.
    pub last: Option<Delivery>,
    /// How long the bottleneck had been busy with the present train by then.
    length: TimeDelta,
    /// When the first packet of that train arrived.
    began: Time,
    /// The bytes of the newest burst that have arrived after its first packet, and when that arrived.
    burst: (usize, Time),
    /// Whether a packet since `last` was lost. It may or may not have taken link time.
    has_hole: bool,
    /// The bytes since `last` that took their time on the link, but have no usable arrival time.
    untimed_bytes: usize,
    was_outage: bool,
    last_pause: Option<Time>,
}

impl TrainSampler {
    pub fn on_lost(&mut self) {
        self.has_hole = true;
    }

    /// Notes a packet that has arrived, but at no usable time.
    pub fn on_untimed(&mut self, sent: Time, bytes: usize) {
        self.untimed_bytes += bytes;
        self.has_hole |= self.last.is_none_or(|last| last.sent != sent);
    }

    /// Adds the next packet to arrive, on a path with so much `jitter` beyond the usual and this `base` delay.
    /// Without one, no train goes on from one burst to the next. Returns some bytes, and how long the bottleneck took over them.
    pub fn add(
        &mut self,
        packet: Delivery,
        capacity: &BandwidthEstimator,
        jitter: TimeDelta,
        base: Option<TimeDelta>,
    ) -> Option<(usize, TimeDelta)> {
        let bytes = packet.bytes + std::mem::take(&mut self.untimed_bytes);
        let has_hole = std::mem::take(&mut self.has_hole);
        let follows = self.last.is_some_and(|last| last.sent == packet.sent);
        self.burst =
            if follows { (self.burst.0 + bytes, self.burst.1) } else { (0, packet.arrived) };
        let Some(before) = self.last.replace(packet) else {
            self.began = packet.arrived;
            return None;
        };
        let gap = (packet.arrived - before.arrived).clamp(TimeDelta::ZERO, MAX_GAP);
        let expected = capacity.time_for(bytes);
        let unexplained = gap - expected - jitter;
        // One burst is too short for much jitter, so a train there goes on while the link is surely busy.
        let joins = jitter > params().jitter
            && unexplained < TimeDelta::ZERO
            && base.is_some_and(|it| packet.sent + it + jitter + params().jitter < before.arrived);
        if packet.sent != before.sent && !joins {
            (self.began, self.length) = (packet.arrived, TimeDelta::ZERO);
            return None;
        }
        // The arrivals bound the length too, which counts while the estimate is far too high.
        let shown = before.arrived - self.began - jitter - params().jitter;
        self.length = self.length.max(shown) + expected.max(MIN_WARM_UP_STEP);
        let is_outage = self.is_outage(packet.arrived, unexplained, expected);
        if is_outage || has_hole || self.length <= WARM_UP {
            None
        } else if self.length >= jitter {
            Some((bytes, gap))
        } else {
            // The stretching fades along the train, so its samples count for more and more.
            let weight = self.length / jitter;
            let is_warm = weight > params().jitter_warm_up;
            is_warm.then_some(((bytes as f64 * weight) as usize, gap * weight))
        }
    }

    /// Some bytes of the newest burst, and the longest that the bottleneck can have taken over them on a path
    /// with this `base` delay. Jitter only delays, so this holds even for a burst that came in one batch.
    pub fn longest_service(&self, base: TimeDelta) -> Option<(usize, TimeDelta)> {
        let (Delivery { sent, arrived, .. }, (bytes, began)) = (self.last?, self.burst);
        Some((bytes, arrived - began.min(sent + base) + params().jitter))
    }

    fn is_outage(&mut self, arrived: Time, unexplained: TimeDelta, expected: TimeDelta) -> bool {
        let is_long = unexplained > OUTAGE;
        let was_long = std::mem::replace(&mut self.was_outage, is_long);
        let is_pause = unexplained > MIN_PAUSE && unexplained > expected * PAUSE_PACKETS;
        let is_rare_pause = is_pause
            && self.last_pause.replace(arrived).is_none_or(|last| arrived - last > PAUSE_SPACING);
        (is_long && !was_long) || is_rare_pause
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::units::Rate;

    use super::*;

    #[test]
    fn one_long_gap_is_an_outage_and_two_are_a_slower_link() {
        let (mut sampler, mut arrived) = (TrainSampler::default(), Time(0));
        let capacity = BandwidthEstimator::new(Rate::mbps(2.0));
        let gaps = [0, 5, 120, 5, 120, 120].map(|ms| {
            arrived += TimeDelta::ms(ms);
            let packet = Delivery { sent: Time(0), arrived, bytes: 1250 };
            sampler.add(packet, &capacity, TimeDelta::ZERO, None)
        });
        let busy = |ms| Some((1250, TimeDelta::ms(ms)));
        assert_eq!(gaps, [None, busy(5), None, busy(5), None, busy(120)]);
    }
}
