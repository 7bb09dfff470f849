//! What is said under the mark *Recording* reaches the camera of its stream, and nothing else does.

use std::collections::BTreeSet;

use panorelay_client::camera;
use panorelay_proto::recording::{RecordMode, StreamId};

use crate::room::{act, join, talk, voices};
use crate::world::{Node, TOKEN, World, take};

/// Adds a camera whose take is made of the stream with this name.
fn add_camera(world: &mut World, number: u64, record: RecordMode, stream: &str) -> usize {
    let node = world.add_camera_of("hall", 0, take(number), record);
    let config = camera::Config {
        entries: world.members.iter().map(|it| it.endpoint(0).address).collect(),
        call: "hall".parse().unwrap(),
        token: TOKEN.into(),
        take: take(number),
        secret: Default::default(),
        record,
        stream: Some(StreamId::new(stream.as_bytes())),
    };
    let camera = Box::new(camera::Camera::new(world.now(), config));
    world.nodes[node] = Node::Camera(camera, take(number), 0, Vec::new());
    node
}

fn is_marked(world: &World, viewer: usize) -> bool {
    matches!(&world.nodes[viewer], Node::Viewer(it, _) if it.marks().recorded)
}

/// The index of each packet that a camera has been given to record.
fn recorded(world: &World, camera: usize) -> Vec<u32> {
    let Node::Camera(.., outputs) = &world.nodes[camera] else { panic!("not a camera") };
    let index = |it: &camera::Output| match it {
        camera::Output::Voice(_, voice) => Some(voice.index),
        _ => None,
    };
    outputs.iter().filter_map(index).collect()
}

/// Has a participant speak. Returns the packets that it said under the mark, and those that it said without.
fn speak(world: &mut World, speaker: usize, ms: i64) -> [BTreeSet<u32>; 2] {
    let mut said = [BTreeSet::new(), BTreeSet::new()];
    for _ in 0..ms / 20 {
        said[usize::from(!is_marked(world, speaker))].insert((world.now().0 / 20_000) as u32);
        talk(world, &[speaker], 20);
    }
    said
}

/// The mark takes a few packets' time to reach a viewer.
const MARK_DELAY_PACKETS: usize = 15;

/// Checks that a camera has each packet once that was said under the mark, and none of the others.
fn assert_follows_mark(packets: &[u32], [marked, unmarked]: &[BTreeSet<u32>; 2]) {
    let distinct = BTreeSet::from_iter(packets.iter().copied());
    assert_eq!(distinct.len(), packets.len(), "speech is repeated");
    assert!(distinct.is_disjoint(unmarked), "speech is recorded without the mark");
    let due = marked.len() - if unmarked.is_empty() { 0 } else { MARK_DELAY_PACKETS };
    assert!(marked.iter().take(due).all(|it| distinct.contains(it)), "speech is lost");
}

/// A recorded call in which a guide has begun to talk. Returns the camera and the guide too.
fn call_with_guide(record: RecordMode) -> (World, usize, usize) {
    let mut world = World::new(3, 1000.0);
    let camera = add_camera(&mut world, 1, record, "first");
    let guide = join(&mut world, "guide", "gus");
    world.run(2500);
    talk(&mut world, &[guide], 500);
    (world, camera, guide)
}

#[test]
fn what_is_said_under_the_mark_between_two_takes_of_a_stream_reaches_the_second() {
    for gap_ms in [1000, 6000] {
        let (mut world, first, guide) = call_with_guide(RecordMode::Top);
        world.nodes[first] = Node::Dead;
        let said = speak(&mut world, guide, gap_ms);
        assert!(said[0].len() >= 50 && said[1].is_empty() == (gap_ms == 1000));
        let second = add_camera(&mut world, 2, RecordMode::Top, "first");
        world.run(1000);
        assert_follows_mark(&recorded(&world, second), &said);
    }
}

#[test]
fn no_talk_passes_to_another_stream_or_from_a_take_that_was_not_recorded() {
    for (record, stream) in [(RecordMode::Top, "second"), (RecordMode::Off, "first")] {
        let (mut world, first, guide) = call_with_guide(record);
        world.nodes[first] = Node::Dead;
        talk(&mut world, &[guide], 1000);
        let second = add_camera(&mut world, 2, RecordMode::Top, stream);
        world.run(1000);
        assert_eq!(recorded(&world, second), [0u32; 0]);
        // The first of these repeats the packet before it.
        world.run(20);
        let said = speak(&mut world, guide, 500);
        world.run(200);
        assert_follows_mark(&recorded(&world, second), &said);
    }
}

#[test]
fn a_camera_that_was_cut_off_gets_what_was_said_under_the_mark_meanwhile() {
    for away_ms in [600, 1500, 5000] {
        let (mut world, camera, guide) = call_with_guide(RecordMode::Top);
        let away = std::mem::replace(&mut world.nodes[camera], Node::Dead);
        let said = speak(&mut world, guide, away_ms);
        world.nodes[camera] = away;
        world.run(2000);
        assert_follows_mark(&recorded(&world, camera), &said);
    }
}

#[test]
fn a_camera_that_waits_for_pictures_keeps_the_mark_up_and_records_all_talk() {
    let (mut world, camera, guide) = call_with_guide(RecordMode::Top);
    world.wires.test_films = true;
    // Its frames have long been saved, or given up on, by the end of this.
    let said = speak(&mut world, guide, 45_000);
    world.run(200);
    assert!(said[1].is_empty(), "the mark has fallen");
    assert_follows_mark(&recorded(&world, camera), &said);
}

#[test]
fn the_mark_falls_while_no_camera_is_there_to_record_voices() {
    for is_same_camera in [true, false] {
        let mut world = World::new(4, 1000.0);
        let camera = world.add_camera_of("hall", 0, take(1), RecordMode::Top);
        let people = ["ann", "bob", "cat", "dan"].map(|name| join(&mut world, "speaker", name));
        let marks = |world: &World| people.map(|it| is_marked(world, it));
        world.run(2500);
        world.wires.test_films = true;
        world.run(10_000);
        assert_eq!(marks(&world), [true; 4], "a camera without pictures records voices");

        let away = std::mem::replace(&mut world.nodes[camera], Node::Dead);
        for _ in 0..3 {
            world.run(3500);
            assert_eq!(marks(&world), [false; 4], "the mark is up");
        }
        if is_same_camera {
            world.nodes[camera] = away;
        } else {
            world.add_camera_of("hall", 0, take(2), RecordMode::Top);
        }
        world.run(500);
        assert_eq!(marks(&world), [true; 4], "{is_same_camera}");
    }
}

#[test]
fn speech_that_was_held_up_goes_whole_to_the_camera_alone() {
    for packets in [75, 400] {
        let mut world = World::new(5, 1000.0);
        let camera = add_camera(&mut world, 1, RecordMode::Top, "first");
        let listener = join(&mut world, "listener", "lea");
        let speakers = ["ann", "bob", "cat", "dan"].map(|name| join(&mut world, "speaker", name));
        world.run(2500);
        for (nth, speaker) in (0..).zip(speakers) {
            act(&mut world, speaker, |viewer, _, net| {
                for index in nth * packets..(nth + 1) * packets {
                    viewer.speak(index, vec![7; 80].into(), net);
                }
            });
            world.run(1000);
        }
        let mut indices = recorded(&world, camera);
        indices.sort_unstable();
        assert_eq!(indices, Vec::from_iter(0..4 * packets), "speech is lost");
        assert!(voices(&world, listener).len() < 4 * 50, "a burst has reached a listener");
    }
}

#[test]
#[should_panic(expected = "speech is lost")]
fn known_issue_what_is_said_before_the_mark_falls_is_lost_if_its_stream_never_returns() {
    let (mut world, first, guide) = call_with_guide(RecordMode::Top);
    world.nodes[first] = Node::Dead;
    let said = speak(&mut world, guide, 4000);
    let second = add_camera(&mut world, 2, RecordMode::Top, "second");
    world.run(1000);
    assert_follows_mark(&recorded(&world, second), &said);
}

#[test]
#[should_panic(expected = "the talk is late")]
fn known_issue_what_is_said_between_two_takes_is_recorded_when_the_second_begins() {
    let (mut world, first, guide) = call_with_guide(RecordMode::Top);
    world.nodes[first] = Node::Dead;
    talk(&mut world, &[guide], 1500);
    let second = add_camera(&mut world, 2, RecordMode::Top, "first");
    world.run(1000);
    let Node::Camera(.., outputs) = &world.nodes[second] else { panic!("not a camera") };
    for output in outputs {
        if let camera::Output::Voice(at, voice) = output {
            let late_ms = at.0 / 1000 - 20 * i64::from(voice.index);
            assert!(late_ms < 500, "the talk is late by {late_ms} ms");
        }
    }
}
