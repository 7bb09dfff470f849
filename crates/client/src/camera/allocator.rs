//! Chooses the tiles that fit a bitrate. It is a pure function of plain data.
//!
//! As in an SFU's stream allocator (LiveKit, Jitsi), every tile gets a level before any gets the
//! next. A level that does not fit whole goes to the tiles that most viewers look at.

use panorelay_proto::catalog::Catalog;
use panorelay_proto::recording::RecordMode;
use panorelay_proto::sphere::Tile;
use panorelay_proto::unit::{Level, Track, Tracks};
use panorelay_proto::units::Rate;

use super::params::params;

/// What an allocation is made from.
pub(super) struct Allocator<'a> {
    /// Each track's bitrate, and whether it is being sent.
    pub catalog: &'a Catalog,
    /// The tracks that may be chosen.
    pub available: Tracks,
    /// By tile, about how many viewers look there.
    pub popularity: &'a [f32],
    /// A track is added only if all that goes before it, and itself, stays within this bitrate.
    pub add_limit: Rate,
    /// A track that is being sent is kept within this bitrate. It is above `add_limit`, as hysteresis.
    pub keep_limit: Rate,
    /// The bitrate of the base and the sound, on the way to both homes.
    pub essentials: Rate,
    pub record: RecordMode,
    /// What a level that is not whole leaves free, so that a queue or a recording's backlog drains.
    pub reserve: Rate,
}

impl Allocator<'_> {
    /// The tile tracks to send, the most important first.
    pub fn allocate(&self) -> Vec<Track> {
        let (mut chosen, mut spent) = (Vec::new(), self.essentials);
        for &level in self.order() {
            let tracks = self.ranked(level);
            if self.fits(spent + self.bitrate(level), self.is_whole(level)) {
                spent += self.bitrate(level);
                chosen.extend(tracks);
                continue;
            }
            if level != Level::Low {
                spent += self.reserve;
            }
            for track in tracks {
                spent += self.catalog.track(track).bitrate;
                if !self.fits(spent, self.catalog.is_sent(track)) {
                    break;
                }
                chosen.push(track);
            }
            break;
        }
        chosen
    }

    /// The levels, in the order in which they get the bandwidth.
    fn order(&self) -> &'static [Level] {
        use Level::{Low, Middle, Top};
        let top_fits_beside = |others: Rate| {
            self.fits(self.essentials + self.bitrate(Top) + others, self.is_whole(Top))
        };
        let most_of_middle = self.bitrate(Middle) * params().middle_beside_top;
        match self.record {
            RecordMode::Top if top_fits_beside(self.bitrate(Low)) => &[Low, Top, Middle],
            // The top level goes as the recording's backlog, in all that the low level leaves.
            RecordMode::Top => &[Low],
            RecordMode::Fit if top_fits_beside(self.bitrate(Low) + most_of_middle) => {
                &[Low, Top, Middle]
            }
            RecordMode::Fit | RecordMode::Off => &[Low, Middle, Top],
        }
    }

    fn fits(&self, bitrate: Rate, is_sent: bool) -> bool {
        bitrate <= if is_sent { self.keep_limit } else { self.add_limit }
    }

    fn tracks(&self, level: Level) -> impl Iterator<Item = Track> {
        let tiles = (0..self.popularity.len()).map(|index| Tile(index as u8));
        tiles.map(move |tile| Track::of(tile, level)).filter(|&it| self.available.contains(it))
    }

    fn bitrate(&self, level: Level) -> Rate {
        self.tracks(level).map(|track| self.catalog.track(track).bitrate).sum()
    }

    fn is_whole(&self, level: Level) -> bool {
        self.tracks(level).all(|track| self.catalog.is_sent(track))
    }

    /// A level's tracks, the most popular first. Starting a track costs its chain, so one that is
    /// being sent gives way only to one that is clearly more popular.
    fn ranked(&self, level: Level) -> Vec<Track> {
        let score = |track: Track| {
            let popularity = track.tile().map_or(0.0, |(tile, _)| self.popularity[tile.index()]);
            popularity * if self.catalog.is_sent(track) { params().incumbent_bonus } else { 1.0 }
        };
        let mut tracks: Vec<_> = self.tracks(level).collect();
        tracks.sort_by(|&a, &b| score(b).total_cmp(&score(a)));
        tracks
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::catalog::TrackInfo;
    use panorelay_proto::sample;

    use super::*;

    /// An 8K camera whose higher-numbered tiles are the more popular.
    struct Case {
        catalog: Catalog,
        popularity: Vec<f32>,
        record: RecordMode,
    }

    impl Case {
        fn new(record: RecordMode) -> Self {
            let mut catalog = Catalog::nominal(&sample::take());
            catalog.tracks.iter_mut().for_each(|info| info.frames = TrackInfo::NEVER);
            Self { catalog, popularity: (1..=32u8).map(f32::from).collect(), record }
        }

        /// Sends what is allocated, and returns how many tiles that is at each level.
        fn step(&mut self, mbps: f64) -> [usize; 3] {
            let chosen = Allocator {
                catalog: &self.catalog,
                available: sample::take().tracks().collect(),
                popularity: &self.popularity,
                add_limit: Rate::mbps(mbps * 0.9),
                keep_limit: Rate::mbps(mbps * 0.95),
                essentials: Rate::mbps(2.0),
                record: self.record,
                reserve: Rate::ZERO,
            }
            .allocate();
            for (track, info) in (0..).map(Track).zip(&mut self.catalog.tracks) {
                let is_chosen = chosen.contains(&track);
                info.frames = if is_chosen { TrackInfo::ALWAYS } else { TrackInfo::NEVER };
            }
            Level::ALL.map(|level| self.catalog.level(level).filter(|it| it.is_sent()).count())
        }

        fn sends_middle(&self, tile: u8) -> bool {
            self.catalog.is_sent(Track::of(Tile(tile), Level::Middle))
        }
    }

    #[test]
    fn no_level_is_begun_before_the_one_below_covers_the_sphere() {
        let tiles = |mbps| Case::new(RecordMode::Off).step(mbps);
        assert_eq!(tiles(2.0), [0, 0, 0]);
        assert!(matches!(tiles(8.0), [1..32, 0, 0]));
        assert!(matches!(tiles(20.0), [32, 1..32, 0]));
        assert!(matches!(tiles(70.0), [32, 32, 1..32]));
        assert_eq!(tiles(130.0), [32; 3]);
    }

    #[test]
    fn a_partial_level_follows_the_viewers_but_not_every_glance() {
        let mut case = Case::new(RecordMode::Off);
        let [_, middle, _] = case.step(20.0);
        let weakest = case.popularity[32 - middle];
        assert!(case.sends_middle(31) && !case.sends_middle(0));
        case.popularity[0] = weakest * 1.1;
        case.step(20.0);
        assert!(!case.sends_middle(0));
        case.popularity[0] = 100.0;
        case.step(20.0);
        assert!(case.sends_middle(0));
    }

    #[test]
    fn a_wavering_estimate_changes_nothing() {
        let mut case = Case::new(RecordMode::Off);
        let first = case.step(30.0);
        assert!([29.0, 30.0, 29.0, 30.0].into_iter().all(|mbps| case.step(mbps) == first));
    }

    #[test]
    fn a_recording_of_the_top_level_goes_before_the_middle_but_never_the_low() {
        let tiles = |mbps| Case::new(RecordMode::Top).step(mbps);
        assert!(matches!(tiles(90.0), [32, 1..32, 32]));
        assert_eq!(tiles(76.0), [32, 0, 0]);
    }
}
