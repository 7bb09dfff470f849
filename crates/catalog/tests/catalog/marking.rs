//! What the catalog tells the keeper of events: which takes have ended, and which relays it hears.

use panorelay_catalog::ended::{self, Mark};
use panorelay_catalog::liveness::{Liveness, LivenessReader};
use panorelay_proto::member::RelayId;
use panorelay_proto::recording::{Extent, Manifest};
use panorelay_store::Op;

use crate::cluster::Cluster;

/// Runs for so long, and then removes the marks.
fn marks_after(cluster: &mut Cluster, seconds: f64) -> Vec<Mark> {
    cluster.run(seconds);
    let entries = cluster.store.entries().filter(|it| it.key.starts_with(ended::PREFIX));
    let (marks, removals): (_, Vec<_>) =
        entries.map(|it| (Mark::of(it).unwrap(), Op::Delete(it.key.clone()))).unzip();
    cluster.store.transact(&removals).unwrap();
    marks
}

#[test]
fn a_take_is_marked_when_it_is_sealed_ends_or_is_deleted_alone_and_not_when_it_is_repaired() {
    for (extent, marks) in [(Extent::Take, 1), (Extent::Visit, 0)] {
        let mut cluster = Cluster::new("aaaa");
        let mut take = cluster.record("hall", [0, 1]);
        assert_eq!(marks_after(&mut cluster, 10.0), []);
        let mark = Mark { call: take.call.clone(), take: take.take.id, recording: Some(1) };
        assert_eq!(marks_after(&mut cluster, 180.0), std::slice::from_ref(&mark), "it is sealed");
        cluster.save(&mut take, 30..40, [0, 1]);
        cluster.run(1.0);
        cluster.end(&mut take, 1);
        assert_eq!(marks_after(&mut cluster, 10.0), [mark]);
        cluster.wipe(0);
        assert_eq!(marks_after(&mut cluster, 30.0), []);
        cluster.relays[2].catalog.delete(cluster.now, take.key(), extent, None);
        assert_eq!(marks_after(&mut cluster, 10.0).len(), marks);
    }
}

#[test]
fn a_deletion_whose_mark_is_lost_with_the_store_is_marked_again() {
    for (call, extent) in [("hall@notes", Extent::Visit), ("hall", Extent::Take)] {
        for (has_archive, lost_after_s) in [(false, 1.0), (true, 1.0), (true, 60.0)] {
            let mut cluster = Cluster::unstarted("aaa", has_archive);
            cluster.run(1.0);
            let mut take = cluster.record(call, [0, 1]);
            cluster.end(&mut take, 1);
            marks_after(&mut cluster, 10.0);
            cluster.relays[2].catalog.delete(cluster.now, take.key(), extent, None);
            cluster.run(lost_after_s);
            cluster.lose_store();
            let marked = marks_after(&mut cluster, 30.0).into_iter().map(|it| (it.call, it.take));
            let context = format!("{call} {has_archive} {lost_after_s}");
            assert_eq!(Vec::from_iter(marked), [(take.call, take.take.id)], "{context}");
        }
    }
}

/// Deletes a note, lets `age` change every copy of its tombstone, and loses the catalog.
fn assert_deletion_is_marked_again(age: impl Fn(&mut Manifest)) {
    let mut cluster = Cluster::unstarted("aaa", true);
    cluster.run(1.0);
    let mut take = cluster.record("hall@notes", [0, 1]);
    cluster.end(&mut take, 1);
    marks_after(&mut cluster, 10.0);
    cluster.relays[2].catalog.delete(cluster.now, take.key(), Extent::Visit, None);
    cluster.run(2.0);
    let tombstone = cluster.archive.as_ref().unwrap()[&take.key()].clone();
    assert!(tombstone.archived.erased);
    // A disk that has yet to hear of it would have it marked too.
    for stored in cluster.relays.iter_mut().flat_map(|it| it.disk.takes.values_mut()) {
        stored.manifest.merge(&tombstone);
        stored.frames = Default::default();
        age(&mut stored.manifest);
    }
    cluster.archive.as_mut().unwrap().values_mut().for_each(age);
    cluster.lose_store();
    let marked = marks_after(&mut cluster, 30.0).into_iter().map(|it| (it.call, it.take));
    assert_eq!(Vec::from_iter(marked), [(take.call, take.take.id)], "the marks differ");
}

#[test]
fn a_notes_deletion_is_marked_again_though_the_archive_has_its_tombstone() {
    assert_deletion_is_marked_again(|_| {});
}

#[test]
fn an_undated_deletion_of_a_recent_note_is_marked_again() {
    assert_deletion_is_marked_again(|it| it.heard_ms = it.deleted_ms.take());
}

#[test]
#[should_panic(expected = "the marks differ")]
fn known_issue_an_undated_deletion_of_an_old_note_is_not_marked_again() {
    assert_deletion_is_marked_again(|it| (it.heard_ms, it.deleted_ms) = (None, None));
}

#[test]
fn a_relay_that_fails_is_down_and_one_that_is_stopped_in_order_is_gone() {
    let (mut cluster, mut reader) = (Cluster::new("aaa"), LivenessReader::default());
    let mut read = |cluster: &mut Cluster| loop {
        let applied = cluster.store.transact(&reader.ops()).unwrap();
        if let Some(liveness) = reader.absorb(applied).unwrap() {
            break liveness;
        }
    };
    assert_eq!(read(&mut cluster).disks, 3);
    cluster.kill(0);
    cluster.run(10.0);
    cluster.relays[1].catalog.close(cluster.now);
    cluster.run(2.0);
    cluster.kill(1);
    cluster.run(10.0);
    let Liveness { running, down, gone, disks, is_ready, .. } = read(&mut cluster);
    assert_eq!([down, gone, running], [0, 1, 2].map(|relay| [RelayId(relay)].into()));
    assert!(is_ready && disks == 2);
}

#[test]
fn an_archive_counts_as_given_up_only_if_no_relay_has_one_whether_or_not_it_is_up() {
    for has_archive in [false, true] {
        let (mut cluster, mut reader) =
            (Cluster::unstarted("aaa", has_archive), LivenessReader::default());
        cluster.run(5.0);
        (0..2).for_each(|relay| cluster.kill(relay));
        cluster.run(10.0);
        let mut read = || reader.absorb(cluster.store.transact(&reader.ops()).unwrap()).unwrap();
        assert_eq!(read().or_else(read).unwrap().lacks_archive, !has_archive);
    }
}
