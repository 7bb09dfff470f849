//! What another cluster's tombstones do.

use panorelay_catalog::admin::Fate::{self, Deleted, Kept, Withheld};
use panorelay_catalog::admin::{FoundTombstone, settle_withheld};
use panorelay_catalog::{CatalogError, Scope};
use panorelay_proto::recording::{Manifest, VisitTag};
use panorelay_store::{Applied, Op};

use crate::cluster::{Cluster, manifest};

/// A cluster that has imported a take after 10 s. One of 979a6056 names no `source`.
fn with_import(source: Option<u64>) -> (Cluster, Manifest) {
    let mut cluster = Cluster::new("aaa");
    cluster.run(9.0);
    let visit = source.map(|_| VisitTag { cluster: source, ..VisitTag::default() });
    let take = Manifest { saved: (0..30).into(), visit, ..manifest("tour", 1) };
    cluster.relays[0].disk.write(&take, &take.saved);
    cluster.restart(0);
    cluster.run(10.0);
    (cluster, take)
}

fn on(cluster: &mut Cluster) -> impl FnMut(Vec<Op>) -> Result<Applied, CatalogError> {
    |ops| Ok(cluster.store.transact(&ops).unwrap())
}

fn tombstone(take: &Manifest, deleted_ms: u64) -> FoundTombstone {
    let manifest = Manifest { deleted: true, ..take.clone() };
    FoundTombstone { manifest, cluster: Some(2), deleted_ms: Some(deleted_ms), folder_ms: None }
}

/// What a deletion by cluster 2 at this date does in cluster 1.
fn fate(cluster: &mut Cluster, take: &Manifest, deleted_ms: u64) -> Result<Fate, CatalogError> {
    tombstone(take, deleted_ms).judge(&[1].into(), on(cluster))
}

/// Whether a take is withheld, and how many frames its first disk has, a while later.
fn state(cluster: &mut Cluster, take: &Manifest) -> (bool, usize) {
    cluster.run(30.0);
    let listing = cluster.page(0, Scope::Take(take.key()), None).unwrap();
    (listing.takes[0].is_withheld, cluster.relays[0].disk.frames(&take.key()).len())
}

#[test]
fn a_deletion_holds_only_for_what_came_after_it_and_is_then_kept_on_disks() {
    let (mut cluster, imported) = with_import(None);
    let (own, unknown) = (cluster.record("hall", [0, 1]), manifest("yard", 1));
    assert_eq!(fate(&mut cluster, &own, 5000), Ok(Kept));
    assert_eq!(fate(&mut cluster, &imported, 15_000), Ok(Kept));
    assert_eq!(fate(&mut cluster, &imported, 5000), Ok(Withheld));
    assert_eq!(settle_withheld(&own.call, false, on(&mut cluster)), Ok(vec![]));
    settle_withheld(&imported.call, false, on(&mut cluster)).unwrap();
    for take in [imported, unknown] {
        assert_eq!(fate(&mut cluster, &take, 5000), Ok(Deleted));
        cluster.run(30.0);
        assert!(cluster.relays.iter().all(|it| it.disk.takes[&take.key()].manifest.deleted));
    }
}

#[test]
fn a_rebuild_does_not_pass_for_the_import() {
    let (mut cluster, take) = with_import(None);
    cluster.lose_store();
    assert!(fate(&mut cluster, &take, 15_000).is_err());
    cluster.run(10.0);
    assert_eq!(fate(&mut cluster, &take, 15_000), Ok(Kept));
}

fn fate_after_a_loss(source: Option<u64>) -> Fate {
    let (mut cluster, take) = with_import(source);
    cluster.lose_store();
    cluster.run(10.0);
    fate(&mut cluster, &take, 5000).unwrap()
}

#[test]
fn a_take_is_withheld_if_the_catalog_is_lost_between_its_import_and_its_tombstones() {
    assert_eq!(fate_after_a_loss(Some(2)), Withheld);
}

#[test]
#[should_panic(expected = "the deleted take is back")]
fn known_issue_an_old_take_stays_if_the_catalog_is_lost_between_its_import_and_its_tombstones() {
    assert_ne!(fate_after_a_loss(None), Kept, "the deleted take is back");
}

#[test]
fn a_clock_that_is_behind_erases_no_imported_take() {
    let ((mut cluster, take), behind_ms) = (with_import(None), 10_000);
    fate(&mut cluster, &take, 15_000 - behind_ms).unwrap();
    assert_eq!(state(&mut cluster, &take), (true, 30));
    assert_eq!(settle_withheld(&take.call, true, on(&mut cluster)), Ok(vec![take.key()]));
    assert_eq!(fate(&mut cluster, &take, 15_000 - behind_ms), Ok(Kept));
    assert_eq!(state(&mut cluster, &take), (false, 30));
}

#[test]
fn the_date_of_a_copy_does_not_pass_for_that_of_a_deletion() {
    let (mut cluster, take) = with_import(None);
    let fates = [1000, 15_000].map(|ms| {
        let found =
            FoundTombstone { cluster: None, folder_ms: Some(ms), ..tombstone(&take, 15_000) };
        found.judge(&[1].into(), on(&mut cluster))
    });
    assert_eq!(fates, [Ok(Kept), Ok(Withheld)]);
}

#[test]
fn a_tombstone_waits_until_a_new_catalog_knows_what_the_archive_has() {
    let mut cluster = Cluster::unstarted("aaa", true);
    let mut take = manifest("tour", 1);
    (take.saved, take.archived.frames) = ((0..3).into(), (0..3).into());
    take.close(3);
    cluster.archive.as_mut().unwrap().insert(take.key(), take.clone());
    cluster.lose_store();
    let mut fates = Vec::new();
    for _ in 0..1000 {
        cluster.run(0.01);
        fates.extend(fate(&mut cluster, &take, 0));
    }
    fates.dedup();
    assert_eq!(fates, [Fate::Unknown, Kept]);
    assert_eq!(fate(&mut cluster, &manifest("yard", 1), 0), Ok(Deleted));
}

#[test]
#[should_panic(expected = "the deleted take is back")]
fn known_issue_an_old_take_stays_if_its_tombstone_is_copied_alone_without_its_date() {
    let ((mut cluster, take), copied_ms) = (with_import(None), 15_000);
    let found = FoundTombstone { cluster: None, ..tombstone(&take, copied_ms) };
    assert_ne!(found.judge(&[1].into(), on(&mut cluster)), Ok(Kept), "the deleted take is back");
}

#[test]
#[should_panic(expected = "the take cannot be read")]
fn known_issue_a_clock_that_is_behind_has_an_imported_take_withheld() {
    let ((mut cluster, take), behind_ms) = (with_import(None), 10_000);
    assert_eq!(fate(&mut cluster, &take, 15_000 - behind_ms), Ok(Kept), "the take cannot be read");
}

#[test]
fn the_date_of_an_import_that_has_been_listed_outlasts_the_catalog() {
    for source in [None, Some(2)] {
        let (mut cluster, take) = with_import(source);
        cluster.relays[0].catalog.list(cluster.now, Scope::All, None, 10);
        cluster.run(10.0);
        cluster.lose_store();
        cluster.run(10.0);
        assert_eq!(
            [15_000, 5000].map(|ms| fate(&mut cluster, &take, ms)),
            [Ok(Kept), Ok(Withheld)]
        );
    }
}

#[test]
fn the_date_of_a_tagged_takes_import_outlasts_the_catalog_without_any_listing() {
    let (mut cluster, take) = with_import(Some(2));
    cluster.lose_store();
    cluster.run(10.0);
    assert_eq!(fate(&mut cluster, &take, 15_000), Ok(Kept));
}
