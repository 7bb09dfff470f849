//! The narrowest point of a link: a drop-tail queue, or a policer.

use panorelay_proto::units::{Rate, Time, TimeDelta};

use super::Curve;
use super::profile::{HEADER_BYTES, Link, MTU_BYTES};
use super::wander::Wander;

/// A packet that would wait this long for the link to come back is as good as lost.
const HORIZON: TimeDelta = TimeDelta::ms(120_000);
/// The line rate of a link with a token bucket.
const POLICED_LINE: Rate = Rate(100_000_000);

/// What limits a link's rate. Viewers on a shared link send through the same one.
#[derive(Clone, Debug)]
pub struct Bottleneck {
    policer: Option<Policer>,
    /// Behind a policer, this only spaces packets out at the line rate.
    queue: Queue,
    /// A shaper's bucket lets packets leave this much sooner than `queue` would, but not before `line_free`.
    bucket: TimeDelta,
    line_free: Time,
    /// How long a packet takes to get here. The times that go in and out leave that out.
    distance: TimeDelta,
    /// What the delay wanders by before that.
    wander: Wander,
}

impl Bottleneck {
    /// An idle bottleneck for a link.
    pub fn new(link: &Link) -> Self {
        let (bucket, line_free) = (link.bucket, Time(0));
        let distance = if link.last_hop { link.rtt * 0.5 } else { TimeDelta::ZERO };
        let mean = if link.last_hop { link.wander } else { TimeDelta::ZERO };
        let wander = Wander { mean, seed: link.seed };
        if !link.policed {
            let queue = Queue::new(link.rate.clone(), link.buffer + bucket);
            return Self { policer: None, queue, bucket, line_free, distance, wander };
        }
        let (rate, depth) = (link.rate.clone(), link.buffer);
        Self {
            policer: Some(Policer { rate, depth, bits: f64::INFINITY, filled: Time(0) }),
            queue: Queue::new(Curve::steady(POLICED_LINE), link.buffer),
            bucket: TimeDelta::ZERO,
            line_free,
            distance,
            wander,
        }
    }

    /// When a UDP payload that enters `now` leaves. `now` never goes back.
    pub fn admit(&mut self, now: Time, payload_bytes: usize) -> Result<Time, Dropped> {
        let reached = now + self.wander.at(now) + self.distance;
        Ok(self.pass(reached, payload_bytes + HEADER_BYTES)? - self.distance)
    }

    fn pass(&mut self, now: Time, bytes: usize) -> Result<Time, Dropped> {
        if bytes > MTU_BYTES || self.policer.as_mut().is_some_and(|it| !it.conforms(now, bytes)) {
            return Err(Dropped::Overflow);
        }
        let leaves = self.queue.admit(now, bytes).ok_or(Dropped::Overflow)?;
        if self.bucket == TimeDelta::ZERO {
            return Ok(leaves);
        }
        let unshaped = self.line_free.max(now) + POLICED_LINE.time_for(bytes);
        self.line_free = unshaped.max(leaves - self.bucket);
        Ok(self.line_free)
    }

    /// How long a packet that enters `now` would wait.
    pub fn wait(&self, now: Time) -> TimeDelta {
        (Time(self.queue.empty_us as i64) - self.bucket - self.distance - now).max(TimeDelta::ZERO)
    }
}

/// A token bucket that holds `depth` at the present rate, and at least one packet.
#[derive(Clone, Debug)]
struct Policer {
    rate: Curve,
    depth: TimeDelta,
    bits: f64,
    /// Tokens have been added up to this moment.
    filled: Time,
}

impl Policer {
    /// Takes a packet's tokens, if there are enough.
    fn conforms(&mut self, now: Time, bytes: usize) -> bool {
        loop {
            let (rate, next) = self.rate.at(self.filled);
            let until = next.min(now).max(self.filled);
            let full = (rate.as_mbps() * self.depth.0 as f64).max(MTU_BYTES as f64 * 8.0);
            self.bits = full.min(self.bits + rate.as_mbps() * (until - self.filled).0 as f64);
            self.filled = until;
            if next > now {
                break;
            }
        }
        let needed = bytes as f64 * 8.0;
        if self.bits < needed {
            return false;
        }
        self.bits -= needed;
        true
    }
}

/// A drop-tail queue. Times are microseconds with their fractions, which add up on fast links.
#[derive(Clone, Debug)]
struct Queue {
    rate: Curve,
    buffer: TimeDelta,
    /// The present rate, and until when it holds.
    present: (Rate, Time),
    /// When the last packet taken in will have left.
    empty_us: f64,
}

impl Queue {
    fn new(rate: Curve, buffer: TimeDelta) -> Self {
        Self { rate, buffer, present: (Rate::ZERO, Time(i64::MIN)), empty_us: 0.0 }
    }

    /// When the packet leaves, unless it is dropped.
    fn admit(&mut self, now: Time, bytes: usize) -> Option<Time> {
        if now >= self.present.1 {
            self.present = self.rate.at(now);
        }
        let ahead_bits = self.bits_queued(now);
        if ahead_bits > 0.0 && ahead_bits >= self.present.0.as_mbps() * self.buffer.0 as f64 {
            return None;
        }
        let (mut at_us, mut bits) = (self.empty_us.max(now.0 as f64), bytes as f64 * 8.0);
        while at_us < (now + HORIZON).0 as f64 {
            let (bits_per_us, until_us) = self.step(at_us);
            if bits <= bits_per_us * (until_us - at_us) {
                self.empty_us = at_us + bits / bits_per_us;
                return Some(Time(self.empty_us as i64));
            }
            bits -= bits_per_us * (until_us - at_us);
            at_us = until_us;
        }
        None
    }

    fn bits_queued(&self, now: Time) -> f64 {
        let (mut at_us, mut bits) = (now.0 as f64, 0.0);
        while at_us < self.empty_us {
            let (bits_per_us, until_us) = self.step(at_us);
            bits += bits_per_us * (until_us.min(self.empty_us) - at_us);
            at_us = until_us;
        }
        bits
    }

    fn step(&self, at_us: f64) -> (f64, f64) {
        let at = Time(at_us as i64);
        let (rate, until) = if at < self.present.1 { self.present } else { self.rate.at(at) };
        (rate.as_mbps(), until.0 as f64)
    }
}

/// Why a packet never arrives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Dropped {
    /// The packet found the buffer full or no token, or was larger than
    /// [`MTU_BYTES`](super::MTU_BYTES).
    Overflow,
    /// The packet crossed the bottleneck and was lost on the way.
    Loss,
}
