//! Gives pictures that keep sharing their timestamps a time each, so that their rate can be seen.

use std::collections::VecDeque;

use super::clock::SECOND;

/// No camera's pictures are closer than this.
const MIN_STEP: i64 = SECOND / 240;
/// A camera whose pictures suddenly share timestamps, and seem closer than this, has a slow clock.
const MIN_SUDDEN_STEP: i64 = SECOND / 65;
/// No clock is coarser: a longer step is a gap or a jump.
const MAX_TICK: i64 = 2 * SECOND;
/// How many timestamps the rate is taken from.
const MEMORY: usize = 4;
/// About how many pictures the usual rate is taken from.
const USUAL_MEMORY: i64 = 1024;
/// So many pictures with the timestamp of another are no accident.
const PROOF: u32 = 8;

/// The timestamps of a track of pictures.
#[derive(Default)]
pub struct Spread {
    stamp: Option<i64>,
    /// How many pictures have had it.
    pictures: i64,
    /// The latest earlier ones, newest first: the step to the next, and how many pictures had it.
    ticks: VecDeque<(i64, i64)>,
    /// The time that pictures with timestamps of their own have spanned, and how many they were.
    usual: (i64, i64),
    /// How far apart the pictures of this timestamp are put, and the most that is added to it.
    plan: (i64, i64),
    /// The time that a clock which is too slow for any camera has lost.
    offset: i64,
    /// How many pictures have shared a timestamp, and whether any rate has been possible.
    shared: u32,
    has_rate: bool,
}

impl Spread {
    /// The time of the next packet. One that `is_new` begins a picture; others are more of the same.
    pub fn place(&mut self, stamp: i64, is_new: bool) -> i64 {
        if let Some(last) = self.stamp.replace(stamp).filter(|&last| last != stamp) {
            self.tick(stamp - last);
        }
        self.pictures += i64::from(is_new);
        self.shared = self.shared.saturating_add(u32::from(is_new && self.pictures > 1));
        stamp + self.offset + self.added()
    }

    /// Whether the timestamps have all along been too few to be any camera's.
    pub fn lacks_rate(&self) -> bool {
        self.shared >= PROOF && !self.has_rate
    }

    /// Whether pictures keep sharing timestamps, and seem faster than before they did. The clock may be slow.
    pub fn seems_faster(&self) -> bool {
        let is_believed = self.plan.0 > 0 && self.plan.1 < i64::MAX;
        let is_faster = 5 * self.plan.0 * self.usual.1 < 4 * self.usual.0;
        is_believed && is_faster && self.ticks.iter().all(|it| it.1 > 1)
    }

    fn added(&self) -> i64 {
        ((self.pictures - 1).max(0) * self.plan.0).min(self.plan.1)
    }

    fn tick(&mut self, step: i64) {
        let was_slow = self.plan.1 == i64::MAX;
        if was_slow && (1..=self.added()).contains(&step) {
            self.offset += self.added() + self.plan.0 - step;
        }
        let pictures = std::mem::take(&mut self.pictures);
        self.has_rate |= pictures > 0 && step >= MIN_STEP * pictures;
        self.plan = (0, 0);
        if pictures == 0 || !(1..=MAX_TICK).contains(&step) {
            return;
        }
        self.ticks.push_front((step, pictures));
        self.ticks.truncate(MEMORY);
        let shared = self.ticks.iter().filter(|it| it.1 > 1).count();
        if shared == 0 && self.ticks.len() == MEMORY {
            // The oldest, since the steps just before a clock's fault may be odd too.
            let (span, all) = (self.usual.0 + self.ticks[MEMORY - 1].0, self.usual.1 + 1);
            self.usual = if all == USUAL_MEMORY { (span / 2, all / 2) } else { (span, all) };
        }
        // One burst is of pictures that were held up.
        if shared < self.ticks.len().min(2) {
            return;
        }
        let (span, all) = self.ticks.iter().fold((0, 0), |(a, b), it| (a + it.0, b + it.1));
        let mean = span / all;
        // Otherwise the gap that a burst has filled may just have been forgotten.
        let goes_on = was_slow || self.ticks.iter().take(2).all(|it| it.1 > 1);
        self.plan = match self.usual.0.checked_div(self.usual.1) {
            Some(usual) if goes_on && mean < MIN_SUDDEN_STEP.min(usual / 2) => {
                // The time that it lost before this was known.
                self.offset += if was_slow { 0 } else { all * usual - span };
                (usual, i64::MAX)
            }
            // At the known rate they fill the gaps before them.
            Some(usual) if 10 * mean >= 9 * usual => (0, 0),
            _ if mean < MIN_STEP => (0, 0),
            _ => (mean, (step - MIN_STEP).max(0)),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pictures_that_were_held_up_twice_keep_their_timestamps() {
        let mut spread = Spread::default();
        for nth in 0..120 {
            let sent = [(30..60, 59), (61..64, 63)].into_iter().find(|it| it.0.contains(&nth));
            let stamp = sent.map_or(nth, |it| it.1) * SECOND / 30;
            assert_eq!(spread.place(stamp, true), stamp);
        }
    }
}
