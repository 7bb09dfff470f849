//! Connection identifiers that start with their host's tag, so that hosts can share a socket.

use std::time::Duration;

use quinn_proto::{ConnectionId, ConnectionIdGenerator};

/// Four bytes of tag, and enough others that a shard's identifiers cannot be guessed.
const ID_BYTES: usize = 10;

/// The tag of the host that a packet from a relay is for. It needs no keys.
pub fn tag_of(packet: &[u8]) -> Option<u32> {
    // A long header has the version and a length between its first byte and the identifier.
    let start = if packet.first()? & 0x80 == 0 { 1 } else { 6 };
    Some(u32::from_be_bytes(*packet.get(start..)?.first_chunk()?))
}

pub(super) struct TaggedIds(pub u32);

impl ConnectionIdGenerator for TaggedIds {
    fn generate_cid(&mut self) -> ConnectionId {
        let mut id = [0; ID_BYTES];
        aws_lc_rs::rand::fill(&mut id).expect("the system has randomness");
        id[..4].copy_from_slice(&self.0.to_be_bytes());
        ConnectionId::new(&id)
    }

    fn cid_len(&self) -> usize {
        ID_BYTES
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        None
    }
}
