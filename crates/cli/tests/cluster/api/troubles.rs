//! The API while etcd is full, and while its relay stops.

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
