//! Viewers keep their seats from relay to relay, whatever a stranger does with a shared link's tickets.
//!
//! A relay of 5 Mbit/s carries 45 bases. Of three, admission gives each 21.

use panorelay_proto::access::Ticket;
use panorelay_proto::machine::Net;
use panorelay_proto::member::RelayId;
use panorelay_proto::wire::Message;

use crate::calls::running;
use crate::decisions::leave;
use crate::knocks::close_page;
use crate::room::act;
use crate::tickets::{LINK, Puppet, admitted, knock};
use crate::world::{Node, SHARDS, World};

const RELAYS: u32 = 3;
const STEP_MS: i64 = 50;

/// A cluster, and a stranger's connections to it, each with the time from which it asks for video.
struct Siege {
    world: World,
    tickets: Vec<Option<Ticket>>,
    hoard: Vec<(Puppet, i64)>,
}

impl Siege {
    fn new(relays: u32) -> Self {
        let mut world = running(relays, 5.0, 0);
        let tickets = (0..130).map(|_| admitted(&mut world, LINK)).collect();
        world.run(2000);
        Self { world, tickets, hoard: Vec::new() }
    }

    fn now_ms(&self) -> i64 {
        self.world.now().0 / 1000
    }

    /// Shows a ticket to a shard, as a standby if it is `beside` a relay. It asks for video `after_ms`.
    fn show(
        &mut self,
        ticket: usize,
        (relay, shard): (u32, usize),
        beside: Option<u32>,
        after_ms: i64,
    ) {
        let address = self.world.members[relay as usize].endpoint(shard % SHARDS).address;
        let puppet = Puppet::join(&mut self.world, address, LINK, self.tickets[ticket].clone());
        if let Some(beside) = beside {
            self.world.wires.send(puppet.conn, Message::Standby { beside: RelayId(beside) });
        }
        self.hoard.push((puppet, self.now_ms() + after_ms));
    }

    /// Fills a relay so slowly that each feed has time to get a lease.
    fn fill(&mut self, relay: u32) {
        (0..50).for_each(|it| self.show(80 + it, (relay, it), None, it as i64 * 150));
    }

    fn run(&mut self, ms: i64) {
        for _ in 0..ms / STEP_MS {
            let now_ms = self.now_ms();
            for &(puppet, from_ms) in &self.hoard {
                puppet.report_as(&mut self.world, now_ms >= from_ms);
            }
            self.world.run(STEP_MS);
        }
    }

    fn add_viewers(&mut self, count: usize) {
        (0..count).for_each(|entry| _ = self.world.add_viewer(entry));
        self.run(3000);
    }

    /// The edge of the first viewer.
    fn edge(&self) -> RelayId {
        self.world.viewers().next().unwrap().edge.expect("it is admitted")
    }

    fn kill_edge(&mut self) {
        let edge = self.edge();
        self.world.kill(edge);
        self.run(4000);
    }

    /// Kills it, or has it answer only relays.
    fn fail_edge(&mut self, is_deserted: bool) {
        if !is_deserted {
            return self.kill_edge();
        }
        self.world.deserted = Some(self.edge());
        self.run(4000);
    }

    fn fed(&self, relay: u32) -> usize {
        self.world.hall().iter().filter(|it| it.0.0 == relay).map(|it| it.1.viewers).sum()
    }

    #[track_caller]
    fn assert_no_freeze(&self) {
        for viewer in self.world.viewers() {
            let gap = viewer.longest_gap.max(self.world.now() - viewer.last_picture.unwrap().0);
            assert!(gap.as_ms() <= 500.0, "a viewer found no room for {gap:?}");
        }
    }
}

#[test]
fn viewers_survive_a_second_failure_though_collected_tickets_have_slowly_filled_every_relay() {
    for is_deserted in [false, true] {
        let mut siege = Siege::new(RELAYS);
        siege.add_viewers(12);
        (0..RELAYS).for_each(|relay| siege.fill(relay));
        siege.run(9000);
        assert!((0..RELAYS).all(|relay| siege.fed(relay) >= 43));
        siege.kill_edge();
        siege.fail_edge(is_deserted);
        siege.assert_no_freeze();
    }
}

#[test]
fn viewers_survive_two_failures_that_come_just_as_collected_tickets_fill_every_relay() {
    for (relays, viewers, wait_ms, is_deserted) in [(3, 6, 6100, false), (4, 15, 5450, true)] {
        let mut siege = Siege::new(relays);
        siege.add_viewers(viewers);
        (0..relays).for_each(|relay| siege.fill(relay));
        siege.run(wait_ms);
        siege.kill_edge();
        siege.fail_edge(is_deserted);
        siege.assert_no_freeze();
    }
}

#[test]
fn tickets_that_have_long_posed_as_standbys_are_no_older_than_a_viewer() {
    let (mut siege, last) = (Siege::new(RELAYS), 2);
    (0..45).for_each(|it| siege.show(it, (last, it), Some(0), 6000 + it as i64 * 150));
    siege.run(2000);
    siege.add_viewers(1);
    siege.run(11_000);
    assert_eq!(siege.fed(last), 45);
    siege.kill_edge();
    siege.kill_edge();
    assert_eq!(siege.edge(), RelayId(last));
    siege.assert_no_freeze();
}

/// Has the seats that [`Siege::fill`] took at one relay take over at another.
fn move_seats(siege: &mut Siege, from: u32, to: u32) {
    (0..45).for_each(|it| siege.show(80 + it, (to, it), Some(from), 2000 + it as i64 * 50));
    siege.run(6000);
    assert!(siege.fed(to) >= 43);
}

#[test]
fn a_viewer_whom_the_cluster_has_moved_is_not_displaced_by_tickets_that_came_after_it() {
    let mut siege = Siege::new(2);
    siege.add_viewers(1);
    let (first, second) = (siege.edge().0, 1 - siege.edge().0);
    (0..27).for_each(|it| siege.show(it, (second, it), None, it as i64 * 100));
    siege.run(4000);
    siege.fill(first);
    for _ in 0..60 {
        siege.run(if siege.edge().0 == first { 500 } else { 100 });
    }
    assert_eq!(siege.edge().0, second, "it is moved off the full relay");
    move_seats(&mut siege, first, second);
    assert_eq!(siege.edge().0, second, "it was displaced");
    siege.assert_no_freeze();
}

#[test]
fn a_newcomer_among_posing_standbys_is_not_displaced_by_tickets_that_came_after_it() {
    for kills_edge in [false, true] {
        let mut siege = Siege::new(2);
        (0..120).for_each(|it| siege.show(it / 2, (it as u32 % 2, it / 2), None, 1 << 30));
        let (posers, mut edge) = (siege.hoard.clone(), None);
        siege.run(2000);
        for step in 0..120 {
            // Half the time they all name one edge. Between, there seems to be room.
            for (place, (poser, _)) in (0..).zip(&posers) {
                if edge.is_none_or(|it| it == place % 2) {
                    let beside = RelayId(if step % 2 == 0 { 9 } else { 10 + place });
                    siege.world.wires.send(poser.conn, Message::Standby { beside });
                }
            }
            match (step, edge) {
                (5, _) => _ = siege.world.add_viewer(0),
                (30, _) => edge = Some(siege.edge().0),
                (35, _) => (0..2).for_each(|relay| siege.fill(relay)),
                (80, Some(edge)) if kills_edge => siege.world.kill(RelayId(edge)),
                (80, Some(edge)) => (0..45).for_each(|it| {
                    siege.show(80 + it, (edge, it), Some(1 - edge), 2000 + it as i64 * 50);
                }),
                _ => {}
            }
            siege.run(200);
        }
        assert!(siege.fed(siege.edge().0) >= 43);
        assert_eq!(Some(siege.edge().0) != edge, kills_edge, "it was displaced");
        siege.assert_no_freeze();
    }
}

#[test]
fn posers_displace_nobody_when_the_relay_that_they_call_their_edge_dies() {
    let mut siege = Siege::new(2);
    (0..20).for_each(|it| siege.show(it, (1, it), Some(0), 14_500));
    siege.run(2000);
    siege.fill(1);
    siege.run(12_000);
    siege.world.kill(RelayId(0));
    siege.run(1000);
    let bytes =
        |siege: &Siege| siege.hoard[..20].iter().map(|it| it.0.bytes(&siege.world)).collect();
    let before: Vec<_> = bytes(&siege);
    siege.run(1000);
    let fed = before.iter().zip(bytes(&siege)).filter(|(before, after)| after - *before > 2000);
    assert_eq!(fed.count(), 0);
    assert!(siege.fed(1) >= 43);
}

/// Has a stranger watch with so many tickets at each relay, from before a viewer comes.
fn behind_older_seats(relays: u32, each: u32) -> Siege {
    let mut siege = Siege::new(relays);
    (0..each * relays).for_each(|it| siege.show(it as usize, (it % relays, it as usize), None, 0));
    siege.run(2000);
    siege.add_viewers(1);
    siege
}

#[test]
fn an_old_seat_is_good_for_one_feed_in_the_cluster() {
    let mut siege = behind_older_seats(RELAYS, 8);
    // Each goes on watching, and again and again takes over at every shard of the other relays too.
    for (ticket, step, shard) in (0..24 * 4).map(|it| (it / 4, 1 + it as u32 / 2 % 2, it % 2)) {
        let edge = ticket as u32 % RELAYS;
        for after_ms in [2000, 6000] {
            siege.show(ticket, ((edge + step) % RELAYS, shard), Some(edge), after_ms);
        }
    }
    siege.run(9000);
    assert!((0..RELAYS).all(|relay| siege.fed(relay) >= 43));
    siege.kill_edge();
    siege.kill_edge();
    siege.assert_no_freeze();
}

/// Has the older seats, of which each relay has 18, take over at one relay.
fn crowd_onto(siege: &mut Siege, relay: u32) {
    let relays = siege.world.members.len();
    for ticket in (0..18 * relays).filter(|it| it % relays != relay as usize) {
        let edge = (ticket % relays) as u32;
        siege.show(ticket, (relay, ticket / relays), Some(edge), 3000 + ticket as i64 * 20);
    }
    siege.run(7000);
    assert!(siege.fed(relay) >= 43);
}

#[test]
fn older_seats_that_crowd_onto_one_relay_take_neither_a_viewers_edge_nor_its_standby() {
    for relay in 0..RELAYS {
        let mut siege = behind_older_seats(RELAYS, 18);
        let edge = siege.edge();
        (0..RELAYS).for_each(|relay| siege.fill(relay));
        siege.run(9000);
        crowd_onto(&mut siege, relay);
        assert_eq!(siege.edge(), edge);
        siege.kill_edge();
        siege.assert_no_freeze();
    }
}

#[test]
fn collected_tickets_leave_the_room_of_a_viewer_during_its_own_outage() {
    let mut siege = Siege::new(RELAYS);
    siege.add_viewers(1);
    let viewer = siege.world.nodes.len() - 1;
    (siege.world.wires.far.node, siege.world.wires.far.is_cut) = (Some(viewer), true);
    (0..RELAYS).for_each(|relay| siege.fill(relay));
    siege.run(9000);
    siege.world.wires.far.is_cut = false;
    siege.run(6000);
    let (last_picture, _) = siege.world.viewers().next().unwrap().last_picture.unwrap();
    assert!((siege.world.now() - last_picture).as_ms() <= 500.0, "a viewer found no room");
}

#[test]
fn a_viewer_moves_its_standby_from_a_relay_that_older_seats_have_crowded_onto() {
    for step in 1..4 {
        let mut siege = behind_older_seats(4, 18);
        (0..4).for_each(|relay| siege.fill(relay));
        siege.run(9000);
        let first = siege.edge();
        siege.kill_edge();
        crowd_onto(&mut siege, (first.0 + step) % 4);
        siege.kill_edge();
        siege.assert_no_freeze();
    }
}

#[test]
fn older_seats_that_crowd_onto_the_last_relay_leave_the_room_for_a_second_failover() {
    for step in 1..RELAYS {
        let mut siege = behind_older_seats(RELAYS, 18);
        (0..RELAYS).for_each(|relay| siege.fill(relay));
        siege.run(9000);
        let first = siege.edge();
        crowd_onto(&mut siege, (first.0 + step) % RELAYS);
        siege.kill_edge();
        siege.kill_edge();
        siege.assert_no_freeze();
    }
}

#[test]
fn older_seats_do_not_displace_a_viewer_who_has_moved_to_a_full_relay() {
    let mut siege = behind_older_seats(RELAYS, 18);
    let first = siege.edge().0;
    let add = |siege: &mut Siege, relay, count| {
        (0..count).for_each(|it| siege.show(80 + it, (relay, it), None, it as i64 * 100));
    };
    (0..RELAYS).filter(|&it| it != first).for_each(|relay| add(&mut siege, relay, 8));
    siege.run(3000);
    add(&mut siege, first, 22);
    for _ in 0..60 {
        siege.run(if siege.edge().0 == first { 500 } else { 50 });
    }
    let second = siege.edge().0;
    assert_ne!(second, first, "it is moved off the full relay");
    (0..RELAYS).filter(|&it| it != second).for_each(|relay| siege.fill(relay));
    siege.run(5000);
    assert_eq!(siege.edge().0, second, "it stays until the older seats come");
    crowd_onto(&mut siege, second);
    siege.assert_no_freeze();
    assert_eq!(siege.edge().0, second, "it was displaced");
}

#[test]
fn seats_that_leave_their_edges_to_crowd_onto_one_relay_leave_room_for_a_failover() {
    for relay in 0..RELAYS {
        let mut siege = behind_older_seats(RELAYS, 18);
        for ticket in (0..54).filter(|it| it % RELAYS != relay) {
            siege.show(ticket as usize, (relay, ticket as usize / 3), Some(ticket % RELAYS), 1000);
        }
        siege.run(1000);
        let left = (0..54).zip(&siege.hoard).filter(|(ticket, _)| ticket % RELAYS != relay);
        left.for_each(|(_, (puppet, _))| siege.world.wires.close(puppet.conn));
        siege.run(1000);
        (0..RELAYS).for_each(|relay| siege.fill(relay));
        siege.run(9000);
        assert!((0..RELAYS).all(|relay| siege.fed(relay) >= 43));
        siege.kill_edge();
        siege.assert_no_freeze();
    }
}

#[test]
fn the_room_of_an_absent_viewer_is_kept_for_half_a_minute_and_that_of_one_who_has_left_is_not() {
    let mut world = running(1, 5.0, 40);
    let is_watching =
        |it: &Node| matches!(it, Node::Viewer(_, seen) if seen.last_picture.is_some());
    let watching: Vec<_> =
        (0..world.nodes.len()).filter(|&it| is_watching(&world.nodes[it])).collect();
    let refused =
        world.nodes.iter_mut().filter(|it| matches!(it, Node::Viewer(..)) && !is_watching(it));
    refused.for_each(|node| *node = Node::Dead);
    let has_room = |world: &mut World| knock(world, 0, LINK).is_assigned(world);
    world.nodes[watching[0]] = Node::Dead;
    world.run(25_000);
    assert!(!has_room(&mut world));
    world.run(8000);
    let next = world.add_viewer(0);
    world.run(3000);
    assert!(is_watching(&world.nodes[next]) && !has_room(&mut world));
    leave(&mut world, next);
    assert!(has_room(&mut world));
}

#[test]
fn a_page_that_reloads_keeps_its_room_in_a_full_cluster_and_one_that_is_closed_soon_frees_it() {
    for returns in [true, false] {
        let mut world = running(1, 5.0, 40);
        let is_watching =
            |it: &Node| matches!(it, Node::Viewer(_, seen) if seen.last_picture.is_some());
        let refused =
            world.nodes.iter_mut().filter(|it| matches!(it, Node::Viewer(..)) && !is_watching(it));
        refused.for_each(|node| *node = Node::Dead);
        let page = world.nodes.iter().position(is_watching).unwrap();
        act(&mut world, page, |viewer, _, net| viewer.step_out(net));
        let ticket = close_page(&mut world, page);
        world.run(3500);
        assert!(!knock(&mut world, 0, LINK).is_assigned(&world));
        let again = returns.then(|| world.add_viewer(0));
        if let Some(page) = again {
            act(&mut world, page, |viewer, _, _| viewer.recall(ticket, &[]));
        }
        world.run(4500);
        assert_eq!(knock(&mut world, 0, LINK).is_assigned(&world), !returns);
        assert!(again.is_none_or(|page| is_watching(&world.nodes[page])));
    }
}
