//! When a long-lived keyframe has grown stale.
//!
//! Whatever has changed for good since the keyframe, such as the light or a chair, is coded again in every
//! refresh frame. As in the ski rental problem, a new keyframe is due once that has cost as much as one.

/// What moves in a still picture is taken to cost a refresh frame no more than this share of the keyframe.
const MOVING_SHARE: f64 = 0.25;

/// The refresh frames since one keyframe.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Refreshes {
    /// What one would cost if the keyframe were new.
    fresh_bytes: Option<f64>,
    excess_bytes: f64,
}

impl Refreshes {
    /// Counts one of so many bytes.
    pub fn add(&mut self, bytes: f64, keyframe_bytes: f64) {
        let fresh_bytes = self.fresh_bytes.get_or_insert(bytes.min(keyframe_bytes * MOVING_SHARE));
        self.excess_bytes = (self.excess_bytes + bytes - *fresh_bytes).max(0.0);
    }

    /// What they have cost beyond those of a new keyframe.
    pub fn excess_bytes(self) -> f64 {
        self.excess_bytes
    }
}
