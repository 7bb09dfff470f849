//! Packets that only a peer with the keys can make, and that no honest one does.

use std::net::{IpAddr, Ipv4Addr};

use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::wire::{Datagram, Media};

use super::cipher::{SUITES, Secret};
use super::frames::{Ack, PING};
use super::*;
use crate::tls::{Identity, Trust};
use crate::transport::{Burst, Host, Packet, PacketPath};

const ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 1);

/// The fast path's, and its peer's.
fn secrets() -> [Secret; 2] {
    [1, 2].map(|byte| Secret::new(&[byte; 32], SUITES[0]))
}

fn fast() -> FastPath {
    FastPath::new(Keys::new(&secrets()), Handover::default(), ADDRESS)
}

/// A packet of the peer's, under its first keys.
fn packet(first_byte: u8, id: u8, number: u32, frames: &[u8]) -> Vec<u8> {
    let header = [&[first_byte][..], &[id; ID_BYTES], &number.to_be_bytes()].concat();
    let mut packet = [&header, frames, &[0; TAG_BYTES]].concat();
    let [_, secret] = secrets();
    secret.packet_key().seal(number.into(), &mut packet, header.len());
    secret.header_key().protect(&mut packet, 1 + ID_BYTES);
    packet
}

fn open(fast: &mut FastPath, packet: &[u8]) -> Result<bool, Malformed> {
    fast.open(Time(0), packet, true, TimeDelta::ZERO, &mut Opened::default())
}

fn acknowledge(fast: &mut FastPath, number: u32, largest: u64) -> Result<bool, Malformed> {
    let mut frame = Vec::new();
    Ack::write([0..=largest].into_iter(), 0, &mut frame);
    open(fast, &packet(SHORT_HEADER, 0, number, &frame))
}

/// Seals so many packets, and gives the key phase of the last.
fn send(fast: &mut FastPath, count: usize) -> u8 {
    let mut packet = [0; 32];
    (0..count).for_each(|_| fast.seal(&mut packet));
    secrets()[0].header_key().unprotect(&mut packet, 1);
    packet[0] & KEY_PHASE
}

#[test]
fn a_packet_with_unlawful_bits_or_no_frames_ends_the_connection() {
    const SPIN: u8 = 0x20;
    assert_eq!(open(&mut fast(), &packet(SHORT_HEADER | SPIN, 0, 0, &[PING])), Ok(true));
    for bit in [0x08, 0x10, 0x40] {
        assert!(open(&mut fast(), &packet(SHORT_HEADER ^ bit, 0, 0, &[PING])).is_err());
    }
    assert!(open(&mut fast(), &packet(SHORT_HEADER, 0, 0, &[])).is_err());
}

#[test]
fn a_packet_never_sent_cannot_be_acknowledged() {
    let mut fast = fast();
    send(&mut fast, 3);
    assert_eq!(acknowledge(&mut fast, 0, 2), Ok(true));
    assert!(acknowledge(&mut fast, 1, 3).is_err());
}

#[test]
fn keys_change_only_once_the_peer_has_acknowledged_the_current_ones() {
    let mut fast = fast();
    open(&mut fast, &packet(SHORT_HEADER, 0, 0, &[PING])).unwrap();
    assert_eq!(send(&mut fast, 5000), 0);
    acknowledge(&mut fast, 1, 4999).unwrap();
    assert_eq!(send(&mut fast, 1), KEY_PHASE);
}

#[test]
fn a_peer_that_acknowledges_nothing_is_given_up_well_before_the_cipher_is() {
    let mut fast = fast();
    send(&mut fast, 1 << 22);
    assert!(!fast.is_exhausted());
    send(&mut fast, 1 << 21);
    assert!(fast.is_exhausted());
}

/// Counts the datagrams that reach it.
#[derive(Default)]
struct Counter(usize);

impl Machine for Counter {
    fn handle(&mut self, _: Time, _: ConnId, event: Event<'_>, _: &mut dyn Net) {
        self.0 += usize::from(matches!(event, Event::Datagram(_)));
    }

    fn wake(&mut self, _: Time, _: &mut dyn Net) {}

    fn deadline(&self) -> Time {
        Time::NEVER
    }
}

/// Lets the first host act, and carries packets between the two until they are quiet.
fn exchange<T>(hosts: &mut [Host<Counter>; 2], action: impl FnOnce(&mut dyn Net) -> T) -> T {
    let mut flying = Vec::new();
    let mut sink = |burst: Burst<'_>| flying.extend(burst.packets().map(Vec::from));
    let result = hosts[0].act(Time(0), &mut sink, |_, net| action(net));
    let mut to = 1;
    while !flying.is_empty() {
        for bytes in std::mem::take(&mut flying) {
            let packet = Packet { from: ADDRESS, local_ip: None, bytes: &bytes };
            let mut sink = |burst: Burst<'_>| flying.extend(burst.packets().map(Vec::from));
            hosts[to].receive(Time(0), packet, &mut sink);
        }
        to = 1 - to;
    }
    result
}

#[test]
fn an_authentic_packet_with_a_connection_id_that_was_never_issued_is_dropped() {
    let config = PacketPath::Fast.server(Identity::self_signed(), Trust::loopback());
    let mut hosts = [(); 2].map(|()| Host::new(&config, Counter::default()));
    let conn = exchange(&mut hosts, |net| net.dial(ADDRESS));
    let send = |net: &mut dyn Net| net.send_datagram(conn, Datagram::Media(Media::empty(0)));
    exchange(&mut hosts, send);
    assert_eq!(hosts[1].machine().0, 1);

    let client = hosts[0].endpoint.get(0).unwrap().path.fast.as_mut().unwrap();
    client.header[ID_BYTES] ^= 1;
    exchange(&mut hosts, send);
    assert_eq!(hosts[1].machine().0, 1);
}

#[test]
fn only_a_datagrams_acknowledgement_waits_out_a_gap_between_bursts() {
    let gap = TimeDelta::ms(90);
    let due = [&[frames::DATAGRAM, 1, 0][..], &[PING]].map(|frames| {
        let (mut fast, packet) = (fast(), packet(SHORT_HEADER, 0, 0, frames));
        fast.open(Time(0), &packet, true, gap, &mut Opened::default()).unwrap();
        fast.ack_due() - Time(0)
    });
    assert!(due[0] > gap && due[1] == TimeDelta::ZERO, "{due:?}");
}

#[test]
fn quinn_is_shown_the_padding_only_of_a_packet_from_a_new_address() {
    let probe = packet(SHORT_HEADER, 0, 0, &[&[PING][..], &[0; 8000]].concat());
    let (mut fast, mut opened) = (fast(), Opened::default());
    fast.open(Time(0), &probe, true, TimeDelta::ZERO, &mut opened).unwrap();
    let [settled, moved] = [false, true].map(|it| fast.inner_packet(&probe, &opened, it).unwrap());
    assert!(settled.len() < 40 && moved.len() >= probe.len(), "{} bytes", settled.len());
}
