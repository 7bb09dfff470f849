//! What a relay is told of etcd's records, without an etcd.

use std::sync::Mutex;

use super::*;
use crate::relay::write_members;

/// Whether relay 1 had left in each list that it was given, and whether it was to await the stamps.
#[derive(Default)]
struct Told {
    has_left: Mutex<Vec<bool>>,
    awaits: Mutex<Vec<bool>>,
    members: Mutex<Vec<Member>>,
    is_draining: Mutex<bool>,
}

fn member(id: u32) -> Member {
    Member::new(RelayId(id), [10, 0, 0, 1].into(), vec![1], Rate::mbps(1e3))
}

impl Listed for Told {
    fn member(&self) -> Member {
        Member { draining: *self.is_draining.lock().unwrap(), ..member(0) }
    }

    fn set_members(&self, members: Vec<Member>) {
        self.has_left.lock().unwrap().extend(members.iter().map(|it| it.has_left));
        *self.members.lock().unwrap() = members;
    }

    fn await_stamps(&self, is_awaiting: bool) {
        self.awaits.lock().unwrap().push(is_awaiting);
    }

    fn set_etcd_trouble(&self, _: Option<String>) {}
}

fn membership(url: &str) -> (Membership, Arc<Told>) {
    recalling(url, None)
}

fn recalling(url: &str, last_known: Option<PathBuf>) -> (Membership, Arc<Told>) {
    let config = Config {
        urls: vec![url.parse().unwrap()],
        tls: Tls::default(),
        cluster: "c".into(),
        lease: Duration::from_secs(10),
        last_known,
    };
    let told = Arc::new(Told::default());
    (Membership::new(config, told.clone()).unwrap(), told)
}

fn record(has_left: bool) -> Record {
    let value = serde_json::to_vec(&Member { draining: has_left, has_left, ..member(1) }).unwrap();
    Record { key: "/c/members/1".into(), value, ..Record::default() }
}

#[test]
fn a_relay_hears_that_another_may_have_been_back_though_that_has_left_again_by_the_next_tick() {
    for has_missed_changes in [false, true] {
        let (mut membership, told) = membership("http://127.0.0.1:1");
        membership.on_record(&record(true), false);
        match has_missed_changes {
            true => membership.on_listing(&[record(true)]),
            false => {
                [false, true].into_iter().for_each(|it| membership.on_record(&record(it), false))
            }
        }
        assert_eq!(*told.has_left.lock().unwrap(), [false]);
        assert!(membership.list.has_left(RelayId(1)));
    }
}

#[test]
fn a_relay_that_has_left_too_does_not_believe_that_another_has_recorded_nothing_since() {
    for draining in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("members.jsonl");
        let left = parse_member(&record(true).value).unwrap();
        write_members(&path, &[Member { draining, ..member(0) }, left]).unwrap();
        let mut membership = recalling("http://127.0.0.1:1", Some(path)).0;
        membership.on_listing(&[record(true)]);
        assert_eq!(membership.list.has_left(RelayId(1)), !draining);
    }
}

#[test]
fn relays_that_drained_together_are_given_work_when_they_start_before_etcd() {
    for has_drained in [true, false] {
        let folder = tempfile::tempdir().unwrap();
        let start = || recalling("http://127.0.0.1:1", Some(folder.path().join("members.jsonl")));
        let (mut membership, told) = start();
        let draining = |id| Member { draining: true, ..member(id) };
        let lost = |id| Member { capacity: Rate::ZERO, is_lost: true, ..draining(id) };
        *told.is_draining.lock().unwrap() = has_drained;
        // Relay 2 ends its drain first, and relay 3 was lost before.
        for member in [draining(1), draining(2), lost(3), lost(2)] {
            membership.list.insert(member);
            assert!(membership.keep_list());
        }

        let (mut membership, told) = start();
        let members = told.members.lock().unwrap().clone();
        let working = Vec::from_iter(members.iter().filter(|it| !it.draining).map(|it| it.id.0));
        assert_eq!(working, if has_drained { vec![1, 2] } else { vec![0] });
        // One that etcd then lacks has still drained.
        membership.on_listing(&[]);
        let missing = membership.list.missing().map(|it| it.id.0).filter(|&id| id != 0);
        assert_eq!(Vec::from_iter(missing), [2, 3]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_stops_awaiting_the_stamps_of_an_etcd_that_is_down_or_silent() {
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    for port in [1, silent.local_addr().unwrap().port()] {
        let (membership, told) = membership(&format!("http://127.0.0.1:{port}"));
        let awaits = || told.awaits.lock().unwrap().clone();
        assert_eq!(awaits(), [true]);
        let stop = async {
            while awaits() != [true, false] {
                sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), membership.run(stop)).await.unwrap();
    }
}

/// A record and its key on the roll, as they are written at `revision`.
fn written(membership: &Membership, member: &Member, revision: i64) -> [Record; 2] {
    let Put { key, value, .. } = membership.roll_entry(member);
    let own = (format!("/c/members/{}", member.id).into(), serde_json::to_vec(member).unwrap());
    [own, (key, value)].map(|(key, value)| Record { key, value, revision })
}

fn gone(is_lost: bool) -> Member {
    Member { draining: true, capacity: Rate::ZERO, is_lost, ..member(1) }
}

fn left() -> Member {
    Member { has_left: true, ..gone(false) }
}

/// Starts with a last known list that has relay 0 and these, from before any revision.
fn knowing(others: &[Member]) -> Membership {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("members.jsonl");
    Roll::default().write(&path, &[&[member(0)], others].concat()).unwrap();
    recalling("http://127.0.0.1:1", Some(path)).0
}

/// Starts with such a list from an earlier release.
fn inheriting(others: &[Member]) -> Membership {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("members.jsonl");
    write_members(&path, &[&[member(0)], others].concat()).unwrap();
    recalling("http://127.0.0.1:1", Some(path)).0
}

/// Whether relay 1 is still listed, and due to be written back, long after this listing.
fn is_missed_after(mut membership: Membership, listing: &[Record]) -> bool {
    membership.on_listing(listing);
    membership.list.insert(member(0));
    (0..2 * FORGET_LEASES * TICKS_PER_LEASE).for_each(|_| _ = membership.list.tick());
    let is_listed = membership.list.members().len() == 2;
    assert_eq!(membership.list.to_keep(RelayId(0)).len(), usize::from(is_listed));
    is_listed
}

#[test]
fn the_roll_shows_who_is_lost_whatever_the_last_known_list_says() {
    for known in [&[][..], &[member(1)], &[gone(false)], &[gone(true)]] {
        for (last, is_lost) in [(member(1), true), (left(), false), (gone(true), false)] {
            let membership = knowing(known);
            let [_, on_roll] = written(&membership, &last, 5);
            assert_eq!(is_missed_after(membership, &[on_roll]), is_lost, "{known:?} {last:?}");
        }
        let mut membership = knowing(known);
        membership.on_listing(&written(&membership, &gone(true), 5));
        assert_eq!(membership.list.present(RelayId(1)), Some(&gone(true)));
    }
}

#[test]
fn a_relay_that_was_known_to_be_lost_is_still_missed_in_an_empty_etcd() {
    assert!(is_missed_after(knowing(&[gone(true)]), &[]));
    assert!(!is_missed_after(knowing(&[gone(false)]), &[]));
}

#[test]
fn a_relay_with_a_list_from_an_earlier_release_misses_the_lost_all_the_same() {
    let draining = Member { draining: true, ..member(1) };
    let handing_over = Member { is_handing_over: true, ..draining.clone() };
    for known in [&[][..], &[member(1)], &[gone(false)], &[gone(true)]] {
        for last in [&member(1), &handing_over] {
            assert!(is_missed_after(inheriting(known), &[on_roll(last, 5)]), "{known:?} {last:?}");
        }
        let mut membership = inheriting(known);
        membership.on_listing(&written(&membership, &gone(true), 5));
        assert_eq!(membership.list.present(RelayId(1)), Some(&gone(true)));
    }
    for known in [&[][..], &[member(1)]] {
        assert!(is_missed_after(inheriting(known), &[on_roll(&draining, 5)]), "{known:?}");
    }
    for known in [&[][..], &[gone(false)]] {
        for last in [left(), gone(true)] {
            let is_missed = is_missed_after(inheriting(known), &[on_roll(&last, 5)]);
            assert!(!is_missed, "{known:?} {last:?}");
        }
    }
    assert!(is_missed_after(inheriting(&[gone(true)]), &[]));
    assert!(!is_missed_after(inheriting(&[gone(false)]), &[]));
}

#[test]
fn an_etcd_from_a_snapshot_does_not_remove_a_relay_that_has_been_back_since() {
    for last in [left(), gone(true)] {
        let mut membership = knowing(&[]);
        let ([_, old], back) =
            (written(&membership, &last, 5), written(&membership, &member(1), 9));
        membership.on_listing(&back);
        assert!(is_missed_after(membership, &[old]));
    }
}

#[test]
fn a_relay_that_died_in_its_drain_is_missed_until_one_that_saw_the_drain_has_forgotten_it() {
    let draining = Member { draining: true, ..member(1) };
    let on_roll = || [written(&knowing(&[]), &draining, 5).into_iter().last().unwrap()];
    assert!(is_missed_after(knowing(&[]), &on_roll()));
    assert!(is_missed_after(knowing(&[member(1)]), &on_roll()));

    let mut witness = knowing(&[gone(false)]);
    witness.on_listing(&on_roll());
    witness.list.insert(member(0));
    assert!(witness.roll_lacks().is_empty());
    (0..=FORGET_LEASES * TICKS_PER_LEASE).for_each(|_| _ = witness.list.tick());
    let [(Put { key, value, .. }, 5)] = <[_; 1]>::try_from(witness.roll_lacks()).unwrap() else {
        panic!("it would replace a later key");
    };
    assert!(!is_missed_after(knowing(&[]), &[Record { key, value, revision: 6 }]));
}

/// Starts again after it has seen this listing.
fn restarted_after(listing: &[Record]) -> Membership {
    let folder = tempfile::tempdir().unwrap();
    let start = || recalling("http://127.0.0.1:1", Some(folder.path().join("members.jsonl"))).0;
    let mut first = start();
    first.on_listing(listing);
    assert!(first.keep_list());
    start()
}

fn on_roll(member: &Member, revision: i64) -> Record {
    written(&knowing(&[]), member, revision).into_iter().last().unwrap()
}

/// A record as an earlier release writes it.
fn alone(member: &Member, revision: i64) -> Record {
    written(&knowing(&[]), member, revision).into_iter().next().unwrap()
}

/// The entries that it would write, as of revision 20.
fn mended(membership: &Membership) -> Vec<Record> {
    let mends = membership.roll_mends().into_iter().map(|it| it.0);
    let puts = mends.chain(membership.roll_lacks().into_iter().map(|it| it.0));
    let puts = puts.filter(|it| it.key.ends_with(b"/1"));
    puts.map(|Put { key, value, .. }| Record { key, value, revision: 20 }).collect()
}

#[test]
fn a_removal_from_before_a_relays_return_is_not_believed_after_a_restart_either() {
    let back = || restarted_after(&[alone(&member(1), 9)]);
    for last in [left(), gone(true)] {
        assert!(is_missed_after(back(), &[on_roll(&last, 5)]));
        assert!(is_missed_after(inheriting(&[member(1)]), &[on_roll(&last, 5)]));
        assert!(!is_missed_after(back(), &[on_roll(&last, 10)]));

        let mut witness = back();
        witness.on_listing(&[on_roll(&last, 5)]);
        assert!(is_missed_after(knowing(&[]), &mended(&witness)), "to one that joins later");
    }
    assert!(is_missed_after(back(), &[alone(&left(), 5), on_roll(&left(), 5)]));
}

#[test]
fn the_roll_is_mended_after_the_records_of_an_earlier_release() {
    let ended = Record { key: "/c/members/1".into(), revision: 10, ..Record::default() };
    let draining = Member { draining: true, ..member(1) };
    for (entry, record, is_lost) in [
        (gone(true), member(1), true),
        (left(), member(1), true),
        (member(1), gone(true), false),
        (member(1), gone(false), false),
        (member(1), left(), false),
        (member(1), draining, false),
    ] {
        let mut watching = knowing(&[]);
        watching.on_listing(&[on_roll(&entry, 5)]);
        [&alone(&record, 9), &ended].into_iter().for_each(|it| watching.on_record(it, false));
        let mut starting = knowing(&[]);
        starting.on_listing(&[alone(&record, 9), on_roll(&entry, 5)]);
        for mut membership in [watching, starting] {
            let entries = mended(&membership);
            assert_eq!(entries.len(), 1, "{entry:?} {record:?}");
            assert_eq!(is_missed_after(knowing(&[]), &entries), is_lost, "{entry:?} {record:?}");
            membership.on_record(&entries[0], false);
            assert!(mended(&membership).is_empty());
        }
    }
}

#[test]
fn a_removal_that_only_an_earlier_release_has_seen_outlasts_the_upgrade() {
    let listing =
        |left_at| [alone(&Member { id: RelayId(0), ..left() }, left_at), on_roll(&member(1), 5)];
    assert!(!is_missed_after(inheriting(&[]), &listing(9)));
    assert!(is_missed_after(inheriting(&[]), &listing(3)), "it may never have known that one");
    assert!(is_missed_after(inheriting(&[member(1)]), &listing(9)));
    assert!(is_missed_after(knowing(&[]), &listing(9)));

    for (running_since, is_missed) in [(3, false), (9, true)] {
        let mut membership = inheriting(&[]);
        membership.on_listing(&[alone(&member(2), running_since), on_roll(&member(1), 5)]);
        assert_eq!(membership.list.has(RelayId(1)), is_missed);
    }

    let mut upgraded = inheriting(&[]);
    upgraded.on_listing(&listing(9));
    let entries = mended(&upgraded);
    assert_eq!(entries.len(), 1);
    assert!(!is_missed_after(knowing(&[]), &entries));
    assert!(is_missed_after(knowing(&[member(1)]), &entries), "that is no proof of a removal");
}

/// It finds just the same if that relay was added, and lost, while it was down.
#[test]
#[should_panic(expected = "a deleted relay is back")]
fn known_issue_a_deletion_that_no_upgraded_relay_saw_is_undone_if_all_stop_for_the_upgrade() {
    let is_missed = is_missed_after(inheriting(&[]), &[on_roll(&member(1), 5)]);
    assert!(!is_missed, "a deleted relay is back");
}

#[test]
fn a_relay_that_was_still_handing_over_is_missed_unless_it_has_said_that_it_is_done() {
    let handing_over = Member { draining: true, is_handing_over: true, ..member(1) };
    let ended = || Record { key: "/c/members/1".into(), revision: 7, ..Record::default() };
    for (last, is_lost) in [(handing_over.clone(), true), (left(), false)] {
        let mut watching = knowing(&[member(1)]);
        let records = [written(&watching, &handing_over, 5), written(&watching, &last, 6)];
        records.iter().flatten().chain([&ended()]).for_each(|it| watching.on_record(it, false));
        (0..2 * FORGET_LEASES * TICKS_PER_LEASE).for_each(|_| _ = watching.list.tick());
        assert_eq!(watching.list.has(RelayId(1)), is_lost);

        for known in [&[][..], &[member(1)], std::slice::from_ref(&handing_over), &[gone(false)]] {
            assert_eq!(is_missed_after(knowing(known), &records[1][1..]), is_lost, "{known:?}");
        }
    }
    assert!(is_missed_after(knowing(&[handing_over]), &[]), "in an etcd that has lost its data");
}
