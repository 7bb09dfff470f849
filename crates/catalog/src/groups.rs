//! Disks remember a little of each group of calls, so that a loss fails the reads of few other calls.

use std::ops::Range;

use panorelay_proto::call::CallName;
use panorelay_proto::unit::checksum;

use crate::interface::Scope;

const GROUPS: u64 = 256;

/// The group of a call.
pub fn of(call: &CallName) -> u64 {
    u64::from(checksum(call.as_str().as_bytes())) % GROUPS
}

/// The groups whose takes a listing may have.
pub fn within(scope: &Scope) -> Range<u64> {
    let only = match scope {
        Scope::All => return 0..GROUPS,
        Scope::Call(call) | Scope::Expiring(call) => of(call),
        Scope::Take(key) => of(&key.call),
    };
    only..only + 1
}
