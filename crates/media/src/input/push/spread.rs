//! Gives pictures that keep sharing their timestamps a time each, so that their rate can be seen.

use std::collections::VecDeque;

use super::clock::SECOND;
use super::rate::near_usual;
use super::tempo::{Now, Period, Tempo, Verdict};

/// No camera's pictures are closer than this.
const MIN_STEP: i64 = SECOND / 240;
/// A camera whose pictures suddenly share timestamps, and seem closer than this, has a slow clock.
const MIN_SUDDEN_STEP: i64 = SECOND / 65;
/// It probably has if they seem closer than this, at which they would be thinned out, and it has lost the second.
const MIN_KEPT_STEP: i64 = SECOND / 40;
const MIN_DEBT: i64 = SECOND / 10;
/// No clock is coarser: a longer step is a gap or a jump.
const MAX_TICK: i64 = 2 * SECOND;
/// How many timestamps the rate is taken from.
const MEMORY: usize = 4;
/// For how many timestamps after the first that is shared the usual rate says where their pictures belong.
const MAX_AGE: u32 = 16;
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
    /// The step to this timestamp, and how much longer the pictures of each of the latest needed than the step
    /// to theirs, newest first. Pictures that were held up need no longer, however uneven their bursts.
    before: i64,
    losses: VecDeque<i64>,
    /// For sound: whether the pictures' clock is slow. Nothing else could tell that its own is, or put that right.
    pub is_led_slow: Option<bool>,
    /// The time that pictures with timestamps of their own have spanned, and how many they were.
    usual: (i64, i64),
    /// How far apart the pictures of this timestamp are put, and the most that is added to it.
    plan: (i64, i64),
    /// The time that a clock which is too slow for any camera has lost.
    offset: i64,
    /// What that was before it last turned slow. It may be put right, and so make up the rest itself.
    first_offset: i64,
    /// While pictures are counted though their clock may yet prove right: that time when they began to be.
    tentative: Option<i64>,
    /// By how much they were stretched, once it has. It is there to be taken.
    pub stretch: i64,
    /// How much longer pictures have needed at the usual rate than their timestamps gave them, since those
    /// began to be shared. The gap before pictures that were held up makes it negative.
    debt: i64,
    /// Whether the first that were shared had their gap after them instead, and how many have come since.
    is_coarse: bool,
    age: u32,
    tempo: Tempo,
    /// Whether the rate that the timestamps give has just been called in doubt or found true, until it is taken.
    pub is_doubted: Option<bool>,
    /// How many pictures have shared a timestamp, and whether any rate has been possible.
    shared: u32,
    has_rate: bool,
}

impl Spread {
    /// The time of the next packet. One that `is_new` begins a picture; others are more of the same.
    pub fn place(&mut self, stamp: i64, is_new: bool, now: Option<Now>) -> i64 {
        match self.stamp.replace(stamp) {
            Some(last) if last == stamp => {}
            Some(last) => self.tick(stamp - last, now),
            None => self.tempo.skip(now),
        }
        self.pictures += i64::from(is_new);
        self.shared = self.shared.saturating_add(u32::from(is_new && self.pictures > 1));
        stamp + self.offset + self.added()
    }

    /// Whether the timestamps have all along been too few to be any camera's.
    pub fn lacks_rate(&self) -> bool {
        self.shared >= PROOF && !self.has_rate
    }

    /// How far apart pictures are put while they are timed by their count, since their clock is slow.
    pub fn counted_step(&self) -> Option<i64> {
        (self.plan.1 == i64::MAX).then_some(self.plan.0)
    }

    /// Whether the newest picture is the second of its timestamp, and has been left at the time of the first.
    pub fn has_twin(&self) -> bool {
        self.pictures == 2 && self.added() == 0
    }

    fn added(&self) -> i64 {
        ((self.pictures - 1).max(0) * self.plan.0).min(self.plan.1)
    }

    fn tick(&mut self, step: i64, now: Option<Now>) {
        let counted = self.counted_step();
        let was_slow = counted.is_some();
        let needed = self.added() + self.plan.0;
        let is_put_right = 2 * (step - needed - (self.offset - self.first_offset)).abs() <= needed;
        if was_slow && (is_put_right || (1..=needed + needed / 2).contains(&step)) {
            self.offset += needed - step;
        } else if let Some((step_each, &(tick, pictures))) = counted.zip(self.ticks.front())
            && (1..=MAX_TICK).contains(&step)
        {
            // A far longer step is a gap, which was as much longer in truth as the last tick.
            let gap = step * pictures * step_each / tick;
            self.offset += if (step..=MAX_TICK).contains(&gap) { gap - step } else { 0 };
        }
        let pictures = std::mem::take(&mut self.pictures);
        self.has_rate |= pictures > 0 && step >= MIN_STEP * pictures;
        self.plan = (0, 0);
        let (tentative, usual) = (self.tentative.take(), self.usual.0.checked_div(self.usual.1));
        let before = std::mem::replace(&mut self.before, step);
        let loss = usual.map_or(0, |usual| pictures * usual - before);
        // A far longer step is a gap, which says nothing of the clock.
        self.losses.push_front(if loss < -2 * usual.unwrap_or(0) { 0 } else { loss });
        self.losses.truncate(MEMORY);
        if pictures == 0 || !(1..=MAX_TICK).contains(&step) {
            // A clock that turns coarse first steps back to its last tick, before any timestamp is shared.
            let is_first = pictures <= 1 && self.ticks.iter().all(|it| it.1 == 1);
            if is_first && (-MAX_TICK / 2..0).contains(&step) {
                self.debt += pictures * usual.unwrap_or(0) - step;
            }
            return self.tempo.skip(now);
        }
        let shared = self.remember(step, pictures);
        let is_judged = self.tempo.note(step, pictures, shared > 1, now);
        let (span, all) = self.ticks.iter().fold((0, 0), |(a, b), it| (a + it.0, b + it.1));
        let mean = span / all;
        let is_faster = |usual: i64| 10 * mean < if was_slow { 9 } else { 8 } * usual;
        self.is_doubted = match self.tempo.verdict {
            _ if was_slow => Some(false),
            Some(Verdict::Late) => None,
            Some(Verdict::Slow(_)) => Some(true),
            Some(Verdict::Unknown) if shared > 1 && usual.is_none_or(is_faster) => Some(true),
            _ => is_judged.then_some(false),
        };
        // One burst is of pictures that were held up.
        if shared < self.ticks.len().min(2) && !self.is_coarse {
            return;
        }
        // A slow clock loses time at each timestamp, and one that steps back only at one.
        let lost = self.losses.iter().sum::<i64>() - self.losses.iter().max().unwrap_or(&0);
        // Otherwise the gap that a burst has filled may just have been forgotten.
        let is_short = self.debt >= MIN_DEBT && lost >= 2 * usual.unwrap_or(0);
        let goes_on = was_slow || (is_short && self.ticks.iter().take(2).all(|it| it.1 > 1));
        let is_likely = was_slow || (is_short && shared == MEMORY);
        let fits = usual.is_some_and(|usual| 10 * mean >= 9 * usual || !is_short);
        let has_sound = matches!(now, Some(Now::Sound(_)));
        let is_plausible = |it: Period| {
            let fps = (it.pictures * SECOND) as f64 / it.stamped as f64;
            near_usual(fps).is_some() && 2 * mean * it.pictures > it.stamped
        };
        // The pictures' true step if their clock is slow, and the time that it lost before this was known.
        let slow = match (usual, self.tempo.verdict) {
            _ if self.is_led_slow == Some(false) => None,
            (Some(usual), _) if goes_on && mean < MIN_SUDDEN_STEP.min(usual / 2) => {
                Some((usual, all * usual - span))
            }
            (_, Some(Verdict::Right | Verdict::Late)) => {
                self.stretch = tentative.map_or(0, |offset| self.offset - offset);
                None
            }
            // A slow clock gives a usual rate only by chance, whereas a thin uplink often makes pictures late.
            (None, Some(Verdict::Slow(it))) if !was_slow && is_plausible(it) => None,
            // Pictures that keep their rate are only late. Without sound, a rate that loses none is harmless.
            (_, Some(Verdict::Slow(it)))
                if was_slow || (is_judged && !fits && (has_sound || mean < MIN_KEPT_STEP)) =>
            {
                let fps = (it.pictures * SECOND) as f64 / it.passed as f64;
                let fps = near_usual(fps).unwrap_or(fps);
                let step = counted.unwrap_or((SECOND as f64 / fps) as i64);
                // Only sound has gone ahead meanwhile.
                let lost = if has_sound { it.pictures * step - it.stamped } else { 0 };
                Some((step, lost.max(0))).filter(|_| mean < step)
            }
            (Some(usual), _) if is_likely && is_faster(usual) && mean < MIN_KEPT_STEP => {
                self.tentative = if was_slow { tentative } else { Some(self.offset) };
                // Sound has had to wait for the pictures to be found slow.
                let most = if self.is_led_slow.is_some() { MAX_TICK } else { all * usual - span };
                Some((usual, self.debt.min(most)))
            }
            _ => None,
        };
        self.plan = match slow {
            Some((step, lost)) => {
                if !was_slow {
                    (self.first_offset, self.offset) = (self.offset, self.offset + lost);
                }
                (step, i64::MAX)
            }
            // At the known rate they fill the gaps before them.
            None if fits && !self.is_coarse => (0, 0),
            None if mean < MIN_STEP => (0, 0),
            None => (mean, (step - MIN_STEP).max(0)),
        };
    }

    /// Notes the `step` from a timestamp that so many `pictures` had. Returns how many of the latest were shared.
    fn remember(&mut self, step: i64, pictures: i64) -> usize {
        let was_shared = self.ticks.iter().any(|it| it.1 > 1);
        self.ticks.push_front((step, pictures));
        self.ticks.truncate(MEMORY);
        let shared = self.ticks.iter().filter(|it| it.1 > 1).count();
        if shared == 0 && self.ticks.len() == MEMORY {
            // The oldest, since the steps just before a clock's fault may be odd too.
            let (span, all) = (self.usual.0 + self.ticks[MEMORY - 1].0, self.usual.1 + 1);
            self.usual = if all == USUAL_MEMORY { (span / 2, all / 2) } else { (span, all) };
        }
        if pictures > 1 && !was_shared {
            self.tempo.restart();
            self.age = 0;
        }
        self.age = self.age.saturating_add(1);
        let Some(usual) = self.usual.0.checked_div(self.usual.1) else { return shared };
        let needed = (pictures - 1) * usual;
        // By their count the last of them is well after its timestamp, and the gap has room for it.
        let is_after = 2 * (self.debt + needed) > 3 * usual && 2 * (step - usual) > needed;
        // If it has none for all that they seem late, the clock has stepped back.
        let is_within = self.debt + needed <= step + usual;
        if pictures > 1 && 2 * self.debt < -3 * usual {
            // These fill the gap before them, and no later step makes a coarse clock of that.
            self.age = u32::MAX;
        }
        self.is_coarse |= is_after && is_within && self.age <= MAX_AGE;
        self.is_coarse &= shared > usize::from(pictures == 1);
        self.debt = match shared {
            0 => self.ticks.iter().map(|it| usual - it.0).sum::<i64>().min(0),
            _ => (self.debt + pictures * usual - step).clamp(-MAX_TICK, MAX_TICK),
        };
        shared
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
            assert_eq!(spread.place(stamp, true, None), stamp);
        }
    }
}
