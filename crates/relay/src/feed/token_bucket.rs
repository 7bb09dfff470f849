//! A token bucket of bytes, whose rate may change at each use, and which may be overdrawn.

use panorelay_proto::units::{Rate, Time, TimeDelta};

/// The bucket's size, as a time at its rate.
const BURST: TimeDelta = TimeDelta::ms(50);
/// The most that the bucket may be overdrawn by, as a multiple of its size.
const OVERDRAFT: i64 = 20;

#[derive(Debug)]
pub(super) struct TokenBucket {
    at: Time,
    bytes: i64,
}

impl TokenBucket {
    pub fn full(now: Time) -> Self {
        Self { at: now - BURST, bytes: 0 }
    }

    /// Refills the bucket at `rate`, and returns how much may be sent now.
    pub fn earn(&mut self, now: Time, rate: Rate) -> usize {
        let most = rate.bytes_in(BURST) as i64;
        let earned = rate.bytes_in((now - self.at).min(BURST)) as i64;
        (self.at, self.bytes) = (now, (self.bytes + earned).clamp(-OVERDRAFT * most, most));
        self.bytes.max(0) as usize
    }

    /// Takes out what was sent. Any excess is made up for later.
    pub fn overdraw(&mut self, bytes: usize) {
        self.bytes -= bytes as i64;
    }
}
