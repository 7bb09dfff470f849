//! The rules of a log: what it keeps, where, and for whom. It is handed the time, and does no I/O.
//!
//! A segment stays while a reader has yet to get it, while a decoder that began now would need it, and, if the
//! stream is recorded, while it has times that are not covered. A log that has accepted its stream lends shares to
//! tilers (`lending`, `backlogs`), and one that has been lent a share says what has become of it
//! (`borrowing`). A `standby` reads the stream without a share, until it is promoted.

mod backlogs;
mod borrowing;
mod lending;
mod shares;
mod standby;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use panorelay_proto::unit::TakeId;

pub use self::shares::ReaderId;
use self::shares::{Borrowed, Lent};
use super::coverage::{Coverage, Gap, least_sound_s};
use super::files::{Label, LogSetup, MARGIN_S, Stretch};
use super::position::{Next, OVERLAP, Position};
use super::segments::{Place, SEGMENT_BYTES, Segment, Segments};
use super::talk::Talk;
use super::writer::Entry;
use crate::input::demux::{Container, Kind};
use crate::input::push::{MAX_BYTES, MAX_LAG, Timed, decoded_s, ticks, undecoded};

/// The most memory that a log's segments take. The oldest beyond it are on a disk alone. With the one that a
/// reader has loaded again, a backlog takes 32 MiB.
const MAX_MEMORY: usize = (32 << 20) - 2 * SEGMENT_BYTES;

/// A camera from which nothing has come for so long is not sending.
const SILENCE: Duration = Duration::from_millis(500);

/// What has to happen before a log takes another piece.
pub enum Room {
    Nothing,
    /// These pieces, of the segment with this name, must be [stored](State::store) or [given up](State::give_up).
    Store(i64, Vec<Arc<Timed>>),
    /// Readers must get on.
    Wait,
}

/// One log.
pub struct State {
    pub setup: LogSetup,
    /// None until its stream has begun.
    pub container: Option<Container>,
    /// Whether it has a folder, and whether its pieces are written there. Those of a backlog are there already.
    has_folder: bool,
    is_recorded: bool,
    pub segments: Segments,
    coverage: Coverage,
    /// The pictures before this time are of a stream that has been deleted.
    erased_s: f64,
    readers: BTreeMap<ReaderId, Position>,
    next_reader: u64,
    lent: Lent,
    borrowed: Borrowed,
    pub(super) talk: Talk,
    /// When its first timed piece came, and that piece's time.
    began: Option<(Instant, i64)>,
    /// When its newest one came.
    arrived_at: Option<Instant>,
    pub announces_sound: bool,
    /// Whether the camera is being held up, since there is no room for more.
    pub is_full: bool,
    pub has_ended: bool,
    /// The time beyond which nothing is read, once the stream is no longer wanted.
    wanted_until: Option<i64>,
    /// What is to be done to its folder, in order.
    pub entries: Vec<Entry>,
}

/// The times of the pieces that have some pictures.
fn times_of(pictures_s: &Range<f64>) -> Range<i64> {
    // Far beyond any stream, and far from an overflow.
    let time = |time_s: f64| undecoded(time_s.clamp(-1e12, 1e12));
    time(pictures_s.start)..time(pictures_s.end)
}

impl State {
    pub fn new(setup: LogSetup, has_folder: bool) -> Self {
        Self {
            setup,
            container: None,
            has_folder,
            is_recorded: false,
            segments: Segments::default(),
            coverage: Coverage::default(),
            erased_s: f64::MIN,
            readers: BTreeMap::new(),
            next_reader: 0,
            lent: Lent::default(),
            borrowed: Borrowed::default(),
            talk: Talk::default(),
            began: None,
            arrived_at: None,
            announces_sound: false,
            is_full: false,
            has_ended: false,
            wanted_until: None,
            entries: Vec::new(),
        }
    }

    /// Begins a stream that is arriving.
    pub fn begin(&mut self, container: Container) {
        self.container = Some(container);
        self.is_recorded = self.has_folder;
        self.write(Entry::Begin(container, self.setup));
    }

    fn write(&mut self, entry: Entry) {
        self.entries.extend(self.has_folder.then_some(entry));
    }

    /// Whether anyone wants another piece.
    pub fn is_wanted(&self) -> bool {
        let newest = self.segments.newest[Kind::Picture as usize];
        let is_read = !self.readers.is_empty() || self.lent.is_lender;
        is_read && self.wanted_until.is_none_or(|until| newest <= Some(until))
    }

    /// Whether its camera is sending.
    pub fn is_arriving(&self, now: Instant) -> bool {
        !self.has_ended && self.arrived_at.is_some_and(|at| now - at < SILENCE)
    }

    /// What must be done before the next piece.
    pub fn room(&mut self, now: Instant) -> Room {
        // A stream that is far ahead of the wall clock is no backlog, but a file that is sent too fast.
        let limit = self.began.map(|(at, time)| time + ticks((now - at).as_secs_f64()) + MAX_LAG);
        let is_early = self.segments.newest[Kind::Picture as usize] > limit;
        let open = self.readers.values().filter(|it| it.until.is_none());
        let unread = || open.map(|it| it.unread(&self.segments)).min();
        self.is_full = is_early && unread() >= Some(MAX_BYTES as u64);
        if self.is_full {
            return Room::Wait;
        }
        if self.segments.memory > MAX_MEMORY {
            self.trim();
            self.segments.unload(|_, memory| memory > MAX_MEMORY);
        }
        if self.segments.memory <= MAX_MEMORY {
            return Room::Nothing;
        }
        let whole = self.segments.iter().filter(|it| !self.segments.is_open(it));
        let mut held = whole.filter_map(|it| Some(Room::Store(it.name, it.pieces.clone()?)));
        held.next().unwrap_or(Room::Nothing)
    }

    /// Notes where a whole segment can be read again.
    pub fn store(&mut self, name: i64, place: Place) {
        self.segments.store(name, place);
    }

    /// Drops a segment that no disk takes, so that the live stream goes on. False if a reader still needs it.
    pub fn give_up(&mut self, name: i64) -> bool {
        let is_read = |it: &Segment| self.readers.values().any(|reader| reader.needs(it));
        let shown = self.segments.iter().find(|it| it.name == name).map(|it| it.shown.clone());
        self.is_full = self.segments.retain(|it| it.name != name || is_read(it)).is_empty();
        let is_owed = !self.is_full && self.is_recorded && self.lent.is_lender;
        self.lent.dropped.extend(shown.filter(|_| is_owed).unwrap_or_default());
        !self.is_full
    }

    /// Adds the stream's next piece.
    pub fn push(&mut self, now: Instant, timed: Timed) {
        let container = self.container.expect("its stream has begun");
        self.began = self.began.or(timed.piece.time.map(|time| (now, time)));
        self.arrived_at = Some(now);
        let label = Label { number: self.segments.count, is_timed: true };
        let timed = Arc::new(timed);
        if let Some(name) = self.segments.push(now, container, timed.clone()) {
            self.trim();
            self.entries.extend(self.is_recorded.then_some(Entry::Segment(name)));
        }
        self.entries.extend(self.is_recorded.then_some(Entry::Piece(label, timed)));
    }

    /// Drops the segments that nobody needs, and frees the memory of those that only a disk need have.
    fn trim(&mut self) {
        let (mut needed, margin) = (BTreeSet::new(), ticks(MARGIN_S));
        let newest = self.segments.newest[Kind::Picture as usize].unwrap_or(0);
        let standby_s = self.is_standing_by().then(|| self.borrowed.played_s.unwrap_or(f64::MIN));
        let live_from = self.lent.live_from_s.or(standby_s).map(|it| times_of(&(it..it)).start);
        let from = live_from.unwrap_or(newest).min(newest);
        // Earlier segments have sound that belongs to the keyframe's pictures.
        let key = self.segments.key_for(from).map(|it| it.time - OVERLAP);
        let sounding = self.segments.iter().filter(|it| Some(it.times.end) > key && key.is_some());
        needed.extend(sounding.map(|it| it.numbers.start));
        self.segments.need(from..i64::MAX, &mut needed);
        let is_read = |it: &Segment| self.readers.values().any(|reader| reader.needs(it));
        needed.extend(self.segments.iter().filter(|it| is_read(it)).map(|it| it.numbers.start));
        self.segments.unload(|it, _| !needed.contains(&it.numbers.start));
        for gap in self.open_gaps().iter().filter(|_| self.is_recorded) {
            let Range { start, end } = times_of(&gap.pictures_s);
            self.segments.need(start - margin..end + margin, &mut needed);
        }
        let spent = self.segments.retain(|it| needed.contains(&it.numbers.start));
        self.entries.extend(spent.into_iter().filter(|_| self.is_recorded).map(Entry::Remove));
    }

    /// The gaps that have a picture, or are long enough to have sound that matters.
    fn open_gaps(&self) -> Vec<Gap> {
        let mut gaps = self.coverage.gaps();
        gaps.retain(|it| {
            it.pictures_s.end - it.pictures_s.start > MARGIN_S || self.has_content(it)
        });
        gaps
    }

    /// Whether a gap has a picture, or sound that is worth recording.
    fn has_content(&self, Gap { pictures_s, after, resumes_s }: &Gap) -> bool {
        let sound_s = self.segments.newest[1].map_or(f64::MIN, decoded_s).min(pictures_s.end);
        let has_sound = sound_s - pictures_s.start > least_sound_s(pictures_s, after.as_ref());
        (resumes_s.is_some() && has_sound) || self.segments.has_picture(&times_of(pictures_s))
    }

    /// Up to when the stream is covered, but for moments between one take and the next.
    pub fn kept_until_s(&self) -> f64 {
        let gaps = self.coverage.gaps().into_iter().map(|it| it.pictures_s);
        gaps.into_iter().find(|it| it.end - it.start > MARGIN_S).map_or(f64::MAX, |it| it.start)
    }

    /// The time of the newest picture.
    pub fn newest_s(&self) -> f64 {
        decoded_s(self.segments.newest[Kind::Picture as usize].unwrap_or(0))
    }

    fn half_frame_s(&self) -> f64 {
        0.5 / self.segments.fps.max(0.1)
    }

    /// Notes that a take has begun to encode one more `frame`, which is the whole of that stretch.
    pub fn note_encoded(&mut self, frame: Stretch) {
        let kept_s =
            self.coverage.stretches.get(&frame.take.id).map_or(frame.from_s, |it| it.kept_s);
        self.note_take(Stretch { kept_s, ..frame });
    }

    /// Takes in how far a take has come.
    fn note_take(&mut self, news: Stretch) {
        if news.from_s >= self.erased_s {
            let stretch = self.coverage.extend(news).clone();
            self.write(Entry::Stretch(stretch.into()));
        }
    }

    /// Notes that a take's frames up to a time would outlast the process.
    pub fn note_kept(&mut self, take: TakeId, kept_s: f64) {
        if let Some(stretch) = self.coverage.stretches.get(&take) {
            self.note_take(Stretch { kept_s, ..stretch.clone() });
        }
    }

    /// Notes that some pictures need no recording from this log.
    pub fn settle(&mut self, pictures_s: Range<f64>) {
        let all = self.coverage.settle(pictures_s).to_vec();
        self.write(Entry::Settled(all));
    }

    /// Forgets the stream so far, since its recording has been deleted, and ends every reader and loan. What comes
    /// from now on is the stream that `setup` names.
    pub fn erase(&mut self, setup: LogSetup) {
        let last_s = self.segments.last_shown.map(decoded_s);
        let from_s = last_s.map_or(f64::MIN, |it| it + self.half_frame_s());
        let own = self.coverage.settled.take().unwrap_or_default();
        self.coverage = Coverage { settled: Some(own), ..Coverage::default() };
        self.erased_s = from_s;
        self.readers.clear();
        self.lent.erase(from_s);
        self.talk.erase();
        // Until its folder has no take, the old name keeps a crash from recording any of it.
        self.settle(f64::MIN..from_s);
        self.write(Entry::Erase);
        self.rename(setup);
        self.trim();
    }

    /// Has what comes from now on be recorded as another stream.
    pub fn rename(&mut self, setup: LogSetup) {
        self.setup = setup;
        let container = self.container.filter(|_| self.is_recorded);
        self.entries.extend(container.map(|it| Entry::Begin(it, setup)));
    }

    /// Adds a reader of all that has come, and will.
    pub fn read_all(&mut self) -> ReaderId {
        self.add_reader(Position::default())
    }

    /// Adds a reader of some pictures, and of what a decoder needs for them.
    pub fn read(&mut self, pictures_s: &Range<f64>) -> ReaderId {
        let times = times_of(pictures_s);
        // The first picture is up to a frame after the start, and may itself be a keyframe.
        let first = self.segments.iter().flat_map(|it| &it.shown).filter(|&&it| it >= times.start);
        let first = first.min().copied().filter(|it| it - times.start < OVERLAP / 4);
        let key = self.segments.key_for(first.unwrap_or(times.start));
        let mut position =
            key.map_or_else(Position::default, |it| Position::at(&self.segments, it));
        position.until = (pictures_s.end < f64::MAX).then_some(times.end);
        self.add_reader(position)
    }

    /// Adds a reader that begins with the newest keyframe. None if that is not the camera's present.
    pub fn fork(&mut self) -> Option<ReaderId> {
        let key = self.segments.last_key()?;
        // A decoder is left at a change, so one that began before it would never reach the present.
        let is_present = key.time + OVERLAP / 4 >= self.segments.changed && !self.is_full;
        let is_open = !self.has_ended && self.borrowed.until_s.is_none();
        (is_present && is_open).then(|| self.add_reader(Position::at(&self.segments, key)))
    }

    fn add_reader(&mut self, position: Position) -> ReaderId {
        self.next_reader += 1;
        self.readers.insert(ReaderId(self.next_reader), position);
        ReaderId(self.next_reader)
    }

    /// A reader's place. None once it has been ended.
    pub fn position(&mut self, reader: ReaderId) -> Option<&mut Position> {
        self.readers.get_mut(&reader)
    }

    /// Moves a reader on.
    pub fn advance(&mut self, reader: ReaderId) -> Next {
        let position = self.readers.get_mut(&reader);
        position.map_or(Next::End, |it| it.advance(&self.segments, self.has_ended))
    }

    pub fn remove_reader(&mut self, reader: ReaderId) {
        self.readers.remove(&reader);
    }

    /// Has every reader end once it has all that has come, since nothing more is wanted of the stream.
    pub fn end_now(&mut self) {
        self.borrowed.cut_s = self.borrowed.cut_s.or((!self.is_whole()).then(|| self.newest_s()));
        self.has_ended = true;
        self.wanted_until = self.segments.newest[Kind::Picture as usize].map(|it| it + OVERLAP);
    }

    /// Has the stream end before its next picture.
    pub fn stop_reading(&mut self) {
        self.wanted_until = self.segments.newest[Kind::Picture as usize].map(|it| it - 1);
    }
}
