//! Placement, failover, draining, membership and admission.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use panorelay_client::camera;
use panorelay_client::viewer::Output;
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::placement::rank;
use panorelay_proto::unit::TakeId;
use panorelay_proto::wire::Reason;
use panorelay_relay::admission::Floor;

use crate::world::{Node, SHARDS, World, take};

/// A call that has been running for two seconds, its viewers having come in by every relay.
pub fn running(relays: u32, mbps: f64, viewers: usize) -> World {
    let mut world = World::new(relays, mbps);
    world.add_camera(0, take(1));
    world.run(200);
    (0..viewers).for_each(|entry| _ = world.add_viewer(entry));
    world.run(1800);
    world
}

pub fn ranked(members: &[Member]) -> Vec<RelayId> {
    rank(&"hall".parse().unwrap(), members, 8).iter().map(|member| member.id).collect()
}

pub fn ingest(world: &World) -> RelayId {
    let homes = world.hall().into_iter().filter(|(_, call)| call.camera);
    homes.filter_map(|(_, call)| call.ingest).next().expect("the call has a camera")
}

fn refusals(world: &World) -> Vec<(Reason, Option<u32>)> {
    let refusal = |note: &Output| match note {
        Output::Refused(refusal) => Some((refusal.reason, refusal.retry_ms)),
        _ => None,
    };
    world.viewers().flat_map(|viewer| &viewer.notes).filter_map(refusal).collect()
}

#[test]
fn a_small_call_lives_on_one_shard_of_each_home_whatever_the_way_in() {
    let world = running(5, 1000.0, 10);
    world.assert_all_well(100);
    let used = world.hall().into_iter().filter(|(_, call)| call.viewers + call.standbys > 0);
    let used: BTreeSet<_> =
        used.map(|(relay, call)| (relay, call.viewers, call.standbys)).collect();
    let homes = ranked(&world.members);
    assert_eq!(used, BTreeSet::from([(homes[0], 10, 0), (homes[1], 0, 10)]));
}

#[test]
fn a_big_call_spreads_over_every_shard_long_before_any_is_full() {
    let world = running(3, 10_000.0, 360);
    world.assert_all_well(100);
    let shares: Vec<_> = world.hall().iter().map(|(_, call)| call.viewers).collect();
    assert_eq!(shares.len(), 3 * SHARDS);
    assert!(shares.iter().all(|share| share.abs_diff(60) <= 15), "{shares:?}");
}

#[test]
fn the_catalog_reaches_every_edge_and_viewer_also_after_the_ingest_has_died() {
    let mut world = running(4, 10_000.0, 360);
    world.kill(ingest(&world));
    world.run(3000);
    let used = world.hall().into_iter().filter(|(_, call)| call.viewers > 0);
    let told: Vec<_> = used.map(|(_, call)| call.uplink.is_some()).collect();
    assert!(told.len() >= 2 * SHARDS && !told.contains(&false), "{told:?}");
    assert!(world.viewers().all(|viewer| viewer.uplink.is_some_and(|it| it.is_complete())));
}

#[test]
fn a_call_among_a_thousand_relays_touches_only_a_few() {
    let world = running(1000, 1000.0, 2);
    world.assert_all_well(100);
    assert!(world.hall().len() <= 6 && world.dialled() <= 24, "{} dialled", world.dialled());
}

#[test]
fn relays_may_die_one_after_another_down_to_the_last() {
    let mut world = running(4, 1000.0, 6);
    for _ in 0..3 {
        world.kill(ingest(&world));
        world.run(1000);
        world.assert_all_well(500);
        world.run(2000);
    }
}

#[test]
fn tiles_are_back_within_a_second_when_a_home_is_cut_off_from_the_other_relays() {
    for (home, [inbound, outbound]) in
        (0..2).flat_map(|home| [[true, true], [true, false], [false, true]].map(|cut| (home, cut)))
    {
        let mut world = running(3, 10_000.0, 120);
        let cut = ranked(&world.members)[home];
        assert!(world.viewers().any(|viewer| viewer.edge == Some(cut)));
        world.is_cut =
            Box::new(move |from, to| (inbound && to == cut) || (outbound && from == cut));
        world.run(900);
        for _ in 0..20 {
            world.assert_all_well(500);
            world.run(100);
        }
    }
}

#[test]
fn when_two_relays_lose_each_other_all_viewers_go_to_the_ingest() {
    let mut world = running(2, 10_000.0, 120);
    assert!(world.viewers().any(|viewer| viewer.edge != Some(ingest(&world))));
    world.is_cut = Box::new(|_, _| true);
    world.run(900);
    world.assert_all_well(500);
}

#[test]
fn a_viewer_gets_a_picture_within_a_second_although_its_entry_and_the_ingest_just_died() {
    let mut world = running(3, 1000.0, 0);
    let dead = ingest(&world);
    world.kill(dead);
    world.add_viewer(dead.0 as usize);
    world.run(1000);
    assert!(world.viewers().all(|viewer| viewer.last_picture.is_some()));
}

#[test]
fn a_call_starts_although_its_best_relays_are_dead_and_still_listed() {
    let mut world = World::new(6, 1000.0);
    ranked(&world.members)[..3].iter().for_each(|&relay| world.kill(relay));
    world.add_camera(0, take(1));
    (0..6).for_each(|entry| _ = world.add_viewer(entry));
    world.run(3500);
    world.assert_all_well(500);
}

#[test]
fn a_cluster_is_restarted_one_relay_at_a_time_without_a_freeze() {
    for relays in [2, 3] {
        let mut world = running(relays, 1000.0, 6);
        let list = world.members.clone().into();
        for relay in (0..relays).map(RelayId) {
            world.each_shard(relay, |now, shard, net| shard.drain(now, net));
            world.run(2000);
            world.each_shard(relay, |_, shard, _| assert!(shard.is_drained()));
            world.kill(relay);
            world.start(relay, &list);
            world.run(3000);
        }
        world.assert_all_well(120);
    }
}

#[test]
fn a_call_is_found_and_undisturbed_while_relays_disagree_about_the_members() {
    let mut world = World::new(8, 1000.0);
    let (all, best) = (world.members.clone(), ranked(&world.members));
    let old: Arc<[_]> = all.iter().filter(|it| !best[..2].contains(&it.id)).cloned().collect();
    for member in &all {
        world.each_shard(member.id, |now, shard, _| shard.set_members(now, old.clone()));
    }
    world.add_camera(best[7].0 as usize, take(1));
    world.add_viewer(best[7].0 as usize);
    world.run(2000);
    // Two relays arrive that the call would now belong to. One of its homes never hears of it.
    for member in all.iter().filter(|member| member.id != best[2]) {
        world.each_shard(member.id, |now, shard, _| shard.set_members(now, all.clone().into()));
    }
    (0..8).for_each(|entry| _ = world.add_viewer(entry));
    world.run(2000);
    world.assert_all_well(100);
    assert!(world.viewers().all(|viewer| viewer.edge == Some(best[2])));
    assert!(world.hall().iter().all(|(_, call)| call.ingest == Some(best[2])));
}

#[test]
fn viewers_wait_for_the_camera_see_it_end_and_follow_the_next_take() {
    let mut world = World::new(3, 1000.0);
    world.add_viewer(1);
    world.run(3000);
    let camera = world.add_camera(0, take(1));
    world.run(1000);
    let now = world.now();
    if let Node::Camera(camera, ..) = &mut world.nodes[camera] {
        camera.finish(now);
    }
    world.run(3000);
    world.add_camera(2, take(2));
    world.run(1000);
    let viewer = world.viewers().next().unwrap();
    let about_camera = |note: &&Output| matches!(note, Output::Waiting | Output::Ended);
    let told: Vec<_> = viewer.notes.iter().filter(about_camera).collect();
    assert_eq!(told, [&Output::Waiting, &Output::Ended]);
    assert!(viewer.is_sharp && viewer.last_picture.unwrap().1 == TakeId(2));
}

#[test]
fn a_later_camera_takes_the_call_from_an_earlier() {
    let mut world = running(3, 1000.0, 3);
    world.add_camera(1, take(2));
    world.run(1000);
    world.assert_all_well(500);
    assert!(world.viewers().all(|viewer| viewer.last_picture.unwrap().1 == TakeId(2)));
    let Node::Camera(first, _, _, outputs) = &world.nodes[3 * SHARDS] else { panic!() };
    let Some(camera::Output::Refused(refusal)) = outputs.last() else { panic!("{outputs:?}") };
    assert!(first.is_done() && refusal.reason == Reason::Superseded);
}

#[test]
fn a_full_cluster_refuses_newcomers_and_still_survives_a_death() {
    let mut world = running(3, 5.0, 100);
    let refused = refusals(&world);
    assert!(
        (30..50).contains(&refused.len()),
        "{} bases of 0.1 Mbit/s, in two relays' 10",
        refused.len()
    );
    assert!(refused.iter().all(|(reason, retry)| *reason == Reason::Full && retry.is_some()));
    world.kill(ingest(&world));
    world.run(2500);
    for viewer in world.viewers().filter(|viewer| viewer.edge.is_some()) {
        let gap = viewer.longest_gap.max(world.now() - viewer.last_picture.unwrap().0);
        assert!(gap.as_ms() <= 500.0, "{gap:?} after {:?}", viewer.notes);
    }
}

#[test]
fn with_the_low_floor_a_cluster_is_full_sooner() {
    let [base, low] = [Floor::Base, Floor::Low].map(|floor| {
        let mut world = World::with_floor(3, 5.0, floor, |_| {});
        world.add_camera(0, take(1));
        world.run(200);
        (0..100).for_each(|entry| _ = world.add_viewer(entry));
        world.run(1800);
        100 - refusals(&world).len()
    });
    // A viewport's low tiles are two thirds of the base here.
    assert!(low * 5 / 4 < base && base < low * 2, "{base} and {low} admitted");
}

#[test]
fn expired_tokens_keep_newcomers_out_but_break_no_failover() {
    let mut world = running(4, 1000.0, 4);
    world.keys.expired.store(true, Ordering::Relaxed);
    for _ in 0..2 {
        world.kill(ingest(&world));
        world.run(3000);
    }
    world.assert_all_well(500);
    world.add_viewer(0);
    world.run(1000);
    assert_eq!(refusals(&world), [(Reason::Denied, None)]);
}

#[test]
fn viewers_find_the_call_again_after_losing_both_relays_at_once() {
    let mut world = running(4, 1000.0, 4);
    ranked(&world.members)[..2].iter().for_each(|&relay| world.kill(relay));
    world.run(3500);
    world.assert_all_well(3000);
}

#[test]
fn a_camera_whose_clock_was_set_back_is_told_which_take_to_go_on_above() {
    let mut world = World::new(3, 1000.0);
    world.add_viewer(1);
    let camera = world.add_camera(0, take(9));
    world.run(3000);
    let shown = |world: &World| world.viewers().next().unwrap().last_picture.unwrap().1;
    assert_eq!(shown(&world), TakeId(9));
    let idle_take = |world: &mut World| {
        let camera = world.add_camera(2, take(5));
        world.run(1000);
        let Node::Camera(.., outputs) = &world.nodes[camera] else { panic!() };
        let Some(camera::Output::Refused(refusal)) = outputs.last() else { panic!("{outputs:?}") };
        refusal.idle_take
    };
    assert_eq!(idle_take(&mut world), None, "a live take keeps the call");
    let now = world.now();
    if let Node::Camera(camera, ..) = &mut world.nodes[camera] {
        camera.finish(now);
    }
    world.run(20_000);
    let TakeId(last) = idle_take(&mut world).unwrap();
    world.add_camera(2, take(last + 1));
    world.run(3000);
    assert_ne!(shown(&world), TakeId(9), "the viewer stays dark");
}
