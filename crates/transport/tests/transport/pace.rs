//! A recorder reads each call's clients at a bounded pace, and loses none of their messages.

use panorelay_transport::tls::{Identity, Trust};
use panorelay_proto::access::Right;
use panorelay_proto::machine::ConnId;
use panorelay_proto::recording::{Key, RecorderHello, RecorderMessage};
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::TimeDelta;
use panorelay_proto::wire::Message;

use super::PATH;
use crate::world::{SECOND, SERVER, World, message_of};

fn server() -> World {
    World::new(PATH, Identity::self_signed(), "127.0.0.1:1")
}

/// A new client, which says hello and then sends a message so many times.
fn flood(
    world: &mut World,
    (right, call): (Right, &str),
    message: &Message,
    count: usize,
) -> (usize, ConnId) {
    let (client, conn) = world.dial(Trust::loopback());
    let hello = RecorderHello::new(String::new(), right, call.parse().ok());
    world.act(client, |net| {
        RecorderMessage::Hello(hello).send(conn, net);
        (0..count).for_each(|_| net.send(conn, message.clone()));
    });
    (client, conn)
}

fn read(world: &World, message: &Message) -> usize {
    world.probe(SERVER).messages.iter().filter(|it| *it == message).count()
}

#[test]
fn long_messages_of_one_call_are_held_back_on_all_its_connections_and_none_is_lost() {
    let (mut world, long) = (server(), message_of(1_000_000));
    let clients: Vec<_> =
        (0..12).map(|_| flood(&mut world, (Right::Read, "hall"), &long, 3)).collect();
    world.run(SECOND * 3.0);
    assert!((4..=16).contains(&read(&world, &long)), "{} MB", read(&world, &long));
    let unsent = clients.iter().map(|&(it, conn)| world.act(it, |net| net.unsent_bytes(conn)));
    assert!(unsent.sum::<usize>() > 5_000_000, "the server has buffered them");
    world.run(SECOND * 9.0);
    assert_eq!((read(&world, &long), world.probe(SERVER).closed.len()), (36, 0));
}

#[test]
fn a_flood_of_short_messages_delays_no_other_call_nor_its_camera_nor_a_relay() {
    let mut world = server();
    let note = |serial| Message::from(RecorderMessage::Confirm { serial });
    flood(&mut world, (Right::Read, "hall"), &note(0), 20_000);
    world.run(SECOND);
    flood(&mut world, (Right::Read, "other"), &note(1), 400);
    flood(&mut world, (Right::Publish, "hall"), &note(2), 400);
    flood(&mut world, (Right::Peer, ""), &note(3), 4000);
    world.run(TimeDelta::ms(500));
    assert!((900..1300).contains(&read(&world, &note(0))), "{}", read(&world, &note(0)));
    assert_eq!([1, 2, 3].map(|it| read(&world, &note(it))), [400, 400, 4000]);
}

#[test]
fn a_reader_may_ask_for_ten_thousand_frames_a_second() {
    let (mut world, key) =
        (server(), Key { call: "hall".parse().unwrap(), take: TakeId(1 << 40), camera: None });
    let ask = RecorderMessage::Read { key, frame: 100_000, archived: false, digest: false }.into();
    flood(&mut world, (Right::Read, "hall"), &ask, 30_000);
    world.run(SECOND * 3.0);
    assert_eq!(read(&world, &ask), 30_000);
}

#[test]
fn the_last_messages_before_a_close_are_read_though_they_were_held_back() {
    let (mut world, note) = (server(), RecorderMessage::Confirm { serial: 0 }.into());
    let (client, conn) = flood(&mut world, (Right::Publish, "hall"), &note, 520);
    world.run(TimeDelta::ms(100));
    world.act(client, |net| net.close(conn));
    world.run(SECOND * 2.0);
    assert_eq!((read(&world, &note), world.probe(SERVER).closed.len()), (520, 1));
}
