//! What a host does first when its thread is short of time.

use panorelay_transport::tls::Trust;
use panorelay_proto::units::TimeDelta;
use panorelay_proto::wire::{Datagram, Message, Refusal, Report, Start};

use super::PATH;
use crate::world::{CLIENT, ONE_WAY, SECOND, SERVER, World};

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
