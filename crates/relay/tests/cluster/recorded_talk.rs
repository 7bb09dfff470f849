//! What is said under the mark *Recording* reaches the camera of its stream, and nothing else does.

use std::collections::BTreeSet;
use std::ops::Range;

use panorelay_client::camera;
use panorelay_proto::recording::{RecordMode, StreamId};
use panorelay_proto::room::Ruling;

use crate::room::{act, join, room, talk, voices};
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

/// Has a speaker's link deliver these packets all at once.
pub fn burst(world: &mut World, speaker: usize, indices: Range<u32>) {
    act(world, speaker, |viewer, _, net| {
        for index in indices {
            viewer.speak(index, vec![7; 80].into(), net);
        }
    });
}

#[test]
fn speech_that_was_held_up_goes_whole_to_the_camera_at_once_and_to_listeners_at_a_pace() {
    for (packets, record) in [(75, RecordMode::Top), (400, RecordMode::Top), (400, RecordMode::Off)]
    {
        let mut world = World::new(5, 1000.0);
        let camera = add_camera(&mut world, 1, record, "first");
        let listeners = ["lea", "lou", "lyn"].map(|name| join(&mut world, "listener", name));
        let speakers = ["ann", "bob", "cat", "dan"].map(|name| join(&mut world, "speaker", name));
        world.run(2500);
        for (nth, speaker) in (0..).zip(speakers) {
            burst(&mut world, speaker, nth * packets..(nth + 1) * packets);
            world.run(1000);
        }
        let mut indices = recorded(&world, camera);
        indices.sort_unstable();
        let due = if record.is_on() { 4 * packets } else { 0 };
        assert_eq!(indices, Vec::from_iter(0..due), "speech is lost");
        world.run(12_000);
        for (listener, nth) in listeners.into_iter().flat_map(|it| (0..4).map(move |nth| (it, nth)))
        {
            let mut heard = voices(&world, listener);
            heard.retain(|&(.., index)| index / packets == nth);
            let indices = Vec::from_iter(heard.iter().map(|it| it.2));
            assert_eq!(indices, Vec::from_iter(nth * packets..(nth + 1) * packets));
            for (earlier, &(_, at, _)) in heard.iter().enumerate() {
                let allowed = 21.0 + (at - heard[0].1).as_ms() / 16.0;
                assert!(earlier as f64 <= allowed, "a burst has reached a listener");
            }
        }
    }
}

#[test]
fn a_speaker_who_goes_on_after_being_held_up_is_heard_whole_and_soon_in_time_again() {
    let (mut world, _, guide) = call_with_guide(RecordMode::Off);
    let listener = join(&mut world, "listener", "lea");
    world.run(2500);
    let first = (world.now().0 / 20_000) as u32;
    world.run(3000);
    burst(&mut world, guide, first..first + 150);
    talk(&mut world, &[guide], 15_000);
    world.run(200);
    let heard = voices(&world, listener);
    assert_eq!(Vec::from_iter(heard.iter().map(|it| it.2)), Vec::from_iter(first..first + 900));
    let &(_, at, index) = heard.last().unwrap();
    assert!(at.0 / 1000 - 20 * i64::from(index) < 100);
}

#[test]
fn held_up_speech_stops_when_its_speaker_is_muted() {
    let (mut world, _, guide) = call_with_guide(RecordMode::Off);
    let speaker = join(&mut world, "speaker", "ann");
    world.run(2500);
    burst(&mut world, speaker, 0..400);
    world.run(1000);
    let muted = room(&world, speaker).you;
    act(&mut world, guide, |viewer, _, net| viewer.rule(muted, Ruling::Muted, net));
    world.run(500);
    let heard = voices(&world, guide).len();
    world.run(10_000);
    assert!((75..150).contains(&heard) && voices(&world, guide).len() == heard, "{heard}");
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

/// Only a camera can record it. The export says that 2.5 s are lost where the recording breaks off.
#[test]
fn no_more_is_said_under_the_mark_after_a_camera_has_gone_than_the_export_names_as_lost() {
    let (mut world, first, guide) = call_with_guide(RecordMode::Top);
    world.nodes[first] = Node::Dead;
    let [marked, unmarked] = speak(&mut world, guide, 4000);
    assert!(marked.len() <= 2500 / 20, "{}", marked.len());
    assert!(marked.last() < unmarked.first(), "the mark has risen again");
}

#[test]
fn what_is_said_between_two_takes_reaches_the_second_with_its_times() {
    for (silent_ms, unmarked_ms) in [(0, 0), (700, 0), (0, 9000)] {
        let (mut world, first, guide) = call_with_guide(RecordMode::Top);
        world.nodes[first] = Node::Dead;
        world.run(silent_ms);
        talk(&mut world, &[guide], 1500 - silent_ms);
        world.run(unmarked_ms);
        let second = add_camera(&mut world, 2, RecordMode::Top, "first");
        world.run(400);
        let Node::Camera(.., outputs) = &world.nodes[second] else { panic!("not a camera") };
        assert!(recorded(&world, second).len() as i64 >= (1500 - silent_ms) / 20);
        for output in outputs {
            if let camera::Output::Voice(at, voice) = output {
                let late_ms = at.0 / 1000 - 20 * i64::from(voice.index);
                assert!(late_ms.abs() < 100, "the talk is late by {late_ms} ms");
            }
        }
    }
}

#[test]
#[should_panic(expected = "speech under the mark is lost")]
fn known_issue_the_last_talk_before_the_mark_falls_does_not_reach_the_next_tiler() {
    let (mut world, first, guide) = call_with_guide(RecordMode::Top);
    world.nodes[first] = Node::Dead;
    let said = speak(&mut world, guide, 6000);
    let second = add_camera(&mut world, 2, RecordMode::Top, "first");
    world.run(1000);
    let packets = recorded(&world, second);
    assert_follows_mark(&packets, &said);
    assert!(said[0].iter().all(|it| packets.contains(it)), "speech under the mark is lost");
}
