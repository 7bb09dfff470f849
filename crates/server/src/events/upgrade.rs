//! Reads the first format of the ledger's snapshot, whose times were dates and counts of the keeper's ticks.

use std::collections::BTreeMap;

use panorelay_proto::call::CallName;
use panorelay_proto::unit::TakeId;
use panorelay_relay::Counts;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::account::Account;
use super::event::{Arrival, Event, EventKind};
use super::run::Run;
use super::stay::{Session, Stay, Used};

/// All that an earlier ledger has closed is closed by this one at most so much later.
const MAX_DELAY_MS: u64 = 200_000;

/// A snapshot in that format. `A` is what is awaited of a call, whose form has not changed.
#[derive(Deserialize)]
pub struct FirstLedger<A> {
    now_s: u64,
    pub last_id: u64,
    calls: BTreeMap<CallName, FirstCall>,
    pub awaited: BTreeMap<CallName, A>,
}

#[derive(Deserialize)]
struct FirstCall {
    run: Option<FirstRun>,
    finished: Option<(TakeId, u64)>,
    stays: BTreeMap<u64, FirstStay>,
    totals: (u64, u64, Counts),
}

#[derive(Deserialize)]
struct FirstRun {
    started_ms: u64,
    take: TakeId,
    record: bool,
    homes: BTreeMap<u32, u64>,
    heard_ms: u64,
    lost_ms: u64,
    is_lost: bool,
}

#[derive(Deserialize)]
struct FirstStay {
    arrival: Arrival,
    heard_ms: u64,
    away_ms: u64,
    has_left: bool,
    sessions: Vec<((u32, u64), u64)>,
    #[serde(flatten)]
    used: Used,
}

impl<A> FirstLedger<A> {
    /// What a catalog without a snapshot stands for.
    pub fn empty() -> Self {
        Self { now_s: 0, last_id: 0, calls: BTreeMap::new(), awaited: BTreeMap::new() }
    }

    /// Its calls. A new timeline begins at the date, so dates serve as its times.
    pub fn accounts(&self) -> BTreeMap<CallName, Account> {
        let account = |call: &FirstCall| Account {
            run: call.run.as_ref().map(|run| run.upgraded(call.finished.unzip().0)),
            stays: call.stays.iter().map(|(id, it)| (*id, it.upgraded(self.now_s))).collect(),
            totals: call.totals,
            ..Account::default()
        };
        self.calls.iter().map(|(name, call)| (name.clone(), account(call))).collect()
    }
}

impl FirstRun {
    fn upgraded(&self, finished: Option<TakeId>) -> Run {
        Run {
            heard_ms: self.heard_ms,
            live_ms: self.heard_ms.saturating_sub(self.started_ms + self.lost_ms),
            started_ms: self.started_ms,
            began_ms: self.started_ms,
            takes: vec![self.take],
            record: self.record,
            homes: self.homes.keys().map(|home| (*home, (self.heard_ms, self.take))).collect(),
            is_lost: self.is_lost,
            finished_ms: (finished == Some(self.take)).then_some(self.heard_ms),
            ..Run::default()
        }
    }
}

impl FirstStay {
    fn upgraded(&self, now_s: u64) -> Stay {
        let session = |&(id, due_s): &(_, u64)| {
            let due_ms = self.heard_ms + 1000 * due_s.saturating_sub(now_s);
            Session { id, read_ms: self.heard_ms, due_ms }
        };
        Stay {
            arrival: self.arrival.clone(),
            span: self.arrival.joined_ms + self.away_ms..self.heard_ms,
            has_left: self.has_left,
            sessions: self.sessions.iter().map(session).collect(),
            used: self.used.clone(),
            doubted_until_ms: None,
        }
    }
}

/// What the log has from the reports after such a snapshot. Folding those again must not tell it twice,
/// and the ids that would otherwise show that are not the same.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Told {
    /// How often, by call, type and participant.
    counts: BTreeMap<String, u32>,
    /// The date of the last.
    until_ms: u64,
}

impl Told {
    pub fn of(events: &[Event]) -> Self {
        let mut told = Self::default();
        for event in events {
            told.until_ms = told.until_ms.max(event.time_ms);
            retain(&event.call, event.kind.clone(), |key| {
                *told.counts.entry(key).or_default() += 1;
                true
            });
        }
        told
    }

    /// The part of an event that has not been told.
    pub fn rest_of(&mut self, call: &CallName, kind: EventKind, date_ms: u64) -> Option<EventKind> {
        let is_start = matches!(kind, EventKind::Started { .. });
        if is_start && date_ms > self.until_ms + MAX_DELAY_MS {
            self.counts.clear();
        }
        if self.counts.is_empty() {
            return Some(kind);
        }
        retain(call, kind, |key| {
            let Some(count) = self.counts.remove(&key) else { return true };
            self.counts.extend((count > 1).then(|| (key, count - 1)));
            false
        })
    }
}

/// Keeps an event, or those of its participants, whose key `keeps` accepts.
fn retain(
    call: &CallName,
    mut kind: EventKind,
    mut keeps: impl FnMut(String) -> bool,
) -> Option<EventKind> {
    let name = json!(kind)["type"].take();
    let mut keeps = |id: u64| keeps(format!("{call} {name} {id}"));
    let is_kept = match &mut kind {
        EventKind::Joined { participants } => {
            participants.retain(|it| keeps(it.id));
            !participants.is_empty()
        }
        EventKind::Left { participants } => {
            participants.retain(|it| keeps(it.arrival.id));
            !participants.is_empty()
        }
        EventKind::Ended { usage } => keeps(usage.started_ms),
        _ => keeps(0),
    };
    is_kept.then_some(kind)
}
