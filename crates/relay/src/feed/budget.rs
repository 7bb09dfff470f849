//! Holds all that a viewer is sent to its budget, which is a mean over any [`WINDOW`].
//!
//! What may be sent now is the most that still leaves a least rate for every moment to come. That is a token
//! bucket which forgets whatever has left the window, so the mean can come closer to the budget than the refill.
//! See journal/a-budget-for-each-viewer.md.

use panorelay_proto::units::{Rate, Time, TimeDelta};

const WINDOW: TimeDelta = TimeDelta::ms(10_000);
/// What was sent is remembered in slots of this length, each until all of it has left the window.
const SLOT: TimeDelta = TimeDelta::ms(100);
/// The present slot, and those of a whole window before it.
const SLOTS: usize = (WINDOW.0 / SLOT.0) as usize + 1;
/// The longest burst, as a time at the budget. Each second of it takes a tenth from the least rate that follows.
const DEPTH: TimeDelta = TimeDelta::ms(1000);
/// About what a turn costs, as a time at the budget.
const TURN: TimeDelta = TimeDelta::ms(750);
/// A link's queue can move this much from one window into the next.
const SLACK: TimeDelta = TimeDelta::ms(100);
/// Acknowledgements, tickets and a standby's heartbeats, which no feed counts.
const CONTROL: Rate = Rate(40_000);
/// Voices come in small packets, whose headers about double them.
const SIGNAL_COST: f64 = 2.0;
/// The share of a full packet that is units.
const PAYLOAD_SHARE: f64 = 0.95;

/// The bytes that were sent lately, with their packets' headers.
#[derive(Debug)]
struct Spending {
    /// By slot, the present one first.
    slots: [u32; SLOTS],
    /// When the present slot began.
    began: Time,
}

impl Spending {
    fn advance(&mut self, now: Time) {
        let passed = (now - self.began).0.max(0) / SLOT.0;
        let fresh = (passed as usize).min(SLOTS);
        self.slots.rotate_right(fresh % SLOTS);
        self.slots[..fresh].fill(0);
        self.began += TimeDelta(SLOT.0 * passed);
    }

    /// The most that may be sent now, if no window is to exceed `most` bytes though `least` follows at once.
    fn room(&self, now: Time, most: i64, least: Rate) -> i64 {
        let per_slot = least.bytes_in(SLOT) as i64;
        let mut owed = least.bytes_in(self.began + SLOT + WINDOW - now) as i64;
        let (mut sent, mut room) = (0, most);
        for &bytes in &self.slots {
            sent += i64::from(bytes);
            room = room.min(most - sent - owed);
            owed -= per_slot;
        }
        room
    }
}

#[derive(Debug)]
pub(super) struct Budget {
    limit: Rate,
    /// What it leaves to the feed.
    usable: Rate,
    /// None without a limit.
    spending: Option<Box<Spending>>,
    /// When the viewer last came from another relay, until that has been entered as spending.
    taken_over: Option<Time>,
    /// The bytes that may be sent now. Only the base and the sound take it below zero.
    bytes: i64,
}

impl Budget {
    /// One without a limit, which will allow a whole burst once it is given one.
    pub fn new() -> Self {
        let (limit, usable) = (Rate::UNLIMITED, Rate::UNLIMITED);
        Self { limit, usable, spending: None, taken_over: None, bytes: 0 }
    }

    pub fn is_limited(&self) -> bool {
        self.limit < Rate::UNLIMITED
    }

    /// Sets the limit, beside `signals` that go by another way and a base whose keyframes have so many bytes.
    pub fn renew(&mut self, now: Time, limit: Rate, signals: Rate, base_keyframe: usize) {
        self.limit = limit;
        if !self.is_limited() {
            (self.usable, self.spending) = (limit, None);
            return;
        }
        let overdraft = Rate::of(limit.bytes_in(SLACK) + base_keyframe, WINDOW);
        self.usable = (limit - overdraft - CONTROL - signals * SIGNAL_COST).max(Rate::ZERO);
        let least = self.usable * (1.0 - DEPTH / WINDOW);
        let fresh = || Box::new(Spending { slots: [0; SLOTS], began: now });
        let spending = self.spending.get_or_insert_with(fresh);
        spending.advance(now);
        if self.taken_over.take().is_some_and(|at| now - at < WINDOW) {
            let per_slot = least.bytes_in(SLOT) as u32;
            spending.slots[1..].iter_mut().for_each(|bytes| *bytes = per_slot.max(*bytes));
            spending.slots[0] += self.usable.bytes_in(DEPTH) as u32;
        }
        self.bytes = spending.room(now, self.usable.bytes_in(WINDOW) as i64, least);
    }

    /// Assumes the worst of another relay, which cannot be asked: that it has left only the least rate.
    pub fn take_over(&mut self, now: Time) {
        self.taken_over = Some(now);
    }

    /// Takes out what was sent since the limit was last set.
    pub fn spend(&mut self, bytes: usize) {
        if let Some(spending) = &mut self.spending {
            spending.slots[0] = spending.slots[0].saturating_add(bytes as u32);
            self.bytes -= bytes as i64;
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
        self.level() > 0.75
    }

    /// The rate of units that can be kept up.
    pub fn rate(&self) -> Rate {
        if self.is_limited() { self.usable * PAYLOAD_SHARE } else { Rate::UNLIMITED }
    }

    /// How much of the room for a turn is left, from 0 to 1.
    pub fn level(&self) -> f32 {
        match self.is_limited() {
            true => (self.bytes as f32 / self.usable.bytes_in(TURN).max(1) as f32).clamp(0.0, 1.0),
            false => 1.0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: TimeDelta = TimeDelta::ms(20);
    const KEYFRAME: usize = 30_000;

    /// The bitrate of each window of a minute, in which each step sends what `choose` makes of its number and budget.
    fn windows(limit: Rate, mut choose: impl FnMut(i64, &mut Budget) -> usize) -> Vec<Rate> {
        let mut budget = Budget::new();
        let step = |step: i64| {
            budget.renew(Time(step * STEP.0), limit, Rate::ZERO, KEYFRAME);
            let bytes = choose(step, &mut budget);
            budget.spend(bytes);
            bytes
        };
        let sent = Vec::from_iter((0..3000).map(step));
        let windows = sent.windows((WINDOW / STEP) as usize);
        windows.map(|window| Rate::of(window.iter().sum(), WINDOW)).collect()
    }

    #[test]
    fn no_window_holds_more_than_the_limit_however_it_is_spent_and_whenever_the_relay_changes() {
        for seed in 0..50 {
            let random = &mut fastrand::Rng::with_seed(seed);
            let (limit, mut is_greedy) = (Rate::mbps(1.0 + 20.0 * random.f64()), true);
            let found = windows(limit, |step, budget| {
                if random.u32(..500) == 0 {
                    *budget = Budget::new();
                    budget.take_over(Time(step * STEP.0));
                    budget.renew(Time(step * STEP.0), limit, Rate::ZERO, KEYFRAME);
                }
                is_greedy ^= random.u32(..200) == 0;
                let base = if step % 100 == 0 { KEYFRAME } else { 0 };
                base.max(if is_greedy { budget.room() } else { 0 })
            });
            assert!(found.iter().all(|&rate| rate <= limit), "seed {seed}");
        }
    }

    #[test]
    fn a_viewer_that_keeps_room_for_a_turn_still_gets_nearly_all_of_its_budget() {
        let limit = Rate::mbps(8.0);
        let reserve = limit.bytes_in(TimeDelta::ms(200));
        let found = windows(limit, |_, budget| budget.room().saturating_sub(reserve));
        assert!(found.last() > Some(&(limit * 0.95)), "{:?}", found.last());
    }

    #[test]
    fn a_newcomer_may_burst_and_a_viewer_from_another_relay_may_not() {
        let room = |has_moved: bool| {
            let mut budget = Budget::new();
            if has_moved {
                budget.take_over(Time(0));
            }
            budget.renew(Time(0), Rate::mbps(8.0), Rate::ZERO, KEYFRAME);
            budget.room()
        };
        // A second of the usable 7.856 Mbit/s, less the present slot's least rate and the headers.
        assert_eq!([room(false), room(true)], [848_939, 0]);
    }
}
