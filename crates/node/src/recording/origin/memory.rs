//! What the host remembers of a directory until it is next booted: how far that had come.
//!
//! A snapshot has every bit of a disk as it was, so only something outside the disk can show that it is
//! old. This is a small file in `/dev/shm`.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use panorelay_recorder::Continuity;
use ring::digest;
use serde::{Deserialize, Serialize};

/// What statfs(2) calls a tmpfs. Anything else might be rolled back with the directory.
const TMPFS_MAGIC: i128 = 0x0102_1994;

/// A note is padded to this, so that one write replaces all of the last.
const NOTE_BYTES: usize = 256;

/// How far a directory has come.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Note {
    /// The modification time of its `origin`, and the last of those that was synced.
    pub stamp: SystemTime,
    pub synced_stamp: SystemTime,
    /// How much its logs had synced.
    pub log_bytes: u64,
}

impl Note {
    pub fn synced(stamp: SystemTime) -> Self {
        Self { stamp, synced_stamp: stamp, log_bytes: 0 }
    }
}

/// It has no file on a host that has no such place, and then remembers nothing.
pub(super) struct HostMemory(Option<PathBuf>);

impl HostMemory {
    pub fn of(directory: &Path) -> Self {
        let hash = digest::digest(&digest::SHA256, directory.as_os_str().as_bytes());
        let name: String = hash.as_ref()[..16].iter().map(|byte| format!("{byte:02x}")).collect();
        Self(own_folder().map(|folder| folder.join(name)))
    }

    pub fn recall(&self) -> Option<Note> {
        serde_json::from_slice(&fs::read(self.0.as_ref()?).ok()?).ok()
    }

    pub fn remember(&self, note: Note) -> io::Result<()> {
        let Some(path) = &self.0 else { return Ok(()) };
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        file.write_all_at(format!("{:NOTE_BYTES$}", serde_json::to_string(&note)?).as_bytes(), 0)
    }

    /// Judges a directory by its stamp and the size of its logs.
    pub fn continuity(&self, stamp: SystemTime, log_bytes: u64) -> Continuity {
        // A disk that fails while its host runs on can lose the last stamps, and nothing that was synced.
        let may_be_whole =
            |it: &Note| (it.synced_stamp..it.stamp).contains(&stamp) && log_bytes >= it.log_bytes;
        Continuity::of(stamp, self.recall().filter(|it| !may_be_whole(it)).map(|it| it.stamp))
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
