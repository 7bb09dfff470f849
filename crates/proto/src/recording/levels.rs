//! At which level each frame of a take is recorded.

use serde::{Deserialize, Serialize};

/// Whether a take is recorded, and at which level.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RecordMode {
    /// It is not.
    #[default]
    Off,
    /// At the top level, however late the uplink makes that.
    Top,
    /// Each frame at the best level at which the uplink has carried all its tiles.
    Fit,
}

impl RecordMode {
    /// Whether the take is recorded at all.
    pub fn is_on(self) -> bool {
        self != Self::Off
    }
}
