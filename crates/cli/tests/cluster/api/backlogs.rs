//! What a front has accepted stays in its log until relays have saved it, and is exported in its order.

use std::io::Write;
use std::net::UdpSocket;
use std::ops::Range;
use std::time::Duration;

use rustix::process::Signal;

use super::pool::{await_saving, raw_camera};
use super::*;
use crate::cameras::{ffmpeg, shaded};
use crate::ingest::gated_path;

/// So many pictures, each of which shows its number. With `noise` they take about 30 kB each.
pub fn numbered(pictures: usize, noise: bool) -> Vec<u8> {
    let noise = if noise { ",noise=c1s=60:c1f=t:c2s=60:c2f=t -b:v 2400k" } else { "" };
    let picture = shaded("20+8*mod(N\\,25)");
    let encoding = "-c:v libx264 -preset ultrafast -g 10 -f flv -";
    ffmpeg(&format!("-f lavfi -i {picture} -vf null{noise} -frames {pictures} {encoding}"))
}

#[track_caller]
pub fn has_numbered(service: &Service, pictures: usize) {
    let numbers = service.exported_shades().into_iter().map(|it| usize::from(it - 16) / 8);
    assert_eq!(Vec::from_iter(numbers), Vec::from_iter((0..pictures).map(|it| it % 25)));
}

/// The header of some FLV, and its tags from one picture up to another.
pub fn part(flv: &[u8], pictures: Range<usize>) -> [&[u8]; 2] {
    let (mut starts, mut at) = (Vec::new(), 13);
    while at < flv.len() {
        starts.extend((flv[at] == 9 && flv[at + 12] == 1).then_some(at));
        at += 15 + u32::from_be_bytes([0, flv[at + 1], flv[at + 2], flv[at + 3]]) as usize;
    }
    starts.push(at);
    [&flv[..starts[0]], &flv[starts[pictures.start]..starts[pictures.end]]]
}

/// A camera that has sent these bytes, and stays connected until its input is dropped.
pub fn sending(url: &str, bytes: &[u8]) -> panorelay_node::local::Process {
    let mut camera = raw_camera(url);
    camera.0.stdin.as_mut().unwrap().write_all(bytes).unwrap();
    camera
}

/// Has it send some more pictures, at their pace.
pub fn film(camera: &mut panorelay_node::local::Process, flv: &[u8], pictures: Range<usize>) {
    for picture in pictures {
        camera.0.stdin.as_mut().unwrap().write_all(part(flv, picture..picture + 1)[1]).unwrap();
        std::thread::sleep(Duration::from_millis(100));
    }
}

/// Has an ingest's spool take nothing of the call, by putting a file in the place of its folder.
fn block_spool(service: &Service, ingest: &str) {
    std::fs::write(service.etcd.folder.path().join(ingest).join("site"), "").unwrap();
}

pub fn counts(ingest: &Ingest, field: &str, least: u64) {
    eventually(field, || ingest.status()["calls"]["site"][field].as_u64() >= Some(least));
}

/// A front that leaves a call without a standby at a tiler which reaches no relay, so that it builds up a backlog.
const PATIENT_FRONT: &str = "--cores 0 --set ingest.stranded_patience=3600000ms";

/// Such a front, a tiler that reaches no relay and has the most room, and one that is well.
fn pool_with_a_stranded_tiler(service: &Service, more: [&str; 3]) -> ([Ingest; 3], UdpSocket) {
    let silent = UdpSocket::bind("127.0.0.1:0").unwrap();
    let relays = silent.local_addr().unwrap().to_string();
    let front = service.ingest_with("front", format!("{PATIENT_FRONT} {}", more[0]).trim());
    let stranded =
        service.ingest_dialling(&relays, "0", "stranded", format!("--cores 8 {}", more[1]).trim());
    let well = service.ingest_with("well", format!("--cores 2 {}", more[2]).trim());
    eventually("it knows its peers", || front.status()["peers_free_cores"] == 10.0);
    ([front, stranded, well], silent)
}

#[test]
fn deleting_a_call_keeps_all_that_had_arrived() {
    let service = Service::new();
    let [ingest] = service.pool([2]);
    let _camera =
        sending(&ingest.url("rtmp", &service.recorded_key("site")), &numbered(400, false));
    counts(&ingest, "saved", 1);
    let call = || ingest.status()["calls"]["site"].clone();
    let arrived =
        || call()["frames"].as_f64().unwrap() + 10.0 * call()["behind_s"].as_f64().unwrap();
    eventually("all has arrived", || arrived() > 380.0);
    service.ask(0, "DELETE calls/site", NONE);
    assert!(call()["frames"].as_u64() < Some(300), "it had no backlog");
    await_saving(&service, &["ingest0"]);
    has_numbered(&service, 400);
}

#[test]
fn what_a_tiler_with_a_full_spool_gives_up_goes_to_another() {
    let service = Service::new();
    let ([front, mut stranded, _well], _silent) =
        pool_with_a_stranded_tiler(&service, ["", "--save-timeout-s 2", ""]);
    block_spool(&service, "stranded");
    let mut camera =
        sending(&front.url("rtmp", &service.recorded_key("site")), &numbered(40, false));
    drop(camera.0.stdin.take());
    counts(&stranded, "frames", 40);
    stranded.process.signal(Signal::TERM);
    assert!(!stranded.process.succeeds(), "it has lost no frame");
    await_saving(&service, &["front"]);
    has_numbered(&service, 40);
}

#[test]
fn what_a_tiler_gives_up_in_the_middle_of_its_take_is_recorded_and_exported_in_its_place() {
    let mut service = Service::new();
    let front = service.ingest_with("front", PATIENT_FRONT);
    let full = service.ingest_with("full", "--cores 8 --set camera.memory_bytes=300000");
    let _well = service.ingest_with("well", "--cores 2");
    block_spool(&service, "full");
    eventually("it knows its peers", || front.status()["peers_free_cores"] == 10.0);
    let (clip, url) = (numbered(300, false), front.url("rtmp", &service.recorded_key("site")));
    let mut camera = sending(&url, &part(&clip, 0..30).concat());
    counts(&full, "saved", 20);
    let relays = 0..service.cluster.members().len();
    relays.clone().for_each(|relay| service.cluster.kill(relay).unwrap());
    film(&mut camera, &clip, 30..200);
    relays.for_each(|relay| service.cluster.restart(relay).unwrap());
    film(&mut camera, &clip, 200..300);
    drop(camera.0.stdin.take());
    await_saving(&service, &["front"]);
    let mut verified = service.start("recording verify site", &service.token);
    while !verified.line().contains("were never saved") {}
    has_numbered(&service, 300);
}

#[test]
fn a_backlog_that_is_larger_than_any_spool_is_recorded_once_and_in_order() {
    let service = Service::new();
    let ([front, stranded, _well], _silent) =
        pool_with_a_stranded_tiler(&service, ["--spool-gb 0.002"; 3]);
    let clip = numbered(200, true);
    assert!(clip.len() > 4_000_000, "{}", clip.len());
    let mut camera = sending(&front.url("rtmp", &service.recorded_key("site")), &clip);
    drop(camera.0.stdin.take());
    counts(&stranded, "frames", 200);
    drop(stranded);
    let seconds = || service.ask(0, "GET recordings", NONE)["recordings"][0]["seconds"].as_f64();
    for second in 1..20 {
        eventually("another part is saved", || seconds() > Some(second.into()));
    }
    await_saving(&service, &["front"]);
    has_numbered(&service, 200);
    assert_eq!(front.status()["calls"]["site"]["dropped"].as_u64().unwrap_or(0), 0);
}

#[test]
fn a_backlog_is_taken_back_from_a_tiler_that_reaches_no_relay() {
    let service = Service::new();
    let ([front, stranded, well], _silent) = pool_with_a_stranded_tiler(&service, [""; 3]);
    let asked = json!({ "name": "site", "record": true, "standby": true });
    let call = service.ask(0, "POST calls", asked);
    let clip = service.etcd.folder.path().join("clip.flv");
    std::fs::write(&clip, numbered(200, false)).unwrap();
    let url = front.url("rtmp", text(&call["stream_key"]));
    ffmpeg(&format!("-re -i {} -c copy -f flv {url}", clip.display()));
    assert!(stranded.status()["calls"]["site"].is_object() && well.status()["takeovers"] == 1);
    await_saving(&service, &["front"]);
    has_numbered(&service, 200);
}

#[test]
fn a_lost_tilers_backlog_is_recorded_while_its_camera_is_silent() {
    let service = Service::new();
    let ([front, stranded, _well], _silent) = pool_with_a_stranded_tiler(&service, [""; 3]);
    let _camera = sending(&front.url("rtmp", &service.recorded_key("site")), &numbered(40, false));
    counts(&stranded, "frames", 32);
    eventually("it stalls", || stranded.status()["calls"]["site"]["behind_s"].as_f64() < Some(1.0));
    drop(stranded);
    let recordings = || service.ask(0, "GET recordings", NONE)["recordings"].clone();
    eventually("it is recorded", || recordings()[0]["seconds"].as_f64() > Some(2.5));
}

#[test]
fn a_live_call_is_whole_and_exported_although_its_camera_left_a_gap_at_a_change_of_tiler() {
    let service = Service::new();
    let [front, first, second] = service.pool_with([0, 8, 2], 600);
    let (clip, url) = (numbered(900, false), front.url("rtmp", &service.recorded_key("site")));
    let mut camera = sending(&url, &part(&clip, 0..30).concat());
    counts(&first, "saved", 20);
    drop(first);
    // What came before the gap is then too old to go live, so the next tiler begins after it.
    std::thread::sleep(Duration::from_secs(6));
    film(&mut camera, &clip, 50..70);
    let mut pictures = 70..;
    eventually("it is whole", || {
        let picture = pictures.next().unwrap();
        film(&mut camera, &clip, picture..picture + 1);
        let recording = service.ask(0, "GET recordings", NONE)["recordings"][0].clone();
        second.status()["calls"]["site"]["saved"].as_u64() > Some(10) && recording["whole"] == true
    });
    let movie = service.etcd.folder.path().join("live.mp4").display().to_string();
    let export = format!("recording export site -o {movie}");
    assert!(service.start(&export, &service.token).succeeds());
    assert!(camera.is_running());
}

#[test]
fn a_backlog_passes_tilers_that_cannot_start_a_decoder_and_they_keep_none_of_it() {
    let service = Service::new();
    let programs = super::tilers::linked_programs(&service);
    let ([front, stranded, _well], _silent) = pool_with_a_stranded_tiler(&service, [""; 3]);
    let _broken = ["broken0", "broken1"]
        .map(|name| service.ingest_on(programs.to_str().unwrap(), name, "--cores 4"));
    eventually("it knows its peers", || front.status()["peers_free_cores"] == 18.0);
    std::fs::remove_dir_all(programs).unwrap();
    let mut camera =
        sending(&front.url("rtmp", &service.recorded_key("site")), &numbered(40, false));
    drop(camera.0.stdin.take());
    counts(&stranded, "frames", 40);
    drop(stranded);
    await_saving(&service, &["front", "broken0", "broken1"]);
    has_numbered(&service, 40);
}

#[test]
fn a_recording_is_neither_whole_nor_exported_while_a_front_has_its_middle() {
    let mut service = Service::new();
    // Only the front has room for a backlog, and it waits at a gate.
    let gate = tempfile::TempDir::new().unwrap();
    let front = service.ingest_on(&gated_path(gate.path()), "front", PATIENT_FRONT);
    let [first, second] = [("first", "--cores 8"), ("second", "--cores 2")]
        .map(|(name, cores)| service.ingest_with(name, cores));
    block_spool(&service, "second");
    eventually("it knows its peers", || front.status()["peers_free_cores"] == 10.0);
    let (clip, url) = (numbered(120, false), front.url("rtmp", &service.recorded_key("site")));
    let mut camera = sending(&url, &part(&clip, 0..30).concat());
    counts(&first, "saved", 20);
    let relays = 0..service.cluster.members().len();
    relays.clone().for_each(|relay| service.cluster.kill(relay).unwrap());
    film(&mut camera, &clip, 30..70);
    counts(&first, "frames", 60);
    drop(first);
    relays.for_each(|relay| service.cluster.restart(relay).unwrap());
    film(&mut camera, &clip, 70..120);
    drop(camera.0.stdin.take());
    counts(&second, "saved", 20);
    let recording = || service.ask(0, "GET recordings", NONE)["recordings"][0].clone();
    assert_eq!(recording()["whole"], false);
    let movie = service.etcd.folder.path().join("early.mp4").display().to_string();
    let export = format!("recording export site -o {movie}");
    assert!(!service.start(&export, &service.token).succeeds());
    assert!(service.start(&format!("{export} --partial"), &service.token).succeeds());

    service.ask(0, "POST calls/site/close", NONE);
    std::fs::write(gate.path().join("open"), "").unwrap();
    eventually("it ends", || recording()["ended"] == true);
    assert_eq!(recording()["whole"], true, "the lost tiler still counts");
    has_numbered(&service, 120);
}

#[test]
fn a_backlog_that_is_damaged_in_its_tilers_spool_is_lent_again() {
    let mut service = Service::new();
    let ([front, stranded, _well], _silent) = pool_with_a_stranded_tiler(&service, [""; 3]);
    let mut camera =
        sending(&front.url("rtmp", &service.recorded_key("site")), &numbered(40, false));
    drop(camera.0.stdin.take());
    counts(&stranded, "frames", 40);
    let relays = 0..service.cluster.members().len();
    relays.clone().for_each(|relay| service.cluster.kill(relay).unwrap());
    drop(stranded);
    let spool = service.etcd.folder.path().join("well/site");
    let folders = || {
        let entries = std::fs::read_dir(&spool).into_iter().flatten().flatten();
        Vec::from_iter(entries.map(|it| it.path()))
    };
    eventually("it is encoded", || matches!(&folders()[..], [take] if take.extension().is_none()));
    let frames = folders()[0].join("0.frames");
    let mut bytes = std::fs::read(&frames).unwrap();
    let half = bytes.len() / 2;
    bytes[half..].fill(0x55);
    std::fs::write(frames, bytes).unwrap();
    relays.for_each(|relay| service.cluster.restart(relay).unwrap());
    await_saving(&service, &["front", "well"]);
    has_numbered(&service, 40);
}

#[test]
fn a_recording_is_not_whole_if_its_fronts_drain_had_to_leave_some_of_it() {
    let service = Service::new();
    let mut front = service.ingest_with("front", "--cores 0 --save-timeout-s 1");
    let mut tiler = service.ingest_with("tiler", "--cores 2 --drain-s 1");
    block_spool(&service, "front");
    eventually("it knows its peer", || front.status()["peers_free_cores"] == 2.0);
    let (clip, url) = (numbered(60, false), front.url("rtmp", &service.recorded_key("site")));
    let mut camera = sending(&url, &part(&clip, 0..30).concat());
    counts(&tiler, "saved", 20);
    tiler.process.signal(Signal::TERM);
    let state = || service.ask(0, "GET calls/site", NONE)["camera"]["state"].take();
    eventually("it has let the stream go", || state() == "ended");
    camera.0.stdin.take().unwrap().write_all(part(&clip, 30..60)[1]).unwrap();
    eventually("the camera has sent all", || !camera.is_running());
    assert!(tiler.process.succeeds());
    front.process.signal(Signal::TERM);
    assert!(!front.process.succeeds(), "it has left nothing");
    service.ask(0, "POST calls/site/close", NONE);
    let recording = || service.ask(0, "GET recordings", NONE)["recordings"][0].clone();
    assert!(recording()["seconds"].as_f64() < Some(5.0));
    assert_eq!(recording()["whole"], false);
}
