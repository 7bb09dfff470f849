//! A shard's timer heap, so that a wake-up costs only as much as is due.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use panorelay_proto::units::Time;
use smallvec::SmallVec;

/// The most timers handled in one wake-up. All that it sends gets one timestamp, so congestion
/// control would mistake a long wake-up for queueing delay.
const MAX_AT_ONCE: usize = 48;

/// A list with inline room for what one wake-up handles.
pub(super) type Batch<T> = SmallVec<[T; MAX_AT_ONCE]>;

/// The deadline for which one owner has an entry in [`Timers`].
#[derive(Clone, Copy, Debug)]
pub(super) struct Alarm(Time);

impl Alarm {
    pub const OFF: Self = Self(Time::NEVER);

    /// Whether a heap entry for `at` is this alarm's current one, and not stale.
    pub fn is_for(self, at: Time) -> bool {
        self.0 == at
    }

    /// Whether a heap entry for `at` is this alarm's current one. If so, the alarm is cleared.
    pub fn rings(&mut self, at: Time) -> bool {
        let rings = self.is_for(at);
        if rings {
            *self = Self::OFF;
        }
        rings
    }
}

/// A heap of deadlines with lazy deletion: entries are never moved or removed, so an alarm may fire
/// early, and a stale entry is ignored.
#[derive(Debug)]
pub(super) struct Timers<K>(BinaryHeap<Reverse<(Time, K)>>);

impl<K: Ord + Clone> Timers<K> {
    pub fn new() -> Self {
        Self(BinaryHeap::new())
    }

    /// Makes an alarm fire no later than `at`.
    pub fn set(&mut self, key: &K, alarm: &mut Alarm, at: Time) {
        if at < alarm.0 {
            *alarm = Alarm(at);
            self.0.push(Reverse((at, key.clone())));
        }
    }

    pub fn next(&self) -> Time {
        self.0.peek().map_or(Time::NEVER, |entry| entry.0.0)
    }

    /// Removes the entries that are due, up to a limit. Timers that are then set for `now` wait for
    /// the next call.
    pub fn take_due(&mut self, now: Time) -> Batch<(Time, K)> {
        let due = || (self.next() <= now).then(|| self.0.pop()).flatten().map(|entry| entry.0);
        std::iter::from_fn(due).take(MAX_AT_ONCE).collect()
    }
}
