//! The threads that do a recorder's disk work: one writes, one reads, one looks for damage.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::thread::{Builder, JoinHandle};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use panorelay_proto::recording::Key;
use panorelay_proto::unit::Frame;
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_recorder::{DiskEvent, DiskRequest, Unread};

use super::identity;
use super::index::Index;
use super::store::Store;
use panorelay_transport::clock;

/// Every frame is read and checked after each start, and again after this long.
const SCRUB_EVERY: Duration = Duration::from_secs(24 * 3600);
/// How fast: 4 TB a day, and a small part of any disk that can record.
const SCRUB_RATE: Rate = Rate::mbps(400.0);
/// The least time from one frame to the next. At that rate, small frames would take a whole core.
const SCRUB_INTERVAL: TimeDelta = TimeDelta::ms(1);
/// The check's pause after a failed read, so that a passing error touches few frames.
const SCRUB_PAUSE: Duration = Duration::from_secs(1);
/// The first and the longest wait before logs that could not be read are tried again. The wait
/// doubles, since writes wait while a bad sector is read.
const RELOAD_AFTER: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(60)];
/// A thread that has spent this long on one request counts as stopped. A disk that is only busy must
/// not, or a load that all relays share would leave none ready.
const MAX_REQUEST_TIME: TimeDelta = TimeDelta::ms(30_000);

/// A store and its threads. Dropping it ends them, once they have done what they were given.
pub(super) struct Disk {
    // The queues need no limit of their own: the recorder bounds what it has under way.
    writes: Sender<Vec<DiskRequest>>,
    /// Frames to be written. They go with the next other request, such as their sync, because waking the
    /// writer for each costs more than it saves.
    batch: Vec<DiskRequest>,
    reads: Sender<(Key, Frame)>,
    /// The writer's and the reader's.
    watches: [Watch; 2],
    threads: Threads,
}

/// When a thread should have finished the request that it is serving.
#[derive(Clone)]
struct Watch(Arc<AtomicI64>);

impl Watch {
    fn new() -> Self {
        Self(Arc::new(Time::NEVER.0.into()))
    }

    fn time(&self, work: impl FnOnce()) {
        self.0.store((clock::now() + MAX_REQUEST_TIME).0, Ordering::Relaxed);
        work();
        self.0.store(Time::NEVER.0, Ordering::Relaxed);
    }

    fn is_overdue(&self, now: Time) -> bool {
        now > Time(self.0.load(Ordering::Relaxed))
    }
}

struct Threads(Vec<JoinHandle<()>>);

impl Drop for Threads {
    fn drop(&mut self) {
        // A panic has been printed already.
        self.0.drain(..).for_each(|thread| drop(thread.join()));
    }
}

impl Disk {
    /// `tell` is given [`DiskEvent::Loaded`] before any answer.
    pub fn start(
        store: Option<Store>,
        tell: impl Fn(DiskEvent) + Clone + Send + 'static,
    ) -> io::Result<Self> {
        let (writes, to_write) = crossbeam_channel::unbounded();
        let (reads, to_read) = crossbeam_channel::unbounded();
        let writer = Builder::new().name("disk-write".into());
        let watches = [Watch::new(), Watch::new()];
        let [writing, reading] = watches.clone();
        let Some(store) = store else {
            let writer = writer.spawn(move || refuse(&to_write, tell))?;
            return Ok(Self {
                writes,
                batch: Vec::new(),
                reads,
                watches,
                threads: Threads(vec![writer]),
            });
        };
        let (loaded, alive) = crossbeam_channel::bounded(1);
        let reader = Builder::new().name("disk-read".into()).spawn({
            let (index, tell) = (store.index(), tell.clone());
            move || {
                to_read
                    .iter()
                    .for_each(|(key, frame)| reading.time(|| tell(index.read(key, frame))))
            }
        })?;
        let scrubber = Builder::new().name("disk-scrub".into()).spawn({
            let (index, tell) = (store.index(), tell.clone());
            move || scrub(&index, &alive, tell)
        })?;
        let writer = writer.spawn(move || write(store, &to_write, &loaded, &writing, tell))?;
        Ok(Self {
            writes,
            batch: Vec::new(),
            reads,
            watches,
            threads: Threads(vec![writer, reader, scrubber]),
        })
    }

    /// Whether a thread hangs, or has ended by itself, which only a panic causes.
    pub fn has_stopped(&self, now: Time) -> bool {
        self.threads.0.iter().any(JoinHandle::is_finished)
            || self.watches.iter().any(|watch| watch.is_overdue(now))
    }

    /// Never waits. If a thread has died, nothing more is confirmed, which is safe.
    pub fn ask(&mut self, request: DiskRequest) {
        match request {
            DiskRequest::Read(key, frame) => drop(self.reads.send((key, frame))),
            DiskRequest::Write(..) => self.batch.push(request),
            _ => {
                self.batch.push(request);
                self.writes.send(std::mem::take(&mut self.batch)).ok();
            }
        }
    }
}

fn write(
    mut store: Store,
    requests: &Receiver<Vec<DiskRequest>>,
    loaded: &Sender<()>,
    watch: &Watch,
    tell: impl Fn(DiskEvent),
) {
    let mut is_named = name(&store, &tell);
    store.keep_marks();
    let takes = store.load();
    if store.unread() != Unread::default() {
        tell(DiskEvent::Reloaded(Vec::new(), store.unread()));
    }
    tell(DiskEvent::Loaded(takes));
    loaded.send(()).ok();
    let (mut wait, mut retried) = (RELOAD_AFTER[0], Instant::now());
    let mut has_unread = !store.unread().is_empty();
    loop {
        store.review_room();
        match requests.recv_timeout(RELOAD_AFTER[0]) {
            Ok(batch) => {
                batch.into_iter().for_each(|it| watch.time(|| serve(&mut store, it, &tell)))
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        if (has_unread || !is_named) && retried.elapsed() >= wait {
            is_named = is_named || name(&store, &tell);
            let (takes, unread) = (store.reload(), store.unread());
            has_unread = !unread.is_empty();
            tell(DiskEvent::Reloaded(takes, unread));
            (wait, retried) = (RELOAD_AFTER[1].min(wait * 2), Instant::now());
        }
    }
}

/// Tells the recorder which disk it has. Returns whether that could be done.
fn name(store: &Store, tell: impl Fn(DiskEvent)) -> bool {
    let complain = |error: &_| tracing::error!("not recording: cannot keep the disk's id: {error}");
    store.identify().inspect_err(complain).map(tell).is_ok()
}

fn serve(store: &mut Store, request: DiskRequest, tell: impl Fn(DiskEvent)) {
    match request {
        DiskRequest::WriteManifest(manifest) => store.write_manifest(manifest),
        DiskRequest::Forget(key) => store.forget(&key),
        DiskRequest::Trim(manifest, frames) => store.trim(manifest, &frames),
        DiskRequest::Write(key, whole) => {
            let frame = whole.frame;
            if let Err(error) = store.write(&key, whole) {
                tell(DiskEvent::Refused(key, frame, error.to_string()));
            }
        }
        DiskRequest::Sync => {
            let index = store.index();
            *index.sync_began() = Some(Instant::now());
            tell(DiskEvent::Synced(store.sync().map_err(|it| it.to_string())));
            *index.sync_began() = None;
        }
        DiskRequest::Remember(memory) => {
            if let Err(error) = identity::remember(store.folder(), &memory) {
                tracing::debug!("cannot note how far the catalog has come: {error}");
                // On an idle relay, nothing else would show that the disk has died.
                let index = store.index();
                index.next(None).into_iter().for_each(|(key, frame)| tell(index.read(key, frame)));
            }
        }
        DiskRequest::Read(key, frame) => tell(store.index().read(key, frame)),
    }
}

/// Stands in for the disk of a relay that was given none.
fn refuse(requests: &Receiver<Vec<DiskRequest>>, tell: impl Fn(DiskEvent)) {
    tell(DiskEvent::Loaded(Vec::new()));
    for _ in requests.iter().flatten().filter(|request| matches!(request, DiskRequest::Sync)) {
        tell(DiskEvent::Synced(Err("the relay was started without --recordings".into())));
    }
}

/// Runs from the writer's one message on `alive` until the writer has gone.
fn scrub(index: &Index, alive: &Receiver<()>, tell: impl Fn(DiskEvent)) {
    let (mut last, mut rest) = (None, Duration::ZERO);
    alive.recv().ok();
    while alive.recv_timeout(rest) != Err(RecvTimeoutError::Disconnected) {
        last = index.next(last.as_ref());
        rest = match last.clone().map(|(key, frame)| index.read(key, frame)) {
            None => SCRUB_EVERY,
            Some(DiskEvent::Read(_, frame)) => clock::duration(rest_after(frame.bytes())),
            Some(outcome) if index.was_dropped(&outcome) => Duration::ZERO,
            Some(trouble) => {
                let has_failed = matches!(trouble, DiskEvent::Unreadable(..));
                tell(trouble);
                if has_failed { SCRUB_PAUSE } else { Duration::ZERO }
            }
        };
    }
}

/// How long the check rests after a frame of so many bytes.
fn rest_after(bytes: usize) -> TimeDelta {
    SCRUB_RATE.time_for(bytes).max(SCRUB_INTERVAL)
}

#[cfg(test)]
mod tests {
    use panorelay_proto::unit::TakeId;

    use super::super::store::StoreConfig;
    use super::*;

    #[test]
    fn the_check_reads_at_most_a_thousand_frames_a_second_however_small() {
        assert_eq!([2_500, 250_000].map(rest_after), [1, 5].map(TimeDelta::ms));
    }

    #[test]
    fn a_thread_that_has_died_is_noticed() {
        let tell = |event| assert!(matches!(event, DiskEvent::Loaded(_)), "an injected failure");
        let mut disk = Disk::start(None, tell).unwrap();
        assert!(!disk.has_stopped(clock::now()));
        disk.ask(DiskRequest::Sync);
        while !disk.threads.0[0].is_finished() {
            std::thread::yield_now();
        }
        assert!(disk.has_stopped(clock::now()));
    }

    #[test]
    fn a_thread_that_hangs_is_noticed_until_it_goes_on() {
        let key = Key { call: "hall".parse().unwrap(), take: TakeId(1), camera: None };
        for request in [DiskRequest::Sync, DiskRequest::Read(key, 0)] {
            let folder = tempfile::tempdir().unwrap();
            let config =
                StoreConfig { directory: folder.path().into(), limit_bytes: None, sync_log: None };
            // Each event keeps its thread until it has been taken twice.
            let (events, taken) = crossbeam_channel::bounded(0);
            let tell = move |event| match event {
                DiskEvent::Named { .. } => {}
                _ => (0..2).for_each(|_| _ = events.send(())),
            };
            let mut disk = Disk::start(Some(Store::open(&config).unwrap()), tell).unwrap();
            let (asked, take) = (clock::now(), |count| taken.iter().take(count).count());
            take(2);
            disk.ask(request);
            take(1);
            let later = clock::now() + MAX_REQUEST_TIME * 2.0;
            let stopped = [asked + MAX_REQUEST_TIME, later].map(|at| disk.has_stopped(at));
            take(1);
            assert_eq!(stopped, [false, true]);
            while disk.has_stopped(later) {
                std::thread::yield_now();
            }
        }
    }
}
