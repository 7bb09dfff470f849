//! Single requests to the store, each with a deadline: a hung mount or server must not hang a relay.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{
    Error, GetOptions, GetResult, ObjectMeta, ObjectStoreExt, PutMode, PutPayload, Result,
};

use super::{Archive, MAX_OBJECT_BYTES, failure};

/// How long a folder may take over a request that moves little data, and how long a bucket.
const FOLDER_TIMEOUT: Duration = Duration::from_secs(10);
const BUCKET_TIMEOUT: Duration = Duration::from_secs(30);
/// How often a bucket is asked for a sign of life during an upload.
const PROBE_INTERVAL: Duration = Duration::from_secs(10);
/// An object is first given the time that it takes at this rate. Its progress cannot be seen.
const SLOW_BYTES_PER_S: u64 = 32_000;
/// That time doubles whenever it was not enough, up to so many times.
const MAX_DOUBLINGS: u32 = 5;
/// A folder is expected to be read at least this fast.
const FOLDER_BYTES_PER_S: u64 = 1 << 20;
/// A write counts as so many calls into a folder, since it keeps its object in memory too.
const CALLS_PER_WRITE: u32 = 4;
/// What one connection to a cloud's bucket brings in about 50 ms.
const PART_BYTES: usize = 4 << 20;
/// How many names must be listed, or removed, within one timeout.
const BATCH: usize = 1000;

impl Archive {
    fn timeout(&self) -> Duration {
        if self.folder.is_some() { FOLDER_TIMEOUT } else { BUCKET_TIMEOUT }
    }

    /// The outcome of some work in the store, if it ends in time.
    async fn until<T: Send + 'static>(
        &self,
        (timeout, calls): (Duration, u32),
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Option<Result<T>> {
        let counted = async {
            if self.folder.is_none() {
                return work.await;
            }
            let permit = self.calls.clone().acquire_many_owned(calls).await;
            tokio::spawn(async move { (work.await, permit).0 }).await?
        };
        tokio::time::timeout(timeout, counted).await.ok()
    }

    /// The outcome of a request that moves little data.
    pub(super) async fn promptly<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        self.until((self.timeout(), 1), work).await.unwrap_or_else(|| Err(no_answer()))
    }

    /// Does something in the file system that the store has no request for.
    pub(super) async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> Result<T> {
        let blame = |error: io::Error| Error::Generic { store: "archive", source: error.into() };
        self.promptly(async move { tokio::task::spawn_blocking(work).await?.map_err(blame) }).await
    }

    /// Writes an object, in place of any of that name.
    pub(super) async fn put(&self, path: &Path, payload: PutPayload) -> Result<()> {
        self.write(path, payload, PutMode::Overwrite).await
    }

    /// Writes an object unless there is one of that name. Returns whether it did.
    pub(super) async fn create(&self, path: &Path, payload: PutPayload) -> Result<bool> {
        match self.write(path, payload.clone(), PutMode::Create).await {
            Ok(()) => Ok(true),
            Err(Error::AlreadyExists { .. }) => Ok(false),
            Err(error) if !is_unconditional(&error) => Err(error),
            Err(_) if self.size(path).await?.is_some() => Ok(false),
            Err(_) => self.put(path, payload).await.map(|()| true),
        }
    }

    /// As [`Self::create`] in one request, which takes the store's word. It does nothing if one is not enough.
    pub(super) async fn create_unchecked(&self, path: &Path, payload: PutPayload) -> Result<bool> {
        match self.send(path, payload, PutMode::Create).await {
            Err(error)
                if matches!(error, Error::AlreadyExists { .. }) || is_unconditional(&error) =>
            {
                Ok(false)
            }
            outcome => outcome.map(|()| true),
        }
    }

    async fn write(&self, path: &Path, payload: PutPayload, mode: PutMode) -> Result<()> {
        let bytes = payload.content_length() as u64;
        self.send(path, payload, mode).await?;
        match self.size(path).await?.unwrap_or(0) {
            size if size == bytes => Ok(()),
            size => Err(failure(format!("{path} has {size} of its {bytes} bytes"))),
        }
    }

    async fn send(&self, path: &Path, payload: PutPayload, mode: PutMode) -> Result<()> {
        let (store, name, bytes) =
            (self.store.clone(), path.clone(), payload.content_length() as u64);
        let (doublings, began) = (self.doublings.load(Relaxed), tokio::time::Instant::now());
        let transfer = Duration::from_secs(bytes / SLOW_BYTES_PER_S);
        let timeout = BUCKET_TIMEOUT + transfer * (1 << doublings);
        let work = async move { store.put_opts(&name, payload, mode.into()).await };
        let outcome = tokio::select! {
            outcome = self.until((timeout, CALLS_PER_WRITE), work) => outcome,
            () = self.falls_silent(path), if self.folder.is_none() => return Err(no_answer()),
        };
        match outcome {
            None => self.doublings.store((doublings + 1).min(MAX_DOUBLINGS), Relaxed),
            Some(Ok(_)) if began.elapsed() < transfer / 2 => self.doublings.store(0, Relaxed),
            Some(_) => {}
        }
        outcome.ok_or_else(no_answer)?.map(drop)
    }

    /// Returns once a small request gets no answer, which tells a silent bucket from a slow upload.
    async fn falls_silent(&self, path: &Path) {
        loop {
            tokio::time::sleep(PROBE_INTERVAL).await;
            if tokio::time::timeout(BUCKET_TIMEOUT, self.store.head(path)).await.is_err() {
                return;
            }
        }
    }

    pub(super) async fn size(&self, path: &Path) -> Result<Option<u64>> {
        Ok(self.head(path).await?.map(|it| it.size))
    }

    /// When an object was written, in milliseconds since 1970 by the store's clock.
    pub(super) async fn written_ms(&self, path: &Path) -> Result<Option<u64>> {
        let written = self.head(path).await?.map(|it| it.last_modified.timestamp_millis());
        Ok(written.and_then(|ms| ms.try_into().ok()))
    }

    async fn head(&self, path: &Path) -> Result<Option<ObjectMeta>> {
        let (store, path) = (self.store.clone(), path.clone());
        if_found(self.promptly(async move { store.head(&path).await }).await)
    }

    /// Reads an object, for as long as its bytes keep coming.
    pub(super) async fn get(&self, path: &Path) -> Result<Option<Bytes>> {
        let (store, path) = (self.store.clone(), path.clone());
        let Some(object) = if_found(self.promptly(async move { store.get(&path).await }).await)?
        else {
            return Ok(None);
        };
        if self.folder.is_some() {
            let timeout =
                FOLDER_TIMEOUT + Duration::from_secs(object.meta.size / FOLDER_BYTES_PER_S);
            return self.until((timeout, 1), object.bytes()).await.ok_or_else(no_answer)?.map(Some);
        }
        Ok(Some(download(object, BytesMut::new()).await?.freeze()))
    }

    /// As [`Self::get`], but a large object comes from a bucket on several connections, since one is slow.
    pub(super) async fn get_quickly(&self, path: &Path) -> Result<Option<Bytes>> {
        let request = |range: Range<usize>| {
            let (archive, store, path) = (self.clone(), self.store.clone(), path.clone());
            let options = GetOptions::new().with_range(Some(range.start as u64..range.end as u64));
            async move { archive.promptly(async move { store.get_opts(&path, options).await }).await }
        };
        let size = if self.folder.is_none() { self.size(path).await? } else { Some(0) };
        let Some(size) = size.map(|it| it as usize) else { return Ok(None) };
        if !(PART_BYTES..=2 * MAX_OBJECT_BYTES).contains(&size) {
            return self.get(path).await;
        }
        let (mut whole, mut parts) = (BytesMut::with_capacity(size), Vec::new());
        for start in (0..size).step_by(PART_BYTES).rev() {
            let (room, answer) =
                (whole.split_off(start), request(start..size.min(start + PART_BYTES)));
            parts.push(tokio::spawn(async move { download(answer.await?, room).await }));
        }
        for part in parts.into_iter().rev() {
            whole.unsplit(part.await??);
        }
        Ok(Some(whole.freeze()))
    }

    pub(super) async fn paths(&self, prefix: &Path) -> Result<Vec<Path>> {
        self.paths_after(prefix, None).await
    }

    /// The folders that are directly under `prefix`.
    pub(super) async fn folders(&self, prefix: Path) -> Result<Vec<Path>> {
        if let Some(root) = &self.folder {
            return Ok(self.entries(root, prefix).await?.folders);
        }
        let store = self.store.clone();
        let list =
            async move { Ok(store.list_with_delimiter(Some(&prefix)).await?.common_prefixes) };
        self.promptly(list).await
    }

    /// The objects under `prefix` whose names sort after `offset`.
    pub(super) async fn paths_after(
        &self,
        prefix: &Path,
        offset: Option<&Path>,
    ) -> Result<Vec<Path>> {
        if let Some(root) = &self.folder {
            let mut paths = self.walk(root, prefix).await?;
            paths.retain(|path| Some(path) > offset);
            return Ok(paths);
        }
        let objects = match offset {
            Some(offset) => self.store.list_with_offset(Some(prefix), offset),
            None => self.store.list(Some(prefix)),
        };
        let (mut rest, mut paths) = (objects.map_ok(|object| object.location), Vec::new());
        loop {
            let next = async move {
                let batch: Vec<_> = rest.by_ref().take(BATCH).try_collect().await?;
                Ok((batch, rest))
            };
            let batch;
            (batch, rest) = self.promptly(next).await?;
            let is_last = batch.len() < BATCH;
            paths.extend(batch);
            if is_last {
                return Ok(paths);
            }
        }
    }

    /// Removes those of these objects that exist.
    pub(super) async fn remove(&self, paths: &[Path]) -> Result<()> {
        for batch in paths.chunks(BATCH) {
            let batch = batch.to_vec();
            let mut removed = self.store.delete_stream(stream::iter(batch).map(Ok).boxed());
            let all = async move {
                while let Some(outcome) = removed.next().await {
                    if_found(outcome)?;
                }
                Ok(())
            };
            self.promptly(all).await?;
        }
        Ok(())
    }
}

/// Appends an answer's body to `bytes`, for as long as it keeps coming.
async fn download(answer: GetResult, mut bytes: BytesMut) -> Result<BytesMut> {
    let mut chunks = answer.into_stream();
    loop {
        let chunk = tokio::time::timeout(BUCKET_TIMEOUT, chunks.try_next()).await;
        match chunk.map_err(|_| no_answer())?? {
            Some(chunk) => bytes.extend_from_slice(&chunk),
            None => return Ok(bytes),
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("it did not answer")]
struct NoAnswer;

fn no_answer() -> Error {
    Error::Generic { store: "archive", source: NoAnswer.into() }
}

pub(super) fn is_no_answer(error: &Error) -> bool {
    std::error::Error::source(error).is_some_and(|cause| cause.is::<NoAnswer>())
}

pub(super) fn if_found<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(Error::NotFound { .. }) => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// The file system's error behind one of the store's.
pub(super) fn io_error(error: &Error) -> Option<&io::Error> {
    let causes = std::iter::successors(Some(error as &dyn std::error::Error), |it| it.source());
    causes.filter_map(|cause| cause.downcast_ref::<io::Error>()).next()
}

fn io_kind(error: &Error) -> Option<ErrorKind> {
    io_error(error).map(io::Error::kind)
}

/// Whether it is how a share fails whose server is away, or a disk that is failing.
pub(super) fn is_outage(error: &io::Error) -> bool {
    use rustix::io::Errno as E;
    let outages = [E::IO, E::STALE, E::NOTCONN, E::TIMEDOUT, E::HOSTDOWN, E::HOSTUNREACH, E::NODEV];
    E::from_io_error(error).is_some_and(|it| outages.contains(&it))
}

/// Whether a folder's disk is full, or a bucket has reached its quota.
pub(super) fn is_full(error: &Error) -> bool {
    matches!(io_kind(error), Some(ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
        || says_any(error, &["507 Insufficient Storage", "QuotaExceeded"])
}

/// Whether a bucket has refused a request in a way that no later try will mend. S3 refuses a deletion
/// within an answer of 200.
pub(super) fn is_refusal(error: &Error) -> bool {
    let is_denied = matches!(
        error,
        Error::PermissionDenied { .. } | Error::Unauthenticated { .. } | Error::NotFound { .. }
    );
    is_denied
        || says_any(error, &["code: AccessDenied", "400 Bad Request", "405 Method Not Allowed"])
}

/// The store's client gives a bucket's status and code only as text.
fn says_any(error: &Error, phrases: &[&str]) -> bool {
    let text = error.to_string();
    phrases.iter().any(|phrase| text.contains(phrase))
}

/// Whether the store cannot write on a condition: an old S3 server, or a disk without hard links.
fn is_unconditional(error: &Error) -> bool {
    matches!(error, Error::NotImplemented { .. })
        || matches!(io_kind(error), Some(ErrorKind::Unsupported | ErrorKind::PermissionDenied))
        || says_any(error, &["501 Not Implemented"])
}
