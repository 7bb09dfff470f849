//! The receiving end: notes when each packet arrives, for the sender to learn from.

use std::collections::VecDeque;

use super::PACKET_OVERHEAD_BYTES;
use crate::prefetch::prefetch_queue;
use crate::quantity::{Rate, Span, Time};
use crate::wire::{Arrivals, Media};

/// Each packet is described this many times, so that losing feedback seldom costs a resend.
const REPEATS: usize = 3;
/// The received rate is a mean over about this long. A relay that takes over starts at this rate,
/// so after a fall it must forget the old one before the viewer begins to doubt its edge.
const RATE_MEMORY: Span = Span::ms(70);
/// A longer gap between packets is silence, which says nothing about the link.
const MAX_GAP: Span = Span::ms(30);
/// Jitter can squeeze a short burst, so only this share of its rate is counted on.
const TRAIN_TRUST: f64 = 0.85;
/// No path's full packets are smaller.
const LEAST_FULL_BYTES: usize = 1000;

/// Receives media on one connection.
#[derive(Debug, Default)]
pub struct Receiver {
    first: u64,
    times: VecDeque<Option<Time>>,
    /// Where each of the last few [`Arrivals`] ended, newest first.
    told: [u64; REPEATS],
    last_arrival: Time,
    recent_bytes: f64,
    /// The largest packet so far, and whether the last was as large.
    full_bytes: usize,
    was_full: bool,
    /// The same as `recent_bytes`, of packets that followed a full one, and the time that they took.
    train_bytes: f64,
    train_span: Span,
}

impl Receiver {
    /// Notes a packet's arrival.
    pub fn on_media(&mut self, now: Time, media: &Media<'_>) {
        self.measure(now, media.encoded_len() + PACKET_OVERHEAD_BYTES);
        self.forget_before((media.number + 1).saturating_sub(Arrivals::MAX_PACKETS as u64));
        let Some(index) = media.number.checked_sub(self.first) else { return };
        if index as usize >= self.times.len() {
            self.times.resize(index as usize + 1, None);
        }
        self.times[index as usize].get_or_insert(now);
    }

    /// How many packets the sender has not been told of.
    pub fn untold(&self) -> usize {
        (self.end() - self.told[0]) as usize
    }

    /// The recent arrivals, to be sent now.
    pub fn arrivals(&mut self, now: Time) -> Arrivals {
        // The newest packet is never forgotten: it tells the sender how far the receiver has got.
        self.forget_before(self.told[REPEATS - 1].min(self.end().saturating_sub(1)));
        self.told.rotate_right(1);
        self.told[0] = self.end();
        Arrivals { sent: now, first: self.first, times: self.times.iter().copied().collect() }
    }

    /// A rate that the link can carry: that of the last bursts, or at which media last flowed. 0 if
    /// unknown.
    pub fn rate(&self) -> Rate {
        let bursts = Rate::of(self.train_bytes as usize, self.train_span.max(RATE_MEMORY * 0.25))
            * TRAIN_TRUST;
        bursts.max(Rate::of(self.recent_bytes as usize, RATE_MEMORY))
    }

    /// The rate at which media is flowing now, silence counted.
    pub fn flow(&self, now: Time) -> Rate {
        Rate::of(self.recent_bytes as usize, RATE_MEMORY)
            * (-((now - self.last_arrival) / RATE_MEMORY)).exp()
    }

    /// Asks the processor for the arrivals that it remembers.
    pub fn prefetch(&self) {
        prefetch_queue(&self.times);
    }

    fn end(&self) -> u64 {
        self.first + self.times.len() as u64
    }

    fn forget_before(&mut self, number: u64) {
        let surplus = number.saturating_sub(self.first);
        self.times.drain(..surplus.min(self.times.len() as u64) as usize);
        self.first += surplus;
    }

    fn measure(&mut self, now: Time, bytes: usize) {
        let gap = (now - self.last_arrival).clamp(Span::ZERO, MAX_GAP);
        let keep = 1.0 - gap / RATE_MEMORY;
        self.recent_bytes = self.recent_bytes * keep + bytes as f64;
        self.last_arrival = now;
        // Only a burst's last packet is short, so the gap after a full one is the link's doing.
        if self.was_full {
            self.train_bytes = self.train_bytes * keep + bytes as f64;
            self.train_span = self.train_span * keep + gap;
        }
        self.full_bytes = self.full_bytes.max(bytes);
        self.was_full = bytes >= self.full_bytes.max(LEAST_FULL_BYTES);
    }
}
