//! A call's problems and refusals. Its nodes repeat them, and each is told only so often.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::event::{EventKind, ProblemKind};
use super::news::News;
use super::reports::PATIENCE_MS;
use crate::usage::{Refusals, Refused};

/// A problem is over once no node has reported it for this long.
const PROBLEM_LASTS_MS: u64 = 2 * PATIENCE_MS;
/// Refusals of one kind are told at most this often.
const REFUSALS_EVERY_MS: u64 = 60_000;
/// So many of an ingest's refusals are known if they come again.
const MAX_NONCES: usize = 32;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Troubles {
    /// When each problem was last reported, by the ledger's time and as a date.
    problems: BTreeMap<ProblemKind, (u64, u64)>,
    tallies: Vec<Tally>,
    nonces: Vec<u64>,
}

/// The refusals of one kind since the last that were told.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Tally {
    refusals: Refusals,
    /// The date of the first of them.
    date_ms: u64,
    due_ms: u64,
}

impl Troubles {
    pub fn is_empty(&self) -> bool {
        self.problems.is_empty() && self.tallies.is_empty()
    }

    pub fn on_problem(
        &mut self,
        (problem, detail): (ProblemKind, String),
        (at_ms, date_ms): (u64, u64),
        news: &mut News,
    ) {
        let last = self.problems.entry(problem).or_insert_with(|| {
            news.tell(None, EventKind::CameraProblem { problem, detail });
            (at_ms, date_ms)
        });
        *last = (at_ms, date_ms).max(*last);
    }

    pub fn on_refusals(&mut self, refusals: Refusals, (at_ms, date_ms): (u64, u64)) {
        if let Some(nonce) = refusals.nonce {
            if self.nonces.contains(&nonce) {
                return;
            }
            self.nonces.insert(0, nonce);
            self.nonces.truncate(MAX_NONCES);
        }
        let is_alike = |it: &&mut Tally| {
            it.refusals.who == refusals.who && it.refusals.reason == refusals.reason
        };
        match self.tallies.iter_mut().find(is_alike) {
            Some(tally) if tally.refusals.count > 0 => tally.refusals.count += refusals.count,
            Some(tally) => (tally.refusals, tally.date_ms) = (refusals, date_ms),
            None => self.tallies.push(Tally { refusals, date_ms, due_ms: at_ms }),
        }
    }

    /// A call's problems end with it.
    pub fn forget_problems(&mut self) {
        self.problems.clear();
    }

    pub fn advance(&mut self, now_ms: u64, news: &mut News) {
        let over = self.problems.extract_if(.., |_, last| now_ms > last.0 + PROBLEM_LASTS_MS);
        for (problem, (_, date_ms)) in over {
            news.tell(Some(date_ms), EventKind::CameraProblemEnded { problem });
        }
        self.tallies.retain(|it| now_ms < it.due_ms || it.refusals.count > 0);
        for tally in self.tallies.iter_mut().filter(|it| now_ms >= it.due_ms) {
            let Refusals { who, reason, detail, count, .. } = tally.refusals.clone();
            let kind = match who {
                Refused::Camera => EventKind::CameraRefused { reason, detail, count },
                Refused::Viewer => EventKind::ViewersRefused { reason, detail, count },
            };
            news.tell(Some(tally.date_ms), kind);
            (tally.refusals.count, tally.due_ms) = (0, now_ms + REFUSALS_EVERY_MS);
        }
    }
}
