//! Playing recordings. `docs/dev/replay.md` has the design.
//!
//! Each `session` has an ordinary feed, and a `playhead` that fills its cache from the `segments` which the
//! driver has read. All of them together take only the egress that live calls leave.

mod assign;
mod outlining;
mod playhead;
mod recordings;
mod segments;
mod session;
mod still;
mod storage;
mod usage;

use std::collections::BTreeMap;
use std::sync::Arc;

use panorelay_proto::access::Right;
use panorelay_proto::call::CallName;
use panorelay_proto::machine::{ConnId, Event};
use panorelay_proto::replay::{ReplayMessage, Subject};
use panorelay_proto::room::Role;
use panorelay_proto::units::{Rate, Time};
use panorelay_proto::wire::{Constraints, Datagram, Message, Reason, Refusal, misbehaved};

use self::assign::{assignment, not_now};
use self::recordings::{Allowed, Recording, Recordings};
use self::segments::Segments;
pub(crate) use self::session::Applicant;
use self::session::ReplaySession;
pub use self::storage::{RecordingName, ReplayAnswer, ReplayRequest, StoredTake, TrackUnits};
pub use self::usage::ReplayReading;
use self::usage::ReplayUsage;
use crate::context::Context;
use crate::credentials::denial;
use crate::egress::Usage;
use crate::fair_share::water_level;
use crate::limits::windows;
use crate::params::session::params;
use crate::viewers::Viewers;

/// The replays of one shard.
#[derive(Default)]
pub(super) struct Replays {
    sessions: BTreeMap<ConnId, ReplaySession>,
    recordings: Recordings,
    segments: Segments,
    usage: ReplayUsage,
    /// The most that each is sent, and what a further one would get.
    cap: Rate,
    share: Rate,
}

impl Replays {
    /// Takes in a viewer whose token has been checked. One that is in a live call has a session there too.
    pub fn open(&mut self, conn: ConnId, applicant: Applicant, cx: &mut Context<'_>) {
        let mut session = ReplaySession::new(cx.now, applicant);
        if let Applicant { ref call, subject: Subject::Recording(take), ref token, .. } =
            session.applicant
        {
            self.recordings
                .get(cx.now, &RecordingName { call: call.clone(), id: take, is_live: false });
            session.account = Some((call.clone(), take, cx.shard.config.authority.viewer(token)));
        }
        if let Some(viewer) = session.named_viewer() {
            let is_newcomer = session.applicant.is_newcomer;
            let same = self.sessions.iter().filter(|(_, it)| {
                it.named_viewer() == Some(viewer) && it.applicant.is_newcomer == is_newcomer
            });
            if let Err(refusal) =
                windows::make_room(same.map(|(&conn, it)| (it.heard_at, conn)), cx)
            {
                return cx.refuse(conn, refusal);
            }
        }
        self.sessions.insert(conn, session);
    }

    pub fn forget(&mut self, conn: ConnId) {
        self.sessions.remove(&conn);
    }

    pub fn requests(&mut self) -> impl Iterator<Item = ReplayRequest> {
        self.recordings.requests.drain(..).chain(self.segments.requests())
    }

    /// Handles an event, or hands it back if it is for a live call.
    pub fn handle<'a>(
        &mut self,
        conn: ConnId,
        event: Event<'a>,
        viewers: &mut Viewers,
        cx: &mut Context<'_>,
    ) -> Option<Event<'a>> {
        let Some(session) = self.sessions.get_mut(&conn) else { return Some(event) };
        let is_in_call = session.applicant.subject == Subject::Live;
        match event {
            Event::Datagram(Datagram::Report(report)) if !session.applicant.is_newcomer => {
                if let Some(live) = viewers.sessions.get_mut(&conn) {
                    (live.reports.heard, live.has_gone_back) = (cx.now, true);
                    live.credentials.keep_stay_current();
                }
                session.on_report(conn, report, cx);
            }
            Event::Message(message)
                if !is_in_call
                    || matches!(
                        message,
                        Message::Replay(_) | Message::Gauge | Message::Snapshot(_)
                    ) =>
            {
                if let Err(refusal) = self.on_message(conn, message, cx) {
                    cx.refuse(conn, refusal);
                }
            }
            Event::Closed => {
                self.forget(conn);
                return Some(event);
            }
            event => return is_in_call.then_some(event),
        }
        None
    }

    fn on_message(
        &mut self,
        conn: ConnId,
        message: Message,
        cx: &mut Context<'_>,
    ) -> Result<(), Refusal> {
        let Some(session) = self.sessions.get_mut(&conn) else { return Ok(()) };
        if session.outlining.awaits_request
            && matches!(&message, Message::Replay(it) if **it == ReplayMessage::More)
        {
            session.outlining.send_part(conn, cx.net);
            return Ok(());
        }
        if !session.messages.allows(cx.now, params().message_interval) {
            return Err(misbehaved("too many messages"));
        }
        match (message, &session.recording) {
            (Message::Replay(message), _) => match *message {
                ReplayMessage::Cue(cue)
                    if session.cue.is_none_or(|last| last.number < cue.number) =>
                {
                    session.cue = Some(cue);
                }
                _ => return Err(misbehaved("a viewer may send only cues, with rising numbers")),
            },
            (Message::Snapshot(request), _) => session.ask_snapshot(conn, request, cx),
            (Message::Gauge, _) => cx.net.send(conn, Message::Estimate { rate: session.rate() }),
            (Message::Move(constraints), Some(recording)) => {
                cx.net.send(conn, assignment(recording, &constraints, false, cx.shard)?);
            }
            // A recording has no room, and no room is kept for its standbys.
            _ => {}
        }
        Ok(())
    }

    pub fn on_answer(&mut self, answer: ReplayAnswer, viewers: &Viewers, cx: &mut Context<'_>) {
        match answer {
            ReplayAnswer::Found(name, takes) => {
                self.recordings.on_found(cx.now, &name, takes);
                self.review_all(viewers, cx);
            }
            ReplayAnswer::Units(key, first, units) => self.segments.on_units(&key, first, units),
            ReplayAnswer::Read(key, first, is_lost) => {
                self.segments.on_read(cx.now, &key, first, is_lost)
            }
        }
    }

    /// Shares out what the shard's live viewers leave of its egress. While those are short of CPU, that is nothing.
    pub fn tick(&mut self, live: &Usage, viewers: &Viewers, cx: &mut Context<'_>) {
        let budgets = &cx.shard.summary.budgets;
        let spare = (budgets[cx.shard.config.shard] - live.demand) * (1.0 / budgets.len() as f64);
        let is_short = live.viewers > 0 && viewers.throttle.sheds();
        let spare = if is_short { Rate::ZERO } else { spare.max(Rate::ZERO) };
        let active = || self.sessions.values().filter(|it| it.is_active(cx.now));
        self.cap = water_level(active().map(|it| (it.rate(), 1)), spare);
        self.share = spare * (1.0 / (active().count() + 1) as f64);
        self.share_budgets(cx.now);
        self.review_all(viewers, cx);
        self.recordings.tick(cx.now);
        self.segments.tick(cx.now);
    }

    /// Divides each named viewer's budget among those of its replays that are playing.
    fn share_budgets(&mut self, now: Time) {
        let playing = self.sessions.values_mut().filter(|it| it.is_active(now));
        let mut named = Vec::from_iter(playing.filter(|it| it.named_viewer().is_some()));
        named.sort_by(|one, other| one.named_viewer().cmp(&other.named_viewer()));
        for windows in named.chunk_by_mut(|one, other| one.named_viewer() == other.named_viewer()) {
            let parts = windows.len();
            windows.iter_mut().for_each(|it| it.budget_parts = parts);
        }
    }

    fn review_all(&mut self, viewers: &Viewers, cx: &mut Context<'_>) {
        let share = if self.segments.is_full() { Rate::ZERO } else { self.share };
        for (&conn, session) in &mut self.sessions {
            let outcome = check(conn, session, viewers, cx).and_then(|()| {
                let name = session.take.map(|id| RecordingName {
                    call: session.applicant.call.clone(),
                    id,
                    is_live: session.applicant.subject == Subject::Live,
                });
                match name.and_then(|name| self.recordings.get(cx.now, &name)) {
                    Some(found) => inform(conn, session, found, share, viewers, cx),
                    None => Ok(()),
                }
            });
            if let Err(refusal) = outcome {
                cx.refuse(conn, refusal);
            }
        }
    }

    pub fn wake(&mut self, viewers: &mut Viewers, cx: &mut Context<'_>) {
        for (&conn, session) in &mut self.sessions {
            if session.deadline() <= cx.now
                && let Some(sent) = session.serve(conn, self.cap, &mut self.segments, cx)
                && sent > 0
            {
                if let Some(account) = &session.account {
                    self.usage.add(cx.now, account.clone(), sent as u64);
                } else if let Some(live) = viewers.sessions.get_mut(&conn) {
                    let subscribers = viewers.by_call.get(&live.call);
                    let is_live = subscribers.is_some_and(|it| it.is_live());
                    let is_over = live.meter.has_call(cx.now, is_live) == Some(false)
                        || subscribers.is_some_and(|it| it.has_ended());
                    // A stay ends with its call. Who plays on after that plays a recording.
                    if let Some(take) = session.take.filter(|_| is_over) {
                        let viewer = cx.shard.config.authority.viewer(&session.applicant.token);
                        let id =
                            session.recording.as_ref().and_then(|it| it.id(take)).unwrap_or(take);
                        self.usage.add(cx.now, (live.call.clone(), id, viewer), sent as u64);
                    } else {
                        live.meter.counts.bytes += sent as u64;
                    }
                }
            }
        }
    }

    pub fn take_readings(
        &mut self,
        now: Time,
        is_draining: bool,
    ) -> Vec<(CallName, ReplayReading)> {
        self.usage.take(now, is_draining)
    }

    pub fn deadline(&self) -> Time {
        self.sessions.values().map(ReplaySession::deadline).min().unwrap_or(Time::NEVER)
    }

    /// Whether a viewer takes a recording from here.
    pub fn is_playing(&self, now: Time, conn: ConnId) -> bool {
        self.sessions.get(&conn).is_some_and(|session| session.is_active(now))
    }

    /// How many viewers are being sent a recording.
    pub fn playing(&self, now: Time) -> usize {
        self.sessions.values().filter(|session| session.is_active(now)).count()
    }
}

/// Checks that a viewer may still play its recording: by its token, or by its place in the live call.
fn check(
    conn: ConnId,
    session: &mut ReplaySession,
    viewers: &Viewers,
    cx: &mut Context<'_>,
) -> Result<(), Refusal> {
    let Applicant { call, subject, token, .. } = &session.applicant;
    let Subject::Recording(_) = subject else {
        // Whoever is put out of the call loses this very connection.
        if session.take.is_none()
            && viewers.sessions.get(&conn).is_some_and(|live| live.access.is_in())
            && let Some(subscribers) = viewers.by_call.get(call)
            && let Some(homes) = &subscribers.homes
            && ((subscribers.is_live() && !subscribers.is_stale())
                || !subscribers.room.decided.decisions.run().follows(homes.take.id))
            && homes.record.is_on()
        {
            session.take = Some(homes.take.id);
            session.may_play_all =
                cx.shard.config.authority.check_replay(token, call, homes.take.id).is_ok();
        }
        return Ok(());
    };
    if cx.now - session.heard_at > params().idle_timeout {
        cx.close(conn);
    } else if cx.shard.is_draining() && !std::mem::replace(&mut session.is_told_to_leave, true) {
        cx.net.send(conn, Message::Leave);
    }
    if cx.now - session.checked_at >= params().report_timeout {
        session.checked_at = cx.now;
        cx.shard.config.authority.check(token, call, Right::Replay).map_err(denial)?;
    }
    Ok(())
}

/// How much of its recording a viewer may play: what its link was made for, or what it has had of its live call.
fn allowed(conn: ConnId, session: &ReplaySession, viewers: &Viewers, cx: &Context<'_>) -> Allowed {
    if session.applicant.subject != Subject::Live {
        let ranks = cx.shard.config.authority.playable_ranks(&session.applicant.token);
        return ranks.map_or(Allowed::All, Allowed::Ranks);
    }
    match viewers.sessions.get(&conn).map(|live| &live.credentials) {
        Some(it) if session.may_play_all || it.role() == Role::Guide => Allowed::All,
        it => Allowed::Stays(it.map(|it| it.stays().clone()).unwrap_or_default()),
    }
}

/// Tells a viewer what has been `found` of its recording. A newcomer, who would get this `share` of the egress
/// here, is assigned its relays.
fn inform(
    conn: ConnId,
    session: &mut ReplaySession,
    found: Result<Arc<Recording>, String>,
    share: Rate,
    viewers: &Viewers,
    cx: &mut Context<'_>,
) -> Result<(), Refusal> {
    let is_in_call = session.applicant.subject == Subject::Live;
    let recording = match found {
        Err(_) if is_in_call => return Ok(()),
        found => found.map_err(|why| not_now(Refusal::busy(why)))?,
    };
    if session.recording.as_ref().is_some_and(|it| Arc::ptr_eq(it, &recording)) {
        return Ok(());
    }
    let Applicant { call, subject, token, .. } = &session.applicant;
    if let &Subject::Recording(number) = subject {
        // One that has been deleted since is still the same.
        let id =
            recording.id(number).or_else(|| Some(session.account.as_ref()?.1)).unwrap_or(number);
        let check = |id| cx.shard.config.authority.check_replay(token, call, id);
        check(id).or_else(|_| check(number)).map_err(denial)?;
        session.account.iter_mut().for_each(|(_, recording, _)| *recording = id);
    }
    let before = session.recording.replace(recording.clone());
    session.allowed = allowed(conn, session, viewers, cx);
    let timeline = recording.timeline(&session.allowed);
    let (outline, deleted) = (&timeline.outline, session.deleted_from((&recording, &timeline)));
    if outline.takes.is_empty() && ((outline.ended && !is_in_call) || !deleted.is_empty()) {
        // A newcomer believes one relay alone only if it is told when to ask again.
        let retry_ms = Some(params().idle_timeout.as_ms() as u32);
        let gone = Refusal::new(Reason::Ended, "the recording has been deleted, or never existed");
        return Err(Refusal { retry_ms, ..gone });
    }
    if !session.applicant.is_newcomer {
        if before.is_none() && !is_in_call {
            cx.net.send(conn, Message::Welcome { relay: cx.shard.id() });
        }
        let viewer = (conn, session.applicant.takes_outline_parts);
        session.outlining.update(viewer, (timeline, deleted), cx.net)?;
    } else if before.is_none() {
        // A link of twice the base is the least on which a picture is promised.
        let has_room = recording.takes.iter().all(|it| share >= it.manifest.take.base_rate * 2.0);
        cx.net.send(conn, assignment(&recording, &Constraints::default(), has_room, cx.shard)?);
    }
    Ok(())
}
