//! The spool's own thread, so that no disk ever holds up the camera.

use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use panorelay_client::camera::{Camera, SpoolRequest};
use panorelay_node::runner::{Handle, Stopped};
use panorelay_proto::recording::Key;

use super::call::CallSpool;
use crate::report::{News, Report};

/// How often it looks for takes that another publisher has left, and repeats what is wrong.
const REVIEW_INTERVAL: Duration = Duration::from_secs(5);

/// Something for the spool's thread to do.
pub(crate) enum Job {
    Request(Key, SpoolRequest),
    /// The write of a frame that must be synced before it is answered. Those that wait together share a sync.
    LastingWrite(Key, SpoolRequest),
    /// Is answered once all earlier jobs are done.
    Flush(Sender<()>),
    /// Lets go of all takes, and is then answered.
    Close(Sender<()>),
}

/// Serves a camera until it is told to close.
pub(crate) fn serve(
    mut spool: CallSpool,
    jobs: &Receiver<Job>,
    camera: &Handle<Camera>,
    news: &Sender<News>,
) -> Result<(), Stopped> {
    let (mut look_at, mut warn_at) = (Instant::now(), Instant::now());
    let answer = |key: Key, event| camera.act(move |now, it, _| it.on_spool(now, &key, event));
    loop {
        if Instant::now() >= look_at {
            for take in spool.adopt() {
                _ = news.send(News::Resumed(take.state.manifest.take.id));
                camera.act(|now, camera, _| camera.resume(now, take))?;
            }
            look_at = Instant::now() + REVIEW_INTERVAL;
        }
        spool.notices.drain(..).for_each(|text| _ = news.send(News::Report(Report::Notice(text))));
        if let Some(problem) = spool.problems.drain(..).next().filter(|_| Instant::now() >= warn_at)
        {
            _ = news.send(News::Report(Report::Warning(problem)));
            warn_at = Instant::now() + REVIEW_INTERVAL;
        }
        let until = if spool.has_unsynced() { Instant::now() } else { look_at };
        let job = jobs.recv_timeout(until.saturating_duration_since(Instant::now()));
        if !matches!(job, Ok(Job::LastingWrite(..))) {
            spool.sync_written().into_iter().try_for_each(|(key, event)| answer(key, event))?;
        }
        match job {
            Ok(Job::Request(key, request)) => {
                spool.serve(&key, request).map_or(Ok(()), |event| answer(key, event))?
            }
            Ok(Job::LastingWrite(key, request)) => {
                spool.serve_lasting(&key, request).map_or(Ok(()), |event| answer(key, event))?
            }
            Ok(Job::Flush(done)) => _ = done.send(()),
            Ok(Job::Close(done)) => {
                drop(spool);
                _ = done.send(());
                return Ok(());
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
        }
    }
}
