//! Cameras, viewers and relays whose lists of relays have gone stale, and a take that outgrows its audience.

use std::sync::Arc;

use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::placement::rank;
use panorelay_proto::take::Take;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::Rate;

use crate::calls::{ingest, running};
use crate::world::{World, take};

/// So many equal relays, the best for the call first.
fn ranking(relays: u32) -> Vec<RelayId> {
    let members = World::new(relays, 1000.0).members;
    rank(&"hall".parse().unwrap(), &members, members.len()).iter().map(|it| it.id).collect()
}

/// Tells the `hearers` that etcd has lost the relays that are `gone`.
fn give_up_on(world: &mut World, gone: &[RelayId], hearers: &[RelayId]) {
    let listed = |it: &Member| match gone.contains(&it.id) {
        true => Member { draining: true, capacity: Rate::ZERO, ..it.clone() },
        false => it.clone(),
    };
    let list: Arc<[Member]> = world.members.iter().map(listed).collect();
    for &relay in hearers {
        world.each_shard(relay, |now, shard, _| shard.set_members(now, list.clone()));
    }
}

/// A cluster in which these relays are a region of their own.
fn with_region(relays: u32, region: &[RelayId]) -> World {
    World::with(relays, 1000.0, |it| it.region = region.contains(&it.id).to_string())
}

fn homes(world: &World) -> usize {
    world.hall().iter().filter(|(_, call)| call.camera).count()
}

#[test]
fn a_camera_finds_two_homes_when_the_zone_of_its_nine_best_relays_dies() {
    let zone = &ranking(13)[..9];
    let mut world = World::with(13, 1000.0, |it| it.zone = zone.contains(&it.id).to_string());
    world.add_camera(0, take(1));
    world.run(2000);
    zone.iter().for_each(|&relay| world.kill(relay));
    world.run(4000);
    assert_eq!(homes(&world), 2);
}

#[test]
fn a_camera_whose_other_candidates_are_all_dead_is_offered_the_next() {
    let (best, mut world) = (ranking(12), running(12, 1000.0, 0));
    best[1..9].iter().for_each(|&relay| world.kill(relay));
    world.run(8000);
    assert_eq!(homes(&world), 2);
}

#[test]
fn viewers_outlive_their_region_after_the_fallbacks_that_they_were_first_told_have_left() {
    let near = [0, 1, 2, 3].map(RelayId);
    let (all, mut world) = (ranking(8), with_region(8, &near));
    world.add_camera(0, take(1));
    world.run(200);
    world.add_viewer(0);
    world.run(2000);
    let left = Vec::from_iter(all.iter().copied().filter(|it| !near.contains(it)).take(2));
    left.iter().for_each(|&relay| world.kill(relay));
    give_up_on(&mut world, &left, &all);
    world.run(2000);
    near.into_iter().for_each(|relay| world.kill(relay));
    world.run(6000);
    world.assert_all_well(3000);
}

#[test]
fn regions_find_each_others_calls_while_one_is_out_of_etcds_reach() {
    let all = ranking(8);
    let (lost, listed) = all.split_at(5);
    for (camera, viewer) in [(lost[0], listed[0]), (listed[0], lost[0])] {
        let mut world = with_region(8, lost);
        give_up_on(&mut world, lost, listed);
        world.add_camera(camera.0 as usize, take(1));
        world.run(1000);
        let entries = vec![world.members[viewer.0 as usize].endpoint(0).address];
        world.add_viewer_with(0, |it| panorelay_client::viewer::Config { entries, ..it });
        world.run(3000);
        world.assert_all_well(500);
    }
}

#[test]
fn a_larger_take_is_refused_only_if_its_base_would_not_reach_those_who_are_watching() {
    for (viewers, shown) in [(4, 2), (40, 1)] {
        let mut world = running(3, 5.0, viewers);
        world.add_camera(0, Take { base_rate: Rate::mbps(0.4), ..take(2) });
        world.run(4000);
        for viewer in world.viewers() {
            let (at, take) = viewer.last_picture.expect("it was admitted");
            assert_eq!(take, TakeId(shown));
            assert!(viewer.longest_gap.max(world.now() - at).as_ms() <= 500.0);
        }
    }
}

const NEAR: [RelayId; 3] = [RelayId(0), RelayId(1), RelayId(2)];

fn near_homes(world: &World) -> usize {
    let hall = world.hall();
    let mut named =
        hall.iter().filter(|(_, call)| call.camera).map(|(_, it)| [it.ingest, it.second]);
    named.next().into_iter().flatten().flatten().filter(|home| NEAR.contains(home)).count()
}

fn filming_near() -> (World, usize) {
    let mut world = with_region(6, &NEAR);
    let camera = world.add_camera(0, take(1));
    world.run(3000);
    assert_eq!(near_homes(&world), 2);
    (world, camera)
}

#[test]
fn a_camera_never_leaves_its_region_for_an_outage_of_its_own() {
    for outage_ms in (35_000..36_500).step_by(130) {
        let (mut world, camera) = filming_near();
        (world.wires.far.node, world.wires.far.is_cut) = (Some(camera), true);
        world.run(outage_ms);
        world.wires.far.is_cut = false;
        for _ in 0..50 {
            world.run(100);
            let mut named = world.hall().into_iter().flat_map(|(_, it)| [it.ingest, it.second]);
            assert!(named.all(|it| it.is_none_or(|it| NEAR.contains(&it))), "after {outage_ms} ms");
        }
        assert_eq!(near_homes(&world), 2, "after {outage_ms} ms");
    }
}

#[test]
fn a_camera_returns_to_its_region_when_that_is_back() {
    let (mut world, _) = filming_near();
    NEAR.into_iter().for_each(|relay| world.kill(relay));
    world.run(5000);
    assert_eq!((homes(&world), near_homes(&world)), (2, 0));
    world.add_viewer(3);
    world.run(2000);
    let list = world.members.clone().into();
    NEAR.into_iter().for_each(|relay| world.start(relay, &list));
    world.run(15_000);
    assert_eq!(near_homes(&world), 2);
    world.assert_all_well(500);
}

#[test]
fn the_first_viewer_of_a_region_stays_there_though_it_dials_a_draining_relay() {
    let all = ranking(9);
    let own = &all[6..];
    for &entry in own {
        let mut world = with_region(9, own);
        let entries = vec![world.members[entry.0 as usize].endpoint(0).address];
        world.add_camera(all[0].0 as usize, take(1));
        world.run(5000);
        assert!(!own.contains(&ingest(&world)));
        world.each_shard(entry, |now, shard, net| shard.drain(now, net));
        world.add_viewer_with(0, |it| panorelay_client::viewer::Config { entries, ..it });
        world.run(3000);
        let edges = world.hall().into_iter().filter(|(_, call)| call.viewers > 0);
        assert_eq!(Vec::from_iter(edges.map(|(edge, _)| own.contains(&edge))), [true]);
        world.assert_all_well(500);
    }
}

#[test]
fn a_camera_replaces_a_home_that_is_cut_off_from_only_the_other() {
    for (is_down_cut, is_up_cut) in [(true, true), (true, false), (false, true)] {
        let mut world = running(4, 1000.0, 4);
        let first = ingest(&world);
        let second = world.hall().iter().find_map(|(_, call)| call.second).unwrap();
        world.is_cut = Box::new(move |from, to| {
            (is_down_cut && (from, to) == (first, second))
                || (is_up_cut && (from, to) == (second, first))
        });
        world.run(8000);
        let is_old = |relay: &RelayId| [first, second].contains(relay);
        let kept = world.hall().iter().filter(|(relay, it)| it.camera && is_old(relay)).count();
        assert_eq!((homes(&world), kept), (2, 1), "down {is_down_cut}, up {is_up_cut}");
        world.assert_all_well(500);
    }
}

#[test]
fn newcomers_who_wait_for_a_camera_stay_in_their_region_once_a_cut_is_mended() {
    for wait_ms in (20_000..50_000).step_by(5000) {
        let mut world = with_region(6, &NEAR);
        world.is_cut = Box::new(|from, to| NEAR.contains(&from) != NEAR.contains(&to));
        let entries = vec![world.members[0].endpoint(0).address];
        world.add_viewer_with(0, |it| panorelay_client::viewer::Config { entries, ..it });
        world.run(8000);
        world.is_cut = Box::new(|_, _| false);
        world.run(wait_ms);
        world.add_camera(3, take(1));
        world.run(5000);
        let edges = world.hall().into_iter().filter(|(_, call)| call.viewers > 0);
        assert_eq!(Vec::from_iter(edges.map(|(edge, _)| NEAR.contains(&edge))), [true]);
    }
}

#[test]
fn a_newcomer_that_was_sent_across_a_cut_returns_to_its_region_once_that_is_mended() {
    let mut world = with_region(6, &NEAR);
    world.add_camera(3, take(1));
    world.run(3000);
    world.is_cut = Box::new(|from, to| NEAR.contains(&from) != NEAR.contains(&to));
    let entries = vec![world.members[0].endpoint(0).address];
    world.add_viewer_with(0, |it| panorelay_client::viewer::Config { entries, ..it });
    let are_near = |world: &World| {
        let edges = world.hall().into_iter().filter(|(_, call)| call.viewers > 0);
        Vec::from_iter(edges.map(|(edge, _)| NEAR.contains(&edge)))
    };
    world.run(15_000);
    assert_eq!(are_near(&world), [false]);
    world.is_cut = Box::new(|_, _| false);
    world.run(30_000);
    assert_eq!(are_near(&world), [true]);
    world.assert_all_well(500);
}
