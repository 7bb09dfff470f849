//! Relays whose member lists lack some who have recorded.

use panorelay_recorder::{Finding, Listing, Task};

use crate::new_disks::list_as_lost;
use crate::site::Site;

fn list(site: &mut Site) -> Listing {
    match site.operate(Task::List, "read").unwrap().remove(0) {
        Finding::Listed(listing) => listing,
        other => panic!("{other:?}"),
    }
}

/// Starts a relay again, with the first so many members as its list.
fn start_knowing(site: &mut Site, relay: usize, members: usize, is_old: bool) {
    site.start_unlisted(relay);
    let recorder = site.relays[relay].recorder.as_mut().unwrap();
    recorder.set_members(site.members[..members].into());
    recorder.set_list_is_old(is_old);
}

/// Some of so many relays know only the first three. The last two save a take of the yard, out of
/// reach of the others and the operator.
fn saved_by_newcomers(relays: usize, old_lists: &[usize]) -> Site {
    let mut site = Site::new(relays);
    site.run(3.0);
    site.finish();
    old_lists.iter().for_each(|&relay| start_knowing(&mut site, relay, 3, true));
    site.run(10.0);
    site.apart = (0..relays - 2).collect();
    site.begin_call("yard".parse().unwrap(), &[relays - 2, relays - 1]);
    site.run(8.0);
    site.finish();
    assert!(site.saved().len() > 150);
    site.apart.push(crate::site::OPERATOR);
    site
}

#[track_caller]
fn assert_misses_the_take_aloud(site: &mut Site) {
    let listing = list(site);
    assert!(listing.takes.is_empty());
    assert!(listing.may_hide_takes(), "a saved take is left out in silence");
}

#[test]
fn a_reader_asks_the_members_that_its_entry_has_not_heard_of() {
    let mut site = saved_by_newcomers(5, &[0]);
    assert_misses_the_take_aloud(&mut site);
    site.apart.clear();
    site.cuts = (0..3).flat_map(|old| [[old, 3], [old, 4]]).collect();
    assert!(site.verify().is_whole());
    assert_eq!(list(&mut site).answered.len(), 5);
}

#[test]
fn relays_without_etcd_do_not_answer_for_one_that_may_have_a_new_partner() {
    assert_misses_the_take_aloud(&mut saved_by_newcomers(4, &[0, 1]));
}

#[test]
fn reads_need_no_etcd_while_all_answer_and_do_without_one_relay_if_another_follows_it() {
    let mut site = Site::new(3);
    site.spread();
    site.run(3.0);
    site.finish();
    (0..3).for_each(|relay| start_knowing(&mut site, relay, 3, true));
    site.run(10.0);
    assert!(!list(&mut site).may_hide_takes());
    site.kill(2);
    site.relays[1].recorder.as_mut().unwrap().set_list_is_old(false);
    assert!(!list(&mut site).may_hide_takes());
}

#[test]
fn a_new_disk_does_not_answer_for_a_member_that_it_hears_of_only_once_that_is_lost() {
    let mut site = Site::new(3);
    site.spread();
    site.run(3.0);
    site.finish();
    site.apart = vec![0];
    site.begin_call("yard".parse().unwrap(), &[1, 2]);
    site.run(8.0);
    site.finish();
    site.kill(2);
    site.wipe(1);
    site.apart.clear();
    start_knowing(&mut site, 1, 2, false);
    site.run(10.0);
    list_as_lost(&mut site, 2);
    site.run(1.0);
    assert_misses_the_take_aloud(&mut site);
}

/// To those three and the reader, that is a cluster whose etcd is down, from which reads must go on.
#[test]
#[should_panic(expected = "a saved take is left out in silence")]
fn known_issue_two_relays_that_are_added_while_no_other_reaches_etcd_are_not_missed() {
    assert_misses_the_take_aloud(&mut saved_by_newcomers(5, &[0, 1, 2]));
}

#[test]
fn an_old_list_does_not_bring_back_a_relay_that_the_entry_has_seen_removed() {
    let mut site = Site::new(4);
    site.run(3.0);
    site.finish();
    site.kill(3);
    start_knowing(&mut site, 0, 3, false);
    start_knowing(&mut site, 1, 4, true);
    start_knowing(&mut site, 2, 3, false);
    site.run(10.0);
    let listing = list(&mut site);
    assert_eq!((listing.answered.len(), listing.silent.len()), (3, 0));
}
