//! The API while etcd is full, and while its relay stops.

use std::fs;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use rustix::process::Signal;

use super::*;

#[test]
fn with_a_full_etcd_the_api_shows_cameras_and_answers_at_a_relay_that_restarts() {
    let mut service = Service::new();
    let (_ingest, url) = service.ingest("spool");
    let call = service.ask(0, "POST calls", json!({ "name": "site" }));
    service.etcd.request("maintenance/alarm", &json!({ "action": "ACTIVATE", "alarm": "NOSPACE" }));
    let refusal = service.etcd.ask("put", &BASE64_STANDARD.encode("more"));
    assert!(refusal.to_string().contains("space exceeded"), "{refusal}");

    service.cluster.kill(2).unwrap();
    service.cluster.restart(2).unwrap();
    let _camera = camera(PATTERN, &format!("{url}/{}", text(&call["stream_key"])));
    eventually("the camera is shown", || {
        !service.ask(2, "GET calls/site", NONE)["camera"].is_null()
    });
}

#[test]
fn a_relay_that_is_stopped_while_it_lists_recordings_does_not_panic() {
    let mut service = Service::with(" --drain-s 0.1");
    assert!(service.publish("hall", "--record --duration-s 1").succeeds());
    service.ask(0, "GET recordings", NONE);
    let relay = rustix::process::Pid::from_raw(service.cluster.pid(0) as i32).unwrap();
    let (address, answers) = (service.cluster.http(0), std::sync::mpsc::channel());
    let client = panorelay_node::http::Client {
        trust: panorelay_node::tls::Trust::loopback(),
        token: service.token.clone(),
        timeout: TIMEOUT,
    };
    std::thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| {
                while client.get_blocking(address, "/api/recordings").is_ok() {
                    answers.0.send(()).unwrap();
                }
            });
        }
        (0..16).for_each(|_| answers.1.recv_timeout(TIMEOUT).unwrap());
        rustix::process::kill_process(relay, Signal::TERM).unwrap();
    });
    eventually("the relay ends", || !service.cluster.is_running(0));
    let log = service.cluster.log(0);
    assert!(!log.contains("panicked") && !log.contains("cannot stop in order"), "{log}");
}

#[test]
fn without_etcd_a_front_restarts_into_its_pool_and_a_tiler_drains() {
    let service = Service::new();
    let start = |name, cores| service.ingest_with(name, &format!("--cores {cores}"));
    let [front, first, second] = [start("front", 0), start("first", 8), start("second", 2)];
    let key = service.ask(0, "POST calls", json!({ "name": "site" }))["stream_key"].clone();
    let knows = |ingest: &Ingest, cores| ingest.status()["peers_free_cores"] == json!(cores);
    let keeps = |spool, word, times| {
        let files = fs::read_dir(service.etcd.folder.path().join(spool)).unwrap().flatten();
        let mut texts = files.filter_map(|it| fs::read_to_string(it.path()).ok());
        texts.any(|it| it.matches(word).count() >= times)
    };
    eventually("the pool forms", || knows(&front, 10.0) && knows(&first, 2.0));
    eventually("all have it on disk", || {
        keeps("front", "free_cores", 2)
            && ["front", "first", "second"].into_iter().all(|spool| keeps(spool, "site", 1))
    });
    service.etcd.signal(Signal::KILL);
    drop(front);

    let front = start("front", 0);
    eventually("it knows its peers again", || knows(&front, 10.0));
    let mut pushing = camera(PATTERN, &front.url("rtmp", text(&key)));
    let is_live = |ingest: &Ingest| ingest.status()["calls"]["site"]["state"] == "live";
    eventually("the first tiles it", || is_live(&first));
    first.process.signal(Signal::TERM);
    eventually("it moves to the second", || is_live(&second));
    assert!(pushing.is_running());
}
