//! Plans a relay's mean egress: bases first, then recordings, voices, other relays, and viewers equally.
//!
//! The first shard settles this at every tick, so that each sender can choose what it will be able
//! to send. From moment to moment the [bucket](super::bucket) enforces the same order.

use std::collections::BTreeMap;

use panorelay_proto::call::CallName;
use panorelay_proto::member::RelayId;
use panorelay_proto::units::{Rate, Time};
use panorelay_recorder::Need;

use super::cpu::CpuSummary;
use super::fair_share::water_level;
pub(super) use super::shard_usage::{Feeds, MaxLevel, Usage};
use super::shares::{self, Greedy};
use crate::admission::params::params as admission_params;
use crate::params::egress::params;

/// The whole relay's [`Load`](panorelay_proto::load::Load), and each shard's share of the egress.
#[derive(Clone, Debug, Default)]
pub(super) struct Summary {
    pub committed: Rate,
    pub firm: Rate,
    pub reserved: Rate,
    pub reserved_for: Option<RelayId>,
    /// The worst handover without the standbys of calls whose base is at stake, which take only what is left.
    pub ordinary_handover: Option<(RelayId, Rate)>,
    pub greedy: BTreeMap<CallName, Greedy>,
    pub demand: Rate,
    /// None while the relay's threads are not measured.
    pub cpu: Option<CpuSummary>,
    /// Whether it was cut off from the other relays, or the last alive, when it last tried them.
    pub partitioned: bool,
    pub work: Vec<u32>,
    /// By shard.
    pub feeds: Vec<Feeds>,
    pub max_level: MaxLevel,
    /// By shard, the mean bitrate for its viewers.
    pub budgets: Vec<Rate>,
    /// The most that the recorder may send on average: all that the bases leave.
    pub for_recorder: Option<Rate>,
    /// The most that one listener is sent of voices and pointers, if not all of them fit.
    pub signal_cap: Option<Rate>,
    /// The same for voices in bundles, and for those while the bases are late.
    pub bundle_cap: Option<Rate>,
    pub late_bundle_cap: Option<Rate>,
}

/// The first shard's table of what all would send.
#[derive(Debug)]
pub(super) struct Accounts {
    pub shards: Vec<Usage>,
    /// What the recorder takes from tiles.
    pub need: Need,
    max_level: MaxLevel,
    /// When a higher level cap last would not have fitted.
    held_at: Time,
    partitioned: bool,
    greedy: BTreeMap<CallName, Greedy>,
}

impl Accounts {
    pub fn new(now: Time, shards: usize) -> Self {
        Self {
            shards: vec![Usage::default(); shards],
            need: Need::default(),
            max_level: MaxLevel::Top,
            held_at: now,
            partitioned: false,
            greedy: BTreeMap::new(),
        }
    }

    /// Shares out `limit`, by what the shards and the recorder have last said.
    pub fn settle(&mut self, now: Time, limit: Rate) -> Summary {
        let said = self.shards.clone();
        self.greedy =
            shares::settle(now, (limit, self.need.steady), &mut self.shards, &self.greedy);
        let summary = self.share_out(now, limit);
        self.shards = said;
        summary
    }

    fn share_out(&mut self, now: Time, limit: Rate) -> Summary {
        let firm_trunks = self.trunks(MaxLevel::Recording);
        let usable = limit * params().usable_share;
        self.move_max_level(now, usable);
        let any = |flag: fn(&Usage) -> bool| self.shards.iter().any(flag);
        self.partitioned = (self.partitioned || any(|shard| shard.has_unreachable_peer))
            && !any(|shard| shard.has_live_peer);

        let (bases, demand) = (self.sum(|shard| shard.bases), self.sum(|shard| shard.demand));
        let (trunks, all_trunks) = (self.trunks(self.max_level), self.trunks(MaxLevel::Top));
        let room = |least_share| self.room_for_signals(limit, least_share);
        let (signals, signal_cap) = self.settle_signals(room(params().least_signal_share));
        // This much fits into what is never handed out, so bundles have it on an overfull relay too.
        let least = limit * params().late_bundle_share;
        let [(_, bundle_cap), (_, late_bundle_cap)] =
            [room(params().least_bundle_share).max(least), least].map(|it| self.settle_signals(it));
        let for_viewers = usable - signals - trunks - self.need.urgent - self.need.steady;
        let for_recorder = usable - bases - self.trunks(MaxLevel::Base);

        let reservations = self.sum(|shard| shard.reservations);
        let firm = reservations + firm_trunks + self.need.steady;
        Summary {
            committed: firm.max(reservations + trunks) + self.sum(|shard| shard.dormant),
            firm,
            greedy: self.greedy.clone(),
            demand: demand * params().spent_share + all_trunks,
            partitioned: self.partitioned,
            work: self.shards.iter().map(|shard| shard.work).collect(),
            feeds: self.shards.iter().map(Usage::feeds).collect(),
            max_level: self.max_level,
            budgets: divide(&self.shards, for_viewers),
            for_recorder: Some(
                for_recorder.max(limit * panorelay_recorder::params::params().least_share),
            ),
            signal_cap,
            bundle_cap,
            late_bundle_cap,
            ..Summary::default()
        }
    }

    /// What voices and pointers may take in all.
    /// They leave the bases so much that a keyframe goes to everyone as soon as in a full cluster,
    /// since microphones may be turned on after everyone has been admitted. But a failover fills a
    /// relay beyond that, and tiles must not go on there while every voice is silent.
    fn room_for_signals(&self, limit: Rate, least_share: f64) -> Rate {
        let bases = self.sum(|shard| shard.base_reservations);
        let left = limit - bases * admission_params().committed_share.recip();
        let recordings =
            self.trunks(MaxLevel::Recording) - self.trunks(MaxLevel::Base) + self.need.steady;
        (left * params().usable_share)
            .max(limit * least_share)
            .min(limit * params().usable_share - bases - recordings)
            .max(Rate::ZERO)
    }

    /// What they take of this `room`, and the cap for each listener if they would take more.
    fn settle_signals(&self, room: Rate) -> (Rate, Option<Rate>) {
        let calls = || self.shards.iter().flat_map(|shard| shard.signals.iter().copied());
        let demand: Rate = calls().map(|(rate, _)| rate).sum();
        (demand.min(room), (demand > room).then(|| water_level(calls(), room)))
    }

    /// Lowers the level cap at once if it must, and raises it once that has long been possible.
    fn move_max_level(&mut self, now: Time, usable: Rate) {
        let with_slack = self.highest_max_level(usable * params().raise_share);
        // Cameras pause their tiles for a late rescue, so any cap seems to fit. But raising it would
        // send the paused tracks' chains ahead of the rescue.
        if with_slack <= self.max_level || self.need.pressing > usable {
            self.max_level = self.max_level.min(self.highest_max_level(usable));
            self.held_at = now;
        } else if now - self.held_at > params().raise_after {
            self.max_level = with_slack;
        }
    }

    /// The highest level cap that leaves the viewers and the recorder their due of `usable`.
    fn highest_max_level(&self, usable: Rate) -> MaxLevel {
        let fits = |&it: &MaxLevel| {
            self.is_fair_to_viewers(it, usable) && self.leaves_room_for_replicas(it, usable)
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

    /// Whether the bases and the replication that outranks these trunks fit, or no lower level cap
    /// would help.
    fn leaves_room_for_replicas(&self, max_level: MaxLevel, usable: Rate) -> bool {
        let replicas = match max_level {
            MaxLevel::Recording => self.need.pressing,
            _ => self.need.urgent,
        };
        let trunks = self.trunks(max_level);
        self.sum(|shard| shard.bases) + replicas + trunks <= usable
            || trunks == self.trunks(MaxLevel::Base)
    }

    fn trunks(&self, max_level: MaxLevel) -> Rate {
        self.sum(|shard| shard.trunks_under(max_level))
    }

    fn sum(&self, part: impl Fn(&Usage) -> Rate) -> Rate {
        self.shards.iter().map(part).sum()
    }
}

/// Each shard's budget. Every viewer of the relay gets the same, whatever its shard. Any shard may
/// grow into what is left of the `total`, since the bucket holds the limit until the next tick.
fn divide(shards: &[Usage], total: Rate) -> Vec<Rate> {
    let level = water_level(shards.iter().map(|it| (it.demand, it.viewers)), total);
    let share = |shard: &Usage| shard.demand.min(level * shard.viewers.into());
    let left = (total - shards.iter().map(share).sum()).max(Rate::ZERO);
    shards.iter().map(|shard| share(shard) + left).collect()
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
    fn viewers_get_the_same_on_every_shard_and_the_limit_holds() {
        let mut accounts = accounts(vec![usage(30, 15.0, 1.0), usage(90, 15.0, 0.0)]);
        let summary = accounts.settle(Time(0), Rate::mbps(1000.0));
        assert_eq!(summary.max_level, MaxLevel::Top);
        assert!((summary.budgets[1] / summary.budgets[0] - 3.0).abs() < 0.01);
        assert!(summary.budgets[0] + summary.budgets[1] + Rate::mbps(93.0) <= Rate::mbps(900.0));
    }

    #[test]
    fn voices_that_begin_in_a_full_relay_get_only_what_the_bases_leave_and_tiles_make_way() {
        let settle = |viewers: u32| {
            let shard = Usage {
                base_reservations: Rate::mbps(viewers.into()),
                signals: vec![(Rate::mbps(0.25 * f64::from(viewers)), viewers)],
                ..usage(viewers, 15.0, 0.0)
            };
            let summary = accounts(vec![shard]).settle(Time(0), Rate::mbps(100.0));
            (summary.signal_cap.map(|cap| cap.0 / 10_000), summary.budgets[0].as_mbps().round())
        };
        assert_eq!([40, 58, 64].map(settle), [(None, 80.0), (Some(12), 83.0), (Some(6), 86.0)]);
    }

    #[test]
    fn bundles_go_on_at_an_overfull_relay_and_while_its_bases_are_late_if_they_are_few() {
        let caps_kbps = |listeners: u32| {
            let shard = Usage {
                base_reservations: Rate::mbps(70.0),
                signals: vec![(Rate::mbps(0.25 * f64::from(listeners)), listeners)],
                ..usage(70, 15.0, 0.0)
            };
            let summary = accounts(vec![shard]).settle(Time(0), Rate::mbps(100.0));
            [summary.signal_cap, summary.bundle_cap, summary.late_bundle_cap]
                .map(|cap| cap.map(|cap| cap.0 / 1000))
        };
        assert_eq!([7, 70].map(caps_kbps), [[None; 3], [Some(57), Some(214), Some(28)]]);
    }

    #[test]
    fn bundles_go_on_although_the_bases_fill_all_that_is_planned_for() {
        let signals = vec![(Rate::mbps(1.0), 8)];
        let shard = Usage { base_reservations: Rate::mbps(92.0), signals, ..usage(92, 15.0, 0.0) };
        let summary = accounts(vec![shard]).settle(Time(0), Rate::mbps(100.0));
        assert_eq!([summary.signal_cap, summary.bundle_cap], [Some(Rate::ZERO), None]);
    }

    #[test]
    fn a_rescue_takes_viewers_tiles_and_only_a_pressing_one_takes_the_recorded_tracks() {
        let settle = |pressing| {
            let shard = Usage {
                trunks: [1.0, 61.0, 70.0, 93.0, 93.0].map(Rate::mbps),
                ..usage(20, 15.0, 0.0)
            };
            let mut accounts = accounts(vec![shard]);
            accounts.need = Need { urgent: Rate::mbps(99.0), pressing, ..Need::default() };
            let summary = accounts.settle(Time(0), Rate::mbps(200.0));
            (summary.max_level, summary.for_recorder.unwrap().as_mbps().round())
        };
        assert_eq!(settle(Rate::mbps(90.0)), (MaxLevel::Recording, 159.0));
        assert_eq!(settle(Rate::mbps(120.0)), (MaxLevel::Base, 159.0));
    }

    #[test]
    fn the_recorded_tracks_stay_stopped_until_a_late_rescue_is_over() {
        let (limit, later) = (Rate::mbps(100.0), Time(0) + params().raise_after * 2.0);
        let mut accounts = accounts(vec![usage(1, 15.0, 1.0)]);
        accounts.shards[0].trunks = [1.0, 61.0, 70.0, 93.0, 93.0].map(Rate::mbps);
        accounts.need = Need { urgent: limit, pressing: limit, ..Need::default() };
        assert_eq!(accounts.settle(Time(0), limit).max_level, MaxLevel::Base);
        // The camera has paused its tiles.
        accounts.shards[0].trunks.fill(Rate::mbps(1.0));
        assert_eq!(accounts.settle(later, limit).max_level, MaxLevel::Base);
        accounts.need = Need::default();
        let summary = accounts.settle(later + params().raise_after * 2.0, limit);
        assert_eq!(summary.max_level, MaxLevel::Top);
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
