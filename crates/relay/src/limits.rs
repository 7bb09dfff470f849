//! A rate limiter, which keeps one peer from using more than its share.

pub(crate) mod windows;

use panorelay_proto::units::{Time, TimeDelta};

/// A token bucket in the form of GCRA, whose costs and burst are durations.
#[derive(Clone, Copy, Debug)]
pub struct RateLimit {
    /// The theoretical arrival time: when all that has been allowed would be done at the steady
    /// rate.
    done_at: Time,
    burst: TimeDelta,
}

impl RateLimit {
    /// A limiter that allows bursts of up to `burst`, and starts full.
    pub fn new(now: Time, burst: TimeDelta) -> Self {
        Self { done_at: now, burst }
    }

    /// Charges `cost`, whether or not the limit allows it.
    pub fn spend(&mut self, now: Time, cost: TimeDelta) {
        self.done_at = self.done_at.max(now) + cost;
    }

    /// When the limiter will no longer be overdrawn.
    pub fn free_at(&self) -> Time {
        self.done_at - self.burst
    }

    /// Whether it is as full as a new one.
    pub fn is_rested(&self, now: Time) -> bool {
        self.done_at <= now
    }

    /// Charges `cost` if the limit allows it, and returns whether it did.
    pub fn allows(&mut self, now: Time, cost: TimeDelta) -> bool {
        let done_at = self.done_at.max(now) + cost;
        let allowed = done_at - now <= self.burst;
        if allowed {
            self.done_at = done_at;
        }
        allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_gets_one_burst_and_then_the_steady_pace() {
        let mut limit = RateLimit::new(Time(0), TimeDelta::ms(100));
        let flood = (0..100_000).map(|step| Time(step * 10));
        assert_eq!(flood.filter(|&now| limit.allows(now, TimeDelta::ms(10))).count(), 10 + 99);
    }
}
