//! What a host does first when its thread is short of time.

use std::cell::RefCell;
use std::rc::Rc;

use panorelay_transport::tls::Trust;
use panorelay_proto::units::TimeDelta;
use panorelay_proto::wire::{Datagram, Message, Refusal, Report, Start};

use super::PATH;
use crate::world::{CLIENT, ONE_WAY, SECOND, SERVER, World, message_of};

#[test]
fn with_no_time_for_new_clients_a_host_still_serves_its_connections_and_other_relays() {
    let (mut world, up, _) = World::connected(PATH);
    let (begun, _) = world.dial(Trust::loopback());
    world.run(ONE_WAY);
    world.accepts = 0;
    let crowd: Vec<_> = (0..50).map(|_| world.dial(Trust::loopback()).0).collect();
    let relay = world.add_relay(true);
    world.burst(CLIENT, up, 10);
    world.run(SECOND);
    assert_eq!((world.probe(SERVER).datagrams, world.probe(SERVER).opened.len()), (10, 3));
    assert!([begun, relay].iter().all(|&peer| world.probe(peer).opened.len() == 1));
    assert_eq!(world.peers[SERVER].host.connections(), 3);
    world.accepts = 1;
    world.run(SECOND);
    assert!(crowd.iter().all(|&client| world.probe(client).opened.len() == 1));
}

#[test]
fn newcomers_wait_behind_other_clients() {
    let (mut world, ..) = World::connected(PATH);
    world.accepts = 1;
    let (admitted, _) = world.dial(Trust::loopback());
    let crowd: Vec<_> = (0..100).map(|_| world.dial_as_newcomer()).collect();
    world.run(ONE_WAY * 3.0);
    let is_open = |world: &World, &client: &usize| world.probe(client).opened.len() == 1;
    assert!(is_open(&world, &admitted) && !crowd.iter().all(|it| is_open(&world, it)));
    world.run(SECOND);
    assert!(crowd.iter().all(|it| is_open(&world, it)));
}

#[test]
fn a_full_host_refuses_the_newcomers_that_it_has_no_time_for_without_a_handshake() {
    let (mut world, ..) = World::connected(PATH);
    (world.accepts, world.peers[SERVER].host.machine_mut().is_full) = (0, true);
    let ((admitted, _), newcomer) = (world.dial(Trust::loopback()), world.dial_as_newcomer());
    world.run(ONE_WAY * 3.0);
    assert_eq!(world.probe(newcomer).messages, [Message::Refused(Refusal::of_handshake())]);
    assert_eq!([newcomer, admitted].map(|it| world.probe(it).closed.len()), [1, 0]);
    assert_eq!(world.peers[SERVER].host.connections(), 1);
}

#[test]
fn newcomers_for_whom_a_host_with_room_finds_no_time_are_refused_in_the_end() {
    let (mut world, ..) = World::connected(PATH);
    world.accepts = 0;
    for _ in 0..4 {
        world.dial_as_newcomer();
        world.run(SECOND * 0.4);
    }
    let newcomer = world.dial_as_newcomer();
    world.run(SECOND * 0.3);
    assert_eq!(world.probe(newcomer).messages, []);
    world.run(SECOND * 0.3);
    assert_eq!(world.probe(newcomer).messages, [Message::Refused(Refusal::of_handshake())]);
}

/// How many of 240 newcomers each of three shards gets, if they dial these in turn at this interval.
fn spread(dialled: &[usize], interval: TimeDelta) -> [usize; 3] {
    let mut world = World::with_shards(PATH, 3);
    let mut crowd = Vec::new();
    for &shard in dialled.iter().cycle().take(240) {
        let (client, conn) = world.dial_as_newcomer_at(shard);
        world.act(client, |net| net.send(conn, message_of(10)));
        crowd.push((client, conn));
        world.run(interval);
    }
    world.run(SECOND);
    for (client, conn) in crowd {
        assert_eq!(world.probe(client).opened, [conn]);
        assert_eq!((world.probe(client).closed.len(), world.peers[client].host.connections()), (0, 1));
    }
    [0, 1, 2].map(|shard| world.probe(shard).messages.len())
}

#[test]
fn a_rush_at_one_port_is_spread_over_all_and_neither_a_trickle_nor_an_even_rush_is_sent_on() {
    let counts = spread(&[0], TimeDelta::ms(5));
    assert_eq!(counts.iter().sum::<usize>(), 240);
    assert!(counts.iter().all(|count| (35..140).contains(count)), "{counts:?}");
    assert_eq!(spread(&[0], TimeDelta::ms(50)), [240, 0, 0]);
    assert_eq!(spread(&[0, 1, 2], TimeDelta::ms(3)), [80; 3]);
}

#[test]
fn a_referral_is_followed_only_by_a_newcomer_only_once_and_only_from_the_port_that_it_dialled() {
    for (is_newcomer, from_port, opens_at) in [(true, 10, 1), (true, 12, 0), (false, 10, 0)] {
        let mut world = World::with_shards(PATH, 3);
        let ids = Rc::new(RefCell::new(Vec::new()));
        let seen = ids.clone();
        world.loses = Box::new(move |_, packet| {
            let own_id = packet.get(7 + usize::from(packet[5])..).and_then(|it| it.get(..10));
            seen.borrow_mut().extend(own_id.map(<[u8]>::to_vec));
            true
        });
        let client = if is_newcomer { world.dial_as_newcomer() } else { world.dial(Trust::loopback()).0 };
        for (from_port, to_port) in [(from_port, 11), (11, 12)] {
            let id = ids.borrow().last().unwrap().clone();
            let referral = [&[0xc0, 0x7a, 0x6a, 0x5a, 0x4a, 10], &id[..], &[0, to_port]].concat();
            world.inject_from(([127, 0, 0, 1], from_port).into(), client, &referral);
            world.run(ONE_WAY * 2.0);
        }
        world.loses = Box::new(|_, _| false);
        world.run(SECOND * 3.0);
        assert_eq!((0..3).position(|shard| !world.probe(shard).opened.is_empty()), Some(opens_at));
    }
}

#[test]
fn a_host_that_is_behind_drops_reports_but_neither_starts_nor_media() {
    let (mut world, up, _) = World::connected(PATH);
    let (arrivals, view) = Default::default();
    let report = Report { arrivals, active: true, view, due: None, start: None };
    let start = Report { start: Some(Start::default()), ..report.clone() };
    let delivered = [false, true].map(|is_behind| {
        let before = world.probe(SERVER).datagrams;
        world.is_behind = is_behind;
        for report in [&report, &start] {
            world.act(CLIENT, |net| net.send_datagram(up, Datagram::Report(report.clone())));
        }
        world.burst(CLIENT, up, 1);
        world.run(TimeDelta::ms(100));
        world.probe(SERVER).datagrams - before
    });
    assert_eq!(delivered, [3, 2]);
}
