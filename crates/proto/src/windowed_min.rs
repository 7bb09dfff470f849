//! A windowed minimum filter, as BBR uses for the RTT.

use std::collections::VecDeque;

use crate::prefetch::prefetch;
use crate::units::{Time, TimeDelta};

/// The least value seen within a sliding window.
#[derive(Clone, Debug)]
pub struct WindowedMin<T> {
    window: TimeDelta,
    /// The values that may yet become the minimum, ascending in both time and value.
    candidates: VecDeque<(Time, T)>,
}

impl<T: Copy + Ord> WindowedMin<T> {
    /// Values within this fraction of the window of each other are merged, which bounds the number
    /// of candidates.
    const SLOTS: i64 = 16;

    /// A filter that has seen no value.
    #[inline]
    pub fn new(window: TimeDelta) -> Self {
        Self { window, candidates: VecDeque::new() }
    }

    /// Adds a value, and forgets those older than the window.
    #[inline]
    pub fn push(&mut self, now: Time, value: T) {
        while self.candidates.back().is_some_and(|&(_, last)| last >= value) {
            self.candidates.pop_back();
        }
        let slot = TimeDelta(self.window.0 / Self::SLOTS);
        if self.candidates.back().is_none_or(|&(at, _)| now - at >= slot) {
            self.candidates.push_back((now, value));
        }
        while self.candidates.front().is_some_and(|&(at, _)| now - at > self.window) {
            self.candidates.pop_front();
        }
    }

    /// Prefetches the first and the last candidate, which are all that most calls look at.
    #[inline]
    pub fn prefetch(&self) {
        self.candidates.front().into_iter().chain(self.candidates.back()).for_each(prefetch);
    }

    /// The minimum as of the last push.
    #[inline]
    pub fn get(&self) -> Option<T> {
        self.candidates.front().map(|&(_, value)| value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_low_value_is_remembered_for_one_window() {
        let mut least = WindowedMin::new(TimeDelta::ms(100));
        let seen = [(0, 5), (10, 2), (50, 7), (100, 9), (120, 8), (200, 9)].map(|(ms, value)| {
            least.push(Time(ms * 1000), value);
            least.get().unwrap()
        });
        assert_eq!(seen, [5, 2, 2, 2, 7, 8]);
    }
}
