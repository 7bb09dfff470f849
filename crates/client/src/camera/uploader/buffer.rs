//! The frames that a camera keeps: those that are unsaved, those that their chains need, and as many
//! saved ones as memory then has room for. Here a frame is *saved* once two relays hold it.

use std::collections::VecDeque;
use std::sync::Arc;

use panorelay_proto::recording::{
    FrameSet, Intake, LevelRun, Levels, RecordMode, RecordedFrame, Roots,
};
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, Level, MAX_CHAIN_FRAMES, Unit};
use panorelay_proto::units::{Time, TimeDelta};

use super::storage::Storage;
use crate::camera::params::params;
use crate::camera::spool::{FrameInfo, SpoolEvent, SpooledTake};

/// What a unit takes besides its bytes, so that tiny ones are bounded too.
const UNIT_OVERHEAD_BYTES: usize = 128;
/// Recorders are told again and again of this many of the newest changes of level.
const RECENT_RUNS: usize = 16;

impl FrameInfo {
    /// That of a frame in this run. `root` is the oldest frame that holds part of its chains, if those are whole.
    pub fn of(whole: &RecordedFrame, run: LevelRun, root: Option<Frame>) -> Self {
        let bytes = (whole.bytes() + whole.units.len() * UNIT_OVERHEAD_BYTES) as u32;
        let needs_from = root.unwrap_or(whole.frame.saturating_sub(MAX_CHAIN_FRAMES));
        Self { frame: whole.frame, needs_from, run, bytes }
    }
}

/// A frame whose level has yet to be decided.
#[derive(Debug)]
struct Undecided {
    frame: Frame,
    pushed: Time,
    /// How many tiles it has at each level.
    tiles: [usize; 3],
}

#[derive(Debug)]
pub(super) struct Buffer {
    pub storage: Storage,
    /// The most that it keeps in memory of the frames that it is given.
    pub memory_bytes: usize,
    intake: Intake,
    tile_count: usize,
    /// Oldest first.
    undecided: VecDeque<Undecided>,
    roots: Roots,
    /// Every whole frame so far, and those of them that are neither saved nor given up.
    captured: FrameSet,
    unsaved: FrameSet,
    /// The frames in the storage that unsaved or future frames need, themselves included.
    needed: FrameSet,
    /// Frames that were unsaved when a frame whose chains they hold was saved.
    ancestors: FrameSet,
    /// The frames of which units have been pushed, and that are not whole yet.
    begun: FrameSet,
    /// The frames that were dropped while they were needed.
    dropped: FrameSet,
    /// Frames that can never be saved, and have yet to be named.
    lost: FrameSet,
    /// Frames that an earlier process left neither in the spool nor noted as saved. They may be saved.
    pub missing: FrameSet,
}

impl Buffer {
    pub fn new(take: &Take, mode: RecordMode) -> Self {
        Self::with_levels(take, Levels::new(mode))
    }

    fn with_levels(take: &Take, levels: Levels) -> Self {
        Self {
            storage: Storage::default(),
            memory_bytes: params().memory_bytes,
            intake: Intake::new(take, levels),
            tile_count: take.layout.tile_count(),
            undecided: VecDeque::new(),
            roots: Roots::default(),
            captured: FrameSet::default(),
            unsaved: FrameSet::default(),
            needed: FrameSet::default(),
            ancestors: FrameSet::default(),
            begun: FrameSet::default(),
            dropped: FrameSet::default(),
            lost: FrameSet::default(),
            missing: FrameSet::default(),
        }
    }

    /// The frames that an earlier process has left.
    pub fn resume(now: Time, SpooledTake { state, frames }: &SpooledTake) -> Self {
        let mut storage = Storage::default();
        for &info in frames {
            let age = f64::from(state.end.saturating_sub(info.frame));
            storage.insert_spooled(now - state.manifest.take.frame_interval() * age, info);
        }
        let end = state.end.max(storage.spooled().end());
        let levels = Levels::of_runs(storage.entries().values().map(|it| it.info.run), end);
        let owed = state.unsaved.union(&(state.end..end).into());
        let mut buffer = Self {
            captured: (0..end).into(),
            unsaved: owed.common(storage.spooled()),
            storage,
            ..Self::with_levels(&state.manifest.take, levels)
        };
        buffer.unsaved = buffer.spooled();
        buffer.missing = owed.without(&buffer.unsaved);
        buffer.update_needed();
        buffer
    }

    /// Takes in what the earlier process had saved. After a power cut, its spool does not know of all that.
    pub fn learn_saved(&mut self, saved: &FrameSet) {
        let unknown = FrameSet::from(self.end()..saved.end().max(self.end()));
        self.missing = self.missing.union(&unknown).without(saved);
        self.captured.add(&unknown);
    }

    /// One more than the newest frame of which it has had a unit.
    pub fn pushed_end(&self) -> Frame {
        self.end().max(self.begun.end())
    }

    /// The levels of all frames that it keeps.
    pub fn levels(&self) -> &Levels {
        self.intake.levels()
    }

    /// The levels of the frames that are to be sent now: the oldest that are needed or `wanted`, and the newest.
    /// A backlog of any length thus fits a message, and a recorder's memory.
    pub fn levels_to_tell(&self, wanted: Option<Frame>) -> Levels {
        let window = (Levels::MAX_RUNS - RECENT_RUNS) as Frame;
        let mut levels = self.levels().clone();
        let recent = levels.runs().iter().nth_back(RECENT_RUNS - 1).map_or(0, |run| run.start);
        let needed = self.oldest_needed();
        let oldest = wanted.map_or(needed, |wanted| wanted.min(needed));
        levels.forget_before(recent.min(oldest));
        let fits_before = levels.runs().get(window as usize).map_or(Frame::MAX, |run| run.start);
        let newest = if fits_before < needed { recent } else { self.end().saturating_sub(window) };
        levels.skip((needed + window).min(fits_before)..recent.max(newest));
        levels
    }

    /// The level of a frame that it keeps.
    pub fn level_of(&self, frame: Frame) -> Option<Level> {
        self.storage.entries().get(&frame)?.info.run.level
    }

    /// The oldest frame whose level has yet to be decided, and when it was pushed.
    pub fn oldest_undecided(&self) -> Option<(Frame, Time)> {
        self.undecided.front().map(|it| (it.frame, it.pushed))
    }

    /// Decides the level of that frame. It must have had every tile at that level. A lower one is
    /// taken if the chains that the frame would have to carry were too long to keep.
    pub fn decide(&mut self, level: Option<Level>) {
        let Some(Undecided { frame, pushed, .. }) = self.undecided.pop_front() else { return };
        let mut levels = self.levels().clone();
        levels.decide(frame, self.intake.feasible_level(frame, level));
        levels.forget_before(self.storage.entries().keys().next().map_or(self.end(), |&it| it));
        for whole in self.intake.set_levels(levels) {
            self.keep(pushed, whole);
        }
        self.intake.prune_ancestors(|_| false);
    }

    /// Gives each undecided frame the best level at which it has every tile.
    pub fn decide_all(&mut self) {
        while let Some(Undecided { tiles, .. }) = self.undecided.front() {
            self.decide(Level::ALL.into_iter().rfind(|it| tiles[it.index()] == self.tile_count));
        }
    }

    /// One more than the newest frame whose level is decided.
    pub fn end(&self) -> Frame {
        self.captured.end()
    }

    /// The frames that saving has a use for.
    pub fn needed(&self) -> &FrameSet {
        &self.needed
    }

    pub fn oldest_needed(&self) -> Frame {
        self.needed.first().unwrap_or(self.end())
    }

    /// The subset of `frames` that it has.
    pub fn among(&self, frames: &FrameSet) -> FrameSet {
        frames.common(&self.storage.frames())
    }

    /// The unsaved frames without which saved ones cannot be decoded. They follow a gap in saving,
    /// into which their own chains lead.
    pub fn unsaved_ancestors(&self) -> FrameSet {
        self.ancestors.common(&self.unsaved)
    }

    /// The decided frames that are neither saved nor given up.
    pub fn unsaved(&self) -> &FrameSet {
        &self.unsaved
    }

    /// How many frames are neither saved nor given up, decided or not.
    pub fn unsaved_count(&self) -> usize {
        self.unsaved.len() + self.undecided.len()
    }

    pub fn oldest_unsaved(&self) -> Option<Frame> {
        self.unsaved.first()
    }

    /// The unsaved frames that the spool has, with all that they need.
    pub fn spooled(&self) -> FrameSet {
        self.unsaved.without(&self.dependents(&self.captured.without(self.storage.spooled())))
    }

    /// The age of the oldest unsaved frame.
    pub fn lag(&self, now: Time) -> TimeDelta {
        let oldest = self.oldest_unsaved().map(|frame| &self.storage.entries()[&frame]);
        oldest.map_or(TimeDelta::ZERO, |entry| now - entry.pushed)
    }

    /// Takes in a unit. Each track's come in order.
    pub fn push(&mut self, now: Time, unit: &Arc<Unit>) {
        let frame = unit.header.frame;
        if frame < self.end() {
            return;
        }
        self.begun.insert(frame);
        if frame >= self.levels().end() && self.undecided.back().is_none_or(|it| it.frame < frame) {
            self.undecided.push_back(Undecided { frame, pushed: now, tiles: [0; 3] });
        }
        if let Some(undecided) = self.undecided.back_mut().filter(|it| it.frame == frame)
            && let Some((_, level)) = unit.header.track.tile()
        {
            undecided.tiles[level.index()] += 1;
        }
        if let Some(whole) = self.intake.insert(Arc::clone(unit)) {
            self.keep(now, whole);
        }
    }

    fn keep(&mut self, pushed: Time, whole: RecordedFrame) {
        let frame = whole.frame;
        let run = self.levels().run_of(frame).expect("a whole frame has a level");
        let oldest_root = self.roots.add(&whole, run);
        self.intake.remove_below(frame, |_| false);
        self.lost.add(&self.begun.before(frame));
        self.begun = self.begun.since(frame + 1);

        self.storage.insert(pushed, FrameInfo::of(&whole, run, oldest_root), whole);
        self.captured.insert(frame);
        self.needed.insert(frame);
        let is_decodable = oldest_root.is_some_and(|root| self.dropped.end() <= root);
        if is_decodable { &mut self.unsaved } else { &mut self.lost }.insert(frame);
        self.fit_memory();
    }

    /// The promise itself. Given the frames that two relays have both synced, returns those that
    /// are saved by it: they, and every frame back to the oldest keyframe of their chains.
    pub fn settle(&mut self, synced_twice: &FrameSet) -> FrameSet {
        let saved = self.unsaved.without(&self.dependents(&self.captured.without(synced_twice)));
        self.unsaved = self.unsaved.without(&saved);
        for frame in saved.iter() {
            self.ancestors.add(&(self.storage.entries()[&frame].info.needs_from..frame).into());
        }
        self.ancestors = self.unsaved_ancestors();
        self.update_needed();
        saved
    }

    /// The one rule by which frames are given up: memory is full of frames that the spool has not
    /// taken. Half of those go at once: giving up frame by frame would spend a thin uplink on frames
    /// about to be dropped, and leave no chain whole.
    pub fn fit_memory(&mut self) {
        while !self.storage.evict(&self.needed, self.memory_bytes) {
            let unspooled = self.needed.without(self.storage.spooled());
            self.give_up(&unspooled.iter().take(unspooled.len().div_ceil(2)).collect());
        }
    }

    /// Gives up the frames that would not outlast the process.
    pub fn give_up_unspooled(&mut self) {
        self.give_up(&self.needed.without(self.storage.spooled()));
    }

    /// Gives up every unsaved frame.
    pub fn give_up_all(&mut self) {
        self.give_up(&self.storage.frames());
    }

    /// Takes in that relays have erased the take: the saved frames as `expired`, and `held` ones with them, which
    /// must be sent again.
    pub fn expire(&mut self, expired: &FrameSet, held: &FrameSet) {
        let owed = self.unsaved.union(held).without(expired);
        self.unsaved = self.among(&owed);
        let gone = self.captured.without(&self.storage.frames());
        self.unsaved = self.unsaved.without(&self.dependents(&gone));
        self.lost.add(&owed.without(&self.unsaved));
        self.missing = self.missing.without(expired);
        self.update_needed();
    }

    /// Drops the frames before `first`, which have been deleted, and those that need them. Later ones that relays
    /// have `held` must be sent again.
    pub fn erase_before(&mut self, first: Frame, held: &FrameSet) {
        self.decide_all();
        let deleted = FrameSet::from(0..first.min(self.end()));
        self.expire(&deleted, held);
        self.give_up(&self.among(&deleted));
        self.dropped.add(&deleted);
        self.lost = FrameSet::default();
    }

    /// Takes in an answer of the spool.
    pub fn on_spool(&mut self, now: Time, event: SpoolEvent) {
        if let Some(frame) = self.storage.on_spool(now, event, &self.needed) {
            self.give_up(&(frame..frame + 1).into());
        }
    }

    /// The frames that have turned out, since this was last called, never to be whole or to have a
    /// chain through one that is gone.
    pub fn take_lost(&mut self) -> FrameSet {
        std::mem::take(&mut self.lost)
    }

    /// Drops frames, which loses the unsaved ones that need any of them.
    fn give_up(&mut self, frames: &FrameSet) {
        let lost = self.dependents(frames);
        self.unsaved = self.unsaved.without(&lost);
        self.lost.add(&lost);
        self.dropped.add(frames);
        self.storage.remove(frames);
        self.update_needed();
    }

    /// The unsaved frames that are among `frames`, or whose chains may lead through one.
    fn dependents(&self, frames: &FrameSet) -> FrameSet {
        let (mut dependents, others) = (self.unsaved.common(frames), self.unsaved.without(frames));
        for run in others.runs() {
            for (&frame, entry) in self.storage.entries().range(run.clone()) {
                if frames.next_from(entry.info.needs_from).is_some_and(|needed| needed < frame) {
                    dependents.insert(frame);
                } else if frame - run.start >= MAX_CHAIN_FRAMES {
                    break;
                }
            }
        }
        dependents
    }

    fn update_needed(&mut self) {
        // Frames to come need no more than the newest does.
        let waiting = self.unsaved.union(&(self.end().saturating_sub(1)..self.end()).into());
        let mut needed = FrameSet::default();
        for run in waiting.runs() {
            let first = self.storage.entries().range(run.clone()).take(MAX_CHAIN_FRAMES as usize);
            let from = first.map(|(_, entry)| entry.info.needs_from).min().unwrap_or(run.end);
            needed.add(&(from..run.end).into());
        }
        self.needed = self.among(&needed);
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::recording::recorded_tracks;
    use panorelay_proto::sample;
    use panorelay_proto::take::Pictures;
    use panorelay_proto::unit::{Header, Track};

    use super::*;

    /// Adds a frame of just under a hundredth of the limit, which needs no other.
    fn push(buffer: &mut Buffer, take: &Take, frame: Frame) {
        let tracks: Vec<_> = recorded_tracks(take, Some(Level::Top)).collect();
        let size = (params().memory_bytes / 100 / tracks.len() - UNIT_OVERHEAD_BYTES) as u32;
        for track in tracks {
            let header = Header { size, parent: None, ..sample::unit(track, frame).header };
            buffer.push(Time(0), &Arc::new(Unit::hollow(header)));
        }
    }

    #[test]
    fn saved_frames_are_kept_until_unsaved_ones_need_their_room() {
        let take = sample::cache(0).take().clone();
        let (mut buffer, all) = (Buffer::new(&take, RecordMode::Top), FrameSet::from(0..1000));
        (0..80).for_each(|frame| push(&mut buffer, &take, frame));
        buffer.settle(&all);
        assert_eq!(buffer.among(&all), (0..80).into());
        (80..170).for_each(|frame| push(&mut buffer, &take, frame));
        assert_eq!((buffer.among(&all), buffer.take_lost().len()), ((70..170).into(), 0));
        (170..190).for_each(|frame| push(&mut buffer, &take, frame));
        assert_eq!(buffer.take_lost(), (80..130).into());
    }

    #[test]
    fn the_levels_of_wanted_frames_are_told_however_old_they_are() {
        for frames in [100, 5000] {
            let mut levels = Levels::new(RecordMode::Fit);
            (0..frames).for_each(|it| levels.decide(it, Some(Level::ALL[it as usize % 2])));
            let mut buffer = Buffer::with_levels(&sample::take(), levels);
            buffer.captured = (0..frames).into();
            let told = buffer.levels_to_tell(Some(3));
            assert!(told.is_valid() && told.run_of(3).and(told.run_of(frames - 1)).is_some());
        }
    }

    /// Films 8K with staggered chains of 512 frames, and changes level at frame 400. Both homes sync
    /// every frame that the buffer makes. Returns the buffer, and the frames that it called saved.
    fn in_long_chains(levels: [Level; 2], lost: Option<Frame>) -> (Buffer, FrameSet) {
        let pictures = Pictures {
            records_low: false,
            codec: "av01".into(),
            width: 7680,
            chain_frames: Some(512),
        };
        let take = Take { pictures: Some(pictures), ..sample::take() };
        let (mut buffer, mut saved) = (Buffer::new(&take, RecordMode::Fit), FrameSet::default());
        for frame in 0..410_u32 {
            for track in take.tracks().filter(|&it| it != Track::BASE || Some(frame) != lost) {
                let rate = track.tile().map_or(take.base_rate, |(_, level)| take.tile_rate(level));
                let size = rate.bytes_in(take.frame_interval()) as u32;
                let is_key = frame % 512 == Frame::from(track.0) * 37 % 512;
                let parent = frame.checked_sub(1).filter(|_| !is_key);
                let header = Header { size, parent, ..sample::unit(track, frame).header };
                buffer.push(Time(0), &Arc::new(Unit::hollow(header)));
            }
            buffer.decide(Some(levels[usize::from(frame >= 400)]));
            saved.add(&buffer.settle(&buffer.captured.since(buffer.oldest_needed())));
        }
        (buffer, saved)
    }

    #[test]
    fn a_change_of_level_in_long_chains_saves_every_frame_with_its_chains() {
        for levels in [[Level::Top, Level::Middle], [Level::Low, Level::Top]] {
            let (buffer, saved) = in_long_chains(levels, None);
            assert_eq!(saved, (0..410).into(), "{levels:?}");
            // The top level's chains are too long to be carried.
            assert_eq!(buffer.level_of(409), Some(Level::Middle));
        }
    }

    #[test]
    fn a_frame_that_is_never_whole_is_named_with_those_that_need_it_and_none_is_saved() {
        let (mut buffer, saved) = in_long_chains([Level::Low; 2], Some(400));
        assert_eq!((saved, buffer.take_lost()), ((0..400).into(), (400..410).into()));
    }
}
