//! Takes from before they had owners and stamps. `unowned_takes/` has one as a relay's log and one in
//! an archive, each of 13 frames, which commit caaae12 recorded from a camera 400 days behind.

use std::fs;
use std::path::Path;
use std::process::Command;

use panorelay_node::local::{LocalCluster, Plan};
use serde_json::Value;
use tempfile::TempDir;

use crate::live_call::{PROGRAM, entries, eventually};

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/unowned_takes");
const LOG: &str = "hall.1764589940949.log";

fn copy_folder(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        match entry.path().is_dir() {
            true => copy_folder(&entry.path(), &to.join(entry.file_name())),
            false => drop(fs::copy(entry.path(), to.join(entry.file_name())).unwrap()),
        }
    }
}

/// Starts two relays, which must read the one take that they find, and keep it for as long as told.
fn check_upgrade(folder: &Path, plan: Plan) {
    let cluster = LocalCluster::start(Plan { threads: 1, ..plan }).unwrap();
    let run = |arguments: &str| {
        let arguments = format!("recording {arguments} --relay {}", entries(&cluster));
        Command::new(PROGRAM).args(arguments.split(' ')).current_dir(folder).output().unwrap()
    };
    let takes = || {
        let listed = serde_json::from_slice::<Value>(&run("list --json").stdout);
        listed.ok().and_then(|listed| listed["takes"].as_array().map(Vec::len))
    };
    eventually("the take is listed", || takes() == Some(1) && run("verify hall").status.success());
    assert!(run("expire --keep 30days").status.success());
    assert_eq!(takes(), Some(1), "it has expired by its camera's date");

    let fetched = run("fetch hall");
    assert!(String::from_utf8_lossy(&fetched.stdout).contains("13 frames"), "{fetched:?}");
    let exported = run("export hall");
    assert!(String::from_utf8_lossy(&exported.stdout).contains("1.3 s"), "{exported:?}");
    eventually("it expires", || run("expire --keep 1s").status.success() && takes() == Some(0));
}

#[test]
fn an_old_take_on_the_relays_is_read_and_does_not_expire_by_its_cameras_date() {
    let folder = TempDir::new().unwrap();
    let plan = Plan::new(PROGRAM.into(), folder.path().into(), 2);
    for disk in [0, 1].map(|relay| plan.recordings(relay)) {
        fs::create_dir_all(&disk).unwrap();
        fs::copy(Path::new(FIXTURES).join(LOG), disk.join(LOG)).unwrap();
    }
    check_upgrade(folder.path(), plan);
}

#[test]
fn an_old_take_in_the_archive_alone_is_read_and_does_not_expire_by_its_cameras_date() {
    let folder = TempDir::new().unwrap();
    let archive = folder.path().join("archive");
    copy_folder(&Path::new(FIXTURES).join("archive"), &archive);
    let arguments = vec!["--archive".into(), archive.into(), "--trust-archive-disk".into()];
    let plan = Plan::new(PROGRAM.into(), folder.path().into(), 2);
    check_upgrade(folder.path(), Plan { arguments, ..plan });
}
