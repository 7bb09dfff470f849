use super::*;

const ME: RelayId = RelayId(0);

fn a_log(directory: &Path) -> PathBuf {
    directory.join("hall.7.log")
}

fn is_copy(directory: &Path) -> bool {
    Origin::open(directory, ME, false).1
}

#[test]
fn a_directory_that_is_new_reopened_or_renamed_is_no_copy() {
    let folder = tempfile::tempdir().unwrap();
    let [first, second] = ["first", "second"].map(|name| folder.path().join(name));
    fs::create_dir(&first).unwrap();
    Origin::open(&first, ME, false).0.before_change();
    assert!(!is_copy(&first));
    fs::rename(first, &second).unwrap();
    assert!(!is_copy(&second) && !Origin::open(&second, ME, true).1);
}

#[test]
fn a_new_directory_is_behind_until_the_relay_has_caught_up_unlike_an_earlier_releases() {
    let [new, earlier] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let open = |directory: &Path| Origin::open(directory, ME, false).0;
    assert!(open(new.path()).is_behind());
    for folder in [&new, &earlier] {
        fs::write(a_log(folder.path()), []).unwrap();
    }
    assert!(open(new.path()).is_behind() && !is_copy(new.path()));
    open(new.path()).catch_up();
    assert!(!open(new.path()).is_behind() && !open(earlier.path()).is_behind());
    open(new.path()).fall_behind();
    assert!(open(new.path()).is_behind());
}

#[test]
fn a_directory_whose_permissions_were_set_again_is_not_taken_for_a_backup() {
    let folder = tempfile::tempdir().unwrap();
    let path = Origin::open(folder.path(), ME, false).0.path;
    std::thread::sleep(TOLERANCE * 2);
    fs::set_permissions(&path, fs::metadata(&path).unwrap().permissions()).unwrap();
    assert!(!is_copy(folder.path()), "it is taken for a backup");
}

#[test]
fn a_log_that_is_put_back_alone_shows() {
    let folder = tempfile::tempdir().unwrap();
    let (path, log) = (Origin::open(folder.path(), ME, false).0.path, a_log(folder.path()));
    let changed = |path| changed(&fs::metadata(path).unwrap());
    for (lag, is_put_back) in [(STEP, false), (Duration::ZERO, true)] {
        while !log.exists() || changed(&log) <= changed(&path) {
            fs::write(&log, [0]).unwrap();
        }
        Origin::review_with(folder.path(), ME, lag, booted());
        assert_eq!(is_copy(folder.path()), is_put_back);
    }
    Origin::review(folder.path(), ME);
    assert!(is_copy(folder.path()));
}

#[test]
fn a_copy_shows_however_it_is_put_back_until_the_relay_has_caught_up() {
    let ways: [fn(&Path, &[u8]); 4] = [
        |path, _| fs::remove_file(path).unwrap(),
        |path, bytes| fs::write(path, bytes).unwrap(),
        |path, bytes| {
            fs::write(path, bytes).unwrap();
            let an_hour_ago = SystemTime::now() - STEP * 2;
            File::open(path).unwrap().set_modified(an_hour_ago).unwrap();
        },
        |path, bytes| {
            let draft = path.with_extension("draft");
            fs::write(&draft, bytes).unwrap();
            touch(&File::open(&draft).unwrap(), &HostMemory::of(&draft, ME)).unwrap();
            fs::rename(draft, path).unwrap();
        },
    ];
    for put_back in ways {
        let folder = tempfile::tempdir().unwrap();
        let path = Origin::open(folder.path(), ME, false).0.path;
        put_back(&path, &fs::read(&path).unwrap());
        for _ in 0..2 {
            let (mut origin, is_copy) = Origin::open(folder.path(), ME, true);
            assert!(is_copy);
            origin.before_change();
        }
        Origin::open(folder.path(), ME, true).0.catch_up();
        assert!(!is_copy(folder.path()));
    }
}

/// As a relay starts: whether the directory is a copy, and whether it is behind.
fn start(directory: &Path) -> (Origin, [bool; 2]) {
    Origin::review_with(directory, ME, TOLERANCE, booted());
    let (origin, is_copy) = Origin::open(directory, ME, false);
    let is_behind = origin.is_behind();
    (origin, [is_copy, is_behind])
}

fn reboot(directory: &Path) {
    HostMemory::of(directory, ME).forget();
}

fn save(origin: &mut Origin, bytes: usize) {
    // Longer than a tick of the clock that files are stamped by.
    std::thread::sleep(Duration::from_millis(20));
    origin.before_change();
    fs::write(a_log(origin.directory()), vec![0; bytes]).unwrap();
    origin.after_sync(bytes as u64);
}

fn in_use(directory: &Path) -> Origin {
    let mut origin = start(directory).0;
    origin.catch_up();
    save(&mut origin, 100);
    origin
}

/// Returns what puts a file back as `cp -a` does, into the one that is there.
fn back_up(path: PathBuf) -> impl Fn() {
    let (bytes, modified) =
        (fs::read(&path).unwrap(), fs::metadata(&path).unwrap().modified().unwrap());
    move || {
        fs::write(&path, &bytes).unwrap();
        File::open(&path).unwrap().set_modified(modified).unwrap();
    }
}

fn back_up_all(directory: &Path) -> Vec<impl Fn() + use<>> {
    fs::read_dir(directory).unwrap().map(|entry| back_up(entry.unwrap().path())).collect()
}

#[test]
fn a_directory_that_the_host_has_forgotten_is_behind_until_the_relay_has_caught_up() {
    let folder = tempfile::tempdir().unwrap();
    in_use(folder.path());
    assert_eq!(start(folder.path()).1, [false, false]);
    reboot(folder.path());
    for _ in 0..2 {
        assert_eq!(start(folder.path()).1, [false, true]);
    }
    start(folder.path()).0.catch_up();
    assert_eq!(start(folder.path()).1, [false, false]);
}

#[test]
fn a_snapshot_that_lacks_a_single_sync_shows_until_the_relay_has_caught_up() {
    let folder = tempfile::tempdir().unwrap();
    let mut origin = in_use(folder.path());
    // Files that are put back at once are in step, as a snapshot's are.
    let snapshot = back_up_all(folder.path());
    save(&mut origin, 200);
    snapshot.iter().for_each(|put_back| put_back());
    assert!(start(folder.path()).1[0]);
    reboot(folder.path());
    assert!(start(folder.path()).1[0]);
    start(folder.path()).0.catch_up();
    assert_eq!(start(folder.path()).1, [false, false]);
}

#[test]
fn a_backup_that_is_written_over_the_files_is_told_from_a_chmod_on_a_host_that_has_forgotten_them()
{
    let folders = [(); 4].map(|()| tempfile::tempdir().unwrap());
    let [all_modes, log_mode, restored, slowly_restored] = folders.each_ref().map(|it| it.path());
    let mut origins = folders.each_ref().map(|it| in_use(it.path()));
    let (backup, old_log) = (back_up_all(restored), back_up(a_log(slowly_restored)));
    origins.iter_mut().for_each(|origin| save(origin, 200));
    let rest_of_slow_backup = back_up_all(slowly_restored);
    std::thread::sleep(TOLERANCE * 2);

    let files = fs::read_dir(all_modes).unwrap().map(|entry| entry.unwrap().path());
    for path in files.chain([a_log(log_mode)]) {
        fs::set_permissions(&path, fs::metadata(&path).unwrap().permissions()).unwrap();
    }
    backup.iter().chain(&rest_of_slow_backup).for_each(|put_back| put_back());
    old_log();
    folders.iter().for_each(|it| reboot(it.path()));
    assert_eq!(folders.each_ref().map(|it| start(it.path()).1[0]), [false, false, true, true]);
}

#[test]
fn a_log_that_is_put_back_alone_shows_at_once_unlike_one_that_the_relay_has_shortened() {
    for is_own_doing in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let mut origin = in_use(folder.path());
        let put_back = back_up(a_log(folder.path()));
        save(&mut origin, 101);
        if is_own_doing {
            origin.before_shrinking();
        }
        std::thread::sleep(Duration::from_millis(20));
        put_back();
        Origin::review(folder.path(), ME);
        assert_eq!(is_copy(folder.path()), !is_own_doing);
    }
}

#[test]
fn a_disk_that_has_lost_only_what_was_not_synced_is_no_snapshot() {
    let folder = tempfile::tempdir().unwrap();
    let mut origin = in_use(folder.path());
    let stamp = fs::metadata(&origin.path).unwrap().modified().unwrap();
    save(&mut origin, 200);
    let judge = |stamp, log_bytes| origin.memory.continuity(stamp, log_bytes);
    let synced = origin.memory.recall().unwrap().synced_stamp;
    assert_eq!(judge(synced, 200), Continuity::Unknown);
    assert_eq!(judge(stamp, 100), Continuity::RolledBack);
    assert_eq!(judge(synced - TOLERANCE, 200), Continuity::RolledBack);
}

#[test]
fn a_relay_that_is_killed_as_it_stamps_the_directory_is_not_behind() {
    let folder = tempfile::tempdir().unwrap();
    let origin = in_use(folder.path());
    touch(&origin.vouching.as_ref().unwrap().0, &origin.memory).unwrap();
    assert_eq!(start(folder.path()).1, [false, false]);
}

#[test]
fn relays_that_have_one_path_in_two_containers_do_not_look_like_snapshots_of_each_other() {
    let folder = tempfile::tempdir().unwrap();
    in_use(folder.path());
    HostMemory::of(folder.path(), RelayId(1)).remember(Note::synced(SystemTime::now())).unwrap();
    assert_eq!(start(folder.path()).1, [false, false]);
}

#[test]
fn no_note_is_kept_where_another_user_could_write() {
    use std::os::unix::fs::{PermissionsExt, symlink};

    let shm = tempfile::tempdir_in("/dev/shm").unwrap();
    let [folder, link, log] = ["folder", "link", "log"].map(|name| shm.path().join(name));
    let memory = |folder: &Path| HostMemory::within(folder, shm.path(), ME);
    let note = Note::synced(SystemTime::now());
    let running = memory(&folder);
    running.remember(note).unwrap();
    symlink(&folder, &link).unwrap();
    assert!(memory(&link).recall().is_none());

    // The folder is removed, as at a logout, and someone else makes it anew.
    let file = fs::read_dir(&folder).unwrap().next().unwrap().unwrap().path();
    fs::remove_dir_all(&folder).unwrap();
    fs::create_dir(&folder).unwrap();
    fs::set_permissions(&folder, fs::Permissions::from_mode(0o777)).unwrap();
    fs::write(&log, "frames").unwrap();
    symlink(&log, file).unwrap();
    assert!(running.remember(note).is_err() && memory(&folder).remember(note).is_err());
    assert_eq!(fs::read(log).unwrap(), b"frames");
}

/// It is just what a backup would be that was put back on a new disk.
#[test]
#[should_panic(expected = "it is taken for a backup")]
fn known_issue_a_directory_that_was_copied_whole_is_taken_for_a_backup() {
    let folder = tempfile::tempdir().unwrap();
    let [old, new] = ["old", "new"].map(|name| folder.path().join(name));
    fs::create_dir(&old).unwrap();
    in_use(&old);
    let copied = std::process::Command::new("cp").arg("-a").args([&old, &new]).status();
    assert!(copied.unwrap().success());
    assert!(!start(&new).1[0], "it is taken for a backup");
}

#[test]
fn a_snapshot_from_before_the_upgrade_is_behind_after_a_boot() {
    for has_booted in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        fs::write(a_log(folder.path()), [0; 50]).unwrap();
        let booted = if has_booted { SystemTime::now() + TOLERANCE } else { booted() };
        Origin::review_with(folder.path(), ME, LOGS_LAG, booted);
        let (origin, is_copy) = Origin::open(folder.path(), ME, false);
        assert_eq!((origin.is_behind(), is_copy), (has_booted, false));
    }
}

/// It is just what the first start after the upgrade finds.
#[test]
#[should_panic(expected = "the snapshot passes")]
fn known_issue_a_snapshot_from_before_the_upgrade_passes_if_a_log_has_changed_since_the_boot() {
    let folder = tempfile::tempdir().unwrap();
    in_use(folder.path());
    for name in [NAME, "seal"] {
        fs::remove_file(folder.path().join(name)).unwrap();
    }
    fs::write(a_log(folder.path()), [0; 50]).unwrap();
    reboot(folder.path());
    assert_ne!(start(folder.path()).1, [false, false], "the snapshot passes");
}

#[test]
fn a_log_that_is_put_back_at_once_shows_beside_one_that_the_relay_had_removed() {
    let folder = tempfile::tempdir().unwrap();
    let mut origin = in_use(folder.path());
    let put_back = back_up(a_log(folder.path()));
    save(&mut origin, 200);
    std::thread::sleep(Duration::from_millis(20));
    put_back();
    let removed = folder.path().join("yard.6.log");
    fs::write(&removed, [0; 100]).unwrap();
    Origin::review(folder.path(), ME);
    assert!(is_copy(folder.path()), "the old log passes");
}

#[test]
fn a_log_that_is_put_back_at_once_shows_beside_one_that_has_grown_unlike_one_that_was_cut_at_a_load()
 {
    for is_own_doing in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let (log, trimmed) = (a_log(folder.path()), folder.path().join("yard.6.log"));
        let (mut origin, mut sizes) = (in_use(folder.path()), Sizes::open(folder.path()));
        fs::write(&trimmed, []).unwrap();
        let put_back = back_up(log.clone());
        save(&mut origin, 200);
        sizes.note(&fs::metadata(&log).unwrap(), 200);
        std::thread::sleep(Duration::from_millis(20));
        put_back();
        fs::write(&trimmed, [0; 500]).unwrap();
        if is_own_doing {
            sizes.accept(folder.path());
        }
        Origin::review(folder.path(), ME);
        assert_eq!(is_copy(folder.path()), !is_own_doing);
    }
}

#[test]
fn an_upgrade_on_a_full_disk_makes_no_copy_of_the_directory() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

    // A limit on the size of files stands for the disk. It holds for a whole process.
    if std::env::var_os("HAS_OWN_PROCESS").is_none() {
        let mut alone = std::process::Command::new("sh");
        alone.args(["-c", r#"trap '' XFSZ; exec "$0" an_upgrade_on_a_full_disk"#]);
        let output = alone.arg(std::env::current_exe().unwrap()).env("HAS_OWN_PROCESS", "1");
        let said = String::from_utf8(output.output().unwrap().stdout).unwrap();
        return assert!(said.contains("ok. 1 passed"), "{said}");
    }
    let (folder, usual) = (tempfile::tempdir().unwrap(), getrlimit(Resource::Fsize));
    fs::write(a_log(folder.path()), [0; 50]).unwrap();
    setrlimit(Resource::Fsize, Rlimit { current: Some(0), ..usual }).unwrap();
    let (_, (mut origin, [is_copy, _])) = (start(folder.path()), start(folder.path()));
    setrlimit(Resource::Fsize, usual).unwrap();
    assert!(origin.vouching.is_none() && !is_copy, "it is taken for a backup");

    // The logs that it writes once there is room need the file.
    std::thread::sleep(TOUCH_EVERY);
    save(&mut origin, 100);
    assert!(!Origin::open(folder.path(), ME, true).1, "it is taken for a backup later");
}
