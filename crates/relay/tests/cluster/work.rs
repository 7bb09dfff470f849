//! Long chains of tiny units take a bounded share of a core, however often they are asked for.

use panorelay_proto::access::{Pass, Ticket, ViewerId};
use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::member::RelayId;
use panorelay_proto::placement::router;
use panorelay_proto::sphere::{Layout, Projection};
use panorelay_proto::take::{Pictures, Take};
use panorelay_proto::unit::{TakeId, Track};
use panorelay_proto::units::{Rate, TimeDelta};
use panorelay_proto::wire::{Datagram, Due, Hello, Message, Report, Start, View, Want};
use panorelay_relay::Counters;

use crate::hostile::{hello, pull, report};
use crate::hostile_cameras::{crowd, declare, send, unit};
use crate::world::{TOKEN, World, take};

const FRAMES: u32 = 250;

/// One relay with the call `other`, whose 256 tiles have long chains.
fn chained(mut world: World) -> (World, ConnId) {
    let pictures = Some(Pictures {
        records_low: false,
        codec: String::new(),
        width: 7680,
        chain_frames: Some(512),
    });
    let take = Take { layout: Layout::grid(Projection::Erp, 16, 16), pictures, ..take(1) };
    let (_, camera) = declare(&mut world, 0, &take);
    for frame in 0..FRAMES {
        take.tracks()
            .for_each(|it| send(&mut world, camera, &unit(it, frame, frame.checked_sub(1), 1)));
        world.run(8);
    }
    (world, camera)
}

pub fn counted(world: &mut World, counter: fn(&Counters) -> u64) -> u64 {
    let mut sum = 0;
    world.each_shard(RelayId(0), |_, shard, _| sum += counter(&shard.status().counters));
    sum
}

/// Makes the shard of the call `other` short of CPU, and gives it a viewer of another call.
fn contend(world: &mut World) {
    let load = panorelay_relay::CpuLoad { busy: 0.85, runnable: 0.85, recorder: 0.0, lag: None };
    world.each_shard(RelayId(0), |_, shard, _| shard.set_cpu_load(load));
    let pass = Pass::new(&*world.keys, ViewerId(1), Default::default());
    let ticket = Some(Ticket::issue(&*world.keys, &"hall".parse().unwrap(), TOKEN, &pass));
    let address = router(&"other".parse().unwrap(), &world.members[0]).address;
    world.add_puppet(address, Message::Join { hello: hello("hall"), ticket });
}

/// Viewers that look at all tiles, and start afresh five times a second.
fn restart(world: &mut World, camera: ConnId, viewers: &[(usize, ConnId)], ms: u32) {
    for step in 0..ms / 20 {
        send(world, camera, &unit(Track::BASE, FRAMES + step / 25, None, 1));
        let (plain, at) = (report(world), world.now() + TimeDelta::ms(300));
        let start = Start { count: 1 + step / 10, rate: Rate::mbps(1000.0), ..Start::default() };
        let report = Report {
            view: View { fov_deg: [179; 2], ..plain.view },
            due: Some(Due { take: TakeId(1), frame: FRAMES - 1, at, has_shown: false }),
            start: Some(start),
            ..plain
        };
        for &(_, conn) in viewers {
            world.wires.send_datagram(conn, Datagram::Report(report.clone()));
        }
        world.run(20);
    }
}

#[test]
fn viewers_that_keep_starting_afresh_leave_a_busy_core_to_other_calls() {
    let (mut world, camera) = chained(World::new(1, 10_000.0));
    let viewers = crowd(&mut world, 40);
    contend(&mut world);
    restart(&mut world, camera, &viewers, 4000);
    let steps = counted(&mut world, |it| it.steps);
    assert!((50_000_000..200_000_000).contains(&steps), "{steps} steps");
}

#[test]
fn pulls_that_keep_starting_afresh_take_a_bounded_share_of_the_core_and_are_served_in_the_end() {
    let (mut world, camera) = chained(World::new(1, 10_000.0));
    let address = router(&"other".parse().unwrap(), &world.members[0]).address;
    let hello = Hello { token: "peer".into(), ..hello("other") };
    let (_, link) = world.add_puppet(address, Message::link(hello, RelayId(7)));
    for want in [Want::Base, Want::All].repeat(30) {
        world.wires.send(link, pull(want));
        world.run(2);
    }
    world.run(20);
    let steps = counted(&mut world, |it| it.steps);
    assert!(steps < 1_300_000, "{steps} steps");

    // The last pull has yet to start, and a shard that gains a viewer now lacks the tiles too.
    let viewers = crowd(&mut world, 1);
    world.run(500);
    assert!(counted(&mut world, |it| it.steps) > steps + 50_000);
    restart(&mut world, camera, &viewers, 2000);
    assert!(counted(&mut world, |it| it.bytes_to_viewers) > 1000);
}

#[test]
fn tiny_units_go_to_fewer_relays_only_while_other_calls_are_short_of_the_core() {
    let offered = [false, true].map(|is_contended| {
        let (mut world, camera) = chained(World::new(1, 10_000.0));
        if is_contended {
            contend(&mut world);
        }
        let address = router(&"other".parse().unwrap(), &world.members[0]).address;
        let hello = Hello { token: "peer".into(), ..hello("other") };
        let mut before = 0;
        for frame in FRAMES..FRAMES + 140 {
            (0..770).for_each(|it| send(&mut world, camera, &unit(Track(it), frame, None, 1)));
            for relay in (1..=10).map(RelayId).filter(|_| frame == FRAMES + 100) {
                let (_, link) = world.add_puppet(address, Message::link(hello.clone(), relay));
                world.wires.send(link, pull(Want::All));
            }
            if frame == FRAMES + 120 {
                before = counted(&mut world, |it| it.steps);
            }
            world.run(10);
        }
        (counted(&mut world, |it| it.steps) - before) / (20 * 770)
    });
    assert_eq!(offered, [10, 3]);
}

#[test]
fn a_shard_is_given_the_cached_tiles_only_once_the_call_can_afford_that() {
    let (mut world, _) = chained(World::new(1, 10_000.0));
    let address = router(&"other".parse().unwrap(), &world.members[0]).address;
    let hello = Hello { token: "peer".into(), ..hello("other") };
    let (_, link) = world.add_puppet(address, Message::link(hello, RelayId(7)));
    for want in [Want::Base, Want::All].repeat(30) {
        world.wires.send(link, pull(want));
        world.run(2);
    }
    // The last pull starts at the next tick, and overdraws the call's allowance by half a second.
    world.run(150);
    let pass = Pass::new(&*world.keys, ViewerId(1), Default::default());
    let ticket = Some(Ticket::issue(&*world.keys, &"other".parse().unwrap(), TOKEN, &pass));
    world.add_puppet(address, Message::Join { hello: crate::hostile::hello("other"), ticket });
    // The shard's copy of 190,000 units shows in what is allocated.
    let [at_once, later] =
        [20, 1000].map(|ms| allocation_counter::measure(|| world.run(ms)).bytes_total >> 20);
    assert!(at_once == 0 && later >= 5, "{at_once} MiB, and then {later}");
}

#[test]
fn planning_counts_as_work_even_if_no_tile_is_sent() {
    let mut world = World::new(1, 10_000.0);
    let take = Take { layout: Layout::grid(Projection::Erp, 16, 16), ..take(1) };
    let (_, camera) = declare(&mut world, 0, &take);
    let viewers = crowd(&mut world, 1);
    restart(&mut world, camera, &viewers, 2000);
    let steps = counted(&mut world, |it| it.steps);
    assert!(steps > 100_000, "{steps} steps");
}
