//! Carries on from the ledger of an earlier release.
//!
//! A keeper of the first format has told events of the reports after its snapshot. Today's rules would make other events of those,
//! with other ids, so they are folded by its rules, and only the result is converted.

mod first;

use std::collections::BTreeMap;

use panorelay_proto::call::CallName;
use panorelay_proto::unit::TakeId;
use serde::Deserialize;
use serde_json::Value;

use super::account::Account;
use super::event::Event;
use super::finished::LAST_TAKE;
use super::ledger::Ledger;
use super::reports::Report;
use super::run::Run;
use super::stay::{Session, Stay, Used};

/// What only a snapshot of the second format has.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Second {
    reported_ms: BTreeMap<u32, u64>,
    /// The calls whose recordings had yet to be told of.
    awaited: BTreeMap<CallName, Takes>,
}

#[derive(Deserialize)]
struct Takes {
    #[serde(default)]
    takes: Vec<TakeId>,
}

/// Decodes a snapshot, unless it is of the first format or damaged.
pub fn read_second_or_later(json: &[u8]) -> Option<Ledger> {
    let mut ledger: Ledger = serde_json::from_slice(json).ok()?;
    let Second { reported_ms, awaited } = serde_json::from_slice(json).ok()?;
    ledger.hearing.reported_ms.extend(reported_ms);
    for (call, Takes { takes }) in awaited {
        let takes = if takes.is_empty() { vec![LAST_TAKE] } else { takes };
        ledger.recorded.extend(takes.into_iter().map(|take| (call.clone(), take)));
    }
    Some(ledger)
}

/// A ledger of the first format, on its way to where its keeper stopped.
pub struct Upgrade {
    ledger: first::Ledger,
    /// A copy on which each report is tried first.
    trial: first::Ledger,
    /// The id of the log's last event.
    told_id: u64,
}

impl Upgrade {
    /// Begins from a snapshot, if the catalog has one.
    pub fn new(snapshot: Option<&[u8]>, told_id: u64) -> serde_json::Result<Self> {
        let ledger: first::Ledger =
            snapshot.map(serde_json::from_slice).transpose()?.unwrap_or_default();
        Ok(Self { trial: ledger.clone(), ledger, told_id })
    }

    /// Folds the next report and returns its events, or None if it and all later ones are for today's rules.
    pub fn apply(&mut self, json: &[u8]) -> Option<Vec<Event>> {
        let fields: Value = serde_json::from_slice(json).ok()?;
        let report = Report::deserialize(&fields).ok()?;
        let has_news = !self.trial.apply(report.clone()).is_empty();
        let is_first_format = fields.get("waited_ms").is_none();
        let is_told = self.ledger.last_id < self.told_id || (is_first_format && !has_news);
        is_told.then(|| self.ledger.apply(report))
    }

    /// A new timeline begins at the date, so dates serve as its times.
    pub fn finish(self) -> Ledger {
        let first::Ledger { now_s, last_id, calls, awaited } = self.ledger;
        let account =
            |call: first::Call| {
                let finished = call.finished.unzip().0;
                let mut account = Account {
                    run: call.run.map(|it| run(it, finished)),
                    stays: call.stays.into_iter().map(|(id, it)| (id, stay(it, now_s))).collect(),
                    totals: call.totals,
                    ..Account::default()
                };
                // A slow home may yet speak of that take. Its end was told no later than the last event.
                account.past.runs.extend(finished.filter(|_| account.run.is_none()).map(|take| {
                    Run { takes: vec![take], finished_ms: Some(last_id / 1000), ..Run::default() }
                }));
                account
            };
        let accounts = calls.into_iter().map(|(name, call)| (name, account(call))).collect();
        let recorded = awaited.into_keys().map(|call| (call, LAST_TAKE)).collect();
        Ledger::resumed(last_id.max(self.told_id), accounts, recorded)
    }
}

fn run(first: first::Run, finished: Option<TakeId>) -> Run {
    let first::Run { started_ms, take, record, heard_ms, lost_ms, is_lost, .. } = first;
    let has_finished = finished == Some(take) || (first.ends_s.is_some() && !is_lost);
    Run {
        heard_ms,
        live_ms: heard_ms.saturating_sub(started_ms + lost_ms),
        started_ms,
        began_ms: started_ms,
        takes: vec![take],
        record,
        homes: first.homes.keys().map(|home| (*home, (heard_ms, take))).collect(),
        is_lost,
        finished_ms: has_finished.then_some(heard_ms),
        ..Run::default()
    }
}

fn stay(first: first::Stay, now_s: u64) -> Stay {
    let first::Stay { arrival, heard_ms, away_ms, has_left, tcp, relays, counts, .. } = first;
    let session = |&(id, due_s): &(_, u64)| {
        let due_ms = heard_ms + 1000 * due_s.saturating_sub(now_s);
        Session { id, read_ms: heard_ms, due_ms }
    };
    Stay {
        span: arrival.joined_ms + away_ms..heard_ms,
        arrival,
        has_left,
        sessions: first.sessions.iter().map(session).collect(),
        used: Used { tcp, relays, counts },
        ..Stay::default()
    }
}
