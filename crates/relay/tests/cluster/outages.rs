//! Cameras and viewers whose own links go out, and come back.

use crate::calls::running;
use crate::world::{Node, World};

/// Takes the first node of a kind out of the world for so long.
fn cut_off(world: &mut World, is_of_kind: fn(&Node) -> bool, ms: i64) {
    let index = world.parties.iter().position(is_of_kind).unwrap();
    let node = std::mem::replace(&mut world.parties[index], Node::Dead);
    world.run(ms);
    world.parties[index] = node;
}

fn is_camera(node: &Node) -> bool {
    matches!(node, Node::Camera(..))
}

/// How often a viewer has turned to its standby.
fn takeovers(world: &World) -> u64 {
    let of_shard = |node: &Node| match node {
        Node::Shard(_, shard) => shard.status().counters.takeovers,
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
