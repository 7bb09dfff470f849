//! Which tracks nobody wants, so that the camera neither encodes nor sends them.

use panorelay_proto::catalog::{Catalog, TrackInfo};
use panorelay_proto::recording::RecordMode;
use panorelay_proto::unit::{Level, Track, Tracks};
use panorelay_proto::units::Time;

use super::params::params;

pub(super) struct Demand {
    /// The tracks that viewers may want, as the ingest last reported.
    pub of_viewers: Tracks,
    /// The tracks that neither they nor the recording have lately wanted. The low level is never among them.
    pub idle: Tracks,
    /// By track, when it was last wanted, and when it was last idle.
    times: Vec<(Time, Option<Time>)>,
}

impl Demand {
    /// Every track is wanted at first, so that its bitrate and its size become known.
    pub fn new(now: Time, tracks: usize) -> Self {
        Self {
            of_viewers: Tracks::default(),
            idle: Tracks::default(),
            times: vec![(now, None); tracks],
        }
    }

    /// Whether a track is idle, or may still be starting again. Its absence then says nothing of the uplink.
    pub fn was_lately_idle(&self, now: Time, track: Track) -> bool {
        self.times[track.index()].1.is_some_and(|idle_at| now - idle_at < params().unwanted_linger)
    }

    pub fn update(&mut self, now: Time, record: RecordMode, catalog: &Catalog) {
        let has_whole_top = catalog.level(Level::Top).all(TrackInfo::is_sent);
        let is_needed = |level| match level {
            Level::Low => true,
            Level::Middle => record == RecordMode::Fit && !has_whole_top,
            Level::Top => record.is_on(),
        };
        self.idle = Tracks::default();
        for (track, (wanted_at, idle_at)) in (0..).map(Track).zip(&mut self.times) {
            if self.of_viewers.contains(track) || track.tile().is_none_or(|it| is_needed(it.1)) {
                *wanted_at = now;
            } else if now - *wanted_at > params().unwanted_linger {
                self.idle.insert(track);
                *idle_at = Some(now);
            }
        }
    }
}
