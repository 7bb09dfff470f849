//! What was once true of an archive, a region, a disk or a spool is checked against the present.

use panorelay_client::camera::{MemorySpool, Output};
use panorelay_proto::recording::Manifest;
use panorelay_proto::take::Take;
use panorelay_proto::unit::TakeId;
use panorelay_recorder::{ArchiveMode, MemoryArchive, Redundancy};

use crate::ages::store;
use crate::site::{Site, take};
use crate::zones::placed;

fn lost_frames(site: &mut Site) -> usize {
    site.overview().status().counts.lost_frames as usize
}

#[test]
fn a_read_that_the_archive_fails_counts_its_frames_as_lost_until_they_are_back() {
    let mut site = Site::with_archive(3);
    let saved = site.record(5.0);
    site.run(30.0);
    site.archive_down = true;
    site.verify();
    site.run(5.0);
    assert!(site.is_status_clean(), "an outage passes for a loss");
    site.archive_down = false;
    let backup = std::mem::take(&mut site.archive);
    assert!(!site.verify().is_whole());
    site.run(10.0);
    assert_eq!(lost_frames(&mut site), saved.len());
    site.archive = backup;
    site.run(40.0);
    assert!(site.is_status_clean());
}

#[test]
fn the_loss_of_a_retired_take_is_noticed_within_a_day_although_nobody_reads_it() {
    let mut site = Site::with_archive(2);
    site.record(5.0);
    site.run(2.0 * 3600.0);
    assert_eq!(site.overview().status().counts.takes, 0, "it is not retired");
    site.archive.damage(&site.key.clone(), 30);
    site.run(24.0 * 3600.0);
    assert_eq!(lost_frames(&mut site), 1);
}

#[test]
fn neither_a_stopped_relay_nor_a_mirror_keeps_a_lost_archive_counted() {
    for mode in [ArchiveMode::Off, ArchiveMode::Mirror] {
        let mut site = Site::with_archive(4);
        site.kill(3);
        while site.archive.frames(&site.key).is_empty() {
            site.run(0.01);
        }
        site.archive_down = true;
        let saved = site.record(2.0);
        (site.archive, site.archive_mode) = (MemoryArchive::default(), mode);
        (0..3).for_each(|relay| site.start(relay));
        site.archive_down = false;
        for relay in 0..3 {
            site.run(10.0);
            site.replace_disks(&[relay]);
        }
        site.run(10.0);
        assert!((0..3).all(|relay| site.on_disk(relay) == saved), "{mode:?}");
    }
}

#[test]
fn copies_leave_their_region_only_once_its_other_relays_are_given_up() {
    let mut site = placed(4, Redundancy::Three, |it| it.region = (it.id.0 / 2).to_string());
    site.begin_call("tour".parse().unwrap(), &[2, 3]);
    let saved = site.record(3.0);
    site.kill(3);
    site.unlist_last();
    site.run(20.0);
    site.start(2);
    site.run(20.0);
    assert!(site.on_disk(0).union(&site.on_disk(1)).is_empty());
    site.remove_from_catalog(3);
    site.run(10.0);
    assert_eq!(site.on_disk(0).union(&site.on_disk(1)), saved);
}

#[test]
fn a_crash_just_after_a_take_began_holds_up_no_read_for_a_whole_scan() {
    let mut site = Site::new(2);
    site.kill_camera();
    for number in 0..5000 {
        let call = format!("call-{number}").parse().unwrap();
        store(&mut site, 0, Manifest::new(call, Take { id: TakeId(1), ..take() }));
    }
    site.start(0);
    site.run(10.0);
    site.begin_call("yard".parse().unwrap(), &[0, 1]);
    site.relays[0].catalog_down = true;
    site.run(0.5);
    assert!(!site.on_disk(0).is_empty());
    site.kill_camera();
    site.relays[0].catalog_down = false;
    site.start(0);
    let crashed_at = site.now;
    assert!(!site.listing().may_hide_takes());
    assert!((site.now - crashed_at).as_secs() < 0.5, "{:?}", site.now - crashed_at);
}

#[test]
fn frames_that_a_power_cut_took_from_the_spool_are_not_called_lost_if_they_were_saved() {
    let (mut site, mut spool) = (Site::new(3), MemorySpool::new(0));
    site.run(3.0);
    let now = site.now;
    site.uploader().spool_requests(now).for_each(|(key, it)| drop(spool.serve(&key, it)));
    let left = spool.takes().remove(0);
    assert!(!left.state.unsaved.is_empty() && left.frames.is_empty());
    site.run(1.0);
    let saved = site.saved();
    site.resume_camera(left);
    site.run(3.0);
    assert!(site.uploader().is_done());
    assert!(!site.outputs.iter().any(|it| matches!(it, Output::GaveUp { .. })));
    let account = site.verify();
    assert!(account.manifest.is_closed() && account.present.covers(&saved));
}

#[test]
fn a_spool_that_a_power_cut_has_set_back_ends_its_take_after_all_saved_frames() {
    for homes in [[0, 1], [1, 3], [3, 4]] {
        let (mut site, mut spool) = (Site::with_two_copies(5), MemorySpool::new(0));
        site.run(3.0);
        let now = site.now;
        site.uploader().spool_requests(now).for_each(|(key, it)| drop(spool.serve(&key, it)));
        let left = spool.takes().remove(0);
        site.run(2.0);
        let saved = site.saved();
        site.resume_camera(left);
        site.set_homes(&homes);
        site.run(10.0);
        assert!(site.uploader().is_done());
        let manifest = site.verify().manifest;
        assert!(
            manifest.is_closed() && manifest.ended >= Some(saved.end()),
            "{homes:?}: {manifest:?}"
        );
    }
}
