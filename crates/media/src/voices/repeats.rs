//! Finds the voices that several takes have recorded. A new take is given those that the last one may not have saved.

use std::collections::{HashSet, VecDeque};
use std::hash::{BuildHasher, RandomState};

use panorelay_proto::sound::VOICE_HEADER_BYTES;

/// An hour of four voices.
const MAX_PACKETS: usize = 720_000;
/// An entry begins with its speaker and its index.
const NAME_BYTES: usize = 8;

/// The hashes of packets, without the times of their arrival.
#[derive(Default)]
pub(crate) struct Repeats {
    hasher: RandomState,
    /// The latest of the present take.
    latest: VecDeque<u64>,
    /// Those of earlier takes, until the present one repeats them.
    earlier: HashSet<u64>,
}

impl Repeats {
    /// The same for the next take.
    pub fn for_next_take(mut self) -> Self {
        if self.earlier.len() > MAX_PACKETS {
            self.earlier.clear();
        }
        self.earlier.extend(self.latest.drain(..));
        self
    }

    /// Notes an entry of the present take. Says whether it is a voice that no earlier take had.
    pub fn is_new(&mut self, entry: &[u8]) -> bool {
        let Some(opus) = entry.get(VOICE_HEADER_BYTES..).filter(|it| !it.is_empty()) else {
            return false;
        };
        let packet = self.hasher.hash_one((&entry[..NAME_BYTES], opus));
        self.latest.truncate(MAX_PACKETS - 1);
        self.latest.push_front(packet);
        !self.earlier.remove(&packet)
    }
}
