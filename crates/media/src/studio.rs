//! Encoding in real time: when each frame is taken, and when a new take begins.

use std::collections::VecDeque;
use std::fmt;
use std::time::Duration;

use panorelay_proto::quantity::{Time, TimeDelta};
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, TakeId, Unit};

use crate::sizer::Sizer;
use crate::{Advance, Encoder, Error, Format, Source};

/// A frame later than this is not worth catching up with: the clock slips instead.
const MAX_LAG: TimeDelta = TimeDelta::ms(100);
/// If the clock slips by this much within [`SLIP_WINDOW`], the user should hear of it.
const NOTABLE_SLIP: TimeDelta = TimeDelta::ms(1000);
const SLIP_WINDOW: TimeDelta = TimeDelta::ms(10_000);

/// Gives frames their capture times, and waits for each.
pub struct Pace {
    clock: fn() -> Time,
    span: TimeDelta,
    due: Option<Time>,
    slipped: TimeDelta,
}

impl Pace {
    /// One frame every `span` of `clock`, from the first that is asked for.
    pub fn new(clock: fn() -> Time, span: TimeDelta) -> Self {
        Self { clock, span, due: None, slipped: TimeDelta::ZERO }
    }

    /// Waits until the next frame is due, and returns that moment.
    pub fn wait(&mut self) -> Time {
        let now = (self.clock)();
        let mut due = self.due.unwrap_or(now);
        if now - due > MAX_LAG {
            self.slipped += now - due;
            due = now;
        }
        std::thread::sleep(Duration::from_micros((due - now).0.max(0) as u64));
        self.due = Some(due + self.span);
        due
    }
}

/// What a studio has for the camera.
#[derive(Debug)]
pub enum Step {
    /// A take begins.
    Take(Take),
    /// The present take's next frame.
    Frame(Vec<Unit>),
    /// Something to tell the user.
    Notice(Notice),
    /// The source has ended.
    End,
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
    /// The size changes, in a new take.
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
            Self::Slow => {
                write!(out, "Playing slower than real time: the machine or the input is too slow")
            }
        }
    }
}

/// Turns a source into takes and frames, in real time.
pub struct Studio {
    source: Box<dyn Source>,
    sizer: Sizer,
    pace: Pace,
    stamped: bool,
    postponed: bool,
    /// None between takes.
    encoder: Option<Encoder>,
    next_take: TakeId,
    notices: VecDeque<Notice>,
    measured: bool,
    stalled: bool,
    /// When slipping is next judged; never again, once it has been reported.
    slip_check: Time,
}

impl Studio {
    /// Takes are numbered from `first_take`, and are no larger than `format`.
    pub fn new(
        source: Box<dyn Source>,
        format: Format,
        first_take: TakeId,
        clock: fn() -> Time,
    ) -> Self {
        Self {
            source,
            sizer: Sizer::new(format, rayon::current_num_threads()),
            pace: Pace::new(clock, TimeDelta::secs(1.0 / format.fps)),
            stamped: false,
            postponed: false,
            encoder: None,
            next_take: first_take,
            notices: VecDeque::new(),
            measured: false,
            stalled: false,
            slip_check: clock() + SLIP_WINDOW,
        }
    }

    /// Keeps to the format, even if frames are then late.
    pub fn keep_size(&mut self) {
        self.sizer.fix();
    }

    /// While `postponed`, the present take goes on at its size, late if need be.
    pub fn postpone_resizing(&mut self, postponed: bool) {
        self.postponed = postponed;
    }

    /// Burns a [`stamp`](crate::stamp) into every picture.
    pub fn stamp(&mut self) {
        self.stamped = true;
    }

    /// Waits for whatever comes next, for a few seconds at most. A frame's tracks each have a
    /// keyframe every `spacing` frames, or as the footage calls for if there is none.
    pub fn step(&mut self, spacing: impl Into<Option<Frame>>) -> Result<Step, Error> {
        if let Some(notice) = self.notices.pop_front() {
            return Ok(Step::Notice(notice));
        }
        let Some(encoder) = &mut self.encoder else { return self.begin_take().map(Step::Take) };
        match self.source.advance()? {
            Advance::Ended => Ok(Step::End),
            Advance::Stalled => {
                self.stalled = true;
                Ok(Step::Notice(Notice::Stalled))
            }
            Advance::Frame => {
                let pace = &mut self.pace;
                let captured = match self.source.due() {
                    Some(due) => (pace.clock)() - TimeDelta::secs(due.elapsed().as_secs_f64()),
                    None => pace.wait(),
                };
                if std::mem::take(&mut self.stalled) {
                    self.notices.push_back(Notice::Resumed);
                }
                let began = (pace.clock)();
                let units = encoder.encode(&*self.source, captured, spacing)?;
                self.review(began);
                Ok(Step::Frame(units))
            }
        }
    }

    /// Begins a take. [`Self::step`] does so by itself whenever one is needed.
    pub fn begin_take(&mut self) -> Result<Take, Error> {
        let (id, format) = (self.next_take, self.sizer.format());
        let encoder = Encoder::new(id, &format, &mut *self.source, self.stamped)?;
        self.next_take = TakeId(id.0 + 1);
        self.pace = Pace::new(self.pace.clock, self.pace.span);
        Ok(self.encoder.insert(encoder).take().clone())
    }

    /// Takes stock after a frame whose encoding `began` then.
    fn review(&mut self, began: Time) {
        let (now, from) = ((self.pace.clock)(), self.sizer.format());
        if !self.postponed
            && let Some(verdict) = self.sizer.note(now - began)
        {
            if !std::mem::replace(&mut self.measured, true) {
                self.notices
                    .push_back(Notice::Capacity { load: verdict.load, format: verdict.capacity });
            }
            if verdict.changed {
                self.notices.push_back(Notice::Resized { from, to: self.sizer.format() });
                self.encoder = None;
                return;
            }
        }
        if now >= self.slip_check {
            let slow = std::mem::take(&mut self.pace.slipped) > NOTABLE_SLIP;
            self.notices.extend(slow.then_some(Notice::Slow));
            self.slip_check = if slow { Time::NEVER } else { now + SLIP_WINDOW };
        }
    }
}
