//! A call's budget and width, and a token's budget.

use serde_json::{Value, json};

use super::{NONE, Service, text};
use crate::ingest::camera;
use crate::live_call::{Process, eventually};

/// The mean of a viewer's next ten lines, each of which is of one second.
fn mbps(viewer: &mut Process) -> f64 {
    viewer.sees_now();
    let line = |_| viewer.sees("a second passes", |_| true)["mbps"].as_f64().unwrap();
    (0..10).map(line).sum::<f64>() / 10.0
}

#[test]
fn a_viewer_keeps_to_the_lower_of_its_tokens_budget_and_its_calls() {
    let service = Service::new();
    service.ask(0, "POST calls", json!({ "name": "site" }));
    let _camera =
        service.start("publish --call site --synthetic walk --top-mbps 16", &service.token);
    let watch = |token: Value| {
        let token = service.ask(1, "POST calls/site/tokens", token);
        let mut viewer = service.watch(text(&token["token"]));
        viewer.goes_on();
        viewer
    };
    let mut thrifty = watch(json!({ "viewer": "ann", "max_mbps": 1.2 }));
    let mut lavish = watch(json!({ "viewer": "bob", "max_mbps": 500 }));
    lavish.sees("it takes more than any budget here", |seen| seen["mbps"].as_f64() > Some(3.0));

    let call = service.ask(2, "PATCH calls/site", json!({ "max_mbps": 2.5 }));
    assert_eq!(call["max_mbps"], 2.5);
    lavish.sees_now();
    lavish.sees("the budget holds", |seen| seen["mbps"].as_f64() < Some(2.5));
    let [lavish, thrifty] = [&mut lavish, &mut thrifty].map(mbps);
    assert!(lavish <= 2.5 && thrifty <= 1.2, "{lavish} and {thrifty} Mbit/s");
}

#[test]
fn a_calls_width_narrows_its_picture_and_is_no_problem() {
    let service = Service::new();
    let call = service.ask(0, "POST calls", json!({ "name": "site", "width": 768 }));
    let (_ingest, url) = service.ingest("a");
    let _camera =
        camera("testsrc2=s=1536x768:r=10", &format!("{url}/{}", text(&call["stream_key"])));
    let mut status = NONE;
    eventually("the camera is live", || {
        status = service.ask(1, "GET calls/site", NONE)["camera"].clone();
        status["state"] == "live"
    });
    assert_eq!([&status["width"], &status["problem"]], [&json!(768), &NONE]);
}
