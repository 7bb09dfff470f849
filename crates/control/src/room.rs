//! How a call's record follows its room, which has what the guides and the owner have decided.
//!
//! Relays keep viewers out of a call whose room has been ended, and ingests keep cameras out of one
//! whose record has a [`Closure`]. A guide or a command may end or open the room at a relay, and the
//! record then follows the room. So no crash or restart lets a camera back in.
//!
//! The record also keeps what lasts of the room: an end, an opening and the owner's lock. Every node has
//! the records on its disk, so those outlive the catalog.

use panorelay_proto::decisions::Decisions;
use panorelay_proto::wall_clock::WallTime;

use crate::call::{Call, ClosedBy, Closure};

/// Brings a call's record into line with its room.
pub fn follow(call: &mut Call, room: &Decisions, now: WallTime) {
    if !call.is_only_shared {
        match closure(call, room) {
            None if call.closure.is_some() => open(call, room.run().opened_ms(), now),
            closure => call.closure = closure,
        }
    }
    call.room.adopt(room);
    call.room = call.room.lasting();
}

/// Gives a call a closure, unless it has been opened again since `opened_ms`. Its room is then not ended either.
pub fn close(call: &mut Call, asker: ClosedBy, opened_ms: u64) {
    if call.opened_ms <= opened_ms {
        let by = call.closed_by().map_or(asker, |it| it.max(asker));
        call.closure =
            Some(Closure { by, opened_ms, ..call.closure.unwrap_or(Closure::new(by, 0)) });
    }
}

/// Lifts a call's closure. The next camera begins another recording, so a call with no room to note that stays closed.
pub fn open(call: &mut Call, opened_ms: u64, now: WallTime) {
    if call.closure.is_some() && !call.may_end_visit() {
        return;
    }
    call.opened_ms = call.opened_ms.max(opened_ms);
    call.ends_ms.extend(call.closure.take().map(|_| now));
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
        open(&mut call, 100, WallTime::from_ms(100));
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
