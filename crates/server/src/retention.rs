//! Deletes recordings and MP4s when their time is up.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use panorelay_node::clock;
use panorelay_node::store::StoreClient;
use panorelay_proto::unit::TakeId;
use panorelay_reader::Visit;
use panorelay_store::{Op, Revision};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use crate::recordings::Recording;
use crate::site::Site;
use crate::{filming, stored};

/// An empty key that the one node which expires recordings writes in each round.
const LEASE: &str = "retention";
/// The longest time between two rounds.
const INTERVAL: Duration = Duration::from_secs(600);

/// Runs for ever.
pub async fn run(site: Arc<Site>) -> Infallible {
    let (mut last_round, mut lease) = (Instant::now(), Revision::ABSENT);
    loop {
        sleep(Duration::from_secs(1)).await;
        let own = site.directory.shortest_keep_s().map(Duration::from_secs);
        let shortest = own.into_iter().chain(site.keep_recordings).min();
        if last_round.elapsed() < shortest.map_or(INTERVAL, |keep| INTERVAL.min(keep / 2)) {
            continue;
        }
        last_round = Instant::now();
        site.exports.remove_old();
        // The next round tries again, and a download fails meanwhile.
        block_in_place(|| site.exports.remove_deleted(None)).ok();
        if shortest.is_some()
            && let Err(error) = expire(&site, &mut lease).await
        {
            tracing::warn!(%error, "cannot expire recordings");
        }
        // A round lists every recording, so one call's short time must not have it run without pause.
        sleep(INTERVAL.min(10 * last_round.elapsed())).await;
    }
}

/// Whether a node is to run a round: no other has written the lease since it had this revision, or it has a
/// time to `keep` of its own, which no other knows.
pub(crate) async fn has_turn(
    store: &StoreClient,
    lease: &mut Revision,
    keep: Option<Duration>,
) -> io::Result<bool> {
    let renewal = Op::Put(LEASE.into(), Vec::new());
    let renewed = stored::swap(store, (LEASE.into(), *lease), vec![renewal]).await?;
    *lease = match renewed {
        Some(renewed) => renewed,
        None => stored::revision(stored::get(store, LEASE).await?.as_ref()),
    };
    Ok(renewed.is_some() || keep.is_some())
}

/// Runs a round, if it is this node's turn.
async fn expire(site: &Site, lease: &mut Revision) -> io::Result<()> {
    if !has_turn(&site.directory.store, lease, site.keep_recordings).await? {
        return Ok(());
    }
    filming::await_renewals(&site.directory.store, clock::wall_time().ms()).await?;
    site.directory.sync().await?;
    let keep = |visit: &Visit| {
        let call = site.directory.cached(&visit.call.without_notebook());
        match call.and_then(|it| Some((it.created_s, Duration::from_secs(it.keep_s?)))) {
            Some((made_s, own)) => visit.keep(made_s, own, site.keep_recordings),
            None => site.keep_recordings,
        }
    };
    let mut without_export = BTreeSet::new();
    let on_deleted = |visit: &Visit, TakeId(take)| {
        tracing::info!(call = %visit.call, id = visit.id, take, "recording expired");
        let is_last = visit.parts.last().is_some_and(|it| it.name.take.0 == take);
        if without_export.insert((visit.call.clone(), visit.id)) || is_last {
            Recording::of(visit.clone()).inspect(|recording| site.exports.remove(recording));
        }
    };
    block_in_place(|| site.recordings().expire(false, keep, on_deleted))
}
