//! Relays on folders that another cluster, another relay or another catalog has had.

use std::fs;

use panorelay_node::relay::ClusterStatus;

use super::*;

fn record(service: &Service, call: &str) {
    assert!(service.publish(call, "--record --duration-s 1").succeeds());
}

fn await_stamp(cluster: &LocalCluster, relay: usize) {
    let stamp = cluster.plan().recordings(relay).join("cluster.json");
    eventually("the folder is stamped", || stamp.exists());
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
    let mut command = Command::new(PROGRAM);
    assert!(
        !Process::spawn(command.stderr(fs::File::create(&log).unwrap()), &arguments).succeeds()
    );
    assert!(fs::read_to_string(log).unwrap().contains("still use the catalog"));
}

#[test]
fn an_old_relay_whose_new_catalog_is_in_use_stops_until_it_is_said_to_belong_there() {
    let mut old = Service::new();
    old.ask(0, "POST calls", json!({ "name": "hall" }));
    await_stamp(&old.cluster, 0);
    let folder = old.cluster.plan().recordings(0);
    let calls = || fs::read_to_string(folder.join("calls.jsonl")).unwrap_or_default();
    eventually("the call is on the disk", || calls().contains("hall"));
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
