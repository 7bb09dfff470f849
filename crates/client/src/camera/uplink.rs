//! What the camera takes its uplink to carry, and where its viewers look.

use std::collections::VecDeque;

use panorelay_proto::sphere::Layout;
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::windowed_min::WindowedMin;

use super::params::params;

/// The bandwidth to plan with. It rises only to what has lasted, and falls quickly only if the
/// trunk's queue confirms the fall. The estimate alone strays both ways for tens of milliseconds,
/// as when a busy relay reads its packets in batches.
pub(super) struct Bandwidth {
    /// The estimates of the last `median_window`.
    samples: VecDeque<(Time, Rate)>,
    /// The trunk's shortest queue of the last `drop_after`.
    queue: WindowedMin<TimeDelta>,
    /// The newest filtered estimate, and the least of the last `rise_after`.
    latest: Rate,
    recent: WindowedMin<Rate>,
    /// The share of the estimate that has proved usable. Retransmissions and other traffic lower it.
    efficiency: f64,
    /// When the present interval began, the trunk's shortest queue in it, and that of the one before.
    interval_start: Time,
    shortest_queue: TimeDelta,
    shortest_queue_before: TimeDelta,
}

impl Bandwidth {
    pub fn new(now: Time) -> Self {
        Self {
            samples: VecDeque::new(),
            queue: WindowedMin::new(params().drop_after),
            latest: Rate::ZERO,
            recent: WindowedMin::new(params().rise_after),
            efficiency: 1.0,
            interval_start: now,
            shortest_queue: TimeDelta::ZERO,
            shortest_queue_before: TimeDelta::ZERO,
        }
    }

    /// What the uplink carries of units' own bytes, once that has been measured.
    pub fn get(&self) -> Option<Rate> {
        self.recent.get().map(|rate| rate * self.efficiency)
    }

    /// What the uplink carries of units' own bytes, without waiting for a rise to last.
    pub fn latest(&self) -> Rate {
        self.latest * self.efficiency
    }

    /// The part of the trunk's queue that is more than one burst, or one stray estimate.
    pub fn lasting_queue(&self) -> TimeDelta {
        self.queue.get().unwrap_or_default()
    }

    /// Takes the trunk's estimate of the payload's rate, and the length of its queue.
    pub fn update(&mut self, now: Time, estimate: Rate, queue: TimeDelta) {
        self.samples.retain(|&(at, _)| now - at < params().median_window);
        self.samples.push_back((now, estimate));
        self.queue.push(now, queue);
        self.latest = self.median(now, params().median_window);
        if self.lasting_queue() >= params().drop_queue {
            self.latest = self.latest.min(self.median(now, params().drop_after));
        }
        self.recent.push(now, self.latest);
        self.watch_queue(now, queue);
    }

    fn median(&self, now: Time, window: TimeDelta) -> Rate {
        let recent = self.samples.iter().filter(|&&(at, _)| now - at <= window);
        let mut rates: Vec<_> = recent.map(|&(_, rate)| rate).collect();
        rates.sort();
        rates[rates.len() / 2]
    }

    /// A queue that never empties and does not shrink shows that the estimate promises too much
    /// (a standing queue, as in CoDel, RFC 8289). The efficiency follows by AIMD.
    fn watch_queue(&mut self, now: Time, queue: TimeDelta) {
        self.shortest_queue = self.shortest_queue.min(queue);
        if now - self.interval_start < params().queue_interval {
            return;
        }
        let is_standing = self.shortest_queue_before > params().queue_target
            && self.shortest_queue >= self.shortest_queue_before;
        if is_standing {
            self.efficiency *= params().efficiency_cut;
        } else if self.shortest_queue <= params().queue_target {
            self.efficiency = (self.efficiency + params().efficiency_gain).min(1.0);
        }
        self.shortest_queue_before = std::mem::replace(&mut self.shortest_queue, queue);
        self.interval_start = now;
    }
}

/// By tile, about how many viewers look there. It rises at once and fades slowly, since heads
/// come back to where they have been.
pub(super) struct Popularity {
    pub by_tile: Vec<f32>,
    /// What the ingest last reported.
    pub viewers: Vec<u32>,
    /// Each tile's popularity without viewers: less than one viewer's, and highest on the horizon.
    prior: Vec<f32>,
    updated: Time,
}

impl Popularity {
    pub fn new(now: Time, layout: Layout) -> Self {
        let prior = layout.tiles().map(|tile| {
            let [left, top, right, bottom] = layout.rect(tile).map(|edge| edge as f32);
            let centre = layout.projection.direction([(left + right) / 2.0, (top + bottom) / 2.0]);
            params().unwatched_popularity * (1.0 - centre.y.abs())
        });
        let prior: Vec<_> = prior.collect();
        Self { by_tile: prior.clone(), viewers: Vec::new(), prior, updated: now }
    }

    pub fn update(&mut self, now: Time) {
        let elapsed = now - std::mem::replace(&mut self.updated, now);
        let kept = (-(elapsed / params().popularity_memory)).exp() as f32;
        for (index, popularity) in self.by_tile.iter_mut().enumerate() {
            let present = self.prior[index] + self.viewers.get(index).copied().unwrap_or(0) as f32;
            *popularity = present + (*popularity - present).max(0.0) * kept;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn efficiency_after(queue_ms: impl Fn(i64) -> i64) -> f64 {
        let mut bandwidth = Bandwidth::new(Time(0));
        for ms in (0..2000).step_by(20) {
            bandwidth.watch_queue(Time(ms * 1000), TimeDelta::ms(queue_ms(ms)));
        }
        bandwidth.efficiency
    }

    /// The bandwidth in Mbit/s after each step of so many ms, with that estimate and queue.
    fn follow<const N: usize>(steps: [(i64, f64, i64); N]) -> [f64; N] {
        let (mut bandwidth, mut now) = (Bandwidth::new(Time(0)), Time(0));
        steps.map(|(ms, mbps, queue_ms)| {
            for _ in 0..ms / 20 {
                now += TimeDelta::ms(20);
                bandwidth.update(now, Rate::mbps(mbps), TimeDelta::ms(queue_ms));
            }
            bandwidth.get().unwrap().as_mbps().round()
        })
    }

    #[test]
    fn a_stray_estimate_changes_nothing_but_a_fall_with_a_lasting_queue_counts_quickly() {
        let (steady, dip, spike) = ((1000, 20.0, 0), (200, 9.0, 0), (300, 50.0, 0));
        // A low estimate makes the same bytes look like a long queue.
        let (stall, fall) = ((60, 1.0, 400), (160, 8.0, 200));
        let steps = [steady, dip, steady, stall, steady, spike, fall];
        assert_eq!(follow(steps), [20.0, 20.0, 20.0, 20.0, 20.0, 20.0, 8.0]);
        assert_eq!(follow([(1000, 8.0, 0), (800, 50.0, 0)]), [8.0, 50.0]);
    }

    #[test]
    fn only_a_queue_that_stands_lowers_the_bandwidth() {
        let (bursts, draining) = (|ms| if ms % 200 < 100 { 300 } else { 0 }, |ms| 900 - ms / 4);
        assert_eq!([efficiency_after(bursts), efficiency_after(draining)], [1.0, 1.0]);
        assert!(efficiency_after(|ms| 100 + ms / 10) < 0.8);
    }
}
