//! What a viewer does for its player: it cues the relays, and shows the frames that are due.

use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::replay::{self, Outline, ReplayMessage, Subject};
use panorelay_proto::units::{Time, TimeDelta};

use super::clock::Clock;
use super::{Command, Replay, ReplayEvent};
use crate::viewer::Viewer;
use crate::viewer::output::Output;
use crate::viewer::params::params;
use crate::viewer::select::{Role, State};

/// How often a picture that stands is shown again, with the tiles that have come meanwhile.
const REPEAT_INTERVAL: TimeDelta = TimeDelta::ms(30);

impl Viewer {
    /// Has a viewer that has not yet been woken play a recording of its call.
    pub fn play_recording(&mut self, subject: Subject) {
        (self.signaling.hello.replay, self.replay) = (Some(subject), Some(Box::default()));
        (self.signaling.hello.outline_parts, self.pool.link.can_wait) = (true, true);
    }

    /// Carries out what the user does to the replay. A seek needs the [`ReplayEvent::Outline`].
    pub fn control(&mut self, now: Time, command: Command) {
        if let Some(replay) = self.replay.as_mut().filter(|_| self.review_at != Time::NEVER) {
            replay.player.obey(now, command);
            self.review_at = now;
        }
    }

    pub(in crate::viewer) fn is_replaying(&self) -> bool {
        replay::IS_BUILT && self.replay.is_some()
    }

    pub(in crate::viewer) fn on_replay_message(
        &mut self,
        conn: ConnId,
        message: ReplayMessage,
        net: &mut dyn Net,
    ) {
        let Some(Replay { player, outlines, .. }) = self.replay.as_deref_mut() else { return };
        let whole = match message {
            ReplayMessage::Outline(outline) => outline,
            ReplayMessage::OutlinePart(part) => {
                outlines.retain(|&(it, _)| self.pool.index_of(it).is_some());
                let known = outlines.extract_if(.., |it| it.0 == conn).next();
                let (mut outline, has_more) =
                    (known.map_or_else(Outline::default, |it| it.1), part.has_more);
                let Some(()) = part.apply(&mut outline) else { return };
                let whole = (!has_more).then(|| outline.clone());
                outlines.push((conn, outline));
                let Some(whole) = whole else { return net.send(conn, ReplayMessage::More.into()) };
                whole
            }
            ReplayMessage::Missing(missing) => return player.missing = Some(missing),
            ReplayMessage::Withheld(take, frames) => return player.withheld = Some((take, frames)),
            ReplayMessage::Cue(_) | ReplayMessage::More => return,
        };
        let news = player.on_outline(whole).map(ReplayEvent::Outline);
        self.outputs.extend(news.map(Output::Replay));
    }

    /// Shows what is due, and tells the relays what is next. Returns when that is.
    pub(in crate::viewer) fn advance_replay(&mut self, now: Time, net: &mut dyn Net) -> Time {
        let Some(mut replay) = self.replay.take() else { return Time::NEVER };
        self.follow_cue(now, &mut replay, net);
        self.show_recorded(now, &mut replay);
        self.follow_cue(now, &mut replay, net);
        self.excuse_relays(now, &replay, net);
        let playing = self.replay.insert(replay).player.playing.as_ref();
        self.playout.drive(playing.map(|it| it.clock.due(now, it.cue.number)));
        match playing.map(|it| it.clock) {
            Some(Clock::Running(_, at)) if at > now => at,
            _ => Time::NEVER,
        }
    }

    /// Begins the take of a new cue, and sends that to each relay.
    fn follow_cue(&mut self, now: Time, replay: &mut Replay, net: &mut dyn Net) {
        let Some(playing) = &replay.player.playing else { return };
        if self.playout.take().is_none_or(|take| take.id != playing.cue.number) {
            self.switch_take(now, playing.take.clone());
            self.pool.link.excuse(now);
            replay.cued.clear();
        }
        replay.cued.retain(|&conn| self.pool.index_of(conn).is_some());
        for candidate in self.pool.candidates.iter_mut().filter(|it| it.welcomed_at.is_some()) {
            let allowance = &mut candidate.allowance;
            if !replay.cued.contains(&candidate.conn)
                && allowance.has_spare(now)
                && allowance.take(now)
            {
                net.send(candidate.conn, ReplayMessage::Cue(playing.cue).into());
                candidate.reporter.report_by(now);
                replay.cued.push(candidate.conn);
            }
        }
    }

    fn show_recorded(&mut self, now: Time, replay: &mut Replay) {
        let frame = replay.player.poll(now, |frame| self.playout.picture(frame).is_some());
        let is_repeat_due = now - replay.shown_at >= REPEAT_INTERVAL && self.is_served();
        if let Some(picture) = frame.and_then(|frame| self.playout.picture(frame))
            && (self.takes.on_picture(&picture) || is_repeat_due)
        {
            replay.shown_at = now;
            self.signaling.on_picture();
            self.outputs.push(Output::Picture(picture));
        }
        if std::mem::replace(&mut replay.is_served, self.is_served()) != replay.is_served {
            self.outputs.push(Output::Replay(ReplayEvent::Served(replay.is_served)));
        }
        let position = replay.player.position();
        if std::mem::replace(&mut replay.position, position.clone()) != position {
            self.outputs.extend(position.map(|it| Output::Replay(ReplayEvent::Position(it))));
        }
    }

    /// A relay is suspected when its base stops. That is no fault while no more of it is wanted, nor while
    /// the tiles of a first picture go ahead, nor while units keep coming over a slow link.
    /// No other relay can then prove better, so a dead edge is closed.
    fn excuse_relays(&mut self, now: Time, replay: &Replay, net: &mut dyn Net) {
        let still_since = replay.player.playing.as_ref().and_then(|it| it.still_since());
        let is_fed = replay.fed_at.is_some_and(|at| now - at < params().stall_timeout);
        if replay.position.as_ref().is_none_or(|it| it.missing.is_some() || is_fed)
            || still_since.is_some_and(|since| {
                now - since < params().failure_timeout
                    || replay.position.as_ref().is_some_and(|it| !it.is_loading)
            })
        {
            self.pool.link.excuse(now);
            if self.is_served() {
                self.pool.close_where(|it| it.role == Role::Edge && it.state == State::Failed, net);
            }
        }
    }
}
