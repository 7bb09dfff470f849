//! What a recorder says of itself.

use panorelay_proto::recording::Key;
use serde::{Deserialize, Serialize};

/// What a recorder tells its operator.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecorderStatus {
    /// Takes of which it holds frames.
    pub takes: usize,
    /// Takes with frames that no other relay is known to hold, and how many frames.
    pub lacking_copy: Vec<(Key, usize)>,
    /// The state of the whole cluster's catalog, as this relay last saw it.
    pub catalog: Option<panorelay_catalog::Status>,
    /// Whether the catalog has this relay's present disk, and so counts on no earlier one.
    pub is_registered: bool,
    /// Whether it is still reading its disk after a start, and so answers nobody.
    pub is_loading: bool,
    /// Why it takes no frames at present, if it takes none.
    pub refusal: Option<String>,
    /// Bytes of frames synced since it started.
    pub synced_bytes: u64,
    /// Bytes of frames sent to other relays and to readers since it started.
    pub sent_bytes: u64,
    /// Frames found damaged since it started.
    pub damaged_frames: u64,
    /// About how much is on its disk that the archive lacks; 0 without an archive.
    pub archive_backlog_bytes: u64,
    /// The archive's latest error, until it next succeeds.
    pub archive_trouble: Option<String>,
    /// Why it keeps its replicas of what the archive has, if it does.
    pub archive_doubt: Option<String>,
    /// Whether it has just found the archive that it knows. None if it does not rely on any.
    pub finds_archive: Option<bool>,
}

/// How far a draining relay has got.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Handover {
    /// Whether to wait longer would be of no use.
    pub is_over: bool,
    /// The takes with frames that no staying relay is known to have.
    pub stranded: Vec<Key>,
    /// Whether its disk may have takes or logs that it has not read.
    pub may_have_more: bool,
    /// Whether the catalog lists all its frames on other disks, and so will never wait for this one.
    pub is_released: bool,
}
