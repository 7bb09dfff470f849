//! Keeps the bytes of a long backlog in temporary files, which have no names and go with their last piece.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

/// The most that all streams together keep on disk: ten minutes at 110 Mbit/s.
const MAX_SPILLED_BYTES: u64 = 8 << 30;
const FILE_BYTES: u64 = 64 << 20;

static SPILLED_BYTES: AtomicU64 = AtomicU64::new(0);

/// Some bytes on disk.
pub struct Spilled {
    file: Arc<File>,
    offset: u64,
    len: usize,
}

impl Spilled {
    pub fn read(&self) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.len];
        self.file.read_exact_at(&mut bytes, self.offset).map(|()| bytes)
    }
}

impl Drop for Spilled {
    fn drop(&mut self) {
        SPILLED_BYTES.fetch_sub(self.len as u64, Ordering::Relaxed);
    }
}

/// The file that one stream is filling.
#[derive(Default)]
pub struct Spill {
    file: Weak<File>,
    len: u64,
}

impl Spill {
    /// Writes bytes. None if there is no room for them, or no temporary file can be written.
    pub fn write(&mut self, bytes: &[u8]) -> Option<Spilled> {
        if SPILLED_BYTES.load(Ordering::Relaxed) >= MAX_SPILLED_BYTES {
            return None;
        }
        let (file, offset) = match self.file.upgrade().filter(|_| self.len < FILE_BYTES) {
            Some(file) => (file, self.len),
            None => (Arc::new(tempfile::tempfile().ok()?), 0),
        };
        file.write_all_at(bytes, offset).ok()?;
        (self.file, self.len) = (Arc::downgrade(&file), offset + bytes.len() as u64);
        SPILLED_BYTES.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        Some(Spilled { file, offset, len: bytes.len() })
    }
}
