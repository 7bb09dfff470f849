//! What is recorded of a call that is ended, by an ingest that has no catalog and by `publish`.

use std::collections::BTreeSet;

use panorelay_proto::access::Right;
use serde_json::Value;

use super::{Cluster, PATTERN, camera};
use crate::live_call::eventually;

/// The ids of the recordings that the takes of the call belong to, with one for each take.
fn recordings(cluster: &Cluster) -> Vec<u64> {
    let listed = cluster.command().args(["recording", "list", "--json"]).output().unwrap();
    assert!(listed.status.success());
    let listed: Value = serde_json::from_slice(&listed.stdout).unwrap();
    let takes = listed["takes"].as_array().unwrap().iter();
    takes.filter_map(|it| it["account"]["manifest"]["visit"]["id"].as_u64()).collect()
}

#[test]
fn an_ended_call_records_nothing_more_and_its_next_visit_is_another_recording() {
    let cluster = Cluster::start(2);
    let ingest = cluster.ingest("--cores 2");
    let url = ingest.url("rtmp", &cluster.key("hall"));
    let succeeds =
        |words: &str| cluster.command().args(words.split(' ')).output().unwrap().status.success();
    let token = cluster.relays.token(&[Right::Publish, Right::Administer]).unwrap();
    let http = cluster.relays.http(0);
    let order = |order| succeeds(&format!("call hall {order} --http {http} --token={token}"));
    let is_ended = || ingest.status()["calls"]["hall"]["state"] == "ended";
    let mut first = camera(PATTERN, &url);
    ingest.saves_more("hall");
    assert!(order("end"));
    first.0.wait().unwrap();
    eventually("the ingest ends the call", is_ended);
    let before = recordings(&cluster);

    for _ in 0..3 {
        camera(PATTERN, &url).0.wait().unwrap();
        eventually("the ingest ends the call", is_ended);
    }
    assert!(!succeeds(&format!("publish --call hall --record --synthetic still --token={token}")));
    assert_eq!(recordings(&cluster), before);

    assert!(order("open"));
    let _second = camera(PATTERN, &url);
    eventually("a new take is saved", || recordings(&cluster).len() > before.len());
    assert_eq!(BTreeSet::from_iter(recordings(&cluster)).len(), 2);
}
