//! When each unit that a viewer or a disk holds could first be decoded.

use panorelay_proto::unit::{Frame, TakeId, Track, UnitId};
use panorelay_proto::units::Time;
use rustc_hash::FxHashMap;

use crate::history::{CameraLog, Kept};

/// The good units of one viewer, disk or recording.
#[derive(Debug, Default)]
pub struct Chains {
    units: FxHashMap<(TakeId, Track, Frame), Held>,
    /// The bytes of those units, each counted once.
    pub firsts: Vec<(Time, u32)>,
}

#[derive(Clone, Copy, Debug)]
pub struct Held {
    /// When it first came.
    pub came: Time,
    /// When it and its whole chain had come; never, if they did not.
    pub ready: Time,
}

impl Chains {
    /// A copy is good if its parent, size and checksum are those that the camera made.
    pub fn new(camera: &CameraLog, copies: impl Iterator<Item = (Time, Kept)>) -> Self {
        let mut good: Vec<_> = copies.filter(|(_, copy)| is_genuine(camera, copy)).collect();
        // A parent has a lower number, so this order meets it before its children.
        good.sort_by_key(|&(came, Kept(_, _, frame, _))| (frame, came));
        let mut chains = Self::default();
        chains.units.reserve(good.len());
        for (came, Kept(take, track, frame, made)) in good {
            let ancestors = made.parent(frame).map_or(came, |p| chains.get(take, track, p).ready);
            chains.units.entry((take, track, frame)).or_insert_with(|| {
                chains.firsts.push((came, made.1));
                Held { came, ready: came.max(ancestors) }
            });
        }
        chains
    }

    /// What became of one unit.
    pub fn get(&self, take: TakeId, track: Track, frame: Frame) -> Held {
        let never = Held { came: Time::NEVER, ready: Time::NEVER };
        self.units.get(&(take, track, frame)).copied().unwrap_or(never)
    }
}

/// Whether a copy is the very unit that the camera made.
pub fn is_genuine(camera: &CameraLog, &Kept(take, track, frame, made): &Kept) -> bool {
    camera.unit(take, UnitId { track, frame }) == Some(made)
}
