//! Holds all that a viewer is sent to its budget, which is a mean over any [`WINDOW`].
//!
//! It is a token bucket. What a window can hold is the bucket, the base's overdraft, and the refill.
//! So the refill is the budget less those two, and a turn may spend the bucket at the link's speed.
//! See journal/a-budget-for-each-viewer.md.

use panorelay_proto::units::{Rate, Time, TimeDelta};

const WINDOW: TimeDelta = TimeDelta::ms(10_000);
/// The bucket's size, as a time at the budget. It is about what a turn costs.
const DEPTH: TimeDelta = TimeDelta::ms(500);
/// A link's queue can move this much from one window into the next.
const SLACK: TimeDelta = TimeDelta::ms(100);
/// Acknowledgements, tickets and a standby's heartbeats, which no feed counts.
const CONTROL: Rate = Rate(40_000);
/// Voices come in small packets, whose headers about double them.
const SIGNAL_COST: f64 = 2.0;
/// The share of a full packet that is units.
const PAYLOAD_SHARE: f64 = 0.93;

#[derive(Debug)]
pub(super) struct Budget {
    limit: Rate,
    refill: Rate,
    at: Time,
    /// Counted with packets' headers. Only the base and the sound take it below zero.
    bytes: i64,
}

impl Budget {
    /// One without a limit, whose bucket will be full once it is given one.
    pub fn new(now: Time) -> Self {
        Self { limit: Rate::UNLIMITED, refill: Rate::UNLIMITED, at: now - WINDOW, bytes: 0 }
    }

    pub fn is_limited(&self) -> bool {
        self.limit < Rate::UNLIMITED
    }

    /// Sets the limit, beside `signals` that go by another way and a base whose keyframes have so many bytes.
    pub fn renew(&mut self, now: Time, limit: Rate, signals: Rate, base_keyframe: usize) {
        self.limit = limit;
        if !self.is_limited() {
            self.refill = limit;
            return;
        }
        let bursts = Rate::of(limit.bytes_in(DEPTH + SLACK) + base_keyframe, WINDOW);
        self.refill = (limit - bursts - CONTROL - signals * SIGNAL_COST).max(Rate::ZERO);
        let earned = self.refill.bytes_in((now - self.at).min(WINDOW)) as i64;
        (self.at, self.bytes) = (now, (self.bytes + earned).min(self.depth()));
    }

    /// Empties the bucket, for a viewer on whom another relay may have spent its own.
    pub fn take_over(&mut self, now: Time) {
        (self.at, self.bytes) = (now, self.bytes.min(0));
    }

    /// Takes out what was sent. A debt is forgotten once it is a window old.
    pub fn spend(&mut self, bytes: usize) {
        if self.is_limited() {
            self.bytes = (self.bytes - bytes as i64).max(-(self.limit.bytes_in(WINDOW) as i64));
        }
    }

    /// Takes out bytes that were sent in full packets, without their headers.
    pub fn spend_payload(&mut self, bytes: usize) {
        self.spend((bytes as f64 / PAYLOAD_SHARE) as usize);
    }

    /// How many bytes of units may be sent now.
    pub fn room(&self) -> usize {
        match self.is_limited() {
            true => (self.bytes.max(0) as f64 * PAYLOAD_SHARE) as usize,
            false => usize::MAX,
        }
    }

    /// Whether enough for a turn would be left after something that may never be used.
    pub fn has_spare(&self) -> bool {
        !self.is_limited() || self.bytes * 4 > self.depth() * 3
    }

    /// The rate of units that can be kept up.
    pub fn rate(&self) -> Rate {
        if self.is_limited() { self.refill * PAYLOAD_SHARE } else { Rate::UNLIMITED }
    }

    /// How full the bucket is, from 0 to 1.
    pub fn level(&self) -> f32 {
        if self.is_limited() { self.bytes.max(0) as f32 / self.depth().max(1) as f32 } else { 1.0 }
    }

    fn depth(&self) -> i64 {
        self.limit.bytes_in(DEPTH) as i64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: TimeDelta = TimeDelta::ms(20);
    const KEYFRAME: usize = 30_000;

    #[test]
    fn no_window_holds_more_than_the_limit_however_it_is_spent() {
        for seed in 0..50 {
            let random = &mut fastrand::Rng::with_seed(seed);
            let (limit, mut now) = (Rate::mbps(1.0 + 20.0 * random.f64()), Time(0));
            let (mut budget, mut sent, mut is_greedy) = (Budget::new(now), Vec::new(), true);
            for step in 0..3000 {
                now += STEP;
                is_greedy ^= random.u32(..200) == 0;
                budget.renew(now, limit, Rate::ZERO, KEYFRAME);
                let base = if step % 100 == 0 { KEYFRAME } else { 0 };
                let bytes = base.max(if is_greedy { budget.room() } else { 0 });
                budget.spend(bytes);
                sent.push(bytes);
            }
            let windows = sent.windows((WINDOW / STEP) as usize);
            let most = windows.map(|window| window.iter().sum()).max().unwrap();
            assert!(Rate::of(most, WINDOW) <= limit, "seed {seed}");
        }
    }

    #[test]
    fn a_newcomer_may_burst_and_a_viewer_from_another_relay_may_not() {
        let room = |has_moved: bool| {
            let mut budget = Budget::new(Time(0));
            if has_moved {
                budget.take_over(Time(0));
            }
            budget.renew(Time(0), Rate::mbps(8.0), Rate::ZERO, KEYFRAME);
            budget.room()
        };
        assert_eq!([room(false), room(true)], [465_000, 0]);
    }
}
