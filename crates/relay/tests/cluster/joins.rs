//! A newcomer to a take of real pictures measures its link, and is sent its first chain at once.

use panorelay_proto::machine::Net;
use panorelay_proto::take::Take;
use panorelay_proto::units::{Rate, TimeDelta};
use panorelay_proto::wire::Message;

use crate::tickets::{Puppet, door, hello};
use crate::world::{TOKEN, World, take};

/// A call with a base of 0.3 Mbit/s.
fn running(relays: u32, top_mbps: f64) -> World {
    let level_rates = [0.2, 0.4, top_mbps].map(Rate::mbps);
    let mut world = World::new(relays, 1000.0);
    world.add_camera(0, Take { base_rate: Rate::mbps(0.3), level_rates, ..take(1) });
    world.run(200);
    world.add_viewer(0);
    world.run(1000);
    world
}

/// The longest that a picture stands for any of several viewers, who join at each relay and each frame of a chain.
fn longest_gap(top_mbps: f64) -> TimeDelta {
    let mut world = running(3, top_mbps);
    for nth in 0..48 {
        let viewer = world.add_viewer(nth % 3);
        world.run(293);
        assert_eq!(world.wires.conns_of(viewer).len(), 2, "only its edge and its standby are kept");
    }
    world.run(300);
    assert!(world.viewers().all(|it| it.last_picture.is_some()));
    world.viewers().map(|it| it.longest_gap).max().unwrap()
}

#[test]
fn the_first_pictures_of_a_slight_base_come_evenly_wherever_the_viewer_enters() {
    // A frame lasts 48 ms while the buffer fills.
    let gaps = [31.0, 29.0].map(longest_gap);
    assert_eq!(gaps.map(|gap| gap < TimeDelta::ms(50)), [true, false], "{gaps:?}");
}

#[test]
fn a_newcomer_that_stays_is_sent_packets_that_are_numbered_on_from_its_train() {
    let mut world = running(1, 31.0);
    let address = door(&world, 0);
    let viewer = Puppet::join(&mut world, address, TOKEN, None).acknowledging(&mut world);
    world.run(100);
    let untold = |world: &World| world.wires.receivers[&viewer.node].untold();
    assert_eq!(untold(&world), 3);
    let (train_bytes, ticket) = (viewer.bytes(&world), viewer.ticket(&world));
    world.wires.send(viewer.conn, Message::Join { hello: hello(TOKEN), ticket });
    world.run(50);
    viewer.report(&mut world);
    world.run(25);
    let bytes = viewer.bytes(&world) - train_bytes;
    assert!(bytes > 1400 && untold(&world) * 1200 >= bytes - 100, "{bytes} bytes");
}
