//! Gives a catalog that was lost or put back the events and the ledger that one relay's disk has.

use std::io;

use panorelay_node::store::StoreClient;

use super::books::Books;
use super::copy_folder::CopyFolder;
use super::host::blocking;
use super::lease::Lease;
use super::log::DELIVERED;
use super::reports;
use crate::stored;
use panorelay_control::events::event::Event;
use panorelay_control::events::ledger::Ledger;
use panorelay_control::events::upgrade;

/// Does so while it holds the keeper's `lease`. Returns whether the disk has nothing that the catalog still lacks.
///
/// An event that was never published is given back only with the ledger that made it. Another ledger would
/// tell the same thing again, under a new id.
pub async fn give_back(
    store: &StoreClient,
    lease: &mut Lease,
    folder: &CopyFolder,
) -> io::Result<bool> {
    let tick = reports::last_tick(store).await?;
    let mut books = Books::open(store, lease, &reports::part(lease.revision())).await?;
    if let Some(tick) = tick {
        books.fold(store, lease, &tick).await?;
    }
    let disk = folder.clone();
    let (names, copied) = blocking(move || Ok((disk.files()?, fold(disk.ledger()?)))).await?;
    let has_ledger = copied.is_some();
    let newer = copied.filter(|(ledger, _)| ledger.progress() > books.ledger.progress());
    let position = &folder.position;
    let last = if newer.is_some() { &folder.last } else { &position.published };
    books.span.restore_bounds(store, lease, &position.removed, &position.lost).await?;
    let mut restored = 0;
    for name in names {
        let disk = folder.clone();
        let mut events = blocking(move || disk.events(&name)).await?;
        events.retain(|event| event.id <= *last);
        restored += books.span.insert(store, lease, &events).await?;
    }
    if let Some((ledger, events)) = newer {
        restored += books.span.insert(store, lease, &events).await?;
        books.ledger = ledger;
    }
    books.ledger.is_copied |= has_ledger;
    books.save(store, lease).await?;
    let delivered = stored::value(stored::get(store, DELIVERED).await?.as_ref()).ok().flatten();
    if position.delivered > delivered {
        lease.write(store, vec![stored::put(DELIVERED, &position.delivered)]).await?;
    }
    if restored > 0 {
        tracing::warn!(restored, "the catalog had lost events, and has them again from this disk");
    }
    books.span.has(store, &folder.last).await
}

/// The ledger that a snapshot and the reports after it make, and the events of those.
fn fold(values: Vec<Vec<u8>>) -> Option<(Ledger, Vec<Event>)> {
    let (snapshot, reports) = values.split_first()?;
    let mut ledger = upgrade::read_second_or_later(snapshot)?;
    let events = reports.iter().flat_map(|it| ledger.apply_stored("on this disk", it)).collect();
    Some((ledger, events))
}
