//! What a relay's cores carry, as a second capacity beside its egress.
//!
//! Each kind of work has a nominal cost, in cores of the machine on which it was measured. Only the
//! ratios matter: the relay compares the nominal cost of all that it does with how busy its threads
//! are, and so learns how many nominal cores it has, however slow or shared its own may be. Against
//! that it counts the work that cannot be shed, from the moment that it has agreed to it.

mod estimator;
mod process;
mod shard;

use std::collections::BTreeMap;

use panorelay_proto::load::CpuRoom;
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_recorder::Redundancy;

use self::estimator::{Estimator, capacity_at, speed_for};
use self::process::Process;
pub use self::process::ProcessLoad;
use super::config::TICK;
use super::counters::Counters;
use super::lag::{LagWatch, Standing};
use crate::admission::surviving_share;
use crate::params::cpu::params;

/// What a new take is counted for until it has declared its bitrates, and the most that it is
/// counted for on its word alone: all levels of 8K.
pub(super) const USUAL_TAKE_RATE: Rate = Rate::mbps(100.0);

/// How hard a shard's thread and the recorder's have lately worked. Shares are from 0 to 1.
#[derive(Clone, Copy, Debug, Default)]
pub struct CpuLoad {
    /// The share of the time that the shard spent on anything but accepting connections.
    pub busy: f64,
    /// The share for which the shard ran or waited for a core, likewise without accepting.
    pub runnable: f64,
    /// The same for the recorder.
    pub recorder: f64,
    /// How long packets waited for the shard on average. None if it had none.
    pub lag: Option<TimeDelta>,
}

/// The nominal cost of a viewer that is sent this bitrate, and of the standby that comes with it.
pub(super) fn viewer_cost(bitrate: Rate) -> f64 {
    params().viewer + params().standby + sending_cost(bitrate)
}

pub(super) fn sending_cost(bitrate: Rate) -> f64 {
    params().sent_mbps * bitrate.as_mbps()
}

/// A camera's packets come one by one, and so cost more than those that relays send each other in bursts.
pub(super) fn ingesting_cost(bitrate: Rate) -> f64 {
    params().ingested_mbps * bitrate.as_mbps()
}

/// One shard's work, in nominal cores.
#[derive(Clone, Debug, Default)]
pub(super) struct CpuUsage {
    /// None if nobody measures its thread.
    pub load: Option<CpuLoad>,
    /// Its viewers, standbys, calls and links, without their bytes.
    pub peers: f64,
    /// The bytes that cannot be shed: viewers' floors, all that comes in, and bases and recorded
    /// tracks to other relays.
    pub firm_bytes: f64,
    /// All the bytes of the last tick, with the bursts that wider gaps would have saved; and its handshakes.
    pub bytes: f64,
    pub handshakes: f64,
    /// Its calls that have no camera yet. Their viewers are sent away when the relay is full.
    pub waiting: f64,
    /// What the death of each other relay would add.
    pub handovers: BTreeMap<RelayId, f64>,
    /// The recorder's work for its cameras.
    pub recordings: f64,
    /// The relays that are the other homes of its cameras, with the CPU that each has to spare.
    pub other_homes: BTreeMap<RelayId, f64>,
    /// How the relays that it hears stand.
    pub standings: Vec<(RelayId, Standing)>,
}

/// Follows what one shard's thread does, and how hard that makes it work.
pub(super) struct CpuMeter {
    pub load: Option<CpuLoad>,
    /// The connections that have opened since it was last read.
    pub handshakes: u64,
    /// The nominal seconds that sending had taken when it was last read.
    spent_s: f64,
    read_at: Time,
}

impl CpuMeter {
    pub fn new(now: Time) -> Self {
        Self { load: None, handshakes: 0, spent_s: 0.0, read_at: now }
    }

    /// Notes in `usage` what has been done since the last call.
    pub fn read(&mut self, now: Time, counters: &Counters, usage: &mut CpuUsage) {
        let sent = counters.bytes_to_viewers + counters.bytes_to_relays;
        let spent_s =
            sending_cost(Rate(sent as i64 * 8)) + counters.spare_bursts * params().burst.as_secs();
        let span = (now - self.read_at).max(TICK);
        usage.bytes += (spent_s - self.spent_s) / span.as_secs();
        usage.handshakes =
            std::mem::take(&mut self.handshakes) as f64 * (params().handshake / span);
        (usage.load, self.spent_s, self.read_at) = (self.load, spent_s, now);
    }
}

/// The whole relay's CPU.
#[derive(Clone, Copy, Debug)]
pub(super) struct CpuSummary {
    pub room: CpuRoom,
    /// How many more cameras of the usual bitrates the shards have room for, and the recorder.
    cameras: [CameraRoom; 2],
    /// What is committed of the shards, and of the recorder, as a share of the most that may be.
    pub fullness: f64,
    pub recorder_fullness: f64,
    /// Whether it should leave its work to other relays.
    pub is_too_slow: bool,
}

/// One of the speeds that an estimator gives.
type Speed = fn(&Estimator) -> f64;

/// Room for cameras, as a number of them.
#[derive(Clone, Copy, Debug)]
pub(super) struct CameraRoom {
    pub certain: f64,
    /// If the cores go on being as fast as they have just been. Until that is known, a camera waits.
    pub hoped: f64,
}

impl CameraRoom {
    /// For threads that have this `room` by a given speed of theirs, and cameras that `each` take so much of it.
    fn of(room: impl Fn(Speed) -> f64, each: f64) -> Self {
        let [certain, hoped] =
            [Estimator::wary_speed, Estimator::hoped_speed].map(|it| room(it) / each);
        Self { certain, hoped }
    }
}

impl CpuSummary {
    /// The same with no room for newcomers or new calls. Those who are in can still come from other relays.
    fn without_room(self) -> Self {
        let room = CpuRoom { spare: self.room.spare.min(0.0), seeks_calls: false, ..self.room };
        Self { room, cameras: [CameraRoom { certain: 0.0, hoped: 0.0 }; 2], ..self }
    }

    /// How many more cameras of the usual bitrates it has room for, if each `records` or none does.
    pub fn cameras(&self, records: bool) -> CameraRoom {
        let (one, other) = (self.cameras[0], self.cameras[usize::from(records)]);
        CameraRoom { certain: one.certain.min(other.certain), hoped: one.hoped.min(other.hoped) }
    }
}

/// The shares of their capacity that a relay's threads may commit, so that they carry the worst failure.
#[derive(Clone, Copy, Debug)]
pub(super) struct Shares {
    shards: f64,
    recorder: f64,
}

impl Shares {
    pub fn among(members: &[Member], region: &str, redundancy: Redundancy) -> Self {
        let shards = surviving_share(members, region, &[]);
        // Where each relay holds a replica of every take, a failure brings its recorder no more.
        let holds_all =
            members.iter().filter(|it| it.region == region).count() <= redundancy.copies();
        Self { shards, recorder: if holds_all { 1.0 } else { shards } }
    }
}

/// Whether a new call's second home would be beyond its CPU, judging by these `other_homes` of the present
/// calls. A take that has one home is never refused a second. So without this, a zone that has come back
/// empty would fill itself with calls, and overload the other zones with their second homes.
fn are_overfull(other_homes: BTreeMap<&RelayId, &f64>) -> bool {
    other_homes.into_values().sum::<f64>() < 0.0
}

/// The first shard's account of the relay's CPU.
#[derive(Debug)]
pub(super) struct CpuAccount {
    shards: Estimator,
    recorder: Estimator,
    /// None while nobody measures the process.
    process: Option<Process>,
    process_load: Option<ProcessLoad>,
    lag: LagWatch,
    /// Whether the cores are to be given no new work, whatever room they have.
    pub is_short_of_memory: bool,
    settled_at: Time,
}

impl CpuAccount {
    pub fn new(now: Time) -> Self {
        Self {
            shards: Estimator::NEW,
            recorder: Estimator::NEW,
            process: None,
            process_load: None,
            lag: LagWatch::default(),
            is_short_of_memory: false,
            settled_at: now,
        }
    }

    /// Takes what the shards have last said. The worst failure would bring the relay this `handover` of work.
    pub fn settle<'a>(
        &mut self,
        now: Time,
        shards: impl ExactSizeIterator<Item = &'a CpuUsage> + Clone,
        shares: Shares,
        handover: f64,
    ) -> Option<CpuSummary> {
        let span = now - std::mem::replace(&mut self.settled_at, now);
        let recorder_load = shards.clone().find_map(|it| it.load)?.recorder;
        let sum = |part: fn(&CpuUsage) -> f64| shards.clone().map(part).sum::<f64>();
        let count = shards.len() as f64;
        let busy = sum(|it| it.load.unwrap_or_default().busy);
        let runnable = sum(|it| it.load.unwrap_or_default().runnable);
        let work = [sum(|it| it.peers + it.waiting + it.bytes), sum(|it| it.handshakes)];
        let work @ [done, handshakes] = work.map(|it| it / count);
        self.shards.update(span, [busy / count, runnable / count], done, handshakes);
        if let Some(load) = self.process_load {
            let process = self.process.get_or_insert_with(|| Process::new(load));
            process.update(span, (load, count), work);
        }
        // The most that the shards may commit so as to carry the worst failure, and what they would then carry.
        let limits = |speed: Speed| {
            let shared = self.process.as_ref().map_or(f64::INFINITY, |process| {
                speed(&process.shards) * process.left_to_shards(shares.recorder) / count
            });
            [shares.shards, 1.0].map(|it| count * capacity_at(speed(&self.shards).min(shared), it))
        };
        let [admissible, capacity] = limits(|it| it.speed);
        let committed = sum(|it| it.peers + it.firm_bytes);
        let exposed = committed + handover;
        let spare = (admissible - committed).min(capacity - exposed);
        let alone = |share| count * capacity_at(self.shards.speed, share);
        let fullness = |work: f64, share| {
            let speed = count * speed_for(work / count, share);
            let shared = self.process.as_ref().map(|it| it.fullness(speed, shares.recorder));
            shared.unwrap_or(0.0).max(work / alone(share))
        };
        // Repair takes much of the process for a few seconds, which is no reason to send viewers away.
        let unused = alone(1.0) - committed;

        let recordings = sum(|it| it.recordings);
        self.recorder.update(span, [recorder_load; 2], recordings, 0.0);
        let recordable = |speed| capacity_at(speed, shares.recorder);

        if let Some(lag) = shards.clone().filter_map(|it| it.load?.lag).max() {
            self.lag.update(lag);
        }
        let standings = shards.clone().flat_map(|it| it.standings.iter().copied());

        let least = params().assured * self.process.as_ref().map_or(1.0, Process::share_of_a_core);
        let assured = least - sum(|it| it.peers);
        let at_least = |room: f64, least: f64| if least > 0.0 { room.max(least) } else { room };
        // The calls that are taken should have room for their viewers.
        let kept = committed + sum(|it| it.peers) * params().call_growth;
        let lacks_second = are_overfull(shards.clone().flat_map(|it| &it.other_homes).collect());
        let for_calls = |speed| {
            let [own, all] = limits(speed);
            let room = at_least(own.min(all - handover) - kept, least - committed);
            if lacks_second { room.min(0.0) } else { room }
        };
        let for_recordings = |speed: Speed| {
            at_least(recordable(speed(&self.recorder)) - recordings, assured - recordings)
        };
        let recording = params().recording + sending_cost(USUAL_TAKE_RATE);
        let summary = CpuSummary {
            room: CpuRoom {
                spare: at_least(spare, assured),
                unused: at_least(unused, assured),
                seeks_calls: for_calls(Estimator::hoped_speed)
                    > sum(|it| it.waiting) * params().waiting_weight,
                is_rushed: self.shards.is_rushed(),
                is_busy: self.shards.runnable > params().busy_share,
                is_prompt: self.lag.is_prompt(),
            },
            is_too_slow: self.lag.should_make_way(standings),
            cameras: [
                CameraRoom::of(for_calls, ingesting_cost(USUAL_TAKE_RATE)),
                CameraRoom::of(for_recordings, recording),
            ],
            fullness: fullness(committed, shares.shards).max(fullness(exposed, 1.0)),
            recorder_fullness: recordings / recordable(self.recorder.speed),
        };
        Some(if self.is_short_of_memory { summary.without_room() } else { summary })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What one of three relays makes of a shard that has worked like this for ten seconds.
    fn settled(runnable: f64, recorder: f64, usage: CpuUsage) -> CpuSummary {
        let handover = usage.handovers.values().copied().fold(0.0, f64::max);
        let shards = [CpuUsage {
            load: Some(CpuLoad { busy: runnable, runnable, recorder, lag: None }),
            ..usage
        }];
        let shares = Shares { shards: 2.0 / 3.0, recorder: 2.0 / 3.0 };
        let mut account = CpuAccount::new(Time(0));
        let settle = |tick| account.settle(Time(tick * TICK.0), shards.iter(), shares, handover);
        (1..100).filter_map(settle).reduce(|_, later| later).unwrap()
    }

    #[test]
    fn a_core_that_is_full_of_tiles_has_room_and_one_full_of_bases_has_none() {
        let spare = |peers, bytes| {
            settled(0.92, 0.0, CpuUsage { peers, bytes, ..CpuUsage::default() }).room.spare
        };
        assert!(spare(0.3, 0.5) > 0.15 && spare(0.8, 0.0) < -0.3);
    }

    #[test]
    fn a_rush_of_handshakes_neither_takes_the_room_nor_adds_to_it() {
        let spare = |runnable, handshakes| {
            settled(runnable, 0.0, CpuUsage { peers: 0.3, handshakes, ..CpuUsage::default() })
                .room
                .spare
        };
        for handshakes in [0.1, 0.3] {
            assert!((spare(0.42 + handshakes, handshakes) - spare(0.42, 0.0)).abs() < 0.01);
        }
    }

    #[test]
    fn cameras_are_refused_before_viewers_and_for_a_full_recorder_too() {
        let takes = |peers: f64, recordings: f64| {
            let usage = CpuUsage { peers, recordings, ..CpuUsage::default() };
            let summary = settled(peers + 0.12, recordings + 0.12, usage);
            (summary.cameras(true).hoped > 0.0, summary.room.spare > 0.0)
        };
        assert_eq!([takes(0.3, 0.3), takes(0.5, 0.3)], [(true, true), (false, false)]);
        assert_eq!([takes(0.45, 0.3), takes(0.3, 0.5)], [(false, true); 2]);
    }

    #[test]
    fn a_slow_core_is_assured_of_no_room_for_cameras_whose_bytes_fill_it() {
        let usage = CpuUsage { peers: 0.04, firm_bytes: 0.15, bytes: 0.15, ..CpuUsage::default() };
        assert!(settled(0.8, 0.0, usage).cameras(false).hoped < 0.0);
    }

    /// Sixty takes begin together at a recorder that they would keep busy for this share of its time.
    /// Returns how many it takes before it first refuses one.
    fn takes_until_a_refusal(busy_with_all: f64, relays: u32) -> usize {
        let member = |id| Member::new(RelayId(id), [10, 0, 0, 1].into(), vec![1], Rate::mbps(1.0));
        let shares = Shares::among(&Vec::from_iter((0..relays).map(member)), "", Redundancy::Three);
        let (mut account, mut takes) = (CpuAccount::new(Time(0)), 0.0);
        for tick in 1..100 {
            let load = CpuLoad { recorder: busy_with_all * takes / 60.0, ..CpuLoad::default() };
            let usage =
                CpuUsage { load: Some(load), recordings: 0.02 * takes, ..CpuUsage::default() };
            let summary = account.settle(Time(tick * TICK.0), [usage].iter(), shares, 0.0);
            let room = summary.unwrap().cameras(true);
            if room.hoped <= 0.0 {
                break;
            }
            takes = (takes + room.certain.max(0.0).ceil()).min(60.0);
        }
        takes as usize
    }

    #[test]
    fn cameras_that_begin_together_are_not_refused_before_the_cores_have_shown_their_speed() {
        assert_eq!(takes_until_a_refusal(0.8, 3), 60);
        assert!(
            (45..56).contains(&takes_until_a_refusal(0.8, 4)),
            "a failure would add to its takes"
        );
    }

    /// Relays of one shard in three zones carry so many light recorded calls each, with their viewers.
    /// Each call takes 1% of a core in the shard and as much in other threads, and nobody waits for a core.
    fn with_calls(calls: f64, allowed: f64, other_homes_spare: f64) -> CpuSummary {
        let ran = 0.01 * calls;
        let usage = CpuUsage {
            load: Some(CpuLoad { busy: ran, runnable: ran, recorder: ran / 2.0, lag: None }),
            peers: 0.005 * calls,
            recordings: 0.004 * calls,
            other_homes: [(RelayId(1), other_homes_spare)].into(),
            ..CpuUsage::default()
        };
        let mut account = CpuAccount::new(Time(0));
        account.process_load = Some(ProcessLoad { shards: ran, rest: ran, allowed });
        let shares = Shares { shards: 2.0 / 3.0, recorder: 2.0 / 3.0 };
        let settle = |tick| account.settle(Time(tick * TICK.0), [&usage].into_iter(), shares, 0.0);
        (1..100).filter_map(settle).last().unwrap()
    }

    #[test]
    fn a_relay_is_full_when_all_its_threads_take_three_fifths_of_its_cores_or_its_quota() {
        for allowed in [0.25, 0.4, 1.0] {
            let has_room = |busy: f64| {
                let summary = with_calls(busy * allowed / 0.02, allowed, 1.0);
                [
                    summary.room.spare > 0.0,
                    summary.cameras(true).hoped > 0.0,
                    summary.fullness < 1.0,
                ]
            };
            assert_eq!([0.45, 0.65].map(has_room), [[true; 3], [false; 3]], "{allowed}");
        }
    }

    #[test]
    fn the_other_threads_take_nothing_from_a_shard_while_they_have_cores_of_their_own() {
        assert!(with_calls(35.0, 4.0, 1.0).room.spare > 0.1);
    }

    #[test]
    fn an_empty_relay_takes_no_cameras_whose_second_homes_would_be_overfull() {
        let takes = |spare| with_calls(2.0, 1.0, spare).cameras(true).hoped > 0.0;
        assert_eq!([0.1, -0.01].map(takes), [true, false]);
    }

    #[test]
    fn room_is_kept_for_the_standbys_of_the_largest_edge() {
        let spare = |handed: f64| {
            let handovers = [(RelayId(1), 0.1), (RelayId(2), handed)].into();
            settled(0.42, 0.0, CpuUsage { peers: 0.3, handovers, ..CpuUsage::default() }).room.spare
        };
        assert!(spare(0.4) > 0.0 && spare(0.5) < 0.0);
    }
}
