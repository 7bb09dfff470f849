//! Ending, closing and opening a call, and what its links are told of that.

use super::links::{start, token_of};
use super::*;

#[test]
fn a_closed_call_refuses_its_camera_across_a_restart_until_it_is_opened() {
    let folder = TempDir::new().unwrap();
    let server = start(folder.path());
    let key = &server.make_call()["stream_key"];
    let pushing = server.push(key);
    server.saves_more();
    server.ask("POST", "/api/calls/site/close");
    complaint(pushing);
    assert!(complaint(server.push(key)).contains("until it is opened again"));
    server.stop();

    let server = start(folder.path());
    assert_eq!(server.ask("GET", "/api/calls/site")["closed_by"], "owner");
    assert!(complaint(server.push(key)).contains("until it is opened again"));
    server.ask("POST", "/api/calls/site/open");
    let _pushing = server.push(key);
    server.saves_more();
}

#[test]
fn a_guide_opens_what_it_has_closed_and_a_viewer_only_reads() {
    let folder = TempDir::new().unwrap();
    let server = start(folder.path());
    let call = server.make_call();
    let (guide, viewer) = (token_of(&call, "guide_link"), token_of(&call, "viewer_link"));
    let told = |token| server.request(token, "GET", "/api/viewer/site", &Value::Null);
    let closed_by = || server.ask("GET", "/api/calls/site")["closed_by"].clone();
    for path in ["guide/close", "guide/open", "calls/site/close", "calls/site/open"] {
        assert_eq!(server.status(viewer, "POST", &format!("/api/{path}")), 401, "{path}");
    }
    assert_eq!(told("x").0, 401);
    assert_eq!(told(viewer).1, json!({ "title": "Site", "record": true }));

    assert_eq!(server.status(guide, "POST", "/api/guide/close"), 204);
    assert_eq!(closed_by(), "guide");
    assert_eq!(server.status(guide, "POST", "/api/guide/open"), 204);
    assert_eq!(closed_by(), Value::Null);

    server.ask("POST", "/api/calls/site/close");
    assert_eq!(server.status(guide, "POST", "/api/guide/close"), 204);
    assert_eq!(server.status(guide, "POST", "/api/guide/open"), 403);
    assert_eq!(closed_by(), "owner");

    server.ask("DELETE", "/api/calls/site");
    assert_eq!(told(viewer), (401, json!({ "error": "the call has been deleted" })));
    assert!(!text(&told("x").1["error"]).contains("deleted"));
}

#[test]
fn a_new_call_is_refused_with_the_one_thing_that_is_wrong() {
    let folder = TempDir::new().unwrap();
    let server = start(folder.path());
    for (body, why) in [
        (json!({ "title": "   " }), "a call needs a title that is more than spaces"),
        (json!({ "title": "a".repeat(101) }), "a title has at most 100 characters"),
        (json!({ "title": "a\0b" }), "a title is one line, without control characters"),
        (json!({ "title": "a\nb" }), "a title is one line, without control characters"),
        (json!({ "valid_days": 0 }), "valid_days is 1 to 3650"),
    ] {
        let answer = server.request(&server.token, "POST", "/api/calls", &body);
        assert_eq!(answer, (422, json!({ "error": why })));
    }
}
