//! Liveness checks. A system that does nothing breaks no promise, so these see that it went on
//! working.

use std::collections::BTreeSet;

use panorelay_proto::units::{Time, TimeDelta};

use crate::history::{CameraLog, Struck, ViewerLog};
use crate::judge::room::is_rightly_kept_out;
use crate::population::{ClientId, Population};
use crate::scenario::{Cluster, Record};
use crate::sim::History;

/// How long a client may make no progress: several times what joining or finding new replicas
/// should take.
const STALL_LIMIT: TimeDelta = TimeDelta::ms(5000);

/// How many viewers were neither let in nor turned away, and how many recordings had stopped
/// being saved by the end, each with its name.
/// Only if the trial `is_overload` may cameras be refused, and only by a cluster that is full.
pub fn counts(
    population: &Population,
    history: &History,
    is_overload: bool,
) -> [(&'static str, u64); 2] {
    let unanswered = history.viewers.iter().filter(|log| is_unanswered(population, history, log));
    let (run, from) = (&history.run, population.scenario.end() - STALL_LIMIT);
    let due =
        run.cameras.iter().filter(|log| !(is_overload && is_rightly_kept_out(run, log, from)));
    let unsaved = due.filter(|log| is_unsaved(population, history, log));
    [("unanswered", unanswered.count() as u64), ("unsaved", unsaved.count() as u64)]
}

/// How often a camera had no frame saved for longer than `limit`, between its first and the end.
pub fn pauses(population: &Population, history: &History, limit: TimeDelta) -> u64 {
    let end = population.scenario.end();
    let of_camera = |log: &CameraLog| {
        let saves = log.saved.iter().map(|saved| saved.at).filter(|&at| at < end);
        let saves: Vec<_> = saves.chain([end]).collect();
        saves.windows(2).filter(|pair| pair[1] - pair[0] > limit).count() as u64
    };
    history.run.cameras.iter().map(of_camera).sum()
}

fn is_unanswered(population: &Population, history: &History, log: &ViewerLog) -> bool {
    let viewer = population.viewers[log.viewer()];
    let camera = &history.run.cameras[viewer.call];
    let from = viewer.leave - STALL_LIMIT;
    log.notes().is_empty()
        && viewer.join <= from
        && population.outage(ClientId::Viewer(log.viewer())).end <= from
        && is_filming(population, camera, from, viewer.leave)
}

fn is_unsaved(population: &Population, history: &History, log: &CameraLog) -> bool {
    let (cluster, end) = (&population.scenario.cluster, population.scenario.end());
    let (spec, from) = (population.spec(log.call), end - STALL_LIMIT);
    let is_well = |&relay: &usize| {
        let mut faults = history.run.faults.iter().filter(|fault| fault.relay == relay);
        faults.all(|fault| fault.until.is_some_and(|until| until <= from))
    };
    // The live tracks come first, and take over 1.55 times the top rate on each hop.
    let all_mbps: f64 = population.scenario.calls.iter().map(|calls| calls.camera.top_mbps).sum();
    // A recording that may lower its level needs only room for the low one.
    let needed = spec.camera.top_mbps * if spec.record == Record::Fit { 0.3 } else { 2.0 };
    let uplink = population.uplink(log.call).rate.steps([from, end]);
    let has_room = uplink.iter().all(|&(_, rate)| rate.as_mbps() >= needed)
        && cluster.egress_mbps >= 8.0 * all_mbps;
    // Frames must go on reaching two disks without the catalog, but cannot be confirmed.
    let lacks_catalog = population.scenario.catalog_faults().any(|(during, _)| during.end > from);
    // The same holds without a second zone.
    let mut starts = history.run.faults.iter().map(|fault| fault.at.max(from));
    let lacks_zone = starts.any(|at| lacks_second_zone(cluster, &history.run.faults, at));
    let last_progress = match lacks_catalog || lacks_zone {
        true => log.held.last().map(|held| held.0),
        false => log.saved.last().map(|saved| saved.at),
    };
    spec.record.is_on()
        && has_room
        && is_filming(population, log, from, end)
        && (0..cluster.relays).filter(is_well).count() >= 2
        && last_progress.is_none_or(|at| at < from)
}

/// Whether all relays that are up are in one zone, although their region has several.
pub fn lacks_second_zone(cluster: &Cluster, faults: &[Struck], at: Time) -> bool {
    let is_up = |&relay: &usize| !faults.iter().any(|it| it.relay == relay && it.is_down(at));
    let zones = (0..cluster.relays).filter(is_up).map(|relay| cluster.zone_of(relay));
    cluster.zones > 1 && BTreeSet::from_iter(zones).len() < 2
}

/// Whether one take ran, on a working uplink, all through a period.
fn is_filming(population: &Population, log: &CameraLog, from: Time, until: Time) -> bool {
    let (outage, frame) = (
        population.outage(ClientId::Camera(log.call)),
        population.spec(log.call).camera.frame_interval(),
    );
    let covers = |captured: &[Time]| {
        captured.first().is_some_and(|&first| first <= from)
            && captured.last().is_some_and(|&last| until <= last + frame * 2.0)
    };
    (outage.end <= from || until <= outage.start)
        && log.takes.iter().any(|take| covers(&take.captured))
}
