//! A connection's reliable stream: what it costs in round trips, and what loss adds.

use std::collections::{BTreeMap, VecDeque};

use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::Message;

use super::packet::{HEADER_BYTES, MAX_PAYLOAD_BYTES, Segment};
use crate::link;

/// QUIC pads the packets of a handshake to this.
const HANDSHAKE_BYTES: usize = 1200;
/// The round trip that is assumed until one has been measured.
const INITIAL_ROUND_TRIP: TimeDelta = TimeDelta::ms(50);
/// How long a QUIC peer may hold back an acknowledgement, which a sender must allow for.
const MAX_ACK_DELAY: TimeDelta = TimeDelta::ms(25);
/// The most segments in flight. For rare messages, it stands in for a congestion window.
const WINDOW: usize = 512;
/// QUIC's initial congestion window, and its minimum.
const FIRST_WINDOW_BYTES: usize = 10 * MAX_PAYLOAD_BYTES;
const LEAST_WINDOW_BYTES: usize = 2 * MAX_PAYLOAD_BYTES;

#[derive(Debug)]
struct Unconfirmed {
    segment: Segment,
    sent: Time,
    tries: u32,
    confirmed: bool,
}

impl Unconfirmed {
    fn is_bulk(&self) -> bool {
        matches!(self.segment.message.as_deref(), Some(Message::Piece(_)))
    }
}

/// The congestion window of a recording's pieces, as NewReno has it.
#[derive(Debug)]
struct BulkWindow {
    bytes: usize,
    /// When it was last halved. Until then it is in slow start.
    halved: Option<Time>,
}

impl Default for BulkWindow {
    fn default() -> Self {
        Self { bytes: FIRST_WINDOW_BYTES, halved: None }
    }
}

impl BulkWindow {
    fn on_ack(&mut self, bytes: usize) {
        self.bytes += self.halved.map_or(bytes, |_| MAX_PAYLOAD_BYTES * bytes / self.bytes);
    }

    fn on_loss(&mut self, now: Time, sent: Time) {
        if self.halved.is_none_or(|halved| halved < sent) {
            (self.bytes, self.halved) = ((self.bytes / 2).max(LEAST_WINDOW_BYTES), Some(now));
        }
    }
}

/// Both directions of one side of a stream. Its first segments are the handshake.
#[derive(Debug, Default)]
pub struct Stream {
    outgoing: VecDeque<Unconfirmed>,
    written: u64,
    round_trip: Option<TimeDelta>,
    /// Timeouts since the last acknowledgement. Each doubles the next.
    timeouts: u32,
    /// The send time of the latest segment that arrived without a retransmission.
    confirmed_sent: Time,
    bulk: BulkWindow,
    is_window_used: bool,
    received: u64,
    early: BTreeMap<u64, Segment>,
}

impl Stream {
    /// Queues one flight of the handshake.
    pub fn write_handshake(&mut self) {
        self.push(HANDSHAKE_BYTES, None);
    }

    /// Queues a message of `bytes`.
    pub fn write(&mut self, message: Message, bytes: usize) {
        if let Message::Piece(piece) = &message {
            // Pieces share full packets, so one travels with its share of their headers, less the
            // one set that any segment is given. Its payload is hollow.
            let bytes = bytes + piece.fragment().len as usize;
            let headers = HEADER_BYTES + link::HEADER_BYTES;
            let bytes = (bytes + bytes * headers / MAX_PAYLOAD_BYTES).saturating_sub(headers);
            return self.push(bytes, Some(Box::new(message)));
        }
        let whole = (bytes - 1) / MAX_PAYLOAD_BYTES;
        (0..whole).for_each(|_| self.push(MAX_PAYLOAD_BYTES, None));
        self.push(bytes - whole * MAX_PAYLOAD_BYTES, Some(Box::new(message)));
    }

    fn push(&mut self, bytes: usize, message: Option<Box<Message>>) {
        let segment = Segment { number: self.written, bytes, message };
        self.written += 1;
        self.outgoing.push_back(Unconfirmed { segment, sent: Time(0), tries: 0, confirmed: false });
    }

    /// Whether all that was written has been confirmed.
    pub fn is_flushed(&self) -> bool {
        self.outgoing.is_empty()
    }

    /// How many segments have come in order.
    pub fn received(&self) -> u64 {
        self.received
    }

    /// Sends what is new or overdue, and says when to look again. Until the peer has been heard,
    /// only the first flight may go.
    pub fn transmit(&mut self, now: Time, mut send: impl FnMut(Segment)) -> Time {
        let window = if self.received == 0 { 1 } else { WINDOW };
        let probe_timeout = self.probe_timeout();
        let (mut next, mut timed_out) = (Time::NEVER, false);
        let mut flying_bytes = 0;
        let unconfirmed = self.outgoing.iter_mut().take(window).filter(|entry| !entry.confirmed);
        for (place, entry) in unconfirmed.enumerate() {
            let is_overdue = entry.tries > 0 && entry.sent + probe_timeout <= now;
            if entry.is_bulk() {
                if flying_bytes >= self.bulk.bytes {
                    break;
                }
                flying_bytes += entry.segment.bytes;
                // Into silence, QUIC sends a probe and not a whole window again.
                if is_overdue && entry.sent < self.confirmed_sent {
                    self.bulk.on_loss(now, entry.sent);
                } else if is_overdue && place > 0 {
                    continue;
                }
            }
            if entry.tries == 0 || is_overdue {
                timed_out |= is_overdue;
                (entry.sent, entry.tries) = (now, entry.tries + 1);
                send(entry.segment.clone());
            }
            next = next.min(entry.sent + probe_timeout);
        }
        self.is_window_used = flying_bytes >= self.bulk.bytes;
        self.timeouts += u32::from(timed_out);
        next
    }

    /// QUIC's probe timeout.
    fn probe_timeout(&self) -> TimeDelta {
        let first =
            self.round_trip.map_or(INITIAL_ROUND_TRIP * 3.0, |trip| trip * 1.5 + MAX_ACK_DELAY);
        TimeDelta(first.0 << self.timeouts.min(10))
    }

    /// Takes in an acknowledgement.
    pub fn on_ack(&mut self, now: Time, number: u64, received: u64) {
        self.timeouts = 0;
        let first = self.written - self.outgoing.len() as u64;
        let entry = number.checked_sub(first).and_then(|at| self.outgoing.get_mut(at as usize));
        if let Some(entry) = entry {
            entry.confirmed = true;
            if entry.is_bulk() && self.is_window_used {
                self.bulk.on_ack(entry.segment.bytes);
            }
            if entry.tries == 1 {
                self.confirmed_sent = self.confirmed_sent.max(entry.sent);
                let sample = now - entry.sent;
                let smooth = self.round_trip.unwrap_or(sample);
                self.round_trip = Some(smooth + (sample - smooth) * 0.125);
            }
        }
        let done = |entry: &mut Unconfirmed| entry.confirmed || entry.segment.number < received;
        while self.outgoing.pop_front_if(done).is_some() {}
    }

    /// Notes that the peer was heard, which ends the exponential backoff: QUIC would find its
    /// losses from that packet's acknowledgements. Returns whether it had been backing off.
    pub fn on_heard(&mut self) -> bool {
        std::mem::take(&mut self.timeouts) > 0
    }

    /// Takes in a segment, to be read once all before it have come.
    pub fn on_segment(&mut self, segment: Segment) {
        if segment.number >= self.received {
            self.early.insert(segment.number, segment);
        }
    }

    /// The next segment in order.
    pub fn read(&mut self) -> Option<Segment> {
        let segment = self.early.remove(&self.received)?;
        self.received += 1;
        Some(segment)
    }
}
