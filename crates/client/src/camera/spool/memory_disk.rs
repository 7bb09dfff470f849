//! A file system for trials, on which a process can die between any two operations, and the power can fail.
//!
//! Like a journaling file system, it keeps changes of names in order: a sync of any folder makes them all last.

use std::cell::{Cell, RefCell, RefMut};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use fastrand::Rng;

use super::disk::{Disk, DiskFile};

#[derive(Debug, Default)]
struct Inode {
    is_folder: bool,
    bytes: Vec<u8>,
    synced_len: usize,
    is_locked: bool,
}

type Names = BTreeMap<PathBuf, Rc<RefCell<Inode>>>;

#[derive(Debug, Default)]
struct State {
    names: Names,
    synced_names: Names,
    is_full: bool,
    /// How many more operations succeed, if that is limited.
    fuse: Option<usize>,
}

/// A simulated disk. Clones are the same disk.
#[derive(Clone, Debug, Default)]
pub struct MemoryDisk(Rc<RefCell<State>>);

/// An open file or folder of a [`MemoryDisk`].
#[derive(Debug)]
pub struct MemoryFile {
    disk: MemoryDisk,
    inode: Rc<RefCell<Inode>>,
    has_lock: Cell<bool>,
}

impl MemoryDisk {
    /// Has all operations fail after so many more, as if their process had died there. None ends that.
    pub fn fail_after(&self, operations: Option<usize>) {
        self.0.borrow_mut().fuse = operations;
    }

    /// Whether it has come to that point.
    pub fn is_failing(&self) -> bool {
        self.0.borrow().fuse == Some(0)
    }

    /// Has it run out of room, or have enough again. An append that finds it full is torn.
    pub fn set_full(&self, is_full: bool) {
        self.0.borrow_mut().is_full = is_full;
    }

    /// Whether it is out of room.
    pub fn is_full(&self) -> bool {
        self.0.borrow().is_full
    }

    /// Loses any amount of what has not been synced. No file may be open.
    pub fn cut_power(&self, random: &mut Rng) {
        let mut state = self.0.borrow_mut();
        if random.bool() {
            state.names = state.synced_names.clone();
        }
        for mut inode in state.names.values().map(|it| it.borrow_mut()) {
            inode.synced_len = random.usize(inode.synced_len..=inode.bytes.len());
            let len = inode.synced_len;
            inode.bytes.truncate(len);
        }
        state.synced_names = state.names.clone();
    }

    /// Begins an operation.
    fn state(&self) -> io::Result<RefMut<'_, State>> {
        let mut state = self.0.borrow_mut();
        if let Some(left) = &mut state.fuse {
            *left = left.checked_sub(1).ok_or_else(|| io::Error::other("the process has died"))?;
        }
        Ok(state)
    }

    fn file(&self, inode: Rc<RefCell<Inode>>) -> MemoryFile {
        MemoryFile { disk: self.clone(), inode, has_lock: Cell::new(false) }
    }
}

impl Disk for MemoryDisk {
    type File = MemoryFile;

    fn open(&self, path: &Path) -> io::Result<MemoryFile> {
        let inode = self.state()?.names.get(path).cloned().ok_or(io::ErrorKind::NotFound)?;
        Ok(self.file(inode))
    }

    fn create(&self, path: &Path) -> io::Result<MemoryFile> {
        let inode = Rc::default();
        self.state()?.names.insert(path.into(), Rc::clone(&inode));
        Ok(self.file(inode))
    }

    fn create_folder(&self, path: &Path) -> io::Result<()> {
        let mut state = self.state()?;
        for folder in path.ancestors() {
            let new = || Rc::new(Inode { is_folder: true, ..Inode::default() }.into());
            state.names.entry(folder.into()).or_insert_with(new);
        }
        Ok(())
    }

    fn list(&self, folder: &Path) -> io::Result<BTreeSet<PathBuf>> {
        Ok(self.state()?.names.keys().filter(|it| it.parent() == Some(folder)).cloned().collect())
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        let mut state = self.state()?;
        for (path, inode) in
            Vec::from_iter(state.names.extract_if(.., |it, _| it.starts_with(from)))
        {
            let below = path.components().skip(from.components().count());
            state.names.insert(to.components().chain(below).collect(), inode);
        }
        Ok(())
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.state()?.names.remove(path).map(drop).ok_or(io::ErrorKind::NotFound.into())
    }

    fn remove_folder(&self, path: &Path) -> io::Result<()> {
        self.list(path)?.iter().try_for_each(|file| self.remove_file(file))?;
        self.remove_file(path)
    }

    fn check_room(&self, _bytes: u64, _more_bytes: u64) -> io::Result<()> {
        Ok(())
    }
}

impl DiskFile for MemoryFile {
    fn size(&self) -> io::Result<u64> {
        self.disk.state().map(|_| self.inode.borrow().bytes.len() as u64)
    }

    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        self.disk.state()?;
        let (inode, offset) = (self.inode.borrow(), offset as usize);
        let stored = inode.bytes.get(offset..offset + bytes.len());
        bytes.copy_from_slice(stored.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        let (start, rest) = bytes.split_at(bytes.len() / 2);
        self.disk.state()?;
        self.inode.borrow_mut().bytes.extend_from_slice(start);
        if self.disk.state()?.is_full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.inode.borrow_mut().bytes.extend_from_slice(rest);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let (mut state, mut inode) = (self.disk.state()?, self.inode.borrow_mut());
        inode.synced_len = inode.bytes.len();
        if inode.is_folder {
            state.synced_names = state.names.clone();
        }
        Ok(())
    }

    fn try_lock(&self) -> io::Result<bool> {
        self.disk.state()?;
        let was_locked = std::mem::replace(&mut self.inode.borrow_mut().is_locked, true);
        self.has_lock.set(self.has_lock.get() || !was_locked);
        Ok(self.has_lock.get())
    }

    fn lock(&self) -> io::Result<()> {
        self.try_lock()?.then_some(()).ok_or(io::ErrorKind::Deadlock.into())
    }
}

impl Drop for MemoryFile {
    fn drop(&mut self) {
        self.inode.borrow_mut().is_locked &= !self.has_lock.get();
    }
}
