//! Encoding in real time: when each frame is taken, and at what size.

use std::collections::VecDeque;
use std::fmt;
use std::time::Duration;

use panorelay_proto::room::Voice;
use panorelay_proto::unit::{Header, TakeId, Unit};
use panorelay_proto::units::{Time, TimeDelta};

use crate::adapter::ResolutionAdapter;
use crate::encode::Content;
use crate::input::HURRY;
use crate::note::Note;
use crate::{
    Advance, Claim, Error, Fisheye, Format, Jump, JumpLog, Losses, Original, OriginalChain,
    Settings, Source, SphereEncoder, VoiceInbox, VoiceQueue,
};

/// The most frames that are encoded at once. With more, the oldest would be too late to show.
const MAX_PENDING: usize = 3;
/// A frame later than this is not worth catching up with: the clock slips instead.
const MAX_LAG: TimeDelta = TimeDelta::ms(100);
/// If the clock slips by this much within [`SLIP_WINDOW`], the user should hear of it.
const NOTABLE_SLIP: TimeDelta = TimeDelta::ms(1000);
const SLIP_WINDOW: TimeDelta = TimeDelta::ms(10_000);

/// Gives frames their capture times, and waits for each.
pub struct Pace {
    clock: fn() -> Time,
    interval: TimeDelta,
    due: Option<Time>,
    slipped: TimeDelta,
    /// Time that frames have yet to make up for.
    debt: TimeDelta,
}

impl Pace {
    /// One frame every `interval` of `clock`, from the first that is asked for.
    pub fn new(clock: fn() -> Time, interval: TimeDelta) -> Self {
        Self { clock, interval, due: None, slipped: TimeDelta::ZERO, debt: TimeDelta::ZERO }
    }

    /// Waits until the next frame is due, and returns that moment.
    pub fn wait(&mut self) -> Time {
        let now = (self.clock)();
        let mut due = self.due.unwrap_or(now);
        if now - due > MAX_LAG {
            let lost = if self.debt > TimeDelta::ZERO { &mut self.debt } else { &mut self.slipped };
            *lost += now - due;
            due = now;
        }
        std::thread::sleep(Duration::from_micros((due - now).0.max(0) as u64));
        let gain = self.debt.min(self.interval * (1.0 - 1.0 / f64::from(HURRY)));
        self.debt -= gain;
        self.due = Some(due + self.interval - gain);
        due
    }

    /// Has the next frames make up for a `wait` that is just over, if that was long.
    fn make_up_for(&mut self, wait: TimeDelta) {
        if wait > NOTABLE_SLIP {
            (self.debt, self.due) = (self.debt + wait, None);
        }
    }
}

/// What a [`LiveEncoder`] has for the camera.
#[derive(Debug)]
pub enum Step {
    /// The take's next frame, whole.
    Frame(Vec<Unit>),
    /// Something to tell the user.
    Notice(Notice),
    /// A later take is to go live. The steps that are left give a backlog, which only a recording needs.
    /// They may be taken on another thread, and their work has a low priority.
    Overtaken,
    /// The source has ended.
    End,
}

/// What has gone into a frame, and would be lost with it.
#[derive(Default)]
pub struct Ingredients {
    /// What keeps its input in a log, if it is in one.
    pub claim: Option<Claim>,
    /// How many packets it carries of the voices in the inbox.
    pub voices: usize,
    /// How much later than their arrival its take puts voices, since its frames are late.
    pub voice_lag: TimeDelta,
    /// Its [time in its stream](Source::stream_time_s), if it has one of its own.
    pub stream_time_s: Option<f64>,
    /// How far the pictures' timestamps have skipped ahead just before it, without a gap in that time.
    pub skipped_s: f64,
    /// Its unit of the camera's own stream, which viewers may take in place of tiles.
    pub original: Option<Unit>,
}

/// Something to tell the user.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Notice {
    /// Said once, when the first frames have been timed.
    Capacity {
        /// The share of each frame's time that encoding takes.
        load: f64,
        /// What this machine would be comfortable with.
        format: Format,
    },
    /// The size changes. The take goes on.
    Resized {
        /// The size until now.
        from: Format,
        /// The size from now.
        to: Format,
    },
    /// The source gives no pictures.
    Stalled,
    /// It gives them again, in the same take.
    Resumed,
    /// Frames leave more slowly than they should play, and no smaller size would help.
    Slow,
    /// The source has lost pictures or sound, of a kind that it had not lost before.
    Lost(Losses),
    /// The source's timestamps have jumped.
    Jump(Jump),
    /// The source's pictures have begun to look like dual fisheye.
    Fisheye(Fisheye),
}

impl fmt::Display for Notice {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let size = |format: &Format| format.size();
        match self {
            Self::Capacity { load, format } => write!(
                out,
                "Encoding takes {:.0}% of each frame's time; this machine can keep up with about {}",
                load * 100.0,
                size(format)
            ),
            Self::Resized { from, to } if to.width < from.width => {
                write!(out, "Cannot keep up with {}: lowering to {}", size(from), size(to))
            }
            Self::Resized { to, .. } => {
                write!(out, "There is CPU to spare: raising to {}", size(to))
            }
            Self::Stalled => write!(out, "The input has stalled: waiting for it"),
            Self::Resumed => write!(out, "The input is back"),
            Self::Lost(losses) => write!(out, "Of the input, {losses}"),
            Self::Jump(jump) => write!(out, "In the input, {jump}"),
            Self::Fisheye(guess) => write!(out, "In the input, {guess}"),
            Self::Slow => {
                write!(out, "Playing slower than real time: the machine or the input is too slow")
            }
        }
    }
}

/// Turns a source into the frames of one take, in real time.
pub struct LiveEncoder {
    source: Box<dyn Source>,
    encoder: SphereEncoder,
    /// What it was begun with.
    setup: (Format, Settings),
    adapter: ResolutionAdapter,
    pace: Pace,
    /// When the next frame is expected. Until then, the frames before it are waited for.
    next_due: Time,
    /// When the last frame was captured.
    captured: Time,
    notices: VecDeque<Notice>,
    measured: bool,
    stalled: bool,
    is_stopped: bool,
    is_overtaken: bool,
    losses: Losses,
    jumps: JumpLog,
    fisheye: Option<Fisheye>,
    /// None unless voices are recorded.
    voices: Option<VoiceQueue>,
    /// What has gone into each frame that is being encoded, oldest first, and how far it is narrowed.
    pending: VecDeque<(Ingredients, Option<Original>, Option<Note>)>,
    originals: OriginalChain,
    ingredients: Ingredients,
    /// How the source ended, once it has. The frames that are pending still go out.
    ending: Option<Result<(), Error>>,
    /// When slipping is next judged; never again, once it has been reported.
    slip_check: Time,
}

impl LiveEncoder {
    /// Begins a take of at most the size of `format`.
    pub fn new(
        mut source: Box<dyn Source>,
        format: Format,
        id: TakeId,
        settings: Settings,
        clock: fn() -> Time,
    ) -> Result<Self, Error> {
        let mut adapter = ResolutionAdapter::new(format, rayon::current_num_threads());
        if settings.keep_size {
            adapter.fix();
        }
        let width = adapter.format().width;
        Ok(Self {
            encoder: SphereEncoder::at_width(id, &format, width, &mut *source, settings)?,
            setup: (format, settings),
            source,
            adapter,
            pace: Pace::new(clock, TimeDelta::secs(1.0 / format.fps)),
            next_due: clock(),
            captured: clock(),
            notices: VecDeque::new(),
            measured: false,
            stalled: false,
            is_stopped: false,
            is_overtaken: false,
            losses: Losses::default(),
            jumps: JumpLog::default(),
            fisheye: None,
            voices: None,
            pending: VecDeque::new(),
            originals: OriginalChain::default(),
            ingredients: Ingredients::default(),
            ending: None,
            slip_check: clock() + SLIP_WINDOW,
        })
    }

    /// Its take, its catalog and its budget.
    pub fn encoder(&mut self) -> &mut SphereEncoder {
        &mut self.encoder
    }

    /// Has its frames carry the voices in `inbox`, until its source ends or is overtaken. Later ones are left
    /// there for the next take.
    pub fn record_voices(&mut self, inbox: VoiceInbox) {
        self.voices = Some(VoiceQueue::new(inbox, self.pace.interval));
    }

    /// To be asked before each step, if it records voices: those that earlier tilers of its stream have heard and
    /// not saved, each after when that was. They belong in its inbox.
    pub fn inherit_voices(&mut self) -> Vec<(Time, Voice)> {
        let inbox = self.voices.as_ref().and_then(VoiceQueue::inbox);
        let (Some(inbox), Some(log)) = (inbox, self.source.log()) else { return Vec::new() };
        let (now, talk) = ((self.pace.clock)(), log.take_inheritance());
        if let Some((present_s, first)) = talk.present_s.zip(self.source.origin()) {
            let time_s = talk.from_s.map_or(first.time_s, |it| it.min(first.time_s));
            inbox.take_over(now - TimeDelta::secs(present_s - time_s), time_s);
        }
        talk.voices.into_iter().map(|(age, voice)| (now - age, voice)).collect()
    }

    /// Those of the frame that the last step has given.
    pub fn take_ingredients(&mut self) -> Ingredients {
        std::mem::take(&mut self.ingredients)
    }

    /// Takes no more from the source. The steps that are left give what has been taken, and then the end.
    /// A recorded take that is behind is [overtaken](Step::Overtaken) first, and ends with what has arrived.
    pub fn stop(&mut self) {
        self.is_stopped = true;
    }

    /// Ends the take with the frames that have been begun, and leaves the rest of the source to a
    /// [`Self::successor`]. Says whether there may be such a rest.
    pub fn cut(&mut self) -> bool {
        let has_rest = self.ending.is_none() && !self.is_stopped;
        if has_rest {
            self.voices.iter_mut().for_each(|it| it.close((self.pace.clock)()));
            self.ending = Some(Ok(()));
        }
        has_rest
    }

    /// Begins another take of the same source.
    pub fn successor(self, id: TakeId) -> Result<Self, Error> {
        let (format, settings) = self.setup;
        Self::new(self.source, format, id, settings, self.pace.clock)
    }

    /// Waits for whatever comes next, for a few seconds at most.
    pub fn step(&mut self) -> Result<Step, Error> {
        loop {
            if let Some(notice) = self.notices.pop_front() {
                return Ok(Step::Notice(notice));
            }
            let may_submit = self.ending.is_none() && self.encoder.pending() < MAX_PENDING;
            let until_due = (self.next_due - (self.pace.clock)()).as_secs().max(0.0);
            let timeout = may_submit.then(|| Duration::from_secs_f64(until_due));
            if let Some(mut units) = self.encoder.finish(timeout)? {
                let (ingredients, picture, note) = self.pending.pop_front().unwrap_or_default();
                let behind = ingredients.claim.as_ref().map_or(TimeDelta::ZERO, Claim::behind);
                let voices =
                    self.voices.as_mut().map_or(0, |it| it.add_with(note, behind, &mut units));
                let Header { take, frame, captured, .. } = units[0].header;
                let original = self.originals.next(picture, take, frame, captured);
                let voice_lag = self.voices.as_ref().map_or(TimeDelta::ZERO, VoiceQueue::lag);
                if let Some(claim) = ingredients.claim.as_ref().filter(|_| !self.is_overtaken) {
                    claim.note_present((self.pace.clock)() - captured + voice_lag);
                }
                self.ingredients = Ingredients { voices, voice_lag, original, ..ingredients };
                return Ok(Step::Frame(units));
            }
            match &mut self.ending {
                Some(_) if self.voices.as_ref().is_some_and(VoiceQueue::holds_voices) => {
                    // Nothing new has been captured, or relays would take the camera to be back.
                    self.submit_still(self.captured)?
                }
                Some(ending) => return std::mem::replace(ending, Ok(())).map(|()| Step::End),
                None => {
                    if self.advance()? == Advance::Overtaken {
                        return Ok(Step::Overtaken);
                    }
                }
            }
        }
    }

    /// Waits for the source, and acts on what comes of that.
    fn advance(&mut self) -> Result<Advance, Error> {
        let outcome = if !self.is_stopped || self.is_overtaken {
            self.source.advance()
        } else if self.voices.is_some() && self.source.end_after_backlog() {
            Ok(Advance::Overtaken)
        } else {
            Ok(Advance::Ended)
        };
        let advance = *outcome.as_ref().unwrap_or(&Advance::Ended);
        if matches!(advance, Advance::Stalled | Advance::Ended)
            && self.encoder.holds_sound(&*self.source)
        {
            // No other frame of that stream may come to carry it.
            self.submit_still((self.pace.clock)())?;
        }
        match advance {
            Advance::Frame => self.submit()?,
            Advance::Stalled => {
                self.stalled = true;
                self.notices.push_back(Notice::Stalled);
            }
            Advance::Overtaken => {
                self.is_overtaken = true;
                if !self.is_stopped {
                    self.encoder.move_to_background();
                }
            }
            Advance::Ended => self.ending = Some(outcome.map(drop)),
        }
        if matches!(advance, Advance::Overtaken | Advance::Ended) {
            self.voices.iter_mut().for_each(|voices| voices.close((self.pace.clock)()));
        }
        let (before, new) = (self.losses, self.source.take_losses());
        self.losses += new;
        if !new.is_empty() && self.losses.to_string() != before.to_string() {
            self.notices.push_back(Notice::Lost(self.losses));
        }
        Ok(advance)
    }

    fn submit_still(&mut self, captured: Time) -> Result<(), Error> {
        self.pending.push_back((Ingredients::default(), self.original(), self.narrowing()));
        self.captured = captured;
        self.encoder.submit(&*self.source, captured, Content::Still)
    }

    /// Starts to encode the source's present frame, once it is due.
    fn submit(&mut self) -> Result<(), Error> {
        let clock = self.pace.clock;
        let captured = match self.source.due() {
            // The first frame may have been due before the clock started, which no unit can say.
            Some(due) => (clock() - TimeDelta::secs(due.elapsed().as_secs_f64())).max(Time(0)),
            None => {
                self.pace.make_up_for(TimeDelta::secs(self.source.take_wait().as_secs_f64()));
                self.pace.wait()
            }
        };
        self.next_due = captured + self.pace.interval;
        if std::mem::take(&mut self.stalled) {
            self.notices.push_back(Notice::Resumed);
        }
        for &jump in self.source.origin().iter().flat_map(|origin| &origin.jumps) {
            let is_new = self.jumps.add((captured - Time(0)).as_secs(), jump);
            self.notices.extend(is_new.then_some(Notice::Jump(jump)));
            self.jumps.keep_latest(2);
        }
        if std::mem::replace(&mut self.fisheye, self.source.fisheye()).is_none() {
            self.notices.extend(self.fisheye.map(Notice::Fisheye));
        }
        let began = clock();
        self.encoder.submit(&*self.source, captured, Content::Picture)?;
        self.captured = captured;
        let stream_time_s = self.source.stream_time_s();
        let jumps = self.source.origin().into_iter().flat_map(|origin| &origin.jumps);
        let skipped_s = jumps.map(Jump::skipped_s).sum();
        let ingredients =
            Ingredients { claim: self.claim(), stream_time_s, skipped_s, ..Default::default() };
        self.pending.push_back((ingredients, self.original(), self.narrowing()));
        // A backlog keeps its size, however long it takes.
        if !self.is_overtaken {
            self.review(clock() - began);
        }
        Ok(())
    }

    /// The source's present picture as it was coded, unless that has more detail than the take may have.
    fn original(&self) -> Option<Original> {
        let (format, _) = self.setup;
        self.source.original().filter(|it| it.suits(&format)).cloned()
    }

    /// What a recording says of the present frame, if that has less than the take's width.
    fn narrowing(&self) -> Option<Note> {
        let width = self.adapter.format().width;
        (width < self.setup.0.width).then_some(Note::Narrowed(width))
    }

    /// The take's claim on the source's present frame, if that is logged.
    fn claim(&self) -> Option<Claim> {
        Some(self.source.log()?.claim(self.encoder.take(), self.source.origin()?))
    }

    /// Takes stock after a frame that took so long to paint.
    fn review(&mut self, painting: TimeDelta) {
        let from = self.adapter.format();
        // Painting and encoding overlap, and each slows the other when they compete for cores.
        let work = painting.max(TimeDelta::secs(self.encoder.work_s()));
        if let Some(assessment) = self.adapter.note(work) {
            if !std::mem::replace(&mut self.measured, true) {
                let (load, format) = (assessment.load, assessment.capacity);
                self.notices.push_back(Notice::Capacity { load, format });
            }
            if assessment.changed {
                let to = self.adapter.format();
                self.encoder.set_width(to.width, &mut *self.source);
                self.notices.push_back(Notice::Resized { from, to });
            }
        }
        let now = (self.pace.clock)();
        if now >= self.slip_check {
            let slow = std::mem::take(&mut self.pace.slipped) > NOTABLE_SLIP;
            self.notices.extend(slow.then_some(Notice::Slow));
            self.slip_check = if slow { Time::NEVER } else { now + SLIP_WINDOW };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "viewers are still behind")]
    fn known_issue_viewers_of_a_pipe_need_half_a_stall_to_catch_up() {
        let mut pace = Pace::new(|| Time(0), TimeDelta::secs(1.0));
        pace.make_up_for(TimeDelta::secs(30.0));
        while pace.wait() < Time(0) + TimeDelta::secs(1.0) {}
        assert!(pace.debt < TimeDelta::secs(1.0), "viewers are still behind");
    }
}
