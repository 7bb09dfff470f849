//! Tells a step of a wall clock from time that has passed.

use serde::{Deserialize, Serialize};

/// How far a process's wall clock is ahead of its monotonic one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClockSetting {
    /// A random number that names the process.
    pub process: u64,
    /// By how many milliseconds.
    pub ahead_ms: i64,
}

/// How far a wall clock was stepped between two readings. Zero unless one process made both.
pub fn step_ms(from: Option<ClockSetting>, to: Option<ClockSetting>) -> i64 {
    let both = from.zip(to).filter(|(from, to)| from.process == to.process);
    both.map_or(0, |(from, to)| to.ahead_ms.saturating_sub(from.ahead_ms))
}
