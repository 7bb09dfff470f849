//! What earlier releases have stored. `stored/` has a folder for each, by its commit:
//!
//! - `8a60bcb`: the start of a log, as a power cut would have left it.
//! - `caaae12`: a log and an archive, each with a take of 13 frames from a camera 400 days behind.
//! - `06bdbae`: the folder of a `serve` that was killed, without its keys. Of its three calls, `ended`
//!   is archived, `deleted` is a tombstone, and `cut` is in the logs and partly archived.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use panorelay_node::local::{LocalCluster, Plan};
use panorelay_node::recording::{Record, read_fetched};
use panorelay_proto::recording::{CameraId, Manifest, RecordedFrame};
use panorelay_proto::unit::checksum;
use serde_json::Value;
use tempfile::TempDir;

use crate::archive::files_under;
use crate::live_call::{PROGRAM, Process, entries, eventually};
use crate::replay::Playback;

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/stored");
/// A take whose camera is gone is ended for it after a second, and not after two minutes.
const SEAL_SOON: &str = "--set=catalog.seal_after=1000ms";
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

fn fixture(name: &str) -> PathBuf {
    Path::new(FIXTURES).join(name)
}

fn recording(cluster: &LocalCluster, arguments: &str) -> Output {
    let arguments = format!("recording {arguments} --relay {}", entries(cluster));
    let folder = &cluster.plan().folder;
    Command::new(PROGRAM).args(arguments.split(' ')).current_dir(folder).output().unwrap()
}

/// The frames in some logs, objects or fetched files.
fn frames_in(files: &[PathBuf]) -> BTreeMap<u32, RecordedFrame> {
    let bytes: Vec<_> = files.iter().flat_map(|file| fs::read(file).unwrap()).collect();
    let frames = read_fetched(&bytes[..]).filter_map(|record| match record.unwrap() {
        Record::Frame(whole) => Some((whole.frame, whole)),
        Record::Manifest(_) => None,
    });
    frames.collect()
}

/// Fetches a call, which must have just the frames that are in `stored`. Returns what was said.
fn fetches(cluster: &LocalCluster, call: &str, stored: &[PathBuf], count: usize) -> String {
    eventually("the catalog is built", || recording(cluster, "list").status.success());
    let output = recording(cluster, &format!("fetch {call}"));
    assert!(output.status.success(), "{output:?}");
    let fetched = frames_in(&[cluster.plan().folder.join(format!("{call}.panorec"))]);
    assert_eq!(fetched.len(), count);
    assert!(fetched == frames_in(stored), "the frames of {call} have changed");
    let units = fetched.values().flat_map(|whole| whole.units.iter().map(|unit| (**unit).clone()));
    Playback::assert_plays(cluster, call, &Vec::from_iter(units));
    String::from_utf8(output.stdout).unwrap()
}

/// Starts two relays, which must read the one take that they find, and keep it for as long as told.
fn check_upgrade(plan: Plan, is_unclaimed: bool) {
    let cluster = LocalCluster::start(Plan { threads: 1, ..plan }).unwrap();
    let run = |arguments| recording(&cluster, arguments);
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
    if is_unclaimed {
        let said = || String::from_utf8(run("expire --keep 1s").stderr).unwrap();
        eventually("it is old, and may be another cluster's", || said().contains("--unclaimed"));
        assert!(run("expire --keep 30days --unclaimed").status.success());
        assert_eq!(takes(), Some(1));
    }
    let expire = if is_unclaimed { "expire --keep 1s --unclaimed" } else { "expire --keep 1s" };
    eventually("it expires", || run(expire).status.success() && takes() == Some(0));
}

#[test]
fn an_old_take_on_the_relays_is_read_and_does_not_expire_by_its_cameras_date() {
    let folder = TempDir::new().unwrap();
    let plan = Plan::new(PROGRAM.into(), folder.path().into(), 2);
    for disk in [0, 1].map(|relay| plan.recordings(relay)) {
        fs::create_dir_all(&disk).unwrap();
        fs::copy(fixture("caaae12").join(LOG), disk.join(LOG)).unwrap();
    }
    check_upgrade(plan, false);
}

#[test]
fn an_old_take_in_the_archive_alone_is_read_and_does_not_expire_by_its_cameras_date() {
    let folder = TempDir::new().unwrap();
    let archive = folder.path().join("archive");
    copy_folder(&fixture("caaae12/archive"), &archive);
    let arguments = vec!["--archive".into(), archive.into(), "--trust-archive-disk".into()];
    let plan = Plan::new(PROGRAM.into(), folder.path().into(), 2);
    check_upgrade(Plan { arguments, ..plan }, true);
}

#[test]
fn a_log_of_the_first_release_that_was_cut_off_is_read_whole_with_a_remark() {
    let (folder, logs) = (TempDir::new().unwrap(), fixture("8a60bcb"));
    let plan = Plan::new(PROGRAM.into(), folder.path().into(), 2);
    (0..2).for_each(|relay| copy_folder(&logs, &plan.recordings(relay)));
    let plan = Plan { threads: 1, arguments: vec![SEAL_SOON.into()], ..plan };
    let cluster = LocalCluster::start(plan).unwrap();
    eventually("it is ended", || {
        fetches(&cluster, "cut", &files_under(&logs), 12).contains("its camera never ended it")
    });
}

#[test]
fn the_last_release_without_a_catalog_is_read_whole_and_no_archived_object_is_rewritten() {
    let (folder, stored) = (TempDir::new().unwrap(), fixture("06bdbae"));
    copy_folder(&stored, folder.path());
    let archive = folder.path().join("archive");
    let arguments =
        vec!["--archive".into(), archive.into(), "--trust-archive-disk".into(), SEAL_SOON.into()];
    let plan = Plan::new(PROGRAM.into(), folder.path().into(), 2);
    let cluster = LocalCluster::start(Plan { threads: 1, arguments, ..plan }).unwrap();
    let log = [stored.join("recordings-0/cut.1799397077972.log")];
    fetches(&cluster, "ended", &files_under(&stored.join("archive/frames/ended")), 12);
    fetches(&cluster, "cut", &log, 64);
    let said = recording(&cluster, "fetch deleted").stderr;
    assert!(String::from_utf8(said).unwrap().contains("has been deleted"));

    eventually("the rest is archived", || {
        let listed =
            serde_json::from_slice::<Value>(&recording(&cluster, "list cut --json").stdout);
        listed.unwrap()["takes"][0]["held"] == serde_json::json!({})
    });
    fetches(&cluster, "cut", &log, 64);
    for file in files_under(&stored.join("archive")) {
        let now = folder.path().join(file.strip_prefix(&stored).unwrap());
        assert!(fs::read(now).unwrap() == fs::read(&file).unwrap(), "{file:?} has changed");
    }
    assert!(recording(&cluster, "delete cut").status.success());
    assert_eq!(files_under(&folder.path().join("archive/frames/cut")), [] as [PathBuf; 0]);
}

#[test]
fn serve_finds_the_calls_recordings_and_tombstones_of_the_last_release_without_a_catalog() {
    let folder = TempDir::new().unwrap();
    copy_folder(&fixture("06bdbae"), folder.path());
    let ports = "--https-port 0 --relay-port 0 --rtmp-port 0 --rtmps-port 0 --srt-port 0";
    let data = folder.path().display();
    let mut server = Process::start(&format!("serve --data {data} {ports} --address 127.0.0.1"));
    let link = std::iter::repeat_with(|| server.line()).find(|it| it.contains("/owner#")).unwrap();
    let (origin, token) = link.trim().split_once("/owner#token=").unwrap();
    let column = |list: &str, field: &str| {
        let mut curl = Command::new("curl");
        curl.args(["-sk", "--noproxy", "*", "--oauth2-bearer", token]);
        let answer = curl.arg(format!("{origin}/api/{list}")).output().unwrap().stdout;
        let answer: Value = serde_json::from_slice(&answer).unwrap_or_default();
        Vec::from_iter(answer[list].as_array().into_iter().flatten().map(|it| it[field].clone()))
    };
    assert_eq!(column("calls", "record"), [true; 3]);
    eventually("the catalog is built", || !column("recordings", "id").is_empty());
    assert_eq!(column("recordings", "title"), ["Cut", "Ended"]);
    assert_eq!(column("recordings", "seconds"), [6.4, 1.2]);
    assert_eq!(column("recordings", "whole"), [true; 2]);
}

#[test]
fn a_file_gets_two_cameras_takes_of_one_number_only_if_both_are_named() {
    let (folder, stored) = (TempDir::new().unwrap(), fixture("06bdbae/archive"));
    let (archive, number) = (folder.path().join("archive"), "1799397066919");
    copy_folder(&stored, &archive);
    let original = fs::read(&files_under(&stored.join("manifests/ended"))[0]).unwrap();
    let first: Manifest = serde_json::from_slice(&original).unwrap();
    let (camera, began_ms) = (Some(CameraId::of(None, "second")), first.began_ms.map(|it| it + 1));
    let second = serde_json::to_vec(&Manifest { camera, began_ms, ..first.clone() }).unwrap();
    let [one, other] = [first.camera, camera].map(|it| format!("{number}-{}", it.unwrap()));
    copy_folder(
        &stored.join("frames/ended").join(number),
        &archive.join("frames/ended").join(&other),
    );
    let manifests = archive.join("manifests/ended").join(&other);
    fs::create_dir(&manifests).unwrap();
    fs::write(manifests.join(format!("12-{:08x}.json", checksum(&second))), second).unwrap();

    let cameras_fetched = |options: &str| {
        let arguments = format!("recording fetch ended --archive archive {options}");
        let mut fetch = Command::new(PROGRAM);
        let output =
            fetch.args(arguments.split_whitespace()).current_dir(&folder).output().unwrap();
        let file = output
            .status
            .success()
            .then(|| fs::read(folder.path().join("ended.panorec")))?
            .unwrap();
        let cameras = read_fetched(&file[..]).filter_map(|record| match record.unwrap() {
            Record::Manifest(manifest) => Some(manifest.camera),
            Record::Frame(_) => None,
        });
        Some(Vec::from_iter(cameras))
    };
    assert_eq!(cameras_fetched(""), None);
    assert_eq!(cameras_fetched(&format!("--take {number}")), None);
    assert_eq!(cameras_fetched("--partial"), Some(vec![first.camera]));
    assert_eq!(cameras_fetched(&format!("--camera {}", camera.unwrap())), Some(vec![camera]));
    assert_eq!(
        cameras_fetched(&format!("--take {one} --take {other}")),
        Some(vec![first.camera, camera])
    );
}

#[test]
fn a_relay_that_has_moved_recordings_to_an_archive_does_not_start_without_one() {
    let folder = TempDir::new().unwrap();
    copy_folder(&fixture("06bdbae"), folder.path());
    let refusal = LocalCluster::start(Plan::new(PROGRAM.into(), folder.path().into(), 1)).err();
    assert!(refusal.unwrap().to_string().contains("it needs --archive"));
}
