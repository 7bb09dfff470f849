//! The notes of those who are in a call.

use panorelay_proto::access::{Pass, Terms, Ticket, ViewerId};
use panorelay_proto::post::{Content, OwnerAnswer, Post};
use panorelay_proto::room::Role;

use super::*;

/// A token, and a ticket as a relay gives it to a speaker who is in the call.
struct Bearer(String, Ticket);

impl Service {
    fn bearer(&self, rights: &[Right], seat: u64, take: u64) -> Bearer {
        let (call, token) = ("site".parse().unwrap(), self.cluster.token(rights).unwrap());
        let keys = Keys::load(&self.cluster.plan().keys_file().unwrap()).unwrap();
        let take = Some(TakeId(take));
        let terms = Terms { role: Role::Speaker, has_arrived: true, take, ..Terms::default() };
        let ticket = Ticket::issue(&keys, &call, &token, &Pass::new(&keys, ViewerId(seat), terms));
        Bearer(token, ticket)
    }

    /// The answer to a listing of notes, or to a new one, after any 503.
    fn request_by(&self, Bearer(token, ticket): &Bearer, body: Option<Value>) -> (u16, Value) {
        let mut answer = (0, NONE);
        eventually("it is answered", || {
            let mut curl = Command::new("curl");
            curl.args(["-s", "--noproxy", "*", "-w", "%{http_code}", "--oauth2-bearer", token]);
            curl.arg(format!("-HPanorelay-Ticket: {}", ticket.0));
            curl.args(body.iter().flat_map(|it| ["--json".into(), it.to_string()]));
            curl.arg(format!("http://{}/api/calls/site/notes", self.cluster.http(1)));
            let output = String::from_utf8(curl.output().unwrap().stdout).unwrap();
            let (body, status) = output.split_at(output.len() - 3);
            answer = (status.parse().unwrap(), serde_json::from_str(body).unwrap_or_default());
            answer.0 != 503
        });
        answer
    }

    fn texts_for(&self, bearer: &Bearer) -> Vec<Value> {
        let (status, listed) = self.request_by(bearer, None);
        assert_eq!(status, 200, "{listed}");
        each(&listed["notes"], "text")
    }

    /// Starts a camera that does not record, and returns it with its take.
    fn film(&self, after: u64) -> (Process, u64) {
        let (camera, mut newest) = (self.publish("site", ""), None);
        eventually("the take is live", || {
            let statuses = (0..3).map(|relay| self.cluster.status(relay).unwrap());
            newest = statuses.filter_map(|it| it.calls().filter_map(|it| it.take).max()).max();
            newest > Some(TakeId(after))
        });
        (camera, newest.unwrap().0)
    }
}

#[test]
fn a_lock_leaves_the_notes_to_those_whom_it_names() {
    let service = Service::new();
    service.ask(0, "POST calls", json!({ "name": "site" }));
    let (_camera, take) = service.film(0);
    let mut watching = service.watch(&service.cluster.token(&[Right::Speak]).unwrap());
    watching.sees_more(&NONE);
    let seat = &service.ask(0, "GET calls/site/participants", NONE)["participants"][0]["id"];
    let seat = seat.as_u64().unwrap();
    let [inside, outside] = [seat, seat ^ 1].map(|it| service.bearer(&[Right::Speak], it, take));
    assert_eq!(service.request_by(&inside, Some(note(take, "Before"))).0, 201);
    service.ask(0, "POST calls/site/lock", NONE);
    assert_eq!(service.request_by(&inside, Some(note(take, "After"))).0, 201);
    assert_eq!(service.texts_for(&inside), ["Before", "After"]);
    assert_eq!(service.request_by(&outside, None).0, 403);
}

#[test]
fn a_viewer_has_the_rights_of_its_seat_and_of_its_token() {
    let service = Service::new();
    service.ask(0, "POST calls", json!({ "name": "site" }));
    let recorded = record(&service, "site");
    service.ask(0, "POST calls/site/notes", note(recorded, "Recorded"));
    let (_camera, take) = service.film(recorded);
    let bearer = service.bearer(&[Right::Speak, Right::Replay], 7, take);
    assert_eq!(service.request_by(&bearer, Some(note(take, "Live"))).0, 201);
    assert_eq!(service.request_by(&bearer, Some(note(recorded, "No right"))).0, 403);
    assert_eq!(service.texts_for(&bearer), ["Recorded", "Live"]);

    let bearer = service.bearer(&[Right::Speak, Right::Replay, Right::Note], 7, take);
    service.ask(0, "POST calls/site/mute", json!({ "id": 7 }));
    assert_eq!(service.request_by(&bearer, Some(note(take, "Muted"))).0, 403);
}

#[test]
fn whoever_comes_to_an_unrecorded_visit_has_the_notes_of_all_its_takes_and_of_no_earlier_visit() {
    let service = Service::new();
    service.ask(0, "POST calls", json!({ "name": "site" }));
    let (camera, first) = service.film(0);
    service.ask(0, "POST calls/site/notes", note(first, "First take"));
    eventually("the visit has begun", || {
        service.ask(0, "GET visits/site", NONE)["visits"][0].is_object()
    });
    drop(camera);
    let (mut camera, second) = service.film(first);
    let latecomer = service.bearer(&[Right::Speak], 7, second);
    eventually("the visit has both takes", || service.texts_for(&latecomer) == ["First take"]);
    assert_eq!(service.request_by(&latecomer, Some(note(first, "Draft"))).0, 201);

    camera.signal(rustix::process::Signal::INT);
    assert!(camera.succeeds());
    let (mut camera, third) = service.film(second);
    let latecomer = service.bearer(&[Right::Speak], 9, third);
    eventually("the visit has gone on", || service.texts_for(&latecomer).len() == 2);

    camera.signal(rustix::process::Signal::INT);
    assert!(camera.succeeds());
    for order in ["close", "open"] {
        service.ask(0, &format!("POST calls/site/{order}"), NONE);
    }
    let (_camera, fourth) = service.film(third);
    let stranger = service.bearer(&[Right::Speak], 8, fourth);
    assert_eq!(service.request_by(&stranger, Some(note(fourth, "Next"))).0, 201);
    eventually("the ledger has the take", || {
        let events = service.ask(0, "GET events?call=site", NONE);
        each(&events["events"], "type").iter().filter(|it| *it == "call.started").count() == 3
    });
    assert_eq!(service.texts_for(&stranger), ["Next"]);
    assert_eq!(service.request_by(&stranger, Some(note(first, "No"))).0, 403);
}

#[test]
fn a_viewers_note_on_an_unrecorded_take_is_dated_by_the_clusters_clock() {
    let (service, take_of_1970) = (Service::new(), 1000);
    let mut typed = note(take_of_1970, "Crack");
    typed["ago_s"] = json!(30);
    let (_, added) =
        service.request_by(&service.bearer(&[Right::Speak], 7, take_of_1970), Some(typed));
    assert_eq!(added["time_ms"], added["made_ms"].as_u64().unwrap() - 30_000);
}

#[test]
fn a_deletion_that_is_repeated_is_told_once() {
    let service = Service::new();
    service.ask(0, "POST calls", json!({ "name": "site" }));
    let (_camera, take) = service.film(0);
    let line = format!("DELETE {}", add(&service, take));
    let news = || {
        let ask = |relay| {
            let mut curl = Command::new("curl");
            curl.args(["-s", "--noproxy", "*", "--oauth2-bearer", &service.token, "-d", "null"]);
            curl.arg(format!("http://{}/calls/site/posts", service.cluster.http(relay)));
            let answer = serde_json::from_slice(&curl.output().unwrap().stdout);
            let Ok(OwnerAnswer::Posts(posts)) = answer else { return None };
            Some(posts)
        };
        (0..3).find_map(ask).unwrap_or_default()
    };
    let is_deletion = |it: &Post| matches!(it.content, Content::Note { version: u64::MAX, .. });
    service.ask(0, &line, NONE);
    eventually("the call is told", || news().iter().any(is_deletion));
    let told = news();
    (0..3).for_each(|relay| assert_eq!(service.retry(relay, &line, &NONE).0, 404));
    assert_eq!(news(), told);
}
