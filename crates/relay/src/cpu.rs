//! What a relay's cores carry, as a second capacity beside its egress.
//!
//! Each kind of work has a nominal cost, in cores of the machine on which it was measured. Only the
//! ratios matter: the relay compares the nominal cost of all that it does with how busy its threads
//! are, and so learns how many nominal cores it has, however slow or shared its own may be. Against
//! that it counts the work that cannot be shed, from the moment that it has agreed to it.

use std::collections::BTreeMap;

use panorelay_proto::load::CpuRoom;
use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_recorder::Redundancy;

use super::config::TICK;
use super::counters::Counters;
use super::lag::{LagWatch, Standing};
use crate::admission::surviving_share;
use crate::params::cpu::params;
use crate::params::egress::params as egress_params;

/// What a new take is counted for until it has declared its bitrates, and the most that it is
/// counted for on its word alone: all levels of 8K.
pub(super) const USUAL_TAKE_RATE: Rate = Rate::mbps(100.0);
/// A thread with little to do is woken for each packet, which then costs so many times as much.
const UNBATCHED_COST: f64 = 3.0;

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

/// Learns what one kind of thread carries, from moving averages of its load and its work.
#[derive(Debug)]
struct Estimator {
    busy: f64,
    runnable: f64,
    nominal: f64,
    handshakes: f64,
    /// How many nominal cores the thread's share of a core is worth.
    speed: f64,
}

impl Estimator {
    const NEW: Self = Self { busy: 0.0, runnable: 0.0, nominal: 0.0, handshakes: 0.0, speed: 1.0 };

    /// Takes one thread's load and nominal work over a `span`.
    fn update(&mut self, span: TimeDelta, [busy, runnable]: [f64; 2], work: f64, handshakes: f64) {
        let nominal = (work + params().wakeups).min(work * UNBATCHED_COST);
        let weight = (span / params().memory).min(1.0);
        self.busy += weight * (busy - self.busy);
        self.runnable += weight * (runnable - self.runnable);
        self.nominal += weight * (nominal - self.nominal);
        self.handshakes += weight * (handshakes - self.handshakes);
        // In a rush, handshakes take whatever time is left of a shared core, and make each thread wait
        // for it. So the wait is not held against the core, until nearly no time is left.
        let is_blurred = self.is_rushed() && self.runnable < egress_params().widen_above_cpu;
        let load = if is_blurred { self.busy } else { self.runnable };
        // Whoever is let in at a lucky moment stays. So the speed falls at once, but rises slowly, and
        // never on the strength of handshakes. A rush will not wait, and says more than an idle thread did.
        let weight = if self.is_rushed() { 1.0 } else { weight };
        let risen = self.speed + weight * (self.proven_speed() - self.speed).max(0.0);
        self.speed = risen.min(self.speed_by(load, self.handshakes));
    }

    /// The speed if its work and these `handshakes` take a `load`. An idle thread counts as a nominal one.
    fn speed_by(&self, load: f64, handshakes: f64) -> f64 {
        let prior = params().wakeups / 12.0;
        (self.nominal + handshakes + prior) / (load + prior)
    }

    /// The speed that it has lately had even if handshakes cost nothing.
    fn proven_speed(&self) -> f64 {
        self.speed_by(self.runnable, 0.0)
    }

    /// The speed if all its waiting is held against the core.
    fn wary_speed(&self) -> f64 {
        self.speed.min(self.speed_by(self.runnable, self.handshakes))
    }

    /// The speed that it is rising toward.
    fn hoped_speed(&self) -> f64 {
        self.wary_speed().max(self.proven_speed())
    }

    fn is_rushed(&self) -> bool {
        self.handshakes > self.nominal * params().rush_share
    }
}

/// The work that would take this `share` of the time that a thread of this `speed` may use.
fn capacity_at(speed: f64, share: f64) -> f64 {
    let usable = speed * params().usable_share * share;
    (usable - params().wakeups).max(usable / UNBATCHED_COST)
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

/// Room for cameras, as a number of them.
#[derive(Clone, Copy, Debug)]
pub(super) struct CameraRoom {
    pub certain: f64,
    /// If the cores go on being as fast as they have just been. Until that is known, a camera waits.
    pub hoped: f64,
}

impl CameraRoom {
    /// For threads that have this `room` at a given speed, and cameras that `each` take so much of it.
    fn of(threads: &Estimator, room: impl Fn(f64) -> f64, each: f64) -> Self {
        let [certain, hoped] =
            [threads.wary_speed(), threads.hoped_speed()].map(|it| room(it) / each);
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

/// The first shard's account of the relay's CPU.
#[derive(Debug)]
pub(super) struct CpuAccount {
    shards: Estimator,
    recorder: Estimator,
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
        let done = sum(|it| it.peers + it.waiting + it.bytes);
        self.shards.update(
            span,
            [busy / count, runnable / count],
            done / count,
            sum(|it| it.handshakes) / count,
        );
        let [capacity, admissible] =
            [1.0, shares.shards].map(|it| count * capacity_at(self.shards.speed, it));
        let committed = sum(|it| it.peers + it.firm_bytes);
        let exposed = committed + handover;
        let spare = (admissible - committed).min(capacity - exposed);

        let recordings = sum(|it| it.recordings);
        self.recorder.update(span, [recorder_load; 2], recordings, 0.0);
        let recordable = |speed| capacity_at(speed, shares.recorder);

        if let Some(lag) = shards.clone().filter_map(|it| it.load?.lag).max() {
            self.lag.update(lag);
        }
        let standings = shards.clone().flat_map(|it| it.standings.iter().copied());

        let assured = params().assured - sum(|it| it.peers);
        let at_least = |room: f64, least: f64| if least > 0.0 { room.max(least) } else { room };
        // The calls that are taken should have room for their viewers.
        let kept = committed + sum(|it| it.peers) * params().call_growth;
        let for_calls = |speed| {
            let [all, own] = [1.0, shares.shards].map(|it| count * capacity_at(speed, it));
            at_least(own.min(all - handover) - kept, params().assured - committed)
        };
        let for_recordings = |speed| at_least(recordable(speed) - recordings, assured - recordings);
        let recording = params().recording + sending_cost(USUAL_TAKE_RATE);
        let summary = CpuSummary {
            room: CpuRoom {
                spare: at_least(spare, assured),
                unused: at_least(capacity - committed, assured),
                seeks_calls: for_calls(self.shards.hoped_speed())
                    > sum(|it| it.waiting) * params().waiting_weight,
                is_rushed: self.shards.is_rushed(),
                is_busy: self.shards.runnable > params().busy_share,
                is_prompt: self.lag.is_prompt(),
            },
            is_too_slow: self.lag.should_make_way(standings),
            cameras: [
                CameraRoom::of(&self.shards, for_calls, ingesting_cost(USUAL_TAKE_RATE)),
                CameraRoom::of(&self.recorder, for_recordings, recording),
            ],
            fullness: (committed / admissible).max(exposed / capacity),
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
    fn a_rush_shows_a_slow_core_at_once_and_a_shared_one_when_it_leaves_nearly_no_time() {
        let speed = |load| {
            let mut estimator = Estimator::NEW;
            (0..50).for_each(|_| estimator.update(TICK, load, 0.08, 0.1));
            estimator.speed
        };
        assert!(speed([0.7, 0.7]) < 0.5 && speed([0.3, 0.7]) > 0.9 && speed([0.3, 0.95]) < 0.4);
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

    #[test]
    fn room_is_kept_for_the_standbys_of_the_largest_edge() {
        let spare = |handed: f64| {
            let handovers = [(RelayId(1), 0.1), (RelayId(2), handed)].into();
            settled(0.42, 0.0, CpuUsage { peers: 0.3, handovers, ..CpuUsage::default() }).room.spare
        };
        assert!(spare(0.4) > 0.0 && spare(0.5) < 0.0);
    }
}
