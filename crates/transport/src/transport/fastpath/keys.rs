//! Sealing and opening packets with short headers, and changing keys: RFC 9001, sections 5 and 6.

use panorelay_proto::prefetch::prefetch;
use panorelay_proto::wire::Malformed;

use super::cipher::{HeaderKey, NUMBER_BYTES, PacketKey, Secret, TAG_BYTES};
use crate::transport::ids::ID_BYTES;

/// The first byte of our packets, but for the key phase. Our numbers always take the most room, so
/// that any run of losses leaves them unambiguous.
pub const SHORT_HEADER: u8 = 0x40 | (NUMBER_BYTES as u8 - 1);
pub const KEY_PHASE: u8 = 0x04;
/// The bits of a first byte that are the same in all short headers: the fixed and the reserved.
const CONSTANT_BITS: u8 = 0x58;
/// No packet's number reaches this.
const NUMBERS: u64 = 1 << 62;

/// Keys first change after so many packets, so that a peer that cannot follow shows at once.
const FIRST_KEY_PACKETS: u64 = 1 << 12;
/// AES-GCM is good for this many packets under one key. Keys change half way there.
const MAX_KEY_PACKETS: u64 = 1 << 23;
/// A connection that has not managed to by now ends, with more to spare than it can send meanwhile.
const EXHAUSTED_KEY_PACKETS: u64 = MAX_KEY_PACKETS / 4 * 3;
/// ChaCha20-Poly1305 withstands this many forgeries, and AES-GCM more.
const MAX_FORGERIES: u64 = 1 << 36;

/// The present keys of one direction, in one block.
struct Direction {
    header: HeaderKey,
    packet: PacketKey,
}

impl Direction {
    fn new(secret: &Secret) -> Box<Self> {
        Box::new(Self { header: secret.header_key(), packet: secret.packet_key() })
    }
}

/// What is needed only around a change of keys.
struct Generations {
    /// The peer's last key, for packets that were overtaken.
    previous: Option<PacketKey>,
    /// Made beforehand, or the time that a forgery takes would give its key phase away.
    next: PacketKey,
    /// The next generation's: ours, and the peer's.
    secrets: [Secret; 2],
}

impl Generations {
    fn after(secrets: &[Secret; 2], previous: Option<PacketKey>) -> Self {
        let secrets = secrets.each_ref().map(Secret::next);
        Self { previous, next: secrets[1].packet_key(), secrets }
    }
}

pub struct Keys {
    local: Box<Direction>,
    remote: Box<Direction>,
    others: Box<Generations>,
    phase: u8,
    /// The first number that came under the current key.
    first_received: Option<u64>,
    /// The number of the first packet that left under it, and of the next to leave.
    first_sealed: u64,
    next_number: u64,
    change_after: u64,
    forgeries: u64,
}

impl Keys {
    /// Takes the first generation's secrets: ours, and the peer's.
    pub fn new(secrets: &[Secret; 2]) -> Self {
        Self {
            local: Direction::new(&secrets[0]),
            remote: Direction::new(&secrets[1]),
            others: Box::new(Generations::after(secrets, None)),
            phase: 0,
            first_received: None,
            first_sealed: 0,
            next_number: 0,
            change_after: FIRST_KEY_PACKETS,
            forgeries: 0,
        }
    }

    pub fn prefetch_for_opening(&self) {
        prefetch(&*self.remote);
    }

    pub fn prefetch_for_sealing(&self) {
        prefetch(&*self.local);
    }

    pub fn next_number(&self) -> u64 {
        self.next_number
    }

    pub fn are_exhausted(&self) -> bool {
        self.next_number - self.first_sealed >= EXHAUSTED_KEY_PACKETS
            || self.forgeries >= MAX_FORGERIES
    }

    /// Notes the highest number that the peer has had. Keys change only here, once it has shown
    /// that it holds the current ones.
    pub fn on_ack(&mut self, largest: u64) -> Result<(), Malformed> {
        if largest >= self.next_number {
            return Err(Malformed("acknowledgement of a packet never sent"));
        }
        if largest >= self.first_sealed + self.change_after && self.first_received.is_some() {
            self.change();
        }
        Ok(())
    }

    /// Fills in a packet's first byte, number and tag, and encrypts it.
    pub fn seal(&mut self, packet: &mut [u8], number_at: usize) {
        let number = self.next_number;
        self.next_number += 1;
        let header_bytes = number_at + NUMBER_BYTES;
        packet[0] = SHORT_HEADER | self.phase;
        packet[number_at..header_bytes].copy_from_slice(&(number as u32).to_be_bytes());
        self.local.packet.seal(number, packet, header_bytes);
        self.local.header.protect(packet, number_at);
    }

    /// Decrypts a packet's frames into `payload`, and gives its number if it is genuine.
    pub fn open(
        &mut self,
        packet: &[u8],
        expected: u64,
        payload: &mut Vec<u8>,
    ) -> Result<Option<u64>, Malformed> {
        let Some((first_byte, number)) = self.decrypt(packet, expected, payload) else {
            self.forgeries += 1;
            return Ok(None);
        };
        let is_valid = (first_byte ^ SHORT_HEADER) & CONSTANT_BITS == 0 && number < NUMBERS;
        if is_valid && !payload.is_empty() {
            Ok(Some(number))
        } else {
            Err(Malformed("QUIC packet"))
        }
    }

    fn decrypt(
        &mut self,
        packet: &[u8],
        expected: u64,
        payload: &mut Vec<u8>,
    ) -> Option<(u8, u64)> {
        const NUMBER_AT: usize = 1 + ID_BYTES;
        let mut head: [u8; NUMBER_AT + NUMBER_BYTES + TAG_BYTES] = *packet.first_chunk()?;
        self.remote.header.unprotect(&mut head, NUMBER_AT);
        let header = &head[..=NUMBER_AT + usize::from(head[0] & 0x03)];
        let number = expand(&header[NUMBER_AT..], expected);
        let sealed = &packet[header.len()..];

        if head[0] & KEY_PHASE == self.phase {
            self.remote.packet.open(number, header, sealed, payload)?;
        } else if let Some(previous) = &self.others.previous
            && self.first_received.is_none_or(|first| number < first)
        {
            return previous.open(number, header, sealed, payload).map(|()| (head[0], number));
        } else {
            self.others.next.open(number, header, sealed, payload)?;
            self.change();
        }
        self.first_received.get_or_insert(number);
        Some((head[0], number))
    }

    fn change(&mut self) {
        let secrets = &self.others.secrets;
        self.local.packet = secrets[0].packet_key();
        let previous = std::mem::replace(&mut self.remote.packet, secrets[1].packet_key());
        *self.others = Generations::after(secrets, Some(previous));
        (self.phase, self.first_received) = (self.phase ^ KEY_PHASE, None);
        (self.first_sealed, self.change_after) = (self.next_number, MAX_KEY_PACKETS / 2);
    }
}

/// The number nearest to `expected` that ends in these bytes.
fn expand(low_bytes: &[u8], expected: u64) -> u64 {
    let low = low_bytes.iter().fold(0, |value, &byte| value << 8 | u64::from(byte));
    let span = 1 << (8 * low_bytes.len());
    let lowest = (expected + 1).saturating_sub(span / 2);
    lowest + (low.wrapping_sub(lowest) & (span - 1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_is_expanded_to_the_nearest() {
        assert_eq!(expand(&[0x9b, 0x32], 0xa82f_30eb), 0xa82f_9b32, "RFC 9000, appendix A.3");
        assert_eq!(expand(&[0x01], 0x1ff), 0x201);
        assert_eq!(expand(&[0xff], 0x201), 0x1ff);
        assert_eq!(expand(&[0xff], 0), 0xff);
        assert_eq!(expand(&[0, 0, 0, 2], (1 << 32) - 1), (1 << 32) + 2);
    }
}
