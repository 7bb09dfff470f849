//! The thread that fills a log, as fast as its stream arrives and however far behind its readers are.
//!
//! So the stream's newest moment is always known, and a second decoder can begin there while the first works
//! through a backlog.

use std::io::{self, Read};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, TryLockError, Weak};
use std::thread;
use std::time::{Duration, Instant};

use super::cursor::Cursor;
use super::files::{self, Label};
use super::held::HeldRecord;
use super::log::{Inner, Shared, StreamLog};
use super::scratch::Scratch;
use super::segments::Place;
use super::share::{Record, Share};
use super::state::Room;
use super::writer::Entry;
use crate::input::demux::{Container, Piece};
use crate::input::push::{Held, MAX_BYTES, Timed, TimedPieces, undecoded};

/// How long a stop waits for the thread that fills a log, which may be held up by a disk.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(5);

impl StreamLog {
    /// Starts to take a camera's bytes apart. They are reserved for a [live tiler](Self::lend_live).
    ///
    /// `arrived` tells when the bytes that were last read had arrived, counted from any moment, if that is known.
    pub fn accept(
        &self,
        container: Container,
        stream: impl Read + Send + 'static,
        arrived: impl Fn() -> Option<Duration> + Send + 'static,
    ) {
        self.0.lock().state.reserve(true);
        drop(
            self.receive(
                container,
                TimedPieces::new(container, Box::new(stream), Box::new(arrived)),
            ),
        );
    }

    /// Starts to read a stream, and returns a cursor at its start.
    pub(in crate::input) fn receive(&self, container: Container, pieces: TimedPieces) -> Cursor {
        self.receive_releasable(container, pieces).0
    }

    /// The same, and also returns the pieces that will wait on their way into it.
    pub(in crate::input) fn receive_releasable(
        &self,
        container: Container,
        mut pieces: TimedPieces,
    ) -> (Cursor, Waiting) {
        self.0.change(|inner| inner.state.begin(container));
        let log = self.0.clone();
        // A crash would otherwise lose the pieces that wait for the clock.
        let write = move |number, piece: &Piece| {
            let timed = Timed { piece: piece.clone(), fps: 0.0, jump: None };
            log.lock().write(Entry::Piece(Label { number, is_timed: false }, timed.into()));
        };
        pieces.log = self.is_recorded().then(|| Box::new(write) as _);
        let log = self.0.clone();
        let hold = move |held: Held| log.lock().write(Entry::Held(HeldRecord::new(&held)));
        pieces.held_log = self.is_recorded().then(|| Box::new(hold) as _);
        let pieces = Arc::new(Mutex::new(pieces));
        let waiting = Waiting { pieces: Arc::downgrade(&pieces), log: self.0.clone() };
        let cursor = self.spawn(move |intake| {
            TimedPieces::read_all(&pieces, |timed, has_sound| intake.add(timed, has_sound))?;
            let failure = pieces.lock().expect("nothing panics with it").failure.take();
            intake.log.lock().failure = failure;
            Some(())
        });
        (cursor, waiting)
    }

    /// A cursor for some pictures that have yet to be recorded.
    pub(in crate::input) fn read_again(&self, pictures_s: &Range<f64>) -> Cursor {
        let reader = self.0.lock().state.read(pictures_s);
        Cursor::new(&self.0, reader)
    }

    /// The same for pieces that its folder has.
    pub(in crate::input) fn replay(
        &self,
        container: Container,
        mut pieces: impl Iterator<Item = io::Result<Timed>> + Send + 'static,
    ) -> Cursor {
        self.0.lock().state.container = Some(container);
        self.spawn(move |intake| {
            pieces.try_for_each(|next| {
                let timed = next.map_err(|error| intake.log.lock().failure = Some(error)).ok()?;
                // Waiting for sound takes no time here.
                intake.add(timed, true)
            })
        })
    }

    /// The same for a share that comes over a `link` from another log.
    pub(in crate::input) fn borrow(
        &self,
        share: &Share,
        link: impl Read + Send + 'static,
    ) -> Cursor {
        self.0.change(|inner| inner.state.borrow(share));
        self.spawn(|intake| intake.read_link(link, false))
    }

    /// Reads a backlog from a `link` into its folder, to be recorded from there as after a crash. Unless all of it
    /// gets there, its lender gives it to another tiler, so none is kept. It fails, with the reason for people, if
    /// the folder does not take it.
    pub fn borrow_backlog(&self, share: &Share, link: impl Read) -> Result<(), String> {
        self.0.change(|inner| {
            inner.state.borrow(share);
            inner.state.reserve(false);
        });
        Intake::new(&self.0).read_link(link, true);
        while self.0.lock().queued_bytes > 0 {
            thread::sleep(Duration::from_millis(10));
        }
        let hole = self.0.lock().hole.as_ref().map(|(why, _)| why.clone());
        let is_kept = hole.is_none() && self.0.lock().state.is_whole();
        if is_kept {
            self.leave_rest()
        } else {
            self.discard()
        }
        hole.map_or(Ok(()), Err)
    }

    fn spawn(&self, read: impl FnOnce(&mut Intake) -> Option<()> + Send + 'static) -> Cursor {
        let reader = self.0.lock().state.read_all();
        let mut intake = Intake::new(&self.0);
        thread::spawn(move || read(&mut intake));
        Cursor::new(&self.0, reader)
    }
}

/// The pieces that have been read, and wait for the other track or for the clock.
pub struct Waiting {
    pieces: Weak<Mutex<TimedPieces>>,
    log: Arc<Shared>,
}

impl Waiting {
    /// Adds them to their log at once, unless that is full. They need no room, since they are in memory already.
    pub fn release(&self) {
        let (Some(pieces), began) = (self.pieces.upgrade(), Instant::now()) else { return };
        let mut pieces = loop {
            // The thread that has the lock may be waiting for this one to play some of the log.
            let may_wait = || !self.log.lock().state.is_full && began.elapsed() < RELEASE_TIMEOUT;
            match pieces.try_lock() {
                Ok(pieces) => break pieces,
                Err(TryLockError::WouldBlock) if may_wait() => {
                    thread::sleep(Duration::from_millis(1));
                }
                Err(_) => return,
            }
        };
        let announces_sound = pieces.announces_sound();
        for timed in pieces.release() {
            push(&self.log, self.log.lock(), timed, announces_sound);
        }
    }
}

/// Adds a piece to a `log` that is locked as `inner`.
fn push(log: &Shared, mut inner: MutexGuard<Inner>, timed: Timed, announces_sound: bool) {
    if let Some(time) = timed.piece.shown_at().filter(|_| !inner.state.has_ended) {
        inner.books.iter().filter_map(Weak::upgrade).for_each(|books| books.receive(time));
    }
    inner.bitrate.add(&timed.piece);
    inner.state.announces_sound = announces_sound;
    inner.state.push(Instant::now(), timed);
    inner.flush();
    drop(inner);
    log.wake();
}

/// Adds pieces to a log, whose stream ends when this is dropped.
struct Intake {
    log: Arc<Shared>,
    scratch: Scratch,
}

impl Intake {
    fn new(log: &Arc<Shared>) -> Self {
        Self { log: log.clone(), scratch: Scratch::default() }
    }

    /// Adds a piece, once there is room for it. None if no more is wanted.
    fn add(&mut self, timed: Timed, announces_sound: bool) -> Option<()> {
        let mut inner = self.log.lock();
        loop {
            if !inner.state.is_wanted() || inner.is_dropped {
                return None;
            }
            match inner.state.room(Instant::now()) {
                Room::Nothing => break,
                Room::Wait => inner = self.log.wait(inner),
                Room::Store(name, pieces) => {
                    drop(inner);
                    let extent = self.scratch.write(&files::encode_segment(&pieces));
                    inner = self.log.lock();
                    match extent {
                        Some(extent) => inner.state.store(name, Place::Scratch(extent.into())),
                        None if inner.state.give_up(name) => {}
                        None => inner = self.log.wait(inner),
                    }
                }
            }
        }
        push(&self.log, inner, timed, announces_sound);
        Some(())
    }

    /// Reads a share to its end. One that is not live `awaits_disk`, and ends where its folder fails.
    fn read_link(&mut self, mut link: impl Read, awaits_disk: bool) -> Option<()> {
        loop {
            while awaits_disk && self.log.lock().queued_bytes > MAX_BYTES / 2 {
                thread::sleep(Duration::from_millis(10));
            }
            if awaits_disk && self.log.lock().hole.is_some() {
                return None;
            }
            // A link that breaks ends its share, as a camera's connection does.
            match Record::read(&mut link).ok()? {
                Record::Piece(timed, announces_sound) => self.add(timed, announces_sound)?,
                Record::EndsAt(picture_s) => self.log.change(|inner| {
                    inner.state.end_share_at(picture_s);
                    inner
                        .books
                        .iter()
                        .filter_map(Weak::upgrade)
                        .for_each(|it| it.end_before(undecoded(picture_s)));
                }),
                Record::Promotion(picture_s, note) => self.log.change(|inner| {
                    inner.state.note_promotion(picture_s);
                    inner.promotion = Some(note);
                }),
                Record::Talk(talk) => self.log.lock().state.talk.inherit(Instant::now(), talk),
                Record::Whole => {
                    self.log.lock().state.note_whole();
                    return Some(());
                }
            }
        }
    }
}

impl Drop for Intake {
    fn drop(&mut self) {
        self.log.change(|inner| inner.state.has_ended = true);
    }
}
