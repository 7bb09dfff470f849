//! Expiry in clusters that share an archive.

use panorelay_proto::recording::{Import, Manifest};
use panorelay_recorder::{ArchiveMode, ArchiveRequest, DiskRequest, Upload};

use super::*;
use crate::site::founded;

fn cluster(id: u64) -> Calendar {
    Calendar::new(Site::prepared(3, |site| {
        site.archive_mode = ArchiveMode::Durable;
        site.store = founded(id);
    }))
}

fn left_by_expiry(calendar: &mut Calendar) -> usize {
    calendar.leap(2 * KEEP_MS);
    calendar.expire(KEEP_MS);
    calendar.site.run(60.0);
    calendar.visits().len()
}

#[test]
fn a_cluster_expires_nothing_that_another_has_put_in_their_archive() {
    let [mut first, mut second] = [1, 2].map(cluster);
    first.begin(0);
    first.site.record(1.0);
    first.site.run(60.0);
    second.site.archive = first.site.archive.clone();
    assert_eq!([&mut second, &mut first].map(left_by_expiry), [1, 0]);
}

/// Puts a take that names no cluster into the archive.
fn archive_old_take(calendar: &mut Calendar, is_ranked: bool) {
    let (mut take, now_ms) =
        (Manifest::new(calendar.site.key.call.clone(), crate::site::take()), calendar.now_ms());
    (take.rank, take.began_ms, take.heard_ms) =
        (is_ranked.then_some(now_ms), Some(now_ms), Some(now_ms));
    take.close(0);
    let upload =
        Upload { key: take.key(), manifest: Some(take.into()), frames: 0..0, continues: false };
    let site = &mut calendar.site;
    site.archive.serve(ArchiveRequest::Upload(upload), &site.relays[0].disk);
}

/// Whether a take that names no cluster outlasts the expiries of one that finds it in its archive.
fn keeps_old_take(has_made_call: bool, is_rebuilt: bool, is_ranked: bool) -> bool {
    let mut calendar = cluster(1);
    let call = format!(r#"{{"created_s":{}}}"#, calendar.now_ms() / 1000);
    if has_made_call {
        calendar.site.store.transact(&[Op::Put("calls/site".into(), call.into())]).unwrap();
    }
    calendar.site.run(60.0);
    archive_old_take(&mut calendar, is_ranked);
    if is_rebuilt {
        calendar.site.rebuild_catalog();
        calendar.site.run(60.0);
    }
    [(); 2].map(|()| left_by_expiry(&mut calendar)) == [1, 1]
}

#[test]
fn an_old_take_in_the_archive_expires_only_if_something_shows_it_to_be_the_clusters_own() {
    assert!(keeps_old_take(false, false, true) && keeps_old_take(true, false, true));
    assert!(keeps_old_take(false, true, true));
    assert!(!keeps_old_take(true, true, true));
}

#[test]
fn no_cluster_expires_what_another_has_archived_without_a_catalog() {
    for is_rebuilt in [false, true] {
        assert!(keeps_old_take(false, is_rebuilt, false), "another cluster's take is erased");
    }
}

/// A cluster whose catalog is as 979a6056 leaves it after retiring a take of its own.
fn just_upgraded() -> Calendar {
    let mut calendar = cluster(1);
    archive_old_take(&mut calendar, true);
    calendar.site.rebuild_catalog();
    calendar.site.run(60.0);
    // That release stored only the epoch as `adopted`, and no mark at the end of a record.
    let epoch_end: fn(&[u8]) -> Option<usize> =
        |it| Some(2 + it[1..].iter().position(|&byte| byte < 128)?);
    for (prefix, end) in
        [("adopted", epoch_end), ("retired/", |it| it.iter().rposition(|&byte| byte == 1))]
    {
        let store = &mut calendar.site.store;
        let entry = store.entries().find(|it| it.key.starts_with(prefix)).unwrap();
        let put = Op::Put(entry.key.clone(), entry.value[..end(&entry.value).unwrap()].to_vec());
        store.transact(&[put]).unwrap();
    }
    calendar
}

#[test]
fn a_clusters_own_old_take_expires_after_an_upgrade_and_any_later_rebuild() {
    for rebuild_after_s in [0.0, 60.0] {
        let mut calendar = just_upgraded();
        calendar.site.run(rebuild_after_s);
        calendar.site.rebuild_catalog();
        calendar.site.run(60.0);
        assert_eq!(left_by_expiry(&mut calendar), 0);
    }
}

#[test]
fn a_cluster_that_is_founded_anew_keeps_an_old_take_that_names_no_cluster() {
    let mut founded = cluster(2);
    founded.site.archive = just_upgraded().site.archive;
    assert_eq!(left_by_expiry(&mut founded), 1);
}

#[test]
fn an_upgrade_tells_the_archive_whose_an_old_take_is() {
    let mut upgraded = just_upgraded();
    upgraded.site.run(4000.0);
    let [mut other, mut with_new_catalog] = [2, 1].map(cluster);
    other.site.archive = upgraded.site.archive;
    assert_eq!(left_by_expiry(&mut other), 1);
    with_new_catalog.site.archive = other.site.archive;
    assert_eq!(left_by_expiry(&mut with_new_catalog), 0);
}

#[test]
#[should_panic(expected = "the cluster's own take stays")]
fn known_issue_an_old_take_does_not_expire_if_the_catalog_was_rebuilt_before_the_upgrade() {
    let mut with_new_catalog = cluster(1);
    with_new_catalog.site.archive = just_upgraded().site.archive;
    assert_eq!(left_by_expiry(&mut with_new_catalog), 0, "the cluster's own take stays");
}

#[test]
fn a_take_that_fd232922_imported_expires_once_it_is_archived_even_if_the_catalog_is_lost() {
    let mut source = Calendar::new(Site::prepared(3, |site| site.store = founded(2)));
    source.begin(0);
    source.site.record(1.0);
    source.site.run(10.0);
    let [mut importer, mut with_new_catalog] = [1, 1].map(cluster);
    importer.site.run(10.0);
    importer.site.kill(2);
    let mut disk = source.site.relays[0].disk.clone();
    for (mut manifest, _) in source.site.takes_on(0) {
        manifest.imports.insert(Import { cluster: 1, at_ms: None });
        disk.serve(DiskRequest::WriteManifest(manifest.into()));
    }
    disk.serve(DiskRequest::Sync);
    importer.site.relays[2].disk = disk;
    importer.site.start(2);
    importer.site.run(60.0);
    assert_eq!(importer.visits().len(), 1);
    importer.site.run(4000.0);
    with_new_catalog.site.archive = importer.site.archive.clone();
    assert!(!importer.site.archive.frames(&source.site.key).is_empty());
    assert_eq!([&mut importer, &mut with_new_catalog].map(left_by_expiry), [0, 0]);
}

#[test]
fn a_cluster_that_is_joined_with_a_visits_maker_expires_it() {
    let [mut lost, mut new] = [1, 2].map(cluster);
    lost.begin(0);
    lost.site.record(1.0);
    lost.site.run(60.0);
    new.site.archive = lost.site.archive;
    let maker = new.visits()[0].maker.unwrap();
    new.site.restore_catalog(&[2, maker], &[]);
    new.site.run(5.0);
    assert_eq!(left_by_expiry(&mut new), 0);
}
