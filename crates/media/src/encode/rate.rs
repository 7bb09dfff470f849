//! Rate control: one quantiser for a level, from which those of its tiles lie some steps away.
//!
//! As in x264's ABR mode, footage has a *complexity*, its size at quantiser 0 under a model in which
//! size halves every few steps. The quantiser is what brings the recent complexity to the target.

/// A frame's size halves for about so many steps of the quantiser.
const HALVING_QP: f64 = 6.0;
/// At this quantiser even the lowest temporal layer has the codec's coarsest.
const MAX_QP: f64 = 58.0;
/// Complexity is averaged over so many frames, so that quality does not pulse...
const LONG_FRAMES: f64 = 48.0;
/// ...and over so few, so that a camera that starts to move does not flood the uplink.
const SHORT_FRAMES: f64 = 8.0;
/// The long average is kept within this factor of the short one.
const BAND: f64 = 1.4;
/// No frame of unchanged footage has over this many times the short average, so one that does counts at once.
const SPIKE: f64 = 2.5;
/// The most that the quantiser falls in a frame. On still footage each step down costs a burst of
/// bytes that the model does not foresee.
const MAX_FALL_QP: f64 = 0.25;

/// A mean that weighs all values alike until it has `memory` of them, and then forgets old ones.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Mean {
    pub value: f64,
    count: f64,
}

impl Mean {
    pub fn add(&mut self, value: f64, memory: f64) {
        self.count = (self.count + 1.0).min(memory);
        self.value += (value - self.value) / self.count;
    }
}

/// The complexity of so many bytes at a quantiser.
pub(crate) fn complexity(bytes: f64, qp: f64) -> f64 {
    bytes * (qp / HALVING_QP).exp2()
}

/// How many steps coarser a picture must be quantised to shrink from `bytes` to `target_bytes`.
pub(crate) fn steps_between(bytes: f64, target_bytes: f64) -> f64 {
    HALVING_QP * (bytes / target_bytes).log2()
}

/// Chooses the quantiser of one level, or of the base.
pub(crate) struct RateController {
    qp: f64,
    long: Mean,
    short: Mean,
}

impl RateController {
    /// Until it has seen a frame, it assumes that the whole sphere has this complexity.
    pub fn new(guess: f64) -> Self {
        let guess = Mean { value: guess, count: 0.0 };
        Self { qp: f64::NEG_INFINITY, long: guess, short: guess }
    }

    /// The quantiser for the next frame, of which the whole sphere should have `target_bytes`.
    pub fn next_qp(&mut self, target_bytes: f64, min_qp: f64) -> f64 {
        let wanted = steps_between(self.long.value, target_bytes);
        // The first frames say more than the guess did, and nobody has yet settled on their quality.
        let fall = if self.short.count < SHORT_FRAMES { 1.0 } else { MAX_FALL_QP };
        self.qp = wanted.max(self.qp - fall).max(min_qp).min(MAX_QP);
        self.qp
    }

    /// Lowers `target_bytes` to `most_bytes`, as far as that raises the quantiser by `steps` at most.
    pub fn limit(&self, target_bytes: f64, min_qp: f64, most_bytes: f64, steps: f64) -> f64 {
        let usual_bytes = target_bytes.min(self.long.value / complexity(1.0, min_qp));
        most_bytes.max(complexity(usual_bytes, -steps)).min(target_bytes)
    }

    /// How many steps finer the quantiser could be within `target_bytes`, if its limit allowed that.
    pub fn spare_qp(&self, target_bytes: f64) -> f64 {
        (self.qp - steps_between(self.long.value, target_bytes)).max(0.0)
    }

    /// The bytes a frame that the whole sphere is expected to have at the present quantiser.
    pub fn expected_bytes(&self) -> f64 {
        self.long.value / complexity(1.0, self.qp)
    }

    /// Learns the whole sphere's complexity in one frame.
    pub fn observe(&mut self, complexity: f64) {
        self.short.add(complexity, SHORT_FRAMES);
        self.short.value = self.short.value.max(complexity / SPIKE);
        self.long.add(complexity, LONG_FRAMES);
        self.long.value = self.long.value.clamp(self.short.value / BAND, self.short.value * BAND);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each frame's size over the target, on footage whose size halves every `halving` steps.
    fn run(control: &mut RateController, complexity_at_0: f64, halving: f64) -> Vec<f64> {
        let frame = |_| {
            let qp = control.next_qp(1000.0, 0.0);
            let bytes = complexity_at_0 / (qp / halving).exp2();
            control.observe(complexity(bytes, qp));
            bytes / 1000.0
        };
        (0..300).map(frame).collect()
    }

    #[test]
    fn it_settles_on_footage_that_its_model_does_not_fit_and_contains_a_tenfold_rise() {
        for halving in [4.0, 6.0, 9.0] {
            let (mut control, still) = (RateController::new(1e5), 1e3 * f64::exp2(28.0 / halving));
            assert!((run(&mut control, still, halving)[299] - 1.0).abs() < 0.05);
            let moving = run(&mut control, 10.0 * still, halving);
            let excess: f64 = moving[..30].iter().map(|share| share - 1.0).sum();
            assert!(excess < 45.0 && (moving[299] - 1.0).abs() < 0.05, "{halving}: {excess}");
        }
    }
}
