//! What a spool notes of the order of a call's takes, so that one which is saved late finds its place.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use panorelay_proto::call::CallName;
use panorelay_proto::unit::TakeId;
use rustix::fs::{XattrFlags, getxattr, setxattr};

use super::folder::{Spool, create_private, stream_began_ms};

/// In a log's folder: the number of the take that its stream goes on from.
const CONTINUES_FILE: &str = "continues";
/// The attribute of the spool's folder that names its last take. It is no file, since a spool with nothing to
/// save is empty.
const LAST_TAKE: &str = "user.panorelay.last-take";

fn read(path: &Path) -> Option<TakeId> {
    fs::read_to_string(path).ok()?.parse().ok().map(TakeId)
}

/// Without a note a take is placed by its time, so a failure stops nothing.
fn write(path: &Path, take: TakeId) {
    fs::write(path, take.0.to_string()).ok();
}

/// The take that a log's stream goes on from, if that was noted.
pub(super) fn continued_by(log: &Path) -> Option<TakeId> {
    read(&log.join(CONTINUES_FILE))
}

/// The lowest number from `wanted` on that is not `used`, and is so from now on.
pub(super) fn claim_number(used: &mut BTreeSet<u64>, wanted: TakeId) -> TakeId {
    TakeId((wanted.0..).find(|&number| used.insert(number)).unwrap_or(wanted.0))
}

impl Spool {
    /// Notes that the streams of a call which this process has at present belong to the visit of this take, or
    /// without one to that of the first of them. One that an earlier end has cut off keeps its note.
    pub fn end_visit(&self, call: &CallName, take: Option<TakeId>) {
        let folder = self.folder().join(call.as_str());
        let mut logs: Vec<PathBuf> = self.cluster.lock().logs.keys().cloned().collect();
        logs.retain(|it| it.starts_with(&folder) && continued_by(it).is_none());
        let first = || logs.iter().filter_map(|it| stream_began_ms(it)).min().map(TakeId);
        if let Some(take) = take.or_else(first) {
            logs.iter().for_each(|log| write(&log.join(CONTINUES_FILE), take));
        }
    }

    /// Notes that a camera has begun a take, and returns the one that the spool had last, if that is of the same
    /// call. One note serves all calls, so that they do not pile up.
    pub(super) fn begin_take(&self, call: &CallName, take: TakeId) -> Option<TakeId> {
        create_private(self.folder()).ok()?;
        let mut note = [0; 256];
        let length = getxattr(self.folder(), LAST_TAKE, &mut note[..]).unwrap_or(0);
        let own = format!("{call} {}", take.0);
        setxattr(self.folder(), LAST_TAKE, own.as_bytes(), XattrFlags::empty()).ok();
        let last = str::from_utf8(&note[..length]).ok()?;
        last.strip_prefix(&format!("{call} "))?.parse().ok().map(TakeId)
    }
}
