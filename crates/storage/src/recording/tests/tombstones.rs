//! Which tombstones a folder obeys.

use super::*;
use crate::recording::tombstones::{ClusterIds, doubted, read_tombstone};

/// A store of this cluster, or of an earlier release, and whether each of its takes is deleted.
fn load(folder: &TempDir, cluster: Option<u64>) -> (Store, Vec<bool>) {
    let mut store = Store::open(&config(folder)).unwrap();
    if let Some(id) = cluster {
        let ids = ClusterIds::default();
        ids.set(&[id].into());
        store = store.in_cluster(ids);
    }
    let takes = store.load().iter().map(|it| it.0.deleted).collect();
    (store, takes)
}

fn with_tombstone(cluster: Option<u64>) -> TempDir {
    let folder = TempDir::new().unwrap();
    let (mut store, _) = load(&folder, cluster);
    store.write_manifest(Manifest { deleted: true, ..*manifest() }.into());
    store.sync().unwrap();
    folder
}

#[test]
fn a_tombstone_that_is_copied_in_erases_frames_only_if_it_names_the_folders_cluster() {
    for author in [Some(1), Some(2), None] {
        let (folder, other) = (TempDir::new().unwrap(), with_tombstone(author));
        written(&folder);
        let [first, second] = [0, 1].map(|segment| path_of(folder.path(), &key(), segment));
        fs::rename(&first, &second).unwrap();
        assert_eq!(load(&folder, Some(1)).1, [false]);
        fs::copy(path_of(other.path(), &key(), 0), first).unwrap();
        let is_own = author == Some(1);
        assert_eq!((load(&folder, Some(1)).1, second.exists()), (vec![is_own], !is_own));
        let waiting = doubted(folder.path()).unwrap().pop();
        let found = waiting.map(|path| read_tombstone(&path).unwrap().unwrap());
        let said = found.map(|it| (it.cluster, it.deleted_ms.is_some()));
        assert_eq!(said, (!is_own).then_some((author, true)));
    }
}

#[test]
fn the_tombstones_of_an_earlier_release_hold_for_good_even_if_they_were_unreadable_at_first() {
    for is_readable in [true, false] {
        let folder = with_tombstone(None);
        let (log, aside) = (path_of(folder.path(), &key(), 0), folder.path().join("aside"));
        if !is_readable {
            fs::rename(&log, &aside).unwrap();
            fs::create_dir(&log).unwrap();
            assert!(load(&folder, Some(1)).1.is_empty());
            fs::remove_dir(&log).unwrap();
            fs::rename(aside, log).unwrap();
        }
        (0..2).for_each(|_| assert_eq!(load(&folder, Some(1)).1, [true]));
    }
}

#[test]
fn a_first_pass_doubts_a_tombstone_that_names_another_cluster() {
    let (folder, other) = (TempDir::new().unwrap(), with_tombstone(Some(2)));
    fs::copy(path_of(other.path(), &key(), 0), path_of(folder.path(), &key(), 0)).unwrap();
    assert!(load(&folder, Some(1)).1.is_empty());
    assert_eq!(doubted(folder.path()).unwrap().len(), 1);
}

#[test]
#[should_panic(expected = "our take is erased")]
fn known_issue_a_first_pass_that_no_catalog_has_vetted_obeys_an_unsigned_tombstone() {
    let (folder, other) = (TempDir::new().unwrap(), with_tombstone(None));
    written(&folder);
    fs::copy(path_of(other.path(), &key(), 0), path_of(folder.path(), &key(), 1)).unwrap();
    assert_eq!(load(&folder, Some(1)).1, [false], "our take is erased");
}
