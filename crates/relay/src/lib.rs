//! A relay, as one sans-I/O state machine for each shard.
//!
//! A shard has two sides. `viewers` holds viewer sessions, of any call. A `router` holds the camera
//! and the links to other relays, for each call that hashes to this shard. The two sides talk only
//! by `shard_message`, even on one shard, so a call spreads over shards without any other
//! mechanism.

pub mod admission;
mod board;
mod bucket;
mod bundle;
mod calls;
mod camera_intake;
mod clock;
mod config;
mod context;
mod counters;
mod cpu;
mod credentials;
mod egress;
mod events;
mod excess;
mod fair_share;
mod fallbacks;
pub mod feed;
mod frames;
mod freshness;
mod handovers;
mod hello;
mod lag;
mod limits;
mod meter;
mod newcomers;
mod pacer;
pub mod params;
mod path_loss;
mod peers;
mod readings;
mod relocation;
mod replay;
mod room;
mod room_decisions;
mod room_store;
mod room_sweeper;
mod rooms;
mod router;
mod seats;
mod session;
mod session_messages;
mod shard_message;
mod shard_usage;
mod shares;
mod signals;
mod snapshot;
mod standby_requests;
mod standbys;
mod status;
mod subscribers;
mod throttle;
mod timers;
mod viewers;
mod viewers_tick;
mod watched;
mod work;

use std::sync::Arc;

use panorelay_proto::call::CallName;
use panorelay_proto::machine::{ConnId, Event, Machine, Net};
use panorelay_proto::member::Member;
use panorelay_proto::overload;
use panorelay_proto::recording::CameraId;
use panorelay_proto::recording::RecorderMessage;
use panorelay_proto::unit::Unit;
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::{Message, misbehaved};
use panorelay_recorder::Redundancy;
use rustc_hash::FxHashMap;

pub use self::bucket::{EgressBucket, SocketGate};
use self::calls::Calls;
use self::camera_intake::CameraIntake;
pub use self::config::Config;
use self::config::TICK;
use self::context::{Context, ShardState};
pub use self::cpu::CpuLoad;
use self::cpu::{CpuAccount, CpuMeter, Shares};
use self::egress::{Accounts, MaxLevel, Usage};
use self::hello::Identity;
use self::replay::Replays;
use self::room_sweeper::Sweeper;
use self::router::Origin;
use self::shard_message::ShardMessage;
use self::viewers::Viewers;
pub use counters::Counters;
pub use events::{EventKind, RelayEvent, Resource};
pub use limits::RateLimit;
pub use meter::{CameraReading, Counts, MAX_CAMERA_WAIT_MS};
pub use readings::{Reading, Refusals};
pub use replay::{
    RecordingName, ReplayAnswer, ReplayReading, ReplayRequest, StoredTake, TrackUnits,
};
pub use room_store::{ACTIVE as ACTIVE_ROOMS, seats_key, state_key as room_key};
pub use rooms::SavedDecisions;
pub use shard_message::ShardEnvelope;
pub use status::{CallStatus, Status};

/// A connection that has not said who it is by now is closed.
const HELLO_TIMEOUT: TimeDelta = TimeDelta::ms(5000);
/// The most connections that have not yet authenticated. Beyond it, new ones are closed at once.
const MAX_UNAUTHENTICATED: usize = 1 << 14;

/// One core's share of a relay.
pub struct Shard {
    state: ShardState,
    viewers: Viewers,
    replays: Replays,
    calls: Calls,
    /// Connections that have yet to say who they are, and since when.
    unauthenticated: FxHashMap<ConnId, Time>,
    cpu: CpuMeter,
    camera_intake: CameraIntake,
    /// Only the first shard keeps these.
    accounts: Option<(Accounts, CpuAccount)>,
    /// Likewise, and only with a catalog.
    sweepers: Vec<Sweeper>,
    redundancy: Redundancy,
    /// What follows from that and the members, until either changes.
    shares: Option<Shares>,
    tick_at: Time,
    /// Whether the operator has asked for a drain. A slow relay also drains by itself, until it is well.
    is_told_to_drain: bool,
    awaits_members: bool,
}

impl Shard {
    /// A shard that knows of no other relay.
    pub fn new(now: Time, config: Config) -> Self {
        Self {
            viewers: Viewers::new(config.member.capacity),
            replays: Replays::default(),
            calls: Calls::new(config.authority.clone()),
            unauthenticated: FxHashMap::default(),
            cpu: CpuMeter::new(now),
            camera_intake: CameraIntake::default(),
            accounts: (config.shard == 0)
                .then(|| (Accounts::new(now, config.member.ports.len()), CpuAccount::new(now))),
            sweepers: if config.shard == 0 { Sweeper::both(now) } else { Vec::new() },
            redundancy: Redundancy::default(),
            shares: None,
            tick_at: now,
            is_told_to_drain: false,
            awaits_members: false,
            state: ShardState::new(now, config),
        }
    }

    /// Has it hang up on everyone until it is given a member list. It would otherwise take itself for the whole
    /// cluster, and let in those whom the others keep out.
    pub fn await_members(&mut self) {
        self.awaits_members = true;
    }

    /// Replaces the member list. Every shard of a relay should be given it.
    pub fn set_members(&mut self, now: Time, members: Arc<[Member]>) {
        self.awaits_members &= members.is_empty();
        if !members.is_empty() && members != self.state.members {
            // Its certificate may have been renewed.
            let own = &mut self.state.config.member;
            if let Some(web) =
                members.iter().find(|it| it.id == own.id).and_then(|it| it.web.clone())
            {
                own.web = Some(web);
            }
            (self.state.members, self.tick_at) = (members, self.tick_at.min(now));
            (self.shares, self.state.threshold) = Default::default();
        }
    }

    /// Tells the first shard how many replicas the recorder makes.
    pub fn set_redundancy(&mut self, redundancy: Redundancy) {
        (self.redundancy, self.shares) = (redundancy, None);
    }

    /// Says how hard the threads have lately worked. Until then, the CPU is taken to have no limit.
    pub fn set_cpu_load(&mut self, load: CpuLoad) {
        (self.viewers.throttle.busy, self.cpu.load) = (load.busy, Some(load));
        self.state.stall = load.lag.map_or(TimeDelta::ZERO, lag::stall);
    }

    /// Tells the first shard whether memory is short. While it is, the relay admits nothing new.
    pub fn set_short_of_memory(&mut self, is_short: bool) {
        self.accounts.iter_mut().for_each(|(_, cpu)| cpu.is_short_of_memory = is_short);
    }

    /// Charges the relay's `bucket` for all that the shard's socket has sent, headers included, and
    /// learns how long the queue is. It should be called after every turn.
    pub fn sync_egress(&mut self, now: Time, sent_bytes: u64, bucket: &mut EgressBucket) {
        self.state.pacer.set_drained_at(bucket.charge_shard(now, sent_bytes));
        self.state.is_disk_full = bucket.is_disk_full();
        if let Some((accounts, _)) = &mut self.accounts
            && let Some(need) = bucket.settle_with_recorder(self.state.summary.for_recorder)
        {
            accounts.need = need;
        }
    }

    /// Takes the messages for other shards, each with its destination. Any call may add some.
    pub fn outbox(&mut self) -> impl Iterator<Item = (usize, ShardEnvelope)> + '_ {
        self.state.outbox.drain(..)
    }

    /// Handles a message from another shard of this relay.
    pub fn deliver(&mut self, now: Time, envelope: ShardEnvelope, net: &mut dyn Net) {
        self.forget_if_paused(now, net);
        self.state.inbox.push_back(envelope.0);
        self.settle(now, net);
    }

    /// Takes the units of recorded tracks that have reached the shard as a home, for the recorder.
    /// They may be old, or duplicates.
    pub fn recorded(
        &mut self,
    ) -> impl Iterator<Item = (CallName, Option<CameraId>, Arc<Unit>)> + '_ {
        self.state.recorded.drain(..)
    }

    /// Takes what its replays need of the cluster's recordings. Any call may add to that.
    pub fn replay_requests(&mut self) -> impl Iterator<Item = ReplayRequest> {
        self.replays.requests()
    }

    /// Takes in an answer to one of those.
    pub fn on_replay_answer(&mut self, now: Time, answer: ReplayAnswer, net: &mut dyn Net) {
        let cx = &mut Context { now, net, shard: &mut self.state };
        self.replays.on_answer(answer, &self.viewers, cx);
        self.settle(now, net);
    }

    /// Starts sending its cameras and viewers to other relays. Every shard should be told.
    pub fn drain(&mut self, now: Time, net: &mut dyn Net) {
        self.is_told_to_drain = true;
        self.review_draining(now, net);
        self.settle(now, net);
    }

    /// Whether the relay runs so slowly that it leaves its work to others.
    pub fn is_too_slow(&self) -> bool {
        self.state.summary.cpu.is_some_and(|cpu| cpu.is_too_slow)
    }

    fn review_draining(&mut self, now: Time, net: &mut dyn Net) {
        let drains = self.is_told_to_drain || self.is_too_slow();
        if std::mem::replace(&mut self.state.config.member.draining, drains) || !drains {
            return;
        }
        let admitted =
            self.viewers.sessions.iter().filter(|(_, session)| session.access.has_ticket);
        admitted.for_each(|(&conn, _)| net.send(conn, Message::Leave));
        let cx = &mut Context { now, net, shard: &mut self.state };
        self.calls.with_all(|router| router.drain(cx));
    }

    /// Whether no camera or viewer depends on the shard any longer.
    pub fn is_drained(&self) -> bool {
        let needs_it = |session: &session::ViewerSession| {
            session.access.has_ticket && session.is_present(self.tick_at)
        };
        !self.viewers.sessions.values().any(|session| needs_it(session))
            && self.replays.playing(self.tick_at) == 0
            && !self
                .calls
                .routers
                .values()
                .any(|router| router.call.has_camera() || router.forwards())
    }

    /// The bandwidth estimate of the viewer on `conn`, if it is being sent media.
    pub fn estimate(&self, conn: ConnId) -> Option<Rate> {
        Some(
            self.viewers.sessions.get(&conn)?.feed.as_ref().filter(|feed| feed.is_active())?.rate(),
        )
    }

    /// The turn-to-sharp times, in milliseconds, that viewers have reported since the last call.
    pub fn take_turns_ms(&mut self) -> Vec<u16> {
        std::mem::take(&mut self.state.turns_ms)
    }

    /// What has happened since the last call, for the log and the metrics.
    pub fn take_events(&mut self) -> Vec<RelayEvent> {
        self.state.events.take()
    }

    /// How much more in bases the relay would admit of a new call.
    fn room(&self) -> Rate {
        let ShardState { config, summary, .. } = &self.state;
        let [excess, firm_excess] = self.state.excess_beside(None);
        let committed = (summary.committed - excess).max(summary.firm - firm_excess);
        let room = config.member.capacity * self.state.threshold() - committed;
        let is_out_of_cpu = summary.cpu.is_some_and(|cpu| cpu.room.spare <= 0.0);
        if is_out_of_cpu || config.member.draining { Rate::ZERO } else { room.max(Rate::ZERO) }
    }

    fn on_hello(&mut self, now: Time, conn: ConnId, first: Message, net: &mut dyn Net) {
        if matches!(first, Message::Recording(_)) {
            let address = self.state.config.member.recorder();
            net.send(conn, RecorderMessage::Elsewhere { address }.into());
            return net.close(conn);
        }
        if self.awaits_members {
            return net.close(conn);
        }
        let has_room = self.room() > Rate::ZERO;
        let cx = &mut Context { now, net, shard: &mut self.state };
        let (call, identity) = match hello::identify(first, cx) {
            Ok(identified) => identified,
            Err(refusal) => return cx.refuse(conn, refusal),
        };
        let is_known = self.calls.routers.get(&call).is_some_and(|it| it.call.homes.is_some());
        match identity {
            Identity::Newcomer(credentials, presence) => {
                self.viewers.receive((conn, call), credentials, presence, cx)
            }
            Identity::Viewer(credentials) => {
                let better = relocation::likelier_host(&call, cx).filter(|_| !is_known);
                self.viewers.admit(conn, call, credentials, cx);
                better.into_iter().for_each(|it| cx.net.send(conn, Message::Migrate(it)));
            }
            Identity::Replayer(applicant, credentials) => {
                self.replays.open(conn, applicant, cx);
                credentials
                    .into_iter()
                    .for_each(|it| self.viewers.admit(conn, call.clone(), it, cx));
            }
            Identity::Camera { credentials, insist, records, camera } => {
                let lacks_disk = records && cx.shard.is_disk_full;
                let has_room = has_room && !lacks_disk && cx.shard.takes_cameras(records);
                cx.net.send(conn, router::candidates(&call, &[], cx.shard));
                // A call that is here already needs no more room, and its viewers are waiting.
                let is_new = !insist && !is_known;
                let cameras = self.calls.routers.values().filter(|it| it.call.has_camera());
                let mut is_ahead_of_load = || {
                    cx.shard.summary.cpu.is_some()
                        && !self.camera_intake.is_open(now, cameras.clone().count())
                };
                let must_wait = is_new
                    && has_room
                    && (cx.shard.has_too_many_new_cameras(records) || is_ahead_of_load());
                if !cx.shard.routers(&call) || cx.shard.is_draining() || must_wait {
                    cx.net.send(conn, Message::Leave);
                    self.unauthenticated.insert(conn, now);
                } else if has_room || !is_new {
                    cx.shard.new_cameras[0] += 1;
                    self.camera_intake.count(now);
                    self.calls.with(now, &call, |router| {
                        router.add_camera(conn, credentials, camera, cx)
                    });
                    self.calls.calls.insert(conn, call);
                } else {
                    newcomers::refuse_camera(conn, call, lacks_disk, cx);
                }
            }
            Identity::Relay(relay, token) if cx.shard.routers(&call) && relay != cx.shard.id() => {
                self.calls.with(now, &call, |router| router.add_link(conn, relay, token, cx));
                self.calls.calls.insert(conn, call);
            }
            Identity::Relay(..) => cx.refuse(conn, misbehaved("the member list is out of date")),
        }
    }

    /// Lets go of all calls after a pause so long that they may have ended and been forgotten. Their
    /// locks would otherwise pass into later calls of the same names. No peer has waited that long.
    fn forget_if_paused(&mut self, now: Time, net: &mut dyn Net) {
        if now - self.tick_at >= params::room::params().memory {
            let conns = self.viewers.sessions.keys().chain(self.calls.calls.keys());
            conns.for_each(|&conn| net.close(conn));
            self.viewers = Viewers::new(self.state.config.member.capacity);
            self.calls.drop_all(std::mem::replace(&mut self.tick_at, now));
        }
    }

    /// Notes an overload by an overdue tick, since the thread's load is measured only when its turn is over.
    fn note_if_late(&mut self, now: Time) {
        let overdue = now - self.tick_at;
        if self.cpu.load.is_some() && overdue > overload::params().lag * 2.0 {
            self.state.peers.overload.note(now, overload::Patience::for_lag(overdue * 0.5));
        }
    }

    fn tick(&mut self, now: Time, net: &mut dyn Net) {
        self.note_if_late(now);
        self.tick_at = now + TICK;
        self.state.read_authority();
        self.state.peers.tick(now, self.cpu.load.unwrap_or_default(), self.calls.routers.len());
        self.state.refused_cameras.retain(|_, &mut until| now < until);
        self.state.new_cameras = [0, self.state.new_cameras[0]];
        self.sweepers.iter_mut().for_each(|sweeper| sweeper.tick(now, &mut self.state.catalog));
        let mut calls = self.viewers.by_call.keys().chain(self.calls.in_use());
        self.state.is_shared = calls.next().is_some_and(|first| calls.any(|call| call != first));
        drop(calls);
        let cx = &mut Context { now, net, shard: &mut self.state };
        let overdue =
            self.unauthenticated.iter().filter(|&(_, &since)| now - since > HELLO_TIMEOUT);
        overdue.for_each(|(&conn, _)| cx.close(conn));
        let mut usage = self.viewers.tick(cx);
        self.replays.tick(&usage, &self.viewers, cx);
        self.calls.with_all(|router| router.tick(&mut usage, cx));
        self.calls.drop_idle(now);
        usage.cpu.firm_bytes += cpu::sending_cost(usage.trunks_under(MaxLevel::Recording));
        self.cpu.read(now, &self.state.counters, &mut usage.cpu);
        usage.cpu.standings = self.state.peers.standings(now, self.state.id());
        self.account_for(now, usage);
    }

    /// Passes a tick's usage to the first shard, which tells all how the relay stands.
    fn account_for(&mut self, now: Time, usage: Usage) {
        let (was_too_slow, state) = (self.is_too_slow(), &mut self.state);
        let Some((accounts, cpu)) = &mut self.accounts else {
            return state.post(0, ShardMessage::Usage(state.config.shard, Box::new(usage)));
        };
        accounts.shards[0] = usage;
        let mut summary = accounts.settle(now, state.config.member.capacity);
        let handover = handovers::settle(&accounts.shards, state, &mut summary);
        let shares = *self.shares.get_or_insert_with(|| {
            Shares::among(&state.members, &state.config.member.region, self.redundancy)
        });
        summary.cpu = cpu.settle(now, accounts.shards.iter().map(|it| &it.cpu), shares, handover);
        let is_too_slow = summary.cpu.is_some_and(|cpu| cpu.is_too_slow);
        if is_too_slow != was_too_slow {
            let kind = if is_too_slow { EventKind::Slow } else { EventKind::SlowOver };
            state.events.push(RelayEvent::new(kind));
        }
        let summary = Arc::new(summary);
        for shard in 0..accounts.shards.len() {
            state.post(shard, ShardMessage::Summary(summary.clone()));
        }
    }

    /// Indexes the connections that were dialled or closed, and handles the shard's messages to
    /// itself, until none is left.
    fn settle(&mut self, now: Time, net: &mut dyn Net) {
        loop {
            self.calls.calls.extend(self.state.dialled.drain(..));
            for conn in self.state.closed.drain(..) {
                self.unauthenticated.remove(&conn);
                self.viewers.forget(now, conn);
                self.replays.forget(conn);
                let call = self.calls.calls.remove(&conn);
                if let Some(router) = call.and_then(|call| self.calls.routers.get_mut(&call)) {
                    router.forget(conn);
                    self.state.peers.on_closed(conn);
                }
            }
            let Some(message) = self.state.inbox.pop_front() else { return };
            self.read(now, message, net);
        }
    }

    fn read(&mut self, now: Time, message: ShardMessage, net: &mut dyn Net) {
        let cx = &mut Context { now, net, shard: &mut self.state };
        let by_call = &mut self.viewers.by_call;
        match message {
            ShardMessage::Usage(shard, usage) => {
                if let Some((accounts, _)) = &mut self.accounts {
                    accounts.shards[shard] = *usage;
                }
            }
            ShardMessage::Summary(summary) => {
                cx.shard.summary = summary;
                cx.shard.kept_newcomers /= 2;
                self.review_draining(now, net);
            }
            ShardMessage::Interest(call, shard, interest) => {
                let interest = interest.map(|interest| *interest);
                self.calls.with(now, &call, |router| router.on_interest(shard, interest, cx));
            }
            ShardMessage::AssignRequest(call, ask)
                if ask.newcomer.is_some()
                    && self.calls.routers.get(&call).is_none_or(|it| it.call.homes.is_none())
                    && !cx.shard.may_seek_call(now) =>
            {
                cx.shard.post(ask.shard, ShardMessage::NoRoom(ask.conn));
            }
            ShardMessage::NoRoom(conn) => self.viewers.on_no_room(conn, cx),
            ShardMessage::AssignRequest(call, ask) => {
                self.calls.with(now, &call, |it| it.on_assign_request(ask, cx))
            }
            ShardMessage::AssignResponse(conn, answer) => self.viewers.on_answer(conn, answer, cx),
            ShardMessage::Homes(call, homes) => {
                by_call.entry(call).and_modify(|subscribers| subscribers.on_homes(homes, cx));
            }
            ShardMessage::Catalog(call, catalog) => {
                if let Some(cache) = by_call.get_mut(&call).and_then(|it| it.cache.as_mut()) {
                    cache.set_catalog(catalog);
                }
            }
            ShardMessage::InterRegionDelay(call, ms) => {
                by_call
                    .entry(call)
                    .and_modify(|subscribers| subscribers.on_inter_region_delay(ms, cx));
            }
            ShardMessage::Partitioned(call, is_cut_off) => {
                by_call
                    .entry(call)
                    .and_modify(|subscribers| subscribers.on_partitioned(is_cut_off, cx));
            }
            ShardMessage::MissesHomes(call, misses_homes) => {
                by_call.entry(call).and_modify(|it| it.misses_homes = misses_homes);
            }
            ShardMessage::Decided(call, decisions) => {
                self.calls.with(now, &call, |router| router.on_own_decisions(&decisions, cx));
            }
            ShardMessage::Briefing(call, news, clock) => {
                self.viewers.on_briefing(&call, &news, clock, cx);
            }
            ShardMessage::Confirmed(call, decisions) => {
                by_call.entry(call).and_modify(|it| it.room.decided.confirmed = decisions);
            }
            ShardMessage::Carry(call, endpoint) => self.viewers.send_guides(&call, &endpoint, cx),
            ShardMessage::RoomUp(call, shard, state) => {
                self.calls
                    .with(now, &call, |it| it.on_room_state(now, Origin::Shard(shard), state));
            }
            ShardMessage::RoomDown(call, state) => {
                by_call.entry(call).and_modify(|subscribers| subscribers.room.on_state(&state));
            }
            ShardMessage::PostUp(call, submission) => {
                self.calls.with(now, &call, |router| router.on_submission(*submission, cx));
            }
            ShardMessage::PostDown(call, post) => {
                by_call.entry(call).and_modify(|subscribers| subscribers.room.on_post(now, post));
            }
            ShardMessage::Said(conn, turn, refusal) => {
                if self.viewers.sessions.contains_key(&conn) {
                    cx.net.send(conn, board::answer(turn, refusal));
                }
            }
            ShardMessage::SignalUp(call, signal) => {
                self.calls.with(now, &call, |router| router.on_signal(None, (signal, None), cx));
            }
            ShardMessage::SignalDown(call, signal, held_ms) => {
                if let Some(subscribers) = by_call.get_mut(&call) {
                    let attendance = |conn| self.viewers.sessions.get(&conn)?.attendance(now);
                    subscribers.room.broadcast((&signal, held_ms), attendance, cx);
                    subscribers.common_target.on_signal(now, &signal.body);
                }
            }
            ShardMessage::Seats(call, changes) => {
                self.calls.with(now, &call, |router| router.on_own_seats(changes, cx));
            }
            ShardMessage::Verdicts(call, verdicts) => {
                self.viewers.on_verdicts(&call, &verdicts, cx)
            }
            ShardMessage::Census(call, census, hears_catalog) => {
                by_call
                    .entry(call)
                    .and_modify(|it| it.room.decided.on_census(&census, hears_catalog));
            }
            ShardMessage::Find(call, asker, query) => {
                self.calls.with(now, &call, |router| router.find_seats(asker, query, cx));
            }
            ShardMessage::Found(conn, page) => {
                if self.viewers.sessions.contains_key(&conn) {
                    cx.net.send(conn, Message::SeatPage(page));
                }
            }
            ShardMessage::Partners(call, partners) => {
                by_call.entry(call).and_modify(|it| it.standbys.on_partners(now, partners));
            }
            ShardMessage::Migrate(call, mut migration) => {
                let (this, to) = (&cx.shard.config.member, &mut migration.endpoint);
                to.same_zone = this.has_other_zones(&cx.shard.members)
                    && cx.shard.member(to.relay).is_some_and(|it| it.shares_zone_with(this));
                self.viewers.migrate(&call, migration, cx)
            }
            ShardMessage::Units(call, units) => {
                by_call.entry(call).and_modify(|subscribers| subscribers.on_units(&units, cx));
            }
            ShardMessage::Advanced(call, at) => {
                by_call.entry(call).and_modify(|subscribers| subscribers.on_advanced(now, at));
            }
        }
    }
}

impl Machine for Shard {
    fn handle(&mut self, now: Time, conn: ConnId, event: Event<'_>, net: &mut dyn Net) {
        self.forget_if_paused(now, net);
        self.note_if_late(now);
        self.cpu.handshakes += u64::from(matches!(event, Event::Opened));
        let cx = &mut Context { now, net, shard: &mut self.state };
        let event = self.replays.handle(conn, event, &mut self.viewers, cx);
        let event = event.and_then(|event| self.viewers.handle(conn, event, cx));
        if let Some(event) = event.and_then(|event| self.calls.handle(conn, event, cx)) {
            match event {
                Event::Opened if self.unauthenticated.len() >= MAX_UNAUTHENTICATED => {
                    cx.close(conn)
                }
                Event::Opened => drop(self.unauthenticated.insert(conn, now)),
                Event::Closed => drop(self.unauthenticated.remove(&conn)),
                Event::Message(first) => {
                    let is_staying = self.viewers.sessions.remove(&conn).is_some();
                    if is_staying || self.unauthenticated.remove(&conn).is_some() {
                        self.on_hello(now, conn, first, net);
                    }
                }
                // A viewer's first reports may overtake its hello.
                Event::Datagram(_) => {}
            }
        }
        self.settle(now, net);
    }

    fn wake(&mut self, now: Time, net: &mut dyn Net) {
        self.forget_if_paused(now, net);
        if now >= self.tick_at {
            self.tick(now, net);
            self.settle(now, net);
        }
        for (at, call) in self.calls.timers.take_due(now) {
            if self.calls.routers.get_mut(&call).is_some_and(|router| router.alarm.rings(at)) {
                let cx = &mut Context { now, net, shard: &mut self.state };
                self.calls.with(now, &call, |router| router.wake(cx));
            }
        }
        self.settle(now, net);
        self.viewers.wake(&mut Context { now, net, shard: &mut self.state });
        self.replays.wake(&mut self.viewers, &mut Context { now, net, shard: &mut self.state });
    }

    fn deadline(&self) -> Time {
        let timers =
            self.calls.timers.next().min(self.viewers.deadline()).min(self.replays.deadline());
        timers.min(self.tick_at).min(self.state.pacer.deadline())
    }

    fn is_full(&self, now: Time) -> bool {
        self.state.is_full(now)
    }

    fn is_crowded(&self) -> bool {
        self.calls.routers.values().any(|router| router.is_crowded())
    }

    fn can_wait(&self, conn: ConnId) -> bool {
        let router = self.calls.calls.get(&conn).and_then(|call| self.calls.routers.get(call));
        router.is_some_and(|router| router.can_wait(conn))
    }

    fn spare_seats(&self) -> usize {
        let each = cpu::viewer_cost(Rate::ZERO) * self.state.config.member.ports.len() as f64;
        self.state.summary.cpu.map_or(usize::MAX, |cpu| (cpu.room.spare / each) as usize)
    }

    fn burst_gap(&self) -> TimeDelta {
        self.state.gaps.steady
    }

    fn prefetch_for(&self, conns: &[ConnId]) {
        self.viewers.prefetch_for_reports(conns);
    }
}
