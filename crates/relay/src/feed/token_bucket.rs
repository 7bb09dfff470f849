//! Bytes that may be sent, earned at some rate.

use panorelay_proto::units::{Rate, Time, TimeDelta};

/// An unused token bucket is kept for this long, and an overdrawn one for this many times as long.
const MEMORY: TimeDelta = TimeDelta::ms(50);
const OVERDRAFT: i64 = 20;

#[derive(Debug)]
pub(super) struct TokenBucket {
    at: Time,
    bytes: i64,
}

impl TokenBucket {
    pub fn full(now: Time) -> Self {
        Self { at: now - MEMORY, bytes: 0 }
    }

    /// How much may be sent now.
    pub fn earn(&mut self, now: Time, rate: Rate) -> usize {
        let most = rate.bytes_in(MEMORY) as i64;
        let earned = rate.bytes_in((now - self.at).min(MEMORY)) as i64;
        (self.at, self.bytes) = (now, (self.bytes + earned).clamp(-OVERDRAFT * most, most));
        self.bytes.max(0) as usize
    }

    /// Takes out what was sent. Any excess is made up for later.
    pub fn overdraw(&mut self, bytes: usize) {
        self.bytes -= bytes as i64;
    }
}
