//! Spreads a rush of newcomers over the ports of a relay's shards.
//!
//! A native client knows only the first port. A shard that newcomers dial far more than the others answers most
//! of them with a *referral*, which takes no keys and leaves no state, and they dial the port that it names.
//! That costs them one round trip. A referral leads only to the same host, whose certificate is checked as ever.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use panorelay_proto::units::{Time, TimeDelta};

use super::ids::{self, ID_BYTES};

/// A long header of a version that QUIC reserves, and so never uses (RFC 9000, section 15), and the length of the
/// client's connection ID. That ID and the port follow.
const HEADER: [u8; 6] = [0xc0, 0x7a, 0x6a, 0x5a, 0x4a, ID_BYTES as u8];
/// How often a shard compares itself with the others.
const WINDOW: TimeDelta = TimeDelta::ms(100);
/// Fewer first packets than this in a window are no rush. A newcomer sends about two.
const LEAST_PACKETS: u64 = 12;
/// A shard refers newcomers once they dial it so many times as often as the mean of the others.
const EXCESS: f64 = 1.5;
/// It goes on for this long, so that all first packets of one newcomer nearly always get the same answer.
const HOLD: TimeDelta = TimeDelta::ms(1000);

/// One shard's view of how newcomers fall on its relay's ports.
pub struct Referrer {
    /// Each shard's port, and how many first packets of newcomers it has ever got.
    shards: Arc<[(u16, AtomicU64)]>,
    own: usize,
    /// When the window began, and the counts of this shard and of the others then.
    window: (Time, [u64; 2]),
    refers_until: Time,
}

impl Referrer {
    /// One for each of a relay's shards, which listen on these ports.
    pub fn for_ports(ports: &[u16]) -> Vec<Self> {
        let shards: Arc<[_]> = ports.iter().map(|&port| (port, AtomicU64::new(0))).collect();
        let (window, refers_until) = Default::default();
        (0..ports.len())
            .map(|own| Self { shards: shards.clone(), own, window, refers_until })
            .collect()
    }

    /// Counts a newcomer's first packet, and returns the referral that should answer it, if any.
    pub(super) fn refer(&mut self, now: Time, packet: &[u8]) -> Option<Vec<u8>> {
        let (own_port, count) = &self.shards[self.own];
        let own = count.fetch_add(1, Relaxed) + 1;
        if now - self.window.0 >= WINDOW {
            let others =
                self.shards.iter().map(|(_, count)| count.load(Relaxed)).sum::<u64>() - own;
            let (since, before) = std::mem::replace(&mut self.window, (now, [own, others]));
            let (own, others) = ((own - before[0]) as f64, (others - before[1]) as f64);
            let is_rush = own * (WINDOW / (now - since)) >= LEAST_PACKETS as f64;
            if is_rush && own * (self.shards.len() - 1) as f64 > others * EXCESS {
                self.refers_until = now + HOLD;
            }
        }
        let (lot, client) = ids::referable(packet).filter(|_| now < self.refers_until)?;
        let (port, _) = self.shards[lot as usize % self.shards.len()];
        (port != *own_port).then(|| [&HEADER[..], client, &port.to_be_bytes()].concat())
    }
}

/// The client's connection ID and the port, if a packet is a referral.
pub(super) fn parse(packet: &[u8]) -> Option<(&[u8; ID_BYTES], u16)> {
    let (id, port) = packet.strip_prefix(&HEADER)?.split_first_chunk()?;
    Some((id, u16::from_be_bytes(port.try_into().ok()?)))
}
