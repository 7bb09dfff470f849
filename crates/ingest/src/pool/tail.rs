//! The end of a camera's stream, from the last keyframe that its tiler has surely taken.

use std::collections::VecDeque;

use bytes::Bytes;
use panorelay_media::{Container, CutPoint, Cutter, Provenance, Timekeeper};

use crate::connection::MAX_QUEUED_BYTES;

pub struct Tail {
    cutter: Cutter,
    timekeeper: Timekeeper,
    /// Where a tiler can begin, oldest first.
    cuts: VecDeque<CutPoint>,
    /// Whether any later keyframe will be a cut. In MPEG-TS that takes parameter sets which are repeated.
    expects_cuts: bool,
    has_had_cut: bool,
    /// The stream's bytes, each piece after its offset.
    pieces: VecDeque<(u64, Bytes)>,
    /// How many bytes have arrived.
    pub end: u64,
    /// Whether no more will.
    pub is_over: bool,
    /// The times that a tiler has said to be deleted. Later pictures may need them to be decoded.
    pub deleted_s: Option<(f64, f64)>,
}

impl Tail {
    pub fn new(container: Container) -> Self {
        let (cutter, cuts) = (Cutter::new(container), [CutPoint::default()].into());
        let timekeeper = Timekeeper::new(container);
        Self {
            cutter,
            timekeeper,
            cuts,
            expects_cuts: container == Container::Flv,
            has_had_cut: false,
            pieces: VecDeque::new(),
            end: 0,
            is_over: false,
            deleted_s: None,
        }
    }

    pub fn push(&mut self, bytes: Bytes) {
        let (cuts, offset) = (self.cutter.push(&bytes), self.end);
        self.end += bytes.len() as u64;
        self.pieces.push_back((offset, bytes));
        for cut in cuts {
            self.time_until(cut.offset);
            self.timekeeper.mark_cut();
            self.cuts.push_back(cut);
            self.expects_cuts |= std::mem::replace(&mut self.has_had_cut, true);
        }
        self.time_until(self.settled());
    }

    fn time_until(&mut self, offset: u64) {
        while let Some(bytes) = self.piece(self.timekeeper.offset(), offset) {
            self.timekeeper.push(&bytes);
        }
    }

    /// What a tiler is told that begins at the oldest cut.
    pub fn provenance(&self) -> Provenance {
        let offset = self.cuts.front().map_or(0, |cut| cut.offset);
        Provenance { deleted_s: self.deleted_s, ..self.timekeeper.provenance(offset) }
    }

    /// Up to where the stream can be passed on without passing a cut that is yet to be found.
    pub fn settled(&self) -> u64 {
        if self.is_over { self.end } else { self.cutter.settled().max(self.oldest_kept()) }
    }

    /// Whether it is worth waiting for another cut.
    pub fn expects_cuts(&self) -> bool {
        self.expects_cuts
    }

    /// The first cut at an offset or after it.
    pub fn cut_from(&self, offset: u64) -> Option<&CutPoint> {
        self.cuts.iter().find(|cut| cut.offset >= offset)
    }

    /// The first of the bytes between two offsets.
    pub fn piece(&self, from: u64, until: u64) -> Option<Bytes> {
        let index = self.pieces.partition_point(|(offset, _)| *offset <= from).checked_sub(1)?;
        let (offset, bytes) = self.pieces.get(index).filter(|_| from < until)?;
        Some(bytes.slice((from - offset) as usize..bytes.len().min((until - offset) as usize)))
    }

    /// Forgets what no tiler will need, now that one has been `sent` so much and has `taken` so much.
    pub fn trim(&mut self, taken: u64, sent: u64) {
        self.skip_while(|cut| cut.whole_at <= taken);
        while self.cuts.front().is_some_and(|cut| cut.offset < self.oldest_kept()) {
            self.cuts.pop_front();
        }
        let needed = self.cuts.front().map_or(sent, |cut| cut.offset.min(sent));
        self.timekeeper.forget_before(needed);
        let needed = needed.min(self.timekeeper.offset());
        while self.pieces.get(1).is_some_and(|(offset, _)| *offset <= needed) {
            self.pieces.pop_front();
        }
    }

    /// Forgets the cuts before one at which a tiler has stopped.
    pub fn skip_to(&mut self, offset: u64) {
        self.skip_while(|cut| cut.offset <= offset);
    }

    /// Forgets the oldest cut for as long as the next gives all pictures beyond a cut that a tiler `has_reached`.
    fn skip_while(&mut self, has_reached: impl Fn(&CutPoint) -> bool) {
        while let Some(next) = self.cuts.get(1)
            && self.cuts.get(if next.is_gradual { 3 } else { 1 }).is_some_and(&has_reached)
        {
            self.cuts.pop_front();
        }
    }

    /// A stream with hardly any keyframes is kept no further back than a tiler's queue, and as much again.
    fn oldest_kept(&self) -> u64 {
        self.end.saturating_sub(2 * MAX_QUEUED_BYTES as u64)
    }
}
