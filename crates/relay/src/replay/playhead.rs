//! One viewer's place in a recorded take. It fills a cache as a camera would, a little ahead of the
//! frame that is due, so that a feed cannot tell it from a live call.

use std::sync::Arc;

use panorelay_proto::cache::Cache;
use panorelay_proto::catalog::{Catalog, TrackInfo};
use panorelay_proto::recording::FrameSet;
use panorelay_proto::replay::{Cue, Missing, lead_frames};
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, Header, Track, Unit, UnitId};
use panorelay_proto::units::{Rate, Time};

use super::recordings::Allowed;
use super::segments::{Lack, Segment, TakeSegments};

pub(super) struct Playhead {
    pub cue: Cue,
    pub cache: Cache,
    /// By track, the first frame that has yet to be put into the cache.
    next: Vec<Frame>,
    /// The first frame of the segment that the track catalog describes.
    described: Option<Frame>,
}

impl Playhead {
    pub fn new(cue: Cue, recorded: &Take) -> Self {
        let (cache, next) = (Cache::new(cue.apply(recorded)), vec![0; recorded.track_count()]);
        Self { cue, cache, next, described: None }
    }

    /// Fills the cache with the `playable` frames from the one that is `due` on. It goes no further than the
    /// base can be had, and returns the frames at which that has failed.
    pub fn advance(
        &mut self,
        due: Frame,
        playable: &FrameSet,
        allowed: &Allowed,
        segments: &mut TakeSegments<'_>,
    ) -> Option<Missing> {
        let lead = lead_frames(self.cache.take()).min(self.cache.reach() - 1);
        let end = due.saturating_add(lead + 1).min(playable.end());
        if due >= end {
            return None;
        }
        self.read_around(due, segments);
        let failure = self.fill(Track::BASE, due..end, playable, allowed, segments).err();
        let end = self.next[Track::BASE.index()];
        for track in self.cache.take().tracks().filter(|&track| track != Track::BASE) {
            // Most tracks were not recorded, and a recording's level can change at any frame.
            while let Err((frame, Lack::Absent { .. })) =
                self.fill(track, due..end, playable, allowed, segments)
            {
                self.next[track.index()] = frame + 1;
            }
        }
        if let Some(newest) = self.cache.newest() {
            self.describe_tracks(due, segments.range_of(newest).start, segments.want(newest));
        }
        let Some((first, Lack::Absent { is_lost })) = failure else { return None };
        let mut later = first + 1..segments.range_of(first).end.min(playable.end());
        let is_held = |id| self.cache.get(id).is_some();
        let is_whole =
            |&frame: &Frame| segments.chain(UnitId { track: Track::BASE, frame }, is_held).is_ok();
        let frames = first..later.find(is_whole).unwrap_or(later.end);
        Some(Missing { take: self.cue.take, frames, is_lost })
    }

    /// Has the next segment read in good time. After a seek, chains mostly begin in the one before.
    fn read_around(&self, due: Frame, segments: &mut TakeSegments<'_>) {
        let (range, saved) = (segments.range_of(due), &segments.stored.manifest.saved);
        let beside = match self.cache.newest() {
            None => range.start.checked_sub(1).filter(|&before| saved.contains(before)),
            Some(_) => {
                saved.next_from(range.end).filter(|_| due >= range.start.midpoint(range.end))
            }
        };
        for frame in [due].into_iter().chain(beside) {
            segments.want(frame);
        }
    }

    /// Puts a track's `playable` frames into the cache with their chains, up to the first that is lacking.
    fn fill(
        &mut self,
        track: Track,
        frames: std::ops::Range<Frame>,
        playable: &FrameSet,
        allowed: &Allowed,
        segments: &mut TakeSegments<'_>,
    ) -> Result<(), (Frame, Lack)> {
        let next = &mut self.next[track.index()];
        let interval = self.cache.take().frame_interval();
        for frame in (frames.start.max(*next)..frames.end).filter(|&frame| playable.contains(frame))
        {
            let chain = segments.chain(UnitId { track, frame }, |id| self.cache.get(id).is_some());
            for unit in chain.map_err(|lack| (frame, lack))?.iter().rev() {
                let unit = allowed.part_of(unit, &segments.stored.manifest.take);
                let captured = Time(0) + interval * f64::from(unit.header.frame);
                let header = Header { take: self.cue.number, captured, ..unit.header };
                self.cache.insert(Arc::new(Unit { header, ..unit }));
            }
            *next = frame + 1;
        }
        Ok(())
    }

    /// Tells the planner which tracks there are from the frame that is `due` on, and what each costs in the
    /// segment that begins at `first`.
    fn describe_tracks(&mut self, due: Frame, first: Frame, segment: &Segment) {
        let (take, old) = (self.cache.take(), self.cache.catalog());
        let is_sent = |track| self.cache.end_of(track) > due;
        if self.described == Some(first) && take.tracks().all(|it| is_sent(it) == old.is_sent(it)) {
            return;
        }
        let mut catalog = Catalog { version: old.version + 1, ..Catalog::nominal(take) };
        for track in take.tracks() {
            let (info, units) = (&mut catalog.tracks[track.index()], segment.track(track));
            info.frames = if is_sent(track) { TrackInfo::ALWAYS } else { TrackInfo::NEVER };
            if !units.is_empty() {
                let bytes = units.iter().map(|unit| unit.header.size as usize).sum();
                info.bitrate = Rate::of(bytes, take.frame_interval() * units.len() as f64);
            }
        }
        // Errors are not recorded. Told that pictures have some, the planner weighs them as it does live,
        // and estimates them from the bitrates.
        if take.coded_pictures().is_some() {
            catalog.base_mse = take.layout.tiles().map(|_| 0.0).collect();
        }
        self.described = Some(first);
        self.cache.set_catalog(Arc::new(catalog));
    }
}
