//! Each call's latest object of events in the archive, which the catalog has under `archived-events/CALL`.
//!
//! Each object names the one before it, so from here a reader can tell that any of them is gone.

use std::io;

use panorelay_node::store::StoreClient;
use panorelay_proto::call::CallName;
use panorelay_store::Op;

use super::archive::Links;
use crate::stored;

fn key(call: &CallName) -> String {
    format!("archived-events/{call}")
}

/// The latest of those of these calls that have any.
pub async fn read(store: &StoreClient, calls: Vec<CallName>) -> io::Result<Links> {
    let entries = stored::get_all(store, calls.iter().map(key).collect()).await?;
    let link = |(call, entry): (_, Option<_>)| {
        stored::value(entry.as_ref()).transpose().map(|link| Ok((call, link?)))
    };
    calls.into_iter().zip(entries).filter_map(link).collect()
}

/// The writes that note one batch's objects, where the catalog knows of no later ones.
pub async fn note(store: &StoreClient, batch: Links) -> io::Result<Vec<Op>> {
    let known = read(store, batch.keys().cloned().collect()).await?;
    let later =
        batch.iter().filter(|(call, new)| known.get(*call).is_none_or(|it| it.last < new.last));
    Ok(later.map(|(call, link)| stored::put(key(call), link)).collect())
}

/// Those that forget the calls which have nothing after a batch that expires.
pub async fn forget(store: &StoreClient, batch: Links) -> io::Result<Vec<Op>> {
    let known = read(store, batch.keys().cloned().collect()).await?;
    let over = known.iter().filter(|(call, link)| link.last <= batch[*call].last);
    Ok(over.map(|(call, _)| Op::Delete(key(call))).collect())
}
