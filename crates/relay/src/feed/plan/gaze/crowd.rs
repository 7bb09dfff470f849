//! Where a call's viewers are turning to, as a forecast for those who have yet to.
//!
//! People who turn to the same event do not all react at once. Each of the quickest gives a rough idea
//! of where it will stop, and together they give a good one, before any of them has arrived. A pointer
//! shows the place before anyone has moved.

use panorelay_proto::sphere::{Gaze, Vec3};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::SignalBody;

/// The time constant of the sums. Each viewer adds the time since its last report, so it counts once.
const SPAN_S: f32 = 0.03;
/// How often the target is worked out from them.
const REVIEW: TimeDelta = TimeDelta::ms(2);
/// People who turn to one thing stop about this far from it.
const SCATTER_DEG: f32 = 5.0;
/// A turn that ends much farther than this from the others is about something else.
const OUTLIER_DEG: f32 = 30.0;
/// The least value of Rayleigh's statistic at which turns agree. Four that end together just pass.
const AGREEMENT: f32 = 3.5;
/// The error of the turns' mean end, as a share of their scatter about it.
const MEAN_ERROR: f32 = 0.4;
/// With this share of the viewers turning to one place, any other is as likely as not to follow.
const EVEN_SHARE: f32 = 0.25;
/// The chance that a viewer turns to a pointer, and for how long after it was last seen.
const POINTER_CHANCE: f32 = 0.3;
const POINTER_LASTS: TimeDelta = TimeDelta::ms(1000);

/// A place that viewers are expected to turn to.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Target {
    pub gaze: Gaze,
    pub spread_deg: f32,
    /// The chance that a viewer who has not begun to turn there will.
    pub chance: f32,
}

/// Where one viewer's fast turn is expected to end, or has just ended.
#[derive(Clone, Copy, Debug)]
pub struct TurnEnd {
    pub gaze: Gaze,
    pub spread_deg: f32,
}

/// The fast turns among one call's viewers on one shard.
#[derive(Debug, Default)]
pub struct CommonTarget {
    at: Time,
    viewers: f32,
    /// How many of them are turning, and the sum of the directions in which they will end.
    turning: f32,
    ends: Vec3,
    /// The same sum, weighted by precision and without outliers; its weight; and its squared errors.
    sure_ends: Vec3,
    weight: f32,
    squares_deg2: f32,
    target: Option<Target>,
    /// Where someone last pointed, and when.
    pointer: Option<(Gaze, Time)>,
}

impl CommonTarget {
    /// Counts a viewer whose report comes `step_s` after its last. Returns the present target, if any.
    pub(super) fn note(&mut self, now: Time, step_s: f32, end: Option<TurnEnd>) -> Option<Target> {
        if now - self.at >= REVIEW {
            self.target = self.agreed().or_else(|| self.pointed_at(now));
            self.fade(now);
        }
        let count = (step_s / SPAN_S).min(1.0);
        self.viewers += count;
        if let Some(TurnEnd { gaze, spread_deg }) = end {
            let direction = gaze.direction();
            let mean = self.sure_ends.normalize_or(direction);
            let square_deg2 = direction.distance_squared(mean) * 1f32.to_degrees().powi(2);
            let variance = spread_deg * spread_deg + SCATTER_DEG.powi(2);
            let weight =
                count / variance / (1.0 + square_deg2 / (variance + OUTLIER_DEG.powi(2))).powi(2);
            (self.turning, self.ends) = (self.turning + count, self.ends + direction * count);
            (self.weight, self.sure_ends) =
                (self.weight + weight, self.sure_ends + direction * weight);
            self.squares_deg2 += weight * square_deg2;
        }
        self.target
    }

    /// Notes where a guide or a speaker points.
    pub fn on_signal(&mut self, now: Time, signal: &SignalBody) {
        if let &SignalBody::Pointer(spot) = signal {
            self.pointer = Some((spot, now));
        }
    }

    fn fade(&mut self, now: Time) {
        let left = (-(now - std::mem::replace(&mut self.at, now)).as_secs() as f32 / SPAN_S).exp();
        self.viewers *= left;
        let left = if self.turning < 0.01 { 0.0 } else { left };
        (self.ends, self.sure_ends) = (self.ends * left, self.sure_ends * left);
        [self.turning, self.weight, self.squares_deg2] =
            [self.turning, self.weight, self.squares_deg2].map(|sum| sum * left);
    }

    /// Where turns end, if they agree more than chance would have it, by Rayleigh's test.
    fn agreed(&self) -> Option<Target> {
        (self.ends.length_squared() > AGREEMENT * self.turning).then(|| {
            let share = self.ends.length() / self.viewers;
            let Vec3 { x, y, z } = self.sure_ends.normalize_or(Vec3::Z);
            Target {
                gaze: Gaze::new(x.atan2(z).to_degrees(), y.clamp(-1.0, 1.0).asin().to_degrees()),
                spread_deg: (self.squares_deg2 / self.weight).sqrt() * MEAN_ERROR,
                chance: share * share / (share * share + EVEN_SHARE.powi(2)),
            }
        })
    }

    fn pointed_at(&self, now: Time) -> Option<Target> {
        let (gaze, _) = self.pointer.filter(|&(_, at)| now - at < POINTER_LASTS)?;
        Some(Target { gaze, spread_deg: SCATTER_DEG, chance: POINTER_CHANCE })
    }
}
