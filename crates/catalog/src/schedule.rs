//! When a relay's main sequence of transactions next has something to do.

use panorelay_proto::units::Time;

use crate::view::Memory;

#[derive(Clone, Debug, Default)]
pub struct Schedule {
    pub is_reachable: bool,
    pub answered_at: Option<Time>,
    pub is_waiting: bool,
    /// Whether the relay has worked out what it owes the present epoch.
    pub has_joined: bool,
    /// Since when something has needed a transaction at once.
    pub urgent_since: Option<Time>,
    pub not_before: Time,
    pub progress_due: Time,
    pub heartbeat_due: Time,
    /// What the disk was last given to keep, and when.
    pub remembered: Option<(Time, Memory)>,
    /// Whether the relay has written more than heartbeats since then.
    pub has_written: bool,
}

impl Schedule {
    /// Has the next transaction made at once.
    pub fn hurry(&mut self, now: Time) {
        self.urgent_since.get_or_insert(now);
    }

    /// Has a transaction made at once, even if there is nothing to write.
    pub fn look_again(&mut self, now: Time) {
        self.heartbeat_due = self.heartbeat_due.min(now);
    }
}
