//! The log of what relays have seen.
//!
//! A report's key begins with the revision that the keeper's lease had when it was written. So each renewal
//! seals a part of the log, and every reader sees the sealed reports in the same order.

use std::collections::BTreeMap;
use std::io;

use panorelay_node::clock;
use panorelay_node::store::StoreClient;
use panorelay_proto::call::CallName;
use panorelay_proto::unit::TakeId;
use panorelay_relay::{Reading, ReplayReading};
use panorelay_store::{Applied, Entry, MAX_REQUEST_BYTES, Op, Outcome, Revision};
use serde::{Deserialize, Serialize};

use super::event::FinishedRecording;
use super::log::{SPAN, Span};
use super::setting::{ClockSetting, step_ms};
use crate::stored;

pub const PREFIX: &str = "reports/";
pub const KEEPER: &str = "ledger/keeper";
/// The most rows of a report, and participants of an event.
pub const BATCH: usize = 500;
/// How often a home repeats that a call is live.
pub const LIVE_EVERY_S: u64 = 5;
/// How long another relay's word on the same matter is waited for.
pub const GRACE_MS: u64 = 2500;
/// How overdue a report may be before its camera or viewer counts as gone.
pub const PATIENCE_MS: u64 = 15_000;
/// For so many of a relay's processes, the catalog knows the last report.
const MAX_MARKS: usize = 32;

/// What the keys of the reports begin with that are written while the keeper's lease has this revision.
pub fn part(lease: Revision) -> String {
    format!("{PREFIX}{:020}/", lease.0)
}

/// What one node has seen at one moment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// By its wall clock, in milliseconds since 1970.
    pub time_ms: u64,
    /// None for the keeper, whose reports also mark the passing of a second.
    pub relay: Option<u32>,
    pub calls: BTreeMap<CallName, Vec<Row>>,
    /// How long after that moment it was sent.
    #[serde(default)]
    pub waited_ms: u64,
    /// Whether later ones wait behind it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_more: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub loss: Option<Loss>,
    /// The setting of the clock that `time_ms` is by.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub setting: Option<ClockSetting>,
}

impl Report {
    pub fn of(relay: u32, time_ms: u64, rows: impl IntoIterator<Item = (CallName, Row)>) -> Self {
        let mut report = Self { time_ms, relay: Some(relay), ..Self::default() };
        rows.into_iter().for_each(|(call, row)| report.calls.entry(call).or_default().push(row));
        report
    }

    /// When it was sent, by its node's wall clock.
    pub fn sent_ms(&self) -> u64 {
        self.time_ms + self.waited_ms
    }

    pub fn rows(&self) -> usize {
        self.calls.values().map(Vec::len).sum()
    }
}

/// What has been lost before a report.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Loss {
    /// Reports that the ledger never had.
    Reports,
    /// What the catalog once had, with events up to this id at least.
    Catalog { last_id: u64 },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Row {
    /// Frames are coming from the camera.
    Live {
        take: TakeId,
        record: bool,
    },
    /// They have stopped coming to this relay.
    Silent,
    /// The camera has finished this take, and with it the call.
    Ended(TakeId),
    Viewer(Reading),
    Replay(ReplayReading),
    /// The recordings that were awaited up to this time have ended.
    Recorded {
        until_ms: u64,
        recordings: Vec<FinishedRecording>,
    },
}

/// Cuts rows or participants into batches that fit in one write, whatever their names.
pub fn batches<T: Serialize>(items: impl IntoIterator<Item = T>) -> Vec<Vec<T>> {
    let (mut all, mut bytes) = (Vec::<Vec<T>>::new(), 0);
    for item in items {
        let size = serde_json::to_vec(&item).expect("it is plain data").len();
        bytes += size;
        match all.last_mut().filter(|it| it.len() < BATCH && bytes <= MAX_REQUEST_BYTES / 4) {
            Some(batch) => batch.push(item),
            None => {
                all.push(vec![item]);
                bytes = size;
            }
        }
    }
    all
}

/// Names a report: a random number for the process that made it, and a number that grows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReportId {
    pub process: u64,
    pub number: u64,
}

/// What a relay has seen the catalog to have: its own last report, and the last event.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Seen {
    report: Option<ReportId>,
    /// Whose report that was. The folder may since have been given to another relay.
    relay: Option<u32>,
    last_id: u64,
}

/// What the catalog has now: the last report of each of a relay's processes, and the last event.
struct Marks(Vec<ReportId>, u64);

impl Marks {
    fn keys(relay: u32) -> Vec<String> {
        vec![format!("report-marks/{relay}"), SPAN.into()]
    }

    fn of(entries: &[Option<Entry>]) -> Self {
        // A value that is damaged counts as lost, and is written anew.
        let span: Option<Span> = stored::value(entries[1].as_ref()).unwrap_or_default();
        let reports = stored::value(entries[0].as_ref()).ok().flatten().unwrap_or_default();
        Self(reports, span.and_then(|it| it.last.parse().ok()).unwrap_or(0))
    }

    fn has(&self, id: ReportId) -> bool {
        self.0.iter().any(|it| it.process == id.process && it.number >= id.number)
    }

    fn covers(&self, seen: Seen) -> bool {
        seen.report.is_none_or(|id| self.has(id)) && seen.last_id <= self.1
    }
}

/// What a relay sees the catalog to have, or None if that is less than it has `seen`.
pub async fn look(store: &StoreClient, relay: u32, seen: Seen) -> io::Result<Option<Seen>> {
    let marks = Marks::of(&stored::get_all(store, Marks::keys(seen.relay.unwrap_or(relay))).await?);
    Ok(marks.covers(seen).then_some(Seen { last_id: marks.1, ..seen }))
}

/// Appends a relay's report, which tells of the loss if the catalog has less than the relay has `seen`.
/// After an error, call it again with the same `id`, and it is appended once.
pub async fn append(
    store: &StoreClient,
    id: ReportId,
    mut report: Report,
    seen: Seen,
) -> io::Result<Seen> {
    let relay = report.relay.unwrap_or_default();
    let keys = [Marks::keys(relay), vec![KEEPER.into()]].concat();
    let is_renumbered = seen.relay.is_some_and(|former| former != relay);
    let is_former_whole = is_renumbered && look(store, relay, seen).await?.is_some();
    loop {
        let entries = stored::get_all(store, keys.clone()).await?;
        let marks = Marks::of(&entries);
        let now_seen = Seen { report: Some(id), relay: Some(relay), last_id: marks.1 };
        if marks.has(id) {
            return Ok(now_seen);
        }
        if !is_former_whole && !marks.covers(seen) {
            report.loss = Some(Loss::Catalog { last_id: seen.last_id });
        }
        let setting = Some(ClockSetting::now());
        let step_ms = step_ms(std::mem::replace(&mut report.setting, setting), setting);
        report.time_ms = report.time_ms.saturating_add_signed(step_ms);
        report.waited_ms = clock::calendar_ms().saturating_sub(report.time_ms);
        let others = marks.0.into_iter().filter(|it| it.process != id.process);
        let ids = Vec::from_iter([id].into_iter().chain(others).take(MAX_MARKS));
        let unchanged =
            [0, 2].map(|nth| (keys[nth].clone(), stored::revision(entries[nth].as_ref())));
        // The revision of its marks keeps a relay's reports in order.
        let key = format!("{}{:020}-{relay}", part(unchanged[1].1), unchanged[0].1.0);
        let then = vec![stored::put(&keys[0], &ids), stored::put(key, &report)];
        let op = Op::If { unchanged: unchanged.into(), then, otherwise: Vec::new() };
        let Applied { outcomes, .. } = stored::transact(store, vec![op]).await?;
        if matches!(outcomes[..], [Outcome::Then(_)]) {
            return Ok(now_seen);
        }
    }
}
