//! The other relays of the call, as scripts: what they tell its ingest, and at what pace.

use std::collections::{BTreeMap, VecDeque};

use panorelay_proto::call::CallName;
use panorelay_proto::load::Load;
use panorelay_proto::machine::ConnId;
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::room::ParticipantId;
use panorelay_proto::units::Rate;
use panorelay_proto::wire::{Hello, Message, SeatChange, SeatUse};
use panorelay_relay::params::session::params;

use crate::rig::Rig;

pub const ZONES: usize = 3;
/// Relays up to this one send heartbeats, as a home's children do. The others' links are quiet.
pub const LAST_CHILD: usize = 9;

pub struct Edge {
    pub member: Member,
    /// The link that it has dialled, and any that the home has.
    pub conn: Option<ConnId>,
    pub dialled: Vec<ConnId>,
    pub is_dead: bool,
    pub viewers: u32,
    unsent: VecDeque<SeatChange>,
}

pub struct Edges {
    /// By id. The first is the home, and has no viewers.
    pub all: Vec<Edge>,
    /// Each seat's edge and standby.
    pub seats: BTreeMap<ParticipantId, [usize; 2]>,
    random: fastrand::Rng,
}

impl Edges {
    /// Each has numbered its own viewers' seats. A third of those have left, which is the worst case for sets of seats.
    pub fn new(members: &[Member], viewers: usize) -> Self {
        let edge = |member: &Member| {
            let (conn, dialled, is_dead, viewers, unsent) = Default::default();
            Edge { member: member.clone(), conn, dialled, is_dead, viewers, unsent }
        };
        let (all, random) = (members.iter().map(edge).collect(), fastrand::Rng::with_seed(1));
        let mut edges = Self { all, seats: BTreeMap::new(), random };
        let mut last = Vec::from_iter((0..members.len() as u64).map(|relay| relay << 32));
        for edge in (1..members.len()).cycle().take(viewers) {
            last[edge] += 1 + u64::from(edges.random.bool());
            let seat = ParticipantId(last[edge]);
            edges.feed(seat, edge);
            edges.find_standby(seat, edge);
        }
        edges
    }

    fn feed(&mut self, seat: ParticipantId, edge: usize) {
        self.all[edge].viewers += 1;
        self.report(edge, seat, SeatUse::Fed, true);
    }

    fn find_standby(&mut self, seat: ParticipantId, edge: usize) {
        let mut draws = std::iter::repeat_with(|| self.random.usize(1..self.all.len()));
        let fits = |&it: &usize| it % ZONES != edge % ZONES && !self.all[it].is_dead;
        let standby = draws.find(fits).expect("the draws never end");
        self.seats.insert(seat, [edge, standby]);
        self.report(standby, seat, SeatUse::Connected, self.all[standby].conn.is_none());
    }

    pub fn report(&mut self, relay: usize, seat: ParticipantId, usage: SeatUse, has_lease: bool) {
        let name = format!("Guest {}.", seat.0);
        let change = SeatChange { seat, usage, has_lease, name, ..SeatChange::default() };
        self.all[relay].unsent.push_back(change);
    }

    /// Kills a zone. Its viewers turn to their standbys, and all who need a new standby find one.
    pub fn lose_zone(&mut self, zone: usize) {
        self.all.iter_mut().skip(zone).step_by(ZONES).for_each(|edge| edge.is_dead = true);
        for (seat, [edge, standby]) in self.seats.clone() {
            if self.all[edge].is_dead {
                self.feed(seat, standby);
                self.find_standby(seat, standby);
            } else if self.all[standby].is_dead {
                self.find_standby(seat, edge);
            }
        }
    }

    pub fn have_reported(&self) -> bool {
        self.all.iter().all(|edge| edge.is_dead || edge.unsent.is_empty())
    }

    /// Has the relays whose tick is in this millisecond do their work.
    pub fn tick(&mut self, call: &CallName, rig: &mut Rig) {
        let living = self.all.iter().filter(|edge| !edge.is_dead).count();
        let most = (params().seat_changes_per_second as usize / 10 / living).min(512);
        let ms = rig.now.0 as usize / 1000;
        for (id, edge) in self.all.iter_mut().enumerate().skip(ms % 100).step_by(100) {
            if id > 0 && !edge.is_dead {
                edge.tick(call, (ms / 100 + id, most), rig);
            }
        }
    }
}

impl Edge {
    fn tick(&mut self, call: &CallName, (count, most): (usize, usize), rig: &mut Rig) {
        let (relay, is_first) = (self.member.id, self.conn.is_none());
        let link = || rig.connect(&Message::link(Hello::new(call, ""), relay));
        let conn = *self.conn.get_or_insert_with(link);
        let is_quiet = relay.0 as usize > LAST_CHILD;
        if is_first || count % if is_quiet { 10 } else { 3 } == 0 {
            rig.deliver(conn, &self.load());
        }
        if count % 3 == 0 {
            self.dialled.iter().for_each(|&conn| rig.deliver(conn, &self.load()));
        }
        if is_first && is_quiet {
            rig.deliver(conn, &self.quiet());
        }
        if !self.unsent.is_empty() {
            let changes = self.unsent.drain(..most.min(self.unsent.len())).collect();
            rig.deliver(conn, &Message::Seats { changes });
            if is_first || self.unsent.is_empty() {
                rig.deliver(conn, &Message::MoreSeats { has_more: !self.unsent.is_empty() });
            }
        }
    }

    pub fn quiet(&self) -> Message {
        Message::Quiet { path: [0, 3].map(RelayId).into() }
    }

    /// Relays differ by up to a half, so that the ingest always has viewers to move.
    pub fn load(&self) -> Message {
        let bases = Rate::mbps(1.0) * f64::from(self.viewers);
        let shards = self.member.ports.len();
        let viewers = vec![self.viewers / shards as u32; shards];
        Message::Load(Load {
            member: self.member.clone(),
            committed: bases,
            firm: bases,
            reserved: bases * 0.5,
            reserved_for: Some(RelayId(self.member.id.0 + 1)),
            demand: bases * (6.0 + f64::from(self.member.id.0 % 7) / 2.0),
            cpu: None,
            patience: None,
            work: viewers.clone(),
            viewers,
            arrivals: 0,
        })
    }
}
