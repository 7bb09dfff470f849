//! A tour on many relays: the shape of its two trees, and what flows along them as relays fail.

use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::access::{Pass, Terms, Ticket, ViewerId};
use panorelay_proto::machine::Net;
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::room::{Presence, Role};
use panorelay_proto::wire::Message;
use panorelay_relay::{Counters, EventKind};

use crate::calls::ingest;
use crate::locks::stay;
use crate::tickets::{LINK, Puppet, door};
use crate::world::{World, take};

const MOST_CHILDREN: usize = 8;

/// A call with one viewer at every relay.
pub struct Tour {
    pub world: World,
    pub viewers: BTreeMap<RelayId, Puppet>,
}

impl Tour {
    pub fn new(relays: u32, regions: u32, zones: u32) -> Self {
        let mut world = World::with(relays, 1000.0, |member| {
            member.region = (member.id.0 % regions).to_string();
            member.zone = (member.id.0 / regions % zones).to_string();
        });
        world.add_camera(0, take(1));
        world.run(500);
        let mut tour = Self { world, viewers: BTreeMap::new() };
        for relay in (0..relays).map(RelayId) {
            let viewer = tour.add_viewer(relay, LINK, Presence::default());
            tour.viewers.insert(relay, viewer);
        }
        tour.run(2500);
        tour
    }

    pub fn add_viewer(&mut self, relay: RelayId, token: &str, presence: Presence) -> Puppet {
        let world = &mut self.world;
        let role = if presence.guide { Role::Guide } else { Role::Listener };
        let pass = Pass::new(
            &*world.keys,
            ViewerId(2 * world.nodes.len() as u64),
            Terms { role, ..Terms::default() },
        );
        let ticket = Ticket::issue(&*world.keys, &"hall".parse().unwrap(), token, &pass);
        let viewer = Puppet::join(world, door(world, relay.0), token, Some(ticket));
        world.wires.send(viewer.conn, Message::Presence(presence));
        viewer
    }

    pub fn run(&mut self, ms: i64) {
        stay(&mut self.world, &Vec::from_iter(self.viewers.values().copied()), ms);
    }

    pub fn kill(&mut self, relay: RelayId) {
        self.world.kill(relay);
        self.viewers.remove(&relay);
    }

    fn member(&self, relay: RelayId) -> &Member {
        &self.world.members[relay.0 as usize]
    }

    /// The paths to each relay that is not a home, the ingest's first.
    pub fn paths(&self) -> BTreeMap<RelayId, Vec<Vec<RelayId>>> {
        let mut paths = BTreeMap::<_, Vec<_>>::new();
        for (relay, call) in self.world.hall() {
            if call.ingest != Some(relay) && call.second != Some(relay) {
                paths.entry(relay).or_default().extend(call.paths);
            }
        }
        paths.retain(|relay, _| self.viewers.contains_key(relay));
        paths
    }

    /// The relay that is not a home and has the most others below it, in the tree of this rank.
    fn largest_branch(&self, tree: usize) -> RelayId {
        let inner: Vec<_> = self.paths().values().flat_map(|it| it[tree][1..].to_vec()).collect();
        let below = |relay: &RelayId| inner.iter().filter(|&it| it == relay).count();
        inner.iter().copied().max_by_key(below).expect("the tree has inner relays")
    }

    /// What each relay's counter gains in so long.
    fn gains(&mut self, ms: i64, counter: fn(&Counters) -> u64) -> BTreeMap<RelayId, u64> {
        let mut gains = BTreeMap::<_, u64>::new();
        for ms in [0, ms] {
            self.run(ms);
            for &relay in self.viewers.keys() {
                let mut total = 0;
                self.world.each_shard(relay, |_, it, _| total += counter(&it.status().counters));
                gains.insert(relay, total - gains.get(&relay).unwrap_or(&0));
            }
        }
        gains
    }

    /// Every relay gets the base in each fifth of a second for so long, and all tiles in the last.
    #[track_caller]
    fn assert_flowing(&mut self, ms: i64) {
        for left in (0..ms / 200).rev() {
            let least = if left == 0 { 30_000 } else { 1000 };
            for (relay, bytes) in self.gains(200, |it| it.bytes_in) {
                assert!(
                    bytes >= least,
                    "relay {relay} got {bytes} bytes, {left} steps from the end"
                );
            }
        }
    }

    /// Every relay has two paths that no one failure breaks, and none has many children.
    #[track_caller]
    fn assert_sound(&self) {
        let mut children = BTreeMap::<_, usize>::new();
        for (relay, paths) in self.paths() {
            let [first, second] = &paths[..] else { panic!("relay {relay} has {paths:?}") };
            for (&one, &other) in first.iter().flat_map(|it| second.iter().map(move |to| (it, to)))
            {
                let (one, other) = (self.member(one), self.member(other));
                let shares_zone =
                    one.shares_zone_with(other) && one.has_other_zones(&self.world.members);
                assert!(one != other && !shares_zone, "relay {relay} has {paths:?}");
            }
            for parent in paths.iter().filter_map(|path| path.last().copied()) {
                *children.entry((parent, &self.member(relay).region)).or_default() += 1;
            }
        }
        for ((parent, region), count) in children {
            let most = if self.member(parent).region == *region { MOST_CHILDREN } else { 1 };
            assert!(count <= most, "relay {parent} has {count} children in region {region}");
        }
    }

    /// No relay is sent more than one whole copy and a second base.
    #[track_caller]
    fn assert_thrifty(&mut self) {
        let sent: u64 = self.gains(1000, |it| it.bytes_to_relays).values().sum();
        let each = (take(1).full_rate() + take(1).base_rate).0 as u64 / 8;
        assert!(sent <= each * self.viewers.len() as u64, "{} copies", sent / each);
    }
}

#[test]
fn every_relay_has_two_paths_that_share_no_relay_or_zone_and_each_region_is_entered_twice() {
    for (relays, regions, zones) in [(120, 1, 3), (90, 3, 3), (60, 1, 1), (40, 2, 1), (48, 2, 2)] {
        let mut tour = Tour::new(relays, regions, zones);
        tour.assert_sound();
        tour.assert_flowing(400);
        tour.assert_thrifty();
    }
}

#[test]
fn homes_feed_few_relays_if_each_rack_is_a_zone() {
    for (relays, regions, zones) in
        [(20, 1, 20), (100, 1, 100), (90, 1, 30), (120, 1, 6), (80, 2, 20)]
    {
        let mut tour = Tour::new(relays, regions, zones);
        tour.assert_sound();
        tour.assert_thrifty();
        tour.kill(tour.largest_branch(0));
        tour.assert_flowing(3000);
        tour.assert_sound();
        tour.kill(ingest(&tour.world));
        tour.assert_flowing(4000);
        tour.assert_sound();
    }
}

#[test]
fn a_call_on_ten_relays_comes_straight_from_its_homes() {
    assert!(Tour::new(10, 1, 3).paths().values().flatten().all(|path| path.len() == 1));
}

#[test]
fn when_an_inner_relay_dies_the_base_never_stops_and_tiles_come_by_the_other_tree() {
    for regions in [1, 3] {
        let mut tour = Tour::new(60, regions, 3);
        for tree in [0, 1, 0] {
            tour.kill(tour.largest_branch(tree));
            tour.assert_flowing(400);
            tour.assert_flowing(3000);
            tour.assert_sound();
            tour.assert_thrifty();
        }
    }
}

#[test]
fn the_trees_mend_after_the_loss_of_any_zone() {
    for dead in 0..6 {
        let mut tour = Tour::new(72, 2, 3);
        (dead..72).step_by(6).for_each(|relay| tour.kill(RelayId(relay)));
        tour.assert_flowing(1000);
        tour.assert_flowing(3000);
        tour.assert_sound();
    }
}

#[test]
fn an_inner_relay_that_is_cut_off_from_its_parent_alone_is_left() {
    let mut tour = Tour::new(40, 1, 3);
    let ends = BTreeSet::from([ingest(&tour.world), tour.largest_branch(0)]);
    let cut = tour.largest_branch(0);
    tour.world.is_cut = Box::new(move |from, to| ends == [from, to].into());
    tour.assert_flowing(1400);
    tour.assert_flowing(3000);
    tour.viewers.remove(&cut);
    tour.assert_sound();
}

#[test]
fn an_inner_relay_is_drained_only_once_its_children_have_another_parent() {
    let mut tour = Tour::new(40, 1, 3);
    let leaving = tour.largest_branch(0);
    tour.world.each_shard(leaving, |now, shard, net| shard.drain(now, net));
    let viewer = tour.viewers.remove(&leaving).unwrap();
    tour.world.wires.close(viewer.conn);
    let mut is_drained_after = |ms| {
        tour.world.run(ms);
        let mut is_drained = true;
        tour.world.each_shard(leaving, |_, shard, _| is_drained &= shard.is_drained());
        is_drained
    };
    assert!(!is_drained_after(15) && is_drained_after(400));
    tour.kill(leaving);
    tour.assert_sound();
    tour.assert_flowing(200);
}

#[test]
fn relays_that_forward_to_each_other_let_go_of_the_call_when_their_viewers_have_gone() {
    let mut tour = Tour::new(40, 2, 3);
    for viewer in std::mem::take(&mut tour.viewers).into_values() {
        tour.world.wires.send(viewer.conn, Message::Leave);
        tour.world.wires.close(viewer.conn);
    }
    tour.run(40_000);
    let pulling = tour.world.hall().into_iter().filter(|(_, call)| !call.paths.is_empty());
    assert_eq!(pulling.count(), 2);
}

#[test]
fn no_shard_handles_more_messages_among_two_hundred_relays_than_its_ten_neighbours_bring() {
    let mut tour = Tour::new(200, 1, 3);
    tour.run(8000);
    tour.world.wires.messages.clear();
    tour.run(3000);
    let busiest = tour.world.wires.messages.values().max().unwrap() / 3;
    assert!(busiest < 200, "{busiest} a second");
}

#[test]
fn a_home_learns_of_the_death_of_relays_that_send_it_no_heartbeats() {
    let mut tour = Tour::new(60, 3, 3);
    let home = ingest(&tour.world);
    let paths = tour.paths();
    let is_leaf = |relay| paths.values().flatten().flatten().all(|it| it != relay);
    let leaf = paths.iter().find(|&(it, above)| it.0 % 3 == 0 && above[0].len() > 1 && is_leaf(it));
    let dead = BTreeSet::from_iter((1..60).step_by(3).map(RelayId).chain([*leaf.unwrap().0]));
    dead.iter().for_each(|&relay| tour.kill(relay));
    tour.run(1400);
    let mut silent = BTreeSet::new();
    tour.world.each_shard(home, |_, shard, _| {
        let events = shard.take_events().into_iter();
        silent
            .extend(events.filter(|it| it.kind == EventKind::PeerSilent).filter_map(|it| it.peer));
    });
    assert_eq!(silent, dead);
}
