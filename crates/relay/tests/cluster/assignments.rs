//! Where viewers sit: evenly, near home, and not where a core is short.

use std::collections::BTreeMap;
use std::sync::Arc;

use panorelay_client::viewer::Output;
use panorelay_proto::member::{RelayId, Web};
use panorelay_proto::wire::{Message, MigrationCause};
use panorelay_relay::EventKind;

use crate::calls::{ingest, running};
use crate::hostile::{address, heard, hello};
use crate::world::{World, take};

const LATE: RelayId = RelayId(2);

fn edges(world: &World) -> BTreeMap<RelayId, usize> {
    let mut counts = BTreeMap::new();
    world.viewers().filter_map(|it| it.edge).for_each(|edge| *counts.entry(edge).or_default() += 1);
    counts
}

/// A tour of 150 that has settled on two relays, and a third that has just been added.
fn growing() -> World {
    let mut world = World::new(3, 1000.0);
    let all: Arc<[_]> = world.members.clone().into();
    world.kill(LATE);
    world.add_camera(0, take(1));
    (0..150).for_each(|entry| _ = world.add_viewer(entry % 2));
    world.run(6000);
    world.start(LATE, &all);
    world
}

#[test]
fn a_relay_that_is_added_takes_its_share_of_a_tour_and_nobody_notices() {
    let mut world = growing();
    let soft = |world: &World| world.viewers().map(|viewer| viewer.soft_pictures).sum::<usize>();
    let soft_before = soft(&world);
    world.run(6000);
    world.assert_all_well(200);
    let settled = edges(&world);
    assert!(settled.len() == 3 && settled.values().all(|&count| count > 30), "{settled:?}");
    assert_eq!(soft(&world), soft_before);
    let events = world.take_events();
    assert!(events.contains(&EventKind::Migration(MigrationCause::Imbalance)), "{events:?}");
    world.run(4000);
    assert_eq!(edges(&world), settled, "nobody moves to and fro");
}

#[test]
fn any_relay_may_die_while_viewers_are_moving() {
    for (victim, has_moved) in [(0, false), (1, false), (2, false), (2, true)] {
        let mut world = growing();
        let has_begun = |world: &World| {
            let mut calls = world.hall().into_iter().filter(|&(relay, _)| relay == LATE);
            calls.any(|(_, call)| if has_moved { call.viewers > 0 } else { call.standbys > 0 })
        };
        let began = (0..1000).any(|_| {
            world.run(5);
            has_begun(&world)
        });
        assert!(began);
        world.kill(RelayId(victim));
        world.run(1500);
        world.assert_all_well(500);
    }
}

#[test]
fn cameras_and_viewers_stay_in_the_region_that_they_dial() {
    let region = |relay: RelayId| relay.0 % 2;
    let mut world = World::with(8, 1000.0, |member| member.region = region(member.id).to_string());
    world.add_camera(1, take(1));
    for entry in 0..8 {
        world.add_viewer(entry);
        world.run(300);
    }
    world.run(1000);
    let homes = world.hall().into_iter().flat_map(|(_, call)| [call.ingest, call.second]);
    assert!(homes.flatten().all(|home| region(home) == 1));
    for (entry, viewer) in world.viewers().enumerate() {
        let [Output::Admitted(edge), Output::Standby(standby)] = viewer.notes[..] else {
            panic!("{:?}", viewer.notes)
        };
        // The first in a region is assigned before its home has heard from a second relay there.
        let near = if entry == 0 { &[edge][..] } else { &[edge, standby] };
        assert!(near.iter().all(|&relay| region(relay) == entry as u32 % 2), "{:?}", viewer.notes);
    }
    let far_edge = world.viewers().next().and_then(|it| it.edge).unwrap();
    for victim in [far_edge, ingest(&world)] {
        world.kill(victim);
        world.run(3000);
        world.assert_all_well(500);
    }
}

#[test]
fn standbys_move_to_a_relay_that_returns_to_a_full_cluster() {
    let mut world = running(3, 5.0, 100);
    let all: Arc<[_]> = world.members.clone().into();
    world.kill(LATE);
    world.run(4000);
    world.start(LATE, &all);
    world.run(10_000);
    world.kill(RelayId(0));
    world.run(700);
    let assigned = edges(&world);
    let all: usize = assigned.values().sum();
    assert!(
        assigned.len() == 2 && assigned.values().all(|&count| count * 3 < all * 2),
        "{assigned:?}"
    );
}

#[test]
fn a_viewer_is_told_the_pins_of_renewed_certificates() {
    let mut world = running(3, 1000.0, 0);
    let certificate_hash = Some("ab".repeat(32));
    let web = Some(Web { name: None, certificate_hash, public_key: None, http_port: 443 });
    world.members.iter_mut().for_each(|member| member.web.clone_from(&web));
    let renewed: Arc<[_]> = world.members.clone().into();
    for relay in (0..3).map(RelayId) {
        world.each_shard(relay, |now, shard, _| shard.set_members(now, renewed.clone()));
    }
    world.run(2000);
    let join = Message::Join { hello: hello("hall"), ticket: None };
    let (puppet, _) = world.add_puppet(address(&world, "hall"), join);
    world.run(50);
    let [Message::Assignment { endpoints, .. }] = heard(&world, puppet).0 else {
        panic!("not admitted")
    };
    assert!(endpoints.len() > 1 && endpoints.iter().all(|endpoint| endpoint.web == web));
}
