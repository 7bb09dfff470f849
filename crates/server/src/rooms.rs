//! Keeps a call's record in step with its room.
//!
//! Relays keep viewers out of a call whose room has been ended, and ingests keep cameras out of one
//! whose record has a [`Closure`]. A guide or a command may end or open the room at a relay, and the
//! record then follows the room. So no crash or restart lets a camera back in.

use std::io;

use panorelay_proto::access::Authority;
use panorelay_proto::call::CallName;
use panorelay_proto::decisions::Decisions;
use panorelay_relay::room_key;

use crate::call::{Call, ClosedBy, Closure};
use crate::directory::Directory;
use crate::stored;

/// The rooms of these calls as the catalog has them. Their records are brought into line.
pub async fn read(directory: &Directory, names: &[CallName]) -> io::Result<Vec<Decisions>> {
    let keys = names.iter().map(|name| room_key(name.as_str())).collect();
    let mut rooms = Vec::new();
    for (name, entry) in names.iter().zip(stored::get_all(&directory.store, keys).await?) {
        let room: Decisions = stored::value(entry.as_ref())?.unwrap_or_default();
        if directory.cached(name).is_some_and(|call| closure(&call, &room) != call.closure) {
            let follow = |call: &mut Call| {
                match closure(call, &room) {
                    None => open(call, room.run().opened_ms(), directory.keys.calendar_ms()),
                    closure => call.closure = closure,
                }
                io::Result::Ok(())
            };
            directory.update(name, follow).await?;
        }
        rooms.push(room);
    }
    Ok(rooms)
}

/// The same for one call. Returns when its room was last opened.
pub async fn reconcile(directory: &Directory, name: &CallName) -> io::Result<u64> {
    Ok(read(directory, std::slice::from_ref(name)).await?[0].run().opened_ms())
}

/// Lifts a call's closure. The next camera begins another recording.
pub fn open(call: &mut Call, opened_ms: u64, now_ms: u64) {
    call.opened_ms = call.opened_ms.max(opened_ms);
    call.ends_ms.extend(call.closure.take().map(|_| now_ms));
}

/// The closure that a call should have. A room from before its last opening says nothing.
fn closure(call: &Call, room: &Decisions) -> Option<Closure> {
    let opened_ms = room.run().opened_ms();
    let is_ended = room.is_ended() && opened_ms >= call.opened_ms;
    let by = if room.is_ended_by_owner() { ClosedBy::Owner } else { ClosedBy::Guide };
    let standing = call.closure.filter(|it| it.opened_ms >= opened_ms);
    standing.or(is_ended.then_some(Closure { by, opened_ms }))
}
