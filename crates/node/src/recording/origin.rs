//! Whether a relay's directory holds the files that it wrote, or copies of them, as from a backup.
//!
//! No tool that copies files can choose a file's inode, birth time or time of last change. So one
//! small file names its own inode and birth time, which shows a copy that is a new file. And its
//! modification time is kept a fixed step before its last change, which shows one that was written
//! over it. That time moves on with the logs, so that a tool which skips unchanged files replaces it.
//! A snapshot of the whole file system has all of this as it was, and goes unnoticed.

use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

const NAME: &str = "origin";
/// How far the modification time is kept before the last change.
const STEP: Duration = Duration::from_secs(3600);
/// How far off that may be, as on a file system that keeps whole seconds.
const TOLERANCE: Duration = Duration::from_secs(2);
const TOUCH_EVERY: Duration = Duration::from_secs(1);

/// The file that shows it.
pub(super) struct Origin {
    path: PathBuf,
    /// Open while it vouches for the directory, with when it was last touched.
    vouching: Option<(File, Instant)>,
}

impl Origin {
    /// Also returns whether the directory is a copy. It stays one until [`Self::vouch`]. One without
    /// the file is new or an earlier release's, unless it has logs that `need` the file.
    pub fn open(directory: &Path, need: bool) -> (Self, bool) {
        let mut origin = Self { path: directory.join(NAME), vouching: None };
        let is_copy = match origin.is_original() {
            Ok(is_original) => !is_original,
            Err(error) => need || error.kind() != io::ErrorKind::NotFound,
        };
        if !is_copy {
            origin.vouch();
        }
        (origin, is_copy)
    }

    fn is_original(&self) -> io::Result<bool> {
        let metadata = fs::metadata(&self.path)?;
        Ok(fs::read(&self.path)? == identity(&metadata).as_bytes() && is_in_step(&metadata)?)
    }

    /// Takes the directory for the relay's own from now on.
    pub fn vouch(&mut self) {
        let write = || -> io::Result<File> {
            if self.is_original().unwrap_or(false) {
                return File::options().write(true).open(&self.path);
            }
            let mut file = File::create(&self.path)?;
            file.write_all(identity(&file.metadata()?).as_bytes())?;
            touch(&file)?;
            file.sync_all()?;
            Ok(file)
        };
        match write() {
            Ok(file) => self.vouching = Some((file, Instant::now() - TOUCH_EVERY)),
            Err(error) => tracing::warn!("cannot write {}: {error}", self.path.display()),
        }
    }

    /// Call it when logs have changed.
    pub fn on_synced(&mut self) {
        if let Some((file, at)) = self.vouching.as_mut().filter(|it| it.1.elapsed() >= TOUCH_EVERY)
        {
            *at = Instant::now();
            touch(file).ok();
        }
    }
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

fn touch(file: &File) -> io::Result<()> {
    file.set_modified(SystemTime::now() - STEP)?;
    let metadata = file.metadata()?;
    // A file server has a clock of its own.
    if is_in_step(&metadata)? { Ok(()) } else { file.set_modified(changed(&metadata) - STEP) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_copy(directory: &Path) -> bool {
        Origin::open(directory, false).1
    }

    #[test]
    fn a_directory_that_is_new_reopened_or_renamed_is_no_copy() {
        let folder = tempfile::tempdir().unwrap();
        let [first, second] = ["first", "second"].map(|name| folder.path().join(name));
        fs::create_dir(&first).unwrap();
        Origin::open(&first, false).0.on_synced();
        assert!(!is_copy(&first));
        fs::rename(first, &second).unwrap();
        assert!(!is_copy(&second) && !Origin::open(&second, true).1);
    }

    #[test]
    fn a_copy_shows_however_it_is_put_back_until_the_relay_has_caught_up() {
        let ways: [fn(&Path, &[u8]); 4] = [
            |path, _| fs::remove_file(path).unwrap(),
            |path, bytes| fs::write(path, bytes).unwrap(),
            |path, bytes| {
                fs::write(path, bytes).unwrap();
                let an_hour_ago = SystemTime::now() - STEP * 2;
                File::open(path).unwrap().set_modified(an_hour_ago).unwrap();
            },
            |path, bytes| {
                let draft = path.with_extension("draft");
                fs::write(&draft, bytes).unwrap();
                touch(&File::open(&draft).unwrap()).unwrap();
                fs::rename(draft, path).unwrap();
            },
        ];
        for put_back in ways {
            let folder = tempfile::tempdir().unwrap();
            let path = Origin::open(folder.path(), false).0.path;
            put_back(&path, &fs::read(&path).unwrap());
            for _ in 0..2 {
                let (mut origin, is_copy) = Origin::open(folder.path(), true);
                assert!(is_copy);
                origin.on_synced();
            }
            Origin::open(folder.path(), true).0.vouch();
            assert!(!is_copy(folder.path()));
        }
    }
}
