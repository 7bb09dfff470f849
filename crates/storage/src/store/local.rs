//! A relay's connection to the embedded store.

use std::convert::Infallible;
use std::io;
use std::path::Path;
use std::time::Duration;

use panorelay_store::Op;
use tokio::net::UnixStream;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::RUNTIME;
use super::link::{self, Answer, Folder, MAX_WAITING};

/// A server that dies closes its socket at once, so this only ends the wait for one that hangs.
const TIMEOUT: Duration = Duration::from_secs(3);
/// How long a server is given to start, before another is started.
const START_TIME: Duration = Duration::from_secs(1);

type Job = (Vec<Op>, oneshot::Sender<Answer>);

pub(super) struct LocalStore {
    jobs: mpsc::Sender<Job>,
    _connection: JoinSet<()>,
}

impl LocalStore {
    pub fn start(
        folder: &Path,
        start_server: impl Fn() + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let folder = Folder::open(folder)?;
        let (jobs, queue) = mpsc::channel(MAX_WAITING);
        let mut connection = JoinSet::new();
        connection.spawn_on(stay_connected(folder, start_server, queue), RUNTIME.handle());
        Ok(Self { jobs, _connection: connection })
    }

    pub async fn transact(&self, ops: Vec<Op>) -> Answer {
        let (asker, answer) = oneshot::channel();
        self.jobs.try_send((ops, asker)).map_err(|_| "too many requests wait for it")?;
        let answer = timeout(TIMEOUT, answer).await;
        answer
            .map_err(|_| format!("no answer within {TIMEOUT:?}"))?
            .map_err(|_| "it has stopped")?
    }
}

async fn stay_connected(folder: Folder, start_server: impl Fn(), mut queue: mpsc::Receiver<Job>) {
    loop {
        match connect(&folder, &start_server).await {
            Ok(stream) => _ = exchange(stream, &mut queue).await,
            Err(error) => {
                let mut why = format!("nothing serves {}: {error}", folder.path.display());
                if folder.path.join(link::FORMER_SOCKET).exists() {
                    why += ". If a program of an earlier release still uses it, stop that";
                }
                while let Ok((_, asker)) = queue.try_recv() {
                    asker.send(Err(why.clone())).ok();
                }
            }
        }
    }
}

async fn connect(folder: &Folder, start_server: impl Fn()) -> io::Result<UnixStream> {
    let dial = async || UnixStream::connect(folder.reopen()?.socket()).await;
    let (began, mut stream) = (Instant::now(), dial().await);
    if stream.is_err() {
        start_server();
    }
    while stream.is_err() && began.elapsed() < START_TIME {
        sleep(START_TIME / 50).await;
        stream = dial().await;
    }
    stream
}

/// Ends when the connection does.
async fn exchange(stream: UnixStream, queue: &mut mpsc::Receiver<Job>) -> Option<Infallible> {
    let (mut reader, mut writer) = link::split(stream);
    let (pending, mut in_order) = mpsc::channel(MAX_WAITING);
    let send_requests = async {
        loop {
            let (ops, asker) = queue.recv().await?;
            pending.send(asker).await.ok()?;
            writer.send(ops).await.ok()?;
        }
    };
    let take_answers = async {
        loop {
            let answer = reader.next().await.ok()?;
            in_order.recv().await?.send(answer).ok();
        }
    };
    tokio::select! {
        ended = send_requests => ended,
        ended = take_answers => ended,
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixListener;

    use super::*;

    #[test]
    fn the_server_of_an_earlier_release_gets_no_client_and_is_named() {
        let folder = tempfile::tempdir().unwrap();
        let former = UnixListener::bind(folder.path().join("socket")).unwrap();
        former.set_nonblocking(true).unwrap();
        let store = LocalStore::start(folder.path(), || ()).unwrap();
        let why = RUNTIME.block_on(store.transact(Vec::new())).unwrap_err();
        assert!(why.contains("earlier release"), "{why}");
        assert!(former.accept().is_err());
    }
}
