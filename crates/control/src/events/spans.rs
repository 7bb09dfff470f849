//! Stretches of time, of which none counts twice.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Stretches of the ledger's time in milliseconds, in order and apart. One may have no length.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Spans(Vec<(u64, u64)>);

impl Spans {
    /// Adds one, and returns how much of it is new.
    pub fn add(&mut self, span: Range<u64>) -> u64 {
        let (before_ms, start, end) = (self.length_ms(), span.start.min(span.end), span.end);
        let touched = self.0.extract_if(.., |it| it.0 <= end && start <= it.1);
        let joined = touched.fold((start, end), |all, it| (all.0.min(it.0), all.1.max(it.1)));
        self.0.insert(self.0.partition_point(|it| *it < joined), joined);
        self.length_ms() - before_ms
    }

    pub fn overlaps(&self, span: Range<u64>) -> bool {
        self.0.iter().any(|it| it.0 < span.end && span.start <= it.1)
    }

    pub fn forget_before(&mut self, at_ms: u64) {
        self.0.retain(|it| it.1 >= at_ms);
    }

    pub fn length_ms(&self) -> u64 {
        self.0.iter().map(|(start, end)| end - start).sum()
    }

    /// When the last begins, or 0.
    pub fn last_start_ms(&self) -> u64 {
        self.0.last().map_or(0, |it| it.0)
    }

    /// When the last ends, or 0.
    pub fn end_ms(&self) -> u64 {
        self.0.last().map_or(0, |it| it.1)
    }
}
