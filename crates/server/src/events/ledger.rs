//! Makes events of reports. It does no I/O and reads no clock, so the same reports give the same events.
//!
//! It goes by the `timeline`, and so by when things happened and not by when they were reported.

use std::collections::BTreeMap;

use panorelay_proto::call::CallName;
use panorelay_proto::unit::TakeId;
use panorelay_relay::ReplayReading;
use serde::{Deserialize, Serialize};

use super::account::{Account, MEMORY_MS, News, Source};
use super::event::{Event, EventKind};
use super::reports::{GRACE_MS, Loss, Report, Row};
use super::timeline::{Step, Timeline};

/// More events than a keeper makes between two looks of a relay at the last id.
const UNSEEN_IDS: u64 = 1_000_000;

/// The calls that are under way, or have been lately.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ledger {
    timeline: Timeline,
    /// The time up to which all that was over has been closed.
    now_ms: u64,
    /// Up to when each relay's reports have been applied.
    reported_ms: BTreeMap<u32, u64>,
    last_id: u64,
    /// An id that no event has. Some events or usage from before it are lost.
    pub lost_id: Option<u64>,
    accounts: BTreeMap<CallName, Account>,
    /// The calls whose recordings have yet to end.
    pub awaited: BTreeMap<CallName, Awaited>,
    #[serde(skip)]
    events: Vec<Event>,
}

/// The recorded runs of a call that have ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Awaited {
    /// From when until when they were live, in milliseconds since 1970.
    pub start: u64,
    pub end: u64,
    /// A ledger of the first format names none.
    #[serde(default)]
    pub takes: Vec<TakeId>,
}

impl Ledger {
    /// Carries on from what a ledger of another format had.
    pub fn resumed(
        last_id: u64,
        accounts: BTreeMap<CallName, Account>,
        awaited: BTreeMap<CallName, Awaited>,
    ) -> Self {
        Self { last_id, accounts, awaited, ..Self::default() }
    }

    /// Whether nothing will happen until a relay reports.
    pub fn is_idle(&self) -> bool {
        self.is_at_rest() && self.awaited.is_empty() && self.timeline.is_empty()
    }

    fn is_at_rest(&self) -> bool {
        !self.accounts.values().any(Account::is_open)
    }

    /// A date that has surely come, though one clock be wrong.
    pub fn agreed_calendar_ms(&self) -> u64 {
        self.timeline.agreed_calendar_ms()
    }

    /// The calls that wait for their cameras, each with its last take.
    pub fn lost_cameras(&self) -> impl Iterator<Item = (&CallName, TakeId)> {
        self.accounts.iter().filter_map(|(name, account)| {
            let run = account.run.as_ref().filter(|it| it.is_lost && it.finished_ms.is_none())?;
            run.doubted_until_ms.is_none().then_some((name, *run.takes.last()?))
        })
    }

    /// Notes that some usage will never be told.
    pub fn note_loss(&mut self, loss: &Loss, date_ms: u64) {
        if let Loss::Catalog { last_id } = loss {
            self.last_id = self.last_id.max(last_id + UNSEEN_IDS);
        }
        self.lost_id = Some(self.next_id(date_ms));
        let runs = self.accounts.values_mut().filter_map(|it| it.run.as_mut());
        runs.for_each(|run| run.may_be_short = true);
    }

    /// Takes the next report of the log. Those of relays take effect at a later one of the keeper.
    pub fn apply(&mut self, report: Report) -> Vec<Event> {
        if report.relay.is_some() {
            self.timeline.push(report);
            return Vec::new();
        }
        let (steps, until_ms) = self.timeline.tick(report.time_ms, self.is_at_rest());
        for step in steps {
            match step {
                Step::Restored(at_ms) => self.accounts.values_mut().for_each(|it| it.doubt(at_ms)),
                Step::Report(at_ms, report) => {
                    if at_ms > self.now_ms + GRACE_MS {
                        self.advance(at_ms, report.time_ms);
                    }
                    self.reported_ms.insert(report.relay.unwrap_or_default(), at_ms);
                    self.enter(at_ms, report);
                }
            }
        }
        until_ms.inspect(|&until_ms| self.advance(until_ms, report.time_ms));
        self.enter(self.now_ms, report);
        std::mem::take(&mut self.events)
    }

    fn advance(&mut self, until_ms: u64, date_ms: u64) {
        if until_ms <= self.now_ms {
            return;
        }
        if until_ms / 60_000 > self.now_ms / 60_000 {
            self.accounts.retain(|_, account| account.forget(until_ms));
        }
        self.now_ms = until_ms;
        let mut accounts = std::mem::take(&mut self.accounts);
        for (name, account) in accounts.iter_mut().filter(|it| it.1.is_open()) {
            let mut news = News::default();
            account.advance(until_ms, &self.reported_ms, &mut news);
            self.publish(name, news, date_ms);
        }
        self.accounts = accounts;
    }

    fn enter(&mut self, at_ms: u64, report: Report) {
        let (date_ms, is_late) = (report.time_ms, at_ms + GRACE_MS < self.now_ms);
        let source =
            Source { relay: report.relay.unwrap_or(Source::KEEPER), at_ms, date_ms, is_late };
        report.loss.inspect(|loss| self.note_loss(loss, date_ms));
        // Its time may have been told already, and only its bytes are surely new.
        let is_too_old = at_ms + MEMORY_MS < self.now_ms;
        if is_too_old && !report.calls.is_empty() {
            self.note_loss(&Loss::Reports, date_ms);
        }
        for (name, rows) in report.calls {
            let (account, mut news) =
                (self.accounts.entry(name.clone()).or_default(), News::default());
            for row in rows {
                match row {
                    Row::Live { .. } | Row::Silent | Row::Ended(_) if is_too_old => {}
                    Row::Live { take, record } => account.on_live(take, record, source, &mut news),
                    Row::Silent => account.on_silent(source),
                    Row::Ended(take) => account.on_ended(take, source),
                    Row::Viewer(reading) if is_too_old => account.past.add(reading, 0),
                    Row::Viewer(reading) => account.on_reading(reading, source, &mut news),
                    Row::Replay(ReplayReading { recording, viewer, bytes }) => {
                        let recording_id = recording.0;
                        news.tell(None, EventKind::Played { recording_id, viewer, bytes });
                    }
                    Row::Recorded { until_ms, recordings } => {
                        if self.awaited.get(&name).is_some_and(|it| it.end == until_ms) {
                            self.awaited.remove(&name);
                            for recording in recordings {
                                news.tell(None, EventKind::Recorded { recording });
                            }
                        }
                    }
                }
            }
            self.publish(&name, news, date_ms);
        }
    }

    fn publish(&mut self, call: &CallName, mut news: News, date_ms: u64) {
        for (time_ms, kind) in news.take() {
            let (id, time_ms) = (Event::id_of(self.next_id(date_ms)), time_ms.unwrap_or(date_ms));
            self.events.push(Event { id, time_ms, call: call.clone(), kind });
        }
        for run in news.recorded {
            let first = Awaited { start: run.started_ms, end: 0, takes: Vec::new() };
            let awaited = self.awaited.entry(call.clone()).or_insert(first);
            awaited.end = run.heard_date_ms();
            awaited.takes.extend(run.takes);
        }
    }

    /// Ids follow the wall clock, so that they are new even if the catalog and all its witnesses are lost.
    fn next_id(&mut self, date_ms: u64) -> u64 {
        self.last_id = (self.last_id + 1).max(date_ms * 1000);
        self.last_id
    }
}
