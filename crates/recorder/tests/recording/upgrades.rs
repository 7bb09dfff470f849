//! Disks of a release without a catalog, from which the first catalog is built.

use panorelay_proto::recording::Manifest;
use panorelay_reader::{AdminError, Task};
use panorelay_recorder::{DiskRequest, MemoryDisk};

use crate::checks::{assert_missed_aloud, assert_stays_whole, assert_whole};
use crate::site::Site;

/// Starts all relays with no catalog, on disks that have only frames and manifests, changed by `age`.
pub fn upgrade(site: &mut Site, age: impl Fn(&mut Manifest)) {
    for relay in 0..site.relays.len() {
        let mut disk = MemoryDisk::new(site.relays[relay].disk.id());
        for (mut manifest, _) in site.takes_on(relay) {
            let frames = site.relays[relay].disk.synced(&manifest.key());
            manifest.rank = None;
            age(&mut manifest);
            frames.for_each(|it| _ = disk.serve(DiskRequest::Write(manifest.key(), it.clone())));
            disk.serve(DiskRequest::WriteManifest(manifest.into()));
        }
        disk.serve(DiskRequest::Sync);
        disk.boot();
        site.relays[relay].disk = disk;
    }
    site.lose_catalog();
    site.start_all();
}

#[test]
fn an_old_take_is_read_whole_whether_or_not_its_camera_ended_it_or_is_named() {
    for (is_ended, is_named) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut site = Site::new(3);
        site.run(5.0);
        if is_ended {
            site.finish();
        }
        site.kill_camera();
        site.key.camera.take_if(|_| !is_named);
        upgrade(&mut site, |manifest| _ = manifest.camera.take_if(|_| !is_named));
        assert_stays_whole(&mut site);
        assert_eq!(site.verify().manifest.is_end_presumed(), !is_ended);
    }
}

#[test]
fn what_failed_aloud_before_the_upgrade_still_does() {
    let mut site = Site::new(2);
    let last = site.record(3.0).end() - 1;
    site.relays.iter_mut().for_each(|relay| relay.disk.damage(&site.key, last));
    upgrade(&mut site, |_| {});
    assert_missed_aloud(&mut site);

    let mut site = Site::new(3);
    site.run(5.0);
    site.kill_camera();
    site.run(5.0);
    let end = site.on_disk(0).end();
    upgrade(&mut site, |manifest| manifest.doubted_end = Some(end));
    for wait_s in [1.0, 130.0] {
        site.run(wait_s);
        assert!(site.verify().tail_unknown, "an old doubt is forgotten");
    }
}

#[test]
fn no_read_succeeds_until_every_relay_has_been_upgraded_or_removed() {
    let mut site = Site::new(3);
    site.record(3.0);
    upgrade(&mut site, |_| {});
    site.kill(2);
    assert!(matches!(site.operate(Task::Fetch, ""), Err(AdminError::NoCatalog(_))));
    site.remove_from_catalog(2);
    assert_whole(&mut site);
}

#[test]
fn a_running_take_goes_on_through_a_restart_of_all_relays_with_a_new_catalog() {
    let mut site = Site::new(3);
    site.run(3.0);
    upgrade(&mut site, |_| {});
    assert_eq!(site.record(8.0), (0..site.frames).into());
    assert_whole(&mut site);
}
