//! Keeps a call's record in step with its [room](panorelay_control::room) in the catalog.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use panorelay_control::{Call, room};
use panorelay_node::keys::READ_EVERY;
use panorelay_proto::access::Authority;
use panorelay_proto::call::CallName;
use panorelay_proto::decisions::Decisions;
use panorelay_relay::{ACTIVE_ROOMS, room_key, seats_key};
use panorelay_store::Revision;

use crate::directory::Directory;
use crate::duty::Duty;
use crate::stored;

/// Brings the record of each room that changes into line, for ever. The stewards do that for the whole cluster.
pub async fn follow(directory: Arc<Directory>, duty: Duty) -> Infallible {
    let mut seen = (None, Revision::ABSENT);
    loop {
        if duty.is_steward() {
            // The store's client logs its outages.
            read_changed(&directory, &mut seen).await.ok();
        } else {
            directory.note_reading_of_rooms();
        }
        tokio::time::sleep(2 * READ_EVERY).await;
    }
}

/// Reads the rooms that have been written since the epoch and the revision that were `seen` last.
pub(crate) async fn read_changed(
    directory: &Directory,
    seen: &mut (Option<Vec<u8>>, Revision),
) -> io::Result<()> {
    let epoch =
        stored::get(&directory.store, panorelay_catalog::EPOCH_KEY).await?.map(|it| it.value);
    let after = if epoch == seen.0 { seen.1 } else { Revision::ABSENT };
    let marks = stored::list(&directory.store, ACTIVE_ROOMS, after).await?;
    let names = marks.iter().filter_map(|it| it.key.strip_prefix(ACTIVE_ROOMS)?.parse().ok());
    let names: Vec<_> = names.collect();
    read(directory, &names).await?;
    directory.note_reading_of_rooms();
    *seen = (epoch, marks.iter().map(|it| it.revision).max().unwrap_or(after));
    Ok(())
}

/// The rooms of these calls as the catalog has them. Their records are brought into line.
pub async fn read(directory: &Directory, names: &[CallName]) -> io::Result<Vec<Decisions>> {
    let keys = names.iter().map(|name| room_key(name.as_str())).collect();
    let mut rooms = Vec::new();
    for (name, entry) in names.iter().zip(stored::get_all(&directory.store, keys).await?) {
        let room =
            directory.complete_room(name, stored::value(entry.as_ref())?.unwrap_or_default());
        let follow = |call: &mut Call| {
            room::follow(call, &room, directory.keys.now());
            io::Result::Ok(())
        };
        let known = directory.any_cached(name).unwrap_or_else(Call::only_shared);
        let mut followed = Call::clone(&known);
        follow(&mut followed)?;
        if followed != *known {
            directory.update_or_add(name, follow).await?;
        }
        rooms.push(room);
    }
    Ok(rooms)
}

/// The same for one call.
pub async fn read_one(directory: &Directory, name: &CallName) -> io::Result<Decisions> {
    Ok(read(directory, std::slice::from_ref(name)).await?.remove(0))
}

/// The same, with the seats that its lock names.
pub async fn read_with_seats(directory: &Directory, name: &CallName) -> io::Result<Decisions> {
    // A record keeps the owner's lock as one that names nobody, which says nothing of a call that is under way.
    let [mut room, _] = read_one(directory, name).await?.split_seats();
    if room.is_locked() {
        let seats = stored::get(&directory.store, &seats_key(name.as_str())).await?;
        room.adopt(&stored::value(seats.as_ref())?.unwrap_or_default());
    }
    Ok(room)
}

/// Brings a call's record into line, and returns when its room was last opened.
pub async fn reconcile(directory: &Directory, name: &CallName) -> io::Result<u64> {
    Ok(read_one(directory, name).await?.run().opened_ms())
}
