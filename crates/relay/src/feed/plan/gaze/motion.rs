//! A summary of how a view has been moving, which is all that the network is told.
//!
//! `scripts/train_gaze.py` computes the same. A change to either needs new weights.

use panorelay_proto::wire::View;

use super::network::INPUTS;

/// The time constants of the mean velocities, and of the mean speeds.
const VELOCITY_SPANS_S: [f32; 5] = [0.015, 0.05, 0.2, 0.8, 6.0];
const SPEED_SPANS_S: [f32; 2] = [0.5, 6.0];
/// A movement lasts while the view exceeds this speed.
pub const MOVING_DEG_S: f32 = 40.0;
/// Above this speed the picture is a blur.
pub const BLUR_DEG_S: f32 = 150.0;
/// The network has not learned from samples that are farther apart than this.
const LONGEST_STEP_S: f32 = 0.1;

/// One unbroken movement of the view.
#[derive(Clone, Copy, Debug, Default)]
struct Movement {
    travelled_deg: f32,
    peak_deg_s: f32,
    /// How far it had come at its peak speed.
    travelled_at_peak_deg: f32,
    lasted_s: f32,
}

/// The recent motion of one view, in yaw and pitch.
#[derive(Clone, Copy, Debug, Default)]
pub struct Motion {
    velocities: [[f32; 2]; 5],
    speeds: [f32; 2],
    movement: Movement,
    /// How long the last fast turn took, and how long it would have taken at its peak speed.
    last_turn_s: [f32; 2],
    step_s: f32,
}

impl Motion {
    /// Takes in a view that was sampled `step_s` after the one `before`.
    pub fn observe(&mut self, before: &View, view: &View, step_s: f32) {
        let (velocity, speed) = (view.velocity_deg_s, length(view.velocity_deg_s));
        let follow = |mean: f32, value: f32, span_s: f32| {
            mean + (value - mean) * (step_s / (step_s + span_s))
        };
        for (mean, span_s) in self.velocities.iter_mut().zip(VELOCITY_SPANS_S) {
            *mean = [0, 1].map(|axis| flush(follow(mean[axis], velocity[axis], span_s)));
        }
        self.speeds = [0, 1].map(|it| flush(follow(self.speeds[it], speed, SPEED_SPANS_S[it])));
        self.step_s = step_s.min(LONGEST_STEP_S);

        let movement = &mut self.movement;
        if speed < MOVING_DEG_S {
            let Movement { travelled_deg, peak_deg_s, lasted_s, .. } = std::mem::take(movement);
            if peak_deg_s > BLUR_DEG_S {
                self.last_turn_s = [lasted_s, travelled_deg / peak_deg_s].map(|it| it.min(1.0));
            }
            return;
        }
        movement.travelled_deg += length(before.gaze.offset_deg(view.gaze));
        movement.lasted_s += step_s;
        if speed > movement.peak_deg_s {
            (movement.peak_deg_s, movement.travelled_at_peak_deg) = (speed, movement.travelled_deg);
        }
    }

    /// The velocity without a sensor's noise.
    pub fn smooth_velocity(&self) -> [f32; 2] {
        self.velocities[1]
    }

    /// The mean speed over the last few seconds.
    pub fn activity_deg_s(&self) -> f32 {
        self.speeds[1]
    }

    /// 1 while the view turns right, and -1 while it turns left. The network sees a turn to the left
    /// as its mirror image.
    pub fn side(&self) -> f32 {
        if self.velocities[1][0] < 0.0 { -1.0 } else { 1.0 }
    }

    /// The network's inputs, given the view that was observed last.
    pub fn inputs(&self, view: &View) -> [f32; INPUTS] {
        let (now, [newest, newer, old, older, oldest]) = (view.velocity_deg_s, self.velocities);
        let change = |mean: [f32; 2]| [0, 1].map(|axis| 4.0 * (now[axis] - mean[axis]));
        let signed = [now, change(newest), change(newer), old, older, oldest.map(|it| 6.0 * it)];
        let signed = signed.map(|[yaw, pitch]| [yaw * self.side(), pitch].map(compress));
        let Movement { travelled_deg, peak_deg_s, travelled_at_peak_deg, lasted_s } = self.movement;
        let ([speed, activity], [last_s, at_peak_s]) = (self.speeds, self.last_turn_s);
        let mut inputs = [0.0; INPUTS];
        inputs[..12].copy_from_slice(signed.as_flattened());
        inputs[12..17].copy_from_slice(
            &[speed, activity, travelled_deg, peak_deg_s, travelled_at_peak_deg].map(compress),
        );
        inputs[17..20].copy_from_slice(&[lasted_s.min(1.0), last_s, at_peak_s].map(|it| 4.0 * it));
        let rest = [length(now) / 400.0, view.gaze.pitch_deg / 30.0, 10.0 * self.step_s];
        inputs[20..].copy_from_slice(&rest);
        inputs
    }
}

fn length([yaw, pitch]: [f32; 2]) -> f32 {
    (yaw * yaw + pitch * pitch).sqrt()
}

/// Linear near zero, and like a square root beyond.
fn compress(value: f32) -> f32 {
    value / (40.0 * (value.abs() + 20.0)).sqrt()
}

/// Keeps a mean that dies away out of the subnormal numbers, on which processors are slow.
fn flush(mean: f32) -> f32 {
    if mean.abs() < 1e-6 { 0.0 } else { mean }
}
