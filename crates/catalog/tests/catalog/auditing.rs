//! Repair, zones, seals and retirement.

use panorelay_catalog::Scope;
use panorelay_proto::member::RelayId;
use panorelay_proto::units::TimeDelta;

use crate::cluster::{Cluster, Load, manifest};

#[test]
fn a_dead_holders_copies_are_made_anew_even_if_it_was_the_auditor() {
    for dead in 0..3 {
        let mut cluster = Cluster::new("aaaa");
        let mut take = cluster.record("hall", [0, 1]);
        cluster.end(&mut take, 1);
        cluster.run(5.0);
        assert_eq!(cluster.holders(3, &take), [0, 1, 2]);
        assert!(cluster.status().is_clean());

        cluster.kill(dead);
        cluster.run(7.0);
        assert_eq!(cluster.relays[3].disk.frames(&take.key()), take.saved);
        assert_eq!(cluster.relays[3].catalog.presence(cluster.now, RelayId(dead as u32)), None);
    }
}

#[test]
fn a_holder_whose_last_frames_the_record_lacks_is_asked_to_report_again() {
    let mut cluster = Cluster::new("abc");
    let mut take = cluster.record("hall", [0, 1]);
    cluster.end(&mut take, 1);
    cluster.run(5.0);
    cluster.relays[2].disk.takes.get_mut(&take.key()).unwrap().frames = (0..20).into();
    cluster.relays[2].catalog.changed(cluster.now, &take.key());
    while cluster.find(0, &take).copies.iter().all(|it| it.frames == take.saved) {
        assert!(cluster.now.0 < 20_000_000);
        cluster.run(0.01);
    }
    // The third holder gets the last frames, and the catalog does not hear of that. Its manifest is the record's,
    // so a repair changes nothing that it would report.
    let manifest = cluster.find(0, &take).manifest;
    cluster.relays[2].disk.write(&manifest, &take.saved);
    cluster.run(8.0);
    assert_eq!(cluster.status().counts.frames_lacking_copies, 10);
    cluster.run(11.0);
    assert!(cluster.status().is_clean());
}

#[test]
fn the_status_is_not_clean_until_frames_saved_in_a_zones_outage_are_in_two() {
    let mut cluster = Cluster::new("aaab");
    cluster.kill(3);
    let mut take = cluster.record("hall", [0, 1]);
    cluster.end(&mut take, 1);
    cluster.run(10.0);
    assert_eq!(cluster.status().counts.frames_in_one_zone, 30);

    cluster.restart(3);
    cluster.run(0.05);
    while cluster.relays[3].disk.frames(&take.key()) != take.saved {
        assert!(!cluster.status().is_clean() && cluster.now.0 < 20_000_000);
        cluster.run(0.01);
    }
    cluster.run(3.0);
    assert!(cluster.status().is_clean());
}

#[test]
fn the_status_is_not_clean_while_a_needed_relay_is_down_nor_ever_with_one_copy() {
    let mut cluster = Cluster::new("aaa");
    cluster.record("hall", [0, 1]);
    for (relay, is_clean_without) in [(2, true), (1, false)] {
        cluster.kill(relay);
        cluster.run(8.0);
        assert_eq!(cluster.status().counts.frames_lacking_copies, 30);
        cluster.remove_relay(relay as u32);
        cluster.run(3.0);
        assert_eq!(cluster.status().is_clean(), is_clean_without);
    }
}

#[test]
fn a_disk_that_was_rolled_back_is_refilled_and_owes_no_less() {
    let mut cluster = Cluster::new("aa");
    let before = cluster.relays[0].disk.clone();
    let take = cluster.record("hall", [0, 1]);
    cluster.relays[0].disk = before;
    cluster.restart(0);
    cluster.run(8.0);
    assert_eq!(cluster.relays[0].disk.frames(&take.key()), (0..30).into());
    assert_eq!(cluster.find(0, &take).manifest.saved, (0..30).into());
}

#[test]
fn the_loss_of_both_disks_is_counted_and_the_frames_are_still_owed() {
    let mut cluster = Cluster::new("aa");
    let take = cluster.record("hall", [0, 1]);
    [0, 1].into_iter().for_each(|relay| cluster.wipe(relay));
    cluster.run(3.0);
    let found = cluster.find(0, &take);
    assert!(found.manifest.saved == (0..30).into() && found.copies.is_empty());
    assert_eq!(cluster.status().counts.lost_frames, 30);
}

#[test]
fn a_take_is_sealed_without_its_homes_and_opened_again_by_its_camera() {
    let mut cluster = Cluster::new("aaaa");
    let mut take = cluster.record("hall", [0, 1]);
    [0, 1].into_iter().for_each(|relay| cluster.kill(relay));
    cluster.run(115.0);
    assert!(!cluster.find(2, &take).manifest.is_closed());
    cluster.run(15.0);
    let sealed = cluster.find(2, &take).manifest;
    assert!(sealed.is_end_presumed() && sealed.saved == (0..30).into());

    cluster.save(&mut take, 30..40, [2, 3]);
    cluster.run(0.2);
    let reopened = cluster.find(2, &take).manifest;
    assert!(!reopened.is_closed() && reopened.saved == (0..40).into());
}

#[test]
fn a_writer_that_stood_still_until_its_take_was_retired_confirms_nothing_unlisted() {
    let mut cluster = Cluster::unstarted("aaa", true);
    cluster.run(1.0);
    let mut take = cluster.record("hall", [0, 1]);
    cluster.relays[1].runs_from = cluster.now + TimeDelta::secs(3800.0);
    cluster.remove_relay(1);
    cluster.run(3799.9);
    assert_eq!(cluster.count_keys("takes/") + cluster.count_keys("on/"), 0);
    assert_eq!(cluster.archive.as_ref().unwrap()[&take.key()].saved, (0..30).into());

    cluster.save(&mut take, 30..40, [0, 1]);
    while !cluster.told[&take.key()].contains(39) {
        cluster.run(0.005);
    }
    assert!(cluster.find(2, &take).manifest.saved.covers(&(0..40).into()));
}

#[test]
fn a_retired_take_stays_listed_and_so_does_a_retired_tombstone() {
    let mut cluster = Cluster::unstarted("aa", true);
    cluster.run(1.0);
    let [kept, deleted] = ["hall", "yard"].map(|call| cluster.record(call, [0, 1]));
    cluster.await_writers();
    cluster.relays[0].catalog.delete(cluster.now, deleted.key(), Default::default(), None);
    cluster.run(3500.0);
    assert_eq!(cluster.count_keys("takes/"), 2);
    cluster.run(300.0);
    cluster.restart(0);
    cluster.run(1.0);
    assert_eq!(cluster.count_keys("takes/"), 0);
    let both = [&kept, &deleted].map(|take| cluster.find(0, take));
    assert_eq!(cluster.page(0, Scope::All, None).unwrap().takes, both);
    cluster.rebuild();
    cluster.run(2.0);
    assert_eq!(cluster.find(0, &kept).manifest.archived.frames, (0..30).into());
    assert!(cluster.find(0, &deleted).manifest.deleted);
    assert_eq!((cluster.count_keys("takes/"), cluster.count_keys("retired/")), (0, 2));
}

#[test]
fn a_hundred_thousand_archived_takes_get_records_once_and_cost_the_audit_nothing() {
    const TAKES: u64 = 100_000;
    let mut cluster = Cluster::unstarted("aa", true);
    for number in 2..TAKES + 2 {
        let mut take = manifest(&format!("call-{}", number / 4), number);
        (take.saved, take.archived.frames) = ((0..3).into(), (0..3).into());
        take.close(3);
        cluster.archive.as_mut().unwrap().insert(take.key(), take);
    }
    for is_store_up in [true, false, true] {
        cluster.is_store_up = is_store_up;
        cluster.run(20.1);
    }
    cluster.run(300.0);
    let bytes: usize = cluster.store.entries().map(|it| it.key.len() + it.value.len()).sum();
    println!("{} bytes a take", bytes as u64 / TAKES);

    let live = ["call-0", "call-777", "call-9999"].map(|call| cluster.record(call, [0, 1]).key());
    (0..2).for_each(|relay| cluster.restart(relay));
    cluster.load = Load::default();
    cluster.run(20.0);
    assert!(cluster.load.reads + cluster.load.writes < 1000, "{:?}", cluster.load);

    cluster.load = Load::default();
    let call = cluster.page(0, Scope::Call("call-777".parse().unwrap()), None).unwrap();
    assert!(call.takes.len() == 5 && cluster.load.transactions == 1 && cluster.load.reads < 12);
    let (mut listed, mut after) = (Vec::new(), None);
    while listed.is_empty() || after.is_some() {
        let page = cluster.page(0, Scope::All, after).unwrap();
        listed.extend(page.takes.iter().map(|take| take.manifest.key()));
        after = page.next;
    }
    let mut expected: Vec<_> = cluster.archive.unwrap().into_keys().chain(live).collect();
    expected.sort();
    assert!(listed == expected, "{} of {} takes", listed.len(), expected.len());
}

/// A third holder has heard that a frame is held twice, and enters that for the store's new term before its homes do.
#[test]
fn a_frame_whose_holders_have_yet_to_report_is_not_called_lost() {
    for (lag_ms, first) in (0..100).flat_map(|it| [(10 * it, 0), (10 * it, 1)]) {
        let (mut cluster, homes) = (Cluster::new("aaa"), [first, first + 1]);
        let mut take = cluster.record("hall", homes);
        cluster.run(3.0);
        cluster.store.restart();
        for home in homes {
            cluster.relays[home].runs_from = cluster.now + TimeDelta::secs(3.5);
        }
        cluster.hold(&mut take, &(30..31).into(), homes);
        cluster.run(f64::from(lag_ms) / 1000.0);
        cluster.relays[(first + 2) % 3].write(cluster.now, &take, &Default::default());
        for _ in 0..60 {
            cluster.run(0.1);
            assert_eq!(cluster.status().counts.lost_frames, 0, "a frame is called lost");
        }
    }
}
