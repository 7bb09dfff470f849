//! A visit's page after real faults, and events that have moved to the archive.

use std::collections::HashMap;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use tempfile::TempDir;

use super::*;

/// Where viewers are told to dial the relays.
const PUBLIC: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);

/// Passes one TCP connection on, with so many bytes a second from its client. Returns where that dials.
fn thin_link(server: String, bytes_a_second: usize) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        let (mut client, mut server) =
            (listener.accept().unwrap().0, TcpStream::connect(server).unwrap());
        let mut back = (server.try_clone().unwrap(), client.try_clone().unwrap());
        thread::spawn(move || std::io::copy(&mut back.0, &mut back.1));
        let mut bytes = vec![0; bytes_a_second / 20];
        while let Ok(count @ 1..) = client.read(&mut bytes)
            && server.write_all(&bytes[..count]).is_ok()
        {
            thread::sleep(Duration::from_millis(50));
        }
    });
    address
}

/// Passes datagrams between [`PUBLIC`] and a relay's port. A client that first comes while `is_bad` loses every
/// fifth that it is sent.
fn public_port(port: u16, is_bad: Arc<AtomicBool>) {
    let front = UdpSocket::bind((PUBLIC, port)).unwrap();
    thread::spawn(move || {
        let (mut flows, mut bytes) = (HashMap::new(), [0; 2048]);
        while let Ok((count, client)) = front.recv_from(&mut bytes) {
            let flow = flows.entry(client).or_insert_with(|| {
                let back = UdpSocket::bind("127.0.0.1:0").unwrap();
                back.connect(("127.0.0.1", port)).unwrap();
                let (from, to) = (back.try_clone().unwrap(), front.try_clone().unwrap());
                let is_bad = is_bad.load(Ordering::Relaxed);
                thread::spawn(move || {
                    let mut bytes = [0; 2048];
                    for nth in 1u64.. {
                        let Ok(count) = from.recv(&mut bytes) else { return };
                        if !(is_bad && nth.is_multiple_of(5)) {
                            to.send_to(&bytes[..count], client).ok();
                        }
                    }
                });
                back
            });
            flow.send(&bytes[..count]).ok();
        }
    });
}

impl Service {
    fn events(&self, query: &str) -> Vec<Value> {
        self.ask(0, &format!("GET events?limit=1000&{query}"), NONE)["events"]
            .as_array()
            .unwrap()
            .clone()
    }

    fn has_event(&self, call: &str, field: &str, value: &str) -> bool {
        self.events(&format!("call={call}")).iter().any(|it| it[field] == value)
    }

    /// The page of a call's only visit.
    fn visit(&self, relay: usize, call: &str) -> Value {
        let listed = self.ask(relay, &format!("GET visits/{call}"), NONE);
        let [visit] = &listed["visits"].as_array().unwrap()[..] else { panic!("{listed}") };
        self.ask(relay, &format!("GET visits/{call}/{}", visit["began_ms"]), NONE)
    }
}

#[test]
fn a_thin_uplink_a_short_tiler_and_one_bad_link_are_told_apart_from_the_archive() {
    let archive = TempDir::new().unwrap();
    let mut service = Service::with(&format!(
        " --public-address {PUBLIC} --archive {} --trust-archive-disk --set events.batch_kb=1 \
         --set events.snapshot_kb=0",
        archive.path().display()
    ));
    let is_bad = Arc::new(AtomicBool::new(false));
    service.cluster.entries().iter().for_each(|it| public_port(it.port(), is_bad.clone()));
    let key = |name| {
        let call = service.ask(0, "POST calls", json!({ "name": name, "record": false }));
        text(&call["stream_key"]).to_owned()
    };
    let [thin_key, short_key, _] = ["thin", "short", "site"].map(key);
    let roomy = service.ingest_with("roomy", "--cores 8");
    let small = service.ingest_with(
        "small",
        "--cores 1 --name small --set ingest.min_width=384 --set ingest.tiled_pixel_rate=1.5e6",
    );
    let thin_url = format!("rtmp://{}/live/{thin_key}", thin_link(roomy.address("rtmp"), 100_000));
    let cameras = [camera(PATTERN, &thin_url), camera(PATTERN, &small.url("rtmp", &short_key))];
    let site_camera = service.publish("site", "");
    eventually("all are live", || {
        ["thin", "short", "site"].iter().all(|it| service.has_event(it, "type", "call.started"))
    });
    let watch = |name| {
        let token =
            service.ask(0, "POST calls/site/tokens", json!({ "viewer": name }))["token"].take();
        let mut viewer = service.watch(text(&token));
        (0..3).for_each(|_| _ = viewer.goes_on());
        viewer
    };
    let ann = watch("ann");
    is_bad.store(true, Ordering::Relaxed);
    let bob = watch("bob");
    eventually("the link is seen to be thin", || {
        service.has_event("thin", "problem", "thin_uplink")
    });
    eventually("the tiler is seen to be short", || {
        service.has_event("short", "problem", "short_tiler")
    });
    for call in ["thin", "short", "site"] {
        service.ask(0, &format!("POST calls/{call}/close"), NONE);
        eventually("it ends", || service.has_event(call, "type", "call.ended"));
    }
    drop((cameras, site_camera, ann, bob, roomy, small));

    let told = service.events("");
    let has_moved = || {
        archive
            .path()
            .join("events")
            .read_dir()
            .into_iter()
            .flatten()
            .flatten()
            .any(|it| it.path().join("calls/thin").exists())
    };
    eventually("events move to the archive", has_moved);
    (0..3).for_each(|relay| service.cluster.kill(relay).unwrap());
    (0..3).for_each(|relay| service.cluster.restart(relay).unwrap());
    assert!(service.events("").starts_with(&told));

    let [thin, short, site] =
        [(0, "thin"), (1, "short"), (2, "site")].map(|(relay, it)| service.visit(relay, it));
    let blames =
        |page: &Value, problem: &str| each(&page["findings"], "problem").contains(&problem.into());
    assert!(blames(&thin, "thin_uplink") && !blames(&thin, "short_tiler"), "{thin}");
    assert!(blames(&short, "short_tiler") && !blames(&short, "thin_uplink"), "{short}");
    assert!(
        thin["minutes"][0]["width"] == 768 && thin["minutes"][0]["lag_ms"].as_u64() > Some(1000),
        "{thin}"
    );
    assert!(matches!(short["minutes"][0]["width"].as_u64(), Some(1..768)), "{short}");
    let of_bob = |it: &Value| it["cause"] == "viewer_link" && it["name"] == "bob";
    assert!(site["findings"].as_array().unwrap().iter().any(of_bob), "{site}");
    let [ann, bob] = ["ann", "bob"].map(|name| {
        site["viewers"].as_array().unwrap().iter().find(|it| it["viewer"] == name).unwrap()["minutes"][0].clone()
    });
    assert!(ann["loss"].as_f64() < Some(0.05) && bob["loss"].as_f64() > Some(0.1), "{site}");
    assert!(ann["mbps"].as_f64() > Some(0.0) && ann["sharpness"].as_f64() > Some(0.0), "{site}");
}

#[test]
fn refusals_of_cameras_and_viewers_are_events_that_are_found_by_time() {
    let mut service = Service::new();
    let (_ingest, url) = service.ingest("spool");
    let call = service.ask(0, "POST calls", json!({ "name": "site", "max_viewers": 1 }));
    let _camera = service.publish("site", "");
    eventually("it is live", || service.has_event("site", "type", "call.started"));
    let mut first = service.watch(&service.cluster.token(&[Right::Watch]).unwrap());
    first.goes_on();
    eventually("one has joined", || service.has_event("site", "type", "participants.joined"));
    let _second = service.watch(&service.cluster.token(&[Right::Watch]).unwrap());
    eventually("the viewer is refused", || service.has_event("site", "reason", "full"));
    for name in ["stranger", "site"] {
        complaint(camera(PATTERN, &format!("{url}/{name}-7k3m-9xq2-4hd8-tw5c")));
    }
    eventually("the camera is refused", || service.has_event("site", "reason", "key"));

    let events = service.events("");
    assert_eq!(
        each(&json!(events), "type"),
        ["call.started", "participants.joined", "participants.refused", "camera.refused"]
    );
    assert!(!json!(events).to_string().contains(text(&call["stream_key"])));
    let [from_ms, to_ms] = [2, 3].map(|nth| &events[nth]["time_ms"]);
    assert_eq!(service.events(&format!("from_ms={from_ms}&to_ms={to_ms}")), events[2..3]);
    assert_eq!(service.retry(0, "GET events?from_ms=2&to_ms=1", &NONE).0, 422);
    assert_eq!(service.retry(0, "GET visits/site/1", &NONE).0, 404);
    service.act_for("acme_*");
    assert_eq!(service.retry(0, "GET visits/site", &NONE).0, 401);
}

#[test]
fn a_newcomer_who_has_to_knock_at_a_locked_call_is_told_as_refused() {
    let service = Service::new();
    service.ask(0, "POST calls", json!({ "name": "site" }));
    let _camera = service.publish("site", "");
    eventually("it is live", || service.has_event("site", "type", "call.started"));
    service.ask(0, "POST calls/site/lock", NONE);
    let _viewer = service.watch(&service.cluster.token(&[Right::Watch]).unwrap());
    eventually("the viewer is refused", || service.has_event("site", "reason", "locked"));
    assert_eq!(each(&json!(service.events("")), "type"), ["call.started", "participants.refused"]);
}
