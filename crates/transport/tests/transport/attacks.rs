//! What someone on the path, or a peer that lies about its address, cannot do.

use panorelay_proto::wire::Hello;
use std::cell::RefCell;
use std::rc::Rc;

use panorelay_transport::tls::{Identity, Trust};
use panorelay_transport::transport::{Host, Packet};
use panorelay_proto::machine::ConnId;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::Message;

use super::PATH;
use crate::world::{CLIENT, Probe, SECOND, SERVER, World, datagram, message_of};

/// Loses every packet from now on, and keeps a copy.
fn intercept(world: &mut World) -> Rc<RefCell<Vec<Vec<u8>>>> {
    let packets = Rc::new(RefCell::new(Vec::new()));
    let copies = packets.clone();
    world.loses = Box::new(move |_, packet| {
        copies.borrow_mut().push(packet.to_vec());
        true
    });
    packets
}

#[test]
fn nothing_leaves_in_the_clear() {
    let (mut world, up, _) = World::connected(PATH);
    let packets = intercept(&mut world);
    world.act(CLIENT, |net| net.send(up, message_of(9000)));
    world.burst(CLIENT, up, 9);
    world.run(SECOND);
    let bytes = packets.borrow().concat();
    assert!(bytes.len() > 20_000);
    assert!(!bytes.windows(8).any(|run| run == b"xxxxxxxx" || run == [0; 8]));
}

#[test]
fn a_packet_counts_once_and_only_as_it_was_sent() {
    let (mut world, up, _) = World::connected(PATH);
    let packets = intercept(&mut world);
    world.act(CLIENT, |net| net.send_datagram(up, datagram(60)));
    let packet = packets.borrow()[0].clone();
    for bit in 0..packet.len() * 8 {
        let mut altered = packet.clone();
        altered[bit / 8] ^= 1 << (bit % 8);
        world.inject(&altered);
        world.inject(&packet[..bit / 8]);
    }
    world.run(TimeDelta::ms(50));
    assert_eq!(world.probe(SERVER).datagrams, 0);
    (0..3).for_each(|_| world.inject(&packet));
    world.run(TimeDelta::ms(50));
    assert_eq!((world.probe(SERVER).datagrams, world.probe(SERVER).closed.len()), (1, 0));
}

#[test]
fn a_packet_dressed_as_already_opened_is_not_believed() {
    let (mut world, up, _) = World::connected(PATH);
    let packets = intercept(&mut world);
    world.act(CLIENT, |net| net.send(up, Message::Waiting));
    let id = packets.borrow()[0][1..11].to_vec();
    let close_frame = [0x1d, 0, 0];
    world.inject(&[&[0x43], &id[..], &[0, 0, 0, 99], &close_frame, &[0xa5; 19]].concat());
    world.run(SECOND);
    assert_eq!(world.probe(SERVER).closed, []);
}

#[test]
fn media_cannot_be_aimed_at_an_address_that_does_not_answer() {
    let (mut world, up, down) = World::connected(PATH);
    let home = world.peers[CLIENT].address;
    world.peers[CLIENT].address = "127.6.6.6:6".parse().unwrap();
    world.act(CLIENT, |net| net.send_datagram(up, datagram(60)));
    world.peers[CLIENT].address = home;
    world.run(TimeDelta::ms(21));
    let packets = intercept(&mut world);
    world.burst(SERVER, down, 100);
    assert_eq!(packets.borrow().len(), 0);
}

#[test]
fn a_copy_that_comes_first_from_elsewhere_does_not_swallow_a_message() {
    let (mut world, up, down) = World::connected(PATH);
    world.act(CLIENT, |net| net.send(up, Message::Waiting));
    world.run(SECOND);
    let packets = intercept(&mut world);
    world.act(SERVER, |net| net.send(down, Message::Leave));
    world.inject_from("127.6.6.6:6".parse().unwrap(), CLIENT, &packets.borrow()[0]);
    world.loses = Box::new(|_, _| false);
    world.run(SECOND);
    assert_eq!(world.probe(CLIENT).messages, [Message::Leave]);
}

#[test]
fn one_shard_cannot_be_asked_to_reset_a_connection_of_another() {
    let config = PATH.server(Identity::self_signed(), Trust::loopback());
    let overheard =
        Packet { from: "127.6.6.6:6".parse().unwrap(), local_ip: None, bytes: &[64; 99] };
    let [first, second] = [(); 2].map(|()| {
        let mut reset = Vec::new();
        let mut shard = Host::new(&config, Probe::default());
        shard.receive(Time(0), overheard, &mut |burst| reset.extend_from_slice(burst.bytes));
        *reset.last_chunk::<16>().expect("a reset ends in its token")
    });
    assert_ne!(first, second);
}

#[test]
fn a_stranger_cannot_start_with_a_long_message() {
    let (mut world, up, down) = World::connected(PATH);
    let before = world.peers[CLIENT].packets;
    world.act(CLIENT, |net| net.send(up, message_of(900_000)));
    world.run(SECOND);
    assert_eq!(world.probe(SERVER).closed, [down]);
    assert!(world.peers[CLIENT].packets - before < 20);
}

#[test]
fn a_viewer_cannot_send_a_long_message_later_either() {
    let (mut world, up, down) = World::connected(PATH);
    let hello = Hello::new(&"hall".parse().unwrap(), "");
    world.act(CLIENT, |net| net.send(up, Message::Join { hello, ticket: None }));
    world.act(CLIENT, |net| net.send(up, message_of(1000)));
    world.run(SECOND);
    assert_eq!(world.probe(SERVER).closed, []);
    world.act(CLIENT, |net| net.send(up, message_of(20_000)));
    world.run(SECOND);
    assert_eq!(world.probe(SERVER).closed, [down]);
}

#[test]
fn a_camera_cannot_send_more_than_a_catalog_needs() {
    let (mut world, up, down) = World::connected(PATH);
    let hello = Hello::new(&"hall".parse().unwrap(), "");
    world.act(CLIENT, |net| net.send(up, Message::Publish { hello, insist: false, records: true, ticket: None }));
    world.act(CLIENT, |net| net.send(up, message_of(60_000)));
    world.run(SECOND);
    assert_eq!(world.probe(SERVER).messages.len(), 2);
    world.act(CLIENT, |net| net.send(up, message_of(900_000)));
    world.run(SECOND);
    assert_eq!(world.probe(SERVER).closed, [down]);
}

#[test]
fn a_stranger_cannot_start_with_a_message_that_is_dear_to_parse() {
    let (mut world, up, down) = World::connected(PATH);
    world.act(CLIENT, |net| net.send(up, Message::Turns { sharp_ms: vec![0; 7000] }));
    world.run(SECOND);
    assert_eq!((&world.probe(SERVER).closed[..], world.probe(SERVER).messages.len()), (&[down][..], 0));
}

/// A host that has been given these frames through a new tunnel.
fn through_tunnel(frames: &[&[u8]]) -> (Host<Probe>, ConnId) {
    let mut host = Host::new(&PATH.client(Trust::loopback()), Probe::default());
    let conn = host.open_tunnel(Time(0), &mut |_| {});
    frames.iter().for_each(|frame| host.receive_frame(Time(0), conn, frame, &mut |_| {}));
    (host, conn)
}

#[test]
fn what_is_dear_to_parse_is_not_read_from_a_strangers_tunnel() {
    let join = |more: &str| format!("\0{{\"type\":\"join\",\"version\":3,\"call\":\"a\"{more}}}");
    let mut media = vec![1];
    datagram(60).encode(&mut media);
    let (host, _) = through_tunnel(&[&media, join("").as_bytes(), &media]);
    assert_eq!((host.machine().messages.len(), host.machine().datagrams), (1, 1));

    let nested = join(&format!(",\"x\":[{}0]", "[[0]],".repeat(2700)));
    let (host, conn) = through_tunnel(&[nested.as_bytes(), join("").as_bytes()]);
    assert_eq!((&host.machine().closed[..], host.machine().messages.len()), (&[conn][..], 0));
}

/// QUIC's closing period follows the round trip and the delay of ACKs, and the peer chooses both.
#[test]
fn a_peer_that_seems_far_away_cannot_make_its_closed_connection_last() {
    let mut world = World::new(PATH, Identity::self_signed(), "127.0.0.1:1");
    world.dial(Trust::loopback());
    world.run(TimeDelta::ms(21));
    // The answer to the server's first flight takes three seconds.
    world.now += SECOND * 3.0;
    world.run(TimeDelta::ms(50));
    let down = world.probe(SERVER).opened[0];
    intercept(&mut world);
    world.act(SERVER, |net| net.close(down));
    assert_eq!(world.peers[SERVER].host.connections(), 1);
    world.run(TimeDelta::ms(510));
    assert_eq!(world.peers[SERVER].host.connections(), 0);
}

#[test]
fn packets_in_a_victims_name_draw_less_than_three_times_their_size_to_it() {
    for spacing_ms in [1, 250] {
        let (mut world, up, _) = World::connected(PATH);
        let (packets, mut forged) = (intercept(&mut world), 0);
        for number in 0..100 {
            world.act(CLIENT, |net| net.send_datagram(up, datagram(60)));
            let packet = packets.borrow_mut().pop().unwrap();
            world.inject_from(([127, 7, 7, 7], 7 + number % 2).into(), SERVER, &packet);
            forged += packet.len();
            world.run(TimeDelta::ms(spacing_ms));
        }
        world.run(SECOND * 5.0);
        let drawn = world.bytes_to[&[127, 7, 7, 7].into()];
        assert!(drawn < 3 * forged, "{forged} bytes drew {drawn}");
    }
}

#[test]
fn a_quiet_client_that_moves_again_and_again_is_followed() {
    let (mut world, up, down) = World::connected(PATH);
    for port in 100..110 {
        world.peers[CLIENT].address.set_port(port);
        for _ in 0..20 {
            world.act(CLIENT, |net| net.send_datagram(up, datagram(60)));
            world.run(TimeDelta::ms(100));
        }
        let before = world.probe(CLIENT).datagrams;
        world.act(SERVER, |net| net.send_datagram(down, datagram(60)));
        world.run(TimeDelta::ms(50));
        assert_eq!(world.probe(CLIENT).datagrams, before + 1, "at port {port}");
    }
}

#[test]
fn a_handshake_in_a_victims_name_draws_no_more_than_three_times_its_size() {
    let mut world = World::new(PATH, Identity::self_signed(), "127.0.0.1:1");
    let packets = intercept(&mut world);
    world.dial(Trust::loopback());
    let first_flight = packets.take();
    first_flight.iter().for_each(|it| world.inject_from(([127, 7, 7, 7], 7).into(), SERVER, it));
    world.run(SECOND * 10.0);
    let (forged, drawn) = (first_flight.concat().len(), world.bytes_to[&[127, 7, 7, 7].into()]);
    assert!(drawn <= 3 * forged, "{forged} bytes drew {drawn}");
}

#[test]
fn a_relay_gets_its_link_while_others_take_every_handshake() {
    let mut world = World::new(PATH, Identity::self_signed(), "127.0.0.1:1");
    let (client, _) = world.dial(Trust::loopback());
    let server = world.peers[SERVER].address;
    // All of them come from the relay's own machine, and before it in each round.
    world.act(client, |net| (0..1200).for_each(|_| _ = net.dial(server)));
    let relay = world.add_relay(true);
    world.run(TimeDelta::ms(200));
    assert!(world.probe(SERVER).opened.len() < 800, "the flood is too small");
    assert_eq!(world.probe(relay).opened.len(), 1);
}
