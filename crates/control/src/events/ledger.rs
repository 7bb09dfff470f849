//! Makes events of reports. It does no I/O and reads no clock, so the same reports give the same events.
//!
//! It goes by the `timeline`, and so by when things happened and not by when they were reported.

use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::call::CallName;
use panorelay_proto::unit::TakeId;
use serde::{Deserialize, Serialize};

use super::account::{Account, MEMORY_MS};
use super::event::Event;
use super::format::{Format, Source};
use super::hearing::Hearing;
use super::news::News;
use super::reports::{GRACE_MS, LIVE_EVERY_S, Loss, Marks, Report, Row};
use super::timeline::{Step, Timeline};

/// More events than a keeper makes between two looks of a relay at the last id.
const UNSEEN_IDS: u64 = 1_000_000;
/// For so many of a relay's processes, a report that comes again is known.
const MAX_MARKS: usize = 8;

/// The calls that are under way, or have been lately.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ledger {
    timeline: Timeline,
    /// The time up to which all that was over has been closed.
    now_ms: u64,
    /// Which relays can report.
    #[serde(default)]
    pub hearing: Hearing,
    /// The reports that it has had of each relay.
    #[serde(default)]
    marks: BTreeMap<u32, Marks>,
    last_id: u64,
    /// An id that no event has. Some events or usage from before it are lost.
    pub lost_id: Option<u64>,
    /// A run that begins by this time may have begun in reports that are lost.
    #[serde(default)]
    short_until_ms: u64,
    /// Whether a relay's disk has vouched for it, and nobody has seen an event that it has not made. It then
    /// knows all that was told, and can simply go on after a loss of the catalog.
    #[serde(default)]
    pub is_copied: bool,
    /// The latest format of its reports. A program that reports in an earlier one has been shut out.
    #[serde(default)]
    format: u8,
    /// The relays with such a program that it has logged.
    #[serde(skip)]
    outdated: BTreeSet<u32>,
    accounts: BTreeMap<CallName, Account>,
    /// The takes of the recorded runs that have ended, until the keeper takes them.
    #[serde(skip)]
    pub recorded: BTreeSet<(CallName, TakeId)>,
    /// The takes of the runs that have gone on with another, likewise. Empty for one that has ended since.
    #[serde(skip)]
    pub continued: BTreeMap<CallName, Vec<TakeId>>,
    #[serde(skip)]
    events: Vec<Event>,
}

impl Ledger {
    /// Carries on from what a ledger of another format had.
    pub fn resumed(
        last_id: u64,
        accounts: BTreeMap<CallName, Account>,
        recorded: BTreeSet<(CallName, TakeId)>,
    ) -> Self {
        Self { last_id, accounts, recorded, ..Self::default() }
    }

    /// Of two copies, that with more has had more reports.
    pub fn progress(&self) -> (u64, u64) {
        self.timeline.progress()
    }

    /// The number of the last event that it has made.
    pub fn last_id(&self) -> u64 {
        self.last_id
    }

    /// Whether it has applied what the relays have sent.
    pub fn has_caught_up(&self) -> bool {
        self.timeline.has_caught_up()
    }

    /// Whether the run of a take may have yet to end.
    pub fn has_open(&self, call: &CallName, take: TakeId) -> bool {
        self.accounts.get(call).is_some_and(|account| account.has_open(take))
    }

    /// Whether it has lately told of the end of a run with this take.
    pub fn has_closed(&self, call: &CallName, take: TakeId) -> bool {
        let runs = self.accounts.get(call).map(|account| &account.past.runs);
        runs.is_some_and(|runs| runs.iter().any(|run| run.takes.contains(&take)))
    }

    /// Whether nothing will happen until a relay reports.
    pub fn is_idle(&self) -> bool {
        self.is_at_rest() && self.timeline.is_empty()
    }

    fn is_at_rest(&self) -> bool {
        !self.accounts.values().any(Account::is_open)
    }

    /// A date that has surely come, though one clock be wrong.
    pub fn agreed_date_ms(&self) -> u64 {
        self.timeline.agreed_date_ms()
    }

    /// The calls that wait for their cameras, each with its last take.
    pub fn lost_cameras(&self) -> impl Iterator<Item = (&CallName, TakeId)> {
        self.accounts.iter().filter_map(|(name, account)| {
            let run = account.run.as_ref().filter(|it| it.is_lost && it.finished_ms.is_none())?;
            run.doubted_until_ms.is_none().then_some((name, *run.takes.last()?))
        })
    }

    /// The calls whose cameras have finished, and whose ends wait for a relay that cannot report.
    pub fn awaiting_relays(&self) -> impl Iterator<Item = &CallName> {
        self.accounts.iter().filter(|it| it.1.awaits_relay()).map(|it| it.0)
    }

    /// Notes that some usage will never be told.
    pub fn note_loss(&mut self, loss: &Loss, date_ms: u64) {
        if let Loss::Catalog { last_id, .. } = loss {
            self.last_id = self.last_id.max(last_id + UNSEEN_IDS);
        }
        self.lost_id = Some(self.next_id(date_ms));
        let runs = self.accounts.values_mut().filter_map(|it| it.run.as_mut());
        runs.for_each(|run| run.may_be_short = true);
    }

    /// As [`Self::apply`], for the report that is stored under a key.
    pub fn apply_stored(&mut self, key: &str, json: &[u8]) -> Vec<Event> {
        let report = serde_json::from_slice(json).inspect_err(|error| {
            let text = String::from_utf8_lossy(json);
            tracing::error!(%error, key, %text, "a damaged report makes no events");
            self.note_loss(&Loss::Reports, 0);
        });
        report.map(|report| self.apply(report)).unwrap_or_default()
    }

    /// Takes the next report of the log. Those of relays take effect at a later one of the keeper.
    pub fn apply(&mut self, mut report: Report) -> Vec<Event> {
        self.format = self.format.max(report.format);
        let is_outdated = report.format < self.format;
        if let Some(relay) = report.relay {
            if is_outdated {
                self.on_outdated(relay, &mut report);
            }
            self.admit(relay, report);
            return Vec::new();
        }
        if is_outdated {
            return Vec::new();
        }
        self.is_copied &= report.last_id <= self.last_id;
        self.last_id = self.last_id.max(report.last_id);
        let (steps, until_ms) = self.timeline.tick(&report, self.is_at_rest());
        let format = match report.down {
            Some(_) if report.format > 0 => Format::Sixth,
            Some(_) if report.makes_minutes => Format::Fifth,
            Some(_) if report.awaits_down => Format::Fourth,
            Some(_) => Format::Third,
            None => Format::Second,
        };
        let down = report.down.clone().unwrap_or_default();
        self.hearing.on_tick(&down, until_ms.unwrap_or(0).max(self.now_ms));
        // The time up to a restart is closed in the knowledge that no more will come of it.
        for step in &steps {
            if let Step::Report(at_ms, Report { relay: Some(relay), is_first: true, .. }) = step {
                self.hearing.on_start(*relay, *at_ms);
            }
        }
        for step in steps {
            match step {
                Step::Restored(at_ms) => self.accounts.values_mut().for_each(|it| it.doubt(at_ms)),
                Step::Report(at_ms, report) => {
                    if at_ms > self.now_ms + GRACE_MS {
                        self.advance(at_ms, report.time_ms, format);
                    }
                    self.hearing.reported_ms.insert(report.relay.unwrap_or_default(), at_ms);
                    self.enter(at_ms, report, format);
                }
            }
        }
        until_ms.inspect(|&until_ms| self.advance(until_ms, report.time_ms, format));
        self.enter(self.now_ms, report, format);
        std::mem::take(&mut self.events)
    }

    /// Takes note of a relay that has not been upgraded. What it serves is still billed.
    fn on_outdated(&mut self, relay: u32, report: &mut Report) {
        if self.outdated.insert(relay) {
            tracing::error!(relay, "a relay runs an earlier release: upgrade it");
        }
        // Release 0.4, whose reports have no ids, takes a log that it cannot read for one that was lost.
        report.loss.take_if(|it| report.id.is_none() && matches!(it, Loss::Catalog { .. }));
    }

    /// Puts a relay's report on the timeline, unless it may have been counted already.
    fn admit(&mut self, relay: u32, mut report: Report) {
        let marks = self.marks.entry(relay).or_default();
        if report.id.is_some_and(|id| marks.has(id)) {
            return;
        }
        if let Some(Loss::Catalog { last_id, report: before }) = report.loss {
            self.is_copied &= last_id <= self.last_id;
            if self.is_copied {
                report.loss = before.filter(|id| !marks.has(*id)).map(|_| Loss::Reports);
            }
        }
        // The oldest processes are forgotten first, so it has had nothing of one that follows a known one.
        let has_forgotten_none = marks.processes() < MAX_MARKS && self.lost_id.is_none();
        let is_surely_new = self.is_copied
            && (report.id.is_some_and(|it| marks.knows(it.process))
                || report.follows.is_some_and(|it| marks.knows(it) || has_forgotten_none));
        if report.is_repeat && !is_surely_new {
            if report.calls.is_empty() {
                return;
            }
            (report.calls, report.loss) = (BTreeMap::new(), Some(Loss::Reports));
        } else if let Some(id) = report.id {
            marks.add(id, MAX_MARKS);
        }
        self.timeline.push(report);
    }

    fn advance(&mut self, until_ms: u64, date_ms: u64, format: Format) {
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
            account.advance(until_ms, &self.hearing, format, &mut news);
            self.publish(name, news, date_ms);
        }
        self.accounts = accounts;
    }

    fn enter(&mut self, at_ms: u64, report: Report, format: Format) {
        let (date_ms, is_late) = (report.time_ms, at_ms + GRACE_MS < self.now_ms);
        let relay = report.relay.unwrap_or(Source::KEEPER);
        let source = Source { relay, at_ms, date_ms, is_late, format };
        if let Some(loss) = &report.loss {
            self.note_loss(loss, date_ms);
            self.short_until_ms = self.short_until_ms.max(at_ms + 1000 * LIVE_EVERY_S + GRACE_MS);
        }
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
                    Row::Live { .. }
                    | Row::Ingest(_)
                    | Row::Silent
                    | Row::Ended(_)
                    | Row::Camera(_)
                        if is_too_old => {}
                    Row::Viewer(reading) if is_too_old => {
                        account.add_late(source, &mut news, |it, _| it.past.add(reading, 0));
                    }
                    row => account.on_row(row, source, &mut news),
                }
            }
            if let Some(run) = &mut account.run {
                run.may_be_short |= run.began_ms <= self.short_until_ms;
            }
            self.publish(&name, news, date_ms);
        }
    }

    fn publish(&mut self, call: &CallName, mut news: News, date_ms: u64) {
        for (time_ms, kind) in news.take() {
            let (id, time_ms) = (Event::id_of(self.next_id(date_ms)), time_ms.unwrap_or(date_ms));
            self.events.push(Event { id, time_ms, call: call.clone(), kind });
        }
        self.recorded.extend(news.recorded.into_iter().map(|take| (call.clone(), take)));
        self.continued.extend(news.continued.map(|takes| (call.clone(), takes)));
    }

    /// Ids follow the wall clock, so that they are new even if the catalog and all its witnesses are lost.
    fn next_id(&mut self, date_ms: u64) -> u64 {
        self.last_id = (self.last_id + 1).max(date_ms * 1000);
        self.last_id
    }
}
