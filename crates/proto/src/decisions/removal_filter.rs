//! A Bloom filter of removed seats, which fits in a ticket.

use serde::{Deserialize, Serialize};

use crate::room::ParticipantId;

/// The filter's size in hexadecimal digits.
const DIGITS: usize = 4096;
const HASHES: usize = 3;

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct OmittedRemovals {
    /// When the latest of them was made.
    pub at_ms: u64,
    pub count: usize,
    digits: String,
}

/// The digits that stand for a seat, and a bit of each.
fn places(seat: ParticipantId) -> [(usize, u32); HASHES] {
    let hash = blake3::hash(&seat.0.to_be_bytes());
    let (pairs, _) = hash.as_bytes().as_chunks();
    std::array::from_fn(|index| {
        let bit = usize::from(u16::from_be_bytes(pairs[index]));
        (bit / 4 % DIGITS, 1 << (bit % 4))
    })
}

impl OmittedRemovals {
    fn digit(&self, index: usize) -> u32 {
        self.digits.as_bytes().get(index).and_then(|&it| char::from(it).to_digit(16)).unwrap_or(0)
    }

    /// Adds seats, each with the time of its removal.
    pub fn extend(&mut self, removals: impl Iterator<Item = (ParticipantId, u64)>) {
        let mut digits = Vec::from_iter((0..DIGITS).map(|index| self.digit(index)));
        for (seat, at_ms) in removals {
            self.count += usize::from(!self.contains(seat));
            self.at_ms = self.at_ms.max(at_ms);
            places(seat).iter().for_each(|&(index, bit)| digits[index] |= bit);
        }
        self.digits = digits.into_iter().filter_map(|it| char::from_digit(it, 16)).collect();
    }

    pub fn contains(&self, seat: ParticipantId) -> bool {
        places(seat).iter().all(|&(index, bit)| self.digit(index) & bit != 0)
    }
}
