//! Finds out whether the catalog that a folder has left is still its cluster's.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use panorelay_catalog::admin::{Overview, list_heartbeats};
use panorelay_node::keys::Keys;
use panorelay_node::store::StoreClient;
use panorelay_node::tls::Trust;
use panorelay_proto::member::Member;
use panorelay_store::{Op, Outcome};

/// Every running relay has a heartbeat within this time.
const HEARTBEAT_WAIT: Duration = Duration::from_millis(2500);

/// The relays that a node knew of when it last ran, and the means to ask them.
pub struct Peers {
    pub relays: Vec<Member>,
    pub keys: Arc<Keys>,
    pub trust: Trust,
}

impl Peers {
    /// Whether any of them uses another catalog than `store`.
    pub fn has_rival(&self, store: &StoreClient) -> anyhow::Result<bool> {
        let webs = self.relays.iter().filter_map(|it| it.web.as_ref());
        self.trust.pin(webs.filter_map(|it| it.certificate_hash.as_ref()?.parse().ok()));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let rivals = panorelay_server::rivals(store, &self.relays, (&self.keys, &self.trust));
        Ok(!runtime.block_on(rivals)?.is_empty())
    }
}

/// Whether two clients reach one store. Equal contents do not show that, since one may be a copy.
pub fn is_alias(present: &StoreClient, former: &StoreClient) -> anyhow::Result<bool> {
    let key = format!("probes/{:016x}", fastrand::u64(..));
    present.transact_blocking(vec![Op::Put(key.clone(), Vec::new())])?;
    let read = former.transact_blocking(vec![Op::Get(key.clone())]);
    present.transact_blocking(vec![Op::Delete(key)]).ok();
    Ok(matches!(read?.outcomes[..], [Outcome::Got(Some(_))]))
}

/// Whether a catalog has one of these ids, and a relay that runs.
pub fn is_in_use(store: &StoreClient, ids: &BTreeSet<u64>) -> anyhow::Result<bool> {
    let read = store.transact_blocking(Overview::ops())?;
    let now = read.revision;
    if Overview::read(read)?.ids().is_disjoint(ids) {
        return Ok(false);
    }
    thread::sleep(HEARTBEAT_WAIT);
    let has_any = |it: &Outcome| matches!(it, Outcome::Listed(page) if !page.entries.is_empty());
    Ok(store.transact_blocking(list_heartbeats(now))?.outcomes.iter().any(has_any))
}
