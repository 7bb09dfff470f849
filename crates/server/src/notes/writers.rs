//! Counts the notes and changes that a node is saving, which no listing shows yet, and has them take turns.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use panorelay_proto::call::CallName;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// How many of one call are saved at once. The recorders take no more than four of them a second.
const OF_CALL: usize = 4;
/// How many of all calls are. That leaves readers some of a node's [turns](super::AT_ONCE).
const OF_ALL: usize = 12;

pub struct Writers {
    /// Each [`Writing`] holds its call's semaphore once, and so does each that waits to become one.
    calls: Mutex<BTreeMap<CallName, Weak<Semaphore>>>,
    all: Arc<Semaphore>,
}

/// The turn of one note or change, until it is dropped.
pub struct Writing {
    _permits: [OwnedSemaphorePermit; 2],
}

impl Default for Writers {
    fn default() -> Self {
        Self { calls: Mutex::default(), all: Arc::new(Semaphore::new(OF_ALL)) }
    }
}

impl Writers {
    /// Waits for a turn. None at once, if the call has as many under way as it has `room` for.
    pub async fn admit(&self, call: &CallName, room: usize) -> Option<Writing> {
        let of_call = {
            let mut calls = self.calls.lock();
            calls.retain(|_, it| it.strong_count() > 0);
            if calls.get(call).map_or(0, Weak::strong_count) >= room {
                return None;
            }
            let known = calls.get(call).and_then(Weak::upgrade);
            let of_call = known.unwrap_or_else(|| Arc::new(Semaphore::new(OF_CALL)));
            calls.insert(call.clone(), Arc::downgrade(&of_call));
            of_call
        };
        let own = of_call.acquire_owned().await.ok()?;
        Some(Writing { _permits: [own, self.all.clone().acquire_owned().await.ok()?] })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures_util::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_burst_in_one_call_gets_only_its_room_and_holds_up_no_other_call() {
        let (writers, began) = (Writers::default(), Instant::now());
        let write = async |call: &str| {
            let _turn = writers.admit(&call.parse().unwrap(), 60).await?;
            sleep(Duration::from_secs(1)).await;
            Some(began.elapsed().as_secs())
        };
        let mut done_s = join_all(["hall"; 400].into_iter().chain(["roof"]).map(write)).await;
        assert_eq!(done_s.pop(), Some(Some(1)));
        assert_eq!((done_s.iter().flatten().count(), done_s.iter().max()), (60, Some(&Some(15))));
        assert_eq!(write("hall").await, Some(16));
    }
}
