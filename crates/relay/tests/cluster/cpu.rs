//! Relays whose cores are the limit. Each is told the load that its work would put on a slow core.

use panorelay_client::camera;
use panorelay_client::viewer::{Config, Output};
use panorelay_proto::member::RelayId;
use panorelay_proto::placement::router;
use panorelay_proto::recording::RecordMode;
use panorelay_proto::wire::{Hello, Message, Reason};
use panorelay_relay::admission::ProcessLoad;
use panorelay_relay::{CpuLoad, Status};

use crate::calls::ingest;
use crate::refusals::refusals;
use crate::world::{Node, TOKEN, World, take};

/// So much that egress limits nothing.
const EGRESS_MBPS: f64 = 100_000.0;

type Cores = fn(&Status) -> CpuLoad;

/// Cores of which each carries 200 viewers, or 65 calls.
fn slow(status: &Status) -> CpuLoad {
    let work: f64 = status.calls.iter().map(|it| 0.008 + 0.0026 * it.viewers as f64).sum();
    let runnable = work + (2.0 * work).min(0.48);
    CpuLoad { busy: runnable, runnable, recorder: 0.0, lag: None }
}

/// Cores that are always taken by something else.
fn contended(_: &Status) -> CpuLoad {
    CpuLoad { busy: 0.5, runnable: 1.0, recorder: 1.0, lag: None }
}

/// Runs the world on these cores, and returns the highest load that any was left with.
fn run(world: &mut World, cores: Cores, ms: i64) -> f64 {
    let mut highest = 0.0;
    for _ in 0..ms / 100 {
        highest = 0.0;
        for relay in 0..world.members.len() as u32 {
            world.each_shard(RelayId(relay), |_, shard, _| {
                let load = cores(&shard.status());
                highest = load.runnable.max(highest);
                shard.set_cpu_load(CpuLoad { runnable: load.runnable.min(1.0), ..load });
            });
        }
        world.run(100);
    }
    highest
}

/// Three relays, and a call with so many viewers.
fn running(cores: Cores, viewers: usize) -> World {
    let mut world = World::new(3, EGRESS_MBPS);
    run(&mut world, cores, 500);
    world.add_camera(0, take(1));
    run(&mut world, cores, 500);
    (0..viewers).for_each(|entry| _ = world.add_viewer(entry));
    run(&mut world, cores, 2000);
    world
}

fn admitted(world: &World) -> usize {
    world.viewers().filter(|it| it.edge.is_some()).count()
}

#[track_caller]
fn assert_no_freeze(world: &World) {
    for viewer in world.viewers().filter(|viewer| viewer.edge.is_some()) {
        let gap = viewer.longest_gap.max(world.now() - viewer.last_picture.unwrap().0);
        assert!(gap.as_ms() <= 500.0, "{gap:?} after {:?}", viewer.notes);
    }
}

/// What each camera has told the test.
fn cameras(world: &World) -> impl Iterator<Item = &[camera::Output]> {
    world.nodes.iter().filter_map(|node| match node {
        Node::Camera(.., outputs) => Some(&outputs[..]),
        _ => None,
    })
}

fn homes(outputs: &[camera::Output]) -> Option<(RelayId, Option<RelayId>)> {
    outputs.iter().rev().find_map(|output| match *output {
        camera::Output::Homes { ingest, second } => Some((ingest, second)),
        _ => None,
    })
}

/// A cluster to which far more cameras have come than it carries.
fn with_too_many_cameras() -> World {
    let mut world = running(slow, 30);
    for number in 0..100 {
        world.add_camera_of(&format!("call-{number}"), number, take(1), RecordMode::Off);
        run(&mut world, slow, if number % 5 == 4 { 100 } else { 0 });
    }
    run(&mut world, slow, 2000);
    world
}

#[test]
fn a_crowd_that_comes_in_a_second_is_admitted_as_far_as_two_of_three_relays_carry_it() {
    let mut world = running(slow, 240);
    for _ in 0..10 {
        (0..120).for_each(|entry| _ = world.add_viewer(entry));
        run(&mut world, slow, 100);
    }
    run(&mut world, slow, 2500);
    let (admitted, refused) = (admitted(&world), refusals(&world));
    assert!((450..800).contains(&admitted), "{admitted} of the 800 that two relays carry");
    assert_eq!(admitted + refused.len(), 1440);
    assert!(refused.iter().all(|it| it.reason == Reason::Full && it.retry_ms.is_some()));
    assert!(refused.iter().any(|it| it.retry_ms > Some(11_000)), "a crowd's returns are spread");
    world.kill(ingest(&world));
    run(&mut world, slow, 2000);
    assert_no_freeze(&world);
}

#[test]
fn a_relay_admits_by_its_quota_although_no_thread_waits_for_a_core() {
    let admitted_under = |allowed: f64| {
        let mut world = running(slow, 30);
        for step in 0..50 {
            (0..if step < 30 { 40 } else { 0 }).for_each(|entry| _ = world.add_viewer(entry));
            for relay in (0..3).map(RelayId) {
                let mut load = ProcessLoad { shards: 0.0, rest: 0.0, allowed };
                world.each_shard(relay, |_, shard, _| load.shards += slow(&shard.status()).busy);
                world.each_shard(relay, |_, shard, _| shard.set_process_load(load));
            }
            run(&mut world, slow, 100);
        }
        admitted(&world)
    };
    let [whole, half] = [2.0, 1.0].map(admitted_under);
    assert!(whole > 450 && (whole / 4..2 * whole / 3).contains(&half), "{half} and {whole}");
}

#[test]
fn nobody_is_refused_while_the_cores_have_room() {
    let mut world = running(slow, 90);
    (0..330).for_each(|entry| _ = world.add_viewer(entry));
    run(&mut world, slow, 2000);
    assert_eq!((admitted(&world), refusals(&world)), (420, vec![]));
}

#[test]
fn small_relays_refuse_nobody_however_long_their_threads_wait_for_a_core() {
    let mut world = running(contended, 100);
    for number in 0..4 {
        world.add_camera_of(&format!("call-{number}"), number, take(1), RecordMode::Off);
    }
    run(&mut world, contended, 1000);
    assert_eq!((admitted(&world), refusals(&world)), (100, vec![]));
    assert!(cameras(&world).all(|it| homes(it).is_some()));
}

#[test]
fn a_new_camera_is_refused_however_often_it_tries_and_comes_in_once_there_is_room() {
    let mut world = with_too_many_cameras();
    let live = |world: &World| cameras(world).filter_map(homes).count();
    let (before, dialled) = (live(&world), world.dialled());
    let load = run(&mut world, slow, 12_000);
    assert!(load < 0.9, "{load} with {} cameras", live(&world));
    assert!((30..75).contains(&before) && live(&world) < 75, "{before}, {}", live(&world));
    assert!(world.dialled() - dialled < 12 * (101 - before), "they do not wait as they are told");
    let is_told = |output: &camera::Output| match output {
        camera::Output::Denied(it) => it.reason == Reason::Full && it.retry_ms.is_some(),
        _ => false,
    };
    assert!(cameras(&world).all(|it| homes(it).is_some() || it.iter().any(is_told)));
    run(&mut world, |_| CpuLoad::default(), 13_000);
    assert_eq!(live(&world), 101);
}

#[test]
fn a_relay_that_is_empty_takes_few_cameras_while_their_second_homes_are_overfull() {
    let mut world = with_too_many_cameras();
    let dead = ingest(&world);
    world.kill(dead);
    run(&mut world, slow, 3000);
    let live = |world: &World| cameras(world).filter_map(homes).count();
    let before = live(&world);
    world.start(dead, &world.members.clone().into());
    run(&mut world, slow, 15_000);
    assert!(live(&world) <= before + 5, "{before}, and then {}", live(&world));
    assert_no_freeze(&world);
}

#[test]
fn running_takes_find_new_homes_on_full_relays() {
    let mut world = with_too_many_cameras();
    let dead = ingest(&world);
    world.kill(dead);
    run(&mut world, slow, 3000);
    for (ingest, second) in cameras(&world).filter_map(homes) {
        assert!(ingest != dead && second.is_some_and(|it| it != dead));
    }
    assert_no_freeze(&world);
}

#[test]
fn viewers_do_not_wait_at_full_relays_for_cameras_that_are_refused() {
    let mut world = with_too_many_cameras();
    for number in 0..60 {
        let call = format!("unborn-{number}").parse().unwrap();
        world.add_viewer_with(number, |config| Config { call, ..config });
    }
    run(&mut world, slow, 2000);
    assert_eq!(refusals(&world).len(), 60);
}

#[test]
fn a_camera_and_its_viewers_are_refused_for_lack_of_egress_too() {
    let mut world = crate::calls::running(3, 5.0, 100);
    world.kill(ingest(&world));
    world.run(2000);
    let before = refusals(&world).len();
    world.add_camera_of("late", 0, take(1), RecordMode::Off);
    let call = "late".parse().unwrap();
    world.add_viewer_with(0, |config| Config { call, ..config });
    world.run(2000);
    assert!(before > 0 && cameras(&world).last().and_then(homes).is_none());
    let notes = &world.viewers().last().unwrap().notes;
    assert!(matches!(&notes[..], [Output::Refused(it)] if it.retry_ms.is_some()), "{notes:?}");
}

#[test]
fn cameras_that_bring_only_a_backlog_fill_the_recorder_too() {
    let mut world = running(contended, 0);
    let mut welcomed = 0;
    for number in 0..40 {
        let call = format!("call-{number}").parse().unwrap();
        let hello = Hello::new(&call, TOKEN);
        let address = router(&call, &world.members[0]).address;
        let (_, conn) = world.add_puppet(
            address,
            Message::Publish { hello, insist: false, records: true, ticket: None },
        );
        run(&mut world, contended, 300);
        welcomed += usize::from(world.is_open(conn));
    }
    assert!((10..25).contains(&welcomed), "{welcomed}");
}

#[test]
fn a_full_recorder_keeps_out_only_the_cameras_that_record() {
    let cores: Cores = |_| CpuLoad { recorder: 1.0, ..CpuLoad::default() };
    let mut world = running(cores, 0);
    for number in 0..30 {
        world.add_camera_of(&format!("call-{number}"), number, take(1), RecordMode::Top);
        run(&mut world, cores, 300);
    }
    assert!(cameras(&world).last().and_then(homes).is_none(), "the recorders are not full");
    let call = "live-only".parse().unwrap();
    world.add_viewer_with(0, |config| Config { call, ..config });
    run(&mut world, cores, 1000);
    world.add_camera_of("live-only", 0, take(1), RecordMode::Off);
    run(&mut world, cores, 2000);
    assert!(cameras(&world).last().and_then(homes).is_some());
    assert_eq!((admitted(&world), refusals(&world)), (1, vec![]));
}

fn set_short_of_memory(world: &mut World, relays: std::ops::Range<u32>, is_short: bool) {
    for relay in relays {
        world.each_shard(RelayId(relay), |_, shard, _| shard.set_short_of_memory(is_short));
    }
    run(world, slow, 2000);
}

#[test]
fn relays_that_are_short_of_memory_refuse_newcomers_and_new_calls_and_keep_those_who_are_in() {
    let mut world = running(slow, 9);
    set_short_of_memory(&mut world, 0..3, true);
    (0..6).for_each(|entry| _ = world.add_viewer(entry));
    world.add_camera_of("other", 0, take(1), RecordMode::Off);
    run(&mut world, slow, 3000);
    assert_eq!((admitted(&world), cameras(&world).last().and_then(homes)), (9, None));
    assert!(!refusals(&world).is_empty());
    assert_no_freeze(&world);
    set_short_of_memory(&mut world, 0..3, false);
    (0..3).for_each(|entry| _ = world.add_viewer(entry));
    run(&mut world, slow, 20_000);
    assert!(admitted(&world) >= 12 && cameras(&world).last().and_then(homes).is_some());
}

#[test]
fn newcomers_pass_over_the_one_relay_that_is_short_of_memory() {
    for short in 0..3 {
        let mut world = running(slow, 0);
        set_short_of_memory(&mut world, short..short + 1, true);
        (0..12).for_each(|entry| _ = world.add_viewer(entry));
        run(&mut world, slow, 2000);
        assert!(world.viewers().all(|it| it.edge.is_some_and(|edge| edge != RelayId(short))));
    }
}
