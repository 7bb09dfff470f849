//! Ways back into a call while relays fail or keys change, and what closing them costs those who
//! belong there.

use std::sync::atomic::Ordering;

use panorelay_client::camera;
use panorelay_client::viewer::Config;
use panorelay_proto::access::ViewerId;
use panorelay_proto::machine::Net;
use panorelay_proto::member::RelayId;
use panorelay_proto::room::{Presence, Ruling};
use panorelay_proto::wire::{Constraints, Message, Reason};

use crate::calls::{ingest, running};
use crate::decisions::{guarded, leave, restart, stop_camera};
use crate::room::{join, names, room, watched};
use crate::tickets::{
    LINK, NEXT_KEY, Puppet, admitted, door, knock, lock, replace_link, revoke, shards,
};
use crate::world::{Node, TOKEN, World, take};

/// A guide that the test speaks for, at one relay.
pub fn guide_at(world: &mut World, relay: u32, token: &str) -> Puppet {
    let (address, ticket) = (door(world, relay), admitted(world, token));
    let guide = Puppet::join(world, address, token, ticket);
    world
        .wires
        .send(guide.conn, Message::Presence(Presence { guide: true, ..Presence::default() }));
    guide
}

/// Cuts the relays for which `is_beyond` holds off from the rest, with a guide at the first of them.
/// That guide is removed, and then locks the call. Returns whether it is locked once the cut has healed.
fn is_obeyed_beyond_a_cut(
    is_beyond: impl Fn(RelayId, RelayId) -> bool + 'static,
    is_removed: bool,
) -> bool {
    let mut world = running(4, 1000.0, 0);
    let home = ingest(&world);
    let far = (0..4).find(|&it| is_beyond(home, RelayId(it))).unwrap();
    let eve = guide_at(&mut world, far, "good guide for eve");
    let gus = guide_at(&mut world, home.0, "good guide for gus");
    eve.watch(&mut world, 2000);
    world.is_cut = Box::new(move |from, to| is_beyond(home, from) != is_beyond(home, to));
    eve.watch(&mut world, 3000);
    if is_removed {
        let participant = ViewerId::named("eve").into();
        world
            .wires
            .send(gus.conn, Message::Rule { participant, ruling: Ruling::Removed, turn: None });
    }
    eve.watch(&mut world, 1000);
    world.wires.send(eve.conn, Message::Lock { locked: true, turn: None, undoes: false });
    eve.watch(&mut world, 1000);
    world.is_cut = Box::new(|_, _| false);
    eve.watch(&mut world, 10_000);
    assert_eq!(eve.refusal(&world), is_removed.then_some(Reason::Removed));
    knock(&mut world, home.0, LINK).refusal(&world) == Some(Reason::Locked)
}

#[test]
fn a_relay_that_is_cut_off_obeys_a_guide_only_once_it_knows_that_it_was_not_removed() {
    for step in 1..4 {
        let is_beyond = move |home: RelayId, it: RelayId| it.0 == (home.0 + step) % 4;
        let obeyed = [true, false].map(|is_removed| is_obeyed_beyond_a_cut(is_beyond, is_removed));
        assert_eq!(obeyed, [false, true], "{step} after the ingest");
    }
}

#[test]
fn what_a_removed_guide_decided_at_relays_that_were_cut_off_together_falls_after_the_cut() {
    assert!(!is_obeyed_beyond_a_cut(|home, it| it != home, true), "the removed guide was obeyed");
}

#[test]
fn asking_to_move_as_a_leaked_key_is_removed_gets_no_ticket_under_the_next() {
    for wait_ms in (0..100).step_by(10) {
        let mut world = running(1, 1000.0, 0);
        let thief = guide_at(&mut world, 0, "good guide");
        world.run(1000 + wait_ms);
        *world.keys.file.lock().unwrap() = vec![NEXT_KEY];
        world.wires.send(thief.conn, Message::Move(Constraints::default()));
        world.run(500);
        let (address, ticket) = (door(&world, 0), thief.ticket(&world));
        let again = Puppet::join(&mut world, address, "good guide", ticket);
        world.run(500);
        assert_eq!(again.refusal(&world), Some(Reason::Denied), "after {wait_ms} ms");
    }
}

#[test]
fn one_ticket_on_many_connections_does_not_make_the_call_too_large_to_list_its_bearer() {
    let mut world = running(12, 1000.0, 0);
    let guide = join(&mut world, "guide", "gus");
    let (token, shards) = ("good listener for eve", shards(&world));
    let ticket = admitted(&mut world, token);
    let twice = shards.iter().chain(&shards);
    let eve: Vec<_> =
        twice.map(|&it| Puppet::join(&mut world, it, token, ticket.clone())).collect();
    for _ in 0..50 {
        eve.iter().for_each(|it| it.report(&mut world));
        world.run(100);
    }
    assert_eq!(eve.iter().filter(|it| it.was_fed(&world)).count(), 48);
    let room = room(&world, guide);
    assert_eq!((room.audience, names(room)), (1, vec!["", "gus"]));
}

#[test]
fn a_camera_whose_token_is_revoked_says_so_once_and_goes_on_if_that_was_a_slip() {
    let mut world = World::new(3, 1000.0);
    let camera = world.add_camera(0, take(1));
    world.run(2000);
    revoke(&world, TOKEN);
    world.run(20_000);
    let has_camera = |world: &World| world.hall().iter().any(|(_, call)| call.camera);
    let Node::Camera(.., outputs) = &world.nodes[camera] else { unreachable!() };
    let denials = outputs.iter().filter(|it| matches!(it, camera::Output::Denied(_))).count();
    assert_eq!((denials, has_camera(&world)), (1, false));
    world.keys.revoked.lock().unwrap().clear();
    world.run(10_000);
    assert!(has_camera(&world));
}

#[test]
fn whoever_has_just_come_in_changes_relay_though_the_call_is_then_locked_and_its_link_replaced() {
    for (dead, wait_ms) in (0..3).flat_map(|dead| [0, 7000, 25_000].map(|ms| (dead, ms))) {
        let mut world = running(3, 1000.0, 0);
        let guide = join(&mut world, "guide", "gus");
        world.run(1500);
        let inside = [0, 1, 2].map(|entry| {
            world.add_viewer_with(entry, |config| Config { token: LINK.into(), ..config })
        });
        world.run(100);
        lock(&mut world, guide);
        replace_link(&world, LINK);
        world.keys.expired.store(true, Ordering::Relaxed);
        world.run(wait_ms);
        // Each relay in turn is lost, and comes back knowing nothing.
        (0..3).for_each(|next| restart(&mut world, &[(dead + next) % 3]));
        for viewer in inside.map(|node| watched(&world, node)) {
            let gap = viewer.longest_gap.max(world.now() - viewer.last_picture.unwrap().0);
            assert!(gap.as_ms() <= 500.0, "{gap:?} from relay {dead}, after {:?}", viewer.notes);
        }
    }
}

#[test]
fn half_a_minute_without_any_relay_puts_nobody_out_of_a_locked_call() {
    let mut world = running(1, 1000.0, 0);
    let guide = join(&mut world, "guide", "gus");
    let viewer = world.add_viewer_with(0, |config| Config { token: LINK.into(), ..config });
    world.run(3000);
    lock(&mut world, guide);
    world.kill(RelayId(0));
    world.run(35_000);
    world.keys.date_s.store(world.now().0 as u64 / 1_000_000, Ordering::Relaxed);
    restart(&mut world, &[0]);
    world.run(20_000);
    assert!(world.hall().iter().any(|(_, call)| call.camera));
    let still = world.now() - watched(&world, viewer).last_picture.unwrap().0;
    assert!(still.as_ms() < 500.0, "the viewer is locked out");
}

#[test]
fn an_empty_call_stays_locked_when_its_camera_and_all_relays_restart() {
    let (mut world, guide) = guarded(2);
    world.disks = Some(Default::default());
    leave(&mut world, guide);
    stop_camera(&mut world);
    world = world.without_catalog();
    restart(&mut world, &[0, 1]);
    world.add_camera(0, take(2));
    world.run(2000);
    assert!(!knock(&mut world, 0, LINK).is_assigned(&world), "the call is open again");
}
