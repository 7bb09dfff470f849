//! Estimates the bottleneck's capacity from samples of how long it took over our packets.
//!
//! Every burst is a probe, so a rise is seen without sending more and a fall without waiting for a
//! loss. The estimate is a moving average, which a change detector restarts.

use panorelay_proto::units::{Rate, TimeDelta};

use crate::params::params;

/// The lowest estimate, whatever a peer claims.
const MIN_RATE: Rate = Rate::mbps(0.02);
/// The highest estimate, whatever a peer claims.
const MAX_RATE: Rate = Rate::mbps(4000.0);
/// A rate that was given, not measured, counts as this much busy time.
const INITIAL_WEIGHT: TimeDelta = TimeDelta::ms(5);
/// The error that jitter typically puts into the busy time of a few samples.
const JITTER_US: f64 = 2000.0;
/// The weight of one sample in the mean noise.
const NOISE_WEIGHT: f64 = 0.01;
/// A change needs this many bytes of evidence. One late packet, above all an empty one, is none.
const MIN_EVIDENCE_BYTES: f64 = 2000.0;
/// After this much busy time the estimate owes nothing to the given rate, and little to jitter.
const MEASURED_AFTER: TimeDelta = TimeDelta::ms(100);

/// A step of the capacity, beyond what jitter explains.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Change {
    Slower,
    Faster,
}

/// Bytes, and how long the link was busy with them.
#[derive(Clone, Copy, Debug, Default)]
struct Work {
    bytes: f64,
    busy_us: f64,
}

/// Adds up evidence that the link is slower than believed, or faster (Page's CUSUM test).
#[derive(Debug, Default)]
struct Cusum {
    /// The time that the rate does not explain, beyond a tolerance.
    excess_us: f64,
    /// The samples since that was last within jitter.
    since: Work,
}

impl Cusum {
    /// Returns the samples that show a change, once jitter cannot account for them.
    fn weigh(&mut self, sample: Work, excess_us: f64, threshold_us: f64) -> Option<Work> {
        if self.excess_us < JITTER_US {
            // The samples so far may be from before the change.
            self.since = Work::default();
        }
        self.excess_us += excess_us;
        self.since.bytes += sample.bytes;
        self.since.busy_us += sample.busy_us;
        if self.excess_us <= 0.0 {
            *self = Self::default();
        }
        (self.excess_us > threshold_us && self.since.bytes >= MIN_EVIDENCE_BYTES)
            .then_some(self.since)
    }
}

#[derive(Debug)]
pub(crate) struct BandwidthEstimator {
    /// The estimate, in the form that each packet needs.
    micros_a_byte: f64,
    work: Work,
    /// The busy time sampled since the rate was given.
    sampled: TimeDelta,
    /// The mean error that jitter puts into one sample.
    noise_us: f64,
    slower: Cusum,
    faster: Cusum,
}

impl BandwidthEstimator {
    pub fn new(rate: Rate) -> Self {
        let rate = rate.clamp(MIN_RATE, MAX_RATE);
        let busy_us = INITIAL_WEIGHT.0 as f64;
        let work = Work { bytes: rate.as_mbps() * busy_us / 8.0, busy_us };
        Self {
            micros_a_byte: 8e6 / rate.0 as f64,
            work,
            sampled: TimeDelta::ZERO,
            noise_us: 0.0,
            slower: Cusum::default(),
            faster: Cusum::default(),
        }
    }

    pub fn rate(&self) -> Rate {
        Rate((8e6 / self.micros_a_byte + 0.5) as _)
    }

    /// Whether the rate is the link's own by now, and no longer the one that was given.
    pub fn is_measured(&self) -> bool {
        self.sampled >= MEASURED_AFTER
    }

    /// How long the bottleneck takes over so many bytes.
    pub fn time_for(&self, bytes: usize) -> TimeDelta {
        TimeDelta((bytes as f64 * self.micros_a_byte) as i64)
    }

    /// Counts bytes that arrived `gap` after those they queued behind, on a path with so much `jitter`
    /// beyond the usual, and this reach of `wander`. Returns the change of the link that they show.
    pub fn sample(
        &mut self,
        bytes: usize,
        gap: TimeDelta,
        jitter: TimeDelta,
        wander: TimeDelta,
    ) -> Option<Change> {
        let (params, jitter_us, wander_us) = (params(), jitter.0 as f64, wander.0 as f64);
        let sample = Work { bytes: bytes as f64, busy_us: gap.0 as f64 };
        self.sampled += gap;
        let expected_us = sample.bytes * self.micros_a_byte;
        let (surprise_us, tolerance_us) =
            (sample.busy_us - expected_us, expected_us * params.change_tolerance);
        let unusual_noise_us = (self.noise_us - expected_us.min(JITTER_US) * 0.6).max(0.0);
        let threshold_us = params.change_threshold.0 as f64
            + unusual_noise_us * params.change_noise_gain
            + jitter_us * params.change_jitter_gain
            + wander_us;
        // Only early packets measure the noise, and only so far, so that a real change hardly raises it.
        let early_us = (-surprise_us).max(0.0).min(expected_us.min(2.0 * JITTER_US));
        self.noise_us += (2.0 * early_us - self.noise_us) * NOISE_WEIGHT;
        let slower = self.slower.weigh(sample, surprise_us - tolerance_us, threshold_us);
        let faster = self.faster.weigh(sample, -surprise_us - tolerance_us, threshold_us);
        if let Some(since) = slower.or(faster) {
            self.restart_from(since, slower.is_none(), jitter_us + wander_us * 0.5);
        } else {
            // Jitter makes each sample worth less, so more of them are needed.
            let window_us = params.capacity_window.0 as f64
                + jitter_us * params.window_jitter_gain
                + wander_us * params.window_wander_gain;
            // Nor may a train that jitter has squeezed outweigh a young estimate.
            let keep = self.work.busy_us.max(2.0 * jitter_us).min(window_us) / self.work.busy_us;
            self.work.bytes = self.work.bytes * keep + sample.bytes;
            self.work.busy_us = self.work.busy_us * keep + sample.busy_us;
        }
        // `clamp` would link the printing of floats into the player, for its panic.
        let [least, most] = [MAX_RATE, MIN_RATE].map(|rate| 8e6 / rate.0 as f64);
        self.micros_a_byte = (self.work.busy_us / self.work.bytes).max(least).min(most);
        slower.map(|_| Change::Slower).or(faster.map(|_| Change::Faster))
    }

    /// Takes in that the bottleneck needed no longer than `busy` for so many bytes.
    pub fn bound(&mut self, bytes: usize, busy: TimeDelta) -> Option<Change> {
        let is_faster = busy < self.time_for(bytes);
        if is_faster {
            self.micros_a_byte = (busy.0 as f64 / bytes as f64).max(self.micros_a_byte / 3.0);
            let busy_us = self.work.busy_us.min(MEASURED_AFTER.0 as f64);
            self.work = Work { bytes: busy_us / self.micros_a_byte, busy_us };
            (self.slower, self.faster) = Default::default();
        }
        is_faster.then_some(Change::Faster)
    }

    /// Begins the mean anew with the samples `since` a change. Jitter has helped them to show it.
    fn restart_from(&mut self, since: Work, is_faster: bool, jitter_us: f64) {
        let doubt_us = jitter_us * 0.4;
        let busy_us = match is_faster {
            // Jitter can squeeze a first few packets to half their time, with none to outweigh them.
            true => since.busy_us + doubt_us.max(if self.is_measured() { 0.0 } else { JITTER_US }),
            false => since.busy_us - doubt_us.min(since.busy_us * 0.5),
        };
        // Packets that arrive in one batch would otherwise show an endless rate.
        let busy_us = busy_us.max(since.bytes * self.micros_a_byte / 3.0);
        (self.slower, self.faster) = Default::default();
        self.work = Work { busy_us, ..since };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_squeezed_packets_do_not_triple_a_rate_twice() {
        let mut estimate = BandwidthEstimator::new(Rate::mbps(0.9));
        let none = TimeDelta::ZERO;
        (0..2).for_each(|_| _ = estimate.sample(1230, TimeDelta::ms(1), none, none));
        assert!(!estimate.is_measured() && estimate.rate() < Rate::mbps(5.0), "{estimate:?}");
    }
}
