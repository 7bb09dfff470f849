//! The log of what relays have seen.
//!
//! A report's key begins with the revision that the keeper's lease had when it was written. So each renewal
//! seals a part of the log, and every reader sees the sealed reports in the same order.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use panorelay_node::store::StoreClient;
use panorelay_proto::call::CallName;
use panorelay_proto::unit::TakeId;
use panorelay_relay::{Reading, ReplayReading};
use panorelay_store::{
    Applied, Entry, List, MAX_OPS, MAX_REQUEST_BYTES, Op, Outcome, Page, Revision,
};
use serde::{Deserialize, Serialize};

use super::copies::{COPIES, Copies};
use super::event::FinishedRecording;
use super::host;
use super::log::{SPAN, Span};
use super::setting::{ClockSetting, step_ms};
use crate::stored;

pub const PREFIX: &str = "reports/";
pub const KEEPER: &str = "ledger/keeper";
/// The most rows of a report, and participants of an event.
const BATCH: usize = 500;
/// How often a home repeats that a call is live.
pub const LIVE_EVERY_S: u64 = 5;
/// How long another relay's word on the same matter is waited for.
pub const GRACE_MS: u64 = 2500;
/// How overdue a report may be before its camera or viewer counts as gone.
pub const PATIENCE_MS: u64 = 15_000;
/// For so many of a relay's processes, the last report is known.
const MAX_MARKS: usize = 32;

/// What the keys of the reports begin with that are written while the keeper's lease has this revision.
pub fn part(lease: Revision) -> String {
    format!("{PREFIX}{:020}/", lease.0)
}

/// The key of the report with which the keeper seals that part.
pub fn tick_key(lease: Revision) -> String {
    part(lease) + "~"
}

/// The next few reports after the one with this key.
pub async fn page(store: &StoreClient, after: &str) -> io::Result<Page> {
    stored::page(store, List { after: Some(after.into()), ..List::under(PREFIX, MAX_OPS / 4) })
        .await
}

/// The key of the last of the keeper's reports that the catalog has.
pub async fn last_tick(store: &StoreClient) -> io::Result<Option<String>> {
    let keys = stored::list_large(store, PREFIX, Revision::ABSENT).await?.into_iter();
    Ok(keys.map(|entry| entry.key).rfind(|key| key.ends_with('~')))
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
    /// By this the ledger knows a relay's report that it has had before.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id: Option<ReportId>,
    /// Whether a catalog that was lost may have had it, and billed it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_repeat: bool,
    /// Whether it is the first of its process, so that no more will come of the one before.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_first: bool,
    /// In the keeper's reports, the relays that have no heartbeat, and the id of the log's last event.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub down: Option<BTreeSet<u32>>,
    #[serde(default)]
    pub last_id: u64,
    /// Whether open calls and stays wait for the relays that are `down`. Earlier keepers gave those two minutes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub awaits_down: bool,
    /// Whether the keeper has seen reports in an earlier turn, in which it could not tick.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_delayed: bool,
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
    /// What the catalog once had, with events up to this id at least. The relay repeats its reports after this one.
    Catalog {
        last_id: u64,
        #[serde(default)]
        report: Option<ReportId>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Row {
    /// Frames are coming from the camera.
    Live {
        take: TakeId,
        record: bool,
    },
    /// They come through this other relay, which knows best when they stop.
    Ingest(u32),
    /// They have stopped coming to this relay.
    Silent,
    /// The camera has finished this take, and with it the call.
    Ended(TakeId),
    Viewer(Reading),
    Replay(ReplayReading),
    /// These recordings have ended, or have changed since.
    Recorded {
        /// Only a ledger of the first format reads it.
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

/// The last report of each of a relay's latest processes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Marks(Vec<ReportId>);

impl Marks {
    pub fn knows(&self, process: u64) -> bool {
        self.0.iter().any(|it| it.process == process)
    }

    pub fn has(&self, id: ReportId) -> bool {
        self.0.iter().any(|it| it.process == id.process && it.number >= id.number)
    }

    /// Notes a report, and keeps so many processes at most.
    pub fn add(&mut self, id: ReportId, most: usize) {
        self.0.retain(|it| it.process != id.process);
        self.0.insert(0, id);
        self.0.truncate(most);
    }
}

/// What a relay has seen the catalog to have: its own last report, and the last event that was published.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Seen {
    pub report: Option<ReportId>,
    /// Whose report that was. The folder may since have been given to another relay.
    relay: Option<u32>,
    pub last_id: u64,
}

/// What the catalog has now of one relay's reports, and the last event that it has published.
struct Held {
    marks: Marks,
    last_id: u64,
    /// The key of those marks and that of the keeper's lease, with their revisions.
    unchanged: [(String, Revision); 2],
}

impl Held {
    async fn read(store: &StoreClient, relay: u32) -> io::Result<Self> {
        let keys = [format!("report-marks/{relay}"), KEEPER.into(), COPIES.into(), SPAN.into()];
        let entries = stored::get_all(store, keys.to_vec()).await?;
        // Before the log had copies, all of it was published.
        let published = intact::<Copies>(&entries[2]).map(|it| it.published);
        let last = published.or_else(|| intact::<Span>(&entries[3]).map(|it| it.last));
        let unchanged = |nth: usize| (keys[nth].clone(), stored::revision(entries[nth].as_ref()));
        Ok(Self {
            marks: intact(&entries[0]).unwrap_or_default(),
            last_id: last.and_then(|it| it.parse().ok()).unwrap_or(0),
            unchanged: [0, 1].map(unchanged),
        })
    }

    fn covers(&self, seen: Seen) -> bool {
        seen.report.is_none_or(|id| self.marks.has(id)) && seen.last_id <= self.last_id
    }
}

/// A value that is damaged counts as lost, and is written anew.
fn intact<T: serde::de::DeserializeOwned>(entry: &Option<Entry>) -> Option<T> {
    stored::value(entry.as_ref()).ok().flatten()
}

/// What a relay sees the catalog to have, or None if that is less than it has `seen`.
pub async fn look(store: &StoreClient, relay: u32, seen: Seen) -> io::Result<Option<Seen>> {
    let held = Held::read(store, seen.relay.unwrap_or(relay)).await?;
    Ok(held.covers(seen).then_some(Seen { last_id: held.last_id, ..seen }))
}

/// Appends a relay's report. After an error, call it again with the same `id`, and it is appended once.
/// Returns None, and appends nothing, if the catalog has less than the relay has `seen`.
pub async fn append(
    store: &StoreClient,
    id: ReportId,
    mut report: Report,
    seen: Seen,
) -> io::Result<Option<Seen>> {
    let relay = report.relay.unwrap_or_default();
    let is_renumbered = seen.relay.is_some_and(|former| former != relay);
    let is_former_whole = is_renumbered && look(store, relay, seen).await?.is_some();
    loop {
        let held = Held::read(store, relay).await?;
        if !is_former_whole && !held.covers(seen) {
            return Ok(None);
        }
        let Held { mut marks, last_id, unchanged } = held;
        let now_seen = Some(Seen { report: Some(id), relay: Some(relay), last_id });
        if marks.has(id) {
            return Ok(now_seen);
        }
        let setting = Some(ClockSetting::now());
        let step_ms = step_ms(std::mem::replace(&mut report.setting, setting), setting);
        report.time_ms = report.time_ms.saturating_add_signed(step_ms);
        report.waited_ms = host::date_ms().saturating_sub(report.time_ms);
        report.id = Some(id);
        marks.add(id, MAX_MARKS);
        // The revision of its marks keeps a relay's reports in order.
        let key = format!("{}{:020}-{relay}", part(unchanged[1].1), unchanged[0].1.0);
        let then = vec![stored::put(&unchanged[0].0, &marks), stored::put(key, &report)];
        let op = Op::If { unchanged: unchanged.into(), then, otherwise: Vec::new() };
        let Applied { outcomes, .. } = stored::transact(store, vec![op]).await?;
        if matches!(outcomes[..], [Outcome::Then(_)]) {
            return Ok(now_seen);
        }
    }
}
