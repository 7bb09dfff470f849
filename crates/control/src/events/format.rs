//! Where a row comes from, and by which rules it is folded.

use serde::{Deserialize, Serialize};

/// Who says something, and when that was measured: by the ledger's time, and by the relay's wall clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Source {
    pub relay: u32,
    pub at_ms: u64,
    pub date_ms: u64,
    /// Whether the ledger has gone on without it.
    pub is_late: bool,
    pub format: Format,
}

impl Source {
    /// What stands for the relay in the keeper's own reports.
    pub const KEEPER: u32 = u32::MAX;
}

/// The format of the keeper's report at which something takes effect. A stored one may have had its events told
/// already, so it must make the same events as it did then.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Format {
    /// That of fd232922, which does not say which relays are down.
    Second,
    /// It gives up on a relay that has been down for two minutes.
    Third,
    /// It makes no minutes.
    Fourth,
    /// That of release 0.5. Its minutes count each tab's time, and its additions have no dates.
    Fifth,
    Sixth,
}

impl Format {
    /// Whether a call and its stays wait without limit for a relay that is down.
    pub fn awaits_down(self) -> bool {
        matches!(self, Self::Fourth | Self::Fifth)
    }
}
