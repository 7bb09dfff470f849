//! Events, usage and the webhook, with the example back end.

use std::fs;
use std::net::TcpListener;
use std::path::PathBuf;

use panorelay_node::ports::reserve;
use rustix::process::Signal;
use tempfile::TempDir;

use super::*;

impl Service {
    /// One whose relays post to a port. Also returns the secret's file.
    fn with_webhook(folder: &TempDir, port: u16) -> (Self, PathBuf) {
        let secret = folder.path().join("secret");
        fs::write(&secret, "whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw\n").unwrap();
        let flags =
            format!(" --webhook http://127.0.0.1:{port}/ --webhook-secret {}", secret.display());
        (Self::with(&flags), secret)
    }

    /// The seconds of each `recording.finished`, and whether it is whole.
    fn finished(&self) -> Vec<(f64, bool)> {
        let page = self.ask(0, "GET events", NONE);
        let recordings = page["events"].as_array().unwrap().iter().map(|it| &it["recording"]);
        recordings.filter_map(|it| Some((it["seconds"].as_f64()?, it["whole"] == true))).collect()
    }

    fn await_event(&self, call: &str, kind: &str) -> Value {
        let mut found = None;
        eventually(kind, || {
            let page = self.ask(0, &format!("GET events?call={call}"), NONE);
            found =
                page["events"].as_array().unwrap().iter().find(|it| it["type"] == kind).cloned();
            found.is_some()
        });
        found.unwrap()
    }
}

#[test]
fn the_example_back_end_bills_a_call_while_each_kind_of_node_is_killed() {
    let (folder, port) = (TempDir::new().unwrap(), reserve(1).unwrap());
    let (mut service, secret) = Service::with_webhook(&folder, port);
    let start = |service: &Service, name, cores| {
        service
            .ingest_with(name, &format!("--cores {cores} --set ingest.reconnect_timeout=10000ms"))
    };
    let ingests = ["first", "second"].map(|name| start(&service, name, 2));
    let urls =
        Vec::from_iter((0..3).map(|relay| format!("http://{}", service.cluster.http(relay))));
    let mut example =
        Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/back_end.py"));
    example.env("PANORELAY_TOKEN", &service.token).env("no_proxy", "*");
    let arguments = format!("--port {port} --secret {} {}", secret.display(), urls.join(" "));
    let mut back_end = Process::spawn(&mut example, &arguments);
    let mut next_line = || serde_json::from_str::<Value>(&back_end.line()).unwrap();
    let (_, links) = (next_line(), next_line());
    let (call, key) = (text(&links["call"]), text(&links["stream_key"]));

    let _pushing = camera(PATTERN, &ingests[0].url("rtmp", key));
    let watch = |guest| {
        service
            .start(&format!("watch --call {call} --json"), text(&links["guests"][guest]["token"]))
    };
    let mut viewers = ["ann", "bob"].map(watch);
    viewers.iter_mut().for_each(|it| _ = it.goes_on());
    service.await_event(call, "participants.joined");
    for relay in 0..3 {
        service.cluster.kill(relay).unwrap();
        ingests[0].saves_more(call);
        service.cluster.restart(relay).unwrap();
    }
    service.etcd.signal(Signal::KILL);
    viewers[0].goes_on();
    viewers[0].signal(Signal::INT);
    assert!(viewers[0].succeeds());
    service.etcd.start("data");
    let [first, second] = ingests;
    drop(first);
    service.await_event(call, "camera.lost");
    let (_first, pushing) =
        (start(&service, "first", 2), camera(PATTERN, &second.url("rtmp", key)));
    service.await_event(call, "camera.returned");
    second.saves_more(call);
    drop(pushing);

    service.await_event(call, "recording.finished");
    let bill = next_line();
    let (usage, stays) = (&bill["usage"], bill["stays"].as_array().unwrap());
    let [ann, bob] = &stays[..] else { panic!("{bill}") };
    assert!(ann["viewer"] == "ann" && bob["viewer"] == "bob", "{bill}");
    assert!(
        Some(3.0) < ann["seconds"].as_f64() && ann["seconds"].as_f64() < bob["seconds"].as_f64(),
        "{bill}"
    );
    for stay in stays {
        assert!(stay["timed_out"] == false && stay["transport"] == "quic", "{stay}");
        assert!(stay["relays"][1].is_u64() && stay["bytes"].as_u64() > Some(10_000), "{stay}");
    }
    assert_eq!(usage["bytes"], stays.iter().map(|it| it["bytes"].as_u64().unwrap()).sum::<u64>());
    let is_mp4 = text(&bill["mp4"]).split('?').next().unwrap().ends_with(".mp4");
    assert!(bill["cents"].as_f64() > Some(0.0) && is_mp4, "{bill}");
    let listed = &service.ask(0, "GET recordings", NONE)["recordings"][0];
    assert!(
        bill["recording"]["whole"] == true && bill["recording"]["seconds"] == listed["seconds"]
    );
}

#[test]
fn a_receiver_that_hangs_holds_nothing_up_and_a_customer_sees_only_its_own_events() {
    let (folder, receiver) = (TempDir::new().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let (mut service, _) = Service::with_webhook(&folder, receiver.local_addr().unwrap().port());
    let mut cameras =
        ["acme_a", "other"].map(|call| service.publish(call, "--record --duration-s 1"));
    assert!(cameras.iter_mut().all(Process::succeeds));
    ["acme_a", "other"].iter().for_each(|call| _ = service.await_event(call, "recording.finished"));

    service.act_for("acme_*");
    let (mut events, mut after) = (Vec::new(), Some(String::new()));
    while let Some(id) = after {
        let page = service.ask(events.len() % 3, &format!("GET events?limit=1&after={id}"), NONE);
        events.extend(
            page["events"]
                .as_array()
                .unwrap()
                .iter()
                .map(|it| format!("{} {}", text(&it["call"]), text(&it["type"]))),
        );
        after = page["next"].as_str().map(Into::into);
    }
    assert_eq!(events, ["acme_a call.started", "acme_a call.ended", "acme_a recording.finished"]);
    assert_eq!(service.retry(0, "GET events?call=other", &NONE).0, 401);
    assert_eq!(service.retry(0, "GET events?after=7", &NONE).0, 422);
}

#[test]
fn a_stay_tells_of_the_freeze_that_its_viewer_saw() {
    let mut service = Service::new();
    service.ask(0, "POST calls", json!({ "name": "site" }));
    let (_camera, mut viewer) = (service.publish("site", ""), service.watch(&service.token));
    viewer.goes_on();
    service.await_event("site", "participants.joined");
    (0..3).for_each(|relay| service.cluster.pause(relay).unwrap());
    std::thread::sleep(std::time::Duration::from_millis(1200));
    (0..3).for_each(|relay| service.cluster.resume(relay).unwrap());
    (0..4).for_each(|_| _ = viewer.goes_on());
    service.ask(1, "POST calls/site/close", NONE);
    let stay = &service.await_event("site", "participants.left")["participants"][0];
    assert!(
        stay["freezes"].as_u64() >= Some(1) && stay["frozen_ms"].as_u64() > Some(500),
        "{stay}"
    );
    assert_eq!(service.await_event("site", "call.ended")["usage"]["participants"], 1);
}

#[test]
fn a_drain_waits_for_a_catalog_that_is_slow_to_take_its_last_usage() {
    let mut service = Service::with(" --drain-s 1");
    service.ask(0, "POST calls", json!({ "name": "site" }));
    let (_camera, mut viewer) = (service.publish("site", ""), service.watch(&service.token));
    let edge = viewer.goes_on()["relay"].as_u64().unwrap() as usize;
    service.etcd.signal(Signal::STOP);
    service.cluster.drain(edge).unwrap();
    eventually("it waits", || service.cluster.log(edge).contains("to take the last usage"));
    service.etcd.signal(Signal::CONT);
    eventually("it exits", || !service.cluster.is_running(edge));
    // Reports that the catalog has may stay too, for want of the ledger's copies.
    let folder = service.cluster.plan().recordings(edge).join("usage.d");
    let seen: Value = serde_json::from_slice(&fs::read(folder.join("seen.json")).unwrap()).unwrap();
    let names = fs::read_dir(folder).unwrap().map(|it| it.unwrap().file_name());
    let last = names.filter_map(|name| name.to_str().unwrap().parse::<u64>().ok()).max();
    assert!(last <= seen["report"]["number"].as_u64(), "usage stayed on its disk alone");
    assert!(!service.cluster.log(edge).contains("billed only once this relay starts again"));
}

#[test]
fn a_recording_that_comes_only_from_a_spool_has_its_event() {
    let mut service = Service::new();
    let spool = format!("--spool {}", service.etcd.folder.path().join("spool").display());
    (0..3).for_each(|relay| service.cluster.kill(relay).unwrap());
    let offline = format!("--record --duration-s 1 --save-timeout-s 1 {spool}");
    assert!(!service.publish("hall", &offline).succeeds());
    (0..3).for_each(|relay| service.cluster.restart(relay).unwrap());
    let upload = format!("publish --call hall --spool-only {spool}");
    assert!(service.start(&upload, &service.token).succeeds());
    eventually("it is announced", || service.finished() == [(1.0, true)]);
}

#[test]
fn a_recording_is_announced_again_when_a_spool_adds_to_it() {
    let mut service = Service::with(" --set catalog.seal_after=4000ms");
    let spool = format!("--spool {}", service.etcd.folder.path().join("spool").display());
    service.ask(0, "POST calls", json!({ "name": "site" }));
    let mut camera =
        service.publish("site", &format!("--record --duration-s 8 --save-timeout-s 1 {spool}"));
    eventually("some is saved", || {
        service.ask(0, "GET recordings", NONE)["recordings"][0]["seconds"].as_f64() > Some(0.0)
    });
    service.await_event("site", "call.started");
    (0..3).for_each(|relay| service.cluster.kill(relay).unwrap());
    assert!(!camera.succeeds());
    (0..3).for_each(|relay| service.cluster.restart(relay).unwrap());
    service.ask(0, "POST calls/site/close", NONE);
    service.await_event("site", "recording.finished");
    assert!(matches!(service.finished()[..], [(..8.0, false)]), "{:?}", service.finished());

    let upload = format!("publish --call site --spool-only {spool}");
    assert!(service.start(&upload, &service.token).succeeds());
    eventually("it is corrected", || service.finished().last() == Some(&(8.0, true)));
}

#[test]
fn a_lost_catalog_takes_neither_events_nor_the_bill_of_a_call_that_is_under_way() {
    let mut service = Service::new();
    assert!(service.publish("hall", "--record --duration-s 1").succeeds());
    service.await_event("hall", "recording.finished");
    service.ask(0, "POST calls", json!({ "name": "site" }));
    let (_camera, mut viewer) = (service.publish("site", ""), service.watch(&service.token));
    viewer.goes_on();
    let joined = service.await_event("site", "participants.joined");
    let before = service.ask(0, "GET events", NONE)["events"].take();

    service.etcd.lose_and_restore(3);
    let page = service.ask(1, "GET events", NONE);
    assert!(page["events"] == before && page["may_be_short"] == false, "{page}");
    service.ask(1, "POST calls/site/close", NONE);
    let usage = &service.await_event("site", "call.ended")["usage"];
    assert!(usage["participants"] == 1 && usage["may_be_short"].is_null(), "{usage}");
    let stay = &service.await_event("site", "participants.left")["participants"][0];
    assert_eq!(stay["joined_ms"], joined["participants"][0]["joined_ms"]);
    assert_eq!(service.finished(), [(1.0, true)]);
}
