//! Tells a step of a wall clock from time that has passed.

use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

use super::host;

static PROCESS: LazyLock<u64> = LazyLock::new(|| fastrand::u64(..));

/// How far a process's wall clock is ahead of its monotonic one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClockSetting {
    pub process: u64,
    pub ahead_ms: i64,
}

impl ClockSetting {
    pub fn now() -> Self {
        Self { process: *PROCESS, ahead_ms: host::date_ms() as i64 - host::steady_ms() }
    }
}

/// How far a wall clock was stepped between two readings. Zero unless one process made both.
pub fn step_ms(from: Option<ClockSetting>, to: Option<ClockSetting>) -> i64 {
    let both = from.zip(to).filter(|(from, to)| from.process == to.process);
    both.map_or(0, |(from, to)| to.ahead_ms.saturating_sub(from.ahead_ms))
}
