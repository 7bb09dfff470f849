//! Stored takes cost no messages, and archived ones in time no memory.

use panorelay_catalog::ended;
use panorelay_proto::unit::TakeId;
use panorelay_reader::Task;
use panorelay_recorder::{ArchiveMode, MemoryArchive};
use panorelay_store::Op;

use crate::ages::order_of_read;
use crate::checks::{assert_whole, is_call_whole};
use crate::site::Site;

const RETIRED_AFTER_S: f64 = 3700.0;
/// By then a retired take has been counted, and each disk's hourly scan has found that.
const FORGOTTEN_AFTER_S: f64 = 7400.0;

fn is_audited(site: &Site) -> bool {
    // The maker of events removes the marks of ended takes, and does not run here.
    let mut keys =
        site.store.entries().map(|it| &it.key).filter(|it| !it.starts_with(ended::PREFIX));
    keys.any(|key| key.contains(site.key.call.as_str()) && !key.starts_with("retired/"))
}

/// A site whose one take is retired, and whose catalog has since been lost and rebuilt, if so asked.
fn site_with_a_retired_take(loses_catalog: bool) -> Site {
    let mut site = Site::with_archive(3);
    site.record(3.0);
    site.run(RETIRED_AFTER_S + 200.0);
    assert!(!is_audited(&site));
    if loses_catalog {
        site.lose_catalog();
        site.run(20.0);
    }
    site
}

#[test]
fn stored_takes_are_compared_once_after_a_restart_and_never_for_an_outage_of_the_catalog() {
    let mut site = Site::new(6);
    for call in 0..30 {
        site.begin_call(format!("call-{call}").parse().unwrap(), &[call % 6, (call + 1) % 6]);
        site.record(0.2);
    }
    site.run(10.0);
    site.comparisons = 0;
    for is_down in [false, true, false] {
        site.catalog_down = is_down;
        site.run(60.0);
    }
    assert_eq!(site.comparisons, 0);
    site.start_all();
    site.run(RETIRED_AFTER_S);
    assert_eq!(site.comparisons, 30 * 3 * 2, "each holder asks the other two");
    assert!((0..6).all(|relay| site.connections(relay) == 0) && site.is_status_clean());
}

#[test]
fn an_archived_take_leaves_the_audit_and_the_relays_and_is_still_read_and_deleted() {
    for is_ended in [true, false] {
        let mut site = Site::with_archive(3);
        site.run(10.0);
        if is_ended {
            site.finish();
        }
        site.kill_camera();
        assert!(is_audited(&site));
        site.run(RETIRED_AFTER_S + 200.0);
        assert!(!is_audited(&site));
        site.run(FORGOTTEN_AFTER_S - RETIRED_AFTER_S);
        assert!((0..3).all(|relay| site.takes_on(relay).is_empty()));
        assert_whole(&mut site);

        let older_copy = site.archive.clone();
        site.operate(Task::Delete, "").unwrap();
        site.run(RETIRED_AFTER_S);
        assert!(!is_audited(&site) && site.archive.frames(&site.key).is_empty());
        assert_eq!(site.listing().kept().count(), 0);
        site.archive = older_copy;
        assert_eq!(site.listing().kept().count(), 0, "an older copy of the archive undoes it");
    }
}

#[test]
fn a_retired_take_that_the_archive_loses_is_missed_aloud_until_it_is_deleted() {
    for loses_catalog in [false, true] {
        let mut site = site_with_a_retired_take(loses_catalog);
        site.archive = MemoryArchive::default();
        site.begin_take(TakeId(4_000_000), &[0, 1]);
        site.record(3.0);
        assert!(!is_call_whole(&mut site), "a take is missed in silence");

        let error = site.operate(Task::Delete, "").unwrap_err();
        assert!(error.to_string().contains("is deleted, but"), "{error}");
        assert_eq!(site.listing().kept().count(), 0);
    }
}

#[test]
fn a_take_follows_a_retired_one_although_the_cameras_clock_was_set_back() {
    for loses_catalog in [false, true] {
        let mut site = site_with_a_retired_take(loses_catalog);
        site.begin_take(TakeId(5), &[0, 1]);
        site.record(3.0);
        assert_eq!(order_of_read(&mut site), [7, 5], "out of order");
    }
}

#[test]
fn a_take_stays_under_audit_if_the_archive_has_lost_a_frame() {
    let mut site = Site::with_archive(3);
    let last = site.record(10.0).end() - 1;
    site.run(30.0);
    site.archive.damage(&site.key, last);
    site.run(RETIRED_AFTER_S);
    assert!(is_audited(&site) && !site.verify().is_whole());
}

#[test]
fn a_dead_relay_is_dialled_only_until_its_takes_are_repaired_and_is_used_again_once_it_is_back() {
    let mut site = Site::new(4);
    site.record(3.0);
    site.exit(1);
    site.run(20.0);
    for _ in 0..50 {
        site.run(0.1);
        assert!([0, 2, 3].iter().all(|&relay| site.connections(relay) == 0));
    }
    site.replace_disks(&[1]);
    site.wipe(2);
    site.run(10.0);
    assert_eq!(site.on_disk(1), site.saved());
}

/// A site with one retired take, which the auditor has counted since and the disks have forgotten.
fn site_with_a_counted_take() -> Site {
    let mut site = site_with_a_retired_take(false);
    site.run(FORGOTTEN_AFTER_S - RETIRED_AFTER_S);
    assert!((0..3).all(|relay| site.takes_on(relay).is_empty()));
    site
}

#[test]
fn a_retired_take_that_is_lost_with_the_catalog_is_missed_aloud_until_it_is_given_up() {
    let mut site = site_with_a_counted_take();
    for relay in 0..3 {
        site.replace_disks(&[relay]);
        site.run(10.0);
    }
    site.archive = MemoryArchive::default();
    // Neither a later take nor a second loss of the catalog makes up for it.
    for number in [4_000_000, 5_000_000] {
        site.lose_catalog();
        site.start_all();
        site.begin_take(TakeId(number), &[0, 1]);
        site.record(3.0);
        site.run(10.0);
        assert!(!is_call_whole(&mut site), "a take is missed in silence");
        assert!(site.overview().status().doubt.is_some());
    }
    let call = site.key.call.clone();
    site.begin_call("yard".parse().unwrap(), &[0, 1]);
    site.record(3.0);
    assert_whole(&mut site);

    site.accept_losses();
    site.run(20.0);
    site.key.call = call;
    assert!(is_call_whole(&mut site) && site.is_status_clean());
}

#[test]
fn a_rebuild_misses_no_retired_take_that_the_archive_has_or_has_erased() {
    let mut site = site_with_a_counted_take();
    for _ in 0..2 {
        site.lose_catalog();
        site.run(20.0);
        assert!(!site.listing().may_hide_takes() && site.is_status_clean());
        site.operate(Task::Delete, "").unwrap();
    }
}

#[test]
fn a_take_that_is_lost_with_the_catalog_is_missed_at_once_whatever_its_age() {
    for age_s in [2000.0, RETIRED_AFTER_S + 200.0, 5600.0, FORGOTTEN_AFTER_S + 200.0] {
        let mut site = Site::with_archive(3);
        site.record(3.0);
        site.run(age_s);
        site.lose_catalog();
        site.archive = Default::default();
        for _ in 0..20 {
            assert!(site.operate(Task::List, "").is_err() || !is_call_whole(&mut site), "{age_s}");
            site.run(0.5);
        }
        assert!(!is_call_whole(&mut site) && !site.is_status_clean(), "{age_s}");
    }
}

#[test]
fn a_tombstone_leaves_the_disks_only_once_the_archive_has_it_and_it_is_counted() {
    for mut site in [Site::with_archive(2), Site::new(2)] {
        site.record(3.0);
        site.operate(Task::Delete, "").unwrap();
        site.run(RETIRED_AFTER_S + 200.0);
        assert!(site.manifest_on(0).is_some_and(|it| it.deleted));
        site.run(FORGOTTEN_AFTER_S - RETIRED_AFTER_S);
        assert_eq!(site.manifest_on(0).is_some(), site.archive_mode == ArchiveMode::Off);
    }
}

#[test]
fn a_counted_take_is_not_missed_after_an_earlier_release_has_removed_its_tombstones_record() {
    let mut site = site_with_a_counted_take();
    site.operate(Task::Delete, "").unwrap();
    // The tombstone retires, and is then counted.
    site.run(RETIRED_AFTER_S * 1.5 + 200.0);
    let retired = site.store.entries().filter(|it| it.key.starts_with("retired/"));
    let removal = Vec::from_iter(retired.map(|it| Op::Delete(it.key.clone())));
    assert_eq!(removal.len(), 1);
    site.store.transact(&removal).unwrap();
    site.start_all();
    site.run(RETIRED_AFTER_S / 2.0);
    assert!(!site.listing().may_hide_takes() && site.is_status_clean());
}
