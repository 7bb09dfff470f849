//! What every codec's encoder is told, and what it gives back.

use panorelay_proto::unit::Frame;

use crate::{Error, Picture, Size};

/// The coarsest quantiser. All quantisers here are on H.264's scale, where 6 more doubles the step.
pub const MAX_QP: f64 = 51.0;

/// A number of dyadic temporal layers, as in WebRTC's `L1T3`: each layer doubles the frame rate, and a
/// frame is predicted from the latest one of a lower layer, or for layer 0 from the last of layer 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Layers(pub u8);

impl Layers {
    /// Frames from one frame of layer 0 to the next.
    pub fn period(self) -> Frame {
        1 << (self.0 - 1)
    }

    /// How many frames before the `nth` after a keyframe its parent lies.
    pub fn distance(self, nth: Frame) -> Frame {
        1 << (nth | self.period()).trailing_zeros()
    }

    /// The layer of the `nth` frame after a keyframe.
    pub fn of(self, nth: Frame) -> u8 {
        (self.period() / self.distance(nth)).ilog2() as u8
    }
}

/// One encoded picture.
pub struct Coded {
    /// The unit's bytes.
    pub bytes: Vec<u8>,
    /// The mean squared error of its luma against the picture that was given, or that of a recent one like it.
    pub mse: f64,
}

/// One track's encoder, for one size and one number of layers.
pub trait Encoder: Send {
    /// Encodes the picture that comes `nth` after the last keyframe; with 0, a keyframe, which may
    /// be asked for at any time. The unit depends on its chain under [`Layers`] and on nothing else.
    fn encode(&mut self, picture: &Picture, nth: Frame, qp: f64) -> Result<Coded, Error>;

    /// Has the next picture, which must be of layer 0, predicted straight from the keyframe. The encoder
    /// must keep that as a long-term reference, and have made one frame of layer 0 since.
    fn refresh(&mut self) -> Result<(), Error>;

    /// Says how much an error counts at each height of the picture, from 0 at the top to 1. An encoder that can do so
    /// then quantises rows accordingly, and weighs the error that it reports.
    fn weigh_rows(&mut self, _weight_at: &dyn Fn(f64) -> f64) {}
}

/// The last error that was measured in each temporal layer, for an encoder that measures only some pictures.
#[derive(Default)]
pub(super) struct LayerErrors(Vec<f64>);

impl LayerErrors {
    /// The error is measured in one of so many pictures. It is odd, so that each temporal layer has its turn.
    const MEASURED_EVERY: Frame = 7;

    pub fn is_measured(nth: Frame) -> bool {
        nth.is_multiple_of(Self::MEASURED_EVERY)
    }

    /// The error that stands for the `nth` picture after a keyframe, given its own if that was measured.
    pub fn latest(&mut self, layers: Layers, nth: Frame, measured: Option<f64>) -> f64 {
        let layer = usize::from(layers.of(nth));
        if let Some(mse) = measured {
            self.0.resize(layers.0.into(), mse);
            self.0[layer] = mse;
        }
        self.0[layer]
    }
}

/// A picture from three planes whose rows lie so many bytes apart.
pub(super) fn gather(size: Size, planes: [(&[u8], usize); 3]) -> Picture {
    let mut picture = Picture::new(size);
    for (plane, (to, (from, stride))) in picture.planes_mut().into_iter().zip(planes).enumerate() {
        let width = size.of_plane(plane).width;
        for (to, from) in to.chunks_mut(width).zip(from.chunks(stride)) {
            to.copy_from_slice(&from[..width]);
        }
    }
    picture
}

/// The mean squared error of 8-bit samples that have this peak signal-to-noise ratio.
pub(super) fn mse_of(psnr_db: f64) -> f64 {
    255.0 * 255.0 / 10_f64.powf(psnr_db / 10.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn three_layers_are_as_in_l1t3() {
        assert_eq!([1, 2, 3, 4, 5, 8].map(|nth| Layers(3).of(nth)), [2, 1, 2, 0, 2, 0]);
        assert_eq!([1, 2, 3, 4, 5, 8].map(|nth| Layers(3).distance(nth)), [1, 2, 1, 4, 1, 4]);
    }
}
