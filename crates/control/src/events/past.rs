//! What an account has told, and the usage that has been reported for it since.

use std::collections::BTreeMap;

use crate::usage::Reading;
use panorelay_catalog::MAX_PAUSE_MS;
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
    /// When those of them came of whom no event has told, as a date.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    arrivals: BTreeMap<u64, u64>,
    /// When the additions were measured: first and last by the ledger's time, and first as a date.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    measured: Option<(u64, u64, u64)>,
    /// How often usage of a participant has been added.
    #[serde(skip)]
    additions: u64,
    /// When those are told. A relay's whole backlog thus makes one event.
    tells_ms: Option<u64>,
}

impl Past {
    /// Notes a reading's bytes, and so much of its time, as an addition.
    pub fn add(&mut self, reading: Reading, ms: u64) {
        if ms > 0 || reading.counts.bytes > 0 {
            let added = self.added.entry(reading.id.0).or_insert((reading.viewer, 0, 0));
            (added.1, added.2) = (added.1 + ms, added.2 + reading.counts.bytes);
            self.additions += 1;
        }
    }

    /// Notes that a participant has come at this date, of whom no `participants.joined` will tell.
    pub fn add_arrival(&mut self, reading: &Reading, date_ms: u64) {
        self.added.entry(reading.id.0).or_insert((reading.viewer.clone(), 0, 0));
        self.arrivals.entry(reading.id.0).or_insert(date_ms);
        self.additions += 1;
    }

    /// It differs once anything has been added.
    pub fn changes(&self) -> (u64, u64) {
        (self.additions, self.added_live_ms)
    }

    /// Notes when the latest addition was measured.
    pub fn date(&mut self, at_ms: u64, date_ms: u64) {
        let (first_ms, last_ms, first_date_ms) = self.measured.unwrap_or((at_ms, at_ms, date_ms));
        let date_ms = if at_ms < first_ms { date_ms } else { first_date_ms };
        self.measured = Some((first_ms.min(at_ms), last_ms.max(at_ms), date_ms));
    }

    /// Tells the additions if what was measured at this time is of another visit, so that each event is of one.
    pub fn tell_of_other_visit(&mut self, at_ms: u64, news: &mut News) {
        let is_apart = |(first_ms, last_ms, _)| {
            at_ms + MAX_PAUSE_MS < first_ms || at_ms > last_ms + MAX_PAUSE_MS
        };
        if self.has_news() && self.measured.is_some_and(is_apart) {
            self.tell(news);
        }
    }

    pub fn has_news(&self) -> bool {
        self.added_live_ms > 0 || !self.added.is_empty()
    }

    pub fn drop_additions(&mut self) {
        (self.added_live_ms, self.added, self.arrivals, self.measured) = Default::default();
    }

    /// Tells the additions, once they have waited for more.
    pub fn advance(&mut self, now_ms: u64, news: &mut News) {
        if self.has_news() && now_ms > *self.tells_ms.get_or_insert(now_ms + PATIENCE_MS) {
            self.tell(news);
        }
    }

    fn tell(&mut self, news: &mut News) {
        let (arrivals, measured) = (std::mem::take(&mut self.arrivals), self.measured.take());
        let addition = |(id, (viewer, ms, bytes))| {
            let joined_ms = arrivals.get(&id).copied();
            Addition { id, viewer, seconds: ms as f64 / 1e3, bytes, joined_ms }
        };
        let is_extended = |run: &&Run| measured.is_some_and(|it| run.began_ms <= it.1);
        let end_ms = self.runs.iter().rfind(is_extended).map(Run::heard_date_ms);
        let mut all = batches(std::mem::take(&mut self.added).into_iter().map(addition));
        all.resize_with(all.len().max(1), Vec::new);
        for participants in all {
            let kind = EventKind::Added {
                end_ms: end_ms.filter(|_| self.added_live_ms > 0),
                live_seconds: std::mem::take(&mut self.added_live_ms) as f64 / 1e3,
                participant_seconds: participants.iter().fold(0.0, |sum, it| sum + it.seconds),
                bytes: participants.iter().map(|it| it.bytes).sum(),
                participants,
                used_ms: measured.map(|it| it.2),
            };
            news.tell(None, kind);
        }
        self.tells_ms = None;
    }
}
