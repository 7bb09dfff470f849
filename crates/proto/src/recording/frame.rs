//! One frame of a recording, as it is stored and copied.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::take::Take;
use crate::unit::{Frame, Level, Track, Unit};

/// The tracks of a frame that is recorded at `level`, in ascending order: the base, the sound, and
/// every tile at that level and [perhaps the low one](Take::records).
pub fn recorded_tracks(
    take: &Take,
    level: Option<Level>,
) -> impl DoubleEndedIterator<Item = Track> + use<> {
    let is_recorded = Level::ALL.map(|other| take.records(level, other));
    take.tracks().filter(move |track| track.tile().is_none_or(|(_, it)| is_recorded[it.index()]))
}

/// The BLAKE3 hash of a recorded frame. Checksums would not do: a camera can make two of them agree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrameDigest([u32; 8]);

/// One frame's unit of every recorded track. It is stored and copied whole.
///
/// Just after a change of level, a tile's parent lies in a frame that was recorded at another
/// level. The frame then carries that tile's whole chain, so no keyframe has to be waited for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecordedFrame {
    /// The frame's number.
    pub frame: Frame,
    /// The ancestors that the frame carries after a change of level, parents before their children;
    /// then the frame's own units, by ascending track.
    pub units: Arc<[Arc<Unit>]>,
}

impl RecordedFrame {
    /// The size of its units.
    pub fn bytes(&self) -> usize {
        self.units.iter().map(|unit| unit.header.size as usize).sum()
    }

    /// The hash of its units, each with its header.
    pub fn digest(&self) -> FrameDigest {
        let mut encoded = Vec::new();
        self.units.iter().for_each(|unit| unit.encode(&mut encoded));
        let hash = blake3::hash(&encoded);
        let words = hash.as_bytes().as_chunks().0;
        FrameDigest(std::array::from_fn(|word| u32::from_be_bytes(words[word])))
    }

    /// The best level of its tiles; none if it has only the base and the sound.
    pub fn level(&self) -> Option<Level> {
        Some(self.units.last()?.header.track.tile()?.1)
    }

    /// Its units, without those of a low level that is recorded beside a better one.
    pub fn best_units(&self) -> impl Iterator<Item = &Unit> + Clone {
        let is_best =
            |unit: &&Unit| unit.header.track.tile().is_none_or(|it| Some(it.1) == self.level());
        self.units.iter().map(|unit| &**unit).filter(is_best)
    }

    /// Splits the units into the carried ancestors and the frame's own.
    pub fn split(&self) -> (&[Arc<Unit>], &[Arc<Unit>]) {
        self.units.split_at(self.units.partition_point(|unit| unit.header.frame < self.frame))
    }

    /// Whether the frame's own units are exactly those of one level. Checked wherever a frame
    /// arrives.
    pub fn is_whole(&self, take: &Take) -> bool {
        let (ancestors, own) = self.split();
        let expected = recorded_tracks(take, self.level()).map(|track| (track, self.frame));
        own.iter().map(|unit| (unit.header.track, unit.header.frame)).eq(expected)
            && ancestors.iter().all(|unit| unit.header.frame < self.frame)
    }
}
