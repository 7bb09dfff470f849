//! Puts one speaker's packets back in the order in which they were spoken.
//!
//! A speaker sends by two links. When both have stalled, the present may come by one before the other has
//! delivered what it has held up.

use std::collections::VecDeque;

use crate::sound::PACKET_S;

/// How much later than its neighbours a packet may come. Relays pass on 10 s of speech that was held up.
const MAX_OVERTAKEN_S: f64 = 15.0;
/// Whoever sends faster than time passes must not fill the memory.
const MAX_PACKETS: usize = 4000;

/// 20 ms of a voice.
pub struct Packet {
    pub index: u32,
    /// The latest place in the file at which it can have been spoken.
    pub arrived_s: f64,
    pub opus: Vec<u8>,
}

impl Packet {
    /// Where index 0 would be, if this packet was not delayed.
    pub fn origin_s(&self) -> f64 {
        self.arrived_s - f64::from(self.index) * PACKET_S
    }
}

/// The packets before which others may yet belong, by their indexes.
#[derive(Default)]
pub struct Order {
    packets: VecDeque<Packet>,
    /// Where the packet that was last added had arrived.
    pub arrived_s: f64,
}

impl Order {
    /// Adds a packet, and returns those whose turn has come. None is moved before `earliest_s`.
    pub fn add(&mut self, mut packet: Packet, earliest_s: f64) -> Vec<Packet> {
        self.arrived_s = packet.arrived_s;
        let place = self.packets.partition_point(|it| it.index < packet.index);
        if let Some(next) = self.packets.get(place) {
            let late_s = packet.origin_s() - next.origin_s();
            if next.index == packet.index || late_s.abs() > MAX_OVERTAKEN_S {
                // Its speaker has begun to count anew.
                return std::mem::replace(&mut self.packets, [packet].into()).into();
            }
            packet.arrived_s = packet.arrived_s.min((packet.arrived_s - late_s).max(earliest_s));
        }
        self.packets.insert(place, packet);
        let is_old = |it: &&Packet| self.arrived_s - it.arrived_s > 2.0 * MAX_OVERTAKEN_S;
        let old = self.packets.iter().take_while(is_old).count();
        self.packets.drain(..old.max(self.packets.len().saturating_sub(MAX_PACKETS))).collect()
    }

    /// All that wait.
    pub fn finish(self) -> impl Iterator<Item = Packet> {
        self.packets.into_iter()
    }
}
