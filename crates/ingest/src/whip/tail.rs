//! Counts the pictures that are lost at the very end of a stream. Any other loss shows in the picture after it.

use std::collections::BTreeMap;

/// Far more than str0m waits for. A stream that has no whole picture for so long is given up.
const MAX_PICTURES: usize = 4096;

/// The pictures of which packets have come since the last whole one.
#[derive(Default)]
pub struct Tail {
    /// The SSRC of pictures, and the timestamp of that last one.
    last: Option<(u32, u32)>,
    /// By their timestamps, whether each has had its last packet.
    later: BTreeMap<u32, bool>,
}

impl Tail {
    /// Notes a packet of any track.
    pub fn see_packet(&mut self, source: u32, timestamp: u32, is_last: bool) {
        let is_later = |(own, last)| own == source && is_after(timestamp, last);
        if self.last.is_some_and(is_later) && self.later.len() < MAX_PICTURES {
            *self.later.entry(timestamp).or_default() |= is_last;
        }
    }

    /// Notes a whole picture.
    pub fn see_picture(&mut self, source: u32, timestamp: u32) {
        self.last = Some((source, timestamp));
        self.later.retain(|&it, _| is_after(it, timestamp));
    }

    /// How many there are, but for a newest one that its sender may have hung up in the middle of.
    pub fn lost(&self) -> u64 {
        let last = self.last.map_or(0, |it| it.1);
        let newest = self.later.iter().max_by_key(|it| it.0.wrapping_sub(last));
        self.later.len() as u64 - u64::from(newest.is_some_and(|(_, &is_sent)| !is_sent))
    }
}

/// Timestamps wrap.
fn is_after(timestamp: u32, other: u32) -> bool {
    timestamp.wrapping_sub(other) as i32 > 0
}
