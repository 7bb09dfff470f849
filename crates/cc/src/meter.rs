//! A viewer's own estimate of its link's capacity, whichever relays are sending on it.
//!
//! A relay that takes over has no measure of its own for a round trip, or longer if its first
//! packets meet a full buffer. The viewer has meanwhile seen the last relay's packets slow down.

use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::{Fec, Media, Parity};

use crate::link::bandwidth::BandwidthEstimator;
use crate::link::train::MAX_GAP;
use crate::{MIN_FULL_PACKET_BYTES, PACKET_OVERHEAD_BYTES};

/// The flow is a mean over about this long.
const FLOW_MEMORY: TimeDelta = TimeDelta::ms(70);

/// Measures the media that comes on all of a viewer's connections.
#[derive(Debug)]
pub struct Meter {
    estimate: BandwidthEstimator,
    last_arrival: Time,
    last_number: u64,
    /// The bytes that have come lately, fading with time.
    recent_bytes: f64,
    /// The largest packet lately, as paths differ, and whether the last was as large.
    full_bytes: usize,
    was_full: bool,
}

impl Default for Meter {
    fn default() -> Self {
        let (last_arrival, recent_bytes, full_bytes, was_full) = Default::default();
        Self {
            estimate: BandwidthEstimator::new(Rate::ZERO),
            last_arrival,
            last_number: 0,
            recent_bytes,
            full_bytes,
            was_full,
        }
    }
}

impl Meter {
    /// Notes the arrival of a media packet.
    pub fn on_media(&mut self, now: Time, media: &Media<'_>) {
        // A single missing packet may have been the short one that ended a burst.
        self.was_full &= media.number != self.last_number.wrapping_add(2);
        self.last_number = media.number;
        self.on_packet(now, media.encoded_len());
        // Parity is as long as a full packet, but may well end its burst.
        self.was_full &= !matches!(media.fec, Fec::Parity(_));
    }

    fn on_packet(&mut self, now: Time, bytes: usize) {
        let (bytes, gap) = (bytes + PACKET_OVERHEAD_BYTES, now - self.last_arrival);
        self.recent_bytes = self.recent_bytes * self.fading(now) + bytes as f64;
        self.last_arrival = now;
        // Only a burst's last packet is short, so the gap after a full one is the link's doing.
        if self.was_full && gap < MAX_GAP {
            self.estimate.sample(bytes, gap, TimeDelta::ZERO, TimeDelta::ZERO);
        }
        self.full_bytes = self.full_bytes.saturating_sub(1).max(bytes);
        self.was_full = bytes + Parity::HEADER_BYTES >= self.full_bytes.max(MIN_FULL_PACKET_BYTES);
    }

    /// The rate that the link can carry; 0 if unknown.
    pub fn rate(&self) -> Rate {
        if self.estimate.is_measured() { self.estimate.rate() } else { Rate::ZERO }
    }

    /// The rate at which media is flowing now, silence counted.
    pub fn flow(&self, now: Time) -> Rate {
        Rate::of((self.recent_bytes * self.fading(now)) as usize, FLOW_MEMORY)
    }

    fn fading(&self, now: Time) -> f64 {
        (-((now - self.last_arrival) / FLOW_MEMORY)).exp()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Has `count` bursts of three packets come at this rate, with a pause after each.
    fn bursts(meter: &mut Meter, now: &mut Time, count: usize, mbps: f64) {
        for _ in 0..count {
            for bytes in [1400, 1400, 700] {
                *now += Rate::mbps(mbps).time_for(bytes + PACKET_OVERHEAD_BYTES);
                meter.on_packet(*now, bytes);
            }
            *now += TimeDelta::ms(20);
        }
    }

    #[test]
    fn the_pause_after_a_parity_packet_does_not_count() {
        let (mut meter, mut now) = (Meter::default(), Time(0));
        let parity = Parity { groups: [3, 0, 0], power: 0, sum: vec![0; 1394] };
        let parity = Media { fec: Fec::Parity(parity), ..Media::empty(3) };
        for _ in 0..30 {
            bursts(&mut meter, &mut now, 1, 2.5);
            meter.on_media(now, &parity);
            now += TimeDelta::ms(30);
        }
        assert!((meter.rate().as_mbps() - 2.5).abs() < 0.1, "{:?}", meter.rate());
    }

    #[test]
    fn pauses_do_not_count_and_a_fall_shows_within_one_burst() {
        let (mut meter, mut now) = (Meter::default(), Time(0));
        bursts(&mut meter, &mut now, 1, 2.5);
        assert_eq!(meter.rate(), Rate::ZERO);
        bursts(&mut meter, &mut now, 30, 2.5);
        assert!((meter.rate().as_mbps() - 2.5).abs() < 0.1, "{:?}", meter.rate());
        bursts(&mut meter, &mut now, 1, 0.3);
        assert!((meter.rate().as_mbps() - 0.3).abs() < 0.02, "{:?}", meter.rate());
    }
}
