//! When a relay may go.

use panorelay_catalog::{Drain, State};

use crate::cluster::Cluster;

fn run_until_drained(cluster: &mut Cluster, relay: usize) {
    for _ in 0..500 {
        if cluster.relays[relay].catalog.drain() == Drain::Done {
            return cluster.kill(relay);
        }
        cluster.run(0.01);
    }
    panic!("relay {relay} stays {:?}", cluster.relays[relay].catalog.drain());
}

#[test]
fn two_holders_that_drain_at_once_leave_two_copies_even_of_unconfirmed_frames() {
    let mut cluster = Cluster::new("aaaa");
    let mut take = cluster.record("hall", [0, 1]);
    cluster.hold(&mut take, &(30..40).into(), [0, 1]);
    [0, 1].into_iter().for_each(|relay| cluster.relays[relay].catalog.close(cluster.now));
    run_until_drained(&mut cluster, 0);
    for relay in [2, 3] {
        assert_eq!(cluster.relays[relay].disk.frames(&take.key()), (0..40).into());
    }
}

#[test]
fn a_drain_waits_for_the_store() {
    let mut cluster = Cluster::new("aaa");
    cluster.record("hall", [0, 1]);
    cluster.is_store_up = false;
    cluster.relays[0].catalog.close(cluster.now);
    cluster.run(10.0);
    assert_eq!(cluster.relays[0].catalog.drain(), Drain::Pending(0));
    cluster.is_store_up = true;
    run_until_drained(&mut cluster, 0);
}

#[test]
fn a_rebuild_waits_for_a_relay_that_drained_unless_two_others_took_its_frames() {
    for (zones, state) in [("aa", State::Rebuilding), ("aaa", State::Ready)] {
        let mut cluster = Cluster::new(zones);
        cluster.record("hall", [0, 1]);
        cluster.relays[0].catalog.close(cluster.now);
        run_until_drained(&mut cluster, 0);
        cluster.relays.iter_mut().for_each(|it| it.catalog.set_members(&cluster.members[1..]));
        cluster.run(2.0);
        cluster.lose_store();
        cluster.run(5.0);
        assert_eq!(cluster.status().state, state);
    }
}

#[test]
fn with_two_copies_no_rebuild_waits_for_a_relay_that_has_drained() {
    let mut cluster = Cluster::new("aaa");
    cluster.replicas = 2;
    (0..3).for_each(|relay| cluster.restart(relay));
    cluster.run(1.0);
    let take = cluster.record("hall", [0, 1]);
    cluster.relays[0].catalog.close(cluster.now);
    run_until_drained(&mut cluster, 0);
    cluster.relays.iter_mut().for_each(|it| it.catalog.set_members(&cluster.members[1..]));
    cluster.run(15.0);
    cluster.rebuild();
    cluster.run(5.0);
    assert_eq!(cluster.status().state, State::Ready);
    assert_eq!(cluster.relays[2].disk.frames(&take.key()), (0..30).into());
}

#[test]
#[should_panic(expected = "the rebuild waits for it")]
fn known_issue_a_backup_from_before_a_relay_was_given_up_waits_for_it() {
    let mut cluster = Cluster::new("aaaa");
    let backup = cluster.store.clone();
    cluster.kill(3);
    cluster.remove_relay(3);
    cluster.relays.iter_mut().for_each(|it| it.catalog.set_members(&cluster.members[..3]));
    cluster.run(5.0);
    cluster.store = backup;
    cluster.run(10.0);
    assert_eq!(cluster.status().state, State::Ready, "the rebuild waits for it");
}

#[test]
fn a_rebuild_does_not_wait_for_a_relay_that_was_given_up_and_is_still_on_a_member_list() {
    let mut cluster = Cluster::new("aaaa");
    cluster.kill(3);
    cluster.remove_relay(3);
    cluster.run(15.0);
    cluster.lose_store();
    cluster.restart(0);
    cluster.run(10.0);
    assert_eq!(cluster.status().state, State::Ready);
}

#[test]
fn a_backup_waits_for_a_relay_that_was_given_up_if_any_other_has_seen_it_return() {
    let mut cluster = Cluster::new("aaaa");
    let backup = cluster.store.clone();
    cluster.kill(3);
    cluster.remove_relay(3);
    cluster.run(15.0);
    cluster.kill(0);
    cluster.restart(3);
    cluster.run(15.0);
    (1..4).for_each(|relay| cluster.kill(relay));
    cluster.store = backup;
    for relay in 0..3 {
        cluster.restart(relay);
        cluster.run(10.0);
        assert_ne!(cluster.status().state, State::Ready);
    }
    cluster.restart(3);
    cluster.run(10.0);
    assert_eq!(cluster.status().state, State::Ready);
}
