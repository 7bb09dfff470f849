//! Tells a change of the files' owner or mode from a backup that was written over them.
//!
//! Both leave a new time of last change, and every other attribute as the relay once left it. But the
//! relay keeps replacing one empty file with a new one, whose birth time nothing can put back. An
//! `origin` from before that birth is a backup's.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::time::{Duration, SystemTime};

const NAME: &str = "seal";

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

/// Whether it was made at most `lead` before `origin` was last `touched`, beside no larger logs than
/// these. Never on a file system that keeps no birth times.
pub(super) fn fits(directory: &Path, touched: SystemTime, lead: Duration, log_bytes: u64) -> bool {
    fs::metadata(directory.join(NAME)).is_ok_and(|seal| {
        let since_birth = seal.created().ok().and_then(|born| touched.duration_since(born).ok());
        since_birth.is_some_and(|it| it <= lead)
            && seal.modified().is_ok_and(|it| it <= time_of(log_bytes))
    })
}
