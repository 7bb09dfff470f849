//! Locks and limits stay exact while a home takes many steps, or many seconds, over a call's seats.

use std::collections::BTreeMap;

use panorelay_proto::decisions::{Decisions, Entry};
use panorelay_proto::machine::Net;
use panorelay_proto::member::RelayId;
use panorelay_proto::room::{ParticipantId, Presence};
use panorelay_proto::wire::{MAX_MESSAGE_BYTES, Message, Reason, SeatChange, SeatUse};

use crate::calls::{ingest, ranked, running};
use crate::cuts::is_pending;
use crate::locks::{GUS, lock, stay};
use crate::returns::guide_at;
use crate::spares::find;
use crate::tickets::{LINK, Puppet, door, hello};
use crate::trees::Tour;
use crate::world::World;

/// A relay that the test speaks for, and its links to some others.
struct Edge(Vec<Puppet>);

impl Edge {
    fn new(world: &mut World, relays: &[u32]) -> Self {
        let link = || Message::link(hello("peer"), RelayId(9));
        let edge =
            Self(relays.iter().map(|&to| Puppet::dial(world, door(world, to), link())).collect());
        // No heartbeats are then expected of it.
        edge.send(world, &Message::Quiet { path: vec![RelayId(8)] });
        edge
    }

    fn send(&self, world: &mut World, message: &Message) {
        self.0.iter().for_each(|link| world.wires.send(link.conn, message.clone()));
    }

    fn feed(&self, world: &mut World, seats: &[ParticipantId]) {
        let change = |&seat| SeatChange {
            seat,
            usage: SeatUse::Fed,
            has_lease: true,
            ..SeatChange::default()
        };
        for seats in seats.chunks(500) {
            self.send(world, &Message::Seats { changes: seats.iter().map(change).collect() });
        }
    }
}

/// Seats that are as far apart as those of viewers whom their tokens name.
fn scattered(count: u64) -> Vec<ParticipantId> {
    (1..=count).map(|nth| ParticipantId(nth * 0x1234_5679)).collect()
}

fn newcomer(world: &mut World, wait_ms: i64) -> Puppet {
    let newcomer = Puppet::join(world, door(world, 0), LINK, None);
    world.run(wait_ms);
    newcomer
}

#[test]
fn a_hundred_thousand_named_viewers_whom_only_the_second_home_sees_count_to_the_last() {
    let mut world = running(2, 1000.0, 0);
    *world.keys.max_viewers.lock().unwrap() = Some(100_001);
    let second = 1 - ingest(&world).0;
    Edge::new(&mut world, &[second]).feed(&mut world, &scattered(100_000));
    world.run(3000);
    let refusals = [(); 2].map(|()| newcomer(&mut world, 1000).refusal(&world));
    assert_eq!(refusals, [None, Some(Reason::Full)]);
    assert!(world.wires.longest_places < MAX_MESSAGE_BYTES / 16);
}

#[test]
fn nobody_is_admitted_to_a_call_with_a_limit_while_a_relay_has_more_seats_to_report() {
    let mut world = running(2, 1000.0, 0);
    *world.keys.max_viewers.lock().unwrap() = Some(10);
    let (edge, seats) = (Edge::new(&mut world, &[0, 1]), scattered(10));
    edge.feed(&mut world, &seats[..5]);
    edge.send(&mut world, &Message::MoreSeats { has_more: true });
    let newcomer = newcomer(&mut world, 5000);
    assert!(!newcomer.is_assigned(&world));
    edge.feed(&mut world, &seats[5..]);
    edge.send(&mut world, &Message::MoreSeats { has_more: false });
    world.run(1000);
    assert_eq!(newcomer.refusal(&world), Some(Reason::Full));
}

#[test]
fn new_homes_admit_nobody_to_a_full_call_in_the_seconds_that_an_edge_takes_to_report_it() {
    let mut tour = Tour { world: running(8, 1000.0, 0), viewers: BTreeMap::new() };
    *tour.world.keys.max_viewers.lock().unwrap() = Some(12_000);
    let ranked = ranked(&tour.world.members);
    for _ in 0..12_000 {
        tour.add_viewer(ranked[7], LINK, Presence::default());
    }
    tour.world.run(500);
    ranked[..2].iter().for_each(|&home| tour.world.kill(home));
    let (world, mut newcomers) = (&mut tour.world, Vec::new());
    for _ in 0..50 {
        newcomers.push(Puppet::join(world, door(world, ranked[2].0), LINK, None));
        world.run(100);
    }
    world.run(1000);
    assert!(newcomers.iter().all(|it| it.refusal(world) == Some(Reason::Full)));
}

#[test]
fn a_lock_waits_until_one_home_has_been_told_of_all_seats() {
    for entry in 0..3 {
        let mut world = running(3, 1000.0, 0);
        let guide = guide_at(&mut world, entry, GUS);
        let (edge, seats) = (Edge::new(&mut world, &[0, 1, 2]), scattered(10));
        edge.feed(&mut world, &seats[..5]);
        edge.send(&mut world, &Message::MoreSeats { has_more: true });
        lock(&mut world, guide);
        stay(&mut world, &[guide], 8000);
        assert!(is_pending(&world, guide));
        edge.feed(&mut world, &seats[5..]);
        edge.send(&mut world, &Message::MoreSeats { has_more: false });
        stay(&mut world, &[guide], 1500);
        let (later, mut heard) = (Edge::new(&mut world, &[0]), Decisions::default());
        world.run(100);
        for message in later.0[0].messages(&world) {
            if let Message::Briefing { decisions, .. } = message {
                heard.adopt(decisions);
            }
        }
        assert!(seats.iter().all(|&seat| heard.entry(seat, false) == Entry::Named));
    }
}

#[test]
fn all_seats_of_dead_relays_are_forgotten_in_time_and_no_others() {
    let mut world = running(2, 1000.0, 0);
    let guide = guide_at(&mut world, 0, GUS);
    let seats = scattered(30_000);
    let edges = [0, 1, 2].map(|nth| {
        let edge = Edge::new(&mut world, &[0, 1]);
        edge.feed(&mut world, &Vec::from_iter(seats.iter().copied().skip(nth).step_by(3)));
        edge
    });
    for dead in &edges[1..] {
        stay(&mut world, &[guide], 100);
        dead.0.iter().for_each(|link| world.wires.close(link.conn));
    }
    stay(&mut world, &[guide], 29_000);
    assert_eq!(find(&mut world, guide, "", None).total, 30_001);
    stay(&mut world, &[guide], 1500);
    lock(&mut world, guide);
    stay(&mut world, &[guide], 1000);
    let page = find(&mut world, guide, "", Some(seats[29_990]));
    assert_eq!(page.total, 10_001);
    assert_eq!(
        Vec::from_iter(page.seats.iter().take(3).map(|it| it.id)),
        [29_991, 29_994, 29_997].map(|it| seats[it])
    );
}
