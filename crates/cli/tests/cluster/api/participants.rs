//! What a back end can do about the people in a call.

use panorelay_proto::member::{Member, RelayId};
use panorelay_proto::units::Rate;
use panorelay_proto::wire::{Hello, Reason};

use super::*;

impl Service {
    fn token_for(&self, viewer: &str, right: &str) -> String {
        let body = json!({ "viewer": viewer, "right": right });
        text(&self.ask(0, "POST calls/site/tokens", body)["token"]).into()
    }

    fn enter(&self, viewer: &str, right: &str) -> Process {
        let mut watching = self.watch(&self.token_for(viewer, right));
        watching.sees_more(&NONE);
        watching
    }

    fn participant(&self, viewer: &str) -> Value {
        let page = self.ask(2, "GET calls/site/participants", NONE);
        let mut all = page["participants"].as_array().unwrap().iter();
        all.find(|it| it["viewer"] == viewer).cloned().unwrap_or_default()
    }
}

#[test]
fn participants_are_listed_muted_removed_and_revoked_by_their_tokens_names() {
    let mut service = Service::new();
    service.ask(0, "POST calls", json!({ "title": "Site" }));
    let _camera = service.publish("site", "");
    let [mut ann, _bob, mut eve] = ["ann", "bob", "eve"].map(|it| service.enter(it, "speak"));
    eventually("pages have them all", || {
        let first = service.ask(1, "GET calls/site/participants?limit=2", NONE);
        let rest = format!("GET calls/site/participants?after={}", first["next"]);
        first["next"].is_u64()
            && each(&service.ask(0, &rest, NONE)["participants"], "right") == ["speak"]
    });

    service.cluster.kill(1).unwrap();
    service.ask(0, "POST calls/site/mute", json!({ "viewer": "ann" }));
    eventually("ann is muted", || service.participant("ann")["muted"] == true);
    eventually("bob is listed", || service.participant("bob")["watching"] == true);
    service.ask(2, "POST calls/site/remove", json!({ "id": service.participant("bob")["id"] }));
    eventually("bob is out", || service.participant("bob").is_null());
    service.ask(0, "POST calls/site/revoke", json!({ "viewer": "eve" }));
    assert!(!eve.succeeds());
    ann.goes_on();
    assert_eq!(
        service.ask(0, "GET calls/site/participants", NONE)["participants"][0]["viewer"],
        "ann"
    );

    service.ask(0, "POST calls/site/close", NONE);
    service.ask(2, "POST calls/site/open", NONE);
    let _next_camera = service.publish("site", "");
    service.enter("bob", "watch");
    assert!(!service.watch(&service.token_for("eve", "watch")).succeeds());
}

#[test]
fn a_call_admits_no_more_than_its_cap_but_for_its_guide() {
    let service = Service::new();
    service.ask(0, "POST calls", json!({ "title": "Site", "max_viewers": 2 }));
    (0..3).for_each(|relay| _ = service.ask(relay, "GET calls", NONE));
    let _camera = service.publish("site", "");
    let _inside = ["ann", "bob"].map(|it| service.enter(it, "watch"));
    let hello = Hello::new(&"site".parse().unwrap(), &service.token_for("eve", "watch"));
    let knock = || crate::decisions::knock(&service.cluster.members()[0], &hello);
    assert_eq!(knock().err(), Some(Reason::Full));
    let _guide = service.enter("gus", "guide");
    service.ask(1, "PATCH calls/site", json!({ "max_viewers": 4 }));
    eventually("there is room", || knock().is_ok());
}

#[test]
fn an_admission_lifts_a_revocation_while_its_order_is_pending() {
    let service = Service::new();
    let bob = json!({ "viewer": "bob" });
    service.ask(0, "POST calls", json!({ "title": "Site" }));
    let token = service.token_for("bob", "watch");
    service.ask(0, "POST calls/site/revoke", bob.clone());
    let silent = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let at = silent.local_addr().unwrap();
    for id in [8, 9] {
        let lost = Member::new(RelayId(id), at.ip(), vec![at.port()], Rate::ZERO);
        let lost =
            Member { region: "far".into(), draining: true, recorder_port: at.port(), ..lost };
        service.etcd.etcdctl(&format!("put /panorelay/members/{id} {}", json!(lost)));
    }
    eventually("orders are pending", || {
        service.request(0, "POST calls/site/mute", &json!({ "viewer": "ann" })).0 == 503
            || service.request(0, "POST calls/site/unmute", &json!({ "viewer": "ann" })).0 == 503
    });
    for _ in 0..2 {
        assert_eq!(service.request(0, "POST calls/site/admit key", &bob).0, 503);
    }
    let _camera = service.publish("site", "");
    service.enter("ann", "watch");
    service.watch(&token).sees_more(&NONE);
}
