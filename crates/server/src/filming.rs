//! Says in the catalog which cameras an ingest has, so that their visits do not expire.
//!
//! Each entry is a date that the ingest keeps renewing, so that of a dead ingest lapses.

use std::collections::BTreeMap;
use std::io;

use panorelay_catalog::input::filming_key;
use panorelay_node::store::StoreClient;
use panorelay_proto::call::CallName;
use panorelay_proto::recording::PendingInput;
use panorelay_store::{Op, Revision};

use crate::stored;

/// The date and the revision of each entry that one ingest has written.
#[derive(Default)]
pub struct FilmingReporter(BTreeMap<CallName, (u64, Revision)>);

impl FilmingReporter {
    /// Renews the entries of the calls that are `running`, and removes those that it wrote for others.
    pub async fn report(
        &mut self,
        store: &StoreClient,
        running: &[CallName],
        now_ms: u64,
    ) -> io::Result<()> {
        for call in running {
            let age_ms = self.0.get(call).map_or(u64::MAX, |(at_ms, _)| at_ms.abs_diff(now_ms));
            if age_ms > PendingInput::CAMERA_LIFE_MS / 4 {
                let put = stored::put(filming_key(call), &now_ms);
                let revision = stored::transact(store, vec![put]).await?.revision;
                self.0.insert(call.clone(), (now_ms, revision));
            }
        }
        for (call, (_, revision)) in self.0.clone() {
            if !running.contains(&call) {
                let key = filming_key(&call);
                stored::swap(store, (key.clone(), revision), vec![Op::Delete(key)]).await?;
                self.0.remove(&call);
            }
        }
        Ok(())
    }
}
