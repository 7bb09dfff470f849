//! Turns arrival times into capacity samples, by packet-train dispersion.
//!
//! A *train* is the packets of one burst. No other flow's packets lie between them, so the bottleneck
//! spaces them by its rate. A radio, or a busy browser, hands packets over in *batches*
//! instead. Only a batch in the middle of a train is then known to be full, and any other is a lower bound.

use panorelay_proto::units::{Rate, Time, TimeDelta};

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
/// Packets that arrive within this time of a batch's first belong to that batch.
const BATCH_SPREAD: TimeDelta = TimeDelta(100);
/// Batches come at regular times: two gaps in a row differ by less than this share. Jitter does not.
const BATCH_REGULARITY: f64 = 0.25;
/// The weight of one gap in the mean time between batches.
const BATCH_WEIGHT: f64 = 0.1;

/// A packet that has arrived.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Delivery {
    /// On our clock.
    pub sent: Time,
    /// On the receiver's clock.
    pub arrived: Time,
    pub bytes: usize,
}

/// What some arrivals show of the bottleneck.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Sample {
    /// It took this long over so many bytes.
    Busy(usize, TimeDelta),
    /// It carries this rate or more: it may have been idle for part of the time.
    AtLeast(Rate),
}

/// Packets that arrived together.
#[derive(Clone, Copy, Debug, Default)]
struct Batch {
    arrived: Time,
    bytes: usize,
    /// The bytes of all its packets but the first.
    later_bytes: usize,
    /// The time since the batch before.
    gap: TimeDelta,
    /// Whether it carries on the train of the batch before, with no hole and no other train.
    is_unbroken: bool,
}

#[derive(Debug, Default)]
pub(crate) struct TrainSampler {
    /// The newest packet that has arrived.
    pub last: Option<Delivery>,
    /// How long the bottleneck had been busy with the present train by then.
    length: TimeDelta,
    /// Whether a packet since `last` was lost or reordered. It may or may not have taken link time.
    has_hole: bool,
    was_outage: bool,
    last_pause: Option<Time>,
    batch: Batch,
    /// The mean time between batches. It tends to zero on a path that has none.
    batch_interval: TimeDelta,
}

impl TrainSampler {
    /// The time between batches, or zero if that is within ordinary jitter.
    pub fn batch_interval(&self) -> TimeDelta {
        if self.batch_interval > params().jitter { self.batch_interval } else { TimeDelta::ZERO }
    }

    /// Notes a packet that has no usable arrival time.
    pub fn skip(&mut self) {
        self.has_hole = true;
    }

    /// Adds the next packet to arrive, on a link believed to carry `capacity`.
    pub fn add(&mut self, packet: Delivery, capacity: Rate) -> Option<Sample> {
        let before = self.last.replace(packet)?;
        let follows = packet.sent == before.sent;
        let has_hole = std::mem::take(&mut self.has_hole);
        let gap = (packet.arrived - before.arrived).clamp(TimeDelta::ZERO, MAX_GAP);
        let mut is_outage = false;
        if follows {
            let expected = capacity.time_for(packet.bytes);
            self.length += expected.max(MIN_WARM_UP_STEP);
            let is_long = gap - expected > OUTAGE;
            is_outage = is_long && !self.was_outage;
            self.was_outage = is_long;
            if gap - expected > (expected * PAUSE_PACKETS).max(MIN_PAUSE) {
                let last = self.last_pause.replace(packet.arrived);
                is_outage |= last.is_none_or(|last| packet.arrived - last > PAUSE_SPACING);
            }
        } else {
            self.length = TimeDelta::ZERO;
        }
        let is_usable = follows && !has_hole && !is_outage;
        let batch_sample = self.add_to_batch(packet, is_usable);
        if self.batch_interval() > TimeDelta::ZERO {
            return batch_sample;
        }
        (is_usable && self.length > WARM_UP).then_some(Sample::Busy(packet.bytes, gap))
    }

    /// Returns the sample of the batch that `packet` closes, if any.
    fn add_to_batch(&mut self, packet: Delivery, follows: bool) -> Option<Sample> {
        let gap = (packet.arrived - self.batch.arrived).min(MAX_GAP);
        if gap < BATCH_SPREAD {
            self.batch.bytes += packet.bytes;
            self.batch.later_bytes += packet.bytes;
            self.batch.is_unbroken &= follows;
            return None;
        }
        let Delivery { arrived, bytes, .. } = packet;
        let next = Batch { arrived, bytes, later_bytes: 0, gap, is_unbroken: follows };
        let closed = std::mem::replace(&mut self.batch, next);
        if follows && (closed.is_unbroken || closed.later_bytes > 0) {
            let is_regular =
                !closed.is_unbroken || (gap / closed.gap - 1.0).abs() < BATCH_REGULARITY;
            let seen = if closed.later_bytes > 0 && is_regular {
                gap.min(OUTAGE)
            } else {
                TimeDelta::ZERO
            };
            self.batch_interval += (seen - self.batch_interval) * BATCH_WEIGHT;
        }
        if closed.is_unbroken && follows {
            return Some(Sample::Busy(closed.bytes, closed.gap));
        }
        // A gap may include turns in which the radio had nothing for us, so the shorter one counts.
        let gap = closed.gap.min(gap).max(self.batch_interval).max(BATCH_SPREAD);
        Some(Sample::AtLeast(Rate::of(closed.later_bytes, gap)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_is_a_lower_bound_whichever_trains_its_packets_are_of() {
        let mut sampler = TrainSampler::default();
        let mut add = |sent, arrived_ms: i64| {
            let packet =
                Delivery { sent: Time(sent), arrived: Time(arrived_ms * 1000), bytes: 1250 };
            sampler.add(packet, Rate::mbps(5.0))
        };
        let samples: Vec<_> = (0..100).filter_map(|packet| add(0, packet / 5 * 10)).collect();
        assert_eq!(samples.last(), Some(&Sample::Busy(6250, TimeDelta::ms(10))));
        for packet in 0..21 {
            add(1 + packet / 7, 200);
        }
        assert_eq!(add(9, 210), Some(Sample::AtLeast(Rate::mbps(20.0))));
    }

    #[test]
    fn one_long_gap_is_an_outage_and_two_are_a_slower_link() {
        let (mut sampler, mut arrived) = (TrainSampler::default(), Time(0));
        let gaps = [0, 5, 120, 5, 120, 120].map(|ms| {
            arrived += TimeDelta::ms(ms);
            let packet = Delivery { sent: Time(0), arrived, bytes: 1250 };
            sampler.add(packet, Rate::mbps(2.0))
        });
        let busy = |ms| Some(Sample::Busy(1250, TimeDelta::ms(ms)));
        assert_eq!(gaps, [None, busy(5), None, busy(5), None, busy(120)]);
    }
}
