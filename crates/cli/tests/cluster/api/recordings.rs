//! Recordings, from whichever relay is asked.

use super::*;

impl Service {
    fn record(&self, calls: &[&str]) {
        let cameras =
            Vec::from_iter(calls.iter().map(|it| self.publish(it, "--record --duration-s 1")));
        assert!(cameras.into_iter().all(|mut camera| camera.succeeds()));
    }

    fn recorded_calls(&self, query: &str) -> Vec<Value> {
        let mut calls =
            each(&self.ask(1, &format!("GET recordings?{query}"), NONE)["recordings"], "call");
        calls.sort_by_key(Value::to_string);
        calls
    }
}

#[test]
fn recordings_are_listed_by_call_date_and_customer_in_pages() {
    let mut service = Service::new();
    service.record(&["abc", "acme_", "acme_a", "acme_b", "zed"]);
    let between_ms = panorelay_node::clock::wall_time().ms();
    service.record(&["acme_c"]);
    assert_eq!(service.recorded_calls("call=zed"), ["zed"]);
    assert_eq!(service.recorded_calls(&format!("from_ms={}", between_ms + 3_600_000)), [""; 0]);
    service.act_for("acme_*");
    assert_eq!(
        service.recorded_calls(&format!("to_ms={between_ms}")),
        ["acme_", "acme_a", "acme_b"]
    );
    let (mut pages, mut query) = (Vec::new(), Some(String::new()));
    while let Some(after) = query {
        let page = service.ask(pages.len() % 3, &format!("GET recordings?limit=2{after}"), NONE);
        pages.push(each(&page["recordings"], "call"));
        query = page["next"].as_str().map(|next| format!("&after={next}"));
    }
    let mut listed = pages.concat();
    listed.sort_by_key(Value::to_string);
    assert!(pages.len() > 1 && listed == ["acme_", "acme_a", "acme_b", "acme_c"], "{pages:?}");
}

#[test]
fn only_a_call_with_a_time_to_keep_loses_its_recordings() {
    let service = Service::new();
    service.ask(0, "POST calls", json!({ "name": "brief" }));
    service.ask(0, "POST calls", json!({ "name": "lasting", "keep_s": 3600 }));
    service.record(&["brief", "lasting", "unknown"]);
    assert_eq!(service.recorded_calls("").len(), 3);
    service.ask(2, "PATCH calls/brief", json!({ "keep_s": 1 }));
    eventually("it expires", || service.recorded_calls("").len() < 3);
    assert_eq!(service.recorded_calls(""), ["lasting", "unknown"]);
}

#[test]
fn an_export_is_one_job_for_all_relays_and_is_made_again_if_its_relay_dies() {
    let mut service = Service::new();
    let arguments = "publish --call site --width 768 --record --duration-s 1";
    assert!(service.start(arguments, &service.token).succeeds());
    let id = service.ask(0, "GET recordings", NONE)["recordings"][0]["id"].clone();
    let url_of = |service: &Service, relay| {
        let export = || service.ask(relay, &format!("POST recordings/site/{id}/export"), NONE);
        eventually("it is exported", || export()["state"] == "ready");
        text(&export()["url"]).to_owned()
    };
    let download = |url: &str| {
        Command::new("curl").args(["-fsk", "--noproxy", "*", url]).output().unwrap().stdout
    };
    let first = url_of(&service, 0);
    assert_eq!(url_of(&service, 1), first);
    assert_eq!(service.ask(2, "GET recordings", NONE)["recordings"][0]["export"]["url"], first);

    service.cluster.kill(0).unwrap();
    let second = url_of(&service, 1);
    assert_eq!(&download(&second)[4..8], b"ftyp");
    service.ask(2, &format!("DELETE recordings/site/{id}"), NONE);
    assert!(download(&second).is_empty());
}

#[test]
fn a_new_call_takes_over_earlier_recordings_only_if_it_is_given_their_name() {
    let service = Service::new();
    service.record(&["hall"]);
    assert_eq!(service.ask(0, "POST calls", json!({ "title": "Hall" }))["name"], "hall2");
    assert_eq!(service.ask(1, "POST calls", json!({ "name": "hall" }))["name"], "hall");
}

#[test]
fn a_recording_has_not_ended_while_a_crashed_ingest_has_some_of_it_in_its_spool() {
    let service = Service::new();
    let call = service.ask(0, "POST calls", json!({ "name": "site", "record": true }));
    let push = |url| camera(PATTERN, &format!("{url}/{}", text(&call["stream_key"])));
    let recording = || service.ask(1, "GET recordings", NONE)["recordings"][0].clone();
    let (crashing, url) = service.ingest("first");
    let pushing = push(url);
    eventually("it is recorded", || recording()["seconds"].as_f64() > Some(3.0));
    drop((crashing, pushing));

    // A later take ends the first.
    service.record(&["site"]);
    let path = format!("recordings/site/{}", recording()["id"]);
    eventually("the spool is all that an export waits for", || {
        let (status, answer) = service.retry(2, &format!("POST {path}/export"), &NONE);
        assert_eq!((status, &recording()["ended"]), (409, &json!(false)));
        text(&answer["error"]).contains("in its spool")
    });
    assert_eq!(service.retry(2, &format!("DELETE {path}"), &NONE).0, 409);
    let takes = recording()["takes"].clone();
    assert!(service.start("recording expire --keep 0s", &service.token).succeeds());
    assert_eq!(recording()["takes"], takes);

    let _restarted = service.ingest("first");
    eventually("it ends", || recording()["ended"] == true);
    let (ended, spool) = (recording(), service.etcd.folder.path().join("first"));
    eventually("the spool is empty", || !spool.join("site").exists());
    assert_eq!((&ended["whole"], &ended["seconds"]), (&json!(true), &recording()["seconds"]));
}

#[test]
fn a_camera_that_dials_once_an_end_is_answered_is_not_cut_off() {
    let service = Service::new();
    let (_ingest, url) = service.ingest("first");
    for name in ["first", "second", "third"] {
        let call = service.ask(0, "POST calls", json!({ "name": name }));
        let push = || camera(PATTERN, &format!("{url}/{}", text(&call["stream_key"])));
        let status = || service.ask(0, &format!("GET calls/{name}"), NONE)["camera"].clone();
        let _earlier = push();
        eventually("it is live", || status()["state"] == "live");
        service.ask(1, &format!("POST calls/{name}/end"), NONE);
        let (_next, frames) = (push(), status()["frames"].as_u64().unwrap_or(0));
        eventually("the next camera films on", || status()["frames"].as_u64() > Some(frames + 30));
        service.ask(1, &format!("POST calls/{name}/end"), NONE);
        eventually("it has ended", || status()["state"] == "ended");
    }
}

#[test]
fn an_end_and_a_reopening_each_begin_a_recording_whoever_orders_them() {
    let service = Service::new();
    service.ask(0, "POST calls", json!({ "name": "site" }));
    let by_api = |order| drop(service.ask(0, &format!("POST calls/site/{order}"), NONE));
    let by_command = |order| {
        let (http, token) = (service.cluster.http(0), &service.token);
        assert!(
            Process::start(&format!("call site {order} --http {http} --token={token}")).succeeds()
        );
    };
    let film = || {
        let takes = || each(&service.ask(1, "GET recordings", NONE)["recordings"], "takes");
        let before = takes();
        // A relay that has yet to hear of an opening turns the camera away.
        eventually("a take is recorded", || {
            service.record(&["site"]);
            takes() != before
        });
        takes().len()
    };
    assert_eq!([film(), film()], [1, 1]);
    by_api("end");
    assert_eq!(film(), 2);
    ["close", "open"].into_iter().for_each(by_api);
    assert_eq!(film(), 3);
    ["end", "open"].into_iter().for_each(by_command);
    assert_eq!(film(), 4);
}

#[test]
fn a_new_call_is_not_named_as_a_recording_that_only_the_archive_has() {
    let archive = tempfile::TempDir::new().unwrap();
    let service = Service::with(&format!(" --archive {}", archive.path().display()));
    let stored = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/stored/caaae12/archive");
    service.record(&["yard"]);
    for kind in ["frames", "manifests"] {
        // The relays are making these folders too, and `cp` fails if one appears while it works.
        let (from, to) = (format!("{stored}/{kind}/hall"), archive.path().join(kind));
        std::fs::create_dir_all(&to).unwrap();
        assert!(Command::new("cp").args(["-r", &from]).arg(to).status().unwrap().success());
    }
    eventually("it is listed", || service.recorded_calls("call=hall") == ["hall"]);
    assert_eq!(service.ask(0, "POST calls", json!({ "title": "Hall" }))["name"], "hall2");
}
