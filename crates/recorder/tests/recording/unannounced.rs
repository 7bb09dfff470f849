//! Disks, machines and catalogs that are changed without `catalog rebuild`.

use panorelay_proto::recording::Manifest;
use panorelay_proto::take::Take;
use panorelay_proto::unit::TakeId;
use panorelay_proto::units::Rate;
use panorelay_reader::{Finding, Task};

use crate::ages::store;
use crate::checks::{assert_missed_aloud, assert_stays_whole, assert_whole};
use crate::site::{Site, take};

/// The catalog's files are put back while the only relays that know more are down.
fn with_restored_catalog() -> Site {
    let mut site = Site::new(3);
    site.run(3.0);
    site.kill(2);
    let backup = site.store.clone();
    site.record(10.0);
    (0..2).for_each(|home| site.kill(home));
    site.store = backup;
    site.start(2);
    site.run(10.0);
    site
}

#[test]
fn a_catalog_that_is_restored_without_a_rebuild_fails_reads_while_all_who_know_are_down() {
    let mut site = with_restored_catalog();
    // Neither a presumed end nor the survivor's restart is any evidence.
    for _ in 0..3 {
        assert!(site.listing().may_hide_takes(), "saved frames are missing in silence");
        site.start(2);
        site.run(130.0);
    }
    site.accept_losses();
    assert!(!site.listing().may_hide_takes());
}

#[test]
fn a_survivor_that_was_paused_does_not_vouch_for_a_restored_catalog() {
    for is_later_call in [false, true] {
        let mut site = Site::new(3);
        site.run(3.0);
        site.pause(2, |site| {
            site.run(if is_later_call { 10.0 } else { 1.0 });
            let backup = site.store.clone();
            if is_later_call {
                site.begin_call("yard".parse().unwrap(), &[0, 1]);
            }
            site.record(15.0);
            (0..2).for_each(|home| site.kill(home));
            site.store = backup;
        });
        site.run(10.0);
        assert!(site.listing().may_hide_takes(), "frames are missed in silence: {is_later_call}");
    }
}

#[test]
fn after_a_power_cut_that_spares_the_catalog_one_relay_reads_any_take() {
    for (has_ended, back) in [(true, 2..3), (false, 2..3), (false, 1..3)] {
        let mut site = Site::new(3);
        site.run(5.0);
        if has_ended {
            site.finish();
        }
        site.kill_camera();
        site.run(10.0);
        (0..3).for_each(|relay| site.kill(relay));
        back.for_each(|relay| site.start(relay));
        assert_stays_whole(&mut site);
    }
}

#[test]
fn an_unended_take_is_read_after_the_restart_of_a_relay_that_saw_its_homes_go() {
    let mut site = Site::new(3);
    site.run(5.0);
    site.kill_camera();
    site.run(10.0);
    (0..2).for_each(|home| site.kill(home));
    site.run(10.0);
    site.start(2);
    assert_stays_whole(&mut site);
}

#[test]
fn a_take_that_began_after_the_catalogs_copy_is_missed_aloud_while_all_who_know_are_down() {
    let mut site = Site::new(3);
    site.record(3.0);
    site.kill(2);
    let backup = site.store.clone();
    site.begin_call("yard".parse().unwrap(), &[0, 1]);
    site.record(10.0);
    (0..2).for_each(|home| site.kill(home));
    site.store = backup;
    site.start(2);
    site.run(10.0);
    assert!(site.listing().may_hide_takes(), "a take is missed in silence");
}

#[test]
fn a_read_names_the_relays_that_could_tell_whether_the_catalog_is_an_old_copy() {
    let mut site = with_restored_catalog();
    let doubt = site.listing().doubt(None).expect("the read is short in silence");
    assert!(doubt.starts_with("relays 0, 1 ") && doubt.contains("catalog accept-loss"), "{doubt}");
    (0..2).for_each(|home| site.start(home));
    site.run(10.0);
    assert_whole(&mut site);
}

#[test]
fn takes_that_are_put_on_a_disk_by_hand_are_in_the_first_listing() {
    const TAKES: usize = 5000;
    let mut site = Site::new(2);
    site.kill_camera();
    for number in 0..TAKES {
        let call = format!("call-{number}").parse().unwrap();
        store(&mut site, 0, Manifest::new(call, Take { id: TakeId(1), ..take() }));
    }
    site.start(0);
    let count = |page| match page {
        Finding::Listed(page) if !page.may_hide_takes() => page.kept().count(),
        other => panic!("{other:?}"),
    };
    let listed: usize = site.operate_on_all(Task::List).unwrap().into_iter().map(count).sum();
    assert_eq!(listed, TAKES, "takes are missed in silence");
}

#[test]
fn a_machine_that_is_rolled_back_with_its_memory_stops_counting_as_a_copy() {
    let [mut site, mut past] = [Site::new(2), Site::new(2)];
    site.record(3.0);
    past.record(3.0);
    site.begin_call("yard".parse().unwrap(), &[0, 1]);
    let saved = site.record(3.0);
    site.run(30.0);
    site.kill(0);
    site.relays[0] = past.relays.remove(0);
    site.run(2.0);
    for _ in 0..100 {
        let is_refilled = site.on_disk(0) == saved;
        assert!(is_refilled || !site.is_status_clean(), "the status is clean with one copy");
        site.run(0.2);
    }
    assert!(site.on_disk(0) == saved && site.is_status_clean());
}

#[test]
fn relays_that_die_while_the_catalog_is_in_reach_fail_no_read() {
    let mut site = Site::new(3);
    site.record(5.0);
    (0..2).for_each(|home| site.kill(home));
    site.run(10.0);
    assert_whole(&mut site);
}

#[test]
fn a_majority_of_empty_disks_does_not_pass_for_a_new_cluster() {
    let mut site = Site::new(3);
    site.record(3.0);
    site.kill_camera();
    site.kill(2);
    site.store = Default::default();
    site.replace_disks(&[0, 1]);
    site.run(10.0);
    assert!(site.operate(Task::List, "").is_err(), "a take is missed in silence");
    site.restore_catalog(&[1], &[0, 1, 2]);
    site.run(10.0);
    assert!(site.operate(Task::List, "").is_err(), "a take is missed in silence");
}

#[test]
fn the_status_says_when_it_last_inspected_the_archive_and_finds_a_loss_at_the_next_inspection() {
    let inspected_ms = |site: &mut Site| site.overview().status().archive_inspected_ms;
    let mut site = Site::with_archive(2);
    site.record(5.0);
    assert_eq!(inspected_ms(&mut site), None);
    site.run(120.0);
    let lost_ms = site.now.0 as u64 / 1000;
    site.archive.damage(&site.key.clone(), 30);
    site.run(600.0);
    let first_ms = inspected_ms(&mut site);
    assert!(first_ms.is_some_and(|it| it < lost_ms), "{first_ms:?}");
    // An auditor that starts inspects the archive anew, which counts only if that answers.
    for is_down in [true, false] {
        site.archive_down = is_down;
        site.start_all();
        site.run(60.0);
        assert_eq!(inspected_ms(&mut site) == first_ms, is_down);
    }
    assert!(inspected_ms(&mut site) > Some(lost_ms) && !site.is_status_clean());
}

#[test]
fn failures_that_outrun_repair_come_only_while_the_status_is_not_clean_and_lose_frames_aloud() {
    let mut site = Site::new(3);
    site.record(20.0);
    site.kill_camera();
    for relay in 0..3 {
        site.replace_disks(&[relay]);
        site.grant(Rate::mbps(0.01));
        site.run(1.0);
        assert!(!site.is_status_clean());
    }
    site.run(30.0);
    assert_missed_aloud(&mut site);
    assert!(site.overview().status().counts.lost_frames > 0);
}
