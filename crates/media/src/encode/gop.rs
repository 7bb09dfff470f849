//! What holds from one keyframe of a track to the next.

use panorelay_proto::unit::{Frame, is_refresh};

use super::params::params;
use super::refreshes::Refreshes;
use super::resolution::Resolution;
use crate::codec::{Encoder, Layers};
use crate::{Picture, Size};

/// Temporal layers on moving footage. Deeper hierarchies cost more than their shorter chains save.
pub(super) const MOVING_LAYERS: Layers = Layers(3);

/// A group of pictures: a keyframe, and the frames up to the next.
pub(super) struct Gop {
    pub encoder: Box<dyn Encoder>,
    pub layers: Layers,
    pub is_still: bool,
    pub source_size: Size,
    pub resolution: Resolution,
    /// The picture at that resolution.
    pub scaled: Picture,
    pub keyframe: Frame,
    /// When the next keyframe is due. The base and still tiles plan none, unless the interval is fixed.
    pub due: Option<Frame>,
    pub keyframe_bytes: f64,
    /// The level's quantiser at the keyframe.
    pub keyframe_qp: f64,
    /// How much coarser than its level the track is quantised at this size.
    pub qp_offset: f64,
    /// The bytes of the lowest layer that the next frame's chain has after the keyframe.
    pub chain_bytes: f64,
    /// None unless the keyframe is a long-term reference.
    pub refreshes: Option<Refreshes>,
    /// Whether the track started or resumed with this group.
    pub is_first: bool,
    pub next: Frame,
}

impl Gop {
    pub fn is_refresh(&self, nth: Frame) -> bool {
        self.refreshes.is_some() && is_refresh(nth)
    }

    /// Whether its frames may be predicted from ones that are seconds old.
    pub fn reaches_far(&self) -> bool {
        self.refreshes.is_some() || self.layers > MOVING_LAYERS
    }
}

/// How much finer than its level the `nth` frame after a keyframe is quantised: the more frames are
/// predicted from it, the finer.
pub(super) fn layer_offset(layers: Layers, is_still: bool, nth: Frame) -> f64 {
    let (params, layer) = (params(), layers.of(nth));
    if layer > 0 {
        return params.layer_qp * f64::from(layers.0 - 1 - layer);
    }
    // On still footage the lowest layer lasts longer, even where the hierarchy can be no deeper.
    let above = if is_still { (layers.0 - 1).max(MOVING_LAYERS.0) } else { layers.0 - 1 };
    params.layer_qp * f64::from(above) + params.lowest_layer_qp
}
