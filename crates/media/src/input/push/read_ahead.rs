//! Reads a stream as fast as it arrives, however far behind its decoder is.
//!
//! So its newest moment is always known, and a second decoder can begin there while the first works
//! through a backlog. Each decoder has a queue of its own.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Instant;

use super::books::Books;
use super::holdback::MAX_LAG;
use super::spill::{Spill, Spilled};
use super::timed::{MAX_BYTES, MAX_SKEW, Timed, TimedPieces, ticks};
use crate::input::demux::{Kind, Piece, SECOND};

/// How far beyond its share a decoder is fed, since pictures are not decoded in the order in which they are shown.
const OVERLAP: i64 = SECOND;

/// A piece, whose bytes may be on disk.
struct Entry {
    timed: Timed,
    spilled: Option<Spilled>,
}

/// Entries, and the memory that they take.
#[derive(Clone, Default)]
struct Entries {
    entries: VecDeque<Arc<Entry>>,
    bytes: usize,
}

impl Entries {
    fn push(&mut self, entry: &Arc<Entry>) {
        self.bytes += entry.timed.piece.weight();
        self.entries.push_back(entry.clone());
    }

    fn pop(&mut self) -> Option<Arc<Entry>> {
        self.entries.pop_front().inspect(|entry| self.bytes -= entry.timed.piece.weight())
    }
}

#[derive(Default)]
struct State {
    /// Each decoder's queue by its number, with the time at which its share ends, if it does.
    queues: BTreeMap<u64, (Entries, Option<i64>)>,
    forks: u64,
    /// For each kind, what a new decoder needs: the pictures since the last keyframe, and their sound.
    recent: [Entries; 2],
    /// For each kind, the time of the newest packet.
    newest: [Option<i64>; 2],
    announces_sound: bool,
    /// The frame rate, and the time at which that last rose or sound last began.
    fps: f64,
    changed: i64,
    /// Whether the camera is being held up, since there is no room for more.
    is_full: bool,
    has_ended: bool,
    /// The time beyond which nothing is read, once the stream is no longer wanted.
    wanted_until: Option<i64>,
    failure: Option<io::Error>,
}

impl State {
    fn add(&mut self, entry: Entry) {
        let entry = Arc::new(entry);
        let piece = &entry.timed.piece;
        let newest = &mut self.newest[piece.kind as usize];
        let begins_sound = |&time: &i64| newest.is_none_or(|last| time - last > MAX_SKEW);
        let is_faster = std::mem::replace(&mut self.fps, entry.timed.fps) != entry.timed.fps;
        let changed =
            piece.time_of(Kind::Sound).filter(begins_sound).or(piece.time.filter(|_| is_faster));
        self.changed = changed.unwrap_or(self.changed);
        *newest = piece.time.or(*newest);
        for (entries, until) in self.queues.values_mut() {
            if until.is_none_or(|until| *newest <= Some(until + OVERLAP)) {
                entries.push(&entry);
            }
        }
        let [pictures, sound] = &mut self.recent;
        let key = pictures.entries.front().and_then(|it| it.timed.piece.time);
        if (piece.is_key && piece.time != key) || pictures.bytes > 4 * MAX_BYTES {
            *pictures = Entries::default();
        }
        match piece.kind {
            Kind::Picture if piece.is_key || !pictures.entries.is_empty() => pictures.push(&entry),
            Kind::Picture => {}
            Kind::Sound => sound.push(&entry),
        }
        let needed = key.into_iter().chain(self.newest[1]).min().map(|it| it - OVERLAP);
        while sound.bytes > MAX_BYTES
            || sound.entries.front().is_some_and(|it| it.timed.piece.time < needed)
        {
            sound.pop();
        }
    }

    /// Whether nothing more will come for a queue whose share lasts `until` then.
    fn has_passed(&self, until: Option<i64>) -> bool {
        let [picture, sound] = self.newest;
        let is_past = |until: i64| {
            let is_heard = sound.is_none_or(|it| it > until) || picture > Some(until + MAX_LAG);
            is_heard && picture > Some(until + OVERLAP)
        };
        self.has_ended || until.is_some_and(is_past)
    }

    /// The memory that the newest decoder's queue takes. None once there is no decoder.
    fn queued_bytes(&self) -> Option<usize> {
        self.queues.values().next_back().map(|(entries, until)| until.map_or(entries.bytes, |_| 0))
    }
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    changed: Condvar,
    books: Arc<Books>,
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.wait_while(|_| false)
    }

    fn wait_while(&self, condition: impl FnMut(&mut State) -> bool) -> MutexGuard<'_, State> {
        let state = self.state.lock().and_then(|state| self.changed.wait_while(state, condition));
        state.expect("nothing panics with it")
    }

    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let outcome = change(&mut self.lock());
        self.changed.notify_all();
        outcome
    }
}

/// The thread that reads.
struct Producer {
    shared: Arc<Shared>,
    spill: Spill,
    /// When the stream began, and its time then.
    began: Option<(Instant, i64)>,
}

impl Producer {
    /// Reads until the stream ends, or no decoder is left.
    fn run(mut self, pieces: impl Iterator<Item = io::Result<Timed>>) -> Option<()> {
        // While there is a backlog, the pieces of a picture are joined, since each takes some memory.
        let mut open: Option<Timed> = None;
        for next in pieces {
            let Ok(next) = next.map_err(|error| self.shared.lock().failure = Some(error)) else {
                break;
            };
            if let Some(open) = open.as_mut().filter(|open| is_more_of(&open.piece, &next.piece)) {
                open.piece.bytes.extend(next.piece.bytes);
                continue;
            }
            open.replace(next).map_or(Some(()), |timed| self.add(timed))?;
            if self.shared.lock().queued_bytes()? < MAX_BYTES / 2 {
                self.add(open.take()?)?;
            }
        }
        self.add(open?)
    }

    fn add(&mut self, mut timed: Timed) -> Option<()> {
        self.began = self.began.or(timed.piece.time.map(|time| (Instant::now(), time)));
        let (queued_bytes, newest) = {
            let state = self.shared.lock();
            let newest = state.newest[Kind::Picture as usize];
            let is_wanted = state.wanted_until.is_none_or(|until| newest <= Some(until));
            (state.queued_bytes().filter(|_| is_wanted), newest)
        };
        // A stream that is far ahead of the wall clock is no backlog, but a file that is sent too fast.
        let limit = self.began.map(|(at, time)| time + ticks(at.elapsed().as_secs_f64()) + MAX_LAG);
        let is_for_disk = queued_bytes? >= MAX_BYTES / 2 && newest <= limit;
        let spilled = is_for_disk.then(|| self.spill.write(&timed.piece.bytes)).flatten();
        if spilled.is_some() {
            timed.piece.bytes = Vec::new();
        }
        let lacks_room = |state: &mut State| {
            state.is_full = state.queued_bytes() >= Some(MAX_BYTES);
            state.is_full
        };
        let mut state = self.shared.wait_while(lacks_room);
        if let Some(time) = timed.piece.shown_at().filter(|_| !state.has_ended) {
            self.shared.books.receive(time);
        }
        self.shared.books.note_arrival(&timed.piece);
        state.add(Entry { timed, spilled });
        drop(state);
        self.shared.changed.notify_all();
        Some(())
    }
}

impl Drop for Producer {
    fn drop(&mut self) {
        self.shared.change(|state| state.has_ended = true);
    }
}

fn is_more_of(open: &Piece, next: &Piece) -> bool {
    next.time.is_none() && next.kind == open.kind && open.bytes.len() < MAX_BYTES / 16
}

/// What one decoder has yet to be given.
pub struct Queue(Tap);

impl Queue {
    /// Starts to read a stream.
    pub fn start(mut pieces: TimedPieces) -> Self {
        let shared = Arc::<Shared>::default();
        let told = shared.clone();
        let next = move || {
            let next = pieces.next();
            told.lock().announces_sound = pieces.announces_sound();
            next.map(Ok).or_else(|| pieces.failure.take().map(Err))
        };
        Self::spawn(shared, std::iter::from_fn(next))
    }

    /// Starts to read pieces that were logged.
    pub fn replay(
        pieces: impl Iterator<Item = io::Result<Timed>> + Send + 'static,
        books: Books,
    ) -> Self {
        let shared = Arc::new(Shared { books: books.into(), ..Shared::default() });
        // Waiting for sound takes no time here.
        shared.lock().announces_sound = true;
        Self::spawn(shared, pieces)
    }

    fn spawn(
        shared: Arc<Shared>,
        pieces: impl Iterator<Item = io::Result<Timed>> + Send + 'static,
    ) -> Self {
        shared.lock().queues.insert(0, Default::default());
        let producer = Producer { shared: shared.clone(), spill: Spill::default(), began: None };
        std::thread::spawn(move || producer.run(pieces));
        Self(Tap { shared, number: 0 })
    }

    /// Waits for the next piece. None at the end of the stream, or of this queue's share.
    pub fn next(&mut self) -> Option<Timed> {
        let Tap { shared, number } = &self.0;
        let is_dry = |state: &mut State| {
            let (queued, until) = &state.queues[number];
            queued.entries.is_empty() && !state.has_passed(*until)
        };
        let entry = shared.wait_while(is_dry).queues.get_mut(number)?.0.pop()?;
        shared.changed.notify_all();
        let mut timed = entry.timed.clone();
        if let Some(spilled) = &entry.spilled {
            timed.piece.bytes =
                spilled.read().map_err(|error| shared.lock().failure = Some(error)).ok()?;
        }
        Some(timed)
    }

    pub fn tap(&self) -> &Tap {
        &self.0
    }
}

impl Drop for Queue {
    fn drop(&mut self) {
        self.0.shared.change(|state| state.queues.remove(&self.0.number));
    }
}

/// Lets other threads see how far a [`Queue`]'s stream has arrived, and divide it.
#[derive(Clone)]
pub struct Tap {
    shared: Arc<Shared>,
    number: u64,
}

impl Tap {
    pub fn books(&self) -> &Arc<Books> {
        &self.shared.books
    }

    pub fn announces_sound(&self) -> bool {
        self.shared.lock().announces_sound
    }

    /// The time of the newest picture that has arrived.
    pub fn newest(&self) -> Option<i64> {
        self.shared.lock().newest[Kind::Picture as usize]
    }

    /// The time of the newest change that needs another take.
    pub fn changed(&self) -> i64 {
        self.shared.lock().changed
    }

    /// Another queue, which begins with the newest keyframe. None if that is not the camera's present.
    pub fn fork(&self) -> Option<Queue> {
        self.shared.change(|state| {
            let [pictures, sound] = &state.recent;
            // A decoder is left at a change, so one that began before it would never reach the present.
            let key = pictures.entries.front()?.timed.piece.time?;
            if key + OVERLAP / 4 < state.changed || state.is_full || state.has_ended {
                return None;
            }
            let (mut entries, mut sound) = (Entries::default(), sound.entries.iter().peekable());
            for picture in &pictures.entries {
                while let Some(earlier) =
                    sound.next_if(|it| it.timed.piece.time <= picture.timed.piece.time)
                {
                    entries.push(earlier);
                }
                entries.push(picture);
            }
            sound.for_each(|later| entries.push(later));
            state.forks += 1;
            state.queues.insert(state.forks, (entries, None));
            Some(Queue(Self { shared: self.shared.clone(), number: state.forks }))
        })
    }

    /// Ends this queue's share at a time.
    pub fn end_at(&self, time: i64) {
        self.shared.change(|state| state.queues.get_mut(&self.number).map(|it| it.1 = Some(time)));
    }

    /// Has every queue end once it is dry, since nothing more is wanted of the stream.
    pub fn end_now(&self) {
        self.shared.change(|state| {
            state.has_ended = true;
            state.wanted_until = state.newest[Kind::Picture as usize].map(|it| it + OVERLAP);
        });
    }

    /// Has the stream end before its next picture.
    pub fn stop_reading(&self) {
        self.shared.change(|state| {
            state.wanted_until = state.newest[Kind::Picture as usize].map(|it| it - 1)
        });
    }

    /// Why the stream, or its backlog on disk, could not be read to its end.
    pub fn take_failure(&self) -> Option<io::Error> {
        self.shared.lock().failure.take()
    }
}
