//! Tickets that were collected with a shared link, and are then used to fill relays.

use panorelay_proto::machine::Net;
use panorelay_proto::member::RelayId;
use panorelay_proto::wire::Message;

use crate::calls::running;
use crate::tickets::{LINK, Puppet, admitted, door, shards};
use crate::world::SHARDS;

#[test]
fn tickets_collected_with_a_shared_link_leave_the_room_for_a_failover() {
    // A relay of 5 Mbit/s carries 50 bases.
    let mut world = running(2, 5.0, 1);
    let tickets: Vec<_> = (0..60).map(|_| admitted(&mut world, LINK)).collect();
    let edge = world.viewers().next().unwrap().edge.unwrap();
    let mut others = shards(&world);
    others.retain(|it| it.ip() != door(&world, edge.0).ip());
    let places = tickets.into_iter().zip(others.into_iter().cycle());
    let hoard: Vec<_> =
        places.map(|(it, shard)| Puppet::join(&mut world, shard, LINK, it)).collect();
    for round in 0..90 {
        if round == 70 {
            world.kill(edge);
        }
        hoard.iter().take(round).for_each(|puppet| puppet.report(&mut world));
        world.run(100);
    }
    let viewer = world.viewers().next().unwrap();
    let gap = viewer.longest_gap.max(world.now() - viewer.last_picture.unwrap().0);
    assert!(gap.as_ms() <= 500.0, "the viewer found no room");
}

#[test]
fn collected_tickets_that_pose_as_standbys_of_other_edges_leave_the_room_for_a_failover() {
    for (lead_ms, period_ms) in
        [-1000, 0, 200, 500, 3000].into_iter().flat_map(|it| [(it, 0), (it, 1500)])
    {
        let mut world = running(4, 5.0, 1);
        let tickets: Vec<_> = (0..90).map(|_| admitted(&mut world, LINK)).collect();
        let edge = world.viewers().next().unwrap().edge.unwrap();
        // Each other relay gets 30 beside each relay but itself, of which any one group fits.
        let mut hoard = Vec::new();
        for (place, shard) in shards(&world).into_iter().enumerate() {
            let relay = (place / SHARDS) as u32;
            let own = tickets.iter().skip(place % SHARDS).step_by(SHARDS);
            for (ticket, step) in own.zip((1..4).cycle()).filter(|_| relay != edge.0) {
                let puppet = Puppet::join(&mut world, shard, LINK, ticket.clone());
                let beside = RelayId((relay + step) % 4);
                world.wires.send(puppet.conn, Message::Standby { beside });
                hoard.push((puppet, beside));
            }
        }
        for at_ms in (0..9000).step_by(50) {
            if at_ms == 6000 {
                world.kill(edge);
            }
            for (place, (puppet, beside)) in (0..).zip(&hoard) {
                // With a period they take turns, each resting for over a second.
                let rests =
                    period_ms > 0 && at_ms < 8000 && (at_ms + place / 3 * 100) % period_ms >= 400;
                puppet.report_as(&mut world, *beside != edge && at_ms >= 6000 - lead_ms && !rests);
            }
            world.run(50);
        }
        let fed = world.hall().into_iter().map(|(_, call)| call.viewers);
        assert!((120..=147).contains(&fed.sum::<usize>()), "the relays are full");
        let viewer = world.viewers().next().unwrap();
        let gap = viewer.longest_gap.max(world.now() - viewer.last_picture.unwrap().0);
        assert!(gap.as_ms() <= 500.0, "{gap:?} if they start {lead_ms} ms before the failure");
    }
}

/// The longest freeze of a viewer whose edges die at these times, while collected tickets fill all
/// three relays at once.
fn freeze_ms(failures_ms: &[i64]) -> f64 {
    let mut world = running(3, 5.0, 1);
    let tickets: Vec<_> = (0..30).map(|_| admitted(&mut world, LINK)).collect();
    let mut hoard = Vec::new();
    for shard in shards(&world) {
        hoard.extend(tickets.iter().map(|it| Puppet::join(&mut world, shard, LINK, it.clone())));
    }
    for at_ms in (0..15_000).step_by(100) {
        if failures_ms.contains(&at_ms) {
            let edge = world.viewers().next().unwrap().edge;
            world.kill(edge.unwrap());
        }
        hoard.iter().for_each(|puppet| puppet.report(&mut world));
        world.run(100);
    }
    let viewer = world.viewers().next().unwrap();
    viewer.longest_gap.max(world.now() - viewer.last_picture.unwrap().0).as_ms()
}

#[test]
fn the_false_alarm_that_a_burst_of_collected_tickets_causes_costs_a_viewer_no_room() {
    for failures_ms in [&[][..], &[4000]] {
        let freeze_ms = freeze_ms(failures_ms);
        assert!(freeze_ms <= 500.0, "{freeze_ms} ms with failures at {failures_ms:?}");
    }
}

#[test]
fn collected_tickets_leave_the_room_for_a_second_failover() {
    assert!(freeze_ms(&[4000, 12_000]) <= 500.0, "the viewer found no room");
}

/// Has standbys ask for all the room of three relays, and then for more.
/// The viewer loses its edge meanwhile, which comes back after `away_ms`. Much later the
/// standbys take over, after the third relay has died if `is_true`. Returns the viewer's longest freeze.
fn freeze_ms_after_a_move(away_ms: i64, is_true: bool) -> f64 {
    let mut world = running(3, 5.0, 1);
    let tickets: Vec<_> = (0..120).map(|_| admitted(&mut world, LINK)).collect();
    world.run(3000);
    let first = world.viewers().next().unwrap().edge.unwrap();
    let mut hoard = Vec::new();
    for at_ms in (0..20_000).step_by(50) {
        // One more comes beside each other relay, at each relay, until there are too many.
        let pair = tickets.chunks(2).nth(at_ms as usize / 100).filter(|_| at_ms % 100 == 0);
        for (step, ticket) in (1..).zip(pair.unwrap_or_default()) {
            for relay in 0..3 {
                let shard = world.members[relay as usize].endpoint(at_ms as usize / 100 % SHARDS);
                let puppet = Puppet::join(&mut world, shard.address, LINK, ticket.clone());
                let beside = RelayId((relay + step) % 3);
                world.wires.send(puppet.conn, Message::Standby { beside });
                hoard.push(puppet);
            }
        }
        world.isolated = (8000..8000 + away_ms).contains(&at_ms).then_some(first);
        if at_ms == 15_000 {
            let edge = world.viewers().next().unwrap().edge.unwrap();
            assert_ne!(edge, first);
            if is_true {
                world.kill(RelayId(3 - edge.0 - first.0));
            }
        }
        hoard.iter().for_each(|puppet| puppet.report_as(&mut world, at_ms >= 15_300));
        world.run(50);
    }
    let viewer = world.viewers().next().unwrap();
    viewer.longest_gap.max(world.now() - viewer.last_picture.unwrap().0).as_ms()
}

#[test]
fn collected_tickets_that_take_over_do_not_displace_a_viewer_who_has_moved() {
    for (away_ms, is_true) in [(400, false), (1000, false), (4000, false), (4000, true)] {
        let freeze_ms = freeze_ms_after_a_move(away_ms, is_true);
        assert!(freeze_ms <= 500.0, "{freeze_ms} ms if its edge was away for {away_ms} ms");
    }
}

#[test]
fn collected_tickets_leave_the_room_of_a_viewer_whose_edge_answers_only_relays() {
    let mut world = running(2, 5.0, 1);
    let tickets: Vec<_> = (0..60).map(|_| admitted(&mut world, LINK)).collect();
    let edge = world.viewers().next().unwrap().edge.unwrap();
    let other = world.members[1 - edge.0 as usize].clone();
    let places = tickets.into_iter().zip((0..SHARDS).map(|it| other.endpoint(it).address).cycle());
    let hoard: Vec<_> =
        places.map(|(it, shard)| Puppet::join(&mut world, shard, LINK, it)).collect();
    for round in 0..90 {
        world.deserted = (round >= 70).then_some(edge);
        hoard.iter().take(round).for_each(|puppet| puppet.report(&mut world));
        world.run(100);
    }
    let viewer = world.viewers().next().unwrap();
    let gap = viewer.longest_gap.max(world.now() - viewer.last_picture.unwrap().0);
    assert!(gap.as_ms() <= 500.0, "the viewer found no room");
}

/// Has collected tickets fill two relays, pause their feeds, and take them up again one by one. A newcomer
/// knocks meanwhile. Returns its longest freeze, if it had a picture.
fn freeze_ms_beside_paused_feeds(hangs_up: bool) -> Option<f64> {
    let mut world = running(2, 5.0, 0);
    let tickets: Vec<_> = (0..120).map(|_| admitted(&mut world, LINK)).collect();
    let (mut feeds, mut standbys) = (Vec::new(), Vec::new());
    for (place, ticket) in tickets.iter().enumerate() {
        for relay in 0..2 {
            let shard = world.members[relay].endpoint(place % SHARDS).address;
            let puppet = Puppet::join(&mut world, shard, LINK, ticket.clone());
            if place < 60 { feeds.push((puppet, shard, ticket)) } else { standbys.push(puppet) }
        }
    }
    for at_ms in (0..34_000).step_by(50) {
        if at_ms == 14_000 {
            world.add_viewer(0);
        }
        for (place, (puppet, shard, ticket)) in (0..).zip(&mut feeds) {
            if hangs_up && at_ms == 13_000 {
                world.wires.close(puppet.conn);
            } else if hangs_up && at_ms == 16_000 {
                *puppet = Puppet::join(&mut world, *shard, LINK, (*ticket).clone());
            }
            let is_fed = (place * 100..13_000).contains(&at_ms) || at_ms >= 17_000 + place * 150;
            puppet.report_as(&mut world, is_fed);
        }
        // Half the time these all name one edge. Between, there seems to be room.
        for (place, puppet) in (0..).zip(&standbys) {
            if at_ms >= 12_800 && at_ms % 200 == 0 {
                let beside = RelayId(if at_ms % 400 == 0 { 9 } else { 10 + place });
                world.wires.send(puppet.conn, Message::Standby { beside });
            }
            puppet.report_as(&mut world, false);
        }
        world.run(50);
    }
    let viewer = world.viewers().next().unwrap();
    viewer.last_picture.map(|(at, _)| viewer.longest_gap.max(world.now() - at).as_ms())
}

#[test]
fn no_newcomer_is_admitted_to_room_that_paused_feeds_can_take_back() {
    let freezes_ms = [false, true].map(freeze_ms_beside_paused_feeds);
    assert!(freezes_ms.iter().flatten().all(|&it| it <= 500.0), "{freezes_ms:?}");
}
