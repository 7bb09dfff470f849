//! Gives each voice that a camera hears its place in the recording, and a frame to carry it.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::{BufMut, Bytes};
use panorelay_proto::room::Voice;
use panorelay_proto::sound::{VOICE_HEADER_BYTES, write_waited};
use panorelay_proto::unit::{Frame, Track, Unit, UnitId};
use panorelay_proto::units::{Time, TimeDelta};

use crate::note::Note;
use crate::origin::Mark;
use crate::sound::{self, VOICE_FLAG};
use crate::{Backlog, Reading};

/// The packets in a second of four voices, with room to spare. Frames carry no more, since relays limit sound.
const PACKETS_A_SECOND: f64 = 250.0;
/// The most that is kept for frames yet to come: an hour of one voice.
const MAX_PACKETS: usize = 180_000;
/// A frame that is later than this comes after a gap, unless its stream goes on where it was.
const MAX_HICCUP: TimeDelta = TimeDelta::ms(2500);
/// A silence of this length ends what was being said.
const QUIET: TimeDelta = TimeDelta::ms(200);
/// A voice waits for a frame that ends at most this long before its place. A replay that seeks has no earlier ones.
const MAX_AHEAD: TimeDelta = TimeDelta::ms(250);
/// Frames that have not made up for a hiccup in this long never will.
const CATCH_UP_WITHIN: TimeDelta = TimeDelta::ms(40_000);
/// If a stream that comes from another tiler still arrives as late after this time, its camera has no backlog to
/// send. Its clock had stood still.
const CATCH_UP_TRIAL: TimeDelta = TimeDelta::ms(3000);
/// The voices that homes have kept for a take come this soon after its first frame.
const MISSED_WITHIN: TimeDelta = TimeDelta::ms(1000);
/// For how long a take says that it goes on from another tiler, since some of its frames may be lost.
const NOTED_FOR: TimeDelta = TimeDelta::ms(2000);

/// What an inbox holds.
#[derive(Debug, Default)]
struct Heard {
    packets: VecDeque<(Time, Voice)>,
    /// When the tiler that the take goes on from would have captured its next frame, and that frame's time in
    /// its stream.
    took_over_at: Option<(Time, f64)>,
}

/// The voices that a camera has heard, and that no take has taken. Clones are the same inbox.
#[derive(Clone, Debug, Default)]
pub struct VoiceInbox {
    heard: Arc<Mutex<Heard>>,
    /// Whether the time before its take's first frame is in an earlier take of the same stream.
    has_past: bool,
}

impl VoiceInbox {
    /// The voices of a backlog whose first frame is captured `now`.
    pub fn of_backlog(backlog: &Backlog, now: Time) -> Self {
        let inbox = Self { has_past: backlog.follows_kept_frames(), ..Self::default() };
        backlog.voices.iter().for_each(|(after, voice)| inbox.push(now + *after, voice.clone()));
        inbox
    }

    /// Drops all that no take has taken, since the recording that it was said in has been deleted.
    pub fn erase(&self) {
        *self.heard() = Heard::default();
    }

    /// Keeps a packet that arrived at `at`, on the clock of the frames' capture times.
    pub fn push(&self, at: Time, voice: Voice) {
        let packets = &mut self.heard().packets;
        if packets.len() < MAX_PACKETS {
            packets.push_back((at, voice));
        }
    }

    /// Notes that the take goes on from another tiler's, which would have captured the frame of a time in the stream
    /// `at` this one. Its frames are late by as much, so what has been said since belongs beside the first of them.
    pub fn take_over(&self, at: Time, time_s: f64) {
        self.heard().took_over_at = Some((at, time_s));
    }

    fn heard(&self) -> MutexGuard<'_, Heard> {
        self.heard.lock().expect("nothing panics with it")
    }
}

/// How much of the camera's time is left out before the frame with this unit of sound, whose time in its stream
/// would otherwise be `due_s`.
fn left_out(unit: &[u8], due_s: Option<f64>) -> TimeDelta {
    let skipped_s = Mark::of(unit).zip(due_s).map_or(0.0, |(it, due_s)| it.time_s - due_s);
    let undone_s = Note::all(unit).filter_map(|note| match note {
        Note::Jump(it) if it.reading == Reading::Undone => Some(it.size_s),
        _ => None,
    });
    TimeDelta::secs(undone_s.fold(skipped_s, f64::max))
}

/// The voices of one take.
///
/// Frames that are late still follow each other evenly in the recording. Voices that go on meanwhile are
/// put that much later, so that they do too, until the frames catch up or nobody speaks. If people speak
/// while the camera is away, the recording has a pause for that.
#[derive(Debug)]
pub struct VoiceQueue {
    inbox: VoiceInbox,
    /// Packets that wait for a frame, each after its place in the take and the first frame that followed it.
    placed: VecDeque<(TimeDelta, Frame, Voice)>,
    interval: TimeDelta,
    /// When the last frame was captured, where in its input it is from, and its place in the take.
    last_frame: Option<(Time, Option<Mark>)>,
    place: TimeDelta,
    /// When the last packet that was placed had arrived.
    last_heard: Time,
    /// How much later than their arrival voices are put, and when that was last next to nothing.
    lag: TimeDelta,
    in_step_at: Time,
    closed_at: Option<Time>,
    /// The time in the last frame's header, which the stills that end a take repeat.
    last_stamp: Option<Time>,
    /// The frames before this place say that it goes on from another tiler.
    goes_on_until: TimeDelta,
    /// By when its stream must have begun to catch up, and how late that arrived at first.
    trial: Option<(Time, TimeDelta)>,
}

impl VoiceQueue {
    /// One for a take whose frames are `interval` apart, and for the voices in an inbox that outlasts it.
    pub fn new(inbox: VoiceInbox, interval: TimeDelta) -> Self {
        Self {
            inbox,
            placed: VecDeque::new(),
            interval,
            last_frame: None,
            place: TimeDelta::ZERO,
            last_heard: Time(0),
            lag: TimeDelta::ZERO,
            in_step_at: Time(0),
            closed_at: None,
            last_stamp: None,
            goes_on_until: TimeDelta::ZERO,
            trial: None,
        }
    }

    /// Leaves to the next take whatever reaches the inbox from now on.
    pub(crate) fn close(&mut self, now: Time) {
        (self.inbox.heard, self.closed_at) = (Arc::new(Mutex::new(self.take_heard())), Some(now));
    }

    /// Empties the inbox.
    fn take_heard(&self) -> Heard {
        std::mem::take(&mut *self.inbox.heard())
    }

    /// Its inbox, until it is closed.
    pub(crate) fn inbox(&self) -> Option<&VoiceInbox> {
        Some(&self.inbox).filter(|_| self.closed_at.is_none())
    }

    /// How much later than their arrival it puts voices at present.
    pub(crate) fn lag(&self) -> TimeDelta {
        self.lag
    }

    /// Whether any voice still needs a frame.
    pub(crate) fn holds_voices(&self) -> bool {
        !self.placed.is_empty() || !self.inbox.heard().packets.is_empty()
    }

    /// Moves voices into one frame's unit of sound. A frame without that unit is given one.
    /// Returns how many packets it has moved.
    pub fn add_to(&mut self, units: &mut Vec<Unit>) -> usize {
        self.add_with(None, TimeDelta::ZERO, units)
    }

    /// The same for a frame that is so far `behind` what has arrived of its stream, and gives that unit a `note` too.
    pub(crate) fn add_with(
        &mut self,
        note: Option<Note>,
        behind: TimeDelta,
        units: &mut Vec<Unit>,
    ) -> usize {
        let find = |track| units.iter().position(|unit: &Unit| unit.header.track == track);
        let Some(base) = find(Track::BASE) else { return 0 };
        let (header, sound) = (units[base].header, find(Track::SOUND));
        let mut bytes = sound.map_or(sound::SILENT_UNIT.to_vec(), |at| units[at].bytes.to_vec());
        let Heard { packets: heard, took_over_at } = self.take_heard();
        let captured = match self.last_frame.zip(self.closed_at) {
            // The stills that end a take all have the time of its last picture, but follow all that was said.
            Some(((last, _), closed_at)) if header.captured <= last => {
                closed_at.max(last + self.interval)
            }
            _ => header.captured,
        };
        let first_heard = heard.front().map(|&(at, _)| at).filter(|_| took_over_at.is_none());
        let previous = self.last_frame.map(|(at, _)| at);
        self.inbox.has_past |= took_over_at.is_some();
        let due_s = took_over_at
            .map(|(_, time_s)| time_s + self.place.as_secs())
            .or(self.next_time_s(&bytes));
        let mut pause = self.note_frame(captured, &bytes, first_heard);
        if let Some((at, _)) = took_over_at {
            self.lag = (captured - at - self.place).max(TimeDelta::ZERO);
            (self.in_step_at, self.last_heard) = (captured, captured - self.lag + MISSED_WITHIN);
            self.trial = Some((captured + CATCH_UP_TRIAL, self.lag - behind));
            self.goes_on_until = self.place + NOTED_FOR;
        }
        // Frames that seemed late will not make up for time of which the camera has sent nothing.
        let trial = self
            .trial
            .take_if(|(until, _)| captured >= *until)
            .filter(|_| self.closed_at.is_none());
        let stays_late = trial.is_some_and(|(_, late)| self.lag - behind + QUIET > late);
        let gap =
            if stays_late { self.lag - behind } else { left_out(&bytes, due_s).min(self.lag) };
        if gap > MAX_HICCUP && pause == TimeDelta::ZERO {
            self.lag -= gap;
            pause = if heard.is_empty() && self.placed.is_empty() { pause } else { gap };
        }
        note.inspect(|it| it.write(&mut bytes));
        if self.place < self.goes_on_until {
            Note::VoicesGoOn.write(&mut bytes);
        }
        if pause > TimeDelta::ZERO {
            Note::Pause(pause.as_secs()).write(&mut bytes);
        }
        self.place += self.interval + pause;
        for (at, voice) in heard.into_iter().take(MAX_PACKETS - self.placed.len()) {
            // One that is handed on from an earlier take is only for those who were there when this one began.
            let (at, heard_by) = match previous.filter(|&it| at < it) {
                Some(_) if self.inbox.has_past => (at, 0),
                Some(previous) => (previous, 0),
                None => (at, header.frame),
            };
            self.placed.push_back((self.place + (at - captured) + self.lag, heard_by, voice));
            self.last_heard = self.last_heard.max(at);
        }
        let is_still = self.last_stamp.replace(header.captured) == Some(header.captured);
        let count = self.write(header.frame, is_still, &mut bytes);
        let id = UnitId { track: Track::SOUND, frame: header.frame };
        let unit = Unit::seal(header.take, id, None, header.captured, Bytes::from(bytes));
        match sound {
            Some(at) => units[at] = unit,
            None => units.insert(base + 1, unit),
        }
        count
    }

    /// The time in its stream at which the frame with this unit of sound is due, unless that is a new stream.
    fn next_time_s(&self, unit: &[u8]) -> Option<f64> {
        let (last, next) = (self.last_frame?.1?, Mark::of(unit)?);
        (last.stream == next.stream).then(|| last.time_s + self.interval.as_secs())
    }

    /// Notes the next frame, with its unit of sound, and when the first voice since the last one was heard.
    /// Returns the pause that goes before it.
    fn note_frame(&mut self, captured: Time, unit: &[u8], heard: Option<Time>) -> TimeDelta {
        let mark = Mark::of(unit);
        let (slip, is_unbroken) = match self.last_frame.replace((captured, mark)) {
            Some((last, earlier)) => {
                let is_same =
                    earlier.zip(mark).is_some_and(|(one, next)| one.stream == next.stream);
                (captured - last - self.interval, is_same && Note::all(unit).next().is_none())
            }
            None if self.inbox.has_past => (TimeDelta::ZERO, true),
            None => (heard.map_or(TimeDelta::ZERO, |at| captured - at), false),
        };
        let is_quiet = heard.is_none() && captured - self.last_heard > self.lag + QUIET;
        if is_quiet || captured - self.in_step_at > CATCH_UP_WITHIN + self.interval {
            self.lag = TimeDelta::ZERO;
        }
        if self.lag <= QUIET {
            self.in_step_at = captured;
        }
        if slip > MAX_HICCUP && !is_unbroken {
            return heard.map_or(TimeDelta::ZERO, |_| slip);
        }
        if !is_quiet {
            self.lag = (self.lag + slip).max(TimeDelta::ZERO);
        }
        TimeDelta::ZERO
    }

    /// Writes as many packets as one frame may carry. The stills that end a take carry a second's each.
    /// Returns how many those are.
    fn write(&mut self, frame: Frame, is_still: bool, unit: &mut Vec<u8>) -> usize {
        let span_s = self.interval.as_secs().max(if self.closed_at.is_some() { 1.0 } else { 0.0 });
        let is_due = |&(place, ..): &(TimeDelta, Frame, Voice)| {
            is_still || place <= self.place + self.interval + MAX_AHEAD
        };
        let due = self.placed.iter().rposition(is_due).map_or(0, |last| last + 1);
        let count = due.min((span_s * PACKETS_A_SECOND).ceil() as usize);
        let (mut later_ms, mut told) = (0, frame);
        for (place, heard_by, voice) in self.placed.drain(..count) {
            if std::mem::replace(&mut told, heard_by) != heard_by {
                write_waited(frame.saturating_sub(heard_by), unit);
            }
            let late_ms = (place - self.place).as_ms().round() as i64;
            // An export puts no voice before its take, unless a note says so.
            let is_before_take = self.inbox.has_past && place < self.interval && late_ms < later_ms;
            if is_before_take || i16::try_from(late_ms - later_ms).is_err() {
                later_ms = late_ms;
                Note::VoicesLater(later_ms as f64 / 1e3).write(unit);
            }
            unit.put_u16(VOICE_FLAG | (VOICE_HEADER_BYTES + voice.packet.len()) as u16);
            unit.put_u32(voice.from.0 as u32);
            unit.put_u32(voice.index);
            unit.put_i16((late_ms - later_ms) as i16);
            unit.put_slice(&voice.packet);
        }
        count
    }
}
