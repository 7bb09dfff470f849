//! A budget is its viewer's, and holds for all that is sent to any of its windows.

use panorelay_client::viewer::Config;
use panorelay_proto::machine::Net;
use panorelay_proto::room::Presence;
use panorelay_proto::take::Take;
use panorelay_proto::unit::Level;
use panorelay_proto::units::{Rate, TimeDelta};
use panorelay_proto::wire::{Limits, Message};
use panorelay_relay::admission::Floor;

use crate::decisions::leave;
use crate::locks::{show, stay};
use crate::room::{act, join};
use crate::tickets::{LINK, knock};
use crate::world::{Node, World, take};

/// A call with a budget, whose view takes far more than that at the top level.
fn budgeted(relays: u32, floor: Floor, mbps: f64, level_mbps: [f64; 3]) -> World {
    let mut world = World::with_floor(relays, 1000.0, floor, |_| {});
    *world.keys.budget.lock().unwrap() = Some(Rate::mbps(mbps));
    world.add_camera(0, Take { level_rates: level_mbps.map(Rate::mbps), ..take(1) });
    world.run(2000);
    world
}

/// The Mbit/s that these nodes are sent together in 10 s.
fn mbps(world: &mut World, nodes: &[usize], mut second: impl FnMut(&mut World)) -> f64 {
    world.wires.bytes = nodes.iter().map(|&it| (it, (0, 0))).collect();
    (0..10).for_each(|_| second(world));
    Rate::of(world.wires.bytes.values().map(|it| it.0).sum(), TimeDelta::secs(10.0)).as_mbps()
}

#[test]
fn a_viewers_windows_share_its_budget_and_the_last_has_all_of_it() {
    for relays in [1, 3] {
        let mut world = budgeted(relays, Floor::Base, 1.5, [1.0, 2.0, 4.0]);
        let mut open = |entry| {
            let token = "good for ann".into();
            let window = world.add_viewer_with(entry, |config| Config { token, ..config });
            world.run(4000);
            window
        };
        let windows = [0, 1 % relays as usize].map(&mut open);
        let other = world.add_viewer(0);
        world.run(10_000);
        let together = mbps(&mut world, &windows, |it| it.run(1000));
        assert!((0.9..=1.5).contains(&together), "two windows are sent {together} Mbit/s");
        world.assert_no_freeze();
        leave(&mut world, windows[1]);
        world.run(10_000);
        let [alone, other] =
            [windows[0], other].map(|it| mbps(&mut world, &[it], |it| it.run(1000)));
        assert!(alone > 0.8 && alone > 0.9 * other, "{alone} beside {other} Mbit/s");
    }
}

impl World {
    fn assert_no_freeze(&self) {
        for watched in self.viewers() {
            let still = self.now() - watched.last_picture.expect("it has a picture").0;
            assert!(watched.longest_gap.max(still) < TimeDelta::ms(200));
        }
    }
}

#[test]
fn of_all_tiles_only_the_low_ones_of_the_floor_go_beyond_a_budget() {
    for (floor, most) in [(Floor::Low, Some(Level::Low)), (Floor::Base, None)] {
        let mut world = budgeted(2, floor, 0.1, [8.0, 8.1, 8.2]);
        let viewer = world.add_viewer(0);
        // One tile leaves room for a higher level, in what is reserved for a whole view at the low one.
        act(&mut world, viewer, |it, _, _| {
            it.set_view([90, 90], Limits { decoders: 2, ..Limits::default() })
        });
        world.run(3000);
        let mut highest = None;
        for _ in 0..100 {
            world.run(100);
            let Node::Viewer(_, watched) = &world.nodes[viewer] else { panic!("not a viewer") };
            highest = highest.max(watched.level);
        }
        assert_eq!(highest, most);
        world.assert_no_freeze();
    }
}

#[test]
fn a_busy_rooms_lists_come_out_of_the_budget() {
    let mut world = budgeted(1, Floor::Base, 0.5, [0.2, 0.4, 1.2]);
    let presence = |nth: usize, hand| {
        let name = format!("Participant number {nth} of the tour");
        Message::Presence(Presence { name, hand, ..Presence::default() })
    };
    let mut crowd = Vec::new();
    for nth in 0..38 {
        let ticket = knock(&mut world, 0, LINK).ticket(&world);
        crowd.push(show(&mut world, 0, ticket));
        world.wires.send(crowd[nth].conn, presence(nth, false));
        stay(&mut world, &crowd, 100);
    }
    let (ann, mut turn) = (join(&mut world, "listener", "Ann"), 0);
    let mut second = |world: &mut World| {
        for _ in 0..5 {
            turn += 1;
            world.wires.send(crowd[turn % 38].conn, presence(turn % 38, turn / 38 % 2 == 0));
            crowd.iter().for_each(|it| it.report(world));
            world.run(200);
        }
    };
    mbps(&mut world, &[], &mut second);
    let total = mbps(&mut world, &[ann], &mut second);
    let lists = world.viewers().flat_map(|it| &it.rooms).filter(|it| it.participants.len() == 39);
    assert!(lists.count() >= 20, "the room is not busy");
    // The rest is kept for headers and acknowledgements, which this network does not have.
    assert!((0.3..=0.45).contains(&total), "she is sent {total} Mbit/s");
}
