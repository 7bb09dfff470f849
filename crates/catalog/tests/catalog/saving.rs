//! Commits, ranks, listings and deletions.

use panorelay_catalog::{CatalogError, Event, Scope};
use panorelay_proto::recording::{CameraId, Extent, FrameSet, Manifest, TakeSecret};
use panorelay_proto::units::{Time, TimeDelta};
use panorelay_store::Op;

use crate::cluster::{Cluster, manifest};

#[test]
fn a_confirmed_frame_is_listed_by_any_relay_although_its_writer_is_dead() {
    let mut cluster = Cluster::new("aaa");
    let take = cluster.record("hall", [0, 1]);
    cluster.kill(1);
    assert_eq!(cluster.find(2, &take).manifest.saved, (0..30).into());
    assert_eq!(cluster.holders(2, &take), [0, 1]);
}

#[test]
fn nothing_is_confirmed_while_the_store_is_out_and_all_is_soon_after() {
    let mut cluster = Cluster::new("aaa");
    let mut take = cluster.record("hall", [0, 1]);
    cluster.is_store_up = false;
    cluster.save(&mut take, 30..40, [0, 1]);
    let list = cluster.relays[2].catalog.list(cluster.now, Scope::All, None, 9);
    cluster.run(20.0);
    assert_eq!(cluster.told[&take.key()], (0..30).into());
    assert!(
        matches!(cluster.answers[..], [Event::Listed(id, Err(CatalogError::Store(_)))] if id == list)
    );

    cluster.is_store_up = true;
    cluster.run(0.3);
    assert_eq!(cluster.told[&take.key()], (0..40).into());
    cluster.run(2.0);
    assert!(cluster.status().down.is_empty(), "the outage was taken for the death of relays");
}

#[test]
fn an_end_is_neither_listed_nor_confirmed_before_the_frames_that_it_follows() {
    let mut cluster = Cluster::new("aaaa");
    let mut take = cluster.record("hall", [0, 1]);
    let held = cluster.hold(&mut take, &(30..40).into(), [2, 3]);
    [2, 3].into_iter().for_each(|relay| cluster.kill(relay));
    cluster.end(&mut take, 1);
    cluster.run(1.0);
    assert!(cluster.answers.is_empty() && cluster.find(0, &take).manifest.ended.is_none());

    cluster.relays[1].catalog.commit(cluster.now, &take, &[held], None);
    cluster.run(1.0);
    assert!(matches!(cluster.answers[..], [Event::Saved { ended: Some(40), .. }]));
    assert!(cluster.find(0, &take).manifest.is_closed());
}

#[test]
fn a_take_with_thousands_of_gaps_is_refused_and_others_are_still_saved() {
    let mut cluster = Cluster::new("aa");
    let mut take = manifest("gaps", 1);
    for start in (0..12_000).step_by(120) {
        let frames: FrameSet = (start..start + 120).step_by(2).collect();
        let held = cluster.hold(&mut take, &frames, [0, 1]);
        cluster.relays[1].catalog.commit(cluster.now, &take, &[held], None);
        cluster.run(0.1);
    }
    assert_eq!(cluster.answers[0], Event::TooLarge(take.key()));
    let told = cluster.told[&take.key()].clone();
    assert!(told.len() > 1000 && cluster.find(0, &take).manifest.saved.covers(&told));
    cluster.record("hall", [0, 1]);
}

#[test]
fn a_holder_that_has_thousands_of_holes_stops_no_confirmation() {
    let mut cluster = Cluster::new("aaaa");
    let mut take = manifest("hall", 1);
    cluster.save(&mut take, 0..20_000, [0, 1]);
    cluster.run(0.2);
    // A damaged disk has every second frame, and repair has put the others on a fourth.
    for (relay, first) in [(2, 0), (3, 1)] {
        cluster.relays[relay].write(cluster.now, &take, &(first..20_000).step_by(2).collect());
    }
    cluster.run(2.0);
    let runs = cluster.find(0, &take).copies.iter().map(|it| it.frames.run_count()).sum::<usize>();
    assert!(runs > 10_000, "the record has only {runs} runs");

    cluster.save(&mut take, 20_000..20_030, [1, 0]);
    cluster.run(1.0);
    assert_eq!(cluster.answers, []);
    assert_eq!(cluster.told[&take.key()], (0..20_030).into());
}

/// Saves ten seconds of a take that began at `began`, and returns its rank.
fn rank(cluster: &mut Cluster, mut take: Manifest, began: Time) -> u64 {
    let held = cluster.hold(&mut take, &(0..300).into(), [0, 1]);
    cluster.relays[1].catalog.commit(cluster.now, &take, &[held], Some(began));
    cluster.run(0.2);
    cluster.find(0, &take).manifest.rank.unwrap()
}

#[test]
fn takes_keep_their_order_when_the_cameras_clock_is_set_back() {
    let mut cluster = Cluster::new("aa");
    let ranks = [9_000_000, 5000, 16_000].map(|number| {
        cluster.run(11.0);
        let began = cluster.now;
        rank(&mut cluster, manifest("hall", number), began)
    });
    assert!(ranks[0] == 9_000_000 && ranks.is_sorted_by(|one, next| one < next), "{ranks:?}");
}

#[test]
fn takes_that_began_in_one_outage_keep_their_order_whichever_is_committed_first() {
    let mut cluster = Cluster::new("aa");
    let start = cluster.now;
    cluster.run(30.0);
    let second = rank(&mut cluster, manifest("hall", 120_000), start + TimeDelta::secs(20.0));
    let first = rank(&mut cluster, manifest("hall", 100_000), start);
    assert_eq!((first, second), (100_000, 120_000));
}

#[test]
fn the_rest_of_a_take_follows_it_although_a_later_take_was_committed_first() {
    let mut cluster = Cluster::new("aa");
    let [first, later, rest] = [100_000, 500_000, 100_001].map(|number| {
        let began = cluster.now;
        rank(&mut cluster, manifest("hall", number), began)
    });
    assert!(first < rest && rest < later);
}

#[test]
fn a_deleted_take_takes_no_commit_and_a_holder_that_was_down_erases_it_later() {
    let mut cluster = Cluster::new("aaa");
    let mut take = cluster.record("hall", [0, 1]);
    cluster.await_writers();
    cluster.kill(0);
    cluster.relays[2].catalog.delete(cluster.now, take.key(), Default::default(), None);
    cluster.run(0.02);
    assert!(
        matches!(&cluster.answers[..], [Event::Deleted(_, Ok(found))] if found.copies.len() == 3)
    );

    cluster.save(&mut take, 30..40, [0, 1]);
    cluster.run(2.0);
    assert_eq!(cluster.told[&take.key()], (0..30).into());
    cluster.restart(0);
    cluster.run(2.0);
    assert!(cluster.relays.iter().all(|relay| relay.disk.frames(&take.key()).is_empty()));
    let found = cluster.find(2, &take);
    assert!(found.manifest.deleted && found.copies.is_empty());
    assert_eq!(cluster.count_keys("on/") + cluster.count_keys("inbox/"), 0);
}

#[test]
fn a_deletion_just_after_a_commit_is_refused_and_the_take_goes_on() {
    for dead in [None, Some(0), Some(1)] {
        let mut cluster = Cluster::new("aaa");
        let mut take = cluster.record("hall", [0, 1]);
        dead.into_iter().for_each(|relay| cluster.kill(relay));
        cluster.relays[2].catalog.delete(cluster.now, take.key(), Default::default(), None);
        cluster.run(0.02);
        let answers = std::mem::take(&mut cluster.answers);
        assert!(
            matches!(answers[..], [Event::Deleted(_, Err(CatalogError::InUse))]),
            "{answers:?}"
        );

        dead.into_iter().for_each(|relay| cluster.restart(relay));
        cluster.run(2.0);
        cluster.save(&mut take, 30..40, [0, 1]);
        cluster.run(2.0);
        assert_eq!(cluster.told[&take.key()], (0..40).into());
        assert!((0..2).all(|it| cluster.relays[it].disk.frames(&take.key()) == (0..40).into()));
        assert!(!cluster.find(2, &take).manifest.deleted);
    }
}

#[test]
fn a_deletion_fails_while_the_store_is_out() {
    let mut cluster = Cluster::new("aa");
    let take = cluster.record("hall", [0, 1]);
    cluster.is_store_up = false;
    cluster.relays[0].catalog.delete(cluster.now, take.key(), Default::default(), None);
    cluster.run(4.0);
    assert!(matches!(cluster.answers[..], [Event::Deleted(_, Err(_))]));
    cluster.is_store_up = true;
    cluster.run(2.0);
    assert!(!cluster.find(0, &take).manifest.deleted);
}

#[test]
fn a_record_that_cannot_be_decoded_fails_its_call_alone_and_is_left_as_it_is() {
    let mut cluster = Cluster::new("aaa");
    let hall = cluster.record("hall", [0, 1]);
    let key =
        cluster.store.entries().find(|it| it.key.starts_with("takes/hall")).unwrap().key.clone();
    cluster.store.transact(&[Op::Put(key.clone(), vec![2, 0])]).unwrap();
    cluster.restart(0);
    let yard = cluster.record("yard", [0, 1]);
    cluster.run(10.0);
    let listing = cluster.page(2, Scope::Call(hall.call), None);
    assert_eq!(listing, Err(CatalogError::Unreadable(key.clone())));
    assert!(cluster.store.entries().any(|it| it.key == key && it.value == [2, 0]));
    assert_eq!(cluster.holders(2, &yard), [0, 1, 2], "the audit stopped at the damage");
    assert!(!cluster.status().is_clean());
}

/// Every kind of value, as this release first wrote it. Later releases must go on reading these.
#[test]
fn a_store_of_version_one_is_read() {
    let mut cluster = Cluster::unstarted("aab", false);
    for line in include_str!("version-1.txt").lines() {
        let (key, hex) = line.split_once('=').unwrap();
        let byte = |at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap();
        let value = (0..hex.len()).step_by(2).map(byte).collect();
        cluster.store.transact(&[Op::Put(key.into(), value)]).unwrap();
    }
    assert_eq!(cluster.status().counts.takes, 1);
    [0, 1].into_iter().for_each(|relay| cluster.kill(relay));
    cluster.run(0.1);
    let [ended, live] = ["ended", "live"].map(|call| manifest(call, 1));
    assert_eq!(cluster.find(2, &ended).manifest.ended, Some(30));
    assert_eq!(cluster.find(2, &live).manifest.saved, (0..30).into());
    assert_eq!(cluster.holders(2, &live), [0, 1]);
}

#[test]
fn takes_that_begin_in_an_outage_of_the_store_are_one_visit_whatever_their_homes() {
    for homes in [[[0, 1]; 3], [[0, 1], [1, 2], [2, 0]]] {
        let mut cluster = Cluster::new("aaa");
        cluster.is_store_up = false;
        let takes = [0, 1, 2].map(|nth| {
            let take = manifest("hall", 1000 + 2000 * nth as u64);
            let mut take = Manifest { span_ms: Some(1000), ..take };
            cluster.save(&mut take, 0..30, homes[nth]);
            cluster.run(2.0);
            take
        });
        cluster.is_store_up = true;
        cluster.run(5.0);
        let takes = takes.map(|it| cluster.find(2, &it).manifest);
        assert_eq!(takes.each_ref().map(|it| it.visit.unwrap()), [takes[0].visit.unwrap(); 3]);
        assert!(takes.is_sorted_by_key(|it| it.rank.unwrap()));
    }
}

#[test]
fn of_two_uploads_of_one_number_just_one_is_saved_however_they_overlap() {
    for (lag_ms, homes) in
        (0..40).flat_map(|it| [[0, 1], [1, 0], [2, 3]].map(|homes| (3 * it, homes)))
    {
        let mut cluster = Cluster::new("aaaa");
        let upload = |secret: &[u8]| Manifest {
            is_upload: true,
            camera: Some(CameraId::of(Some(TakeSecret::new(secret)), "")),
            ..manifest("hall", 1)
        };
        cluster.save(&mut upload(b"part"), 0..10, [0, 1]);
        cluster.run(f64::from(lag_ms) / 1000.0);
        cluster.save(&mut upload(b"whole"), 0..30, homes);
        cluster.run(3.0);
        let takes = cluster.page(0, Scope::All, None).unwrap().takes;
        let kept = takes.iter().map(|it| &it.manifest).filter(|it| !it.deleted);
        let kept = Vec::from_iter(kept.map(Manifest::key));
        assert_eq!(kept.len(), 1, "{lag_ms} ms, {homes:?}");
        assert_eq!(Vec::from_iter(cluster.told.keys().cloned()), kept, "{lag_ms} ms, {homes:?}");

        // The number is free once that take is deleted.
        cluster.relays[0].catalog.delete(cluster.now, kept[0].clone(), Extent::Take, None);
        cluster.run(1.0);
        let mut third = upload(b"third");
        cluster.save(&mut third, 0..30, homes);
        cluster.run(1.0);
        assert_eq!(cluster.told[&third.key()], (0..30).into());
    }
}
