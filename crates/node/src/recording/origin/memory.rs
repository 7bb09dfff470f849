//! What the host remembers of a directory until it is next booted: how far that had come.
//!
//! A snapshot has every bit of a disk as it was, so only something outside the disk can show that it is
//! old. This is a small file in `/dev/shm`.

use std::collections::BTreeSet;
use std::fs::{DirBuilder, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use panorelay_proto::member::RelayId;
use panorelay_recorder::Continuity;
use ring::digest;
use rustix::fs::{AtFlags, Mode, OFlags};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// What statfs(2) calls a tmpfs. Anything else might be rolled back with the directory.
const TMPFS_MAGIC: i128 = 0x0102_1994;

/// A note is padded to this, so that one write replaces all of the last.
const NOTE_BYTES: usize = 512;

/// How far a directory has come.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Note {
    /// The modification time of its `origin`, and the last of those that was synced.
    pub stamp: SystemTime,
    pub synced_stamp: SystemTime,
    /// How much its logs had synced.
    pub log_bytes: u64,
    /// The stamp that it was about to be given.
    pub next_stamp: Option<SystemTime>,
}

impl Note {
    pub fn synced(stamp: SystemTime) -> Self {
        Self { stamp, synced_stamp: stamp, log_bytes: 0, next_stamp: None }
    }
}

/// What the host remembers of one relay's directory.
pub(crate) struct HostMemory {
    /// It is kept open, since another user may take its name if it is removed. Without it, nothing
    /// is remembered.
    folder: Option<File>,
    name: String,
}

impl HostMemory {
    /// Relays in containers may have one path, and share `/dev/shm`.
    pub fn of(directory: &Path, relay: RelayId) -> Self {
        Self::within(&usual_folder(), directory, relay)
    }

    pub(super) fn within(folder: &Path, directory: &Path, relay: RelayId) -> Self {
        let hash = digest::digest(&digest::SHA256, directory.as_os_str().as_bytes());
        let hash: String = hash.as_ref()[..16].iter().map(|byte| format!("{byte:02x}")).collect();
        Self { folder: own_folder(folder), name: format!("{hash}-{relay}") }
    }

    pub(super) fn recall(&self) -> Option<Note> {
        self.read(&self.name)
    }

    pub(super) fn remember(&self, note: Note) -> io::Result<()> {
        let file = self.open(&self.name, OFlags::WRONLY | OFlags::CREATE)?;
        file.write_all_at(format!("{:NOTE_BYTES$}", serde_json::to_string(&note)?).as_bytes(), 0)
    }

    /// Call it before the directory gets a new stamp, since the relay may be killed just after.
    pub(super) fn expect(&self, stamp: SystemTime) {
        if let Some(note) = self.recall() {
            self.remember(Note { next_stamp: Some(stamp), ..note }).ok();
        }
    }

    /// Judges a directory by its stamp and the size of its logs.
    pub(super) fn continuity(&self, stamp: SystemTime, log_bytes: u64) -> Continuity {
        // A disk that fails while its host runs on can lose the last stamps, and nothing that was synced.
        let may_be_whole =
            |it: &Note| (it.synced_stamp..it.stamp).contains(&stamp) && log_bytes >= it.log_bytes;
        let last = |it: Note| it.next_stamp.filter(|&next| next == stamp).unwrap_or(it.stamp);
        Continuity::of(stamp, self.recall().filter(|it| !may_be_whole(it)).map(last))
    }

    pub(super) fn forget(&self) {
        if let Some(folder) = &self.folder {
            rustix::fs::unlinkat(folder, &self.name, AtFlags::empty()).ok();
        }
    }

    /// Remembers who the members are. Returns whether any has left since the last call, which may have
    /// been before a restart.
    pub fn shows_removal(&self, members: &BTreeSet<RelayId>) -> bool {
        let name = format!("{}-members", self.name);
        let known = self.read::<BTreeSet<RelayId>>(&name);
        if known.as_ref() != Some(members) {
            let file = self.open(&name, OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC);
            let json = serde_json::to_vec(members).expect("they are numbers");
            file.and_then(|file| file.write_all_at(&json, 0)).ok();
        }
        known.is_some_and(|known| !known.is_subset(members))
    }

    fn read<T: DeserializeOwned>(&self, name: &str) -> Option<T> {
        let file = self.open(name, OFlags::RDONLY).ok()?;
        serde_json::from_str(&io::read_to_string(file).ok()?).ok()
    }

    fn open(&self, name: &str, flags: OFlags) -> io::Result<File> {
        let folder = self.folder.as_ref().ok_or(io::ErrorKind::NotFound)?;
        let (flags, mode) = (flags | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR);
        Ok(rustix::fs::openat(folder, name, flags, mode)?.into())
    }
}

pub(super) fn usual_folder() -> PathBuf {
    format!("/dev/shm/panorelay-{}", rustix::process::geteuid().as_raw()).into()
}

/// A folder in memory that no other user can write to.
fn own_folder(path: &Path) -> Option<File> {
    DirBuilder::new().mode(0o700).create(path).ok();
    let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let folder = File::from(rustix::fs::open(path, flags, Mode::empty()).ok()?);
    let found = folder.metadata().ok()?;
    let is_in_memory = i128::from(rustix::fs::fstatfs(&folder).ok()?.f_type) == TMPFS_MAGIC;
    let is_own = found.uid() == rustix::process::geteuid().as_raw() && found.mode() & 0o022 == 0;
    (is_in_memory && is_own).then_some(folder)
}
