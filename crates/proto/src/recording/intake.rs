//! Gathers units, which arrive in any order, into whole recorded frames.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::ancestors::Ancestors;
use super::{LevelRun, Levels, RecordedFrame, recorded_tracks};
use crate::take::Take;
use crate::unit::{Frame, Level, Track, Unit};

/// A frame of which only some units have come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unfinished {
    /// Its number.
    pub frame: Frame,
    /// A bitmap of the tracks that have come, from the first word's lowest bit.
    pub has: Vec<u32>,
}

impl Unfinished {
    /// Whether the frame has a track's unit, and any ancestors that it must carry for that unit.
    pub fn has(&self, track: Track) -> bool {
        self.has.get(track.index() / 32).is_some_and(|word| word >> (track.0 % 32) & 1 == 1)
    }
}

/// One frame's units, by track.
type Slots = Vec<Option<Arc<Unit>>>;

/// The unfinished frames of one take.
#[derive(Debug)]
pub struct Intake {
    take: Take,
    levels: Levels,
    frames: BTreeMap<Frame, Slots>,
    bytes: usize,
    /// By track, the tiles that a frame may have to carry after a change of level.
    ancestors: Vec<Ancestors>,
    /// Their size at each level. Each has its own limit, so that long chains at the top level leave
    /// room for those that a fall needs.
    ancestor_bytes: [usize; 3],
}

impl Intake {
    /// The most bytes of unfinished frames: eight seconds at 60 Mbit/s. Beyond it the newest are
    /// dropped, because the camera fills in the oldest first.
    pub const MAX_BYTES: usize = 64 << 20;
    /// The most unfinished frames, however small their units.
    const MAX_FRAMES: usize = 4096;
    /// What an ancestor counts for besides its bytes, so that tiny ones are bounded too.
    const ANCESTOR_OVERHEAD_BYTES: usize = 256;

    /// An intake with no frames.
    pub fn new(take: &Take, levels: Levels) -> Self {
        let ancestors = vec![Ancestors::default(); take.track_count()];
        let take = take.clone();
        Self { take, levels, frames: BTreeMap::new(), bytes: 0, ancestors, ancestor_bytes: [0; 3] }
    }

    /// The level at which each frame is to be recorded, as last told by the camera.
    pub fn levels(&self) -> &Levels {
        &self.levels
    }

    /// Adopts the camera's latest choice of levels. Returns the frames that this completes, oldest
    /// first.
    pub fn set_levels(&mut self, levels: Levels) -> Vec<RecordedFrame> {
        self.levels = levels;
        // What has come of these would only take the room of frames that can be finished.
        let skipped: Vec<_> = self.frames.range(self.levels.skipped()).map(|(&it, _)| it).collect();
        skipped.into_iter().for_each(|frame| self.remove(frame));
        let decided: Vec<_> = self.frames.range(..self.levels.end()).map(|(&it, _)| it).collect();
        decided.into_iter().filter_map(|frame| self.finish(frame)).collect()
    }

    /// Keeps a unit, if it may be recorded. Returns its frame if that is now complete.
    pub fn insert(&mut self, unit: Arc<Unit>) -> Option<RecordedFrame> {
        let (frame, track) = (unit.header.frame, unit.header.track);
        self.insert_ancestor(&unit);
        let run = self.levels.run_of(frame);
        let is_other_level =
            run.zip(track.tile()).is_some_and(|(run, it)| !self.take.records(run.level, it.1));
        if is_other_level || track.index() >= self.take.track_count() {
            return None;
        }
        let slots = self.frames.entry(frame).or_insert_with(|| vec![None; self.take.track_count()]);
        if slots[track.index()].is_none() {
            self.bytes += unit.header.size as usize;
            slots[track.index()] = Some(unit);
        }
        let whole = self.finish(frame);
        while self.bytes > Self::MAX_BYTES || self.frames.len() > Self::MAX_FRAMES {
            self.remove(*self.frames.keys().next_back()?);
        }
        whole
    }

    /// Keeps a unit only in case a later frame must carry it.
    pub fn insert_ancestor(&mut self, unit: &Arc<Unit>) {
        let header = &unit.header;
        if !self.levels.is_fixed()
            && let Some((_, level)) = header.track.tile()
            && self.ancestor_bytes[level.index()] < Self::MAX_BYTES
            && let Some(units) = self.ancestors.get_mut(header.track.index())
            && units.insert(unit)
        {
            self.ancestor_bytes[level.index()] += Self::weight(header.size);
        }
    }

    /// Forgets a frame's units, except as ancestors of later frames.
    pub fn remove(&mut self, frame: Frame) {
        let units = self.frames.remove(&frame).into_iter().flatten().flatten();
        self.bytes -= units.map(|unit| unit.header.size as usize).sum::<usize>();
    }

    /// Forgets every frame below `floor`, except those that are `wanted`.
    pub fn remove_below(&mut self, floor: Frame, wanted: impl Fn(Frame) -> bool) {
        let below = self.frames.range(..floor).map(|(&frame, _)| frame);
        for frame in below.filter(|&frame| !wanted(frame)).collect::<Vec<_>>() {
            self.remove(frame);
        }
    }

    /// Forgets the ancestors that no frame can need: neither one whose level is undecided, nor one
    /// for which `is_lacking` holds.
    pub fn prune_ancestors(&mut self, is_lacking: impl Fn(Range<Frame>) -> bool) {
        let chain_frames = self.take.chain_frames();
        let chain_before = |frame: Frame| frame.saturating_sub(chain_frames)..frame;
        let is_open =
            |run: &&LevelRun| is_lacking(run.start..run.start.saturating_add(chain_frames));
        let open_runs: Vec<_> = self.levels.runs().iter().filter(is_open).collect();
        self.ancestor_bytes = [0; 3];
        for (track, units) in (0..).map(Track).zip(&mut self.ancestors) {
            let recent = chain_before(self.levels.end());
            let entry = units.last_entry(recent.clone());
            let (needed_from, keyframe) =
                entry.map_or((recent.start, None), |it| (it.frame, it.parent));
            let level = track.tile().map(|(_, level)| level);
            units.retain(|frame| {
                let needs =
                    |run: &&LevelRun| run.level == level && chain_before(run.start).contains(frame);
                *frame >= needed_from || Some(*frame) == keyframe || open_runs.iter().any(needs)
            });
            if let Some(level) = level {
                let weights = units.sizes().map(Self::weight);
                self.ancestor_bytes[level.index()] += weights.sum::<usize>();
            }
        }
    }

    /// The level nearest below `wanted` at which the oldest undecided frame can be made: `wanted`
    /// itself, unless ancestors that the frame would have to carry have been dropped.
    pub fn feasible_level(&self, frame: Frame, wanted: Option<Level>) -> Option<Level> {
        let Some(slots) = self.frames.get(&frame) else { return wanted };
        let is_feasible = |&level: &Level| {
            let run = self.levels.runs().last().filter(|run| run.level == Some(level));
            let run_start = run.map_or(self.levels.end(), |run| run.start);
            let mut tiles =
                recorded_tracks(&self.take, Some(level)).filter(|it| !it.is_essential());
            tiles.all(|track| match &slots[track.index()] {
                Some(unit) => self.carried(unit, run_start).is_some(),
                None => track.tile().map(|it| it.1) == wanted,
            })
        };
        Level::ALL.into_iter().filter(|&level| Some(level) <= wanted).rfind(is_feasible)
    }

    /// The unfinished frames from `first` on, oldest first.
    pub fn unfinished(&self, first: Frame) -> impl Iterator<Item = Unfinished> + '_ {
        self.frames.range(first..).map(|(&frame, slots)| {
            let run_start = self.levels.run_of(frame).map_or(0, |run| run.start);
            let mut has = vec![0; slots.len().div_ceil(32)];
            for unit in slots.iter().flatten() {
                let index = unit.header.track.index();
                has[index / 32] |=
                    u32::from(self.carried(unit, run_start).is_some()) << (index % 32);
            }
            Unfinished { frame, has }
        })
    }

    /// Removes and returns a frame, if every unit of its level has come.
    fn finish(&mut self, frame: Frame) -> Option<RecordedFrame> {
        let (run, slots) = (self.levels.run_of(frame)?, self.frames.get(&frame)?);
        let own = || recorded_tracks(&self.take, run.level).map(|it| slots[it.index()].as_ref());
        // Units mostly come in the order of their tracks, so a missing one is found from the end.
        if own().rev().any(|unit| unit.is_none()) {
            return None;
        }
        let mut units = Vec::new();
        for unit in own().flatten() {
            units.extend(self.carried(unit, run.start)?.into_iter().rev().cloned());
        }
        units.extend(own().flatten().cloned());
        self.remove(frame);
        Some(RecordedFrame { frame, units: units.into() })
    }

    /// The ancestors that a unit's frame must carry for it, newest first. None if any has not come.
    fn carried(&self, unit: &Unit, run_start: Frame) -> Option<Vec<&Arc<Unit>>> {
        let (track, mut chain) = (unit.header.track, Vec::new());
        let mut parent = unit.header.parent.filter(|&it| it < run_start && !track.is_essential());
        while let Some(frame) = parent {
            let ancestor = self.ancestors[track.index()].get(frame)?;
            parent = ancestor.header.parent;
            chain.push(ancestor);
        }
        Some(chain)
    }

    fn weight(size: u32) -> usize {
        size as usize + Self::ANCESTOR_OVERHEAD_BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::recording::RecordMode;
    use crate::sample;
    use crate::sphere::Tile;

    /// An intake that has had every unit of 48 frames but `lost`, the first 38 recorded at the top
    /// level; and the decisions by which the rest are recorded at the low level.
    fn before_a_fall(lost: Option<(Track, Frame)>) -> (Intake, Levels) {
        let (take, mut levels) = (sample::take(), Levels::new(RecordMode::Fit));
        let mut intake = Intake::new(&take, levels.clone());
        for frame in 0..48 {
            for track in take.tracks().filter(|&track| Some((track, frame)) != lost) {
                assert_eq!(intake.insert(Arc::new(sample::unit(track, frame))), None);
            }
        }
        levels.decide(37, Some(Level::Top));
        assert_eq!(intake.set_levels(levels.clone()).len(), 38);
        intake.prune_ancestors(|_| false);
        levels.decide(47, Some(Level::Low));
        (intake, levels)
    }

    #[test]
    fn frames_whose_parents_lie_before_a_change_of_level_carry_their_chains() {
        let (mut intake, levels) = before_a_fall(None);
        let frames = intake.set_levels(levels);
        let carried = |frame: &RecordedFrame| -> Vec<Frame> {
            frame.split().0.iter().take(2).map(|unit| unit.header.frame).collect()
        };
        let expected = [vec![32, 36], vec![], vec![32, 36], vec![]];
        assert_eq!(frames[..4].iter().map(carried).collect::<Vec<_>>(), expected);
        assert!(frames.iter().all(|it| it.is_whole(&sample::take())));
        assert!(frames.iter().all(|it| it.level() == Some(Level::Low)));
    }

    #[test]
    fn pictures_are_recorded_at_the_low_level_too_whatever_the_level() {
        let pictures = serde_json::from_str(r#"{"codec": "avc1", "width": 3840}"#).unwrap();
        let take = Take { pictures, ..sample::take() }.for_recording();
        let mut levels = Levels::new(RecordMode::Fit);
        let mut intake = Intake::new(&take, levels.clone());
        for (frame, track) in (0..12).flat_map(|frame| take.tracks().map(move |it| (frame, it))) {
            intake.insert(Arc::new(sample::unit(track, frame)));
        }
        levels.decide(3, Some(Level::Top));
        levels.decide(7, Some(Level::Middle));
        levels.decide(11, Some(Level::Low));
        let frames = intake.set_levels(levels);
        assert!(frames.iter().all(|it| it.is_whole(&take)));
        let tiles = take.track_count() / Level::ALL.len();
        let kinds = [0, 5, 9].map(|it| (frames[it].level(), frames[it].units.len() / tiles));
        assert_eq!(kinds, [(Some(Level::Top), 2), (Some(Level::Middle), 2), (Some(Level::Low), 1)]);
        assert_eq!(frames[0].best_units().count(), frames[0].units.len() - tiles);
    }

    #[test]
    fn a_still_tile_keeps_its_keyframe_and_little_else_for_a_change_of_level() {
        let (take, mut levels) = (sample::take(), Levels::new(RecordMode::Fit));
        let mut intake = Intake::new(&take, levels.clone());
        for (frame, track) in (0..=110).flat_map(|frame| take.tracks().map(move |it| (frame, it))) {
            intake.insert(Arc::new(sample::still_unit(track, frame)));
        }
        levels.decide(109, Some(Level::Top));
        intake.set_levels(levels.clone());
        intake.prune_ancestors(|_| false);
        assert_eq!(intake.ancestors[5].sizes().count(), 1 + (100..=110).count());
        levels.decide(110, Some(Level::Low));
        let fallen = intake.set_levels(levels).remove(0);
        let carried = fallen.split().0.iter().take(4).map(|unit| unit.header.frame);
        assert_eq!(Vec::from_iter(carried), [0, 100, 104, 108]);
    }

    #[test]
    fn such_a_frame_is_unfinished_until_its_ancestors_have_come() {
        let track = Track::of(Tile(9), Level::Low);
        let (mut intake, levels) = before_a_fall(Some((track, 32)));
        assert_eq!(intake.set_levels(levels.clone()).len(), 8);
        let lacking: Vec<_> = intake.unfinished(0).map(|it| (it.frame, it.has(track))).collect();
        assert_eq!(lacking, [(38, false), (40, false)]);
        intake.insert_ancestor(&Arc::new(sample::unit(track, 32)));
        intake.prune_ancestors(|frames| frames.contains(&38));
        assert_eq!(intake.set_levels(levels).len(), 2);
    }

    #[test]
    fn only_the_chains_to_the_newest_decided_frame_are_kept() {
        let (intake, _) = before_a_fall(None);
        assert!(
            intake.ancestors[2..]
                .iter()
                .all(|units| (0..48).filter(|&it| units.get(it).is_some()).eq(32..48))
        );
    }
}
