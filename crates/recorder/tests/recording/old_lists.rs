//! Relays whose member lists lack some who have recorded.

use panorelay_reader::{AdminError, Task};

use crate::checks::{assert_missed_aloud, assert_whole};
use crate::site::{OPERATOR, Site};

/// Starts a relay again, with the first so many members as its list.
fn start_knowing(site: &mut Site, relay: usize, members: usize) {
    site.start_unlisted(relay);
    site.give_list(relay, members);
}

/// Some of so many relays know only the first three. The last two save a take of the yard, out of
/// reach of the others and the operator.
fn saved_by_newcomers(relays: usize, old_lists: &[usize]) -> Site {
    let mut site = Site::new(relays);
    site.run(3.0);
    site.finish();
    old_lists.iter().for_each(|&relay| start_knowing(&mut site, relay, 3));
    site.run(10.0);
    site.apart = (0..relays - 2).collect();
    site.begin_call("yard".parse().unwrap(), &[relays - 2, relays - 1]);
    site.run(8.0);
    site.finish();
    assert!(site.saved().len() > 150);
    site.apart.push(OPERATOR);
    site
}

#[test]
fn a_reader_asks_the_members_that_its_entry_has_not_heard_of() {
    let mut site = saved_by_newcomers(5, &[0]);
    assert_missed_aloud(&mut site);
    site.apart.clear();
    site.cuts = (0..3).flat_map(|old| [[old, 3], [old, 4]]).collect();
    assert!(site.verify().is_whole());
}

#[test]
fn relays_without_etcd_do_not_answer_for_one_that_may_have_a_new_partner() {
    assert_missed_aloud(&mut saved_by_newcomers(4, &[0, 1]));
}

#[test]
fn a_read_does_without_one_relay_if_another_than_its_entry_reaches_the_catalog() {
    let mut site = Site::new(3);
    site.run(3.0);
    site.finish();
    (0..3).for_each(|relay| start_knowing(&mut site, relay, 3));
    site.run(10.0);
    assert_whole(&mut site);
    site.kill(2);
    site.relays[0].catalog_down = true;
    assert_whole(&mut site);
}

#[test]
fn a_new_disk_does_not_answer_for_a_member_that_it_hears_of_only_once_that_is_lost() {
    let mut site = Site::new(3);
    site.run(3.0);
    site.finish();
    site.apart = vec![0];
    site.begin_call("yard".parse().unwrap(), &[1, 2]);
    site.run(8.0);
    site.finish();
    site.kill(2);
    site.wipe(1);
    site.apart.clear();
    start_knowing(&mut site, 1, 2);
    site.run(10.0);
    site.list_as_gone(2);
    site.run(1.0);
    assert_missed_aloud(&mut site);
}

#[test]
fn two_relays_that_are_added_while_no_other_reaches_etcd_are_missed_aloud() {
    let mut site = saved_by_newcomers(5, &[0, 1, 2]);
    assert_missed_aloud(&mut site);
    site.relays[..3].iter_mut().for_each(|relay| relay.catalog_down = true);
    assert!(matches!(site.operate(Task::List, ""), Err(AdminError::NoCatalog(_))));
}

#[test]
fn an_old_list_does_not_bring_back_a_relay_that_the_entry_has_seen_removed() {
    let mut site = Site::new(4);
    site.run(3.0);
    site.finish();
    site.kill(3);
    site.remove_from_catalog(3);
    start_knowing(&mut site, 0, 3);
    start_knowing(&mut site, 1, 4);
    start_knowing(&mut site, 2, 3);
    site.run(10.0);
    assert!(site.listing().silent.is_empty());
    assert_whole(&mut site);
}
