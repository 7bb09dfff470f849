//! Evens out a call whose viewers are seated already, as after a relay has come or come back.

use fastrand::Rng;

use super::candidate::{Candidate, by_usage};
use super::roster::CROWDED;
use super::{OVERFULL_SHARE, Outlook, Roster};
use crate::member::RelayId;
use crate::quantity::{Rate, Time};
use crate::wire::Shift;

/// Viewers move only to a relay with less than this share of their own relay's usage, and lighter
/// by so many viewers besides. Swinging links alone make smaller differences than that.
const LIGHTER_SHARE: f64 = 0.85;
const LIGHTER_BY_VIEWERS: f64 = 16.0;
/// A tour that has all the edges it should have takes one more for each so many, from relays with
/// less than this share of its edges' mean usage. Otherwise a new relay would get nothing from it.
const EDGES_PER_SPARE: usize = 6;
const IDLE_SHARE: f64 = 0.5;
/// But not while more than this share of its viewers are arriving: many relays look idle then.
const ARRIVING_SHARE: f64 = 0.02;
/// The most viewers that move in one round in a region. Each costs a handshake and its chains.
const MAX_SHIFTS: usize = 256;

/// A relay that is too full sheds one in this many of a call's viewers in each round.
const RELIEF_ROUNDS: u32 = 4;
/// Standbys move twice as fast, and only to a relay that a failure would leave this much less full.
const STANDBY_ROUNDS: u32 = 2;
const SAFER_BY: f64 = 0.05;

/// Moves, each with the relay that should ask a viewer to make it.
type Shifts = Vec<(RelayId, Shift)>;

/// A relay, as it will be once the viewers chosen so far have moved.
struct Pan {
    relay: RelayId,
    usage: f64,
    /// What one move is taken to change that by. Each tour counts all that its edges carry as its
    /// own viewers'. So it cannot overshoot, even if other tours are closing the same gap.
    step: f64,
    /// By how much it must be lighter than another.
    margin: f64,
    viewers: u32,
}

impl Roster {
    /// One round of moves.
    pub fn shifts(&mut self, now: Time, outlook: Outlook<'_>, random: &mut Rng) -> Shifts {
        let tours = self.regions().into_iter().filter(|region| self.spread(region) > 1);
        let regions: Vec<_> = tours.map(str::to_owned).collect();
        let mut shifts = self.relieve(now, outlook);
        regions.iter().for_each(|region| self.even_out(now, outlook, region, &mut shifts));
        let exposed = self.relays.values().filter(|it| it.exposure(outlook.claim) > OVERFULL_SHARE);
        for from in exposed.map(Candidate::id).collect::<Vec<_>>() {
            shifts.extend(self.spread_standbys(now, outlook, from, random).into_iter().flatten());
        }
        shifts
    }

    /// Moves standbys off a relay that one failure would leave too full. They gather there while a
    /// third relay is away, and nothing else would ever part them.
    fn spread_standbys(
        &mut self,
        now: Time,
        outlook: Outlook<'_>,
        from: RelayId,
        random: &mut Rng,
    ) -> Option<Shifts> {
        let (claim, exposed) = (outlook.claim, &self.relays[&from]);
        let edge = self.relays.get(&exposed.load.reserved_for?)?;
        let (beside, viewers, region) = (edge.id(), edge.seated(), exposed.region().to_owned());
        let (mut exposure, step) = (exposed.exposure(claim), claim / exposed.load.member.capacity);
        let mut shifts = Vec::new();
        for _ in 0..viewers.div_ceil(STANDBY_ROUNDS).min(MAX_SHIFTS as u32) {
            let others = self
                .relays
                .values_mut()
                .filter(|it| ![from, beside].contains(&it.id()) && it.is_in(&region));
            let to = others.min_by(|a, b| a.exposure(claim).total_cmp(&b.exposure(claim)))?;
            exposure -= step;
            if to.exposure(claim) + step + SAFER_BY > exposure {
                break;
            }
            let place = to.name_as_standby(now, outlook.call, viewers, random);
            shifts.push((from, Shift { place, beside: Some(beside) }));
        }
        Some(shifts)
    }

    /// Moves a few viewers, of any call, off each relay that is too full of bases, as after a takeover.
    fn relieve(&mut self, now: Time, outlook: Outlook<'_>) -> Shifts {
        let full = self.relays.values().filter(|relay| relay.is_overfull());
        let leavers = full.flat_map(|it| {
            std::iter::repeat_n(
                (it.id(), it.region().to_owned()),
                it.seated().div_ceil(RELIEF_ROUNDS).min(MAX_SHIFTS as u32) as usize,
            )
        });
        let mut shifts = Vec::new();
        for (from, region) in leavers.collect::<Vec<_>>() {
            let roomy = self
                .relays
                .values_mut()
                .filter(|it| it.is_in(&region) && it.can_relieve(outlook.claim));
            let share = |it: &Candidate| it.fullness(outlook.claim);
            let to = roomy.min_by(|a, b| share(a).total_cmp(&share(b)));
            let place = to.map(|to| to.promise(now, outlook.call));
            shifts.extend(place.map(|place| (from, Shift { place, beside: None })));
        }
        shifts
    }

    fn even_out(&mut self, now: Time, outlook: Outlook<'_>, region: &str, shifts: &mut Shifts) {
        let mut pans = self.pans(outlook, region);
        for _ in 0..MAX_SHIFTS {
            pans.sort_by(|a, b| a.usage.total_cmp(&b.usage));
            let from = pans.iter().rposition(|pan| pan.viewers > 0);
            let to = pans.iter().position(|pan| self.relays[&pan.relay].has_room(outlook));
            let Some(Ok([from, to])) = from.zip(to).map(|it| pans.get_disjoint_mut(it.into()))
            else {
                return;
            };
            if to.usage + to.margin + to.step > CROWDED.min(from.usage * LIGHTER_SHARE) {
                return;
            }
            (from.usage, from.viewers) = (from.usage - from.step, from.viewers - 1);
            to.usage += to.step;
            let place = self.relays.get_mut(&to.relay).map(|it| it.promise(now, outlook.call));
            shifts.extend(place.map(|place| (from.relay, Shift { place, beside: None })));
        }
    }

    /// The call's edges in a region, and the lightest others if it should have more.
    fn pans(&self, outlook: Outlook<'_>, region: &str) -> Vec<Pan> {
        let take = &outlook.homes.take;
        let (mut edges, mut others): (Vec<_>, Vec<_>) =
            self.within(region).partition(|relay| relay.is_edge(outlook));
        let demand: Rate = edges.iter().map(|edge| edge.load.demand).sum();
        let viewers: u32 = edges.iter().map(|edge| edge.seated()).sum();
        let each = demand * (1.0 / f64::from(viewers.max(1)));
        let mean = edges.iter().map(|edge| edge.usage(take)).sum::<f64>() / edges.len() as f64;
        let arriving = edges.iter().map(|edge| edge.viewers).sum::<u32>() - viewers;
        let is_settled = f64::from(arriving) <= f64::from(viewers) * ARRIVING_SHARE;
        others.retain(|relay| relay.has_room(outlook));
        others.sort_by(by_usage(take));
        let spread = self.spread(region);
        for other in others {
            let is_idle = is_settled && other.usage(take) < mean * IDLE_SHARE;
            if edges.len() < spread + if is_idle { spread / EDGES_PER_SPARE } else { 0 } {
                edges.push(other);
            }
        }
        let pan = |relay: &Candidate| Pan {
            relay: relay.id(),
            usage: relay.usage(take),
            step: each / relay.load.member.capacity,
            margin: relay.seat(take) * LIGHTER_BY_VIEWERS,
            viewers: relay.seated(),
        };
        edges.into_iter().map(pan).collect()
    }
}
