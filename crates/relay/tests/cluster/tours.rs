//! Locks in calls of the largest size, and while viewers pour in.

use panorelay_proto::decisions::{Decisions, Entry};
use panorelay_proto::machine::Net;
use panorelay_proto::member::RelayId;
use panorelay_proto::room::ParticipantId;
use panorelay_proto::wire::{MAX_MESSAGE_BYTES, Message, Reason, SeatChange, SeatUse};

use crate::calls::{ingest, running};
use crate::cuts::is_pending;
use crate::decisions::{restart, stop_camera};
use crate::locks::{GUS, lock, not_homes, show, stay};
use crate::returns::guide_at;
use crate::spares::find;
use crate::tickets::{LINK, Puppet, door, hello, knock, shards};
use crate::world::World;

/// Links a further relay, which the test speaks for.
fn link(world: &mut World, to: u32) -> Puppet {
    Puppet::dial(world, door(world, to), Message::link(hello("peer"), RelayId(9)))
}

#[test]
fn a_lock_names_all_who_were_admitted_while_five_thousand_joined_each_second() {
    let mut world = running(4, 10_000.0, 0);
    let relay = not_homes(&world)[0];
    let guide = guide_at(&mut world, relay.0, GUS);
    stay(&mut world, &[guide], 2000);
    let mut crowd = Vec::new();
    for (count, shard) in (0..2500).zip(shards(&world).into_iter().cycle()) {
        crowd.push(Puppet::join(&mut world, shard, LINK, None));
        if count == 2000 {
            lock(&mut world, guide);
        }
        world.run(i64::from(count % 5 == 0));
    }
    stay(&mut world, &[guide], 1000);
    let (inside, outside): (Vec<_>, Vec<_>) =
        crowd.into_iter().partition(|it| it.is_assigned(&world));
    assert!((1900..2200).contains(&inside.len()), "{} were admitted", inside.len());
    assert!(outside.iter().all(|it| it.refusal(&world) == Some(Reason::Locked)));
    let tickets: Vec<_> = inside.iter().map(|it| it.ticket(&world)).collect();
    let back: Vec<_> = (0..).zip(tickets).map(|(nth, it)| show(&mut world, nth % 4, it)).collect();
    world.run(1000);
    assert!(back.iter().all(|it| it.refusal(&world).is_none() && it.ticket(&world).is_some()));
}

#[test]
fn a_lock_of_a_hundred_thousand_seats_is_searched_stored_and_passed_on_whole() {
    let mut world = running(3, 1000.0, 0);
    let home = ingest(&world).0;
    let guide = guide_at(&mut world, (home + 1) % 3, GUS);
    let edge = [0, 1, 2].map(|relay| link(&mut world, relay));
    // As many again have come and gone, which is the worst case for a set of ranges.
    let seat = |nth: u64| ParticipantId((1 << 40) + 2 * nth);
    let change = |nth| SeatChange {
        seat: seat(nth),
        usage: SeatUse::Fed,
        name: format!("Guest {nth}."),
        ..SeatChange::default()
    };
    for first in (0..100_000).step_by(500) {
        let seats = Message::Seats { changes: (first..first + 500).map(change).collect() };
        edge.iter().for_each(|link| world.wires.send(link.conn, seats.clone()));
    }
    stay(&mut world, &[guide], 200);
    lock(&mut world, guide);
    stay(&mut world, &[guide], 1000);
    assert!(!is_pending(&world, guide));
    for query in ["guest 77777.", &seat(77_777).0.to_string()[6..]] {
        let page = find(&mut world, guide, query, None);
        assert_eq!((page.total, page.seats[0].id), (1, seat(77_777)));
    }
    assert_eq!(find(&mut world, guide, "", None).total, 100_001);
    stop_camera(&mut world);
    restart(&mut world, &[0, 1, 2]);
    knock(&mut world, 0, LINK);
    let edge = link(&mut world, 0);
    world.run(100);
    let mut heard = Decisions::default();
    for message in edge.messages(&world) {
        let mut bytes = Vec::new();
        message.encode(&mut bytes);
        assert!(bytes.len() < MAX_MESSAGE_BYTES / 2);
        if let Ok(Some((Message::Briefing { decisions, .. }, _))) = Message::decode(&bytes) {
            heard.adopt(&decisions);
        }
    }
    let entries = |nth| [0, 1].map(|odd| heard.entry(ParticipantId(seat(nth).0 + odd), false));
    assert!((0..100_000).all(|nth| entries(nth) == [Entry::Named, Entry::Locked]));
}
