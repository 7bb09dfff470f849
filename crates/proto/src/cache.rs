//! The recent units of one take, from which any viewer can be given a chain into any track.

use std::cell::Cell;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use crate::catalog::Catalog;
use crate::inflow::Inflow;
use crate::prefetch::prefetch;
use crate::take::Take;
use crate::unit::{
    Frame, Header, Level, MAX_CHAIN_FRAMES, REFRESH_FRAMES, Track, USUAL_CHAIN_FRAMES, Unit,
    UnitId, is_refresh,
};
use crate::units::{Rate, Time, TimeDelta};

/// The farthest that a viewer's playout may lag behind the newest frame. The cache keeps the chains
/// of all frames within this time.
const REACH: TimeDelta = TimeDelta::ms(700);
/// The base is kept for this many times [`REACH`]. A viewer that is back from a short outage can
/// then be sent a frame that continues its own chain, while a large keyframe is still on its way.
const BASE_REACHES: Frame = 4;
/// However odd a camera's frame rate or numbering, no track spans more frames than this.
pub const MAX_FRAMES: Frame = 2 * MAX_CHAIN_FRAMES;
/// However large a camera's units, the cache holds no more than this much of its declared rate.
const MAX_CONTENT: TimeDelta = TimeDelta::ms(20_000);
/// It holds no more of the original than this much of the top level's declared rate, which also bounds its bitrate.
const MAX_ORIGINALS: TimeDelta = TimeDelta::ms(3000);

/// How many of the base's keyframes their mean size is averaged over.
const KEYFRAMES_AVERAGED: u32 = 16;
/// A keyframe's size in mean frames, on footage taken at a walk. Keyframes are seconds apart, so no
/// less is assumed until a few have been seen.
const USUAL_KEYFRAME_FRAMES: f64 = 10.5;
const KEYFRAMES_TRUSTED: u32 = 3;
/// However low the frame rate, a keyframe that has not come is taken for no more of the base than this.
const MAX_GUESSED_KEYFRAME: TimeDelta = TimeDelta::ms(1000);
/// One that has come counts for at most this much of the base, or so many bytes if that is more.
const MAX_KEYFRAME: TimeDelta = TimeDelta::ms(5000);
const MAX_THIN_KEYFRAME_BYTES: usize = 256 << 10;
/// A declared base of up to this, twice that of 8K, is believed before any of it has come.
pub const USUAL_BASE_RATE: Rate = Rate::mbps(2.0);
/// The encoder caps the size of a base keyframe, and refines it in the next frame of temporal layer
/// 0, this many frames later. A full relay is then still sending the keyframe, so [`SHARPENING_SHARE`]
/// of the refining frame's size counts as part of the keyframe's burst. A very still picture is
/// refined in up to [`MAX_SHARPENINGS`] such frames, and the later count as far as they are unusual.
const TL0_INTERVAL: Frame = 4;
const SHARPENING_SHARE: f32 = 0.75;
const MAX_SHARPENINGS: Frame = 3;

/// A unit's parent and size: all that a scheduler needs in order to choose it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Step {
    /// The unit.
    pub id: UnitId,
    /// The frame that it is predicted from; none for a keyframe.
    pub parent: Option<Frame>,
    /// How many bytes it has.
    pub size: u32,
}

/// A whole chain, summed up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChainSum {
    /// The frame at which it begins.
    pub keyframe: Frame,
    /// The bytes of all its units.
    pub bytes: u32,
}

/// A cached unit, with a copy of its [`Step`] inline. Chains are walked for every viewer and frame,
/// and several of these share a CPU cache line, where following each unit's pointer would miss.
#[derive(Clone, Debug)]
struct CachedUnit {
    unit: Arc<Unit>,
    size: u32,
    /// The distance to the unit's parent, in frames; 0 for a keyframe.
    back: Frame,
    /// It has no bytes if an ancestor was missing when the unit came.
    chain: ChainSum,
}

/// One track's units, by frame. Units arrive out of order, so there may be holes.
#[derive(Debug, Default)]
struct TrackBuffer {
    first: Frame,
    units: VecDeque<Option<CachedUnit>>,
    /// The oldest frame that any chain still in use can depend on.
    floor: Frame,
    /// Mean bytes a frame, over about the last two chains.
    mean_bytes: f32,
    counted: u32,
    /// The last two keyframes, the newer first.
    keyframes: [Frame; 2],
    /// The size of the last keyframe.
    keyframe_bytes: u32,
    /// The last refresh frame; 0 if there has been none.
    refresh: Frame,
    /// The frames between a keyframe and a refresh frame, until no viewer can show them any more.
    bypassed: Option<Range<Frame>>,
    /// No unit from this frame on has been dropped.
    unbroken_from: Frame,
}

/// A GOP cache: each track of a take, back to the keyframe before the oldest frame that any viewer
/// may be showing.
#[derive(Debug)]
pub struct Cache {
    take: Take,
    catalog: Arc<Catalog>,
    buffers: Vec<TrackBuffer>,
    /// The units of [`Track::ORIGINAL`] within twice the reach, in order. Nobody is sent its chains.
    originals: VecDeque<Arc<Unit>>,
    reach: Frame,
    newest: Option<Frame>,
    bytes: usize,
    /// The mean size of the base's keyframes, and how many have been averaged.
    base_keyframes: (f32, u32),
    inflow: Inflow,
    walked: Cell<u64>,
    /// Units of earlier frames count as not held.
    visible_from: Cell<Frame>,
}

impl Cache {
    /// An empty cache for a valid take.
    pub fn new(take: Take) -> Self {
        let buffers = (0..take.track_count()).map(|_| TrackBuffer::default()).collect();
        let catalog = Arc::new(Catalog::nominal(&take));
        let reach = ((REACH / take.frame_interval()) as Frame).clamp(2, MAX_CHAIN_FRAMES);
        let (base_keyframes, inflow, walked, visible_from) = Default::default();
        Self {
            take,
            catalog,
            buffers,
            originals: VecDeque::new(),
            reach,
            newest: None,
            bytes: 0,
            base_keyframes,
            inflow,
            walked,
            visible_from,
        }
    }

    /// The take whose units the cache holds.
    pub fn take(&self) -> &Take {
        &self.take
    }

    /// The newest catalog that has been set, or else the take's nominal one.
    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.catalog
    }

    /// Keeps a catalog. False if it is no newer than the one held, or does not fit the take: a
    /// camera may have declared two different takes under one number.
    pub fn set_catalog(&mut self, catalog: Arc<Catalog>) -> bool {
        let is_newer = catalog.version > self.catalog.version && catalog.is_valid_for(&self.take);
        if is_newer {
            self.catalog = catalog;
        }
        is_newer
    }

    /// The newest frame of the base.
    pub fn newest(&self) -> Option<Frame> {
        self.newest
    }

    /// How many frames behind the newest the cache still has a whole chain for.
    pub fn reach(&self) -> Frame {
        self.reach
    }

    /// The total size of the cached units.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Keeps a unit. False if it is held already, too old, over the limit or not of this take.
    pub fn insert(&mut self, unit: Arc<Unit>) -> bool {
        let Header { take, track, frame, size, parent, .. } = unit.header;
        if take == self.take.id && track == Track::ORIGINAL {
            return self.insert_original(unit);
        }
        if take != self.take.id || track.index() >= self.buffers.len() || frame == Frame::MAX {
            return false;
        }
        if track == Track::BASE && self.newest.is_none_or(|newest| frame > newest) {
            self.newest = Some(frame);
            let is_old = |it: &&Arc<Unit>| frame.saturating_sub(it.header.frame) > 2 * self.reach;
            self.originals.drain(..self.originals.iter().take_while(is_old).count());
        }
        let reach = self.reach() * if track == Track::BASE { BASE_REACHES } else { 1 };
        let oldest_shown = self.newest.unwrap_or(0).saturating_sub(reach);
        // A frame's units mostly come level by level or tile by tile, so these are among the next.
        self.buffers.get(track.index() + 2 * Level::ALL.len()).into_iter().for_each(prefetch);
        let next_tile = self.buffers.get(track.index() + Level::ALL.len());
        next_tile.and_then(|it| it.units.back()).into_iter().for_each(prefetch);
        let buffer = &mut self.buffers[track.index()];
        self.bytes -= buffer.trim(oldest_shown, frame);
        // Tiles stop at the limit; the base may go on to twice that.
        let limit = self.take.full_rate().bytes_in(MAX_CONTENT) << u32::from(track.is_essential());
        if self.bytes + size as usize > limit || !buffer.put(unit) {
            return false;
        }
        self.bytes += size as usize;
        self.inflow.add(&self.take, track, size);
        if track == Track::BASE {
            self.weigh_keyframes(frame, parent, size as f32);
        }
        true
    }

    /// Keeps a unit of the original that is near the newest frame, while all of them hold less than the top
    /// level's declared rate does in [`MAX_ORIGINALS`].
    fn insert_original(&mut self, unit: Arc<Unit>) -> bool {
        let Header { frame, size, .. } = unit.header;
        let held: usize = self.originals.iter().map(|it| it.header.size as usize).sum();
        let limit = self.take.level_rates[Level::Top.index()].bytes_in(MAX_ORIGINALS);
        let fits = frame.abs_diff(self.newest.unwrap_or(frame)) <= self.reach
            && held + size as usize <= limit;
        match self.originals.binary_search_by_key(&frame, |it| it.header.frame) {
            Err(place) if fits => self.originals.insert(place, unit),
            _ => return false,
        }
        true
    }

    /// The units held of [`Track::ORIGINAL`], oldest first.
    pub fn originals(&self) -> impl DoubleEndedIterator<Item = &Arc<Unit>> {
        self.originals.iter().filter(|unit| unit.header.frame >= self.visible_from.get())
    }

    /// Updates the mean size of the base's keyframes, if `unit` is one or is a frame that refines
    /// one.
    fn weigh_keyframes(&mut self, frame: Frame, parent: Option<Frame>, bytes: f32) {
        let is_keyframe = |frame| {
            self.buffers[0].get(frame).is_some_and(|held| held.unit.header.parent.is_none())
        };
        let follows_keyframe =
            |step: &Frame| frame.checked_sub(step * TL0_INTERVAL).is_some_and(is_keyframe);
        let is_reference = parent.is_some_and(|parent| frame - parent == TL0_INTERVAL);
        let step = (1..=MAX_SHARPENINGS).filter(|_| is_reference).find(follows_keyframe);
        let usual = self.take.base_rate.bytes_in(self.take.frame_interval() * TL0_INTERVAL.into());
        let (mean, count) = &mut self.base_keyframes;
        if parent.is_none() {
            *count = (*count + 1).min(KEYFRAMES_AVERAGED);
            *mean += (bytes - *mean) / *count as f32;
        } else if let Some(step) = step {
            let bytes = if step == 1 { bytes } else { (bytes - usual as f32).max(0.0) };
            *mean += bytes * SHARPENING_SHARE / (*count).max(1) as f32;
        }
    }

    /// The expected burst at a keyframe of the base. It errs high while few have been seen.
    pub fn base_keyframe_bytes(&self) -> usize {
        let (mean, count) = self.base_keyframes;
        let (base, span) = (self.base_rate(), self.take.frame_interval() * USUAL_KEYFRAME_FRAMES);
        let guess = base.bytes_in(span.min(MAX_GUESSED_KEYFRAME));
        let mean = (mean as usize).min(base.bytes_in(MAX_KEYFRAME).max(MAX_THIN_KEYFRAME_BYTES));
        if count < KEYFRAMES_TRUSTED { guess.max(mean) } else { mean }
    }

    /// Lets time pass for [`Self::credible_rate`]. It should be called several times a second.
    pub fn tick(&mut self, now: Time) {
        self.inflow.fade(now);
    }

    /// The highest bitrate that the units of late bear out, for a level or else for the base.
    pub fn credible_rate(&self, level: Option<Level>) -> Rate {
        self.inflow.credible_rate(level)
    }

    /// The bitrate at which a level, or else the base with the sound, has come for some seconds.
    /// Frames that a camera is catching up on count at their own pace.
    pub fn mean_rate(&self, level: Option<Level>) -> Rate {
        self.inflow.mean_rate(level)
    }

    /// As [`Self::mean_rate`], or that of the last half second if it is higher.
    pub fn recent_rate(&self, level: Option<Level>) -> Rate {
        self.inflow.recent_rate(level)
    }

    /// The base's declared bitrate, as far as it is usual or has been borne out.
    pub fn base_rate(&self) -> Rate {
        match self.take.base_rate {
            declared if declared <= USUAL_BASE_RATE => declared,
            declared => self.credible_rate(None).clamp(USUAL_BASE_RATE, declared),
        }
    }

    /// Whether any keyframe of the base has been measured.
    pub fn knows_base_keyframes(&self) -> bool {
        let (_, count) = self.base_keyframes;
        count > 0
    }

    /// Has `read` find no unit of a frame before `first`, and so no whole chain that begins there.
    pub fn starting_at<T>(&self, first: Frame, read: impl FnOnce(&Self) -> T) -> T {
        let before = self.visible_from.replace(first);
        let found = read(self);
        self.visible_from.set(before);
        found
    }

    /// One unit, if held.
    pub fn get(&self, id: UnitId) -> Option<&Arc<Unit>> {
        let held = self.buffers.get(id.track.index())?.get(id.frame)?;
        (id.frame >= self.visible_from.get()).then_some(&held.unit)
    }

    /// Asks the processor for the [`Step`]s of a track's newest frames: three lines of its cache.
    #[inline]
    pub fn prefetch_newest(&self, track: Track) {
        let Some(TrackBuffer { units, .. }) = self.buffers.get(track.index()) else { return };
        for back in [1, 4, 6] {
            units.get(units.len().wrapping_sub(back)).into_iter().for_each(prefetch);
        }
    }

    /// A unit's chain, newest first, as [`Step`]s. Unlike [`Self::chain`], it does not touch the
    /// units. A chain that is longer than its take allows ends early, like one that is not all held.
    pub fn steps(&self, id: UnitId) -> impl Iterator<Item = Step> {
        let mut next = Some(id.frame);
        std::iter::from_fn(move || {
            self.step(UnitId { frame: next?, ..id }).inspect(|step| next = step.parent)
        })
        .take(self.take.chain_frames() as usize + 1)
    }

    /// The first of a unit's [`Self::steps`].
    #[inline]
    pub fn step(&self, id: UnitId) -> Option<Step> {
        let &CachedUnit { size, back, .. } = self.visit(id)?;
        Some(Step { id, parent: (back > 0).then(|| id.frame - back), size })
    }

    /// What a unit's [`Self::steps`] add up to, without taking them. None if that is not known, or if
    /// they may end early.
    #[inline]
    pub fn chain_sum(&self, id: UnitId) -> Option<ChainSum> {
        let (chain, buffer) = (self.visit(id)?.chain, &self.buffers[id.track.index()]);
        let oldest = id.frame.saturating_sub(self.take.chain_frames()).max(self.visible_from.get());
        (chain.bytes > 0 && chain.keyframe >= oldest.max(buffer.unbroken_from)).then_some(chain)
    }

    /// Looks a unit up, and counts that as a step.
    #[inline]
    fn visit(&self, id: UnitId) -> Option<&CachedUnit> {
        if id.frame < self.visible_from.get() {
            return None;
        }
        self.walked.set(self.walked.get() + 1);
        self.buffers.get(id.track.index())?.get(id.frame)
    }

    /// How many steps along chains have ever been taken, as a measure of work.
    pub fn walked(&self) -> u64 {
        self.walked.get()
    }

    /// A unit and its ancestors, newest first. It ends early, on a unit that has a parent, where
    /// the chain is not all held.
    pub fn chain(&self, id: UnitId) -> impl Iterator<Item = &Arc<Unit>> {
        self.steps(id).filter_map(|step| self.get(step.id))
    }

    /// Every unit held of a track, oldest first.
    pub fn units(&self, track: Track) -> impl DoubleEndedIterator<Item = &Arc<Unit>> {
        let buffer = self.buffers.get(track.index()).into_iter();
        buffer.flat_map(|buffer| buffer.units.iter().flatten()).map(|held| &held.unit)
    }

    /// A track's last keyframe, and the predicted next one: after the same interval, or after the longest if
    /// it has refresh frames.
    pub fn keyframes(&self, track: Track) -> [Frame; 2] {
        let Some(&TrackBuffer { keyframes: [last, before], refresh, .. }) =
            self.buffers.get(track.index())
        else {
            return [0; 2];
        };
        let was_long_lived =
            refresh > before && refresh.saturating_add(3 * REFRESH_FRAMES) > self.end_of(track);
        [
            last,
            last.saturating_add(if was_long_lived {
                self.take.chain_frames()
            } else {
                last - before
            }),
        ]
    }

    /// The last frame at which a track's chain began anew, by a keyframe or a refresh frame, and the next.
    pub fn entry_points(&self, track: Track) -> [Frame; 2] {
        let [last, next] = self.keyframes(track);
        let refresh = self.buffers.get(track.index()).map(|it| it.refresh).filter(|&it| it > last);
        refresh.map_or([last, next], |it| [it, next.min(it.saturating_add(REFRESH_FRAMES))])
    }

    /// The size of a track's last keyframe; 0 if there has been none.
    pub fn keyframe_bytes(&self, track: Track) -> u32 {
        self.buffers.get(track.index()).map_or(0, |buffer| buffer.keyframe_bytes)
    }

    /// One more than the newest frame held of a track; 0 if there has been none.
    pub fn end_of(&self, track: Track) -> Frame {
        self.buffers
            .get(track.index())
            .map_or(0, |buffer| buffer.first + buffer.units.len() as Frame)
    }

    /// What a track has lately cost, in bytes a frame.
    pub fn mean_bytes(&self, track: Track) -> f32 {
        self.buffers.get(track.index()).map_or(0.0, |buffer| buffer.mean_bytes)
    }
}

impl TrackBuffer {
    #[inline]
    fn get(&self, frame: Frame) -> Option<&CachedUnit> {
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
        let back = parent.map_or(0, |parent| frame.saturating_sub(parent));
        let chain = match self.get(frame - back).map(|parent| parent.chain) {
            _ if back == 0 => ChainSum { keyframe: frame, bytes: size },
            Some(it) if it.bytes > 0 => ChainSum { bytes: it.bytes.saturating_add(size), ..it },
            _ => ChainSum { keyframe: frame, bytes: 0 },
        };
        let cached = Some(CachedUnit { unit, size, back, chain });
        match self.units.get_mut(index) {
            Some(Some(_)) => return false,
            Some(hole) => *hole = cached,
            // The new place is not in the CPU's cache. Writing it need not wait for that, and reading would.
            None => {
                self.units.resize(index, None);
                self.units.push_back(cached);
            }
        }
        if parent.is_none() && frame > self.keyframes[0] {
            self.keyframes = [frame, self.keyframes[0]];
        }
        if parent.is_none() && frame == self.keyframes[0] {
            self.keyframe_bytes = size;
        }
        if parent == Some(self.keyframes[0]) && is_refresh(back) {
            self.refresh = self.refresh.max(frame);
            self.bypassed.get_or_insert(frame - back + 1..frame);
        }
        self.counted = (self.counted + 1).min(USUAL_CHAIN_FRAMES);
        self.mean_bytes += (size as f32 - self.mean_bytes) / self.counted as f32;
        true
    }

    /// Drops what no chain from `oldest_shown` on can need, and makes room for `incoming`.
    /// Returns the bytes freed.
    fn trim(&mut self, oldest_shown: Frame, incoming: Frame) -> usize {
        let is_keyframe = |frame| self.get(frame).is_some_and(|held| held.back == 0);
        // Looking at a few frames is enough, as this runs for every unit that arrives.
        let recent = oldest_shown.saturating_sub(3)..=oldest_shown;
        // Those frames have left the CPU's cache, so they are not read unless one may be a keyframe.
        let [last, before] = self.keyframes;
        let may_have_keyframe = recent.contains(&last) || before >= *recent.start();
        let keyframe =
            recent.rev().find(|&frame| may_have_keyframe && is_keyframe(frame)).unwrap_or(0);
        self.floor = self.floor.max(keyframe);
        let keep_from = keyframe.max(incoming.saturating_sub(MAX_FRAMES - 1));
        let surplus = (keep_from.saturating_sub(self.first) as usize).min(self.units.len());
        self.first += surplus as Frame;
        if surplus > 0 {
            self.unbroken_from = self.unbroken_from.max(self.first);
        }
        self.units.range(..surplus).flatten().for_each(|it| prefetch(&it.unit.header));
        let freed: usize = self.units.drain(..surplus).flatten().map(|it| it.size as usize).sum();
        let Some(bypassed) = self.bypassed.take_if(|it| it.end <= oldest_shown) else {
            return freed;
        };
        self.unbroken_from = self.unbroken_from.max(bypassed.end);
        let places = self.units.iter_mut().zip(self.first..).filter(|it| bypassed.contains(&it.1));
        freed + places.filter_map(|it| it.0.take()).map(|it| it.size as usize).sum::<usize>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sample;
    use crate::take::Pictures;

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
    fn a_long_lived_keyframe_stays_without_the_frames_that_a_refresh_frame_has_bypassed() {
        let pictures = Pictures {
            records_low: false,
            codec: String::new(),
            width: 0,
            chain_frames: Some(450),
        };
        let mut cache = Cache::new(Take { pictures: Some(pictures), ..sample::take() });
        for frame in 0..=400 {
            cache.insert(Arc::new(sample::unit(Track::BASE, frame)));
            cache.insert(Arc::new(sample::still_unit(Track(5), frame)));
        }
        assert_eq!(
            chain(&cache, 400 - cache.reach()),
            [383, 382, 380, 376, 372, 368, 364, 360, 356, 0]
        );
        assert_eq!(cache.units(Track(5)).count(), 1 + (356..=400).count());
        let held = [Track::BASE, Track(5)].into_iter().flat_map(|track| cache.units(track));
        assert_eq!(cache.bytes(), held.map(|it| it.header.size as usize).sum::<usize>());
        assert_eq!(
            [cache.keyframes(Track(5)), cache.entry_points(Track(5))],
            [[0, 450], [388, 420]]
        );
    }

    #[test]
    fn a_chains_sum_is_that_of_its_steps_however_units_come_and_go() {
        let mut summed = 0;
        for seed in 0..40 {
            let random = &mut fastrand::Rng::with_seed(seed);
            let unit = if seed % 2 == 0 { sample::unit } else { sample::still_unit };
            let mut cache = Cache::new(sample::take());
            let mut frames = Vec::from_iter((0..200).filter(|_| random.u8(..50) > 0));
            frames.chunks_mut(1 + seed as usize % 3).for_each(|near| random.shuffle(near));
            for newest in frames {
                cache.insert(Arc::new(sample::unit(Track::BASE, newest)));
                cache.insert(Arc::new(unit(Track(5), newest)));
                let id = UnitId { track: Track(5), frame: random.u32(newest / 2..=newest) };
                cache.starting_at(random.u32(..=newest) / 2, |cache| {
                    let Some(sum) = cache.chain_sum(id) else { return };
                    let bytes = cache.steps(id).map(|step| step.size).sum();
                    let oldest = cache.steps(id).last().filter(|step| step.parent.is_none());
                    assert_eq!(
                        oldest.map(|it| ChainSum { keyframe: it.id.frame, bytes }),
                        Some(sum)
                    );
                    summed += 1;
                });
            }
        }
        assert!(summed > 1000, "{summed}");
    }

    #[test]
    fn all_the_frames_that_sharpen_a_keyframe_count_towards_its_burst() {
        let burst = |large_frames: Frame| {
            let mut cache = Cache::new(sample::take());
            for frame in 0..128 {
                let mut unit = sample::unit(Track::BASE, frame);
                if frame % 4 == 0 && frame % 32 / 4 < large_frames {
                    unit.header.size = 60_000;
                }
                cache.insert(Arc::new(unit));
            }
            (cache.base_keyframe_bytes() + 500) / 1000
        };
        assert_eq!([2, 3, 4].map(burst), [105, 135, 165]);
    }

    #[test]
    fn duplicates_and_foreign_units_are_refused() {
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
            assert!(cache.buffers[5].units.len() <= MAX_FRAMES as usize);
        }
        assert_eq!(cache.units(Track(5)).count(), 1);
    }
}
