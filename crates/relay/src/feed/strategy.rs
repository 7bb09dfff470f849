//! The choice between following the gaze and the baselines that benchmarks compare it with.

use serde::{Deserialize, Serialize};

/// How tiles are chosen and entered. All but the first are baselines, for benchmarks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Strategy {
    /// Follow the gaze, and enter a tile at once by its chain.
    #[default]
    Chain,
    /// Follow the gaze, but enter a tile only at its next keyframe.
    Keyframe,
    /// Send the whole sphere at the one level that fits.
    Sphere,
}
