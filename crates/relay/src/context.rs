//! The state and the network that every part of a shard may use.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use panorelay_control::usage::RefusalCounts;
use panorelay_proto::access::{Secret, Ticket};
use panorelay_proto::call::CallName;
use panorelay_proto::machine::{ConnId, Net};
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::overload::Overloaded;
use panorelay_proto::placement::router_shard;
use panorelay_proto::recording::CameraId;
use panorelay_proto::unit::Unit;
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_proto::wire::{Message, Refusal};

use super::Counters;
use super::config::Config;
use super::egress::{Feeds, Summary};
use super::events::{EventKind, Events, RelayEvent};
use super::limits::RateLimit;
use super::pacer::Pacer;
use super::peers::Peers;
use super::room_store::{HostsDisk, Requests};
use super::shard_message::{ShardEnvelope, ShardMessage};
use super::shares::Curb;
use super::throttle::Gaps;
use crate::admission::params::params as admission_params;
use crate::admission::threshold;
use crate::params::cpu::params as cpu_params;
use crate::params::peers::params as peer_params;
use crate::params::session::params;

/// The part of a shard that belongs to no one call.
pub(super) struct ShardState {
    pub config: Config,
    pub members: Arc<[Member]>,
    /// What [`Self::threshold`] is with those members.
    pub threshold: OnceCell<f64>,
    pub summary: Arc<Summary>,
    /// The secrets of tickets, the generation of the keys, and the expiry of a new ticket, as of this tick.
    pub secrets: Vec<Secret>,
    pub key_generation: u64,
    pub ticket_expiry_s: u64,
    pub catalog: Requests,
    /// The registered relays whose heartbeats the catalog misses, and those that have drained or been given up.
    pub relays_down: BTreeMap<RelayId, (String, String)>,
    pub relays_gone: BTreeSet<RelayId>,
    pub hosts_disk: HostsDisk,
    pub pacer: Pacer,
    /// Its viewers' feeds at the last tick, and those that have started since.
    pub feeds: Feeds,
    /// The new cameras that it has taken since its last tick, and in the tick before. The summary
    /// may show neither yet.
    pub new_cameras: [u32; 2],
    /// About how many newcomers it has kept from other shards, that the summary does not show yet.
    pub kept_newcomers: u32,
    /// When a home last had no room for one of its newcomers.
    pub refused_at: Option<Time>,
    /// The calls whose cameras it has refused, and when those will try again.
    pub refused_cameras: BTreeMap<CallName, Time>,
    /// The newcomers that it has refused, for their calls' events.
    pub refusals: RefusalCounts,
    /// Whether the recorder has no room for frames.
    pub is_disk_full: bool,
    /// When another relay last said that it has the CPU to look for a call.
    pub room_elsewhere_at: Option<Time>,
    pub peers: Peers,
    /// Limits the calls that it looks for while it is full.
    searches: RateLimit,
    /// Spaces the returns of those that it refuses for lack of room.
    pub retries: RateLimit,
    /// Limits how fast the shard's viewers are found new standbys.
    pub moves: RateLimit,
    /// The least time between two bursts to one viewer.
    pub gaps: Gaps,
    /// For how long its thread stands still at a time, as under a CPU quota. A burst must last as long.
    pub stall: TimeDelta,
    /// Whether it had viewers or routers of several calls at the last tick.
    pub is_shared: bool,
    pub random: fastrand::Rng,
    /// Where each of its routers begins to number seats.
    pub seat_numbers: fastrand::Rng,
    pub counters: Counters,
    pub events: Events,
    pub outbox: Vec<(usize, ShardEnvelope)>,
    /// Messages from this shard to itself. They are handled before the call that posted them
    /// returns.
    pub inbox: VecDeque<ShardMessage>,
    /// Connections that have just been dialled for a call, or closed. The shard updates its indexes
    /// from these two lists.
    pub dialled: Vec<(ConnId, CallName)>,
    pub closed: Vec<ConnId>,
    pub recorded: Vec<(CallName, Option<CameraId>, Arc<Unit>)>,
    pub turns_ms: Vec<u16>,
}

/// What is passed down during one call into a shard: the time, the network and the shared state.
pub(super) struct Context<'a> {
    pub now: Time,
    pub net: &'a mut dyn Net,
    pub shard: &'a mut ShardState,
}

impl ShardState {
    pub fn new(now: Time, config: Config) -> Self {
        let shards = config.member.ports.len();
        let share = config.member.capacity * (1.0 / shards as f64);
        let budgets = vec![share; shards];
        Self {
            members: Arc::new([config.member.clone()]),
            threshold: OnceCell::new(),
            summary: Arc::new(Summary { work: vec![0; shards], budgets, ..Summary::default() }),
            key_generation: config.authority.generation(),
            secrets: config.authority.secrets(),
            ticket_expiry_s: config.authority.now().secs() + Ticket::LIFE_S,
            catalog: Requests::default(),
            relays_down: BTreeMap::new(),
            relays_gone: BTreeSet::new(),
            hosts_disk: HostsDisk::default(),
            pacer: Pacer::new(now, config.member.capacity, shards),
            moves: RateLimit::new(now, params().move_burst),
            feeds: Feeds::default(),
            searches: RateLimit::new(now, cpu_params().search_interval * 8.0),
            retries: RateLimit::new(now, TimeDelta::ZERO),
            new_cameras: [0; 2],
            kept_newcomers: 0,
            refused_at: None,
            refused_cameras: BTreeMap::new(),
            refusals: RefusalCounts::default(),
            is_disk_full: false,
            room_elsewhere_at: None,
            peers: Peers::default(),
            gaps: Gaps::default(),
            stall: TimeDelta::ZERO,
            is_shared: false,
            random: fastrand::Rng::with_seed(config.seed),
            seat_numbers: fastrand::Rng::with_seed(!config.seed ^ (now.0 as u64).rotate_left(32)),
            counters: Counters::default(),
            events: Events::default(),
            outbox: Vec::new(),
            inbox: VecDeque::new(),
            dialled: Vec::new(),
            closed: Vec::new(),
            recorded: Vec::new(),
            turns_ms: Vec::new(),
            config,
        }
    }

    pub fn id(&self) -> RelayId {
        self.config.member.id
    }

    /// A relay's entry in the member list.
    pub fn member(&self, relay: RelayId) -> Option<&Member> {
        self.members.iter().find(|it| it.id == relay && !it.ports.is_empty())
    }

    /// The share of its egress that this relay may commit, if all listed members live.
    pub fn threshold(&self) -> f64 {
        *self.threshold.get_or_init(|| threshold(&self.members, &self.config.member.region, &[]))
    }

    pub fn is_draining(&self) -> bool {
        self.config.member.draining
    }

    /// Reads the keys and the wall clock, which is too dear to do for each viewer.
    pub fn read_authority(&mut self) {
        let authority = &self.config.authority;
        (self.key_generation, self.secrets) = (authority.generation(), authority.secrets());
        self.ticket_expiry_s = authority.now().secs() + Ticket::LIFE_S;
    }

    /// The most that a call may send, if it is greedy and has the relay not to itself.
    pub fn curb(&self, call: &CallName) -> Option<&Curb> {
        self.summary.greedy.get(call)?.curb.as_ref()
    }

    /// How many of a call's viewers the shard may feed.
    pub fn most_viewers(&self, call: &CallName) -> u32 {
        self.curb(call).map_or(u32::MAX, |curb| curb.viewers[self.config.shard])
    }

    /// The budget of each of a call's viewers.
    pub fn budget_of(&self, call: &CallName) -> Rate {
        self.config.authority.budget_of_call(call).unwrap_or(Rate::UNLIMITED)
    }

    /// What other calls would give up for this one, of the committed and of the firm egress.
    pub fn excess_beside(&self, call: Option<&CallName>) -> [Rate; 2] {
        let (greedy, mut sum) = (&self.summary.greedy, [Rate::ZERO; 2]);
        for (_, other) in greedy.iter().filter(|(other, _)| Some(*other) != call) {
            let most = self.config.member.capacity * self.threshold();
            let [committed, firm] = other.excess(most, greedy.len());
            sum = [sum[0] + committed, sum[1] + firm];
        }
        sum
    }

    /// Whether newcomers are being refused because the relays are full, and not just one call.
    pub fn is_full(&self, now: Time) -> bool {
        let is_crowded = || {
            let of_egress =
                self.summary.committed / (self.config.member.capacity * self.threshold());
            let of_cpu = self.summary.cpu.map_or(0.0, |cpu| cpu.fullness);
            of_egress.max(of_cpu) > admission_params().overfull_share
        };
        self.refused_at.is_some_and(|at| now - at < peer_params().load_interval) && is_crowded()
    }

    /// Whether the relay has the CPU for another camera, which `records` or does not.
    pub fn takes_cameras(&self, records: bool) -> bool {
        self.summary.cpu.is_none_or(|cpu| cpu.cameras(records).hoped > 0.0)
    }

    /// Whether the cameras that have just come may turn out to take all the CPU that is left, if
    /// each shard has had as many as this one.
    pub fn has_too_many_new_cameras(&self, records: bool) -> bool {
        let taken = self.new_cameras.iter().sum::<u32>() as usize * self.config.member.ports.len();
        self.summary.cpu.is_some_and(|cpu| taken as f64 > cpu.cameras(records).certain)
    }

    /// Whether the relay has the CPU for another call whose viewers wait for their camera.
    pub fn seeks_calls(&self) -> bool {
        self.summary.cpu.is_none_or(|cpu| cpu.room.seeks_calls)
    }

    /// Whether to look for a call that is not known here, which takes links to other relays. Even a
    /// full relay looks for a few, since they may be running elsewhere.
    pub fn may_seek_call(&mut self, now: Time) -> bool {
        self.seeks_calls() || self.searches.allows(now, cpu_params().search_interval)
    }

    /// Whether one more of its viewers may be found a new relay now. If so, that is counted.
    pub fn allows_move(&mut self, now: Time) -> bool {
        self.allows_request(now, params().move_interval)
    }

    /// The same for a viewer that needs only a standby, which takes no feed's start.
    pub fn allows_standby(&mut self, now: Time) -> bool {
        self.allows_request(now, params().standby_interval)
    }

    fn allows_request(&mut self, now: Time, cost: TimeDelta) -> bool {
        let is_short = self.gaps.steady > TimeDelta::ZERO;
        self.moves.allows(now, if is_short { params().move_interval * 2.0 } else { cost })
    }

    /// Whether cameras and viewers should wait for it. Those of a relay that drains should leave instead.
    pub fn overloaded(&self, now: Time) -> Overloaded {
        if self.is_draining() {
            return Overloaded::default();
        }
        let (shard, recorder) =
            (self.peers.overload.degree(now), self.peers.recorder_overload.holds(now));
        Overloaded { shard, recorder }
    }

    /// Whether several calls are short of its core.
    pub fn is_contended(&self) -> bool {
        self.is_shared && self.gaps.steady > TimeDelta::ZERO
    }

    pub fn routers(&self, call: &CallName) -> bool {
        router_shard(call, &self.config.member) == self.config.shard
    }

    pub fn post(&mut self, shard: usize, message: ShardMessage) {
        if shard == self.config.shard {
            self.inbox.push_back(message);
        } else {
            self.outbox.push((shard, ShardEnvelope(message)));
        }
    }

    pub fn post_to_router(&mut self, call: &CallName, message: ShardMessage) {
        self.post(router_shard(call, &self.config.member), message);
    }
}

impl Context<'_> {
    pub fn close(&mut self, conn: ConnId) {
        self.net.close(conn);
        self.shard.closed.push(conn);
    }

    pub fn refuse(&mut self, conn: ConnId, refusal: Refusal) {
        self.send_refusal(conn, refusal);
        self.close(conn);
    }

    /// Refuses a peer, and leaves its connection open.
    pub fn send_refusal(&mut self, conn: ConnId, refusal: Refusal) {
        let Counters { refused, refused_busy, .. } = &mut self.shard.counters;
        *if refusal.is_busy { refused_busy } else { refused.entry(refusal.reason).or_default() } +=
            1;
        let event = RelayEvent::new(EventKind::Refusal(refusal.reason));
        self.shard.events.push(RelayEvent { detail: refusal.detail.clone(), ..event });
        self.net.send(conn, Message::Refused(refusal));
    }
}
