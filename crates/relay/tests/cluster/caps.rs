//! The owner's limit on viewers, while links are cut and homes change.

use panorelay_proto::machine::Net;
use panorelay_proto::member::RelayId;
use panorelay_proto::wire::{Message, Reason};

use crate::calls::{ingest, ranked, running};
use crate::decisions::stop_camera;
use crate::locks::{cut_off, homes_and_others, show, stay};
use crate::tickets::{LINK, Puppet, door};
use crate::world::{World, take};

/// Four relays with a limit: the ingest, the second home and the others.
fn capped(cap: u32) -> (World, [RelayId; 4]) {
    let (mut world, others) = homes_and_others();
    *world.keys.max_viewers.lock().unwrap() = Some(cap);
    world.run(3000);
    let first = ingest(&world);
    let second = (0..4).map(RelayId).find(|it| !others.contains(it) && *it != first).unwrap();
    (world, [first, second, others[0], others[1]])
}

/// Has a newcomer ask at a relay, and watch there with those who are `inside` if it is admitted.
fn enter(world: &mut World, relay: RelayId, inside: &mut Vec<Puppet>) -> bool {
    let newcomer = Puppet::join(world, door(world, relay.0), LINK, None);
    stay(world, inside, 1000);
    if newcomer.is_assigned(world) {
        assert!(!newcomer.messages(world).contains(&Message::Waiting), "the camera is live");
        let ticket = newcomer.ticket(world);
        inside.push(show(world, relay.0, ticket));
        stay(world, inside, 500);
    } else {
        assert_eq!(newcomer.refusal(world), Some(Reason::Full));
    }
    newcomer.is_assigned(world)
}

#[test]
fn a_relay_that_is_cut_off_from_the_ingest_admits_and_its_viewers_count() {
    let (mut world, [first, _, entry, _]) = capped(2);
    world.is_cut = Box::new(move |from, to| [[from, to], [to, from]].contains(&[first, entry]));
    let mut inside = Vec::new();
    assert_eq!([(); 3].map(|()| enter(&mut world, entry, &mut inside)), [true, true, false]);
    stay(&mut world, &inside, 45_000);
    assert!(inside.iter().all(|it| it.was_fed(&world) && it.refusal(&world).is_none()));
    assert!(!enter(&mut world, first, &mut inside));
    inside.pop();
    stay(&mut world, &inside, 45_000);
    assert!(enter(&mut world, first, &mut inside));
    assert_eq!(ingest(&world), first);
}

#[test]
fn homes_that_do_not_hear_each_other_share_the_free_places() {
    let (mut world, [first, second, near, far]) = capped(7);
    let mut inside = Vec::new();
    assert_eq!([near, far].map(|it| enter(&mut world, it, &mut inside)), [true; 2]);
    cut_off(&mut world, [second, far]);
    for wait_ms in [3000, 60_000] {
        stay(&mut world, &inside, wait_ms);
        [first, second].repeat(5).into_iter().for_each(|it| _ = enter(&mut world, it, &mut inside));
        assert_eq!(inside.len(), 7);
    }
    world.is_cut = Box::new(|_, _| false);
    stay(&mut world, &inside, 5000);
    assert!(inside.iter().all(|it| it.was_fed(&world) && it.refusal(&world).is_none()));
}

/// Has newcomers ask at once at a relay, and returns those who are admitted within so long.
fn crowd(world: &mut World, relay: RelayId, count: u32, wait_ms: i64) -> Vec<Puppet> {
    let all =
        Vec::from_iter((0..count).map(|_| Puppet::join(world, door(world, relay.0), LINK, None)));
    world.run(wait_ms);
    all.into_iter()
        .filter(|it| it.is_assigned(world) && !it.messages(world).contains(&Message::Waiting))
        .collect()
}

#[test]
fn a_cut_between_the_homes_lets_no_more_in_before_it_is_noticed() {
    for (cap, before) in [(6, 0), (7, 0), (6, 2), (7, 5), (1, 0)] {
        let mut world = running(2, 1000.0, 0);
        *world.keys.max_viewers.lock().unwrap() = Some(cap);
        world.run(3000);
        let first = ingest(&world);
        let second = RelayId(1 - first.0);
        let mut admitted = crowd(&mut world, first, before, 100);
        assert_eq!(admitted.len(), before as usize);
        world.is_cut = Box::new(|_, _| true);
        admitted.extend(crowd(&mut world, first, cap, 100));
        // They watch beyond the cut, so that the ingest never sees them arrive.
        let tickets = Vec::from_iter(admitted.iter().map(|it| it.ticket(&world)));
        world.run(700);
        let beyond = crowd(&mut world, second, cap, 600).len();
        assert!(before > 0 || beyond as u32 == cap / 2, "the second home gives {beyond} of {cap}");
        let mut count = admitted.len() + beyond;
        let inside = Vec::from_iter(tickets.into_iter().map(|it| show(&mut world, second.0, it)));
        stay(&mut world, &inside, 3000);
        count += [first, second].map(|it| crowd(&mut world, it, cap, 600)).concat().len();
        assert!((cap.div_ceil(2)..=cap).contains(&(count as u32)), "{count} of {cap} are in");
        world.is_cut = Box::new(|_, _| false);
        stay(&mut world, &inside, 5000);
        assert!(inside.iter().all(|it| it.was_fed(&world) && it.refusal(&world).is_none()));
    }
}

/// Has a viewer take a home's only place during a cut and go. Returns whether the next is admitted.
fn is_place_given_again(home: u32, farewell: Option<Message>) -> bool {
    let mut world = running(2, 1000.0, 0);
    *world.keys.max_viewers.lock().unwrap() = Some(2);
    world.run(3000);
    world.is_cut = Box::new(|_, _| true);
    world.run(3000);
    let mut inside = Vec::new();
    assert_eq!([(); 2].map(|()| enter(&mut world, RelayId(home), &mut inside)), [true, false]);
    let conn = inside.pop().unwrap().conn;
    farewell.into_iter().for_each(|it| world.wires.send(conn, it));
    world.run(20);
    world.wires.close(conn);
    world.run(45_000);
    let is_admitted = enter(&mut world, RelayId(home), &mut inside);
    assert!(!enter(&mut world, RelayId(home), &mut inside));
    is_admitted
}

#[test]
fn a_viewer_who_comes_and_leaves_during_a_cut_frees_its_place() {
    for home in 0..2 {
        assert!(is_place_given_again(home, Some(Message::Leave)));
        assert!(is_place_given_again(home, Some(Message::StepOut)));
    }
}

#[test]
#[should_panic(expected = "the empty call is full")]
fn known_issue_a_viewer_who_vanishes_during_a_cut_keeps_its_place() {
    assert!(is_place_given_again(0, None), "the empty call is full");
}

/// A viewer has an edge and a standby, of which one dies. Returns whether its place is free 8 s after it has gone.
fn is_place_free_after_a_death(edge_dies: bool, farewell: Option<Message>) -> bool {
    let (mut world, [first, _, edge, standby]) = capped(1);
    let mut inside = Vec::new();
    assert!(enter(&mut world, edge, &mut inside));
    let ticket = inside[0].ticket(&world);
    let spare = show(&mut world, standby.0, ticket);
    stay(&mut world, &inside, 1000);
    world.kill(if edge_dies { edge } else { standby });
    let last = if edge_dies { spare } else { inside[0] };
    stay(&mut world, &[last], 4000);
    farewell.into_iter().for_each(|it| world.wires.send(last.conn, it));
    world.run(20);
    world.wires.close(last.conn);
    world.run(8000);
    enter(&mut world, first, &mut Vec::new())
}

#[test]
fn a_farewell_frees_a_place_whatever_a_dead_relay_last_said_of_it() {
    for edge_dies in [true, false] {
        assert!(is_place_free_after_a_death(edge_dies, Some(Message::Leave)));
        assert!(is_place_free_after_a_death(edge_dies, Some(Message::StepOut)));
        assert!(!is_place_free_after_a_death(edge_dies, None));
    }
}

#[test]
fn a_second_window_keeps_the_place_when_the_first_leaves_and_its_relay_is_then_cut_off() {
    let (mut world, [first, _, near, far]) = capped(1);
    let mut inside = Vec::new();
    assert!(enter(&mut world, near, &mut inside));
    let ticket = inside[0].ticket(&world);
    inside.push(show(&mut world, far.0, ticket));
    stay(&mut world, &inside, 1000);
    let conn = inside.remove(0).conn;
    world.wires.send(conn, Message::Leave);
    world.run(20);
    world.wires.close(conn);
    stay(&mut world, &inside, 4000);
    world.is_cut = Box::new(move |from, to| [from, to].contains(&far));
    stay(&mut world, &inside, 10_000);
    assert!(!enter(&mut world, first, &mut inside));
}

#[test]
fn a_crowd_gets_every_place_at_once_while_the_homes_hear_each_other() {
    for entry in 0..3 {
        let (mut world, relays) = capped(7);
        assert_eq!(crowd(&mut world, relays[entry], 12, 300).len(), 7);
    }
}

#[test]
fn the_last_relay_gives_all_places() {
    for dead in (0..2).map(RelayId) {
        let mut world = running(2, 1000.0, 0);
        *world.keys.max_viewers.lock().unwrap() = Some(4);
        world.kill(dead);
        world.run(10_000);
        let mut inside = Vec::new();
        while enter(&mut world, RelayId(1 - dead.0), &mut inside) && inside.len() < 9 {}
        assert_eq!(inside.len(), 4);
    }
}

#[test]
fn new_homes_count_those_who_are_in_before_they_admit() {
    let mut world = running(8, 1000.0, 0);
    *world.keys.max_viewers.lock().unwrap() = Some(2);
    let ranked = ranked(&world.members);
    let mut inside = Vec::new();
    assert_eq!([(); 2].map(|()| enter(&mut world, ranked[7], &mut inside)), [true; 2]);
    ranked[..2].iter().for_each(|&home| world.kill(home));
    let (address, mut newcomers) = (door(&world, ranked[2].0), Vec::new());
    for _ in 0..40 {
        newcomers.push(Puppet::join(&mut world, address, LINK, None));
        stay(&mut world, &inside, 100);
    }
    stay(&mut world, &inside, 2000);
    assert!(newcomers.iter().all(|it| it.refusal(&world) == Some(Reason::Full)));
}

/// How many messages all nodes send in two seconds.
fn chatter(world: &mut World) -> usize {
    world.wires.messages.clear();
    world.run(2000);
    world.wires.messages.values().sum()
}

#[test]
fn requests_of_those_who_waited_for_the_camera_die_with_them_and_take_no_place() {
    let (mut world, [first, second, entry, _]) = capped(20);
    world.add_viewer(entry.0 as usize);
    world.run(2000);
    stop_camera(&mut world);
    world.run(40_000);
    let before = chatter(&mut world);
    let wait = |world: &mut World| {
        let relays = [first, second, entry].repeat(3);
        let all = Vec::from_iter(relays.iter().map(|it| show(world, it.0, None)));
        world.run(3000);
        assert!(all.iter().all(|it| it.messages(world).contains(&Message::Waiting)));
        all
    };
    wait(&mut world).iter().for_each(|it| world.wires.close(it.conn));
    world.run(3000);
    let after = chatter(&mut world);
    assert!(after <= 2 * before, "{after} messages, where there had been {before}");

    let waiting = wait(&mut world);
    world.add_camera(first.0 as usize, take(2));
    world.run(3000);
    assert!(waiting.iter().all(|it| it.refusal(&world).is_none() && it.is_assigned(&world)));
}

#[test]
fn a_request_that_goes_to_both_homes_takes_one_place() {
    let mut world = World::new(3, 10_000.0);
    *world.keys.max_viewers.lock().unwrap() = Some(40);
    world.run(1000);
    world.add_camera(0, take(1));
    for nth in 0..40 {
        world.add_viewer(nth % 3);
        world.run(10);
    }
    world.run(3000);
    let watching = world.viewers().filter(|it| it.last_picture.is_some()).count();
    assert_eq!(watching, 40, "a viewer within the limit is refused");
}
