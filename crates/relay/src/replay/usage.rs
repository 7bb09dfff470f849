//! Counts what is sent to those who play a recording without being in its call.

use std::collections::BTreeMap;

pub use panorelay_control::usage::ReplayReading;
use panorelay_proto::call::CallName;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::{Time, TimeDelta};

use crate::params::replay::params;

/// Each reading becomes an event that is kept for long, so one who plays on is read only this often.
const INTERVAL: TimeDelta = TimeDelta::secs(60.0);

/// A call, a recording of it, and the viewer that a token names.
pub(super) type Account = (CallName, TakeId, Option<String>);

struct Unread {
    bytes: u64,
    first_at: Time,
    last_at: Time,
}

#[derive(Default)]
pub(super) struct ReplayUsage {
    /// None until it is first read, so that nothing gathers where nobody reads it.
    unread: Option<BTreeMap<Account, Unread>>,
}

impl ReplayUsage {
    pub fn add(&mut self, now: Time, account: Account, bytes: u64) {
        let Some(unread) = &mut self.unread else { return };
        let sum = unread.entry(account).or_insert(Unread { bytes: 0, first_at: now, last_at: now });
        (sum.bytes, sum.last_at) = (sum.bytes + bytes, now);
    }

    /// The readings of those who have stopped or have played for long. All, if the relay `is_draining`.
    pub fn take(&mut self, now: Time, is_draining: bool) -> Vec<(CallName, ReplayReading)> {
        let is_due = |_: &Account, it: &mut Unread| {
            is_draining
                || now - it.first_at >= INTERVAL
                || now - it.last_at >= params().refresh_interval
        };
        let read = |((call, recording, viewer), Unread { bytes, .. })| {
            (call, ReplayReading { recording, viewer, bytes })
        };
        self.unread.get_or_insert_default().extract_if(.., is_due).map(read).collect()
    }
}
