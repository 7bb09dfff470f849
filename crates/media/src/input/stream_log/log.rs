//! What a stream and its takes tell a log. None of it waits for the disk.

use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{io, thread};

use panorelay_proto::room::Voice;
use panorelay_proto::take::Take;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::TimeDelta;

use super::backlog::Backlog;
use super::files::{self, Label, LogSetup, Stretch};
use super::writer::{Entry, LogFolder, Writer};
use crate::input::demux::{Container, Kind, Piece};
use crate::input::push::{MAX_BYTES, PieceLog, Timed, decoded_s};
use crate::{Jump, Origin, Provenance};

/// How far the disk may be behind before that is a problem, and how long a process that ends waits for it.
const DISK_TIMEOUT: Duration = Duration::from_secs(5);
const SLOW_DISK: &str = "the spool's disk does not keep up";

/// How many of this process's logs have ended, and have yet to be closed.
static CLOSING: (Mutex<usize>, Condvar) = (Mutex::new(0), Condvar::new());

/// What a log's thread and those who give it entries know of each other.
#[derive(Default)]
struct Health {
    queued_bytes: usize,
    /// When the entry that is being written was queued.
    writing_since: Option<Instant>,
    /// The time of the newest picture that has arrived.
    newest_s: f64,
    /// Why the log lacks some of the stream, and up to when it may. None once takes have kept all that.
    hole: Option<(String, f64)>,
    /// Whether the stream's reader has left it before its end.
    is_left: bool,
}

/// The way to a log's thread. An entry that is none ends that.
#[derive(Clone)]
struct Queue {
    entries: Sender<Option<(Instant, Entry)>>,
    health: Arc<Mutex<Health>>,
}

impl Queue {
    fn send(&self, entry: Entry) {
        lock(&self.health).queued_bytes += entry.len();
        _ = self.entries.send(Some((Instant::now(), entry)));
    }
}

/// The log of a stream that is being recorded. It ends when this is dropped, with all [claims](Claim) on it.
pub struct StreamLog {
    queue: Queue,
    setup: LogSetup,
}

impl StreamLog {
    /// Begins or continues a log.
    pub fn start(folder: impl LogFolder, setup: LogSetup) -> io::Result<Arc<Self>> {
        let ((entries, received), folder) = (mpsc::channel(), Arc::new(folder));
        let queue = Queue { entries, health: Arc::default() };
        let (health, told) = (queue.health.clone(), queue.health.clone());
        let writer = Writer::new(folder.clone(), move |error| {
            let health = &mut *lock(&told);
            health.hole =
                Some((format!("the spool's disk fails to sync: {error}"), health.newest_s));
        })?;
        thread::Builder::new().name("stream log".into()).spawn(move || {
            write_all(writer, &received, &health);
            let is_left = lock(&health).is_left;
            if is_left || Backlog::is_left_in(folder.path()) {
                // Whoever records the rest needs the folder's lock, which a last sync may still hold.
                while Arc::strong_count(&folder) > 1 {
                    thread::sleep(Duration::from_millis(10));
                }
            } else {
                folder.close();
            }
            drop(folder);
            *lock(&CLOSING.0) -= 1;
            CLOSING.1.notify_all();
        })?;
        Ok(Arc::new(Self { queue, setup }))
    }

    /// Waits a few seconds at most until the logs that have ended are closed. A process does so before it
    /// exits, since a log that is left counts as a crash.
    pub fn await_closing() {
        drop(CLOSING.1.wait_timeout_while(lock(&CLOSING.0), DISK_TIMEOUT, |count| *count > 0));
    }

    /// Why a crash would now lose some of the stream that has arrived, if it would.
    pub fn problem(&self) -> Option<String> {
        let health = lock(&self.queue.health);
        let is_slow = health.writing_since.is_some_and(|since| since.elapsed() > DISK_TIMEOUT);
        health.hole.as_ref().map(|(why, _)| why.clone()).or(is_slow.then(|| SLOW_DISK.into()))
    }

    /// Has all that no take has kept be recorded as after a crash, however little that is.
    pub(in crate::input) fn leave_rest(&self) {
        lock(&self.queue.health).is_left = true;
    }

    /// Notes that a kept frame carries the oldest of its voices that none did.
    pub fn release_voice(&self) {
        self.queue.send(Entry::VoiceKept);
    }

    /// Notes what a deletion covers of its stream, so that a crash does not bring that back.
    pub(crate) fn note_deleted(&self, times_s: (f64, f64)) {
        self.queue.send(Entry::Deleted(times_s));
    }

    /// Begins its stream.
    pub(in crate::input) fn appender(
        &self,
        container: Container,
        provenance: Option<Provenance>,
    ) -> Appender {
        self.queue.send(Entry::Begin(container, LogSetup { provenance, ..self.setup }));
        Appender(self.queue.clone())
    }

    /// Notes that a take has begun to encode the frame of this origin.
    pub(crate) fn claim(self: &Arc<Self>, take: &Take, origin: &Origin) -> Claim {
        // A frame that is later than its picture must not be taken to have the next.
        let from_s = origin.time_s + origin.picture_offset_s.min(0.0);
        let until_s = from_s + 1.0 / take.fps;
        self.queue.send(Entry::Encoded(Box::new(Stretch {
            take: take.clone(),
            lineage_seed: origin.stream.seed(),
            shift_s: origin.stream.shift_s(),
            from_s,
            kept_s: from_s,
            encoded_s: until_s,
        })));
        Claim { log: self.clone(), take: take.id, from_s, until_s }
    }
}

impl Drop for StreamLog {
    fn drop(&mut self) {
        *lock(&CLOSING.0) += 1;
        _ = self.queue.entries.send(None);
    }
}

fn write_all(
    mut writer: Writer,
    entries: &Receiver<Option<(Instant, Entry)>>,
    health: &Mutex<Health>,
) {
    while let Ok(Some((queued_at, entry))) = entries.recv() {
        lock(health).writing_since = Some(queued_at);
        let (len, is_piece) = (entry.len(), matches!(entry, Entry::Piece(..)));
        let is_release = matches!(entry, Entry::Kept(..));
        let failure = writer.write(entry).err().map(|error| error.to_string());
        let health = &mut *lock(health);
        (health.writing_since, health.queued_bytes) = (None, health.queued_bytes - len);
        if failure.is_some() || (is_piece && !writer.is_open()) {
            let why = health.hole.take().map(|(why, _)| why).or(failure);
            health.hole = why.map(|why| (why, health.newest_s));
        } else if is_release && writer.is_open() {
            health.hole.take_if(|(_, until_s)| *until_s < writer.kept_until_s());
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics with it")
}

/// Adds a stream's pieces to its log.
pub struct Appender(Queue);

impl Appender {
    fn append(&self, label: Label, piece: &Piece, fps: f64, jump: Option<Jump>) {
        let time = piece.time_of(Kind::Picture).filter(|_| label.is_timed);
        let mut health = lock(&self.0.health);
        health.newest_s = time.map_or(health.newest_s, decoded_s);
        if health.queued_bytes >= MAX_BYTES {
            health.hole = Some((SLOW_DISK.into(), health.newest_s));
            return;
        }
        drop(health);
        let record = files::encode_piece(label, piece, fps, jump);
        self.0.send(Entry::Piece(label, record, time.map(|time| (time, piece.is_key))));
    }
}

impl PieceLog for Appender {
    fn add_untimed(&self, number: u64, piece: &Piece) {
        self.append(Label { number, is_timed: false }, piece, 0.0, None);
    }

    fn add_timed(&self, number: u64, Timed { piece, fps, jump }: &Timed) {
        self.append(Label { number, is_timed: true }, piece, *fps, *jump);
    }
}

/// Keeps the input of one frame in its log, until the frame would itself outlast the process.
#[derive(Clone)]
pub struct Claim {
    log: Arc<StreamLog>,
    take: TakeId,
    from_s: f64,
    until_s: f64,
}

impl Claim {
    /// Its log.
    pub fn log(&self) -> &Arc<StreamLog> {
        &self.log
    }

    /// Says that its frame, and each earlier one of the take, is in the spool or on two relays.
    pub fn release(self) {
        self.log.queue.send(Entry::Kept(self.take, self.until_s));
    }

    /// Logs a voice that has arrived so long `after` its frame's capture, until that is
    /// [released](StreamLog::release_voice).
    pub fn log_voice(&self, after: TimeDelta, voice: &Voice) {
        self.log
            .queue
            .send(Entry::Voice(files::encode_voice(self.from_s + after.as_secs(), voice)));
    }
}
