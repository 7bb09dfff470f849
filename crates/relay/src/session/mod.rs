//! One viewer's connection to a shard: a newcomer awaiting admission, a standby, or a viewer being
//! sent media.

mod entrance;

use panorelay_proto::cache::Cache;
use panorelay_proto::call::CallName;
use panorelay_proto::machine::ConnId;
use panorelay_proto::member::RelayId;
use panorelay_proto::room::Presence;
use panorelay_proto::sphere::Gaze;
use panorelay_proto::unit::Frame;
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::{
    Constraints, Datagram, Message, Refusal, RelayHeartbeat, Report, SeatUse, misbehaved,
};

pub(super) use self::entrance::Entrance;
use super::context::Context;
use super::credentials::Credentials;
use super::fallbacks::Told;
use super::freshness::Freshness;
use super::limits::RateLimit;
use super::meter::Meter;
use super::room::Attendance;
use super::seats::capacity;
use super::shard_message::{AssignRequest, ShardMessage};
use super::snapshot::SnapshotSender;
use super::subscribers::Subscribers;
use super::timers::Alarm;
use super::work::ViewerWork;
use crate::admission::base_reservation;
use crate::feed::Feed;
use crate::params::egress::params as egress_params;
use crate::params::session::params;

/// After its gap a burst waits this long for a report. The last burst was sized to last until then.
const REPORT_WAIT: TimeDelta = TimeDelta::ms(10);

pub(super) struct ViewerSession {
    pub call: CallName,
    pub credentials: Credentials,
    /// Whether the viewer came with a ticket. Only then is it among the call's subscribers.
    pub admitted: bool,
    /// Whether the call's decisions are known to let it in. Until then it is neither fed, heard nor obeyed.
    pub is_in: bool,
    /// What it has asked for meanwhile.
    pub deferred: Vec<Message>,
    pub entrance: Entrance,
    /// Who it says that it is, if it came without a ticket.
    pub newcomer: Option<Box<Presence>>,
    /// When to ask again whether it is let in, while it knocks.
    pub knock_at: Option<Time>,
    /// Whether it came without one, and has been sent its assignment.
    pub is_assigned: bool,
    /// What sends the viewer media. None until it first asks for any, which most standbys never do.
    pub feed: Option<Box<Feed>>,
    /// When its feed was last given room to start. None while it is held back for lack of that.
    pub started: Option<Time>,
    /// The viewer's edge, if this relay is its standby.
    pub beside: Option<RelayId>,
    /// The fallbacks that this relay has named as its standby.
    pub fallbacks: Option<Told>,
    /// The viewer's first edge, if it has come here from another.
    pub first_edge: Option<RelayId>,
    /// When it is next checked that this relay is well placed for the viewer.
    pub review_placement_at: Time,
    /// What has been asked for in place of this relay, while the answer is pending.
    pub relocation: Option<Box<Constraints>>,
    /// Until then its link is left to the base and to a handshake with another relay.
    dials_until: Time,
    pub alarm: Alarm,
    /// The session's key in the pacer's queue, while it waits there.
    pub turn: Option<Time>,
    /// When the connection was accepted.
    pub since: Time,
    /// When the viewer's last fresh report came.
    pub heard: Time,
    /// Where the viewer last looked, and how fast that was changing.
    pub gaze: Gaze,
    velocity_deg_s: [f32; 2],
    pub snapshot: Option<Box<SnapshotSender>>,
    pub work: ViewerWork,
    pub meter: Meter,
    freshness: Freshness,
    /// When the viewer last sent a report without a start.
    last_plain_report_at: Time,
    /// When the viewer was last sent anything, a burst, and a heartbeat.
    last_sent_at: Time,
    last_burst_at: Time,
    last_heartbeat_at: Time,
    /// The gap for which the last burst was sized. A longer one would leave the link idle.
    last_gap: TimeDelta,
    /// Whether the last heartbeat said that this relay is partitioned, and that it is overloaded.
    told: [bool; 2],
    /// Whether a request for an assignment is pending at the router. A session may have only one.
    pub assign_pending: bool,
    /// When the viewer arrived, or was last asked to migrate.
    migration_asked_at: Time,
    /// The `count` of the viewer's last start.
    start: u32,
    starts: RateLimit,
    bytes: RateLimit,
    reports: RateLimit,
    pub messages: RateLimit,
}

impl ViewerSession {
    pub fn new(now: Time, call: CallName, credentials: Credentials, admitted: bool) -> Self {
        let is_away = admitted && credentials.referrer().is_some();
        Self {
            call,
            credentials,
            admitted,
            is_in: false,
            deferred: Vec::new(),
            entrance: Entrance::Free,
            newcomer: None,
            knock_at: None,
            is_assigned: false,
            feed: None,
            started: None,
            beside: None,
            fallbacks: None,
            first_edge: None,
            review_placement_at: if is_away { now + params().migration_rest } else { Time::NEVER },
            relocation: None,
            dials_until: now,
            alarm: Alarm::OFF,
            turn: None,
            since: now,
            heard: now,
            gaze: Gaze::default(),
            velocity_deg_s: [0.0; 2],
            snapshot: None,
            work: ViewerWork::new(now),
            meter: Meter::default(),
            freshness: Freshness::default(),
            last_plain_report_at: now,
            last_sent_at: now,
            last_burst_at: now - egress_params().max_gap,
            last_heartbeat_at: now,
            last_gap: TimeDelta::ZERO,
            told: [false; 2],
            assign_pending: false,
            migration_asked_at: now,
            start: 0,
            starts: RateLimit::new(now, params().burst),
            bytes: RateLimit::new(now, params().burst),
            reports: RateLimit::new(now, params().report_burst),
            messages: RateLimit::new(now, params().message_burst),
        }
    }

    /// The session's feed, if the viewer is being sent media.
    pub fn active_feed(&self, now: Time) -> Option<&Feed> {
        let may_send = self.started.is_some() && self.is_heard(now);
        self.feed.as_deref().filter(|feed| feed.is_active() && may_send)
    }

    /// The first cached frame that it may have. None while it may have none.
    pub fn first_frame(&mut self, now: Time, subscribers: &Subscribers) -> Option<Frame> {
        let cache = subscribers.cache.as_ref()?;
        self.entrance.first_frame(now, &subscribers.room.decided.decisions, cache)
    }

    /// How it uses its seat.
    pub fn seat_use(&self, now: Time) -> SeatUse {
        match self.active_feed(now) {
            _ if !self.is_in => SeatUse::Asking,
            Some(_) => SeatUse::Fed,
            None => SeatUse::Connected,
        }
    }

    /// Whether the viewer's reports are arriving.
    pub fn is_heard(&self, now: Time) -> bool {
        now - self.heard < params().report_timeout
    }

    /// What the call's room needs to know of it, if it is in the call.
    pub fn attendance(&self, now: Time) -> Option<Attendance> {
        let feed = self.active_feed(now);
        let spare = feed.map_or(Rate::UNLIMITED, |feed| feed.spare_rate(now));
        self.is_in.then(|| Attendance {
            id: self.credentials.seat(),
            token_role: self.credentials.role(),
            gaze: self.active_feed(now).map(|_| self.gaze),
            is_heard: self.is_heard(now),
            is_present: self.is_present(now),
            spare,
            spare_for_bundles: feed.map_or(spare, |feed| feed.spare_for_bundles(now)),
        })
    }

    pub fn is_gone(&self, now: Time) -> bool {
        now - self.heard > params().idle_timeout
    }

    /// Whether the viewer still seems to be there, and so would notice this relay stopping.
    pub fn is_present(&self, now: Time) -> bool {
        now - self.heard < params().report_timeout * 3.0
    }

    /// Whether the viewer can be asked to migrate now: to move its standby if `beside` is its edge,
    /// or else to move its edge. If so, it is not asked again for a while.
    pub fn agrees_to_migrate(&mut self, now: Time, beside: Option<RelayId>, cache: &Cache) -> bool {
        let is_fast =
            |feed: &Feed| feed.rate() >= base_reservation(cache) * params().migration_headroom;
        let fits = match self.active_feed(now) {
            Some(feed) => beside.is_none() && is_fast(feed),
            None => beside.is_some() && beside == self.beside && self.is_present(now),
        };
        let agrees = fits && now - self.migration_asked_at > params().migration_rest;
        if agrees {
            self.migration_asked_at = now;
        }
        agrees
    }

    pub fn on_report(
        &mut self,
        conn: ConnId,
        report: &Report,
        subscribers: &mut Subscribers,
        cx: &mut Context<'_>,
    ) {
        // A start in a standby's report is an offer, from a viewer that hears neither relay. Taking
        // it up saves a round trip, if the edge has died meanwhile.
        let is_edge_dropped = |edge| subscribers.has_dropped(edge, self.last_plain_report_at);
        if !report.active && report.start.is_some() && self.beside.is_some_and(is_edge_dropped) {
            return self.on_report(
                conn,
                &Report { active: true, ..report.clone() },
                subscribers,
                cx,
            );
        }
        let was_fed = self.feed.as_ref().is_some_and(|feed| feed.is_active());
        let had_room = self.active_feed(cx.now).is_some();
        let start = report.start.as_ref().map_or(self.start, |start| start.count);
        let restarts = start != self.start || (report.active && !was_fed);
        if !self.reports.allows(cx.now, params().report_interval)
            || (restarts && !self.starts.allows(cx.now, params().start_interval))
        {
            cx.shard.counters.reports_dropped += 1;
            return;
        }
        cx.shard.counters.reports += 1;
        self.start = start;
        (self.gaze, self.velocity_deg_s) = (report.view.gaze, report.view.velocity_deg_s);
        if self.freshness.is_fresh(cx.now, report.arrivals.sent) {
            self.heard = cx.now;
        }
        if report.start.is_none() {
            self.last_plain_report_at = cx.now;
        }
        if report.active && !had_room && self.is_heard(cx.now) {
            let base = subscribers.cache.as_ref().map_or(Rate::ZERO, |it| it.base_rate());
            let has_lease = subscribers.leases.covers(self.credentials.seat(), conn);
            let has_room = subscribers.feeds < cx.shard.most_viewers(&self.call)
                && capacity::start(has_lease, base, &mut subscribers.bases, cx.shard);
            subscribers.feeds += u32::from(has_room);
            self.started = has_room.then_some(cx.now);
            if self.started.is_none() {
                // It is answered as a standby is, and turns to another relay or asks again.
                return self.answer(
                    conn,
                    &Report { active: false, ..report.clone() },
                    subscribers,
                    cx,
                );
            }
        }
        if report.active {
            cx.shard.counters.takeovers += u64::from(self.beside.is_some() && !was_fed);
            let strategy = cx.shard.config.strategy;
            self.feed.get_or_insert_with(|| Box::new(Feed::new(cx.now, strategy)));
        }
        if was_fed && !report.active {
            // The viewer asks its new edge.
            self.snapshot = None;
        }
        self.answer(conn, report, subscribers, cx);
        if let Some(feed) = &mut self.feed {
            feed.on_report(cx.now, report);
            if cx.shard.stall > TimeDelta::ZERO || cx.shard.peers.overload.holds(cx.now) {
                feed.on_late_read();
            }
            feed.share_target(cx.now, &mut subscribers.common_target);
        }
    }

    /// Answers a report with a heartbeat, unless media will.
    fn answer(
        &mut self,
        conn: ConnId,
        report: &Report,
        subscribers: &Subscribers,
        cx: &mut Context<'_>,
    ) {
        let partitioned = subscribers.is_partitioned(cx) || subscribers.misses_homes;
        let timeout = params().heartbeat_interval.max(cx.shard.gaps.steady + REPORT_WAIT * 2.0);
        let patience = cx.shard.overloaded(cx.now).shard;
        let overloaded = patience.is_needed();
        let condition = [partitioned, overloaded];
        let is_news = std::mem::replace(&mut self.told, condition) != condition;
        let crowded = self.active_feed(cx.now).is_some_and(|feed| feed.is_crowded(cx.now));
        let is_reminder_due = cx.now - self.last_heartbeat_at >= params().partitioned_interval;
        let is_due = is_news
            || cx.now - self.last_sent_at >= timeout
            || ((partitioned || crowded || overloaded) && is_reminder_due);
        if is_due || !report.active || report.start.is_some() {
            (self.last_sent_at, self.last_heartbeat_at) = (cx.now, cx.now);
            let (live, no_camera) = (subscribers.is_live(), subscribers.has_no_camera());
            let heartbeat = RelayHeartbeat {
                answers: report.arrivals.sent,
                live,
                no_camera,
                queued: self.turn.is_some(),
                partitioned,
                upstream_late: subscribers.is_upstream_late(cx.now),
                crowded,
                patience,
            };
            cx.net.send_datagram(conn, Datagram::Heartbeat(heartbeat));
        }
    }

    /// Gives up a snapshot that is not getting sent, and tells the viewer that there is none.
    pub fn expire_snapshot(&mut self, conn: ConnId, cx: &mut Context<'_>) {
        if self.snapshot.take_if(|snapshot| snapshot.is_overdue(cx.now)).is_some() {
            cx.net.send(conn, Message::SnapshotSize { bytes: 0 });
        }
    }

    /// Sends no tiles for a moment to a viewer on a thin link by TCP, which is about to dial another relay. The
    /// handshake would overflow that link's buffer, and TCP would hold up the base until it had repaired the tiles.
    pub fn make_way_for_dial(&mut self, conn: ConnId, cx: &Context<'_>) {
        let is_thin =
            self.active_feed(cx.now).is_some_and(|it| it.rate() < params().handshake_rate);
        if is_thin && cx.net.stream(conn).is_some() {
            self.dials_until = cx.now + params().handshake_pause;
        }
    }

    /// Asks the call's router for assignments.
    pub fn ask(&mut self, conn: ConnId, constraints: Constraints, cx: &mut Context<'_>) {
        if !std::mem::replace(&mut self.assign_pending, true) {
            let request = AssignRequest {
                shard: cx.shard.config.shard,
                conn,
                newcomer: (!self.admitted).then(|| self.credentials.newcomer()),
                presence: self.newcomer.clone(),
                constraints,
            };
            cx.shard.post_to_router(
                &self.call,
                ShardMessage::AssignRequest(self.call.clone(), request),
            );
        }
    }

    /// When the viewer's next burst is due. A turn, or a loss of the base, cuts a steady head's gap short.
    pub fn deadline(&self, cx: &Context<'_>) -> Time {
        let Some(feed) = self.active_feed(cx.now) else { return Time::NEVER };
        let gaps = cx.shard.gaps;
        let gap = if feed.has_lost_base() { gaps.turning } else { gaps.at(self.velocity_deg_s) };
        let allowed = self.bytes.free_at().max(self.work.resumes);
        // A burst that follows a report finds the viewer's state in the CPU's cache.
        let resumes = self.last_burst_at + gap.min(self.last_gap);
        let due = if feed.deadline() < resumes { resumes + REPORT_WAIT } else { feed.deadline() };
        due.max(allowed)
    }

    /// Queues the session in the pacer, ahead of all who are further from a freeze. If it is queued
    /// already, it moves up only for a clear gain.
    pub fn wait(&mut self, conn: ConnId, subscribers: Option<&Subscribers>, cx: &mut Context<'_>) {
        let feed =
            self.feed.as_ref().zip(subscribers.and_then(|subscribers| subscribers.cache.as_ref()));
        let turn = feed.map_or(cx.now, |(feed, cache)| feed.queue_place(cx.now, cache));
        if self.turn.is_none_or(|old| turn + params().requeue_margin < old) {
            self.turn = Some(turn);
            cx.shard.pacer.enqueue(cx.now, conn, turn);
        }
    }

    /// Sends a burst, and returns its size. A burst that had to wait in the pacer carries no tiles.
    pub fn serve(
        &mut self,
        conn: ConnId,
        subscribers: &mut Subscribers,
        (cap, is_cpu_scarce): (Rate, bool),
        cx: &mut Context<'_>,
    ) -> usize {
        let has_waited = self.turn.take().is_some();
        let first = self.first_frame(cx.now, subscribers);
        let Some(feed) = &mut self.feed else { return 0 };
        if subscribers.has_no_camera() {
            feed.await_camera(cx.now);
        }
        let may_send = self.is_in && !subscribers.is_stale();
        let Some((cache, first)) = subscribers.cache.as_ref().filter(|_| may_send).zip(first)
        else {
            feed.idle(cx.now);
            return 0;
        };
        let is_short = has_waited || !cx.shard.pacer.has_room_for_tiles(cx.now);
        if is_short {
            feed.yield_tiles();
        }
        let gap = cx.shard.gaps.at(self.velocity_deg_s);
        feed.space_bursts(gap.max(cx.shard.stall));
        feed.expect_signals(subscribers.room.signal_rate(cx.now));
        let budget = self.credentials.budget.min(subscribers.budget);
        feed.limit_to(cx.now, budget.max(cx.shard.config.floor.reservation(cache)), cache);
        feed.allow_tiles(
            subscribers.work.allows_tiles(cx.now, &self.work) && cx.now >= self.dials_until,
        );
        let mut sent =
            cache.starting_at(first, |cache| feed.wake(cx.now, cache, cap, conn, cx.net));
        let steps = feed.take_steps();
        subscribers.work.charge(cx.now, &mut self.work, steps, is_cpu_scarce);
        cx.shard.counters.steps += steps;
        if let Some(snapshot) = &mut self.snapshot
            && !is_short
        {
            sent += snapshot.send(cx.now, feed, cap, sent, conn, cx.net);
            self.snapshot.take_if(|snapshot| snapshot.is_done());
        }
        if sent > 0 {
            let most =
                (cap * params().cap_excess).max(base_reservation(cache) * params().base_excess);
            self.bytes.spend(cx.now, most.time_for(sent));
            let gap_share = (cx.now - self.last_burst_at) / egress_params().max_gap;
            cx.shard.counters.spare_bursts += (1.0 - gap_share).max(0.0);
            (self.last_sent_at, self.last_burst_at, self.last_gap) = (cx.now, cx.now, gap);
            cx.shard.counters.bytes_to_viewers += sent as u64;
            self.meter.counts.bytes += sent as u64;
        }
        sent
    }
}

pub(super) fn out_of_turn() -> Refusal {
    misbehaved("a viewer may not send that")
}
