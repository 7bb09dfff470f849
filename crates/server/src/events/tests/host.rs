//! A machine whose clocks are tokio's, which a test can pause, and whose disk takes no time.

use std::io;
use std::sync::LazyLock;

use tokio::time::Instant;

static START: LazyLock<(std::time::Instant, u64)> =
    LazyLock::new(|| (std::time::Instant::now(), panorelay_node::clock::wall_time().ms()));

pub fn date_ms() -> u64 {
    START.1 + steady_ms() as u64
}

pub fn steady_ms() -> i64 {
    Instant::now().into_std().saturating_duration_since(START.0).as_millis() as i64
}

pub async fn blocking<T>(work: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    work()
}
