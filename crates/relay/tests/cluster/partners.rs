//! The edges of a large call find new standbys without asking a home, and keep from swamping one.

use std::collections::BTreeMap;

use panorelay_proto::machine::{Machine, Net};
use panorelay_proto::member::RelayId;
use panorelay_proto::room::Presence;
use panorelay_proto::wire::{Constraints, Message};

use crate::calls::ingest;
use crate::room::watched;
use crate::tickets::{LINK, Puppet};
use crate::trees::Tour;
use crate::world::{Node, SHARDS};

const RELAYS: u32 = 30;

/// A call of over 2,000 viewers, each with its edge.
struct Crowd {
    tour: Tour,
    viewers: Vec<(RelayId, Puppet)>,
    zones: u32,
}

impl Crowd {
    fn new(zones: u32) -> Self {
        Self::on(RELAYS, zones)
    }

    fn on(relays: u32, zones: u32) -> Self {
        let mut crowd = Self { tour: Tour::new(relays, 1, zones), viewers: Vec::new(), zones };
        (0..relays).for_each(|relay| crowd.add(RelayId(relay), 2100 / relays as usize));
        crowd.run(3000);
        crowd
    }

    fn add(&mut self, relay: RelayId, count: usize) {
        for _ in 0..count {
            self.viewers.push((relay, self.tour.add_viewer(relay, LINK, Presence::default())));
        }
    }

    fn run(&mut self, ms: i64) {
        for _ in 0..ms / 100 {
            self.viewers.iter().for_each(|(_, viewer)| viewer.report(&mut self.tour.world));
            self.tour.run(100);
        }
    }

    /// Has every viewer ask for a standby at once, and avoid so many relays of a zone. Returns its edge and
    /// the relay that it is given within so long.
    fn ask(&mut self, avoided: (u32, u32), within_ms: i64) -> Vec<[RelayId; 2]> {
        let answers = self.try_to_ask(avoided, within_ms).into_iter();
        answers.map(|it| it.expect("it is answered in time")).collect()
    }

    /// The same, with none for a viewer that is not answered by then.
    fn try_to_ask(
        &mut self,
        (zone, failures): (u32, u32),
        within_ms: i64,
    ) -> Vec<Option<[RelayId; 2]>> {
        let mut told = Vec::new();
        for (nth, &(edge, viewer)) in (0..).zip(&self.viewers) {
            let avoid = (nth..nth + failures).map(|it| RelayId((it * self.zones + zone) % RELAYS));
            let constraints =
                Constraints { edge: Some(edge), avoid: avoid.collect(), only_near: None };
            self.tour.world.wires.send(viewer.conn, Message::Move(constraints));
            told.push(viewer.messages(&self.tour.world).len());
        }
        self.run(within_ms);
        let answer = |(&(edge, viewer), told): (&(RelayId, Puppet), usize)| {
            let standby =
                viewer.messages(&self.tour.world)[told..].iter().find_map(|it| match it {
                    Message::Assignment { endpoints, .. } => Some(endpoints[0].relay),
                    _ => None,
                });
            Some([edge, standby?])
        };
        self.viewers.iter().zip(told).map(answer).collect()
    }

    fn lose_zone(&mut self, zone: u32) {
        (zone..RELAYS).step_by(self.zones as usize).for_each(|it| self.tour.kill(RelayId(it)));
        self.viewers.retain(|(edge, _)| edge.0 % self.zones != zone);
    }
}

#[test]
fn when_the_ingests_zone_dies_all_get_standbys_in_the_third_zone_at_once_and_evenly() {
    let mut crowd = Crowd::new(3);
    let lost = ingest(&crowd.tour.world).0 % 3;
    crowd.lose_zone(lost);
    crowd.tour.world.is_cut = Box::new(|_, _| true);
    let mut counts = BTreeMap::<_, usize>::new();
    for [edge, standby] in crowd.ask((lost, 1), 300) {
        assert_eq!(standby.0 % 3, 3 - lost - edge.0 % 3);
        *counts.entry(standby).or_default() += 1;
    }
    assert!(counts.len() == 20 && counts.values().all(|it| (45..100).contains(it)), "{counts:?}");
}

#[test]
fn a_shard_answers_all_who_ask_at_once_at_the_pace_that_handshakes_allow() {
    let mut crowd = Crowd::new(3);
    crowd.add(RelayId(0), 200);
    crowd.run(1000);
    crowd.viewers.retain(|&(edge, _)| edge == RelayId(0));
    assert_eq!(crowd.ask((1, 1), 600).len(), 270);
    crowd.run(3000);
    // A shard answers one in 2 ms.
    let answered = crowd.try_to_ask((1, 1), 400).iter().flatten().count();
    assert!((200..=250).contains(&answered), "{answered}");
}

#[test]
fn of_two_zones_the_edges_own_is_used_once_two_relays_of_the_other_have_failed() {
    let mut crowd = Crowd::new(2);
    crowd.viewers.retain(|(edge, _)| edge.0 % 2 == 0);
    for (failures, zone) in [(1, 1), (2, 0)] {
        let pairs = crowd.ask((1, failures), 400);
        assert!(pairs.iter().all(|[edge, standby]| standby.0 % 2 == zone && standby != edge));
    }
}

#[test]
fn a_dead_relay_is_soon_nobodys_partner() {
    let mut crowd = Crowd::new(3);
    let dead = *crowd.tour.paths().keys().next().unwrap();
    crowd.tour.kill(dead);
    crowd.viewers.retain(|&(edge, _)| edge != dead);
    crowd.run(3500);
    crowd.tour.world.is_cut = Box::new(|_, _| true);
    assert!(crowd.ask((0, 0), 300).iter().all(|&[_, standby]| standby != dead));
}

/// How many connections the shards of a relay have.
fn connections(crowd: &Crowd, relay: RelayId) -> usize {
    let nodes = (0..SHARDS).map(|shard| relay.0 as usize * SHARDS + shard);
    nodes.map(|node| crowd.tour.world.wires.conns_of(node).len()).sum()
}

#[test]
fn the_relays_of_a_large_call_dial_a_new_home_one_after_another() {
    let mut crowd = Crowd::on(150, 3);
    let dead = ingest(&crowd.tour.world);
    crowd.tour.kill(dead);
    crowd.viewers.retain(|&(edge, _)| edge != dead);
    let count = |crowd: &Crowd| Vec::from_iter((0..150).map(|it| connections(crowd, RelayId(it))));
    let mut steepest = 0;
    for _ in 0..25 {
        let before = count(&crowd);
        crowd.run(100);
        let gains = count(&crowd).into_iter().zip(before).map(|(now, it)| now.saturating_sub(it));
        steepest = steepest.max(gains.max().unwrap());
    }
    assert!(steepest < 120, "{steepest} in 100 ms");
    assert!(crowd.tour.paths().values().all(|paths| paths.len() == 2));
}

#[test]
fn when_both_homes_of_a_large_call_die_every_relay_soon_has_a_path_from_a_new_one() {
    let mut crowd = Crowd::on(150, 3);
    let paths = crowd.tour.paths();
    let dead = Vec::from_iter(paths.values().next().unwrap().iter().map(|path| path[0]));
    dead.iter().for_each(|&home| crowd.tour.kill(home));
    crowd.viewers.retain(|(edge, _)| !dead.contains(edge));
    let is_fed = |paths: &Vec<Vec<RelayId>>| paths.iter().any(|path| !dead.contains(&path[0]));
    // The camera takes 300 ms to find them.
    crowd.run(800);
    assert!(crowd.tour.paths().values().all(is_fed));
}

#[test]
fn a_home_lets_the_messages_of_all_relays_wait_but_for_its_children() {
    let crowd = Crowd::new(3);
    let (home, paths) = (ingest(&crowd.tour.world), crowd.tour.paths());
    let children = paths.values().filter(|paths| paths.contains(&vec![home])).count();
    let (mut patient, mut urgent) = (0, 0);
    for node in (0..SHARDS).map(|shard| home.0 as usize * SHARDS + shard) {
        let Node::Shard(_, shard) = &crowd.tour.world.nodes[node] else { unreachable!() };
        for conn in crowd.tour.world.wires.conns_of(node) {
            *if shard.can_wait(conn) { &mut patient } else { &mut urgent } += 1;
        }
    }
    let viewers = 1 + crowd.viewers.iter().filter(|(edge, _)| *edge == home).count();
    // The others are the camera, and a link each way with the second home.
    assert_eq!(urgent, viewers + children + 3);
    assert!(patient >= paths.len() - children && patient > 15, "{patient}");
}

#[test]
fn no_relay_of_a_small_call_lets_anything_wait() {
    let Tour { world, .. } = Tour::new(9, 1, 3);
    for (node, shard) in world.nodes.iter().enumerate().take(9 * SHARDS) {
        let Node::Shard(_, shard) = shard else { unreachable!() };
        assert!(!shard.is_crowded());
        assert!(!world.wires.conns_of(node).into_iter().any(|conn| shard.can_wait(conn)));
    }
}

#[test]
fn newcomers_who_wait_for_a_large_calls_homes_do_not_swamp_them() {
    let mut crowd = Crowd::new(3);
    let home = ingest(&crowd.tour.world);
    let others = Vec::from_iter(crowd.tour.paths().into_keys());
    let unanswered = others.clone();
    crowd.tour.world.is_cut =
        Box::new(move |from, to| !unanswered.contains(&from) && unanswered.contains(&to));
    let entries = others.iter().cycle().take(3000).map(|it| it.0 as usize);
    let newcomers = Vec::from_iter(entries.map(|entry| crowd.tour.world.add_viewer(entry)));
    crowd.tour.world.wires.messages.clear();
    crowd.run(700);
    let messages = |shard| crowd.tour.world.wires.messages.get(&(home.0 as usize * SHARDS + shard));
    let handled: usize = (0..SHARDS).filter_map(messages).sum();
    assert!(handled < 6000, "{handled} messages");
    crowd.tour.world.is_cut = Box::new(|_, _| false);
    crowd.run(5000);
    assert!(newcomers.iter().all(|&node| watched(&crowd.tour.world, node).edge.is_some()));
}
