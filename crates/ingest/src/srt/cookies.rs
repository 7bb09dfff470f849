//! Answers the first half of SRT's handshake without keeping anything, as TCP's SYN cookies do
//! (RFC 4987). Only a caller that has read the answer, and so is where it says, costs memory.

use std::hash::{BuildHasher, Hash, RandomState};
use std::net::SocketAddr;
use std::time::Instant;

use super::wire::{self, HANDSHAKE};

/// The words of a handshake packet, before any extensions.
const WORDS: usize = 16;
const FIRST_NUMBER: usize = 6;
const KIND: usize = 9;
const CALLER: usize = 10;
pub const COOKIE: usize = 11;
const INDUCTION: u32 = 1;
const CONCLUSION: u32 = u32::MAX;
/// Says that the listener speaks version 5.
const MAGIC: u32 = 0x4A17;
/// A cookie is good for one to two of these.
const PERIOD_S: u64 = 10;

/// What a datagram asks of the listener.
#[derive(Debug, PartialEq)]
pub enum Arrival {
    /// To be sent this, which is no larger.
    Induction(Vec<u8>),
    /// To be connected, under this socket ID of ours.
    Conclusion { socket: u32, is_proven: bool },
    /// To be given to the connection with this socket ID.
    Other { socket: u32 },
}

/// The listener's secret.
pub struct Cookies {
    secret: RandomState,
    began: Instant,
}

impl Cookies {
    pub fn new(now: Instant) -> Self {
        Self { secret: RandomState::new(), began: now }
    }

    pub fn sort(&self, now: Instant, from: SocketAddr, datagram: &[u8]) -> Option<Arrival> {
        if wire::word(datagram, 0)? != HANDSHAKE {
            return Some(Arrival::Other { socket: wire::word(datagram, 3)? });
        }
        let head = datagram.get(..4 * WORDS)?.as_chunks().0;
        let mut words: [u32; WORDS] = std::array::from_fn(|nth| u32::from_be_bytes(head[nth]));
        let period = (now - self.began).as_secs() / PERIOD_S + 1;
        let cookie = |period| self.hash((from, period));
        match words[KIND] {
            INDUCTION => {
                (words[3], words[4], words[5]) = (words[CALLER], 5, MAGIC);
                words[COOKIE] = cookie(period);
                Some(Arrival::Induction(wire::packet(words)))
            }
            // A repeated conclusion finds its connection, and a new one from that port does not.
            CONCLUSION => Some(Arrival::Conclusion {
                socket: self.hash((from, [words[CALLER], words[FIRST_NUMBER]], "socket")),
                is_proven: [period, period - 1].map(cookie).contains(&words[COOKIE]),
            }),
            _ => None,
        }
    }

    /// Never 0, which stands for none, and without the bit that marks a group's ID.
    fn hash(&self, value: impl Hash) -> u32 {
        (self.secret.hash_one(value) as u32 >> 2).max(1)
    }
}
