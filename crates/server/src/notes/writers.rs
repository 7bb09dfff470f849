//! Counts the notes and changes that a node is saving, and has them take turns.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};

use panorelay_proto::call::CallName;
use panorelay_proto::note::NoteId;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// How many of one call are saved at once. The recorders take no more than four of them a second.
const OF_CALL: usize = 4;
/// How many of all calls are. That leaves readers some of a node's [turns](super::AT_ONCE).
const OF_ALL: usize = 12;

pub struct Writers {
    calls: Mutex<BTreeMap<CallName, Vec<Weak<Write>>>>,
    all: Arc<Semaphore>,
}

/// A note or a change that has its turn, or waits for it.
struct Write {
    /// All of one call share these.
    turns: Arc<Semaphore>,
    /// Its note and its version's number, once it has begun to save that.
    version: OnceLock<(NoteId, u64)>,
}

/// The turn of one note or change, until it is dropped.
pub struct Writing {
    write: Arc<Write>,
    _permits: [OwnedSemaphorePermit; 2],
}

impl Writing {
    /// Says which version it is about to save. A listing may show that from now on.
    pub fn begin(&self, id: NoteId, number: u64) {
        self.write.version.get_or_init(|| (id, number));
    }
}

impl Default for Writers {
    fn default() -> Self {
        Self { calls: Mutex::default(), all: Arc::new(Semaphore::new(OF_ALL)) }
    }
}

impl Writers {
    /// Waits for a turn. None at once, if the call has as many under way as a listing leaves `room` for. One whose
    /// version `is_listed` there has been counted already.
    pub async fn admit(
        &self,
        call: &CallName,
        room: usize,
        is_listed: impl Fn(NoteId, u64) -> bool,
    ) -> Option<Writing> {
        let write = {
            let mut calls = self.calls.lock();
            calls.retain(|_, writes| {
                writes.retain(|it| it.strong_count() > 0);
                !writes.is_empty()
            });
            let writes = calls.entry(call.clone()).or_default();
            let others = Vec::from_iter(writes.iter().filter_map(Weak::upgrade));
            let is_counted = |it: &Write| it.version.get().is_some_and(|it| is_listed(it.0, it.1));
            if others.iter().filter(|it| !is_counted(it)).count() >= room {
                return None;
            }
            let turns = others.first().map(|it| it.turns.clone());
            let turns = turns.unwrap_or_else(|| Arc::new(Semaphore::new(OF_CALL)));
            let write = Arc::new(Write { turns, version: OnceLock::new() });
            writes.push(Arc::downgrade(&write));
            write
        };
        let own = write.turns.clone().acquire_owned().await.ok()?;
        Some(Writing { write, _permits: [own, self.all.clone().acquire_owned().await.ok()?] })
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
            let _turn = writers.admit(&call.parse().unwrap(), 60, |_, _| false).await?;
            sleep(Duration::from_secs(1)).await;
            Some(began.elapsed().as_secs())
        };
        let mut done_s = join_all(["hall"; 400].into_iter().chain(["roof"]).map(write)).await;
        assert_eq!(done_s.pop(), Some(Some(1)));
        assert_eq!((done_s.iter().flatten().count(), done_s.iter().max()), (60, Some(&Some(15))));
        assert_eq!(write("hall").await, Some(16));
    }

    #[tokio::test(start_paused = true)]
    async fn a_note_that_is_listed_while_it_is_confirmed_counts_once() {
        let (writers, call) = (Writers::default(), "hall".parse().unwrap());
        let listed = Mutex::new(Vec::new());
        let write = async |nth: u8| {
            sleep(Duration::from_millis(300) * u32::from(nth)).await;
            let book = listed.lock().clone();
            let turn = writers.admit(&call, 60 - book.len(), |id, _| book.contains(&id)).await?;
            turn.begin(NoteId::new(&[nth]), 1);
            sleep(Duration::from_millis(400)).await;
            listed.lock().push(NoteId::new(&[nth]));
            sleep(Duration::from_millis(700)).await;
            Some(nth)
        };
        let saved = join_all((0..70).map(write)).await;
        assert!(saved.into_iter().flatten().eq(0..60));
    }
}
