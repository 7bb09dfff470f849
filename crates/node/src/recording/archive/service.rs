//! The threads that do a recorder's work in the archive.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use object_store::PutPayload;
use panorelay_proto::recording::Key;
use panorelay_proto::unit::Frame;
use panorelay_recorder::{ArchiveEvent, ArchiveRequest, DiskEvent, Upload};
use tokio::runtime::Runtime;
use tokio::sync::mpsc;

use super::{Archive, ArchiveReader};
use crate::recording::Record;
use crate::recording::index::Index;

/// Uploads are signed with a hash of their bytes, which takes about a core for each 1 GB/s.
const THREADS: usize = 4;
/// A take's reader, with its two objects in memory, goes after this long without a read.
const READER_IDLE: Duration = Duration::from_secs(5);
/// The most takes that a relay reads from the archive at once.
const MAX_READERS: usize = 32;

type Tell = Arc<dyn Fn(ArchiveEvent) + Send + Sync>;
type Readers = Arc<Mutex<BTreeMap<Key, mpsc::UnboundedSender<Frame>>>>;

/// Carries out a recorder's requests. Dropping it abandons those that are under way.
pub struct ArchiveService {
    archive: Archive,
    /// Where the relay's own frames are, if it has a disk.
    index: Option<Index>,
    tell: Tell,
    /// The recorder bounds the reads that wait in each queue.
    readers: Readers,
    runtime: Option<Runtime>,
}

pub(in crate::recording) fn runtime() -> io::Result<Runtime> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(THREADS).thread_name("archive").enable_all().build()
}

impl ArchiveService {
    pub(in crate::recording) fn start(
        archive: Archive,
        index: Option<Index>,
        tell: impl Fn(ArchiveEvent) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let (tell, readers) = (Arc::new(tell), Readers::default());
        Ok(Self { archive, index, tell, readers, runtime: Some(runtime()?) })
    }

    /// Never waits.
    pub fn ask(&self, request: ArchiveRequest) {
        let (archive, index) = (self.archive.clone(), self.index.clone());
        match request {
            ArchiveRequest::Upload(it) => {
                self.spawn(async move { upload(&archive, index, it).await })
            }
            ArchiveRequest::Erase(tombstone) => self.spawn(async move {
                let erased = archive.erase(&tombstone).await;
                ArchiveEvent::Stored(tombstone.key(), erased.map_err(|error| error.to_string()))
            }),
            ArchiveRequest::List(conn, call) => self.spawn(async move {
                let listed = archive.list(call.as_ref()).await;
                ArchiveEvent::Listed(conn, listed.map_err(|error| error.to_string()))
            }),
            ArchiveRequest::Read(key, frame) => self.read(key, frame),
        }
    }

    fn spawn(&self, work: impl Future<Output = ArchiveEvent> + Send + 'static) {
        let tell = self.tell.clone();
        if let Some(runtime) = &self.runtime {
            runtime.spawn(async move { tell(work.await) });
        }
    }

    fn read(&self, key: Key, frame: Frame) {
        let mut readers = self.readers.lock().unwrap_or_else(PoisonError::into_inner);
        if !readers.contains_key(&key)
            && readers.len() < MAX_READERS
            && let Some(runtime) = &self.runtime
        {
            let (queue, frames) = mpsc::unbounded_channel();
            let reader = ArchiveReader::new(self.archive.clone(), key.clone());
            runtime.spawn(serve_reads(reader, frames, self.readers.clone(), self.tell.clone()));
            readers.insert(key.clone(), queue);
        }
        if readers.get(&key).is_none_or(|queue| queue.send(frame).is_err()) {
            (self.tell)(ArchiveEvent::Read(key, frame, None));
        }
    }
}

impl Drop for ArchiveService {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

/// Answers the reads of one take in order, until there have been none for a while.
async fn serve_reads(
    mut reader: ArchiveReader,
    mut frames: mpsc::UnboundedReceiver<Frame>,
    readers: Readers,
    tell: Tell,
) {
    loop {
        if let Ok(Some(frame)) = tokio::time::timeout(READER_IDLE, frames.recv()).await {
            let whole = reader.read(frame).await;
            tell(ArchiveEvent::Read(reader.key().clone(), frame, whole));
            continue;
        }
        // Reads are queued under this lock, so none can come between the look and the removal.
        let mut readers = readers.lock().unwrap_or_else(PoisonError::into_inner);
        if frames.is_empty() {
            readers.remove(reader.key());
            return;
        }
    }
}

/// Frames are read back from the disk and checked, so no damage reaches the archive.
async fn upload(archive: &Archive, index: Option<Index>, upload: Upload) -> ArchiveEvent {
    let (key, frames) = (upload.key.clone(), upload.frames.clone());
    let read = move || -> Result<PutPayload, Frame> {
        let mut records = Vec::new();
        for frame in frames {
            match index.as_ref().map(|index| index.read(key.clone(), frame)) {
                // One buffer for each frame: units are too small to be written one by one.
                Some(DiskEvent::Read(_, whole)) => {
                    records.push(Record::Frame(whole).encode(0).to_vec().into())
                }
                _ => return Err(frame),
            }
        }
        Ok(PutPayload::from_iter::<Vec<bytes::Bytes>>(records))
    };
    let outcome = match tokio::task::spawn_blocking(read).await {
        Ok(Ok(records)) => {
            archive.upload(&upload, records).await.map_err(|error| error.to_string())
        }
        Ok(Err(frame)) => return ArchiveEvent::Unreadable(upload.key, frame),
        Err(error) => Err(error.to_string()),
    };
    ArchiveEvent::Stored(upload.key, outcome)
}
