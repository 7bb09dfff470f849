//! A log as its threads share it. Nothing here waits for the disk.

use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant, SystemTime};
use std::{io, thread};

use panorelay_proto::recording::StreamId;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::Rate;

use super::backlog::Backlog;
use super::bitrate::BitrateMeter;
use super::files::{self, LogSetup};
use super::opening::Opening;
use super::segments::Place;
use super::share::Receipt;
use super::state::State;
use super::writer::{Entry, LogFolder, Writer};
use crate::Provenance;
use crate::input::decode::Pipe;
use crate::input::push::{Books, MAX_BYTES};

/// How far the disk may be behind before that is a problem, and how long a process that ends waits for it.
const DISK_TIMEOUT: Duration = Duration::from_secs(5);
const SLOW_DISK: &str = "the spool's disk does not keep up";

/// How many of this process's logs have ended, and have yet to be closed.
static CLOSING: (Mutex<usize>, Condvar) = (Mutex::new(0), Condvar::new());

/// What a log's threads know of each other, beside its rules.
pub(super) struct Inner {
    pub state: State,
    /// The accounts that each new picture is entered in.
    pub books: Vec<Weak<Books>>,
    pub bitrate: BitrateMeter,
    /// Why the stream, or a segment on disk, could not be read to its end.
    pub failure: Option<io::Error>,
    /// The bytes that wait for the writer, and when the entry that it is writing was queued.
    pub queued_bytes: usize,
    writing_since: Option<Instant>,
    /// Whether a piece of the newest segment has been left out.
    is_skipping: bool,
    /// Why the folder lacks some of the stream, and up to when it may. None once takes have kept all that.
    pub hole: Option<(String, f64)>,
    /// Whether the stream's reader has left it before its end.
    is_left: bool,
    /// Whether some of a backlog that it was lent has been lost on its way from the folder to relays.
    is_spoilt: bool,
    /// How many kept frames and logged voices may yet be said to be saved.
    pub unconfirmed: usize,
    /// What its lender has said when it promoted this standby.
    pub promotion: Option<Vec<u8>>,
    /// Whether its owners have all let go, and whether its folder has been closed since.
    pub is_dropped: bool,
    is_closed: bool,
    /// The way to the writer, if it has one.
    entries: Option<Sender<(Instant, Entry)>>,
}

impl Inner {
    /// Queues an entry for the writer. A piece is left out if that is far behind.
    pub fn write(&mut self, entry: Entry) {
        if self.queued_bytes >= MAX_BYTES && entry.has_piece() {
            self.hole = Some((SLOW_DISK.into(), self.state.newest_s()));
            if !std::mem::replace(&mut self.is_skipping, true) {
                self.write(Entry::Skipped);
            }
        } else if let Some(entries) = &self.entries {
            self.is_skipping &= !matches!(entry, Entry::Segment(_));
            self.queued_bytes += entry.len();
            _ = entries.send((Instant::now(), entry));
        }
    }

    fn erase(&mut self, setup: LogSetup) {
        self.state.erase(setup);
        self.books.drain(..).filter_map(|it| it.upgrade()).for_each(|it| it.end_before(i64::MIN));
        self.is_left = false;
    }

    /// Queues the entries that the rules have made.
    pub fn flush(&mut self) {
        std::mem::take(&mut self.state.entries).into_iter().for_each(|entry| self.write(entry));
    }
}

/// What stays of a log for as long as any of its threads does.
pub(super) struct Shared {
    inner: Mutex<Inner>,
    changed: Condvar,
    pub folder: Option<PathBuf>,
}

impl Shared {
    fn new(setup: LogSetup, writing: Option<(PathBuf, Sender<(Instant, Entry)>)>) -> Arc<Self> {
        let (folder, entries) = writing.unzip();
        let inner = Inner {
            state: State::new(setup, folder.is_some()),
            books: Vec::new(),
            bitrate: BitrateMeter::default(),
            failure: None,
            queued_bytes: 0,
            writing_since: None,
            is_skipping: false,
            hole: None,
            is_left: false,
            is_spoilt: false,
            unconfirmed: 0,
            promotion: None,
            is_dropped: false,
            is_closed: false,
            entries,
        };
        Arc::new(Self { inner: Mutex::new(inner), changed: Condvar::new(), folder })
    }

    pub fn lock(&self) -> MutexGuard<'_, Inner> {
        self.inner.lock().expect("nothing panics with it")
    }

    /// Waits for the next change, or for a moment.
    pub fn wait<'a>(&self, inner: MutexGuard<'a, Inner>) -> MutexGuard<'a, Inner> {
        self.changed.wait_timeout(inner, Duration::from_secs(1)).expect("nothing panics with it").0
    }

    /// Makes a change that other threads or the folder may be waiting for.
    pub fn change<T>(&self, change: impl FnOnce(&mut Inner) -> T) -> T {
        let mut inner = self.lock();
        let outcome = change(&mut inner);
        inner.flush();
        drop(inner);
        self.wake();
        outcome
    }

    pub fn wake(&self) {
        self.changed.notify_all();
    }
}

/// The log of a stream. Its folder is closed when this is dropped, with all [claims](super::Claim) on it.
pub struct StreamLog(pub(super) Arc<Shared>);

impl StreamLog {
    /// Begins the log of a stream that is not recorded.
    pub fn in_memory(setup: LogSetup) -> Arc<Self> {
        Arc::new(Self(Shared::new(setup, None)))
    }

    /// Begins or continues the log of a recorded stream.
    pub fn start(folder: impl LogFolder, setup: LogSetup) -> io::Result<Arc<Self>> {
        let (entries, received) = mpsc::channel();
        let shared = Shared::new(setup, Some((folder.path().into(), entries)));
        let (folder, told) = (Arc::new(folder), Arc::downgrade(&shared));
        let writer = Writer::new(folder.clone(), move |error| {
            let Some(shared) = told.upgrade() else { return };
            let inner = &mut *shared.lock();
            let why = format!("the spool's disk fails to sync: {error}");
            inner.hole = Some((why, inner.state.newest_s()));
        })?;
        let log = Arc::new(Self(shared.clone()));
        thread::Builder::new().name("stream log".into()).spawn(move || {
            write_all(writer, &received, &shared);
            let is_left = shared.lock().is_left;
            let is_left = is_left || Backlog::is_left_in(folder.path());
            if is_left {
                // Whoever records the rest needs the folder's lock, which a last sync may still hold.
                while Arc::strong_count(&folder) > 1 {
                    thread::sleep(Duration::from_millis(10));
                }
            } else {
                folder.close();
            }
            drop(folder);
            shared.change(|inner| (inner.is_left, inner.is_closed) = (is_left, true));
            *CLOSING.0.lock().expect("nothing panics with it") -= 1;
            CLOSING.1.notify_all();
        })?;
        Ok(log)
    }

    /// Waits a few seconds at most until the logs that have ended are closed. A process does so before it
    /// exits, since a log that is left counts as a crash.
    pub fn await_closing() {
        let count = CLOSING.0.lock().expect("nothing panics with it");
        drop(CLOSING.1.wait_timeout_while(count, DISK_TIMEOUT, |count| *count > 0));
    }

    /// How its stream is recorded.
    pub fn setup(&self) -> LogSetup {
        self.0.lock().state.setup
    }

    /// Whether it is kept in a folder.
    pub fn is_recorded(&self) -> bool {
        self.0.folder.is_some()
    }

    /// Why a crash would now lose some of the stream that has arrived, if it would.
    pub fn problem(&self) -> Option<String> {
        let inner = self.0.lock();
        let is_slow = inner.writing_since.is_some_and(|since| since.elapsed() > DISK_TIMEOUT);
        inner.hole.as_ref().map(|(why, _)| why.clone()).or(is_slow.then(|| SLOW_DISK.into()))
    }

    /// Waits until what its folder says of takes and their numbers would outlast a power cut, but not for a disk that
    /// has failed.
    pub fn sync_notes(&self) {
        let (pending, done) = mpsc::channel();
        self.0.lock().write(Entry::SyncNotes(pending));
        _ = done.recv_timeout(DISK_TIMEOUT);
    }

    /// Has all that no take has kept be recorded as after a crash, however little that is.
    pub fn leave_rest(&self) {
        self.0.lock().is_left = true;
    }

    /// Has nothing more of it recorded, since its stream has been refused or deleted.
    pub fn discard(&self) {
        self.0.change(|inner| {
            inner.erase(inner.state.setup);
            inner.state.settle(f64::MIN..f64::MAX);
        });
    }

    /// Erases its stream, whose recording has been deleted, and ends all its readers and loans. What the camera
    /// sends from now on is this new `stream`, which is reserved for a [live tiler](Self::lend_live).
    pub fn begin_anew(&self, stream: StreamId, first_take: TakeId) {
        self.0.change(|inner| {
            let old = inner.state.setup;
            let provenance = old.provenance.map(|_| Provenance::random());
            inner.state.reserve(true);
            inner.erase(LogSetup { stream: Some(stream), first_take, provenance, ..old });
        });
    }

    /// When the log in a folder was last given any of its stream, if it has some.
    pub fn last_input(folder: &Path) -> io::Result<Option<SystemTime>> {
        let segments = files::list(folder, files::SEGMENT)?;
        segments.values().try_fold(None, |last, it| Ok(last.max(Some(it.metadata()?.modified()?))))
    }

    /// Has what the camera sends from now on be a new `stream`, since its call has ended meanwhile.
    pub fn rename(&self, stream: StreamId) {
        self.0.change(|inner| {
            inner.state.rename(LogSetup { stream: Some(stream), ..inner.state.setup })
        });
    }

    /// Notes, before its stream begins, that this [is piped](LogSetup::is_piped).
    pub(in crate::input) fn note_piped(&self) {
        self.0.lock().state.setup.is_piped = true;
    }

    /// Has its folder keep the start of a pipe that is being opened with these options.
    pub(in crate::input) fn keep_opening(
        &self,
        pipe: &Pipe,
        options: Vec<String>,
        is_direct: bool,
    ) {
        let opening = Opening { setup: self.setup(), options, is_direct };
        self.0.lock().write(Entry::Opening(opening.into()));
        let log = Arc::downgrade(&self.0);
        pipe.tap(Box::new(move |bytes| {
            let entry = bytes.map_or(Entry::Opened, |it| Entry::OpeningBytes(it.into()));
            if let Some(log) = log.upgrade() {
                log.lock().write(entry);
            }
        }));
    }

    /// Notes that a kept frame carries the oldest of its voices that none did.
    pub fn release_voice(&self) {
        self.0.lock().write(Entry::VoiceKept);
    }

    /// Notes that the pictures before this time have been given to an encoder.
    pub(in crate::input) fn note_played(&self, until_s: f64) {
        self.0.lock().state.note_played(until_s);
    }

    /// The bitrate of its pictures in the seconds before a piece's `time`.
    pub(in crate::input) fn bitrate_before(&self, time: i64) -> Option<Rate> {
        self.0.lock().bitrate.before(time)
    }

    /// Notes that its live decoder has given its last frame.
    pub fn note_played_out(&self) {
        self.0.lock().state.note_played_out();
    }

    /// What follows it without keeping it open.
    pub fn watch(&self) -> LogWatch {
        LogWatch(self.0.clone())
    }

    /// What tells how far it is recorded, without keeping any of it in memory.
    pub fn marker(&self) -> LogMarker {
        LogMarker(Arc::downgrade(&self.0))
    }
}

/// Tells how far a log is recorded, while this process has it.
#[derive(Debug)]
pub struct LogMarker(pub(super) Weak<Shared>);

impl LogMarker {
    /// Whether this process has let go of the log.
    pub fn is_gone(&self) -> bool {
        self.0.strong_count() == 0
    }

    /// The log's folder, and the newest take before which that has nothing left to record.
    pub fn caught_up_take(&self) -> Option<(PathBuf, TakeId)> {
        let log = self.0.upgrade()?;
        let take = log.lock().state.caught_up_take()?;
        Some((log.folder.clone()?, take))
    }
}

impl Drop for StreamLog {
    fn drop(&mut self) {
        self.0.change(|inner| {
            // No take will come for these, so they are recorded as after a crash.
            for spoken in inner.state.talk.take_orphans() {
                inner.write(Entry::Voice(files::encode_voice(spoken.time_s, &spoken.into_voice())));
                inner.is_left = true;
            }
            inner.is_dropped = true;
            inner.is_closed = inner.entries.is_none();
            *CLOSING.0.lock().expect("nothing panics with it") += usize::from(!inner.is_closed);
            inner.entries = None;
        });
    }
}

/// Follows the log of a share, until its lender needs to hear no more.
pub struct LogWatch(pub(super) Arc<Shared>);

impl LogWatch {
    /// Its folder, if it has one.
    pub fn folder(&self) -> Option<&Path> {
        self.0.folder.as_deref()
    }

    /// Whether this process makes no more frames of it, and will hear of no more that are saved.
    pub fn is_over(&self) -> bool {
        let inner = self.0.lock();
        inner.is_closed && inner.unconfirmed == 0 && !inner.state.talk.has_news()
    }

    /// Whether it is over, and has been left in its folder with all that it had received.
    pub fn is_left_whole(&self) -> bool {
        let inner = self.0.lock();
        inner.is_closed && inner.is_left && inner.hole.is_none()
    }

    /// Notes that some of what was left in its folder will never reach relays from there.
    pub fn spoil(&self) {
        self.0.lock().is_spoilt = true;
    }

    /// Whether that has been noted.
    pub fn is_spoilt(&self) -> bool {
        self.0.lock().is_spoilt
    }

    /// Whether a take of it goes on behind frames that were given up. Only its lender can have those recorded.
    pub fn has_hole(&self) -> bool {
        self.0.lock().state.has_hole()
    }

    /// The numbers that its takes have, and from which its backlogs are numbered.
    pub fn takes(&self) -> Vec<TakeId> {
        self.0.lock().state.takes()
    }

    /// What its lender has yet to hear. A backlog that [is left](Self::is_left_whole) is recorded from the spool,
    /// which knows when it `is_backlog_saved`.
    pub fn receipt(&self, is_backlog_saved: bool) -> Receipt {
        let state = &mut self.0.lock().state;
        Receipt { talk: state.talk.report(Instant::now()), ..state.receipt(is_backlog_saved) }
    }
}

fn write_all(mut writer: Writer, entries: &Receiver<(Instant, Entry)>, shared: &Shared) {
    for (queued_at, entry) in entries {
        shared.lock().writing_since = Some(queued_at);
        let (len, is_piece) = (entry.len(), matches!(entry, Entry::Piece(..)));
        let may_mend = matches!(entry, Entry::Stretch(..) | Entry::Settled(..));
        let failure = writer.write(entry).err().map(|error| error.to_string());
        let inner = &mut *shared.lock();
        inner.writing_since = None;
        inner.queued_bytes -= len;
        if let Some(name) = writer.take_whole() {
            inner.state.store(name, Place::Folder);
            shared.wake();
        }
        if failure.is_some() || (is_piece && !writer.is_open()) {
            let why = inner.hole.take().map(|(why, _)| why).or(failure);
            inner.hole = why.map(|why| (why, inner.state.newest_s()));
        } else if may_mend && writer.is_open() && inner.hole.is_some() {
            let kept_s = inner.state.kept_until_s();
            inner.hole.take_if(|(_, until_s)| *until_s < kept_s);
        }
    }
}
