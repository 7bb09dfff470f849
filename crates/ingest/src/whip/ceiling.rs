//! Tells a sender at once what its link carries, when that has fallen.
//!
//! A browser's own estimate comes down in steps, over half a second. Meanwhile it overfills the link, loses pictures,
//! and then sinks far below what the link carries. But while packets queue, they arrive at just the link's rate. So
//! that is sent as a limit (REMB), which is raised again as soon as the queue has gone.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// A packet that takes this much longer than the quickest has queued. A longer queue calls for a limit.
const QUEUED_S: f64 = 0.02;
const LONG_QUEUE_S: f64 = 0.06;
/// The link's rate is that of the packets which have queued in a row, over this time and at least so many.
const SPAN: Duration = Duration::from_millis(50);
const MIN_PACKETS: usize = 8;
/// The share of that rate which the sender may have. The rest drains the queue.
const SHARE: f64 = 0.8;
/// How often a limit is raised without a queue and with one, and by how much.
const RAISE_EVERY: Duration = Duration::from_millis(500);
const RAISE_QUEUED_EVERY: Duration = Duration::from_millis(1500);
const RAISE: f64 = 1.25;
/// No camera sends more.
const HIGHEST_BPS: f64 = 500e6;
/// The share of time by which the quickest transit is forgotten, since two clocks drift and a path may change.
const FORGETTING: f64 = 0.005;
/// The sender's times begin again after this long.
const WRAP_S: f64 = 64.0;

/// The limit of one sender.
#[derive(Default)]
pub struct Ceiling {
    /// When the last packet came and was sent, and how much longer it took than the quickest.
    last: Option<(Instant, f64)>,
    queue_s: f64,
    /// How long the present queue was when it last lowered the limit.
    answered_s: f64,
    /// The latest packets that have queued in a row, oldest first, each with its size.
    queued: VecDeque<(Instant, usize)>,
    /// The limit in bits a second, and when it was last set.
    limit: Option<(f64, Instant)>,
}

impl Ceiling {
    /// Notes a packet, and when it was sent by the sender's clock. Returns a new limit, in bits a second.
    pub fn see(&mut self, now: Instant, sent_s: f64, bytes: usize) -> Option<f64> {
        let (last_at, last_sent_s) = self.last.replace((now, sent_s))?;
        let passed_s = (now - last_at).as_secs_f64();
        let step_s = (sent_s - last_sent_s + WRAP_S / 2.0).rem_euclid(WRAP_S) - WRAP_S / 2.0;
        self.queue_s = (self.queue_s + (1.0 - FORGETTING) * passed_s - step_s).max(0.0);
        if self.queue_s < QUEUED_S {
            self.queued.clear();
            self.answered_s = 0.0;
        }
        // A longer path looks like a queue that stands, so only one that grows lowers the limit again.
        let has_grown = self.queue_s > LONG_QUEUE_S + self.answered_s;
        let bps = match self.rate_bps(now, bytes).filter(|_| has_grown) {
            Some(link_bps) => {
                self.answered_s = self.queue_s;
                SHARE * link_bps
            }
            None => {
                let wait = if self.queue_s < QUEUED_S { RAISE_EVERY } else { RAISE_QUEUED_EVERY };
                HIGHEST_BPS.min(RAISE * self.limit.filter(|(_, at)| now - *at >= wait)?.0)
            }
        };
        self.limit = Some((bps, now));
        Some(bps)
    }

    /// Notes a packet that has queued, and returns the link's rate if enough have.
    fn rate_bps(&mut self, now: Instant, bytes: usize) -> Option<f64> {
        self.queued.push_back((now, bytes));
        while self.queued.len() > MIN_PACKETS && now - self.queued[1].0 >= SPAN {
            self.queued.pop_front();
        }
        let span = now - self.queued[0].0;
        // After a stall the packets come in a burst, which says nothing of the link.
        let longest_gap = self.queued.iter().zip(self.queued.range(1..)).map(|(a, b)| b.0 - a.0);
        let is_even = self.queued.len() >= MIN_PACKETS && 2 * longest_gap.max()? < span;
        let bytes: usize = self.queued.range(1..).map(|it| it.1).sum();
        (is_even && span >= SPAN).then(|| 8.0 * bytes as f64 / span.as_secs_f64())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each limit in Mbit/s after its time, for 6 Mbit/s on a link with a rate for each moment.
    fn limits(link_mbps: impl Fn(f64) -> f64, obeys: bool) -> Vec<(f64, f64)> {
        let (start, mut ceiling, mut limits) = (Instant::now(), Ceiling::default(), Vec::new());
        let (mut sent_s, mut free_s, mut mbps) = (0f64, 0f64, 6f64);
        while sent_s < 10.0 {
            free_s = free_s.max(sent_s);
            while link_mbps(free_s) == 0.0 {
                free_s += 0.001;
            }
            free_s += 0.01 / link_mbps(free_s);
            let now = start + Duration::from_secs_f64(free_s);
            if let Some(bps) = ceiling.see(now, (62.0 + sent_s) % WRAP_S, 1250) {
                limits.push((free_s, bps / 1e6));
                mbps = if obeys { (bps / 1e6).min(6.0) } else { mbps };
            }
            sent_s += 0.01 / mbps;
        }
        limits
    }

    #[test]
    fn a_fall_is_told_within_a_tenth_of_a_second_and_the_limit_then_rises_out_of_the_way() {
        let limits = limits(|at_s| if (1.0..3.0).contains(&at_s) { 2.0 } else { 8.0 }, true);
        assert!((1.0..1.1).contains(&limits[0].0) && (limits[0].1 - 1.6).abs() < 0.1, "{limits:?}");
        assert!(limits.iter().all(|it| it.1 > 1.5) && limits.last().unwrap().1 > 8.0, "{limits:?}");
    }

    #[test]
    fn neither_a_good_link_nor_a_stall_lowers_the_sender() {
        assert_eq!(limits(|_| 8.0, false), []);
        let limits = limits(|at_s| if (1.0..1.3).contains(&at_s) { 0.0 } else { 20.0 }, false);
        assert!(limits.iter().all(|it| it.1 > 6.0), "{limits:?}");
    }

    #[test]
    fn a_path_that_becomes_longer_lowers_it_only_once() {
        let (start, mut ceiling) = (Instant::now(), Ceiling::default());
        let limits = Vec::from_iter((0..5000).filter_map(|nth| {
            let now = start + Duration::from_millis(2 * nth + if nth < 500 { 0 } else { 200 });
            ceiling.see(now, nth as f64 / 500.0, 1250)
        }));
        assert!(limits.len() > 1 && limits.is_sorted() && limits[0] > 3.9e6, "{limits:?}");
    }
}
