//! Which of another cluster's tombstones hold.

use panorelay_catalog::CatalogError;
use panorelay_catalog::admin::{FoundTombstone, took_effect};
use panorelay_proto::recording::Manifest;

use crate::cluster::{Cluster, manifest};

/// A cluster that has imported a take after 10 s.
fn with_import() -> (Cluster, Manifest) {
    let mut cluster = Cluster::new("aaa");
    cluster.run(9.0);
    let take = Manifest { saved: (0..30).into(), ..manifest("tour", 1) };
    cluster.relays[0].disk.write(&take, &take.saved);
    cluster.restart(0);
    cluster.run(10.0);
    (cluster, take)
}

/// Whether a deletion by cluster 2 at this date takes effect in cluster 1.
fn holds(cluster: &mut Cluster, take: &Manifest, deleted_ms: u64) -> Result<bool, CatalogError> {
    let manifest = Manifest { deleted: true, ..take.clone() };
    let found = FoundTombstone { manifest, cluster: Some(2), deleted_ms: Some(deleted_ms) };
    let ops = found.judge(cluster.store.transact(&found.ops()).unwrap(), &[1].into())?;
    Ok(ops.is_some_and(|ops| took_effect(&cluster.store.transact(&ops).unwrap())))
}

#[test]
fn a_deletion_holds_only_for_what_came_after_it_and_is_then_kept_on_disks() {
    let (mut cluster, imported) = with_import();
    let (own, unknown) = (cluster.record("hall", [0, 1]), manifest("yard", 1));
    assert_eq!(holds(&mut cluster, &own, 5000), Ok(false));
    assert_eq!(holds(&mut cluster, &imported, 15_000), Ok(false));
    for take in [imported, unknown] {
        assert_eq!(holds(&mut cluster, &take, 5000), Ok(true));
        cluster.run(30.0);
        assert!(cluster.relays.iter().all(|it| it.disk.takes[&take.key()].manifest.deleted));
    }
}

#[test]
fn a_rebuild_does_not_pass_for_the_import() {
    let (mut cluster, take) = with_import();
    cluster.store = Default::default();
    assert!(holds(&mut cluster, &take, 15_000).is_err());
    cluster.run(10.0);
    assert_eq!(holds(&mut cluster, &take, 15_000), Ok(false));
}

#[test]
#[should_panic(expected = "the deleted take is back")]
fn known_issue_a_take_stays_if_the_catalog_is_lost_between_its_import_and_its_tombstones() {
    let (mut cluster, take) = with_import();
    cluster.store = Default::default();
    cluster.run(10.0);
    assert_eq!(holds(&mut cluster, &take, 5000), Ok(true), "the deleted take is back");
}

#[test]
#[should_panic(expected = "the imported take is deleted")]
fn known_issue_a_clock_that_is_behind_dates_a_deletion_before_the_import() {
    let ((mut cluster, take), behind_ms) = (with_import(), 10_000);
    let has_held = holds(&mut cluster, &take, 15_000 - behind_ms);
    assert_eq!(has_held, Ok(false), "the imported take is deleted");
}
