//! Writing and syncing what has been added to logs.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::sync::Mutex;

use panorelay_proto::recording::{Key, Manifest, RecordedFrame};
use panorelay_proto::unit::Frame;

use crate::recording::record::{Encoded, Mark, Record, write_records};
use crate::recording::sync_log::Contents;

/// The most logs that are written and synced at once. A disk merges syncs that overlap.
const MAX_WRITERS: usize = 8;
/// Starting a thread costs about as much as writing one log, so each is given several.
const LOGS_PER_WRITER: usize = 8;

/// The segment of a log that has been added to since the last sync.
pub(super) struct Dirty {
    pub segment: u32,
    pub file: File,
    pub mark: Mark,
    pub synced_bytes: u64,
    pub bytes: u64,
    /// The frames that the next sync writes, and where each was then put.
    pub frames: Vec<RecordedFrame>,
    pub offsets: Vec<(Frame, u64)>,
    /// What the sync log is to say of the frames that have been written.
    pub contents: Vec<Contents>,
    /// Whether segments may have lost their last frames to the archive.
    pub trimmed: bool,
    /// A manifest that has waited for room, and waits again if the sync fails.
    pub deferred: Option<Box<Manifest>>,
}

impl Dirty {
    pub fn new(segment: u32, file: File, mark: Mark, bytes: u64) -> Self {
        let (frames, offsets, contents, trimmed, deferred) = Default::default();
        Self {
            segment,
            file,
            mark,
            synced_bytes: bytes,
            bytes,
            frames,
            offsets,
            contents,
            trimmed,
            deferred,
        }
    }

    pub fn append(&mut self, records: &[Encoded]) -> io::Result<()> {
        self.file.seek(SeekFrom::Start(self.bytes))?;
        write_records(&self.file, records)?;
        self.bytes += records.iter().map(Encoded::size).sum::<u64>();
        Ok(())
    }

    fn write_and_sync(&mut self) -> io::Result<()> {
        let (mut records, mut offset) = (Vec::new(), self.bytes);
        for frame in std::mem::take(&mut self.frames) {
            self.offsets.push((frame.frame, offset));
            self.contents.push(Contents::of(&frame));
            let record = Record::Frame(frame).encode_marked(Some(self.mark), self.synced_bytes);
            offset += record.size();
            records.push(record);
        }
        self.append(&records)?;
        self.file.sync_data()
    }
}

/// Copying into the page cache takes CPU, and syncs wait: both go side by side.
pub(super) fn sync_side_by_side(logs: &mut BTreeMap<Key, Dirty>) -> io::Result<()> {
    let writers = logs.len().div_ceil(LOGS_PER_WRITER).min(MAX_WRITERS);
    let queue = Mutex::new(logs.values_mut());
    let write = || -> io::Result<()> {
        let next = || queue.lock().expect("taking the next cannot panic").next();
        while let Some(log) = next() {
            log.write_and_sync()?;
        }
        Ok(())
    };
    std::thread::scope(|scope| {
        let others: Vec<_> = (1..writers).map(|_| scope.spawn(write)).collect();
        let mut outcome = write();
        for other in others {
            outcome = outcome.and(other.join().expect("writing does not panic"));
        }
        outcome
    })
}
