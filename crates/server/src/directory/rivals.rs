//! Finds out whether other relays of the cluster use another catalog than this node.
//!
//! Such a cluster would confirm frames and replace keys in one catalog, and answer without them from the other.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use panorelay_catalog::admin::{Overview, Standing};
use panorelay_node::http::Client;
use panorelay_node::keys::Keys;
use panorelay_node::store::StoreClient;
use panorelay_node::tls::Trust;
use panorelay_proto::access::Right;
use panorelay_proto::member::{Member, RelayId};
use tokio::time::sleep;

use super::{Directory, Role};
use crate::cluster::http_address;
use crate::duty::Duty;
use crate::stored::{self, AT_ONCE};

/// Where a relay tells the [`Standing`] of its catalog.
pub(crate) const STANDING_PATH: &str = "/api/catalog-standing";
/// A new connection, its request and a read of a far catalog fit in this.
const TIMEOUT: Duration = Duration::from_secs(3);
const ASKED_AT_ONCE: usize = 3;
/// Every node asks so many times after its start, when its settings are the likeliest to be outdated.
const FIRST_ROUNDS: usize = 5;
const FIRST_PAUSE: Duration = Duration::from_millis(500);
const PAUSE: Duration = Duration::from_secs(5);

/// Reads how a store stands now.
pub(crate) async fn standing(store: &StoreClient) -> io::Result<Standing> {
    Standing::read(stored::transact(store, Standing::ops()).await?).map_err(io::Error::other)
}

/// How the catalogs of these relays stand. One that does not answer, or cannot read its own, is left out.
async fn ask(relays: Vec<Member>, keys: &Keys, trust: &Trust) -> Vec<(RelayId, Standing)> {
    let client = &Client::of_node(keys, Right::Monitor, trust.clone(), TIMEOUT);
    let ask = |relay: Member| async move {
        let answer = client.get(http_address(&relay), STANDING_PATH).await.ok()?;
        Some((relay.id, serde_json::from_str(&answer).ok()?))
    };
    let answers: Vec<_> = stream::iter(relays).map(ask).buffer_unordered(AT_ONCE).collect().await;
    answers.into_iter().flatten().collect()
}

/// Those of these relays that are of the cluster of `store`, and use another catalog at this moment.
pub async fn rivals(
    store: &StoreClient,
    relays: &[Member],
    (keys, trust): (&Keys, &Trust),
) -> io::Result<Vec<(RelayId, Standing)>> {
    let mut own = standing(store).await?;
    loop {
        let mut others = ask(relays.to_vec(), keys, trust).await;
        let before = std::mem::replace(&mut own, standing(store).await?);
        if own == before {
            others.retain(|(_, other)| own.is_rival(other));
            return Ok(others);
        }
    }
}

impl Directory {
    /// Runs for ever. If most relays have moved to another catalog, it shuts all nodes out of this one.
    /// Fewer are noted there, so that no read passes over what they save.
    pub async fn watch_rivals(self: Arc<Self>, trust: Trust, duty: Duty) -> Infallible {
        let mut rounds = 0;
        loop {
            let mut relays = self.relays();
            relays.retain(|it| self.role != Role::Relay(it.id));
            if !relays.is_empty() && (rounds < FIRST_ROUNDS || duty.is_steward()) {
                fastrand::shuffle(&mut relays);
                relays.truncate(ASKED_AT_ONCE);
                // The store's client logs its outages.
                rounds += usize::from(self.yield_to(&relays, &trust).await.is_ok());
            }
            sleep(if rounds < FIRST_ROUNDS { FIRST_PAUSE } else { PAUSE }).await;
        }
    }

    async fn yield_to(&self, some: &[Member], trust: &Trust) -> io::Result<()> {
        let Some((relay, rival)) = rivals(&self.store, some, (&self.keys, trust)).await?.pop()
        else {
            return Ok(());
        };
        tracing::error!(%relay, "that relay uses another catalog: give all nodes the same");
        let read = stored::transact(&self.store, Overview::ops()).await?;
        let overview = Overview::read(read).map_err(io::Error::other)?;
        let abandon = overview.abandon_for(&rival);
        if abandon.is_none() && overview.note_elsewhere(&[relay].into()).is_none() {
            return Ok(());
        }
        // A few relays may be on a store that was restored for a drill, or for a move that was called off.
        let all = self.relays();
        let moved = rivals(&self.store, &all, (&self.keys, trust)).await?;
        let are_most =
            2 * moved.iter().filter(|it| it.1.chosen_ms == rival.chosen_ms).count() > all.len();
        let note = || overview.note_elsewhere(&moved.iter().map(|it| it.0).collect());
        if let Some(ops) = abandon.filter(|_| are_most).or_else(note) {
            stored::transact(&self.store, ops).await?;
        }
        Ok(())
    }
}
