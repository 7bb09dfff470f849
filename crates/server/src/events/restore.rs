//! Gives a catalog that was lost or put back the events and the ledger that one relay's disk has.

use std::cmp::Ordering;
use std::io;

use panorelay_catalog::cluster_id::keep_name;
use panorelay_node::store::StoreClient;

use super::archive::EventArchive;
use super::books::Books;
use super::copy_folder::CopyFolder;
use super::host::blocking;
use super::lease::Lease;
use super::log::DELIVERED;
use super::packing::unpack;
use super::reports;
use super::snapshot::{Packed, Snapshot};
use crate::stored;
use panorelay_control::events::event::Event;
use panorelay_control::events::ledger::Ledger;
use panorelay_control::events::upgrade;

/// Drops the last events of a folder if its ledger has yet to make them and they were never published.
///
/// Events reach a disk before the ledger that has made them. An earlier ledger would tell the same thing again,
/// under a new id.
pub fn drop_unmade(folder: &mut CopyFolder) -> io::Result<()> {
    let Some((ledger, _)) = fold(folder.ledger()?) else { return Ok(()) };
    folder.drop_after(&Event::id_of(ledger.last_id()).max(folder.position.published.clone()))
}

/// Does so while it holds the keeper's `lease`. Returns whether the disk has nothing that the catalog still lacks.
///
/// An event that was never published is given back only with the ledger that made it, so call [`drop_unmade`] first.
pub async fn give_back(
    (store, archive): (&StoreClient, &EventArchive),
    lease: &mut Lease,
    folder: &CopyFolder,
) -> io::Result<bool> {
    if let Some(name) = &folder.position.name {
        lease.write(store, vec![keep_name(name)]).await?;
    }
    let tick = reports::last_tick(store).await?;
    let supplied = supply_snapshot((store, archive), lease, folder, tick.as_deref()).await?;
    let own = reports::part(lease.revision());
    let mut books = Books::open((store, archive), lease, &own, false).await?;
    if let Some(tick) = tick {
        books.fold(store, lease, &tick).await?;
    }
    let disk = folder.clone();
    let read = blocking(move || Ok((disk.files()?, fold(disk.ledger()?))));
    let (names, copied) = lease.hold_during(store, read).await?;
    let has_ledger = copied.is_some();
    let is_later = supplied == Some(Ordering::Less);
    let newer =
        copied.filter(|(ledger, _)| is_later || ledger.progress() > books.ledger.progress());
    let position = &folder.position;
    let last = if newer.is_some() { &folder.last } else { &position.published };
    books
        .span
        .restore_bounds(store, lease, [&position.removed, &position.moved, &position.lost])
        .await?;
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

/// Puts this disk's snapshot in the catalog, in place of one in the archive that is the same or earlier. The archive
/// may be down, and it drops earlier ones. Returns how that one compares with the disk's, if it has been replaced.
///
/// An earlier one is in a catalog that was put back, whose last `tick` the disk's has long passed.
pub async fn supply_snapshot(
    (store, archive): (&StoreClient, &EventArchive),
    lease: &mut Lease,
    folder: &CopyFolder,
    tick: Option<&str>,
) -> io::Result<Option<Ordering>> {
    let mut snapshot = Snapshot::read(store).await?;
    if !snapshot.is_archived() {
        return Ok(None);
    }
    let disk = folder.clone();
    let read = blocking(move || {
        let bytes = disk.ledger()?.into_iter().next().unwrap_or_default();
        let progress = upgrade::read_second_or_later(&unpack(&bytes)).map(|it| it.progress());
        Ok(progress.map(|progress| Packed::new(bytes, progress)))
    });
    let Some(packed) = lease.hold_during(store, read).await? else { return Ok(None) };
    let order = snapshot.compare(&packed);
    let through = match order {
        Some(Ordering::Equal) => snapshot.through.clone(),
        Some(Ordering::Less) => tick.unwrap_or_default().max(&snapshot.through).into(),
        _ => return Ok(None),
    };
    snapshot.replace((store, archive), lease, &packed, through).await?;
    Ok(order)
}

/// The ledger that a snapshot and the reports after it make, and the events of those.
fn fold(values: Vec<Vec<u8>>) -> Option<(Ledger, Vec<Event>)> {
    let (snapshot, reports) = values.split_first()?;
    let mut ledger = upgrade::read_second_or_later(&unpack(snapshot))?;
    let events =
        reports.iter().flat_map(|it| ledger.apply_stored("on this disk", &unpack(it))).collect();
    Some((ledger, events))
}
