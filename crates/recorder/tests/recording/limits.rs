//! No call uses up what all calls share, and neither does a long life.

use panorelay_proto::access::{Open, Right};
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::*;
use panorelay_proto::take::Take;
use panorelay_proto::unit::TakeId;
use panorelay_reader::Task;
use panorelay_recorder::DiskRequest;

use crate::site::{FPS, Site, take};

/// The limit on takes in these tests. One call may have 32, and there is room for 64 tombstones that name no take.
const MAX_TAKES: usize = 256;

fn manifest(call: &str, id: usize) -> Manifest {
    Manifest::new(call.parse().unwrap(), Take { id: TakeId(id as u64), ..take() })
}

fn hello(right: Right) -> RecorderMessage {
    RecorderMessage::Hello(RecorderHello::new(String::new(), right, None))
}

fn save(site: &mut Site, manifest: Manifest) {
    let levels = Levels::new(RecordMode::Top);
    site.pester(
        0,
        1,
        &[hello(Right::Publish), RecorderMessage::Save { manifest, from: 0, levels, age_ms: None }],
    );
}

fn on_disk(site: &Site, relay: usize) -> Vec<Manifest> {
    site.takes_on(relay).into_iter().map(|(manifest, _)| manifest).collect()
}

/// Relays that start with these manifests on their disks, and with room for few.
fn cramped(relays: usize, manifests: &[Manifest]) -> Site {
    let mut site = Site::new(relays);
    site.kill_camera();
    site.run(0.1);
    for relay in 0..relays {
        site.wipe(relay);
        for manifest in manifests {
            site.relays[relay].disk.serve(DiskRequest::WriteManifest(manifest.clone().into()));
        }
        site.relays[relay].disk.serve(DiskRequest::Sync);
        site.start(relay);
        site.relays[relay].recorder.as_mut().unwrap().set_max_takes(MAX_TAKES);
    }
    site
}

#[track_caller]
fn assert_records(site: &mut Site) {
    site.begin_call("hall".parse().unwrap(), &[0, 1]);
    site.run(2.0);
    assert!(site.saved().len() > FPS, "{:?}", site.outputs.first());
}

#[test]
fn a_cluster_that_has_deleted_more_takes_than_it_may_keep_still_records_and_forgets_no_tombstone() {
    let deleted = |id| Manifest {
        deleted: true,
        heard_ms: Some(id as u64),
        holders: [RelayId(1)].into(),
        ..manifest(&format!("call-{id}"), id)
    };
    let mut site = cramped(2, &Vec::from_iter((0..2 * MAX_TAKES).map(deleted)));
    assert_records(&mut site);
    site.run(65.0);
    for relay in 0..2 {
        assert_eq!(on_disk(&site, relay).iter().filter(|it| it.deleted).count(), 2 * MAX_TAKES);
    }
}

#[test]
fn deleting_takes_that_never_were_stops_no_other_call_and_displaces_no_other_tombstone() {
    let mut site = cramped(2, &[Manifest { deleted: true, ..manifest("old", 1) }]);
    for round in 0..10 {
        let made_up = |id| manifest("yard", id).key();
        let deletions = (0..1000).map(|id| RecorderMessage::Delete {
            key: made_up(1000 * round + id),
            extent: Default::default(),
            shown: None,
        });
        site.pester(0, 1, &Vec::from_iter([hello(Right::Administer)].into_iter().chain(deletions)));
        site.run(0.1);
        assert!(on_disk(&site, 0).len() < 400);
        site.run(5.0);
    }
    assert_records(&mut site);
    for relay in 0..2 {
        let kept = on_disk(&site, relay);
        assert!(kept.len() <= MAX_TAKES / 3, "relay {relay} keeps {}", kept.len());
        assert!(kept.iter().any(|it| it.call.as_str() == "old"));
    }
}

#[test]
fn made_up_holders_on_a_disk_fail_no_read_of_another_call() {
    let made_up = |id: u32| Manifest {
        deleted: true,
        holders: (0..250).map(|it| RelayId(4_000_000_000 + 250 * id + it)).collect(),
        ..manifest("yard", id as usize)
    };
    let mut site = cramped(2, &Vec::from_iter((0..420).map(made_up)));
    site.relays.iter_mut().flat_map(|it| &mut it.recorder).for_each(|it| it.set_max_takes(1 << 16));
    assert_records(&mut site);
    site.finish();
    site.check_lengths();
    site.operate(Task::List, "").unwrap();
}

#[test]
fn a_relay_that_is_listed_long_after_its_start_is_given_replicas() {
    let crowd = |first| Manifest {
        deleted: true,
        holders: (first..first + 250).map(RelayId).collect(),
        ..manifest("yard", first as usize)
    };
    // Made-up holders must leave room for it as a peer.
    for (late_s, tombstones) in [(10.0, &[][..]), (1.0, &[1000, 2000].map(crowd))] {
        let mut site = cramped(3, tombstones);
        let all = site.members.clone();
        (0..2).for_each(|relay| site.give_list(relay, 2));
        assert_records(&mut site);
        let saved = site.record(late_s);
        assert!(site.on_disk(2).is_empty());
        site.set_members(all);
        site.run(10.0);
        assert_eq!(site.on_disk(2), saved, "listed {late_s} s late");
    }
}

#[test]
fn one_call_gets_only_its_share_of_the_takes() {
    let mut site = cramped(2, &[]);
    (0..MAX_TAKES).for_each(|id| save(&mut site, manifest("yard", id)));
    site.run(1.0);
    assert_eq!(on_disk(&site, 0).len(), MAX_TAKES / 8);
    assert_records(&mut site);
}

#[test]
fn a_camera_that_sends_no_frames_makes_relays_keep_little() {
    let mut site = Site::new(3);
    let saved: FrameSet = (0..FrameSet::MAX_RUNS as u32).map(|run| 2 * run).collect();
    (0..600)
        .for_each(|id| save(&mut site, Manifest { saved: saved.clone(), ..manifest("yard", id) }));
    site.run(3.0);
    for relay in 0..3 {
        let kept = on_disk(&site, relay);
        let runs: usize = kept.iter().map(|it| it.saved.run_count()).sum();
        assert!(kept.len() < 300 && runs < 5000, "{} takes with {runs} runs", kept.len());
    }
    assert!(site.saved().len() > 2 * FPS);
}

#[test]
fn a_take_with_thousands_of_gaps_has_no_saved_frame_called_unsaved() {
    let mut site = Site::new(2);
    site.kill_camera();
    let saved: FrameSet = (0..4200).map(|run| 2 * run).collect();
    let pair = Pair { turn: 1, relays: vec![RelayId(0), RelayId(1)] };
    let gappy = Manifest { camera: Some(CameraId::of(None, "")), pair, ..manifest("yard", 7) };
    site.key = gappy.key();
    for relay in 0..2 {
        let disk = &mut site.relays[relay].disk;
        disk.serve(DiskRequest::WriteManifest(gappy.clone().into()));
        for frame in saved.iter() {
            disk.serve(DiskRequest::Write(gappy.key(), RecordedFrame { frame, units: [].into() }));
        }
        disk.serve(DiskRequest::Sync);
        site.start(relay);
    }
    site.run(2.0);
    // A receipt has room for only so many runs.
    for part in Vec::from_iter(saved.iter()).chunks(50) {
        let frames = FrameSet::from_iter(part.iter().copied());
        let receipts = [0, 1].map(|relay| {
            let disk = (RelayId(relay as u32), site.relays[relay].disk.id());
            Receipt::issue(&Open, &site.key, disk, &frames, 0)
        });
        let (manifest, levels) = (gappy.clone(), Levels::new(RecordMode::Top));
        let notes = [
            hello(Right::Publish),
            RecorderMessage::Save { manifest, from: 0, levels, age_ms: None },
            RecorderMessage::Commit { held: vec![HeldTwice { frames, receipts }] },
        ];
        site.pester(0, 1, &notes);
        site.run(0.5);
    }
    for wait_s in [2.0, 150.0] {
        site.run(wait_s);
        assert!(site.listing().takes[&site.key].manifest.saved == saved, "after {wait_s} s");
    }
}

#[test]
fn a_tombstone_that_one_relay_has_forgotten_still_erases_a_take_that_returns_there() {
    let deleted = |id| Manifest {
        heard_ms: Some(id as u64),
        holders: [RelayId(1)].into(),
        ..Manifest::tombstone(manifest(&format!("call-{id}"), id).key())
    };
    let mut site = cramped(2, &Vec::from_iter((0..2 * MAX_TAKES).map(deleted)));
    site.relays[1].recorder.as_mut().unwrap().set_max_takes(16 * MAX_TAKES);
    site.run(65.0);
    let oldest = |site: &Site| on_disk(site, 0).into_iter().find(|it| it.take.id == TakeId(0));
    assert_eq!(oldest(&site), None, "relay 0 has room for it");
    assert_eq!(on_disk(&site, 1).len(), 2 * MAX_TAKES);
    assert_records(&mut site);

    // A disk from a backup brings the take back to the relay that has forgotten its deletion.
    site.relays[0].recorder.as_mut().unwrap().set_max_takes(16 * MAX_TAKES);
    let pair = Pair { turn: 1, relays: vec![RelayId(0), RelayId(1)] };
    let manifest = Manifest { deleted: false, pair, ..deleted(0) };
    site.pester(
        0,
        1,
        &[hello(Right::Peer), RecorderMessage::Follow { manifest, wants_repair: false }],
    );
    site.run(5.0);
    assert!(oldest(&site).is_some_and(|it| it.deleted), "a deleted take is back");
}

#[test]
fn a_holder_that_was_away_erases_a_take_whose_tombstone_every_other_disk_has_forgotten() {
    let mut site = Site::new(3);
    site.record(3.0);
    site.kill(2);
    site.operate(Task::Delete, "").unwrap();
    site.run(5.0);
    for relay in 0..2 {
        site.relays[relay].disk.serve(DiskRequest::Forget(site.key.clone()));
        site.relays[relay].disk.serve(DiskRequest::Sync);
        site.start(relay);
    }
    site.run(125.0);
    assert!(on_disk(&site, 0).is_empty() && on_disk(&site, 1).is_empty());
    assert!(!site.on_disk(2).is_empty());
    site.start(2);
    site.run(3.0);
    assert!((0..3).all(|relay| site.on_disk(relay).is_empty()));
}

/// Whether a deleted take stays so if many later deletions follow, the catalog is lost, and an old disk returns.
fn outlasts_later_tombstones(is_from_backup: bool) -> bool {
    let mut site = Site::new(3);
    site.record(3.0);
    let old_disk = site.relays[2].disk.clone();
    if !is_from_backup {
        site.kill(2);
    }
    site.operate(Task::Delete, "").unwrap();
    (0..2).for_each(|relay| site.recorder(relay).set_max_takes(32));
    site.run(60.0);
    for nth in 0..20 {
        let key = manifest(&format!("call-{nth}"), 1).key();
        let delete = RecorderMessage::Delete { key, extent: Default::default(), shown: None };
        (0..2).for_each(|relay| site.pester(relay, 1, &[hello(Right::Administer), delete.clone()]));
        site.run(5.0);
    }
    assert!(on_disk(&site, 0).len() <= 12, "no tombstone that names no take has been forgotten");
    site.kill(2);
    site.lose_catalog();
    site.relays[2].disk = old_disk;
    site.start(2);
    site.run(20.0);
    site.listing().kept().count() == 0
}

#[test]
fn a_takes_tombstone_outlasts_any_number_of_later_ones() {
    for is_from_backup in [false, true] {
        assert!(outlasts_later_tombstones(is_from_backup), "a deleted take is back");
    }
}
