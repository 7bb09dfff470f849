//! A loss that the catalog knows of, or has counted, outlasts the catalog.

use panorelay_catalog::{Inspection, Scope};
use panorelay_proto::recording::Manifest;

use crate::cluster::{Cluster, manifest};

fn doubt(cluster: &mut Cluster, call: &str) -> Option<String> {
    cluster.page(2, Scope::Call(call.parse().unwrap()), None).unwrap().doubt
}

/// A cluster whose take in `hall` has lost both its holders, by this `loss`.
fn bereft(loss: fn(&mut Cluster, usize)) -> (Cluster, Manifest) {
    let mut cluster = Cluster::new("aaaa");
    let mut take = manifest("hall", 1);
    cluster.save(&mut take, 0..30, [0, 1]);
    cluster.run(0.2);
    (0..2).for_each(|relay| loss(&mut cluster, relay));
    cluster.record("yard", [2, 3]);
    cluster.run(30.0);
    assert_eq!(cluster.status().counts.lost_frames, 30);
    (cluster, take)
}

fn give_up(cluster: &mut Cluster, relay: usize) {
    cluster.kill(relay);
    cluster.remove_relay(relay as u32);
}

fn lose_store(cluster: &mut Cluster) {
    cluster.lose_store();
    (2..4).for_each(|relay| cluster.restart(relay));
    cluster.run(20.0);
}

#[test]
fn lost_frames_fail_reads_of_their_call_through_losses_of_the_catalog_until_that_is_accepted() {
    for loss in [give_up, Cluster::wipe] {
        let (mut cluster, _) = bereft(loss);
        for _ in 0..2 {
            lose_store(&mut cluster);
            assert!(doubt(&mut cluster, "hall").is_some_and(|it| it.contains("accept-loss")));
            assert_eq!(doubt(&mut cluster, "yard"), None);
            assert!(!cluster.status().is_clean() && cluster.overview().losses().len() == 1);
        }
        cluster.accept_losses();
        cluster.run(5.0);
        lose_store(&mut cluster);
        assert_eq!(doubt(&mut cluster, "hall"), None);
    }
}

#[test]
fn a_rebuild_that_keeps_the_record_of_lost_frames_has_nothing_to_accept() {
    let (mut cluster, take) = bereft(give_up);
    cluster.rebuild();
    cluster.run(20.0);
    assert_eq!(doubt(&mut cluster, "hall"), None);
    assert_eq!(cluster.find(2, &take).manifest.saved, (0..30).into());
    lose_store(&mut cluster);
    assert!(doubt(&mut cluster, "hall").is_some());
}

#[test]
fn lost_frames_that_have_been_deleted_are_not_missed() {
    let (mut cluster, take) = bereft(give_up);
    cluster.relays[2].catalog.delete(cluster.now, take.key(), Default::default(), None);
    cluster.run(20.0);
    lose_store(&mut cluster);
    assert_eq!(doubt(&mut cluster, "hall"), None);
}

/// Saves and ends a take of `hall` at the present date.
fn archive(cluster: &mut Cluster, number: u64) -> Manifest {
    let date_ms = Some(cluster.now.0 as u64 / 1000);
    let mut take = Manifest { began_ms: date_ms, heard_ms: date_ms, ..manifest("hall", number) };
    cluster.save(&mut take, 0..30, [0, 1]);
    cluster.run(0.2);
    cluster.end(&mut take, 1);
    cluster.run(5.0);
    take
}

#[test]
fn a_new_take_with_an_old_number_does_not_make_up_for_one_that_the_archive_has_lost() {
    for (is_lost, is_deleted) in [(false, false), (true, false), (true, true)] {
        let mut cluster = Cluster::unstarted("aaaa", true);
        cluster.run(1.0);
        let old = archive(&mut cluster, 100).key();
        cluster.run(6000.0);
        assert_eq!((cluster.count_keys("retired/"), cluster.count_keys("tally")), (1, 1));
        cluster.relays.iter_mut().for_each(|relay| drop(relay.disk.takes.remove(&old)));
        cluster.archive.as_mut().unwrap().retain(|_, _| !is_lost);

        let new = archive(&mut cluster, 50).key();
        if is_deleted {
            cluster.relays[0].catalog.delete(cluster.now, new, Default::default(), None);
            cluster.run(5.0);
        }
        lose_store(&mut cluster);
        let doubt = doubt(&mut cluster, "hall");
        assert_eq!(doubt.as_ref().map(|it| it.contains("archive lacks")), is_lost.then_some(true));
    }
}

/// Has every disk forget a take, and the archive too if it `is_lost`. Says whether a new catalog then misses it.
fn is_missed(cluster: &mut Cluster, take: &Manifest, is_lost: bool) -> bool {
    cluster.relays.iter_mut().for_each(|relay| drop(relay.disk.takes.remove(&take.key())));
    cluster.archive.as_mut().unwrap().retain(|key, _| !is_lost || *key != take.key());
    lose_store(cluster);
    doubt(cluster, "hall").inspect(|it| assert!(it.contains("archive lacks"), "{it}")).is_some()
}

#[test]
fn an_older_take_that_is_not_retired_does_not_make_up_for_one_that_the_archive_has_lost() {
    for is_lost in [false, true] {
        let mut cluster = Cluster::unstarted("aaaa", true);
        cluster.run(1.0);
        // The archive is down when this take is ended, and so never gets it.
        let mut older = Manifest { began_ms: Some(0), heard_ms: Some(0), ..manifest("hall", 50) };
        cluster.save(&mut older, 0..30, [0, 1]);
        let newer = archive(&mut cluster, 100);
        let archive = cluster.archive.take();
        cluster.run(200.0);
        cluster.archive = archive;
        cluster.run(6000.0);
        assert_eq!((cluster.count_keys("retired/"), cluster.count_keys("takes/")), (1, 1));
        assert_eq!(is_missed(&mut cluster, &newer, is_lost), is_lost);
    }
}

#[test]
fn a_counted_take_stays_counted_while_a_change_has_it_audited_again() {
    for is_lost in [false, true] {
        let mut cluster = Cluster::unstarted("aaaa", true);
        cluster.run(1.0);
        let take = archive(&mut cluster, 100);
        cluster.run(6000.0);
        cluster.relays.iter_mut().for_each(|relay| drop(relay.disk.takes.remove(&take.key())));
        // An inspection misses its frames, and the next finds them again.
        for found in [0..0, 0..30] {
            let inspection = Inspection { sought: (0..30).into(), found: found.into() };
            cluster.relays[0].catalog.inspected(&take.key(), inspection);
            cluster.run(5.0);
        }
        cluster.run(2000.0);
        assert_eq!(cluster.count_keys("retired/"), 0);
        assert_eq!(is_missed(&mut cluster, &take, is_lost), is_lost);
    }
}
