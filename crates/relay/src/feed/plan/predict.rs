//! Where the view will point, and how sure that is.
//!
//! One model serves heads, mice and fingers: the present velocity dies away exponentially. The
//! faster the movement the sooner it does, and sooner still once the movement is seen to brake.

use panorelay_proto::sphere::Gaze;
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_proto::wire::{Stop, View};

use super::common_target::CommonTarget;
use super::params::params;

/// A movement begins when the view exceeds this speed.
const MOVING_DEG_S: f32 = 40.0;
/// A change of velocity smaller than this may be a sensor's noise, and is followed gradually, as in
/// the 1€ filter (Casiez et al., CHI 2012).
const NOISE_DEG_S: f32 = 20.0;
/// A movement is braking once its speed is below this share of its peak.
const BRAKING_SHARE: f32 = 0.95;
/// A movement's end is clear once its speed is below this share of its peak.
const CLEAR_SHARE: f32 = 0.75;
/// A fast turn that has begun is over within about this long.
const FAST_TURN: TimeDelta = TimeDelta::ms(200);
/// No movement is taken to last longer than this, whatever a viewer says.
const LATEST_STOP: TimeDelta = TimeDelta::ms(10_000);
/// People take this many times as far to slow down as they took to speed up.
const BRAKING_EXCESS: f32 = 1.2;
/// The view rests while it is slower than this.
const RESTING_DEG_S: f32 = 25.0;
/// Below this speed it may well be at rest by the time that what is sent now is shown.
const DRIFTING_DEG_S: f32 = 50.0;
/// The moments that are forecast, as shares of the horizon.
const MOMENTS: [f32; 3] = [0.0, 0.4, 1.0];
/// Two estimates are alike if they are within two degrees and this share of their spread.
const ALIKE_SPREADS: f32 = 0.4;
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

/// Where the view is expected while what is sent now is on the screen.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Forecast {
    /// As the next burst arrives, soon after, and by when a chain begun now is surely complete.
    pub estimates: [Estimate; 3],
    pub speed_deg_s: f32,
    /// Whether this viewer has lately made a turn too fast to follow, and so may make another.
    pub is_jumpy: bool,
}

impl Forecast {
    /// Where the view may be a second or two beyond the forecast. Nothing foretells a new turn, so this
    /// is the last estimate, far less sure.
    pub fn later(&self) -> Estimate {
        let (last, aside) = (self.estimates[2], params().later_spread_deg);
        let spread_deg = [last.spread_deg[0].hypot(aside), last.spread_deg[1].hypot(aside / 4.0)];
        Estimate { spread_deg, ..last }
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
        self.estimates.iter().zip(&earlier.estimates).all(|(new, old)| {
            let [yaw, pitch] = old.gaze.offset_deg(new.gaze);
            yaw.abs().max(pitch.abs()) < 2.0 + ALIKE_SPREADS * new.spread_deg[0]
                && (new.dwell - old.dwell).abs() < 0.2
        })
    }
}

/// One unbroken movement of the view.
#[derive(Clone, Copy, Debug, Default)]
struct Movement {
    travelled_deg: f32,
    peak_deg_s: f32,
    /// How far it had come at its peak speed.
    travelled_at_peak_deg: f32,
    deceleration_deg_s2: f32,
    /// Whether the call's other viewers have been told where it ends.
    is_shared: bool,
}

/// Follows one viewer's reports.
#[derive(Debug, Default)]
pub struct Predictor {
    view: View,
    /// The reported velocity without its noise, and the speed that it amounts to.
    velocity_deg_s: [f32; 2],
    speed_deg_s: f32,
    movement: Movement,
    /// For how much longer the viewer counts as jumpy.
    jumpy_for: TimeDelta,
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
        let change = [0, 1].map(|axis| view.velocity_deg_s[axis] - self.velocity_deg_s[axis]);
        let weight = (change[0].hypot(change[1]) / NOISE_DEG_S).clamp(0.25, 1.0);
        self.velocity_deg_s = [0, 1].map(|axis| self.velocity_deg_s[axis] + weight * change[axis]);
        let speed_before = self.speed_deg_s;
        self.speed_deg_s = view.gaze.length_deg(self.velocity_deg_s);

        let is_jump = self.speed_deg_s > 2.0 * params().blur_deg_s;
        self.jumpy_for =
            if is_jump { JUMP_MEMORY } else { (self.jumpy_for - elapsed).max(TimeDelta::ZERO) };
        if self.speed_deg_s < MOVING_DEG_S {
            self.movement = Movement::default();
            return;
        }
        let movement = &mut self.movement;
        let step = view.gaze.length_deg(before.gaze.offset_deg(view.gaze));
        movement.travelled_deg += step;
        movement.deceleration_deg_s2 = (speed_before - self.speed_deg_s) / elapsed.as_secs() as f32;
        if self.speed_deg_s > movement.peak_deg_s {
            movement.peak_deg_s = self.speed_deg_s;
            // A velocity is measured over the step before it.
            movement.travelled_at_peak_deg = movement.travelled_deg - step / 2.0;
        }
    }

    /// Adds the end of a fast turn to the call's `common` target, once that end is clear. A fast turn
    /// toward that target is expected to stop there.
    pub fn share_target(&mut self, now: Time, common: &mut CommonTarget) {
        let (speed, Movement { peak_deg_s, is_shared, .. }) = (self.speed_deg_s, self.movement);
        if peak_deg_s < params().blur_deg_s || self.view.stop.is_some() {
            return;
        }
        if !is_shared && speed < peak_deg_s * CLEAR_SHARE {
            self.movement.is_shared = true;
            common.note(now, self.forecast(TimeDelta::ZERO).estimates[2].gaze);
        }
        let Some(target) = common.get(now).filter(|_| speed > params().blur_deg_s) else { return };
        let View { gaze, at, .. } = self.view;
        let offset = gaze.offset_deg(target);
        let needs_s = gaze.length_deg(offset) / speed;
        let astray = [0, 1].map(|axis| self.velocity_deg_s[axis] - offset[axis] / needs_s);
        // It heads within about 30 degrees of the target, and will take twice as long for braking.
        if gaze.length_deg(astray) < speed / 2.0 {
            let takes = TimeDelta::secs(f64::from(2.0 * needs_s)).min(FAST_TURN);
            self.view.stop = Some(Stop { gaze: target, at: at + takes });
        }
    }

    /// Whether the view moves so slowly that one forecast holds for a frame or two.
    pub fn is_slow(&self) -> bool {
        self.speed_deg_s < 1.5 * MOVING_DEG_S
    }

    /// The forecast for a burst that arrives `lead` after the newest sample.
    pub fn forecast(&self, lead: TimeDelta) -> Forecast {
        let lead_s = lead.as_secs() as f32;
        let stop = self.view.stop.filter(|stop| stop.at > self.view.at);
        let stop = stop.map(|stop| Stop { at: stop.at.min(self.view.at + LATEST_STOP), ..stop });
        let coast_s = self.coast_s();
        let estimate = |after_s: f32| match stop {
            Some(stop) => self.toward(stop, lead_s, after_s),
            None => self.coasting(coast_s, lead_s, after_s),
        };
        let mut moments_s = MOMENTS.map(|share| share * params().horizon.as_secs() as f32);
        if let Some(stop) = stop {
            // A known end is worth fetching for however far off it is.
            moments_s[2] = moments_s[2].max((stop.at - self.view.at - lead).as_secs() as f32);
        }
        Forecast {
            estimates: moments_s.map(estimate),
            speed_deg_s: self.speed_deg_s,
            is_jumpy: self.jumpy_for > TimeDelta::ZERO,
        }
    }

    /// The distance that the view has left to go, in seconds at its present speed.
    fn coast_s(&self) -> f32 {
        let (params, speed, movement) = (params(), self.speed_deg_s, self.movement);
        let coast_s = 1.0 / (1.0 / params.damping.as_secs() as f32 + speed / params.reach_deg);
        let is_braking = movement.peak_deg_s > params.blur_deg_s
            && speed < movement.peak_deg_s * BRAKING_SHARE
            && movement.deceleration_deg_s2 > 0.0;
        if !is_braking {
            return coast_s;
        }
        let stopping_s = speed / (2.0 * movement.deceleration_deg_s2);
        // An aimed movement takes about as far to slow down as it took to speed up (Morasso, 1981),
        // which shows its end before the braking is at its hardest. A fling has no such first half.
        let mirrored_deg = 2.0 * movement.travelled_at_peak_deg - movement.travelled_deg;
        let mirrored_s =
            if mirrored_deg > 0.0 { BRAKING_EXCESS * mirrored_deg / speed } else { coast_s };
        coast_s.min(stopping_s).min(mirrored_s)
    }

    fn coasting(&self, coast_s: f32, lead_s: f32, after_s: f32) -> Estimate {
        let ahead_s = lead_s + after_s;
        let left = (-ahead_s / coast_s).exp();
        let moved_deg = self.velocity_deg_s.map(|velocity| velocity * coast_s * (1.0 - left));
        let error_deg = params().stray_deg_s * ahead_s
            + params().stray_share * self.speed_deg_s * coast_s * (1.0 - left);
        self.estimate(after_s, moved_deg, error_deg, self.speed_deg_s * left)
    }

    /// The estimate for a view that has said where it will stop, and is taken to slow down evenly.
    fn toward(&self, stop: Stop, lead_s: f32, after_s: f32) -> Estimate {
        let (ahead_s, takes_s) = (lead_s + after_s, (stop.at - self.view.at).as_secs() as f32);
        let whole_deg = self.view.gaze.offset_deg(stop.gaze);
        let left = (1.0 - ahead_s / takes_s).max(0.0);
        let moved_deg = whole_deg.map(|whole| whole * (1.0 - left * left));
        let speed_deg_s = 2.0 * left * self.view.gaze.length_deg(whole_deg) / takes_s;
        self.estimate(
            after_s,
            moved_deg,
            params().stray_deg_s * lead_s + params().stray_share * speed_deg_s * lead_s,
            speed_deg_s,
        )
    }

    fn estimate(&self, after_s: f32, moved: [f32; 2], error_deg: f32, speed: f32) -> Estimate {
        let from = self.view.gaze;
        Estimate {
            after_s,
            gaze: Gaze::new(from.yaw_deg + moved[0], from.pitch_deg + moved[1]),
            spread_deg: [error_deg, error_deg / 2.0],
            dwell: 1.0 / (1.0 + (speed / params().blur_deg_s).powi(4)),
        }
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::sphere::wrap_deg;

    use super::*;

    /// The forecast after following `yaw_at` at 60 Hz for so many seconds.
    fn follow(seconds: f32, stop: Option<Stop>, yaw_at: impl Fn(f32) -> f32) -> Forecast {
        follow_among(&mut CommonTarget::default(), seconds, stop, yaw_at)
    }

    fn follow_among(
        common: &mut CommonTarget,
        seconds: f32,
        stop: Option<Stop>,
        yaw_at: impl Fn(f32) -> f32,
    ) -> Forecast {
        let mut predictor = Predictor::default();
        for sample in -6..=(seconds * 60.0) as i64 {
            let (now_s, step_s) = (sample as f32 / 60.0, 1.0 / 60.0);
            predictor.observe(View {
                at: Time(1_000_000 + sample * 16_667),
                gaze: Gaze::new(yaw_at(now_s), 0.0),
                velocity_deg_s: [(yaw_at(now_s) - yaw_at(now_s - step_s)) / step_s, 0.0],
                stop,
                ..View::default()
            });
            predictor.share_target(predictor.view.at, common);
        }
        predictor.forecast(TimeDelta::ms(40))
    }

    #[test]
    fn turns_of_any_shape_give_away_their_end_as_they_brake() {
        let curves: [fn(f32) -> f32; 3] = [
            |t| (1.0 - (t * std::f32::consts::PI).cos()) / 2.0,
            |t| t * (2.0 - t),
            |t| 1.0 - (1.0 - t).powi(3) * (1.0 + 3.0 * t),
        ];
        for (curve, size_deg) in curves.into_iter().flat_map(|it| [(it, 80.0), (it, -150.0)]) {
            let turn = |t: f32| 120.0 + size_deg * curve((t / 0.3).clamp(0.0, 1.0));
            let end = follow(0.21, None, turn).estimates[2];
            let error_deg = wrap_deg(end.gaze.yaw_deg - (120.0 + size_deg));
            assert!(error_deg.abs() < 15.0, "{size_deg}: {error_deg}");
            assert!(end.spread_deg[0] < 15.0 && end.dwell > 0.9, "{end:?}");
        }
    }

    #[test]
    fn once_four_viewers_have_turned_to_one_place_a_turn_toward_it_is_expected_to_end_there() {
        let turn = |from: f32, to: f32| {
            move |t: f32| from + (to - from) * (1.0 - (t.clamp(0.0, 0.3) * 10.47).cos()) / 2.0
        };
        let mut common = CommonTarget::default();
        let expected_deg = |common: &mut _, from, to| {
            follow_among(common, 0.07, None, turn(from, to)).estimates[2].gaze.yaw_deg
        };
        let alone = [170.0, -60.0].map(|to| expected_deg(&mut common, 0.0, to));
        assert!(alone[0] < 140.0, "{alone:?}");
        for from in [50.0, 260.0, 90.0, 300.0] {
            assert_eq!(expected_deg(&mut common, 0.0, 170.0), alone[0]);
            follow_among(&mut common, 0.3, None, turn(from, 170.0));
        }
        assert!((expected_deg(&mut common, 0.0, 170.0) - 170.0).abs() < 10.0);
        assert_eq!(expected_deg(&mut common, 0.0, -60.0), alone[1]);
    }

    #[test]
    fn a_slow_head_is_expected_to_carry_on_across_the_seam_and_ease_off() {
        let estimates = follow(1.0, None, |t| 128.0 + 50.0 * t).estimates;
        let ahead = estimates.map(|it| wrap_deg(it.gaze.yaw_deg - 178.0));
        assert!(ahead.is_sorted() && ahead[0] > 1.0 && ahead[2] < 22.0, "{ahead:?}");
        assert!(estimates.map(|it| it.spread_deg[0]).is_sorted());
    }

    #[test]
    fn a_noisy_sensor_does_not_move_a_resting_view() {
        let forecast =
            follow(1.0, None, |t| if (t * 60.0).round() % 2.0 == 0.0 { 0.05 } else { -0.05 });
        assert!(forecast.is_resting() && forecast.estimates[2].gaze.yaw_deg.abs() < 1.0);
    }

    #[test]
    fn a_stop_that_the_viewer_names_is_believed_until_its_time_has_passed() {
        let end_deg = |stop_ms: i64| {
            let stop = Stop { gaze: Gaze::new(140.0, 0.0), at: Time(1_000_000 + stop_ms * 1000) };
            follow(0.05, Some(stop), |_| 0.0).estimates[2].gaze.yaw_deg.round()
        };
        assert_eq!([end_deg(900), end_deg(10)], [140.0, 0.0]);
    }
}
