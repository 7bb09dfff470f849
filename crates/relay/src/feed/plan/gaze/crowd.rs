//! Where a call's viewers are turning to, as a forecast for those who have yet to.
//!
//! People who turn to the same event do not all react at once. Each of the quickest gives a rough idea
//! of where it will stop, and together they give a good one, before any of them has arrived. Every turn
//! votes for the yaws at which it may end, as in a Hough transform, so that one which goes elsewhere
//! cannot drag the others along. A pointer shows the place before anyone has moved.

use panorelay_proto::sphere::Gaze;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::SignalBody;

use super::Estimate;
use crate::feed::plan::params::params;

/// The circle of yaws is cut into this many sectors.
const SECTORS: usize = 32;
/// The time constant of the sums. Each viewer adds the time since its last report, so it counts once.
const SPAN_S: f32 = 0.03;
/// A vote reaches this many spreads of its turn's end.
const VOTE_SPREADS: f32 = 2.8;
/// Even while a crowd turns, this share of the fast turns is about something else.
const OUTLIER_SHARE: f32 = 0.3;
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

impl Target {
    /// The view of a viewer who has turned there.
    pub(in crate::feed::plan) fn estimate(self) -> Estimate {
        Estimate { gaze: self.gaze, spread_deg: [self.spread_deg; 2], ..Estimate::default() }
    }
}

/// Where one viewer's fast turn is expected to end, or has just ended.
#[derive(Clone, Copy, Debug)]
pub struct TurnEnd {
    pub gaze: Gaze,
    pub spread_deg: f32,
}

impl TurnEnd {
    /// How far from it its vote has fallen by half.
    fn width_deg(self) -> f32 {
        (VOTE_SPREADS * self.spread_deg).hypot(sector_deg())
    }
}

/// The fast turns among one call's viewers on one shard.
#[derive(Debug, Default)]
pub struct CommonTarget {
    at: Time,
    viewers: f32,
    /// How many of them are turning fast.
    turning: f32,
    /// For each sector, the logarithm of how much likelier the turns are if they have a target in it
    /// than if they have none.
    evidence: [f32; SECTORS],
    /// For each sector, the weighted sum of the pitches at which turns end in it, and of the weights.
    pitches_deg: [f32; SECTORS],
    weights: [f32; SECTORS],
    agreed: Option<Target>,
    /// Where someone last pointed, and when.
    pointer: Option<(Gaze, Time)>,
}

fn sector_deg() -> f32 {
    360.0 / SECTORS as f32
}

impl CommonTarget {
    /// Counts a viewer whose report comes `step_s` after its last. Returns the present target, if any.
    pub(super) fn note(&mut self, now: Time, step_s: f32, end: Option<TurnEnd>) -> Option<Target> {
        let spans = (now - self.at).as_secs() as f32 / SPAN_S;
        if spans >= 0.1 {
            self.at = now;
            self.review((-spans).exp());
        }
        let count = (step_s / SPAN_S).min(1.0);
        self.viewers += count;
        if let Some(end) = end {
            self.vote(end, count);
        }
        self.agreed.or_else(|| self.pointed_at(now))
    }

    /// Notes where a guide or a speaker points.
    pub fn on_signal(&mut self, now: Time, signal: &SignalBody) {
        if let &SignalBody::Pointer(spot) = signal {
            self.pointer = Some((spot, now));
        }
    }

    fn vote(&mut self, end: TurnEnd, count: f32) {
        let (gaze, width_deg) = (end.gaze, end.width_deg());
        // The logarithm of the density is taken only at its peak, and falls from there like a Cauchy curve.
        let floor = OUTLIER_SHARE.ln();
        let height = (180.0 / width_deg / OUTLIER_SHARE).ln_1p();
        self.turning += count;
        for sector in 0..SECTORS {
            let apart_deg = (sector as f32 * sector_deg() - 180.0 - gaze.yaw_deg).abs();
            let nearness = 1.0 / (1.0 + (apart_deg.min(360.0 - apart_deg) / width_deg).powi(2));
            let weight = count * (nearness * nearness / width_deg).powi(2);
            self.evidence[sector] += count * (floor + height * nearness);
            self.pitches_deg[sector] += weight * gaze.pitch_deg;
            self.weights[sector] += weight;
        }
    }

    /// Lets the sums fade to this share of themselves, and works out the target.
    fn review(&mut self, left: f32) {
        self.viewers *= left;
        if self.turning == 0.0 {
            return;
        }
        let left = if self.turning < 0.01 { 0.0 } else { left };
        self.turning *= left;
        for sums in [&mut self.evidence, &mut self.pitches_deg, &mut self.weights] {
            sums.iter_mut().for_each(|sum| *sum *= left);
        }
        self.agreed = self.likeliest();
    }

    /// Where turns end, if they agree more than chance would have it.
    fn likeliest(&self) -> Option<Target> {
        let best = (0..SECTORS).max_by(|&a, &b| self.evidence[a].total_cmp(&self.evidence[b]))?;
        let [left, peak, right] =
            [SECTORS - 1, 0, 1].map(|step| self.evidence[(best + step) % SECTORS]);
        // One of so many sectors has this much by chance.
        (peak > (SECTORS as f32).ln()).then(|| {
            // The top of the parabola through the three.
            let shift = (right - left) / (4.0 * peak - 2.0 * (left + right)).max(f32::EPSILON);
            let yaw_deg = (best as f32 + shift) * sector_deg() - 180.0;
            let share = peak / self.viewers;
            Target {
                gaze: Gaze::new(yaw_deg, self.pitches_deg[best] / self.weights[best]),
                spread_deg: sector_deg() * (2.0 / peak).sqrt().max(0.25),
                chance: share * share / (share * share + params().crowd_share.powi(2)),
            }
        })
    }

    fn pointed_at(&self, now: Time) -> Option<Target> {
        let (gaze, _) = self.pointer.filter(|&(_, at)| now - at < POINTER_LASTS)?;
        Some(Target { gaze, spread_deg: sector_deg() / 2.0, chance: POINTER_CHANCE })
    }
}
