//! Keeps requests from going by a catalog that was lost or restored, until it has all calls again.
//!
//! A change to an old record would outrank the newer one that another relay has yet to give back,
//! and so undo its revocations. The store's files may be put back between any two of its terms, so requests also
//! wait for the relays to check each new term.

use std::io;
use std::time::Duration;

use panorelay_catalog::admin::Overview;
use panorelay_catalog::{CatalogError, EPOCH_KEY, State};
use panorelay_node::keys::READ_EVERY;
use panorelay_proto::member::RelayId;
use panorelay_store::{Applied, Entry, Op};
use tokio::time::{Instant, sleep};

use super::{Directory, Role};
use crate::stored;

const REPORTS: &str = "call-log/reports/";
const WHOLE: &str = "call-log/whole";
const CHECKED: &str = "call-log/checked";
/// How long a request waits for a rebuild. That of a new cluster is over by then.
const LONGEST_WAIT: Duration = Duration::from_secs(3);

impl Directory {
    /// Makes it one of a cluster's several: that of this relay, or else of an ingest.
    pub fn in_cluster(self, relay: Option<RelayId>) -> Self {
        Self { role: relay.map_or(Role::Ingest, Role::Relay), ..self }
    }

    /// Notes that the catalog of this epoch has been given this node's calls.
    pub(super) async fn report(&self, epoch: Option<Vec<u8>>) -> io::Result<()> {
        let (Role::Relay(relay), Some(epoch)) = (self.role, epoch) else { return Ok(()) };
        stored::write(&self.store, Op::Put(format!("{REPORTS}{relay}"), epoch)).await
    }

    /// Reads a key at a moment when the catalog has every relay's calls.
    pub(super) async fn get_once_whole(&self, key: &str) -> io::Result<Option<Entry>> {
        let deadline = Instant::now() + LONGEST_WAIT;
        loop {
            let reads = [EPOCH_KEY, WHOLE, CHECKED, key].map(|key| Op::Get(key.into()));
            let Applied { term, outcomes, .. } =
                stored::transact(&self.store, reads.into()).await?;
            let mut entries = outcomes.into_iter().map(stored::entry);
            let [epoch, whole, checked, entry] = [(); 4].map(|()| entries.next().flatten());
            let is_checked = stored::value(checked.as_ref()).ok().flatten() == Some(term);
            if self.role == Role::Alone
                || (is_checked && is_of_epoch(whole.as_ref(), epoch.as_ref()))
            {
                return Ok(entry);
            }
            match self.mark_whole(epoch).await {
                Ok(()) => {}
                Err(error) if Instant::now() > deadline => return Err(error),
                Err(_) => sleep(READ_EVERY).await,
            }
        }
    }

    /// Notes that every relay has reported, unless the epoch is over. It fails if any has yet to.
    async fn mark_whole(&self, epoch: Option<Entry>) -> io::Result<()> {
        let applied = stored::transact(&self.store, Overview::ops()).await?;
        let (term, overview) = (applied.term, Overview::read(applied).map_err(io::Error::other)?);
        if overview.is_being_checked() {
            return Err(io::Error::other("the catalog has just restarted, and is being checked"));
        }
        let status = overview.status();
        let keys = status.up.iter().map(|relay| format!("{REPORTS}{relay}")).collect();
        let reports = status.up.iter().zip(stored::get_all(&self.store, keys).await?);
        let late = reports.filter(|(_, report)| !is_of_epoch(report.as_ref(), epoch.as_ref()));
        let mut awaited = status.awaited;
        awaited.extend(late.map(|(relay, _)| relay));
        let Some(epoch) = epoch.filter(|_| status.state == State::Ready && awaited.is_empty())
        else {
            let relays = awaited.into_iter().collect();
            return Err(io::Error::other(CatalogError::Rebuilding(relays)));
        };
        let puts = vec![Op::Put(WHOLE.into(), epoch.value), stored::put(CHECKED, &term)];
        stored::swap(&self.store, (epoch.key, epoch.revision), puts).await.map(drop)
    }
}

fn is_of_epoch(mark: Option<&Entry>, epoch: Option<&Entry>) -> bool {
    mark.zip(epoch).is_some_and(|(mark, epoch)| mark.value == epoch.value)
}
