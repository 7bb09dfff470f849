//! The sending end: cuts runs of bytes into numbered packets, and models the link's queue.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::prefetch::prefetch;
use panorelay_proto::quantity::{Rate, Time, TimeDelta};
use panorelay_proto::windowed_min::WindowedMin;
use panorelay_proto::wire::{Datagram, Fragment, Media, TransportFeedback};
use smallvec::SmallVec;

use super::buffer::DelayTracker;
use super::estimate::BandwidthEstimator;
use super::overrun::LossDetector;
use super::train::{Passage, Train};
use super::{JITTER, PACKET_OVERHEAD_BYTES};

/// A burst is never shorter than two packets, as one alone says nothing of the link's rate.
const MIN_BURST_BYTES: usize = 2500;
/// Beside a flow that keeps the buffer full, we take this share of the link whatever the delay,
/// as long as the queue grows no faster than that flow would make it.
const SHARE_BESIDE_OTHERS: f64 = 0.5;
const OTHERS_GROWTH: TimeDelta = TimeDelta::ms(100);
/// The next burst is due when this much is left, so that the link does not idle.
const REFILL: TimeDelta = TimeDelta::ms(3);
/// However fast the link, a burst is no larger, so that it fits the receiver's socket buffer.
const MAX_BURST_BYTES: usize = 256 << 10;
/// The share of a full packet that is a unit's own bytes.
const PAYLOAD_SHARE: f64 = 0.94;
/// A loss shows only when a later packet arrives, so one is sent after this much quiet.
const PROBE_AFTER: TimeDelta = TimeDelta::ms(30);
/// And never further apart than this, since only a probe shows that a link has come back.
const SLOWEST_PROBES: TimeDelta = TimeDelta::ms(60);
/// With nothing confirmed for this long beyond a round trip, only probes are sent.
const STALL: TimeDelta = TimeDelta::ms(400);
/// An overrun cuts the rate to no less than this share at once. Where little is sent, runs of
/// random loss can look like one, and a rate far too low is slow to be measured again.
const DEEPEST_CUT: f64 = 0.15;
/// A packet that was to wait for less than the first of these, and has met more queue than the
/// second, may well have found the buffer full.
const SAFE_WAIT: TimeDelta = TimeDelta::ms(100);
const DOUBTFUL_WAIT: TimeDelta = TimeDelta::ms(160);
/// The most packets remembered. Older ones count as lost.
const MAX_IN_FLIGHT: usize = 16_384;
/// How long the least round trip is remembered.
const RTT_MEMORY: TimeDelta = TimeDelta::ms(10_000);

/// Some of a unit's bytes. `T` is however the caller names a unit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Run<T> {
    /// The unit.
    pub unit: T,
    /// Where the run starts.
    pub offset: u32,
    /// How long it is.
    pub len: u32,
}

#[derive(Clone, Copy, Debug)]
struct Packet {
    sent: Time,
    bytes: u16,
    runs: u16,
    /// Whether it was sent into the deeper half of the queue.
    in_tail: bool,
    /// Whether it was expected to find room in the buffer, and has not been given up since.
    is_trusted: bool,
}

/// What holds for all the packets of one burst.
#[derive(Clone, Copy)]
struct Pace {
    rate: Rate,
    /// The backlog at which the queue's deeper half begins.
    tail_from: TimeDelta,
}

/// Sends media on one connection.
#[derive(Debug)]
pub struct Sender<T> {
    next_number: u64,
    /// The packets before `next_number` whose fate is unknown, and their runs in the same order.
    /// A run that has been given up is left empty.
    in_flight: VecDeque<Packet>,
    runs: VecDeque<Run<T>>,
    lost: VecDeque<Run<T>>,
    estimate: BandwidthEstimator,
    overrun: LossDetector,
    buffer: DelayTracker,
    rtt: WindowedMin<TimeDelta>,
    train: Train,
    /// When the link will have passed on all that we have sent.
    busy_until: Time,
    /// The same if nothing had to queue, and were sent at our rate.
    paced_until: Time,
    last_sent: Time,
    /// When a packet was last confirmed, or nothing was waiting to be.
    progressed: Time,
}

impl<T: Clone> Sender<T> {
    /// A sender that believes in `rate` until it has measured the link.
    pub fn new(now: Time, rate: Rate) -> Self {
        Self {
            next_number: 0,
            in_flight: VecDeque::new(),
            runs: VecDeque::new(),
            lost: VecDeque::new(),
            estimate: BandwidthEstimator::new(rate),
            overrun: LossDetector::default(),
            buffer: DelayTracker::new(),
            rtt: WindowedMin::new(RTT_MEMORY),
            train: Train::default(),
            busy_until: now,
            paced_until: now,
            last_sent: now,
            progressed: now,
        }
    }

    /// Starts afresh at `rate` after a pause, forgetting all that was sent.
    pub fn restart(&mut self, now: Time, rate: Rate) {
        *self = Self { next_number: self.next_number, ..Self::new(now, rate) };
    }

    /// Tells a fresh sender the delay of a packet that does not queue, between the two clocks.
    /// Otherwise it takes any queue that its first packets meet for the length of the path.
    /// It leaves a `queue` that is there already to drain.
    pub fn expect(&mut self, now: Time, delay: TimeDelta, queue: TimeDelta) {
        self.busy_until = now + queue;
        self.buffer.expect(now, delay + JITTER);
        self.train.last = Some(Passage { sent: now - TimeDelta(1), arrived: now + delay + queue });
    }

    /// Asks the processor for what [`Self::on_arrivals`] needs beyond the sender's own bytes.
    pub fn prefetch(&self) {
        let (packets, runs) = (self.in_flight.as_slices(), self.runs.as_slices());
        [packets.0, packets.1].into_iter().for_each(prefetch);
        [runs.0, runs.1].into_iter().for_each(prefetch);
        self.rtt.prefetch();
        self.buffer.prefetch();
    }

    /// Allows for bursts that are at least `gap` apart, by making room for larger ones.
    pub fn space_bursts(&mut self, gap: TimeDelta) {
        self.buffer.gap = gap;
    }

    /// Keeps its belief within `rates`, which are known from elsewhere.
    pub fn assume(&mut self, rates: RangeInclusive<Rate>) {
        if !rates.contains(&self.estimate.rate()) {
            self.estimate =
                BandwidthEstimator::new(self.estimate.rate().clamp(*rates.start(), *rates.end()));
        }
    }

    /// Whether its rate is the link's own by now, and no longer one that it was given.
    pub fn is_measured(&self) -> bool {
        self.estimate.is_measured()
    }

    /// Our share of the link's rate, headers included.
    pub fn rate(&self) -> Rate {
        self.estimate.rate() * self.buffer.standing_queue().map_or(1.0, |_| SHARE_BESIDE_OTHERS)
    }

    /// The rate left for units' own bytes.
    pub fn payload_rate(&self) -> Rate {
        self.rate() * PAYLOAD_SHARE
    }

    /// The least recent round trip, once one has been measured.
    pub fn rtt(&self) -> Option<TimeDelta> {
        self.rtt.get()
    }

    /// How long a packet sent now would wait in the queue.
    pub fn backlog(&self, now: Time) -> TimeDelta {
        (self.busy_until - now).max(TimeDelta::ZERO)
    }

    /// When a packet sent now would arrive, on the receiver's clock.
    pub fn arrival(&self, now: Time) -> Option<Time> {
        Some(now + self.backlog(now) + self.buffer.least_delay()? + JITTER)
    }

    /// Whether the receiver has gone quiet, so that nothing more should be sent to it.
    pub fn is_stalled(&self, now: Time) -> bool {
        let timeout = STALL + self.rtt().unwrap_or(STALL);
        !self.runs.is_empty() && now - self.progressed > timeout
    }

    /// How many bytes of units the link has room for now.
    pub fn room(&self, now: Time) -> usize {
        let free = self.depth() - (self.drained_at() - now).max(TimeDelta::ZERO);
        if self.is_stalled(now) || free < self.buffer.least_free(self.depth()) {
            return 0;
        }
        self.payload_rate().bytes_in(free).max(MIN_BURST_BYTES)
    }

    /// When to come back for more [`Self::room`], having used all there was.
    pub fn refill_at(&self, now: Time) -> Time {
        if self.is_stalled(now) {
            return Time::NEVER;
        }
        (self.drained_at() - REFILL.min(self.depth() * 0.5)).max(now + TimeDelta(250))
    }

    /// When our own part of the queue will be gone.
    fn drained_at(&self) -> Time {
        match self.buffer.standing_queue() {
            Some(queue) => self.paced_until.max(self.busy_until - queue - OTHERS_GROWTH),
            None => self.busy_until,
        }
    }

    fn depth(&self) -> TimeDelta {
        self.buffer.depth().min(self.rate().time_for(MAX_BURST_BYTES))
    }

    /// When [`Self::probe`] is next needed.
    pub fn probe_at(&self) -> Time {
        if self.runs.is_empty() {
            return Time::NEVER;
        }
        // Probes thin out while the receiver stays silent.
        let silence = (self.last_sent - self.progressed) * 0.1;
        self.last_sent + PROBE_AFTER.max(silence.min(SLOWEST_PROBES))
    }

    /// Sends an empty packet if one is due, to learn the fate of those before it.
    pub fn probe(&mut self, now: Time, conn: ConnId, net: &mut dyn Net) {
        if now >= self.probe_at() {
            let media = Media { number: self.next_number, fragments: SmallVec::new(), padding: 0 };
            self.count(now, media.encoded_len(), 0, self.pace());
            net.send_datagram(conn, Datagram::Media(media));
        }
    }

    /// Sends runs of any length as one burst, in full packets but for the last.
    pub fn send<'a>(
        &mut self,
        now: Time,
        runs: impl IntoIterator<Item = (T, Fragment<'a>)>,
        conn: ConnId,
        net: &mut dyn Net,
    ) {
        if self.runs.is_empty() {
            self.progressed = now;
        }
        let mut runs = runs.into_iter().filter(|(_, run)| run.len > 0).peekable();
        let Some(_) = runs.peek() else { return };
        let (capacity, pace) = (net.max_datagram(conn).clamp(256, 1500), self.pace());
        while let Some(take) = runs.peek().map(|(_, run)| run.header.take) {
            let mut media =
                Media { number: self.next_number, fragments: SmallVec::new(), padding: 0 };
            let mut free = capacity - Media::overhead(media.number, take);
            while let Some((unit, rest)) = runs.peek_mut().filter(|it| it.1.header.take == take) {
                let overhead = rest.overhead();
                if free <= overhead {
                    media.padding = std::mem::take(&mut free) as u16;
                    break;
                }
                let part = rest.split_off((free - overhead) as u32);
                free -= overhead + part.len as usize;
                self.runs.push_back(Run { unit: unit.clone(), offset: part.offset, len: part.len });
                media.fragments.push(part);
                runs.next_if(|(_, rest)| rest.len == 0);
            }
            // The next packet's bytes can come from memory while this one is being written.
            runs.peek().inspect(|(_, run)| run.prefetch(capacity));
            self.count(now, capacity - free, media.fragments.len(), pace);
            net.send_datagram(conn, Datagram::Media(media));
        }
    }

    fn pace(&self) -> Pace {
        Pace { rate: self.rate(), tail_from: self.depth() * 0.5 }
    }

    /// Remembers the next packet, of so many bytes and runs, and adds it to the queue.
    fn count(&mut self, now: Time, bytes: usize, runs: usize, pace: Pace) {
        if self.in_flight.len() >= MAX_IN_FLIGHT {
            self.settle(None);
        }
        let (bytes, backlog) = (bytes + PACKET_OVERHEAD_BYTES, self.backlog(now));
        self.in_flight.push_back(Packet {
            sent: now,
            bytes: bytes as u16,
            runs: runs as u16,
            in_tail: backlog > pace.tail_from,
            is_trusted: backlog < SAFE_WAIT,
        });
        self.next_number += 1;
        self.last_sent = now;
        let sending = pace.rate.time_for(bytes);
        self.busy_until = self.busy_until.max(now) + sending;
        self.paced_until = self.paced_until.max(now) + sending;
    }

    /// Learns what arrived and when. What did not can then be had from [`Self::pop_lost`].
    pub fn on_arrivals(&mut self, now: Time, arrivals: &TransportFeedback) {
        let end = arrivals.first + arrivals.times.len() as u64;
        if end > self.next_number {
            return;
        }
        let oldest = self.next_number - self.in_flight.len() as u64;
        let mut least = None;
        for number in oldest..end {
            let index = number.checked_sub(arrivals.first);
            let arrived = index.and_then(|index| arrivals.times[index as usize]);
            let delay = self.settle(arrived);
            least = least.into_iter().chain(delay).min();
        }
        if let Some(delay) = least {
            let (back, since) = (now - arrivals.sent, std::mem::replace(&mut self.progressed, now));
            self.buffer.on_delay(now, delay, self.estimate.rate());
            self.rtt.push(now, (delay + back).max(TimeDelta::ZERO));
            let floor = self.rtt().unwrap_or_default() - back - JITTER;
            self.buffer.allow_for_drift(floor, now - since);
        }
        self.model_queue(now, arrivals.sent);
    }

    /// Settles the oldest packet in flight. Returns its delay, if it arrived.
    fn settle(&mut self, arrived: Option<Time>) -> Option<TimeDelta> {
        let packet = self.in_flight.pop_front()?;
        let runs = self.runs.drain(..usize::from(packet.runs));
        self.buffer.on_fate(packet.in_tail, arrived.is_none());
        let carried = self.overrun.count(packet.bytes.into(), arrived);
        if let Some(rate) = carried.filter(|&rate| rate < self.estimate.rate() * 0.5) {
            self.estimate = BandwidthEstimator::new(rate.max(self.estimate.rate() * DEEPEST_CUT));
        }
        let Some(arrived) = arrived else {
            self.lost.extend(runs.filter(|run| run.len > 0));
            return None;
        };
        drop(runs);
        let passage = Passage { sent: packet.sent, arrived };
        if let Some(gap) = self.train.add(passage, packet.bytes, self.estimate.rate(), &self.buffer)
        {
            self.estimate.sample(packet.bytes.into(), gap);
        }
        Some(arrived - packet.sent)
    }

    /// Replays the packets still in flight through a link of the estimated rate.
    fn model_queue(&mut self, now: Time, reported: Time) {
        let (Some(free), Some(delay)) = (self.confirmed_until(), self.buffer.least_delay()) else {
            return;
        };
        let micros_a_byte = 8e6 / self.rate().0 as f64;
        // None of them had arrived when the receiver reported, so none left the link before this.
        let not_before = reported - delay - JITTER;
        let busy_until = self.in_flight.iter().fold(free, |free, packet| {
            let sending = TimeDelta((f64::from(packet.bytes) * micros_a_byte) as i64);
            (free.max(packet.sent) + sending).max(not_before)
        });
        self.busy_until =
            busy_until.min(now + STALL + self.buffer.standing_queue().unwrap_or_default());
        self.paced_until = self.paced_until.min(self.busy_until);
    }

    /// After the link has fallen, hands back the runs that `matter` and have likely overflowed it.
    /// Word of their loss would have to wait in the same queue, and then travel a round trip.
    pub fn give_up(&mut self, now: Time, matter: impl Fn(&T) -> bool) -> Vec<Run<T>> {
        let mut given_up = Vec::new();
        let Some(mut free) = self.confirmed_until().filter(|_| self.backlog(now) > SAFE_WAIT)
        else {
            return given_up;
        };
        let (rate, mut first) = (self.rate(), 0);
        for packet in &mut self.in_flight {
            let end = first + usize::from(packet.runs);
            if free - packet.sent > DOUBTFUL_WAIT && std::mem::take(&mut packet.is_trusted) {
                for run in self.runs.range_mut(first..end).filter(|run| matter(&run.unit)) {
                    given_up.push(run.clone());
                    run.len = 0;
                }
            }
            (free, first) = (free.max(packet.sent) + rate.time_for(packet.bytes.into()), end);
        }
        given_up
    }

    /// When the link had passed on the newest confirmed packet.
    fn confirmed_until(&self) -> Option<Time> {
        Some(self.train.last?.arrived - self.buffer.least_delay()?)
    }

    /// The runs that some feedback confirms, if it has yet to be taken in.
    pub fn confirmed_by(&self, arrivals: &TransportFeedback) -> impl Iterator<Item = &Run<T>> {
        let oldest = self.next_number - self.in_flight.len() as u64;
        let fates = self.in_flight.iter().zip(oldest..).flat_map(move |(packet, number)| {
            let time =
                number.checked_sub(arrivals.first).and_then(|it| arrivals.times.get(it as usize));
            std::iter::repeat_n(time.is_some_and(Option::is_some), packet.runs.into())
        });
        self.runs.iter().zip(fates).filter_map(|(run, has_arrived)| has_arrived.then_some(run))
    }

    /// The runs whose fate is unknown.
    pub fn unconfirmed(&self) -> impl DoubleEndedIterator<Item = &Run<T>> {
        self.runs.iter().filter(|run| run.len > 0)
    }

    /// The runs that did not arrive, and have yet to be popped.
    pub fn lost(&self) -> impl Iterator<Item = &Run<T>> {
        self.lost.iter()
    }

    /// Whether what has just been lost was lost to a full buffer.
    pub fn is_overflowing(&self) -> bool {
        self.overrun.is_overflowing()
    }

    /// The next run that did not arrive. The caller decides whether it is worth sending again.
    pub fn pop_lost(&mut self) -> Option<Run<T>> {
        self.lost.pop_front()
    }
}
