//! Cameras and viewers whose own links go out, and come back.

use crate::calls::running;
use crate::world::{Party, World};

/// Takes the first party of a kind out of the world for so long.
fn cut_off(world: &mut World, is_of_kind: fn(&Party) -> bool, ms: i64) {
    let index = world.parties.iter().position(is_of_kind).unwrap();
    let party = std::mem::replace(&mut world.parties[index], Party::Dead);
    world.run(ms);
    world.parties[index] = party;
}

fn is_camera(party: &Party) -> bool {
    matches!(party, Party::Camera(..))
}

/// How often a viewer has turned to its standby.
fn takeovers(world: &World) -> u64 {
    let of_shard = |party: &Party| match party {
        Party::Shard(_, shard) => shard.status().counters.takeovers,
        _ => 0,
    };
    world.parties.iter().map(of_shard).sum()
}

#[test]
fn when_the_camera_comes_back_only_the_edge_sends() {
    let mut world = running(3, 1000.0, 4);
    cut_off(&mut world, is_camera, 450);
    world.run(1500);
    world.assert_all_well(750);
    assert_eq!(takeovers(&world), 0);
}
