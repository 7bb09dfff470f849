//! What relays report of their cameras and viewers.

use std::collections::{BTreeMap, BTreeSet};

use panorelay_proto::call::CallName;
use panorelay_proto::unit::TakeId;
use panorelay_store::MAX_REQUEST_BYTES;
use serde::{Deserialize, Serialize};

use super::event::FinishedRecording;
use super::setting::ClockSetting;
use crate::usage::{CameraSample, Reading, Refusals, ReplayReading};

/// The [`Report::format`] of this release.
pub const FORMAT: u8 = 6;
/// The most rows of a report, and participants of an event.
const BATCH: usize = 500;
/// How often a home repeats that a call is live.
pub const LIVE_EVERY_S: u64 = 5;
/// How long another relay's word on the same matter is waited for.
pub const GRACE_MS: u64 = 2500;
/// The keeper's reports are no further apart than this, unless its turns are slow or there is a break.
pub const MAX_STEP_MS: u64 = 2500;
/// How overdue a report may be before its camera or viewer counts as gone.
pub const PATIENCE_MS: u64 = 15_000;

/// What one node has seen at one moment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// By its wall clock, in milliseconds since 1970.
    pub time_ms: u64,
    /// None for the keeper, whose reports also mark the passing of a second.
    pub relay: Option<u32>,
    /// What it has seen of each call.
    pub calls: BTreeMap<CallName, Vec<Row>>,
    /// How long after that moment it was sent.
    #[serde(default)]
    pub waited_ms: u64,
    /// Whether later ones wait behind it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_more: bool,
    /// What has been lost before it.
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
    /// In a repeat, the process that made its relay's report before it, or 0 if there was none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub follows: Option<u64>,
    /// Whether it is the first of its process, so that no more will come of the one before.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_first: bool,
    /// In the keeper's reports, the relays that have no heartbeat.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub down: Option<BTreeSet<u32>>,
    /// In the keeper's reports, the id of the log's last event.
    #[serde(default)]
    pub last_id: u64,
    /// Whether open calls and stays wait for the relays that are `down`. Earlier keepers gave those two minutes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub awaits_down: bool,
    /// Whether minutes are made. Earlier keepers made none, and so gave their ids to other events.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub makes_minutes: bool,
    /// Whether reports may have waited long for the keeper, since its last turn was slow or could not tick.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_delayed: bool,
    /// In the keeper's reports, the time since its last by a steady clock, if it has held its lease throughout.
    #[serde(default)]
    pub unbroken_ms: u64,
    /// The [`FORMAT`] of the program that has sent it, or 0 for release 0.5 and those before.
    #[serde(default)]
    pub format: u8,
}

impl Report {
    /// A relay's report of these rows.
    pub fn of(relay: u32, time_ms: u64, rows: impl IntoIterator<Item = (CallName, Row)>) -> Self {
        let mut report = Self { time_ms, relay: Some(relay), format: FORMAT, ..Self::default() };
        rows.into_iter().for_each(|(call, row)| report.calls.entry(call).or_default().push(row));
        report
    }

    /// When it was sent, by its node's wall clock.
    pub fn sent_ms(&self) -> u64 {
        self.time_ms + self.waited_ms
    }

    /// How many rows it has.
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
        /// The id of the last event that the relay has seen.
        last_id: u64,
        /// The relay's last report that the catalog had.
        #[serde(default)]
        report: Option<ReportId>,
    },
}

/// One thing that has been seen of a call.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Row {
    /// Frames are coming from the camera.
    Live {
        /// The camera's take.
        take: TakeId,
        /// Whether that is recorded.
        record: bool,
    },
    /// They come through this other relay, which knows best when they stop.
    Ingest(u32),
    /// They have stopped coming to this relay.
    Silent,
    /// The camera has finished this take, and with it the call.
    Ended(TakeId),
    /// The keeper has found that the call whose camera has finished is closed.
    Closed,
    /// How the camera stands.
    Camera(CameraSample),
    /// Some were refused.
    Refused(Refusals),
    /// What a viewer has used.
    Viewer(Reading),
    /// What has been played of a recording.
    Replay(ReplayReading),
    /// These notes have been saved or deleted.
    Noted(Vec<super::noted::NoteState>),
    /// These recordings have ended, or have changed since.
    Recorded {
        /// Only a ledger of the first format reads it.
        until_ms: u64,
        /// Each as it is now.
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
    /// The process's number.
    pub process: u64,
    /// The report's.
    pub number: u64,
}

/// The last report of each of a relay's latest processes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Marks(Vec<ReportId>);

impl Marks {
    /// Whether it has any report of that process.
    pub fn knows(&self, process: u64) -> bool {
        self.0.iter().any(|it| it.process == process)
    }

    /// Whether it has this report, or a later one of its process.
    pub fn has(&self, id: ReportId) -> bool {
        self.0.iter().any(|it| it.process == id.process && it.number >= id.number)
    }

    /// For how many processes it has a report.
    pub fn processes(&self) -> usize {
        self.0.len()
    }

    /// Notes a report, and keeps so many processes at most. Returns how many it has dropped.
    pub fn add(&mut self, id: ReportId, most: usize) -> usize {
        self.0.retain(|it| it.process != id.process);
        self.0.insert(0, id);
        self.0.drain(most.min(self.0.len())..).count()
    }
}
