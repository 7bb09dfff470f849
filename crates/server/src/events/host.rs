//! What the events take from their machine. Tests put a simulated one in its place.

use std::io;

use panorelay_node::clock;

/// The cluster's date, in milliseconds since 1970.
pub fn date_ms() -> u64 {
    clock::wall_time().ms()
}

/// A clock that is never stepped, and that counts the time for which the machine was suspended.
pub fn steady_ms() -> i64 {
    (clock::now() + clock::suspended()).0 / 1000
}

/// Does something that waits for a disk.
pub async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await?
}
