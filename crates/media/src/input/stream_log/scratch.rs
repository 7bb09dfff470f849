//! Temporary files for the segments that a log has no room for. They have no names, and go with their last segment.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

/// The most that all streams together keep there: ten minutes at 110 Mbit/s.
const MAX_SCRATCH_BYTES: u64 = 8 << 30;
const FILE_BYTES: u64 = 64 << 20;

static SCRATCH_BYTES: AtomicU64 = AtomicU64::new(0);

/// Some bytes of such a file.
pub struct Extent {
    file: Arc<File>,
    offset: u64,
    len: usize,
}

impl Extent {
    pub fn read(&self) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.len];
        self.file.read_exact_at(&mut bytes, self.offset).map(|()| bytes)
    }
}

impl Drop for Extent {
    fn drop(&mut self) {
        SCRATCH_BYTES.fetch_sub(self.len as u64, Ordering::Relaxed);
    }
}

/// The file that one stream is filling.
#[derive(Default)]
pub struct Scratch {
    file: Weak<File>,
    len: u64,
}

impl Scratch {
    /// Writes bytes. None if there is no room for them, or no temporary file can be written.
    pub fn write(&mut self, bytes: &[u8]) -> Option<Extent> {
        if SCRATCH_BYTES.load(Ordering::Relaxed) >= MAX_SCRATCH_BYTES {
            return None;
        }
        let (file, offset) = match self.file.upgrade().filter(|_| self.len < FILE_BYTES) {
            Some(file) => (file, self.len),
            None => (Arc::new(tempfile::tempfile().ok()?), 0),
        };
        file.write_all_at(bytes, offset).ok()?;
        self.file = Arc::downgrade(&file);
        self.len = offset + bytes.len() as u64;
        SCRATCH_BYTES.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        Some(Extent { file, offset, len: bytes.len() })
    }
}
