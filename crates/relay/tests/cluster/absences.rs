//! A home that was isolated comes back, with a camera's silent connection and the room as it was.

use panorelay_client::viewer::Config;
use panorelay_proto::access::ViewerId;
use panorelay_proto::machine::Net;
use panorelay_proto::member::RelayId;
use panorelay_proto::room::Ruling;
use panorelay_proto::wire::{Message, Reason};

use crate::calls::{ingest, running};
use crate::decisions::stop_camera;
use crate::returns::guide_at;
use crate::room::watched;
use crate::tickets::{LINK, Puppet, admitted, door, shards};
use crate::world::World;

/// The ingest, and then every other relay.
fn relays(world: &World) -> Vec<RelayId> {
    let (first, count) = (ingest(world).0, world.members.len() as u32);
    (0..count).map(|step| RelayId((first + step) % count)).collect()
}

#[test]
fn a_relay_that_was_isolated_while_the_call_was_locked_admits_nobody_on_its_return() {
    for (count, away_ms) in [2, 3, 5].into_iter().flat_map(|it| [(it, 2000), (it, 4300)]) {
        for place in 0..count.min(3) {
            let mut world = running(count as u32, 1000.0, 0);
            let inside = [0, 1].map(|entry| {
                world.add_viewer_with(entry, |config| Config { token: LINK.into(), ..config })
            });
            let relays = relays(&world);
            let (away, other) = (relays[place], relays[(place + 1) % count]);
            let guide = guide_at(&mut world, other.0, "good guide");
            guide.watch(&mut world, 2000);
            world.isolated = Some(away);
            guide.watch(&mut world, away_ms - 300);
            world.wires.send(guide.conn, Message::Lock { locked: true, turn: None, undoes: false });
            guide.watch(&mut world, 300);
            // Clients get through a little sooner than its peers do.
            world.isolated = None;
            world.is_cut = Box::new(move |from, to| from == away || to == away);
            let mut knocks = Vec::new();
            for round in 0..40 {
                if round == 4 {
                    world.is_cut = Box::new(|_, _| false);
                }
                let address = door(&world, away.0);
                knocks.push(Puppet::join(&mut world, address, LINK, None));
                guide.watch(&mut world, 50);
            }
            guide.watch(&mut world, 1000);
            let case = format!("relay {place} of {count}, after {away_ms} ms");
            assert!(!knocks.iter().any(|it| it.is_assigned(&world)), "admitted by {case}");
            assert!(knocks.iter().all(|it| it.refusal(&world) == Some(Reason::Locked)), "{case}");
            for viewer in inside.map(|node| watched(&world, node)) {
                let gap = viewer.longest_gap.max(world.now() - viewer.last_picture.unwrap().0);
                assert!(gap.as_ms() <= 500.0, "{gap:?} with {case}");
            }
        }
    }
}

#[test]
fn the_last_relay_of_two_admits_at_once_and_within_three_seconds_after_an_absence() {
    for (dead, away_ms, limit_ms) in [(0, 0, 1000), (1, 0, 1000), (0, 700, 3000), (1, 700, 3000)] {
        let mut world = running(2, 1000.0, 1);
        let relays = relays(&world);
        world.kill(relays[dead]);
        world.run(3000);
        world.isolated = Some(relays[1 - dead]);
        world.run(away_ms);
        world.isolated = None;
        let newcomer = world.add_viewer(relays[1 - dead].0 as usize);
        world.run(limit_ms);
        assert!(watched(&world, newcomer).last_picture.is_some(), "{dead} dead, {away_ms} ms away");
    }
}

#[test]
fn a_home_that_was_isolated_while_the_take_ended_shows_newcomers_no_stale_frames() {
    for place in 0..3 {
        let mut world = running(3, 1000.0, 0);
        let away = relays(&world)[place];
        world.isolated = Some(away);
        world.run(2000);
        stop_camera(&mut world);
        // The other relays have forgotten the call by the time that it is back.
        world.run(2000);
        (0..3).map(RelayId).filter(|&it| it != away).for_each(|relay| {
            let list = world.members.clone().into();
            world.kill(relay);
            world.start(relay, &list);
        });
        world.isolated = None;
        world.run(3000);
        let newcomer = world.add_viewer(away.0 as usize);
        world.run(3000);
        let newcomer = watched(&world, newcomer);
        assert!(newcomer.last_picture.is_none() && newcomer.edge.is_none(), "at relay {place}");
    }
}

#[test]
fn a_relay_that_is_cut_off_gives_a_removed_viewer_none_of_the_frames_that_it_had() {
    let mut world = running(3, 1000.0, 0);
    let (token, relays) = ("good listener for eve", relays(&world));
    let ticket = admitted(&mut world, token);
    let guide = guide_at(&mut world, relays[1].0, "good guide");
    guide.watch(&mut world, 2000);
    let away = relays[0];
    // Another viewer's connection keeps the call in that relay's memory.
    let (address, other) = (door(&world, away.0), admitted(&mut world, LINK));
    Puppet::join(&mut world, address, LINK, other);
    world.is_cut = Box::new(move |from, to| from == away || to == away);
    guide.watch(&mut world, 1000);
    let participant = ViewerId::named("eve").into();
    world
        .wires
        .send(guide.conn, Message::Rule { participant, ruling: Ruling::Removed, turn: None });
    guide.watch(&mut world, 500);
    for shard in shards(&world).into_iter().filter(|it| it.ip() == address.ip()) {
        let again = Puppet::join(&mut world, shard, token, ticket.clone());
        again.watch(&mut world, 300);
        assert!(!again.was_fed(&world), "the removed viewer was fed");
    }
}

#[test]
fn a_relay_that_is_cut_off_does_not_make_a_lapsed_ticket_good_for_a_call_that_is_locked() {
    for locked in [true, false] {
        let mut world = running(3, 1000.0, 0);
        let (ticket, relays) = (admitted(&mut world, LINK), relays(&world));
        let guide = guide_at(&mut world, relays[1].0, "good guide");
        guide.watch(&mut world, 12_000);
        let away = relays[0];
        world.isolated = Some(away);
        guide.watch(&mut world, 1000);
        world.wires.send(guide.conn, Message::Lock { locked, turn: None, undoes: false });
        guide.watch(&mut world, 3000);
        world.isolated = None;
        world.is_cut = Box::new(move |from, to| from == away || to == away);
        let there = door(&world, away.0);
        let early = Puppet::join(&mut world, there, LINK, ticket);
        guide.watch(&mut world, 3000);
        world.is_cut = Box::new(|_, _| false);
        guide.watch(&mut world, 2000);
        assert_eq!(early.refusal(&world), locked.then_some(Reason::Locked));
        for shard in shards(&world) {
            let renewed = early.ticket(&world);
            let again = Puppet::join(&mut world, shard, LINK, renewed);
            again.watch(&mut world, 300);
            assert_eq!(again.was_fed(&world), !locked);
        }
    }
}

#[test]
fn the_last_relay_of_two_renews_a_lapsed_ticket() {
    let mut world = running(2, 1000.0, 0);
    let (ticket, relays) = (admitted(&mut world, LINK), relays(&world));
    world.kill(relays[0]);
    world.run(12_000);
    let address = door(&world, relays[1].0);
    let back = Puppet::join(&mut world, address, LINK, ticket);
    back.watch(&mut world, 500);
    assert!(back.was_fed(&world));
    back.watch(&mut world, 2000);
    assert!(back.ticket(&world).is_some());
}

#[test]
fn two_homes_that_were_isolated_together_admit_nobody_on_their_return() {
    // One of these pairs is the call's homes.
    for second in 1..5 {
        let mut world = running(5, 1000.0, 0);
        let relays = relays(&world);
        let away = [relays[0], relays[second]];
        let guide = guide_at(&mut world, relays[second % 4 + 1].0, "good guide");
        guide.watch(&mut world, 2000);
        world.island = away.into();
        guide.watch(&mut world, 3000);
        world.wires.send(guide.conn, Message::Lock { locked: true, turn: None, undoes: false });
        guide.watch(&mut world, 700);
        let address = door(&world, relays[second % 4 + 1].0);
        let control = Puppet::join(&mut world, address, LINK, None);
        guide.watch(&mut world, 300);
        assert_eq!(control.refusal(&world), Some(Reason::Locked));
        // Clients get through a little sooner than their peers do.
        world.island.clear();
        world.is_cut = Box::new(move |from, to| away.contains(&from) != away.contains(&to));
        let address = door(&world, away[0].0);
        let knock = Puppet::join(&mut world, address, LINK, None);
        guide.watch(&mut world, 200);
        world.is_cut = Box::new(|_, _| false);
        guide.watch(&mut world, 2000);
        assert!(!knock.is_assigned(&world), "a newcomer was admitted to the locked call");
    }
}
