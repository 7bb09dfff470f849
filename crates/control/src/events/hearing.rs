//! Which relays the ledger has yet to hear from. Their silence says nothing of a viewer or a camera.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::reports::GRACE_MS;

/// How long a stay waits for a relay that may know more of it.
pub const MAX_RELAY_WAIT_MS: u64 = 120_000;
/// A relay that reaches the catalog again has begun on its backlog within so many ticks.
const TICKS_TO_RETURN: u8 = 6;

/// Its times are the ledger's.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Hearing {
    /// Up to when each relay's reports have been applied.
    pub reported_ms: BTreeMap<u32, u64>,
    /// When each relay's present process began to report.
    started_ms: BTreeMap<u32, u64>,
    /// The relays that have no heartbeat, or have only just had one again.
    down: BTreeMap<u32, Absence>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Absence {
    since_ms: u64,
    ticks_left: u8,
}

impl Hearing {
    pub fn on_start(&mut self, relay: u32, at_ms: u64) {
        self.started_ms.insert(relay, at_ms);
    }

    /// Takes the relays that the keeper has found to be down.
    pub fn on_tick(&mut self, down: &BTreeSet<u32>, now_ms: u64) {
        for &relay in down {
            let since_ms = self.down.get(&relay).map_or(now_ms, |it| it.since_ms);
            self.down.insert(relay, Absence { since_ms, ticks_left: TICKS_TO_RETURN + 1 });
        }
        self.down.retain(|_, absence| {
            absence.ticks_left -= 1;
            absence.ticks_left > 0
        });
    }

    /// Whether a relay has no heartbeat, or has yet to begin on its backlog. One that is given up is not down.
    pub fn is_down(&self, relay: u32) -> bool {
        self.down.contains_key(&relay)
    }

    /// Whether any is.
    pub fn is_any_down(&self) -> bool {
        !self.down.is_empty()
    }

    /// Whether a relay that spoke of something at `said_ms` has yet to report the time of its next word on it.
    pub fn owes(&self, relay: u32, said_ms: u64, due_ms: u64) -> bool {
        self.reported_ms.get(&relay).is_none_or(|at_ms| *at_ms < due_ms + GRACE_MS)
            && !self.has_restarted(relay, said_ms)
    }

    /// Whether the process has ended that a relay had at this time, and all its reports have been applied.
    pub fn has_restarted(&self, relay: u32, since_ms: u64) -> bool {
        self.started_ms.get(&relay).is_some_and(|at_ms| *at_ms > since_ms)
    }

    /// Whether a viewer may have moved at this time to a relay that cannot report. One that had long been
    /// down by then is offered to nobody.
    pub fn may_hide_move(&self, at_ms: u64) -> bool {
        self.down.values().any(|it| it.since_ms + MAX_RELAY_WAIT_MS >= at_ms)
    }
}
