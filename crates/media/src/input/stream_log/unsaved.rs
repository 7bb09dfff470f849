//! Finds the oldest moment of a stream that would be lost with its tiler's machine.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use panorelay_proto::unit::TakeId;

use crate::input::push::{Books, decoded_s};

/// What of one stream is not yet on two relays.
#[derive(Default)]
pub struct Unsaved {
    /// They know of the pictures that are in no frame yet.
    pub books: Arc<Books>,
    /// For each take, the times of such frames.
    frames_s: BTreeMap<TakeId, Range<f64>>,
    /// What is added to this tiler's times to make the whole stream's.
    shift_s: f64,
}

impl Unsaved {
    pub fn add_frame(&mut self, take: TakeId, times_s: Range<f64>, shift_s: f64) {
        self.frames_s.retain(|_, it| !it.is_empty());
        self.frames_s.entry(take).or_insert(times_s.clone()).end = times_s.end;
        self.shift_s = shift_s;
    }

    pub fn note_saved(&mut self, take: TakeId, until_s: f64) {
        self.frames_s.entry(take).and_modify(|it| it.start = until_s);
    }

    /// Where in the whole stream it begins.
    pub fn start_s(&self) -> f64 {
        let Some(newest_s) = self.frames_s.values().map(|it| it.end).reduce(f64::max) else {
            return 0.0;
        };
        let frames_s = self.frames_s.values().filter(|it| !it.is_empty()).map(|it| it.start);
        frames_s.chain(self.books.oldest_waiting().map(decoded_s)).fold(newest_s, f64::min)
            + self.shift_s
    }
}
