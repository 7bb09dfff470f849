//! Which tiler has which share of a stream that this log has accepted.
//!
//! Each picture that is not saved is in a loan, or is reserved for the next live tiler, or else is a *backlog*.
//! A backlog is only ever recorded: its pictures may be from before a viewer was let in.

use std::ops::Range;
use std::time::{Duration, Instant};

use panorelay_proto::unit::TakeId;

use super::super::coverage::Gap;
use super::super::files::{LogSetup, MARGIN_S, Stretch};
use super::super::share::{Progress, Receipt, Share};
use super::shares::{Loan, ReaderId};
use super::{State, times_of};
use crate::input::demux::SECOND;
use crate::input::push::decoded_s;

/// What has waited longer than this for a tiler is too old to go live.
const MAX_LIVE_WAIT: Duration = Duration::from_secs(5);
/// A share is ended only where the next tiler has no more than this to decode before its first picture.
const MAX_REWIND: i64 = 10 * SECOND;
/// A tiler numbers the rest of its take just above that, even after a crash. Each other process that records what
/// follows keeps this far above the last, up to the most that the catalog takes for a rest.
const NUMBER_STEP: u64 = 8;
const MAX_SKIPPED: u64 = 56;

impl State {
    /// Reserves all of the stream for live tilers, or with `false` no more of it.
    pub fn reserve(&mut self, is_reserved: bool) {
        self.lent.is_lender = true;
        self.lent.live_from_s = is_reserved.then_some(f64::MIN);
    }

    /// Lends the stream from where its last tiler has stopped, or from its present if that is long ago. None until
    /// a decoder could begin there.
    pub fn lend_live(&mut self, now: Instant) -> Option<(ReaderId, Share)> {
        let (played_s, half_frame_s) = (self.lent.live_from_s?, self.half_frame_s());
        let mut from_s = self.next_live_s(now)?;
        let from = times_of(&(from_s..from_s)).start;
        if from_s > f64::MIN && self.segments.key_for(from).is_none() {
            from_s = decoded_s(self.segments.key_after(from)?.shown) - half_frame_s;
        }
        if from_s > f64::MIN {
            // Its first take is then no sign that earlier pictures cannot be decoded.
            self.settle(from_s..from_s);
        }
        // A tiler that goes straight on may show the picture before its first, which must not be a deleted one.
        let resumes_s =
            (from_s == played_s && from_s > self.erased_s).then_some(from_s + half_frame_s);
        let (reader, share) =
            self.lend(Gap { pictures_s: from_s..f64::MAX, after: None, resumes_s })?;
        self.lent.live = Some(reader);
        self.lent.live_from_s = Some(from_s);
        Some((reader, share))
    }

    /// The oldest picture that the next live tiler may show. None unless the stream is reserved.
    pub(super) fn next_live_s(&self, now: Instant) -> Option<f64> {
        let old = now.checked_sub(MAX_LIVE_WAIT).and_then(|at| self.segments.shown_by(at));
        let fresh_s = old.map_or(f64::MIN, |it| decoded_s(it) + self.half_frame_s());
        Some(self.lent.live_from_s?.max(fresh_s))
    }

    /// Lends the oldest backlog, if there is one.
    pub fn lend_backlog(&mut self) -> Option<(ReaderId, Share)> {
        // It is lent in one piece, once a standby has said where it ends.
        let mut gap = self.backlog().filter(|_| self.lent.promoted.is_none())?;
        gap.after
            .iter_mut()
            .for_each(|it| it.skipped_numbers = it.skipped_numbers.max(NUMBER_STEP));
        let after = gap.after.as_ref().map(|it| it.take.id);
        let (reader, share) = self.lend(gap)?;
        self.lent.unnumbered = Some((reader, after));
        Some((reader, share))
    }

    /// Notes that a tiler has a backlog that comes `after` a take or before any, so that the next is numbered above.
    fn use_number(&mut self, after: Option<TakeId>) {
        let Some(take) = after else {
            let first_take = TakeId(self.setup.first_take.0 + NUMBER_STEP);
            return self.rename(LogSetup { first_take, ..self.setup });
        };
        if let Some(stretch) = self.coverage.stretches.get(&take).cloned() {
            let skipped_numbers = stretch.skipped_numbers.max(NUMBER_STEP) + NUMBER_STEP;
            self.note_take(Stretch {
                skipped_numbers: skipped_numbers.min(MAX_SKIPPED),
                ..stretch
            });
        }
    }

    fn lend(&mut self, Gap { pictures_s, after, resumes_s }: Gap) -> Option<(ReaderId, Share)> {
        let container = self.container?;
        let reader = self.read(&pictures_s);
        self.lent.loans.insert(reader, Loan { pictures_s: pictures_s.clone(), is_own: false });
        let after = after.map(|it| Progress::new(&it, it.kept_s));
        let setup = self.setup;
        Some((reader, Share { setup, container, pictures_s, resumes_s, after, is_standby: false }))
    }

    /// The oldest pictures that are neither covered, lent nor reserved.
    pub fn backlog(&self) -> Option<Gap> {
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
        let gaps = self.open_gaps().into_iter().filter(|_| self.is_recorded);
        let mut parts = gaps.flat_map(|gap| free.iter().map(move |it| gap.within(it.clone())));
        parts.find(|it| self.has_content(it))
    }

    /// Whether a gap has a picture, or more sound than may merely outlast the pictures before it.
    fn has_content(&self, Gap { pictures_s, resumes_s, .. }: &Gap) -> bool {
        let sound_s = self.segments.newest[1].map_or(f64::MIN, decoded_s).min(pictures_s.end);
        let has_sound = resumes_s.is_some() && sound_s - pictures_s.start > MARGIN_S;
        has_sound || self.segments.has_picture(&times_of(pictures_s))
    }

    /// Whether a tiler in another process still has a share.
    pub fn has_loans(&self) -> bool {
        self.lent.loans.values().any(|it| !it.is_own)
    }

    /// Notes that a share stays with a tiler in this process, for good.
    pub fn keep_loan(&mut self, reader: ReaderId) {
        self.lent.loans.entry(reader).and_modify(|it| it.is_own = true);
    }

    /// Has a live share end with the pictures that have come, so that the next tiler goes on from there. False
    /// if that would have too much to decode until then.
    pub fn end_loan_here(&mut self, reader: ReaderId) -> bool {
        let Some(last) = self.segments.last_shown else { return false };
        let is_near = self.segments.last_key().is_some_and(|it| last - it.shown <= MAX_REWIND);
        let end_s = decoded_s(last) + self.half_frame_s();
        let Some(loan) = self.lent.loans.get_mut(&reader).filter(|_| is_near) else { return false };
        loan.pictures_s.end = end_s.max(loan.pictures_s.start);
        let pictures_s = loan.pictures_s.clone();
        self.lent.live_from_s = self.lent.live_from_s.and(Some(pictures_s.end));
        self.readers.entry(reader).and_modify(|it| it.until = Some(times_of(&pictures_s).end));
        true
    }

    /// Where a share ends, if it does.
    pub fn loan_end_s(&self, reader: ReaderId) -> Option<f64> {
        Some(self.lent.loans.get(&reader)?.pictures_s.end).filter(|&it| it < f64::MAX)
    }

    /// Takes in what a tiler has made of a share.
    pub fn note_receipt(&mut self, reader: ReaderId, receipt: Receipt) {
        receipt.took_over_s.inspect(|&from_s| self.note_takeover(reader, from_s));
        let Some(loan) = self.lent.loans.get(&reader) else { return };
        let Range { start, end } = loan.pictures_s;
        if let Some(played_s) = receipt.played_s.filter(|_| self.lent.live == Some(reader)) {
            self.lent.live_from_s = self.lent.live_from_s.map(|it| it.max(played_s.min(end)));
        }
        if self.lent.live == Some(reader)
            && receipt.stream.is_some_and(|it| Some(it) != self.setup.stream)
        {
            self.rename(LogSetup { stream: receipt.stream, ..self.setup });
        }
        if let Some((_, after)) = self.lent.unnumbered.take_if(|it| it.0 == reader) {
            self.use_number(after);
        }
        for take in receipt.takes {
            self.note_take(Stretch { skipped_numbers: NUMBER_STEP, ..take.into_stretch() });
        }
        if let Some(settled_s) = receipt.settled_s {
            // A camera sends a little more before it knows that its call has been ended.
            let is_after_end = receipt.is_cut_short && self.newest_s() - settled_s < MARGIN_S;
            self.settle(start..if is_after_end { end } else { settled_s.min(end) });
        }
    }

    /// Takes all shares back.
    pub fn end_loans(&mut self) {
        Vec::from_iter(self.lent.loans.keys().chain(&self.lent.standbys).copied())
            .into_iter()
            .for_each(|it| self.end_loan(it));
    }

    /// Takes a share back. What is not saved of it becomes a backlog.
    pub fn end_loan(&mut self, reader: ReaderId) {
        self.lent.promoted.take_if(|it| *it == reader);
        let is_standby = self.lent.standbys.remove(&reader);
        if is_standby || self.lent.loans.get(&reader).is_some_and(|it| !it.is_own) {
            self.remove_reader(reader);
            self.lent.loans.remove(&reader);
        }
    }
}
