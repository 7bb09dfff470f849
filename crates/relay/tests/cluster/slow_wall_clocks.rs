//! The tickets of one relay whose wall clock is behind are good at the others.

use std::sync::atomic::Ordering;

use panorelay_proto::machine::Net;
use panorelay_proto::member::RelayId;
use panorelay_proto::wire::Reason;

use crate::calls::ranked;
use crate::decisions::{restart, stop_camera};
use crate::locks::{show, stay};
use crate::tickets::{LINK, Puppet, door, knock, publish, shards};
use crate::world::{TOKEN, World, take};

/// A call at three relays, of which the one of this rank is 11 minutes behind.
fn call(rank: usize, entry: usize) -> (World, RelayId) {
    let mut world = World::new(3, 1000.0);
    let slow = ranked(&world.members)[rank];
    world.keys.date_s.store(1_000_000, Ordering::Relaxed);
    world.keys.behind_s.lock().unwrap().insert(slow, 660);
    world.add_camera(entry, take(1));
    world.run(3000);
    (world, slow)
}

#[test]
fn a_camera_and_a_viewer_whose_tokens_have_expired_come_back_after_a_wall_clock_was_behind() {
    for (rank, entry) in (0..3).flat_map(|rank| (0..3).map(move |entry| (rank, entry))) {
        let (mut world, _) = call(rank, entry);
        world.add_viewer(entry);
        world.run(3000);
        world.keys.expired.store(true, Ordering::Relaxed);
        world.keys.behind_s.lock().unwrap().clear();
        restart(&mut world, &[0, 1, 2]);
        world.run(5000);
        world.assert_all_well(12_000);
    }
}

#[test]
fn every_ticket_that_it_gives_a_viewer_is_good_at_another_relay() {
    shows_every_ticket(2000);
}

/// A ticket that seems past its date is admitted anew, which one viewer may not be in quick succession.
#[test]
#[should_panic(expected = "its ticket is refused")]
fn known_issue_a_viewer_with_a_slow_relays_ticket_is_refused_if_it_comes_back_at_once() {
    shows_every_ticket(0);
}

fn shows_every_ticket(pause_ms: i64) {
    for rank in 0..3 {
        let (mut world, slow) = call(rank, 0);
        let first = knock(&mut world, slow.0, LINK).ticket(&world);
        world.keys.expired.store(true, Ordering::Relaxed);
        let mut tickets = vec![first.clone()];
        for address in shards(&world) {
            let viewer = Puppet::join(&mut world, address, LINK, first.clone());
            stay(&mut world, &[viewer], 3000);
            tickets.push(viewer.ticket(&world));
        }
        for ticket in tickets {
            let address = door(&world, (slow.0 + 1) % 3);
            let viewer = Puppet::join(&mut world, address, LINK, ticket);
            viewer.watch(&mut world, 500);
            assert_eq!(viewer.refusal(&world), None, "its ticket is refused: {rank}");
            world.run(pause_ms);
        }
    }
}

#[test]
fn a_viewers_ticket_is_good_for_its_take_though_a_relay_that_has_since_died_dated_it_early() {
    let (mut world, slow) = call(0, 0);
    let first = knock(&mut world, slow.0, LINK);
    assert!(first.is_assigned(&world));
    let ticket = first.ticket(&world);
    world.keys.expired.store(true, Ordering::Relaxed);
    world.kill(slow);
    let viewer = show(&mut world, (slow.0 + 1) % 3, ticket);
    viewer.watch(&mut world, 500);
    assert!(viewer.is_assigned(&world), "its ticket is good at no other relay");
}

/// Such a ticket cannot be told from one that a relay with a right clock gave eleven minutes ago.
#[test]
fn whoever_only_waited_at_such_a_relay_needs_a_good_token_at_the_others() {
    for has_expired in [false, true] {
        let mut world = World::new(3, 1000.0);
        let slow = ranked(&world.members)[0];
        world.keys.date_s.store(1_000_000, Ordering::Relaxed);
        world.keys.behind_s.lock().unwrap().insert(slow, 660);
        world.is_cut = Box::new(move |from, to| from == slow || to == slow);
        world.add_camera(slow.0 as usize, take(1));
        world.run(8000);
        let first = knock(&mut world, slow.0, LINK);
        stay(&mut world, &[first], 3000);
        assert!(!first.is_assigned(&world) && first.ticket(&world).is_some());
        let ticket = first.ticket(&world);
        world.keys.expired.store(has_expired, Ordering::Relaxed);
        world.kill(slow);
        let viewer = show(&mut world, (slow.0 + 1) % 3, ticket);
        viewer.watch(&mut world, 500);
        assert_eq!(viewer.is_assigned(&world), !has_expired);
        assert_eq!(viewer.refusal(&world), has_expired.then_some(Reason::Denied));
    }
}

/// Whether a camera whose token has expired gets a new second home, of which the wall clock is so far ahead.
fn replaces_a_home(ahead_s: u64) -> bool {
    let mut world = World::new(3, 1000.0);
    let ranks = ranked(&world.members);
    world.keys.date_s.store(1_000_000, Ordering::Relaxed);
    world.keys.behind_s.lock().unwrap().extend([(ranks[0], ahead_s), (ranks[1], ahead_s)]);
    world.add_camera(ranks[0].0 as usize, take(1));
    world.run(3000);
    world.keys.expired.store(true, Ordering::Relaxed);
    world.kill(ranks[0]);
    world.run(10_000);
    world.hall().iter().any(|(relay, call)| *relay == ranks[2] && call.camera)
}

#[test]
fn a_relay_whose_wall_clock_is_hours_ahead_takes_a_camera_whose_token_has_expired() {
    assert_eq!([0, 660, 14 * 3600].map(replaces_a_home), [true; 3]);
}

#[test]
fn a_relay_whose_wall_clock_is_days_ahead_takes_a_camera_whose_token_has_expired() {
    assert!(replaces_a_home(2 * 24 * 3600), "it has one home");
}

#[test]
fn a_ticket_that_is_past_its_date_is_good_only_while_its_take_is_live() {
    let mut world = World::new(2, 1000.0);
    let first = publish(&mut world, TOKEN, None, 1);
    world.wires.close(first.conn);
    world.add_camera(0, take(2));
    world.run(2000);
    let (cameras, viewers) = (first.ticket(&world), knock(&mut world, 0, LINK).ticket(&world));
    assert!(cameras.is_some());
    world.keys.date_s.store(2 * 24 * 3600, Ordering::Relaxed);
    world.keys.expired_tokens.lock().unwrap().push(LINK.into());
    let early = show(&mut world, 1, viewers.clone());
    world.run(500);
    assert!(early.is_assigned(&world));
    stop_camera(&mut world);
    world.add_camera(0, take(3));
    world.run(2000);
    world.keys.expired.store(true, Ordering::Relaxed);
    for _ in ["beside a later take", "in an empty call"] {
        let address = door(&world, 1);
        let viewer = Puppet::join(&mut world, address, LINK, viewers.clone());
        let camera = publish(&mut world, TOKEN, cameras.clone(), 1);
        world.run(1000);
        assert_eq!([viewer, camera].map(|it| it.refusal(&world)), [Some(Reason::Denied); 2]);
        stop_camera(&mut world);
        restart(&mut world, &[0, 1]);
    }
}

#[test]
fn a_ticket_that_is_past_its_date_lets_no_token_into_a_later_take_however_lately_that_expired() {
    let mut world = World::new(2, 1000.0);
    world.add_camera(0, take(1));
    world.run(2000);
    let ticket = knock(&mut world, 0, LINK).ticket(&world);
    stop_camera(&mut world);
    world.keys.date_s.store(3 * 3600, Ordering::Relaxed);
    world.keys.expired_tokens.lock().unwrap().push(LINK.into());
    world.add_camera(0, take(2));
    world.run(5000);
    let eve = show(&mut world, 1, ticket);
    world.run(1000);
    assert_eq!(eve.refusal(&world), Some(Reason::Denied));
}
