//! What a relay's cores carry, as a second capacity beside its egress.
//!
//! Each kind of work has a nominal cost, in cores of the machine on which it was measured. Only the
//! ratios matter: the relay compares the nominal cost of all that it does with how busy its threads
//! are, and so learns how many nominal cores it has, however slow or shared its own may be. Against
//! that it counts the work that cannot be shed, from the moment that it has agreed to it.

use std::collections::BTreeMap;

use panorelay_proto::load::CpuRoom;
use panorelay_proto::member::RelayId;
use panorelay_proto::units::{Rate, Time, TimeDelta};

use super::config::TICK;
use super::counters::Counters;
use super::lag::LagWatch;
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

pub(super) fn receiving_cost(bitrate: Rate) -> f64 {
    params().received_mbps * bitrate.as_mbps()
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
    /// All the bytes of the last tick, and its handshakes.
    pub bytes: f64,
    pub handshakes: f64,
    /// Its calls that have no camera yet. Their viewers are sent away when the relay is full.
    pub waiting: f64,
    /// What the death of each other relay would add.
    pub handovers: BTreeMap<RelayId, f64>,
    /// The recorder's work for its cameras.
    pub recordings: f64,
    /// The relays that it hears and that are not slow, and whether each has CPU to spare.
    pub prompt_peers: Vec<(RelayId, bool)>,
}

/// Follows what one shard's thread does, and how hard that makes it work.
pub(super) struct CpuMeter {
    pub load: Option<CpuLoad>,
    /// The connections that have opened since it was last read.
    pub handshakes: u64,
    /// The nominal seconds that bytes had taken when it was last read.
    spent_s: f64,
    read_at: Time,
}

impl CpuMeter {
    pub fn new(now: Time) -> Self {
        Self { load: None, handshakes: 0, spent_s: 0.0, read_at: now }
    }

    /// Notes in `usage` what has been done since the last call.
    pub fn read(&mut self, now: Time, counters: &Counters, usage: &mut CpuUsage) {
        let in_a_second = |bytes: u64| Rate(bytes as i64 * 8);
        let sent = counters.bytes_to_viewers + counters.bytes_to_relays;
        let spent_s =
            sending_cost(in_a_second(sent)) + receiving_cost(in_a_second(counters.bytes_in));
        let span = (now - self.read_at).max(TICK);
        usage.bytes = (spent_s - self.spent_s) / span.as_secs();
        usage.handshakes =
            std::mem::take(&mut self.handshakes) as f64 * (params().handshake / span);
        (usage.load, self.spent_s, self.read_at) = (self.load, spent_s, now);
    }
}

/// Learns what one kind of thread carries, from moving averages of its load and its work.
#[derive(Debug)]
struct Estimator {
    runnable: f64,
    nominal: f64,
    handshakes: f64,
    /// How many nominal cores the thread's share of a core is worth.
    speed: f64,
    /// The speed before the present rush.
    calm_speed: f64,
    /// The speed if a rush is believed whole.
    wary_speed: f64,
}

impl Estimator {
    const NEW: Self = Self {
        runnable: 0.0,
        nominal: 0.0,
        handshakes: 0.0,
        speed: 1.0,
        calm_speed: 1.0,
        wary_speed: 1.0,
    };

    /// Takes one thread's load and nominal work over a `span`.
    fn update(&mut self, span: TimeDelta, runnable: f64, work: f64, handshakes: f64) {
        let nominal = (work + params().wakeups).min(work * UNBATCHED_COST);
        let weight = (span / params().memory).min(1.0);
        self.runnable += weight * (runnable - self.runnable);
        self.nominal += weight * (nominal - self.nominal);
        self.handshakes += weight * (handshakes - self.handshakes);
        // An idle thread is taken to be as fast as the nominal one.
        let prior = params().wakeups / 12.0;
        let [least, most] =
            [0.0, self.handshakes].map(|it| (self.nominal + it + prior) / (self.runnable + prior));
        // Whoever is let in at a lucky moment stays. So the speed falls at once, but rises slowly,
        // and never on the strength of a rush's handshakes.
        let risen = |speed: f64| speed + weight * (least - speed).max(0.0);
        self.wary_speed = risen(self.wary_speed).min(most);
        // A rush fills whatever time is left, and makes any core seem slow. But it is also the first
        // to show that a core is shared. So it is believed in part, until nearly no time is left.
        let is_blurred = self.is_rushed() && self.runnable < egress_params().widen_above_cpu;
        let floor = if is_blurred { self.calm_speed * params().rush_floor } else { 0.0 };
        self.speed = risen(self.speed).min(most.max(floor));
        if !is_blurred {
            self.calm_speed = self.speed;
        }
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
    /// How many more cameras of the usual bitrates it has room for.
    cameras: f64,
    /// How many of those may record.
    recording_cameras: f64,
    /// What is committed of the shards or of the recorder, as a share of the most that may be.
    pub fullness: f64,
    /// Whether it should leave its work to other relays.
    pub is_too_slow: bool,
}

impl CpuSummary {
    /// How many more cameras of the usual bitrates it has room for, if each `records` or none does.
    pub fn cameras(&self, records: bool) -> f64 {
        if records { self.recording_cameras } else { self.cameras }
    }
}

/// The first shard's account of the relay's CPU.
#[derive(Debug)]
pub(super) struct CpuAccount {
    shards: Estimator,
    recorder: Estimator,
    lag: LagWatch,
    settled_at: Time,
}

impl CpuAccount {
    pub fn new(now: Time) -> Self {
        Self {
            shards: Estimator::NEW,
            recorder: Estimator::NEW,
            lag: LagWatch::default(),
            settled_at: now,
        }
    }

    /// Takes what the shards have last said. The relay may commit this `share` of its
    /// capacity, and the worst failure would bring it this `handover` of work.
    pub fn settle<'a>(
        &mut self,
        now: Time,
        shards: impl ExactSizeIterator<Item = &'a CpuUsage> + Clone,
        share: f64,
        handover: f64,
    ) -> Option<CpuSummary> {
        let span = now - std::mem::replace(&mut self.settled_at, now);
        let recorder_load = shards.clone().find_map(|it| it.load)?.recorder;
        let sum = |part: fn(&CpuUsage) -> f64| shards.clone().map(part).sum::<f64>();
        let count = shards.len() as f64;
        let runnable = sum(|it| it.load.unwrap_or_default().runnable);
        let done = sum(|it| it.peers + it.waiting + it.bytes);
        self.shards.update(span, runnable / count, done / count, sum(|it| it.handshakes) / count);
        let [capacity, admissible] =
            [1.0, share].map(|it| count * capacity_at(self.shards.speed, it));
        let committed = sum(|it| it.peers + it.firm_bytes);
        let exposed = committed + handover;
        let spare = (admissible - committed).min(capacity - exposed);

        let recordings = sum(|it| it.recordings);
        self.recorder.update(span, recorder_load, recordings, 0.0);
        let recordable = capacity_at(self.recorder.speed, share);
        // A call brings viewers who cannot be counted yet, so it gets no benefit of the doubt.
        let certain = count * capacity_at(self.shards.wary_speed, share);
        let for_calls = spare.min(certain - committed) - certain * params().viewers_only_share;
        let for_recordings = for_calls.min(recordable - recordings);

        if let Some(lag) = shards.clone().filter_map(|it| it.load?.lag).max() {
            self.lag.update(lag);
        }
        let prompt_peers = shards.clone().flat_map(|it| it.prompt_peers.iter().copied());

        let assured = params().assured - sum(|it| it.peers);
        let at_least = |room: f64, least: f64| if least > 0.0 { room.max(least) } else { room };
        let for_calls = at_least(for_calls, assured);
        let for_recordings = at_least(for_recordings, assured - recordings);
        Some(CpuSummary {
            room: CpuRoom {
                spare: at_least(spare, assured),
                unused: at_least(capacity - committed, assured),
                seeks_calls: for_calls > sum(|it| it.waiting) * params().waiting_weight,
                is_rushed: self.shards.is_rushed(),
                is_prompt: self.lag.is_prompt(),
            },
            is_too_slow: self.lag.should_make_way(prompt_peers),
            cameras: for_calls / receiving_cost(USUAL_TAKE_RATE),
            recording_cameras: for_recordings / receiving_cost(USUAL_TAKE_RATE),
            fullness: (committed / admissible).max(exposed / capacity).max(recordings / recordable),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What one of three relays makes of a shard that has worked like this for ten seconds.
    fn settled(runnable: f64, recorder: f64, usage: CpuUsage) -> CpuSummary {
        let handover = usage.handovers.values().copied().fold(0.0, f64::max);
        let shards = [CpuUsage {
            load: Some(CpuLoad { busy: 0.0, runnable, recorder, lag: None }),
            ..usage
        }];
        let mut account = CpuAccount::new(Time(0));
        let settle = |tick| account.settle(Time(tick * TICK.0), shards.iter(), 2.0 / 3.0, handover);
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
        for handshakes in [0.58, 2.0] {
            assert!((spare(1.0, handshakes) - spare(0.42, 0.0)).abs() < 0.01);
        }
    }

    #[test]
    fn a_rush_lowers_the_speed_only_in_part_until_it_leaves_nearly_no_time() {
        let speed = |runnable| {
            let mut estimator = Estimator::NEW;
            (0..50).for_each(|_| estimator.update(TICK, runnable, 0.08, 0.1));
            estimator.speed
        };
        assert!(speed(0.7) == params().rush_floor && speed(0.95) < 0.4);
    }

    #[test]
    fn cameras_are_refused_before_viewers_and_for_a_full_recorder_too() {
        let takes = |peers: f64, recordings: f64| {
            let usage = CpuUsage { peers, recordings, ..CpuUsage::default() };
            let summary = settled(peers + 0.12, recordings + 0.12, usage);
            (summary.cameras(true) > 0.0, summary.room.spare > 0.0)
        };
        assert_eq!([takes(0.3, 0.3), takes(0.5, 0.3)], [(true, true), (false, false)]);
        assert_eq!([takes(0.45, 0.3), takes(0.3, 0.5)], [(false, true); 2]);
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
