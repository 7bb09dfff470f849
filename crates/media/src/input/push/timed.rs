//! A pushed stream's bytes, as pieces that the clock has timed.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read};
use std::sync::Mutex;
use std::time::Duration;

use super::sorter::{Held, Sorter};
use crate::Jump;
use crate::input::clock::{Clock, MAX_GAP_S, MAX_SKEW_S, Packet, Setting, Timer, TrueTimes};
use crate::input::demux::{Container, Demuxer, Kind, Piece, SECOND};

const READ_BYTES: usize = 64 << 10;
/// The most that any one stage keeps in memory: seconds of the fastest camera.
pub const MAX_BYTES: usize = 64 << 20;
/// Sound has stopped if there has been none for this long.
pub const MAX_SKEW: i64 = ticks(MAX_SKEW_S);
/// No picture is decoded more than so many before it is shown.
const MAX_REORDERED: f64 = 16.0;

/// Tells when the bytes that were last read had arrived, counted from any moment, if that is known.
pub type Arrivals = Box<dyn Fn() -> Option<Duration> + Send>;

/// A piece with its time, and what the clock knew then.
#[derive(Clone)]
pub struct Timed {
    pub piece: Piece,
    pub fps: f64,
    pub jump: Option<Jump>,
}

/// Is given each piece that has to wait for later ones, with its number and the camera's own timestamp.
pub type OnWaiting = Box<dyn Fn(u64, &Piece) + Send>;

/// Is told of the pieces that wait to be sorted.
pub type OnHeld = Box<dyn Fn(Held) + Send>;

/// Reads a stream.
pub struct TimedPieces {
    container: Container,
    stream: Box<dyn Read + Send>,
    arrivals: Arrivals,
    has_ended: bool,
    /// Why it has ended, if it could not be read.
    pub failure: Option<io::Error>,
    /// What has been read of a tag or packet that is not yet whole.
    partial: Vec<u8>,
    demuxer: Box<dyn Demuxer>,
    sorter: Option<Sorter>,
    pub held_log: Option<OnHeld>,
    clock: Box<dyn Timer>,
    /// Pieces that wait for the clock, each with whether the clock has been told of it.
    waiting: VecDeque<(Piece, bool)>,
    waiting_bytes: usize,
    /// How many pictures have been damaged or lost on their way, and are in no jump yet.
    damaged: u32,
    /// The time of the last picture that was placed.
    picture_time: Option<i64>,
    shown_after: i64,
    pub log: Option<OnWaiting>,
    /// How many pieces have been timed, and how many of those that wait the log has.
    timed: u64,
    logged_waiting: usize,
}

impl TimedPieces {
    pub fn new(container: Container, stream: Box<dyn Read + Send>, arrivals: Arrivals) -> Self {
        Self {
            container,
            stream,
            arrivals,
            has_ended: false,
            failure: None,
            partial: Vec::new(),
            demuxer: container.demuxer(),
            sorter: None,
            held_log: None,
            clock: Box::<Clock>::default(),
            waiting: VecDeque::new(),
            waiting_bytes: 0,
            damaged: 0,
            picture_time: None,
            shown_after: 0,
            log: None,
            timed: 0,
            logged_waiting: 0,
        }
    }

    /// Has it keep gaps of up to this length, as those of a file are.
    pub fn keeping_gaps(self, longest_s: f64) -> Self {
        let setting = Setting { longest_gap_s: Some(longest_s), ..Setting::default() };
        Self { clock: Box::new(Clock::new(setting)), ..self }
    }

    /// Has each piece wait for the other track, for up to so much of its own.
    pub fn sorting(self, patience: Duration) -> Self {
        let sorter =
            (!patience.is_zero()).then(|| Sorter::new(ticks(patience.as_secs_f64()), MAX_BYTES));
        Self { sorter, ..self }
    }

    /// One that is [given](Self::push) its bytes.
    pub fn without_reader(container: Container) -> Self {
        Self::new(container, Box::new(io::empty()), Box::new(|| None))
    }

    /// Whether the camera has said that it will send sound.
    pub fn announces_sound(&self) -> bool {
        self.demuxer.announces_sound()
    }

    /// Reads the stream, and gives `add` each piece, with whether sound is announced. None if that wants no more.
    /// The lock is free while it waits for bytes, so that another thread can [release](Self::release) pieces.
    pub fn read_all(
        shared: &Mutex<Self>,
        mut add: impl FnMut(Timed, bool) -> Option<()>,
    ) -> Option<()> {
        let lock = || shared.lock().expect("nothing panics with it");
        let (mut pieces, mut buffer) = (lock(), [0; READ_BYTES]);
        let mut stream = std::mem::replace(&mut pieces.stream, Box::new(io::empty()));
        loop {
            while let Some(timed) = pieces.pop() {
                add(timed, pieces.announces_sound())?;
            }
            if pieces.has_ended {
                return Some(());
            }
            pieces.log_waiting();
            drop(pieces);
            let read = stream.read(&mut buffer);
            pieces = lock();
            match read {
                Ok(len @ 1..) => pieces.push(&buffer[..len]),
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                ending => {
                    (pieces.failure, pieces.has_ended) = (ending.err(), true);
                    pieces.push(&[]);
                }
            }
        }
    }

    /// Takes the stream's next bytes.
    pub fn push(&mut self, bytes: &[u8]) {
        self.partial.extend_from_slice(bytes);
        let (mut rest, mut pieces) = (&self.partial[..], Vec::new());
        self.demuxer.split(&mut rest, &mut pieces);
        if self.has_ended {
            pieces.extend(std::iter::from_fn(|| self.demuxer.finish()));
        }
        self.partial.drain(..self.partial.len() - rest.len());
        if self.timed == 0 && self.waiting.is_empty() && self.demuxer.has_true_times() {
            self.clock = Box::<TrueTimes>::default();
        }
        self.admit(pieces, !self.has_ended);
    }

    /// Gives all pieces that wait for the other track or for the clock, as the stream's end would.
    pub fn release(&mut self) -> impl Iterator<Item = Timed> {
        self.admit(Vec::new(), false);
        std::iter::from_fn(|| self.place_next(false))
    }

    /// Has new pieces wait for the clock, and before that for the other track if they `may_wait`.
    fn admit(&mut self, pieces: Vec<Piece>, may_wait: bool) {
        let arrived_s = (self.arrivals)().map(|it| it.as_secs_f64());
        for piece in self.sort(pieces, may_wait) {
            self.enqueue(piece, arrived_s);
        }
    }

    /// Takes new pieces, and returns those that are to be timed next.
    fn sort(&mut self, pieces: Vec<Piece>, may_wait: bool) -> Vec<Piece> {
        let Some(sorter) = &mut self.sorter else { return pieces };
        pieces.into_iter().for_each(|piece| sorter.push(piece));
        let (may_wait, mut sorted) = (may_wait && self.demuxer.announces_sound(), Vec::new());
        while let Some((piece, index)) = sorter.pop(may_wait) {
            if let Some((log, index)) = self.held_log.as_ref().zip(index) {
                log(Held::Gone {
                    index,
                    number: self.timed + (self.waiting.len() + sorted.len()) as u64,
                });
            }
            sorted.push(piece);
        }
        sorted
    }

    fn enqueue(&mut self, piece: Piece, arrived_s: Option<f64>) {
        let is_new = piece.kind == Kind::Sound || piece.begins_picture;
        let stamp_s = piece.time.filter(|_| is_new).map(seconds);
        if let Some(stamp_s) = stamp_s {
            let (kind, length_s) = (piece.kind, piece.length.map(seconds));
            self.clock.push(Packet { kind, stamp_s, length_s, arrived_s });
        }
        self.waiting_bytes += piece.weight();
        self.waiting.push_back((piece, stamp_s.is_some()));
    }

    fn log_waiting(&mut self) {
        let Some(log) = &self.log else { return };
        let first = self.timed + self.logged_waiting as u64;
        for (number, (piece, _)) in (first..).zip(self.waiting.range(self.logged_waiting..)) {
            log(number, piece);
        }
        self.logged_waiting = self.waiting.len();
        if let Some((sorter, log)) = self.sorter.as_mut().zip(self.held_log.as_ref()) {
            sorter.log_waiting(log);
        }
    }

    /// The next piece, unless it must wait for more.
    pub fn pop(&mut self) -> Option<Timed> {
        self.place_next(!self.has_ended && self.waiting_bytes < MAX_BYTES)
    }

    fn place_next(&mut self, can_wait: bool) -> Option<Timed> {
        let placed = if self.waiting.front()?.1 { Some(self.clock.pop(can_wait)?) } else { None };
        let (mut piece, _) = self.waiting.pop_front()?;
        self.waiting_bytes -= piece.weight();
        // In whole milliseconds, which every container keeps.
        let (mut time, fps) =
            (placed.map(|it| ticks((it.time_s * 1e3).round() / 1e3)), self.clock.fps());
        if let Some(stamp) = piece.time_of(Kind::Picture) {
            self.damaged = self.damaged.saturating_add(self.demuxer.take_damaged(stamp));
            self.picture_time = time.or(self.picture_time);
            // A jump shows in this a few pictures before it shows in their decoding times.
            if (0..=ticks(MAX_GAP_S.max(MAX_REORDERED / fps))).contains(&piece.shown_after.abs()) {
                self.shown_after = piece.shown_after;
            }
            (time, piece.shown_after) = (self.picture_time, self.shown_after);
        }
        piece.time = time;
        self.container.restamp(&mut piece);
        let jump = placed.and_then(|it| it.jump.or_else(|| self.take_damage()));
        let timed = Timed { piece, fps, jump };
        (self.timed, self.logged_waiting) = (self.timed + 1, self.logged_waiting.saturating_sub(1));
        Some(timed)
    }

    fn take_damage(&mut self) -> Option<Jump> {
        (self.damaged > 0).then(|| Jump::damage(std::mem::take(&mut self.damaged)))
    }
}

/// Times the pieces that were waiting for the clock of a process that has crashed. They get a clock of
/// their own, which begins where that one had got to.
pub struct Continuation {
    pieces: TimedPieces,
    /// For each kind, the time of the last packet that the first clock timed, and its step from the one before.
    last: [Option<(i64, i64)>; 2],
    fps: Option<f64>,
    /// What is added to the second clock's times.
    offset: Option<i64>,
}

impl Continuation {
    pub fn new(container: Container) -> Self {
        let pieces = TimedPieces { has_ended: true, ..TimedPieces::without_reader(container) };
        Self { pieces, last: [None; 2], fps: None, offset: None }
    }

    /// Notes a piece that the first clock has timed.
    pub fn follow(&mut self, Timed { piece, fps, .. }: &Timed) {
        if let Some(time) = piece.time.filter(|_| piece.kind == Kind::Sound || piece.begins_picture)
        {
            let last = &mut self.last[piece.kind as usize];
            let usual_step = piece.length.unwrap_or(ticks(1.0 / fps));
            *last = Some((time, last.map_or(usual_step, |(before, _)| time - before)));
        }
        if self.fps.replace(*fps) != Some(*fps) {
            let setting = Setting { stated_fps: self.fps, ..Setting::default() };
            self.pieces.clock = Box::new(Clock::new(setting));
        }
    }

    /// Takes the next of those that it has not.
    pub fn push(&mut self, piece: Piece) {
        self.pieces.enqueue(piece, None);
    }

    /// Gives those in turn, once all have been taken.
    pub fn pop(&mut self) -> Option<Timed> {
        let Timed { mut piece, fps, jump } = self.pieces.pop()?;
        if let Some(time) = &mut piece.time {
            let last = self.last[piece.kind as usize].or(self.last.into_iter().flatten().next());
            *time += *self.offset.get_or_insert(last.map_or(0, |(last, step)| last + step - *time));
            self.pieces.container.restamp(&mut piece);
        }
        Some(Timed { piece, fps: self.fps.unwrap_or(fps), jump })
    }
}

pub fn seconds(ticks: i64) -> f64 {
    ticks as f64 / SECOND as f64
}

pub const fn ticks(seconds: f64) -> i64 {
    (seconds * SECOND as f64).round() as i64
}
