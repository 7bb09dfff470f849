//! One relay's part in one call, apart from its viewers. It lives on one shard.
//!
//! Every relay that has anything to do with a call runs the same router. It learns the call's
//! [`Homes`] from the camera or from any link, and passes them on. It pulls what its viewers
//! need from its parents in the call's [`tree`]s, and serves whatever others pull from it.

mod absence;
mod admission_hooks;
mod admission_queue;
mod admissions;
mod allowance;
mod blocks;
mod briefing;
mod cameras;
mod catalog;
mod census;
mod confirmation;
mod link;
mod link_messages;
mod links;
mod media;
mod migration;
mod partition;
mod quiet;
mod reach;
mod room;
mod room_state;
mod runs;
mod seat_state;
mod seats;
mod source;
mod stored;
mod tap;
mod tree;
mod upkeep;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use panorelay_proto::cache::Cache;
use panorelay_proto::call::{CallName, Homes};
use panorelay_proto::decisions::{Decisions, Finish};
use panorelay_proto::machine::{ConnId, Event};
use panorelay_proto::member::RelayId;
use panorelay_proto::room::RoomState;
use panorelay_proto::take::Take;
use panorelay_proto::unit::{TakeId, Unit};
use panorelay_proto::units::{Rate, Time};
use panorelay_proto::wire::{
    Datagram, Message, Reason, Refusal, Signal, TransportFeedback, Want, misbehaved,
};
pub(super) use room::Origin;
pub(super) use source::candidates;

use self::admission_queue::AdmissionQueue;
use self::allowance::{Allowance, Fanout, OPENING_BURST};
use self::link::Link;
use self::links::Links;
use self::partition::PartitionDetector;
use self::room::{Destinations, RoomRouter};
use self::room_state::{Absence, Censuses, Confirmation, Runs, Stored};
use self::seat_state::Seats;
use self::source::Source;
use self::tap::Tap;
use self::tree::Parents;
use super::clock::CallClock;
use super::context::Context;
use super::events::{EventKind, RelayEvent};
use super::limits::RateLimit;
use super::shard_message::{Interest, ShardMessage};
use super::timers::Alarm;
use super::watched::Watched;
use crate::params::egress::params as egress_params;
use crate::params::peers::params as peer_params;
use crate::params::room::params as room_params;

/// A camera that reconnects leaves a dead connection behind. Beyond this many, one that has
/// declared no take goes, or else the oldest.
const MAX_SOURCES: usize = 4;
/// The declared rate sets the size of the cache, so it has a limit: five times that of 8K.
const MAX_TAKE_RATE: Rate = Rate::mbps(500.0);
/// The base goes before all that other calls send, so it has a limit of its own: ten times that of 8K.
const MAX_BASE_RATE: Rate = Rate::mbps(10.0);

/// What a relay remembers of a call once it has no router for it.
#[derive(Default)]
pub(super) struct Memory {
    pub decisions: Arc<Decisions>,
    /// The last take, if its camera has finished it, and when that was heard.
    pub finished: Option<(Finish, Time)>,
    /// The last take whose finish this relay saw as it happened.
    pub seen_finishing: Option<TakeId>,
}

pub(super) struct CallRouter {
    pub homes: Option<Arc<Homes>>,
    pub cache: Option<Cache>,
    pub alarm: Alarm,
    /// What the guides have decided, as far as this relay has heard.
    pub decisions: Arc<Decisions>,
    /// When those were last handed over to be saved, unless they have changed since.
    saved_at: Option<Time>,
    /// The call's clock, once this relay knows that it has heard all decisions.
    clock: Option<CallClock>,
    /// When that was last repeated on the links.
    clock_sent: Time,
    confirmation: Confirmation,
    call: CallName,
    /// Since when this relay has been a home, if it is one.
    home_since: Option<Time>,
    sources: BTreeMap<ConnId, Source>,
    links: Links,
    parents: Parents,
    /// When its links are next brought into line, if that cannot wait for the tick.
    reconcile_at: Option<Time>,
    absence: Absence,
    seats: Seats,
    censuses: Censuses,
    stored: Stored,
    runs: Runs,
    partition: PartitionDetector,
    /// Whether it last reported itself as partitioned.
    was_partitioned: bool,
    /// Whether neither home answered, at the last tick.
    misses_homes: bool,
    /// Whether it last reported that the call gives way to others.
    was_curbed: bool,
    admissions: AdmissionQueue,
    /// The call's viewers on each shard of this relay that has any, or standbys.
    shards: BTreeMap<usize, Interest>,
    /// Units not yet passed on, and when they will be.
    fresh: Vec<Arc<Unit>>,
    flush_at: Option<Time>,
    /// When the base last advanced.
    advanced: Time,
    /// When this relay last had a viewer that was not a standby.
    watched_at: Option<Time>,
    watched_sent: Time,
    /// What the shards were last told of the delay from the ingest.
    inter_region_delay_ms: u16,
    allowance: Allowance,
    fanout: Fanout,
    tap: Tap,
    /// Limits the work of starting tiles on trunks and on shards. Beyond it they start later.
    openings: RateLimit,
    /// The shards that have yet to be given the cached tiles.
    lacking_tiles: BTreeSet<usize>,
    room: RoomRouter,
}

impl CallRouter {
    /// A router that has only what this relay remembers of the call.
    pub fn new(now: Time, call: CallName, memory: Memory) -> Self {
        let Memory { decisions, finished, seen_finishing } = memory;
        Self {
            homes: None,
            cache: None,
            alarm: Alarm::OFF,
            saved_at: None,
            clock: None,
            clock_sent: now,
            confirmation: Confirmation::new(now, &decisions),
            call,
            home_since: None,
            sources: BTreeMap::new(),
            links: Links::default(),
            parents: Parents::default(),
            reconcile_at: None,
            absence: Absence::new(now),
            seats: Seats::default(),
            censuses: Censuses::default(),
            stored: Stored::default(),
            runs: Runs { finished, seen_finishing, ..Runs::default() },
            partition: PartitionDetector::default(),
            was_partitioned: false,
            misses_homes: false,
            was_curbed: false,
            admissions: AdmissionQueue::default(),
            shards: BTreeMap::new(),
            fresh: Vec::new(),
            flush_at: None,
            advanced: now,
            watched_at: None,
            watched_sent: now,
            inter_region_delay_ms: 0,
            room: RoomRouter::default(),
            decisions,
            allowance: Allowance::new(now),
            fanout: Fanout::default(),
            tap: Tap::new(now),
            openings: RateLimit::new(now, OPENING_BURST),
            lacking_tiles: BTreeSet::new(),
        }
    }

    pub fn into_memory(self) -> Memory {
        let Runs { finished, seen_finishing, .. } = self.runs;
        Memory { decisions: self.decisions, finished, seen_finishing }
    }

    pub fn add_link(&mut self, conn: ConnId, relay: RelayId, token: String, cx: &mut Context<'_>) {
        let mut link = Link::new(cx.now, relay, false);
        (link.token, link.is_briefed) = (Some((token, cx.shard.key_generation)), true);
        self.void_tickets_of_finished_take(cx);
        link::brief(conn, &self.decisions, self.clock, cx);
        link.send_heartbeat(conn, &self.load(cx), cx);
        if let (Some(homes), Some(cache)) = (&self.homes, &self.cache) {
            link.update(conn, (homes, cache), None, &mut self.openings, cx);
        }
        // A relay that dials again may have restarted.
        if self.links.with(relay).any(|(_, old)| old.is_quiet()) {
            quiet::check_below(&mut self.links, relay, cx);
        }
        self.links.add(conn, link);
    }

    pub fn forget(&mut self, conn: ConnId) {
        self.sources.remove(&conn);
        if self.links.open.get(&conn).is_some_and(Link::is_child) {
            self.room.forget_child(conn);
        }
        self.links.remove(conn);
    }

    pub fn on_interest(&mut self, shard: usize, interest: Option<Interest>, cx: &mut Context<'_>) {
        let Some(interest) = interest else {
            self.shards.remove(&shard);
            self.lacking_tiles.remove(&shard);
            return;
        };
        self.flush(cx);
        self.void_tickets_of_finished_take(cx);
        let before = self.shards.insert(shard, interest);
        if before.is_none() {
            self.catch_up(shard, cx);
        }
        if before.is_none_or(|before| before.viewers == 0) {
            self.reconcile(cx);
        }
        self.send_watched(Watched::has_outgrown, cx);
    }

    pub fn handle(&mut self, conn: ConnId, event: Event<'_>, cx: &mut Context<'_>) {
        if matches!(event, Event::Message(_) | Event::Datagram(_)) {
            self.sources.entry(conn).and_modify(|source| source.heard = cx.now);
            self.on_heard(cx.now);
        }
        let outcome = match event {
            Event::Opened => Ok(()),
            Event::Closed => return cx.shard.closed.push(conn),
            Event::Datagram(Datagram::Media(media)) => self.on_media(conn, &media, cx),
            Event::Datagram(Datagram::Feedback(arrivals)) => {
                self.on_feedback(conn, &arrivals, cx);
                Ok(())
            }
            Event::Datagram(Datagram::Signal(signal)) if self.links.open.contains_key(&conn) => {
                self.on_signal(Some(conn), signal, cx);
                Ok(())
            }
            Event::Datagram(_) => Err(misbehaved("that passes only between a viewer and a relay")),
            Event::Message(message) if self.sources.contains_key(&conn) => {
                self.on_camera_message(conn, message, cx)
            }
            Event::Message(message) => self.on_link_message(conn, message, cx),
        };
        if let Err(refusal) = outcome {
            cx.refuse(conn, refusal);
        }
    }

    pub fn wake(&mut self, cx: &mut Context<'_>) {
        if self.flush_at.is_some_and(|at| at <= cx.now) {
            self.flush(cx);
        }
        if self.reconcile_at.is_some() {
            self.reconcile(cx);
        }
        self.review(cx);
        self.sources.iter_mut().for_each(|(&conn, it)| it.receiver.wake(cx.now, conn, cx.net));
        let keyframe = self.cache.as_ref().map_or(0, Cache::base_keyframe_bytes);
        let is_small = cx.shard.config.member.capacity.time_for(keyframe)
            > egress_params().small_keyframe_time;
        let is_uplink_thin = self.is_uplink_thin();
        self.links.each_flowing(|conn, link| {
            let is_home = self.homes.as_ref().is_some_and(|homes| homes.include(link.relay));
            // The other home has the base from the camera, unless that has no room for two copies.
            let can_wait = is_small && link.pull.want == Want::Base && !(is_home && is_uplink_thin);
            if link.wake(conn, link.pull.is_second || can_wait, cx) > 0 {
                self.partition.on_sent(cx.now);
            }
        });
        self.check_partition(cx);
    }

    pub fn deadline(&self) -> Time {
        let sources = self.sources.values().map(|source| source.receiver.deadline());
        let soonest =
            self.admissions.deadline().min(self.links.deadline()).min(self.partition.deadline());
        sources.chain(self.flush_at).chain(self.reconcile_at).fold(soonest, Time::min)
    }

    pub fn drain(&mut self, cx: &mut Context<'_>) {
        self.sources.keys().for_each(|&conn| cx.net.send(conn, Message::Leave));
        self.links.open.values_mut().for_each(|link| link.load_sent = None);
        self.reconcile(cx);
    }

    pub fn on_room_state(&mut self, now: Time, origin: Origin, state: Arc<RoomState>) {
        self.room.on_state(now, origin, None, state);
    }

    /// Passes on a signal from a viewer of this relay, or from another relay on the link `from`.
    pub fn on_signal(&mut self, from: Option<ConnId>, signal: Signal, cx: &mut Context<'_>) {
        // Without a camera there is no feedback on the base to show that the others are in reach.
        if cx.now - self.advanced > peer_params().load_interval && self.links.hears(cx.now) {
            self.partition.on_sent(cx.now);
        }
        let (room, to) = self.room();
        room.on_signal(from, signal, to, cx);
    }

    fn room(&mut self) -> (&mut RoomRouter, Destinations<'_>) {
        let is_recorded = self.homes.as_ref().is_some_and(|homes| homes.record.is_on());
        let cameras = self.sources.iter().filter(|(_, it)| is_recorded && it.take.is_some());
        // A camera that reconnects leaves a silent connection behind.
        let recording_camera = cameras.max_by_key(|(_, it)| it.heard).map(|(&conn, _)| conn);
        let Self { call, links, parents, decisions, shards, room, .. } = self;
        (room, Destinations { call, links, parents, decisions, shards, recording_camera })
    }

    /// The paths by which media is reaching it, each from a home to a parent.
    pub fn paths(&self, now: Time) -> Vec<Vec<RelayId>> {
        let homes = self.homes.iter().flat_map(|homes| homes.relays());
        let routes = homes.filter_map(|home| self.parents.route(home, &self.links, now));
        routes.map(|route| route.path.clone()).collect()
    }

    /// Whether other relays get the call through it, although it is not a home.
    pub fn forwards(&self) -> bool {
        self.parents.forwards().is_some()
    }

    /// Whether it has a camera that has not come only to send a backlog.
    pub fn has_camera(&self) -> bool {
        self.sources.values().any(|it| it.homes.is_some() || it.backlog.is_none())
    }

    /// Whether nothing at all refers to it.
    pub fn is_idle(&self, now: Time) -> bool {
        let unused = self.shards.is_empty()
            && !self.admissions.is_busy(now)
            && !self.has_owner(now)
            && !self.awaits_catalog()
            && (self.homes.is_some() || !self.awaits_next_take(now));
        unused && self.sources.is_empty() && self.links.open.is_empty()
    }

    /// Refuses the cameras that have declared earlier takes. They may come back with a backlog.
    fn dismiss_old_cameras(&mut self, cx: &mut Context<'_>) {
        let newest = self.homes.as_ref().map(|homes| homes.take.id);
        for (&conn, _) in
            self.sources.iter().filter(|(_, it)| it.homes.is_some() && it.take < newest)
        {
            cx.refuse(conn, Refusal::new(Reason::Superseded, "a later camera has the call"));
        }
    }

    fn is_home(&self, cx: &Context<'_>) -> bool {
        self.homes.as_ref().is_some_and(|homes| homes.include(cx.shard.id()))
    }

    fn is_ingest(&self, cx: &Context<'_>) -> bool {
        self.homes.as_ref().is_some_and(|homes| homes.ingest == cx.shard.id())
    }

    /// Whether it is one of the homes, or hears one.
    fn hears_home(&self, cx: &Context<'_>) -> bool {
        let mut homes = self.homes.iter().flat_map(|homes| homes.relays());
        homes.any(|home| home == cx.shard.id() || self.links.is_alive(cx.now, home))
    }

    /// Whether the call may be live unknown to this relay, since two that could be its homes are silent.
    fn may_miss_homes(&self, now: Time) -> bool {
        self.homes.is_none() && self.links.unheard(now) >= 2
    }

    /// Whether the base is reaching it.
    fn is_live(&self, now: Time) -> bool {
        let cache = self.cache.as_ref().filter(|cache| cache.newest().is_some());
        cache.is_some_and(|it| {
            now - self.advanced <= room_params().absent_after + it.take().frame_interval()
        })
    }

    fn on_feedback(&mut self, conn: ConnId, arrivals: &TransportFeedback, cx: &mut Context<'_>) {
        let Some(link) = self.links.open.get_mut(&conn) else { return };
        if let Some(filter) = &mut link.filter {
            filter.on_feedback(cx.now, arrivals);
        }
        self.set_reachable(PartitionDetector::Answered, cx);
    }

    /// Adopts homes that are newer than those it has.
    fn learn(&mut self, mut homes: Homes, cx: &mut Context<'_>) -> Result<(), Refusal> {
        check_take(&homes.take)?;
        if self.homes.as_ref().is_some_and(|known| known.stamp() >= homes.stamp()) {
            return Ok(());
        }
        self.flush(cx);
        self.note_take(&homes, cx);
        match &self.cache {
            // A take's facts never change, whatever a camera says later.
            Some(cache) if cache.take().id == homes.take.id => {
                homes.take = cache.take().clone();
                homes.camera = homes.camera.or(self.homes.as_ref().and_then(|known| known.camera));
            }
            _ => {
                (self.cache, self.advanced) = (Some(Cache::new(homes.take.clone())), cx.now);
                let filters = self.links.open.values_mut().filter_map(|it| it.filter.as_mut());
                filters.for_each(|filter| filter.shut());
            }
        }
        if let Some((relay, cause)) = homes.replaces
            && homes.ingest == cx.shard.id()
        {
            let event = RelayEvent::of_call(EventKind::HomeChange(cause), &self.call, Some(relay));
            cx.shard.events.push(event);
        }
        self.home_since = homes.include(cx.shard.id()).then(|| self.home_since.unwrap_or(cx.now));
        let homes = self.homes.insert(Arc::new(homes));
        for &shard in self.shards.keys() {
            cx.shard.post(shard, ShardMessage::Homes(self.call.clone(), homes.clone()));
        }
        self.share_finish(cx);
        self.reconcile(cx);
        self.nudge_admissions(cx.now);
        Ok(())
    }
}

fn check_take(take: &Take) -> Result<(), Refusal> {
    if !take.is_valid() || take.full_rate() > MAX_TAKE_RATE {
        return Err(misbehaved("the take's grid, frame rate or bit rates are out of range"));
    }
    if take.base_rate > MAX_BASE_RATE {
        return Err(misbehaved("the take's base is above 10 Mbit/s"));
    }
    Ok(())
}
