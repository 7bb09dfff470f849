//! Serves the embedded store to the relays of one machine. They do not open the file themselves,
//! because a paused relay could then hold its lock against the others.

use std::convert::Infallible;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender};
use panorelay_store::Op;
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::{mpsc, oneshot};
use tokio::task::{AbortHandle, JoinSet};

use super::RUNTIME;
use super::database::Database;
use super::link::{self, Answer, Folder, MAX_WAITING};

const FILE: &str = "catalog.redb";

type Job = (Vec<Op>, oneshot::Sender<Answer>);

/// Whether a folder holds a catalog.
pub fn exists(folder: &Path) -> bool {
    folder.join(FILE).exists()
}

/// The embedded store, which serves until this is dropped.
pub struct StoreServer {
    accepting: AbortHandle,
    committing: Option<JoinHandle<()>>,
    /// Each connection holds a clone.
    connections: Arc<()>,
    lock: File,
    lock_path: PathBuf,
}

impl StoreServer {
    /// Opens the catalog in a folder, making both if need be. Fails with
    /// [`io::ErrorKind::WouldBlock`] if another process serves it.
    pub fn start(folder: &Path) -> io::Result<Self> {
        let folder = Folder::open(folder)?;
        crate::private::folder(&folder.path);
        let lock_path = folder.path.join("catalog.lock");
        let lock = File::create(&lock_path)?;
        lock.try_lock()?;
        let database = Database::open(folder.path.join(FILE)).map_err(io::Error::other)?;
        folder.sync()?;
        // Only the holder of the lock listens, so a socket that is there was left by a dead one.
        fs::remove_file(folder.socket()).ok();
        fs::remove_file(folder.path.join(link::FORMER_SOCKET)).ok();
        let _context = RUNTIME.enter();
        let listener = UnixListener::bind(folder.socket())?;
        // Each connection bounds its own jobs.
        let (jobs, queue) = crossbeam_channel::unbounded();
        let committing =
            Some(crate::vital::thread("catalog-disk", move || commit_all(database, &queue))?);
        let connections = Arc::new(());
        let counter = Arc::downgrade(&connections);
        let accepting = RUNTIME.spawn(accept_all(listener, jobs, counter)).abort_handle();
        Ok(Self { accepting, committing, connections, lock, lock_path })
    }

    /// Whether its folder is still at its path. Relays that start later cannot find it otherwise.
    pub fn is_in_place(&self) -> bool {
        let inode = |file: io::Result<fs::Metadata>| file.ok().map(|it| (it.dev(), it.ino()));
        inode(self.lock_path.metadata()) == inode(self.lock.metadata())
    }

    /// Whether any relay is connected.
    pub fn is_in_use(&self) -> bool {
        Arc::strong_count(&self.connections) > 1
    }
}

impl Drop for StoreServer {
    fn drop(&mut self) {
        self.accepting.abort();
        self.committing.take().map(JoinHandle::join);
    }
}

/// Group commit: all that has come during one sync goes into the next.
fn commit_all(mut database: Database, queue: &Receiver<Job>) {
    for first in queue {
        let batch: Vec<Job> = [first].into_iter().chain(queue.try_iter()).collect();
        let answers = match database.commit(batch.iter().map(|(ops, _)| ops.as_slice())) {
            Ok(results) => results.into_iter().map(Ok).collect(),
            Err(error) => vec![Err(format!("its disk fails: {error}")); batch.len()],
        };
        for ((_, asker), answer) in batch.into_iter().zip(answers) {
            asker.send(answer).ok();
        }
    }
}

async fn accept_all(listener: UnixListener, jobs: Sender<Job>, counter: std::sync::Weak<()>) {
    let mut connections = JoinSet::new();
    loop {
        match listener.accept().await {
            Ok((stream, _)) => {
                _ = connections.spawn(serve(stream, jobs.clone(), counter.upgrade()))
            }
            // The process is out of files, which may pass.
            Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
        }
        while connections.try_join_next().is_some() {}
    }
}

async fn serve(stream: UnixStream, jobs: Sender<Job>, _counted: Option<Arc<()>>) {
    let (mut reader, mut writer) = link::split(stream);
    let (pending, mut in_order) = mpsc::channel(MAX_WAITING);
    let take_requests = async {
        loop {
            let ops = reader.next().await.ok()?;
            let (asker, answer) = oneshot::channel();
            pending.send(answer).await.ok()?;
            jobs.send((ops, asker)).ok()?;
        }
    };
    let give_answers = async {
        loop {
            let answer: Answer = in_order.recv().await?.await.ok()?;
            writer.send(answer).await.ok()?;
        }
    };
    let _: Option<Infallible> = tokio::select! {
        ended = take_requests => ended,
        ended = give_answers => ended,
    };
}
