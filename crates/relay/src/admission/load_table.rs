//! The relays that one call may use, and the choice among them.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use panorelay_proto::call::Homes;
use panorelay_proto::load::Load;
use panorelay_proto::member::{Endpoint, Member, RelayId};
use panorelay_proto::take::Take;
use panorelay_proto::units::{Rate, Time};
use panorelay_proto::wire::{Block, Constraints};

use super::candidate::{AdmissionContext, Candidate, by_usage};
use crate::admission::params::params;
use crate::params::peers::params as peer_params;

/// A relay that has taken over all of another's viewers is less full than this. Counting more would
/// let one relay's load cancel the room of a whole cluster.
const MAX_FULLNESS: f64 = 2.0;

/// How many relays one kind of search looks at in a step, which takes about a millisecond.
const MAX_COMPARISONS: usize = 40_000;

/// One viewer's need of assignments.
#[derive(Clone, Debug, Default)]
pub struct Applicant {
    /// Which assignments.
    pub constraints: Constraints,
    /// Whether it has yet to be admitted.
    pub newcomer: bool,
    /// The region of the relay at which the viewer asks, which is taken to be near it.
    pub region: String,
    /// That relay, if a newcomer would save a handshake by staying there.
    pub entry: Option<RelayId>,
}

/// The living relays that a home has heard from, and the assignments it has given on each.
#[derive(Debug, Default)]
pub struct LoadTable {
    pub(super) relays: BTreeMap<RelayId, Candidate>,
}

impl LoadTable {
    /// Takes in a relay's valid load.
    pub fn update(&mut self, now: Time, load: Load) {
        let earlier = self.relays.remove(&load.member.id);
        if !load.member.draining {
            let earlier = earlier.filter(|it| it.load.work.len() == load.work.len());
            let mut relay = earlier.unwrap_or_else(|| Candidate::new(load.clone()));
            relay.update(now, load);
            relay.expire(now);
            self.relays.insert(relay.id(), relay);
        }
    }

    /// Whether to consider a relay that the home has not asked. Each adds to the cost of an assignment.
    pub fn has_use_for(&self, load: &Load) -> bool {
        self.relays.contains_key(&load.member.id)
            || load.viewers.iter().any(|&viewers| viewers > 0)
            || self.within(&load.member.region).nth(params().max_edges - 1).is_none()
    }

    /// Forgets the relays that are no longer `alive`, and the assignments that nobody has taken up.
    pub fn retain(&mut self, now: Time, alive: impl Fn(RelayId) -> bool) {
        self.relays.retain(|&id, _| alive(id));
        self.relays.values_mut().for_each(|relay| relay.expire(now));
    }

    /// The CPU that a relay last said it had for newcomers, which is negative if it has taken too many.
    pub fn spare_cpu_of(&self, relay: RelayId) -> Option<f64> {
        Some(self.relays.get(&relay)?.load.cpu?.spare)
    }

    /// How many relays it could assign viewers on.
    pub fn choices(&self) -> usize {
        self.relays.len()
    }

    /// The regions in which the call has viewers.
    pub fn regions(&self) -> BTreeSet<&str> {
        let mut edges = Vec::from_iter(self.relays.values().filter(|relay| relay.viewers > 0));
        edges.dedup_by(|next, last| next.is_in(last.region()));
        edges.into_iter().map(Candidate::region).collect()
    }

    /// The call's viewers, with the promised assignments counted in.
    pub fn viewers(&self) -> u32 {
        self.relays.values().map(|relay| relay.viewers).sum()
    }

    /// How many times all relays may be searched in one step, as for the lightest in a round of migration.
    pub fn searches_a_step(&self) -> usize {
        MAX_COMPARISONS / self.relays.len().max(1)
    }

    /// Whether the call has so many viewers that its edges choose their standbys.
    pub fn is_dense(&self) -> bool {
        self.viewers() > params().dense_above
    }

    /// The egress that its relays have committed, to any call, and cannot take back.
    pub fn firm(&self) -> Rate {
        self.relays.values().map(|relay| relay.load.firm).sum()
    }

    /// How many edges the call should have in a region by now.
    pub fn spread(&self, region: &str) -> usize {
        let density = (f64::from(self.viewers()) / f64::from(params().dense_above)).sqrt().max(1.0);
        let near: u32 = self.within(region).map(|relay| relay.viewers).sum();
        let further = f64::from(near) / (f64::from(params().viewers_per_edge) * density);
        (1 + further as usize).min(params().max_edges)
    }

    /// Whether its relays in a region are so busy that it is worth asking others.
    pub fn is_crowded(&self, take: &Take, region: &str) -> bool {
        self.within(region).all(|relay| relay.usage(take) > params().crowded_share)
    }

    /// Assignments for one viewer: an edge unless it has one, then a standby if there is another relay.
    /// Only a newcomer gets none for lack of room.
    pub fn assign(
        &mut self,
        now: Time,
        context: AdmissionContext<'_>,
        applicant: &Applicant,
        random: &mut Rng,
    ) -> Vec<Endpoint> {
        for relay in &applicant.constraints.avoid {
            self.relays.entry(*relay).and_modify(|it| it.avoided = Some(now));
        }
        let (context, mut endpoints) = (context.among(self.viewers()), Vec::new());
        if applicant.newcomer && self.is_full(context) {
            return endpoints;
        }
        if applicant.constraints.edge.is_none() {
            let Some(edge) = self.edge(context, applicant, random) else { return endpoints };
            endpoints
                .extend(self.relays.get_mut(&edge).map(|edge| edge.promise(now, context.call)));
        }
        let edge = applicant.constraints.edge.or(endpoints.first().map(|endpoint| endpoint.relay));
        let per_edge = self.viewers_at(edge);
        let standby = self.standby(context, applicant, edge, random);
        let standby = standby.and_then(|standby| self.relays.get_mut(&standby));
        endpoints.extend(standby.map(|it| it.name_as_standby(now, context.call, per_edge, random)));
        endpoints
    }

    /// One assignment for up to so many newcomers who have yet to come. Those may not come, so it is
    /// given only while as much room is left again as is promised.
    pub fn reserve(
        &mut self,
        now: Time,
        context: AdmissionContext<'_>,
        (applicant, most): (&Applicant, u32),
        random: &mut Rng,
    ) -> Option<Block> {
        let (context, last_use) = (context.counting(2.0), now + params().block_life);
        let endpoints = self.assign(last_use, context, applicant, random);
        let (edge, mut count) = (self.relays.get_mut(&endpoints.first()?.relay)?, 1);
        while count < most.min(params().block_seats) && edge.has_room(context) {
            edge.repeat_promise();
            count += 1;
        }
        if let Some(standby) = endpoints.get(1).and_then(|it| self.relays.get_mut(&it.relay)) {
            standby.count_standbys(now, count - 1);
        }
        Some(Block { endpoints, count })
    }

    /// Whether a newcomer would be given an edge.
    pub fn has_room(
        &self,
        context: AdmissionContext<'_>,
        newcomer: &Applicant,
        random: &mut Rng,
    ) -> bool {
        !self.is_full(context) && self.edge(context, newcomer, random).is_some()
    }

    /// One assignment with room in the applicant's region, or none: an edge unless it has one, and
    /// else a standby, outside the zone of the member that it should be `apart` from.
    pub fn assign_better(
        &mut self,
        now: Time,
        context: AdmissionContext<'_>,
        (applicant, apart): (&Applicant, Option<&Member>),
        random: &mut Rng,
    ) -> Option<Endpoint> {
        let edge = applicant.constraints.edge;
        let best = match edge {
            Some(_) => self.standby(context, applicant, edge, random)?,
            None => {
                self.edge(context, &Applicant { newcomer: true, ..applicant.clone() }, random)?
            }
        };
        let per_edge = self.viewers_at(edge);
        let best = self.relays.get_mut(&best).filter(|it| it.is_in(&applicant.region))?;
        if edge.is_none() {
            return Some(best.promise(now, context.call));
        }
        let is_apart = apart.is_none_or(|it| !it.shares_zone_with(&best.load.member));
        (is_apart && best.strain_as_standby(context.reservation) <= 1)
            .then(|| best.name_as_standby(now, context.call, per_edge, random))
    }

    fn viewers_at(&self, edge: Option<RelayId>) -> u32 {
        edge.and_then(|edge| self.relays.get(&edge)).map_or(0, |edge| edge.viewers)
    }

    /// Whether its relays together have promised all that they may, as when one has come back empty
    /// and the others still carry its viewers.
    fn is_full(&self, context: AdmissionContext<'_>) -> bool {
        let AdmissionContext { reservation, threshold, .. } = context;
        let room = |it: &Candidate| {
            it.load.member.capacity * (threshold - it.fullness(reservation).min(MAX_FULLNESS))
        };
        self.relays.values().map(room).sum::<Rate>() <= Rate::ZERO
            || self.relays.values().map(|it| it.spare_cpu(context)).sum::<f64>() <= 0.0
    }

    /// The least used of the call's edges near the viewer, or a new edge if the call has outgrown
    /// those. A far one only if no near one has room.
    fn edge(
        &self,
        context: AdmissionContext<'_>,
        applicant: &Applicant,
        random: &mut Rng,
    ) -> Option<RelayId> {
        let take = &context.homes.take;
        let allowed = self.allowed(context, &applicant.constraints, None);
        let trunks =
            self.relays.values().filter(|it| it.carries(context)).count().saturating_sub(1);
        // A call's first viewer is let in even so. The last of two relays has no other to feed.
        let is_first = self.relays.values().all(|it| it.viewers == 0);
        let has_room = |it: &Candidate| {
            let outlives_a_failure = match self.relays.len() {
                ..=1 => true,
                2 => self
                    .relays
                    .values()
                    .all(|last| last.could_carry_all(context, self.relays.values())),
                _ => it.has_room_for_a_failure(context, trunks),
            };
            it.has_room(context) && (is_first || outlives_a_failure)
        };
        let allowed = allowed.filter(|relay| !applicant.newcomer || has_room(relay));
        let remoteness = |it: &&Candidate| (!it.is_in(&applicant.region), !it.is_edge(context));
        let region = allowed.clone().min_by_key(remoteness)?.region();
        let (edges, mut new): (Vec<_>, Vec<_>) =
            allowed.filter(|it| it.is_in(region)).partition(|it| it.is_edge(context));
        if let Some(old) = edges.iter().copied().min_by(by_usage(take)) {
            if !self.is_outgrown(context, region) {
                self.keep_relievers(context, old, &mut new);
            }
            if new.is_empty() {
                let entry = edges.iter().find(|it| Some(it.id()) == applicant.entry);
                return Some(entry.filter(|it| it.is_as_light_as(old, take)).unwrap_or(&old).id());
            }
        }
        // The loss of a zone should move as few of a tour's viewers as it can.
        let edges_beside = |it: &Candidate| {
            edges.iter().filter(|edge| edge.load.member.shares_zone_with(&it.load.member)).count()
        };
        let fewest = new.iter().map(|it| edges_beside(it)).min();
        new.retain(|it| Some(edges_beside(it)) == fewest);
        // Other calls see the same loads, and would all take the lightest at the same moment.
        new.sort_by(by_usage(take));
        draw(&new[..new.len().div_ceil(2)], take, random)
    }

    /// Keeps those of the `new` relays that are worth making an edge, only to relieve the `old` one.
    fn keep_relievers(
        &self,
        context: AdmissionContext<'_>,
        old: &Candidate,
        new: &mut Vec<&Candidate>,
    ) {
        let Homes { take, ingest, second, record, .. } = context.homes;
        let pull = take.full_rate() / old.load.member.capacity;
        // The ingest must keep room for the pulls of the edges that will relieve it.
        let usage = old.usage(take) + if old.id() == *ingest { 2.0 * pull } else { 0.0 };
        new.retain(|new| usage > params().crowded_share && new.usage(take) < usage - pull);
        // A recorded call's second home is sent most of it anyway.
        let is_cheap = |it: &&Candidate| record.is_on() && *second == Some(it.id());
        let edges = || self.within(old.region()).filter(|it| it.is_edge(context));
        let is_small = edges().map(|it| it.viewers).sum::<u32>()
            < params().pull_viewers * edges().count() as u32;
        if new.iter().any(is_cheap) || (is_small && old.usage(take) < params().takeover_share) {
            new.retain(is_cheap);
        }
    }

    /// One of the near relays that carry the call anyway, drawn at random so that a dead edge's
    /// viewers scatter. Others are brought in when those are too few, too full or in the edge's zone.
    fn standby(
        &self,
        context: AdmissionContext<'_>,
        applicant: &Applicant,
        edge: Option<RelayId>,
        random: &mut Rng,
    ) -> Option<RelayId> {
        let take = &context.homes.take;
        let edge_zone = edge.and_then(|it| self.relays.get(&it)).map(|it| &it.load.member.zone);
        // A viewer finds a relay dead long before its home does, and the rest of that zone may be dead too.
        let may_have_failed = |it: &Candidate| {
            let mut failed =
                applicant.constraints.avoid.iter().filter_map(|id| self.relays.get(id));
            failed.any(|failed| failed.load.member.shares_zone_with(&it.load.member))
        };
        let class = |it: &Candidate| {
            let shares_zone = edge_zone == Some(&it.load.member.zone);
            let strain = it.strain_as_standby(context.reservation);
            let is_far = !it.is_in(&applicant.region);
            (it.seems_unreachable(), strain > 1, is_far, shares_zone, may_have_failed(it), strain)
        };
        let allowed = self.allowed(context, &applicant.constraints, edge);
        let best @ (_, are_full, ..) = allowed.clone().map(class).min()?;

        let (mut pool, mut others): (Vec<_>, Vec<_>) =
            allowed.filter(|it| class(it) == best).partition(|it| are_full || it.carries(context));
        let lacking = self.spread(&applicant.region).saturating_sub(pool.len());
        if lacking > 0 {
            others.sort_by(by_usage(take));
            pool.extend(others.into_iter().take(lacking));
        }
        let drawn = &self.relays[&draw(&pool, take, random)?];
        let entry = pool.iter().find(|it| Some(it.id()) == applicant.entry);
        let is_as_good = |entry: &&&Candidate| {
            let margin =
                context.reservation * params().block_seats.into() / entry.load.member.capacity;
            entry.exposure(context.reservation) <= drawn.exposure(context.reservation) + margin
        };
        Some(entry.filter(is_as_good).unwrap_or(&drawn).id())
    }

    pub(super) fn within(&self, region: &str) -> impl Iterator<Item = &Candidate> {
        self.relays.values().filter(move |relay| relay.is_in(region))
    }

    /// Whether the call should have another edge in a region.
    fn is_outgrown(&self, context: AdmissionContext<'_>, region: &str) -> bool {
        self.within(region).filter(|relay| relay.is_edge(context)).count() < self.spread(region)
    }

    /// Whether a home could send the base to one more relay, if the other home failed under a keyframe.
    pub(super) fn can_feed_another(&self, context: AdmissionContext<'_>) -> bool {
        let Some(ingest) = self.relays.get(&context.homes.ingest) else { return true };
        let most = ingest.load.member.capacity * params().fanout_share / context.reservation;
        // Twice its children, for the other home and for other regions.
        self.relays.len().min(2 * peer_params().children) as f64 <= most
            || self.relays.values().filter(|it| it.carries(context)).count() as f64 <= most
    }

    /// The relays other than `edge`, less those to avoid and those that could not be fed, if that leaves any.
    fn allowed<'a>(
        &'a self,
        context: AdmissionContext<'a>,
        constraints: &'a Constraints,
        edge: Option<RelayId>,
    ) -> impl Iterator<Item = &'a Candidate> + Clone {
        let can_grow = self.can_feed_another(context);
        let is_liked = move |relay: &Candidate| {
            !constraints.avoid.contains(&relay.id()) && (can_grow || relay.carries(context))
        };
        let others = self.relays.values().filter(move |relay| Some(relay.id()) != edge);
        let has_choice = others.clone().any(is_liked);
        others.filter(move |relay| !has_choice || is_liked(relay))
    }
}

/// One of some relays at random, and mostly a light one.
fn draw(pool: &[&Candidate], take: &Take, random: &mut Rng) -> Option<RelayId> {
    let mean = pool.iter().map(|relay| relay.usage(take)).sum::<f64>() / pool.len() as f64;
    let weight =
        |relay: &Candidate| (relay.usage(take) + mean * params().idle_load_share + 1e-9).powi(-2);
    let mut left = random.f64() * pool.iter().map(|relay| weight(relay)).sum::<f64>();
    let drawn = pool.iter().find(|relay| {
        left -= weight(relay);
        left <= 0.0
    });
    drawn.or(pool.last()).map(|relay| relay.id())
}
