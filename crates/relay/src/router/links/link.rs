//! One call's connection between two relays. Media flows toward the one that dialled.

use panorelay_cc::filter::{Selection, TrunkFilter, holds};
use panorelay_cc::trunk::TrunkReceiver;
use panorelay_proto::access::{Right, Secret};
use panorelay_proto::cache::Cache;
use panorelay_proto::call::{CallName, Homes};
use panorelay_proto::catalog::{CatalogSender, TrackInfo};
use panorelay_proto::decisions::Decisions;
use panorelay_proto::load::Load;
use panorelay_proto::machine::ConnId;
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::recording::RecordMode;
use panorelay_proto::unit::{Level, TakeId};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::{Hello, Holds, Message, Pull, Route, Want};

use crate::clock::CallClock;
use crate::context::Context;
use crate::credentials::denial;
use crate::egress::MaxLevel;
use crate::limits::RateLimit;
use crate::params::peers::params;
use crate::path_loss::PacketCounts;
use crate::watched::Watched;

/// What a call is charged for each step along the chains with which tiles start on a trunk: over ten
/// times what that takes.
const OPENING_STEP_COST: TimeDelta = TimeDelta(5);
/// A new trunk between relays takes its link to carry this many times the whole call.
const FIRST_RATE: f64 = 3.0;
/// It always takes it to carry this many times the base, so that a keyframe never crawls.
const LEAST_RATE: f64 = 8.0;
/// The share of its egress, or of its viewers, by which a relay's load may drift before a quiet link carries a new one.
const LOAD_TOLERANCE: f64 = 0.01;
/// The same for its spare CPU, which is measured far less exactly.
const CPU_TOLERANCE: f64 = 0.25;

/// Where another relay is, seen from this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Distance {
    SameZone,
    SameRegion,
    Far,
}

impl Distance {
    pub fn between(one: &Member, other: &Member) -> Self {
        match (one.shares_region_with(other), one.shares_zone_with(other)) {
            (_, true) => Self::SameZone,
            (true, _) => Self::SameRegion,
            _ => Self::Far,
        }
    }

    /// The distance by the member list. A relay that is not on it is taken to be in another zone.
    pub fn to(relay: RelayId, cx: &Context<'_>) -> Self {
        let other = cx.shard.member(relay);
        other.map_or(Self::SameRegion, |other| Self::between(&cx.shard.config.member, other))
    }
}

pub(crate) struct Link {
    pub relay: RelayId,
    /// By what the far end has said of itself.
    pub distance: Distance,
    pub dialled: bool,
    pub since: Time,
    /// When its last heartbeat came.
    pub heard: Option<Time>,
    /// How much longer it may be silent, because either end is overloaded.
    pub patience: TimeDelta,
    /// When its first load came.
    pub first_heard: Option<Time>,
    /// The token of the far end, if that dialled, and the generation of the keys by which it is good.
    pub token: Option<(String, u64)>,
    /// The secret of the key that signed this end's token, if this end dialled.
    pub signed_with: Option<Secret>,
    /// Whether the far end has been sent the call's decisions.
    pub is_briefed: bool,
    /// The newest [`Homes`] that the far end is known to have.
    pub knows: Option<(TakeId, u32)>,
    /// A take whose number, at the far end, is another camera's. None of it crosses the link.
    pub rival: Option<TakeId>,
    pub catalog_sent: CatalogSender,
    /// Whether the far end is the second home of a recorded take.
    pub records: bool,
    pub load_sent: Option<Time>,
    /// While the link is [quiet](crate::router::tree::quiet), the path that shows both ends to be alive.
    pub quiet_path: Vec<RelayId>,
    /// Whether it ever has been.
    pub has_been_quiet: bool,
    /// The last load that was sent while it was.
    pub quiet_load: Option<Box<Load>>,
    /// Whether decisions have been left to the tree that the far end may lack.
    pub owes_briefing: bool,
    /// Whether it waits for its turn to be sent the many seats of a lock.
    pub owes_seats: bool,
    /// The last pull, whichever end sent it.
    pub pull: Pull,
    /// The last watched tracks, likewise.
    pub watched: Watched,
    /// What the far end has said it holds, until there is a filter to tell.
    pub holds: Option<Holds>,
    /// The far end's, once it has said.
    pub region: Option<String>,
    /// The last route, whichever end sent it.
    pub route: Route,
    /// Where the far end has been referred to, and when it first was.
    pub referral: Option<(RelayId, Time)>,
    /// The far end's descendants, and those that have been referred to it since it counted them.
    pub weight: u32,
    /// When the base first came by another link, since this one last brought any media.
    pub behind_since: Option<Time>,
    /// When it last brought a tile.
    pub tiles_at: Option<Time>,
    pub receiver: TrunkReceiver,
    /// The media that has come on it since the last tick.
    pub counts: PacketCounts,
    pub filter: Option<TrunkFilter>,
}

/// Sends decisions in as many messages as it takes. The clock goes last, as it says that all have gone.
pub(crate) fn brief(
    conn: ConnId,
    decisions: &Decisions,
    clock: Option<CallClock>,
    cx: &mut Context<'_>,
) {
    let mut parts = decisions.parts().into_iter().peekable();
    while let Some(part) = parts.next() {
        let (clock, has_more) = (clock.map(|it| it.reading(cx.now)), parts.peek().is_some());
        cx.net.send(conn, Message::Briefing { decisions: Box::new(part), clock, has_more });
    }
}

impl Link {
    pub fn new(now: Time, relay: RelayId, dialled: bool) -> Self {
        Self {
            relay,
            distance: Distance::SameRegion,
            dialled,
            since: now,
            heard: (!dialled).then_some(now),
            patience: TimeDelta::ZERO,
            first_heard: None,
            token: None,
            signed_with: None,
            is_briefed: false,
            knows: None,
            rival: None,
            catalog_sent: Default::default(),
            records: false,
            load_sent: None,
            quiet_path: Vec::new(),
            has_been_quiet: false,
            quiet_load: None,
            owes_briefing: false,
            owes_seats: false,
            pull: Default::default(),
            watched: Watched::default(),
            holds: None,
            region: None,
            route: Route::default(),
            referral: None,
            weight: 0,
            behind_since: None,
            tiles_at: None,
            receiver: TrunkReceiver::default(),
            counts: PacketCounts::default(),
            filter: None,
        }
    }

    /// Shows the far end a token.
    pub fn greet(&mut self, call: &CallName, conn: ConnId, cx: &mut Context<'_>) {
        let authority = &cx.shard.config.authority;
        self.signed_with = Some(authority.secrets()[0]);
        let hello = Hello::new(call, &authority.peer_token());
        cx.net.send(conn, Message::link(hello, cx.shard.id()));
    }

    /// Closes the link if its token has been withdrawn. The end that dialled shows another when a new
    /// key begins to sign, so that replacing a key interrupts nothing.
    pub fn review_token(&mut self, call: &CallName, conn: ConnId, cx: &mut Context<'_>) {
        if self.signed_with.is_some_and(|secret| secret != cx.shard.secrets[0]) {
            self.greet(call, conn, cx);
        }
        if let Some((token, generation)) = &mut self.token
            && std::mem::replace(generation, cx.shard.key_generation) != cx.shard.key_generation
            && let Some(withdrawal) = cx.shard.config.authority.withdrawal(token, call, Right::Peer)
        {
            cx.refuse(conn, denial(withdrawal));
        }
    }

    pub fn is_alive(&self, now: Time) -> bool {
        self.is_quiet()
            || self.heard.is_some_and(|heard| now - heard < params().suspect_after + self.patience)
    }

    pub fn is_dead(&self, now: Time) -> bool {
        !self.is_quiet()
            && now - self.heard.unwrap_or(self.since) > params().suspect_after * 2.0 + self.patience
    }

    pub fn is_quiet(&self) -> bool {
        !self.quiet_path.is_empty()
    }

    /// Makes the link quiet, or with an empty path gives the far end one interval to be heard again.
    pub fn set_quiet_path(&mut self, now: Time, path: Vec<RelayId>) {
        if self.is_quiet() && path.is_empty() {
            self.heard =
                self.heard.max(Some(now + params().load_interval - params().suspect_after));
            (self.load_sent, self.quiet_load) = (None, None);
        }
        self.has_been_quiet |= !path.is_empty();
        self.quiet_path = path;
    }

    /// Whether the far end pulls from this relay.
    pub fn is_child(&self) -> bool {
        !self.dialled && self.pull.want > Want::Nothing
    }

    /// Whether it brings nothing, although another link brings the base.
    pub fn is_behind(&self, now: Time) -> bool {
        self.behind_since.is_some_and(|since| now - since > params().ping_after)
    }

    /// Whether media is going along it, or has only just stopped.
    pub fn flows(&self) -> bool {
        self.pull.want > Want::Nothing || self.deadline() != Time::NEVER
    }

    /// Whether the far end is about to pull from another parent, so that its tiles need not start here.
    pub fn is_passing_through(&self, now: Time) -> bool {
        !self.sends_tiles() && self.referral.is_some_and(|it| now - it.1 < params().suspect_after)
    }

    fn sends_tiles(&self) -> bool {
        self.filter.as_ref().is_some_and(|it| it.selection().levels.contains(&true))
    }

    /// Sends a load, if it is time.
    pub fn send_heartbeat(&mut self, conn: ConnId, load: &Load, cx: &mut Context<'_>) {
        // A relay that is not heard gets no heartbeat, and so learns of a cut that goes one way.
        let is_due = |sent| cx.now - sent >= params().load_interval && self.is_alive(cx.now);
        let is_news =
            || self.dialled && self.quiet_load.as_ref().is_none_or(|told| differs(load, told));
        if self.load_sent.is_none_or(is_due) && (!self.is_quiet() || is_news()) {
            self.load_sent = Some(cx.now);
            self.quiet_load = self.is_quiet().then(|| Box::new(load.clone()));
            cx.net.send(conn, Message::Load(load.clone()));
        }
    }

    /// What it would be sent under a level cap.
    pub fn selection(&self, homes: &Homes, max_level: MaxLevel) -> Selection {
        let Pull { take, want, .. } = self.pull;
        let is_other_take = take != homes.take.id || self.rival == Some(take);
        let want = if self.dialled || is_other_take { Want::Nothing } else { want };
        let is_recorder = homes.second == Some(self.relay);
        max_level.select(want, if is_recorder { homes.record } else { RecordMode::Off })
    }

    /// Passes on newer homes, and brings what flows into line with what is pulled.
    /// Without a `max_level`, nothing does.
    pub fn update(
        &mut self,
        conn: ConnId,
        (homes, cache): (&Homes, &Cache),
        max_level: Option<MaxLevel>,
        openings: &mut RateLimit,
        cx: &mut Context<'_>,
    ) {
        if self.knows < Some(homes.stamp()) {
            self.knows = Some(homes.stamp());
            cx.net.send(conn, Message::Homes(Box::new(homes.clone())));
        }
        let mut selection = max_level.map(|it| self.selection(homes, it)).unwrap_or_default();
        self.records = homes.second == Some(self.relay) && homes.record.is_on();
        // While the whole top level comes, no frame is recorded at the middle one.
        let has_top = || cache.catalog().level(Level::Top).all(TrackInfo::is_sent);
        if self.pull.want == Want::Recorded && selection.levels[Level::Top.index()] && has_top() {
            selection.levels[Level::Middle.index()] = false;
        }
        if selection.essentials && self.filter.is_none() {
            self.filter = Some(TrunkFilter::new(cx.now, first_rate(homes, cx)));
        }
        if let Some(filter) = &mut self.filter {
            filter.watch(self.watched.tracks);
            filter.trunk.assume(homes.take.base_rate * LEAST_RATE..=Rate::UNLIMITED);
            self.holds.take().into_iter().for_each(|holds| filter.on_holds(holds));
            if openings.free_at() > cx.now {
                let flowing = filter.selection().levels;
                selection.levels = std::array::from_fn(|it| selection.levels[it] && flowing[it]);
            }
            let walked = cache.walked();
            filter.select(cx.now, selection, cache);
            let steps = cache.walked() - walked;
            openings.spend(cx.now, OPENING_STEP_COST * steps as f64);
            cx.shard.counters.steps += steps;
        }
        self.send_catalog(conn, cache, cx);
    }

    /// Sends the catalog, if tiles flow to the far end and it lacks this version. With many tiles a
    /// catalog is as large as a keyframe of the base, so a relay that gets only the base goes without.
    /// If the egress has no room for it, [`Self::update`] tries again at the next tick.
    pub fn send_catalog(&mut self, conn: ConnId, cache: &Cache, cx: &mut Context<'_>) {
        let mut sent = self.catalog_sent.clone();
        if self.sends_tiles()
            && let Some(update) = sent.update(cache.catalog(), cache.take())
            && let message = Message::Catalog(Box::new(update))
            && cx.shard.pacer.admits(cx.now, &message)
        {
            self.catalog_sent = sent;
            cx.net.send(conn, message);
        }
    }

    pub fn on_holds(&mut self, holds: Holds) {
        match &mut self.filter {
            Some(filter) => filter.on_holds(holds),
            None => self.holds = Some(holds),
        }
    }

    /// How long media takes to reach the far end, if that is in another region.
    pub fn inter_region_delay_ms(&self) -> u16 {
        let filter = self.filter.as_ref().filter(|_| self.distance == Distance::Far);
        filter.and_then(|filter| filter.trunk.rtt()).map_or(0, |rtt| (rtt.as_ms() / 2.0) as u16)
    }

    /// Notes a new pull from `parent`, at either end. The route from a home itself goes without saying.
    pub fn set_pull(&mut self, pull: Pull, parent: RelayId) {
        if self.pull.want == Want::Nothing || pull.want == Want::Nothing {
            (self.route, self.referral, self.behind_since) = Default::default();
            self.route
                .path
                .extend((pull.want > Want::Nothing && parent == pull.home).then_some(parent));
        }
        (self.pull, self.weight) = (pull, pull.descendants);
        self.is_briefed &= !std::mem::take(&mut self.owes_briefing);
    }

    /// Sends a pull, unless it is the same as the last.
    pub fn ask_for(&mut self, conn: ConnId, pull: Pull, cache: &Cache, cx: &mut Context<'_>) {
        if pull == self.pull {
            return;
        }
        if pull.want > self.pull.want && cache.newest().is_some() {
            cx.net.send(conn, Message::Holds(holds(cache)));
        }
        self.set_pull(pull, self.relay);
        cx.net.send(conn, Message::Pull(pull));
    }

    /// Sends what is due. Returns how many bytes of units that was.
    pub fn wake(&mut self, conn: ConnId, is_spare: bool, cx: &mut Context<'_>) -> usize {
        self.receiver.wake(cx.now, conn, cx.net);
        let filter = self.filter.as_mut().filter(|it| it.trunk.deadline() <= cx.now);
        let Some(filter) = filter else { return 0 };
        let limits = cx.shard.pacer.trunk_limits(cx.now, is_spare, self.records);
        let sent = filter.trunk.wake_within(cx.now, limits, conn, cx.net);
        cx.shard.pacer.spend_on_trunk(cx.now, sent);
        cx.shard.counters.bytes_to_relays += sent as u64;
        sent
    }

    pub fn deadline(&self) -> Time {
        let filter = self.filter.as_ref().map_or(Time::NEVER, |filter| filter.trunk.deadline());
        filter.min(self.receiver.deadline())
    }
}

/// Whether a load is so unlike the one that a home was `told` that it might assign viewers otherwise.
fn differs(load: &Load, told: &Load) -> bool {
    let rates = |load: &Load| [load.committed, load.firm, load.reserved, load.demand];
    let viewers = |load: &Load| load.viewers.iter().sum::<u32>();
    let spare_cpu = |load: &Load| load.cpu.map_or(0.0, |cpu| cpu.spare);
    let moved =
        viewers(load).abs_diff(viewers(told)).max(load.arrivals.wrapping_sub(told.arrivals));
    let mut drifts = rates(load).into_iter().zip(rates(told)).map(|(new, old)| new - old);
    load.member != told.member
        || f64::from(moved) > f64::from(viewers(told)) * LOAD_TOLERANCE
        || drifts.any(|drift| (drift / load.member.capacity).abs() > LOAD_TOLERANCE)
        || (spare_cpu(load) - spare_cpu(told)).abs() > spare_cpu(told).abs() * CPU_TOLERANCE
}

fn first_rate(homes: &Homes, cx: &Context<'_>) -> Rate {
    (homes.take.full_rate() * FIRST_RATE).min(cx.shard.config.member.capacity * 0.5)
}
