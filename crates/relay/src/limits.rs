//! What keeps one peer from using more than its share.

use panorelay_proto::units::{Time, TimeDelta};

/// Allows things at a steady pace, and a burst of them after a rest.
#[derive(Clone, Copy, Debug)]
pub(super) struct RateLimit {
    /// When all that has been allowed would be done, at the steady pace.
    done_at: Time,
    burst: TimeDelta,
}

impl RateLimit {
    /// A quota that can save up for `burst`, and starts rested.
    pub fn new(now: Time, burst: TimeDelta) -> Self {
        Self { done_at: now, burst }
    }

    /// Counts something that has been done, whether or not there was room.
    pub fn spend(&mut self, now: Time, cost: TimeDelta) {
        self.done_at = self.done_at.max(now) + cost;
    }

    /// From when it is no longer overdrawn.
    pub fn free_at(&self) -> Time {
        self.done_at - self.burst
    }

    /// Whether there is room for something that takes `cost` at the steady pace.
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
        let mut quota = RateLimit::new(Time(0), TimeDelta::ms(100));
        let flood = (0..100_000).map(|step| Time(step * 10));
        assert_eq!(flood.filter(|&now| quota.allows(now, TimeDelta::ms(10))).count(), 10 + 99);
    }
}
