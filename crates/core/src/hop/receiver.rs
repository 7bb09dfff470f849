//! The receiving end: notes when each packet arrives, for the sender to learn from.

use std::collections::VecDeque;

use super::PACKET_OVERHEAD_BYTES;
use crate::quantity::{Rate, Span, Time};
use crate::wire::{Arrivals, Media};

/// Each packet is described this many times, so that losing feedback seldom costs a resend.
const REPEATS: usize = 3;
/// The received rate is measured over this long.
const RATE_WINDOW: Span = Span::ms(400);

/// Receives media on one connection.
#[derive(Debug, Default)]
pub struct Receiver {
    first: u64,
    times: VecDeque<Option<Time>>,
    /// Where each of the last few [`Arrivals`] ended, newest first.
    told: [u64; REPEATS],
    window_start: Time,
    window_bytes: usize,
    rate: Rate,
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

    /// The rate at which media last flowed, which the link can at least carry; 0 if unknown.
    pub fn rate(&self) -> Rate {
        self.rate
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
        let elapsed = now - self.window_start;
        if elapsed >= RATE_WINDOW || elapsed < Span::ZERO {
            // A window that ended in silence says nothing about the link.
            if (RATE_WINDOW..RATE_WINDOW * 1.25).contains(&elapsed) {
                self.rate = Rate::of(self.window_bytes, elapsed);
            }
            (self.window_start, self.window_bytes) = (now, 0);
        }
        self.window_bytes += bytes;
    }
}
