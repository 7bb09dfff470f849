//! Noticing that a path has stopped taking large packets: RFC 8899, section 4.3. quinn cannot,
//! because it sends hardly any.

use std::ops::Range;

use super::frames::Ack;

/// So many bursts must vanish in a row. A false alarm costs only a round trip of smaller packets.
const VANISHED_BURSTS: u8 = 2;

/// Follows one burst of large packets at a time, so it costs nothing for each packet.
#[derive(Default)]
pub struct Width {
    watched: Option<Range<u64>>,
    vanished: u8,
}

impl Width {
    /// Notes that the packets with these numbers are larger than some paths take.
    pub fn watch(&mut self, numbers: Range<u64>) {
        self.watched.get_or_insert(numbers);
    }

    /// Whether an acknowledgement shows that only small packets are getting through.
    pub fn has_narrowed(&mut self, ack: Ack<'_>) -> bool {
        let Some(burst) = self.watched.take_if(|burst| ack.largest >= burst.start) else {
            return false;
        };
        let arrived = ack.runs().any(|run| *run.start() < burst.end && *run.end() >= burst.start);
        self.vanished = if arrived { 0 } else { (self.vanished + 1) % VANISHED_BURSTS };
        !arrived && self.vanished == 0
    }
}
