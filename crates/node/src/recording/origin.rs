//! Whether a relay's directory holds the files that it wrote, or copies of them, as from a backup.
//!
//! No tool that copies files can choose a file's inode, birth time or time of last change. So one
//! small file names its own inode and birth time, which shows a copy that is a new file. And its
//! modification time is kept a fixed step before its last change, which shows one that was written
//! over it. That time moves on with the logs, so that a tool which skips unchanged files replaces it.
//! A log that has changed well after it, or has shrunk, was put back alone. The `seal` shows when only owners or modes
//! have changed. A snapshot of the whole file system has all of this as it was, and shows only in the
//! host's `memory`.
//!
//! A second file marks a directory that may lack whole takes: a new one, or one that the host has forgotten.

mod memory;
mod seal;
mod sizes;

use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use panorelay_proto::member::RelayId;
use panorelay_recorder::Continuity;
use rustix::time::{ClockId, clock_gettime};

pub(crate) use self::memory::HostMemory;
use self::memory::Note;
pub(super) use self::sizes::Sizes;
use super::log;

const NAME: &str = "origin";
const BEHIND: &str = "behind";
/// How far the modification time is kept before the last change.
const STEP: Duration = Duration::from_secs(3600);
/// How far off that may be, as on a file system that keeps whole seconds.
const TOLERANCE: Duration = Duration::from_secs(2);
const TOUCH_EVERY: Duration = Duration::from_secs(1);
const SYNC_EVERY: Duration = Duration::from_secs(10);
/// How long after the file's last change the relay itself may have changed a log, with room to spare.
const LOGS_LAG: Duration = Duration::from_secs(60);

/// The file that shows it.
pub(super) struct Origin {
    path: PathBuf,
    /// Open while it vouches for the directory, with when it was last touched.
    vouching: Option<(File, Instant)>,
    /// When it last could not be written, if it is to vouch once it can.
    failed_at: Option<Instant>,
    /// When it was last synced, and with what stamp.
    synced: (Instant, SystemTime),
    is_behind: bool,
    memory: HostMemory,
    /// The least size that the logs have.
    log_bytes: u64,
}

impl Origin {
    /// Empties the file if the directory has been rolled back, or a log has been put back without it.
    /// Call it before any log is changed.
    pub fn review(directory: &Path, relay: RelayId) {
        Self::review_with(directory, relay, LOGS_LAG, booted());
    }

    fn review_with(directory: &Path, relay: RelayId, lag: Duration, booted: SystemTime) {
        let (path, memory) = (directory.join(NAME), HostMemory::of(directory, relay));
        let review = || -> io::Result<()> {
            if !path.exists() && (memory.recall().is_some() || !has_log_since(directory, booted)) {
                return mark_behind(directory);
            }
            if !is_original(&path)? {
                return Ok(());
            }
            let file = File::options().write(true).open(&path)?;
            let found = file.metadata()?;
            let log_bytes = log_bytes(directory)?;
            let continuity = memory.continuity(found.modified()?, log_bytes);
            let (latest, is_sealed) = (changed(&found) + lag, is_sealed(directory, &found)?);
            let has_shrunk = has_shrunk(directory)?;
            let sizes = Sizes::open(directory);
            let is_put_back = |log: Metadata| {
                let mut written = log.modified().into_iter().chain(log.created());
                changed(&log) > latest && (!is_sealed || written.any(|at| at > latest))
                    || (has_shrunk || sizes.shows_loss(&log)) && changed(&log) > changed(&found)
            };
            if continuity == Continuity::RolledBack
                || logs(directory)?.flat_map(fs::metadata).any(is_put_back)
            {
                file.set_len(0)?;
            } else {
                if continuity == Continuity::Unknown {
                    mark_behind(directory)?;
                }
                seal::renew(directory, 0).ok();
                let stamp = touch(&file, &memory)?;
                if memory.remember(Note { stamp, ..Note::synced(SystemTime::UNIX_EPOCH) }).is_err()
                {
                    memory.forget();
                }
            }
            file.sync_all()
        };
        if let Some(error) = review().err().filter(|it| it.kind() != io::ErrorKind::NotFound) {
            tracing::warn!("cannot review {}: {error}", path.display());
            memory.forget();
        }
    }

    /// Also returns whether the directory is a copy. It stays one until [`Self::catch_up`]. One without
    /// the file is new or an earlier release's, unless it has logs that `need` the file.
    pub fn open(directory: &Path, relay: RelayId, need: bool) -> (Self, bool) {
        let mut origin = Self {
            path: directory.join(NAME),
            vouching: None,
            failed_at: None,
            synced: (Instant::now(), SystemTime::UNIX_EPOCH),
            is_behind: directory.join(BEHIND).exists(),
            memory: HostMemory::of(directory, relay),
            log_bytes: log_bytes(directory).unwrap_or(0),
        };
        // The review may have been unable to write, as on a full disk.
        if origin.path.exists() && origin.memory.recall().is_none() {
            origin.fall_behind();
        }
        if !origin.path.exists() && !has_log_since(directory, booted()) {
            origin.fall_behind();
        }
        let is_copy = match is_original(&origin.path) {
            Ok(is_original) => !is_original,
            Err(error) => need || error.kind() != io::ErrorKind::NotFound,
        };
        if is_copy {
            // Should the directory that was here before come back, it is old.
            origin.memory.remember(Note::synced(SystemTime::now())).ok();
        } else {
            origin.vouch();
        }
        if origin.memory.recall().is_none() {
            tracing::warn!(
                "cannot keep a note in {}, which must be a tmpfs folder of this user's alone: \
                 every restart will count as a boot",
                memory::usual_folder().display()
            );
        }
        (origin, is_copy)
    }

    /// Whether the relay may have had takes that the directory lacks.
    pub fn is_behind(&self) -> bool {
        self.is_behind
    }

    /// Makes that so until [`Self::catch_up`], across restarts.
    pub fn fall_behind(&mut self) {
        self.is_behind = true;
        if let Err(error) = mark_behind(self.directory()) {
            tracing::warn!("cannot write {}: {error}", self.directory().join(BEHIND).display());
        }
    }

    /// Takes the directory for a copy until [`Self::catch_up`], across restarts.
    pub fn disown(&mut self) {
        tracing::warn!(
            "a peer or etcd shows that the recordings were rolled back: this relay vouches for no \
             open take's end, and answers for no relay that it has not heard since"
        );
        (self.vouching, self.failed_at) = (None, None);
        if let Err(error) = File::create(&self.path).and_then(|file| file.sync_all()) {
            tracing::warn!("cannot write {}: {error}", self.path.display());
        }
    }

    /// Takes the directory for the relay's own from now on, with all that the relay ever had.
    pub fn catch_up(&mut self) {
        self.vouch();
        self.is_behind = false;
        if fs::remove_file(self.path.with_file_name(BEHIND)).is_ok() {
            File::open(self.directory()).and_then(|it| it.sync_all()).ok();
        }
    }

    fn directory(&self) -> &Path {
        self.path.parent().expect("the file is in the directory")
    }

    fn vouch(&mut self) {
        let is_new = self.path.try_exists().is_ok_and(|exists| !exists);
        let write = || -> io::Result<(File, SystemTime)> {
            let is_original = is_original(&self.path).unwrap_or(false);
            let mut options = File::options();
            let mut file =
                options.write(true).create(true).truncate(!is_original).open(&self.path)?;
            if !is_original {
                file.write_all(identity(&file.metadata()?).as_bytes())?;
            }
            let stamp = touch(&file, &self.memory)?;
            file.sync_all()?;
            Ok((file, stamp))
        };
        match write() {
            Ok((file, stamp)) => {
                (self.vouching, self.synced.1) = (Some((file, Instant::now())), stamp);
                self.failed_at = None;
                self.move_on();
            }
            Err(error) => {
                if self.failed_at.replace(Instant::now()).is_none() {
                    tracing::warn!("cannot write {}: {error}", self.path.display());
                }
                // A full disk leaves it empty, which would make a copy of the directory.
                if is_new {
                    fs::remove_file(&self.path).ok();
                }
                self.memory.forget();
            }
        }
    }

    /// Call it before logs are changed.
    pub fn before_change(&mut self) {
        if self.failed_at.is_some_and(|at| at.elapsed() >= TOUCH_EVERY) {
            self.vouch();
        }
        if self.vouching.as_ref().is_some_and(|it| it.1.elapsed() >= TOUCH_EVERY) {
            self.move_on();
        }
    }

    /// Call it before anyone hears of a sync, so that every snapshot which lacks that one shows.
    pub fn after_sync(&mut self, log_bytes: u64) {
        self.log_bytes = log_bytes;
        self.move_on();
    }

    /// Call it before logs may be shortened or removed, at the next sync at the latest.
    pub fn before_shrinking(&mut self) {
        if std::mem::take(&mut self.log_bytes) != 0 {
            seal::resize(self.directory(), 0);
        }
    }

    fn move_on(&mut self) {
        if self.vouching.is_some() {
            seal::renew(self.directory(), self.log_bytes).ok();
        }
        let Some((file, at)) = &mut self.vouching else { return };
        *at = Instant::now();
        let stamp = touch(file, &self.memory);
        let (synced_stamp, log_bytes) = (self.synced.1, self.log_bytes);
        let Ok(stamp) = stamp else { return self.memory.forget() };
        if self.memory.remember(Note { stamp, synced_stamp, log_bytes, next_stamp: None }).is_err()
        {
            self.memory.forget();
        }
        if self.synced.0.elapsed() >= SYNC_EVERY && file.sync_all().is_ok() {
            self.synced = (*at, stamp);
        }
    }
}

fn mark_behind(directory: &Path) -> io::Result<()> {
    File::create(directory.join(BEHIND))?.sync_all()?;
    File::open(directory)?.sync_all()
}

fn is_original(path: &Path) -> io::Result<bool> {
    let (metadata, directory) = (fs::metadata(path)?, path.with_file_name("."));
    Ok(fs::read(path)? == identity(&metadata).as_bytes()
        && (is_in_step(&metadata)? || is_sealed(&directory, &metadata)?))
}

fn is_sealed(directory: &Path, origin: &Metadata) -> io::Result<bool> {
    let touched = origin.modified()? + STEP;
    Ok(seal::fits(directory, touched, TOUCH_EVERY + TOLERANCE) && !has_shrunk(directory)?)
}

fn has_shrunk(directory: &Path) -> io::Result<bool> {
    Ok(seal::shows_loss(directory, logs(directory)?.flat_map(fs::metadata)))
}

fn log_bytes(directory: &Path) -> io::Result<u64> {
    Ok(logs(directory)?.flat_map(fs::metadata).map(|log| log.len()).sum())
}

fn logs(directory: &Path) -> io::Result<impl Iterator<Item = PathBuf>> {
    let paths = fs::read_dir(directory)?.flatten().map(|entry| entry.path());
    Ok(paths.filter(|path| log::segment_of(path).is_some()))
}

/// Without one, an earlier release's directory may be a snapshot from which the host has booted.
fn has_log_since(directory: &Path, booted: SystemTime) -> bool {
    logs(directory).into_iter().flatten().flat_map(fs::metadata).any(|log| changed(&log) >= booted)
}

fn booted() -> SystemTime {
    let uptime = Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap_or_default();
    SystemTime::now() - uptime
}

fn identity(metadata: &Metadata) -> String {
    let born =
        metadata.created().ok().and_then(|it| it.duration_since(SystemTime::UNIX_EPOCH).ok());
    format!("{} {}\n", metadata.ino(), born.unwrap_or_default().as_nanos())
}

fn changed(metadata: &Metadata) -> SystemTime {
    let (seconds, nanos) = (metadata.ctime().max(0) as u64, metadata.ctime_nsec() as u32);
    SystemTime::UNIX_EPOCH + Duration::new(seconds, nanos)
}

fn is_in_step(metadata: &Metadata) -> io::Result<bool> {
    let step = changed(metadata).duration_since(metadata.modified()?);
    Ok(step.is_ok_and(|step| step.abs_diff(STEP) <= TOLERANCE))
}

/// Returns its new stamp.
fn touch(file: &File, memory: &HostMemory) -> io::Result<SystemTime> {
    let stamp = SystemTime::now() - STEP;
    memory.expect(stamp);
    file.set_modified(stamp)?;
    let metadata = file.metadata()?;
    // A file server has a clock of its own.
    if !is_in_step(&metadata)? {
        file.set_modified(changed(&metadata) - STEP)?;
    }
    file.metadata()?.modified()
}

#[cfg(test)]
mod tests;
