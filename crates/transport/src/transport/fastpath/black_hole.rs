//! Noticing that a path has stopped taking large packets: RFC 8899, section 4.3. quinn cannot,
//! because it sends hardly any.

use std::ops::Range;

use super::frames::Ack;

/// How many bursts must vanish in a row. A false alarm costs only a round trip of smaller packets.
const LOST_BURSTS: u8 = 2;

/// Follows one burst of large packets at a time, so it costs nothing for each packet.
#[derive(Default)]
pub struct BlackHoleDetector {
    watched: Option<Range<u64>>,
    lost_bursts: u8,
}

impl BlackHoleDetector {
    /// Notes that the packets with these numbers are larger than some paths take.
    pub fn watch(&mut self, numbers: Range<u64>) {
        self.watched.get_or_insert(numbers);
    }

    /// Whether an acknowledgement shows that only small packets are getting through.
    pub fn found_black_hole(&mut self, ack: Ack<'_>) -> bool {
        let Some(burst) = self.watched.take_if(|burst| ack.largest >= burst.start) else {
            return false;
        };
        let arrived = ack.runs().any(|run| *run.start() < burst.end && *run.end() >= burst.start);
        self.lost_bursts = if arrived { 0 } else { (self.lost_bursts + 1) % LOST_BURSTS };
        !arrived && self.lost_bursts == 0
    }
}
