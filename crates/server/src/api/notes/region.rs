//! Where a note is saved: in the region of its take, whichever relay has been asked.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use panorelay_catalog::admin::{record_keys, region_of};
use panorelay_proto::unit::TakeId;
use panorelay_reader::Notebook;

use super::asker::Asker;
use super::present::ask_homes;
use crate::cluster::Cluster;
use crate::recordings::Recordings;
use crate::stored;

/// What saves the notes on a take. If all of its region is down, they are saved in this node's.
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
    if members.is_empty() {
        return Ok(cluster.as_camera());
    }
    Ok(Cluster { members: Arc::new(move || members.clone()), ..cluster.clone() }.as_camera())
}
