//! The recent units of one take, from which any viewer can be given a chain into any track.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::catalog::Catalog;
use crate::take::Take;
use crate::unit::{Frame, Header, MAX_CHAIN_FRAMES, Track, Unit, UnitId};
use crate::units::TimeDelta;

/// How far behind the newest frame a viewer can still be showing. Chains are kept for that long.
const REACH: TimeDelta = TimeDelta::ms(700);
/// The base is kept this many times as long. A viewer that is back from a short outage can then be sent
/// a frame that continues its own chain, while a large keyframe is still on its way.
const BASE_REACHES: Frame = 4;
/// However odd a camera's frame rate or numbering, no track spans more frames than this.
const MAX_FRAMES: Frame = 2 * MAX_CHAIN_FRAMES;
/// However large a camera's units, the cache holds no more than this much of its declared rate.
const MAX_CONTENT: TimeDelta = TimeDelta::ms(12_000);

/// How many of the base's keyframes their mean size is taken over.
const KEYFRAMES_AVERAGED: u32 = 16;
/// On footage taken at a walk, a keyframe is this many frames' worth. Keyframes are seconds apart,
/// so no less is assumed until a few have been seen.
const USUAL_KEYFRAME_FRAMES: f64 = 10.5;
const KEYFRAMES_TRUSTED: u32 = 3;
/// A keyframe that was cut is sharpened this many frames later. That comes before a full relay has
/// finished with the keyframe, and counts for this share of its size.
const LONG_STEP: Frame = 4;
const SHARPENING_SHARE: f32 = 0.75;

/// A unit's place in its chain, and its size: all that choosing it takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Step {
    /// The unit.
    pub id: UnitId,
    /// The frame that it is predicted from; none for a keyframe.
    pub parent: Option<Frame>,
    /// How many bytes it has.
    pub size: u32,
}

/// A unit, beside a copy of its [`Step`]. Chains are walked for every viewer and frame, and four
/// of these share a line of the processor's cache, where each unit has one of its own.
#[derive(Clone, Debug)]
struct Held {
    unit: Arc<Unit>,
    size: u32,
    /// How far back its parent is; 0 for a keyframe.
    back: Frame,
}

/// One track's units, by frame. Units arrive out of order, so there may be holes.
#[derive(Debug, Default)]
struct Shelf {
    first: Frame,
    units: VecDeque<Option<Held>>,
    /// No chain that anyone can still need goes back beyond this frame.
    floor: Frame,
    /// Mean bytes a frame, over about the last two chains.
    mean_bytes: f32,
    counted: u32,
    /// The last two keyframes, the newer first.
    keyframes: [Frame; 2],
}

/// Each track of a take, back to the keyframe before the oldest frame that anyone may be showing.
#[derive(Debug)]
pub struct Cache {
    take: Take,
    catalog: Arc<Catalog>,
    shelves: Vec<Shelf>,
    newest: Option<Frame>,
    bytes: usize,
    /// The base's keyframes: their mean size, and how many that is of.
    base_keyframes: (f32, u32),
}

impl Cache {
    /// An empty cache for a valid take.
    pub fn new(take: Take) -> Self {
        let shelves = (0..take.track_count()).map(|_| Shelf::default()).collect();
        let catalog = Arc::new(Catalog::nominal(&take));
        Self { take, catalog, shelves, newest: None, bytes: 0, base_keyframes: (0.0, 0) }
    }

    /// The take that it holds.
    pub fn take(&self) -> &Take {
        &self.take
    }

    /// The newest catalog that it has been given, or else the take's nominal one.
    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.catalog
    }

    /// Keeps a valid catalog. False if it is of another take, or no newer than the one held.
    pub fn set_catalog(&mut self, catalog: Arc<Catalog>) -> bool {
        let is_newer = catalog.take == self.take.id && catalog.version > self.catalog.version;
        if is_newer {
            self.catalog = catalog;
        }
        is_newer
    }

    /// The newest frame of the base.
    pub fn newest(&self) -> Option<Frame> {
        self.newest
    }

    /// How many frames behind the newest it can still give a chain into.
    pub fn reach(&self) -> Frame {
        ((REACH / self.take.frame_interval()) as Frame).clamp(2, MAX_CHAIN_FRAMES)
    }

    /// The size of all that it holds.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Keeps a unit. False if it is held already, too old, over the limit or not of this take.
    pub fn insert(&mut self, unit: Arc<Unit>) -> bool {
        let Header { take, track, frame, size, parent, .. } = unit.header;
        if take != self.take.id || track.index() >= self.shelves.len() || frame == Frame::MAX {
            return false;
        }
        if track == Track::BASE && self.newest.is_none_or(|newest| frame > newest) {
            self.newest = Some(frame);
        }
        let reach = self.reach() * if track == Track::BASE { BASE_REACHES } else { 1 };
        let oldest_shown = self.newest.unwrap_or(0).saturating_sub(reach);
        let shelf = &mut self.shelves[track.index()];
        self.bytes -= shelf.trim(oldest_shown, frame);
        // Tiles stop at the limit; the base may go on to twice that.
        let limit = self.take.full_rate().bytes_in(MAX_CONTENT) << u32::from(track.is_essential());
        if self.bytes + size as usize > limit || !shelf.put(unit) {
            return false;
        }
        self.bytes += size as usize;
        if track == Track::BASE {
            self.weigh_keyframes(frame, parent, size as f32);
        }
        true
    }

    /// Adds a unit of the base to the mean, if it is a keyframe or the first that sharpens one.
    fn weigh_keyframes(&mut self, frame: Frame, parent: Option<Frame>, bytes: f32) {
        let is_keyframe = |frame| {
            self.shelves[0].get(frame).is_some_and(|held| held.unit.header.parent.is_none())
        };
        let sharpens =
            parent.is_some_and(|parent| frame - parent == LONG_STEP && is_keyframe(parent));
        let (mean, count) = &mut self.base_keyframes;
        if parent.is_none() {
            *count = (*count + 1).min(KEYFRAMES_AVERAGED);
            *mean += (bytes - *mean) / *count as f32;
        } else if sharpens {
            *mean += bytes * SHARPENING_SHARE / (*count).max(1) as f32;
        }
    }

    /// The usual burst at a keyframe of the base: erring high while few have been seen.
    pub fn base_keyframe_bytes(&self) -> usize {
        let (mean, count) = self.base_keyframes;
        let guess =
            self.take.base_rate.bytes_in(self.take.frame_interval() * USUAL_KEYFRAME_FRAMES);
        if count < KEYFRAMES_TRUSTED { guess.max(mean as usize) } else { mean as usize }
    }

    /// Whether it has had a keyframe of the base to go by.
    pub fn knows_base_keyframes(&self) -> bool {
        let (_, count) = self.base_keyframes;
        count > 0
    }

    /// One unit, if held.
    pub fn get(&self, id: UnitId) -> Option<&Arc<Unit>> {
        Some(&self.shelves.get(id.track.index())?.get(id.frame)?.unit)
    }

    /// The same as [`Self::chain`], without touching the units themselves.
    pub fn steps(&self, id: UnitId) -> impl Iterator<Item = Step> {
        let (shelf, mut next) = (self.shelves.get(id.track.index()), Some(id.frame));
        std::iter::from_fn(move || {
            let frame = next?;
            let &Held { size, back, .. } = shelf?.get(frame)?;
            next = (back > 0).then(|| frame - back);
            Some(Step { id: UnitId { frame, ..id }, parent: next, size })
        })
    }

    /// A unit and its ancestors, newest first. It ends early, on a unit that has a parent, where
    /// the chain is not all held.
    pub fn chain(&self, id: UnitId) -> impl Iterator<Item = &Arc<Unit>> {
        self.steps(id).filter_map(|step| self.get(step.id))
    }

    /// Every unit held of a track, oldest first.
    pub fn units(&self, track: Track) -> impl DoubleEndedIterator<Item = &Arc<Unit>> {
        let shelf = self.shelves.get(track.index()).into_iter();
        shelf.flat_map(|shelf| shelf.units.iter().flatten()).map(|held| &held.unit)
    }

    /// A track's last keyframe, and its next if it keeps its spacing.
    pub fn keyframes(&self, track: Track) -> [Frame; 2] {
        let [last, before] = self.shelves.get(track.index()).map_or([0; 2], |it| it.keyframes);
        [last, last.saturating_add(last - before)]
    }

    /// One more than the newest frame held of a track; 0 if there has been none.
    pub fn end_of(&self, track: Track) -> Frame {
        self.shelves.get(track.index()).map_or(0, |shelf| shelf.first + shelf.units.len() as Frame)
    }

    /// What a track has lately cost, in bytes a frame.
    pub fn mean_bytes(&self, track: Track) -> f32 {
        self.shelves.get(track.index()).map_or(0.0, |shelf| shelf.mean_bytes)
    }
}

impl Shelf {
    fn get(&self, frame: Frame) -> Option<&Held> {
        self.units.get(frame.checked_sub(self.first)? as usize)?.as_ref()
    }

    fn put(&mut self, unit: Arc<Unit>) -> bool {
        let Header { frame, size, parent, .. } = unit.header;
        if frame < self.floor {
            return false;
        }
        if self.units.is_empty() {
            self.first = frame;
        }
        if (self.first + self.units.len() as Frame).saturating_sub(frame) > MAX_FRAMES {
            return false;
        }
        while frame < self.first {
            self.units.push_front(None);
            self.first -= 1;
        }
        let index = (frame - self.first) as usize;
        if index >= self.units.len() {
            self.units.resize(index + 1, None);
        }
        if self.units[index].is_some() {
            return false;
        }
        let back = parent.map_or(0, |parent| frame.saturating_sub(parent));
        self.units[index] = Some(Held { unit, size, back });
        if parent.is_none() && frame > self.keyframes[0] {
            self.keyframes = [frame, self.keyframes[0]];
        }
        self.counted = (self.counted + 1).min(MAX_CHAIN_FRAMES);
        self.mean_bytes += (size as f32 - self.mean_bytes) / self.counted as f32;
        true
    }

    /// Drops what no chain from `oldest_shown` on can need, and makes room for `incoming`.
    /// Returns the bytes freed.
    fn trim(&mut self, oldest_shown: Frame, incoming: Frame) -> usize {
        let is_keyframe = |frame| self.get(frame).is_some_and(|held| held.back == 0);
        // Looking at a few frames is enough, as this runs for every unit that arrives.
        let recent = oldest_shown.saturating_sub(3)..=oldest_shown;
        let keyframe = recent.rev().find(|&frame| is_keyframe(frame)).unwrap_or(0);
        self.floor = self.floor.max(keyframe);
        let keep_from = keyframe.max(incoming.saturating_sub(MAX_FRAMES - 1));
        let surplus = (keep_from.saturating_sub(self.first) as usize).min(self.units.len());
        self.first += surplus as Frame;
        self.units.drain(..surplus).flatten().map(|held| held.size as usize).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sample;

    fn chain(cache: &Cache, frame: Frame) -> Vec<Frame> {
        cache.chain(UnitId { track: Track(5), frame }).map(|unit| unit.header.frame).collect()
    }

    #[test]
    fn every_frame_that_can_still_be_shown_has_its_chain_and_older_ones_are_gone() {
        let cache = sample::cache(100);
        assert_eq!(chain(&cache, 99), [99, 98, 96]);
        assert_eq!(chain(&cache, 100 - cache.reach()), [83, 82, 80, 76, 72, 68, 64]);
        assert_eq!(chain(&cache, 63), [0; 0]);
    }

    #[test]
    fn repeats_and_strangers_are_refused() {
        let mut cache = sample::cache(3);
        let mut other_take = sample::unit(Track::BASE, 4);
        other_take.header.take.0 += 1;
        for unit in [sample::unit(Track::BASE, 3), sample::unit(Track(98), 4), other_take] {
            assert!(!cache.insert(Arc::new(unit)));
        }
    }

    #[test]
    fn a_track_without_keyframes_or_with_wild_numbers_stays_bounded() {
        let mut cache = Cache::new(sample::take());
        for frame in (1..9000).step_by(2).chain([1 << 30, 7]) {
            cache.insert(Arc::new(sample::unit(Track(5), frame)));
            assert!(cache.shelves[5].units.len() <= MAX_FRAMES as usize);
        }
        assert_eq!(cache.units(Track(5)).count(), 1);
    }
}
