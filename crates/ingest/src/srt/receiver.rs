//! The receiving end of one SRT connection: it acknowledges, and asks again for what is lost
//! (draft-sharabayko-srt, section 4.8).
//!
//! It goes by sequence numbers and its own clock alone. The sender's timestamps, which wrap after
//! 71 minutes, and all packets that are meant for a sender, are ignored.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use srt_protocol::packet::SeqNumber;

use super::flow::FlowWindow;
use super::reorder::ReorderBuffer;
use super::wire::{self, ACK, ACK_ACK, FLAG, HEADER_BYTES, KEEP_ALIVE, NAK, SHUTDOWN};

/// These times are libsrt's.
const ACK_INTERVAL: Duration = Duration::from_millis(10);
const MIN_NAK_INTERVAL: Duration = Duration::from_millis(20);
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(1);
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// For how many round trips a repair is awaited. It is asked for once in each.
const PATIENCE_ROUND_TRIPS: u32 = 10;
/// The ranges that fit into one NAK.
const MAX_RANGES: usize = 150;
/// Acknowledgements whose answers are awaited, for an RTT of up to some seconds.
const MAX_UNANSWERED: usize = 256;
/// The sender sends every sixteenth packet and the next together, to measure the link.
const PAIR_EVERY: u32 = 16;
const PAIRS: usize = 15;

/// One connection's state.
pub struct Receiver {
    caller: u32,
    began: Instant,
    buffer: ReorderBuffer,
    /// The least time for which a repair is awaited.
    latency: Duration,
    window: FlowWindow,
    outbox: VecDeque<Vec<u8>>,
    is_over: bool,
    heard: Instant,
    sent: Instant,
    next_ack: Instant,
    next_nak: Instant,
    /// The number of the last ACK, and the sequence number of the last that the sender answered.
    acks: u32,
    confirmed: SeqNumber,
    unanswered: VecDeque<(u32, SeqNumber, Instant)>,
    rtt: Duration,
    rtt_variation: Duration,
    rates: Rates,
}

/// What an ACK says of the link, which some cameras set their bitrate by.
struct Rates {
    /// Packets and bytes in the second that began then, and in the one before.
    second: (Instant, [u32; 2]),
    last_second: [u32; 2],
    last_packet: Option<(u32, Instant)>,
    pair_gaps: VecDeque<Duration>,
}

impl Receiver {
    /// For the caller with this socket ID, whose stream starts at `first`.
    pub fn new(now: Instant, caller: u32, first: SeqNumber, latency: Duration) -> Self {
        Self {
            caller,
            began: now,
            buffer: ReorderBuffer::new(first),
            latency,
            window: FlowWindow::new(now),
            outbox: VecDeque::new(),
            is_over: false,
            heard: now,
            sent: now,
            next_ack: now,
            next_nak: now,
            acks: 0,
            confirmed: first,
            unanswered: VecDeque::new(),
            rtt: Duration::from_millis(100),
            rtt_variation: Duration::from_millis(50),
            rates: Rates {
                second: (now, [0; 2]),
                last_second: [0; 2],
                last_packet: None,
                pair_gaps: VecDeque::new(),
            },
        }
    }

    /// Takes in a packet that was sent to this connection.
    pub fn on_packet(&mut self, now: Instant, packet: Bytes) {
        let Some(first) = wire::word(&packet, 0).filter(|_| packet.len() >= HEADER_BYTES) else {
            return;
        };
        if self.is_cut_off(now) {
            self.buffer.wait_anew(now);
        }
        self.heard = now;
        match first {
            ACK_ACK => self.on_ack_ack(now, wire::word(&packet, 1).unwrap_or(0)),
            SHUTDOWN => self.is_over = true,
            FLAG.. => {}
            number => {
                self.rates.on_data(now, number, packet.len());
                let (number, payload) =
                    (SeqNumber::new_truncate(number), packet.slice(HEADER_BYTES..));
                let lost = self.buffer.push(now, number, payload);
                self.window.on_data(
                    now,
                    lost.map_or(0, |[first, last]| last - first + 1),
                    self.rtt,
                );
                if let Some(lost) = lost {
                    self.report(now, [lost]);
                }
            }
        }
    }

    /// Does what is due. Returns when to call it again, unless a packet comes first.
    pub fn tick(&mut self, now: Instant) -> Instant {
        if now < self.next_ack || self.is_over {
            return self.next_ack;
        }
        self.next_ack = now + ACK_INTERVAL;
        if self.has_timed_out(now) {
            self.close(now);
        } else if self.buffer.next() != self.confirmed || self.buffer.is_waiting() {
            // While a gap is awaited, the answers show that the path is open and how long its queue is.
            // They also keep the sender from repeating all that is not acknowledged.
            self.acknowledge(now);
        } else if now - self.sent >= KEEP_ALIVE_INTERVAL {
            self.send(now, KEEP_ALIVE, 0, [0]);
        }
        if now >= self.next_nak {
            self.next_nak = now + MIN_NAK_INTERVAL.max(self.rtt);
            let lost: Vec<_> = self.buffer.gaps(now, self.rtt).take(MAX_RANGES).collect();
            if !lost.is_empty() {
                self.report(now, lost);
            }
        }
        self.next_ack
    }

    /// Tells the caller to stop. What is on its way is still taken.
    pub fn dismiss(&mut self, now: Instant) {
        self.send(now, SHUTDOWN, 0, [0]);
    }

    /// Ends the connection, and tells the caller so.
    pub fn close(&mut self, now: Instant) {
        self.dismiss(now);
        self.is_over = true;
    }

    /// Whether the connection has ended. All that arrived can then be had from [`Self::payload`].
    pub fn is_over(&self) -> bool {
        self.is_over
    }

    /// Whether the caller has been silent for too long.
    pub fn has_timed_out(&self, now: Instant) -> bool {
        now - self.heard > IDLE_TIMEOUT
    }

    /// The next part of the stream, after how many packets before it are given up.
    pub fn payload(&mut self, now: Instant) -> Option<(u64, Bytes)> {
        let longest = if self.is_over { Duration::ZERO } else { self.latency.max(IDLE_TIMEOUT) };
        let patience = if self.is_cut_off(now) { longest } else { self.patience() };
        self.buffer.pop(now, patience, longest)
    }

    /// The next packet to send.
    pub fn packet(&mut self) -> Option<Vec<u8>> {
        self.outbox.pop_front()
    }

    /// How long a gap is awaited while no repair of it comes. It follows the path, and costs nothing on one that
    /// brings its repairs, since each packet is passed on as soon as it can be.
    fn patience(&self) -> Duration {
        self.latency.max(PATIENCE_ROUND_TRIPS * self.rtt + 4 * self.rtt_variation)
    }

    /// Whether the path has brought nothing for a while, and so no repair either.
    fn is_cut_off(&self, now: Instant) -> bool {
        now - self.heard > self.patience() / 2
    }

    fn acknowledge(&mut self, now: Instant) {
        let next = self.buffer.next();
        self.acks = self.acks.wrapping_add(1).max(1);
        self.unanswered.push_front((self.acks, next, now));
        self.unanswered.truncate(MAX_UNANSWERED);
        let [rtt, variation] = [self.rtt, self.rtt_variation].map(|it| it.as_micros() as u32);
        let ([packets, bytes], room) =
            (self.rates.last_second, self.window.packets().min(self.buffer.room() as u32));
        let body = [next.as_raw(), rtt, variation, room, packets, self.rates.capacity(), bytes];
        self.send(now, ACK, self.acks, body);
    }

    fn on_ack_ack(&mut self, now: Instant, ack: u32) {
        let Some(at) = self.unanswered.iter().position(|it| it.0 == ack) else { return };
        let (_, confirmed, sent) = self.unanswered[at];
        self.unanswered.truncate(at);
        self.confirmed = confirmed;
        let sample = (now - sent).min(IDLE_TIMEOUT);
        self.window.on_rtt(sample);
        self.rtt_variation = (3 * self.rtt_variation + self.rtt.abs_diff(sample)) / 4;
        self.rtt = (7 * self.rtt + sample) / 8;
    }

    fn report(&mut self, now: Instant, lost: impl IntoIterator<Item = [SeqNumber; 2]>) {
        let words = lost.into_iter().flat_map(|[first, last]| {
            (first != last).then(|| FLAG | first.as_raw()).into_iter().chain([last.as_raw()])
        });
        self.send(now, NAK, 0, words);
    }

    fn send(&mut self, now: Instant, kind: u32, info: u32, body: impl IntoIterator<Item = u32>) {
        let header = [kind, info, (now - self.began).as_micros() as u32, self.caller];
        self.outbox.push_back(wire::packet(header.into_iter().chain(body)));
        self.sent = now;
    }
}

impl Rates {
    fn on_data(&mut self, now: Instant, number: u32, len: usize) {
        if now - self.second.0 >= Duration::from_secs(1) {
            self.last_second = std::mem::replace(&mut self.second, (now, [0; 2])).1;
        }
        let [packets, bytes] = self.second.1;
        self.second.1 = [packets.saturating_add(1), bytes.saturating_add(len as u32)];
        if let Some((before, at)) = self.last_packet.replace((number, now))
            && before % PAIR_EVERY == 0
            && number == before + 1
        {
            self.pair_gaps.push_front(now - at);
            self.pair_gaps.truncate(PAIRS);
        }
    }

    /// Packets a second, by the median pair.
    fn capacity(&self) -> u32 {
        let mut gaps = Vec::from(self.pair_gaps.clone());
        gaps.sort_unstable();
        gaps.get(gaps.len() / 2).map_or(0, |gap| (1_000_000 / gap.as_micros().max(1)) as u32)
    }
}
