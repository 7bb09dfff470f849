//! Voices, pointers and the list of participants, in a running cluster.

use std::collections::BTreeSet;

use panorelay_client::viewer::{Config, Output, RoomEvent, Viewer};
use panorelay_proto::machine::Net;
use panorelay_proto::member::RelayId;
use panorelay_proto::room::{Order, ParticipantId, Presence, Role, RoomView, Ruling, Voice};
use panorelay_proto::sphere::Gaze;
use panorelay_proto::units::Time;
use panorelay_proto::wire::Reason;

use crate::calls::running;
use crate::refusals::relays;
use crate::runs::order;
use crate::world::{Node, Watched, World};

/// Adds a participant whose token has this role. A guide takes no video.
pub fn join(world: &mut World, role: &str, name: &str) -> usize {
    let (token, guide) = (format!("good {role} for {name}"), role == "guide");
    let entry = world.nodes.len();
    let node = world.add_viewer_with(entry, |config| Config { token, video: !guide, ..config });
    let presence = Presence { name: name.into(), guide, ..Presence::default() };
    act(world, node, |viewer, _, _| viewer.set_presence(presence));
    node
}

pub fn act(world: &mut World, node: usize, action: impl FnOnce(&mut Viewer, Time, &mut dyn Net)) {
    let now = world.now();
    let Node::Viewer(viewer, _) = &mut world.nodes[node] else { panic!("not a viewer") };
    action(viewer, now, &mut world.wires);
}

pub fn watched(world: &World, node: usize) -> &Watched {
    let Node::Viewer(_, watched) = &world.nodes[node] else { panic!("not a viewer") };
    watched
}

pub fn room(world: &World, node: usize) -> &RoomView {
    watched(world, node).rooms.last().expect("it has been told of the room")
}

pub fn names(room: &RoomView) -> Vec<&str> {
    let mut names: Vec<_> = room.participants.iter().map(|it| it.name.as_str()).collect();
    names.sort_unstable();
    names
}

/// Has these participants speak for so long, with a packet every 20 ms.
pub fn talk(world: &mut World, speakers: &[usize], ms: i64) {
    for _ in 0..ms / 20 {
        for &speaker in speakers {
            act(world, speaker, |viewer, now, net| {
                viewer.speak((now.0 / 20_000) as u32, vec![7; 40].into(), net);
            });
        }
        world.run(20);
    }
}

/// Who was heard, when, and which packet it was.
pub fn voices(world: &World, node: usize) -> Vec<(ParticipantId, Time, u32)> {
    let voice = |(at, event): &(Time, RoomEvent)| match *event {
        RoomEvent::Voice(Voice { from, index, .. }) => Some((from, *at, index)),
        _ => None,
    };
    watched(world, node).signals.iter().filter_map(voice).collect()
}

#[test]
fn the_loss_of_any_relay_interrupts_voices_briefly_and_loses_nobody_from_the_list() {
    for dead in 0..3 {
        let mut world = running(3, 1000.0, 0);
        let people = [("guide", "gus"), ("speaker", "ann"), ("speaker", "bob")];
        let people = people.map(|(role, name)| join(&mut world, role, name));
        world.run(2500);
        let told = people.map(|node| watched(&world, node).rooms.len() - 1);
        talk(&mut world, &people[..2], 1000);
        world.kill(RelayId(dead));
        talk(&mut world, &people[..2], 4000);

        for (node, told) in people.into_iter().zip(told) {
            for view in &watched(&world, node).rooms[told..] {
                assert_eq!(names(view), ["ann", "bob", "gus"], "relay {dead} died");
            }
            for speaker in &people[..2] {
                let id = room(&world, *speaker).you;
                let heard: Vec<_> =
                    voices(&world, node).into_iter().filter(|it| it.0 == id).collect();
                if node == *speaker {
                    assert_eq!(heard, [], "it heard itself");
                    continue;
                }
                assert!(heard.len() > 225, "{} of 250 packets", heard.len());
                for pair in heard.windows(2) {
                    assert!(pair[1].2 > pair[0].2 && (pair[1].1 - pair[0].1).as_ms() < 400.0);
                }
            }
        }
        assert!(watched(&world, people[0]).last_picture.is_none(), "the guide got video");
    }
}

#[test]
fn four_are_heard_at_once_and_the_guide_is_always_one_of_them() {
    let mut world = running(3, 1000.0, 0);
    let [guide, listener] =
        [("guide", "gus"), ("listener", "lea")].map(|it| join(&mut world, it.0, it.1));
    let mut speakers: Vec<_> =
        (0..6).map(|n| join(&mut world, "speaker", &n.to_string())).collect();
    world.run(2500);
    talk(&mut world, &speakers, 500);
    speakers.push(guide);
    talk(&mut world, &speakers, 500);
    let lately =
        voices(&world, listener).into_iter().filter(|it| (world.now() - it.1).as_ms() < 200.0);
    let heard: BTreeSet<_> = lately.map(|it| it.0).collect();
    assert!(
        heard.len() <= 4 && heard.len() > 2 && heard.contains(&room(&world, guide).you),
        "{heard:?}"
    );
}

#[test]
fn only_a_guide_rules_and_whoever_is_put_out_stays_out_though_every_home_changes() {
    let mut world = running(4, 1000.0, 0);
    let people = [("guide", "gus"), ("speaker", "ann"), ("listener", "lea")];
    let [guide, ann, lea] = people.map(|(role, name)| join(&mut world, role, name));
    world.run(2500);
    let [ann_id, lea_id] = [ann, lea].map(|node| room(&world, node).you);
    act(&mut world, ann, |viewer, _, net| viewer.rule(lea_id, Ruling::Allowed, net));
    act(&mut world, ann, |viewer, now, net| viewer.look_here(now, Gaze::default(), net));
    talk(&mut world, &[lea], 1500);
    assert!([guide, ann, lea].iter().all(|&node| watched(&world, node).signals.is_empty()));

    act(&mut world, guide, |viewer, _, net| viewer.rule(lea_id, Ruling::Allowed, net));
    act(&mut world, guide, |viewer, _, net| viewer.rule(ann_id, Ruling::Muted, net));
    world.run(1500);
    assert_eq!([ann, lea].map(|node| room(&world, node).role), [Role::Listener, Role::Speaker]);
    talk(&mut world, &[ann, lea], 200);
    let heard: BTreeSet<_> = voices(&world, guide).iter().map(|it| it.0).collect();
    assert_eq!(heard, [lea_id].into());

    act(&mut world, guide, |viewer, _, net| viewer.rule(ann_id, Ruling::Removed, net));
    for _ in 0..2 {
        world.run(3000);
        world.kill(crate::calls::ingest(&world));
    }
    world.run(3000);
    let again = join(&mut world, "speaker", "ann");
    world.run(3000);
    let last = watched(&world, ann).notes.last();
    assert!(matches!(last, Some(Output::Dropped(it)) if it.reason == Reason::Removed), "{last:?}");
    let Watched { notes, last_picture, .. } = watched(&world, again);
    assert!(
        matches!(&notes[..], [Output::Refused(it)] if it.reason == Reason::Removed),
        "{notes:?}"
    );
    assert!(last_picture.is_none());
    assert_eq!(names(room(&world, guide)), ["gus", "lea"]);
}

#[test]
fn whoever_is_put_out_is_not_admitted_by_a_relay_that_has_not_heard_of_it() {
    let mut world = running(8, 1000.0, 0);
    let [guide, ann] =
        [("guide", "gus"), ("speaker", "ann")].map(|it| join(&mut world, it.0, it.1));
    world.run(2500);
    let ann_id = room(&world, ann).you;
    act(&mut world, guide, |viewer, _, net| viewer.rule(ann_id, Ruling::Removed, net));
    world.run(3000);
    // Each attempt enters by the next relay, and most relays have no viewer of the call.
    for _ in 0..8 {
        let again = join(&mut world, "speaker", "ann");
        world.run(1500);
        let Watched { notes, last_picture, .. } = watched(&world, again);
        let is_admitted = notes.iter().any(|note| matches!(note, Output::Admitted { .. }));
        assert!(!notes.is_empty() && !is_admitted && last_picture.is_none(), "{notes:?}");
    }
}

#[test]
fn a_locked_call_keeps_a_shared_link_out_though_every_home_changes() {
    let mut world = running(4, 1000.0, 0);
    let guide = join(&mut world, "guide", "gus");
    let join_by_link = |world: &mut World, entry| {
        let node = world.add_viewer_with(entry, |config| config);
        act(world, node, |viewer, _, _| viewer.set_presence(Presence::default()));
        node
    };
    let inside = join_by_link(&mut world, 0);
    world.run(2500);
    act(&mut world, inside, |viewer, _, net| viewer.lock(true, net));
    world.run(1500);
    assert!(!room(&world, guide).locked, "only a guide locks");

    act(&mut world, guide, |viewer, _, net| viewer.lock(true, net));
    world.run(500);
    let mut outside = Vec::new();
    for _ in 0..2 {
        outside.extend((0..4).map(|entry| join_by_link(&mut world, entry)));
        world.run(3000);
        world.kill(crate::calls::ingest(&world));
    }
    let named = join(&mut world, "listener", "lea");
    world.run(6000);
    let is_watching = |world: &World, node| {
        watched(world, node).last_picture.is_some_and(|(at, _)| (world.now() - at).as_ms() < 500.0)
    };
    assert!(is_watching(&world, inside) && is_watching(&world, named));
    for &node in &outside {
        let Watched { notes, last_picture, .. } = watched(&world, node);
        let is_locked_out =
            |note: &Output| matches!(note, Output::Refused(it) if it.reason == Reason::Locked);
        assert!(last_picture.is_none() && notes.iter().any(is_locked_out), "{notes:?}");
    }

    act(&mut world, guide, |viewer, _, net| viewer.lock(false, net));
    world.run(12_000);
    assert!(outside.iter().all(|&node| is_watching(&world, node)));
}

#[test]
fn a_flood_of_voice_on_many_connections_costs_listeners_one_voice_and_silences_nobody() {
    let mut world = running(3, 1000.0, 0);
    let [ann, lea] =
        [("speaker", "ann"), ("listener", "lea")].map(|it| join(&mut world, it.0, it.1));
    let mut windows = Vec::new();
    for _ in 0..2 {
        windows.push(join(&mut world, "speaker", "eve"));
        world.run(2500);
    }
    for step in 0..250 {
        for (offset, &window) in (0..).step_by(1 << 20).zip(&windows) {
            act(&mut world, window, |viewer, _, net| {
                for index in 20 * step..20 * (step + 1) {
                    viewer.speak(offset + index, vec![1; 120].into(), net);
                }
            });
        }
        talk(&mut world, &[ann], 20);
    }
    world.run(200);
    let ann = room(&world, ann).you;
    let (of_ann, of_eve): (Vec<_>, Vec<_>) =
        voices(&world, lea).into_iter().partition(|it| it.0 == ann);
    assert_eq!(of_ann.len(), 250);
    // 100 kbit/s is 40 such datagrams a second, and each has two packets.
    assert!((100..=2 * 40 * 11 / 2).contains(&of_eve.len()), "{} of 10,000", of_eve.len());
}

#[test]
fn a_pointer_and_a_look_here_reach_everyone_and_a_flood_reaches_nobody_faster() {
    let mut world = running(3, 1000.0, 0);
    let people = [("guide", "gus"), ("speaker", "ann"), ("listener", "lea")];
    let [guide, ann, lea] = people.map(|(role, name)| join(&mut world, role, name));
    world.run(2500);
    let (spot, [guide_id, ann_id]) =
        (Gaze::new(120.0, -10.0), [guide, ann].map(|it| room(&world, it).you));
    act(&mut world, guide, |viewer, now, net| viewer.look_here(now, spot, net));
    act(&mut world, ann, |viewer, _, net| viewer.point(spot, net));
    world.run(500);
    let events: Vec<_> = watched(&world, lea).signals.iter().map(|it| it.1.clone()).collect();
    assert!(events.len() == 2 && events.contains(&RoomEvent::LookHere(guide_id, spot)));
    assert!(events.contains(&RoomEvent::Pointer(ann_id, spot)));

    for _ in 0..1000 {
        act(&mut world, ann, |viewer, _, net| (0..10).for_each(|_| viewer.point(spot, net)));
        world.run(1);
    }
    assert!(watched(&world, lea).signals.len() < 50, "of 10,000");
}

#[test]
fn in_a_tour_the_guide_sees_hands_and_a_heat_map_and_nobody_sees_a_gaze() {
    let mut world = running(3, 1000.0, 0);
    let guide = join(&mut world, "guide", "gus");
    let first = join(&mut world, "listener", "0");
    world.run(2500);
    assert!(room(&world, guide).participants.iter().any(|it| it.gaze == Some([45, 45])));

    let crowd: Vec<_> = (1..123).map(|n| join(&mut world, "listener", &n.to_string())).collect();
    let hand = Presence { name: "<b>\nhand</b>".into(), hand: true, ..Presence::default() };
    act(&mut world, crowd[0], |viewer, _, _| viewer.set_presence(hand));
    world.run(4000);
    let (guides, others) = (room(&world, guide), room(&world, first));
    assert_eq!((names(guides), guides.audience), (vec!["<b>hand</b>", "gus"], 123));
    assert_eq!(guides.heat.iter().max(), Some(&123));
    assert!(guides.participants.iter().all(|it| it.gaze.is_none()));
    assert_eq!((names(others), others.audience, others.heat.len()), (vec!["gus"], 120, 0));

    let pointer = join(&mut world, "speaker", "pat");
    world.run(2500);
    assert_eq!(names(room(&world, first)), ["gus"]);
    act(&mut world, pointer, |viewer, _, net| viewer.point(Gaze::default(), net));
    world.run(1500);
    assert_eq!(names(room(&world, first)), ["gus", "pat"], "a pointer needs its name");
}

#[test]
fn a_tour_stays_one_and_keeps_its_room_when_its_guide_has_left() {
    // No relay has over 40 of them.
    let mut world = running(3, 14.0, 0);
    let guide = join(&mut world, "guide", "gus");
    let crowd = Vec::from_iter((0..60).map(|n| join(&mut world, "listener", &n.to_string())));
    world.run(6000);
    let told = Vec::from_iter(crowd.iter().map(|&it| watched(&world, it).rooms.len() - 1));
    world.nodes[guide] = Node::Dead;
    world.run(15_000);
    let newcomer = join(&mut world, "speaker", "ann");
    world.run(2500);
    assert_eq!(room(&world, newcomer).role, Role::Speaker);
    for (node, told) in crowd.into_iter().zip(told) {
        for view in &watched(&world, node).rooms[told..] {
            assert!(view.audience > 40 && names(view).iter().all(|&it| it == "gus"), "{view:?}");
        }
        assert_eq!(names(room(&world, node)), [""; 0]);
    }
}

#[test]
fn a_guide_who_passes_through_a_relay_that_is_cut_off_loses_nobody_from_the_list() {
    for (others, cut, wait_ms) in (0..12).map(|it| (it % 3, it / 3 % 2, it as i64 / 6 * 300)) {
        let mut world = running(3, 1000.0, others);
        let guide = join(&mut world, "guide", "gus");
        ["a", "b", "c", "d"].iter().for_each(|name| _ = join(&mut world, "speaker", name));
        world.run(4000);
        let paths = relays(&world, guide).map(Option::unwrap);
        let from = watched(&world, guide).rooms.len();
        world.is_cut = Box::new(move |a, b| (a == paths[cut]) != (b == paths[cut]));
        world.run(wait_ms);
        // Its other relay stands still, as on an overloaded machine.
        let stalls = |it: &Node| matches!(it, Node::Shard(id, _) if *id == paths[1 - cut]);
        let shards = world.nodes.iter_mut().enumerate().filter(|(_, it)| stalls(it));
        let stalled: Vec<_> =
            shards.map(|(node, it)| (node, std::mem::replace(it, Node::Dead))).collect();
        world.run(900);
        stalled.into_iter().for_each(|(node, it)| world.nodes[node] = it);
        world.run(5000);
        for room in &watched(&world, guide).rooms[from..] {
            assert_eq!(room.participants.len(), 5 + others, "{others} {cut} {wait_ms}");
        }
    }
}

#[test]
fn the_list_follows_who_leaves_at_the_last_relay_of_a_call_without_a_camera() {
    let mut world = running(2, 1000.0, 0);
    let (guide, ann) = (join(&mut world, "guide", "gus"), join(&mut world, "speaker", "ann"));
    world.run(3000);
    world.kill(relays(&world, guide)[1].unwrap());
    let cameras = world.nodes.iter_mut().filter(|it| matches!(it, Node::Camera(..)));
    cameras.for_each(|it| *it = Node::Dead);
    world.run(5000);
    world.wires.sender = ann;
    act(&mut world, ann, |viewer, _, net| viewer.leave(net));
    // A relay lists a short connection for 5 s more, and the viewer holds a list back for 2 s.
    world.run(9000);
    assert_eq!(names(room(&world, guide)), ["gus"]);
}

/// The longest that a far listener goes without one of four voices, when `strike` hits its edge. That
/// is the ingest, in a call so large that the speakers are on other relays too.
fn longest_silence_ms(has_camera: bool, strike: fn(&mut World, RelayId)) -> f64 {
    let mut world = running(4, 10_000.0, 200);
    let edge = crate::calls::ingest(&world);
    let mut join_where = |role, is_on_edge: bool| {
        let found = (0..40).find_map(|_| {
            let name = world.nodes.len().to_string();
            let node = join(&mut world, role, &name);
            world.wires.far.node = is_on_edge.then_some(node);
            world.run(if is_on_edge { 1000 } else { 200 });
            (is_on_edge == (watched(&world, node).edge == Some(edge))).then_some(node)
        });
        found.expect("viewers are spread over the relays")
    };
    let speakers = [(); 4].map(|()| join_where("speaker", false));
    let listener = join_where("listener", true);
    if !has_camera {
        *world.nodes.iter_mut().find(|it| matches!(it, Node::Camera(..))).unwrap() = Node::Dead;
    }
    talk(&mut world, &speakers, 1500);
    assert_eq!(watched(&world, listener).edge, Some(edge));
    strike(&mut world, edge);
    talk(&mut world, &speakers, 2000);
    let heard = voices(&world, listener);
    let longest = |speaker| {
        let id = room(&world, speaker).you;
        let times = heard.iter().filter(|it| it.0 == id).map(|it| it.1).chain([world.now()]);
        let times: Vec<_> = times.collect();
        assert!(times.len() > 70, "it was hardly heard");
        times.windows(2).map(|pair| (pair[1] - pair[0]).as_ms()).fold(0.0, f64::max)
    };
    let longest = speakers.map(longest).into_iter().fold(0.0, f64::max);
    assert!(longest > 150.0, "no voice depended on that relay");
    longest
}

fn cut_off(world: &mut World, relay: RelayId) {
    world.is_cut = Box::new(move |from, to| from == relay || to == relay);
}

#[test]
fn voices_are_back_within_half_a_second_when_the_ingest_is_cut_off_from_the_other_relays() {
    let ms = longest_silence_ms(true, cut_off);
    assert!(ms < 500.0, "{ms} ms");
}

#[test]
fn without_a_camera_voices_are_back_within_half_a_second_when_a_relay_dies() {
    let ms = longest_silence_ms(false, World::kill);
    assert!(ms < 500.0, "{ms} ms");
}

#[test]
fn without_a_camera_voices_are_back_within_half_a_second_when_a_relay_is_cut_off() {
    let ms = longest_silence_ms(false, cut_off);
    assert!(ms < 500.0, "{ms} ms");
}

#[test]
fn a_relay_whose_packets_to_its_peers_stutter_interrupts_no_voice() {
    for (sick, period) in [8, 7, 9].into_iter().flat_map(|it| [2, 0, 1, 3, 4].map(|id| (id, it))) {
        let mut world = running(5, 8.0, 0);
        let people: Vec<_> = (0..10).map(|n| join(&mut world, "speaker", &n.to_string())).collect();
        world.run(2500);
        talk(&mut world, &people[..4], 1000);
        for round in 0..60 {
            let is_mute = round < 40 && round % period != 0;
            world.is_cut = Box::new(move |from, _| is_mute && from == RelayId(sick));
            talk(&mut world, &people[..4], 100);
        }
        for (&node, &speaker) in
            people.iter().flat_map(|it| people[..4].iter().map(move |s| (it, s)))
        {
            let id = room(&world, speaker).you;
            let heard: Vec<_> = voices(&world, node).into_iter().filter(|it| it.0 == id).collect();
            let has_gap = heard.windows(2).any(|pair| (pair[1].1 - pair[0].1).as_ms() > 500.0);
            assert!(!has_gap, "a voice had a gap");
        }
    }
}

#[test]
fn a_guide_whom_the_owner_has_muted_is_told_so_and_is_listed_without_a_microphone() {
    let mut world = running(2, 1000.0, 0);
    let [gus, ann] = [("guide", "gus"), ("speaker", "ann")].map(|it| join(&mut world, it.0, it.1));
    let presence = Presence { guide: true, microphone: true, ..Presence::default() };
    act(&mut world, gus, |viewer, _, _| viewer.set_presence(presence));
    world.run(2500);
    let id = room(&world, gus).you;
    for (ruling, is_muted) in [(Ruling::Muted, true), (Ruling::Allowed, false)] {
        order(&mut world, 0, Some(Order::Rule(id, ruling)));
        world.run(2000);
        let listed = room(&world, ann).participants.iter().find(|it| it.id == id).unwrap();
        assert_eq!((room(&world, gus).muted, listed.microphone), (is_muted, !is_muted));
    }
}
