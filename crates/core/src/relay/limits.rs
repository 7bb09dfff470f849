//! What keeps one peer from using more than its share.

use crate::quantity::{Span, Time};

/// Allows things at a steady pace, and a burst of them after a rest.
#[derive(Clone, Copy, Debug)]
pub(super) struct Quota {
    /// When all that has been allowed would be done, at the steady pace.
    done_at: Time,
    burst: Span,
}

impl Quota {
    /// A quota that can save up for `burst`, and starts rested.
    pub fn new(now: Time, burst: Span) -> Self {
        Self { done_at: now, burst }
    }

    /// Counts something that has been done, whether or not there was room.
    pub fn spend(&mut self, now: Time, cost: Span) {
        self.done_at = self.done_at.max(now) + cost;
    }

    /// From when it is no longer overdrawn.
    pub fn free_at(&self) -> Time {
        self.done_at - self.burst
    }

    /// Whether there is room for something that takes `cost` at the steady pace.
    pub fn allows(&mut self, now: Time, cost: Span) -> bool {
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
        let mut quota = Quota::new(Time(0), Span::ms(100));
        let flood = (0..100_000).map(|step| Time(step * 10));
        assert_eq!(flood.filter(|&now| quota.allows(now, Span::ms(10))).count(), 10 + 99);
    }
}
