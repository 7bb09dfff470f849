//! Judges one call's recording: saved in time, not too early, and for good.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use panorelay_proto::unit::{Frame, Level, TakeId, Track, UnitId};
use panorelay_proto::units::{Time, TimeDelta};

use super::chains::{Chains, is_genuine};
use super::room::is_rightly_kept_out;
use super::setting::{AFTER_FAULT, call_used, follows, lowest_uplink, uplink_grade};
use super::tally::Share;
use crate::history::{CameraLog, Kept, Run, Saved, Struck};
use crate::scenario::{Cluster, FaultKind, Record};

/// A frame should be saved within this long of its capture.
const SAVED_WITHIN: TimeDelta = TimeDelta::ms(1000);
/// Failures this far apart are separate single failures: there was time to make a new second
/// replica.
const REPAIRED_AFTER: TimeDelta = TimeDelta::ms(10_000);
/// The longest that an acknowledgement is taken to be on its way to the camera.
const ACK_IN_FLIGHT: TimeDelta = TimeDelta::ms(500);

/// A recording that fits the uplink is held to the uplink's lowest rate over this long before.
const UPLINK_MEMORY: TimeDelta = TimeDelta::ms(5000);

type FrameId = (TakeId, Frame);

/// The frames that were saved in time, of those captured after the warm-up.
pub fn saved_in_time(run: &Run, camera: &CameraLog) -> Share {
    let mut share = Share::default();
    for (captured, saved) in judged_frames(run, camera) {
        share.count(1, saved.is_some_and(|saved| saved.at <= captured + SAVED_WITHIN));
    }
    share
}

/// Of the saved frames of a recording that fits the uplink, those at the uplink's level or better.
pub fn saved_at_uplinks_level(run: &Run, camera: &CameraLog) -> Share {
    let (calls, mut share) = (&run.scenario.calls[camera.group], Share::default());
    for (captured, saved) in judged_frames(run, camera) {
        if let Some(saved) = saved.filter(|_| calls.record == Record::Fit) {
            let uplink = lowest_uplink(camera, [captured - UPLINK_MEMORY, captured]);
            let grade = saved.level.map_or(0, |level| level as u8 + 1);
            share.count(1, grade >= uplink_grade(&calls.camera, uplink));
        }
    }
    share
}

/// The capture time and the first save of each frame that the `saving` guard applies to.
fn judged_frames<'a>(run: &Run, camera: &'a CameraLog) -> Vec<(Time, Option<&'a Saved>)> {
    let mut first_saved = BTreeMap::new();
    for (frame, saved) in saved_frames(camera) {
        first_saved.entry(frame).or_insert(saved);
    }
    let faults: Vec<_> = run.faults.iter().filter(|fault| call_used(camera, fault)).collect();
    let mut frames = Vec::new();
    for take in &camera.takes {
        for (frame, &captured) in (0..).zip(&take.captured) {
            let due = captured + SAVED_WITHIN;
            let saved = first_saved.get(&(take.take, frame)).copied();
            let until = saved.map_or(due, |saved| saved.at.min(due));
            let excused = faults.iter().any(|fault| follows(fault, [captured, until]))
                // A camera that has had to wait gets as long to catch up as after a fault.
                || is_rightly_kept_out(run, camera, captured - AFTER_FAULT);
            if captured >= run.scenario.warm() && due <= run.scenario.end() && !excused {
                frames.push((captured, saved));
            }
        }
    }
    frames
}

/// How many frames were called saved before two relays held them at one moment, synced, chains
/// and all, or while the loss of one zone would have taken them, in a region that has several.
pub fn saved_early(run: &Run, camera: &CameraLog) -> u64 {
    let (disks, survivors) = (Disk::all(run, camera), synced_outside_each_zone(run, camera));
    count_frames(camera, |frame, saved| {
        let tiles = saved_tiles(run, camera, saved);
        let held: Vec<_> =
            disks.iter().map(|disk| (disk.relay, disk.held(camera, frame, &tiles))).collect();
        let is_second_copy = |(relay, during): &(usize, Range<Time>)| {
            let from = during.start;
            from <= saved.at
                && !during.is_empty()
                && held.iter().any(|(other, during)| other != relay && during.contains(&from))
        };
        let has_frame = |left: &Chains| whole_at(camera, left, frame, &tiles) <= saved.at;
        let lacks_zone = needs_two_zones(&run.scenario.cluster, saved.holders[0])
            && !survivors.iter().all(has_frame);
        lacks_zone || !held.iter().any(is_second_copy)
    })
}

fn needs_two_zones(cluster: &Cluster, relay: usize) -> bool {
    let mut region = (relay % cluster.regions..cluster.relays).step_by(cluster.regions);
    region.any(|other| cluster.zone_of(other) != cluster.zone_of(relay))
}

/// For each zone, what the relays of all others have synced, and what the archive has.
fn synced_outside_each_zone(run: &Run, camera: &CameraLog) -> Vec<Chains> {
    let cluster = &run.scenario.cluster;
    let outside = |zone| {
        let synced = camera.synced.iter().filter(|&&(_, relay, _)| cluster.zone_of(relay) != zone);
        let units = synced.map(|&(at, _, unit)| (at, unit));
        Chains::new(camera, units.chain(camera.archived.iter().copied()))
    };
    (0..cluster.regions * cluster.zones).filter(|_| cluster.zones > 1).map(outside).collect()
}

/// How many saved frames the recording lacks, alters, misplaces or cannot decode, without excuse.
pub fn saved_lost(run: &Run, camera: &CameraLog) -> u64 {
    let (read_at, units, ancestors) = match &camera.read_back {
        Some(read) => (read.at, &read.units[..], &read.ancestors[..]),
        None => (run.scenario.end(), &[][..], &[][..]),
    };
    let (mut spoilt, mut latest) = (BTreeSet::new(), None);
    for unit @ &Kept(take, _, frame, _) in units {
        if latest > Some((take, frame)) || !is_genuine(camera, unit) {
            spoilt.insert((take, frame));
        }
        latest = latest.max(Some((take, frame)));
    }
    let recording = Chains::new(camera, units.iter().chain(ancestors).map(|&unit| (read_at, unit)));
    let disks = LazyCell::new(|| Disk::all(run, camera));
    count_frames(camera, |frame, saved| {
        let tiles = saved_tiles(run, camera, saved);
        let is_held = |holder: usize, at: Time| {
            disks
                .iter()
                .any(|disk| disk.relay == holder && disk.held(camera, frame, &tiles).contains(&at))
        };
        let lost = spoilt.contains(&frame) || whole_at(camera, &recording, frame, &tiles) > read_at;
        lost && !both_failed(&run.faults, saved, read_at, is_held)
    })
}

/// Whether both holders of a saved frame failed, too close together for a new copy to be made.
fn both_failed(
    faults: &[Struck],
    saved: &Saved,
    read_at: Time,
    is_held: impl Fn(usize, Time) -> bool,
) -> bool {
    // A wipe while the acknowledgement was on its way is a failure of a holder like any other.
    let is_after_save = |at: Time| {
        at >= saved.at
            || at >= saved.at - ACK_IN_FLIGHT
                && saved.holders.iter().all(|&holder| is_held(holder, at - TimeDelta(1)))
    };
    let failures = |holder: usize| {
        let is_after_save = &is_after_save;
        faults.iter().filter(move |fault| {
            let wiped = fault.kind == FaultKind::Wipe && is_after_save(fault.at);
            fault.relay == holder && (wiped || fault.is_down(read_at))
        })
    };
    let [one, other] = saved.holders;
    let together = |a: &Struck| failures(other).any(|b| (a.at - b.at).0.abs() < REPAIRED_AFTER.0);
    one != other && failures(one).any(together)
}

/// What one relay synced between two wipes.
struct Disk {
    relay: usize,
    synced: Chains,
    wiped: Time,
}

impl Disk {
    /// Every disk that synced anything of a call.
    fn all(run: &Run, camera: &CameraLog) -> Vec<Self> {
        // A relay's clock and the driver's differ a little, so a sync is taken to be on the old
        // disk until halfway through the time that the relay was down.
        let next_wipe = |relay: usize, synced: Time| {
            let wipes =
                run.faults.iter().filter(|it| it.kind == FaultKind::Wipe && it.relay == relay);
            // A relay that is wiped for good starts again at the end of a later wipe.
            let back = |wipe: &Struck| {
                let later = wipes.clone().filter(|it| it.at > wipe.at);
                wipe.until.or(later.filter_map(|it| it.until).min())
            };
            let is_next =
                |wipe: &&Struck| back(wipe).is_none_or(|until| synced - wipe.at <= until - synced);
            wipes.clone().filter(is_next).map(|wipe| wipe.at).min().unwrap_or(Time::NEVER)
        };
        let mut units = BTreeMap::<_, Vec<_>>::new();
        for &(at, relay, unit) in &camera.synced {
            units.entry((relay, next_wipe(relay, at))).or_default().push((at, unit));
        }
        let disk = |((relay, wiped), units): (_, Vec<_>)| Self {
            relay,
            synced: Chains::new(camera, units.into_iter()),
            wiped,
        };
        units.into_iter().map(disk).collect()
    }

    /// The period in which it held a frame whole; empty if it never did.
    fn held(&self, camera: &CameraLog, frame: FrameId, tiles: &[Track]) -> Range<Time> {
        whole_at(camera, &self.synced, frame, tiles)..self.wiped
    }
}

/// The tiles that a save stands for: all at the top level, or with `record = "fit"` at the level
/// that it names.
fn saved_tiles(run: &Run, camera: &CameraLog, saved: &Saved) -> Vec<Track> {
    let calls = &run.scenario.calls[camera.group];
    let level = if calls.record == Record::Fit { saved.level } else { Some(Level::Top) };
    calls.camera.layout().tiles().filter_map(|tile| Some(Track::of(tile, level?))).collect()
}

/// When a holder could first decode a frame's base, its sound and `tiles`.
fn whole_at(camera: &CameraLog, held: &Chains, (take, frame): FrameId, tiles: &[Track]) -> Time {
    let has_sound = camera.unit(take, UnitId { track: Track::SOUND, frame }).is_some();
    let tracks = [Track::BASE]
        .into_iter()
        .chain(has_sound.then_some(Track::SOUND))
        .chain(tiles.iter().copied());
    tracks.map(|track| held.get(take, track, frame).ready).max().unwrap_or(Time::NEVER)
}

fn saved_frames(camera: &CameraLog) -> impl Iterator<Item = (FrameId, &Saved)> {
    camera
        .saved
        .iter()
        .flat_map(|saved| saved.frames.clone().map(move |f| ((saved.take, f), saved)))
}

/// How many distinct frames have a save that is at fault.
fn count_frames(camera: &CameraLog, at_fault: impl Fn(FrameId, &Saved) -> bool) -> u64 {
    let frames = saved_frames(camera).filter(|&(frame, saved)| at_fault(frame, saved));
    frames.map(|(frame, _)| frame).collect::<BTreeSet<_>>().len() as u64
}
