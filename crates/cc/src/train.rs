//! Which gaps between arrivals measure the link: those in a train of packets that queued behind one
//! another.

use panorelay_proto::quantity::{Rate, Time, TimeDelta};

use super::JITTER;
use super::buffer::DelayTracker;

/// Packets keep their order, so a train takes on its jitter in its first moments.
const TRAIN_SETTLES: TimeDelta = TimeDelta(600);
/// A packet counts for this much of that at least, or a rate far too high would never be corrected.
const LEAST_IN_TRAIN: TimeDelta = TimeDelta(60);
/// The gap before a smaller packet says more about jitter, and others' traffic, than about the rate.
const LEAST_SAMPLE_BYTES: u16 = 600;
/// One packet alone that comes this much later than the rate explains was held by an outage. The
/// link is as fast afterwards as before, so only a second in a row is taken to measure it.
const HELD_FOR: TimeDelta = TimeDelta::ms(40);
/// No gap counts as longer than this.
const LONGEST_GAP: TimeDelta = TimeDelta::ms(150);

/// When a packet was sent, on our clock, and when it arrived, on the receiver's.
#[derive(Clone, Copy, Debug)]
pub(super) struct Passage {
    pub sent: Time,
    pub arrived: Time,
}

#[derive(Debug, Default)]
pub(super) struct Train {
    /// The newest confirmed packet.
    pub last: Option<Passage>,
    /// How long the link had been busy with our packets by then.
    length: TimeDelta,
    /// Whether the last gap in a train was far longer than the rate explains.
    was_held: bool,
}

impl Train {
    /// Adds the next packet to arrive, on a link believed to carry `rate`. Returns the gap before
    /// it, if that is the time which the link took over it.
    pub fn add(
        &mut self,
        packet: Passage,
        bytes: u16,
        rate: Rate,
        buffer: &DelayTracker,
    ) -> Option<TimeDelta> {
        let before = self.last.replace(packet)?;
        // Another flow's packets may lie between two bursts of ours, but not within one.
        let alone = buffer.least_delay().filter(|_| buffer.standing_queue().is_none());
        let queued = alone.is_some_and(|delay| packet.sent + delay + JITTER <= before.arrived);
        let follows = packet.sent == before.sent || (queued && bytes >= LEAST_SAMPLE_BYTES);
        if !follows {
            self.length = TimeDelta::ZERO;
            return None;
        }
        self.length += rate.time_for(bytes.into()).max(LEAST_IN_TRAIN);
        let gap = (packet.arrived - before.arrived).clamp(TimeDelta::ZERO, LONGEST_GAP);
        let is_held = gap - rate.time_for(bytes.into()) > HELD_FOR;
        let is_outage = !std::mem::replace(&mut self.was_held, is_held) && is_held;
        (self.length > TRAIN_SETTLES && !is_outage).then_some(gap)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_long_gap_is_an_outage_and_two_are_a_fall() {
        let (mut train, buffer, mut arrived) = (Train::default(), DelayTracker::new(), Time(0));
        let gaps = [0, 5, 120, 5, 120, 120].map(|ms| {
            arrived += TimeDelta::ms(ms);
            train.add(Passage { sent: Time(0), arrived }, 1250, Rate::mbps(2.0), &buffer)
        });
        let expected = [None, Some(5), None, Some(5), None, Some(120)];
        assert_eq!(gaps, expected.map(|ms| ms.map(TimeDelta::ms)));
    }
}
