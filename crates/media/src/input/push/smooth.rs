//! Puts pictures whose timestamps jitter by more than the timeline allows for on a line through them.

use super::clock::SECOND;

/// Timestamps are wild if so many of the last 128 have stepped back by more than this.
const WILD_STEPS: u32 = 3;
const WILD_STEP: i64 = SECOND / 20;
/// A timestamp that is further from the line is after a loss or a jump.
const MAX_JITTER: f64 = SECOND as f64 / 4.0;
/// About how many pictures the line is fitted to.
const MEMORY: f64 = 64.0;

/// The line, as an alpha-beta filter follows it.
#[derive(Default)]
pub struct Smoother {
    last: i64,
    /// A bit for each recent step, set if it was wild.
    wild: u128,
    time: f64,
    step: f64,
    count: f64,
}

impl Smoother {
    /// The next picture's timestamp, which is unchanged unless they are wild.
    pub fn smooth(&mut self, stamp: i64) -> i64 {
        let back = std::mem::replace(&mut self.last, stamp) - stamp;
        let error = stamp as f64 - self.time - self.step;
        if self.count == 0.0 || error.abs() > MAX_JITTER {
            (self.time, self.count) = (stamp as f64, self.count.max(1.0));
            return stamp;
        }
        self.wild = self.wild << 1 | u128::from(back > WILD_STEP);
        self.count = (self.count + 1.0).min(MEMORY);
        // The gains of a least-squares fit to so many.
        let share = error / (self.count * (self.count + 1.0));
        self.time += self.step + (4.0 * self.count - 2.0) * share;
        self.step += 6.0 * share;
        if self.wild.count_ones() >= WILD_STEPS { self.time as i64 } else { stamp }
    }
}
