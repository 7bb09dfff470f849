//! Calls, their cameras, and what becomes of them when nodes fail.

use rustix::process::Signal;

use super::*;

impl Service {
    /// Waits until so many relays have this text in their files of calls.
    pub(super) fn wait_for_disks(&self, text: &str, relays: usize) {
        eventually("the relays have it on disk", || {
            let mut grep = Command::new("grep");
            grep.args(["-rl", "--include=calls.jsonl", text]).arg(&self.cluster.plan().folder);
            String::from_utf8(grep.output().unwrap().stdout).unwrap().lines().count() == relays
        });
    }
}

#[test]
fn a_request_that_is_sent_again_to_another_relay_does_not_act_twice() {
    let service = Service::new();
    let twice =
        |line: &str, body: Value| [0, 1].map(|relay| service.ask(relay, line, body.clone()));
    let made = twice("POST calls a", json!({ "title": "Site" }));
    assert_eq!([&made[0]["name"], &made[1]["name"]], ["site"; 2]);
    let [first, again] =
        twice("POST calls/site/replace-key b", NONE).map(|it| it["stream_key"].clone());
    assert!(first == again && first != made[0]["stream_key"]);
    for (act, undo, field) in [("lock", "unlock", "locked"), ("close", "open", "closed_by")] {
        let state = || service.ask(2, "GET calls/site", NONE)[field].clone();
        service.ask(0, &format!("POST calls/site/{act} c"), NONE);
        assert_ne!(state(), made[0][field]);
        service.ask(1, &format!("POST calls/site/{undo} d"), NONE);
        service.ask(2, &format!("POST calls/site/{act} c"), NONE);
        assert_eq!(state(), made[0][field]);
    }
    twice("DELETE calls/site e", NONE);
    assert_eq!(service.retry(2, "DELETE calls/site", &NONE).0, 404);
    assert_eq!(service.retry(2, "POST calls", &json!({ "name": "site" })).0, 409);
}

#[test]
fn bad_input_is_refused_by_the_name_of_its_field() {
    let service = Service::new();
    service.ask(0, "POST calls", json!({ "name": "site", "keep_s": 60, "max_viewers": 5 }));
    for (line, body, field) in [
        ("POST calls", json!({ "name": "a b" }), "name"),
        ("POST calls", json!({ "record": "yes" }), "record"),
        ("POST calls", json!({ "titel": "Site" }), "titel"),
        ("POST calls", json!({ "title": "a".repeat(20_000) }), "16384 bytes"),
        ("PATCH calls/site", json!({ "title": "Yard", "max_viewers": 0 }), "max_viewers"),
        ("PATCH calls/site", json!({ "max_mbps": 0 }), "max_mbps"),
        ("POST calls", json!({ "width": 100 }), "width"),
        ("POST calls/site/tokens", json!({ "viewer": "ann", "max_mbps": -1 }), "max_mbps"),
        ("POST calls/site/mute", json!({}), "viewer or id"),
        ("POST calls/site/revoke", json!({ "token": "x" }), "token"),
        ("POST calls/site/tokens", json!({ "viewer": "ann", "right": "administer" }), "right"),
        ("GET calls?limit=0", NONE, "limit"),
        ("GET calls/a.b", NONE, "name"),
        ("GET recordings?from_ms=today", NONE, "from_ms"),
        ("DELETE recordings/site/first", NONE, "id"),
    ] {
        let (status, answer) = service.retry(1, line, &body);
        assert!(status / 100 == 4 && text(&answer["error"]).contains(field), "{line}: {answer}");
    }
    let call = service.ask(2, "PATCH calls/site", json!({ "keep_s": null }));
    assert_eq!(
        json!([call["title"], call["max_viewers"], call["keep_s"]]),
        json!(["Call", 5, null])
    );
}

#[test]
fn pages_of_calls_have_each_once_and_a_customer_has_only_its_own() {
    let mut service = Service::new();
    service.ask(0, "POST calls", json!({ "name": "acme2-site" }));
    service.act_for("acme_*");
    let made = (0..12).map(|it| service.ask(it % 3, "POST calls", json!({}))["name"].clone());
    let (mut made, mut listed, mut query) = (Vec::from_iter(made), Vec::new(), Some(String::new()));
    while let Some(after) = query {
        let page = service.ask(listed.len() % 3, &format!("GET calls?limit=5{after}"), NONE);
        listed.extend(each(&page["calls"], "name"));
        query = page["next"].as_str().map(|next| format!("&after={next}"));
    }
    [&mut made, &mut listed].into_iter().for_each(|it| it.sort_by_key(Value::to_string));
    assert!(listed == made && made[0] == "acme_call", "{listed:?}");
    for line in
        ["GET calls/acme2-site", "DELETE calls/acme2-site", "GET recordings?call=acme2-site"]
    {
        assert_eq!(service.retry(0, line, &NONE).0, 401, "{line}");
    }
    assert_eq!(service.retry(0, "POST calls", &json!({ "name": "other" })).0, 401);
}

#[test]
fn every_ingest_obeys_what_any_relay_is_asked() {
    let service = Service::new();
    let ((_first, first_url), (second, second_url)) = (service.ingest("a"), service.ingest("b"));
    let call = service.ask(0, "POST calls", json!({ "title": "Site", "record": true }));
    let push = |url, call: &Value| camera(PATTERN, &format!("{url}/{}", text(&call["stream_key"])));
    let status = || service.ask(1, "GET calls/site", NONE)["camera"].clone();
    // An ingest hears of a change a moment later, and a camera's app then dials again.
    let go_live = |url, call| {
        let mut pushing = push(url, call);
        eventually("the camera is live", || {
            if !pushing.is_running() {
                pushing = push(url, call);
            }
            status()["state"] == "live"
        });
        pushing
    };
    let pushing = go_live(&first_url, &call);
    let replaced = service.ask(2, "POST calls/site/replace-key", NONE);
    assert!([&first_url, &second_url].iter().any(|it| replaced["rtmp_url"] == **it));
    complaint(pushing);
    assert!(complaint(push(&first_url, &call)).contains("the stream key is wrong"));
    service.ask(2, "POST calls/site/close", NONE);
    eventually("the call ends", || status()["state"] == "ended");
    assert!(complaint(push(&first_url, &replaced)).contains("until it is opened again"));

    service.ask(0, "POST calls/site/open", NONE);
    let _pushing = go_live(&second_url, &replaced);
    second.signal(Signal::STOP);
    assert!(text(&status()["problem"]).contains("does not answer"));
}

#[test]
fn calls_and_revocations_outlast_the_loss_of_etcd_and_a_restart_of_every_relay() {
    let mut service = Service::new();
    let call = service.ask(0, "POST calls", json!({ "title": "Site" }));
    let token =
        service.ask(0, "POST calls/site/tokens", json!({ "viewer": "eve" }))["token"].clone();
    service.ask(1, "POST calls/site/revoke", json!({ "token": token }));
    service.ask(1, "PATCH calls/site", json!({ "title": "Yard" }));
    service.wait_for_disks("Yard", 3);
    service.etcd.signal(Signal::KILL);
    (0..3).for_each(|relay| service.cluster.kill(relay).unwrap());
    (0..3).for_each(|relay| service.cluster.restart(relay).unwrap());
    let _camera = service.publish("site", "");
    service.watch(crate::serve::token_of(&call, "viewer_link")).sees_more(&NONE);
    assert!(!service.watch(text(&token)).succeeds());
    assert_eq!(service.request(0, "GET calls/site", &NONE).0, 503);

    service.etcd.lose_and_restore(3);
    eventually("the catalog has the call again", || {
        service.ask(2, "GET calls", NONE);
        service.cluster.wipe(2).unwrap();
        service.cluster.restart(2).unwrap();
        service.retry(2, "GET calls/site", &NONE).1["stream_key"] == call["stream_key"]
    });
}

#[test]
fn a_relay_that_missed_changes_does_not_undo_them_in_an_empty_etcd() {
    let mut service = Service::new();
    service.ask(0, "POST calls", json!({ "title": "Site", "keep_s": 60 }));
    service.wait_for_disks("Site", 3);
    service.cluster.kill(2).unwrap();
    let key = service.ask(0, "POST calls/site/replace-key", NONE)["stream_key"].clone();
    service.ask(0, "PATCH calls/site", json!({ "title": "Yard", "keep_s": null }));
    service.wait_for_disks("Yard", 2);
    service.etcd.signal(Signal::KILL);
    (0..2).for_each(|relay| service.cluster.kill(relay).unwrap());
    service.etcd.lose_and_restore(3);
    service.cluster.restart(2).unwrap();
    let change = json!({ "max_viewers": 5 });
    eventually("it names the rebuild", || {
        let (status, answer) = service.request(2, "PATCH calls/site", &change);
        assert_eq!(status, 503, "{answer}");
        text(&answer["error"]).contains("rebuil")
    });

    (0..2).for_each(|relay| service.cluster.restart(relay).unwrap());
    let call = service.ask(2, "PATCH calls/site", change);
    assert_eq!([&call["stream_key"], &call["keep_s"]], [&key, &NONE]);
}

#[test]
fn relays_behind_nat_send_only_their_clients_to_the_public_address() {
    let service = Service::with(" --public-address 127.0.0.77");
    let ports = service.cluster.members().iter().flat_map(|it| [it.ports[0], it.recorder_port]);
    let outside =
        Vec::from_iter(ports.map(|port| std::net::UdpSocket::bind(("127.0.0.77", port)).unwrap()));
    outside.iter().for_each(|socket| socket.set_nonblocking(true).unwrap());
    let is_dialled = || outside.iter().any(|socket| socket.peek(&mut [0]).is_ok());

    let call = service.ask(0, "POST calls", json!({ "name": "site" }));
    assert!(text(&call["viewer_link"]).starts_with("https://127.0.0.77:"));
    for relay in 0..3 {
        service.ask(relay, "POST calls/site/unlock", NONE);
        service.ask(relay, "GET recordings", NONE);
    }
    assert!(!is_dialled());
    let _camera = service.publish("site", "");
    eventually("the camera is sent there", is_dialled);
}

#[test]
fn a_crashed_ingest_is_no_problem_once_it_is_back() {
    let service = Service::new();
    let call = service.ask(0, "POST calls", json!({ "title": "Site" }));
    let ingest = service.ingest_with("a", "--cores 8");
    let status = || service.ask(1, "GET calls/site", NONE)["camera"].clone();
    let push = || camera(PATTERN, &ingest.url("rtmp", text(&call["stream_key"])));
    let mut pushing = push();
    eventually("the camera is live", || {
        if !pushing.is_running() {
            pushing = push();
        }
        status()["state"] == "live"
    });
    let (address, mut process) = (ingest.address("http"), ingest.process);
    process.signal(Signal::KILL);
    assert!(!process.succeeds());
    assert!(text(&status()["problem"]).contains("does not answer"));
    let _again = service.ingest_at(address.split_once(':').unwrap().1, "a", "--cores 8");
    eventually("the problem is gone", || status()["problem"].is_null());
    assert_eq!(status()["state"], "ended");
}
