//! All the viewers of one shard.

use panorelay_proto::access::ViewerId;
use panorelay_proto::call::CallName;
use panorelay_proto::decisions::Decisions;
use panorelay_proto::machine::{ConnId, Event};
use panorelay_proto::member::Endpoint;
use panorelay_proto::prefetch::prefetch;
use panorelay_proto::room::{ParticipantId, Role};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::{
    Datagram, Message, Migration, MigrationCause, Refusal, SeatUse, Verdict,
};
use rustc_hash::FxHashMap;

use super::clock::CallClock;
use super::context::Context;
use super::credentials::{Credentials, for_now};
use super::session::{ViewerSession, out_of_turn};
use super::shard_message::ShardMessage;
use super::subscribers::Subscribers;
use super::throttle::Throttle;
use super::timers::{Batch, Timers};
use crate::feed::Feed;
use crate::limits::windows;
use crate::params::room::params as room_params;

/// How many sessions are tried to find a viewer that can migrate. Half of them are standbys.
const MIGRATION_TRIES: usize = 64;

/// The viewer sessions of a shard. They reach the routers only by shard messages.
pub(super) struct Viewers {
    pub sessions: FxHashMap<ConnId, Box<ViewerSession>>,
    pub by_call: FxHashMap<CallName, Subscribers>,
    pub throttle: Throttle,
    /// The bitrate cap for each viewer, and whether it holds any of them back.
    pub cap: Rate,
    pub is_short: bool,
    /// When each viewer last asked to be admitted. Capacity is reserved for each request, so a
    /// viewer may not repeat it at once.
    pub last_join: FxHashMap<(CallName, ViewerId), Time>,
    /// Sessions that have ended and whose meters are yet to be read. None if nobody reads them.
    pub ended: Option<Vec<ViewerSession>>,
    /// The feed that has sent its train to a newcomer who is beginning anew. It numbers its packets on from that.
    staying: Option<(ConnId, Box<Feed>)>,
    timers: Timers<ConnId>,
}

impl Viewers {
    pub fn new(cap: Rate) -> Self {
        let (sessions, by_call, throttle) = Default::default();
        Self {
            sessions,
            by_call,
            throttle,
            cap,
            is_short: false,
            last_join: FxHashMap::default(),
            ended: None,
            staying: None,
            timers: Timers::new(),
        }
    }

    /// Takes in a viewer with a ticket, unless the call's decisions keep it out. If those are not
    /// known yet, it is welcomed meanwhile, so that it is ready when they and the frames come.
    pub fn admit(
        &mut self,
        conn: ConnId,
        call: CallName,
        mut credentials: Credentials,
        cx: &mut Context<'_>,
    ) {
        // All viewers of a call share one copy of its name, which then stays in the CPU cache.
        let call = self.by_call.get_key_value(&call).map_or(call, |(name, _)| name.clone());
        let is_first = !self.by_call.contains_key(&call);
        let subscribers = self
            .by_call
            .entry(call.clone())
            .or_insert_with(|| Subscribers::new(cx.now, cx.shard.budget_of(&call)));
        subscribers.room.decided.adopt(&call, &credentials.take_decisions(), cx);
        if is_first {
            tell(&call, subscribers, cx);
        }
        let mut session = ViewerSession::new(cx.now, call, credentials, true);
        if let Err(refusal) = session.check(conn, None, subscribers, cx) {
            return cx.refuse(conn, refusal);
        }
        let credentials = &session.credentials;
        let same = subscribers
            .conns
            .range((credentials.viewer, ConnId(0))..=(credentials.viewer, ConnId(u64::MAX)));
        let heard =
            |&(_, conn): &(_, ConnId)| Some((self.sessions.get(&conn)?.reports.heard, conn));
        if let Err(refusal) = windows::make_room(same.filter_map(heard), cx) {
            return cx.refuse(conn, refusal);
        }
        subscribers.conns.insert((credentials.viewer, conn));
        subscribers.early.extend(credentials.take().is_none().then_some(conn));
        cx.net.send(conn, Message::Welcome { relay: cx.shard.id() });
        subscribers.brief(conn, cx);
        if cx.shard.is_draining() {
            cx.net.send(conn, Message::Leave);
        }
        session.feed = self.staying.take().filter(|it| it.0 == conn).map(|it| it.1);
        subscribers.work.on_join(session.credentials.viewer, &mut session.work);
        self.sessions.insert(conn, Box::new(session));
    }

    /// Handles an event. It is handed back if the connection is not a viewer's, or if a newcomer who
    /// has been given an assignment begins anew on it.
    pub fn handle<'a>(
        &mut self,
        conn: ConnId,
        event: Event<'a>,
        cx: &mut Context<'_>,
    ) -> Option<Event<'a>> {
        let Some(session) = self.sessions.get_mut(&conn) else { return Some(event) };
        let subscribers = self.by_call.get_mut(&session.call).filter(|_| session.access.has_ticket);
        match (event, subscribers) {
            (Event::Datagram(Datagram::Report(report)), Some(subscribers)) => {
                session.on_report(conn, &report, subscribers, cx);
                if report.active && subscribers.told.viewers == 0 {
                    // The tiles may have yet to be pulled, which should not wait for the tick.
                    subscribers.told.viewers = 1;
                    tell(&session.call, subscribers, cx);
                }
                if session.pacing.turn.is_some() {
                    session.wait(conn, Some(subscribers), cx);
                }
                let next = session.deadline(cx);
                self.timers.set(&conn, &mut session.pacing.alarm, next);
            }
            (Event::Datagram(Datagram::Signal(signal)), Some(subscribers)) => {
                if session.access.is_in() && !subscribers.has_ended() {
                    subscribers.room.on_signal(conn, &session.call, signal, cx);
                }
            }
            // A replay would number its packets from 0 again, so its viewer must dial anew.
            (Event::Message(Message::Join { hello, .. }), None)
                if hello.replay.is_some() && session.feed.is_some() =>
            {
                cx.close(conn)
            }
            (event @ Event::Message(Message::Join { ticket: Some(_), .. }), None)
                if session.access.is_assigned =>
            {
                self.staying = session.feed.take().map(|feed| (conn, feed));
                return Some(event);
            }
            (Event::Message(message), subscribers) => {
                if let Err(refusal) = session.on_message(conn, message, subscribers, cx) {
                    cx.refuse(conn, refusal);
                }
            }
            // A viewer whose ticket has lapsed cannot know that until it is answered, and the
            // first reports of one who stays may overtake its ticket.
            (Event::Datagram(Datagram::Report(_)), None) => {}
            (Event::Closed, _) => self.forget(cx.now, conn),
            _ => cx.refuse(conn, out_of_turn()),
        }
        None
    }

    /// Takes in decisions, and puts out whom they keep out. With the first `clock` all are known, so
    /// the tickets that have waited are checked, and then the guides among their bearers are obeyed.
    pub fn on_briefing(
        &mut self,
        call: &CallName,
        news: &Decisions,
        clock: Option<CallClock>,
        cx: &mut Context<'_>,
    ) {
        let Some(subscribers) = self.by_call.get_mut(call) else { return };
        let decided = &mut subscribers.room.decided;
        decided.on_news(call, news, cx);
        decided.clock = clock.or(decided.clock);
        subscribers.send_marks(cx);
        for (_, conn) in subscribers.conns.clone() {
            let Some(session) = self.sessions.get_mut(&conn) else { continue };
            session.credentials.on_new_decisions(news);
            if let Err(refusal) = session.check(conn, None, subscribers, cx) {
                session.put_out(conn, refusal, subscribers, cx);
            }
        }
    }

    /// Takes what the homes say of the shard's seats.
    pub fn on_verdicts(
        &mut self,
        call: &CallName,
        verdicts: &[(ParticipantId, Verdict)],
        cx: &mut Context<'_>,
    ) {
        let Some(subscribers) = self.by_call.get_mut(call) else { return };
        let mut answers = FxHashMap::default();
        for &(seat, verdict) in verdicts {
            subscribers.leases.on_verdict(cx.now, seat, verdict);
            if matches!(verdict, Verdict::Held | Verdict::Lapsed | Verdict::Excess) {
                answers.insert(seat, verdict);
            }
        }
        let conns = subscribers.conns.iter().take_while(|_| !answers.is_empty());
        let answered =
            conns.filter_map(|&(viewer, conn)| Some((conn, *answers.get(&viewer.into())?)));
        for (conn, verdict) in answered.collect::<Vec<_>>() {
            let Some(session) = self.sessions.get_mut(&conn) else { continue };
            let outcome = if verdict == Verdict::Excess && session.credentials.role() != Role::Guide
            {
                session.credentials.unseat((call, conn), &subscribers.room.decided.decisions, cx);
                Err(for_now(Refusal::busy("the call is full"), cx))
            } else {
                session.check(conn, Some(verdict == Verdict::Held), subscribers, cx)
            };
            if let Err(refusal) = outcome {
                session.put_out(conn, refusal, subscribers, cx);
            }
        }
    }

    /// Asks a call's guides to move, each with a ticket that holds the latest decisions.
    pub fn send_guides(&mut self, call: &CallName, endpoint: &Endpoint, cx: &mut Context<'_>) {
        let Some(Subscribers { room, conns, .. }) = self.by_call.get(call) else { return };
        for &(_, conn) in conns {
            let credentials =
                self.sessions.get(&conn).filter(|it| it.access.is_in()).map(|it| &it.credentials);
            if let Some(guide) = credentials.filter(|it| it.role() == Role::Guide) {
                let ticket = guide.ticket(call, &room.decided.decisions);
                cx.net.send(conn, Message::Ticket { ticket, pass_on: false });
                let (endpoint, cause) = (endpoint.clone(), MigrationCause::Imbalance);
                cx.net.send(conn, Message::Migrate(Migration { endpoint, beside: None, cause }));
            }
        }
    }

    /// Asks one of a call's viewers to move. Viewers' numbers are random, so this draws evenly.
    pub fn migrate(&mut self, call: &CallName, migration: Migration, cx: &mut Context<'_>) {
        let Some(Subscribers { conns, cache: Some(cache), .. }) = self.by_call.get(call) else {
            return;
        };
        let first = (ViewerId(cx.shard.random.u64(..)), ConnId(0));
        for &(_, conn) in conns.range(first..).chain(conns.range(..first)).take(MIGRATION_TRIES) {
            let session = self.sessions.get_mut(&conn);
            if session.is_some_and(|it| it.agrees_to_migrate(cx.now, migration.beside, cache)) {
                return cx.net.send(conn, Message::Migrate(migration));
            }
        }
    }

    pub fn forget(&mut self, now: Time, conn: ConnId) {
        let Some(session) = self.sessions.remove(&conn).filter(|session| session.access.has_ticket)
        else {
            return;
        };
        if let Some(subscribers) = self.by_call.get_mut(&session.call) {
            subscribers.conns.remove(&(session.credentials.viewer, conn));
            subscribers.early.remove(&conn);
            subscribers.room.forget(conn);
            let usage = session.seat_use(now).min(SeatUse::Connected);
            let credentials = &session.credentials;
            subscribers.leases.count(credentials.newcomer(), conn, usage);
            subscribers.work.on_leave(now, session.credentials.viewer, &session.work);
            let is_brief = now - session.since < room_params().refresh_interval * 3.0;
            if let Some(passer) = session.attendance(now).filter(|_| is_brief) {
                subscribers.room.note_passer(now, passer);
            }
        }
        if let Some(ended) = &mut self.ended {
            ended.push(*session);
        }
    }

    pub fn wake(&mut self, cx: &mut Context<'_>) {
        while let Some((turn, conn)) = cx.shard.pacer.next(cx.now) {
            if self.sessions.get(&conn).is_some_and(|session| session.pacing.turn == Some(turn)) {
                self.serve(conn, cx);
            }
        }
        let due = self.timers.take_due(cx.now);
        self.prefetch_for_bursts(&due, cx);
        for (at, conn) in due {
            let Some(session) = self.sessions.get_mut(&conn) else { continue };
            if !session.pacing.alarm.rings(at) || session.pacing.turn.is_some() {
                continue;
            }
            let due = session.deadline(cx);
            if due > cx.now {
                self.timers.set(&conn, &mut session.pacing.alarm, due);
            } else if cx.shard.pacer.has_room(cx.now) {
                self.throttle.on_served(cx.now - at);
                self.serve(conn, cx);
            } else {
                session.wait(conn, self.by_call.get(&session.call), cx);
            }
        }
    }

    /// Prefetches the sessions of `conns`. Each step follows one pointer for all of them, so that
    /// their cache misses overlap.
    pub fn prefetch_for_reports(&self, conns: &[ConnId]) {
        let sessions: Batch<&ViewerSession> =
            conns.iter().filter_map(|it| Some(&**self.sessions.get(it)?)).collect();
        sessions.iter().copied().for_each(prefetch);
        let feeds = || sessions.iter().filter_map(|session| session.feed.as_deref());
        feeds().for_each(prefetch);
        feeds().for_each(Feed::prefetch_for_report);
    }

    fn prefetch_for_bursts(&self, due: &[(Time, ConnId)], cx: &Context<'_>) {
        // On a full shard, other viewers have evicted what the last report fetched.
        if cx.shard.gaps.steady > TimeDelta::ZERO {
            self.prefetch_for_reports(&due.iter().map(|&(_, conn)| conn).collect::<Batch<_>>());
        }
        for &(at, conn) in due {
            if let Some(session) = self.sessions.get(&conn).filter(|it| it.pacing.alarm.is_for(at))
                && let Some(cache) =
                    self.by_call.get(&session.call).and_then(|it| it.cache.as_ref())
                && session.feed.as_ref().is_some_and(|it| it.prefetch_for_burst(cx.now, cache))
            {
                cx.net.prefetch(conn);
            }
        }
    }

    fn serve(&mut self, conn: ConnId, cx: &mut Context<'_>) {
        let Some(session) = self.sessions.get_mut(&conn) else { return };
        let is_cpu_scarce = self.throttle.sheds() || cx.shard.is_contended();
        let Some(subscribers) = self.by_call.get_mut(&session.call) else { return };
        let sent = session.serve(conn, subscribers, (self.cap, is_cpu_scarce), cx);
        cx.shard.pacer.spend(cx.now, sent);
        let due = session.deadline(cx);
        self.timers.set(&conn, &mut session.pacing.alarm, due);
    }

    pub fn deadline(&self) -> Time {
        self.timers.next()
    }
}

pub(super) fn tell(call: &CallName, subscribers: &Subscribers, cx: &mut Context<'_>) {
    let interest = Some(Box::new(subscribers.told.clone()));
    cx.shard.post_to_router(
        call,
        ShardMessage::Interest(call.clone(), cx.shard.config.shard, interest),
    );
}
