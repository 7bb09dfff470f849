//! Puts SRT's data packets in order, and passes each on as soon as it can.
//!
//! SRT's own delivery (TSBPD, draft-sharabayko-srt section 4.5) is a fixed jitter buffer: it holds
//! every packet for the whole latency. The decoder's jitter buffer adapts to the link, so here a
//! packet waits only for a retransmission.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use srt_protocol::packet::SeqNumber;

/// The most packets that wait behind a gap: nearly 7 s at 100 Mbit/s.
const MAX_WAITING: usize = 65_536;

/// A reorder buffer.
pub struct ReorderBuffer {
    /// When repairs last got on, or could not have. No gap has been awaited for longer than since then.
    hopeful_at: Option<Instant>,
    /// The sequence number that is to be passed on next, and how many came before it.
    next: SeqNumber,
    passed: u64,
    /// Payloads and their arrival times, by their place in the stream.
    waiting: BTreeMap<u64, (Bytes, Instant)>,
}

impl ReorderBuffer {
    /// A buffer for a stream that starts at `first`.
    pub fn new(first: SeqNumber) -> Self {
        Self { hopeful_at: None, next: first, passed: 0, waiting: BTreeMap::new() }
    }

    /// Takes in a packet, unless it is a duplicate or too late. Returns the first and the last
    /// number of a gap that it is the first to show.
    pub fn push(
        &mut self,
        now: Instant,
        number: SeqNumber,
        payload: Bytes,
    ) -> Option<[SeqNumber; 2]> {
        if number < self.next {
            return None;
        }
        let place = self.passed + u64::from(number - self.next);
        let expected = self.waiting.last_key_value().map_or(self.passed, |(last, _)| last + 1);
        if self.waiting.first_key_value().is_some_and(|(&first, _)| place < first) {
            self.wait_anew(now);
        }
        self.waiting.entry(place).or_insert((payload, now));
        self.gap(expected, place)
    }

    /// The first and the last number of each gap that has been known for at least `age`.
    pub fn gaps(&self, now: Instant, age: Duration) -> impl Iterator<Item = [SeqNumber; 2]> {
        let mut expected = self.passed;
        self.waiting.iter().filter_map(move |(&place, &(_, arrived))| {
            let gap = self.gap(std::mem::replace(&mut expected, place + 1), place);
            gap.filter(|_| now >= arrived + age)
        })
    }

    fn gap(&self, start: u64, end: u64) -> Option<[SeqNumber; 2]> {
        (start < end).then(|| [start, end - 1].map(|it| self.next + (it - self.passed) as u32))
    }

    /// The first sequence number that has been neither passed on nor given up.
    pub fn next(&self) -> SeqNumber {
        self.next
    }

    /// How many more packets can wait.
    pub fn room(&self) -> usize {
        MAX_WAITING.saturating_sub(self.waiting.len())
    }

    /// Whether any packet waits behind a gap, unless it has yet to be popped.
    pub fn is_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Has the wait for every gap begin again.
    pub fn wait_anew(&mut self, now: Instant) {
        self.hopeful_at = Some(now);
    }

    /// The next payload, after how many packets before it are given up. A gap is awaited until no repair of it
    /// has come for as long as its `patience`, but no packet waits for longer than `longest`.
    pub fn pop(
        &mut self,
        now: Instant,
        patience: Duration,
        longest: Duration,
    ) -> Option<(u64, Bytes)> {
        let is_full = self.waiting.len() > MAX_WAITING;
        let first = self.waiting.first_entry()?;
        let missing = *first.key() - self.passed;
        let &(_, arrived) = first.get();
        let since = self.hopeful_at.map_or(arrived, |at| at.max(arrived));
        if missing > 0 && now < (since + patience).min(arrived + longest) && !is_full {
            return None;
        }
        self.passed += missing + 1;
        self.next += missing as u32 + 1;
        Some((missing, first.remove().0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LATENCY: Duration = Duration::from_millis(120);

    /// Delivers packets, as (milliseconds, number), to a stream whose sequence numbers wrap after
    /// its second. Returns the same for what is passed on.
    fn passed_on(arrivals: &[(u64, u8)]) -> Vec<(u64, u8)> {
        let (start, first) = (Instant::now(), SeqNumber::new_truncate(SeqNumber::MAX - 2));
        let (mut buffer, mut passed) = (ReorderBuffer::new(first), Vec::new());
        for ms in 0..1000 {
            let now = start + Duration::from_millis(ms);
            for &(_, number) in arrivals.iter().filter(|(at, _)| *at == ms) {
                buffer.push(now, first + u32::from(number), vec![number].into());
            }
            while let Some((_, payload)) = buffer.pop(now, LATENCY, 5 * LATENCY) {
                passed.push((ms, payload[0]));
            }
        }
        passed
    }

    #[test]
    fn packets_in_order_do_not_wait() {
        let arrivals = [(0, 0), (5, 1), (9, 2), (20, 3)];
        assert_eq!(passed_on(&arrivals), arrivals);
    }

    #[test]
    fn a_retransmission_is_awaited_and_duplicates_are_dropped() {
        let arrivals = [(0, 0), (5, 2), (6, 3), (7, 2), (50, 1), (60, 1)];
        assert_eq!(passed_on(&arrivals), [(0, 0), (50, 1), (50, 2), (50, 3)]);
    }

    #[test]
    fn a_gap_is_awaited_for_as_long_as_its_repairs_keep_coming() {
        let arrivals = [(5, 3), (100, 0), (200, 1), (300, 2)];
        assert_eq!(passed_on(&arrivals), [(100, 0), (200, 1), (300, 2), (300, 3)]);
    }

    #[test]
    fn a_gap_is_skipped_after_the_latency() {
        let arrivals = [(0, 0), (5, 3), (200, 1), (210, 4)];
        assert_eq!(passed_on(&arrivals), [(0, 0), (125, 3), (210, 4)]);
    }
}
