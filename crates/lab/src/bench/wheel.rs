//! A timer wheel: constant time to file something under a moment, and no allocation once warm.

use std::collections::VecDeque;

use panorelay_proto::units::{Time, TimeDelta};

/// The wheel's resolution: well under the millisecond that any link's jitter is given in, and long
/// enough that one wake-up and one system call serve many packets.
pub(super) const TICK: TimeDelta = TimeDelta(250);

/// One bucket for each tick to come. It is as long as the furthest thing filed.
#[derive(Default)]
pub(super) struct Wheel<B> {
    buckets: VecDeque<B>,
    /// The tick of the first bucket.
    first: i64,
}

impl<B: Default> Wheel<B> {
    /// The bucket of the tick nearest to `at`, or the first if that has passed.
    pub fn at(&mut self, at: Time) -> &mut B {
        let index = ((at.0 + TICK.0 / 2) / TICK.0 - self.first).max(0) as usize;
        if index >= self.buckets.len() {
            self.buckets.resize_with(index + 1, B::default);
        }
        &mut self.buckets[index]
    }

    /// When the first bucket is due.
    pub fn next(&self) -> Time {
        Time(self.first * TICK.0)
    }

    /// Hands over every bucket that is due, in order. Each must be left empty, and is used again.
    pub fn advance(&mut self, now: Time, mut empty: impl FnMut(&mut B)) {
        while self.next() <= now {
            if let Some(mut bucket) = self.buckets.pop_front() {
                empty(&mut bucket);
                self.buckets.push_back(bucket);
            }
            self.first += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn things_come_out_at_the_nearest_tick_and_late_ones_at_the_next() {
        let mut wheel = Wheel::<Vec<i64>>::default();
        let due = |wheel: &mut Wheel<_>, now| {
            let mut out = Vec::new();
            wheel.advance(Time(now), |bucket| out.append(bucket));
            out
        };
        [9000, 1100, 1200, 1000].into_iter().for_each(|at| wheel.at(Time(at)).push(at));
        assert_eq!(due(&mut wheel, 999), [0; 0]);
        assert_eq!(due(&mut wheel, 1000), [1100, 1000]);
        wheel.at(Time(5)).push(5);
        assert_eq!(due(&mut wheel, 8999), [1200, 5]);
        assert_eq!(due(&mut wheel, 50_000), [9000]);
    }
}
