//! Gathers what nodes report of a call into its present minute.

use std::collections::BTreeMap;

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
        minute.problems.extend(sample.problems.iter().map(|it| it.0));
    }

    pub fn note_problem(&mut self, kind: ProblemKind) {
        self.minute.problems.insert(kind);
    }

    pub fn on_watched(&mut self, id: u64, watched: Watched) {
        if watched == Watched::default() {
            return;
        }
        self.minute.all += watched;
        if self.rows.len() >= MAX_ROWS && !self.rows.contains_key(&id) {
            if !watched.is_troubled() {
                return;
            }
            self.minute.troubled_ms += self.make_room(watched);
            if self.rows.len() >= MAX_ROWS {
                return;
            }
        }
        *self.rows.entry(id).or_default() += watched;
    }

    /// Drops the row of the viewer who has fared best, if this one has fared worse. Returns the troubled time
    /// that will then be in no row.
    fn make_room(&mut self, watched: Watched) -> u64 {
        let best = self.rows.iter().min_by_key(|it| it.1.badness()).map(|(&id, &row)| (id, row));
        let Some((id, row)) = best.filter(|it| it.1.badness() < watched.badness()) else {
            return watched.ms;
        };
        self.rows.remove(&id);
        if row.is_troubled() { row.ms } else { 0 }
    }

    /// Tells it, and returns the one that `now_ms` is in.
    pub fn close(self, now_ms: u64, news: &mut News) -> Self {
        let Self { began_ms, date_ms, mut minute, rows } = self;
        let troubled = rows.values().filter(|it| it.is_troubled());
        minute.troubled_ms += troubled.map(|it| it.ms).sum::<u64>();
        minute.viewers = rows.into_iter().collect();
        if minute != Minute::default() {
            news.tell(Some(date_ms), EventKind::Minute(minute));
        }
        let passed_ms = now_ms.saturating_sub(began_ms) / MINUTE_MS * MINUTE_MS;
        Self { began_ms: began_ms + passed_ms, date_ms: date_ms + passed_ms, ..Self::default() }
    }
}
