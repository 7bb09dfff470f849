//! Whether a relay's directory holds the files that it wrote, or copies of them, as from a backup.
//!
//! No tool that copies files can choose a file's inode, birth time or time of last change. So one
//! small file names its own inode and birth time, which shows a copy that is a new file. And its
//! modification time is kept a fixed step before its last change, which shows one that was written
//! over it. That time moves on with the logs, so that a tool which skips unchanged files replaces it.
//! A log that has changed well after it was put back alone. A snapshot of the whole file system has
//! all of this as it was, and goes unnoticed.
//!
//! A second file marks a directory that may lack whole takes, as a new one does.

use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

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
    synced: Instant,
    is_behind: bool,
}

impl Origin {
    /// Empties the file if a log has been put back without it. Call it before any log is changed.
    pub fn review(directory: &Path) {
        Self::review_with(directory, LOGS_LAG);
    }

    fn review_with(directory: &Path, lag: Duration) {
        let path = directory.join(NAME);
        let review = || -> io::Result<()> {
            if !is_original(&path)? {
                return Ok(());
            }
            let file = File::options().write(true).open(&path)?;
            let latest = changed(&file.metadata()?) + lag;
            let is_later = |log: PathBuf| fs::metadata(log).is_ok_and(|it| changed(&it) > latest);
            if logs(directory)?.any(is_later) { file.set_len(0) } else { touch(&file) }?;
            file.sync_all()
        };
        if let Some(error) = review().err().filter(|it| it.kind() != io::ErrorKind::NotFound) {
            tracing::warn!("cannot review {}: {error}", path.display());
        }
    }

    /// Also returns whether the directory is a copy. It stays one until [`Self::catch_up`]. One without
    /// the file is new or an earlier release's, unless it has logs that `need` the file.
    pub fn open(directory: &Path, need: bool) -> (Self, bool) {
        let (path, is_behind) = (directory.join(NAME), directory.join(BEHIND).exists());
        let mut origin = Self { path, vouching: None, synced: Instant::now(), is_behind };
        if !origin.path.exists() && !logs(directory).is_ok_and(|mut logs| logs.next().is_some()) {
            origin.fall_behind();
        }
        let is_copy = match is_original(&origin.path) {
            Ok(is_original) => !is_original,
            Err(error) => need || error.kind() != io::ErrorKind::NotFound,
        };
        if !is_copy {
            origin.vouch();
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
        let path = self.path.with_file_name(BEHIND);
        let mark = File::create(&path).and_then(|file| file.sync_all());
        if let Err(error) = mark.and_then(|()| self.sync_directory()) {
            tracing::warn!("cannot write {}: {error}", path.display());
        }
    }

    /// Takes the directory for the relay's own from now on, with all that the relay ever had.
    pub fn catch_up(&mut self) {
        self.vouch();
        self.is_behind = false;
        if fs::remove_file(self.path.with_file_name(BEHIND)).is_ok() {
            self.sync_directory().ok();
        }
    }

    fn sync_directory(&self) -> io::Result<()> {
        File::open(self.path.with_file_name("."))?.sync_all()
    }

    fn vouch(&mut self) {
        let write = || -> io::Result<File> {
            let is_original = is_original(&self.path).unwrap_or(false);
            let mut options = File::options();
            let mut file =
                options.write(true).create(true).truncate(!is_original).open(&self.path)?;
            if !is_original {
                file.write_all(identity(&file.metadata()?).as_bytes())?;
            }
            touch(&file)?;
            file.sync_all()?;
            Ok(file)
        };
        match write() {
            Ok(file) => self.vouching = Some((file, Instant::now() - TOUCH_EVERY)),
            Err(error) => tracing::warn!("cannot write {}: {error}", self.path.display()),
        }
    }

    /// Call it before logs are changed.
    pub fn before_change(&mut self) {
        if let Some((file, at)) = self.vouching.as_mut().filter(|it| it.1.elapsed() >= TOUCH_EVERY)
        {
            *at = Instant::now();
            if touch(file).is_ok() && self.synced.elapsed() >= SYNC_EVERY && file.sync_all().is_ok()
            {
                self.synced = *at;
            }
        }
    }
}

fn is_original(path: &Path) -> io::Result<bool> {
    let metadata = fs::metadata(path)?;
    Ok(fs::read(path)? == identity(&metadata).as_bytes() && is_in_step(&metadata)?)
}

fn logs(directory: &Path) -> io::Result<impl Iterator<Item = PathBuf>> {
    let paths = fs::read_dir(directory)?.flatten().map(|entry| entry.path());
    Ok(paths.filter(|path| log::segment_of(path).is_some()))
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

    fn a_log(directory: &Path) -> PathBuf {
        directory.join("hall.7.log")
    }

    fn is_copy(directory: &Path) -> bool {
        Origin::open(directory, false).1
    }

    #[test]
    fn a_directory_that_is_new_reopened_or_renamed_is_no_copy() {
        let folder = tempfile::tempdir().unwrap();
        let [first, second] = ["first", "second"].map(|name| folder.path().join(name));
        fs::create_dir(&first).unwrap();
        Origin::open(&first, false).0.before_change();
        assert!(!is_copy(&first));
        fs::rename(first, &second).unwrap();
        assert!(!is_copy(&second) && !Origin::open(&second, true).1);
    }

    #[test]
    fn a_new_directory_is_behind_until_the_relay_has_caught_up_unlike_an_earlier_releases() {
        let [new, earlier] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let open = |directory: &Path| Origin::open(directory, false).0;
        assert!(open(new.path()).is_behind());
        for folder in [&new, &earlier] {
            fs::write(a_log(folder.path()), []).unwrap();
        }
        assert!(open(new.path()).is_behind() && !is_copy(new.path()));
        open(new.path()).catch_up();
        assert!(!open(new.path()).is_behind() && !open(earlier.path()).is_behind());
        open(new.path()).fall_behind();
        assert!(open(new.path()).is_behind());
    }

    /// It leaves just what `cp -a` of a backup over the files does.
    #[test]
    #[should_panic(expected = "it is taken for a backup")]
    fn known_issue_a_directory_whose_permissions_were_set_again_is_taken_for_a_backup() {
        let folder = tempfile::tempdir().unwrap();
        let path = Origin::open(folder.path(), false).0.path;
        std::thread::sleep(TOLERANCE * 2);
        fs::set_permissions(&path, fs::metadata(&path).unwrap().permissions()).unwrap();
        assert!(!is_copy(folder.path()), "it is taken for a backup");
    }

    #[test]
    fn a_log_that_is_put_back_alone_shows() {
        let folder = tempfile::tempdir().unwrap();
        let (path, log) = (Origin::open(folder.path(), false).0.path, a_log(folder.path()));
        let changed = |path| changed(&fs::metadata(path).unwrap());
        for (lag, is_put_back) in [(STEP, false), (Duration::ZERO, true)] {
            while !log.exists() || changed(&log) <= changed(&path) {
                fs::write(&log, [0]).unwrap();
            }
            Origin::review_with(folder.path(), lag);
            assert_eq!(is_copy(folder.path()), is_put_back);
        }
        Origin::review(folder.path());
        assert!(is_copy(folder.path()));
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
                origin.before_change();
            }
            Origin::open(folder.path(), true).0.catch_up();
            assert!(!is_copy(folder.path()));
        }
    }
}
