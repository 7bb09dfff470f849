//! Where a token goes, and what the commands make of it.

use super::*;

#[test]
fn a_token_that_comes_by_websocket_is_not_logged_under_any_filter() {
    let live = LiveCall::with(1, |plan| Plan {
        keyed: true,
        arguments: vec!["--log=trace,tungstenite::protocol=trace".into()],
        ..plan
    });
    let token = by_hand(&live.key(), "hall", "watch");
    let version = panorelay_proto::wire::VERSION;
    let join = json!({ "type": "join", "version": version, "call": "hall", "token": token });
    assert!(!live.first_answer(&join).contains("refused"));
    let hex: String = token.bytes().map(|byte| format!("{byte:02x}")).collect();
    let log = live.cluster.log(0);
    assert!(log.contains("TRACE") && !log.contains(&token) && !log.contains(&hex));
}

#[test]
fn a_token_for_one_call_lists_just_that_call() {
    let live = keyed(2);
    for call in ["yard", "roof"] {
        let publish =
            format!("publish --call {call} --synthetic walk --top-mbps 6 --record --duration-s 1");
        assert!(live.start_with(&publish, &by_hand(&live.key(), call, "publish")).succeeds());
    }
    let token = by_hand(&live.key(), "yard", "read");
    let list = format!("recording list --relay {} --token {token}", entries(&live.cluster));
    let listed = Command::new(PROGRAM).args(list.split(' ')).output().unwrap().stdout;
    let listed = String::from_utf8(listed).unwrap();
    assert!(listed.contains("yard") && !listed.contains("roof"), "{listed}");
}
