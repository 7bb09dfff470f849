//! Writing and syncing what has been added to logs.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::sync::Mutex;

use panorelay_proto::prefetch::prefetch;
use panorelay_proto::recording::{Key, Manifest, RecordedFrame};
use panorelay_proto::unit::Frame;

use super::direct::{self, Tail};
use crate::recording::record::{Encoded, Mark, Record, write_records};
use crate::recording::sync_log::Contents;

/// The most logs that are written and synced at once. A disk merges syncs that overlap.
const MAX_WRITERS: usize = 8;
/// Starting a thread costs about as much as writing one log, so each is given several.
const LOGS_PER_WRITER: usize = 8;
/// A write to the page cache waits for nothing, so more threads for those would only take the shards' cores.
const CACHED_LOGS_PER_WRITER: usize = 48;

/// A smaller write gains nothing by going past the page cache.
const MIN_DIRECT_BYTES: u64 = 128 << 10;

/// What each writer copies direct writes into.
pub(super) type Buffers = [Vec<u8>; MAX_WRITERS];

/// The segment of a log that has been added to since the last sync.
pub(super) struct Dirty {
    pub segment: u32,
    pub file: File,
    pub mark: Mark,
    pub synced_bytes: u64,
    /// Its size with the `records`, which the next sync writes.
    pub bytes: u64,
    records: Vec<Encoded>,
    /// None if it must be written through the page cache.
    pub tail: Option<Tail>,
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
            records: Vec::new(),
            tail: None,
            frames,
            offsets,
            contents,
            trimmed,
            deferred,
        }
    }

    pub fn append(&mut self, record: &Record) {
        let record = record.encode_marked(Some(self.mark), self.synced_bytes);
        self.bytes += record.size();
        self.records.push(record);
    }

    fn write(&mut self, buffer: &mut Vec<u8>) -> io::Result<()> {
        for frame in std::mem::take(&mut self.frames) {
            frame.units.iter().for_each(|unit| prefetch(&**unit));
            self.offsets.push((frame.frame, self.bytes));
            self.contents.push(Contents::of(&frame));
            self.append(&Record::Frame(frame));
        }
        let records = std::mem::take(&mut self.records);
        let may_be_padded = self.tail.is_some();
        if let Some(mut tail) = self.tail.take()
            && self.bytes - self.synced_bytes >= MIN_DIRECT_BYTES
            && tail.seek(&self.file, self.synced_bytes).is_ok()
            && direct::enable(&self.file)
        {
            return self.tail.insert(tail).append(&self.file, &records, buffer);
        }
        self.file.seek(SeekFrom::Start(self.synced_bytes))?;
        write_records(&self.file, &records)?;
        if may_be_padded && self.file.metadata()?.len() > self.bytes {
            self.file.set_len(self.bytes)?;
        }
        Ok(())
    }
}

/// Writes all logs and then syncs them, so that one commit of the file system's journal serves all.
pub(super) fn write_and_sync(
    logs: &mut BTreeMap<Key, Dirty>,
    buffers: &mut Buffers,
) -> io::Result<()> {
    let is_direct = logs.values().any(|log| log.tail.as_ref().is_some_and(Tail::is_known));
    let share = if is_direct { LOGS_PER_WRITER } else { CACHED_LOGS_PER_WRITER };
    side_by_side(logs, share, buffers, Dirty::write)?;
    side_by_side(logs, LOGS_PER_WRITER, buffers, |log, _| log.file.sync_data())
}

/// Runs `work` for each log, on a few threads that have a buffer each.
fn side_by_side(
    logs: &mut BTreeMap<Key, Dirty>,
    logs_per_writer: usize,
    [own, others @ ..]: &mut Buffers,
    work: fn(&mut Dirty, &mut Vec<u8>) -> io::Result<()>,
) -> io::Result<()> {
    let writers = logs.len().div_ceil(logs_per_writer).min(MAX_WRITERS);
    let queue = Mutex::new(logs.values_mut());
    let write = |buffer: &mut Vec<u8>| {
        let next = || queue.lock().expect("taking the next cannot panic").next();
        std::iter::from_fn(next).try_for_each(|log| work(log, buffer))
    };
    std::thread::scope(|scope| {
        let others = others.iter_mut().take(writers.saturating_sub(1));
        let others = Vec::from_iter(others.map(|buffer| scope.spawn(move || write(buffer))));
        let mut outcome = write(own);
        for other in others {
            outcome = outcome.and(other.join().expect("writing does not panic"));
        }
        outcome
    })
}
