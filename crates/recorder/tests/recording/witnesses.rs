//! After the catalog's store has restarted, reads need witnesses that it is no old copy, and no more than that.

use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::units::TimeDelta;
use panorelay_recorder::{ArchiveMode, Redundancy};

use crate::checks::{assert_whole, lists_all_that_is_saved};
use crate::site::Site;
use crate::zones::placed;

/// The store stops for so long, and starts again.
fn restart_store(site: &mut Site, seconds: f64) {
    site.catalog_down = true;
    site.run(seconds);
    site.store.restart();
    site.catalog_down = false;
}

/// Nine relays in three zones, of which one in each is down. A call is being saved.
fn fleet() -> Site {
    let mut site = placed(9, Redundancy::Three, |it| it.zone = (it.id.0 % 3).to_string());
    site.run(3.0);
    (6..9).for_each(|relay| site.kill(relay));
    site.run(1.0);
    site
}

#[track_caller]
fn assert_doubted(site: &mut Site) {
    let doubt = site.listing().doubt(None).expect("the listing succeeds");
    assert!(doubt.contains("catalog accept-loss"), "{doubt}");
    assert!(!site.is_status_clean());
}

#[test]
fn dead_bystanders_fail_no_read_through_rolling_restarts_of_all_others_and_elections() {
    let mut site = fleet();
    for has_elections in [false, true] {
        for relay in 0..6 {
            site.kill(relay);
            site.run(12.0);
            if has_elections {
                restart_store(&mut site, 2.0);
            }
            assert!(lists_all_that_is_saved(&mut site), "relay {relay} is down");
            site.start(relay);
            assert!(lists_all_that_is_saved(&mut site), "relay {relay} is back");
        }
    }
    assert_whole(&mut site);
}

#[test]
fn dead_bystanders_fail_no_read_after_all_others_were_down_while_the_store_ran() {
    let mut site = fleet();
    site.record(2.0);
    (0..6).for_each(|relay| site.kill(relay));
    site.run(600.0);
    site.start(0);
    assert!(lists_all_that_is_saved(&mut site));
}

#[test]
fn dead_bystanders_fail_no_read_after_all_others_were_cut_off_from_a_store_that_ran() {
    let mut site = fleet();
    site.catalog_down = true;
    site.run(60.0);
    site.catalog_down = false;
    assert!(lists_all_that_is_saved(&mut site));
}

#[test]
fn relays_that_die_in_an_election_fail_no_read() {
    let mut site = Site::new(4);
    site.record(3.0);
    (0..2).for_each(|relay| site.kill(relay));
    restart_store(&mut site, 3.0);
    assert!(lists_all_that_is_saved(&mut site));
}

#[test]
fn after_a_long_outage_reads_fail_until_enough_disks_return_or_their_loss_is_accepted() {
    let accept = Site::accept_losses;
    let start_two = |site: &mut Site| (6..8).for_each(|relay| site.start(relay));
    for mend in [accept, start_two] {
        let mut site = fleet();
        restart_store(&mut site, 12.0);
        assert_doubted(&mut site);
        mend(&mut site);
        site.run(1.0);
        assert_whole(&mut site);
        // The verdict outlasts restarts and elections.
        (0..6).for_each(|relay| site.start(relay));
        (6..9).for_each(|relay| site.kill(relay));
        site.run(1.0);
        restart_store(&mut site, 2.0);
        assert!(lists_all_that_is_saved(&mut site));
    }
}

#[test]
fn neither_an_election_nor_a_restart_ends_a_doubt() {
    let mut site = fleet();
    restart_store(&mut site, 12.0);
    site.run(10.0);
    restart_store(&mut site, 1.0);
    assert_doubted(&mut site);
    (0..6).for_each(|relay| site.start(relay));
    assert_doubted(&mut site);
}

#[test]
fn a_zone_that_dies_in_a_long_outage_of_the_store_fails_no_read() {
    for zones in [2, 3] {
        let mut site =
            placed(2 * zones, Redundancy::Three, |it| it.zone = (it.id.0 / 2).to_string());
        site.run(5.0);
        (0..2).for_each(|home| site.kill(home));
        site.set_homes(&[2, 2 * zones - 1]);
        restart_store(&mut site, 12.0);
        assert!(lists_all_that_is_saved(&mut site));
        site.run(2.0);
        let before = site.saved().len();
        site.run(20.0);
        assert_eq!(site.saved().len() > before, zones == 3);
        assert_whole(&mut site);
    }
}

/// The store is put back to before a call that relays 0 and 1 have saved, and those are down.
fn with_old_copy(mut site: Site, absent: usize) -> Site {
    site.record(3.0);
    site.kill(absent);
    let copy = site.store.clone();
    site.begin_call("yard".parse().unwrap(), &[0, 1]);
    assert!(!site.record(1.0).is_empty());
    (0..2).for_each(|home| site.kill(home));
    site.store = copy;
    site.start(absent);
    site
}

#[test]
fn a_relay_that_comes_back_on_a_new_disk_is_no_witness() {
    let mut site = with_old_copy(Site::new(3), 2);
    site.replace_disks(&[0, 1]);
    for _ in 0..2 {
        site.run(10.0);
        assert_doubted(&mut site);
        site.start_all();
    }
}

#[test]
fn a_new_relay_in_another_zone_is_no_witness() {
    let site = Site::prepared(4, |site| site.members = site.members[..3].into());
    let mut site = with_old_copy(site, 2);
    let mut newcomer = site.members[2].clone();
    (newcomer.id.0, newcomer.recorder_port, newcomer.zone) = (3, 3, "b".into());
    site.set_members(site.members.iter().cloned().chain([newcomer]).collect());
    site.start(3);
    site.run(10.0);
    assert_doubted(&mut site);
}

#[test]
fn a_witness_that_was_cut_off_from_the_store_enters_what_it_got_meanwhile() {
    for is_new_call in [false, true] {
        let mut site = placed(3, Redundancy::Three, |it| it.zone = (it.id.0 / 2).to_string());
        site.run(3.0);
        site.relays[2].catalog_down = true;
        let copy = site.store.clone();
        if is_new_call {
            site.begin_call("yard".parse().unwrap(), &[0, 1]);
        }
        site.run(12.0);
        site.kill_camera();
        (0..2).for_each(|home| site.kill(home));
        site.store = copy;
        site.relays[2].catalog_down = false;
        assert!(!site.saved().is_empty() && lists_all_that_is_saved(&mut site), "{is_new_call}");
        assert_whole(&mut site);
    }
}

#[test]
fn a_relay_that_followed_the_store_waits_for_others_that_can_tell_an_old_copy() {
    let mut site = Site::new(3);
    site.record(3.0);
    site.relays[2].catalog_down = true;
    let copy = site.store.clone();
    site.begin_call("yard".parse().unwrap(), &[0, 1]);
    site.record(1.0);
    site.store = copy;
    (0..3).for_each(|relay| site.relays[relay].catalog_down = relay != 2);
    site.run(2.0);
    assert!(site.overview().status().doubt.is_some());
    (0..2).for_each(|relay| site.relays[relay].catalog_down = false);
    assert!(lists_all_that_is_saved(&mut site));
}

#[test]
fn a_second_rebuild_accepts_no_loss() {
    let mut site = Site::new(3);
    site.record(3.0);
    site.lose_catalog();
    site.replace_disks(&[0, 1]);
    for _ in 0..3 {
        site.run(10.0);
        assert_doubted(&mut site);
        site.rebuild_catalog();
    }
    site.run(10.0);
    site.accept_losses();
    assert_whole(&mut site);
}

/// Relays 0 and 1 have saved a call and are down.
fn without_first_relays(archive_mode: ArchiveMode) -> Site {
    let mut site = Site::prepared(4, |site| {
        (site.members, site.archive_mode) = (site.members[..2].into(), archive_mode);
    });
    site.record(3.0);
    (0..2).for_each(|relay| site.kill(relay));
    site
}

/// Relays 2 and 3 join, and a camera begins to save to them.
fn join_and_film(site: &mut Site) {
    let newcomer =
        |id| Member { id: RelayId(id), recorder_port: id as u16, ..site.members[0].clone() };
    site.set_members(site.members.iter().cloned().chain([2, 3].map(newcomer)).collect());
    (2..4).for_each(|relay| site.start(relay));
    site.begin_call("yard".parse().unwrap(), &[2, 3]);
}

#[test]
fn new_disks_confirm_nothing_until_an_older_one_has_run_beside_them_or_those_are_given_up() {
    for mend in [Site::start, Site::remove_from_catalog] {
        let mut site = without_first_relays(ArchiveMode::Off);
        join_and_film(&mut site);
        for _ in 0..2 {
            site.run(10.0);
            assert!(site.saved().is_empty() && !site.held_twice().is_empty());
            assert_eq!(site.overview().status().unnoted, [2, 3].map(RelayId).into());
            assert!(!site.is_status_clean());
            (2..4).for_each(|relay| site.start(relay));
        }
        mend(&mut site, 0);
        assert_eq!(site.record(5.0), (0..site.frames).into());
        assert!(site.overview().status().unnoted.is_empty());
    }
}

#[test]
fn new_disks_under_old_numbers_wait_for_an_older_one_too() {
    let mut site = Site::new(4);
    site.record(3.0);
    (2..4).for_each(|relay| site.kill(relay));
    site.replace_disks(&[0, 1]);
    site.begin_call("yard".parse().unwrap(), &[0, 1]);
    site.run(10.0);
    assert!(site.saved().is_empty(), "frames are confirmed unseen");
    site.start(2);
    assert_eq!(site.record(5.0), (0..site.frames).into());
}

#[test]
fn a_disk_that_dies_as_the_first_frame_of_new_ones_is_confirmed_can_tell_an_older_copy() {
    let mut site = without_first_relays(ArchiveMode::Off);
    let (copy, first) = (site.store.clone(), site.members.clone());
    join_and_film(&mut site);
    site.run(5.0);
    site.start(0);
    while site.saved().is_empty() {
        site.run(0.01);
    }
    site.kill_camera();
    (0..4).for_each(|relay| site.kill(relay));
    (site.store, site.members) = (copy, first);
    site.start_all();
    site.run(10.0);
    assert_eq!(site.overview().status().awaited, [2, 3].map(RelayId).into());
}

/// Relays 0 and 1 stop, and the store is copied. They may then be given up, and two relays join and save a call before
/// they stop too. The store and the member list are put back, and no relay runs yet.
fn put_back_to_before_newcomers(archive_mode: ArchiveMode, do_join: bool) -> Site {
    let mut site = without_first_relays(archive_mode);
    let (copy, first) = (site.store.clone(), site.members.clone());
    if do_join {
        (0..2).for_each(|relay| site.remove_from_catalog(relay));
        join_and_film(&mut site);
        assert!(!site.record(3.0).is_empty());
        site.run(10.0);
        (2..4).for_each(|relay| site.kill(relay));
    }
    (site.store, site.members) = (copy, first);
    site
}

#[test]
#[should_panic(expected = "a take is missed in silence")]
fn known_issue_an_old_copy_of_the_catalog_hides_relays_that_joined_unseen() {
    let mut site = put_back_to_before_newcomers(ArchiveMode::Off, true);
    site.start_all();
    assert!(site.listing().may_hide_takes(), "a take is missed in silence");
}

/// After a plain power cut reads must succeed, so no rule can fail them in the other case.
#[test]
fn relays_that_joined_unseen_leave_the_survivors_with_just_what_a_power_cut_does() {
    let [power_cut, put_back] = [false, true].map(|do_join| {
        let site = put_back_to_before_newcomers(ArchiveMode::Off, do_join);
        let disks = [0, 1].map(|relay| format!("{:?}", site.relays[relay].disk));
        (Vec::from_iter(site.store.entries().cloned()), site.members.clone(), disks)
    });
    assert!(power_cut == put_back);
}

#[test]
fn the_archive_gives_a_read_the_takes_of_relays_that_joined_unseen() {
    let mut site = put_back_to_before_newcomers(ArchiveMode::Durable, true);
    site.start_all();
    assert!(lists_all_that_is_saved(&mut site));
    assert!(site.verify().present.covers(&site.saved()));
}

/// Relay 2 is cut off for five seconds, in which relays 0 and 1 die and the store restarts. If `is_put_back`, those two
/// first save a call, and the store is a copy from before that.
fn short_break(is_put_back: bool) -> Site {
    let mut site = Site::with_two_copies(3);
    site.record(3.0);
    (site.relays[2].catalog_down, site.apart) = (true, vec![2]);
    let (copy, until) = (site.store.clone(), site.now + TimeDelta::secs(5.0));
    if is_put_back {
        site.begin_call("yard".parse().unwrap(), &[0, 1]);
        assert!(!site.record(0.5).is_empty());
    }
    (0..2).for_each(|relay| site.kill(relay));
    site.run((until - site.now).as_secs());
    (site.store, site.relays[2].catalog_down, site.apart) = (copy, false, Vec::new());
    site
}

#[test]
#[should_panic(expected = "a take is missed in silence")]
fn known_issue_a_copy_that_is_put_back_within_ten_seconds_hides_takes() {
    let mut site = short_break(true);
    site.run(10.0);
    assert!(site.listing().may_hide_takes(), "a take is missed in silence");
}

/// After so short a restart reads must succeed, so no rule can fail them in the other case.
#[test]
fn a_copy_that_is_put_back_within_ten_seconds_leaves_the_survivor_with_just_what_a_restart_does() {
    let [restart, put_back] = [false, true].map(|is_put_back| {
        let mut site = short_break(is_put_back);
        site.run(10.0);
        (Vec::from_iter(site.store.entries().cloned()), format!("{:?}", site.relays[2].disk))
    });
    assert!(restart == put_back);
}

#[test]
fn reads_fail_while_two_relays_use_another_catalog_until_one_is_back_or_given_up() {
    for mend in [Site::start, Site::remove_from_catalog] {
        let mut site = Site::new(4);
        site.record(3.0);
        for relay in 0..2 {
            assert!(lists_all_that_is_saved(&mut site));
            site.kill(relay);
            let ops = site.overview().note_elsewhere(&[RelayId(relay as u32)].into()).unwrap();
            site.store.transact(&ops).unwrap();
            site.run(10.0);
        }
        assert!(site.listing().doubt(None).unwrap().contains("use another catalog"));
        assert!(!site.is_status_clean());
        mend(&mut site, 0);
        site.run(2.0);
        assert!(lists_all_that_is_saved(&mut site));
    }
}
