//! The bitrate of a stream's pictures, by the stream's own time.

use std::collections::BTreeMap;

use panorelay_proto::units::Rate;

use crate::input::demux::{Kind, Piece, SECOND};

/// The bitrate is the mean of so many seconds at most, and is unknown before there are so few.
const MEAN_S: i64 = 10;
const LEAST_S: i64 = 2;
/// The most seconds that are remembered. A backlog is read long after it has arrived.
const REMEMBERED_S: usize = 3600;

/// The bytes of pictures in each second of a stream.
#[derive(Default)]
pub(super) struct BitrateMeter {
    seconds: BTreeMap<i64, i64>,
    /// The second of the newest packet of pictures.
    newest: Option<i64>,
}

impl BitrateMeter {
    pub fn add(&mut self, piece: &Piece) {
        self.newest = piece.time_of(Kind::Picture).map(second_of).or(self.newest);
        if let Some(second) = self.newest.filter(|_| piece.kind == Kind::Picture) {
            *self.seconds.entry(second).or_default() += piece.bytes.len() as i64;
        }
        if self.seconds.len() > REMEMBERED_S {
            self.seconds.pop_first();
        }
    }

    /// That of the whole seconds before `time`, so that it does not depend on how much has been read ahead.
    pub fn before(&self, time: i64) -> Option<Rate> {
        let end = second_of(time);
        let seconds = self.seconds.range(end - MEAN_S..end);
        let (count, bytes) = seconds.fold((0, 0), |(count, sum), it| (count + 1, sum + it.1));
        (count >= LEAST_S).then(|| Rate(8 * bytes / count))
    }
}

fn second_of(time: i64) -> i64 {
    time.div_euclid(SECOND)
}
