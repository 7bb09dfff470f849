//! Tells a change of the files' owner or mode from a backup that was written over them.
//!
//! Both leave a new time of last change, and every other attribute as the relay once left it. But the
//! relay replaces one empty file with a new one at each sync, whose birth time nothing can put back. An
//! `origin` from before that birth is a backup's.

use std::fs::{self, File, Metadata};
use std::io;
use std::path::Path;
use std::time::{Duration, SystemTime};

const NAME: &str = "seal";
/// A petabyte, whose time is in 2005.
const MAX_BYTES: u64 = 1 << 50;

/// A backup is not of one moment, and may have the newest `origin` beside older logs. So the seal's
/// modification time stands for their size, at a microsecond to the byte.
fn time_of(log_bytes: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_secs(24 * 3600) + Duration::from_micros(log_bytes)
}

pub(super) fn renew(directory: &Path, log_bytes: u64) -> io::Result<()> {
    let path = directory.join(NAME);
    fs::remove_file(&path).ok();
    File::create_new(path)?.set_modified(time_of(log_bytes))
}

/// Notes that the logs are at least so large from now on.
pub(super) fn resize(directory: &Path, log_bytes: u64) {
    let path = directory.join(NAME);
    if File::open(&path).and_then(|seal| seal.set_modified(time_of(log_bytes))).is_err() {
        fs::remove_file(path).ok();
    }
}

/// Whether the logs were larger. A seal that was copied without its time says nothing. Files that were
/// born after it make up for nothing: they may be some that the relay had removed.
pub(super) fn shows_loss(directory: &Path, logs: impl Iterator<Item = Metadata>) -> bool {
    let Ok(seal) = fs::metadata(directory.join(NAME)) else { return false };
    let born = |file: &Metadata| file.created().ok();
    let log_bytes = logs.filter(|log| born(log) <= born(&seal)).map(|log| log.len()).sum();
    seal.modified().is_ok_and(|it| it > time_of(log_bytes) && it < time_of(MAX_BYTES))
}

/// Whether it was made at most `lead` before `origin` was last `touched`. Never on a file system that
/// keeps no birth times.
pub(super) fn fits(directory: &Path, touched: SystemTime, lead: Duration) -> bool {
    let born = fs::metadata(directory.join(NAME)).and_then(|seal| seal.created());
    born.is_ok_and(|born| touched.duration_since(born).is_ok_and(|it| it <= lead))
}
