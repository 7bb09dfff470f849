//! Where a head will point.
//!
//! A slow head keeps its velocity for a while. A fast one is in the middle of a single movement,
//! whose shape tells where it will stop long before it does.

use panorelay_proto::quantity::{Time, TimeDelta};
use panorelay_proto::sphere::{Gaze, wrap_deg};
use panorelay_proto::wire::View;

/// A movement begins when the head leaves this speed, and is a fast turn above the next.
const RESTING_DEG_S: f32 = 40.0;
const FAST_DEG_S: f32 = 170.0;
/// Below this, it moves about two degrees in a frame.
const SLOW_DEG_S: f32 = 60.0;
/// A slow head's velocity dies away with this time constant. Nods die sooner than turns.
const DAMPING_S: f32 = 0.75;
const PITCH_SHARE: f32 = 0.8;
/// How far beyond a burst's arrival the two forecasts look.
pub(super) const NEXT_S: f32 = 0.12;
pub(super) const LATER_S: f32 = 0.55;
/// A fast turn goes on for about this long at its present speed, and never longer than the next.
const FAST_COAST_S: f32 = 0.115;
const MAX_LEFT_S: f32 = 0.25;
/// Before this share of their time, the curves of all movements look alike.
const EARLIEST_PHASE: f32 = 0.14;
/// Samples farther apart than this do not show a movement's shape.
const MAX_SAMPLE_GAP: TimeDelta = TimeDelta::ms(60);

/// Where the gaze is expected while what is sent now is on the screen.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Forecast {
    /// As the next burst arrives.
    pub next: Gaze,
    /// By the time that a chain begun now could be complete.
    pub later: Gaze,
    /// How fast the head moves.
    pub speed_deg_s: f32,
    /// How old the newest sample is when the burst arrives.
    pub lead_s: f32,
}

#[derive(Debug, Default)]
pub(super) struct Predictor {
    view: View,
    /// Where the present movement began.
    origin: Gaze,
    /// The last three samples, newest first: when, and how far from `origin` in yaw and pitch.
    path: [(Time, [f32; 2]); 3],
    /// How many of them belong to the movement.
    samples: usize,
}

impl Predictor {
    pub fn view(&self) -> &View {
        &self.view
    }

    pub fn observe(&mut self, view: View) {
        let before = std::mem::replace(&mut self.view, view);
        if view.at == before.at && self.samples > 0 {
            return;
        }
        let step = [
            wrap_deg(view.gaze.yaw_deg - before.gaze.yaw_deg),
            view.gaze.pitch_deg - before.gaze.pitch_deg,
        ];
        let [yaw, pitch] = self.path[0].1;
        let reversed = yaw * step[0] + pitch * step[1] < 0.0;
        self.path.rotate_right(1);
        if self.samples == 0 || reversed || self.speed_deg_s() < RESTING_DEG_S {
            (self.origin, self.path[0], self.samples) = (view.gaze, (view.at, [0.0; 2]), 1);
        } else {
            self.path[0] = (view.at, [yaw + step[0], pitch + step[1]]);
            self.samples += 1;
        }
    }

    /// The forecast for a burst that arrives `lead` after the newest sample.
    pub fn forecast(&self, lead: TimeDelta) -> Forecast {
        let (speed_deg_s, lead_s) = (self.speed_deg_s(), lead.as_secs() as f32);
        if speed_deg_s > FAST_DEG_S {
            let landing = self.landing().unwrap_or_else(|| self.coast(FAST_COAST_S));
            return Forecast { next: landing, later: landing, speed_deg_s, lead_s };
        }
        let after = |ahead_s: f32| {
            let ahead_s = lead_s + ahead_s;
            self.coast(DAMPING_S * (1.0 - (-ahead_s / DAMPING_S).exp()))
        };
        Forecast { next: after(NEXT_S), later: after(LATER_S), speed_deg_s, lead_s }
    }

    /// Whether the head moves so slowly that one forecast holds for a frame or two.
    pub fn is_slow(&self) -> bool {
        self.speed_deg_s() < SLOW_DEG_S
    }

    fn speed_deg_s(&self) -> f32 {
        self.view.gaze.length_deg(self.view.velocity_deg_s)
    }

    fn coast(&self, seconds: f32) -> Gaze {
        let (gaze, [yaw, pitch]) = (self.view.gaze, self.view.velocity_deg_s);
        let pitch_seconds = seconds * PITCH_SHARE;
        Gaze::new(gaze.yaw_deg + yaw * seconds, gaze.pitch_deg + pitch * pitch_seconds)
    }

    /// Where the movement ends, if it follows the minimum-jerk curve that human movements do.
    fn landing(&self) -> Option<Gaze> {
        let [(t2, newest), (t1, middle), (t0, oldest)] = self.path;
        if self.samples < 3 || t2 <= t1 || t1 <= t0 || t2 - t0 > MAX_SAMPLE_GAP * 2.0 {
            return None;
        }
        let [x0, x1, x2] = [oldest, middle, newest].map(|[yaw, pitch]| yaw.hypot(pitch));
        let (before_s, after_s) = ((t1 - t0).as_secs() as f32, (t2 - t1).as_secs() as f32);
        let (was, is) = ((x1 - x0) / before_s, (x2 - x1) / after_s);
        let speed = (was * after_s + is * before_s) / (before_s + after_s);
        let acceleration = 2.0 * (is - was) / (before_s + after_s);
        if speed <= 0.0 || x1 <= 0.0 {
            return None;
        }
        let whole = x1 / covered(phase(x1 * acceleration / (speed * speed)));
        let left = (whole - x2).min(is * MAX_LEFT_S).min(180.0 - x2).max(0.0);
        let [yaw, pitch] = newest.map(|moved| moved * (x2 + left) / x2);
        Some(Gaze::new(self.origin.yaw_deg + yaw, self.origin.pitch_deg + pitch))
    }
}

/// The share of a minimum-jerk movement covered at a share of its time.
fn covered(phase: f32) -> f32 {
    phase.powi(3) * (10.0 - 15.0 * phase + 6.0 * phase * phase)
}

/// The share of its time that a movement has used, from distance × acceleration / speed², which
/// falls as it goes and depends on neither its size nor its duration.
fn phase(shape: f32) -> f32 {
    let shape_at = |t: f32| {
        let speed = 30.0 * (t * (1.0 - t)).powi(2);
        covered(t) * 60.0 * t * (1.0 - t) * (1.0 - 2.0 * t) / (speed * speed)
    };

    let (mut low, mut high) = (EARLIEST_PHASE, 0.98);
    for _ in 0..10 {
        let middle = (low + high) / 2.0;
        if shape_at(middle) > shape { low = middle } else { high = middle }
    }
    low
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The forecast after following `yaw_at` at 60 Hz for `ms`.
    fn follow(ms: i64, yaw_at: impl Fn(f32) -> f32) -> Forecast {
        let mut predictor = Predictor::default();
        for at in (-100_000..=ms * 1000).step_by(16_667) {
            let (now_s, step_s) = (at as f32 / 1e6, 1.0 / 60.0);
            let velocity_deg_s = [(yaw_at(now_s) - yaw_at(now_s - step_s)) / step_s, 0.0];
            let gaze = Gaze::new(yaw_at(now_s), 0.0);
            predictor.observe(View { at: Time(at), gaze, velocity_deg_s, ..View::default() });
        }
        predictor.forecast(TimeDelta::ms(40))
    }

    #[test]
    fn a_fast_turn_gives_away_its_end_before_it_is_half_done() {
        for (size_deg, seconds) in [(70.0, 0.24), (150.0, 0.24), (-110.0, 0.4)] {
            let turn = |t: f32| 120.0 + size_deg * covered((t / seconds).clamp(0.0, 1.0));
            let forecast = follow((seconds * 450.0) as i64, turn);
            let error_deg = wrap_deg(forecast.later.yaw_deg - (120.0 + size_deg));
            assert!(error_deg.abs() < 0.12 * size_deg.abs(), "{size_deg}: {error_deg}");
        }
    }

    #[test]
    fn a_slow_head_is_expected_to_carry_on_across_the_seam_and_ease_off() {
        let forecast = follow(1001, |t| 128.0 + 50.0 * t);
        let ahead = [forecast.next, forecast.later].map(|gaze| wrap_deg(gaze.yaw_deg - 178.0));
        assert!(2.0 < ahead[0] && ahead[0] < ahead[1] && ahead[1] < 25.0, "{ahead:?}");
    }
}
