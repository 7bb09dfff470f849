//! WHIP, with aiortc as the camera. The player's tests have browsers send it.

use std::process::{Command, Stdio};

use panorelay_node::local::Process;
use serde_json::Value;

use super::{Cluster, Ingest};
use crate::live_call::eventually;

const SENDER: &str = include_str!("whip_sender.py");

/// It sends until its input is closed. Debian's aiortc is for Debian's Python.
fn aiortc(ingest: &Ingest, key: &str, codec: &str) -> Process {
    aiortc_with(ingest, key, codec, "ECDSA")
}

/// The same with a `certificate` of this kind.
pub fn aiortc_with(ingest: &Ingest, key: &str, codec: &str, certificate: &str) -> Process {
    let url = format!("http://{}/whip", ingest.address("rtmp"));
    let mut command = Command::new("/usr/bin/python3");
    Process(
        command
            .args(["-c", SENDER, &url, key, codec, certificate])
            .stdin(Stdio::piped())
            .spawn()
            .unwrap(),
    )
}

/// The answer to a request by HTTPS, with its status line and its headers.
fn ask(ingest: &Ingest, path: &str, arguments: &[&str]) -> String {
    let url = format!("https://{}{path}", ingest.address("rtmps"));
    let output = Command::new("curl").args(["-sik", &url]).args(arguments).output().unwrap();
    String::from_utf8(output.stdout).unwrap()
}

fn post(ingest: &Ingest, key: &str, kind: &str, offer: &str) -> String {
    let headers = [format!("Authorization: Bearer {key}"), format!("Content-Type: {kind}")];
    ask(ingest, "/whip", &["-H", &headers[0], "-H", &headers[1], "--data-binary", offer])
}

/// An offer of pictures in this codec, from a sender that never comes.
fn offer(codec: &str) -> String {
    let fingerprint = ["AB"; 32].join(":");
    let lines = [
        "v=0\r\no=- 1 1 IN IP4 127.0.0.1\r\ns=-\r\nt=0 0\r\na=group:BUNDLE 0",
        "m=video 9 UDP/TLS/RTP/SAVPF 96\r\nc=IN IP4 0.0.0.0\r\na=mid:0\r\na=sendonly\r\na=rtcp-mux",
        "a=ice-ufrag:abcd\r\na=ice-pwd:0123456789012345678901\r\na=setup:actpass",
        &format!("a=fingerprint:sha-256 {fingerprint}\r\na=rtpmap:96 {codec}/90000\r\n"),
    ];
    lines.join("\r\n")
}

#[test]
fn aiortc_goes_live_with_either_codec_and_its_goodbye_is_no_problem() {
    let cluster = Cluster::start(2);
    let ingest = cluster.ingest("--cores 2");
    for codec in ["H264", "VP8"] {
        let call = codec.to_lowercase();
        let mut camera = aiortc(&ingest, &cluster.key(&call), codec);
        ingest.saves_more(&call);
        drop(camera.0.stdin.take());
        assert!(camera.0.wait().unwrap().success());
        let status = || ingest.status()["calls"][&call].take();
        eventually("the camera has gone", || status()["state"] == "reconnecting");
        let status = status();
        assert_eq!(status["input"], "768x384 at 30 frames/s");
        assert_eq!((&status["protocol"], &status["dropped"]), (&"whip".into(), &0.into()));
        assert_eq!(status["problem"], Value::Null);
    }
}

#[test]
fn a_bad_key_offer_or_codec_is_refused_with_its_reason_and_harms_no_call() {
    let cluster = Cluster::start(2);
    let ingest = cluster.ingest("--cores 2");
    let key = cluster.key("good");
    let _good = aiortc(&ingest, &key, "H264");
    ingest.saves_more("good");

    let (sdp, forged, huge) = ("application/sdp", key.replace("good", "other"), "a".repeat(70_000));
    for (answer, status, words) in [
        (post(&ingest, &forged, sdp, &offer("VP8")), 401, "key is wrong"),
        (post(&ingest, &key, "text/plain", &offer("VP8")), 415, sdp),
        (post(&ingest, &key, sdp, "hello"), 400, "the offer cannot be read"),
        (post(&ingest, &key, sdp, &huge), 413, "limit"),
        (post(&ingest, &key, sdp, &offer("AV1")), 422, "pictures must be H.264"),
        (ask(&ingest, "/whip/unknown", &["-X", "DELETE"]), 404, "no such session"),
        (ask(&ingest, "/whip/unknown", &["-X", "PATCH"]), 405, "allow"),
        (ask(&ingest, "/whip", &["-X", "OPTIONS"]), 204, "access-control-allow-origin: *"),
        (ask(&ingest, "/status", &[]), 404, ""),
    ] {
        assert!(
            answer.contains(&format!("HTTP/1.1 {status}")) && answer.contains(words),
            "{answer}"
        );
    }

    let absent = cluster.key("absent");
    let sessions = [(); 2].map(|()| {
        let answer = post(&ingest, &absent, sdp, &offer("VP8"));
        let location = answer.lines().find_map(|it| it.strip_prefix("location: "));
        location.unwrap_or_else(|| panic!("{answer}")).to_owned()
    });
    ingest.finds_problem("absent", "a firewall may block UDP port");
    let endings = sessions.map(|path| ask(&ingest, &path, &["-X", "DELETE"]));
    assert!(endings[0].contains(r#""replaced":true"#), "{endings:?}");
    assert!(endings[1].contains("a firewall"), "{endings:?}");

    ingest.saves_more("good");
    let good = &ingest.status()["calls"]["good"];
    assert_eq!((good["reconnects"].as_u64(), &good["problem"]), (Some(0), &Value::Null));
}
