//! Where a replay is in its recording, and how the user's commands and the clock move that.

use std::ops::Range;

use panorelay_proto::replay::{Cue, Missing, Outline, SavedTake, lead_frames};
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, TakeId};
use panorelay_proto::units::Time;
use serde::{Deserialize, Serialize};

use super::clock::Clock;

/// What the user does to a replay. Nothing is shown until the first seek.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Command {
    /// Goes to the first saved frame of a take from this one on, or else to its last.
    Seek(TakeId, Frame),
    /// Pauses, or plays on.
    Paused(bool),
    /// Plays so many times as fast.
    Speed(u8),
}

/// What a replay is doing.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Position {
    /// The recorded take.
    pub take: TakeId,
    /// The frame that is shown, or else that is waited for.
    pub frame: Frame,
    /// Whether it waits for a relay.
    pub is_loading: bool,
    /// Whether it shows the last frame of a recording that is over.
    pub is_at_end: bool,
    /// Whether any relay answers.
    pub is_served: bool,
    /// The frames that it has stopped at, because no relay can send them.
    pub missing: Option<Missing>,
}

/// What has been played since the last seek.
pub(super) struct Playing {
    pub cue: Cue,
    /// The take as it is sent.
    pub take: Take,
    pub clock: Clock,
    shown: Option<Frame>,
}

impl Playing {
    /// Since when the clock has stood at the frame that is shown.
    pub fn still_since(&self) -> Option<Time> {
        let Clock::Standing(frame, since) = self.clock else { return None };
        (self.shown == Some(frame)).then_some(since)
    }
}

#[derive(Default)]
pub(super) struct Player {
    outline: Option<Outline>,
    pub playing: Option<Playing>,
    pub missing: Option<Missing>,
    /// The frames of a take that a relay has last said that this viewer may not play.
    pub withheld: Option<(TakeId, Range<Frame>)>,
    is_paused: bool,
    speed: u8,
}

impl Player {
    /// Keeps an outline, and returns whether it is news. A relay's may be older than another's.
    pub fn on_outline(&mut self, outline: &Outline) -> bool {
        let progress =
            |it: &Outline| (it.takes.iter().map(|take| take.saved.len()).sum::<usize>(), it.ended);
        let is_news = outline.takes.iter().all(|it| it.take.is_valid())
            && self.outline.as_ref().is_none_or(|known| progress(known) < progress(outline));
        if is_news {
            self.outline = Some(outline.clone());
        }
        is_news
    }

    pub fn obey(&mut self, now: Time, command: Command) {
        let here = self.position();
        match command {
            Command::Seek(take, frame) => self.seek(now, take, frame),
            Command::Paused(is_paused) => {
                self.is_paused = is_paused;
                if let Some((playing, here)) = self.playing.as_mut().zip(here).filter(|_| is_paused)
                {
                    playing.clock = Clock::Standing(here.frame, now);
                }
            }
            Command::Speed(speed) => {
                self.speed = speed;
                here.inspect(|here| self.seek(now, here.take, here.frame));
            }
        }
    }

    /// The frame to show now, of those that `has_come`. While the clock stands, that is always its own.
    pub fn poll(&mut self, now: Time, has_come: impl Fn(Frame) -> bool) -> Option<Frame> {
        if let Some((take, frames)) = self.withheld.clone()
            && self.position().is_some_and(|it| it.take == take && frames.contains(&it.frame))
        {
            self.seek(now, take, frames.end);
        }
        let Playing { cue, mut clock, ref take, shown } = *self.playing.as_ref()?;
        let ([SavedTake { saved, .. }, later @ ..], interval) =
            (self.takes_from(cue.take), take.frame_interval())
        else {
            return None;
        };
        let mut timed = clock.poll(now, interval, &has_come);
        let still =
            Some(clock.frame()).filter(|&it| matches!(clock, Clock::Standing(..)) && has_come(it));
        if let Some(frame) = still.filter(|_| !self.is_paused) {
            if let Some(next) = later.first().filter(|_| shown == still && frame + 1 >= saved.end())
            {
                self.seek(now, next.take.id, 0);
                return None;
            }
            let mut reserve = (frame + 1..=frame + lead_frames(take).div_ceil(2))
                .take_while(|&it| saved.contains(it) && self.missing_at(cue.take, it).is_none());
            timed = reserve.all(&has_come).then_some((frame, now));
        }
        if let Some(timed @ (frame, _)) = timed {
            clock = Clock::after(timed, interval, saved).unwrap_or(Clock::Standing(frame, now));
        }
        let (playing, frame) = (self.playing.as_mut()?, timed.map(|(frame, _)| frame).or(still));
        (playing.clock, playing.shown) = (clock, frame.or(shown));
        self.missing.take_if(|it| it.take == cue.take && has_come(it.frames.end.saturating_sub(1)));
        frame
    }

    pub fn position(&self) -> Option<Position> {
        let playing = self.playing.as_ref()?;
        let (take, is_still) = (playing.cue.take, playing.still_since().is_some());
        let (frame, stands) = match playing.clock {
            Clock::Standing(frame, _) => (frame, true),
            Clock::Running(next, _) => (playing.shown.unwrap_or(next), false),
        };
        let is_at_end = is_still
            && self.outline.as_ref()?.ended
            && matches!(self.takes_from(take), [last] if frame + 1 >= last.saved.end());
        let missing = self.missing_at(take, frame).filter(|_| stands && !is_still).cloned();
        let is_loading = stands && missing.is_none() && !(is_still && self.is_paused) && !is_at_end;
        Some(Position { take, frame, is_loading, is_at_end, is_served: true, missing })
    }

    fn seek(&mut self, now: Time, take: TakeId, frame: Frame) {
        let [SavedTake { take: recorded, saved, .. }, ..] = self.takes_from(take) else { return };
        let frame = saved.next_from(frame).unwrap_or(saved.end().saturating_sub(1));
        let (speed, clock) = (self.speed.max(1), Clock::Standing(frame, now));
        let number = TakeId(self.playing.as_ref().map_or(1, |it| it.cue.number.0 + 1));
        let cue = Cue { number, take, speed };
        let sent = cue.apply(recorded);
        // A step forward goes on from the chains that the viewer holds.
        let is_step = |it: &&mut Playing| {
            (it.cue.take, it.cue.speed) == (take, speed)
                && frame.checked_sub(it.clock.frame()).is_some_and(|by| by <= lead_frames(&sent))
        };
        match self.playing.as_mut().filter(is_step) {
            Some(playing) => playing.clock = clock,
            None => self.playing = Some(Playing { cue, take: sent, clock, shown: None }),
        }
    }

    /// A take of the outline, and those that follow it.
    fn takes_from(&self, take: TakeId) -> &[SavedTake] {
        let takes = self.outline.as_ref().map_or(&[][..], |it| &it.takes);
        &takes[takes.iter().position(|it| it.take.id == take).unwrap_or(takes.len())..]
    }

    fn missing_at(&self, take: TakeId, frame: Frame) -> Option<&Missing> {
        self.missing.as_ref().filter(|it| it.take == take && it.frames.contains(&frame))
    }
}
