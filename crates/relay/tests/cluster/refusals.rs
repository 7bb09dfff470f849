//! Dials that fail at once, relays that refuse, tickets that lapse, and the limit on messages.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use panorelay_client::camera;
use panorelay_client::viewer::{Config, Output};
use panorelay_proto::access::Ticket;
use panorelay_proto::catalog::CatalogUpdate;
use panorelay_proto::machine::{Event, Machine, Net};
use panorelay_proto::member::RelayId;
use panorelay_proto::room::{Presence, Role, Ruling};
use panorelay_proto::units::Rate;
use panorelay_proto::wire::{Message, Reason, Refusal, misbehaved};

use crate::calls::running;
use crate::keys::Keys;
use crate::room::{act, join, room, watched};
use crate::tickets::{LINK, lock};
use crate::world::{Node, World, take};

/// Restarts a relay so that it takes no token or ticket, and the others do not hear it.
pub fn lose_key(world: &mut World, relay: RelayId) {
    let wrong = Keys::default();
    wrong.expired.store(true, Ordering::Relaxed);
    wrong.date_s.store(100 * Ticket::LIFE_S, Ordering::Relaxed);
    let right = std::mem::replace(&mut world.keys, Arc::new(wrong));
    world.kill(relay);
    world.start(relay, &world.members.clone().into());
    world.keys = right;
    world.is_cut = Box::new(move |from, to| from == relay || to == relay);
}

pub fn relays(world: &World, node: usize) -> [Option<RelayId>; 2] {
    let Node::Viewer(viewer, _) = &world.nodes[node] else { panic!("not a viewer") };
    viewer.relays().map(|path| path.map(|it| it.1))
}

pub fn refusals(world: &World) -> Vec<&Refusal> {
    let notes = world.viewers().flat_map(|viewer| &viewer.notes);
    let refusals = notes.filter_map(|note| match note {
        Output::Refused(refusal) | Output::Dropped(refusal) => Some(refusal),
        _ => None,
    });
    refusals.collect()
}

/// A call of one viewer, and that viewer's node.
fn watching(relays: u32) -> (World, usize) {
    let mut world = running(relays, 1000.0, 0);
    let node = world.add_viewer(0);
    world.run(2000);
    (world, node)
}

#[test]
fn a_viewer_whose_standby_fails_at_once_backs_off_and_has_it_again_when_it_is_back() {
    let (mut world, node) = watching(2);
    world.wires.resets = true;
    let paths = relays(&world, node);
    let standby = paths[1].unwrap();
    world.kill(standby);
    world.run(15_000);
    let dials = world.wires.reset.iter().filter(|&&it| it == node).count();
    assert!((5..25).contains(&dials), "{dials} dials");
    assert_eq!(refusals(&world), [] as [&Refusal; 0]);
    world.start(standby, &world.members.clone().into());
    world.run(4000);
    assert_eq!(relays(&world, node), paths);
    world.assert_all_well(499);
}

#[test]
fn a_relay_that_lacks_the_key_turns_away_neither_the_camera_nor_any_viewer() {
    let mut world = World::new(3, 1000.0);
    lose_key(&mut world, RelayId(0));
    world.add_camera(0, take(1));
    world.run(1000);
    (0..6).for_each(|entry| _ = world.add_viewer(entry));
    world.run(10_000);
    assert_eq!(refusals(&world), [] as [&Refusal; 0]);
    world.assert_all_well(120);
}

#[test]
fn the_viewers_of_one_relay_go_on_when_the_only_other_loses_its_key() {
    let (mut world, node) = watching(2);
    let standby = relays(&world, node)[1].unwrap();
    lose_key(&mut world, standby);
    world.run(20_000);
    assert_eq!(refusals(&world), [] as [&Refusal; 0]);
    world.assert_all_well(499);
}

#[test]
fn a_bad_token_is_refused_for_good_even_if_only_one_relay_is_left_to_say_so() {
    for dead in [0, 1] {
        let mut world = World::new(2, 1000.0);
        (0..dead).for_each(|relay| world.kill(RelayId(relay)));
        world.keys.expired.store(true, Ordering::Relaxed);
        let (camera, _) = (world.add_camera(0, take(1)), world.add_viewer(0));
        world.run(if dead == 0 { 500 } else { 6000 });
        let said: Vec<_> = refusals(&world).iter().map(|it| (it.reason, it.retry_ms)).collect();
        assert_eq!(said, [(Reason::Denied, None)]);
        let Node::Camera(camera, _, _, outputs) = &world.nodes[camera] else { unreachable!() };
        assert!(camera.is_done() && matches!(outputs[..], [.., camera::Output::Refused(_)]));
    }
}

#[test]
fn a_viewer_that_all_its_relays_take_for_a_flood_comes_back() {
    let (mut world, node) = watching(2);
    world.wires.sender = node;
    act(&mut world, node, |viewer, now, net| {
        for (conn, _) in viewer.relays().into_iter().flatten() {
            viewer.handle(now, conn, Event::Message(Message::Refused(misbehaved("no"))), net);
        }
    });
    world.run(2000);
    assert_eq!(refusals(&world), [] as [&Refusal; 0]);
    world.assert_all_well(499);
}

#[test]
fn a_camera_whose_messages_reach_its_homes_all_at_once_dials_them_again() {
    for relays in [1, 2, 3] {
        let (mut world, viewer) = watching(relays);
        let is_camera = |node: &Node| matches!(node, Node::Camera(..));
        let camera = world.nodes.iter().position(is_camera).unwrap();
        let (take, version, uplink) = (take(1).id, 0, Rate::mbps(100.0));
        let old = CatalogUpdate {
            take,
            version,
            uplink,
            tracks: Vec::new(),
            base_mse: None,
            original: None,
        };
        let conns = world.wires.conns_of(camera);
        for &conn in &conns {
            (0..100).for_each(|_| world.wires.send(conn, Message::Catalog(Box::new(old.clone()))));
        }
        world.run(5000);
        let Node::Camera(camera, ..) = &world.nodes[camera] else { unreachable!() };
        assert!(!camera.is_done() && !conns.iter().any(|&it| world.is_open(it)), "{relays} relays");
        let (at, _) = watched(&world, viewer).last_picture.unwrap();
        assert!((world.now() - at).as_ms() < 100.0, "{relays} relays");
    }
}

#[test]
fn a_viewer_whose_ticket_has_lapsed_in_its_sleep_is_admitted_again() {
    for entry in 0..4 {
        let mut world = running(4, 1000.0, 0);
        let node = world.add_viewer(entry);
        world.run(2000);
        let asleep = std::mem::replace(&mut world.nodes[node], Node::Dead);
        world.run(31_000);
        world.keys.date_s.store(Ticket::LIFE_S + 60, Ordering::Relaxed);
        world.nodes[node] = asleep;
        world.take_events();
        world.run(2000);
        let (at, _) = watched(&world, node).last_picture.unwrap();
        assert!((world.now() - at).as_ms() < 100.0, "{:?}", watched(&world, node).notes);
        assert_eq!(refusals(&world), [] as [&Refusal; 0]);
    }
}

/// One fault after another, each mended before the next.
fn trial(seed: u64) {
    let mut random = fastrand::Rng::with_seed(seed);
    let count = random.u32(2..=4);
    let mut world = running(count, 1000.0, 0);
    let (list, nodes) = (world.members.clone().into(), [0, 1, 2].map(|it| world.add_viewer(it)));
    world.run(2000);
    for _ in 0..3 {
        let relay = RelayId(random.u32(..count));
        world.wires.resets = random.bool();
        let fault = random.u32(..3);
        if fault == 0 {
            let asleep = nodes.map(|it| std::mem::replace(&mut world.nodes[it], Node::Dead));
            world.run(31_000);
            world.keys.date_s.fetch_add(Ticket::LIFE_S + 1, Ordering::Relaxed);
            nodes.into_iter().zip(asleep).for_each(|(node, it)| world.nodes[node] = it);
            world.run(2000);
            for node in &mut world.nodes {
                if let Node::Viewer(_, watched) = node {
                    watched.longest_gap = Default::default();
                }
            }
        } else {
            if fault == 1 {
                world.kill(relay)
            } else {
                lose_key(&mut world, relay)
            }
            world.run(random.i64(500..8000));
            world.kill(relay);
            world.is_cut = Box::new(|_, _| false);
            world.start(relay, &list);
        }
        world.run(4000);
        println!("seed {seed}: fault {fault} of relay {relay} among {count}");
        assert_eq!(refusals(&world), [] as [&Refusal; 0]);
        world.assert_all_well(500);
        for node in nodes {
            assert!(relays(&world, node).iter().all(Option::is_some), "it has no standby");
        }
    }
}

#[test]
fn random_dials_that_fail_relays_that_refuse_and_tickets_that_lapse_drop_no_viewer() {
    (0..40).for_each(trial);
}

#[test]
fn a_guide_who_mutes_everyone_many_times_over_stays_and_is_obeyed() {
    let mut world = running(3, 1000.0, 0);
    let guide = join(&mut world, "guide", "gus");
    let speakers: Vec<_> =
        (0..30).map(|nth| join(&mut world, "speaker", &format!("{nth}"))).collect();
    world.run(4000);
    let ids: Vec<_> = speakers.iter().map(|&node| room(&world, node).you).collect();
    let (paths, dialled) = (relays(&world, guide), world.dialled());
    for ruling in [Ruling::Muted, Ruling::Allowed, Ruling::Muted] {
        for &id in &ids {
            act(&mut world, guide, |viewer, _, net| viewer.rule(id, ruling, net));
        }
    }
    for nth in 0..200 {
        let presence = Presence { name: format!("gus {nth}"), guide: true, ..Presence::default() };
        act(&mut world, guide, |viewer, _, _| viewer.set_presence(presence));
        world.run(20);
    }
    world.run(12_000);
    assert!(speakers.iter().all(|&node| room(&world, node).role == Role::Listener));
    assert!(room(&world, guide).participants.iter().any(|it| it.name == "gus 199"));
    assert_eq!((relays(&world, guide), world.dialled()), (paths, dialled));
}

#[test]
fn a_viewer_that_slept_through_a_lock_or_a_revocation_is_told_so() {
    for (reason, count) in [Reason::Locked, Reason::Denied].map(|it| [(it, 1), (it, 3)]).concat() {
        let mut world = running(count, 1000.0, 0);
        let guide = join(&mut world, "guide", "gus");
        let node = world.add_viewer_with(0, |config| Config { token: LINK.into(), ..config });
        world.run(2000);
        let asleep = std::mem::replace(&mut world.nodes[node], Node::Dead);
        if reason == Reason::Locked {
            // A lock that is made before its seat has run out names it.
            world.run(62_000);
            lock(&mut world, guide);
        } else {
            world.keys.revoked.lock().unwrap().push(LINK.into());
        }
        world.run(40_000);
        world.nodes[node] = asleep;
        world.run(8000);
        assert_eq!(refusals(&world).last().map(|it| it.reason), Some(reason));
        act(&mut world, guide, |viewer, _, net| viewer.lock(false, net));
        world.run(15_000);
        let (at, _) = watched(&world, node).last_picture.unwrap();
        assert_eq!((world.now() - at).as_ms() < 100.0, reason == Reason::Locked);
    }
}

#[test]
fn a_ruling_outlasts_the_death_of_both_relays_that_it_was_sent_to() {
    let mut world = running(4, 1000.0, 0);
    let guide = join(&mut world, "guide", "gus");
    let speaker = join(&mut world, "speaker", "ann");
    world.run(3000);
    let ann = room(&world, speaker).you;
    let doomed = relays(&world, guide).map(Option::unwrap);
    world.wires.sender = guide;
    act(&mut world, guide, |viewer, _, net| {
        viewer.lock(true, net);
        viewer.rule(ann, Ruling::Muted, net);
    });
    doomed.into_iter().for_each(|relay| world.kill(relay));
    world.run(8000);
    assert!(room(&world, guide).locked);
    assert_eq!(room(&world, speaker).role, Role::Listener);
}

#[test]
fn a_ruling_that_was_passed_on_is_not_repeated_over_a_later_one_of_another_guide() {
    let mut world = running(4, 1000.0, 0);
    let guides = ["gus", "gil"].map(|name| join(&mut world, "guide", name));
    world.run(3000);
    lock(&mut world, guides[0]);
    act(&mut world, guides[1], |viewer, _, net| viewer.lock(false, net));
    world.run(500);
    relays(&world, guides[0]).into_iter().for_each(|relay| world.kill(relay.unwrap()));
    world.run(8000);
    assert!(guides.iter().all(|&guide| !room(&world, guide).locked));
}
