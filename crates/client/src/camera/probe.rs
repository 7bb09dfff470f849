//! Tests the belief that the uplink is thin, with trains of padding, as WebRTC's probe controller does.
//!
//! A camera that believes so sends little but its base, mostly in single packets, which measure nothing.

use std::ops::Range;

use panorelay_cc::Padding;
use panorelay_cc::trunk::TrunkSender;
use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::TransportFeedback;

use super::params::params;

/// The most that one packet of a train takes of the link, which fits any path.
const MAX_PACKET_BYTES: usize = 1200;
/// The first packet only starts the clock, so a train has at least this many.
const MIN_PACKETS: usize = 4;
/// A train that arrives this many times faster than expected shows that the estimate is wrong.
const SURPRISE: f64 = 1.4;

/// A train that has yet to be heard of.
#[derive(Debug)]
struct Train {
    /// The numbers of the packets that have not been reported.
    numbers: Range<u64>,
    first_arrival: Option<Time>,
    /// The bytes of all its packets but the first, and the rate that it is to test.
    bytes: usize,
    believed: Rate,
}

/// The trains on one trunk.
#[derive(Debug, Default)]
pub(super) struct Prober {
    train: Option<Train>,
    due_at: Time,
    /// The wait after the last train.
    interval: TimeDelta,
    /// Whether the last train came sooner than expected.
    is_hopeful: bool,
}

impl Prober {
    /// Sends a train if one is due, to see whether the path carries more than is `believed`.
    pub fn send(
        &mut self,
        now: Time,
        believed: Rate,
        trunk: &mut TrunkSender,
        conn: ConnId,
        net: &mut dyn Net,
    ) {
        if now < self.due_at {
            return;
        }
        // Only a train that jitter cannot hide proves anything, and a short one is enough to rule that out.
        let is_hopeful = std::mem::take(&mut self.is_hopeful);
        let total = believed.bytes_in(params().probe_span * if is_hopeful { 2.5 } else { 1.0 });
        let packets = total.div_ceil(MAX_PACKET_BYTES).max(MIN_PACKETS);
        let numbers = trunk.pad(now, Padding { packets, bytes: total / packets }, conn, net);
        let bytes = total / packets * (packets - 1);
        self.train = Some(Train { numbers, first_arrival: None, bytes, believed });
        let interval = self.interval * if is_hopeful { 1.0 } else { 2.0 };
        self.interval = interval.clamp(params().min_probe_interval, params().max_probe_interval);
        self.due_at = now + self.interval;
    }

    /// Returns a rate that the path has been shown to carry, if that is well above what was believed.
    pub fn on_feedback(&mut self, now: Time, feedback: &TransportFeedback) -> Option<Rate> {
        let train = self.train.as_mut()?;
        let spread = loop {
            let index = train.numbers.start.checked_sub(feedback.first);
            let fate = match index {
                Some(index) => *feedback.times.get(index as usize)?,
                None => None,
            };
            let Some(arrived) = fate else {
                self.train = None;
                return None;
            };
            let first = *train.first_arrival.get_or_insert(arrived);
            train.numbers.start += 1;
            if train.numbers.is_empty() {
                break (arrived - first).max(TimeDelta::ZERO);
            }
        };
        let Train { bytes, believed, .. } = self.train.take()?;
        let shown = Rate::of(bytes, spread + params().probe_jitter);
        let is_proof = shown > believed * SURPRISE;
        let was_short = bytes < believed.bytes_in(params().probe_span);
        if is_proof || (was_short && spread * SURPRISE < believed.time_for(bytes)) {
            (self.is_hopeful, self.due_at) = (true, now);
        }
        if is_proof {
            self.interval = TimeDelta::ZERO;
        }
        is_proof.then_some(shown)
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::sample::Wire;

    use super::*;

    const BELIEVED: Rate = Rate::mbps(0.2);

    /// How many trains go in 20 s, and the most that they show, if each is spread out by `spread`.
    fn probe(spread: impl Fn(usize) -> TimeDelta) -> (usize, Option<Rate>) {
        let (mut prober, mut trunk) = (Prober::default(), TrunkSender::new(Time(0), BELIEVED));
        let (mut wire, mut trains, mut most) = (Wire(0), 0, None);
        for now in (0..200).map(|step| Time(step * 100_000)) {
            prober.send(now, BELIEVED, &mut trunk, ConnId(0), &mut wire);
            let Some(Train { numbers, bytes, .. }) = &prober.train else { continue };
            let last = Some(now + spread(*bytes));
            let times = numbers.clone().skip(1).map(|_| Some(now)).chain([last]).collect();
            let feedback = TransportFeedback { sent: now, first: numbers.start, times };
            most = most.max(prober.on_feedback(now, &feedback));
            trains += 1;
        }
        (trains, most)
    }

    #[test]
    fn a_link_as_thin_as_it_seems_gets_few_trains_and_jitter_does_not_make_it_seem_wide() {
        assert_eq!(probe(|bytes| BELIEVED.time_for(bytes)), (8, None));
        let (trains, most) = probe(|bytes| BELIEVED.time_for(bytes) - params().probe_jitter);
        assert!(trains <= 16 && most.is_none(), "{trains} {most:?}");
    }

    #[test]
    fn a_wide_link_shows_although_it_hands_packets_over_in_batches() {
        assert!(probe(|_| TimeDelta::ms(20)).1 > Some(BELIEVED * 2.0));
    }
}
