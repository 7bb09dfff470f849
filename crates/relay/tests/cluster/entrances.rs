//! Whoever is let into a locked call, or back in, gets nothing from before that.

use panorelay_proto::access::ViewerId;
use panorelay_proto::catalog::RENEWAL_FRAMES;
use panorelay_proto::machine::Net;
use panorelay_proto::recording::{RecordMode, TakeSecret};
use panorelay_proto::room::{Order, Ruling};
use panorelay_proto::unit::Frame;
use panorelay_proto::wire::{Hello, Message, Reason, SnapshotRequest};

use crate::calls::running;
use crate::hostile::{address, assert_refused, hello};
use crate::runs::order;
use crate::tickets::{LINK, Puppet, admitted, shards};
use crate::world::{Node, World, take};

/// The camera's next frame, and the one from which it has been asked for keyframes.
fn camera(world: &World) -> (Frame, Frame) {
    let state = |node: &Node| match node {
        Node::Camera(camera, _, next, _) => Some((*next, camera.budget().keyframes_from)),
        _ => None,
    };
    world.nodes.iter().find_map(state).unwrap()
}

/// Runs until a keyframe and one more have reached the ingest, and returns the next frame.
pub fn begin_chain(world: &mut World) -> Frame {
    for next in [1, 2] {
        while camera(world).0 % 16 != next {
            world.run(1);
        }
    }
    world.run(20);
    camera(world).0
}

pub fn snapshot_bytes(world: &mut World, viewer: Puppet) -> u64 {
    let request = SnapshotRequest { frame: 0, tiles: (0..8).collect() };
    world.wires.send(viewer.conn, Message::Snapshot(request));
    viewer.watch(world, 100);
    let size = |message: &Message| match message {
        Message::SnapshotSize { bytes } => Some(*bytes),
        _ => None,
    };
    viewer.messages(world).iter().rev().find_map(size).unwrap()
}

#[test]
fn one_who_is_let_back_in_gets_no_earlier_frame_from_any_shard_by_its_old_ticket() {
    let (token, seat) = ("good for eve", ViewerId::named("eve").into());
    let mut world = running(3, 1000.0, 2);
    let ticket = admitted(&mut world, token);
    for address in shards(&world) {
        order(&mut world, 0, Some(Order::Rule(seat, Ruling::Removed)));
        world.run(2000);
        let first = begin_chain(&mut world);
        order(&mut world, 0, Some(Order::Rule(seat, Ruling::Admitted)));
        let eve =
            Puppet::join(&mut world, address, token, ticket.clone()).acknowledging(&mut world);
        eve.watch(&mut world, 200);
        assert_eq!(snapshot_bytes(&mut world, eve), 0);
        eve.watch(&mut world, 2000);
        let (oldest, asked) = (world.wires.oldest[&eve.node], camera(&world).1);
        assert!(oldest.min(asked) >= first, "{oldest} or {asked} is before {first}");
        assert!(snapshot_bytes(&mut world, eve) > 0);
    }
    world.assert_all_well(100);
}

#[test]
fn one_who_comes_as_the_call_is_unlocked_gets_no_frame_from_the_time_of_the_lock() {
    let mut world = running(2, 1000.0, 2);
    order(&mut world, 0, Some(Order::Lock));
    let first = begin_chain(&mut world);
    order(&mut world, 0, Some(Order::Unlock));
    let (ticket, address) = (admitted(&mut world, LINK), shards(&world)[0]);
    let eve = Puppet::join(&mut world, address, LINK, ticket).acknowledging(&mut world);
    assert_eq!(snapshot_bytes(&mut world, eve), 0);
    eve.watch(&mut world, 2000);
    assert!(world.wires.oldest[&eve.node] >= first);
    world.assert_all_well(100);
}

#[test]
fn one_who_is_let_in_can_go_back_only_to_frames_whose_chains_begin_after_that() {
    let (token, seat) = ("good for eve", ViewerId::named("eve").into());
    let mut world = World::new(2, 1000.0);
    world.add_camera_of("hall", 0, take(1), RecordMode::Fit);
    world.run(3000);
    let keyframe = begin_chain(&mut world).next_multiple_of(16);
    order(&mut world, 0, Some(Order::Rule(seat, Ruling::Admitted)));
    let (ticket, address) = (admitted(&mut world, token), shards(&world)[0]);
    let eve = Puppet::join(&mut world, address, token, ticket);
    eve.watch(&mut world, 3000);
    let pass = eve.ticket(&world).unwrap().open(&*world.keys, &"hall".parse().unwrap(), token);
    let stay = pass.unwrap().terms.stays.in_take(take(1).id).next().unwrap();
    assert!(stay.start >= keyframe + RENEWAL_FRAMES, "{stay:?}");
}

#[test]
fn one_who_is_soon_let_back_in_cannot_go_back_to_the_time_when_it_was_out() {
    let (token, seat) = ("good for eve", ViewerId::named("eve").into());
    let mut world = World::new(2, 1000.0);
    world.add_camera_of("hall", 0, take(1), RecordMode::Fit);
    world.run(3000);
    let (ticket, address) = (admitted(&mut world, token), shards(&world)[0]);
    let eve = Puppet::join(&mut world, address, token, ticket);
    eve.watch(&mut world, 2700);
    order(&mut world, 0, Some(Order::Rule(seat, Ruling::Removed)));
    assert_eq!(eve.refusal(&world), Some(Reason::Removed));
    let unseen = begin_chain(&mut world);
    world.run(300);
    order(&mut world, 0, Some(Order::Rule(seat, Ruling::Admitted)));
    let ticket = eve.ticket(&world);
    let eve = Puppet::join(&mut world, address, token, ticket);
    eve.watch(&mut world, 6000);
    let pass = eve.ticket(&world).unwrap().open(&*world.keys, &"hall".parse().unwrap(), token);
    let stays = Vec::from_iter(pass.unwrap().terms.stays.in_take(take(1).id));
    assert!(stays.len() == 2 && stays.iter().all(|it| !it.contains(&unseen)), "{stays:?}");
}

/// Some cameras of version 4 ignore requests for keyframes, on which all of the above relies.
#[test]
fn a_camera_that_may_renew_no_chains_is_refused() {
    let mut world = running(2, 1000.0, 2);
    let hello = Hello { version: 4, secret: Some(TakeSecret::new(b"old")), ..hello("yard") };
    let first = Message::Publish { hello, insist: true, records: true, ticket: None };
    let puppet = world.add_puppet(address(&world, "yard"), first);
    assert_refused(&mut world, puppet, Reason::Version);
}
