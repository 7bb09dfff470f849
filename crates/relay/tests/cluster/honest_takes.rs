//! A camera that sends what it declared is refused at its start, or keeps its base and its recording.

use std::collections::BTreeSet;

use panorelay_client::camera::Output;
use panorelay_client::viewer;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::RecordMode;
use panorelay_proto::take::Take;
use panorelay_proto::unit::Track;
use panorelay_proto::units::{Rate, TimeDelta};
use panorelay_proto::wire::{Reason, Refusal};
use panorelay_relay::EventKind;

use crate::hostile_cameras::{cluster, declare, send, unit};
use crate::shares::{Hog, rates};
use crate::world::{Node, Watched, World, take};

fn add_viewers_of_other(world: &mut World, hog: &mut Hog, viewers: usize) {
    for entry in 0..viewers {
        world.add_viewer_with(entry, |config| viewer::Config {
            call: "other".parse().unwrap(),
            ..config
        });
        hog.run(world, 100);
    }
}

/// A recorded take with some viewers, which a tour then joins on three relays of this egress.
fn beside_a_tour(mbps: f64, declared: &Take, viewers: usize) -> (World, Hog) {
    let mut world = World::new(3, mbps);
    let mut hog = Hog::new(&mut world, declared, declared.clone());
    hog.run(&mut world, 1000);
    add_viewers_of_other(&mut world, &mut hog, viewers);
    let [base_rate, level_rate] = [0.01, 0.1].map(|share| Rate::mbps((mbps * share).min(2.0)));
    world.add_camera(0, Take { base_rate, level_rates: [level_rate; 3], ..take(1) });
    hog.run(&mut world, 500);
    for entry in 0..60 {
        world.add_viewer(entry);
        hog.run(&mut world, 50);
    }
    (world, hog)
}

/// How many viewers of `other` the living relays feed.
fn fed(world: &mut World) -> usize {
    let mut fed = 0;
    for relay in (0..3).map(RelayId) {
        world.each_shard(relay, |_, shard, _| {
            let calls = shard.status().calls.into_iter().filter(|it| it.call.as_str() == "other");
            fed += calls.map(|call| call.viewers).sum::<usize>();
        });
    }
    fed
}

/// How many units the ingest has handed to its recorder since the last call.
fn recorded(world: &mut World) -> usize {
    let mut units = BTreeSet::new();
    world.each_shard(RelayId(0), |_, shard, _| {
        units.extend(shard.recorded().map(|(.., it)| (it.header.track, it.header.frame)))
    });
    units.len()
}

/// For so long no viewer of `other` stops being fed, and all of its base and top level is recorded.
#[track_caller]
fn assert_keeps_all(world: &mut World, hog: &mut Hog, viewers: usize, seconds: u32) {
    recorded(world);
    for _ in 0..seconds * 4 {
        hog.run(world, 250);
        assert!(fed(world) >= viewers, "{} of {viewers} are fed", fed(world));
        assert_eq!(recorded(world), 5 * 9 * hog.pace as usize, "saving has paused");
    }
}

#[test]
fn a_large_base_keeps_its_viewers_beside_a_tour_and_through_a_failover() {
    let (mut world, mut hog) = beside_a_tour(60.0, &rates(2.5, [0.2, 0.4, 0.8]), 18);
    let admitted = world.viewers().take(18).filter(|it| it.edge.is_some()).count();
    assert!(admitted >= 12, "{admitted} were admitted");
    assert_keeps_all(&mut world, &mut hog, admitted, 2);
    world.kill(RelayId(2));
    hog.run(&mut world, 1000);
    assert_keeps_all(&mut world, &mut hog, admitted, 3);
}

#[test]
fn a_large_recording_goes_on_beside_a_tour() {
    let (mut world, mut hog) = beside_a_tour(200.0, &rates(0.6, [13.0, 40.0, 120.0]), 3);
    assert_keeps_all(&mut world, &mut hog, 3, 3);
}

#[test]
fn a_camera_that_catches_up_on_a_minute_keeps_its_viewers_and_its_recording() {
    let (mut world, mut hog) = beside_a_tour(20.0, &rates(0.3, [0.2, 0.4, 2.0]), 24);
    let admitted = world.viewers().take(24).filter(|it| it.edge.is_some()).count();
    hog.pace = 3;
    assert_keeps_all(&mut world, &mut hog, admitted, 30);
}

#[test]
fn a_camera_that_never_stops_catching_up_gives_way() {
    let (mut world, take) = (cluster(10.0), rates(0.1, [0.01, 0.01, 1.0]));
    let mut hog = Hog::new(&mut world, &take, take.clone());
    hog.pace = 6;
    hog.run(&mut world, 18_000);
    recorded(&mut world);
    hog.run(&mut world, 1000);
    assert!(world.take_events().contains(&EventKind::OverShare));
    assert_eq!(recorded(&mut world), 6 * 20, "only its base");
}

#[test]
fn tiles_that_are_far_above_what_was_declared_cost_no_viewer_the_base() {
    let (mut world, mut hog) = beside_a_tour(20.0, &rates(0.3, [0.2, 0.4, 0.8]), 60);
    let admitted = world.viewers().take(60).filter(|it| it.edge.is_some()).count();
    hog.real.level_rates[0] = Rate::mbps(0.6);
    assert_keeps_all(&mut world, &mut hog, admitted, 6);
}

fn refusal(mbps: [f64; 3], take: Take, record: RecordMode) -> Option<Refusal> {
    let mut world = World::with(3, 0.0, |it| it.capacity = Rate::mbps(mbps[it.id.0 as usize]));
    let camera = world.add_camera_of("other", 0, take, record);
    world.run(300);
    let Node::Camera(.., outputs) = &world.nodes[camera] else { panic!("not a camera") };
    outputs.iter().find_map(|output| match output {
        Output::Refused(refusal) => Some(refusal.clone()),
        _ => None,
    })
}

#[test]
fn a_take_that_the_cluster_cannot_afford_is_refused_at_its_start_and_told_what_it_needs() {
    let [base, large, usual] = [(10.0, 1.0), (0.6, 120.0), (0.4, 90.0)]
        .map(|(base, top)| rates(base, [top / 9.0, top / 3.0, top]));
    for (mbps, take, record, needed) in [
        ([50.0; 3], &base, RecordMode::Off, Some(60)),
        ([60.0; 3], &base, RecordMode::Off, None),
        ([150.0, 1000.0, 150.0], &large, RecordMode::Top, Some(191)),
        ([150.0, 200.0, 200.0], &large, RecordMode::Top, None),
        ([150.0; 3], &large, RecordMode::Off, None),
        ([100.0; 3], &usual, RecordMode::Top, None),
    ] {
        let refusal = refusal(mbps, take.clone(), record);
        assert_eq!(refusal.is_some(), needed.is_some(), "{mbps:?}: {refusal:?}");
        if let Some((refusal, needed)) = refusal.zip(needed) {
            assert_eq!((refusal.reason, refusal.retry_ms), (Reason::Full, None));
            assert!(refusal.to_string().contains(&format!("relays of {needed} Mbit/s")));
        }
    }
}

#[test]
fn a_base_that_suddenly_grows_or_races_freezes_no_other_call_before_it_is_noticed() {
    for (pace, base) in [(1, 1.65), (5, 0.3)] {
        let (mut world, mut hog) = beside_a_tour(20.0, &rates(0.3, [0.2, 0.4, 0.8]), 60);
        world.kill(RelayId(2));
        hog.run(&mut world, 2000);
        (hog.pace, hog.real.base_rate) = (pace, Rate::mbps(base));
        hog.run(&mut world, 6000);
        let freeze = |it: &Watched| Some(it.longest_gap.max(world.now() - it.last_picture?.0));
        let longest = world.viewers().skip(60).filter_map(freeze).max();
        assert!(longest.is_some_and(|it| it <= TimeDelta::ms(500)), "{longest:?}");
    }
}

/// Whether a camera that has nearly stood still for a minute may then send so many seconds at once.
fn may_catch_up(seconds: u32) -> bool {
    let (mut world, take) = (World::new(1, 100.0), rates(0.45, [0.1; 3]));
    let (_, camera) = declare(&mut world, 0, &take);
    let bytes = take.base_rate.bytes_in(take.frame_interval());
    for frame in 0..60 + seconds * 20 {
        send(&mut world, camera, &unit(Track::BASE, frame, None, bytes));
        world.run(if frame < 60 { 1000 } else { 1 });
    }
    world.run(50);
    world.is_open(camera)
}

#[test]
fn a_camera_may_catch_up_at_any_pace_but_only_on_what_it_has_fallen_behind() {
    assert_eq!([60, 300].map(may_catch_up), [true, false]);
}
