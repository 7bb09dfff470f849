//! Stored takes cost no messages, and archived ones in time no memory.

use panorelay_reader::Task;

use crate::checks::assert_whole;
use crate::site::Site;

const RETIRED_AFTER_S: f64 = 3700.0;

fn is_in_catalog(site: &Site) -> bool {
    site.store.entries().any(|entry| entry.key.contains(site.key.call.as_str()))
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
fn an_archived_take_leaves_the_catalog_and_the_relays_and_is_still_read_and_deleted() {
    for is_ended in [true, false] {
        let mut site = Site::with_archive(3);
        site.run(10.0);
        if is_ended {
            site.finish();
        }
        site.kill_camera();
        assert!(is_in_catalog(&site));
        site.run(RETIRED_AFTER_S + 200.0);
        assert!(!is_in_catalog(&site) && (0..3).all(|relay| site.takes_on(relay).is_empty()));
        assert_whole(&mut site);

        site.operate(Task::Delete, "").unwrap();
        site.run(RETIRED_AFTER_S);
        assert!(!is_in_catalog(&site) && site.archive.frames(&site.key).is_empty());
        assert_eq!(site.listing().kept().count(), 0);
    }
}

#[test]
fn a_take_stays_in_the_catalog_if_the_archive_has_lost_a_frame() {
    let mut site = Site::with_archive(3);
    let last = site.record(10.0).end() - 1;
    site.run(30.0);
    site.archive.damage(&site.key, last);
    site.run(RETIRED_AFTER_S);
    assert!(is_in_catalog(&site) && !site.verify().is_whole());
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
