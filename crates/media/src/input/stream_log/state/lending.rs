//! Which tiler has which share of a stream that this log has accepted.
//!
//! Each picture that is not saved is in a loan, or is reserved for the next live tiler, or else is a *backlog*. A loan
//! is settled only as far as its tiler says that relays have saved it.

use std::ops::Range;
use std::time::{Duration, Instant};

use super::super::coverage::Gap;
use super::super::files::{LogSetup, Stretch};
use super::super::share::{Progress, Receipt, Share};
use super::super::talk::{Bequest, Report, Standing};
use super::shares::{Loan, REST_NUMBERS, ReaderId};
use super::{State, times_of};
use crate::input::demux::SECOND;
use crate::input::push::decoded_s;

/// What has waited longer than this for a tiler is too old to go live.
pub(super) const MAX_LIVE_WAIT: Duration = Duration::from_secs(5);
/// A share is ended only where the next tiler has no more than this to decode before its first picture.
const MAX_REWIND: i64 = 10 * SECOND;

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
        self.talk.from_s = resumes_s;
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

    pub(super) fn lend(
        &mut self,
        Gap { pictures_s, after, resumes_s }: Gap,
    ) -> Option<(ReaderId, Share)> {
        let container = self.container?;
        let reader = self.read(&pictures_s);
        self.lent.loans.insert(reader, Loan { pictures_s: pictures_s.clone(), is_own: false });
        let after = after.map(|it| Progress::new(&it, it.kept_s));
        let setup = self.setup;
        Some((reader, Share { setup, container, pictures_s, resumes_s, after, is_standby: false }))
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
        for take in receipt.takes {
            self.note_take(Stretch { skipped_numbers: REST_NUMBERS, ..take.into_stretch() });
        }
        if receipt.is_saved {
            self.settle(start..end);
        }
    }

    /// Takes in what that tiler has heard and saved of the voices.
    pub(in super::super) fn note_talk(
        &mut self,
        now: Instant,
        reader: ReaderId,
        report: Report,
        is_saved: bool,
    ) {
        if self.lent.loans.contains_key(&reader) {
            let is_live = self.lent.live == Some(reader);
            self.talk.note_report(now, reader, report, Standing { is_live, is_saved });
        }
    }

    /// What a loan's tiler has yet to be told of earlier tilers' talk. None unless its share is live and has no end.
    pub(in super::super) fn bequeath(&mut self, now: Instant, reader: ReaderId) -> Option<Bequest> {
        self.lent.live.filter(|&it| it == reader && self.lent.loans.contains_key(&it))?;
        self.loan_end_s(reader).is_none().then(|| self.talk.bequeath(now, reader))?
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
            self.talk.end_loan(reader);
        }
    }
}
