//! The unit: one immutable frame of one track, which names the frame it is predicted from.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::sphere::{Layout, Tile};
use crate::units::Time;

/// A frame's number within its take, from 0. The camera alone numbers frames.
pub type Frame = u32;

/// The largest unit that any peer accepts.
pub const MAX_UNIT_BYTES: u32 = 4 << 20;

/// The farthest that a unit may lie from its keyframe. It bounds every cache and every chain.
pub const MAX_CHAIN_FRAMES: Frame = 512;

/// The farthest that a unit lies from its keyframe, unless its take declares otherwise.
pub const USUAL_CHAIN_FRAMES: Frame = 128;

/// On still footage a tile's keyframe lives long, and every so many frames a *refresh frame* is predicted
/// straight from it. A viewer that has the keyframe can thus enter the tile with a few small units.
pub const REFRESH_FRAMES: Frame = 32;

/// Whether the `nth` frame after a long-lived keyframe is a refresh frame. Each has the place in its round
/// that the first frame of the lowest temporal layer has in the keyframe's.
pub fn is_refresh(nth: Frame) -> bool {
    nth > REFRESH_FRAMES && nth % REFRESH_FRAMES == 4
}

/// The longest that a keyframe lives at a frame rate. A recording that loses one lacks all that follows it,
/// so it is 18 s at most.
pub fn longest_keyframe_interval(fps: f64) -> Frame {
    ((18.0 * fps) as Frame).clamp(1, MAX_CHAIN_FRAMES)
}

/// One unbroken run of a camera in a call. A later take has a larger number, below 2^53.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct TakeId(pub u64);

/// The quality of a tile. Every level is sharper than the base.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Level {
    /// The lowest level.
    Low,
    /// The level between the other two.
    Middle,
    /// The camera's full resolution.
    Top,
}

impl Level {
    /// Every level, lowest first.
    pub const ALL: [Self; 3] = [Self::Low, Self::Middle, Self::Top];

    /// The level's name in logs and reports.
    pub fn name(self) -> &'static str {
        ["low", "middle", "top"][self.index()]
    }

    /// The level's index in a table with an entry for each level.
    #[inline]
    pub fn index(self) -> usize {
        self as usize
    }
}

/// The base, the sound, one tile at one level, or the camera's own stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Track(pub u16);

impl Track {
    /// The whole sphere at low resolution, which every viewer always gets.
    pub const BASE: Self = Self(0);
    /// The sound that goes with each frame. Every unit of it is a keyframe.
    pub const SOUND: Self = Self(1);
    /// The camera's own H.264, unchanged, which some viewers take in place of tiles. Each unit but a keyframe is
    /// predicted from the frame before. It is none of its take's tracks, and is never recorded.
    pub const ORIGINAL: Self = Self(2 + 3 * Layout::MAX_TILES as u16);

    /// One tile at one level.
    #[inline]
    pub fn of(tile: Tile, level: Level) -> Self {
        Self(2 + u16::from(tile.0) * 3 + level as u16)
    }

    /// The tile and level, if this is a tile's track.
    #[inline]
    pub fn tile(self) -> Option<(Tile, Level)> {
        let index = self.0.checked_sub(2).filter(|_| self != Self::ORIGINAL)?;
        Some((Tile((index / 3) as u8), Level::ALL[usize::from(index % 3)]))
    }

    /// Whether this is the base or the sound, which are never dropped to save bandwidth.
    #[inline]
    pub fn is_essential(self) -> bool {
        self <= Self::SOUND
    }

    /// The track's index in a table with an entry for each track.
    #[inline]
    pub fn index(self) -> usize {
        self.0.into()
    }

    /// Its index in a table for a take's `track_count` tracks and then [`Self::ORIGINAL`], if it is one of those.
    #[inline]
    pub fn slot(self, track_count: usize) -> Option<usize> {
        (self.index() < track_count || self == Self::ORIGINAL)
            .then(|| self.index().min(track_count))
    }
}

/// A set of tracks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tracks([u64; 13]);

impl Tracks {
    /// Whether a track is in it.
    pub fn contains(&self, track: Track) -> bool {
        self.0.get(track.index() / 64).is_some_and(|word| word >> (track.0 % 64) & 1 == 1)
    }

    /// Adds a track, unless no take can have it.
    pub fn insert(&mut self, track: Track) {
        if let Some(word) = self.0.get_mut(track.index() / 64) {
            *word |= 1 << (track.0 % 64);
        }
    }

    /// The tracks that are not in `other`.
    pub fn without(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] & !other.0[index]))
    }

    /// Adds every track of `other`.
    pub fn merge(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(word, more)| *word |= more);
    }

    /// Its tracks, in ascending order.
    pub fn to_vec(self) -> Vec<Track> {
        (0..64 * self.0.len() as u16).map(Track).filter(|&track| self.contains(track)).collect()
    }
}

/// Tracks that no take can have are left out.
impl FromIterator<Track> for Tracks {
    fn from_iter<I: IntoIterator<Item = Track>>(tracks: I) -> Self {
        let mut set = Self::default();
        for track in tracks {
            set.insert(track);
        }
        set
    }
}

/// Names a unit within its take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct UnitId {
    /// Its track.
    pub track: Track,
    /// Its frame.
    pub frame: Frame,
}

/// A unit's metadata: everything but its payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// Its take.
    pub take: TakeId,
    /// Its track.
    pub track: Track,
    /// Its frame.
    pub frame: Frame,
    /// The earlier frame of the same track that it is predicted from; none for a keyframe.
    pub parent: Option<Frame>,
    /// When the frame was captured, on the camera's clock. Never negative.
    pub captured: Time,
    /// The payload's length: from 1 to [`MAX_UNIT_BYTES`].
    pub size: u32,
    /// The CRC-32C of the payload.
    pub checksum: u32,
}

impl Header {
    /// Its name within the take.
    #[inline]
    pub fn id(&self) -> UnitId {
        UnitId { track: self.track, frame: self.frame }
    }

    /// Whether it is a [refresh frame](REFRESH_FRAMES).
    pub fn is_refresh(&self) -> bool {
        self.parent.is_some_and(|parent| is_refresh(self.frame.saturating_sub(parent)))
    }
}

/// One frame of one track. Any copy is as good as any other.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unit {
    /// The unit's metadata.
    pub header: Header,
    /// The codec's bytes. The simulator's units are *hollow*: they have a size and no bytes.
    pub bytes: Bytes,
}

impl Unit {
    /// Gives `bytes` a header, with their size and checksum.
    pub fn seal(
        take: TakeId,
        UnitId { track, frame }: UnitId,
        parent: Option<Frame>,
        captured: Time,
        bytes: Bytes,
    ) -> Self {
        let (size, checksum) = (bytes.len() as u32, checksum(&bytes));
        Self { header: Header { take, track, frame, parent, captured, size, checksum }, bytes }
    }

    /// A unit of the simulator's, which carries sizes in place of bytes.
    pub fn hollow(header: Header) -> Self {
        Self { header, bytes: Bytes::new() }
    }
}

/// The checksum of a unit's bytes.
#[cfg(not(target_family = "wasm"))]
pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// The checksum of a unit's bytes. Without SIMD, `crc_fast` would bring 700 kB of tables.
#[cfg(target_family = "wasm")]
pub fn checksum(bytes: &[u8]) -> u32 {
    static CRC_32C: crc::Crc<u32> = crc::Crc::<u32>::new(&crc::CRC_32_ISCSI);
    CRC_32C.checksum(bytes)
}
