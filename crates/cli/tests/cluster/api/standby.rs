//! A second tiler that decodes a call's stream, and takes over.

use rustix::process::Signal;

use super::backlogs::{film, has_numbered, numbered, part, sending};
use super::*;
use crate::cameras::{ffmpeg, shaded};
use crate::ingest::gated_path;

const PICTURES: usize = 400;

fn await_standby(ingest: &Ingest) {
    eventually("it stands by", || ingest.status()["standbys"][0]["warm"] == true);
    assert!(ingest.status()["calls"]["site"].is_null());
}

#[test]
fn standbys_take_over_from_tilers_that_die_hang_or_drain_and_each_picture_is_recorded_once() {
    let service = Service::new();
    let ([front, tilers @ ..], key) =
        (service.pool([0, 16, 8, 4, 2]), service.recorded_key("site"));
    let call = service.ask(0, "PATCH calls/site", json!({ "standby": true }));
    assert_eq!(call["standby"], true);
    let picture = format!("{},trim=end_frame={PICTURES}", shaded("20+8*mod(N\\,25)"));
    let url = front.url("rtmp", &key);
    let mut viewer = service.watch(&service.token);
    std::thread::scope(|scope| {
        let encoding = "-c:v libx264 -preset ultrafast -g 20 -c:a aac -shortest";
        let arguments =
            format!("-re -f lavfi -i {picture} -f lavfi -i sine {encoding} -f flv {url}");
        scope.spawn(move || ffmpeg(&arguments));
        for (pair, signal) in tilers.windows(2).zip([Signal::KILL, Signal::STOP, Signal::TERM]) {
            pair[0].saves_more("site");
            await_standby(&pair[1]);
            pair[0].process.signal(signal);
            pair[1].saves_more("site");
            let shown = viewer.sees_now()["frames"].as_u64().unwrap();
            viewer.sees("more frames come", |seen| seen["frames"].as_u64() > Some(shown + 5));
            assert_eq!(pair[1].status()["takeovers"], 1);
        }
        tilers[1].process.signal(Signal::CONT);
    });
    super::pool::await_saving(&service, &["ingest0", "ingest2", "ingest4"]);
    let numbers = service.exported_shades().into_iter().map(|it| usize::from(it - 16) / 8);
    assert_eq!(Vec::from_iter(numbers), Vec::from_iter((0..PICTURES).map(|it| it % 25)));
}

#[test]
fn a_standby_takes_over_although_its_front_has_not_heard_that_it_is_warm() {
    let (service, gate) = (Service::new(), tempfile::TempDir::new().unwrap());
    let standby = service.ingest_on(&gated_path(gate.path()), "standby", "--cores 2");
    let [front, tiler] = [("front", "--cores 0"), ("tiler", "--cores 8")]
        .map(|(name, cores)| service.ingest_with(name, cores));
    eventually("it knows its peers", || front.status()["peers_free_cores"] == 10.0);
    let asked = json!({ "name": "site", "record": true, "standby": true });
    let url = front.url("rtmp", text(&service.ask(0, "POST calls", asked)["stream_key"]));
    let (clip, mut sent) = (numbered(600, false), 1);
    let mut camera = sending(&url, &part(&clip, 0..sent).concat());
    let mut film_more = |pictures| {
        film(&mut camera, &clip, sent..sent + pictures);
        sent += pictures;
    };
    eventually("it is sent the stream", || {
        film_more(1);
        service.etcd.folder.path().join("standby/site").exists()
    });
    film_more(15);
    drop(tiler);
    film_more(15);
    std::fs::write(gate.path().join("open"), "").unwrap();
    film_more(50);
    drop(camera.0.stdin.take());
    super::pool::await_saving(&service, &["front"]);
    assert_eq!(standby.status()["takeovers"], 1);
    has_numbered(&service, sent);
}

#[test]
fn a_call_with_many_viewers_has_a_standby_until_its_owner_declines_and_that_records_nothing() {
    let service = Service::new();
    let start = |(name, cores)| {
        service.ingest_with(name, &format!("--cores {cores} --set ingest.standby_viewers=1"))
    };
    let [front, tiler, standby] = [("front", 0), ("tiler", 8), ("standby", 2)].map(start);
    eventually("it knows its peers", || front.status()["peers_free_cores"] == 10.0);
    let _pushing = camera(PATTERN, &front.url("srt", &service.recorded_key("site")));
    tiler.saves_more("site");
    assert_eq!(standby.status()["standbys"], json!([]));
    let _viewer = service.watch(&service.token);
    await_standby(&standby);
    service.ask(0, "PATCH calls/site", json!({ "standby": false }));
    eventually("it is let go", || standby.status()["standbys"] == json!([]));
    super::pool::await_saving(&service, &["standby"]);
    assert!(standby.status()["calls"]["site"].is_null());
}

#[test]
fn a_call_that_asks_for_a_standby_is_tiled_away_from_its_camera_and_says_when_it_has_none() {
    let service = Service::new();
    let [front, tiler, standby] = service.pool([16, 8, 2]);
    let asked = json!({ "name": "site", "record": true, "standby": true });
    let call = service.ask(0, "POST calls", asked);
    let _pushing = camera(PATTERN, &front.url("rtmp", text(&call["stream_key"])));
    tiler.saves_more("site");
    await_standby(&standby);
    drop(standby);
    tiler.finds_problem("site", "it has no standby");
}

#[test]
fn a_standby_takes_over_from_a_tiler_that_reaches_its_front_and_no_relay() {
    leaves_a_tiler_that_reaches_no_relay(true);
}

#[test]
fn a_call_without_a_standby_leaves_such_a_tiler_too() {
    leaves_a_tiler_that_reaches_no_relay(false);
}

fn leaves_a_tiler_that_reaches_no_relay(has_standby: bool) {
    let service = Service::new();
    let silent = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let silent = silent.local_addr().unwrap().to_string();
    let tiler = service.ingest_dialling(&silent, "0", "tiler", "--cores 8");
    let [front, standby] = [("front", "--cores 0"), ("standby", "--cores 2")]
        .map(|(name, cores)| service.ingest_with(name, cores));
    eventually("it knows its peers", || front.status()["peers_free_cores"] == 10.0);
    let asked = json!({ "name": "site", "record": true, "standby": has_standby });
    let call = service.ask(0, "POST calls", asked);
    let (clip, mut sent) = (numbered(600, false), 1);
    let url = front.url("rtmp", text(&call["stream_key"]));
    let mut camera = sending(&url, &part(&clip, 0..sent).concat());
    eventually("the other saves it", || {
        film(&mut camera, &clip, sent..sent + 1);
        sent += 1;
        standby.status()["calls"]["site"]["saved"].as_u64() > Some(10)
    });
    assert!(tiler.status()["calls"]["site"].is_object(), "it has had the call");
    drop(camera.0.stdin.take());
    super::pool::await_saving(&service, &["front"]);
    has_numbered(&service, sent);
}
