//! Which tracks nobody wants, so that the camera neither encodes nor sends them.

use panorelay_proto::catalog::{Catalog, TrackInfo};
use panorelay_proto::recording::RecordMode;
use panorelay_proto::unit::{Level, Track, Tracks};
use panorelay_proto::units::Time;

use super::params::params;

/// A link that has needed a level for seconds will likely need it again, so that lingers this many times as
/// long as one which a newcomer has only passed through.
const LONG_LINGER: f64 = 15.0;

#[derive(Clone, Copy)]
struct TrackTimes {
    /// Since when it has been wanted without a break, and until when it goes on.
    wanted_since: Time,
    until: Time,
    last_idle: Option<Time>,
}

pub(super) struct Demand {
    /// The tracks that viewers may want, as the ingest last reported.
    pub of_viewers: Tracks,
    /// The tracks that neither they nor the recording have lately wanted. The low level is never among them.
    pub idle: Tracks,
    times: Vec<TrackTimes>,
}

impl Demand {
    /// Every track is wanted at first, so that its bitrate and its size become known.
    pub fn new(now: Time, tracks: usize) -> Self {
        let until = now + params().unwanted_linger;
        Self {
            of_viewers: Tracks::default(),
            idle: Tracks::default(),
            times: vec![TrackTimes { wanted_since: until, until, last_idle: None }; tracks],
        }
    }

    /// Whether a track is idle, or may still be starting again. Its absence then says nothing of the uplink.
    pub fn was_lately_idle(&self, now: Time, track: Track) -> bool {
        self.times[track.index()]
            .last_idle
            .is_some_and(|idle_at| now - idle_at < params().unwanted_linger)
    }

    pub fn update(&mut self, now: Time, record: RecordMode, catalog: &Catalog) {
        let has_whole_top = catalog.level(Level::Top).all(TrackInfo::is_sent);
        let is_needed = |level| match level {
            Level::Low => true,
            Level::Middle => record == RecordMode::Fit && !has_whole_top,
            Level::Top => record.is_on(),
        };
        let linger = params().unwanted_linger;
        self.idle = Tracks::default();
        for (track, times) in (0..).map(Track).zip(&mut self.times) {
            if self.of_viewers.contains(track) || track.tile().is_none_or(|it| is_needed(it.1)) {
                let factor =
                    if now - times.wanted_since > linger * 0.5 { LONG_LINGER } else { 1.0 };
                times.until = times.until.max(now + linger * factor);
                continue;
            }
            times.wanted_since = times.wanted_since.max(now);
            if now > times.until {
                self.idle.insert(track);
                times.last_idle = Some(now);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::sample;
    use panorelay_proto::sphere::Tile;

    use super::*;

    #[test]
    fn a_track_lingers_for_a_minute_once_it_has_been_wanted_for_seconds() {
        let (catalog, track) =
            (Catalog::nominal(&sample::take()), Track::of(Tile(3), Level::Middle));
        let seconds_on = |wanted_s: std::ops::RangeInclusive<i64>| {
            let mut demand = Demand::new(Time(0), catalog.tracks.len());
            let is_on = |second: &i64| {
                demand.of_viewers = Tracks::from_iter(wanted_s.contains(second).then_some(track));
                demand.update(Time(second * 1_000_000), RecordMode::Off, &catalog);
                !demand.idle.contains(track)
            };
            Vec::from_iter((0..100).filter(is_on))
        };
        assert_eq!(seconds_on(10..=11), Vec::from_iter((0..=4).chain(10..=15)));
        assert_eq!(seconds_on(10..=13), Vec::from_iter((0..=4).chain(10..=73)));
    }
}
