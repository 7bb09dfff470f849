//! What the viewers watch, as the homes report it.
//!
//! The ingest reports for all of them, unless the relays have split into two groups with a home in each.
//! The second home then reports for its own group, and gets its tiles from the camera.

use panorelay_proto::unit::Tracks;

/// One home's report.
#[derive(Clone, Debug, Default)]
pub(super) struct Audience {
    /// The tracks that any viewer is being sent.
    pub watched: Tracks,
    /// By tile, how many viewers are being sent it.
    pub viewers: Vec<u32>,
    /// The tracks that any viewer may soon want.
    pub wanted: Tracks,
}

impl Audience {
    pub fn merge(&mut self, other: &Self) {
        self.watched.merge(&other.watched);
        self.wanted.merge(&other.wanted);
        self.viewers.resize(self.viewers.len().max(other.viewers.len()), 0);
        for (sum, &viewers) in self.viewers.iter_mut().zip(&other.viewers) {
            *sum = sum.saturating_add(viewers);
        }
    }
}
