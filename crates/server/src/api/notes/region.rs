//! Where a note is saved: in the region of its take, whichever relay has been asked.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use panorelay_catalog::admin::{record_keys, region_of};
use panorelay_proto::call::CallName;
use panorelay_proto::member::Member;
use panorelay_proto::unit::TakeId;
use panorelay_reader::Notebook;
use serde::de::IgnoredAny;

use super::asker::Asker;
use super::present::ask_homes;
use crate::cluster::Cluster;
use crate::recordings::Recordings;
use crate::stored;

/// What saves the notes on a take. If its region is down or out of reach, they are saved in this node's.
pub async fn saver(asker: &Asker, book: &Notebook, take: TakeId) -> io::Result<Recordings> {
    let cluster = &asker.site.cluster;
    let mut members = (cluster.members)();
    if members.iter().all(|it| it.region == members[0].region) {
        return Ok(cluster.as_camera());
    }
    // The notes of a take that is not recorded stay together.
    let recorded = book.takes.get(&take).map(|it| it.manifest.key());
    let noted = || book.notes.values().map(|it| it.key.clone()).find(|it| it.take == take);
    let region = match recorded.or_else(noted) {
        Some(key) => {
            let records = stored::get_all(&asker.site.directory.store, record_keys(&key)).await?;
            records.iter().flatten().find_map(region_of)
        }
        None => {
            let live = ask_homes(cluster, &asker.call, BTreeSet::new()).await.ok().flatten();
            let home = live.and_then(|it| it.homes.first().copied());
            members.iter().find(|it| Some(it.id) == home).map(|it| it.region.clone())
        }
    };
    // A camera stays in the region of the relays that it dials.
    members.retain(|it| region.as_ref() == Some(&it.region) && !it.draining);
    Ok(within_reach(cluster, members, &asker.call).await.as_camera())
}

/// The part of a cluster that these are, unless none of the first few answers.
async fn within_reach(cluster: &Cluster, members: Vec<Member>, call: &CallName) -> Cluster {
    let part = Cluster { members: Arc::new(move || members.clone()), ..cluster.clone() };
    let (entries, path) = (part.entries(), format!("/calls/{call}/messages/digest"));
    let asked = entries.iter().map(|it| cluster.get::<IgnoredAny>(it, &path));
    let answers = FuturesUnordered::from_iter(asked).any(|it| std::future::ready(it.is_ok()));
    if answers.await { part } else { cluster.clone() }
}

#[cfg(test)]
mod tests {
    use axum::Router;
    use panorelay_proto::member::RelayId;

    use super::*;
    use crate::cluster::tests::served_by;

    #[tokio::test]
    async fn a_region_that_does_not_answer_is_not_where_a_note_is_saved() {
        let own = served_by(Router::new()).await;
        for (router, chosen) in [(Router::new().fallback("0"), 2), (Router::new(), 1)] {
            let far = Member { id: RelayId(2), ..served_by(router).await.entries().remove(0) };
            let found = within_reach(&own, vec![far], &"hall".parse().unwrap()).await;
            assert_eq!(found.entries()[0].id, RelayId(chosen));
        }
    }
}
