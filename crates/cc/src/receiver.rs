//! The receiving end: notes when each packet arrives, for the sender to learn from.

use std::collections::VecDeque;

use panorelay_proto::prefetch::prefetch_queue;
use panorelay_proto::units::Time;
use panorelay_proto::wire::{Media, TransportFeedback};

/// Each packet is described this many times, so that losing feedback seldom costs a resend.
const REPEATS: usize = 3;

/// Receives media on one connection.
#[derive(Debug, Default)]
pub struct Receiver {
    first: u64,
    times: VecDeque<Option<Time>>,
    /// Where each of the last few [`TransportFeedback`] ended, newest first.
    told: [u64; REPEATS],
}

impl Receiver {
    /// Notes a packet's arrival.
    pub fn on_media(&mut self, now: Time, media: &Media<'_>) {
        self.forget_before(
            (media.number + 1).saturating_sub(TransportFeedback::MAX_PACKETS as u64),
        );
        let Some(index) = media.number.checked_sub(self.first) else { return };
        if index as usize >= self.times.len() {
            self.times.resize(index as usize + 1, None);
        }
        self.times[index as usize].get_or_insert(now);
    }

    /// How many packets are missing just before this one, which has yet to be noted. -1 if it was
    /// missing itself.
    pub fn missing_before(&self, media: &Media<'_>) -> i64 {
        (media.number.wrapping_sub(self.end()) as i64).max(-1)
    }

    /// How many packets the sender has not been told of.
    pub fn untold(&self) -> usize {
        (self.end() - self.told[0]) as usize
    }

    /// The recent arrivals, to be sent now.
    pub fn arrivals(&mut self, now: Time) -> TransportFeedback {
        // The newest packet is never forgotten: it tells the sender how far the receiver has got.
        self.forget_before(self.told[REPEATS - 1].min(self.end().saturating_sub(1)));
        self.told.rotate_right(1);
        self.told[0] = self.end();
        TransportFeedback {
            sent: now,
            first: self.first,
            times: self.times.iter().copied().collect(),
        }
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
}
