//! Where the view will point, and how sure that is.
//!
//! One learned model serves heads, mice and fingers: `motion` sums up a view's past, and `network` gives
//! its course from that. A stop that the viewer names, or that the `crowd` shows, takes its place.

mod crowd;
mod jumps;
mod motion;
mod network;

use panorelay_proto::sphere::Gaze;
use panorelay_proto::take::Take;
use panorelay_proto::unit::Level;
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::{Stop, View};

use self::crowd::TurnEnd;
pub use self::crowd::{CommonTarget, Target};
use self::jumps::Jumps;
use self::motion::{BLUR_DEG_S, MOVING_DEG_S, Motion};
use self::network::{AHEAD_S, Course, Expectation};
use super::params::params;

/// A fast turn that has begun is over within about this long.
const FAST_TURN: TimeDelta = TimeDelta::ms(200);
/// No movement is taken to last longer than this, whatever a viewer says.
const LATEST_STOP: TimeDelta = TimeDelta::ms(10_000);
/// The view rests while it is slower than this.
const RESTING_DEG_S: f32 = 25.0;
/// Below this speed it may well be at rest by the time that what is sent now is shown.
const DRIFTING_DEG_S: f32 = 50.0;
/// The moments that are forecast, as shares of the horizon.
const MOMENTS: [f32; 3] = [0.17, 0.65, 1.0];
/// Two estimates are alike if they are within `alike_deg` and this share of their spread.
const ALIKE_SPREADS: f32 = 0.4;
/// The share of the time for which a view is slow enough for detail.
const USUAL_DWELL: f32 = 0.9;
/// How long a viewer who has made a fast turn is expected to make more.
const JUMP_MEMORY: TimeDelta = TimeDelta::ms(6000);

/// Where the view is expected at one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Estimate {
    /// The moment, in seconds after the next burst arrives.
    pub after_s: f32,
    pub gaze: Gaze,
    /// The scale of the error, sideways and up or down.
    pub spread_deg: [f32; 2],
    /// The chance that the view is slow enough then for detail to be seen.
    pub dwell: f32,
}

impl Estimate {
    /// The view of a viewer who has turned to a target.
    pub fn at(target: Target) -> Self {
        Self { gaze: target.gaze, spread_deg: [target.spread_deg; 2], ..Self::default() }
    }
}

/// Where the view is expected while what is sent now is on the screen.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Forecast {
    /// Just after the next burst arrives, when the newest frame is due, and by when a chain begun now is surely complete.
    pub estimates: [Estimate; 3],
    /// Where it may be a second after those.
    pub later: Estimate,
    pub speed_deg_s: f32,
    /// How long before the next burst arrives the view was last too fast for detail, in seconds.
    pub calm_s: f32,
    /// Whether this viewer has lately made a turn too fast to follow, and so may make another.
    pub is_jumpy: bool,
    /// Whether its device limits its level, while its link would carry twice the whole sphere at that.
    pub is_device_bound: bool,
    /// The view's mean speed over the last few seconds.
    pub activity_deg_s: f32,
    /// A place that it may turn to, although it has not begun to.
    pub target: Option<Target>,
}

impl Forecast {
    /// The same with each spread multiplied by `gain`.
    pub fn with_spreads(mut self, gain: f32) -> Self {
        for estimate in &mut self.estimates {
            estimate.spread_deg = estimate.spread_deg.map(|spread| spread * gain);
        }
        self
    }

    /// Whether the view is still enough for a tile's fall to catch the eye.
    pub fn is_resting(&self) -> bool {
        self.speed_deg_s < RESTING_DEG_S
    }

    /// Whether the view rests, or soon may.
    pub fn is_drifting(&self) -> bool {
        self.speed_deg_s < DRIFTING_DEG_S
    }

    /// Whether it says nothing new beside an earlier one.
    pub fn is_like(&self, earlier: &Self) -> bool {
        let is_same_target = match (self.target, earlier.target) {
            (Some(new), Some(old)) => {
                new.gaze.length_deg(old.gaze.offset_deg(new.gaze)) < 2.0 * params().alike_deg
                    && (new.chance - old.chance).abs() < 0.2
            }
            (new, old) => new == old,
        };
        let has_slowed = self.is_resting() && !earlier.is_resting()
            || self.is_drifting() && !earlier.is_drifting();
        is_same_target
            && !has_slowed
            && self.estimates.iter().zip(&earlier.estimates).all(|(new, old)| {
                let [yaw, pitch] = old.gaze.offset_deg(new.gaze);
                yaw.abs().max(pitch.abs()) < params().alike_deg + ALIKE_SPREADS * new.spread_deg[0]
                    && (new.dwell - old.dwell).abs() < 0.2
            })
    }
}

/// What is remembered of a view's samples.
#[derive(Clone, Copy, Debug, Default)]
struct Past {
    motion: Motion,
    /// For how much longer the viewer counts as turning fast, and as jumpy.
    turning_for: TimeDelta,
    jumpy_for: TimeDelta,
    /// For how much longer its last moment above the speed of a blur is remembered.
    blurred_for: TimeDelta,
}

/// Follows one viewer's reports.
#[derive(Debug, Default)]
pub struct Predictor {
    view: View,
    past: Past,
    jumps: Jumps<Past>,
    speed_deg_s: f32,
    /// The same without a sensor's noise, and so a little out of date.
    smooth_deg_s: f32,
    /// The network's answer for the newest view, once it has been asked.
    course: Option<Course>,
    /// The time between the last two views, until the crowd has counted it.
    step_s: f32,
    is_device_bound: bool,
    target: Option<Target>,
}

impl Predictor {
    /// The newest report's view.
    pub fn view(&self) -> &View {
        &self.view
    }

    pub fn observe(&mut self, view: View) {
        let before = std::mem::replace(&mut self.view, view);
        let elapsed = view.at - before.at;
        if elapsed <= TimeDelta::ZERO {
            return;
        }
        (self.step_s, self.course) = (elapsed.as_secs() as f32, None);
        let has_jumped = self.jumps.remove(&before, &mut self.view, &mut self.past);
        let view = self.view;
        let moved_from = if has_jumped { &view } else { &before };
        self.past.motion.observe(moved_from, &view, self.step_s);
        let [reported, smooth] = [view.velocity_deg_s, self.past.motion.smooth_velocity()]
            .map(|it| view.gaze.length_deg(it));
        self.speed_deg_s = if reported > MOVING_DEG_S { reported } else { reported.min(smooth) };
        self.smooth_deg_s = smooth;
        let renew = |left: TimeDelta, above_deg_s, span| match reported > above_deg_s {
            true => span,
            false => (left - elapsed).max(TimeDelta::ZERO),
        };
        self.past.turning_for = renew(self.past.turning_for, BLUR_DEG_S, FAST_TURN);
        self.past.blurred_for = renew(self.past.blurred_for, BLUR_DEG_S, JUMP_MEMORY);
        self.past.jumpy_for = renew(self.past.jumpy_for, 2.0 * BLUR_DEG_S, JUMP_MEMORY);
        if has_jumped {
            // The viewer has a new view to make out, as after a turn. But nothing says that more will follow.
            self.past.blurred_for = JUMP_MEMORY;
        }
    }

    /// Tells the call's other viewers where a fast turn will end, and learns where theirs do.
    pub fn share_target(&mut self, now: Time, common: &mut CommonTarget) {
        let end = (self.past.turning_for > TimeDelta::ZERO && self.view.stop.is_none())
            .then(|| self.turn_end());
        let target = common.note(now, std::mem::take(&mut self.step_s), end);
        self.target = target.filter(|it| it.chance >= 2.0 * params().least_chance);
    }

    /// A fast turn is over by the middle one of the network's moments.
    fn turn_end(&mut self) -> TurnEnd {
        let Estimate { gaze, spread_deg, .. } = self.learned(0.0, AHEAD_S[2]);
        TurnEnd { gaze, spread_deg: spread_deg[0] }
    }

    /// Whether the view moves so slowly that one forecast holds for a frame or two.
    pub fn is_slow(&self) -> bool {
        // A fast turn shows first in its acceleration.
        let gained_deg_s = self.speed_deg_s - self.smooth_deg_s;
        self.speed_deg_s + 2.0 * gained_deg_s.max(0.0) < BLUR_DEG_S
            && self.target.is_none_or(|it| it.chance < 0.5)
    }

    /// Notes the rate at which this viewer can be sent to.
    pub fn note_rate(&mut self, rate: Rate, take: &Take) {
        let highest = self.view.limits.highest_level();
        self.is_device_bound =
            highest < Level::Top && rate > take.level_rates[highest.index()] * 2.0;
    }

    /// The forecast for a burst that arrives `lead` after the newest sample.
    pub fn forecast(&mut self, lead: TimeDelta) -> Forecast {
        let horizon = if self.is_device_bound { params().device_horizon } else { params().horizon };
        let lead_s = lead.as_secs() as f32;
        let mut moments_s = MOMENTS.map(|share| share * horizon.as_secs() as f32);
        let named = self.view.stop.filter(|stop| stop.at > self.view.at);
        let named = named.map(|stop| Stop { at: stop.at.min(self.view.at + LATEST_STOP), ..stop });
        let stop = named.map(|stop| (stop, 0.0)).or_else(|| self.stop_at_target());
        let estimates = match stop {
            Some((stop, spread_deg)) => {
                // A known end is worth fetching for however far off it is.
                moments_s[2] = moments_s[2].max((stop.at - self.view.at - lead).as_secs() as f32);
                moments_s.map(|after_s| self.toward(stop, spread_deg, lead_s, after_s))
            }
            None => moments_s.map(|after_s| self.learned(lead_s, after_s)),
        };
        let last = if stop.is_some() { estimates[2] } else { self.learned(0.0, AHEAD_S[4]) };
        let ([wide, tall], aside) = (last.spread_deg, params().later_spread_deg);
        let later = Estimate {
            after_s: estimates[2].after_s + 1.0,
            gaze: last.gaze,
            spread_deg: [wide.hypot(aside), tall.hypot(aside / 4.0)],
            dwell: estimates[2].dwell.max(USUAL_DWELL),
        };
        Forecast {
            estimates,
            later,
            calm_s: (JUMP_MEMORY - self.past.blurred_for + lead).as_secs() as f32,
            speed_deg_s: self.speed_deg_s,
            is_jumpy: self.past.jumpy_for > TimeDelta::ZERO,
            is_device_bound: self.is_device_bound,
            activity_deg_s: self.past.motion.activity_deg_s(),
            target: self.target,
        }
    }

    /// Where and when a turn toward the crowd's target will stop, and the spread of that place.
    fn stop_at_target(&self) -> Option<(Stop, f32)> {
        let (speed, View { gaze, at, velocity_deg_s, .. }) = (self.speed_deg_s, self.view);
        let target = self.target.filter(|_| speed > BLUR_DEG_S)?;
        let offset = gaze.offset_deg(target.gaze);
        let needs_s = gaze.length_deg(offset) / speed;
        let astray = [0, 1].map(|axis| velocity_deg_s[axis] - offset[axis] / needs_s);
        // It heads within about 30 degrees of the target, and will take twice as long for braking.
        (gaze.length_deg(astray) < speed / 2.0).then(|| {
            let takes = TimeDelta::secs(f64::from(2.0 * needs_s)).min(FAST_TURN);
            (Stop { gaze: target.gaze, at: at + takes }, target.spread_deg)
        })
    }

    fn learned(&mut self, lead_s: f32, after_s: f32) -> Estimate {
        let Self { past: Past { motion, .. }, view, course, .. } = self;
        let course = course.get_or_insert_with(|| Course::new(&motion.inputs(view), motion.side()));
        let expected = course.at(lead_s + after_s);
        let least = params().stray_deg_s * (lead_s + after_s);
        let [wide, tall] = expected.spread_deg.map(|spread| spread * params().spread_gain);
        let spread_deg = [wide.max(least), tall.max(least / 2.0)];
        self.estimate(after_s, Expectation { spread_deg, ..expected })
    }

    /// The estimate for a view whose stop is known, and which is taken to slow down evenly.
    fn toward(&self, stop: Stop, spread_deg: f32, lead_s: f32, after_s: f32) -> Estimate {
        let (ahead_s, takes_s) = (lead_s + after_s, (stop.at - self.view.at).as_secs() as f32);
        let whole_deg = self.view.gaze.offset_deg(stop.gaze);
        let left = (1.0 - ahead_s / takes_s).max(0.0);
        let speed_deg_s = 2.0 * left * self.view.gaze.length_deg(whole_deg) / takes_s.max(1e-3);
        // The way there is far less sure than its end.
        let error_deg = spread_deg
            + params().stray_deg_s * lead_s
            + params().spread_gain * left * left * speed_deg_s * lead_s;
        let expected = Expectation {
            moved_deg: whole_deg.map(|whole| whole * (1.0 - left * left)),
            spread_deg: [error_deg, error_deg / 2.0],
            dwell: 1.0 / (1.0 + (speed_deg_s / BLUR_DEG_S).powi(4)),
        };
        self.estimate(after_s, expected)
    }

    fn estimate(&self, after_s: f32, expected: Expectation) -> Estimate {
        let (from, Expectation { moved_deg: [yaw, pitch], spread_deg, dwell }) =
            (self.view.gaze, expected);
        Estimate {
            after_s,
            gaze: Gaze::new(from.yaw_deg + yaw, from.pitch_deg + pitch),
            spread_deg,
            dwell,
        }
    }
}

#[cfg(test)]
mod tests;
