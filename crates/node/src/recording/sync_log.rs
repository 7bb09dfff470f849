//! Evidence for a judge: which frames a disk had synced when. It owes nothing to the camera's word.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::time::SystemTime;

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{FrameSet, Key};
use serde::{Deserialize, Serialize};

/// One line of a sync log. A frame is stored whole, so it stands for all its recorded units.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Synced {
    /// When the sync had returned, before anyone was told.
    pub at: SystemTime,
    /// The take.
    pub key: Key,
    /// The frames.
    pub frames: FrameSet,
}

/// A relay's answer to `GET /sync-log`, which it serves only if it keeps one.
#[derive(Debug, Serialize, Deserialize)]
pub struct Testimony {
    /// Whose log it is.
    pub relay: RelayId,
    /// When the request came, on the log's clock.
    pub asked: SystemTime,
    /// The log.
    pub log: Vec<Synced>,
}

/// All the whole lines of a sync log. A relay that is killed may leave part of one.
pub fn read_sync_log(path: &Path) -> io::Result<Vec<Synced>> {
    let text = std::fs::read_to_string(path)?;
    Ok(text.lines().filter_map(|line| serde_json::from_str(line).ok()).collect())
}

pub(super) struct SyncLog(File);

impl SyncLog {
    pub fn open(path: &Path) -> io::Result<Self> {
        File::options().append(true).create(true).open(path).map(Self)
    }

    pub fn add(&mut self, key: &Key, frames: &FrameSet) {
        let synced = Synced { at: SystemTime::now(), key: key.clone(), frames: frames.clone() };
        let line = serde_json::to_string(&synced).expect("it has only string keys");
        // Starting with the line's break keeps it apart from one that was cut short.
        if let Err(error) = self.0.write_all(format!("\n{line}").as_bytes()) {
            tracing::error!("cannot write the sync log: {error}");
        }
    }
}
