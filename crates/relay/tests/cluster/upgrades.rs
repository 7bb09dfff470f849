//! Tickets while the cluster still has a relay of a release that reads no terms.

use panorelay_proto::access::Ticket;
use panorelay_proto::load::Load;
use panorelay_proto::machine::Net;
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::units::Rate;
use panorelay_proto::wire::Message;

use crate::calls::{ingest, running};
use crate::tickets::{LINK, Puppet, admitted, door, hello, knock, publish, shards};
use crate::world::{TOKEN, World};

/// Links with a relay as one of an earlier release does: with loads, and without a briefing.
fn old_relay(world: &mut World, to: u32) -> impl Fn(&mut World, i64) + use<> {
    let member = Member::new(RelayId(9), [10, 0, 0, 9].into(), vec![1], Rate::ZERO);
    let first = Message::Link { hello: hello("peer"), relay: member.id };
    let load = Load {
        calendar_s: None,
        member,
        committed: Rate::ZERO,
        firm: Rate::ZERO,
        reserved: Rate::ZERO,
        reserved_for: None,
        demand: Rate::ZERO,
        strained: true,
        work: vec![0],
        viewers: vec![0],
        has_old_peer: false,
    };
    let link = Puppet::dial(world, door(world, to), first);
    move |world, ms| {
        for _ in 0..ms / 100 {
            world.wires.send(link.conn, Message::Load(load.clone()));
            world.run(100);
        }
    }
}

/// Such a relay reads two numbers and a seal, and nothing else.
fn is_read_by_old_relays(ticket: Option<Ticket>) -> bool {
    ticket.expect("it has a ticket").0.split('.').count() == 3
}

#[test]
fn every_shard_gives_viewers_tickets_that_an_old_relay_reads_for_as_long_as_there_is_one() {
    let mut world = running(5, 1000.0, 0);
    let ticket = admitted(&mut world, LINK);
    let shards = shards(&world);
    let join = |shard| Puppet::join(&mut world, shard, LINK, ticket.clone());
    let viewers: Vec<_> = shards.into_iter().map(join).collect();
    world.run(5000);
    let forms = |world: &World| -> Vec<_> {
        viewers.iter().map(|it| is_read_by_old_relays(it.ticket(world))).collect()
    };
    assert_eq!(forms(&world), [false; 10]);

    let home = ingest(&world).0;
    let run_with_old_relay = old_relay(&mut world, home);
    run_with_old_relay(&mut world, 1000);
    assert_eq!(forms(&world), [true; 10]);
    for relay in 0..5 {
        assert!(is_read_by_old_relays(knock(&mut world, relay, LINK).ticket(&world)));
    }
    world.run(7000);
    assert_eq!(forms(&world), [false; 10]);
}

#[test]
fn a_camera_gets_a_ticket_that_an_old_relay_reads_and_a_newcomer_that_waits_does_not() {
    let mut world = World::new(1, 1000.0);
    let waiting = knock(&mut world, 0, LINK);
    let run_with_old_relay = old_relay(&mut world, 0);
    run_with_old_relay(&mut world, 2000);
    assert!(!is_read_by_old_relays(waiting.ticket(&world)));
    let camera = publish(&mut world, TOKEN, None, 1);
    assert!(is_read_by_old_relays(camera.ticket(&world)));
    world.run(7000);
    assert!(!is_read_by_old_relays(camera.ticket(&world)));
}

#[test]
fn a_relay_whose_briefing_is_still_on_its_way_is_not_taken_for_an_old_one() {
    let mut world = running(3, 1000.0, 3);
    let (home, hello) = (door(&world, ingest(&world).0), hello("peer"));
    Puppet::dial(&mut world, home, Message::Link { hello, relay: RelayId(9) });
    world.run(500);
    for relay in 0..3 {
        assert!(!is_read_by_old_relays(knock(&mut world, relay, LINK).ticket(&world)));
    }
}
