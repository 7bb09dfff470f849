//! Imports, and relays on folders that another cluster, another relay or another catalog has had.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;
use std::io::BufReader;
use std::path::Path;

use panorelay_node::recording::{FetchedWriter, Record, read_fetched};
use panorelay_node::relay::ClusterStatus;
use panorelay_proto::recording::RecordedFrame;

use super::*;

fn record(service: &Service, call: &str) {
    assert!(service.publish(call, "--record --duration-s 1").succeeds());
}

fn await_call_on_disk(cluster: &LocalCluster, call: &str) {
    let calls = || fs::read_to_string(cluster.plan().recordings(0).join("calls.jsonl"));
    eventually("the call is on the disk", || calls().is_ok_and(|it| it.contains(call)));
}

fn await_safe(cluster: &LocalCluster, relay: usize) {
    eventually("the recordings are safe", || {
        let status = cluster.get(relay, "/status").unwrap_or_default();
        serde_json::from_str(&status).is_ok_and(|it: ClusterStatus| it.recordings_are_safe)
    });
}

/// Starts relay 2 on the folder of another cluster's first relay, and returns why it did not start.
fn refusal_of_folder(ours: &mut Service, other: &mut Service) -> String {
    ours.cluster.kill(2).unwrap();
    fs::remove_dir_all(ours.cluster.plan().recordings(2)).unwrap();
    fs::rename(other.cluster.plan().recordings(0), ours.cluster.plan().recordings(2)).unwrap();
    ours.cluster.restart(2).unwrap_err().to_string()
}

#[test]
fn another_clusters_folder_is_refused_and_left_as_it_is() {
    let (mut ours, mut other) = (Service::new(), Service::new());
    let own = ours.ask(0, "POST calls", json!({ "name": "hall" }));
    other.ask(0, "POST calls", json!({ "name": "hall", "keep_s": 3600 }));
    record(&other, "tour");
    await_safe(&other.cluster, 0);
    await_call_on_disk(&other.cluster, "hall");
    other.cluster.kill(0).unwrap();
    let before = contents(&other.cluster.plan().recordings(0));
    let refusal = refusal_of_folder(&mut ours, &mut other);
    assert!(refusal.contains(&other.etcd.id) && refusal.contains(&ours.etcd.id), "{refusal}");
    assert_eq!(contents(&ours.cluster.plan().recordings(2)), before);
    let now = ours.ask(0, "GET calls/hall", NONE);
    assert_eq!((&now["keep_s"], &now["stream_key"]), (&NONE, &own["stream_key"]));
}

/// The files of a folder, with their bytes.
fn contents(folder: &Path) -> BTreeMap<OsString, Vec<u8>> {
    let entries = fs::read_dir(folder).unwrap().map(Result::unwrap);
    entries.filter_map(|it| Some((it.file_name(), fs::read(it.path()).ok()?))).collect()
}

#[test]
fn a_folder_that_names_no_cluster_is_refused_until_a_restore_names_its_relay() {
    let (mut ours, mut other) = (Service::new(), Service::new());
    record(&other, "tour");
    await_safe(&other.cluster, 0);
    other.cluster.kill(0).unwrap();
    for name in ["cluster.json", "catalog-memory"] {
        fs::remove_file(other.cluster.plan().recordings(0).join(name)).unwrap();
    }
    assert!(refusal_of_folder(&mut ours, &mut other).contains("panorelay catalog restore"));
    assert!(ours.etcd.administer("restore 2").status.success());
    ours.cluster.restart(2).unwrap();
    eventually("the recording is listed", || {
        each(&ours.ask(0, "GET recordings", NONE)["recordings"], "call") == ["tour"]
    });
}

#[test]
fn a_folder_whose_stamp_is_damaged_is_known_by_its_disk() {
    let mut service = Service::new();
    await_safe(&service.cluster, 0);
    service.cluster.kill(2).unwrap();
    let stamp = service.cluster.plan().recordings(2).join("cluster.json");
    fs::write(&stamp, "damaged").unwrap();
    service.cluster.restart(2).unwrap();
    assert!(fs::read_to_string(stamp).unwrap().contains(&service.etcd.id));
}

#[test]
fn a_folder_that_is_given_to_a_new_relay_of_its_cluster_begins_no_rebuild() {
    let mut service = Service::new();
    record(&service, "hall");
    await_safe(&service.cluster, 0);
    let epoch = |it: &LocalCluster| it.status(0).unwrap().recorder.catalog.unwrap().epoch;
    let (before, cluster) = (epoch(&service.cluster), &mut service.cluster);
    cluster.drain(2).unwrap();
    eventually("the relay ends", || !cluster.is_running(2));
    fs::rename(cluster.plan().recordings(2), cluster.plan().recordings(3)).unwrap();
    cluster.add(1).unwrap();
    await_safe(cluster, 3);
    assert_eq!(epoch(cluster), before);
}

#[test]
fn a_relay_is_refused_another_catalog_while_its_cluster_uses_the_first() {
    let mut service = Service::new();
    service.cluster.kill(2).unwrap();
    let (plan, log) = (service.cluster.plan(), service.etcd.folder.path().join("said"));
    let arguments = format!(
        "relay --id 2 --port 0 --http-port 0 --threads 1 --recordings {} --cluster other \
         --etcd {} {}",
        plan.recordings(2).display(),
        service.etcd.url(),
        service.etcd.arguments()
    );
    let refusal = || {
        let mut command = Command::new(PROGRAM);
        assert!(
            !Process::spawn(command.stderr(fs::File::create(&log).unwrap()), &arguments).succeeds()
        );
        fs::read_to_string(&log).unwrap()
    };
    assert!(refusal().contains("It last used"));

    // The operator wrongly takes the catalog for lost.
    let restore = format!("restore --id {} 2 --cluster other", service.etcd.id);
    assert!(service.etcd.administer(&restore).status.success());
    assert!(refusal().contains("still use the catalog"));
}

#[test]
fn a_relay_on_a_moved_folder_does_not_start_before_the_catalog_has_judged_it() {
    let (mut ours, mut other) = (Service::new(), Service::new());
    other.cluster.kill(0).unwrap();
    ours.etcd.process = None;
    let log = ours.cluster.plan().folder.join("relay-2.log");
    let Service { cluster, etcd, .. } = &mut ours;
    cluster.kill(2).unwrap();
    fs::remove_dir_all(cluster.plan().recordings(2)).unwrap();
    fs::rename(other.cluster.plan().recordings(0), cluster.plan().recordings(2)).unwrap();
    std::thread::scope(|scope| {
        let started = scope.spawn(|| cluster.restart(2));
        eventually("it waits", || fs::read_to_string(&log).unwrap().contains("waits to start"));
        etcd.start("data");
        assert!(started.join().unwrap().unwrap_err().to_string().contains("is of cluster"));
    });
}

/// The frames of a fetched file.
fn frames_in(file: &Path) -> Vec<RecordedFrame> {
    let records = read_fetched(BufReader::new(fs::File::open(file).unwrap()));
    let frames = records.filter_map(|record| match record.unwrap() {
        Record::Frame(whole) => Some(whole),
        Record::Manifest(_) => None,
    });
    frames.collect()
}

#[test]
fn an_import_has_the_same_frames_once_and_no_deletion_passes_between_the_clusters() {
    let (ours, other) = (Service::new(), Service::new());
    let run = |service: &Service, task: &str| {
        service.start(&format!("recording {task}"), &service.token).succeeds()
    };
    let file = |name: &str| ours.etcd.folder.path().join(name);
    let fetch = |service, call: &str, name| {
        run(service, &format!("fetch {call} -o {}", file(name).display()))
    };
    let import =
        |name, more: &str| run(&ours, format!("import {} {more}", file(name).display()).trim());
    (0..2).for_each(|_| record(&other, "tour"));
    assert!(fetch(&other, "tour", "source"));
    let original = other.ask(0, "GET recordings", NONE)["recordings"].take();

    // A file that is cut short, in a frame or between two, brings no part of that take.
    let mut writer = FetchedWriter::new(fs::File::create(file("short")).unwrap());
    let records = read_fetched(BufReader::new(fs::File::open(file("source")).unwrap()));
    records.take(5).for_each(|it| writer.write(&it.unwrap()).unwrap());
    fs::write(file("torn"), &fs::read(file("source")).unwrap()[..9000]).unwrap();
    assert!(!import("short", "") && !import("torn", ""));
    assert_eq!(ours.ask(0, "GET recordings", NONE)["recordings"], json!([]));

    assert!(import("source", "") && import("source", ""));
    assert!(run(&other, "delete tour") && fetch(&ours, "tour", "copy"));
    assert_eq!(frames_in(&file("copy")), frames_in(&file("source")));
    let listed = ours.ask(0, "GET recordings", NONE)["recordings"].take();
    for field in ["call", "takes", "seconds", "ended", "whole"] {
        assert_eq!(each(&listed, field), each(&original, field), "{field}");
    }

    assert!(run(&ours, "delete tour") && !import("source", "") && !fetch(&ours, "tour", "again"));
    assert!(import("source", "--call yard") && fetch(&ours, "yard", "again"));
    assert_eq!(frames_in(&file("again")), frames_in(&file("source")));
}

#[test]
fn an_import_into_the_call_that_has_its_takes_leaves_that_readable() {
    let service = Service::new();
    let run = |task: &str| service.start(&format!("recording {task}"), &service.token).succeeds();
    let [before, after] = ["before", "after"].map(|it| service.etcd.folder.path().join(it));
    record(&service, "tour");
    assert!(run(&format!("fetch tour -o {}", before.display())));

    assert!(!run(&format!("import {}", before.display())));
    let is_fetched = run(&format!("fetch tour -o {}", after.display()));
    assert!(is_fetched, "the call can no longer be fetched");
    assert_eq!(frames_in(&after), frames_in(&before));
}

#[test]
fn of_two_files_of_one_take_that_are_imported_at_once_just_one_is_kept() {
    let service = Service::new();
    let start = |task: String| service.start(&format!("recording {task}"), &service.token);
    let [whole, part, after] =
        ["whole", "part", "after"].map(|it| service.etcd.folder.path().join(it));
    record(&service, "tour");
    assert!(start(format!("fetch tour -o {}", whole.display())).succeeds());
    let mut writer = FetchedWriter::new(fs::File::create(&part).unwrap());
    for record in read_fetched(BufReader::new(fs::File::open(&whole).unwrap())).take(11) {
        let mut record = record.unwrap();
        if let Record::Manifest(manifest) = &mut record {
            (manifest.saved, manifest.settled, manifest.ended) = ((0..10).into(), 10, None);
        }
        writer.write(&record).unwrap();
    }
    drop(writer);

    for call in ["a", "b", "c", "d"] {
        let import = |file: &Path| start(format!("import {} --call {call}", file.display()));
        let [has_whole, has_part] = [import(&whole), import(&part)].map(|mut it| it.succeeds());
        assert_ne!(has_whole, has_part);
        let (kept, after) = (if has_whole { &whole } else { &part }, after.with_extension(call));
        assert!(start(format!("fetch {call} -o {}", after.display())).succeeds());
        assert_eq!(frames_in(&after), frames_in(kept));
    }
}

#[test]
fn an_import_of_a_take_that_was_deleted_by_itself_fails() {
    let service = Service::new();
    let run = |task: &str| service.start(&format!("recording {task}"), &service.token).succeeds();
    let file = service.etcd.folder.path().join("file");
    record(&service, "tour");
    assert!(run(&format!("fetch tour -o {}", file.display())));
    let first = read_fetched(BufReader::new(fs::File::open(&file).unwrap())).next();
    let Some(Ok(Record::Manifest(manifest))) = first else { panic!("the file has no take") };

    let import = format!("import {} --call yard", file.display());
    assert!(run(&import) && run(&format!("delete yard --take {}", manifest.take.id.0)));
    assert!(!run(&import));
}
