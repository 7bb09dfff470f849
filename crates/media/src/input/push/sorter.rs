//! Puts the pieces of a coarsely interleaved stream in the order of their times.
//!
//! A fragment of MP4 has seconds of pictures, and then their sound. ffmpeg could sort those, but a crash would lose
//! all that waits there. What waits here is logged.

use std::collections::VecDeque;

use crate::input::demux::{Kind, Piece};

/// What a log is told of the pieces that wait. Each has an index, in the order of their arrival.
pub enum Held<'a> {
    Waits {
        index: u64,
        piece: &'a Piece,
    },
    /// It has gone on, as the stream's piece of this number.
    Gone {
        index: u64,
        number: u64,
    },
}

struct Waiting {
    index: u64,
    /// That of the packet which it is part of.
    time: i64,
    piece: Piece,
}

pub struct Sorter {
    /// For how much of its own track a piece waits for the other.
    patience: i64,
    max_bytes: usize,
    tracks: [VecDeque<Waiting>; 2],
    newest: [Option<i64>; 2],
    bytes: usize,
    /// How many pieces have come, and how many had when the log was last told.
    count: u64,
    logged: u64,
}

impl Sorter {
    pub fn new(patience: i64, max_bytes: usize) -> Self {
        let (tracks, newest) = Default::default();
        Self { patience, max_bytes, tracks, newest, bytes: 0, count: 0, logged: 0 }
    }

    pub fn push(&mut self, piece: Piece) {
        let (track, index) = (piece.kind as usize, self.count);
        self.newest[track] = piece.time.or(self.newest[track]);
        (self.bytes, self.count) = (self.bytes + piece.weight(), index + 1);
        let time = self.newest[track].unwrap_or(i64::MIN);
        self.tracks[track].push_back(Waiting { index, time, piece });
    }

    /// The earliest piece, unless it `may_wait` for the other track and must. Its index comes too if it has been logged.
    pub fn pop(&mut self, may_wait: bool) -> Option<(Piece, Option<u64>)> {
        let fronts = self.tracks.iter().filter_map(VecDeque::front);
        let Waiting { time, piece, .. } = fronts.min_by_key(|it| it.time)?;
        let other = if piece.kind == Kind::Picture { Kind::Sound } else { Kind::Picture };
        let (own, other) = (piece.kind as usize, other as usize);
        let waits = self.newest[other] < Some(*time)
            && self.newest[own].is_some_and(|it| it.saturating_sub(*time) <= self.patience);
        if may_wait && waits && self.bytes < self.max_bytes {
            return None;
        }
        let Waiting { index, piece, .. } = self.tracks[own].pop_front()?;
        self.bytes -= piece.weight();
        Some((piece, (index < self.logged).then_some(index)))
    }

    /// Tells a `log` of the pieces that have begun to wait.
    pub fn log_waiting(&mut self, log: impl Fn(Held)) {
        let logged = std::mem::replace(&mut self.logged, self.count);
        for track in &self.tracks {
            let new = track.range(track.partition_point(|it| it.index < logged)..);
            new.for_each(|it| log(Held::Waits { index: it.index, piece: &it.piece }));
        }
    }
}
