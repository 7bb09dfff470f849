//! Cameras and viewers whose own links, or whose other zone, go out and come back.

use panorelay_client::camera;
use panorelay_proto::member::RelayId;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::TimeDelta;

use crate::calls::{ingest, running};
use crate::world::{Node, Watched, World, take};

/// Takes the first node of a kind out of the world for so long.
fn cut_off(world: &mut World, is_of_kind: fn(&Node) -> bool, ms: i64) {
    let index = world.nodes.iter().position(is_of_kind).unwrap();
    let node = std::mem::replace(&mut world.nodes[index], Node::Dead);
    world.run(ms);
    world.nodes[index] = node;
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
    world.nodes.iter().map(of_shard).sum()
}

#[test]
fn when_the_camera_comes_back_only_the_edge_sends() {
    let mut world = running(3, 1000.0, 4);
    cut_off(&mut world, is_camera, 450);
    world.run(1500);
    world.assert_all_well(750);
    assert_eq!(takeovers(&world), 0);
}

/// Adds a viewer whose RTT is 150 ms, and returns its node.
fn add_far_viewer(world: &mut World) -> usize {
    let node = world.add_viewer(0);
    world.wires.far.node = Some(node);
    node
}

fn cut_far_link(world: &mut World, ms: i64) {
    world.wires.far.is_cut = true;
    world.run(ms);
    world.wires.far.is_cut = false;
}

fn far_viewer(world: &World) -> &Watched {
    world.viewers().last().unwrap()
}

/// The relays that are any viewer's edge or standby.
fn relays_in_use(world: &World) -> Vec<RelayId> {
    let used = world.hall().into_iter().filter(|(_, call)| call.viewers + call.standbys > 0);
    used.map(|(relay, _)| relay).collect()
}

/// Runs until the far viewer shows a new picture, and returns how many milliseconds that took.
fn until_picture(world: &mut World) -> i64 {
    let before = far_viewer(world).last_picture;
    let waited_ms = (0..5000).find(|_| {
        world.run(1);
        far_viewer(world).last_picture != before
    });
    waited_ms.expect("the picture comes")
}

#[test]
fn an_outage_of_a_viewers_own_link_moves_it_nowhere() {
    for cut_ms in [90, 200, 600, 1500] {
        let mut world = running(3, 1000.0, 0);
        add_far_viewer(&mut world);
        world.run(3000);
        let edge = far_viewer(&world).edge;
        cut_far_link(&mut world, cut_ms);
        world.run(2000);
        world.assert_all_well(cut_ms + 300);
        assert_eq!(far_viewer(&world).edge, edge, "after {cut_ms} ms");
    }
}

#[test]
fn a_standby_that_knows_the_edge_to_be_dead_sends_at_the_first_report_after_an_outage() {
    let mut world = running(3, 1000.0, 0);
    add_far_viewer(&mut world);
    world.run(3000);
    let edge = ingest(&world);
    assert_eq!(far_viewer(&world).edge, Some(edge));
    cut_far_link(&mut world, 300);
    world.kill(edge);
    cut_far_link(&mut world, 700);
    assert_eq!(takeovers(&world), 0);
    // No answer can have reached the viewer yet, so the standby has taken up its offer.
    world.run(120);
    assert_eq!(takeovers(&world), 1);
    assert!(until_picture(&mut world) < 150);
    world.run(1000);
    assert_ne!(far_viewer(&world).edge, Some(edge));
}

#[test]
fn a_viewer_that_is_cut_off_as_it_is_admitted_needs_only_a_handshake_and_a_request() {
    // It dials its edge and its standby, unless it has entered at the shard that is one of them.
    let dials = [0, 1, 2, 3, 4, 5].map(|entry| {
        let mut world = running(3, 1000.0, 0);
        world.wires.far.node = Some(world.add_viewer(entry));
        while far_viewer(&world).edge.is_none() {
            world.run(1);
        }
        let dials = world.wires.far.unopened.len();
        cut_far_link(&mut world, 2600);
        assert_eq!(far_viewer(&world).last_picture, None);
        let waited_ms = until_picture(&mut world);
        assert!(waited_ms < 800, "{waited_ms} ms");
        dials
    });
    assert!(dials.contains(&1) && dials.contains(&2), "{dials:?}");
}

/// On so thin a link dials are 290 ms apart, and three in a row may go to the dead.
#[test]
fn a_viewer_that_finds_both_its_relays_dead_after_an_outage_dials_its_way_to_a_third() {
    let mut world = running(4, 1000.0, 0);
    add_far_viewer(&mut world);
    world.run(3000);
    let used = relays_in_use(&world);
    assert_eq!(used.len(), 2);
    for &relay in &used {
        cut_far_link(&mut world, 300);
        world.kill(relay);
        cut_far_link(&mut world, 3000);
    }
    let waited_ms = until_picture(&mut world);
    assert!(waited_ms < 4 * 290 + 2 * 150, "{waited_ms} ms");
    world.run(1000);
    assert!(!used.contains(&far_viewer(&world).edge.unwrap()));
}

#[test]
fn a_far_camera_that_finds_its_ingest_dead_after_an_outage_freezes_nobody() {
    let mut world = running(3, 1000.0, 4);
    world.wires.far.node = world.nodes.iter().position(is_camera);
    world.run(3000);
    let dead = ingest(&world);
    assert!(world.viewers().any(|it| it.edge == Some(dead)));
    cut_far_link(&mut world, 1900);
    world.kill(dead);
    cut_far_link(&mut world, 100);
    let back = world.now();
    assert!(world.viewers().all(|it| back - it.last_picture.unwrap().0 > TimeDelta::ms(1000)));
    world.run(500);
    assert!(world.viewers().all(|it| it.last_picture.unwrap().0 > back));
    assert_ne!(ingest(&world), dead);
}

#[test]
fn viewers_whose_relays_both_die_while_the_camera_is_away_see_it_as_soon_as_it_is_back() {
    let mut world = running(4, 1000.0, 4);
    let index = world.nodes.iter().position(is_camera).unwrap();
    world.nodes[index] = Node::Dead;
    world.run(1000);
    let used = relays_in_use(&world);
    assert_eq!(used.len(), 2);
    for &relay in &used {
        world.kill(relay);
    }
    world.run(15_000);
    world.add_camera(0, take(2));
    world.run(1000);
    assert!(world.viewers().all(|it| it.last_picture.unwrap().1 == TakeId(2)));
}

/// The homes that the camera has announced.
fn changes_of_home(world: &World) -> usize {
    let Some(Node::Camera(.., outputs)) = world.nodes.iter().find(|it| is_camera(it)) else {
        unreachable!()
    };
    outputs.iter().filter(|it| matches!(it, camera::Output::Homes { .. })).count()
}

#[test]
fn the_camera_leaves_a_dead_ingest_within_three_frames_but_not_for_an_outage_of_its_uplink() {
    let mut world = running(3, 1000.0, 4);
    let before = changes_of_home(&world);
    world.kill(ingest(&world));
    world.run(120);
    assert_eq!(changes_of_home(&world), before + 1);

    for cut_ms in [50, 100, 300, 2500] {
        let mut world = running(3, 1000.0, 4);
        world.wires.far.node = world.nodes.iter().position(is_camera);
        world.run(3000);
        let before = changes_of_home(&world);
        cut_far_link(&mut world, cut_ms);
        world.run(1000);
        assert_eq!(changes_of_home(&world), before, "after {cut_ms} ms");
    }
}

#[test]
fn a_relay_that_knows_only_itself_does_not_keep_a_camera_in_one_zone() {
    let mut world = World::with(3, 1000.0, |member| member.zone = (member.id.0 / 2).to_string());
    let has_camera_at_2 =
        |world: &World| world.hall().iter().any(|(relay, call)| relay.0 == 2 && call.camera);
    world.kill(RelayId(2));
    world.add_camera(0, take(1));
    world.run(3000);
    assert!(!has_camera_at_2(&world));
    world.start(RelayId(2), &world.members[2..].into());
    world.run(5000);
    assert!(has_camera_at_2(&world));
}
