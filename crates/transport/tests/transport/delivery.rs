//! Messages and datagrams through loss, outages, and changes of MTU and address.

use panorelay_transport::tls::{Identity, Trust};
use panorelay_transport::transport::{MAX_PACKET_BYTES, PacketPath};
use panorelay_proto::machine::ConnId;
use panorelay_proto::unit::{TakeId, Track, Unit, UnitId};
use panorelay_proto::units::TimeDelta;
use panorelay_proto::wire::{
    Datagram, Fragment, MAX_MESSAGE_BYTES, Media, Message,
};

use super::PATH;
use crate::world::{CLIENT, ONE_WAY, SECOND, SERVER, World, datagram, message_of};

/// A viewer's traffic: a burst of 16 down and a report up, 60 times a second.
fn stream(world: &mut World, up: ConnId, down: ConnId, rounds: usize) {
    for _ in 0..rounds {
        world.burst(SERVER, down, 16);
        world.run(TimeDelta::ms(5));
        world.act(CLIENT, |net| net.send_datagram(up, datagram(60)));
        world.run(TimeDelta::ms(12));
    }
}

fn lose_share(world: &mut World, share: f64) {
    let mut rng = fastrand::Rng::with_seed(1);
    world.loses = Box::new(move |_, _| rng.f64() < share);
}

#[test]
fn messages_sent_before_opening_arrive_in_order_through_loss() {
    let mut world = World::new(PATH, Identity::self_signed(), "127.0.0.1:1");
    lose_share(&mut world, 0.1);
    let (client, up) = world.dial(Trust::loopback());
    let messages = [Message::Waiting, message_of(900_000), Message::Ended { take: None }];
    world.act(client, |net| messages.iter().for_each(|message| net.send(up, message.clone())));
    world.run(SECOND * 8.0);
    assert_eq!(world.probe(client).opened, [up]);
    assert!(world.probe(SERVER).messages == messages);
}

#[test]
fn no_single_lost_packet_after_the_handshake_delays_the_first_answer() {
    for lost in 0..12 {
        let mut world = World::new(PATH, Identity::self_signed(), "127.0.0.1:1");
        let (client, up) = world.dial(Trust::loopback());
        world.act(client, |net| net.send(up, Message::Waiting));
        world.run(ONE_WAY * 1.5);
        let mut numbers = 0..;
        world.loses = Box::new(move |_, _| numbers.next() == Some(lost));
        world.run(ONE_WAY * 2.0);
        assert_eq!(world.probe(SERVER).messages, [Message::Waiting], "packet {lost}");
        let down = world.probe(SERVER).opened[0];
        world.act(SERVER, |net| net.send(down, Message::Leave));
        world.run(ONE_WAY * 1.5);
        assert_eq!(world.probe(client).messages, [Message::Leave], "packet {lost}");
    }
}

#[test]
fn closing_delivers_the_last_message_and_frees_everything() {
    let (mut world, up, down) = World::connected(PATH);
    world.act(CLIENT, |net| net.send(up, Message::Waiting));
    world.run(SECOND);
    world.loses = Box::new(|_, _| true);
    world.act(SERVER, |net| {
        net.send(down, Message::Leave);
        net.close(down);
    });
    world.loses = Box::new(|_, _| false);
    world.run(SECOND * 3.0);
    assert_eq!(world.probe(CLIENT).messages, [Message::Leave]);
    assert_eq!(world.probe(CLIENT).closed, [up]);
    assert_eq!(world.probe(SERVER).closed, []);
    assert!(world.peers.iter().all(|peer| peer.host.connections() == 0));
}

#[test]
fn a_burst_is_one_system_call_and_acknowledgements_ride_along() {
    let (mut world, up, down) = World::connected(PATH);
    stream(&mut world, up, down, 60);
    world.peers.iter_mut().for_each(|peer| (peer.bursts, peer.packets) = (0, 0));
    stream(&mut world, up, down, 600);
    let (server, client) = (&world.peers[SERVER], &world.peers[CLIENT]);
    assert!(server.bursts <= 612, "{} system calls for 600 bursts", server.bursts);
    assert!(client.packets <= 612, "{} packets for 600 reports", client.packets);
    assert!((1430..=usize::from(MAX_PACKET_BYTES)).contains(&server.largest_packet));
}

#[test]
fn datagrams_are_never_held_back_however_many_are_lost() {
    let (mut world, _, down) = World::connected(PATH);
    lose_share(&mut world, 0.3);
    for _ in 0..50 {
        let before = world.peers[SERVER].packets;
        world.burst(SERVER, down, 400);
        assert!(world.peers[SERVER].packets >= before + 400);
        world.run(TimeDelta::ms(20));
    }
}

#[test]
fn a_peer_that_falls_silent_holds_nothing_up_when_it_returns() {
    let (mut world, _, down) = World::connected(PATH);
    world.loses = Box::new(|_, _| true);
    for _ in 0..300 {
        world.burst(SERVER, down, 300);
        world.run(TimeDelta::ms(20));
    }
    world.loses = Box::new(|_, _| false);
    world.burst(SERVER, down, 300);
    world.run(TimeDelta::ms(21));
    assert_eq!(world.probe(CLIENT).datagrams, 300);
}

#[test]
fn packets_are_large_one_round_trip_after_opening() {
    let mut world = World::new(PATH, Identity::self_signed(), "127.0.0.1:1");
    world.dial(Trust::loopback());
    world.run(TimeDelta::ms(105));
    let down = world.probe(SERVER).opened[0];
    assert!(world.act(SERVER, |net| net.max_datagram(down)) > 1400);
}

#[test]
fn a_path_that_swallows_large_packets_loses_no_datagram() {
    let mut world = World::new(PATH, Identity::self_signed(), "127.0.0.1:1");
    world.loses = Box::new(|_, packet| packet.len() > 1280);
    let (_, up) = world.dial(Trust::loopback());
    world.run(TimeDelta::ms(65));
    let down = world.probe(SERVER).opened[0];
    stream(&mut world, up, down, 900);
    world.run(SECOND);
    assert_eq!(world.probe(CLIENT).datagrams, 900 * 16);
}

#[test]
fn a_path_that_narrows_in_mid_call_loses_a_quarter_of_a_second() {
    let (mut world, up, down) = World::connected(PATH);
    stream(&mut world, up, down, 60);
    world.loses = Box::new(|_, packet| packet.len() > 1280);
    stream(&mut world, up, down, 1200);
    world.run(SECOND);
    let missed = 1260 * 16 - world.probe(CLIENT).datagrams;
    assert!(missed <= 15 * 16, "{missed} missed");
}

#[test]
fn packets_are_soon_large_again_after_an_outage() {
    let (mut world, up, down) = World::connected(PATH);
    for share in [0.9, 0.0] {
        lose_share(&mut world, share);
        stream(&mut world, up, down, 60);
    }
    assert!(world.act(SERVER, |net| net.max_datagram(down)) > 1400);
}

#[test]
fn a_client_that_changes_address_misses_only_what_was_under_way() {
    let (mut world, up, down) = World::connected(PATH);
    stream(&mut world, up, down, 60);
    world.peers[CLIENT].address = "127.9.9.9:9".parse().unwrap();
    stream(&mut world, up, down, 60);
    world.run(SECOND);
    let missed = 120 * 16 - world.probe(CLIENT).datagrams;
    assert!((1..=5 * 16).contains(&missed), "{missed} missed");
    assert_eq!(world.probe(SERVER).closed, []);
}

#[test]
fn an_idle_connection_lasts_and_a_dead_one_does_not() {
    let (mut world, up, down) = World::connected(PATH);
    world.run(SECOND * 60.0);
    assert_eq!(world.probe(SERVER).closed, []);
    world.loses = Box::new(|_, _| true);
    let (late, never) = world.dial(Trust::loopback());
    world.run(SECOND * 10.0);
    assert_eq!(world.probe(late).closed, [never]);
    world.run(SECOND * 24.0);
    assert_eq!(world.probe(SERVER).closed, [down]);
    assert_eq!(world.probe(CLIENT).closed, [up]);
    assert!(world.peers.iter().all(|peer| peer.host.connections() == 0));
}

#[test]
fn a_connection_with_only_datagrams_lasts_and_on_the_fast_path_needs_no_keep_alives() {
    let (mut world, up, down) = World::connected(PATH);
    stream(&mut world, up, down, 59);
    let (before, rounds) = (world.peers[CLIENT].packets, 70 * 59);
    stream(&mut world, up, down, rounds);
    assert_eq!([SERVER, CLIENT].map(|peer| world.probe(peer).closed.len()), [0, 0]);
    assert!(PATH == PacketPath::Quinn || world.peers[CLIENT].packets - before == rounds);
}

#[test]
fn a_connection_outlasts_an_outage_of_twenty_five_seconds() {
    let (mut world, up, down) = World::connected(PATH);
    lose_share(&mut world, 1.0);
    stream(&mut world, up, down, 25 * 59);
    lose_share(&mut world, 0.0);
    stream(&mut world, up, down, 20 * 59);
    assert_eq!(world.probe(SERVER).closed, []);
    assert!(world.probe(CLIENT).datagrams >= 19 * 59 * 16);
}

#[test]
fn dialling_nowhere_closes() {
    let (mut world, ..) = World::connected(PATH);
    let conn = world.act(CLIENT, |net| net.dial("0.0.0.0:0".parse().unwrap()));
    assert_eq!(world.probe(CLIENT).closed, [conn]);
}

#[test]
fn something_malformed_ends_that_connection_alone() {
    let (mut world, up, down) = World::connected(PATH);
    let (first, bad_datagram) = world.dial(Trust::loopback());
    let (second, bad_message) = world.dial(Trust::loopback());
    world.run(SECOND);
    let id = UnitId { track: Track::BASE, frame: 0 };
    let unit = Unit::seal(TakeId(1), id, None, world.now, vec![1; 9].into());
    let fragments = [Fragment { offset: 8, ..Fragment::of(&unit, 0, 5) }].into_iter().collect();
    let media = Datagram::Media(Media::new(0, fragments));
    world.act(first, |net| net.send_datagram(bad_datagram, media));
    world.act(second, |net| net.send(bad_message, message_of(MAX_MESSAGE_BYTES)));
    let mut rng = fastrand::Rng::with_seed(1);
    for len in 0..1500 {
        world.inject(&std::iter::repeat_with(|| rng.u8(..)).take(len).collect::<Vec<_>>());
    }
    stream(&mut world, up, down, 60);
    assert_eq!(world.probe(first).closed, [bad_datagram]);
    assert_eq!(world.probe(second).closed, [bad_message]);
    assert_eq!(world.probe(SERVER).closed.len(), 2);
    assert!(!world.probe(SERVER).closed.contains(&down));
    assert!(world.probe(CLIENT).datagrams >= 59 * 16);
}

#[test]
fn a_peer_that_never_reads_its_messages_is_dropped() {
    let (mut world, _, down) = World::connected(PATH);
    world.act(SERVER, |net| (0..5).for_each(|_| net.send(down, message_of(900_000))));
    assert_eq!(world.probe(SERVER).closed, [down]);
}

#[test]
fn a_rush_of_clients_all_get_in() {
    let mut world = World::new(PATH, Identity::self_signed(), "127.0.0.1:1");
    (0..400).for_each(|_| _ = world.dial(Trust::loopback()));
    world.run(SECOND);
    assert_eq!(world.probe(SERVER).opened.len(), 400);
}

#[test]
fn a_peer_may_be_on_the_other_packet_path() {
    let mut world = World::new(PATH, Identity::self_signed(), "127.0.0.1:1");
    world.path = if PATH == PacketPath::Fast { PacketPath::Quinn } else { PacketPath::Fast };
    let (_, up) = world.dial(Trust::loopback());
    let messages = [Message::Waiting, message_of(900_000)];
    world.act(CLIENT, |net| messages.iter().for_each(|message| net.send(up, message.clone())));
    world.run(SECOND);
    let down = world.probe(SERVER).opened[0];
    stream(&mut world, up, down, 600);
    world.run(SECOND);
    assert!(world.probe(SERVER).messages == messages);
    assert_eq!((world.probe(CLIENT).datagrams, world.probe(SERVER).datagrams), (600 * 16, 600));
}

#[test]
fn packets_that_arrive_together_lose_and_repeat_nothing_of_a_stream() {
    let (mut world, up, _) = World::connected(PATH);
    world.joins_packets = true;
    lose_share(&mut world, 0.02);
    let sizes = (0..300).map(|index| index * 37 % 9000);
    let messages: Vec<_> = sizes.map(message_of).collect();
    for some in messages.chunks(20) {
        world.act(CLIENT, |net| some.iter().for_each(|message| net.send(up, message.clone())));
        world.burst(CLIENT, up, 3);
    }
    world.run(SECOND * 20.0);
    assert!(world.largest_join >= 10, "at most {} packets came together", world.largest_join);
    assert!(world.probe(SERVER).messages == messages);
}

#[test]
fn only_listed_relays_get_jumbo_frames_and_only_on_paths_that_carry_them() {
    let cases = [(true, 9000, 8800..8952), (true, 1472, 1380..1472), (false, 9000, 1400..1452)];
    for (is_listed, path_bytes, expected) in cases {
        let mut world = World::new(PATH, Identity::self_signed(), "127.0.0.1:1");
        world.loses = Box::new(move |_, packet| packet.len() > path_bytes);
        let down = world.dial_as_relay(is_listed);
        let size = world.act(SERVER, |net| net.max_datagram(down));
        assert!(expected.contains(&size), "{size} bytes on a path of {path_bytes}");
        world.burst(SERVER, down, 100);
        world.run(SECOND);
        assert_eq!(world.probe(CLIENT).datagrams, 100);
    }
}

#[test]
fn a_path_between_relays_that_loses_its_jumbo_frames_loses_a_quarter_of_a_second() {
    let mut world = World::new(PATH, Identity::self_signed(), "127.0.0.1:1");
    let down = world.dial_as_relay(true);
    let up = world.probe(CLIENT).opened[0];
    stream(&mut world, up, down, 60);
    world.loses = Box::new(|_, packet| packet.len() > 1472);
    for _ in 0..1200 {
        stream(&mut world, up, down, 1);
        // A trunk that gets no feedback sends small probes.
        world.act(SERVER, |net| net.send_datagram(down, datagram(20)));
    }
    world.run(SECOND);
    let missed = 1260 * 16 + 1200 - world.probe(CLIENT).datagrams;
    assert!((1..=15 * 16).contains(&missed), "{missed} missed");
}
