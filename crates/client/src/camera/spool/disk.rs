//! All that a spool needs of a file system. A process gives it the real one, and a trial a simulated one.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

/// A file system, as one process sees it.
pub trait Disk: Clone {
    /// A file or a folder that is open.
    type File: DiskFile;

    /// Opens a file for reading, or a folder.
    fn open(&self, path: &Path) -> io::Result<Self::File>;

    /// Makes an empty file, in place of any that has its name.
    fn create(&self, path: &Path) -> io::Result<Self::File>;

    /// Makes a folder and any above it, unless they exist.
    fn create_folder(&self, path: &Path) -> io::Result<()>;

    /// What a folder has, in the order of the names.
    fn list(&self, folder: &Path) -> io::Result<BTreeSet<PathBuf>>;

    /// Gives a file or a folder another name in one step, and replaces any file of that name.
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;

    /// Removes a file.
    fn remove_file(&self, path: &Path) -> io::Result<()>;

    /// Removes a folder with all that it has.
    fn remove_folder(&self, path: &Path) -> io::Result<()>;

    /// Fails, with the reason for people, unless a call that keeps `bytes` there may add `more_bytes`.
    fn check_room(&self, bytes: u64, more_bytes: u64) -> io::Result<()>;
}

/// An open file or folder of a [`Disk`].
pub trait DiskFile {
    /// The file's length.
    fn size(&self) -> io::Result<u64>;

    /// Fills `bytes` from this offset on.
    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()>;

    /// Adds to the file's end. After a failure it may have any first part of `bytes`.
    fn append(&mut self, bytes: &[u8]) -> io::Result<()>;

    /// Makes a file's bytes, or a folder's names, outlast a power cut.
    fn sync(&self) -> io::Result<()>;

    /// Takes its lock unless another has that, and says whether it did. The lock ends when this is dropped, or
    /// with the process.
    fn try_lock(&self) -> io::Result<bool>;

    /// Waits for its lock.
    fn lock(&self) -> io::Result<()>;
}
