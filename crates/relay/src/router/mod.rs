//! One relay's part in one call, apart from its viewers. It lives on one shard.
//!
//! Every relay that has anything to do with a call runs the same router. It learns the call's
//! [`Homes`] from the camera or from any link, and passes them on. It pulls what its viewers
//! need from its parents in the call's [`tree`]s, and serves whatever others pull from it.
//!
//! Its jobs share a [`Call`], and each keeps its own state: [`media`] moves units, [`tree`] decides on
//! which links, [`room`] carries voices and the list of participants, [`decisions`] what the guides decide,
//! and [`reach`] notices when the relay is cut off. The router itself hands each event to its job.

mod admission_hooks;
mod admission_queue;
mod admissions;
mod blocks;
mod call;
mod cameras;
mod cap;
mod census;
mod census_state;
mod decisions;
mod link_messages;
mod links;
mod media;
mod migration;
mod orders;
mod partners;
mod post_state;
mod posts;
mod reach;
mod room;
mod searches;
mod seat_state;
mod seats;
mod shelf;
mod source;
mod tree;
mod upkeep;
mod usage;

use std::sync::Arc;

use panorelay_proto::cache::Cache;
use panorelay_proto::call::{CallName, Homes};
use panorelay_proto::machine::{ConnId, Event};
use panorelay_proto::member::RelayId;
use panorelay_proto::room::RoomState;
use panorelay_proto::take::Take;
use panorelay_proto::units::{Rate, Time};
use panorelay_proto::wire::{
    Datagram, Message, Refusal, Signal, TransportFeedback, Want, misbehaved,
};

use self::admission_queue::AdmissionQueue;
use self::call::Call;
use self::census_state::Censuses;
use self::decisions::DecisionKeeper;
pub(super) use self::decisions::Memory;
use self::links::Link;
use self::media::Forwarder;
use self::post_state::Posts;
use self::reach::Reach;
pub(super) use self::room::Origin;
use self::room::RoomRouter;
use self::seat_state::Seats;
pub(crate) use self::shelf::Shelf;
pub(super) use self::source::candidates;
use self::tree::{Tree, quiet};
use crate::context::Context;
use crate::events::{EventKind, RelayEvent};
use crate::params::peers::params as peer_params;
use crate::shard_message::{Interest, ShardMessage};
use crate::timers::Alarm;
use crate::watched::Watched;

/// A camera that reconnects leaves a dead connection behind. Beyond this many, one that has
/// declared no take goes, or else the oldest.
const MAX_SOURCES: usize = 4;
/// The declared rate sets the size of the cache, so it has a limit: five times that of 8K.
const MAX_TAKE_RATE: Rate = Rate::mbps(500.0);
/// The base goes before all that other calls send, so it has a limit of its own: ten times that of 8K.
const MAX_BASE_RATE: Rate = Rate::mbps(10.0);

pub(super) struct CallRouter {
    pub call: Call,
    pub keeper: DecisionKeeper,
    pub alarm: Alarm,
    forwarder: Forwarder,
    tree: Tree,
    reach: Reach,
    room: RoomRouter,
    posts: Posts,
    censuses: Censuses,
    admissions: AdmissionQueue,
    seats: Seats,
    /// Whether it last reported that the call gives way to others.
    was_curbed: bool,
}

impl CallRouter {
    /// A router that has only what this relay remembers of the call.
    pub fn new(now: Time, call: CallName, memory: Memory) -> Self {
        Self {
            call: Call::new(now, call),
            keeper: DecisionKeeper::new(now, memory),
            alarm: Alarm::OFF,
            forwarder: Forwarder::new(now),
            tree: Tree::new(now),
            reach: Reach::new(now),
            room: RoomRouter::default(),
            posts: Posts::new(now),
            censuses: Censuses::default(),
            admissions: AdmissionQueue::default(),
            seats: Seats::default(),
            was_curbed: false,
        }
    }

    pub fn add_link(&mut self, conn: ConnId, relay: RelayId, token: String, cx: &mut Context<'_>) {
        let mut link = Link::new(cx.now, relay, false);
        (link.token, link.is_briefed) = (Some((token, cx.shard.key_generation)), true);
        self.keeper.void_tickets_of_finished_take(&mut self.call, cx);
        self.keeper.brief_link(conn, cx);
        link.send_heartbeat(conn, &self.load(cx), cx);
        if let (Some(homes), Some(cache)) = (&self.call.homes, &self.call.cache) {
            link.update(conn, (homes, cache), None, &mut self.forwarder.openings, cx);
        }
        // A relay that dials again may have restarted.
        if self.call.links.with(relay).any(|(_, old)| old.is_quiet()) {
            quiet::check_below(&mut self.call.links, relay, cx);
        }
        self.call.links.add(conn, link);
    }

    pub fn forget(&mut self, conn: ConnId) {
        self.call.sources.remove(&conn);
        self.call.dismissed.remove(&conn);
        if self.call.links.open.get(&conn).is_some_and(Link::is_child) {
            self.room.forget_child(conn);
        }
        self.call.links.remove(conn);
    }

    pub fn on_interest(&mut self, shard: usize, interest: Option<Interest>, cx: &mut Context<'_>) {
        let Some(interest) = interest else {
            self.call.shards.remove(&shard);
            self.forwarder.lacking_tiles.remove(&shard);
            return;
        };
        self.forwarder.flush(&mut self.call, cx);
        self.keeper.void_tickets_of_finished_take(&mut self.call, cx);
        let before = self.call.shards.insert(shard, interest);
        if before.is_none() {
            self.catch_up(shard, cx);
        }
        if before.is_none_or(|before| before.viewers == 0) {
            self.reconcile(cx);
        }
        self.tree.send_watched(&mut self.call, Watched::has_outgrown, cx);
    }

    /// Gives a shard that has just gained its first viewer all that it has missed.
    fn catch_up(&mut self, shard: usize, cx: &mut Context<'_>) {
        self.keeper.brief_shard(&self.call, shard, cx);
        self.send_posts_to(shard, cx);
        if self.call.homes.is_none() {
            return;
        }
        let name = || self.call.name.clone();
        cx.shard.post(shard, ShardMessage::Partitioned(name(), self.reach.partition.is_lost()));
        cx.shard
            .post(shard, ShardMessage::InterRegionDelay(name(), self.tree.inter_region_delay_ms));
        if self.room.everyone.is_in_use() {
            cx.shard.post(shard, ShardMessage::RoomDown(name(), self.room.everyone.clone()));
        }
        self.forwarder.catch_up(&self.call, shard, cx);
    }

    pub fn handle(&mut self, conn: ConnId, event: Event<'_>, cx: &mut Context<'_>) {
        if self.call.dismissed.contains_key(&conn) {
            if matches!(event, Event::Closed) {
                self.keeper.has_put_out_camera = self.keeper.decisions.is_ended();
                cx.shard.closed.push(conn);
            }
            return;
        }
        if matches!(event, Event::Message(_) | Event::Datagram(_)) {
            self.call.sources.entry(conn).and_modify(|source| source.heard = cx.now);
            self.reach.absence.on_heard(&self.call, self.keeper.clock.is_some(), cx.now);
        }
        let outcome = match event {
            Event::Opened => Ok(()),
            Event::Closed => return cx.shard.closed.push(conn),
            Event::Datagram(Datagram::Media(media)) => {
                self.forwarder.on_media(&mut self.call, conn, &media, cx)
            }
            Event::Datagram(Datagram::Feedback(arrivals)) => {
                self.on_feedback(conn, &arrivals, cx);
                Ok(())
            }
            Event::Datagram(Datagram::Signal(signal))
                if self.call.links.open.contains_key(&conn) =>
            {
                self.on_signal(Some(conn), (signal, None), cx);
                Ok(())
            }
            Event::Datagram(Datagram::Held(since_ms, signal))
                if self.call.links.open.contains_key(&conn) =>
            {
                self.on_signal(Some(conn), (signal, Some(since_ms)), cx);
                Ok(())
            }
            Event::Datagram(_) => Err(misbehaved("that passes only between a viewer and a relay")),
            Event::Message(message) if self.call.sources.contains_key(&conn) => {
                self.on_camera_message(conn, message, cx)
            }
            Event::Message(message) => {
                self.admissions.manners.on_message(conn, &message);
                self.on_link_message(conn, message, cx)
            }
        };
        if let Err(refusal) = outcome {
            cx.refuse(conn, refusal);
        }
    }

    pub fn wake(&mut self, cx: &mut Context<'_>) {
        if self.forwarder.flush_at.is_some_and(|at| at <= cx.now) {
            self.forwarder.flush(&mut self.call, cx);
        }
        if self.call.links.reconcile_at.is_some() {
            self.reconcile(cx);
        }
        self.review(cx);
        if self.seats.step_at.is_some_and(|at| at <= cx.now) {
            self.review_seats(cx);
        }
        self.call.sources.iter_mut().for_each(|(&conn, it)| it.receiver.wake(cx.now, conn, cx.net));
        if tree::send_on_trunks(&mut self.call, cx) {
            self.reach.partition.on_sent(cx.now);
        }
        self.reach.check_partition(&mut self.call, cx);
    }

    pub fn deadline(&self) -> Time {
        let sources = self.call.sources.values().map(|source| source.receiver.deadline());
        let soonest = self
            .admissions
            .deadline()
            .min(self.call.links.deadline())
            .min(self.reach.partition.deadline());
        sources.chain(self.forwarder.flush_at).chain(self.seats.step_at).fold(soonest, Time::min)
    }

    /// Whether most of its links are only for seats and requests, as those of a large call's home are.
    pub fn is_crowded(&self) -> bool {
        self.call.links.open.len() > peer_params().crowded_links
    }

    /// Whether a connection is one of those, and neither a camera's nor a branch of the trees.
    pub fn can_wait(&self, conn: ConnId) -> bool {
        let link = self.call.links.open.get(&conn).filter(|_| self.is_crowded());
        link.is_some_and(|link| link.pull.want == Want::Nothing)
    }

    pub fn drain(&mut self, cx: &mut Context<'_>) {
        self.call.sources.keys().for_each(|&conn| cx.net.send(conn, Message::Leave));
        self.call.links.open.values_mut().for_each(|link| link.load_sent = None);
        self.reconcile(cx);
    }

    pub fn on_room_state(&mut self, now: Time, origin: Origin, state: Arc<RoomState>) {
        self.room.on_state(now, origin, None, state);
    }

    /// Passes on a signal from a viewer of this relay, or from another relay on the link `from`.
    pub fn on_signal(
        &mut self,
        from: Option<ConnId>,
        signal: (Signal, Option<u64>),
        cx: &mut Context<'_>,
    ) {
        // Without a camera there is no feedback on the base to show that the others are in reach.
        if cx.now - self.call.advanced > peer_params().load_interval
            && self.call.links.hears(cx.now)
        {
            self.reach.partition.on_sent(cx.now);
        }
        let now_ms = self.keeper.clock.map_or(0, |it| it.ms(cx.now));
        self.room.on_signal(from, signal, now_ms, &mut self.call, cx);
    }

    /// The paths by which media is reaching it, each from a home to a parent.
    pub fn paths(&self, now: Time) -> Vec<Vec<RelayId>> {
        let homes = self.call.homes.iter().flat_map(|homes| homes.relays());
        let routes = homes.filter_map(|home| self.tree.parents.route(home, &self.call.links, now));
        routes.map(|route| route.path.clone()).collect()
    }

    /// Whether other relays get the call through it, although it is not a home.
    pub fn forwards(&self) -> bool {
        self.tree.parents.forwards().is_some()
    }

    /// Whether nothing at all refers to it, and it has nothing to tell the catalog.
    pub fn is_idle(&self, now: Time) -> bool {
        self.is_unused(now)
            && !self.keeper.awaits_catalog()
            && !self.keeper.knows_unstored_silent_host(&self.call)
            && (self.call.homes.is_some() || !self.keeper.awaits_next_take(now))
    }

    /// Whether no camera, viewer, owner or other relay has to do with it.
    fn is_unused(&self, now: Time) -> bool {
        self.call.shards.is_empty()
            && !self.admissions.is_busy(now)
            && !self.keeper.has_owner(now)
            && self.call.sources.is_empty()
            && self.call.dismissed.is_empty()
            && self.call.links.open.is_empty()
    }

    fn on_feedback(&mut self, conn: ConnId, arrivals: &TransportFeedback, cx: &mut Context<'_>) {
        let Some(link) = self.call.links.open.get_mut(&conn) else { return };
        if let Some(filter) = &mut link.filter {
            filter.on_feedback(cx.now, arrivals);
        }
        self.reach.on_answer(&mut self.call, cx);
    }

    /// Adopts homes that are newer than those it has.
    fn learn(&mut self, mut homes: Homes, cx: &mut Context<'_>) -> Result<(), Refusal> {
        check_take(&homes.take)?;
        if self.call.homes.as_ref().is_some_and(|known| known.stamp() >= homes.stamp()) {
            return Ok(());
        }
        self.forwarder.flush(&mut self.call, cx);
        self.keeper.note_take(&mut self.call, &homes, cx);
        match &self.call.cache {
            // A take's facts never change, whatever a camera says later.
            Some(cache) if cache.take().id == homes.take.id => {
                homes.take = cache.take().clone();
                homes.camera =
                    homes.camera.or(self.call.homes.as_ref().and_then(|known| known.camera));
            }
            _ => {
                (self.call.cache, self.call.advanced) =
                    (Some(Cache::new(homes.take.clone())), cx.now);
                let filters = self.call.links.open.values_mut().filter_map(|it| it.filter.as_mut());
                filters.for_each(|filter| filter.shut());
            }
        }
        if let Some((relay, cause)) = homes.replaces
            && homes.ingest == cx.shard.id()
        {
            let event =
                RelayEvent::of_call(EventKind::HomeChange(cause), &self.call.name, Some(relay));
            cx.shard.events.push(event);
        }
        self.call.home_since =
            homes.include(cx.shard.id()).then(|| self.call.home_since.unwrap_or(cx.now));
        self.call.finished = homes.ended.then_some(homes.take.id).or(self.call.finished);
        let homes = self.call.homes.insert(Arc::new(homes)).clone();
        self.call.post(|name| ShardMessage::Homes(name, homes.clone()), cx);
        self.keeper.share_finish(&mut self.call, cx);
        self.reconcile(cx);
        self.tend_stored(cx);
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
