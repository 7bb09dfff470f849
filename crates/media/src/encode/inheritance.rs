//! How finely the frames of a moving tile are quantised, by how much of each is inherited.
//!
//! What a frame gets right, those that are predicted from it get for nothing, as far as they are like
//! it. x264's macroblock tree looks ahead for that. Here the frames to come are taken to be like the
//! last ones. So noise gets flatter quantisers than a clean pan, and a chain's end than its start.

use panorelay_proto::unit::Frame;

use super::gop::MOVING_LAYERS;
use super::params::params;
use super::rate::Mean;

/// Frames of the lowest layer over which the inherited share is averaged.
const MEMORY_FRAMES: f64 = 8.0;
/// The limits of that share.
const LEAST_SHARE: f64 = 0.05;
const MOST_SHARE: f64 = 0.95;

/// What one track's frames inherit, with three temporal layers.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Inheritance {
    /// The share of a keyframe's bytes that a frame of the lowest layer is spared.
    share: Option<Mean>,
}

impl Inheritance {
    /// Counts a predicted frame of the lowest layer.
    pub fn add(&mut self, bytes: f64, keyframe_bytes: f64) {
        let share = (1.0 - bytes / keyframe_bytes).clamp(LEAST_SHARE, MOST_SHARE);
        self.share.get_or_insert_default().add(share, MEMORY_FRAMES);
    }

    /// How much finer than its level a frame of a layer is quantised, if the next keyframe comes
    /// `frames_left` frames later. None until a frame has been counted.
    pub fn qp_offset(&self, layer: u8, frames_left: Frame) -> Option<f64> {
        let share = self.share?.value;
        let [one_on, two_on] = [0.25, 0.5].map(|distance| share.powf(distance));
        // How many frames' worth of picture each frame decides, itself included.
        let middle = 1.0 + one_on;
        let period = 1.0 + one_on + two_on * middle;
        let periods_left = (f64::from(frames_left) / f64::from(MOVING_LAYERS.period())).max(1.0);
        let lowest = period * (1.0 - share.powf(periods_left)) / (1.0 - share);
        let frames = [lowest, middle].get(usize::from(layer)).copied().unwrap_or(1.0);
        Some(params().inherited_qp * frames.log2())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn offsets(bytes: f64, frames_left: Frame) -> [f64; 3] {
        let mut inheritance = Inheritance::default();
        assert_eq!(inheritance.qp_offset(0, frames_left), None);
        inheritance.add(bytes, 100.0);
        [0, 1, 2].map(|layer| inheritance.qp_offset(layer, frames_left).unwrap())
    }

    #[test]
    fn references_are_finer_the_more_is_inherited_and_the_longer_their_chain_goes_on() {
        let [clean, ending, noisy] = [offsets(20.0, 48), offsets(20.0, 8), offsets(300.0, 48)];
        assert!(clean[0] > ending[0] + 1.0 && ending[0] > noisy[0] + 1.0);
        for [lowest, middle, highest] in [clean, ending, noisy] {
            assert!(lowest > middle && middle > 0.0 && highest == 0.0);
        }
    }
}
