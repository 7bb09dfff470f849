//! Finds the voices that two takes have both recorded. Relays give a new take the last seconds of the one before.

use std::collections::{HashSet, VecDeque};

use panorelay_proto::sound::VOICE_HEADER_BYTES;

/// Ten seconds of four voices.
const MAX_PACKETS: usize = 2000;
/// An entry begins with its speaker and its index.
const NAME_BYTES: usize = 8;

/// Packets, without the times of their arrival.
#[derive(Default)]
pub(crate) struct Repeats {
    latest: VecDeque<Vec<u8>>,
    /// Those that were the latest when the present take began, until it repeats them.
    earlier: HashSet<Vec<u8>>,
}

impl Repeats {
    /// The same for the next take.
    pub fn for_next_take(self) -> Self {
        Self { earlier: self.latest.iter().cloned().collect(), ..self }
    }

    /// Notes an entry of the present take. Says whether it is a voice that no earlier take had.
    pub fn is_new(&mut self, entry: &[u8]) -> bool {
        let Some(opus) = entry.get(VOICE_HEADER_BYTES..).filter(|it| !it.is_empty()) else {
            return false;
        };
        let packet = [&entry[..NAME_BYTES], opus].concat();
        let is_repeat = self.earlier.remove(&packet);
        self.latest.truncate(MAX_PACKETS - 1);
        self.latest.push_front(packet);
        !is_repeat
    }
}
