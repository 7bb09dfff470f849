//! Relays on folders that another cluster, another relay or another catalog has had.

use std::fs;
use std::path::PathBuf;

use panorelay_catalog::cluster_id;
use panorelay_node::recording::tombstones::{doubted, read_tombstone};
use panorelay_node::recording::{FetchedWriter, Record};
use panorelay_node::relay::ClusterStatus;
use panorelay_node::store::StoreClient;
use panorelay_store::Revision;

use super::*;

fn record(service: &Service, call: &str) {
    assert!(service.publish(call, "--record --duration-s 1").succeeds());
}

fn await_stamp(cluster: &LocalCluster, relay: usize) {
    let stamp = cluster.plan().recordings(relay).join("cluster.json");
    eventually("the folder is stamped", || stamp.exists());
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

#[test]
fn another_clusters_folder_brings_its_recordings_and_neither_its_calls_nor_its_members() {
    let (mut ours, mut other) = (Service::new(), Service::new());
    let own = ours.ask(0, "POST calls", json!({ "name": "hall" }));
    other.ask(0, "POST calls", json!({ "name": "hall", "keep_s": 3600 }));
    record(&other, "tour");
    await_safe(&other.cluster, 0);
    await_stamp(&other.cluster, 0);
    other.cluster.kill(0).unwrap();
    let folder = ours.cluster.plan().recordings(3);
    fs::rename(other.cluster.plan().recordings(0), &folder).unwrap();
    fs::copy(other.cluster.plan().folder.join("members-0.jsonl"), folder.join("members.jsonl"))
        .unwrap();
    ours.cluster.add(1).unwrap();
    eventually("the recording is listed", || {
        each(&ours.ask(3, "GET recordings", NONE)["recordings"], "call") == ["tour"]
    });
    let now = ours.ask(3, "GET calls/hall", NONE);
    assert_eq!((&now["keep_s"], &now["stream_key"]), (&NONE, &own["stream_key"]));
    assert!(!folder.join("members.jsonl").exists() && ours.cluster.log(3).contains("set aside"));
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
    assert!(!cluster.log(3).contains("set aside"));
}

#[test]
fn a_relay_is_refused_another_catalog_while_its_cluster_uses_the_first() {
    let mut service = Service::new();
    await_stamp(&service.cluster, 2);
    service.cluster.kill(2).unwrap();
    let (plan, log) = (service.cluster.plan(), service.etcd.folder.path().join("said"));
    let arguments = format!(
        "relay --id 2 --port 0 --http-port 0 --threads 1 --recordings {} --cluster other \
         --etcd {} {}",
        plan.recordings(2).display(),
        service.etcd.url(),
        service.etcd.arguments()
    );
    let is_refused = || {
        let mut command = Command::new(PROGRAM);
        !Process::spawn(command.stderr(fs::File::create(&log).unwrap()), &arguments).succeeds()
            && fs::read_to_string(&log).unwrap().contains("still use the catalog")
    };
    assert!(is_refused());

    // A copy of the catalog has the cluster's ids too.
    let config = service.etcd.config();
    let read = StoreClient::etcd(&config).transact_blocking(cluster_id::get_ids()).unwrap();
    let copy = cluster_id::put_ids(&cluster_id::read_ids(read).unwrap().0, Revision::ABSENT, 0);
    let other =
        StoreClient::etcd(&panorelay_node::etcd::Config { cluster: "other".into(), ..config });
    other.transact_blocking(copy).unwrap();
    assert!(is_refused());
}

#[test]
fn an_old_relay_whose_new_catalog_is_in_use_stops_until_it_is_said_to_belong_there() {
    let mut old = Service::new();
    old.ask(0, "POST calls", json!({ "name": "hall" }));
    await_stamp(&old.cluster, 0);
    let folder = old.cluster.plan().recordings(0);
    await_call_on_disk(&old.cluster, "hall");
    (0..3).for_each(|relay| old.cluster.kill(relay).unwrap());

    let mut new = Service::new();
    new.ask(1, "POST calls", json!({ "name": "yard" }));
    new.cluster.kill(0).unwrap();
    fs::remove_dir_all(new.cluster.plan().recordings(0)).unwrap();
    fs::rename(folder, new.cluster.plan().recordings(0)).unwrap();
    let refusal = new.cluster.restart(0).unwrap_err().to_string();
    let advice = refusal.split('`').nth(1).and_then(|it| it.strip_prefix("panorelay ")).unwrap();
    let command = format!("{advice} --etcd {} {}", new.etcd.url(), new.etcd.arguments());
    assert!(Process::start(&command).succeeds());
    new.cluster.restart(0).unwrap();
    eventually("the old call is back", || new.request(1, "GET calls/hall", &NONE).0 == 200);
    new.ask(0, "GET calls/yard", NONE);
}

fn logs(cluster: &LocalCluster, relay: usize) -> impl Iterator<Item = PathBuf> + use<> {
    let files =
        fs::read_dir(cluster.plan().recordings(relay)).unwrap().map(|it| it.unwrap().path());
    files.filter(|path| path.extension().is_some_and(|it| it == "log"))
}

/// Imports the logs of one cluster's first relay into the other's.
fn copy_logs(from: &LocalCluster, to: &mut LocalCluster) {
    put_logs(from, to);
    to.restart(0).unwrap();
}

fn put_logs(from: &LocalCluster, to: &mut LocalCluster) {
    to.kill(0).unwrap();
    for log in logs(from, 0) {
        fs::copy(&log, to.plan().recordings(0).join(log.file_name().unwrap())).unwrap();
    }
}

/// Has another cluster delete its copy of our recording, and then imports one of its own.
fn outlasts_the_import(import: fn(&mut LocalCluster, &LocalCluster)) {
    let (mut ours, mut other) = (Service::new(), Service::new());
    let recordings = |it: &Service| it.ask(1, "GET recordings", NONE)["recordings"].take();
    record(&ours, "hall");
    eventually("the first relay has a copy", || logs(&ours.cluster, 0).count() > 0);
    await_safe(&ours.cluster, 0);
    copy_logs(&ours.cluster, &mut other.cluster);
    eventually("it is imported", || each(&recordings(&other), "call") == ["hall"]);
    assert!(other.start("recording delete hall", &other.token).succeeds());
    let is_tombstone = |log: PathBuf| read_tombstone(&log).is_ok_and(|it| it.is_some());
    record(&other, "tour");
    eventually("the folder has both", || {
        logs(&other.cluster, 0).any(is_tombstone) && logs(&other.cluster, 0).count() > 1
    });
    await_safe(&other.cluster, 0);
    other.cluster.kill(0).unwrap();

    import(&mut ours.cluster, &other.cluster);
    eventually("the tour is listed", || each(&recordings(&ours), "call").contains(&json!("tour")));
    let is_judged = |relay| doubted(&ours.cluster.plan().recordings(relay)).unwrap().is_empty();
    eventually("the tombstone is judged", || (0..4).all(is_judged));
    assert!(each(&recordings(&ours), "call").contains(&json!("hall")), "our recording is deleted");
}

#[test]
fn another_clusters_folder_deletes_no_recording_of_ours() {
    outlasts_the_import(|ours, other| {
        fs::rename(other.plan().recordings(0), ours.plan().recordings(3)).unwrap();
        ours.add(1).unwrap();
    });
}

#[test]
fn another_clusters_tombstone_that_is_copied_in_as_a_log_deletes_no_recording_of_ours() {
    outlasts_the_import(|ours, other| copy_logs(other, ours));
}

/// Makes a stopped relay's folder one that 979a6056 has left, whose tombstones name no cluster.
fn leave_unsigned_tombstones(cluster: &LocalCluster, relay: usize) {
    let folder = cluster.plan().recordings(relay);
    for name in ["cluster.json", "accepted-tombstones"] {
        fs::remove_file(folder.join(name)).unwrap();
    }
    for log in logs(cluster, relay) {
        if let Some(found) = read_tombstone(&log).unwrap() {
            let mut writer = FetchedWriter::new(fs::File::create(log).unwrap());
            writer.write(&Record::Manifest(found.manifest.into())).unwrap();
        }
    }
}

#[test]
fn an_old_tombstone_that_is_copied_in_during_an_upgrade_deletes_no_recording_of_ours() {
    outlasts_the_import(|ours, other| {
        put_logs(other, ours);
        leave_unsigned_tombstones(ours, 0);
        ours.restart(0).unwrap();
    });
}

#[test]
fn a_recording_stays_deleted_although_a_folder_that_missed_that_is_imported_first() {
    let (mut ours, mut other) = (Service::new(), Service::new());
    record(&other, "private");
    eventually("the third relay has a copy", || logs(&other.cluster, 2).count() > 0);
    await_safe(&other.cluster, 0);
    [1, 2].into_iter().for_each(|relay| await_stamp(&other.cluster, relay));
    other.cluster.kill(2).unwrap();
    assert!(other.start("recording delete private", &other.token).succeeds());
    other.cluster.kill(1).unwrap();
    for (from, to, calls) in [(2, 3, vec!["private"]), (1, 4, vec![])] {
        fs::rename(other.cluster.plan().recordings(from), ours.cluster.plan().recordings(to))
            .unwrap();
        ours.cluster.add(1).unwrap();
        eventually("the folder is imported", || {
            let (status, page) = ours.request(0, "GET recordings", &NONE);
            status == 200 && each(&page["recordings"], "call") == calls
        });
    }
    let keep = format!("catalog keep private --etcd {} {}", ours.etcd.url(), ours.etcd.arguments());
    assert!(Process::start(&keep).succeeds());
    eventually("the operator has it back", || {
        ours.start("recording verify private", &ours.token).succeeds()
    });
}

#[test]
fn a_relay_hands_on_no_calls_of_a_moved_folder_before_the_catalog_has_judged_it() {
    let (mut ours, mut other) = (Service::new(), Service::new());
    other.ask(0, "POST calls", json!({ "name": "hall", "keep_s": 3600 }));
    await_stamp(&other.cluster, 0);
    await_call_on_disk(&other.cluster, "hall");
    other.cluster.kill(0).unwrap();
    ours.etcd.process = None;
    ours.cluster.kill(2).unwrap();
    fs::remove_dir_all(ours.cluster.plan().recordings(2)).unwrap();
    fs::rename(other.cluster.plan().recordings(0), ours.cluster.plan().recordings(2)).unwrap();
    ours.cluster.restart(2).unwrap();
    let (trust, token) = (panorelay_node::tls::Trust::loopback(), ours.token.clone());
    let client = panorelay_node::http::Client { trust, token, timeout: TIMEOUT };
    let changes = client.get_blocking(ours.cluster.http(2), "/api/call-changes?start=0&next=0");
    assert!(!changes.unwrap().contains("hall"));
}
