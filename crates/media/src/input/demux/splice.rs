//! Joins passes of MPEG-TS into one stream, whose timestamps and continuity counters go on at each seam.

use std::collections::BTreeMap;

use super::pes;
use super::transport::{PACKET_BYTES, payload_at, split_packet};

/// One PID's continuity counter.
#[derive(Default)]
struct Counter {
    next: u8,
    /// What is added to it in the present pass, once that has had a packet.
    shift: Option<u8>,
}

/// Rewrites the packets of each pass.
#[derive(Default)]
pub struct Splicer {
    /// What is added to the timestamps of the present pass.
    offset: i64,
    counters: BTreeMap<u16, Counter>,
}

impl Splicer {
    /// Begins a pass whose timestamps are so much later than the last one's.
    pub fn begin_pass(&mut self, later: i64) {
        self.offset += later;
        self.counters.values_mut().for_each(|counter| counter.shift = None);
    }

    /// Rewrites some bytes of the pass. Returns how many of them are whole packets, or rubbish.
    pub fn rewrite(&mut self, bytes: &mut [u8]) -> usize {
        let mut end = 0;
        loop {
            let mut rest = &bytes[end..];
            let packet = split_packet(&mut rest).copied();
            end = bytes.len() - rest.len();
            let Some(mut packet) = packet else { return end };
            self.rewrite_packet(&mut packet);
            bytes[end - PACKET_BYTES..end].copy_from_slice(&packet);
        }
    }

    fn rewrite_packet(&mut self, packet: &mut [u8; PACKET_BYTES]) {
        let Some(at) = payload_at(packet) else { return };
        let pid = u16::from_be_bytes([packet[1] & 0x1f, packet[2]]);
        let counter = self.counters.entry(pid).or_default();
        let shift = *counter.shift.get_or_insert(counter.next.wrapping_sub(packet[3]));
        let count = packet[3].wrapping_add(shift) & 15;
        (packet[3], counter.next) = (packet[3] & 0xf0 | count, count + 1);
        let (is_start, payload) = (packet[1] & 0x40 != 0, &mut packet[at..]);
        if let Some((decoding, later)) = pes::timestamps(payload).flatten().filter(|_| is_start) {
            pes::restamp(payload, decoding + self.offset, decoding + later + self.offset);
        }
    }
}
