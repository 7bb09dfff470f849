//! Keeps a call's record in step with its [room](panorelay_control::room) in the catalog.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use futures_util::{StreamExt, stream};
use panorelay_control::{Call, room};
use panorelay_node::keys::READ_EVERY;
use panorelay_proto::access::Authority;
use panorelay_proto::call::CallName;
use panorelay_proto::decisions::Decisions;
use panorelay_relay::{ACTIVE_ROOMS, room_key, seats_key};
use panorelay_store::{Entry, Revision};

use crate::directory::Directory;
use crate::duty::Duty;
use crate::stored::{self, AT_ONCE};

/// How far a steward has read the rooms.
#[derive(Default)]
pub(crate) struct Progress {
    /// The catalog's epoch, and the last revision in it.
    seen: Option<(Option<Vec<u8>>, Revision)>,
    /// The calls whose records could not be brought into line.
    behind: BTreeSet<CallName>,
}

/// What came of reading one call's room.
pub struct Reading {
    /// If the catalog's is damaged, it is what this node knows of it.
    pub room: Decisions,
    /// Whether it was whole, and the call's record is in line with it.
    pub outcome: io::Result<()>,
}

/// Brings the record of each room that changes into line, for ever. The stewards do that for the whole cluster.
pub async fn follow(directory: Arc<Directory>, duty: Duty) -> Infallible {
    let mut progress = Progress::default();
    loop {
        if duty.is_steward() {
            // The store's client logs its outages.
            read_changed(&directory, &mut progress).await.ok();
        } else {
            directory.note_reading_of_rooms();
        }
        tokio::time::sleep(2 * READ_EVERY).await;
    }
}

/// Reads the rooms that have been written since the last reading, and those whose records are behind.
pub(crate) async fn read_changed(directory: &Directory, progress: &mut Progress) -> io::Result<()> {
    let epoch =
        stored::get(&directory.store, panorelay_catalog::EPOCH_KEY).await?.map(|it| it.value);
    let after =
        progress.seen.as_ref().filter(|it| it.0 == epoch).map_or(Revision::ABSENT, |it| it.1);
    let marks = stored::list(&directory.store, ACTIVE_ROOMS, after).await?;
    let mut names = progress.behind.clone();
    names.extend(
        marks.iter().filter_map(|it| it.key.strip_prefix(ACTIVE_ROOMS)?.parse::<CallName>().ok()),
    );
    let names = Vec::from_iter(names);
    for (name, reading) in names.iter().zip(read(directory, &names).await?) {
        match reading.outcome {
            Ok(()) => _ = progress.behind.remove(name),
            Err(error) if progress.behind.insert(name.clone()) => {
                tracing::warn!(call = %name, %error, "a call's record does not follow its room yet");
            }
            Err(_) => {}
        }
    }
    directory.note_reading_of_rooms();
    progress.seen = Some((epoch, marks.iter().map(|it| it.revision).max().unwrap_or(after)));
    Ok(())
}

/// The rooms of these calls as the catalog has them. Their records are brought into line, each whatever becomes of
/// the others. It fails only if the catalog cannot be read.
pub async fn read(directory: &Directory, names: &[CallName]) -> io::Result<Vec<Reading>> {
    let keys = names.iter().map(|name| room_key(name.as_str())).collect();
    let entries = stored::get_all(&directory.store, keys).await?;
    let readings =
        Vec::from_iter(names.iter().zip(entries).map(|(name, it)| take_in(directory, name, it)));
    Ok(stream::iter(readings).buffered(AT_ONCE).collect().await)
}

async fn take_in(directory: &Directory, name: &CallName, entry: Option<Entry>) -> Reading {
    let room = match stored::value(entry.as_ref()) {
        Ok(room) => directory.complete_room(name, room.unwrap_or_default()),
        Err(error) => {
            return Reading {
                room: directory.complete_room(name, Decisions::default()),
                outcome: Err(error),
            };
        }
    };
    let follow = |call: &mut Call| room::follow(call, &room, directory.keys.now());
    let known = directory.any_cached(name).unwrap_or_else(Call::only_shared);
    let mut followed = Call::clone(&known);
    follow(&mut followed);
    let mut outcome = Ok(());
    if followed != *known {
        let change = |call: &mut Call| {
            follow(call);
            Ok(())
        };
        outcome = directory.update_or_add(name, change).await;
    }
    Reading { room, outcome }
}

/// The room of one call. It fails unless its record is in line with that.
pub async fn read_one(directory: &Directory, name: &CallName) -> io::Result<Decisions> {
    let Reading { room, outcome } = read(directory, std::slice::from_ref(name)).await?.remove(0);
    outcome.map(|()| room)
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
