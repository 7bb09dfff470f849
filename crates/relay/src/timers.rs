//! A shard's deadlines, so that a wake-up costs only as much as is due.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use panorelay_proto::units::Time;
use smallvec::SmallVec;

/// All that one wake-up sends is stamped with one time, so it must be short. `hop` would take the
/// rest of a long one for a queue on the link.
const MAX_AT_ONCE: usize = 48;

/// As many things as one wake-up deals with, off the heap.
pub(super) type Batch<T> = SmallVec<[T; MAX_AT_ONCE]>;

/// One thing's place in [`Timers`].
#[derive(Clone, Copy, Debug)]
pub(super) struct Alarm(Time);

impl Alarm {
    pub const OFF: Self = Self(Time::NEVER);

    /// Whether an entry for `at` is the one that counts.
    pub fn is_for(self, at: Time) -> bool {
        self.0 == at
    }

    /// The same, and if so, the alarm is now off.
    pub fn rings(&mut self, at: Time) -> bool {
        let rings = self.is_for(at);
        if rings {
            *self = Self::OFF;
        }
        rings
    }
}

/// Entries are never moved or removed: an alarm may ring early, and a stale entry rings nothing.
#[derive(Debug)]
pub(super) struct Timers<K>(BinaryHeap<Reverse<(Time, K)>>);

impl<K: Ord + Clone> Timers<K> {
    pub fn new() -> Self {
        Self(BinaryHeap::new())
    }

    /// Makes an alarm ring by `at`.
    pub fn set(&mut self, key: &K, alarm: &mut Alarm, at: Time) {
        if at < alarm.0 {
            *alarm = Alarm(at);
            self.0.push(Reverse((at, key.clone())));
        }
    }

    pub fn next(&self) -> Time {
        self.0.peek().map_or(Time::NEVER, |entry| entry.0.0)
    }

    /// Removes what is due, up to a limit. What is then set for `now` waits for the next call.
    pub fn take_due(&mut self, now: Time) -> Batch<(Time, K)> {
        let due = || (self.next() <= now).then(|| self.0.pop()).flatten().map(|entry| entry.0);
        std::iter::from_fn(due).take(MAX_AT_ONCE).collect()
    }
}
