//! The log of what relays have seen.
//!
//! A report's key begins with the revision that the keeper's lease had when it was written. So each renewal
//! seals a part of the log, and every reader sees the sealed reports in the same order.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::LazyLock;

use panorelay_control::events::reports::{FORMAT, Marks, Report, ReportId};
use panorelay_node::store::StoreClient;
use panorelay_store::{
    Applied, Entry, List, MAX_OPS, MAX_REQUEST_BYTES, Op, Outcome, Page, Revision,
};
use serde::{Deserialize, Serialize};

use super::copies::{COPIES, Copies};
use super::host;
use super::lease;
use super::log::{SPAN, Span};
use super::packing::{pack, unpack};
use crate::stored;
use panorelay_control::events::setting::{ClockSetting, step_ms};

pub const PREFIX: &str = "reports/";
pub const KEEPER: &str = "ledger/keeper";
/// For so many of a relay's processes, the last report is known.
const MAX_MARKS: usize = 32;
/// One write takes so many reports at most.
pub const MAX_BATCH: usize = 16;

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

/// The relays whose last report in the catalog has no id, as those of release 0.4 have none.
pub async fn senders_without_ids(store: &StoreClient) -> io::Result<BTreeSet<u32>> {
    let entries = stored::list_large(store, PREFIX, Revision::ABSENT).await?.into_iter();
    let reports = entries.filter_map(|it| serde_json::from_slice(&unpack(&it.value)).ok());
    let last = BTreeMap::from_iter(reports.filter_map(|it: Report| Some((it.relay?, it.id))));
    Ok(last.into_iter().filter(|it| it.1.is_none()).map(|it| it.0).collect())
}

/// How this process's wall clock is set.
pub fn clock_setting() -> ClockSetting {
    static PROCESS: LazyLock<u64> = LazyLock::new(|| fastrand::u64(..));
    ClockSetting { process: *PROCESS, ahead_ms: host::date_ms() as i64 - host::steady_ms() }
}

/// What a relay has seen the catalog to have: its own last report, and the last event that was published.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Seen {
    pub report: Option<ReportId>,
    /// Whose report that was. The folder may since have been given to another relay.
    relay: Option<u32>,
    /// For how many of that relay's processes the catalog had ever had a mark by then. Release 0.5 did not say.
    #[serde(default)]
    processes: Option<usize>,
    pub last_id: u64,
    /// The revision of the keeper's lease when the catalog had that report. Any later one seals it.
    #[serde(default)]
    pub lease: Revision,
    /// See [`Copies::sealed`].
    #[serde(skip)]
    pub copied: Revision,
}

/// What the catalog has now of one relay's reports, and the last event that it has published.
struct Held {
    marks: Marks,
    /// How many processes have had to make room among those.
    dropped: usize,
    last_id: u64,
    copied: Revision,
    /// The key of those marks and that of the keeper's lease, with their revisions.
    unchanged: [(String, Revision); 2],
    /// While earlier releases can read the span, its revision and the write after which they cannot.
    shut_out: Option<(Revision, Op)>,
}

impl Held {
    async fn read(store: &StoreClient, relay: u32) -> io::Result<Self> {
        let keys = [
            format!("report-marks/{relay}"),
            KEEPER.into(),
            COPIES.into(),
            SPAN.into(),
            dropped_key(relay),
        ];
        let entries = stored::get_all(store, keys.to_vec()).await?;
        // Before the log had copies, all of it was published.
        let (published, copied) =
            intact::<Copies>(&entries[2]).map(|it| (it.published, it.sealed)).unzip();
        let span = if entries[3].is_some() { intact(&entries[3]) } else { Some(Span::default()) };
        let shut_out = span.as_ref().and_then(Span::shut_out);
        let last = published.or(span.map(|it| it.last));
        let unchanged = |nth: usize| (keys[nth].clone(), stored::revision(entries[nth].as_ref()));
        Ok(Self {
            marks: intact(&entries[0]).unwrap_or_default(),
            dropped: intact(&entries[4]).unwrap_or_default(),
            last_id: last.and_then(|it| it.parse().ok()).unwrap_or(0),
            copied: copied.unwrap_or_default(),
            unchanged: [0, 1].map(unchanged),
            shut_out: shut_out.map(|put| (unchanged(3).1, put)),
        })
    }

    fn covers(&self, seen: Seen) -> bool {
        seen.report.is_none_or(|id| self.marks.has(id)) && seen.last_id <= self.last_id
    }
}

fn dropped_key(relay: u32) -> String {
    format!("report-marks/{relay}/dropped")
}

/// Whether the catalog lacks the report that a relay has `seen` only because it has gone on for so many processes
/// since. The folder is then an old backup. A catalog that has gone back has dropped fewer than it had ever had.
pub async fn is_long_past(store: &StoreClient, relay: u32, seen: Seen) -> io::Result<bool> {
    let Held { marks, dropped, .. } = Held::read(store, seen.relay.unwrap_or(relay)).await?;
    let is_unknown = seen.report.is_some_and(|id| !marks.knows(id.process));
    Ok(is_unknown && dropped >= seen.processes.unwrap_or(MAX_MARKS))
}

/// A value that is damaged counts as lost, and is written anew.
fn intact<T: serde::de::DeserializeOwned>(entry: &Option<Entry>) -> Option<T> {
    stored::value(entry.as_ref()).ok().flatten()
}

/// What a relay sees the catalog to have, or None if that is less than it has `seen`.
pub async fn look(store: &StoreClient, relay: u32, seen: Seen) -> io::Result<Option<Seen>> {
    let held = Held::read(store, seen.relay.unwrap_or(relay)).await?;
    Ok(held.covers(seen).then_some(Seen { last_id: held.last_id, copied: held.copied, ..seen }))
}

/// Appends the first few of a relay's reports, which have ids, in one write. After an error, call it again with the
/// same, and each is appended once. Returns how many the catalog then has, and what else the relay has seen.
///
/// Returns None, and appends nothing, if the catalog has less than the relay has `seen`.
pub async fn append(
    store: &StoreClient,
    relay: u32,
    reports: &[Report],
    seen: Seen,
) -> io::Result<Option<(usize, Seen)>> {
    let is_renumbered = seen.relay.is_some_and(|former| former != relay);
    let is_former_whole = is_renumbered && look(store, relay, seen).await?.is_some();
    loop {
        let held = Held::read(store, relay).await?;
        if !is_former_whole && !held.covers(seen) {
            return Ok(None);
        }
        let Held { mut marks, mut dropped, last_id, copied, unchanged, shut_out } = held;
        let lease = unchanged[1].1;
        let through = |count: usize, processes: usize| {
            let (report, processes) = (reports[count - 1].id, Some(processes));
            Some((count, Seen { report, relay: Some(relay), processes, last_id, lease, copied }))
        };
        let known = reports.iter().take_while(|it| it.id.is_some_and(|id| marks.has(id))).count();
        if known > 0 {
            return Ok(through(known, dropped + marks.processes()));
        }
        // The revision of its marks keeps a relay's reports in order.
        let key = format!("{}{:020}-{relay}", part(lease), unchanged[0].1.0);
        let (mut then, mut bytes, dropped_before) = (Vec::new(), 0, dropped);
        for report in reports.iter().take(MAX_BATCH) {
            let id = report.id.expect("a relay's report has an id");
            let value = pack(serde_json::to_vec(&stamped(report.clone()))?);
            bytes += value.len();
            if !then.is_empty() && (bytes > MAX_REQUEST_BYTES / 4 || marks.has(id)) {
                break;
            }
            dropped += marks.add(id, MAX_MARKS);
            then.push(Op::Put(format!("{key}-{:02}", then.len()), value));
        }
        let count = then.len();
        then.push(stored::put(&unchanged[0].0, &marks));
        then.extend((dropped > dropped_before).then(|| stored::put(dropped_key(relay), &dropped)));
        let mut unchanged = Vec::from(unchanged);
        // No keeper of an earlier release may get to fold these reports.
        if let Some((revision, put)) = shut_out {
            unchanged.push((SPAN.into(), revision));
            then.extend([put, lease::free(KEEPER)]);
        }
        let op = Op::If { unchanged, then, otherwise: Vec::new() };
        let Applied { outcomes, .. } = stored::transact(store, vec![op]).await?;
        if matches!(outcomes[..], [Outcome::Then(_)]) {
            return Ok(through(count, dropped + marks.processes()));
        }
    }
}

/// A report as it is sent at this moment.
fn stamped(report: Report) -> Report {
    let setting = Some(clock_setting());
    let time_ms = report.time_ms.saturating_add_signed(step_ms(report.setting, setting));
    let waited_ms = host::date_ms().saturating_sub(time_ms);
    Report { time_ms, waited_ms, setting, format: FORMAT, ..report }
}
