//! Streams that an ingest took while it had no copy of the cluster's calls. Their keys may have been
//! withdrawn, so nobody records their logs until an ingest has checked that.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::time::UNIX_EPOCH;

use panorelay_media::StreamLog;
use panorelay_proto::call::CallName;

use super::folder::{Spool, list, stream_began_ms};

/// In a log's folder: the stream key that it came with, until that has been found good.
const KEY_FILE: &str = "unchecked-key";

pub(super) fn mark(log: &Path, key: &str) -> io::Result<()> {
    let mut file = File::create(log.join(KEY_FILE))?;
    file.write_all(key.as_bytes())?;
    file.sync_data()
}

pub(super) fn is_marked(log: &Path) -> bool {
    log.join(KEY_FILE).exists()
}

/// In milliseconds since 1970. For a log without any, that is its beginning.
fn last_input_ms(log: &Path) -> Option<u64> {
    let Some(time) = StreamLog::last_input(log).ok()? else { return stream_began_ms(log) };
    Some(time.duration_since(UNIX_EPOCH).ok()?.as_millis() as u64)
}

impl Spool {
    /// Lets those of a call's unchecked streams be recorded whose key `is_good`, given when their last input came.
    pub fn check_keys(&self, call: &CallName, is_good: impl Fn(&str, u64) -> bool) {
        for log in list(&self.folder().join(call.as_str())).unwrap_or_default() {
            let holds = |key: String| is_good(&key, last_input_ms(&log).unwrap_or(u64::MAX));
            if fs::read_to_string(log.join(KEY_FILE)).is_ok_and(holds) {
                // After a failure the stream is still named as unchecked, and the next call tries again.
                _ = fs::remove_file(log.join(KEY_FILE));
            }
        }
    }

    /// What people are told of a call's streams whose keys have not been found good, if it has any.
    pub fn describe_unchecked(&self, call: &CallName) -> Option<String> {
        let logs = list(&self.folder().join(call.as_str())).ok()?;
        let logs = logs.iter().filter(|it| is_marked(it)).map(|it| it.display().to_string());
        let logs = logs.reduce(|all, log| format!("{all}, {log}"))?;
        Some(format!(
            "{logs} is not recorded, since its stream key is withdrawn or could not be checked. Delete \
             that folder, or only its file {KEY_FILE} to have it recorded"
        ))
    }
}
