//! What the viewers watch, as the homes report it.
//!
//! The ingest reports for all of them, unless the relays have split into two groups with a home in each.
//! The second home then reports for its own group, and gets its tiles from the camera.

use panorelay_proto::unit::Tracks;

use super::Camera;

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
    fn merge(&mut self, other: &Self) {
        self.watched.merge(&other.watched);
        self.wanted.merge(&other.wanted);
        self.viewers.resize(self.viewers.len().max(other.viewers.len()), 0);
        for (sum, &viewers) in self.viewers.iter_mut().zip(&other.viewers) {
            *sum = sum.saturating_add(viewers);
        }
    }
}

impl Camera {
    /// Takes the report of the home at `index`. That of a second home counts only if it `is_stranded`.
    pub(super) fn on_audience(&mut self, index: usize, audience: Audience, is_stranded: bool) {
        if index == 0 && !is_stranded {
            (self.audience, self.homes[index].stranded) = (audience, None);
        } else {
            self.homes[index].stranded = is_stranded.then_some(audience);
        }
        let mut all = self.audience.clone();
        self.homes.iter().filter_map(|home| home.stranded.as_ref()).for_each(|it| all.merge(it));
        self.tracks.demand.of_viewers = all.wanted;
        self.tracks.popularity.viewers = all.viewers;
        self.watched = all.watched;
        self.homes.iter_mut().for_each(|home| home.filter.watch(self.watched));
    }
}
