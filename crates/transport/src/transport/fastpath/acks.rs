//! Acknowledgements: those that we owe the peer, and those that quinn is waiting for.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use panorelay_proto::units::{Time, TimeDelta};

use super::frames::Ack;

/// How long the acknowledgement of a datagram waits for a packet to ride in: over a frame's time.
pub const DATAGRAM_ACK_DELAY: TimeDelta = TimeDelta::ms(45);
/// What the handshake promises instead of QUIC's usual 25: that, and a shard's tick or two.
pub const MAX_ACK_DELAY_MS: u8 = 50;
/// An acknowledgement is due at once after this many packets, so that each is named twice.
const ACK_EVERY_PACKETS: u32 = u128::BITS / 2;
/// The most runs in one of our acknowledgements.
const MAX_RUNS: usize = 8;
/// Delays are stated in units of this.
const DELAY_UNIT: TimeDelta = TimeDelta(8);
/// Twice what the largest stream window needs. Any more count as lost.
const MAX_QUINN_PACKETS: usize = 8192;

/// The numbers of the latest packets that came.
pub struct Received {
    /// One more than the highest.
    expected: u64,
    /// Bit n is for the number n below the highest. Anything older counts as a repeat.
    window: u128,
    newest_at: Time,
    unacknowledged: u32,
    ack_due: Time,
}

impl Default for Received {
    fn default() -> Self {
        Self { expected: 0, window: 0, newest_at: Time(0), unacknowledged: 0, ack_due: Time::NEVER }
    }
}

impl Received {
    pub fn expected(&self) -> u64 {
        self.expected
    }

    /// When the packet with the highest number came, if any has.
    pub fn newest_at(&self) -> Option<Time> {
        (self.expected > 0).then_some(self.newest_at)
    }

    /// Notes a number, and says whether it is new.
    pub fn insert(&mut self, now: Time, number: u64) -> bool {
        let shifted = |bits: u128, by: u64| bits.unbounded_shl(by.min(u128::BITS.into()) as u32);
        if number >= self.expected {
            self.window = shifted(self.window, number + 1 - self.expected);
            (self.expected, self.newest_at) = (number + 1, now);
        }
        let bit = shifted(1, self.expected - 1 - number) & !self.window;
        self.window |= bit;
        self.unacknowledged = self.unacknowledged.saturating_add(1);
        bit != 0
    }

    /// Owes an acknowledgement of the packet just inserted, within `delay`.
    pub fn schedule_ack(&mut self, now: Time, delay: TimeDelta) {
        self.ack_due = self.ack_due.min(now + delay);
    }

    /// Whether so many packets have come that an acknowledgement cannot wait for its time.
    pub fn needs_immediate_ack(&self) -> bool {
        self.unacknowledged >= ACK_EVERY_PACKETS && self.ack_due != Time::NEVER
    }

    pub fn ack_due(&self) -> Time {
        self.ack_due
    }

    pub fn write_ack(&self, now: Time, out: &mut Vec<u8>) {
        let delay = (now - self.newest_at).0.max(0) / DELAY_UNIT.0;
        Ack::write(self.runs().take(MAX_RUNS), delay as u64, out);
    }

    /// Owes nothing for now.
    pub fn clear_pending_ack(&mut self) {
        (self.unacknowledged, self.ack_due) = (0, Time::NEVER);
    }

    fn runs(&self) -> impl Iterator<Item = RangeInclusive<u64>> {
        let (mut bits, mut above) = (self.window, self.expected);
        std::iter::from_fn(move || {
            let gap = (bits != 0).then(|| bits.trailing_zeros())?;
            let len = (bits >> gap).trailing_ones();
            bits = bits.unbounded_shr(gap + len);
            above -= u64::from(gap + len);
            Some(above..=above + u64::from(len) - 1)
        })
    }
}

/// The real and the inner number of each of quinn's packets that is under way, in order.
#[derive(Default)]
pub struct QuinnPackets(VecDeque<(u64, u64)>);

impl QuinnPackets {
    pub fn push(&mut self, number: u64, inner: u64) {
        if self.0.len() == MAX_QUINN_PACKETS {
            self.0.pop_front();
        }
        self.0.push_back((number, inner));
    }

    /// Appends what the peer's acknowledgement means in inner numbers, which is mostly nothing.
    /// A packet that it passes over is forgotten, so quinn finds it lost.
    pub fn translate(&mut self, ack: Ack<'_>, out: &mut Vec<u8>) {
        let settled = self.0.partition_point(|&(number, _)| number <= ack.largest);
        if settled == 0 {
            return;
        }
        let (mut runs, mut inner_runs) = (ack.runs().peekable(), Vec::<RangeInclusive<u64>>::new());
        for (number, inner) in self.0.drain(..settled).rev() {
            while runs.next_if(|run| *run.start() > number).is_some() {}
            match inner_runs.last_mut() {
                _ if !runs.peek().is_some_and(|run| run.contains(&number)) => {}
                Some(run) if *run.start() == inner + 1 => *run = inner..=*run.end(),
                _ => inner_runs.push(inner..=inner),
            }
        }
        Ack::write(inner_runs.into_iter(), 0, out);
    }
}

#[cfg(test)]
mod tests {
    use super::super::frames::{Frame, Frames};
    use super::*;

    fn ack(bytes: &[u8]) -> Ack<'_> {
        let Some(Ok((Frame::Ack(ack), _))) = Frames::new(bytes).next() else { panic!("no ACK") };
        ack
    }

    #[test]
    fn a_packet_is_new_only_once_and_only_while_it_is_recent() {
        let mut received = Received::default();
        let news = [0, 0, 5, 3, 4, 3, 9].map(|number| received.insert(Time(0), number));
        assert_eq!(news, [true, false, true, true, true, false, true]);
        assert_eq!(received.runs().collect::<Vec<_>>(), [9..=9, 3..=5, 0..=0]);
        assert!(
            (10..1000).all(|number| received.insert(Time(0), number))
                && !received.insert(Time(0), 8)
        );
        assert_eq!(received.runs().collect::<Vec<_>>(), [872..=999]);
        assert!(received.insert(Time(0), 1 << 50) && !received.insert(Time(0), 999));
    }

    #[test]
    fn quinn_hears_only_of_its_own_packets_that_arrived() {
        let mut quinn_packets = QuinnPackets::default();
        [(10, 0), (11, 1), (50, 2), (70, 3), (90, 4)]
            .into_iter()
            .for_each(|(n, i)| quinn_packets.push(n, i));
        let (mut real, mut inner) = (Vec::new(), Vec::new());
        Ack::write([60..=80, 0..=49].into_iter(), 0, &mut real);
        quinn_packets.translate(ack(&real), &mut inner);
        assert_eq!(ack(&inner).runs().collect::<Vec<_>>(), [3..=3, 0..=1]);
        assert_eq!(quinn_packets.0, [(90, 4)]);
    }
}
