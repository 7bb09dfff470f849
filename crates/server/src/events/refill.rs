//! Calls a new epoch of the catalog whole, once every relay has given back its copy of the events.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use panorelay_catalog::liveness::Liveness;
use panorelay_node::store::StoreClient;
use panorelay_store::Entry;
use tokio::time::Instant;

use super::copies::Copies;
use super::reports;
use crate::stored;

/// Each relay's key under this has the last epoch to which it has given back its copy.
const GIVEN: &str = "ledger/given/";
/// The relays that it still waits for are looked into this often.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Refill {
    /// Since when it has waited for relays without looking into that.
    waiting_since: Option<Instant>,
}

impl Refill {
    /// Says that this relay has given back its copy, and calls the catalog whole once every relay has.
    /// Returns whether they have.
    pub async fn end(
        &mut self,
        store: &StoreClient,
        relay: u32,
        liveness: &Liveness,
    ) -> io::Result<bool> {
        let own = format!("{GIVEN}{relay}");
        let has_given =
            |it: &Option<Entry>| stored::value(it.as_ref()).ok() == Some(liveness.epoch);
        if !has_given(&stored::get(store, &own).await?) {
            stored::write(store, stored::put(own, &liveness.epoch)).await?;
        }
        if !liveness.is_ready {
            return Ok(false);
        }
        let keys = liveness.running.iter().map(|relay| format!("{GIVEN}{relay}")).collect();
        let given = liveness.running.iter().zip(stored::get_all(store, keys).await?);
        let awaited = BTreeSet::from_iter(given.filter(|it| !has_given(&it.1)).map(|it| it.0.0));
        if !awaited.is_empty() && !self.can_do_without(store, awaited).await? {
            return Ok(false);
        }
        self.waiting_since = None;
        let (mut copies, revision, span) = Copies::read(store).await?;
        if !copies.is_whole(liveness) {
            copies.set_whole(liveness, &span.last);
            copies.write(store, revision).await?;
        }
        Ok(true)
    }

    /// Whether these relays are known to run release 0.4, which keeps no copy. It names any others.
    async fn can_do_without(
        &mut self,
        store: &StoreClient,
        awaited: BTreeSet<u32>,
    ) -> io::Result<bool> {
        if self.waiting_since.get_or_insert_with(Instant::now).elapsed() < PATIENCE {
            return Ok(false);
        }
        self.waiting_since = None;
        let relays = &awaited - &reports::senders_without_ids(store).await?;
        if !relays.is_empty() {
            tracing::warn!(
                ?relays,
                "events wait for these relays to give back their copies: upgrade or stop any that \
                 runs an earlier release"
            );
        }
        Ok(relays.is_empty())
    }
}
