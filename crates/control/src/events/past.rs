//! What an account has told, and the usage that has been reported for it since.

use std::collections::BTreeMap;

use crate::usage::Reading;
use serde::{Deserialize, Serialize};

use super::event::{Addition, EventKind};
use super::news::News;
use super::reports::{PATIENCE_MS, batches};
use super::run::Run;
use super::spans::Spans;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Past {
    pub runs: Vec<Run>,
    pub stays: BTreeMap<u64, Spans>,
    /// When the last stay ended.
    pub left_ms: u64,
    pub added_live_ms: u64,
    /// For each participant, its viewer, milliseconds and bytes.
    added: BTreeMap<u64, (Option<String>, u64, u64)>,
    /// When those are told. A relay's whole backlog thus makes one event.
    tells_ms: Option<u64>,
}

impl Past {
    /// Notes a reading's bytes, and so much of its time, as an addition.
    pub fn add(&mut self, reading: Reading, ms: u64) {
        if ms > 0 || reading.counts.bytes > 0 {
            let added = self.added.entry(reading.id.0).or_insert((reading.viewer, 0, 0));
            (added.1, added.2) = (added.1 + ms, added.2 + reading.counts.bytes);
        }
    }

    pub fn has_news(&self) -> bool {
        self.added_live_ms > 0 || !self.added.is_empty()
    }

    pub fn drop_additions(&mut self) {
        (self.added_live_ms, self.added) = Default::default();
    }

    /// Tells the additions, once they have waited for more.
    pub fn advance(&mut self, now_ms: u64, news: &mut News) {
        if !self.has_news() || now_ms <= *self.tells_ms.get_or_insert(now_ms + PATIENCE_MS) {
            return;
        }
        let addition =
            |(id, (viewer, ms, bytes))| Addition { id, viewer, seconds: ms as f64 / 1e3, bytes };
        let mut all = batches(std::mem::take(&mut self.added).into_iter().map(addition));
        all.resize_with(all.len().max(1), Vec::new);
        for participants in all {
            let kind = EventKind::Added {
                live_seconds: std::mem::take(&mut self.added_live_ms) as f64 / 1e3,
                participant_seconds: participants.iter().fold(0.0, |sum, it| sum + it.seconds),
                bytes: participants.iter().map(|it| it.bytes).sum(),
                participants,
            };
            news.tell(None, kind);
        }
        self.tells_ms = None;
    }
}
