//! All the viewers of one shard.

use panorelay_cc::filter::Selection;
use panorelay_proto::access::ViewerId;
use panorelay_proto::call::CallName;
use panorelay_proto::decisions::Decisions;
use panorelay_proto::machine::{ConnId, Event};
use panorelay_proto::prefetch::prefetch;
use panorelay_proto::units::{Rate, Time};
use panorelay_proto::wire::{
    Constraints, Datagram, Message, Migration, Reason, Refusal, misbehaved,
};
use rustc_hash::FxHashMap;

use super::clock::CallClock;
use super::context::Context;
use super::credentials::{Credentials, removal};
use super::egress::Usage;
use super::events::{EventKind, RelayEvent, Resource};
use super::excess::{Stake, base_stake, uncounted};
use super::fair_share::water_level;
use super::headroom;
use super::room_decisions::Decided;
use super::seat::{Question, Rank};
use super::session::ViewerSession;
use super::shard_message::{AssignResponse, ShardMessage};
use super::subscribers::Subscribers;
use super::throttle::Throttle;
use super::timers::{Batch, Timers};
use crate::admission::base_reservation;
use crate::admission::params::params;
use crate::feed::Feed;
use crate::params::room::params as room_params;

/// The most sessions that one ticket may hold on a shard, so that sharing a ticket gains next to
/// nothing. One would be too few: after an outage a viewer redials while its old connection may yet
/// recover.
const SESSIONS_PER_TICKET: usize = 2;
/// How many sessions are tried to find a viewer that can migrate. Half of them are standbys.
const MIGRATION_TRIES: usize = 64;

/// The viewer sessions of a shard. They reach the routers only by shard messages.
pub(super) struct Viewers {
    pub sessions: FxHashMap<ConnId, ViewerSession>,
    pub by_call: FxHashMap<CallName, Subscribers>,
    pub throttle: Throttle,
    /// The bitrate cap for each viewer, and whether it holds any of them back.
    pub cap: Rate,
    pub is_short: bool,
    /// When each viewer last asked to be admitted. Capacity is reserved for each request, so a
    /// viewer may not repeat it at once.
    last_join: FxHashMap<(CallName, ViewerId), Time>,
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
            timers: Timers::new(),
        }
    }

    /// Takes in a viewer without a ticket, and asks for its admission.
    pub fn receive(
        &mut self,
        conn: ConnId,
        call: CallName,
        credentials: Credentials,
        cx: &mut Context<'_>,
    ) {
        let key = (call.clone(), credentials.viewer);
        if self.last_join.contains_key(&key) {
            let refusal = Refusal::new(Reason::Full, "this viewer has only just been let in");
            let retry_ms = Some(params().assignment_timeout.as_ms() as u32);
            return cx.refuse(conn, Refusal { retry_ms, ..refusal });
        }
        self.last_join.insert(key, cx.now);
        let mut session = ViewerSession::new(cx.now, call, credentials, false);
        session.ask(conn, Constraints::default(), cx);
        self.sessions.insert(conn, session);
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
        let subscribers =
            self.by_call.entry(call.clone()).or_insert_with(|| Subscribers::new(cx.now));
        let decided = &mut subscribers.room.decided;
        decided.adopt(&call, &credentials.take_decisions(), cx);
        if is_first {
            tell(&call, subscribers, cx);
        } else if let Some(clock) = decided.clock
            && let Err(refusal) = credentials.check_viewer(&decided.decisions, clock, cx)
        {
            return cx.refuse(conn, refusal);
        }
        let same = subscribers
            .conns
            .range((credentials.viewer, ConnId(0))..=(credentials.viewer, ConnId(u64::MAX)));
        if same.clone().count() >= SESSIONS_PER_TICKET {
            let heard = |conn: &ConnId| self.sessions.get(conn).map(|session| session.heard);
            if let Some(quietest) = same.map(|&(_, conn)| conn).min_by_key(heard) {
                cx.close(quietest);
            }
        }
        subscribers.conns.insert((credentials.viewer, conn));
        cx.net.send(conn, Message::Welcome { relay: cx.shard.id() });
        subscribers.brief(conn, cx);
        if cx.shard.is_draining() {
            cx.net.send(conn, Message::Leave);
        }
        let mut session = ViewerSession::new(cx.now, call, credentials, true);
        subscribers.work.on_join(session.credentials.viewer, &mut session.work);
        self.sessions.insert(conn, session);
    }

    /// Handles an event, or hands it back if the connection is not a viewer's.
    pub fn handle<'a>(
        &mut self,
        conn: ConnId,
        event: Event<'a>,
        cx: &mut Context<'_>,
    ) -> Option<Event<'a>> {
        let Some(session) = self.sessions.get_mut(&conn) else { return Some(event) };
        let subscribers = self.by_call.get_mut(&session.call).filter(|_| session.admitted);
        match (event, subscribers) {
            (Event::Datagram(Datagram::Report(report)), Some(subscribers)) => {
                session.on_report(conn, &report, subscribers, cx);
                if report.active && subscribers.told.viewers == 0 {
                    // The tiles may have yet to be pulled, which should not wait for the tick.
                    subscribers.told.viewers = 1;
                    tell(&session.call, subscribers, cx);
                }
                if session.turn.is_some() {
                    session.wait(conn, Some(subscribers), cx);
                }
                let next = session.deadline(cx.now);
                self.timers.set(&conn, &mut session.alarm, next);
            }
            (Event::Datagram(Datagram::Signal(signal)), Some(subscribers)) => {
                subscribers.room.on_signal(conn, &session.call, signal, cx);
            }
            (Event::Message(message), Some(subscribers)) => {
                if let Err(refusal) = session.on_message(conn, message, subscribers, cx) {
                    cx.refuse(conn, refusal);
                }
            }
            // A viewer whose ticket has lapsed cannot know that until it is answered.
            (Event::Datagram(Datagram::Report(_)), None) if !session.is_assigned => {}
            (Event::Closed, _) => self.forget(cx.now, conn),
            _ => cx.refuse(conn, misbehaved("a viewer may not send that")),
        }
        None
    }

    pub fn on_answer(&mut self, conn: ConnId, answer: AssignResponse, cx: &mut Context<'_>) {
        let Some(session) = self.sessions.get_mut(&conn) else { return };
        if matches!(answer, AssignResponse::Nobody) && !session.admitted {
            // Nothing has been reserved, and a viewer that waits for a camera soon asks again.
            self.last_join.remove(&(session.call.clone(), session.credentials.viewer));
        }
        let room = self.by_call.get(&session.call).map(|it| &it.room.decided.decisions);
        if let Err(refusal) = session.on_answer(conn, answer, room, cx) {
            cx.refuse(conn, refusal);
        }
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
        let Some(Subscribers { room, conns, .. }) = self.by_call.get_mut(call) else { return };
        room.decided.on_news(call, news, cx);
        let first_clock = clock.filter(|_| room.decided.clock.is_none());
        room.decided.clock = clock.or(room.decided.clock);
        for &(viewer, conn) in conns.iter() {
            let decisions = &room.decided.decisions;
            if !news.is_empty() {
                self.sessions.entry(conn).and_modify(|it| it.credentials.on_new_decisions());
            }
            let credentials = self.sessions.get(&conn).map(|it| &it.credentials);
            let outcome = match room.decided.clock.zip(credentials) {
                Some((clock, it)) if first_clock.is_some() || it.is_in_doubt() => {
                    it.check_viewer(decisions, clock, cx)
                }
                Some((clock, it)) => it.check_entry(decisions, clock, cx),
                None if decisions.is_removed(viewer.into()) => Err(removal()),
                None => Ok(()),
            };
            if let Err(refusal) = outcome {
                room.forget(conn);
                cx.refuse(conn, refusal);
                // It has been sent nothing, or is out for good, so it is no passer-by to list.
                self.sessions.entry(conn).and_modify(|session| session.since = Time::NEVER);
            }
        }
        room.obey_held(call, cx);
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
        let Some(session) = self.sessions.remove(&conn).filter(|session| session.admitted) else {
            return;
        };
        if let Some(subscribers) = self.by_call.get_mut(&session.call) {
            subscribers.conns.remove(&(session.credentials.viewer, conn));
            subscribers.room.forget(conn);
            subscribers.bequests.leave(now, session.credentials.viewer, &session.claim);
            subscribers.work.on_leave(now, session.credentials.viewer, &session.work);
            let is_brief =
                now >= session.since && now - session.since < room_params().refresh_interval * 3.0;
            if is_brief && subscribers.room.decided.clock.is_some() {
                subscribers.room.note_passer(now, session.attendance(now));
            }
        }
    }

    pub fn wake(&mut self, cx: &mut Context<'_>) {
        while let Some((turn, conn)) = cx.shard.pacer.next(cx.now) {
            if self.sessions.get(&conn).is_some_and(|session| session.turn == Some(turn)) {
                self.serve(conn, cx);
            }
        }
        let due = self.timers.take_due(cx.now);
        self.prefetch_for_bursts(&due, cx);
        for (at, conn) in due {
            let Some(session) = self.sessions.get_mut(&conn) else { continue };
            if !session.alarm.rings(at) || session.turn.is_some() {
                continue;
            }
            let due = session.deadline(cx.now);
            if due > cx.now {
                self.timers.set(&conn, &mut session.alarm, due);
            } else if cx.shard.pacer.has_room(cx.now) {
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
            conns.iter().filter_map(|it| self.sessions.get(it)).collect();
        sessions.iter().copied().for_each(prefetch);
        let feeds = || sessions.iter().filter_map(|session| session.feed.as_deref());
        feeds().for_each(prefetch);
        feeds().for_each(Feed::prefetch_for_report);
    }

    fn prefetch_for_bursts(&self, due: &[(Time, ConnId)], cx: &Context<'_>) {
        for &(at, conn) in due {
            if let Some(session) = self.sessions.get(&conn).filter(|it| it.alarm.is_for(at))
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
        let due = session.deadline(cx.now);
        self.timers.set(&conn, &mut session.alarm, due);
    }

    pub fn deadline(&self) -> Time {
        self.timers.next()
    }

    /// Counts the viewers, shares the shard's budget among them, and tells the routers.
    pub fn tick(&mut self, cx: &mut Context<'_>) -> Usage {
        self.last_join.retain(|_, &mut at| cx.now - at < params().assignment_timeout);
        let (mut usage, demands) = self.count(cx);
        let egress = cx.shard.summary.budgets[cx.shard.config.shard];
        let egress = cx.shard.pacer.set_budget(cx.now, egress);
        let budget = egress.min(self.throttle.step(&usage));
        cx.shard.gap = self.throttle.step_gap();
        usage.strained = self.throttle.is_strained(&usage);
        self.cap = water_level(demands.into_iter().map(|demand| (demand, 1)), budget);
        let scarce = if budget < egress { Resource::Cpu } else { Resource::Egress };
        self.set_short(usage.demand > budget, scarce, cx);
        self.by_call.retain(|call, subscribers| {
            let counted = std::mem::take(&mut subscribers.counted);
            let base = subscribers.cache.as_ref().map_or(Rate::ZERO, |it| it.base_rate());
            subscribers.bases = base * counted.viewers.into();
            subscribers.feeds = counted.viewers;
            subscribers.moves.retain(|_, limit| !limit.is_rested(cx.now));
            let has_passers = subscribers.room.has_passers(cx.now);
            if subscribers.conns.is_empty() && subscribers.moves.is_empty() && !has_passers {
                let gone = ShardMessage::Interest(call.clone(), cx.shard.config.shard, None);
                cx.shard.post_to_router(call, gone);
                return false;
            }
            if subscribers.told != counted {
                subscribers.told = counted;
                tell(call, subscribers, cx);
            }
            subscribers.tick(cx);
            if subscribers.is_partitioned(cx) {
                subscribers.room.decided.partitioned_at = Some(cx.now);
            }
            subscribers.room.obey_held(call, cx);
            subscribers.snapshots.retain(|conn| self.sessions.contains_key(&conn));
            while let Some((conn, it)) = subscribers.snapshots.next(subscribers.cache.as_ref(), cx)
            {
                self.sessions.get_mut(&conn).expect("it is present").snapshot = Some(it);
            }
            let now = cx.now;
            let conns = subscribers.conns.iter().map(|&(_, conn)| conn);
            let attendance = |conn| Some(self.sessions.get(&conn)?.attendance(now));
            usage.signals.extend(subscribers.room.demand(now, attendance));
            subscribers.room.tick(call, conns, attendance, cx);
            true
        });
        usage
    }

    fn set_short(&mut self, is_short: bool, scarce: Resource, cx: &mut Context<'_>) {
        if std::mem::replace(&mut self.is_short, is_short) != is_short {
            let kind = if is_short { EventKind::Shortage(scarce) } else { EventKind::ShortageOver };
            cx.shard.events.push(RelayEvent::new(kind));
        }
    }

    fn count(&mut self, cx: &mut Context<'_>) -> (Usage, Vec<Rate>) {
        let (mut usage, mut demands) = (Usage::default(), Vec::new());
        headroom::review(cx.now, cx.shard);
        let is_overfull = headroom::is_overfull(cx.shard);
        let (floor, mut doubted) = (cx.shard.config.floor, FxHashMap::default());
        for (call, subscribers) in &self.by_call {
            let cache = subscribers.cache.as_ref();
            let stake = cache.map_or(Stake::Tiles, |it| base_stake(it, &cx.shard.members));
            usage.calls.entry(call.clone()).or_default().stake = stake;
            // A call whose base is at stake gives way to others, so it keeps no room from them.
            if let Some(cache) = cache.filter(|_| stake < Stake::Base) {
                usage.dormant += cache.base_rate() * subscribers.bequests.dormant() as f64;
            }
        }
        for (&conn, session) in &mut self.sessions {
            if session.is_gone(cx.now) {
                cx.close(conn);
                continue;
            }
            let subscribers = self.by_call.get_mut(&session.call).filter(|_| session.admitted);
            let Some(subscribers) = subscribers else { continue };
            let Decided { decisions, clock, .. } = &subscribers.room.decided;
            let to = (&session.call, conn);
            session.credentials.attend(cx.now, session.is_present(cx.now), decisions);
            let is_cut_off = subscribers.is_cut_off || cx.shard.summary.partitioned;
            let clock = session.credentials.renewal_clock(
                *clock,
                is_cut_off,
                subscribers.is_live(),
                cx.now,
            );
            if let Err(refusal) = session.credentials.renew_viewer(to, decisions, clock, cx) {
                cx.refuse(conn, refusal);
                continue;
            }
            session.expire_snapshot(conn, cx);
            let rates = subscribers
                .cache
                .as_ref()
                .map(|cache| (cache.base_rate(), floor.reservation(cache)));
            let (base, reservation) = rates.unwrap_or_default();
            let reservation = reservation + subscribers.room.reservation(cx.now, conn);
            subscribers.bequests.inherit(session.credentials.viewer, &mut session.claim);
            if let Some(edge) = session.claim.note(cx.now, session.usage(cx.now), cx.shard) {
                doubted.entry(edge).or_insert_with(|| session.call.clone());
            }
            let rank = session.claim.rank(conn);
            let lacks_room = headroom::lacks_room(rank, base, subscribers.bases, cx.shard);
            if session.claim.is_in_vain(cx.now, lacks_room) {
                cx.close(conn);
                continue;
            }
            if let Some(started) = session.active_feed(cx.now).and(session.started) {
                if subscribers.counted.viewers >= cx.shard.most_viewers(&session.call)
                    || headroom::stop(
                        (cx.now, started, rank),
                        base,
                        &mut subscribers.bases,
                        cx.shard,
                    )
                {
                    session.started = None;
                } else if subscribers.cache.is_none() {
                    // What it costs is not known yet.
                    session.started = Some(cx.now);
                }
            }
            let of_call = usage.calls.get_mut(&session.call).expect("it has subscribers");
            if session.claim.is_dormant() && of_call.stake < Stake::Base {
                usage.dormant += base;
            }
            if let Some(feed) = session.active_feed(cx.now) {
                let demand = feed.demand().max(base);
                of_call.viewers.add(base, reservation, demand);
                if let Some(cache) =
                    subscribers.cache.as_ref().filter(|_| of_call.stake == Stake::Base)
                {
                    of_call.viewers.uncounted += uncounted(Selection::BASE, cache);
                }
                demands.push(demand);
                usage.viewers += 1;
                usage.bases += base;
                if rank != Rank::Firm && (is_overfull || !session.claim.holds()) {
                    usage.ranked.push((rank, base));
                }
                usage.reservations += reservation;
                usage.base_reservations +=
                    subscribers.cache.as_ref().map_or(Rate::ZERO, base_reservation);
                usage.demand += demand;
                subscribers.counted.viewers += 1;
                subscribers.counted.watched.add_viewer(feed.watched());
            } else if let Some(edge) = session.beside.filter(|_| session.is_present(cx.now)) {
                *usage.handovers.entry(edge).or_default() += reservation;
                if of_call.stake == Stake::Base {
                    *of_call.handovers.entry(edge).or_default() += reservation;
                }
            }
        }
        for (edge, call) in doubted {
            let inquiry = ShardMessage::Inquire(call.clone(), edge, Question::default());
            cx.shard.post_to_router(&call, inquiry);
        }
        usage.is_reclaiming = cx.now < cx.shard.reclaims_until;
        usage.work = usage.viewers;
        cx.shard.bases = usage.bases;
        (usage, demands)
    }
}

fn tell(call: &CallName, subscribers: &Subscribers, cx: &mut Context<'_>) {
    let interest = Some(Box::new(subscribers.told.clone()));
    cx.shard.post_to_router(
        call,
        ShardMessage::Interest(call.clone(), cx.shard.config.shard, interest),
    );
}
