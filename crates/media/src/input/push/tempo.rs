//! Tells whether the pictures' timestamps run as fast as time does.
//!
//! They alone cannot tell a slow clock from a fast camera. The sound that comes among the pictures can, and
//! so can the times at which they arrive, unless the stream comes faster than it was made.

use super::clock::SECOND;

/// How long a clock is watched before it is found right, or found to have no measure.
const PERIOD: i64 = 2 * SECOND;
/// How much a slow one must have lost. It takes more if each picture has a timestamp of its own, as nothing
/// else is then wrong with it.
const SHARED_LOSS: i64 = SECOND;
const LOSS: i64 = 4 * SECOND;
/// Pictures that keep a rate which was found right are taken to wait in their sender's queue, for up to this.
const MAX_QUEUED: i64 = 30 * SECOND;
/// A longer wait for a picture is a stall or a loss, and so is a longer one for each of several.
const MAX_WAIT: i64 = SECOND / 2;
const MAX_WAIT_EACH: i64 = SECOND / 4;

/// What else tells the time.
#[derive(Clone, Copy)]
pub enum Now {
    Sound(i64),
    Arrival(i64),
}

/// Some pictures: how many they were, and how long they took by their timestamps and in truth.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Period {
    pub pictures: i64,
    pub stamped: i64,
    pub passed: i64,
}

/// What a clock has been found to be.
#[derive(Clone, Copy, PartialEq)]
pub enum Verdict {
    /// Within a tenth of the truth.
    Right,
    /// Its pictures fall behind, but their timestamps are as far apart as when it was right.
    Late,
    Slow(Period),
    /// There is nothing to go by, or its stream comes too fast.
    Unknown,
}

/// The timestamps of a track of pictures, beside the time.
#[derive(Default)]
pub struct Tempo {
    last: Option<Now>,
    period: Period,
    /// The step between pictures when the clock was last right, and how far they have fallen behind at that step.
    right_step: i64,
    queued: i64,
    /// None until the first period has ended.
    pub verdict: Option<Verdict>,
}

impl Tempo {
    /// Forgets the verdict, and begins a new period.
    pub fn restart(&mut self) {
        (self.period, self.verdict) = Default::default();
    }

    /// Notes the time of a timestamp whose step says nothing.
    pub fn skip(&mut self, now: Option<Now>) {
        self.last = now;
    }

    /// Notes a `step` from a timestamp that so many `pictures` had. Returns whether that ends a period.
    pub fn note(&mut self, step: i64, pictures: i64, is_shared: bool, now: Option<Now>) -> bool {
        let passed = match std::mem::replace(&mut self.last, now).zip(now) {
            Some((Now::Sound(then), Now::Sound(now)) | (Now::Arrival(then), Now::Arrival(now))) => {
                now - then
            }
            None if now.is_none() => 0,
            _ => step,
        };
        if !(0..=MAX_WAIT.max(pictures * MAX_WAIT_EACH)).contains(&passed) {
            return false;
        }
        let period = &mut self.period;
        period.pictures += pictures;
        period.stamped += step;
        period.passed += passed;
        let lost = period.passed - period.stamped;
        let (is_behind, mean) = (10 * lost > period.passed, period.stamped / period.pictures);
        let least_loss = if is_shared { SHARED_LOSS } else { LOSS };
        let has_ended = if is_behind { lost >= least_loss } else { period.stamped >= PERIOD };
        if !has_ended {
            return false;
        }
        let keeps_rate = 10 * (mean - self.right_step).abs() < self.right_step;
        self.queued = if is_behind && keeps_rate { self.queued + lost } else { 0 };
        let was_right = matches!(self.verdict, Some(Verdict::Right | Verdict::Late));
        self.verdict = Some(if (1..=MAX_QUEUED).contains(&self.queued) {
            Verdict::Late
        } else if is_behind {
            Verdict::Slow(*period)
        } else if 10 * lost >= -period.passed || was_right {
            self.right_step = mean;
            Verdict::Right
        } else {
            Verdict::Unknown
        });
        self.period = Period::default();
        true
    }
}
