//! Connection identifiers that say which host and which of its slots a packet is for, so that
//! hosts can share a socket and a packet finds its connection without a search.

use std::sync::Arc;
use std::sync::atomic::AtomicU16;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use panorelay_proto::machine::Listener;
use quinn_proto::{ConnectionId, ConnectionIdGenerator};

/// Four bytes of tag, two of slot, and four at random.
pub(super) const ID_BYTES: usize = 10;
/// How a newcomer's first connection ID ends.
const NEWCOMER_MARK: [u8; 8] = *b"newcomer";
/// What comes before that once it has followed a referral. It follows no other.
const REFERRED_MARK: [u8; 4] = *b"sent";
/// The length of our clients' first connection IDs.
const FIRST_ID_BYTES: usize = 20;
/// The slot in the identifier that a Retry gives a newcomer in place of that. No connection has it.
const NEWCOMER_SLOT: u16 = u16::MAX;

/// What a client says in its first connection ID, which a relay reads without any key.
#[derive(Clone, Copy)]
pub(super) enum Greeting {
    /// Who should answer at a shared port.
    To(Listener),
    /// It is a viewer that has yet to be admitted.
    Newcomer,
    /// It is such a viewer, and another shard has sent it here.
    Referred,
}

/// The tag of the host that a packet from a relay is for. It needs no keys.
pub fn tag_of(packet: &[u8]) -> Option<u32> {
    // A long header has the version and a length between its first byte and the identifier.
    let start = if packet.first()? & 0x80 == 0 { 1 } else { 6 };
    Some(u32::from_be_bytes(*packet.get(start..)?.first_chunk()?))
}

/// The tag of one of a relay's hosts.
pub const fn tag_for(listener: Listener) -> u32 {
    match listener {
        Listener::Shard(shard) => shard as u32,
        Listener::Recorder => u32::MAX,
    }
}

/// What a client sends its first packet to. Like any other client's, it has eight bytes or more at random.
pub(super) fn first_id(greeting: Greeting) -> ConnectionId {
    let mut id = [0; FIRST_ID_BYTES];
    aws_lc_rs::rand::fill(&mut id).expect("the system has randomness");
    match greeting {
        Greeting::To(listener) => id[..4].copy_from_slice(&tag_for(listener).to_be_bytes()),
        Greeting::Newcomer => *id.last_chunk_mut().expect("it is long enough") = NEWCOMER_MARK,
        Greeting::Referred => {
            id[8..].copy_from_slice(&[&REFERRED_MARK[..], &NEWCOMER_MARK].concat())
        }
    }
    ConnectionId::new(&id)
}

/// If a packet is from a newcomer who would follow a referral: a random number that is the same in all its first
/// packets, and its own connection ID.
pub(super) fn referable(packet: &[u8]) -> Option<(u32, &[u8; ID_BYTES])> {
    let id = initial_id(packet).filter(|id| id.len() == FIRST_ID_BYTES)?;
    let is_first_try = !id.strip_suffix(&NEWCOMER_MARK)?.ends_with(&REFERRED_MARK);
    let own = packet[6 + FIRST_ID_BYTES..].strip_prefix(&[ID_BYTES as u8])?.first_chunk()?;
    is_first_try.then_some((u32::from_be_bytes(*id.first_chunk()?), own))
}

/// The slot that one of a host's own identifiers is for.
pub(super) fn slot_in(id: &[u8; ID_BYTES]) -> usize {
    u16::from_be_bytes([id[4], id[5]]).into()
}

/// Whether a packet begins the connection of a viewer that says that it has yet to be admitted.
pub(super) fn is_from_newcomer(packet: &[u8]) -> bool {
    initial_id(packet).is_some_and(is_of_newcomer)
}

fn is_of_newcomer(id: &[u8]) -> bool {
    id.ends_with(&NEWCOMER_MARK)
        || (id.len() == ID_BYTES && id[4..6] == NEWCOMER_SLOT.to_be_bytes())
}

/// The connection ID of a packet with a short header.
pub(super) fn id_of(packet: &[u8]) -> Option<&[u8; ID_BYTES]> {
    packet.get(1..)?.first_chunk()
}

/// The slot that a packet with a short header claims to be for.
pub(super) fn slot_of(packet: &[u8]) -> Option<usize> {
    Some(u16::from_be_bytes(*packet.get(5..)?.first_chunk()?).into())
}

/// The connection ID that an Initial packet is sent to. None for a packet of any other type.
pub(super) fn initial_id(packet: &[u8]) -> Option<&[u8]> {
    let length = usize::from(*packet.get(5)?);
    packet.get(6..6 + length).filter(|_| packet[0] & 0xb0 == 0x80)
}

/// Makes a host's identifiers. Clones are the same generator.
#[derive(Clone)]
pub(super) struct Ids {
    tag: u32,
    slot: Arc<AtomicU16>,
}

impl Ids {
    pub fn new(tag: u32) -> Self {
        Self { tag, slot: Arc::default() }
    }

    /// Says that the next identifier is for a Retry, to the client that has chosen this `first` one.
    pub fn issue_for_retry(&self, first: &[u8]) {
        self.slot.store(if is_of_newcomer(first) { NEWCOMER_SLOT } else { 0 }, Relaxed);
    }

    /// Says whose the next identifiers are, which quinn does not.
    pub fn issue_for(&self, slot: usize) {
        self.slot.store(slot as u16, Relaxed);
    }
}

impl ConnectionIdGenerator for Ids {
    fn generate_cid(&mut self) -> ConnectionId {
        let mut id = [0; ID_BYTES];
        id[..4].copy_from_slice(&self.tag.to_be_bytes());
        id[4..6].copy_from_slice(&self.slot.load(Relaxed).to_be_bytes());
        aws_lc_rs::rand::fill(&mut id[6..]).expect("the system has randomness");
        ConnectionId::new(&id)
    }

    fn cid_len(&self) -> usize {
        ID_BYTES
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        None
    }
}
