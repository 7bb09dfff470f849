//! What the API has confirmed about who may be in a call holds at every relay, and lasts.

use std::net::{SocketAddr, UdpSocket};

use panorelay_node::keys::Bearer;
use rustix::process::Signal;

use super::*;

impl Service {
    /// Has `panorelay call` give an order, until that is confirmed.
    fn command(&self, order: &str) {
        let arguments =
            format!("call site {order} --http {} --token={}", self.cluster.http(0), self.token);
        eventually(order, || {
            let output = Command::new(PROGRAM).args(arguments.split(' ')).output().unwrap();
            serde_json::from_slice::<Value>(&output.stdout).is_ok_and(|it| it["pending"] == false)
        });
    }
}

#[test]
fn the_owners_lock_outlasts_the_loss_of_etcd() {
    let mut service = Service::new();
    service.ask(0, "POST calls", json!({ "name": "site" }));
    service.ask(0, "POST calls/site/lock", NONE);
    (0..3).for_each(|relay| _ = service.ask(relay, "GET calls", NONE));
    service.etcd.signal(Signal::KILL);
    // Its router would write the lock again.
    service.cluster.kill(0).unwrap();
    service.etcd.lose_and_restore(3);
    service.cluster.restart(0).unwrap();
    assert_eq!(service.ask(1, "GET calls/site", NONE)["locked"], true);
}

#[test]
fn a_relay_that_cannot_read_the_catalog_takes_the_newest_records_from_the_others() {
    let mut service = Service::new();
    service.ask(2, "POST calls", json!({ "name": "site" }));
    eventually("it knows the others", || {
        let list = Command::new(PROGRAM)
            .args(["status", "--http"])
            .arg(service.cluster.http(2).to_string())
            .arg(format!("--token={}", service.token))
            .output();
        list.unwrap().status.success()
    });
    service.cluster.kill(2).unwrap();
    service.ask(0, "DELETE calls/site", NONE);
    service.etcd.signal(Signal::KILL);
    service.cluster.restart(2).unwrap();
    eventually("it knows of the deletion", || {
        service.request(2, "GET viewer/site", &NONE).0 == 401
    });
}

#[test]
fn a_guide_opens_what_it_has_closed_unless_the_owners_command_has_ended_it_too() {
    let mut service = Service::new();
    let call = service.ask(0, "POST calls", json!({ "name": "site" }));
    for status in [204, 403] {
        let guide = crate::serve::token_of(&call, "guide_link");
        service.token = guide.into();
        service.ask(0, "POST guide/close", NONE);
        if status == 403 {
            service.act_for("*");
            service.command("end");
            service.token = guide.into();
        }
        assert_eq!(service.retry(0, "POST guide/open", &NONE).0, status);
    }
}

#[test]
fn a_call_that_the_command_has_opened_takes_its_camera() {
    let service = Service::new();
    let call = service.ask(0, "POST calls", json!({ "name": "site" }));
    service.ask(0, "POST calls/site/close", NONE);
    service.command("open");
    let ingest = service.ingest_with("spool", "--cores 2");
    let dial = || camera(PATTERN, &ingest.url("rtmp", text(&call["stream_key"])));
    let mut pushing = dial();
    eventually("the camera is in", || {
        if !pushing.is_running() {
            pushing = dial();
        }
        ingest.status()["calls"]["site"]["state"] == "live"
    });
}

#[test]
fn a_silent_camera_is_cut_off_when_its_key_is_replaced() {
    let service = Service::new();
    let call = service.ask(0, "POST calls", json!({ "name": "site", "record": true }));
    let ingest = service.ingest_with("spool", "--cores 2 --set ingest.reconnect_timeout=5000ms");
    let pushing = camera(PATTERN, &ingest.url("rtmp", text(&call["stream_key"])));
    ingest.saves_more("site");
    rustix::process::kill_process(rustix::process::Pid::from_child(&pushing.0), Signal::STOP)
        .unwrap();
    eventually("the call ends", || ingest.status()["calls"]["site"]["state"] == "ended");
    service.ask(0, "POST calls/site/replace-key", NONE);
    ingest.finds_problem("site", "key");
}

#[test]
fn a_share_link_lasts_as_asked_can_be_revoked_once_expired_and_stays_revoked() {
    let service = Service::new();
    assert!(service.publish("site", "--record --duration-s 1").succeeds());
    let id = service.ask(0, "GET recordings", NONE)["recordings"][0]["id"].clone();
    let path = format!("recordings/site/{id}/shares");
    let mut curl = Command::new("curl");
    curl.args(["-s", "--noproxy", "*", "--oauth2-bearer", &service.token, "-HContent-Type:"]);
    curl.args([
        "-d",
        r#"{"valid_s": 1}"#,
        &format!("http://{}/api/{path}", service.cluster.http(0)),
    ]);
    let mut brief = NONE;
    eventually("it is shared", || {
        brief = serde_json::from_slice(&curl.output().unwrap().stdout).unwrap();
        brief["id"].is_string()
    });
    let now_s = || std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    eventually("it has expired", || brief["expires_s"].as_u64().unwrap() < now_s());

    let request = format!("POST {path} once");
    let link = service.ask(0, &request, NONE);
    let revoke = |id| service.retry(0, &format!("DELETE {path}/{id}"), &NONE).0;
    assert_eq!([text(&brief["id"]), text(&link["id"]), "unknown"].map(revoke), [204, 204, 404]);
    assert_eq!(service.retry(1, &request, &NONE).0, 409);
}

#[test]
fn the_owners_lock_outlasts_the_loss_of_etcd_together_with_a_relays_folder() {
    let mut service = Service::new();
    service.ask(0, "POST calls", json!({ "name": "site" }));
    service.ask(0, "POST calls/site/lock", NONE);
    (0..3).for_each(|relay| _ = service.ask(relay, "GET calls", NONE));
    service.etcd.signal(Signal::KILL);
    service.cluster.wipe(0).unwrap();
    service.etcd.lose_and_restore(3);
    service.cluster.restart(0).unwrap();
    (0..3).for_each(|relay| assert_eq!(service.ask(relay, "GET calls/site", NONE)["locked"], true));
}

#[test]
fn a_viewer_is_revoked_although_the_camera_and_a_home_are_dead() {
    let mut service = Service::new();
    service.ask(0, "POST calls", json!({ "name": "site" }));
    let keys = Keys::load(&service.cluster.plan().keys_file().unwrap()).unwrap();
    let eve = keys.issue_to(
        panorelay_node::keys::Bearer::named("eve"),
        &"site".parse().unwrap(),
        &[Right::Watch],
        9 * TIMEOUT,
    );
    let (camera, _viewer) = (service.publish("site", "--record"), service.watch(&eve));
    eventually("the viewer watches", || {
        service.ask(0, "GET calls/site/participants", NONE)["participants"][0]["viewer"] == "eve"
            && service.ask(0, "GET recordings", NONE)["recordings"][0].is_object()
    });
    let is_home = |&it: &usize| service.cluster.status(it).unwrap().calls().any(|it| it.camera);
    let home = (0..3).find(is_home).unwrap();
    drop(camera);
    (0..3).filter(|&it| it != home).for_each(|relay| service.cluster.kill(relay).unwrap());
    service.ask(home, "POST calls/site/revoke", json!({ "viewer": "eve" }));
    let hello = panorelay_proto::wire::Hello::new(&"site".parse().unwrap(), &eve);
    assert!(crate::decisions::is_denied(&service.cluster.members()[home], &hello));
}

#[test]
fn a_share_link_whose_token_is_revoked_is_not_listed() {
    let service = Service::new();
    service.ask(0, "POST calls", json!({ "name": "site" }));
    assert!(service.publish("site", "--record --duration-s 1").succeeds());
    let listed = || service.ask(0, "GET recordings", NONE)["recordings"][0].clone();
    let request = format!("POST recordings/site/{}/shares", listed()["id"]);
    let [kept, revoked] = [(); 2].map(|()| service.ask(0, &request, NONE));
    service.ask(0, "POST calls/site/revoke", json!({ "token": revoked["token"] }));
    assert_eq!(each(&listed()["shares"], "id"), [kept["id"].clone()]);
}

#[test]
fn a_new_ingest_that_cannot_reach_the_catalog_takes_only_the_calls_present_key() {
    let service = Service::new();
    service.ask(0, "POST calls", json!({ "name": "site" }));
    let keys = service.cluster.plan().keys_file().unwrap();
    let replaced =
        Process::start(&format!("token --stream-key --call site --keys {}", keys.display())).line();
    let call = service.ask(0, "POST calls/site/replace-key", NONE);
    (0..3).for_each(|relay| _ = service.ask(relay, "GET calls/site", NONE));
    service.etcd.signal(Signal::KILL);
    let ingest = service.ingest_with("spool", "--cores 2");
    let said = complaint(camera(PATTERN, &ingest.url("rtmp", &replaced)));
    assert!(ingest.status()["refusals"]["key"] == 1, "{said}");
    assert_eq!(ingest.status()["calls"]["site"]["frames"].as_u64().unwrap_or(0), 0);
    let _pushing = camera(PATTERN, &ingest.url("rtmp", text(&call["stream_key"])));
    eventually("the camera is in", || ingest.status()["calls"]["site"]["state"] == "live");
}

/// Passes an SRT camera's packets on until it is admitted, and returns its induction and its conclusion.
fn overhear(proxy: &UdpSocket, ingest: SocketAddr) -> [Vec<u8>; 2] {
    let (mut buffer, mut sent, mut camera) = ([0; 2000], [Vec::new(), Vec::new()], ingest);
    loop {
        let (length, from) = proxy.recv_from(&mut buffer).unwrap();
        let (packet, is_conclusion) = (&buffer[..length], buffer[36..40] == [0xff; 4]);
        if from != ingest {
            (camera, sent[usize::from(is_conclusion)]) = (from, packet.into());
        } else if is_conclusion {
            return sent;
        }
        proxy.send_to(packet, if from == ingest { camera } else { ingest }).unwrap();
    }
}

#[test]
fn a_copied_srt_handshake_is_refused_at_another_ingest_while_the_catalog_is_down() {
    let service = Service::new();
    let call = service.ask(0, "POST calls", json!({ "name": "site" }));
    let (id, passphrase) = panorelay_ingest::StreamKey::split(text(&call["stream_key"]));
    (0..3).for_each(|relay| _ = service.ask(relay, "GET calls/site", NONE));
    service.etcd.signal(Signal::KILL);
    let ingests = ["first", "second"].map(|it| service.ingest_with(it, "--cores 2"));
    let socket = || {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.set_read_timeout(Some(TIMEOUT)).map(|()| socket).unwrap()
    };
    let [[induction, mut conclusion], _] = ingests.each_ref().map(|ingest| {
        eventually("it has the calls", || {
            complaint(camera(PATTERN, &ingest.url("rtmp", "x"))).contains("not a stream key")
        });
        let proxy = socket();
        let url = format!(
            "srt://{}?streamid={id}&passphrase={passphrase}&connect_timeout=30000",
            proxy.local_addr().unwrap()
        );
        let _pushing = camera(PATTERN, &url);
        overhear(&proxy, ingest.address("srt").parse().unwrap())
    });
    let (copier, mut answer) = (socket(), [0; 2000]);
    copier.connect(ingests[1].address("srt")).unwrap();
    copier.send(&induction).and_then(|_| copier.recv(&mut answer)).unwrap();
    // These bytes are the cookie.
    conclusion[44..48].copy_from_slice(&answer[44..48]);
    copier.send(&conclusion).and_then(|_| copier.recv(&mut answer)).unwrap();
    assert_ne!(answer[36..40], [0xff; 4], "the copy was admitted");
}

#[test]
fn a_relay_that_has_just_found_a_call_does_not_call_its_confirmed_lock_pending() {
    let service = Service::new();
    service.ask(0, "POST calls", json!({ "name": "site" }));
    service.ask(0, "POST calls/site/lock", NONE);
    for relay in 0..3 {
        let http = service.cluster.http(relay);
        let line =
            Process::start(&format!("call site --http {http} --token={}", service.token)).line();
        let state: Value = serde_json::from_str(&line).unwrap();
        assert!(state["locked"] == true && state["pending"] == false, "{state}");
    }
}

#[test]
fn ending_a_call_that_never_existed_says_so() {
    let service = Service::new();
    let said = |words: &str, relay| {
        let arguments = format!(
            "call {words} --http {} --token={}",
            service.cluster.http(relay),
            service.token
        );
        let output = Command::new(PROGRAM).args(arguments.split(' ')).output().unwrap();
        String::from_utf8(output.stderr).unwrap()
    };
    let _camera = service.publish("site", "");
    let mut viewer = service.watch(&service.token);
    viewer.goes_on();
    assert!(said("stie end", 0).contains("stie"), "a mistyped name is ended without a word");
    (0..3).for_each(|relay| {
        eventually("a live call needs no note", || said("site lock", relay).is_empty())
    });
    assert_eq!(said("site end", 2), "");
}

#[test]
#[should_panic(expected = "its life is fixed")]
fn known_issue_a_calls_life_can_be_extended() {
    let service = Service::new();
    service.ask(0, "POST calls", json!({ "name": "site", "valid_days": 1 }));
    let (status, _) = service.request(0, "PATCH calls/site", &json!({ "valid_days": 2 }));
    assert_eq!(status, 200, "its life is fixed");
}

#[test]
fn a_revoked_name_no_longer_owns_that_call() {
    let mut service = Service::new();
    for name in ["acme_a", "acme_b"] {
        service.ask(0, "POST calls", json!({ "name": name }));
        assert!(service.publish(name, "--record --duration-s 1").succeeds());
    }
    service.ask(0, "POST calls/acme_a/revoke", json!({ "viewer": "ann" }));
    let keys = Keys::load(&service.cluster.plan().keys_file().unwrap()).unwrap();
    let (ann, rights) = (Bearer::named("ann"), [Right::Administer, Right::Publish, Right::Guide]);
    service.token = keys.issue_to(ann, &"acme_*".parse().unwrap(), &rights, 99 * TIMEOUT);
    let status = |name| {
        service.retry(0, &format!("POST calls/{name}/tokens"), &json!({ "viewer": "bob" })).0
    };
    assert!(status("acme_a") == 401 && status("acme_b") < 300);
    assert_eq!(each(&service.ask(0, "GET calls", NONE)["calls"], "name"), ["acme_b"]);
    assert_eq!(each(&service.ask(0, "GET recordings", NONE)["recordings"], "call"), ["acme_b"]);
}
