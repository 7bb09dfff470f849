//! What a camera declares when a take begins.

use serde::{Deserialize, Serialize};

use crate::sphere::Layout;
use crate::unit::{Frame, Level, MAX_CHAIN_FRAMES, TakeId, Track, USUAL_CHAIN_FRAMES};
use crate::units::{Rate, TimeDelta};

/// The facts that stay fixed for a whole take.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Take {
    /// The take's id.
    pub id: TakeId,
    /// How the sphere is tiled.
    pub layout: Layout,
    /// Frames a second.
    pub fps: f64,
    /// The base's nominal rate.
    pub base_rate: Rate,
    /// The whole sphere's nominal rate at each level, lowest first.
    pub level_rates: [Rate; 3],
    /// How to decode the take's video. None for the synthetic source, which has no pictures.
    pub pictures: Option<Pictures>,
    /// Whether each frame has a unit on [`Track::SOUND`].
    pub sound: bool,
}

/// How a take's video is coded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pictures {
    /// A WebCodecs codec string. Every keyframe carries the headers that its decoder needs.
    pub codec: String,
    /// Pixels around the horizon at the source, which no track exceeds. Each keyframe states its
    /// own size, which may differ from the one before.
    #[serde(default)]
    pub width: u16,
    /// The farthest that a unit lies from its keyframe, if that is beyond [`USUAL_CHAIN_FRAMES`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub chain_frames: Option<Frame>,
    /// Whether a frame that is recorded at a higher level has every tile at the low level too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    #[cfg_attr(target_family = "wasm", serde(skip))]
    pub records_low: bool,
}

impl Take {
    /// Its pictures, if its units can be decoded. A synthetic take may declare its chains, and no codec.
    pub fn coded_pictures(&self) -> Option<&Pictures> {
        self.pictures.as_ref().filter(|pictures| !pictures.codec.is_empty())
    }

    /// The take as a camera declares it if it records. Pictures get the low level recorded too, without
    /// which a replay has next to no tiles on a thin link (`journal/replay-low-level.md`).
    pub fn for_recording(&self) -> Self {
        let recorded = |it: Pictures| Pictures { records_low: !it.codec.is_empty(), ..it };
        Self { pictures: self.pictures.clone().map(recorded), ..self.clone() }
    }

    /// Whether a frame that is recorded at `level` has its tiles at `other`.
    pub fn records(&self, level: Option<Level>, other: Level) -> bool {
        let has_low = self.pictures.as_ref().is_some_and(|it| it.records_low);
        level.is_some_and(|level| level == other || (has_low && other == Level::Low))
    }

    /// Whether the take is within a relay's limits. Checked wherever one arrives from the network.
    pub fn is_valid(&self) -> bool {
        let sane = |rate: &Rate| (Rate(1)..=Rate::mbps(2000.0)).contains(rate);
        self.layout.is_valid()
            && self.id.0 < 1 << 53
            && (0.1..=480.0).contains(&self.fps)
            && sane(&self.base_rate)
            && self.level_rates.iter().all(sane)
            && self.pictures.as_ref().is_none_or(|pictures| pictures.codec.len() <= 64)
            && (USUAL_CHAIN_FRAMES..=MAX_CHAIN_FRAMES).contains(&self.chain_frames())
    }

    /// The farthest that any of its units lies from its keyframe.
    pub fn chain_frames(&self) -> Frame {
        self.pictures.as_ref().and_then(|it| it.chain_frames).unwrap_or(USUAL_CHAIN_FRAMES)
    }

    /// The time from one frame to the next.
    pub fn frame_interval(&self) -> TimeDelta {
        TimeDelta::secs(1.0 / self.fps)
    }

    /// One more than the highest track number.
    pub fn track_count(&self) -> usize {
        2 + 3 * self.layout.tile_count()
    }

    /// Every track that it has.
    pub fn tracks(&self) -> impl DoubleEndedIterator<Item = Track> + use<> {
        let sound = self.sound;
        (0..self.track_count() as u16).map(Track).filter(move |&t| sound || t != Track::SOUND)
    }

    /// One tile's nominal rate at a level.
    pub fn tile_rate(&self, level: Level) -> Rate {
        self.level_rates[level.index()] * (1.0 / self.layout.tile_count() as f64)
    }

    /// Whether the base is under a hundredth of the top level, as that of real pictures is. A few times
    /// its bitrate is then a poor guess of a viewer's link, so a newcomer's is measured first.
    pub fn has_slight_base(&self) -> bool {
        self.base_rate * 100.0 < self.level_rates[Level::Top.index()]
    }

    /// The nominal rate of all tracks together.
    pub fn full_rate(&self) -> Rate {
        self.level_rates.iter().fold(self.base_rate, |sum, &rate| sum + rate)
    }
}
