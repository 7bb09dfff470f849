//! The guide's decisions hold at every relay for as long as the call, and the guide sees whom to make
//! them about.

use panorelay_client::viewer::{Config, Output};
use panorelay_proto::decisions::MAX_RULED;
use panorelay_proto::machine::Net;
use panorelay_proto::member::RelayId;
use panorelay_proto::room::{ParticipantId, Presence, Role, Ruling};
use panorelay_proto::wire::{Datagram, Message, Reason, Signal, SignalBody};

use crate::calls::{ingest, ranked, running};
use crate::room::{act, join, names, room, voices, watched};
use crate::tickets::{LINK, Puppet, admitted, door, knock, lock, shards};
use crate::world::{Node, Watched, World, take};

const EVE: &str = "good speaker for eve";

pub fn rule(world: &mut World, guide: usize, participant: ParticipantId, ruling: Ruling) {
    act(world, guide, |viewer, _, net| viewer.rule(participant, ruling, net));
}

/// A call whose guide has locked it and removed [`EVE`]. Returns the guide too.
pub fn guarded(relays: u32) -> (World, usize) {
    guard(running(relays, 1000.0, 0))
}

/// The same in any running call.
pub fn guard(mut world: World) -> (World, usize) {
    let [guide, eve] =
        [("guide", "gus"), ("speaker", "eve")].map(|it| join(&mut world, it.0, it.1));
    world.run(2500);
    let id = room(&world, eve).you;
    rule(&mut world, guide, id, Ruling::Removed);
    lock(&mut world, guide);
    (world, guide)
}

#[track_caller]
pub fn assert_guarded(world: &mut World) {
    for relay in 0..world.members.len() as u32 {
        let knocks = [LINK, EVE].map(|token| knock(world, relay, token));
        world.run(1500);
        assert_eq!(knocks.map(|it| it.refusal(world)), [Reason::Locked, Reason::Removed].map(Some));
    }
}

pub fn restart(world: &mut World, relays: &[u32]) {
    relays.iter().for_each(|&relay| world.kill(RelayId(relay)));
    world.run(3000);
    let list = world.members.clone().into();
    relays.iter().for_each(|&relay| world.start(RelayId(relay), &list));
    world.run(9000);
}

pub fn stop_camera(world: &mut World) {
    let cameras = world.nodes.iter_mut().filter(|node| matches!(node, Node::Camera(..)));
    cameras.for_each(|camera| *camera = Node::Dead);
}

pub fn leave(world: &mut World, node: usize) {
    act(world, node, |viewer, _, net| viewer.leave(net));
    world.run(3000);
}

#[test]
fn no_shard_feeds_renews_or_obeys_a_removed_guide_that_has_kept_its_ticket() {
    let mut world = running(5, 1000.0, 0);
    let token = "good guide for eve";
    let ticket = admitted(&mut world, token);
    world.run(1500);
    let [guide, eve] = [("guide", "gus"), ("guide", "eve")].map(|it| join(&mut world, it.0, it.1));
    world.run(2500);
    let [guide_id, eve_id] = [guide, eve].map(|node| room(&world, node).you);
    rule(&mut world, guide, eve_id, Ruling::Removed);
    world.run(1500);
    for shard in shards(&world) {
        let again = Puppet::join(&mut world, shard, token, ticket.clone());
        let presence = Presence { guide: true, ..Presence::default() };
        world.wires.send(again.conn, Message::Presence(presence));
        world.wires.send(
            again.conn,
            Message::Rule { participant: guide_id, ruling: Ruling::Removed, turn: None },
        );
        again.watch(&mut world, 1000);
        assert_eq!(again.refusal(&world), Some(Reason::Removed));
        assert!(!again.was_fed(&world) && again.ticket(&world).is_none());
    }
    assert!(knock(&mut world, 0, "good guide for gus").is_assigned(&world));
}

#[test]
fn a_relay_that_had_not_heard_of_the_call_obeys_its_guide_once_it_has() {
    for relay in 0..5 {
        let mut world = running(5, 1000.0, 0);
        let (address, ticket) = (door(&world, relay), admitted(&mut world, "good guide"));
        let guide = Puppet::join(&mut world, address, "good guide", ticket);
        let presence = Presence { guide: true, ..Presence::default() };
        world.wires.send(guide.conn, Message::Presence(presence));
        world.wires.send(guide.conn, Message::Lock { locked: true, turn: None, undoes: false });
        world.run(1500);
        assert_eq!(knock(&mut world, 0, LINK).refusal(&world), Some(Reason::Locked));
    }
}

#[test]
fn decisions_outlast_relays_that_restart_in_turn_while_nobody_watches() {
    let (mut world, guide) = guarded(2);
    leave(&mut world, guide);
    world = world.without_catalog();
    restart(&mut world, &[0]);
    restart(&mut world, &[1]);
    assert_guarded(&mut world);
}

#[test]
fn decisions_outlast_all_relays_restarting_at_once_under_a_guide_who_stays() {
    let (mut world, _) = guarded(2);
    stop_camera(&mut world);
    world = world.without_catalog();
    restart(&mut world, &[0, 1]);
    world.add_camera(0, take(2));
    world.run(2000);
    assert_guarded(&mut world);
}

#[test]
fn decisions_outlast_all_relays_restarting_at_once_under_a_camera_that_runs_on() {
    let (mut world, guide) = guarded(2);
    leave(&mut world, guide);
    world = world.without_catalog();
    restart(&mut world, &[0, 1]);
    assert_guarded(&mut world);
}

#[test]
fn decisions_outlast_a_camera_that_restarts_in_an_empty_call_but_not_the_call() {
    let (mut world, guide) = guarded(2);
    leave(&mut world, guide);
    stop_camera(&mut world);
    world.run(60_000);
    assert!(world.hall().is_empty());
    world.add_camera(0, take(2));
    world.run(2000);
    assert_guarded(&mut world);

    stop_camera(&mut world);
    world.run(660_000);
    world.add_camera(0, take(3));
    world.run(2000);
    assert!(knock(&mut world, 0, LINK).is_assigned(&world));
}

/// As a relay becomes a home it seeks fewer relays, and then more as it finds those silent.
#[test]
fn a_new_home_waits_only_once_for_the_briefings_of_relays_that_are_dead() {
    for camera_ms in [50, 100, 150, 200] {
        let mut world = running(4, 1000.0, 0);
        let (ranked, ticket) = (ranked(&world.members), admitted(&mut world, LINK));
        stop_camera(&mut world);
        ranked.iter().for_each(|&relay| world.kill(relay));
        let list = world.members.clone().into();
        ranked[..2].iter().for_each(|&relay| world.start(relay, &list));
        let (address, asked_at) = (door(&world, ranked[0].0), world.now());
        let viewer = Puppet::join(&mut world, address, LINK, ticket);
        world.run(camera_ms);
        world.add_camera(ranked[0].0 as usize, take(2));
        while !viewer.was_fed(&world) {
            assert!((world.now() - asked_at).as_ms() < 700.0, "no picture yet");
            viewer.report(&mut world);
            world.run(20);
        }
    }
}

#[test]
fn a_new_ingest_admits_nobody_before_it_has_heard_of_the_lock() {
    let mut world = running(3, 1000.0, 0);
    let first = ingest(&world);
    world.kill(first);
    world.run(3000);
    let guide = join(&mut world, "guide", "gus");
    world.run(3000);
    lock(&mut world, guide);
    let list = world.members.clone().into();
    world = world.without_catalog();
    world.start(first, &list);
    world.run(5000);
    stop_camera(&mut world);
    world.run(35_000);
    let waiting = knock(&mut world, first.0, LINK);
    world.run(1000);
    world.add_camera(first.0 as usize, take(2));
    let address = door(&world, first.0);
    let come = |_| {
        world.run(10);
        Puppet::join(&mut world, address, LINK, None)
    };
    let meanwhile: Vec<_> = (0..30).map(come).collect();
    world.run(2700);
    assert!(meanwhile.iter().all(|it| it.refusal(&world) == Some(Reason::Locked)));
    assert_eq!((ingest(&world), waiting.refusal(&world)), (first, Some(Reason::Locked)));
}

#[test]
fn after_hundreds_of_removals_the_first_still_holds_everywhere_and_muting_works() {
    let (mut world, guide) = guarded(2);
    let ann = join(&mut world, "speaker", "ann");
    for other in 1..=300 {
        rule(&mut world, guide, ParticipantId(other), Ruling::Removed);
        world.run(200);
    }
    let id = room(&world, ann).you;
    rule(&mut world, guide, id, Ruling::Muted);
    restart(&mut world, &[0]);
    restart(&mut world, &[1]);
    assert_guarded(&mut world);
    assert_eq!(room(&world, ann).role, Role::Listener);
}

#[test]
fn the_guide_sees_and_can_remove_a_viewer_that_sends_no_presence() {
    let mut world = running(2, 1000.0, 0);
    let guide = join(&mut world, "guide", "gus");
    let silent = world.add_viewer_with(0, |config| Config { token: LINK.into(), ..config });
    world.run(3000);
    assert_eq!(names(room(&world, guide)), ["", "gus"]);
    let id = room(&world, guide).participants[1].id;
    rule(&mut world, guide, id, Ruling::Removed);
    world.run(3000);
    assert!((world.now() - watched(&world, silent).last_picture.unwrap().0).as_ms() > 2000.0);
}

#[test]
fn the_guide_sees_a_viewer_that_watches_by_many_short_connections() {
    let mut world = running(2, 1000.0, 0);
    let guide = join(&mut world, "guide", "gus");
    let ticket = admitted(&mut world, LINK);
    world.run(2500);
    for (round, shard) in shards(&world).into_iter().cycle().take(30).enumerate() {
        let brief = Puppet::join(&mut world, shard, LINK, ticket.clone());
        brief.watch(&mut world, 150);
        world.wires.close(brief.conn);
        assert!(brief.was_fed(&world));
        assert!(round < 15 || names(room(&world, guide)) == ["", "gus"], "in round {round}");
    }
}

#[test]
fn the_guide_sees_whoever_is_heard_though_it_sends_no_reports_and_claims_no_microphone() {
    for audience in [0, 45] {
        let mut world = running(2, 1000.0, audience);
        let guide = join(&mut world, "guide", "gus");
        let (address, ticket) = (door(&world, 0), admitted(&mut world, LINK));
        let heckler = Puppet::join(&mut world, address, LINK, ticket);
        world.wires.send(heckler.conn, Message::Presence(Presence::default()));
        world.run(6000);
        for number in 0..100 {
            let (packet, previous) = (vec![7; 40].into(), Default::default());
            let body = SignalBody::Voice { index: number, packet, previous };
            let signal = Signal { from: ParticipantId(0), number, body };
            world.wires.send_datagram(heckler.conn, Datagram::Signal(signal));
            world.run(20);
        }
        let (id, ..) = voices(&world, guide)[0];
        assert!(room(&world, guide).participants.iter().any(|it| it.id == id), "among {audience}");
    }
}

#[test]
fn a_guide_is_told_when_the_call_takes_no_more_rulings_and_none_is_forgotten() {
    let (mut world, guide) = guarded(2);
    for other in 1..=MAX_RULED as u64 + 5 {
        assert!(other > 4000 || !room(&world, guide).saturated);
        rule(&mut world, guide, ParticipantId(other), Ruling::Removed);
        world.run(150);
    }
    restart(&mut world, &[0]);
    restart(&mut world, &[1]);
    assert_guarded(&mut world);
    let Watched { notes, .. } = watched(&world, guide);
    assert!(!notes.iter().any(|note| matches!(note, Output::Dropped(_))), "{notes:?}");
    assert!(room(&world, guide).saturated);
}
