//! A histogram of durations, kept to three significant digits.

use panorelay_proto::units::TimeDelta;
use serde::{Deserialize, Serialize};

/// Counts durations, each rounded up to three decimal digits.
///
/// So a round limit such as 150 ms is compared exactly, and the order of merging changes nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histogram(Vec<u64>);

impl Histogram {
    /// Counts one span. A negative one counts as zero.
    pub fn record(&mut self, span: TimeDelta) {
        self.record_many(span, 1);
    }

    /// Counts a span several times.
    pub fn record_many(&mut self, span: TimeDelta, times: u64) {
        let (mut digits, mut decades) = (span.0.max(0) as usize, 0);
        while digits > 1000 {
            (digits, decades) = (digits.div_ceil(10), decades + 1);
        }
        let bucket = digits + 900 * decades;
        self.0.resize(self.0.len().max(bucket + 1), 0);
        self.0[bucket] += times;
    }

    /// Counts all that another has counted.
    pub fn merge(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(count, more)| *count += more);
    }

    /// How many it has counted.
    pub fn count(&self) -> u64 {
        self.0.iter().sum()
    }

    /// How many were no longer than `limit`.
    pub fn count_within(&self, limit: TimeDelta) -> u64 {
        self.spans().take_while(|&(span, _)| span <= limit).map(|(_, count)| count).sum()
    }

    /// The given percentile; zero if the histogram is empty.
    pub fn percentile(&self, percent: u64) -> TimeDelta {
        let (rank, mut seen) = ((self.count() * percent).div_ceil(100), 0);
        let reached = self.spans().find(|&(_, count)| {
            seen += count;
            seen >= rank
        });
        reached.map_or(TimeDelta::ZERO, |(span, _)| span)
    }

    /// Each span that was seen, shortest first, with how often.
    pub fn spans(&self) -> impl Iterator<Item = (TimeDelta, u64)> {
        self.0.iter().enumerate().filter(|&(_, &count)| count > 0).map(|(bucket, &count)| {
            let decades = bucket.saturating_sub(101) / 900;
            let scale = 10_i64.saturating_pow(decades as u32);
            (TimeDelta(scale.saturating_mul((bucket - 900 * decades) as i64)), count)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spans_round_up_to_three_digits() {
        let cases = [(-5, 0), (1000, 1000), (1001, 1010), (150_000, 150_000), (150_001, 151_000)];
        for (us, kept) in cases {
            let mut histogram = Histogram::default();
            histogram.record(TimeDelta(us));
            assert_eq!(histogram.percentile(50), TimeDelta(kept));
        }
    }

    #[test]
    fn a_percentile_is_the_nearest_rank() {
        let mut histogram = Histogram::default();
        (1..=200).for_each(|ms| histogram.record(TimeDelta::ms(ms)));
        assert_eq!(
            [50, 99].map(|p| histogram.percentile(p)),
            [TimeDelta::ms(100), TimeDelta::ms(198)]
        );
        assert_eq!(histogram.count_within(TimeDelta::ms(150)), 150);
    }
}
