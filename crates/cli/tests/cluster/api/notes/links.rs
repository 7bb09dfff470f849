//! The links in listings give no more than their asker has, and go when that does.

use panorelay_node::keys::Bearer;

use super::*;

/// The token in a link.
fn token_in(link: &Value) -> String {
    text(link).split("token=").nth(1).unwrap().into()
}

impl Service {
    /// The status and body of the answer to the bearer of another token.
    fn ask_as(&mut self, token: &str, line: &str, body: &Value) -> (u16, Value) {
        let own = std::mem::replace(&mut self.token, token.into());
        let answer = self.retry(1, line, body);
        self.token = own;
        answer
    }

    /// The token that the report of this token's bearer has in its links.
    fn printed_by(&mut self, token: &str) -> String {
        let printed =
            token_in(&self.ask_as(token, "GET calls/site/notes", &NONE).1["notes"][0]["link"]);
        assert!(self.reads(&printed));
        printed
    }

    fn reads(&mut self, token: &str) -> bool {
        self.ask_as(token, "GET calls/site/notes", &NONE).0 == 200
    }

    fn await_dead(&mut self, token: &str) {
        eventually("the link is dead", || !self.reads(token));
    }

    fn sign(&self, viewer: &str, rights: &[Right], life: std::time::Duration) -> String {
        let keys = Keys::load(&self.cluster.plan().keys_file().unwrap()).unwrap();
        keys.issue_to(Bearer::named(viewer), &"site".parse().unwrap(), rights, life)
    }

    fn recording(&self) -> Value {
        self.ask(0, "GET recordings", NONE)["recordings"][0].clone()
    }
}

#[test]
fn a_reports_links_only_play_and_go_with_the_token_that_opened_it() {
    let mut service = Service::new();
    service.ask(0, "POST calls", json!({ "name": "site" }));
    let take = record(&service, "site");
    let inspector = service.sign("ann", &[Right::Replay, Right::Note, Right::Guide], 99 * TIMEOUT);
    let (_, written) = service.ask_as(&inspector, "POST calls/site/notes", &note(take, "Crack"));
    let path = format!("calls/site/notes/{}", text(&written["id"]));
    let shares = format!("recordings/site/{take}/shares");
    let share = service.ask(1, &format!("POST {shares}"), json!({ "write_notes": true }));
    let readers = ["bob", "eve"].map(|name| service.sign(name, &[Right::Read], 99 * TIMEOUT));
    let askers = [&inspector, text(&share["token"]), &readers[0], &readers[1]];
    let printed = askers.map(|it| service.printed_by(it));
    for token in printed.iter().chain([&token_in(&written["link"])]) {
        assert_eq!(service.ask_as(token, "POST calls/site/notes", &note(take, "No")).0, 403);
        assert_eq!(
            service.ask_as(token, &format!("PATCH {path}"), &json!({ "text": "No" })).0,
            403
        );
        assert_eq!(service.ask_as(token, &format!("DELETE {path}"), &NONE).0, 403);
    }

    let revocations = [
        ("POST calls/site/revoke".into(), json!({ "viewer": "ann" })),
        (format!("DELETE {shares}/{}", text(&share["id"])), NONE),
        ("POST calls/site/revoke".into(), json!({ "token": readers[0] })),
    ];
    for (index, (line, body)) in revocations.into_iter().enumerate() {
        service.ask(0, &line, body);
        service.await_dead(&printed[index]);
        assert!(printed[index + 1..].iter().all(|it| service.reads(it)));
    }
}

#[test]
fn the_owners_reports_are_listed_as_one_link_whose_revocation_ends_all_of_theirs() {
    let mut service = Service::new();
    let (take, owner) = (record(&service, "site"), service.token.clone());
    let watched = token_in(&service.recording()["watch_link"]);
    assert_eq!(service.recording()["shares"], json!([]));
    service.ask(0, "POST calls/site/notes", note(take, "Crack"));
    let printed = [(); 3].map(|()| service.printed_by(&owner));
    let listed = service.recording()["shares"].clone();
    assert_eq!(each(&listed, "of_reports"), [true]);

    let shares = format!("recordings/site/{take}/shares");
    let kept = service.ask(0, &format!("POST {shares}"), NONE);
    let revoke = format!("DELETE {shares}/{}", text(&listed[0]["id"]));
    service.ask(0, &revoke, NONE);
    printed.iter().chain([&watched]).for_each(|it| service.await_dead(it));
    assert_eq!(service.recording()["shares"], json!([kept]));
    assert_eq!(service.printed_by(text(&kept["token"])), text(&kept["token"]));

    // A retry of the revocation leaves later links alone.
    let later = service.printed_by(&owner);
    service.ask(1, &revoke, NONE);
    assert!(service.reads(&later));
    service.ask(0, &format!("DELETE {shares}/reports"), NONE);
    service.await_dead(&later);
}
