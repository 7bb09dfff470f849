//! A tiler's trouble is never its camera's.

use std::io::Write;
use std::time::Duration;

use rustix::process::{Signal, kill_process};

use super::backlogs::{counts, film, has_numbered, numbered, part, sending};
use super::pool::await_saving;
use super::*;
use crate::cameras::{children, ffmpeg, shaded};
use crate::ingest::whip::aiortc_with;

#[test]
fn a_camera_stays_connected_when_its_tilers_decoder_dies() {
    let service = Service::new();
    let [front, first, second] = service.pool([0, 8, 2]);
    let (clip, url) = (numbered(150, false), front.url("rtmp", &service.recorded_key("site")));
    let mut camera = sending(&url, &part(&clip, 0..30).concat());
    counts(&first, "saved", 20);
    kill_process(children(first.process.child.id())[0], Signal::KILL).unwrap();
    film(&mut camera, &clip, 30..150);
    counts(&second, "saved", 20);
    assert!(camera.is_running());
    drop(camera.0.stdin.take());
    await_saving(&service, &["ingest0"]);
    has_numbered(&service, 150);
}

/// A folder with links to ffmpeg's programs, which can be taken away from an ingest that has started.
pub fn linked_programs(service: &Service) -> std::path::PathBuf {
    let programs = service.etcd.folder.path().join("programs");
    std::fs::create_dir(&programs).unwrap();
    for name in ["ffmpeg", "ffprobe"] {
        let paths = Vec::from_iter(std::env::split_paths(&std::env::var_os("PATH").unwrap()));
        let program = paths.iter().map(|it| it.join(name)).find(|it| it.exists()).unwrap();
        std::os::unix::fs::symlink(program, programs.join(name)).unwrap();
    }
    programs
}

#[test]
fn a_tiler_that_cannot_start_a_decoder_is_passed_over() {
    let service = Service::new();
    let programs = linked_programs(&service);
    let broken = service.ingest_on(programs.to_str().unwrap(), "broken", "--cores 8");
    let [front, _well] = [("front", "--cores 0"), ("well", "--cores 2")]
        .map(|(name, cores)| service.ingest_with(name, cores));
    eventually("it knows its peers", || front.status()["peers_free_cores"] == 10.0);
    std::fs::remove_dir_all(programs).unwrap();
    let mut camera =
        sending(&front.url("rtmp", &service.recorded_key("site")), &numbered(30, false));
    broken.finds_problem("site", "ffmpeg is needed");
    drop(camera.0.stdin.take());
    await_saving(&service, &["front"]);
    has_numbered(&service, 30);
}

#[test]
fn a_silent_camera_outlasts_its_tilers_drain() {
    let service = Service::new();
    let [front, mut first, _second] = service.pool_with([0, 8, 2], 3);
    let clip = numbered(60, false);
    let mut camera =
        sending(&front.url("rtmp", &service.recorded_key("site")), &part(&clip, 0..30).concat());
    counts(&first, "saved", 20);
    eventually("its call ends", || first.status()["calls"]["site"]["state"] == "ended");
    first.process.signal(Signal::TERM);
    assert!(first.process.succeeds());
    camera.0.stdin.take().unwrap().write_all(part(&clip, 30..60)[1]).unwrap();
    await_saving(&service, &["ingest0"]);
    has_numbered(&service, 60);
}

#[test]
fn the_recording_of_a_camera_that_has_been_silent_for_a_minute_ends_although_it_is_connected() {
    let service = Service::new();
    let [ingest] = service.pool_with([8], 3);
    let _camera = sending(&ingest.url("rtmp", &service.recorded_key("site")), &numbered(30, false));
    counts(&ingest, "saved", 20);
    std::thread::sleep(Duration::from_secs(60));
    eventually("it has ended, and is whole", || {
        let listed = service.ask(0, "GET recordings?call=site", NONE);
        ["ended", "whole"].iter().all(|it| each(&listed["recordings"], it) == [true])
    });
}

#[test]
fn a_silent_camera_does_not_hold_up_its_fronts_drain() {
    let service = Service::new();
    let [mut front, tiler] = service.pool_with([0, 8], 600);
    let _camera = sending(&front.url("rtmp", &service.recorded_key("site")), &numbered(30, false));
    counts(&tiler, "saved", 20);
    front.process.signal(Signal::TERM);
    eventually("the drain ends", || front.process.child.try_wait().unwrap().is_some());
    assert!(front.process.succeeds());
    has_numbered(&service, 30);
}

#[test]
fn a_recorded_camera_stays_connected_for_as_long_as_it_has_no_tiler() {
    let service = Service::new();
    let [front, first] = service.pool([0, 8]);
    let (clip, url) = (numbered(210, false), front.url("rtmp", &service.recorded_key("site")));
    let mut camera = sending(&url, &part(&clip, 0..30).concat());
    counts(&first, "saved", 20);
    drop(first);
    film(&mut camera, &clip, 30..170);
    front.finds_problem("site", "it is being recorded");
    let next = service.ingest_with("next", "--cores 8");
    film(&mut camera, &clip, 170..210);
    counts(&next, "saved", 1);
    assert!(camera.is_running());
    drop(camera.0.stdin.take());
    await_saving(&service, &["ingest0"]);
    has_numbered(&service, 210);
}

#[test]
fn a_whip_sender_with_an_rsa_certificate_is_named_as_the_problem_wherever_it_is_tiled() {
    let service = Service::new();
    let [front, tiler] = service.pool([0, 2]);
    for (ingest, call) in [(&tiler, "site"), (&front, "yard")] {
        let _camera = aiortc_with(ingest, &service.recorded_key(call), "H264", "RSA");
        eventually("the call has ended for that", || {
            let camera = service.ask(0, &format!("GET calls/{call}"), NONE)["camera"].take();
            camera["state"] == "ended" && camera["problem"].to_string().contains("RSA")
        });
    }
}

#[test]
#[should_panic(expected = "its last pictures are not saved")]
fn known_issue_the_last_pictures_of_a_vanished_camera_wait_in_its_decoder() {
    let service = Service::new();
    let [ingest] = service.pool_with([2], 3);
    let reordered = "-frames 30 -c:v libx264 -bf 2 -b_strategy 0 -g 10 -f flv -";
    let clip = ffmpeg(&format!("-f lavfi -i {} {reordered}", shaded("20+8*mod(N\\,25)")));
    let _camera = sending(&ingest.url("rtmp", &service.recorded_key("site")), &clip);
    counts(&ingest, "saved", 20);
    let call = || ingest.status()["calls"]["site"].take();
    eventually("its call ends", || call()["state"] == "ended");
    assert_eq!(call()["saved"], 30, "its last pictures are not saved");
}

/// The front of a camera whose pool has just lost its only tiler, and what tries to send its next picture.
fn untiled(service: &Service, key: &str) -> (Ingest, impl FnMut() -> bool + use<>) {
    let [front, tiler] = service.pool([0, 8]);
    let (clip, mut pictures) = (numbered(1500, false), 30..);
    let mut camera = sending(&front.url("rtmp", key), &part(&clip, 0..30).concat());
    counts(&tiler, "saved", 20);
    let is_taken = move || {
        let picture = pictures.next().unwrap();
        std::thread::sleep(Duration::from_millis(100));
        camera.0.stdin.as_mut().unwrap().write_all(part(&clip, picture..picture + 1)[1]).is_ok()
    };
    (front, is_taken)
}

#[test]
fn an_end_cuts_off_a_camera_that_has_no_tiler() {
    let service = Service::new();
    let keys = service.cluster.plan().keys_file().unwrap();
    let issue = format!("token --stream-key --record --call site --keys {}", keys.display());
    let (_front, mut is_taken) = untiled(&service, &Process::start(&issue).line());
    let end = format!("call site end --http {} --token={}", service.cluster.http(0), service.token);
    assert!(is_taken() && Process::start(&end).succeeds());
    eventually("it is cut off", || !is_taken());
}

#[test]
fn a_camera_that_waits_for_a_tiler_is_reconnecting_and_then_gives_way_to_a_newer_one() {
    let service = Service::new();
    let (_front, mut is_taken) = untiled(&service, &service.recorded_key("site"));
    eventually("the API tells of it", || {
        let camera = service.ask(0, "GET calls/site", NONE)["camera"].take();
        let is_recorded = camera["problem"].to_string().contains("it is being recorded");
        is_taken() && camera["state"] == "reconnecting" && is_recorded
    });
    // The older stream's next take is numbered later than its loss by as long as its decoder takes to open.
    // That is given up after 15 s, and these 6 s follow the 10 s after which the API tells of the wait.
    assert!((0..60).all(|_| is_taken()));
    let mut newer = service.publish("site", "");
    while !newer.line().contains("Live through") {}
    assert!((0..60).all(|_| is_taken()));
    let _next = service.ingest_with("next", "--cores 8");
    eventually("the older camera is cut off", || !is_taken());
    assert!(newer.child.try_wait().unwrap().is_none());
}

#[test]
fn a_tiler_is_lent_no_stream_whose_camera_has_stalled_since_it_lost_the_last() {
    let service = Service::new();
    let [front, first] = service.pool([0, 8]);
    let (clip, url) = (numbered(80, false), front.url("rtmp", &service.recorded_key("site")));
    let mut camera = sending(&url, &part(&clip, 0..30).concat());
    counts(&first, "saved", 20);
    drop(first);
    film(&mut camera, &clip, 30..50);
    std::thread::sleep(Duration::from_secs(8));
    let next = service.ingest_with("next", "--cores 2");
    eventually("it is known", || front.status()["peers_free_cores"].as_f64().unwrap() % 8.0 > 0.0);
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(next.status()["connections"], json!({}));
    camera.0.stdin.take().unwrap().write_all(part(&clip, 50..80)[1]).unwrap();
    await_saving(&service, &["ingest0"]);
    has_numbered(&service, 80);
}

/// Has a camera lose its pool's only tiler, and stall until long after another has come. Returns the ingests, and
/// the date at which it went on, once the new tiler has saved some of what it had held back.
fn stall_without_a_tiler(service: &Service, key: &str) -> ([Ingest; 2], u64) {
    let [front, first] = service.pool([0, 8]);
    let clip = numbered(1500, false);
    let mut camera = sending(&front.url("rtmp", key), &part(&clip, 0..30).concat());
    counts(&first, "frames", 20);
    drop(first);
    film(&mut camera, &clip, 30..45);
    std::thread::sleep(Duration::from_secs(8));
    let next = service.ingest_with("next", "--cores 2");
    eventually("it is known", || front.status()["peers_free_cores"].as_f64().unwrap() % 8.0 > 0.0);
    std::thread::sleep(Duration::from_secs(30));
    let (resumed_ms, mut picture) = (panorelay_node::clock::wall_time().ms(), 45);
    eventually("it is live again", || {
        assert!(camera.is_running(), "it is cut off");
        film(&mut camera, &clip, picture..picture + 1);
        picture += 1;
        next.status()["calls"]["site"]["frames"].as_u64() > Some(20)
    });
    ([front, next], resumed_ms)
}

#[test]
fn a_stall_without_a_tiler_does_not_count_as_a_wait_for_one() {
    let service = Service::new();
    let call = service.ask(0, "POST calls", json!({ "name": "site", "record": false }));
    stall_without_a_tiler(&service, text(&call["stream_key"]));
}

#[test]
fn what_was_held_back_without_a_tiler_is_dated_at_the_start_of_its_stall() {
    let service = Service::new();
    let (_ingests, resumed_ms) = stall_without_a_tiler(&service, &service.recorded_key("site"));
    await_saving(&service, &["ingest0"]);
    let recording = service.ask(0, "GET recordings", NONE)["recordings"][0].take();
    let takes = recording["takes"].as_array().unwrap();
    assert!(takes.len() > 1, "{recording}");
    for take in takes {
        let note = json!({ "text": "here", "take": take, "at_s": 0 });
        let time_ms = service.ask(0, "POST calls/site/notes", note)["time_ms"].as_u64().unwrap();
        assert!(
            time_ms < resumed_ms - 8000,
            "{take} is at {time_ms}, and the stall's end at {resumed_ms}"
        );
    }
}

#[test]
fn a_camera_that_falls_silent_no_longer_waits_for_a_tiler() {
    let service = Service::new();
    let (front, mut is_taken) = untiled(&service, &service.recorded_key("site"));
    let call = || front.status()["calls"]["site"].take();
    eventually("it waits", || is_taken() && call()["state"] == "reconnecting");
    eventually("it does not", || call()["state"] == "ended" && call()["problem"].is_null());
}

#[test]
fn a_recording_is_not_deleted_while_its_front_records_without_a_tiler() {
    let service = Service::new();
    let (front, mut is_taken) = untiled(&service, &service.recorded_key("site"));
    eventually("it waits", || {
        is_taken() && front.status()["calls"]["site"]["state"] == "reconnecting"
    });
    let mut deletion = service.start("recording delete site", &service.token);
    eventually("the deletion ends", || is_taken() && deletion.child.try_wait().unwrap().is_some());
    assert!(!deletion.succeeds());
    service.ask(0, "POST calls/site/close", NONE);
    eventually("it is cut off", || !is_taken());
    eventually("it is deleted", || {
        service.start("recording delete site", &service.token).succeeds()
    });
}
