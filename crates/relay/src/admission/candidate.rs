//! One relay as a home sees it: its last load, and the assignments that this does not show yet.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::ops::Deref;

use fastrand::Rng;
use panorelay_proto::call::{CallName, Homes};
use panorelay_proto::load::{CpuRoom, Load};
use panorelay_proto::member::{Endpoint, RelayId};
use panorelay_proto::placement::router_shard;
use panorelay_proto::take::Take;
use panorelay_proto::unit::Level;
use panorelay_proto::units::{Rate, Time};
use panorelay_proto::wire::Partner;

use crate::admission::params::params;
use crate::cpu::{USUAL_TAKE_RATE, ingesting_cost, viewer_cost};
use crate::params::cpu::params as cpu_params;
use crate::params::session::params as session_params;

/// What the choice of assignments depends on, besides the loads.
#[derive(Clone, Copy, Debug)]
pub struct AdmissionContext<'a> {
    /// The call.
    pub call: &'a CallName,
    /// The call's homes.
    pub homes: &'a Homes,
    /// The egress that one viewer is reserved, from [`super::Floor::reservation`].
    pub reservation: Rate,
    /// How many times each assignment counts against a relay's CPU until its load shows it.
    pub weight: f64,
    /// Whether the viewer costs so little beside its call that it may use the CPU that is kept in reserve.
    pub comes_with_call: bool,
    /// The share of a relay's egress that may be committed, from [`super::threshold`].
    pub threshold: f64,
}

impl AdmissionContext<'_> {
    /// The same, for a newcomer to a call of so many `viewers`. To take a camera and then refuse its few
    /// viewers would waste far more CPU than it saves.
    pub(super) fn among(self, viewers: u32) -> Self {
        let of_call = ingesting_cost(self.homes.take.full_rate().min(USUAL_TAKE_RATE));
        let of_viewers = viewer_cost(self.reservation) * f64::from(viewers + 1);
        Self { comes_with_call: of_viewers <= of_call * cpu_params().call_growth, ..self }
    }

    /// The same, with each assignment counted so many `times` until a load shows it.
    pub fn counting(self, times: f64) -> Self {
        Self { reservation: self.reservation * times, weight: self.weight * times, ..self }
    }
}

/// A relay to which viewers could be assigned.
#[derive(Debug)]
pub(super) struct Candidate {
    pub load: Load,
    /// Its viewers of the call, with the promised assignments counted in.
    pub viewers: u32,
    /// Whether it has been named as a standby, and so pulls the base already.
    pub stands_by: bool,
    /// When a viewer last asked not to be sent to it, if that was lately.
    pub avoided: Option<Time>,
    /// When it began to feed viewers that were not assigned to it, if that was only just now. They may
    /// have had a false alarm, and be about to go back to their edge.
    stood_in_at: Option<Time>,
    /// When it was named as a standby, for each time that its load may not show yet.
    named: VecDeque<Time>,
    /// Assignments given that its load does not show yet: when, and on which shard.
    promised: VecDeque<(Time, usize)>,
    /// Each shard's work, with the promised assignments counted in.
    work: Vec<u32>,
}

impl Candidate {
    pub fn new(load: Load) -> Self {
        let (viewers, work) = (load.viewers.iter().sum(), load.work.clone());
        let (avoided, stood_in_at, named, promised) = Default::default();
        Self { load, viewers, stands_by: false, avoided, stood_in_at, named, promised, work }
    }

    /// Takes a new load of as many shards. Those who have arrived since the last are no longer only promised.
    pub fn update(&mut self, now: Time, load: Load) {
        if self.viewers == 0 {
            self.stood_in_at = load.viewers.iter().any(|&viewers| viewers > 0).then_some(now);
        }
        let came = load.arrivals.saturating_sub(self.load.arrivals) as usize;
        self.promised.drain(..came.min(self.promised.len()));
        self.load = load;
        self.recount();
    }

    /// Forgets the assignments that should have shown by now, and old complaints.
    pub fn expire(&mut self, now: Time) {
        self.avoided.take_if(|at| now - *at >= params().memory);
        self.stood_in_at.take_if(|at| now - *at >= params().standby_lag);
        self.named.retain(|&at| now - at < params().standby_lag);
        // Those who are held up by a crowd's handshakes will still come.
        let timeout = match self.load.cpu.is_some_and(|cpu| cpu.is_rushed) {
            true => session_params().arrival_time,
            false => params().assignment_timeout,
        };
        self.promised.retain(|&(given, _)| now - given < timeout);
        self.recount();
    }

    fn recount(&mut self) {
        self.work.clone_from(&self.load.work);
        self.promised.iter().for_each(|&(_, shard)| self.work[shard] += 1);
        self.viewers = self.assigned() + self.promised.len() as u32;
    }

    pub fn id(&self) -> RelayId {
        self.load.member.id
    }

    pub fn region(&self) -> &str {
        &self.load.member.region
    }

    pub fn is_in(&self, region: &str) -> bool {
        self.load.member.is_in(region)
    }

    /// Whether it has every track of the call already, and will go on needing them.
    pub fn is_edge(&self, context: AdmissionContext<'_>) -> bool {
        (self.viewers > 0 && self.stood_in_at.is_none()) || self.id() == context.homes.ingest
    }

    /// Whether it has the call's base already.
    pub fn carries(&self, context: AdmissionContext<'_>) -> bool {
        self.viewers > 0 || self.stands_by || context.homes.include(self.id())
    }

    /// The share of its egress that is asked for.
    pub fn usage(&self, take: &Take) -> f64 {
        self.load.demand / self.load.member.capacity
            + self.viewer_share(take) * self.promised.len() as f64
    }

    /// What one viewer adds to its usage.
    pub fn viewer_share(&self, take: &Take) -> f64 {
        take.level_rates[Level::Top.index()] * params().viewer_share / self.load.member.capacity
    }

    /// Whether it is so little busier than the `lightest` edge that nobody would migrate from it.
    pub fn is_as_light_as(&self, lightest: &Self, take: &Take) -> bool {
        self.usage(take) * params().migrate_below_share <= lightest.usage(take)
    }

    /// Its viewers of the call, without those that are only promised.
    pub fn assigned(&self) -> u32 {
        self.load.viewers.iter().sum()
    }

    fn committed(&self, reservation: Rate) -> Rate {
        self.load.committed + reservation * self.promised.len() as f64
    }

    /// The share of its egress that cannot make way, with the assignments that its load does not show yet.
    pub fn fullness(&self, reservation: Rate) -> f64 {
        (self.load.firm + reservation * self.promised.len() as f64) / self.load.member.capacity
    }

    /// What is left of a `part` of its CPU after the assignments that its load does not show yet.
    fn cpu_left(&self, part: fn(CpuRoom) -> f64, each: f64) -> f64 {
        self.load.cpu.map_or(f64::INFINITY, part) - each * self.promised.len() as f64
    }

    /// The CPU that it has for newcomers, in nominal cores.
    pub fn spare_cpu(&self, context: AdmissionContext<'_>) -> f64 {
        let each = viewer_cost(context.reservation) * context.weight;
        match context.comes_with_call {
            true => self.cpu_left(|cpu| cpu.spare.max(cpu.unused), each),
            false => self.cpu_left(|cpu| cpu.spare, each),
        }
    }

    fn can_take_over(&self, reservation: Rate) -> bool {
        self.committed(reservation) + self.load.reserved
            < self.load.member.capacity * params().takeover_share
    }

    /// Whether it carries more bases than any relay is ever given but by a failure.
    pub fn is_overfull(&self) -> bool {
        self.load.firm > self.load.member.capacity * params().overfull_share
            || self.load.cpu.is_some_and(|cpu| cpu.unused < 0.0)
    }

    /// Whether it can take a viewer from a relay that is overfull, and not become so itself.
    pub fn can_relieve(&self, reservation: Rate) -> bool {
        self.cpu_left(|cpu| (cpu.spare + cpu.unused) / 2.0, viewer_cost(reservation)) > 0.0
            && self.fullness(reservation) + reservation / self.load.member.capacity
                < params().committed_share
    }

    /// What its fullness would be after the worst failure of another relay.
    pub fn exposure(&self, reservation: Rate) -> f64 {
        let handed = self.load.reserved + reservation * self.named.len() as f64;
        self.fullness(reservation) + handed / self.load.member.capacity
    }

    /// Whether it seems to be in reach of relays but not of viewers: one has failed, and none is there.
    pub fn seems_unreachable(&self) -> bool {
        self.avoided.is_some() && self.assigned() == 0
    }

    /// How hard it would be for it to take over one more viewer: 0 with ease, 1 at a pinch, and 2 not at all.
    pub fn strain_as_standby(&self, reservation: Rate) -> usize {
        let exposure = self.exposure(reservation);
        let shares = [params().committed_share, params().takeover_share];
        let of_egress = shares.into_iter().filter(|&share| exposure >= share).count();
        of_egress.max(self.load.cpu.is_some_and(|cpu| cpu.unused < 0.0).into())
    }

    /// Gives a standby's assignment, on the shards that the call would use if its edge's `viewers` came.
    pub fn name_as_standby(
        &mut self,
        now: Time,
        call: &CallName,
        viewers: u32,
        random: &mut Rng,
    ) -> Endpoint {
        self.count_standbys(now, 1);
        let shard = random.choice(self.shards(call, self.viewers.max(viewers)));
        self.load.member.endpoint(shard.unwrap_or(0))
    }

    /// It as a partner of an edge with so many `viewers`, unless it could not take over any.
    pub fn as_partner(&self, context: AdmissionContext<'_>, viewers: u32) -> Option<Partner> {
        let strain = self.strain_as_standby(context.reservation);
        if strain > 1 || self.seems_unreachable() {
            return None;
        }
        let free_share = params().takeover_share - self.exposure(context.reservation);
        let room = self.load.member.capacity * free_share / context.reservation;
        let weight = if strain == 0 { room } else { room * params().strained_partner_share };
        let shards = self.shards(context.call, self.viewers.max(viewers)).len() as u16;
        Some(Partner { relay: self.id(), shards, weight: weight.ceil() as u32 })
    }

    pub fn count_standbys(&mut self, now: Time, count: u32) {
        self.stands_by = true;
        self.named.extend((0..count).map(|_| now));
    }

    pub fn has_room(&self, context: AdmissionContext<'_>) -> bool {
        let AdmissionContext { reservation, threshold, .. } = context;
        // On a small relay one viewer too many is a large share. The call's first is let in even so.
        let own = if self.viewers > 0 { reservation } else { Rate::ZERO };
        self.spare_cpu(context) > 0.0
            && self.committed(reservation) + own <= self.load.member.capacity * threshold
            && self.committed(reservation) + reservation
                < self.load.member.capacity * params().takeover_share
            && self.can_take_over(reservation)
    }

    /// Whether, with one more viewer, it could also send what a failure adds. A home has `trunks` to
    /// feed, whether or not its load shows them yet.
    pub fn has_room_for_a_failure(&self, context: AdmissionContext<'_>, trunks: usize) -> bool {
        let AdmissionContext { homes, reservation, threshold, .. } = context;
        let trunks = if homes.include(self.id()) { trunks } else { 0 };
        let unshown = (reservation * trunks as f64 - self.load.committed).max(Rate::ZERO);
        let capacity = self.load.member.capacity;
        self.committed(reservation) + reservation + unshown + self.chains(reservation)
            <= capacity * threshold
    }

    /// What it keeps for the whole chains that a failure has it send.
    fn chains(&self, reservation: Rate) -> Rate {
        let allowed = self.load.member.capacity * params().allowed_chains;
        (reservation * params().failure_chains - allowed).max(Rate::ZERO)
    }

    /// Whether it could carry one more viewer, and those of the other relay too, if it were the last of two.
    pub fn could_carry_all<'a>(
        &self,
        context: AdmissionContext<'_>,
        both: impl Iterator<Item = &'a Self>,
    ) -> bool {
        let viewers = 1 + both.map(|it| it.viewers).sum::<u32>();
        context.reservation * f64::from(viewers) + self.chains(context.reservation)
            <= self.load.member.capacity * params().overfull_share
    }

    /// The shards for so many of a call's viewers. Each must be sent every unit, so they are few.
    fn shards(&self, call: &CallName, viewers: u32) -> Vec<usize> {
        let (first, all) = (router_shard(call, &self.load.member), self.work.len());
        let count = (1 + (viewers / params().viewers_per_shard) as usize).min(all);
        (first..first + count).map(|shard| shard % all).collect()
    }

    /// Gives an assignment on the least busy of the call's shards, or on another that is far less busy.
    pub fn promise(&mut self, now: Time, call: &CallName) -> Endpoint {
        let usual = self.shards(call, self.viewers);
        let cost = |&shard: &usize| {
            let is_new = !usual.contains(&shard) && self.load.viewers[shard] == 0;
            self.work[shard] + u32::from(is_new) * params().viewers_per_shard
        };
        let shard = usual.iter().copied().chain(0..self.work.len()).min_by_key(cost).unwrap_or(0);
        self.count_promise((now, shard));
        self.load.member.endpoint(shard)
    }

    /// Gives the last assignment once more.
    pub fn repeat_promise(&mut self) {
        self.promised.back().copied().into_iter().for_each(|last| self.count_promise(last));
    }

    fn count_promise(&mut self, promise @ (_, shard): (Time, usize)) {
        self.promised.push_back(promise);
        self.stood_in_at = None;
        self.viewers += 1;
        self.work[shard] += 1;
    }
}

/// Orders relays from the lightest to the busiest.
pub(super) fn by_usage<C: Deref<Target = Candidate>>(take: &Take) -> impl Fn(&C, &C) -> Ordering {
    |a, b| a.usage(take).total_cmp(&b.usage(take))
}
