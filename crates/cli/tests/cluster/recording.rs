//! Saved is saved, with real processes and real disks, as an operator would see it.

mod files;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::BufReader;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::{Command, Output};

use panorelay_node::local::{LocalCluster, Plan};
use panorelay_node::recording::{Record, read_fetched};
use panorelay_node::relay::write_members;
use panorelay_proto::recording::FrameSet;
use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;

use crate::live_call::{CAMERA, PROGRAM, Process, entries, eventually};

/// A cluster that is recording a call, or has.
struct RecordedCall {
    cluster: LocalCluster,
    camera: Process,
    folder: TempDir,
}

impl RecordedCall {
    fn new(relays: usize, arguments: &[&str]) -> Self {
        let folder = TempDir::new().unwrap();
        let plan = Plan::new(PROGRAM.into(), folder.path().into(), relays);
        let arguments = arguments.iter().map(Into::into).collect();
        let cluster = LocalCluster::start(Plan { threads: 1, arguments, ..plan }).unwrap();
        let spool = format!("--spool {}/spool --save-timeout-s 10", folder.path().display());
        let camera =
            Process::start(&format!("{CAMERA} --record {spool} --relay {}", entries(&cluster)));
        Self { cluster, camera, folder }
    }

    /// A take that has ended with every frame saved, how many that is, and its only two holders.
    fn recorded(relays: usize) -> (Self, usize, [usize; 2]) {
        let mut recorded = Self::new(relays, &["--copies", "2"]);
        recorded.saves_more();
        let frames = recorded.finish();
        let holders = recorded.holders();
        (recorded, frames, [holders[0], holders[1]])
    }

    fn run(&self, arguments: &str) -> Output {
        let arguments = format!("recording {arguments} --relay {}", entries(&self.cluster));
        let mut command = Command::new(PROGRAM);
        command.args(arguments.split(' ')).current_dir(self.folder.path()).output().unwrap()
    }

    /// What a command that must fail complains of.
    fn fails(&self, arguments: &str) -> String {
        let output = self.run(arguments);
        assert_eq!(output.status.code(), Some(1), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    }

    /// The take, as `list` shows it; null if it does not.
    fn listed(&self) -> Value {
        serde_json::from_slice::<Value>(&self.run("list --json").stdout).unwrap()["takes"][0]
            .clone()
    }

    /// The relays that answer and hold frames, those that hold most first.
    fn holders(&self) -> Vec<usize> {
        let listed = self.listed();
        let mut held: Vec<_> = listed["held"].as_object().unwrap().iter().collect();
        held.sort_by_key(|(_, frames)| std::cmp::Reverse(set(frames).len()));
        held.iter().map(|(relay, _)| relay.parse().unwrap()).collect()
    }

    fn saves_more(&self) {
        let saved = || set(&self.listed()["account"]["manifest"]["saved"]).len();
        let enough = saved() + 60;
        eventually("more frames are saved", || saved() >= enough);
    }

    /// Ends the take, and returns how many frames it had. All must have been saved.
    fn finish(&mut self) -> usize {
        self.camera.signal(Signal::INT);
        let last = std::iter::repeat_with(|| self.camera.line()).find(|it| it.starts_with("Ended"));
        assert!(self.camera.succeeds(), "{last:?}");
        last.unwrap().split(' ').nth_back(1).unwrap().parse().unwrap()
    }

    fn gets_two_copies(&self) {
        eventually("all has two copies", || self.run("verify hall --two-copies").status.success());
    }

    /// Fetches the recording, which must have exactly so many frames, whole and in order.
    fn fetches(&self, frames: usize) {
        let output = self.run("fetch hall");
        assert!(output.status.success(), "{output:?}");
        let file = BufReader::new(File::open(self.fetched()).unwrap());
        let mut levels = BTreeSet::new();
        let numbers = read_fetched(file).filter_map(|record| {
            let Record::Frame(whole) = record.unwrap() else { return None };
            // A busy machine can lower the level, and only after such a change may a frame carry ancestors.
            levels.insert(whole.level());
            let counted = if levels.len() > 1 { whole.split().1 } else { &whole.units };
            Some((whole.frame as usize, counted.len()))
        });
        assert_eq!(Vec::from_iter(numbers), Vec::from_iter((0..frames).map(|frame| (frame, 33))));
        fs::remove_file(self.fetched()).unwrap();
    }

    fn fetched(&self) -> PathBuf {
        self.folder.path().join("hall.panorec")
    }

    /// A relay's file of the take.
    fn log(&self, relay: usize) -> File {
        let entries = fs::read_dir(self.cluster.plan().recordings(relay)).unwrap();
        let mut paths = entries.map(|entry| entry.unwrap().path());
        let log = paths.find(|path| path.extension().is_some_and(|it| it == "log"));
        File::options().write(true).open(log.unwrap()).unwrap()
    }

    /// The size of all files but those that a relay has without any take.
    fn bytes_on_disk(&self, relay: usize) -> u64 {
        let entries = fs::read_dir(self.cluster.plan().recordings(relay)).unwrap().flatten();
        let others = ["catalog-memory", "cluster.json", "decisions.json"];
        let entries = entries.filter(|entry| others.iter().all(|it| entry.file_name() != *it));
        entries.filter_map(|entry| entry.metadata().ok()).map(|metadata| metadata.len()).sum()
    }
}

fn set(frames: &Value) -> FrameSet {
    serde_json::from_value(frames.clone()).unwrap_or_default()
}

#[test]
fn a_running_take_loses_nothing_when_each_first_holder_is_wiped_in_turn() {
    let mut recorded = RecordedCall::new(4, &["--copies", "2"]);
    recorded.saves_more();
    for holder in recorded.holders().into_iter().take(2) {
        recorded.cluster.wipe(holder).unwrap();
        recorded.saves_more();
        recorded.gets_two_copies();
    }
    let frames = recorded.finish();
    recorded.fetches(frames);
}

#[test]
fn a_running_camera_makes_good_the_loss_of_every_disk() {
    let mut recorded = RecordedCall::new(2, &[]);
    (0..3).for_each(|_| recorded.saves_more());
    (0..2).for_each(|relay| recorded.cluster.wipe(relay).unwrap());
    (0..2).for_each(|relay| recorded.cluster.restart(relay).unwrap());
    recorded.gets_two_copies();
    let frames = recorded.finish();
    recorded.fetches(frames);
}

#[test]
fn any_two_of_a_takes_three_holders_may_be_wiped_at_once() {
    let mut recorded = RecordedCall::new(3, &[]);
    recorded.saves_more();
    let frames = recorded.finish();
    let has_all = |relay: usize| set(&recorded.listed()["held"][relay.to_string()]).len() == frames;
    eventually("all has three copies", || (0..3).all(has_all));
    (0..2).for_each(|relay| recorded.cluster.wipe(relay).unwrap());
    recorded.fetches(frames);
}

#[test]
fn a_recording_outlives_a_restart_of_the_whole_cluster_and_is_never_fetched_with_a_silent_gap() {
    let (mut recorded, frames, holders) = RecordedCall::recorded(3);
    (0..3).for_each(|relay| recorded.cluster.kill(relay).unwrap());
    assert!(recorded.fails("list").contains("no relay answered"));

    recorded.cluster.restart(3 - holders[0] - holders[1]).unwrap();
    assert!(recorded.fails("fetch hall").contains("out of reach"));
    assert!(!recorded.fetched().exists());

    recorded.cluster.restart(holders[1]).unwrap();
    recorded.fetches(frames);
}

#[test]
fn an_empty_a_torn_and_a_corrupted_disk_each_catch_up() {
    let (mut recorded, frames, _) = RecordedCall::recorded(2);
    let damages: [fn(File, u64); 3] = [
        |log, _| log.set_len(0).unwrap(),
        |log, len| log.set_len(len / 2 + 1).unwrap(),
        |log, len| (1..4).for_each(|at| log.write_all_at(&[7; 90_000], len * at / 4).unwrap()),
    ];
    for damage in damages {
        recorded.cluster.kill(0).unwrap();
        recorded.cluster.kill(1).unwrap();
        damage(recorded.log(0), recorded.bytes_on_disk(0));
        recorded.cluster.restart(0).unwrap();
        // Alone, it must not pass off what it has as the whole.
        recorded.fails("fetch hall");

        recorded.cluster.restart(1).unwrap();
        recorded.gets_two_copies();
        recorded.cluster.kill(1).unwrap();
        recorded.fetches(frames);
    }
}

#[test]
fn a_take_whose_homes_are_both_put_back_from_backups_is_fetched_only_as_a_part() {
    let mut recorded = RecordedCall::new(2, &[]);
    recorded.saves_more();
    let disks = [0, 1].map(|relay| recorded.cluster.plan().recordings(relay));
    let files = disks.iter().flat_map(|disk| fs::read_dir(disk).unwrap());
    let paths = files.map(|entry| entry.unwrap().path());
    // A running relay keeps replacing a small file, whose next version may just be gone.
    let paths = paths.filter(|path| path.extension().is_none_or(|it| it != "new"));
    let backups = Vec::from_iter(paths.map(|path| (fs::read(&path).unwrap(), path)));
    recorded.saves_more();
    recorded.finish();
    (0..2).for_each(|relay| recorded.cluster.wipe(relay).unwrap());
    backups.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    for _ in 0..2 {
        (0..2).for_each(|relay| recorded.cluster.restart(relay).unwrap());
        assert!(recorded.fails("fetch hall").contains("are lost"));
    }
    assert!(recorded.run("fetch hall --partial").status.success());
}

#[test]
fn a_take_whose_homes_are_both_rolled_back_to_snapshots_is_fetched_only_as_a_part() {
    let mut recorded = RecordedCall::new(2, &[]);
    recorded.saves_more();
    // A folder that is moved aside and back keeps all that a snapshot keeps. Its relay goes on in a copy.
    let disks = [0, 1].map(|relay| recorded.cluster.plan().recordings(relay));
    for (relay, disk) in disks.iter().enumerate() {
        let snapshot = disk.with_extension("snapshot");
        recorded.cluster.kill(relay).unwrap();
        fs::rename(disk, &snapshot).unwrap();
        assert!(Command::new("cp").arg("-a").args([&snapshot, disk]).status().unwrap().success());
        recorded.cluster.restart(relay).unwrap();
    }
    recorded.saves_more();
    recorded.finish();
    for (relay, disk) in disks.iter().enumerate() {
        recorded.cluster.kill(relay).unwrap();
        fs::remove_dir_all(disk).unwrap();
        fs::rename(disk.with_extension("snapshot"), disk).unwrap();
    }
    (0..2).for_each(|relay| recorded.cluster.restart(relay).unwrap());
    assert!(recorded.fails("fetch hall").contains("are lost"));
    assert!(recorded.run("fetch hall --partial").status.success());
}

#[test]
fn new_disks_do_not_hide_a_take_whose_last_holder_is_down() {
    let (mut recorded, frames, [wiped, down]) = RecordedCall::recorded(3);
    let third = 3 - wiped - down;
    recorded.cluster.kill(down).unwrap();
    for relay in [wiped, third] {
        recorded.cluster.wipe(relay).unwrap();
    }
    for _ in 0..2 {
        for relay in [wiped, third] {
            recorded.cluster.restart(relay).unwrap();
        }
        assert_eq!(set(&recorded.listed()["account"]["unreachable"]).len(), frames);
        assert!(recorded.fails("fetch hall").contains("out of reach"));
    }
    recorded.cluster.restart(down).unwrap();
    eventually("it lists", || recorded.run("list").status.success());
    recorded.fetches(frames);
}

#[test]
fn a_take_whose_holders_were_taken_off_a_static_list_is_missed_aloud_until_one_is_back() {
    let (mut recorded, frames, holders) = RecordedCall::recorded(4);
    (0..4).for_each(|relay| recorded.cluster.kill(relay).unwrap());
    let (list, all) =
        (recorded.folder.path().join("members.jsonl"), recorded.cluster.members().to_vec());
    let others = Vec::from_iter((0..4).filter(|relay| !holders.contains(relay)));
    write_members(&list, &Vec::from_iter(others.iter().map(|&it| all[it].clone()))).unwrap();
    others.iter().for_each(|&relay| recorded.cluster.restart(relay).unwrap());
    assert!(recorded.fails("fetch hall").contains("out of reach"));
    write_members(&list, &all).unwrap();
    recorded.cluster.restart(holders[0]).unwrap();
    eventually("it is whole", || recorded.run("verify hall").status.success());
    recorded.fetches(frames);
}

#[test]
fn every_command_works_with_all_relays_down_that_hold_nothing() {
    let (mut recorded, frames, holders) = RecordedCall::recorded(5);
    (0..5).filter(|it| !holders.contains(it)).for_each(|it| recorded.cluster.kill(it).unwrap());
    recorded.fetches(frames);
    for command in ["list", "verify hall --two-copies", "expire --keep 30days", "delete hall"] {
        let output = recorded.run(command);
        assert!(output.status.success(), "{output:?}");
    }
}

#[test]
fn without_the_catalog_only_a_partial_read_works_and_finds_every_frame() {
    let (mut recorded, frames, _) = RecordedCall::recorded(3);
    recorded.cluster.stop_catalog();
    for command in ["fetch hall", "delete hall"] {
        assert!(recorded.fails(command).contains("cannot read the catalog"));
    }
    let Output { status, stdout, stderr } = recorded.run("fetch hall --partial");
    assert!(status.success() && String::from_utf8(stderr).unwrap().contains("may be missing"));
    assert!(String::from_utf8(stdout).unwrap().contains(&format!(": {frames} frames")));
    recorded.cluster.start_catalog().unwrap();
    recorded.fetches(frames);
}

#[test]
fn a_read_that_one_bad_take_fails_names_the_way_to_the_others_and_a_list_goes_on_after_a_call() {
    let (mut recorded, ..) = RecordedCall::recorded(2);
    (0..2).for_each(|relay| recorded.cluster.wipe(relay).unwrap());
    (0..2).for_each(|relay| recorded.cluster.restart(relay).unwrap());
    for call in ["hall", "yard"] {
        let (camera, entries) = (CAMERA.replace("hall", call), entries(&recorded.cluster));
        assert!(
            Process::start(&format!("{camera} --record --duration-s 1 --relay {entries}"))
                .succeeds()
        );
    }
    let said = recorded.fails("fetch hall");
    let (_, way_round) = said.trim_end().split_once("can be read alone: ").expect(&said);
    assert!(recorded.run(&format!("fetch hall {way_round}")).status.success());

    for (options, takes, next) in [("--limit 1", 2, Some("hall")), ("--after hall", 1, None)] {
        let output = recorded.run(&format!("list --json {options}"));
        let page: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!((page["takes"].as_array().unwrap().len(), page["next"].as_str()), (takes, next));
    }
}

#[test]
fn a_full_disk_is_refused_aloud_and_the_call_goes_on() {
    let mut recorded = RecordedCall::new(2, &["--recordings-gb", "0.002"]);
    eventually("the relay says why", || recorded.cluster.log(0).contains("the disk is full"));
    let watch = format!("watch --call hall --json --relay {}", entries(&recorded.cluster));
    Process::start(&watch).sees_more(&Value::Null);
    assert!(recorded.run("verify hall --two-copies").status.success());
    assert!((0..2).all(|relay| recorded.bytes_on_disk(relay) < 2_100_000));

    recorded.camera.signal(Signal::INT);
    assert!(!recorded.camera.succeeds(), "the camera knows that not all was saved");
}

#[test]
fn full_disks_refuse_a_new_recorded_call_until_they_have_room_and_it_loses_no_frame() {
    let mut recorded = RecordedCall::new(2, &["--recordings-gb", "0.01"]);
    let is_full = |relay| recorded.cluster.log(relay).contains("the disk is full");
    eventually("both disks are full", || (0..2).all(is_full));
    let (folder, relays) = (recorded.folder.path().display(), entries(&recorded.cluster));
    let source = "--synthetic walk --grid 2x1 --top-mbps 0.5 --record";
    let mut command = Command::new(PROGRAM);
    let line = format!("publish --call yard {source} --spool {folder}/yard --relay {relays}");
    let log = recorded.folder.path().join("yard.log");
    command.stderr(File::create(&log).unwrap());
    recorded.camera = Process::spawn(&mut command, &line);
    eventually("it is refused", || fs::read_to_string(&log).unwrap().contains("another call"));

    assert!(recorded.run("delete hall").status.success());
    eventually("it is admitted", || recorded.listed()["account"]["manifest"]["call"] == "yard");
    let frames = recorded.finish();
    assert_eq!(set(&recorded.listed()["account"]["present"]).len(), frames);
}

#[test]
fn a_deleted_recording_stays_deleted_although_a_holder_was_down() {
    let (mut recorded, _, [down, _]) = RecordedCall::recorded(3);
    recorded.cluster.kill(down).unwrap();
    let output = recorded.run("delete hall");
    assert!(String::from_utf8(output.stdout).unwrap().contains("will go when it is back"));
    assert!(recorded.bytes_on_disk(down) > 100_000);

    (0..3).for_each(|relay| recorded.cluster.restart(relay).unwrap());
    assert_eq!(recorded.listed(), Value::Null);
    assert!(recorded.fails("fetch hall").contains("has been deleted"));
    eventually("the frames are gone", || (0..3).all(|relay| recorded.bytes_on_disk(relay) < 1000));
}

#[test]
fn a_relay_that_has_no_member_list_yet_does_not_say_that_there_are_no_recordings() {
    let folder = TempDir::new().unwrap();
    let members = folder.path().join("members");
    fs::write(&members, "").unwrap();
    let (_relay, member) = Process::relay(&format!("--members {}", members.display()));
    let list = || {
        let arguments = format!("recording list --relay {}", member.endpoint(0).address);
        Command::new(PROGRAM).args(arguments.split(' ')).output().unwrap()
    };
    eventually("the relay says why it cannot list", || {
        let output = list();
        assert!(!output.status.success(), "{output:?}");
        String::from_utf8(output.stderr).unwrap().contains("has yet to learn")
    });
    fs::write(&members, serde_json::to_string(&member).unwrap()).unwrap();
    eventually("it lists", || list().status.success());
}
