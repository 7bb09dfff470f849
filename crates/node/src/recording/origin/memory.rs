//! What the host remembers of a directory until it is next booted: how far that had come.
//!
//! A snapshot has every bit of a disk as it was, so only something outside the disk can show that it is
//! old. This is an empty file in `/dev/shm`, whose modification time is that of the directory's `origin`.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use ring::digest;

/// What statfs(2) calls a tmpfs. Anything else might be rolled back with the directory.
const TMPFS_MAGIC: i128 = 0x0102_1994;

/// It has no file on a host that has no such place, and then remembers nothing.
pub(super) struct HostMemory(Option<PathBuf>);

impl HostMemory {
    pub fn of(directory: &Path) -> Self {
        let hash = digest::digest(&digest::SHA256, directory.as_os_str().as_bytes());
        let name: String = hash.as_ref()[..16].iter().map(|byte| format!("{byte:02x}")).collect();
        Self(own_folder().map(|folder| folder.join(name)))
    }

    pub fn recall(&self) -> Option<SystemTime> {
        fs::metadata(self.0.as_ref()?).and_then(|it| it.modified()).ok()
    }

    pub fn remember(&self, stamp: SystemTime) -> io::Result<()> {
        let Some(path) = &self.0 else { return Ok(()) };
        File::options().append(true).create(true).open(path)?.set_modified(stamp)
    }

    pub fn forget(&self) {
        self.0.iter().for_each(|path| drop(fs::remove_file(path)));
    }
}

/// A folder in memory that no other user can write to.
fn own_folder() -> Option<PathBuf> {
    let user = rustix::process::geteuid().as_raw();
    let folder = PathBuf::from(format!("/dev/shm/panorelay-{user}"));
    DirBuilder::new().mode(0o700).create(&folder).ok();
    let found = fs::symlink_metadata(&folder).ok()?;
    let is_in_memory = i128::from(rustix::fs::statfs(&folder).ok()?.f_type) == TMPFS_MAGIC;
    let is_own = found.is_dir() && found.uid() == user && found.mode() & 0o022 == 0;
    (is_in_memory && is_own).then_some(folder)
}
