//! Getting an MP4, or the reason why there is none, from any relay.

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
