//! What viewers are told of the camera, when relays lag, die or start afresh.

use std::sync::atomic::Ordering;

use panorelay_client::viewer::{Config, Output};
use panorelay_proto::access::Ticket;
use panorelay_proto::machine::{Event, Machine};
use panorelay_proto::member::RelayId;
use panorelay_proto::sphere::{Layout, Projection};
use panorelay_proto::take::Take;
use panorelay_proto::unit::TakeId;
use panorelay_proto::wire::Message;

use crate::calls::running;
use crate::refusals::relays;
use crate::room::{act, join, watched};
use crate::world::{Node, World, take};

fn kill_camera(world: &mut World) {
    world
        .nodes
        .iter_mut()
        .filter(|it| matches!(it, Node::Camera(..)))
        .for_each(|it| *it = Node::Dead);
}

/// Hands a viewer messages as if from its edge (0) or its standby (1).
fn tell(world: &mut World, node: usize, path: usize, messages: impl IntoIterator<Item = Message>) {
    world.wires.sender = node;
    act(world, node, |viewer, now, net| {
        let (conn, _) = viewer.relays()[path].unwrap();
        messages.into_iter().for_each(|it| viewer.handle(now, conn, Event::Message(it), net));
    });
}

/// What a viewer has been told of the camera since it last announced a take.
fn notice(world: &World, node: usize) -> Option<&Output> {
    let viewer = watched(world, node);
    let notes = &viewer.notes[viewer.takes.last().map_or(0, |it| it.1)..];
    notes.iter().rfind(|note| matches!(note, Output::Waiting | Output::Ended))
}

#[test]
fn a_late_word_that_the_last_take_has_ended_does_not_end_the_next() {
    let ended = Some(TakeId(1));
    let mut world = running(3, 1000.0, 0);
    let node = world.add_viewer(0);
    world.run(2000);
    for path in [0, 1] {
        tell(&mut world, node, path, [Message::Ended { take: ended }, Message::Take(take(2))]);
    }
    world.add_camera(0, take(2));
    world.run(2000);
    assert_eq!(watched(&world, node).last_picture.unwrap().1, TakeId(2));
    assert_eq!(notice(&world, node), None);
    assert_eq!(watched(&world, node).takes.len(), 2);
}

#[test]
fn a_guide_is_told_that_the_camera_is_dead_although_one_of_two_relays_is_too() {
    for is_relay_first in [true, false] {
        let mut world = running(2, 1000.0, 0);
        let guide = join(&mut world, "guide", "gus");
        world.run(2000);
        let standby = relays(&world, guide)[1].unwrap();
        world.kill(standby);
        world.run(if is_relay_first { 5000 } else { 0 });
        assert_eq!(notice(&world, guide), None);
        kill_camera(&mut world);
        world.run(4000);
        assert_eq!(notice(&world, guide), Some(&Output::Waiting));
        world.add_camera(0, take(2));
        world.run(3000);
        assert_eq!(notice(&world, guide), None);
    }
}

#[test]
fn a_viewer_follows_a_camera_whose_wall_clock_is_behind_once_all_relays_have_restarted() {
    let mut world = World::new(3, 1000.0);
    world.add_camera(0, take(100));
    let node = world.add_viewer(0);
    world.run(3000);
    kill_camera(&mut world);
    for relay in (0..3).map(RelayId) {
        world.kill(relay);
        world.start(relay, &world.members.clone().into());
    }
    world.add_camera(0, take(50));
    world.run(40_000);
    let viewer = watched(&world, node);
    let (at, shown) = viewer.last_picture.unwrap();
    assert!(shown == TakeId(50) && (world.now() - at).as_ms() < 100.0, "{:?}", viewer.notes);
    assert!(viewer.is_sharp);

    tell(&mut world, node, 1, [Message::Take(take(100))]);
    world.run(10_000);
    let takes: Vec<_> = watched(&world, node).takes.iter().map(|it| it.0.0).collect();
    assert_eq!(takes, [100, 50], "one relay that remembers the old take brings it back");
}

#[test]
fn a_viewer_goes_back_to_no_earlier_take_that_has_no_camera() {
    let mut world = running(3, 1000.0, 0);
    let node = world.add_viewer(0);
    world.run(2000);
    tell(&mut world, node, 0, [Message::Take(take(2))]);
    kill_camera(&mut world);
    tell(&mut world, node, 0, [Message::Take(take(1))]);
    world.run(10_000);
    assert_eq!(watched(&world, node).takes.last().unwrap().0, TakeId(2));
}

#[test]
fn a_named_viewer_who_waits_for_the_camera_is_not_told_that_the_call_is_full() {
    for relays in [1, 2] {
        let mut world = World::new(relays, 1000.0);
        let token = "good for ann".into();
        let node = world.add_viewer_with(0, |config| Config { token, ..config });
        world.run(30_000);
        assert_eq!(watched(&world, node).notes, [Output::Waiting]);
    }
}

/// A take with as many tiles as a real camera's.
fn fine_take(id: u64) -> Take {
    Take { layout: Layout::grid(Projection::Erp, 16, 8), ..take(id) }
}

/// Cuts off the camera of take 100 and restarts all relays, which then accept take 50. Returns the
/// viewer's node, and the first camera with its own.
fn behind_a_cut_off_camera(world: &mut World) -> (usize, (usize, Node)) {
    let camera = world.add_camera(0, fine_take(100));
    let node = world.add_viewer(0);
    world.run(6000);
    let cut_off = std::mem::replace(&mut world.nodes[camera], Node::Dead);
    for relay in (0..3).map(RelayId) {
        world.kill(relay);
        world.start(relay, &world.members.clone().into());
    }
    world.add_camera(0, fine_take(50));
    world.run(8000);
    assert_eq!(watched(world, node).last_picture.unwrap().1, TakeId(50));
    (node, (camera, cut_off))
}

#[test]
fn a_viewer_that_left_a_take_for_a_lower_one_follows_it_again_when_its_camera_is_back() {
    let mut world = World::new(3, 1000.0);
    let (node, (camera, cut_off)) = behind_a_cut_off_camera(&mut world);
    let Node::Viewer(_, viewer) = &mut world.nodes[node] else { unreachable!() };
    viewer.longest_gap = Default::default();
    world.nodes[camera] = cut_off;
    world.run(15_000);
    let viewer = watched(&world, node);
    let (at, shown) = viewer.last_picture.unwrap();
    assert_eq!(shown, TakeId(100));
    let gap = viewer.longest_gap.max(world.now() - at);
    assert!(gap.as_ms() <= 1000.0, "{gap:?} after {:?}", viewer.notes);
}

#[test]
fn a_viewer_that_wakes_with_a_lapsed_ticket_is_told_that_there_is_no_camera() {
    for (role, count) in [("listener", 1), ("listener", 3), ("guide", 2)] {
        let mut world = running(count, 1000.0, 0);
        let node = join(&mut world, role, "ann");
        world.run(2000);
        let asleep = std::mem::replace(&mut world.nodes[node], Node::Dead);
        kill_camera(&mut world);
        world.run(31_000);
        world.keys.date_s.store(Ticket::LIFE_S + 60, Ordering::Relaxed);
        world.nodes[node] = asleep;
        world.run(5000);
        assert_eq!(notice(&world, node), Some(&Output::Waiting));
        world.add_camera(0, take(2));
        world.run(3000);
        assert_eq!(notice(&world, node), None);
    }
}

#[test]
fn a_take_that_is_followed_again_shows_only_frames_after_those_that_were_shown() {
    let mut world = World::new(3, 1000.0);
    let (node, _) = behind_a_cut_off_camera(&mut world);
    // It sends the frames that the viewer has seen, for as long as the first camera did.
    world.add_camera(0, fine_take(100));
    world.run(5000);
    assert_eq!(watched(&world, node).takes.last().unwrap().0, TakeId(100));
    assert_eq!(watched(&world, node).last_picture.unwrap().1, TakeId(50));
    world.run(2000);
    assert_eq!(watched(&world, node).last_picture.unwrap().1, TakeId(100));
}

#[test]
fn a_relay_that_is_new_to_the_call_does_not_tell_a_guide_that_a_dead_camera_is_back() {
    for count in [3, 4] {
        let mut world = running(count, 1000.0, 0);
        let guide = join(&mut world, "guide", "gus");
        world.run(2000);
        let camera = world.nodes.iter().position(|it| matches!(it, Node::Camera(..))).unwrap();
        let away = std::mem::replace(&mut world.nodes[camera], Node::Dead);
        world.run(4000);
        world.kill(relays(&world, guide)[0].unwrap());
        world.run(10_000);
        assert_eq!(watched(&world, guide).takes.len(), 1);
        assert_eq!(notice(&world, guide), Some(&Output::Waiting));
        world.nodes[camera] = away;
        world.run(3000);
        assert_eq!(notice(&world, guide), None);
    }
}
