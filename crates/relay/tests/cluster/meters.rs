//! What relays read off their viewers and cameras for the bill.

use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::member::RelayId;
use panorelay_proto::wire::{Message, Reason, Refusal, SwitchCause};
use panorelay_relay::{CameraReading, Reading};

use crate::calls::running;
use crate::decisions::stop_camera;
use crate::runs::finish_take;
use crate::world::{Node, World, take};

const RELAY: RelayId = RelayId(0);

fn read(world: &mut World, is_last: bool) -> Vec<Reading> {
    let mut readings = Vec::new();
    world.each_shard(RELAY, |now, shard, net| {
        readings.extend(shard.take_readings(now, net, is_last))
    });
    readings.into_iter().map(|it| it.1).collect()
}

fn cameras(world: &mut World) -> Vec<CameraReading> {
    let mut readings = Vec::new();
    world.each_shard(RELAY, |now, shard, _| readings.extend(shard.take_cameras(now)));
    readings
}

fn read_for(world: &mut World, seconds: u32) -> Vec<Reading> {
    let second = |_| {
        world.run(1000);
        read(world, false)
    };
    (0..seconds).flat_map(second).collect()
}

/// One relay, whose one viewer has just had its first reading.
fn watched() -> World {
    let mut world = running(1, 1000.0, 1);
    assert_eq!(read(&mut world, false)[0].next_s, 5);
    world
}

fn kill(world: &mut World, is_victim: fn(&Node) -> bool) {
    *world.nodes.iter_mut().find(|it| is_victim(it)).unwrap() = Node::Dead;
}

#[test]
fn the_last_reading_has_all_that_was_not_yet_counted() {
    let mut world = watched();
    assert_eq!(read_for(&mut world, 3), []);
    let last = &read(&mut world, true)[0];
    assert!(last.counts.bytes > 0 && last.watched_ms.abs_diff(3000) < 200, "{last:?}");
    assert!(last.next_s == 0 && !last.left, "{last:?}");
}

#[test]
fn a_reading_says_when_its_viewer_was_last_heard() {
    let mut world = watched();
    world.run(500);
    kill(&mut world, |it| matches!(it, Node::Viewer(..)));
    let last = &read_for(&mut world, 4)[0];
    assert!(last.silent_ms >= 3000 && last.watched_ms.abs_diff(500) < 200, "{last:?}");
}

#[test]
fn what_waited_through_a_pause_is_no_sign_of_life() {
    let mut world = watched();
    world.pause(RELAY);
    world.run(2000);
    kill(&mut world, |it| matches!(it, Node::Viewer(..)));
    world.run(6000);
    world.resume(true);
    let readings = [read(&mut world, false), read_for(&mut world, 6)].concat();
    assert!(!readings.is_empty(), "it has counted nothing");
    assert!(readings.iter().all(|it| it.next_s == 0 && it.watched_ms < 200), "{readings:?}");
}

#[test]
fn a_home_does_not_hear_a_dead_camera_though_it_has_its_frames() {
    let mut world = watched();
    assert!(cameras(&mut world)[0].is_heard);
    kill(&mut world, |it| matches!(it, Node::Camera(..)));
    read_for(&mut world, 4);
    let camera = &cameras(&mut world)[0];
    assert!(camera.frame.is_some() && !camera.is_heard);
}

#[test]
fn a_viewer_who_outwaits_a_lost_camera_has_left_with_the_call() {
    let mut world = watched();
    kill(&mut world, |it| matches!(it, Node::Camera(..)));
    assert!(read_for(&mut world, 115).iter().all(|it| it.next_s > 0));
    assert!(read_for(&mut world, 15).last().unwrap().left);
}

#[test]
fn a_viewer_has_left_with_the_call_though_that_begins_again_before_the_next_reading() {
    let mut world = watched();
    let viewer = world.nodes.len() - 1;
    finish_take(&mut world, viewer);
    world.add_camera(0, take(2));
    world.run(500);
    assert!(!cameras(&mut world).last().unwrap().ended, "the call has not begun again");
    assert!(read(&mut world, false)[0].left);
    assert!(read_for(&mut world, 1)[0].next_s > 0);
}

#[test]
fn a_viewer_whom_its_standby_puts_out_has_left_at_its_edge() {
    let mut world = running(2, 1000.0, 1);
    let Some(Node::Viewer(viewer, _)) = world.nodes.last() else { panic!("it has no viewer") };
    let [(_, edge), (standby, _)] = viewer.relays().map(Option::unwrap);
    let read_edge = |world: &mut World| {
        let mut readings = Vec::new();
        world.each_shard(edge, |now, it, net| readings.extend(it.take_readings(now, net, false)));
        readings.pop().unwrap().1
    };
    assert!(!read_edge(&mut world).left);
    world.wires.send(ConnId(standby.0 ^ 1), Message::Refused(Refusal::new(Reason::Removed, "")));
    world.run(500);
    assert!(read_edge(&mut world).left);
}

#[test]
fn a_viewer_that_takes_no_video_is_counted_at_the_relay_that_it_has_turned_to() {
    let mut world = running(2, 1000.0, 1);
    let Some(Node::Viewer(viewer, _)) = world.nodes.last() else { panic!("it has no viewer") };
    let [(_, edge), (conn, standby)] = viewer.relays().map(Option::unwrap);
    let watching_after = |world: &mut World, message: Message| {
        world.wires.send(conn, message);
        world.run(200);
        let mut readings = Vec::new();
        world
            .each_shard(standby, |now, it, net| readings.extend(it.take_readings(now, net, false)));
        Vec::from_iter(readings.iter().map(|it| it.1.next_s > 0))
    };
    let stands_by = || Message::Standby { beside: edge };
    assert!(watching_after(&mut world, stands_by()).is_empty());
    let switched = Message::Switched { from: edge, cause: SwitchCause::Silent, first: None };
    assert_eq!(watching_after(&mut world, switched), [true]);
    assert_eq!(watching_after(&mut world, stands_by()), [false]);
}

#[test]
fn a_wait_for_the_next_take_is_one_freeze_of_its_whole_length_unless_the_visit_is_over() {
    for (finishes, away_ms) in [(true, 1000), (true, 4000), (false, 4000), (true, 125_000)] {
        let mut world = watched();
        let page = world.nodes.iter().position(|it| matches!(it, Node::Viewer(..))).unwrap();
        if finishes {
            finish_take(&mut world, page)
        } else {
            stop_camera(&mut world)
        }
        world.run(away_ms);
        world.add_camera(0, take(2));
        let readings = [read_for(&mut world, 12), read(&mut world, true)].concat();
        let freezes: u64 = readings.iter().map(|it| it.counts.freezes).sum();
        let frozen_ms: u64 = readings.iter().map(|it| it.counts.frozen_ms).sum();
        let gap_ms = world.viewers().next().unwrap().longest_gap.as_ms() as u64;
        assert!(gap_ms + 500 > away_ms as u64, "the picture has not returned");
        let expected = if away_ms < 120_000 { (1, gap_ms) } else { (0, 0) };
        assert_eq!((freezes, frozen_ms), expected, "{away_ms} ms, finishes {finishes}");
    }
}

#[test]
fn the_old_frames_of_a_camera_that_has_gone_begin_no_stay() {
    let mut world = running(1, 1000.0, 0);
    stop_camera(&mut world);
    world.run(5000);
    world.add_viewer(0);
    for _ in 0..100 {
        world.run(50);
        assert_eq!(read(&mut world, false), []);
    }
}
