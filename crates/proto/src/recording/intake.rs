//! Gathers units, which arrive in any order, into whole recorded frames.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::take::Take;
use crate::unit::{Frame, Level, Track, Unit};

/// Whether a recording keeps this track: the base, the sound and the top level.
pub fn is_recorded(track: Track) -> bool {
    track.tile().is_none_or(|(_, level)| level == Level::Top)
}

/// One frame's unit of every recorded track, by ascending track. It is stored and copied whole.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecordedFrame {
    /// Its number.
    pub frame: Frame,
    /// Its units.
    pub units: Arc<[Arc<Unit>]>,
}

impl RecordedFrame {
    /// The size of its units.
    pub fn bytes(&self) -> usize {
        self.units.iter().map(|unit| unit.header.size as usize).sum()
    }
}

/// A frame of which only some units have come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unfinished {
    /// Its number.
    pub frame: Frame,
    /// A bit for each recorded track, in ascending order, from the first word's lowest bit.
    pub has: Vec<u32>,
}

impl Unfinished {
    /// Whether it has the unit at this place among [`RecordedFrame::units`].
    pub fn has(&self, place: usize) -> bool {
        self.has.get(place / 32).is_some_and(|word| word >> (place % 32) & 1 == 1)
    }
}

/// The unfinished frames of one take.
#[derive(Debug)]
pub struct Intake {
    tracks: Vec<Track>,
    frames: BTreeMap<Frame, Vec<Option<Arc<Unit>>>>,
    bytes: usize,
    max_frames: usize,
}

impl Intake {
    /// Eight seconds at 60 Mbit/s. On a thin uplink the newest frames make way, because the
    /// camera fills in the oldest first.
    const MAX_BYTES: usize = 64 << 20;
    /// Bounds the tables themselves, however small the units.
    const MAX_FRAMES: usize = 4096;

    /// An intake with no frames.
    pub fn new(take: &Take) -> Self {
        let tracks = take.tracks().filter(|&track| is_recorded(track)).collect();
        Self { tracks, frames: BTreeMap::new(), bytes: 0, max_frames: Self::MAX_FRAMES }
    }

    /// An intake for frames that arrive one after another.
    pub fn for_one_frame(take: &Take) -> Self {
        Self { max_frames: 1, ..Self::new(take) }
    }

    /// Keeps a unit, if its track is recorded. Returns the frame that it finishes.
    pub fn insert(&mut self, unit: Arc<Unit>) -> Option<RecordedFrame> {
        let place = self.tracks.binary_search(&unit.header.track).ok()?;
        let frame = unit.header.frame;
        let slots = self.frames.entry(frame).or_insert_with(|| vec![None; self.tracks.len()]);
        if slots[place].is_none() {
            self.bytes += unit.header.size as usize;
            slots[place] = Some(unit);
        }
        if slots.iter().all(Option::is_some) {
            return Some(self.remove(frame));
        }
        while self.bytes > Self::MAX_BYTES || self.frames.len() > self.max_frames {
            self.remove(*self.frames.keys().next_back()?);
        }
        None
    }

    /// Forgets a frame, and returns what there was of it.
    pub fn remove(&mut self, frame: Frame) -> RecordedFrame {
        let units = self.frames.remove(&frame).into_iter().flatten().flatten().collect();
        let removed = RecordedFrame { frame, units };
        self.bytes -= removed.bytes();
        removed
    }

    /// Forgets every frame below `floor`, but for those that are `wanted`.
    pub fn remove_below(&mut self, floor: Frame, wanted: impl Fn(Frame) -> bool) {
        let below = self.frames.range(..floor).map(|(&frame, _)| frame);
        for frame in below.filter(|&frame| !wanted(frame)).collect::<Vec<_>>() {
            self.remove(frame);
        }
    }

    /// The unfinished frames from `first` on, oldest first.
    pub fn unfinished(&self, first: Frame) -> impl Iterator<Item = Unfinished> + '_ {
        let word = |slots: &[Option<Arc<Unit>>]| {
            slots.iter().rev().fold(0, |word, slot| word << 1 | u32::from(slot.is_some()))
        };
        let frames = self.frames.range(first..);
        frames.map(move |(&frame, slots)| Unfinished {
            frame,
            has: slots.chunks(32).map(word).collect(),
        })
    }
}
