//! What the catalog still gets wrong. Each test asserts what should happen, and is expected to fail.

use panorelay_proto::recording::Manifest;
use panorelay_proto::take::Take;
use panorelay_proto::unit::TakeId;
use panorelay_reader::{Finding, Task};

use crate::ages::store;
use crate::checks::honest_read;
use crate::site::{Site, take};

#[test]
#[should_panic(expected = "saved frames are missing in silence")]
fn known_issue_a_catalog_that_is_restored_without_a_rebuild_is_short_while_all_who_know_are_down() {
    let mut site = Site::new(3);
    site.run(3.0);
    site.kill(2);
    let backup = site.store.clone();
    site.record(10.0);
    (0..2).for_each(|home| site.kill(home));
    site.store = backup;
    site.start(2);
    site.run(10.0);
    honest_read(&mut site);
}

#[test]
#[should_panic(expected = "takes are missed in silence")]
fn known_issue_takes_that_are_imported_without_a_rebuild_are_not_listed_at_first() {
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
#[should_panic(expected = "the status is clean with one copy")]
fn known_issue_a_machine_that_is_rolled_back_with_its_memory_still_counts_as_a_copy() {
    let [mut site, mut past] = [Site::new(2), Site::new(2)];
    site.record(3.0);
    past.record(3.0);
    site.begin_call("yard".parse().unwrap(), &[0, 1]);
    let saved = site.record(3.0);
    site.run(30.0);
    site.kill(0);
    site.relays[0] = past.relays.remove(0);
    site.run(600.0);
    let is_refilled = site.on_disk(0) == saved;
    assert!(is_refilled || !site.is_status_clean(), "the status is clean with one copy");
}

#[test]
#[should_panic(expected = "the camera stays")]
fn known_issue_a_camera_stays_with_two_homes_that_alone_cannot_reach_the_catalog() {
    let mut site = Site::new(4);
    site.run(2.0);
    (0..2).for_each(|home| site.relays[home].catalog_down = true);
    site.run(1.0);
    let before = site.saved();
    let goes_on = (0..600).any(|_| {
        site.run(0.1);
        site.stuck_home().is_some() || site.saved() != before
    });
    assert!(goes_on, "the camera stays, and nothing is confirmed");
}
