//! What is done for the viewers of a shard ten times a second: their tickets are looked at, their
//! feeds are held within the relay's capacity, and all that they take is counted.

use panorelay_cc::filter::Selection;
use panorelay_proto::access::{Right, ViewerId};
use panorelay_proto::call::CallName;
use panorelay_proto::machine::ConnId;
use panorelay_proto::prefetch::{ahead, prefetch};
use panorelay_proto::room::Role;
use panorelay_proto::units::{Rate, Time};
use panorelay_proto::wire::Constraints;
use rustc_hash::FxHashMap;

use super::context::Context;
use super::cpu;
use super::egress::Usage;
use super::events::{EventKind, RelayEvent, Resource};
use super::excess::{Stake, base_stake, uncounted};
use super::fair_share::water_level;
use super::seats::capacity::{self, RunningFeed};
use super::session::ViewerSession;
use super::shard_message::ShardMessage;
use super::subscribers::Subscribers;
use super::viewers::{Viewers, tell};
use crate::admission::base_reservation;
use crate::admission::params::params;
use crate::feed::Feed;
use crate::limits::windows::{SESSIONS_PER_TICKET, in_use};
use crate::params::cpu::params as cpu_params;

/// What has been counted so far in one tick.
struct Count {
    usage: Usage,
    /// What each feed would take.
    demands: Vec<Rate>,
    standbys: u32,
    /// The room on which the shard may still give leases.
    unleased: Rate,
    /// Each viewer's share of the egress, as of the last tick.
    cap: Rate,
}

impl Viewers {
    /// Counts the viewers, shares the shard's budget among them, and tells the routers.
    pub fn tick(&mut self, cx: &mut Context<'_>) -> Usage {
        self.last_join.retain(|_, &mut at| cx.now - at < params().assignment_timeout);
        if capacity::is_overfull(cx.shard) {
            self.hold_to_capacity(cx);
        }
        self.serve_standbys(cx);
        let Count { mut usage, demands, .. } = self.count(cx);
        let egress = cx.shard.summary.budgets[cx.shard.config.shard];
        let egress = cx.shard.pacer.set_budget(cx.now, egress);
        let budget = egress.min(self.throttle.step(&usage));
        // A relay with little to do refuses nobody, however full a busy machine makes it seem.
        let cpu = cx.shard.summary.cpu.filter(|_| usage.cpu.peers > cpu_params().assured);
        cx.shard.gaps = self.throttle.step_gaps(cpu.map_or(0.0, |cpu| cpu.fullness));
        self.cap = water_level(demands.into_iter().map(|demand| (demand, 1)), budget);
        let scarce = if budget < egress { Resource::Cpu } else { Resource::Egress };
        self.set_short(usage.demand > budget, scarce, cx);
        self.by_call.retain(|call, subscribers| {
            let counted = std::mem::take(&mut subscribers.counted);
            let base = subscribers.cache.as_ref().map_or(Rate::ZERO, |it| it.base_rate());
            subscribers.bases = base * counted.viewers.into();
            subscribers.feeds = counted.viewers;
            subscribers.budget = cx.shard.budget_of(call);
            subscribers.fallbacks.renewals = 0;
            subscribers.moves.retain(|_, limit| !limit.is_rested(cx.now));
            settle_seats(call, subscribers, &mut usage, cx);
            let has_absent = subscribers.room.has_passers(cx.now) || !subscribers.leases.is_empty();
            if subscribers.conns.is_empty() && subscribers.moves.is_empty() && !has_absent {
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
            subscribers.room.decided.release(call, cx);
            subscribers.snapshots.retain(|conn| self.sessions.contains_key(&conn));
            while let Some((conn, it)) = subscribers.snapshots.next(subscribers.cache.as_ref(), cx)
            {
                self.sessions.get_mut(&conn).expect("it is present").snapshot = Some(it);
            }
            let now = cx.now;
            let conns = subscribers.conns.iter().map(|&(_, conn)| conn);
            let attendance = |conn| self.sessions.get(&conn)?.attendance(now);
            usage.signals.extend(subscribers.room.demand(now, attendance));
            subscribers.room.tick(call, conns, attendance, cx);
            true
        });
        cx.shard.feeds = usage.feeds();
        usage
    }

    fn set_short(&mut self, is_short: bool, scarce: Resource, cx: &mut Context<'_>) {
        if std::mem::replace(&mut self.is_short, is_short) != is_short {
            let kind = if is_short { EventKind::Shortage(scarce) } else { EventKind::ShortageOver };
            cx.shard.events.push(RelayEvent::new(kind));
        }
    }

    /// Takes leases from new feeds, and stops feeds without one, as far as the relay is too full.
    fn hold_to_capacity(&mut self, cx: &mut Context<'_>) {
        let mut feeds = Vec::new();
        for (&conn, session) in &self.sessions {
            if let Some(started) = session.active_feed(cx.now).and(session.started)
                && let Some(Subscribers { cache: Some(cache), leases, bases, .. }) =
                    self.by_call.get_mut(&session.call)
                && !capacity::is_small(*bases, cx.shard)
            {
                let (seat, base) = (session.credentials.seat(), cache.base_rate());
                let (has_lease, lost_at) = (leases.covers(seat, conn), leases.lost_at(seat));
                feeds.push(RunningFeed { conn, base, started, has_lease, lost_at });
            }
        }
        for conn in capacity::beyond_egress(&feeds, cx.shard) {
            self.sessions.entry(conn).and_modify(|session| session.started = None);
        }
        for conn in capacity::beyond_leases(cx.now, &feeds, cx.shard) {
            let ViewerSession { call, credentials, .. } = &*self.sessions[&conn];
            let leases = &mut self.by_call.get_mut(call).expect("it is being fed").leases;
            leases.end_lease(cx.now, credentials.seat());
        }
    }

    fn count(&mut self, cx: &mut Context<'_>) -> Count {
        let unleased = capacity::unleased(cx.shard);
        let mut count = Count {
            usage: Usage::default(),
            demands: Vec::new(),
            standbys: 0,
            unleased,
            cap: self.cap,
        };
        for (call, subscribers) in &self.by_call {
            let cache = subscribers.cache.as_ref();
            let stake = cache.map_or(Stake::Tiles, |it| base_stake(it, &cx.shard.members));
            count.usage.calls.entry(call.clone()).or_default().stake = stake;
        }
        let mut waiting = Vec::new();
        for (&conn, session) in prefetched(&mut self.sessions) {
            let waits = !session.access.has_ticket && !session.access.is_assigned;
            if waits && session.credentials.has_seat() {
                waiting.push((
                    (session.credentials.viewer, session.call.clone()),
                    session.since,
                    conn,
                ));
            }
            let subscribers =
                self.by_call.get_mut(&session.call).filter(|_| session.access.has_ticket);
            if session.is_gone(cx.now) {
                cx.close(conn);
            } else if session.access.knock_at.take_if(|at| cx.now >= *at).is_some() {
                session.ask(conn, Constraints::default(), cx);
            } else if let Some(subscribers) = subscribers {
                match session.credentials.review(Right::Watch, cx) {
                    Ok(()) => {
                        session.tend(conn, subscribers, cx);
                        count.add(conn, session, subscribers, cx);
                    }
                    Err(refusal) => session.put_out(conn, refusal, subscribers, cx),
                }
            }
        }
        refuse_excess_waiting(waiting, cx);
        // One failure seldom brings a shard more than half of its standbys.
        count.usage.work = count.usage.viewers + count.standbys / 2;
        count
    }
}

impl ViewerSession {
    fn tend(&mut self, conn: ConnId, subscribers: &mut Subscribers, cx: &mut Context<'_>) {
        // A standby's first frame is settled now too, so that later admissions do not move it.
        self.first_frame(cx.now, subscribers);
        if let Some(window) = &mut self.access.window {
            let homes = subscribers.homes.as_ref().filter(|_| !subscribers.early.contains(&conn));
            // No finish voids a ticket without a take, so even an early guide's names one that is under way.
            let run = subscribers.room.decided.decisions.run();
            let under_way =
                subscribers.homes.as_ref().filter(|it| !it.ended && !run.follows(it.take.id));
            let take = homes.or(under_way).map(|homes| homes.take.id);
            if let Some((homes, cache)) = homes.zip(subscribers.cache.as_ref())
                && let Some(newest) = cache.newest()
                && let Some(clock) = subscribers.room.decided.clock
                && homes.record.is_on()
                && cache.take().id == homes.take.id
                && self.credentials.role() != Role::Guide
                && window.may_go_back(cache)
            {
                let is_fresh = subscribers.is_live() && !subscribers.is_stale();
                self.credentials.witness((cx.now, clock.ms(cx.now)), &homes.take, newest, is_fresh);
                if self.active_feed(cx.now).is_some() {
                    self.credentials.keep_stay_current();
                }
            }
            let decisions = &subscribers.room.decided.decisions;
            self.credentials.renew_viewer((&self.call, conn), take, decisions, cx);
        }
        self.expire_snapshot(conn, cx);
        self.review_placement(conn, cx);
        let call = (&self.call, subscribers.homes.as_deref());
        if let Some((told, edge)) = self.placement.fallbacks.as_mut().zip(self.placement.beside)
            && let Some(news) = subscribers.fallbacks.renew(call, told, edge, cx.shard)
        {
            cx.net.send(conn, news);
        }
        if self.active_feed(cx.now).is_some() {
            if subscribers.counted.viewers >= cx.shard.most_viewers(&self.call) {
                self.started = None;
            } else if subscribers.cache.is_none() {
                // What it costs is not known yet.
                self.started = Some(cx.now);
            }
        }
        // A home is asked about a seat only once the answer can be acted on.
        if subscribers.room.decided.clock.is_some() {
            subscribers.leases.count(self.credentials.newcomer(), conn, self.seat_use(cx.now));
        }
        subscribers.counted.has_guide |=
            self.credentials.role() == Role::Guide && subscribers.room.is_guide(conn);
    }
}

impl Count {
    fn add(
        &mut self,
        conn: ConnId,
        session: &ViewerSession,
        subscribers: &mut Subscribers,
        cx: &Context<'_>,
    ) {
        let Subscribers { cache, room, leases, counted, .. } = subscribers;
        let (cache, usage) = (cache.as_ref(), &mut self.usage);
        let rates =
            cache.map(|cache| (cache.base_rate(), cx.shard.config.floor.reservation(cache)));
        let (base, reservation) = rates.unwrap_or_default();
        let reservation = reservation + room.reservation(cx.now, conn);
        let of_call = usage.calls.get_mut(&session.call).expect("it has subscribers");
        let Some(feed) = session.active_feed(cx.now) else {
            if let Some(edge) = session.placement.beside.filter(|_| session.is_present(cx.now)) {
                *usage.handovers.entry(edge).or_default() += reservation;
                *usage.cpu.handovers.entry(edge).or_default() += cpu::viewer_cost(reservation);
                usage.cpu.peers += cpu_params().standby;
                self.standbys += 1;
                if of_call.stake == Stake::Base {
                    *of_call.handovers.entry(edge).or_default() += reservation;
                }
            }
            return;
        };
        let (seat, demand) = (session.credentials.seat(), feed.demand().max(base));
        let mut has_lease = leases.covers(seat, conn);
        if !has_lease && session.access.is_in() && cache.is_some() && self.unleased > Rate::ZERO {
            leases.offer_lease(cx.now, seat);
            has_lease = leases.covers(seat, conn);
            self.unleased -= if has_lease { reservation } else { Rate::ZERO };
        }
        if has_lease {
            usage.leased_bases += base;
            usage.leases += reservation;
        }
        of_call.viewers.add(base, reservation, demand);
        if let Some(cache) = cache.filter(|_| of_call.stake == Stake::Base) {
            of_call.viewers.uncounted += uncounted(Selection::BASE, cache);
        }
        self.demands.push(demand);
        usage.viewers += 1;
        usage.cpu.peers += cpu_params().viewer;
        usage.cpu.firm_bytes += cpu::sending_cost(reservation);
        usage.bases += base;
        usage.reservations += reservation;
        usage.base_reservations += cache.map_or(Rate::ZERO, base_reservation);
        usage.demand += demand;
        counted.viewers += 1;
        counted.watched.add_viewer(feed.watched());
        if let Some(cache) = cache {
            feed.add_wanted(cache, self.cap, &mut counted.watched.wanted);
        }
    }
}

/// Each session, once what the tick reads of it is in the CPU's cache. Each stage follows one pointer.
fn prefetched(
    sessions: &mut FxHashMap<ConnId, Box<ViewerSession>>,
) -> impl Iterator<Item = (&ConnId, &mut Box<ViewerSession>)> {
    let of_feed = |fetch: fn(&Feed)| {
        move |(_, session): &(&ConnId, &mut Box<ViewerSession>)| {
            session.feed.as_deref().into_iter().for_each(fetch);
        }
    };
    let sessions = ahead(sessions, |(_, session)| prefetch::<ViewerSession>(session));
    let sessions = ahead(sessions, of_feed(prefetch));
    let sessions = ahead(sessions, of_feed(Feed::prefetch_demand));
    ahead(sessions, of_feed(Feed::prefetch_watched))
}

/// Reports what has changed of a call's seats, and counts the room that is kept for absent viewers.
fn settle_seats(
    call: &CallName,
    subscribers: &mut Subscribers,
    usage: &mut Usage,
    cx: &mut Context<'_>,
) {
    if subscribers.room.decided.clock.is_none() && !subscribers.conns.is_empty() {
        return;
    }
    let has_limit = cx.shard.config.authority.max_viewers(call).is_some();
    let (changes, absent) = subscribers.leases.settle(cx.now, cx.shard.config.shard, has_limit);
    if !changes.is_empty() {
        cx.shard.post_to_router(call, ShardMessage::Seats(call.clone(), changes));
    }
    // A call whose base is at stake gives way to others, and one that is over needs no room.
    let keeps_room = usage.calls.get(call).is_some_and(|it| it.stake < Stake::Base)
        && subscribers.homes.as_ref().is_some_and(|homes| !homes.ended);
    if let Some(cache) = subscribers.cache.as_ref().filter(|_| keeps_room && absent > 0) {
        let kept = cx.shard.config.floor.reservation(cache) * absent.into();
        usage.dormant += kept;
        usage.leases += kept;
    }
}

/// Refuses all but each viewer's oldest connections, of those that wait for a camera or knock. They send no
/// reports, so none is known to be the quietest.
fn refuse_excess_waiting(
    mut waiting: Vec<((ViewerId, CallName), Time, ConnId)>,
    cx: &mut Context<'_>,
) {
    waiting.sort_unstable();
    for of_viewer in waiting.chunk_by(|one, other| one.0 == other.0) {
        of_viewer
            .iter()
            .skip(SESSIONS_PER_TICKET)
            .for_each(|&(.., conn)| cx.refuse(conn, in_use()));
    }
}
