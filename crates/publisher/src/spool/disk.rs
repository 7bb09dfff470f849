//! The real file system, as a spool's takes use it.

use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use panorelay_client::camera::{Disk, DiskFile};

use super::folder::{Spool, create_private, list};

#[derive(Clone)]
pub(super) struct SpoolDisk(pub Spool);

pub(super) struct OpenFile(File);

impl Disk for SpoolDisk {
    type File = OpenFile;

    fn open(&self, path: &Path) -> io::Result<OpenFile> {
        File::open(path).map(OpenFile)
    }

    fn create(&self, path: &Path) -> io::Result<OpenFile> {
        File::create(path).map(OpenFile)
    }

    fn create_folder(&self, path: &Path) -> io::Result<()> {
        create_private(path)
    }

    fn list(&self, folder: &Path) -> io::Result<BTreeSet<PathBuf>> {
        list(folder)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn remove_folder(&self, path: &Path) -> io::Result<()> {
        fs::remove_dir_all(path)
    }

    fn check_room(&self, bytes: u64, more_bytes: u64) -> io::Result<()> {
        self.0.check_room(bytes, more_bytes)
    }
}

impl DiskFile for OpenFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_exact_at(bytes, offset)
    }

    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all(bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync_all()
    }

    fn try_lock(&self) -> io::Result<bool> {
        match self.0.try_lock() {
            Err(TryLockError::WouldBlock) => Ok(false),
            outcome => Ok(outcome.map(|()| true)?),
        }
    }

    fn lock(&self) -> io::Result<()> {
        self.0.lock()
    }
}
