//! Says in the catalog which cameras an ingest has, so that their visits do not expire.
//!
//! Each entry is a date that the ingest keeps renewing, so that of a dead ingest lapses. A front renews it at
//! every turn while it records a stream without a tiler, and a deletion that sees this is refused.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use panorelay_catalog::input::filming_key;
use panorelay_node::store::StoreClient;
use panorelay_proto::call::CallName;
use panorelay_proto::recording::PendingInput;
use panorelay_store::{Op, Revision};

use crate::stored;

const PREFIX: &str = "filming/";
/// An ingest tries twice a second to renew its entries, and gives a request up within three.
const RENEWAL_WAIT: Duration = Duration::from_secs(4);

/// Gives ingests time to renew the entries that have lapsed. Call it just after the catalog has taken a
/// write, since it may have been full or down until then.
pub async fn await_renewals(store: &StoreClient, now_ms: u64) -> io::Result<()> {
    let entries = stored::list(store, PREFIX, Revision::ABSENT).await?;
    let mut dates = entries.iter().filter_map(|it| stored::value::<u64>(Some(it)).ok().flatten());
    if dates.any(|date_ms| date_ms + PendingInput::CAMERA_LIFE_MS / 2 < now_ms) {
        tokio::time::sleep(RENEWAL_WAIT).await;
    }
    Ok(())
}

/// The date and the revision of each entry that one ingest has written.
#[derive(Default)]
pub struct FilmingReporter(BTreeMap<CallName, (u64, Revision)>);

impl FilmingReporter {
    /// Renews the entries of the calls that are `running`, and removes those that it wrote for others.
    /// `fronted` is as [the ingest says](panorelay_ingest::Ingest::fronted).
    pub async fn report(
        &mut self,
        store: &StoreClient,
        running: &[CallName],
        fronted: &[(CallName, bool)],
        now_ms: u64,
    ) -> io::Result<()> {
        let waiting = BTreeSet::from_iter(fronted.iter().filter(|it| it.1).map(|it| &it.0));
        for call in &waiting | &running.iter().collect() {
            let age_ms = self.0.get(call).map_or(u64::MAX, |(at_ms, _)| at_ms.abs_diff(now_ms));
            if waiting.contains(call) || age_ms > PendingInput::CAMERA_LIFE_MS / 4 {
                let put = stored::put(filming_key(call), &now_ms);
                let revision = stored::transact(store, vec![put]).await?.revision;
                self.0.insert(call.clone(), (now_ms, revision));
            }
        }
        for (call, (_, revision)) in self.0.clone() {
            // A front may have written over the entry of its new tiler.
            if !running.contains(&call) && !fronted.iter().any(|it| it.0 == call) {
                let key = filming_key(&call);
                stored::swap(store, (key.clone(), revision), vec![Op::Delete(key)]).await?;
                self.0.remove(&call);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use panorelay_store::MemoryStore;
    use parking_lot::Mutex;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_entry_that_a_full_catalog_let_lapse_is_renewed_before_anything_expires() {
        let contents = Arc::new(Mutex::new(MemoryStore::default()));
        let shared = contents.clone();
        let store = StoreClient::simulated(move |ops| shared.lock().transact(&ops));
        let (mut ingest, calls) = (FilmingReporter::default(), ["hall".parse().unwrap()]);
        ingest.report(&store, &calls, &[], 0).await.unwrap();
        let later_ms = 2 * PendingInput::CAMERA_LIFE_MS;
        contents.lock().is_full = true;
        assert!(ingest.report(&store, &calls, &[], later_ms).await.is_err());

        contents.lock().is_full = false;
        let next_try = async {
            tokio::time::sleep(Duration::from_secs(3)).await;
            ingest.report(&store, &calls, &[], later_ms).await.unwrap();
        };
        let read_by_expiry = async {
            await_renewals(&store, later_ms).await.unwrap();
            stored::get(&store, &filming_key(&calls[0])).await.unwrap()
        };
        let ((), entry) = tokio::join!(next_try, read_by_expiry);
        assert_eq!(stored::value(entry.as_ref()).unwrap(), Some(later_ms));
    }
}
