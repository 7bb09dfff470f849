//! Tells the folder that a relay has left when it was stopped in order from a copy of that folder.
//!
//! No copy of a file has its inode and the time of its last change, so the seal names those. A snapshot of the whole
//! disk has both, and passes for the folder.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use crate::data;

/// Vouches for a file until that is written again.
pub fn put_on(file: &Path) -> io::Result<()> {
    data::replace(&seal_of(file), &identity(file)?)
}

/// Whether the file is the very one that was sealed.
pub fn is_on(file: &Path) -> bool {
    fs::read_to_string(seal_of(file))
        .is_ok_and(|sealed| identity(file).is_ok_and(|it| it == sealed))
}

/// Removes a seal that may be void by now. One that is left does no harm.
pub fn clear(file: &Path) {
    fs::remove_file(seal_of(file)).ok();
}

fn seal_of(file: &Path) -> PathBuf {
    file.with_extension("seal")
}

fn identity(file: &Path) -> io::Result<String> {
    let it = fs::metadata(file)?;
    Ok(format!("{} {}.{:09}\n", it.ino(), it.ctime(), it.ctime_nsec()))
}
