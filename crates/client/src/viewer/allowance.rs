//! How many messages a viewer may still send on one connection.
//!
//! A relay ends the connection of a viewer that sends more than ten a second, beyond a burst. Every
//! message follows from the viewer's state, so one that must wait is simply sent at a later wake.

use panorelay_proto::units::{Time, TimeDelta};

/// The least mean interval between two messages, which is a little above the protocol's.
const INTERVAL: TimeDelta = TimeDelta::ms(110);
/// The size of the token bucket. A relay's is larger, since a link may deliver many at once.
const BURST: TimeDelta = TimeDelta::ms(2860);
/// What the user's own messages leave of the bucket, for those that a failover needs.
const RESERVE: TimeDelta = TimeDelta::ms(330);

/// A token bucket in the form of GCRA.
pub(super) struct Allowance {
    /// When all that has been sent would have been, at the steady rate.
    done_at: Time,
}

impl Allowance {
    pub fn new(now: Time) -> Self {
        Self { done_at: now }
    }

    /// Whether a message that the user has caused may be sent.
    pub fn has_spare(&self, now: Time) -> bool {
        self.done_at + INTERVAL + RESERVE - now <= BURST
    }

    /// Counts a message, if it may be sent.
    pub fn take(&mut self, now: Time) -> bool {
        let is_allowed = self.done_at + INTERVAL - now <= BURST;
        if is_allowed {
            self.done_at = self.done_at.max(now) + INTERVAL;
        }
        is_allowed
    }
}
