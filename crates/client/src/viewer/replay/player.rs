//! Where a replay is in its recording, and how the user's commands and the clock move that.

use std::collections::BTreeMap;
use std::ops::Range;

use panorelay_proto::recording::FrameSet;
use panorelay_proto::replay::{Cue, Missing, Outline, SavedTake, lead_frames};
use panorelay_proto::take::Take;
use panorelay_proto::unit::{Frame, TakeId};
use panorelay_proto::units::{Time, TimeDelta};
use serde::{Deserialize, Serialize};

use super::clock::Clock;

/// A take's last frame stands at least this long, since the next take discards what is still being decoded.
const LAST_FRAME: TimeDelta = TimeDelta::ms(200);
/// A frame whose sound has not come this long after the clock stopped is taken to have none.
const SOUND_TIMEOUT: TimeDelta = TimeDelta::ms(3000);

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
    /// Says that a frame's sound has come, and how long it takes. Only a program that plays sound does.
    Sound(Frame, Pace),
}

/// The time that the voices which a frame carries take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Pace {
    /// How much longer than its interval the frame stands, for what was said while the camera was away.
    pub hold_ms: u32,
    /// How long after the frame's start the last of them ends.
    pub lasts_ms: u32,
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
    /// The frames whose sound has come, from the one that is shown on.
    sounds: BTreeMap<Frame, Pace>,
    /// The last frame that was played since the user's last command, and when it and all voices are over.
    played: Option<(Frame, Time)>,
    /// Whether the clock stands at the last saved frame, which is not over yet.
    is_finishing: bool,
}

impl Playing {
    fn new(cue: Cue, take: Take, clock: Clock) -> Self {
        Self {
            cue,
            take,
            clock,
            shown: None,
            sounds: BTreeMap::new(),
            played: None,
            is_finishing: false,
        }
    }

    fn stop_at(&mut self, now: Time, frame: Frame) {
        (self.clock, self.played, self.is_finishing) = (Clock::Standing(frame, now), None, false);
    }

    /// Whether a frame's sound is yet to come. Nothing says which frames have any, so it goes by those before.
    fn awaits_sound(&self, now: Time, frame: Frame) -> bool {
        !self.sounds.contains_key(&frame)
            && self.sounds.range(..frame).next().is_some()
            && !matches!(self.clock, Clock::Standing(_, since) if now - since > SOUND_TIMEOUT)
    }

    /// Plays a frame that was due `at` this time, and moves the clock on to the next that is `saved`.
    fn play(&mut self, now: Time, (frame, at): (Frame, Time), saved: &FrameSet) {
        let interval = self.take.frame_interval();
        let pace = self.sounds.get(&frame).copied().unwrap_or_default();
        let [hold, lasts] = [pace.hold_ms, pace.lasts_ms].map(|ms| TimeDelta::ms(ms.into()));
        let own_end = at + (interval + hold).max(lasts).max(LAST_FRAME);
        let over_at = match self.played {
            Some((last, over_at)) if last == frame => over_at,
            earlier => earlier.map_or(own_end, |(_, over_at)| over_at.max(own_end)),
        };
        let next = Clock::after((frame, at + hold), interval, saved);
        self.played = Some((frame, over_at));
        self.is_finishing = next.is_none() && now < over_at;
        self.clock = next.unwrap_or(Clock::Standing(frame, now));
        self.sounds.retain(|&it, _| it >= frame);
    }

    /// Whether a frame has been played to its end, with all voices so far.
    fn has_finished(&self, now: Time, frame: Frame) -> bool {
        self.played.is_some_and(|(last, over_at)| last == frame && over_at <= now)
    }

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
    /// Takes in an outline, and returns the one that holds now if that is news. A relay's may be older than another's.
    pub fn on_outline(&mut self, outline: Outline) -> Option<Outline> {
        if !outline.takes.iter().all(|it| it.take.is_valid()) {
            return None;
        }
        let progress =
            |it: &Outline| (it.takes.iter().map(|take| take.saved.len()).sum::<usize>(), it.ended);
        let Some(known) = &mut self.outline else {
            return Some(self.outline.insert(outline).clone());
        };
        let count = known.takes.len();
        known.takes.retain(|it| !outline.deleted.contains(&it.take.id));
        if follows(&outline, known)
            || (progress(known) < progress(&outline) && !follows(known, &outline))
        {
            *known = outline;
        } else if known.takes.len() == count {
            return None;
        }
        Some(known.clone())
    }

    pub fn obey(&mut self, now: Time, command: Command) {
        let here = self.position();
        match command {
            Command::Seek(take, frame) => self.seek(now, take, frame),
            Command::Paused(is_paused) => {
                self.is_paused = is_paused;
                if let Some((playing, here)) = self.playing.as_mut().zip(here).filter(|_| is_paused)
                {
                    playing.stop_at(now, here.frame);
                }
            }
            Command::Speed(speed) => {
                self.speed = speed;
                here.inspect(|here| self.seek(now, here.take, here.frame));
            }
            Command::Sound(frame, pace) => {
                self.playing.iter_mut().for_each(|it| _ = it.sounds.insert(frame, pace));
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
        let cue = self.playing.as_ref()?.cue;
        let playing = self.playing.as_mut()?;
        let [SavedTake { saved, .. }, later @ ..] = takes_from(&self.outline, cue.take) else {
            self.seek(now, cue.take, 0);
            return None;
        };
        if saved.first().is_some_and(|first| playing.clock.frame() < first) {
            self.seek(now, cue.take, 0);
            return None;
        }
        let mut clock = playing.clock;
        let is_whole = |frame| has_come(frame) && !playing.awaits_sound(now, frame);
        let mut timed = clock.poll(now, playing.take.frame_interval(), is_whole);
        let still =
            Some(clock.frame()).filter(|&it| matches!(clock, Clock::Standing(..)) && has_come(it));
        if let Some(frame) = still.filter(|_| !self.is_paused) {
            let is_over = frame + 1 >= saved.end() && playing.has_finished(now, frame);
            if let Some(next) = later.first().filter(|_| is_over) {
                self.seek(now, next.take.id, 0);
                return None;
            }
            let missing = self.missing.as_ref().filter(|it| it.take == cue.take);
            let mut reserve =
                (frame..=frame + lead_frames(&playing.take).div_ceil(2)).take_while(|&it| {
                    it == frame
                        || (saved.contains(it)
                            && missing.is_none_or(|missing| !missing.frames.contains(&it)))
                });
            timed = reserve.all(is_whole).then_some((frame, now));
        }
        let frame = timed.map(|(frame, _)| frame).or(still);
        (playing.clock, playing.shown) = (clock, frame.or(playing.shown));
        timed.inspect(|&timed| playing.play(now, timed, saved));
        self.missing.take_if(|it| it.take == cue.take && has_come(it.frames.end.saturating_sub(1)));
        frame
    }

    pub fn position(&self) -> Option<Position> {
        let playing = self.playing.as_ref()?;
        let (take, is_still) = (playing.cue.take, playing.still_since().is_some());
        let (frame, stands) = match playing.clock {
            Clock::Standing(frame, _) => (frame, !playing.is_finishing),
            Clock::Running(next, _) => (playing.shown.unwrap_or(next), false),
        };
        let is_at_end = is_still
            && stands
            && self.outline.as_ref()?.ended
            && matches!(takes_from(&self.outline, take), [last] if frame + 1 >= last.saved.end());
        let missing = self.missing_at(take, frame).filter(|_| stands && !is_still).cloned();
        let is_loading = stands && missing.is_none() && !(is_still && self.is_paused) && !is_at_end;
        Some(Position { take, frame, is_loading, is_at_end, missing })
    }

    /// In place of a take that has been deleted, it goes to the start of the next, or else to the end.
    fn seek(&mut self, now: Time, take: TakeId, frame: Frame) {
        let takes = self.outline.as_ref().map_or(&[][..], |it| &it.takes);
        let place = (takes.iter().find(|it| it.take.id == take).zip(Some(frame)))
            .or(takes.iter().find(|it| it.take.id > take).zip(Some(0)))
            .or(takes.last().map(|it| (it, it.saved.end())));
        let Some((SavedTake { take: recorded, saved, .. }, frame)) = place else { return };
        let take = recorded.id;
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
            Some(playing) => playing.stop_at(now, frame),
            None => self.playing = Some(Playing::new(cue, sent, clock)),
        }
    }

    fn missing_at(&self, take: TakeId, frame: Frame) -> Option<&Missing> {
        self.missing.as_ref().filter(|it| it.take == take && it.frames.contains(&frame))
    }
}

/// Whether an outline is of the recording in which the last take of an `earlier`, deleted one has gone on.
fn follows(outline: &Outline, earlier: &Outline) -> bool {
    outline.takes.first().zip(earlier.takes.last()).is_some_and(|(first, last)| {
        first.take.id == last.take.id && first.saved.first() >= Some(last.saved.end())
    })
}

/// A take of an outline, and those that follow it.
fn takes_from(outline: &Option<Outline>, take: TakeId) -> &[SavedTake] {
    let takes = outline.as_ref().map_or(&[][..], |it| &it.takes);
    &takes[takes.iter().position(|it| it.take.id == take).unwrap_or(takes.len())..]
}

#[cfg(test)]
mod tests {
    use panorelay_proto::sample;

    use super::*;

    fn outline(takes: &[u64], deleted: Vec<TakeId>) -> Outline {
        let saved = |&id| SavedTake {
            take: Take { id: TakeId(id), ..sample::take() },
            saved: (0..90).into(),
            began_ms: 0,
            stalls_ms: Vec::new(),
        };
        Outline { takes: takes.iter().map(saved).collect(), ended: true, deleted }
    }

    fn player_at(frame: Frame) -> Player {
        let mut player = Player::default();
        player.on_outline(outline(&[1, 2], Vec::new()));
        player.obey(Time(0), Command::Seek(TakeId(1), frame));
        player
    }

    fn shown(player: &mut Player, ms: i64) -> Option<Frame> {
        player.poll(Time(0) + TimeDelta::ms(ms), |_| true)
    }

    #[test]
    fn the_last_frame_of_a_take_stands_before_the_next_take() {
        let mut player = player_at(89);
        assert_eq!(
            [0, 100, 300, 301].map(|ms| shown(&mut player, ms)),
            [Some(89), Some(89), None, Some(0)]
        );
    }

    #[test]
    fn a_frame_stands_while_its_backlog_of_speech_is_heard() {
        let mut player = player_at(0);
        for frame in 0..90 {
            player.obey(Time(0), Command::Sound(frame, Pace { hold_ms: 1000, lasts_ms: 0 }));
        }
        assert_eq!([0, 900, 1100].map(|ms| shown(&mut player, ms)), [Some(0), None, Some(1)]);
    }

    #[test]
    fn a_take_that_outlives_a_deletion_is_played_from_what_is_left() {
        let [before, after] = [0..1000, 1010..1020].map(|frames| {
            let mut outline = outline(&[1], Vec::new());
            outline.takes[0].saved = frames.into();
            outline
        });
        let mut player = Player::default();
        player.on_outline(before.clone());
        player.obey(Time(0), Command::Seek(TakeId(1), 900));
        assert!(player.on_outline(after).is_some() && player.on_outline(before).is_none());
        player.poll(Time(0), |_| false);
        assert_eq!(player.position().unwrap().frame, 1010);
    }

    #[test]
    fn a_deleted_take_is_left_for_the_next() {
        let mut player = player_at(5);
        assert_eq!(player.on_outline(outline(&[2], vec![TakeId(1)])).unwrap().takes.len(), 1);
        shown(&mut player, 0);
        assert_eq!(player.position().map(|it| (it.take, it.frame)), Some((TakeId(2), 0)));
    }
}
