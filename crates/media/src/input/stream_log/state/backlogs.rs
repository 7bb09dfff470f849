//! What a log has that is neither saved, lent nor reserved, and how that is lent.
//!
//! A backlog is only ever recorded: its pictures may be from before a viewer was let in. A tiler takes all of
//! what it is lent or none, so a large one is lent in parts.

use std::ops::Range;
use std::time::{Duration, Instant};

use panorelay_proto::unit::TakeId;

use super::super::coverage::Gap;
use super::super::files::{LogSetup, MARGIN_S, Stretch};
use super::super::position::has_all_before;
use super::super::segments::Place;
use super::super::share::Share;
use super::lending::MAX_LIVE_WAIT;
use super::shares::{REST_NUMBERS, ReaderId};
use super::{State, times_of};
use crate::input::push::decoded_s;

/// How many numbers each loan of a backlog has. A tiler whose spool is short makes several takes of one.
const LOAN_NUMBERS: u64 = 64;
/// A camera that has been silent for so long has probably gone. Its call ends a little later.
const LONG_SILENCE: Duration = Duration::from_secs(60);

impl State {
    /// Lends as much of the oldest backlog as has about `max_bytes`, or else its first group of pictures. None
    /// while some of it may yet come, unless the camera is silent.
    pub fn lend_backlog(&mut self, now: Instant, max_bytes: usize) -> Option<(ReaderId, Share)> {
        // A standby has yet to say where it ends.
        let mut gap = self.backlog().filter(|_| self.lent.promoted.is_none())?;
        gap.pictures_s.end = self.part_end_s(&gap.pictures_s, max_bytes);
        if !self.has_ended && !has_all_before(&self.segments, times_of(&gap.pictures_s).end) {
            // Any picture that is shown before the newest is decoded has come.
            gap.pictures_s.end = gap.pictures_s.end.min(self.newest_s() - self.half_frame_s());
            let is_silent = self.arrived_at.is_some_and(|at| now - at > MAX_LIVE_WAIT);
            (is_silent && self.has_content(&gap)).then_some(())?;
        }
        gap.after
            .iter_mut()
            .for_each(|it| it.skipped_numbers = it.skipped_numbers.max(REST_NUMBERS));
        let after = gap.after.as_ref().map(|it| it.take.id);
        let (reader, share) = self.lend(gap)?;
        self.readers.entry(reader).and_modify(|it| it.has_all = true);
        self.lent.unnumbered = Some((reader, after));
        Some((reader, share))
    }

    /// Where the first part of some pictures ends. The next begins with a keyframe.
    fn part_end_s(&self, pictures_s: &Range<f64>, max_bytes: usize) -> f64 {
        let (times, mut bytes, mut end) = (times_of(pictures_s), 0, None);
        for segment in self.segments.iter().filter(|it| it.overlaps(&times)) {
            let has_earlier = |&shown: &i64| self.segments.has_picture(&(times.start..shown));
            let key = segment.key.map(|it| it.shown).filter(|it| times.contains(it));
            end = key.filter(has_earlier).or(end);
            bytes += segment.weight;
            if let Some(end) = end.filter(|_| bytes > max_bytes) {
                return decoded_s(end) - self.half_frame_s();
            }
        }
        pictures_s.end
    }

    /// About how many bytes some pictures have.
    pub fn bytes_of(&self, pictures_s: &Range<f64>) -> usize {
        let times = times_of(pictures_s);
        self.segments.iter().filter(|it| times.contains(&it.name)).map(|it| it.weight).sum()
    }

    /// Notes that a tiler is about to be sent a share. True if that is a backlog, whose numbers are then used up. The
    /// folder must say so before anything is sent, since this process would give the same ones after a crash.
    pub fn begin_sending(&mut self, reader: ReaderId) -> bool {
        let backlog = self.lent.unnumbered.take_if(|it| it.0 == reader);
        backlog.map(|(_, after)| self.use_numbers(after)).is_some()
    }

    /// Gives other numbers to the next backlog that comes `after` a take, or before any.
    fn use_numbers(&mut self, after: Option<TakeId>) {
        let Some(take) = after else {
            let first_take = self.numbers_after(self.setup.first_take);
            return self.rename(LogSetup { first_take, ..self.setup });
        };
        if let Some(stretch) = self.coverage.stretches.get(&take).cloned() {
            let next =
                self.numbers_after(TakeId(take.0 + stretch.skipped_numbers.max(REST_NUMBERS)));
            self.note_take(Stretch { skipped_numbers: next.0 - take.0, ..stretch });
        }
    }

    /// The first number of the loan that follows the one with this first number. No take or its rest has one of them.
    fn numbers_after(&self, TakeId(mut first): TakeId) -> TakeId {
        loop {
            first += LOAN_NUMBERS;
            let near = TakeId(first - REST_NUMBERS)..TakeId(first + LOAN_NUMBERS);
            if self.coverage.stretches.range(near).next().is_none() {
                return TakeId(first);
            }
        }
    }

    /// The oldest pictures that are neither covered, lent nor reserved.
    pub fn backlog(&self) -> Option<Gap> {
        self.unlent().into_iter().find(|it| self.has_content(it))
    }

    /// The newest take that has kept a frame, and before which this log has nothing left to record.
    pub fn caught_up_take(&self) -> Option<TakeId> {
        // Sound without pictures is recorded on its own only outside the live share.
        let live = self.lent.live.and_then(|it| self.lent.loans.get(&it));
        let earlier_s = f64::MIN..live.map_or(f64::MAX, |it| it.pictures_s.start);
        let is_owed = |gap: &Gap| {
            self.segments.has_picture(&times_of(&gap.pictures_s))
                || self.has_content(&gap.within(earlier_s.clone()))
        };
        let owed = self.coverage.gaps().into_iter().find(is_owed);
        let owed_s = owed.map_or(f64::MAX, |it| it.pictures_s.start);
        let stretches = self.coverage.stretches.values();
        let earlier = stretches.filter(|it| it.kept_s > it.from_s && it.from_s < owed_s);
        earlier.max_by(|a, b| a.from_s.total_cmp(&b.from_s)).map(|it| it.take.id)
    }

    /// Whether its camera has long been silent, and takes have kept all that a decoder gives before it is told of an end.
    pub fn is_at_rest(&self, now: Instant) -> bool {
        let earlier_s = f64::MIN..self.newest_s() - MARGIN_S;
        let is_owed = |gap: &Gap| self.has_content(&gap.within(earlier_s.clone()));
        self.arrived_at.is_some_and(|at| now - at > LONG_SILENCE)
            && !self.has_ended
            && !self.coverage.stretches.is_empty()
            && !self.coverage.gaps().iter().any(is_owed)
    }

    /// The times that are neither covered, lent nor reserved, in order.
    fn unlent(&self) -> Vec<Gap> {
        let lent = self.lent.loans.values().map(|it| it.pictures_s.clone());
        let reserved = self.lent.live_from_s.or((!self.has_ended).then(|| self.newest_s()));
        let mut taken = Vec::from_iter(lent.chain(reserved.map(|it| it..f64::MAX)));
        taken.sort_by(|a, b| a.start.total_cmp(&b.start));
        taken.push(f64::MAX..f64::MAX);
        let mut from_s = f64::MIN;
        let free = taken.iter().map(|it| {
            let free = from_s..it.start;
            from_s = from_s.max(it.end);
            free
        });
        // A rest that still grows is lent once it is whole.
        let is_whole = |it: &Range<f64>| {
            self.has_ended || self.lent.live_from_s.is_some() || it.end < self.newest_s()
        };
        let free = Vec::from_iter(free.filter(is_whole));
        let gaps = self.coverage.gaps().into_iter().filter(|_| self.is_recorded);
        gaps.flat_map(|gap| free.iter().map(move |it| gap.within(it.clone()))).collect()
    }

    /// How many pictures of its backlogs end with this process. Unless its folder `has_all` that has been written
    /// to it, those in memory and in scratch files do.
    pub fn unkept_pictures(&self, has_all: bool) -> u64 {
        let unlent = Vec::from_iter(self.unlent().iter().map(|it| times_of(&it.pictures_s)));
        let segments = self.segments.iter();
        let unwritten = segments.filter(|it| !has_all && !matches!(it.place, Some(Place::Folder)));
        let shown = unwritten.flat_map(|it| &it.shown).chain(&self.lent.dropped);
        shown.filter(|time| unlent.iter().any(|it| it.contains(time))).count() as u64
    }
}
