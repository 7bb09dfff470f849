//! Holds a sender back while its link carries less than it sends.
//!
//! SRT's live mode has no congestion control. On a full link most packets are lost and so are most repairs, so
//! the oldest gap holds the stream up for seconds. But a sender keeps to the window that each ACK gives it, and
//! what it may not send then waits at the camera, as with TCP.

use std::time::{Duration, Instant};

/// How often the window is reviewed.
const INTERVAL: Duration = Duration::from_millis(100);
/// A link is full if it loses over one packet in so many, while its queue is this long. Random loss shows no queue.
const LOSSY_ONE_IN: u32 = 10;
const FULL_QUEUE: Duration = Duration::from_millis(40);
/// The queue that the window leaves room for, beside two round trips.
const ALLOWED_QUEUE: Duration = Duration::from_millis(100);
const MIN_PACKETS: u32 = 64;
/// The window grows by one for each so many packets that come without congestion.
const GROWTH_ONE_IN: u32 = 8;

/// How many packets a sender may have sent beyond the last that is acknowledged.
pub struct FlowWindow {
    packets: u32,
    least_rtt: Duration,
    /// When the present interval began, how many packets have come in it, and how many were found missing.
    began: Instant,
    came: u32,
    missing: u32,
}

impl FlowWindow {
    /// One that holds nothing back.
    pub fn new(now: Instant) -> Self {
        Self { packets: u32::MAX, least_rtt: Duration::MAX, began: now, came: 0, missing: 0 }
    }

    pub fn packets(&self) -> u32 {
        self.packets
    }

    /// Takes one measurement of the round trip.
    pub fn on_rtt(&mut self, sample: Duration) {
        self.least_rtt = self.least_rtt.min(sample);
    }

    /// Notes a packet of data that shows so many to be `missing`, given the smoothed round trip.
    pub fn on_data(&mut self, now: Instant, missing: u32, rtt: Duration) {
        self.came += 1;
        self.missing = self.missing.saturating_add(missing);
        let passed = now - self.began;
        if passed < INTERVAL {
            return;
        }
        let has_queue = rtt.saturating_sub(self.least_rtt) > FULL_QUEUE;
        self.packets = if has_queue && self.missing > self.came / (LOSSY_ONE_IN - 1) {
            // A full link delivers at its own rate.
            let flight = 2 * self.least_rtt + ALLOWED_QUEUE;
            MIN_PACKETS.max((f64::from(self.came) * flight.div_duration_f64(passed)) as u32)
        } else {
            self.packets.saturating_add(self.came.div_ceil(GROWTH_ONE_IN))
        };
        (self.began, self.came, self.missing) = (now, 0, 0);
    }
}
