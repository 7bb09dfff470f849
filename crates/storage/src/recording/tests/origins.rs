//! Which logs a folder takes for its own.

use panorelay_proto::recording::CameraId;

use super::*;

/// A store as a relay opens it, and whether each take that it has read is deleted.
fn load(folder: &TempDir) -> (Store, Vec<bool>) {
    let mut store = Store::open(&config(folder)).unwrap();
    store.keep_marks();
    let takes = store.load().iter().map(|it| it.0.deleted).collect();
    (store, takes)
}

fn named(deleted: bool) -> Manifest {
    Manifest { deleted, camera: Some(CameraId::MAX), ..*manifest() }
}

/// A folder with one log, which has the marks of its secret, or else those of a release that had none.
fn with_log(manifest: Manifest, has_secret: bool) -> TempDir {
    let folder = TempDir::new().unwrap();
    let mut store = if has_secret { load(&folder).0 } else { reopen(&config(&folder)).0 };
    store.write_manifest(manifest.into());
    store.sync().unwrap();
    folder
}

fn segment(folder: &TempDir, segment: u32) -> std::path::PathBuf {
    path_of(folder.path(), &named(false).key(), segment)
}

#[test]
fn a_tombstone_that_is_copied_in_erases_nothing_even_at_an_upgrade() {
    for (is_upgrade, has_secret) in [(false, true), (false, false), (true, true), (true, false)] {
        let (folder, other) = (with_log(named(false), true), with_log(named(true), has_secret));
        if is_upgrade {
            fs::remove_file(folder.path().join("earlier-logs")).unwrap();
        }
        fs::copy(segment(&other, 0), segment(&folder, 1)).unwrap();
        for _ in 0..2 {
            let (store, takes) = load(&folder);
            assert_eq!(takes, [false], "our take is erased");
            assert_eq!(store.unread().takes, [named(false).key()].into());
        }
    }
}

#[test]
fn a_log_that_is_copied_in_is_left_unread_and_unchanged() {
    let (folder, other) = (TempDir::new().unwrap(), with_log(named(false), true));
    drop(load(&folder));
    fs::copy(segment(&other, 0), segment(&folder, 0)).unwrap();
    let (store, takes) = load(&folder);
    assert!(takes.is_empty() && store.unread().hides_takes);
    assert_eq!(fs::read(segment(&folder, 0)).unwrap(), fs::read(segment(&other, 0)).unwrap());
}

#[test]
fn a_log_that_an_earlier_release_imported_is_kept_and_only_its_own_folder_deletes_it() {
    let (folder, other) = (TempDir::new().unwrap(), with_log(named(false), true));
    drop(load(&folder));
    fs::remove_file(folder.path().join("earlier-logs")).unwrap();
    fs::copy(segment(&other, 0), segment(&folder, 0)).unwrap();
    (0..2).for_each(|_| assert_eq!(load(&folder).1, [false]));
    let delete = |folder| {
        let (mut store, _) = load(folder);
        store.write_manifest(named(true).into());
        store.sync().unwrap();
    };
    delete(&other);
    fs::copy(segment(&other, 0), segment(&folder, 1)).unwrap();
    assert_eq!(load(&folder).1, [false]);
    delete(&folder);
    assert_eq!(load(&folder).1, [true]);
}

#[test]
fn every_log_is_kept_if_the_secret_is_lost() {
    for deleted in [false, true] {
        let folder = with_log(named(deleted), true);
        fs::write(folder.path().join("marks"), [0; 16]).unwrap();
        (0..2).for_each(|_| assert_eq!(load(&folder).1, [deleted]));
    }
}

#[test]
fn the_tombstones_of_an_earlier_release_hold_for_good_even_if_they_were_unreadable_at_first() {
    for is_readable in [true, false] {
        let folder = with_log(named(true), false);
        let (log, aside) = (segment(&folder, 0), folder.path().join("aside"));
        if !is_readable {
            fs::rename(&log, &aside).unwrap();
            fs::create_dir(&log).unwrap();
            assert!(load(&folder).1.is_empty());
            fs::remove_dir(&log).unwrap();
            fs::rename(aside, log).unwrap();
        }
        (0..2).for_each(|_| assert_eq!(load(&folder).1, [true]));
    }
}

fn numbered(deleted: bool) -> Manifest {
    Manifest { camera: None, ..named(deleted) }
}

/// Before logs were named by their cameras, a folder had no secret. Its own tombstone, beside the frames that a
/// crash kept it from erasing, is then as good as one that was copied in.
#[test]
fn an_early_releases_take_with_both_frames_and_a_tombstone_is_withheld_until_someone_decides() {
    // The segment that an operator removes, or else another relay tells of the deletion.
    for removed in [Some(0), Some(1), None] {
        let (folder, other) = (with_log(numbered(false), false), with_log(numbered(true), false));
        let key = numbered(false).key();
        fs::copy(path_of(other.path(), &key, 0), path_of(folder.path(), &key, 1)).unwrap();
        for _ in 0..2 {
            let (store, takes) = load(&folder);
            assert!(takes.is_empty(), "our take is erased or served");
            assert!(store.unread().hides_takes);
        }
        match removed {
            Some(segment) => fs::remove_file(path_of(folder.path(), &key, segment)).unwrap(),
            None => {
                let (mut store, _) = load(&folder);
                store.write_manifest(numbered(true).into());
                store.sync().unwrap();
            }
        }
        let is_deleted = removed != Some(1);
        assert_eq!(load(&folder).1, [is_deleted], "{removed:?}");
        assert_eq!((0..3).filter(|&it| path_of(folder.path(), &key, it).exists()).count(), 1);
    }
}

/// In a folder without the take's frames, it is just what that folder's own deletion would have left.
#[test]
#[should_panic(expected = "it is obeyed")]
fn known_issue_an_early_releases_tombstone_that_is_copied_in_before_the_upgrade_is_obeyed() {
    let (folder, other) = (TempDir::new().unwrap(), with_log(numbered(true), false));
    let key = numbered(false).key();
    fs::copy(path_of(other.path(), &key, 0), path_of(folder.path(), &key, 0)).unwrap();
    assert_ne!(load(&folder).1, [true], "it is obeyed");
}
