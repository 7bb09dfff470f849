//! What a host does first when its thread is short of time.

use std::cell::RefCell;
use std::rc::Rc;

use panorelay_transport::tls::Trust;
use panorelay_proto::call::CallName;
use panorelay_proto::machine::ConnId;
use panorelay_proto::member::RelayId;
use panorelay_proto::units::TimeDelta;
use panorelay_proto::wire::{Datagram, Hello, Message, Refusal, Report, Start};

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

/// A server that has no time for what can wait, with a client's end of each of so many such connections.
fn pressed(count: usize) -> (World, ConnId, Vec<(usize, ConnId)>) {
    let (mut world, urgent, _) = World::connected(PATH);
    let links = Vec::from_iter((0..count).map(|_| world.dial(Trust::loopback())));
    for &(peer, conn) in links.iter().chain([&(CLIENT, urgent)]) {
        world.act(peer, |net| net.send(conn, Message::link(Hello::new(&call(), ""), RelayId(1))));
    }
    world.run(SECOND);
    world.turns = 0;
    let host = &mut world.peers[SERVER].host;
    host.set_deferring(true);
    let probe = host.machine_mut();
    (probe.patient, probe.messages) = (probe.opened[1..].to_vec(), Vec::new());
    (world, urgent, links)
}

fn call() -> CallName {
    "hall".parse().unwrap()
}

#[test]
fn media_and_the_cameras_messages_pass_the_dials_and_messages_of_relays_that_came_before() {
    let (mut world, camera, links) = pressed(1);
    let (relay, (peer, link)) = (world.add_relay(true), links[0]);
    world.act(peer, |net| (0..20).for_each(|it| net.send(link, message_of(it))));
    world.burst(peer, link, 3);
    world.act(CLIENT, |net| net.send(camera, Message::Ping));
    world.burst(CLIENT, camera, 10);
    world.run(ONE_WAY * 4.0);
    let server = world.probe(SERVER);
    assert_eq!((server.datagrams, &server.messages[..]), (13, &[Message::Ping][..]));
    assert_eq!(world.probe(relay).opened, []);
    world.turns = 1;
    world.run(ONE_WAY * 2.0);
    assert_eq!(world.probe(SERVER).messages[1..], Vec::from_iter((0..20).map(message_of)));
    assert_eq!(world.probe(relay).opened.len(), 1);
}

#[test]
fn deferred_connections_take_turns() {
    let (mut world, _, links) = pressed(2);
    for ((peer, link), count) in links.into_iter().zip([100, 1]) {
        world.act(peer, |net| (0..count).for_each(|_| net.send(link, message_of(count))));
    }
    world.run(SECOND);
    world.turns = 1;
    world.run(TimeDelta::ms(2));
    assert_eq!(world.probe(SERVER).messages, [100, 100, 100, 100, 1].map(message_of));
}

#[test]
fn a_peer_that_sends_faster_than_its_turns_come_is_held_back_and_loses_nothing() {
    let (mut world, _, links) = pressed(1);
    let ((peer, link), sent) = (links[0], Vec::from_iter((1000..2500).map(message_of)));
    world.act(peer, |net| sent.iter().for_each(|it| net.send(link, it.clone())));
    for _ in 0..30 {
        world.turns = 1;
        world.run(TimeDelta::ms(1));
        world.turns = 0;
        world.run(ONE_WAY * 5.0);
    }
    assert!(world.act(peer, |net| net.unsent_bytes(link)) > 1 << 20);
    world.turns = 1;
    world.run(SECOND * 3.0);
    assert!(world.probe(SERVER).messages == sent);
}

#[test]
fn the_deferred_messages_of_a_peer_that_has_hung_up_come_before_its_end() {
    for wait in [ONE_WAY * 4.0, SECOND * 5.0] {
        let (mut world, _, links) = pressed(1);
        let ((peer, link), sent) = (links[0], Vec::from_iter((0..20).map(message_of)));
        world.act(peer, |net| {
            sent.iter().for_each(|it| net.send(link, it.clone()));
            net.close(link);
        });
        world.run(wait);
        assert_eq!(world.probe(SERVER).closed, []);
        world.turns = 1;
        world.run(SECOND * 2.0);
        assert_eq!((&world.probe(SERVER).messages, world.probe(SERVER).closed.len()), (&sent, 1));
        assert_eq!(world.peers[SERVER].host.connections(), 1);
    }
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
fn newcomers_get_a_third_of_an_idle_host_and_other_clients_all_of_it() {
    let taken = |are_newcomers: bool| {
        let (mut world, ..) = World::connected(PATH);
        world.accepts = 0;
        for _ in 0..100 {
            _ = if are_newcomers { world.dial_as_newcomer() } else { world.dial(Trust::loopback()).0 };
        }
        world.run(ONE_WAY * 1.5);
        // Each handshake takes 2 ms.
        let (start, host) = (world.now, &mut world.peers[SERVER].host);
        (0..100).filter(|step| host.accept(start + TimeDelta::ms(2 * step), &mut |_| {})).count()
    };
    assert_eq!([false, true].map(taken), [100, (200 + 50_usize).div_ceil(3 * 2)]);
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
