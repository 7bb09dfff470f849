//! The log of what relays have seen.
//!
//! A report's key begins with the revision that the keeper's lease had when it was written. So each renewal
//! seals a part of the log, and every reader sees the sealed reports in the same order.

use std::collections::BTreeMap;
use std::io;

use panorelay_node::store::StoreClient;
use panorelay_proto::call::CallName;
use panorelay_proto::unit::TakeId;
use panorelay_relay::{Reading, ReplayReading};
use panorelay_store::{Applied, Op, Outcome, Revision};
use serde::{Deserialize, Serialize};

use super::event::FinishedRecording;
use crate::stored;

pub const PREFIX: &str = "reports/";
pub const KEEPER: &str = "ledger/keeper";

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

/// Appends a relay's report. After an error, call it again with the same `id`, and it is appended once.
pub async fn append(store: &StoreClient, id: u64, report: &Report) -> io::Result<()> {
    let mark = format!("reporters/{}", report.relay.unwrap_or_default());
    loop {
        let keys = vec![KEEPER.to_owned(), mark.clone()];
        let entries = stored::get_all(store, keys.clone()).await?;
        if stored::value(entries[1].as_ref())? == Some(id) {
            return Ok(());
        }
        let revisions = [0, 1].map(|nth| stored::revision(entries[nth].as_ref()));
        let key = format!("{}{:020}-{id:x}", part(revisions[0]), report.time_ms);
        let then = vec![stored::put(&mark, &id), stored::put(key, report)];
        let unchanged = keys.into_iter().zip(revisions).collect();
        let op = Op::If { unchanged, then, otherwise: Vec::new() };
        let Applied { outcomes, .. } = stored::transact(store, vec![op]).await?;
        if matches!(outcomes[..], [Outcome::Then(_)]) {
            return Ok(());
        }
    }
}
