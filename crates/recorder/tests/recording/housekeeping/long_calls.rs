//! Erasing a call's takes costs as much for each, however many it has.

use std::collections::BTreeMap;

use panorelay_proto::recording::Extent;
use panorelay_proto::unit::TakeId;
use panorelay_reader::{AdminError, Finding, Request, TakeName, Task};

use super::SIZES;
use crate::site::Site;

/// Three relays that hold so many takes of one recording, and what an expiry would delete of each.
fn recorded(takes: usize) -> (Site, BTreeMap<TakeName, Extent>) {
    let mut site = super::recorded(takes);
    site.run(10.0);
    let listing = site.listing();
    let kept = listing.kept().map(|it| &it.manifest).filter(|it| it.take.id.0 >= 1000);
    let due = kept.map(|it| (TakeName::of(&it.key()), Extent::Known { frames: it.saved.len() }));
    (site, due.collect())
}

fn kept(site: &mut Site) -> Vec<u64> {
    site.listing().kept().map(|it| it.manifest.take.id.0).filter(|&it| it >= 1000).collect()
}

/// For each take, how many the relays list for a deletion, and how many bytes they read of the catalog.
fn cost(
    takes: usize,
    request: impl FnOnce(Request, BTreeMap<TakeName, Extent>) -> Request,
) -> [usize; 2] {
    let (mut site, due) = recorded(takes);
    (site.found_by_operator, site.catalog_bytes_read) = (0, 0);
    let findings = site.operate_with(Task::Delete, |it| request(it, due)).unwrap();
    let cost = [site.found_by_operator, site.catalog_bytes_read].map(|it| it / takes);
    assert!(findings.iter().filter(|it| matches!(it, Finding::Deleted { .. })).count() >= takes);
    assert_eq!(kept(&mut site), [0; 0]);
    cost
}

#[track_caller]
fn assert_does_not_grow([few, many]: [[usize; 2]; 2]) {
    assert!(few.iter().all(|&it| it > 0), "nothing was counted");
    assert!(few.iter().zip(many).all(|(&few, many)| 2 * many <= 3 * few), "{few:?}, then {many:?}");
}

#[test]
fn an_expiry_of_ten_times_the_takes_reads_no_more_for_each() {
    assert_does_not_grow(SIZES.map(|takes| cost(takes, |it, expiring| Request { expiring, ..it })));
}

#[test]
fn a_deletion_of_ten_times_the_takes_reads_no_more_for_each() {
    assert_does_not_grow(SIZES.map(|takes| cost(takes, |it, _| it)));
}

#[test]
fn an_expiry_keeps_a_take_that_has_grown_and_one_that_it_does_not_name_and_goes_on() {
    let (mut site, mut expiring) = recorded(5);
    let names = Vec::from_iter(expiring.keys().copied());
    expiring.insert(names[1], Extent::Known { frames: 1 });
    expiring.remove(&names[3]);
    expiring.insert(TakeName::number(TakeId(999)), Extent::Known { frames: 1 });
    let outcome = site.operate_with(Task::Delete, |it| Request { expiring, ..it });
    let Err(AdminError::NotExpired(errors)) = outcome else { panic!("{outcome:?}") };
    assert!(matches!(&errors[..], [AdminError::NotDeleted(key, _)] if key.take == names[1].take));
    assert_eq!(kept(&mut site), [1001, 1003]);
}

#[test]
fn a_read_of_ten_times_the_named_takes_lists_no_more_for_each_and_keeps_their_order() {
    assert_does_not_grow(SIZES.map(|takes| {
        let (mut site, due) = recorded(takes);
        let mut in_turn = Vec::from_iter(due.into_keys().rev());
        in_turn.insert(3, TakeName::number(TakeId(999)));
        (site.found_by_operator, site.catalog_bytes_read) = (0, 0);
        let named = |it| Request {
            named: in_turn.iter().copied().collect(),
            in_turn: in_turn.clone(),
            ..it
        };
        let (mut listed, mut read) = (Vec::new(), Vec::new());
        for finding in site.operate_with(Task::Fetch, named).unwrap() {
            match finding {
                Finding::Listed(listing) => listed.push(listing.takes.len()),
                Finding::Read(it) if it.is_whole() => {
                    read.push((listed.len(), TakeName::of(&it.manifest.key())))
                }
                _ => {}
            }
        }
        assert_eq!((listed.remove(3), listed), (0, vec![1; takes]));
        assert!(read.into_iter().eq((1..).zip(in_turn).filter(|it| it.0 != 4)));
        [site.found_by_operator, site.catalog_bytes_read].map(|it| it / takes)
    }));
}

#[test]
#[should_panic(expected = "takes are erased one by one")]
fn known_issue_a_deletion_waits_for_each_of_its_takes_in_turn() {
    let [few, many] = SIZES.map(|takes| {
        let (mut site, _) = recorded(takes);
        let began = site.now;
        site.operate(Task::Delete, "").unwrap();
        (site.now - began).as_secs()
    });
    assert!(many < 5.0 * few, "takes are erased one by one: {few} s, then {many} s");
}

#[test]
#[should_panic(expected = "every tombstone is kept")]
fn known_issue_a_relay_without_an_archive_loads_every_tombstone() {
    let (mut site, _) = recorded(SIZES[0]);
    site.operate(Task::Delete, "").unwrap();
    site.run(60.0);
    assert!(site.takes_on(0).len() < SIZES[0], "every tombstone is kept");
}
