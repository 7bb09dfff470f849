//! A keyframe that is coded coarsely to fit a budget, and sharpened by the frames that follow it.

use crate::{Error, Picture, h264};

/// A picture's size halves for about so many steps of the quantiser.
const HALVING_STEPS: f64 = 7.0;
/// The share of the keyframe's budget that a frame may spend on sharpening. The rest is for what has moved.
const SHARPENING_SHARE: f64 = 0.8;
/// Predicted frames ignore small errors that a keyframe would code. Ending this much finer makes
/// up for it; without, a still picture stays 1.5 dB worse until the next keyframe.
const OVERSHOOT: u8 = 2;

/// The most bytes in a keyframe, and in each frame that sharpens it.
#[derive(Clone, Copy)]
pub(crate) struct Budget {
    pub keyframe_bytes: usize,
    pub sharpening_bytes: usize,
}

/// The way from a coarse keyframe back to the quality that a whole one would have had.
pub(crate) struct Refinement {
    /// What a frame may spend on sharpening.
    step_bytes: f64,
    /// The quantiser of the last frame of the lowest layer.
    quantiser: u8,
    /// About how large a keyframe would be at that quantiser.
    keyframe_bytes: f64,
    goal: u8,
}

impl Refinement {
    /// Encodes again, until it fits or can be no coarser, a keyframe that was too large at `usual`.
    pub fn begin(
        codec: &mut h264::Encoder,
        picture: &Picture,
        usual: u8,
        keyframe: &mut Vec<u8>,
        budget: Budget,
    ) -> Result<Self, Error> {
        let (mut quantiser, budget_bytes) = (usual, budget.keyframe_bytes as f64);
        while keyframe.len() as f64 > budget_bytes && quantiser < h264::COARSEST {
            let steps = HALVING_STEPS * (keyframe.len() as f64 / budget_bytes).log2();
            quantiser = quantiser.saturating_add((steps.round() as u8).max(1)).min(h264::COARSEST);
            *keyframe = codec.encode(picture, 0, quantiser)?;
        }
        let (keyframe_bytes, goal) = (keyframe.len() as f64, usual - OVERSHOOT);
        let step_bytes = (SHARPENING_SHARE * budget_bytes).min(budget.sharpening_bytes as f64);
        Ok(Self { step_bytes, quantiser, keyframe_bytes, goal })
    }

    /// The quantiser for the next frame, which is of `layer` and would otherwise have `usual`.
    pub fn next(&mut self, layer: u8, usual: u8) -> u8 {
        if self.quantiser == self.goal {
            return usual;
        }
        // Only the lowest layer lasts, so what another spent on sharpening would be lost.
        if layer > 0 {
            return self.quantiser.max(usual);
        }
        // Sharpening costs about the difference between keyframes at the two quantisers.
        let growth = 1.0 + self.step_bytes / self.keyframe_bytes;
        let steps = ((HALVING_STEPS * growth.log2()) as u8).clamp(1, self.quantiser - self.goal);
        self.quantiser -= steps;
        self.keyframe_bytes *= (f64::from(steps) / HALVING_STEPS).exp2();
        self.quantiser
    }
}
