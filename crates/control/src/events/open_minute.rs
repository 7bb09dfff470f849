//! Gathers what nodes report of a call into its present minute.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::event::EventKind;
use super::minute::{MAX_ROWS, MINUTE_MS, Minute, Watched};
use super::news::News;
use super::reports::PATIENCE_MS;
use super::run::Run;
use crate::usage::{CameraSample, ProblemKind};

/// A call's present minute. Each call has minutes of its own, so that those of all calls do not end at once.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct OpenMinute {
    /// When it began, by the ledger's time and as a date.
    began_ms: u64,
    date_ms: u64,
    minute: Minute,
    rows: BTreeMap<u64, Watched>,
    /// Those who had trouble while they had no row. All their time in this minute is counted as troubled.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    troubled: BTreeSet<u64>,
}

impl OpenMinute {
    /// The first of a run, which may have begun under a keeper that made none.
    pub fn new(run: &Run, at_ms: u64) -> Self {
        let passed_ms = at_ms.saturating_sub(run.began_ms) / MINUTE_MS * MINUTE_MS;
        let (began_ms, date_ms) = (run.began_ms + passed_ms, run.started_ms + passed_ms);
        Self { began_ms, date_ms, ..Self::default() }
    }

    /// Whether what was measured then is of this minute. A relay that was cut off reports earlier ones.
    pub fn covers(&self, at_ms: u64) -> bool {
        at_ms + PATIENCE_MS >= self.began_ms
    }

    pub fn is_over(&self, now_ms: u64) -> bool {
        now_ms >= self.began_ms + MINUTE_MS
    }

    pub fn on_camera(&mut self, sample: &CameraSample) {
        let minute = &mut self.minute;
        let widths = [minute.width, sample.width].into_iter().filter(|it| *it > 0);
        minute.width = widths.min().unwrap_or(0);
        minute.lag_ms = minute.lag_ms.max(sample.lag_ms);
        minute.least_lag_ms = minute.least_lag_ms.into_iter().chain(sample.lag_ms).min();
        minute.problems.extend(sample.problems.iter().map(|it| it.0));
    }

    /// Notes that the camera's pictures have stopped, since a date.
    pub fn note_lost(&mut self, since_ms: u64) {
        self.minute.problems.insert(ProblemKind::Lost);
        self.minute.lost_from_ms.get_or_insert(since_ms);
    }

    /// Takes a reading of a viewer who has `stayed` so long.
    pub fn on_watched(&mut self, id: u64, watched: Watched, stayed: Range<u64>) {
        if watched == Watched::default() {
            return;
        }
        self.minute.all += watched;
        let has_room = self.rows.len() < MAX_ROWS || self.rows.contains_key(&id);
        if self.troubled.contains(&id) {
            self.minute.troubled_ms += watched.ms;
        } else if !has_room && watched.is_troubled() {
            let in_minute_ms = stayed.end.saturating_sub(stayed.start.max(self.began_ms));
            self.minute.troubled_ms += in_minute_ms.max(watched.ms);
            self.troubled.insert(id);
        }
        if has_room || watched.is_troubled() && self.make_room(watched) {
            *self.rows.entry(id).or_default() += watched;
        }
    }

    /// Drops the row of the viewer who has fared best, if this one has fared worse. Returns whether it has.
    fn make_room(&mut self, watched: Watched) -> bool {
        let best = self.rows.iter().min_by_key(|it| it.1.badness()).map(|(&id, &row)| (id, row));
        let Some((id, row)) = best.filter(|it| it.1.badness() < watched.badness()) else {
            return false;
        };
        self.rows.remove(&id);
        if row.is_troubled() && self.troubled.insert(id) {
            self.minute.troubled_ms += row.ms;
        }
        true
    }

    /// Tells it, and returns the one that `now_ms` is in.
    pub fn close(self, now_ms: u64, news: &mut News) -> Self {
        let Self { began_ms, date_ms, mut minute, rows, troubled } = self;
        let uncounted = rows.iter().filter(|(id, row)| row.is_troubled() && !troubled.contains(id));
        minute.troubled_ms += uncounted.map(|it| it.1.ms).sum::<u64>();
        minute.viewers = rows.into_iter().collect();
        if minute != Minute::default() {
            news.tell(Some(date_ms), EventKind::Minute(minute));
        }
        let passed_ms = now_ms.saturating_sub(began_ms) / MINUTE_MS * MINUTE_MS;
        Self { began_ms: began_ms + passed_ms, date_ms: date_ms + passed_ms, ..Self::default() }
    }
}
