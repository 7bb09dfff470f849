//! Notices that etcd has been restored from a snapshot, and begins a rebuild of the catalog.
//!
//! Every revision takes an entry of etcd's Raft log. A restore keeps the revision and begins a new log, so
//! afterwards there are more revisions than the log can account for.

use panorelay_catalog::admin::Overview;
use panorelay_store::{Op, Outcome};

use super::etcd_txn;
use panorelay_membership::etcd::{Client, EtcdError};

/// A key beside the catalog's, whose revision is at least that at which the present log began.
const LOG_START: &str = "restored";

/// Returns once the catalog under `prefix` is fit to use. Its read also shows that the member has a leader.
pub(super) async fn check(client: &Client, prefix: &str) -> Result<(), EtcdError> {
    loop {
        let read = etcd_txn::run(client, prefix, &[Op::Get(LOG_START.into())]).await?;
        let log_start = match &read.outcomes[..] {
            [Outcome::Got(Some(entry))] => entry.revision,
            _ => Default::default(),
        };
        // A new etcd has revision 1 before its first entry.
        if read.revision.0 <= log_start.0 + client.clone().raft_index().await? + 1 {
            return Ok(());
        }
        tracing::warn!("etcd has been restored from a snapshot, so the catalog is rebuilt");
        let overview = Overview::read(etcd_txn::run(client, prefix, &Overview::ops()).await?);
        let mut rebuild =
            overview.map_err(|error| EtcdError(error.to_string()))?.rebuild(fastrand::u64(..));
        if let [Op::If { unchanged, then, .. }] = &mut rebuild[..] {
            unchanged.push((LOG_START.into(), log_start));
            then.push(Op::Put(LOG_START.into(), Vec::new()));
        }
        etcd_txn::run(client, prefix, &rebuild).await?;
    }
}
