//! Expiry in clusters that share an archive.

use panorelay_proto::recording::Manifest;
use panorelay_recorder::{ArchiveRequest, Upload};

use super::*;

fn cluster(id: u64) -> Calendar {
    let mut calendar = Calendar::new(Site::with_archive(3));
    let ops = panorelay_catalog::cluster_id::put_ids(&[id].into(), Default::default(), 0);
    calendar.site.store.transact(&ops).unwrap();
    calendar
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

/// Whether a take that names no cluster outlasts the expiries of one that finds it in its archive.
fn keeps_old_take(has_made_call: bool, is_rebuilt: bool, is_ranked: bool) -> bool {
    let mut calendar = cluster(1);
    let call = format!(r#"{{"created_s":{}}}"#, calendar.now_ms() / 1000);
    if has_made_call {
        calendar.site.store.transact(&[Op::Put("calls/site".into(), call.into())]).unwrap();
    }
    calendar.site.run(60.0);
    let (mut take, now_ms) =
        (Manifest::new(calendar.site.key.call.clone(), crate::site::take()), calendar.now_ms());
    (take.rank, take.began_ms, take.heard_ms) =
        (is_ranked.then_some(now_ms), Some(now_ms), Some(now_ms));
    take.close(0);
    let upload =
        Upload { key: take.key(), manifest: Some(take.into()), frames: 0..0, continues: false };
    let site = &mut calendar.site;
    site.archive.serve(ArchiveRequest::Upload(upload), &site.relays[0].disk);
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
#[should_panic(expected = "another cluster's take is erased")]
fn known_issue_any_cluster_expires_what_a_release_without_a_catalog_has_archived() {
    assert!(keeps_old_take(false, false, false), "another cluster's take is erased");
}
