//! Shares a relay's egress: bases first, then recordings, then other relays, then viewers equally.

use std::collections::BTreeMap;

use super::copying::{Copying, Grant};
use crate::member::RelayId;
use crate::outlet::Selection;
use crate::quantity::{Rate, Span, Time};
use crate::unit::Level;
use crate::wire::Want;

/// The share of the limit that is planned for. The rest is for headers, resends and newcomers.
const USABLE: f64 = 0.9;
/// The share of the limit that bursts may fill. The rest is for shards that were idle.
const PACED: f64 = 0.97;
/// Budgets lag behind a failure, so an idle shard keeps this much of an even share.
const LEAST_SHARE: f64 = 0.4;
/// A shard whose bases are queueing counts this many times, or as the whole relay, at the cost of
/// others' tiles.
const BEHIND_WEIGHT: f64 = 4.0;
/// When egress is short, tiles to other relays get at most this share of what the bases leave.
const TRUNK_SHARE: f64 = 0.5;

/// About how much of their demand viewers spend.
const SPENT_SHARE: f64 = 0.75;
/// An idle shard's claim on spare egress, as a share of an even split.
const IDLE_WEIGHT: f64 = 0.1;
/// Raising the ceiling costs a chain for every tile, so it needs this much slack, for this long.
const RAISE_SLACK: f64 = 0.85;
const RAISE_AFTER: Span = Span::ms(2000);

/// The most that a relay sends to each other relay. Each step includes those before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Ceiling {
    Base,
    /// And the top level, to a call's recorder.
    Recording,
    Low,
    Middle,
    #[default]
    Top,
}

impl Ceiling {
    pub const ALL: [Self; 5] = [Self::Base, Self::Recording, Self::Low, Self::Middle, Self::Top];

    /// What flows to a relay that wants `want`.
    pub fn select(self, want: Want, is_recorder: bool) -> Selection {
        let mut levels =
            [Self::Low, Self::Middle, Self::Top].map(|it| want == Want::All && self >= it);
        levels[Level::Top.index()] |=
            is_recorder && want >= Want::Recorded && self >= Self::Recording;
        Selection { essentials: want >= Want::Base, levels }
    }
}

/// What one shard would send.
#[derive(Clone, Debug, Default)]
pub(super) struct Usage {
    pub viewers: u32,
    /// Its viewers and its trunks, counted in viewers.
    pub work: u32,
    pub bases: Rate,
    /// The room that those bases need, which is more if their keyframes are huge.
    pub claims: Rate,
    /// What its viewers would take, bases included.
    pub demand: Rate,
    /// What it would send to other relays under each ceiling.
    pub trunks: [Rate; 5],

    /// The claims of its standbys, by the edge that they are on.
    pub handovers: BTreeMap<RelayId, Rate>,
    /// Whether its bases are queueing in its pacer.
    pub behind: bool,
    /// Whether any of its calls hears another relay, and whether any has long tried in vain.
    pub hears: bool,
    pub unheard: bool,
    pub strained: bool,
}

/// The whole relay's load, and each shard's share of the egress.
#[derive(Clone, Debug, Default)]
pub(super) struct Summary {
    pub committed: Rate,
    pub firm: Rate,
    pub reserved: Rate,
    pub reserved_for: Option<RelayId>,
    pub demand: Rate,
    pub strained: bool,
    /// Whether it was cut off from the other relays, or the last alive, when it last tried them.
    pub alone: bool,
    pub work: Vec<u32>,
    pub ceiling: Ceiling,
    pub budgets: Vec<Budget>,
    /// What the recorder may send.
    pub copies: Rate,
}

/// What one shard may send.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Budget {
    /// To its viewers, on average.
    pub viewers: Rate,
    /// In all, at any moment.
    pub pace: Rate,
    /// The part of that which it lends the recorder while no base queues.
    pub lent: Rate,
    /// By how much the recorder slows down when one does.
    pub recalled: Rate,
}

impl Budget {
    /// One that has `rate` all to itself.
    pub fn of(rate: Rate) -> Self {
        Self { viewers: rate, pace: rate, ..Self::default() }
    }
}

/// The first shard's table of what all would send.
#[derive(Debug)]
pub(super) struct Accounts {
    pub shards: Vec<Usage>,
    pub copying: Copying,
    ceiling: Ceiling,
    /// When a higher ceiling last would not have fitted.
    held_at: Time,
    alone: bool,
}

impl Accounts {
    pub fn new(now: Time, shards: usize) -> Self {
        Self {
            shards: vec![Usage::default(); shards],
            copying: Copying::new(now),
            ceiling: Ceiling::Top,
            held_at: now,
            alone: false,
        }
    }

    pub fn settle(&mut self, now: Time, limit: Rate) -> Summary {
        let usable = limit * USABLE;
        let mut handovers = BTreeMap::<RelayId, Rate>::new();
        for (&edge, &rate) in self.shards.iter().flat_map(|shard| &shard.handovers) {
            *handovers.entry(edge).or_default() += rate;
        }
        let worst = handovers.into_iter().max_by_key(|&(_, rate)| rate);
        let higher = self.fitting(limit, usable * RAISE_SLACK);
        if higher <= self.ceiling {
            (self.ceiling, self.held_at) = (self.ceiling.min(self.fitting(limit, usable)), now);
        } else if now - self.held_at > RAISE_AFTER {
            self.ceiling = higher;
        }
        let (trunks, bases) = (self.trunks(self.ceiling), self.sum(|shard| shard.bases));
        let tiles = self.sum(|shard| shard.demand) - bases + self.trunks(Ceiling::Top) - trunks;
        let copies = self.copying.settle(now, limit, usable - bases - trunks, tiles);
        let claims = self.sum(|shard| shard.claims);
        let firm = claims + self.trunks(Ceiling::Recording) + copies.steady;
        let any = |flag: fn(&Usage) -> bool| self.shards.iter().any(flag);
        self.alone = (self.alone || any(|shard| shard.unheard)) && !any(|shard| shard.hears);
        Summary {
            alone: self.alone,
            committed: firm.max(claims + trunks),
            firm,
            reserved: worst.map_or(Rate::ZERO, |(_, rate)| rate),
            reserved_for: worst.map(|(edge, _)| edge),
            demand: self.sum(|shard| shard.demand) * SPENT_SHARE + self.trunks(Ceiling::Top),
            strained: 2 * self.shards.iter().filter(|it| it.strained).count() > self.shards.len(),
            work: self.shards.iter().map(|shard| shard.work).collect(),
            ceiling: self.ceiling,
            budgets: self.budgets(usable - copies.from_viewers - trunks, limit * PACED, &copies),
            copies: copies.rate,
        }
    }

    /// The highest ceiling that leaves the viewers and the recorder their due.
    fn fitting(&self, limit: Rate, usable: Rate) -> Ceiling {
        let (bases, demand) = (self.sum(|shard| shard.bases), self.sum(|shard| shard.demand));
        let recording = self.trunks(Ceiling::Recording);
        let spare = usable - bases - recording;
        let fits = |&ceiling: &Ceiling| {
            let trunks = self.trunks(ceiling);
            let copies = match ceiling {
                Ceiling::Recording => self.copying.pressing(limit),
                _ => self.copying.urgent(limit),
            };
            let is_fair = demand * SPENT_SHARE + trunks <= usable
                || trunks - recording <= spare * TRUNK_SHARE;
            is_fair && (bases + copies + trunks <= usable || trunks == self.trunks(Ceiling::Base))
        };
        Ceiling::ALL.into_iter().rfind(fits).unwrap_or(Ceiling::Base)
    }

    /// Gives every viewer of the relay the same, whatever its shard, and spreads what is left.
    /// The shards' paces add up to `pace`.
    fn budgets(&self, total: Rate, pace: Rate, copies: &Grant) -> Vec<Budget> {
        let level = water_level(self.shards.iter().map(|it| (it.demand, it.viewers)), total);
        let share = |shard: &Usage| shard.demand.min(level * shard.viewers.into());
        let left = (total - self.sum(share)).max(Rate::ZERO);
        let trunks = |shard: &Usage| shard.trunks[self.ceiling as usize];
        // The busy need room for their bursts, and the idle for whatever comes next.
        let weight = |shard: &Usage| {
            share(shard) + trunks(shard) + total * (IDLE_WEIGHT / self.shards.len() as f64)
        };
        let weights = self.sum(weight).max(Rate(1));
        let viewers = |shard: &Usage| share(shard) + left * (weight(shard) / weights);
        // Whatever else the relay has promised, the bases go, and those that may be handed to it.
        let own_need = |shard: &Usage| {
            let handover = shard.handovers.values().copied().max().unwrap_or_default();
            viewers(shard).max(shard.claims + handover) + trunks(shard)
        };
        // Shards that are behind send only bases, and so divide what they gain by those alone.
        let urged = |it: &Usage, need: Rate| {
            if it.behind { (need * BEHIND_WEIGHT).max(pace) } else { Rate::ZERO }
        };
        let bases = |it: &Usage| urged(it, it.claims + it.trunks[Ceiling::Base as usize]);
        let gain = self.sum(|it| urged(it, own_need(it))) / self.sum(bases).max(Rate(1));
        let need = |it: &Usage| if it.behind { bases(it) * gain } else { own_need(it) };
        let scale = pace / self.sum(need).max(Rate(1));
        let is_calm = !self.shards.iter().any(|shard| shard.behind);
        let least =
            if is_calm { pace * (LEAST_SHARE / self.shards.len() as f64) } else { Rate::ZERO };
        let budget = |shard| {
            let own = least.max(need(shard) * scale);
            let [lent, recalled] = [copies.lent, copies.yielding].map(|rate| rate * (own / pace));
            Budget { viewers: viewers(shard), pace: own, lent, recalled }
        };
        self.shards.iter().map(budget).collect()
    }

    fn trunks(&self, ceiling: Ceiling) -> Rate {
        self.sum(|shard| shard.trunks[ceiling as usize])
    }

    fn sum(&self, part: impl Fn(&Usage) -> Rate) -> Rate {
        self.shards.iter().fold(Rate::ZERO, |sum, shard| sum + part(shard))
    }
}

/// The cap on each viewer under which all fit `budget`, given groups' demands and sizes. If all
/// fit uncapped, it is the greatest demand and an equal share of the surplus.
pub(super) fn water_level(groups: impl Iterator<Item = (Rate, u32)>, budget: Rate) -> Rate {
    let each = |(demand, heads): (Rate, u32)| (Rate(demand.0 / i64::from(heads)), i64::from(heads));
    let mut groups: Vec<_> = groups.filter(|&(_, heads)| heads > 0).map(each).collect();
    groups.sort_unstable();
    let all: i64 = groups.iter().map(|&(_, heads)| heads).sum();
    let (mut left, mut unserved) = (budget.0.max(0), all);
    for &(demand, heads) in &groups {
        if demand.0 * unserved > left {
            return Rate(left / unserved);
        }
        (left, unserved) = (left - demand.0 * heads, unserved - heads);
    }
    groups.last().map_or(Rate::ZERO, |&(demand, _)| demand) + Rate(left / all.max(1))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn usage(viewers: u32, each_mbps: f64, trunks: f64) -> Usage {
        let all = |mbps: f64| Rate::mbps(mbps * f64::from(viewers));
        let trunks = [1.0, 1.0, 10.6, 33.0, 93.0].map(|mbps| Rate::mbps(mbps * trunks));
        Usage { viewers, bases: all(1.0), demand: all(each_mbps), trunks, ..Usage::default() }
    }

    fn accounts(shards: Vec<Usage>) -> Accounts {
        Accounts { shards, ..Accounts::new(Time(0), 0) }
    }

    #[test]
    fn the_modest_get_their_fill_and_the_rest_share_equally() {
        let demands = || [2.0, 20.0, 4.0, 25.0].into_iter().map(|mbps| (Rate::mbps(mbps), 1));
        assert_eq!(water_level(demands(), Rate::mbps(26.0)), Rate::mbps(10.0));
        assert_eq!(water_level(demands(), Rate::mbps(4.0)), Rate::mbps(1.0));
        assert_eq!(water_level(demands(), Rate::mbps(91.0)), Rate::mbps(35.0));
        assert_eq!(water_level(demands(), Rate::mbps(-5.0)), Rate::ZERO);
    }

    #[test]
    fn viewers_get_the_same_on_every_shard_and_the_limit_holds() {
        let mut accounts = accounts(vec![usage(30, 15.0, 1.0), usage(90, 15.0, 0.0)]);
        let summary = accounts.settle(Time(0), Rate::mbps(1000.0));
        assert_eq!(summary.ceiling, Ceiling::Top);
        assert!((summary.budgets[1].viewers / summary.budgets[0].viewers - 3.0).abs() < 0.01);
        assert!(
            summary.budgets[0].viewers + summary.budgets[1].viewers + Rate::mbps(93.0)
                <= Rate::mbps(900.0)
        );
    }

    #[test]
    fn a_shard_whose_bases_queue_gains_on_the_others_within_the_limit() {
        let behind = Usage { behind: true, ..usage(30, 15.0, 0.0) };
        let summary =
            accounts(vec![behind, usage(30, 15.0, 0.0)]).settle(Time(0), Rate::mbps(200.0));
        let [first, second] = [0, 1].map(|shard| summary.budgets[shard].pace);
        assert!(first > second * 3.0 && first + second <= Rate::mbps(200.0));
    }

    #[test]
    fn shards_that_are_all_behind_share_by_their_bases_whatever_their_trunks_and_standbys() {
        let behind = |viewers, trunks| {
            let usage = usage(viewers, 15.0, trunks);
            Usage { behind: true, claims: usage.bases, ..usage }
        };
        let handovers = [(RelayId(2), Rate::mbps(80.0))].into();
        let shards = vec![behind(70, 0.0), Usage { handovers, ..behind(70, 1.0) }];
        let summary = accounts(shards).settle(Time(0), Rate::mbps(250.0));
        assert!(summary.budgets[1].pace / summary.budgets[0].pace < 1.05);
    }

    #[test]
    fn a_short_relay_sends_other_relays_lower_levels_and_is_slow_to_go_back() {
        let mut accounts = accounts(vec![usage(100, 15.0, 4.0)]);
        let limit = Rate::mbps(450.0);
        assert_eq!(accounts.settle(Time(0), limit).ceiling, Ceiling::Middle);
        accounts.shards[0] = usage(390, 15.0, 4.0);
        assert_eq!(accounts.settle(Time(0), limit).ceiling, Ceiling::Recording);
        accounts.shards[0] = usage(1, 15.0, 1.0);
        assert_eq!(accounts.settle(Time(0) + RAISE_AFTER, limit).ceiling, Ceiling::Recording);
        assert_eq!(accounts.settle(Time(1) + RAISE_AFTER, limit).ceiling, Ceiling::Top);
    }
}
