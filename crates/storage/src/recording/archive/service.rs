//! The threads that do a recorder's work in the archive.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use bytes::Bytes;
use panorelay_proto::recording::Key;
use panorelay_proto::unit::Frame;
use panorelay_recorder::{ArchiveEvent, ArchiveRequest, DiskEvent, Upload};
use tokio::runtime::Runtime;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::Instant;

use super::{Archive, ArchiveReader, MAX_OBJECT_BYTES, MAX_OBJECT_FRAMES, OTHER_FRAME};
use crate::recording::Record;
use crate::recording::index::Index;

/// Uploads are signed with a hash of their bytes, which takes about a core for each 1 GB/s.
const THREADS: usize = 4;
/// A take's reader, with its two objects in memory, goes after this long without a read.
const READER_IDLE: Duration = Duration::from_secs(5);
/// The most takes that a relay reads from the archive at once. Reads of others wait their turn.
const MAX_READERS: usize = 32;
/// While some are waiting, a reader goes after this long without a read.
const READER_YIELD: Duration = Duration::from_millis(50);
/// How often the archive is surveyed, and how often a bucket that answers and is known to be shared.
const SURVEY_EVERY: Duration = Duration::from_secs(1);
const SURVEY_BUCKET_EVERY: Duration = Duration::from_secs(60);
/// Far less than the shortest lifecycle rule, of a day.
const RENEW_IDENTITY_EVERY: Duration = Duration::from_secs(3600);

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
    reading: Arc<Semaphore>,
    threads: Threads,
}

/// Where work in the archive runs. Dropping it waits for no call, since one may never return.
pub(in crate::recording) struct Threads(Option<Runtime>);

impl Threads {
    pub fn start() -> io::Result<Self> {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(THREADS).thread_name("archive").enable_all();
        Ok(Self(Some(builder.build()?)))
    }
}

impl std::ops::Deref for Threads {
    type Target = Runtime;

    fn deref(&self) -> &Runtime {
        self.0.as_ref().expect("it is taken only when dropped")
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

impl ArchiveService {
    pub(in crate::recording) fn start(
        archive: Archive,
        index: Option<Index>,
        tell: impl Fn(ArchiveEvent) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let (tell, readers, threads) = (Arc::new(tell), Readers::default(), Threads::start()?);
        if archive.binding.is_some() {
            threads.spawn(survey(archive.clone(), tell.clone()));
        }
        let reading = Arc::new(Semaphore::new(MAX_READERS));
        Ok(Self { archive, index, tell, readers, reading, threads })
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
            ArchiveRequest::Check(key, sought) => self.spawn(async move {
                let take = key.clone();
                let own = move |frame| match index.as_ref()?.read(take.clone(), frame) {
                    DiskEvent::Read(_, whole) => Some(whole),
                    _ => None,
                };
                let found = archive.check(&key, &sought, own).await;
                ArchiveEvent::Checked(key, found.map_err(|error| error.to_string()))
            }),
            ArchiveRequest::List(conn, request) => {
                let tell = self.tell.clone();
                self.spawn(async move {
                    // The reader is told how far the archive is relied on, which must be up to date.
                    let survey = archive.survey();
                    let (survey, listed) = tokio::join!(survey, archive.list(&request));
                    tell(ArchiveEvent::Surveyed(survey.map_err(|error| error.to_string())));
                    ArchiveEvent::Listed(conn, listed.map_err(|error| error.to_string()))
                })
            }
            ArchiveRequest::Read(key, frame) => self.read(key, frame),
            ArchiveRequest::Find(key) => self.spawn(async move {
                let found = archive.find(&key).await.map_err(|error| error.to_string());
                ArchiveEvent::Found(key, found.map(|manifest| manifest.map(Box::new)))
            }),
        }
    }

    fn spawn(&self, work: impl Future<Output = ArchiveEvent> + Send + 'static) {
        let tell = self.tell.clone();
        self.threads.spawn(async move { tell(work.await) });
    }

    fn read(&self, key: Key, frame: Frame) {
        let mut readers = self.readers.lock().unwrap_or_else(PoisonError::into_inner);
        if !readers.contains_key(&key) {
            let (queue, frames) = mpsc::unbounded_channel();
            let reader = ArchiveReader::new(self.archive.clone(), key.clone());
            let serve = serve_reads(reader, frames, self.readers.clone(), self.tell.clone());
            let turn = self.reading.clone().acquire_owned();
            self.threads.spawn(async move {
                let _turn = turn.await;
                serve.await
            });
            readers.insert(key.clone(), queue);
        }
        if readers.get(&key).is_none_or(|queue| queue.send(frame).is_err()) {
            (self.tell)(ArchiveEvent::Read(key, frame, None));
        }
    }
}

/// Tells the recorder for ever whether its archive is there, and who shares it.
async fn survey(archive: Archive, tell: Tell) {
    let mut renewed = Instant::now();
    loop {
        let survey = archive.survey().await;
        let is_settled = archive.folder.is_none()
            && survey.as_ref().is_ok_and(|survey| survey.apart_from.len() > 1);
        tell(ArchiveEvent::Surveyed(survey.map_err(|error| error.to_string())));
        if renewed.elapsed() > RENEW_IDENTITY_EVERY && archive.renew_identity().await.is_ok() {
            renewed = Instant::now();
        }
        tokio::time::sleep(if is_settled { SURVEY_BUCKET_EVERY } else { SURVEY_EVERY }).await;
    }
}

/// Answers the reads of one take in order, until there have been none for a while.
async fn serve_reads(
    mut reader: ArchiveReader,
    mut frames: mpsc::UnboundedReceiver<Frame>,
    readers: Readers,
    tell: Tell,
) {
    let mut read_at = Instant::now();
    loop {
        if let Ok(Some(frame)) = tokio::time::timeout(READER_YIELD, frames.recv()).await {
            let whole = reader.read(frame).await;
            tell(ArchiveEvent::Read(reader.key().clone(), frame, whole));
            read_at = Instant::now();
            continue;
        }
        // Reads are queued under this lock, so none can come between the look and the removal.
        let mut readers = readers.lock().unwrap_or_else(PoisonError::into_inner);
        if frames.is_empty() && (readers.len() > MAX_READERS || read_at.elapsed() >= READER_IDLE) {
            readers.remove(reader.key());
            return;
        }
    }
}

/// Frames are read back from the disk and checked, so no damage reaches the archive.
async fn upload(archive: &Archive, index: Option<Index>, mut upload: Upload) -> ArchiveEvent {
    let (key, frames) = (upload.key.clone(), upload.frames.clone());
    let read = move || -> Result<Vec<Bytes>, Frame> {
        let (mut records, mut bytes) = (Vec::<Bytes>::new(), 0);
        for frame in frames.take(MAX_OBJECT_FRAMES as usize) {
            match index.as_ref().map(|index| index.read(key.clone(), frame)) {
                // One buffer for each frame: units are too small to be written one by one.
                Some(DiskEvent::Read(_, whole)) => {
                    records.push(Record::Frame(whole).encode(0).to_vec().into())
                }
                _ => return Err(frame),
            }
            bytes += records.last().map_or(0, Bytes::len);
            if bytes >= MAX_OBJECT_BYTES {
                break;
            }
        }
        Ok(records)
    };
    let outcome = match tokio::task::spawn_blocking(read).await {
        Ok(Ok(records)) => {
            upload.frames.end = upload.frames.start + records.len() as Frame;
            archive.upload(&upload, records).await.map_err(|error| error.to_string())
        }
        Ok(Err(frame)) => return ArchiveEvent::Unreadable(upload.key, frame),
        Err(error) => Err(error.to_string()),
    };
    match outcome {
        Err(why) if why.contains(OTHER_FRAME) => ArchiveEvent::Differs(upload.key, why),
        outcome => ArchiveEvent::Stored(upload.key, outcome),
    }
}
