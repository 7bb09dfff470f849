//! The few parts of SRT's packets that a receiver reads and writes (draft-sharabayko-srt, section 3).

use bytes::BufMut;

/// What every packet starts with.
pub const HEADER_BYTES: usize = 16;
/// The top bit of a control packet's first word, and of the first number of a range in a NAK.
pub const FLAG: u32 = 1 << 31;

/// The first word of each kind of control packet.
pub const HANDSHAKE: u32 = FLAG;
pub const KEEP_ALIVE: u32 = FLAG | 1 << 16;
pub const ACK: u32 = FLAG | 2 << 16;
pub const NAK: u32 = FLAG | 3 << 16;
pub const SHUTDOWN: u32 = FLAG | 5 << 16;
pub const ACK_ACK: u32 = FLAG | 6 << 16;
pub const KEY_REQUEST: u32 = FLAG | 0x7fff << 16 | 3;
pub const KEY_RESPONSE: u32 = KEY_REQUEST + 1;

/// The `nth` 32-bit word of a packet.
pub fn word(packet: &[u8], nth: usize) -> Option<u32> {
    Some(u32::from_be_bytes(*packet.get(4 * nth..)?.first_chunk()?))
}

/// A packet of these words.
pub fn packet(words: impl IntoIterator<Item = u32>) -> Vec<u8> {
    let mut bytes = Vec::new();
    words.into_iter().for_each(|word| bytes.put_u32(word));
    bytes
}
