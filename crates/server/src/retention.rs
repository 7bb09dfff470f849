//! Deletes recordings and MP4s when their time is up.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use panorelay_proto::call::CallName;
use panorelay_proto::unit::TakeId;
use panorelay_store::{Op, Revision};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use crate::recordings::Recording;
use crate::site::Site;
use crate::stored;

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

/// Runs a round, unless another node has written the lease since it had this revision.
async fn expire(site: &Site, lease: &mut Revision) -> io::Result<()> {
    let (store, renewal) = (&site.directory.store, Op::Put(LEASE.into(), Vec::new()));
    let Some(renewed) = stored::swap(store, (LEASE.into(), *lease), vec![renewal]).await? else {
        *lease = stored::revision(stored::get(store, LEASE).await?.as_ref());
        return Ok(());
    };
    *lease = renewed;
    site.directory.sync().await?;
    let keep = |name: &CallName| {
        let own = site.directory.cached(name).and_then(|call| call.keep_s);
        own.map(Duration::from_secs).or(site.keep_recordings)
    };
    let on_deleted = |recording: &Recording, TakeId(take)| {
        tracing::info!(call = %recording.call, id = recording.id, take, "recording expired");
        site.exports.remove(recording);
    };
    block_in_place(|| site.recordings().expire(keep, on_deleted))
}
