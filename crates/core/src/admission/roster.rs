//! The relays that one call may use, and the choice among them.

use std::collections::{BTreeMap, VecDeque};

use super::{Load, TAKEOVER_SHARE};
use crate::call::{CallName, Homes};
use crate::member::{Place, RelayId};
use crate::placement::anchor_shard;
use crate::quantity::{Rate, Span, Time};
use crate::take::Take;
use crate::unit::Level;
use crate::wire::Wish;

/// A call gains an edge for each so many viewers. Pulling it costs about eight viewers' worth.
const VIEWERS_PER_EDGE: u32 = 64;
/// A call spreads no wider unless its edges are crowded: one core of its ingest feeds them all.
const MAX_SPREAD: usize = 32;
/// A call's viewers on one relay stay on one shard up to this many, and gain one for each more.
const VIEWERS_PER_SHARD: u32 = 48;
/// Beyond this share of its egress, a relay passes even a small call's viewers on.
const CROWDED: f64 = 0.5;
/// An idle relay is drawn as a standby as if it had this share of the mean load.
const LIGHTNESS_LIMIT: f64 = 0.3;
/// A seat that nobody has taken by now is forgotten.
const SEAT_KEPT: Span = Span::ms(1500);
/// About how much of the top level's rate one viewer draws.
const VIEWER_SHARE: f64 = 0.2;

/// What the choice of seats depends on, besides the loads.
#[derive(Clone, Copy, Debug)]
pub struct Outlook<'a> {
    /// The call.
    pub call: &'a CallName,
    /// Where it lives.
    pub homes: &'a Homes,
    /// From [`super::claim`].
    pub claim: Rate,
    /// From [`super::threshold`].
    pub threshold: f64,
}

/// The living relays that a home has heard from, and the seats it has given on each.
#[derive(Debug, Default)]
pub struct Roster {
    relays: BTreeMap<RelayId, Candidate>,
}

#[derive(Debug)]
struct Candidate {
    load: Load,
    /// Seats given that its load does not show yet: when, and on which shard.
    promised: VecDeque<(Time, usize)>,
    /// Its viewers of the call, and its work, with those seats counted in.
    viewers: u32,
    work: Vec<u32>,
}

impl Roster {
    /// Takes in a relay's valid load.
    pub fn update(&mut self, now: Time, load: Load) {
        let id = load.member.id;
        let earlier = self.relays.remove(&id).filter(|old| old.work.len() == load.work.len());
        let mut promised = VecDeque::new();
        if let Some(earlier) = earlier {
            let counts = load.viewers.iter().zip(&earlier.load.viewers);
            let mut came: Vec<_> = counts.map(|(new, old)| new.saturating_sub(*old)).collect();
            promised = earlier.promised;
            promised.retain(|&(given, shard)| {
                let taken = came[shard] > 0;
                came[shard] -= u32::from(taken);
                !taken && now - given < SEAT_KEPT
            });
        }
        let mut work = load.work.clone();
        promised.iter().for_each(|&(_, shard)| work[shard] += 1);
        let viewers = load.viewers.iter().sum::<u32>() + promised.len() as u32;
        if !load.member.draining {
            self.relays.insert(id, Candidate { load, promised, viewers, work });
        }
    }

    /// Forgets the relays that are no longer `alive`.
    pub fn retain(&mut self, alive: impl Fn(RelayId) -> bool) {
        self.relays.retain(|&id, _| alive(id));
    }

    /// How many relays it could seat viewers on.
    pub fn choices(&self) -> usize {
        self.relays.len()
    }

    /// How many edges the call should have by now.
    pub fn spread(&self) -> usize {
        let viewers: u32 = self.relays.values().map(|relay| relay.viewers).sum();
        (1 + (viewers / VIEWERS_PER_EDGE) as usize).min(MAX_SPREAD)
    }

    /// Whether all its relays are so busy that it is worth asking others.
    pub fn is_crowded(&self, take: &Take) -> bool {
        self.relays.values().all(|relay| relay.usage(take) > CROWDED)
    }

    /// Seats for one viewer: an edge unless it has one, then a standby if there is another relay.
    /// Only a newcomer gets none for lack of room.
    pub fn seat(
        &mut self,
        now: Time,
        outlook: Outlook<'_>,
        (wish, newcomer): (&Wish, bool),
        random: &mut fastrand::Rng,
    ) -> Vec<Place> {
        let mut places = Vec::new();
        if wish.edge.is_none() {
            let Some(edge) = self.edge(outlook, wish, newcomer) else { return places };
            places.extend(self.relays.get_mut(&edge).map(|edge| edge.promise(now, outlook.call)));
        }
        let edge = wish.edge.or(places.first().map(|place| place.relay));
        let per_edge = edge.and_then(|edge| self.relays.get(&edge)).map_or(0, |edge| edge.viewers);
        if let Some(standby) = self.standby(outlook, wish, edge, random) {
            let shards = standby.shards(outlook.call, standby.viewers.max(per_edge));
            places.extend(random.choice(shards).map(|shard| standby.load.member.place(shard)));
        }
        places
    }

    /// The least used of the call's edges, or a new edge if the call has outgrown those.
    fn edge(&self, outlook: Outlook<'_>, wish: &Wish, newcomer: bool) -> Option<RelayId> {
        let take = &outlook.homes.take;
        let is_edge = |relay: &&Candidate| relay.viewers > 0 || relay.id() == outlook.homes.ingest;
        let allowed = self.allowed(wish, None).filter(|relay| !newcomer || relay.has_room(outlook));
        let least = |a: &&Candidate, b: &&Candidate| a.usage(take).total_cmp(&b.usage(take));
        let old = allowed.clone().filter(is_edge).min_by(least);
        let new = allowed.filter(|relay| !is_edge(relay)).min_by(least);
        let (Some(old), Some(new)) = (old, new) else { return old.or(new).map(Candidate::id) };
        let outgrown = self.relays.values().filter(is_edge).count() < self.spread();
        let pull = take.full_rate() / old.load.member.capacity;
        // The ingest must keep room for the pulls of the edges that will relieve it.
        let kept = if old.id() == outlook.homes.ingest { 2.0 * pull } else { 0.0 };
        let relieves =
            old.usage(take) + kept > CROWDED && new.usage(take) < old.usage(take) + kept - pull;
        Some(if outgrown || relieves { new.id() } else { old.id() })
    }

    /// One of the relays that carry the call anyway, drawn at random, so that a dead edge's
    /// viewers scatter, and mostly to the light. Others are brought in when those are too few or too full.
    fn standby(
        &self,
        outlook: Outlook<'_>,
        wish: &Wish,
        edge: Option<RelayId>,
        random: &mut fastrand::Rng,
    ) -> Option<&Candidate> {
        let take = &outlook.homes.take;
        let mut others: Vec<_> = self.allowed(wish, edge).collect();
        let apart = |relay: &Candidate| relay.viewers == 0 && !outlook.homes.include(relay.id());
        let class = |relay: &Candidate| (!relay.can_take_over(outlook.claim), apart(relay));
        others
            .sort_by(|a, b| class(a).cmp(&class(b)).then(a.usage(take).total_cmp(&b.usage(take))));
        let roomy = others.iter().filter(|relay| relay.can_take_over(outlook.claim)).count();
        let carriers = others.iter().filter(|relay| class(relay) == (false, false)).count();
        let pool = if roomy == 0 { others.len() } else { carriers.max(self.spread()).min(roomy) };
        let pool = &others[..pool];
        let mean = pool.iter().map(|relay| relay.usage(take)).sum::<f64>() / pool.len() as f64;
        let weight =
            |relay: &Candidate| (relay.usage(take) + mean * LIGHTNESS_LIMIT + 1e-9).powi(-2);
        let mut draw = random.f64() * pool.iter().map(|relay| weight(relay)).sum::<f64>();
        let drawn = pool.iter().find(|relay| {
            draw -= weight(relay);
            draw <= 0.0
        });
        drawn.or(pool.last()).copied()
    }

    /// The relays other than `edge`, less those to avoid if that leaves any.
    fn allowed(
        &self,
        wish: &Wish,
        edge: Option<RelayId>,
    ) -> impl Iterator<Item = &Candidate> + Clone {
        let is_liked = |relay: &Candidate| !wish.avoid.contains(&relay.id());
        let others = self.relays.values().filter(move |relay| Some(relay.id()) != edge);
        let has_choice = others.clone().any(is_liked);
        others.filter(move |relay| !has_choice || is_liked(relay))
    }
}

impl Candidate {
    fn id(&self) -> RelayId {
        self.load.member.id
    }

    /// The share of its egress that is asked for.
    fn usage(&self, take: &Take) -> f64 {
        let each = take.level_rates[Level::Top.index()] * VIEWER_SHARE;
        (self.load.demand + each * self.promised.len() as f64) / self.load.member.capacity
    }

    fn committed(&self, claim: Rate) -> Rate {
        self.load.committed + claim * self.promised.len() as f64
    }

    fn can_take_over(&self, claim: Rate) -> bool {
        self.committed(claim) + self.load.reserved < self.load.member.capacity * TAKEOVER_SHARE
    }

    fn has_room(&self, Outlook { claim, threshold, .. }: Outlook<'_>) -> bool {
        !self.load.strained
            && self.committed(claim) < self.load.member.capacity * threshold
            && self.committed(claim) + claim < self.load.member.capacity * TAKEOVER_SHARE
            && self.can_take_over(claim)
    }

    /// The shards for so many of a call's viewers. Each must be sent every unit, so they are few.
    fn shards(&self, call: &CallName, viewers: u32) -> Vec<usize> {
        let (first, all) = (anchor_shard(call, &self.load.member), self.work.len());
        let count = (1 + (viewers / VIEWERS_PER_SHARD) as usize).min(all);
        (first..first + count).map(|shard| shard % all).collect()
    }

    /// Gives a seat on the least busy of the call's shards, or on another that is far less busy.
    fn promise(&mut self, now: Time, call: &CallName) -> Place {
        let usual = self.shards(call, self.viewers);
        let cost = |&shard: &usize| {
            let is_new = !usual.contains(&shard) && self.load.viewers[shard] == 0;
            self.work[shard] + u32::from(is_new) * VIEWERS_PER_SHARD
        };
        let shard = usual.iter().copied().chain(0..self.work.len()).min_by_key(cost).unwrap_or(0);
        self.promised.push_back((now, shard));
        self.viewers += 1;
        self.work[shard] += 1;
        self.load.member.place(shard)
    }
}
