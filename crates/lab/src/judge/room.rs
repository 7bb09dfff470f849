//! Whether the cluster was full enough to refuse a newcomer, by its egress or by its cores.
//!
//! Only what cannot be shed counts, and the relays' own account of their load is not asked. The costs
//! are those of real relays on an AMD EPYC, as `journal/cpu-overload.md` measured them.

use panorelay_proto::units::{Rate, Time, TimeDelta};

use crate::history::{CameraLog, Crowd, Run};
use crate::scenario::Camera;

/// Nobody may be refused while what cannot be cut takes less than this share of the egress and of the cores.
const REFUSAL_SHARE: f64 = 0.6;
/// The cores that a viewer takes, with its standby.
const VIEWER_CORES: f64 = 0.000_65;
/// The cores that a call takes of a relay's shards, and of its recorder, without the bytes.
const CALL_CORES: f64 = 0.002;
const RECORDING_CORES: f64 = 0.003_3;
/// A call has two homes, and a third relay has its standbys and its third replica.
const RELAYS_OF_A_CALL: usize = 3;
/// The cores that one Mbit/s from a camera takes.
const INGESTED_MBPS_CORES: f64 = 0.000_3;
/// The cores that a busy thread spends on waking.
const WAKING_CORES: f64 = 0.12;

/// Whether the cluster is full enough to refuse a viewer.
pub fn may_refuse_viewer(run: &Run, at: Time) -> bool {
    lacks_egress(run, at) || lacks_shards(run, at)
}

/// Whether a camera was waiting for a home at a moment, since it had been refused for good reason.
pub fn is_rightly_kept_out(run: &Run, camera: &CameraLog, at: Time) -> bool {
    let latest = camera.refused.partition_point(|&refused| refused <= at).saturating_sub(1);
    let is_just = |&at: &Time| may_refuse_viewer(run, at) || lacks_recorders(run, at);
    !has_home(camera, at) && camera.refused.get(latest).is_some_and(is_just)
}

/// The relays that are in service.
pub fn relays_up(run: &Run, at: Time) -> impl Iterator<Item = usize> {
    let is_up = move |&relay: &usize| !run.faults.iter().any(|f| f.relay == relay && f.is_down(at));
    (0..run.scenario.cluster.relays).filter(is_up)
}

/// The egress of so many relays.
pub fn egress(run: &Run, relays: usize) -> Rate {
    Rate::mbps(run.scenario.cluster.egress_mbps * relays as f64)
}

/// How many relays would be left by the loss of one, or of the largest zone of each region that has several.
fn survivors(run: &Run, at: Time) -> usize {
    let cluster = &run.scenario.cluster;
    let mut zones = vec![0; cluster.regions * cluster.zones];
    relays_up(run, at).for_each(|relay| zones[cluster.zone_of(relay)] += 1);
    let reserve = |region: usize| {
        let own = zones.iter().copied().skip(region).step_by(cluster.regions).filter(|&it| it > 0);
        own.clone().max().filter(|_| own.count() > 1)
    };
    let reserved: usize = (0..cluster.regions).filter_map(reserve).sum();
    zones.iter().sum::<usize>().saturating_sub(reserved.max(1))
}

fn lacks_egress(run: &Run, at: Time) -> bool {
    let relays = relays_up(run, at).count();
    let running = run.scenario.calls.iter().filter(|it| TimeDelta::secs(it.start_s).0 <= at.0);
    let copies = running.map(|calls| all_tracks(&calls.camera).0 * (calls.count * relays) as i64);
    let second = TimeDelta::ms(1000);
    let seen = run.between_relays.as_ref().map(|meter| meter.rate(at - second, second));
    let between = Rate(copies.sum()).min(seen.unwrap_or(Rate::UNLIMITED));
    crowd(run, at).bases + between >= egress(run, survivors(run, at)) * REFUSAL_SHARE
}

fn lacks_shards(run: &Run, at: Time) -> bool {
    let of_call = |log: &CameraLog| {
        let camera = &run.scenario.calls[log.group].camera;
        CALL_CORES * relays_of_a_call(run) + all_tracks(camera).as_mbps() * INGESTED_MBPS_CORES
    };
    let calls: f64 = run.cameras.iter().filter(|it| has_home(it, at)).map(of_call).sum();
    let work = calls + f64::from(crowd(run, at).seated) * VIEWER_CORES;
    fills(run, work, survivors(run, at) * run.scenario.cluster.threads)
}

fn lacks_recorders(run: &Run, at: Time) -> bool {
    let records = |it: &&CameraLog| run.scenario.calls[it.group].record.is_on() && has_home(it, at);
    let recordings = run.cameras.iter().filter(records).count() as f64;
    fills(run, recordings * RECORDING_CORES * relays_of_a_call(run), survivors(run, at))
}

/// Whether so many cores' `work` makes these `threads` full enough to refuse.
fn fills(run: &Run, work: f64, threads: usize) -> bool {
    // Work takes no time in a simulation that gives its cores no speed.
    let speed = run.scenario.cluster.core_speed.or((!run.is_simulated()).then_some(1.0));
    // A thread with little to do is seldom woken.
    let waking = (WAKING_CORES * threads as f64).min(work);
    speed.is_some_and(|speed| {
        work + waking * REFUSAL_SHARE >= speed * threads as f64 * REFUSAL_SHARE
    })
}

fn relays_of_a_call(run: &Run) -> f64 {
    run.scenario.cluster.relays.min(RELAYS_OF_A_CALL) as f64
}

fn has_home(camera: &CameraLog, at: Time) -> bool {
    camera.homes.iter().any(|(since, homes)| *since <= at && !homes.is_empty())
}

fn crowd(run: &Run, at: Time) -> Crowd {
    run.crowd.get((at.0 / Crowd::SPAN.0) as usize).copied().unwrap_or_default()
}

fn all_tracks(camera: &Camera) -> Rate {
    camera.base_rate() + camera.level_rates().into_iter().sum()
}
