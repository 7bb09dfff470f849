//! Getting an MP4, or the reason why there is none, from any relay.

use panorelay_node::store::StoreClient;
use panorelay_store::Op;

use super::*;

impl Service {
    /// Records a second, and returns the request that exports it.
    fn export_request(&self, camera: &str) -> String {
        let arguments = format!("publish --call site --record --duration-s 1 {camera}");
        assert!(self.start(&arguments, &self.token).succeeds());
        let id = &self.ask(0, "GET recordings", NONE)["recordings"][0]["id"];
        format!("POST recordings/site/{id}/export")
    }

    /// Polls an export at each relay in turn, from the first, until it is no longer working.
    fn outcome_of(&self, request: &str) -> Value {
        let (mut relays, mut export) = ((0..3).cycle(), NONE);
        eventually("the export is over", || {
            export = self.ask(relays.next().unwrap(), request, NONE);
            export["state"] != "working"
        });
        export
    }
}

#[test]
fn an_mp4_follows_the_links_url_and_every_relay_serves_it() {
    let service = Service::with(" --links-url https://proxy.example/tour");
    let export = service.outcome_of(&service.export_request("--width 768"));
    let path = text(&export["url"]).strip_prefix("https://proxy.example/tour").unwrap();
    let download = |relay, path: &str, flags: &[&str]| {
        let url = format!("http://{}{path}", service.cluster.http(relay));
        Command::new("curl")
            .args(["-fs", "--noproxy", "*", &url])
            .args(flags)
            .output()
            .unwrap()
            .stdout
    };
    for relay in 0..3 {
        assert_eq!(download(relay, path, &[]).len(), export["bytes"]);
        assert_eq!(download(relay, path, &["--range", "4-7"]), b"ftyp");
        let head = String::from_utf8(download(relay, path, &["--head"])).unwrap();
        assert!(head.contains("x-accel-buffering: no"), "{head}");
        assert!(head.contains(&format!("content-length: {}", export["bytes"])), "{head}");
        assert!(download(relay, &path.replace("/download/", "/download/0"), &[]).is_empty());
        let of_stranger = path.replace("relay=", "relay=7");
        assert_eq!(download(relay, &of_stranger, &["-w", "%{http_code}"]), b"503");
    }
}

#[test]
fn an_export_that_has_failed_says_so_before_it_is_tried_again() {
    let service = Service::new();
    let request = service.export_request("--synthetic still --top-mbps 1");
    for _ in 0..2 {
        assert_eq!(service.ask(0, &request, NONE)["state"], "working");
        assert_eq!(service.outcome_of(&request)["state"], "failed");
        assert_eq!(
            service.ask(1, "GET recordings", NONE)["recordings"][0]["export"]["state"],
            "failed"
        );
    }
}

#[test]
#[should_panic(expected = "the backlog is passed over in silence")]
fn known_issue_an_export_says_nothing_of_a_backlog_at_its_recordings_start() {
    let service = Service::new();
    service.export_request("--width 768");
    let listed = || service.ask(0, "GET recordings", NONE)["recordings"][0].take();
    // An ingest's spool has input from half a minute before the first take.
    let spooled = json!({ "ingest": [listed()["id"].as_u64().unwrap() - 30_000] });
    let put = || vec![Op::Put("spools/site".into(), spooled.to_string().into())];
    let store = StoreClient::etcd(&service.etcd.config());
    eventually("it is not whole", || {
        store.transact_blocking(put()).is_ok() && listed()["whole"] == false
    });
    let out = service.etcd.folder.path().join("site.mp4");
    let export = format!("recording export site -o {}", out.display());
    let is_exported = service.start(&export, &service.token).succeeds();
    assert!(!is_exported, "the backlog is passed over in silence");
}
