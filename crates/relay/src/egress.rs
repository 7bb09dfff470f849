//! Shares a relay's egress: bases first, then recordings, then other relays, then viewers equally.
//!
//! The first shard settles this at every tick. [`super::copying`] works out the recorder's part,
//! and [`super::budget`] divides the rest among the shards.

use std::collections::BTreeMap;

use panorelay_cc::filter::Selection;
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::RecordMode;
use panorelay_proto::sphere::Tile;
use panorelay_proto::unit::{Level, Track};
use panorelay_proto::units::{Rate, Time};
use panorelay_proto::wire::Want;

use super::budget::{self, Budget};
use super::copying::Copying;
use crate::params::egress::params;

/// The most that a relay sends to each other relay. Each step includes those before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum MaxLevel {
    Base,
    /// And the levels that may be recorded, to a call's recorder.
    Recording,
    Low,
    Middle,
    #[default]
    Top,
}

impl MaxLevel {
    pub const ALL: [Self; 5] = [Self::Base, Self::Recording, Self::Low, Self::Middle, Self::Top];

    /// What flows to a relay that wants `want`, and is the recorder of a take in mode `record`.
    pub fn select(self, want: Want, record: RecordMode) -> Selection {
        let records = want >= Want::Recorded && self >= Self::Recording;
        let flows = |level: Level| {
            (want == Want::All && self >= [Self::Low, Self::Middle, Self::Top][level.index()])
                || (records && record.may_record(Track::of(Tile(0), level)))
        };
        let levels = Level::ALL.map(flows);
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
    /// What it would send to other relays under each level cap.
    pub trunks: [Rate; MaxLevel::ALL.len()],
    /// The claims of its standbys, by the edge that they are on.
    pub handovers: BTreeMap<RelayId, Rate>,
    /// All that it did send in the last tick.
    pub sent: Rate,
    /// Whether its bases are queueing in its pacer.
    pub behind: bool,
    /// Whether they have been for the whole of the last tick.
    pub swamped: bool,
    /// Whether any of its calls hears another relay, and whether any has long tried in vain.
    pub hears: bool,
    pub unheard: bool,
    /// Whether it is short of CPU.
    pub strained: bool,
}

impl Usage {
    /// What it sends to other relays under a level cap.
    pub fn trunks_under(&self, max_level: MaxLevel) -> Rate {
        self.trunks[max_level as usize]
    }
}

/// The whole relay's [`Load`](panorelay_proto::load::Load), and each shard's share of the egress.
#[derive(Clone, Debug, Default)]
pub(super) struct Summary {
    pub committed: Rate,
    pub firm: Rate,
    pub reserved: Rate,
    pub reserved_for: Option<RelayId>,
    pub demand: Rate,
    pub strained: bool,
    /// Whether it was cut off from the other relays, or the last alive, when it last tried them.
    pub partitioned: bool,
    pub work: Vec<u32>,
    pub max_level: MaxLevel,
    pub budgets: Vec<Budget>,
    /// What the recorder may send.
    pub copies: Rate,
}

/// The first shard's table of what all would send.
#[derive(Debug)]
pub(super) struct Accounts {
    pub shards: Vec<Usage>,
    pub copying: Copying,
    max_level: MaxLevel,
    /// When a higher level cap last would not have fitted.
    held_at: Time,
    partitioned: bool,
}

impl Accounts {
    pub fn new(now: Time, shards: usize) -> Self {
        Self {
            shards: vec![Usage::default(); shards],
            copying: Copying::new(now),
            max_level: MaxLevel::Top,
            held_at: now,
            partitioned: false,
        }
    }

    /// Shares out `limit`, by what the shards and the recorder have last said.
    pub fn settle(&mut self, now: Time, limit: Rate) -> Summary {
        let firm_trunks = self.trunks(MaxLevel::Recording);
        self.copying.weigh_exposure(
            limit * params().usable_share - self.sum(|shard| shard.bases) - firm_trunks,
        );
        self.move_max_level(now, limit);
        let any = |flag: fn(&Usage) -> bool| self.shards.iter().any(flag);
        self.partitioned =
            (self.partitioned || any(|shard| shard.unheard)) && !any(|shard| shard.hears);

        let (bases, demand) = (self.sum(|shard| shard.bases), self.sum(|shard| shard.demand));
        let (trunks, all_trunks) = (self.trunks(self.max_level), self.trunks(MaxLevel::Top));
        let after_trunks = limit * params().usable_share - trunks;
        let wanted_tiles = (demand - bases) + (all_trunks - trunks);
        let spare = limit * params().overflow_share - self.sum(|shard| shard.sent);
        let room =
            if self.copying.has_exceeded(now, spare) { Rate::ZERO } else { after_trunks - bases };
        let copies = self.copying.settle(now, limit, room, wanted_tiles);
        let for_viewers = after_trunks - copies.from_viewers;

        let claims = self.sum(|shard| shard.claims);
        let firm = claims + firm_trunks + copies.steady;
        let handover = self.worst_handover();
        let pace = limit * params().paced_share
            - if self.is_swamped() { copies.unbidden } else { Rate::ZERO };
        Summary {
            committed: firm.max(claims + trunks),
            firm,
            reserved: handover.map_or(Rate::ZERO, |(_, rate)| rate),
            reserved_for: handover.map(|(edge, _)| edge),
            demand: demand * params().spent_share + all_trunks,
            strained: 2 * self.shards.iter().filter(|it| it.strained).count() > self.shards.len(),
            partitioned: self.partitioned,
            work: self.shards.iter().map(|shard| shard.work).collect(),
            max_level: self.max_level,
            budgets: budget::divide(&self.shards, self.max_level, for_viewers, pace, &copies),
            copies: copies.rate,
        }
    }

    /// Whether the recorder has had to make way for bases throughout the last tick.
    fn is_swamped(&self) -> bool {
        let busy = || self.shards.iter().filter(|shard| shard.viewers > 0);
        busy().next().is_some() && busy().all(|shard| shard.swamped)
    }

    /// The edge whose death would hand this relay the most, and the claims of those viewers.
    fn worst_handover(&self) -> Option<(RelayId, Rate)> {
        let mut handovers = BTreeMap::<RelayId, Rate>::new();
        for (&edge, &rate) in self.shards.iter().flat_map(|shard| &shard.handovers) {
            *handovers.entry(edge).or_default() += rate;
        }
        handovers.into_iter().max_by_key(|&(_, rate)| rate)
    }

    /// Lowers the level cap at once if it must, and raises it once that has long been possible.
    fn move_max_level(&mut self, now: Time, limit: Rate) {
        let usable = limit * params().usable_share;
        let with_slack = self.highest_max_level(limit, usable * params().raise_share);
        if with_slack <= self.max_level {
            self.max_level = self.max_level.min(self.highest_max_level(limit, usable));
            self.held_at = now;
        } else if now - self.held_at > params().raise_after {
            self.max_level = with_slack;
        }
    }

    /// The highest level cap that leaves the viewers and the recorder their due of `usable`.
    fn highest_max_level(&self, limit: Rate, usable: Rate) -> MaxLevel {
        let fits = |&it: &MaxLevel| {
            self.is_fair_to_viewers(it, usable) && self.leaves_room_for_copies(it, limit, usable)
        };
        MaxLevel::ALL.into_iter().rfind(fits).unwrap_or(MaxLevel::Base)
    }

    /// Whether the relay's own viewers get all that they would spend, or else their share of tiles.
    fn is_fair_to_viewers(&self, max_level: MaxLevel, usable: Rate) -> bool {
        let (trunks, recording) = (self.trunks(max_level), self.trunks(MaxLevel::Recording));
        let for_tiles = usable - self.sum(|shard| shard.bases) - recording;
        self.sum(|shard| shard.demand) * params().spent_share + trunks <= usable
            || trunks - recording <= for_tiles * params().trunk_share
    }

    /// Whether the bases and the copies that outrank these trunks fit, or no lower level cap would help.
    fn leaves_room_for_copies(&self, max_level: MaxLevel, limit: Rate, usable: Rate) -> bool {
        let copies = match max_level {
            MaxLevel::Recording => self.copying.pressing(limit),
            _ => self.copying.urgent(limit),
        };
        let trunks = self.trunks(max_level);
        self.sum(|shard| shard.bases) + copies + trunks <= usable
            || trunks == self.trunks(MaxLevel::Base)
    }

    fn trunks(&self, max_level: MaxLevel) -> Rate {
        self.sum(|shard| shard.trunks_under(max_level))
    }

    fn sum(&self, part: impl Fn(&Usage) -> Rate) -> Rate {
        self.shards.iter().map(part).sum()
    }
}

#[cfg(test)]
mod tests {
    use panorelay_proto::units::TimeDelta;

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
    fn viewers_get_the_same_on_every_shard_and_the_limit_holds() {
        let mut accounts = accounts(vec![usage(30, 15.0, 1.0), usage(90, 15.0, 0.0)]);
        let summary = accounts.settle(Time(0), Rate::mbps(1000.0));
        assert_eq!(summary.max_level, MaxLevel::Top);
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
    fn bases_leave_room_for_what_a_recorder_cannot_help_sending() {
        let (limit, acknowledgements) = (Rate::mbps(100.0), Rate::mbps(8.0));
        let mut accounts = accounts(vec![Usage { swamped: true, ..usage(80, 15.0, 0.0) }]);
        let sent_bytes = acknowledgements.bytes_in(TimeDelta::ms(100)) as u64;
        accounts.copying.update(Default::default(), sent_bytes);
        let pace = accounts.settle(Time(100_000), limit).budgets[0].pace;
        assert!((0.99..1.001).contains(&((pace + acknowledgements) / limit)), "{pace:?}");
    }

    #[test]
    fn copies_stop_for_a_tick_when_the_relay_has_sent_well_over_its_limit() {
        let granted = |shards_mbps| {
            let shard = Usage { sent: Rate::mbps(shards_mbps), ..usage(20, 15.0, 0.0) };
            let mut accounts = accounts(vec![shard]);
            let need = panorelay_recorder::Need { urgent: Rate::UNLIMITED, ..Default::default() };
            accounts.copying.update(need, Rate::mbps(60.0).bytes_in(TimeDelta::ms(100)) as u64);
            accounts.settle(Time(100_000), Rate::mbps(100.0)).copies
        };
        assert!(granted(35.0) > Rate::mbps(50.0) && granted(60.0) < Rate::mbps(5.0));
    }

    #[test]
    fn a_short_relay_sends_other_relays_lower_levels_and_is_slow_to_go_back() {
        let mut accounts = accounts(vec![usage(100, 15.0, 4.0)]);
        let limit = Rate::mbps(450.0);
        assert_eq!(accounts.settle(Time(0), limit).max_level, MaxLevel::Middle);
        accounts.shards[0] = usage(390, 15.0, 4.0);
        assert_eq!(accounts.settle(Time(0), limit).max_level, MaxLevel::Recording);
        accounts.shards[0] = usage(1, 15.0, 1.0);
        assert_eq!(
            accounts.settle(Time(0) + params().raise_after, limit).max_level,
            MaxLevel::Recording
        );
        assert_eq!(accounts.settle(Time(1) + params().raise_after, limit).max_level, MaxLevel::Top);
    }
}
