//! One call's readers and cameras have a bounded part of a recorder's connections, memory and egress.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use panorelay_proto::access::Right;
use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::recording::{RecorderHello, RecorderMessage};
use panorelay_proto::units::{Rate, TimeDelta};
use panorelay_proto::wire::{Datagram, Message};

use crate::site::{FPS, Site};

/// Clients of the first relay that never take what they are sent.
#[derive(Default)]
struct Hoarders {
    unsent: BTreeMap<ConnId, usize>,
    frames: BTreeMap<ConnId, usize>,
    closed: BTreeSet<ConnId>,
}

impl Net for Hoarders {
    fn dial(&mut self, _: SocketAddr) -> ConnId {
        ConnId(u64::MAX)
    }
    fn close(&mut self, conn: ConnId) {
        self.closed.insert(conn);
    }
    fn send(&mut self, conn: ConnId, message: Message) {
        match message {
            Message::Piece(it) => {
                *self.unsent.entry(conn).or_default() += it.fragment().len as usize
            }
            Message::Recording(it) if matches!(*it, RecorderMessage::Frame { .. }) => {
                *self.frames.entry(conn).or_default() += 1
            }
            _ => {}
        }
    }
    fn send_datagram(&mut self, _: ConnId, _: Datagram<'_>) {}
    fn max_datagram(&self, _: ConnId) -> usize {
        0
    }
    fn unsent_bytes(&self, conn: ConnId) -> usize {
        self.unsent.get(&conn).copied().unwrap_or(0)
    }
}

impl Hoarders {
    fn say(&mut self, site: &mut Site, conn: ConnId, event: Event<'_>) {
        site.relays[0].recorder.as_mut().unwrap().handle(site.now, conn, event, self);
    }

    fn join(&mut self, site: &mut Site, number: u64, right: Right, call: &str) -> ConnId {
        let conn = ConnId(1_000_000 + number);
        let hello = RecorderHello::new(String::new(), right, call.parse().ok());
        self.say(site, conn, Event::Opened);
        self.say(site, conn, Event::Message(RecorderMessage::Hello(hello).into()));
        conn
    }

    fn ask(&mut self, site: &mut Site, conn: ConnId, frames: usize) {
        for frame in (0..FPS as u32).cycle().take(frames) {
            self.say(site, conn, Event::Message(read(site, frame).into()));
        }
    }

    fn run(&mut self, site: &mut Site, ms: usize) {
        for _ in 0..ms {
            site.now += TimeDelta::ms(1);
            let relay = &mut site.relays[0];
            let recorder = relay.recorder.as_mut().unwrap();
            recorder.wake(site.now, self);
            for request in Vec::from_iter(recorder.disk_requests()) {
                relay
                    .disk
                    .serve(request)
                    .into_iter()
                    .for_each(|it| recorder.on_disk(site.now, it, self));
            }
        }
    }
}

fn read(site: &Site, frame: u32) -> RecorderMessage {
    RecorderMessage::Read { key: site.key.clone(), frame, archived: false, digest: false }
}

fn recorded(rate: Rate) -> Site {
    let mut site = Site::new(3);
    site.run(2.0);
    site.finish();
    site.grant(rate);
    site
}

#[test]
fn readers_that_take_nothing_are_sent_a_bounded_amount_and_the_rest_once_they_do() {
    let (mut site, mut net) = (recorded(Rate::UNLIMITED), Hoarders::default());
    let conns: Vec<_> = (0..16).map(|it| net.join(&mut site, it, Right::Read, "hall")).collect();
    let mut asked = BTreeMap::<ConnId, usize>::new();
    for _ in 0..200 {
        for &conn in &conns {
            let window = net.frames.get(&conn).unwrap_or(&0) + 64;
            let before = asked.insert(conn, window).unwrap_or(0);
            net.ask(&mut site, conn, window - before);
        }
        net.run(&mut site, 40);
    }
    let mib = net.unsent.values().sum::<usize>() >> 20;
    assert!((60..70).contains(&mib), "{mib} MiB wait for them");
    net.unsent.clear();
    net.run(&mut site, 1000);
    assert!(conns.iter().all(|it| net.frames[it] == asked[it] && !net.closed.contains(it)));
}

#[test]
fn clients_that_leave_other_answers_unread_are_closed_until_those_are_bounded() {
    let (mut site, mut net) = (recorded(Rate::UNLIMITED), Hoarders::default());
    let conns = [0, 1, 2].map(|it| net.join(&mut site, it, Right::Read, "hall"));
    net.unsent.extend(conns.into_iter().zip([100 << 20, 120 << 20, 100 << 20]));
    net.run(&mut site, 200);
    assert_eq!(conns.map(|it| net.closed.contains(&it)), [false, true, false]);
}

#[test]
fn one_calls_many_readers_have_one_turn() {
    let (mut site, mut net) = (recorded(Rate::mbps(10.0)), Hoarders::default());
    let many: Vec<_> = (0..50).map(|it| net.join(&mut site, it, Right::Read, "hall")).collect();
    let other = net.join(&mut site, 50, Right::Read, "");
    many.iter().chain([&other]).for_each(|&conn| net.ask(&mut site, conn, 128));
    net.run(&mut site, 500);
    assert!(
        net.frames[&other] > 50 && many.iter().all(|it| net.frames[it] > 0),
        "{:?}",
        net.frames
    );
}

#[test]
fn a_call_has_a_bounded_number_of_connections_and_its_newest_camera_one_of_them() {
    let (mut site, mut net) = (recorded(Rate::UNLIMITED), Hoarders::default());
    let readers: Vec<_> =
        (0..4096).map(|it| net.join(&mut site, it, Right::Read, "hall")).collect();
    let cameras: Vec<_> =
        (5000..9096).map(|it| net.join(&mut site, it, Right::Publish, "hall")).collect();
    let other = net.join(&mut site, 10_000, Right::Publish, "other");
    let open = |conns: &[ConnId]| conns.iter().filter(|it| !net.closed.contains(it)).count();
    assert_eq!([&readers[..256], &cameras[4096 - 256..], &[other]].map(open), [256, 256, 1]);
    assert_eq!([&readers[..], &cameras].map(open), [256, 256]);
}

#[test]
fn a_stranger_who_begins_without_a_hello_is_closed_at_once() {
    let (mut site, mut net) = (recorded(Rate::UNLIMITED), Hoarders::default());
    let conn = ConnId(1_000_000);
    net.say(&mut site, conn, Event::Opened);
    net.say(&mut site, conn, Event::Message(RecorderMessage::Confirm { serial: 0 }.into()));
    assert!(net.closed.contains(&conn));
}

#[test]
fn readers_that_keep_the_outbox_full_stop_no_replica() {
    let mut site = Site::new(3);
    site.run(2.0);
    site.grant(Rate::mbps(10.0));
    let hello = RecorderHello::new(String::new(), Right::Read, Some(site.key.call.clone()));
    let reads = (0..128).map(|it| read(&site, it % FPS as u32));
    let notes: Vec<_> = [RecorderMessage::Hello(hello)].into_iter().chain(reads).collect();
    (0..2).for_each(|home| site.pester(home, 50, &notes));
    site.run(6.0);
    assert!(site.on_disk(2).len() > 6 * FPS, "{:?}", site.on_disk(2));
}
