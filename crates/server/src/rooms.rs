//! Keeps a call's record in step with its room.
//!
//! Relays keep viewers out of a call whose room has been ended, and ingests keep cameras out of one
//! whose record has a [`Closure`]. A guide or a command may end or open the room at a relay, and the
//! record then follows the room. So no crash or restart lets a camera back in.
//!
//! The record also keeps what lasts of the room: an end, an opening and the owner's lock. Every node has
//! the records on its disk, so those outlive the catalog.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use panorelay_node::keys::READ_EVERY;
use panorelay_proto::access::Authority;
use panorelay_proto::call::CallName;
use panorelay_proto::decisions::Decisions;
use panorelay_relay::{ACTIVE_ROOMS, room_key};
use panorelay_store::Revision;

use crate::call::{Call, ClosedBy, Closure};
use crate::directory::Directory;
use crate::stored;

/// Brings the record of each room that changes into line, for ever.
pub async fn follow(directory: Arc<Directory>) -> Infallible {
    let mut seen = (None, Revision::ABSENT);
    loop {
        // The store's client logs its outages.
        read_changed(&directory, &mut seen).await.ok();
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
        if directory.cached(name).is_some_and(|call| closure(&call, &room) != call.closure) {
            let follow = |call: &mut Call| {
                match closure(call, &room) {
                    None => open(call, room.run().opened_ms(), directory.keys.now().ms()),
                    closure => call.closure = closure,
                }
                io::Result::Ok(())
            };
            directory.update(name, follow).await?;
        }
        let kept = directory.any_cached(name).unwrap_or_default();
        if lasting(&kept, &room) != kept.room {
            let keep = |call: &mut Call| {
                call.room = lasting(call, &room);
                io::Result::Ok(())
            };
            directory.update_or_add(name, keep).await?;
        }
        rooms.push(room);
    }
    Ok(rooms)
}

/// The same for one call.
pub async fn read_one(directory: &Directory, name: &CallName) -> io::Result<Decisions> {
    Ok(read(directory, std::slice::from_ref(name)).await?.remove(0))
}

/// Brings a call's record into line, and returns when its room was last opened.
pub async fn reconcile(directory: &Directory, name: &CallName) -> io::Result<u64> {
    Ok(read_one(directory, name).await?.run().opened_ms())
}

/// Gives a call a closure, unless it has been opened again since `opened_ms`. Its room is then not ended either.
pub fn close(call: &mut Call, asker: ClosedBy, opened_ms: u64) {
    if call.opened_ms <= opened_ms {
        let by = call.closed_by().map_or(asker, |it| it.max(asker));
        call.closure =
            Some(Closure { by, opened_ms, ..call.closure.unwrap_or(Closure::new(by, 0)) });
    }
}

/// Lifts a call's closure. The next camera begins another recording.
pub fn open(call: &mut Call, opened_ms: u64, now_ms: u64) {
    call.opened_ms = call.opened_ms.max(opened_ms);
    call.ends_ms.extend(call.closure.take().map(|_| now_ms));
}

/// What a call's record should keep of its room.
fn lasting(call: &Call, room: &Decisions) -> Decisions {
    let mut both = call.room.clone();
    both.adopt(room);
    both.lasting()
}

/// The closure that a call should have. An end from before its last opening says nothing.
fn closure(call: &Call, room: &Decisions) -> Option<Closure> {
    let opened_ms = room.run().opened_ms();
    let is_ended = room.ended_ms() >= Some(call.opened_ms);
    let mut standing = call.closure.filter(|it| it.opened_ms >= opened_ms);
    standing
        .iter_mut()
        .for_each(|it| it.unsigned_until_ms = it.unsigned_until_ms.or(room.ended_ms()));
    let is_signed = room.ended_ms() > standing.and_then(|it| it.unsigned_until_ms);
    let by = if room.is_ended_by_owner() && is_signed { ClosedBy::Owner } else { ClosedBy::Guide };
    let ended = is_ended.then_some(Closure::new(by, opened_ms.max(call.opened_ms)));
    ended.into_iter().chain(standing).max_by_key(|it| it.by)
}

#[cfg(test)]
mod tests {
    use panorelay_proto::decisions::{Author, Decision};
    use panorelay_proto::room::ParticipantId;

    use super::*;

    #[test]
    fn a_call_that_a_guide_closed_under_the_last_release_is_not_the_owners_until_the_owner_ends_it()
    {
        let ended_at = |at_ms| {
            Decisions::of([(
                Author { at_ms, guide: ParticipantId::OWNER, turn: None },
                Decision::End,
            )])
        };
        let mut call: Call =
            serde_json::from_str(r#"{"closure": {"by": "guide", "opened_ms": 0}}"#).unwrap();
        for (at_ms, by) in [(5, ClosedBy::Guide), (5, ClosedBy::Guide), (6, ClosedBy::Owner)] {
            call.closure = closure(&call, &ended_at(at_ms));
            assert_eq!(call.closed_by(), Some(by));
        }
    }

    #[test]
    fn a_close_that_an_opening_has_overtaken_leaves_the_record_as_open_as_the_room() {
        let mut call = Call::default();
        open(&mut call, 100, 100);
        for (read_ms, by) in [(0, None), (100, Some(ClosedBy::Owner))] {
            close(&mut call, ClosedBy::Owner, read_ms);
            assert_eq!(call.closed_by(), by);
        }
    }

    #[test]
    fn an_end_counts_if_it_is_later_than_an_opening_that_the_room_has_forgotten() {
        let call = Call { opened_ms: 5000, ..Call::default() };
        let closed_by = |at_ms| {
            let by = Author { at_ms, guide: ParticipantId(7), turn: None };
            closure(&call, &Decisions::of([(by, Decision::End)])).map(|it| it.by)
        };
        assert_eq!([4000, 6000].map(closed_by), [None, Some(ClosedBy::Guide)]);
    }
}
