//! Packets that only a peer with the keys can make, and that no honest one does.

use quinn_proto::crypto::{self, KeyPair};
use rustls::Side;

use super::frames::{Ack, PING};
use super::*;

/// The keys of one generation. Those of a handshake's first packets serve as well as any.
fn keys(side: Side, generation: u8) -> crypto::Keys {
    let suite = crate::tls::provider().cipher_suites[0].tls13().unwrap().quic_suite().unwrap();
    let rustls::quic::Keys { local, remote } =
        suite.keys(&[generation], side, rustls::quic::Version::V1);
    crypto::Keys {
        header: KeyPair { local: Box::new(local.header), remote: Box::new(remote.header) },
        packet: KeyPair { local: Box::new(local.packet), remote: Box::new(remote.packet) },
    }
}

fn lane() -> Lane {
    let later = (1..).map(|generation| keys(Side::Server, generation).packet);
    let keys = Keys::new(keys(Side::Server, 0), Box::new(later));
    Lane::new(keys, ([127, 0, 0, 1], 1).into())
}

/// A packet of the peer's, under its first keys.
fn packet(first_byte: u8, id: u8, number: u32, frames: &[u8]) -> Vec<u8> {
    let header = [&[first_byte][..], &[id; ID_BYTES], &number.to_be_bytes()].concat();
    let mut packet = [&header, frames, &[0; TAG_BYTES]].concat();
    let keys = keys(Side::Client, 0);
    keys.packet.local.encrypt(number.into(), &mut packet, header.len());
    keys.header.local.encrypt(1 + ID_BYTES, &mut packet);
    packet
}

fn open(lane: &mut Lane, packet: &[u8]) -> Result<bool, Malformed> {
    lane.open(Time(0), packet, &mut Opened::default())
}

fn acknowledge(lane: &mut Lane, number: u32, largest: u64) -> Result<bool, Malformed> {
    let mut frame = Vec::new();
    Ack::write([0..=largest].into_iter(), 0, &mut frame);
    open(lane, &packet(SHORT_HEADER, 0, number, &frame))
}

/// Seals so many packets, and gives the key phase of the last.
fn send(lane: &mut Lane, count: usize) -> u8 {
    let mut packet = [0; 32];
    (0..count).for_each(|_| lane.seal(&mut packet));
    keys(Side::Client, 0).header.remote.decrypt(1, &mut packet);
    packet[0] & KEY_PHASE
}

#[test]
fn a_packet_with_unlawful_bits_or_no_frames_ends_the_connection() {
    const SPIN: u8 = 0x20;
    assert_eq!(open(&mut lane(), &packet(SHORT_HEADER | SPIN, 0, 0, &[PING])), Ok(true));
    for bit in [0x08, 0x10, 0x40] {
        assert!(open(&mut lane(), &packet(SHORT_HEADER ^ bit, 0, 0, &[PING])).is_err());
    }
    assert!(open(&mut lane(), &packet(SHORT_HEADER, 0, 0, &[])).is_err());
}

#[test]
fn a_packet_never_sent_cannot_be_acknowledged() {
    let mut lane = lane();
    send(&mut lane, 3);
    assert_eq!(acknowledge(&mut lane, 0, 2), Ok(true));
    assert!(acknowledge(&mut lane, 1, 3).is_err());
}

#[test]
fn keys_change_only_once_the_peer_has_acknowledged_the_current_ones() {
    let mut lane = lane();
    open(&mut lane, &packet(SHORT_HEADER, 0, 0, &[PING])).unwrap();
    assert_eq!(send(&mut lane, 5000), 0);
    acknowledge(&mut lane, 1, 4999).unwrap();
    assert_eq!(send(&mut lane, 1), KEY_PHASE);
}

#[test]
fn a_peer_that_acknowledges_nothing_is_given_up_well_before_the_cipher_is() {
    let mut lane = lane();
    send(&mut lane, 1 << 22);
    assert!(!lane.is_spent());
    send(&mut lane, 1 << 21);
    assert!(lane.is_spent());
}

#[test]
fn an_overtaken_packet_reaches_quinn_under_an_identifier_that_it_still_knows() {
    let (mut lane, mut opened) = (lane(), Opened::default());
    for (id, number) in [(8, 5), (7, 4)] {
        let real = packet(SHORT_HEADER, id, number, &[PING]);
        lane.open(Time(0), &real, &mut opened).unwrap();
        assert_eq!(lane.inner_packet(&real, &opened, false).unwrap()[1], 8);
    }
}
