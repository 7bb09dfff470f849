//! A model of TCP under a connection's datagrams, as a WebSocket has it: none is lost, and each waits for
//! all before it.
//!
//! It is Linux's as a relay sets it up, with BBR in its first phase. So it has no window but while it
//! repairs a loss. The handshake and the messages are left to the model of QUIC.

use std::collections::{BTreeMap, VecDeque};

use panorelay_proto::machine::StreamState;
use panorelay_proto::units::{Rate, Time, TimeDelta};

use super::packet::Body;

/// What the headers of TCP, TLS and WebSocket take beyond those of UDP and QUIC.
const EXTRA_HEADER_BYTES: usize = 21;
/// The retransmission timeout, beyond the round trip.
const LEAST_TIMEOUT: TimeDelta = TimeDelta::ms(200);
/// Once so many later segments have arrived, reordering no longer explains a missing one.
const REORDERING: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum State {
    /// It has yet to be sent, or is taken for lost.
    Waiting,
    Sent(Time),
    Arrived,
}

#[derive(Debug)]
struct Segment {
    datagram: Body,
    bytes: usize,
    state: State,
}

/// The repair of one or more losses.
#[derive(Clone, Copy, Debug)]
struct Recovery {
    since: Time,
    /// It ends once so many segments have arrived in order.
    until: u64,
    /// How many may be under way meanwhile.
    window: usize,
}

/// Both directions of one side of a TCP connection.
#[derive(Debug, Default)]
pub struct Tcp {
    /// Those from the first that has not arrived, whose number is `confirmed`.
    outgoing: VecDeque<Segment>,
    confirmed: u64,
    /// The number of the first that has never been sent.
    unsent: u64,
    recovery: Option<Recovery>,
    /// The smoothed and the least round trip.
    rtt: Option<(TimeDelta, TimeDelta)>,
    /// Since when it has waited for an acknowledgement, and how often it has done so in vain.
    waits_since: Time,
    timeouts: u32,
    received: u64,
    early: BTreeMap<u64, Body>,
}

impl Tcp {
    /// Queues a datagram of so many bytes.
    pub fn write(&mut self, now: Time, datagram: Body, bytes: usize) {
        if self.outgoing.is_empty() {
            self.waits_since = now;
        }
        let bytes = bytes + EXTRA_HEADER_BYTES;
        self.outgoing.push_back(Segment { datagram, bytes, state: State::Waiting });
    }

    /// The segments that may be sent now, with their sizes.
    pub fn transmit(&mut self, now: Time) -> Vec<(usize, Body)> {
        if now >= self.deadline() {
            self.give_up(|_, _| true);
            self.recovery = Some(Recovery { since: Time(0), until: self.unsent, window: 1 });
            (self.waits_since, self.timeouts) = (now, self.timeouts + 1);
        }
        let room =
            self.recovery.map_or(usize::MAX, |it| it.window.saturating_sub(self.in_flight()));
        let numbered = self.outgoing.iter_mut().zip(self.confirmed..);
        let due = numbered.filter(|(it, _)| it.state == State::Waiting).take(room);
        let send = |(segment, number): (&mut Segment, u64)| {
            segment.state = State::Sent(now);
            self.unsent = self.unsent.max(number + 1);
            let datagram = segment.datagram.clone().into();
            (segment.bytes, Body::Tcp { number, sent: now, datagram })
        };
        due.map(send).collect()
    }

    /// When all that is under way is taken for lost.
    pub fn deadline(&self) -> Time {
        let timeout =
            LEAST_TIMEOUT + self.rtt.map_or(LEAST_TIMEOUT, |(smoothed, _)| smoothed * 2.0);
        match self.outgoing.is_empty() {
            true => Time::NEVER,
            false => self.waits_since + timeout * f64::from(self.timeouts).exp2(),
        }
    }

    /// Takes in a segment, and returns its acknowledgement and the datagrams that it releases.
    pub fn on_segment(&mut self, number: u64, sent: Time, datagram: Body) -> (Body, Vec<Body>) {
        if number >= self.received {
            self.early.insert(number, datagram);
        }
        let released = Vec::from_iter((self.received..).map_while(|it| self.early.remove(&it)));
        self.received += released.len() as u64;
        (Body::TcpAck { number, sent, received: self.received }, released)
    }

    /// Learns that a segment has arrived, as it was `sent` at that time, and so have all before `received`.
    pub fn on_ack(&mut self, now: Time, number: u64, sent: Time, received: u64) {
        let rtt = now - sent;
        let (smoothed, least) = self.rtt.unwrap_or((rtt, rtt));
        self.rtt = Some((smoothed + (rtt - smoothed) * 0.125, least.min(rtt)));
        (self.waits_since, self.timeouts) = (now, 0);
        self.outgoing.drain(..received.saturating_sub(self.confirmed) as usize);
        self.confirmed = self.confirmed.max(received);
        if let Some(index) = number.checked_sub(self.confirmed) {
            self.outgoing[index as usize].state = State::Arrived;
        }
        self.recovery.take_if(|it| it.until <= self.confirmed);
        // This is RACK: what was sent before a segment that has arrived is lost.
        let is_sure = self.recovery.is_some() || self.held() >= REORDERING;
        let newest = (if is_sure { sent } else { sent - least * 0.25 }, number);
        let lost = self.give_up(|sent, number| (sent, number) < newest);
        let window = self.in_flight() + 1;
        match &mut self.recovery {
            Some(it) => {
                let growth = usize::from(sent >= it.since);
                it.window = (it.window.saturating_sub(lost) + growth).max(window);
            }
            None if lost > 0 => {
                self.recovery = Some(Recovery { since: now, until: self.unsent, window });
            }
            None => {}
        }
    }

    /// What a relay would read from its socket.
    pub fn state(&self) -> StreamState {
        let (Some(_), Some((rtt, least))) = (self.recovery, self.rtt) else {
            return StreamState { held: self.held(), ..StreamState::UNKNOWN };
        };
        let sent = (self.unsent - self.confirmed) as usize;
        let flying = self.outgoing.iter().filter(|it| matches!(it.state, State::Sent(_)));
        let rate = Rate::of(flying.map(|it| it.bytes).sum(), rtt).max(Rate::mbps(0.2));
        let unsent = rate.time_for(self.outgoing.range(sent..).map(|it| it.bytes).sum());
        StreamState { backlog: rtt - least + unsent, held: self.held() }
    }

    /// Takes for lost the segments under way that `is_lost`, by time and number, and counts them.
    fn give_up(&mut self, is_lost: impl Fn(Time, u64) -> bool) -> usize {
        let before = self.in_flight();
        for (segment, number) in self.outgoing.iter_mut().zip(self.confirmed..) {
            if matches!(segment.state, State::Sent(at) if is_lost(at, number)) {
                segment.state = State::Waiting;
            }
        }
        before - self.in_flight()
    }

    fn in_flight(&self) -> usize {
        self.outgoing.iter().filter(|it| matches!(it.state, State::Sent(_))).count()
    }

    fn held(&self) -> usize {
        self.outgoing.iter().filter(|it| it.state == State::Arrived).count()
    }
}
