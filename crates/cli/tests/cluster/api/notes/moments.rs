//! The moment that a note is pinned to, its date, and the region in which it is saved.

use std::time::{Duration, SystemTime};

use super::super::backlogs::{film, numbered, part, sending};
use super::*;

fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

#[test]
fn a_note_after_a_reconnection_is_dated_when_its_frame_was_filmed() {
    let service = Service::new();
    let ([ingest], key) = (service.pool_with([2], 600), service.recorded_key("site"));
    let recording = || service.ask(0, "GET recordings?call=site", NONE)["recordings"][0].clone();
    let saved_s = || recording()["seconds"].as_f64().unwrap_or(0.0);
    // The first connection has only three seconds, so any later frame is the second's, however far saving lags.
    let (clip, url) = (numbered(60, false), ingest.url("rtmp", &key));
    let first = sending(&url, &part(&clip, 0..30).concat());
    eventually("it is recorded", || saved_s() > 1.0);
    drop(first);
    let left_ms = now_ms();
    std::thread::sleep(Duration::from_secs(10));
    let back_ms = now_ms();
    let mut second = sending(&url, &part(&clip, 0..1).concat());
    film(&mut second, &clip, 1..60);
    eventually("it goes on", || saved_s() > 5.0);

    let recording = recording();
    assert_eq!(recording["takes"].as_array().unwrap().len(), 1, "{recording}");
    let date_ms = |at_s: f64| {
        let note = json!({ "text": "Crack", "take": recording["takes"][0], "at_s": at_s });
        service.ask(0, "POST calls/site/notes", note)["time_ms"].as_u64().unwrap()
    };
    assert!(date_ms(0.0) <= left_ms);
    let later_ms = date_ms(4.8);
    assert!((back_ms..now_ms()).contains(&later_ms), "{later_ms} for a return at {back_ms}");
}

#[test]
fn a_note_on_the_present_is_pinned_to_the_newest_frame_however_little_is_saved() {
    let service = Service::new();
    service.ask(0, "POST calls", json!({ "name": "site" }));
    let seldom = "--set camera.manifest_interval=6000ms --set camera.message_interval=6000ms";
    let _camera = service.publish("site", &format!("--record {seldom}"));
    // Saving catches up now and then, and at any change of homes. It is read after the note, and only grows.
    eventually("a note is far ahead of what is saved", || {
        std::thread::sleep(Duration::from_millis(500));
        let (status, note) = service.retry(1, "POST calls/site/notes", &json!({ "text": "Crack" }));
        let listed = service.ask(0, "GET recordings?call=site", NONE);
        let saved_s = listed["recordings"][0]["seconds"].as_f64().filter(|&it| it > 0.0);
        status == 201 && saved_s.is_some_and(|it| note["at_s"].as_f64().unwrap() > it + 2.0)
    });
}

#[test]
fn the_present_of_notes_moves_on_while_saving_is_held_up_from_the_start() {
    let service = Service::new();
    service.ask(0, "POST calls", json!({ "name": "site" }));
    let unconfirmed =
        "--set camera.manifest_interval=900000ms --set camera.message_interval=900000ms";
    let _camera = service.publish("site", &format!("--record {unconfirmed}"));
    eventually("the present moves on", || {
        std::thread::sleep(Duration::from_secs(1));
        let (status, note) = service.retry(1, "POST calls/site/notes", &json!({ "text": "Crack" }));
        status == 201 && note["at_s"].as_f64().unwrap() > 3.0
    });
}

#[test]
fn a_note_is_saved_in_the_region_of_its_recording() {
    let mut service = Service::new();
    let take = record(&service, "site");
    let mut arguments = service.cluster.plan().arguments.clone();
    arguments.push("--region=far".into());
    service.cluster.use_etcd(service.etcd.url(), arguments);
    service.cluster.add(3).unwrap();
    await_safe(&service);
    let added = service.ask(4, "POST calls/site/notes", note(take, "Loose rail"));
    let line = format!("PATCH calls/site/notes/{}", text(&added["id"]));
    let has = |relay, text| is_in_files(&service.cluster.plan().recordings(relay), text);
    assert_eq!((0..6).rfind(|&relay| has(relay, "Loose rail")).map(|it| it < 3), Some(true));
    service.ask(5, &line, json!({ "text": "Bent rail" }));
    assert_eq!((0..6).rfind(|&relay| has(relay, "Bent rail")).map(|it| it < 3), Some(true));
}
