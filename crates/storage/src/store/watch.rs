//! Tells a node what has changed in the store, so that it need not keep asking.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use panorelay_store::{Entry, Revision};
use tokio::time::Instant;

/// A stream that has not shown for this long that it is current may be missing changes.
const FRESH_FOR: Duration = Duration::from_millis(500);
/// With more changes waiting, their reader is better off with a listing.
const MAX_WAITING: usize = 4096;

/// The changes under some prefixes.
pub struct Watch {
    pub(super) queue: Arc<Queue>,
    pub(super) freshness: Arc<Mutex<Freshness>>,
}

impl Watch {
    pub(super) fn new(prefixes: Vec<String>, freshness: Arc<Mutex<Freshness>>) -> Self {
        Self { queue: Arc::new(Queue { prefixes, entries: Mutex::default() }), freshness }
    }

    /// All that was written since the last call, up to a moment ago. A deletion has an empty value.
    ///
    /// None if that is not known, as at first, in an outage, and always on one machine. The caller must then read
    /// the store. Only after such a read does it know that later changes are of its own cluster's store.
    pub fn changes(&self) -> Option<Vec<Entry>> {
        let is_fresh = lock(&self.freshness).is_fresh();
        lock(&self.queue.entries).replace(Vec::new()).filter(|_| is_fresh)
    }
}

/// What one [`Watch`] has yet to take.
pub(super) struct Queue {
    pub prefixes: Vec<String>,
    /// None if some are missing.
    entries: Mutex<Option<Vec<Entry>>>,
}

impl Queue {
    pub fn offer(&self, entry: &Entry) {
        if self.prefixes.iter().any(|prefix| entry.key.starts_with(prefix)) {
            let mut entries = lock(&self.entries);
            entries.take_if(|it| it.len() >= MAX_WAITING);
            entries.iter_mut().for_each(|it| it.push(entry.clone()));
        }
    }

    pub fn note_gap(&self) {
        *lock(&self.entries) = None;
    }
}

/// Whether a stream of changes keeps up with the store. A quiet one cannot be told from a dead one, so one node
/// keeps writing a *pulse*.
#[derive(Default)]
pub(super) struct Freshness {
    /// The revision of the last pulse, and when that came.
    pulse: Option<(Revision, Instant)>,
    /// A later revision that a transaction has seen, and when. A member that lags sends old pulses.
    owed: Option<(Revision, Instant)>,
}

impl Freshness {
    pub fn on_pulse(&mut self, revision: Revision) {
        self.pulse = Some((revision, Instant::now()));
        self.owed.take_if(|owed| owed.0 <= revision);
    }

    pub fn on_transaction(&mut self, revision: Revision) {
        if self.pulse.is_some_and(|pulse| pulse.0 < revision) {
            self.owed.get_or_insert((revision, Instant::now()));
        }
    }

    fn is_fresh(&self) -> bool {
        let is_recent = |(_, at): (Revision, Instant)| at.elapsed() < FRESH_FOR;
        self.pulse.is_some_and(is_recent) && self.owed.is_none_or(is_recent)
    }
}

pub(super) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn entry(key: &str) -> Entry {
        Entry { key: key.into(), value: Vec::new(), revision: Revision(1) }
    }

    #[tokio::test(start_paused = true)]
    async fn changes_are_known_only_while_pulses_come_and_are_not_old() {
        let watch = Watch::new(vec!["calls/".into()], Arc::default());
        let pulse = |revision| lock(&watch.freshness).on_pulse(Revision(revision));
        pulse(1);
        assert_eq!(watch.changes(), None);
        ["calls/hall", "takes/hall"].into_iter().for_each(|key| watch.queue.offer(&entry(key)));
        assert_eq!(watch.changes(), Some(vec![entry("calls/hall")]));

        tokio::time::sleep(FRESH_FOR).await;
        assert_eq!(watch.changes(), None);
        pulse(2);
        assert_eq!(watch.changes(), Some(Vec::new()));

        lock(&watch.freshness).on_transaction(Revision(9));
        tokio::time::sleep(FRESH_FOR).await;
        pulse(3);
        assert_eq!(watch.changes(), None);
        pulse(9);
        assert_eq!(watch.changes(), Some(Vec::new()));

        (0..=MAX_WAITING).for_each(|_| watch.queue.offer(&entry("calls/hall")));
        assert_eq!(watch.changes(), None);
    }
}
