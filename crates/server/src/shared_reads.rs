//! Lets many requests about one call share a read, and gives none of them an answer from before it came.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Weak};

use panorelay_proto::call::CallName;
use parking_lot::Mutex;
use tokio::time::Instant;

/// When a call's last read began, and what came of it.
type Latest<T> = tokio::sync::Mutex<Option<(Instant, Result<Arc<T>, String>)>>;

/// The calls for which requests are waiting.
pub struct SharedReads<T>(Mutex<BTreeMap<CallName, Weak<Latest<T>>>>);

impl<T> Default for SharedReads<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> SharedReads<T> {
    /// The outcome of a read that began after this was called. It is this `read`, or that of another who waited.
    pub async fn get(
        &self,
        call: &CallName,
        read: impl Future<Output = io::Result<T>>,
    ) -> io::Result<Arc<T>> {
        let (asked, latest) = (Instant::now(), self.latest_of(call));
        let mut latest = latest.lock().await;
        let outcome = match latest.as_ref().filter(|(began, _)| *began > asked) {
            Some((_, outcome)) => outcome.clone(),
            None => {
                let began = Instant::now();
                let outcome = read.await.map(Arc::new).map_err(|it| it.to_string());
                latest.insert((began, outcome)).1.clone()
            }
        };
        outcome.map_err(io::Error::other)
    }

    fn latest_of(&self, call: &CallName) -> Arc<Latest<T>> {
        let mut calls = self.0.lock();
        calls.retain(|_, it| it.strong_count() > 0);
        let latest = calls.get(call).and_then(Weak::upgrade).unwrap_or_default();
        calls.insert(call.clone(), Arc::downgrade(&latest));
        latest
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering};
    use std::time::Duration;

    use futures_util::future::join_all;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn those_who_come_during_a_read_share_the_next() {
        let (reads, count, call) =
            (SharedReads::default(), AtomicU32::new(0), "a".parse().unwrap());
        let read = async || {
            let number = count.fetch_add(1, Ordering::Relaxed);
            sleep(Duration::from_millis(100)).await;
            Ok(number)
        };
        let ask = async |after_ms| {
            sleep(Duration::from_millis(after_ms)).await;
            *reads.get(&call, read()).await.unwrap()
        };
        assert_eq!(join_all([0, 10, 20, 90, 110].map(ask)).await, [0, 1, 1, 1, 2]);
    }
}
