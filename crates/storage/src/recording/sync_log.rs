//! Evidence for a judge: which frames a disk had synced when. It owes nothing to the camera's word.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::time::SystemTime;

use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{FrameSet, Key, RecordedFrame};
use panorelay_proto::unit::{Frame, Level, UnitId};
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
    /// The level of their tiles; none if they have only the base and the sound.
    pub level: Option<Level>,
    /// The units of earlier frames that they carry.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ancestors: Vec<UnitId>,
}

/// A relay's answer to `GET /sync-log`, which it serves only if it keeps one.
#[derive(Debug, Serialize, Deserialize)]
pub struct SyncLogReply {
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

/// What a sync log says of one frame.
pub(super) struct Contents {
    frame: Frame,
    level: Option<Level>,
    ancestors: Vec<UnitId>,
}

impl Contents {
    pub fn of(whole: &RecordedFrame) -> Self {
        let ancestors = whole.split().0.iter().map(|unit| unit.header.id()).collect();
        Self { frame: whole.frame, level: whole.level(), ancestors }
    }
}

pub(super) struct SyncLog {
    file: File,
    /// What it said before this process started.
    earlier: Vec<Synced>,
}

impl SyncLog {
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = File::options().append(true).create(true).open(path)?;
        Ok(Self { file, earlier: read_sync_log(path)? })
    }

    /// Notes the frames that were found on the disk at the start. A frame that the log has never
    /// listed was synced just before a crash, and is `read` to see what it has.
    pub fn add_recovered(
        &mut self,
        key: &Key,
        held: &FrameSet,
        read: impl Fn(Frame) -> Option<RecordedFrame>,
    ) {
        let mut unlisted = held.clone();
        for synced in self.earlier.iter().filter(|synced| synced.key == *key) {
            unlisted = unlisted.without(&synced.frames);
        }
        self.add(key, unlisted.iter().filter_map(read).map(|whole| Contents::of(&whole)));
    }

    /// Writes one line for each level among `frames`.
    pub fn add(&mut self, key: &Key, frames: impl IntoIterator<Item = Contents>) {
        let (at, mut by_level) = (SystemTime::now(), BTreeMap::<_, (FrameSet, Vec<_>)>::new());
        for contents in frames {
            let (frames, ancestors) = by_level.entry(contents.level).or_default();
            frames.insert(contents.frame);
            ancestors.extend(contents.ancestors);
        }
        for (level, (frames, ancestors)) in by_level {
            let synced = Synced { at, key: key.clone(), frames, level, ancestors };
            let line = serde_json::to_string(&synced).expect("it has only string keys");
            // Starting with the line's break keeps it apart from one that was cut short.
            if let Err(error) = self.file.write_all(format!("\n{line}").as_bytes()) {
                tracing::error!("cannot write the sync log: {error}");
            }
        }
    }
}
