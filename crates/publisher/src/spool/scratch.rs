//! A spool for the length of one upload. It holds frames in the clear, so none may outlast its process for long.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tempfile::TempDir;

const PREFIX: &str = "panorelay-upload-";

/// A private temporary folder, which is locked until it is dropped and removed.
pub struct Scratch {
    folder: TempDir,
    _lock: File,
}

impl Scratch {
    /// Makes one in `$TMPDIR`, after removing those of processes that were killed.
    pub fn create() -> io::Result<Self> {
        Self::create_in(&std::env::temp_dir())
    }

    fn create_in(parent: &Path) -> io::Result<Self> {
        sweep(parent);
        loop {
            let mut builder = tempfile::Builder::new();
            let private = Permissions::from_mode(0o700);
            let folder = builder.prefix(PREFIX).permissions(private).tempdir_in(parent)?;
            let lock = File::open(folder.path()).and_then(|it| it.lock().map(|()| it));
            // Another process may have swept it before it was locked.
            if folder.path().try_exists()? {
                return Ok(Self { folder, _lock: lock? });
            }
        }
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        self.folder.path()
    }
}

fn sweep(parent: &Path) {
    for entry in fs::read_dir(parent).into_iter().flatten().flatten() {
        if entry.file_name().to_string_lossy().starts_with(PREFIX)
            && entry.file_type().is_ok_and(|it| it.is_dir())
            && let Ok(lock) = File::open(entry.path())
            && lock.try_lock().is_ok()
        {
            _ = fs::remove_dir_all(entry.path());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_folder_of_a_killed_process_is_removed_and_no_other() {
        let parent = TempDir::new().unwrap();
        let create = || Scratch::create_in(parent.path()).unwrap();
        let (running, Scratch { folder, _lock: lock }) = (create(), create());
        let (left, other) = (folder.keep(), parent.path().join("panorelay-other"));
        fs::write(left.join("1.frames"), "video").unwrap();
        fs::create_dir(&other).unwrap();
        lock.unlock().unwrap();
        create();
        assert_eq!([running.path(), &left, &other].map(Path::exists), [true, false, true]);
    }
}
