//! A relay's log and metrics say what happened, and why.

use crate::live_call::{LiveCall, eventually};

/// Waits until a relay has logged an event with these further fields, and counted it.
fn reports(live: &LiveCall, relay: usize, event: &str, cause: &str, fields: &str) {
    let logged_cause = if cause.is_empty() { String::new() } else { format!(" cause=\"{cause}\"") };
    let line = format!("event=\"{event}\"{logged_cause} {fields}");
    eventually(&format!("relay {relay} logs {line}"), || live.cluster.log(relay).contains(&line));
    let series = format!("panorelay_events_total{{event=\"{event}\",cause=\"{cause}\"}} ");
    let metrics = live.cluster.get(relay, "/metrics").unwrap();
    let count = metrics.lines().find_map(|line| line.strip_prefix(&series));
    assert!(count.is_some_and(|count| count != "0"), "{series}in {metrics}");
}

/// The call's ingest and second home, once it has both.
fn homes(live: &LiveCall) -> [usize; 2] {
    let mut homes = Vec::new();
    eventually("the call has two homes", || {
        homes = live.status().calls.first().map(|call| call.homes.clone()).unwrap_or_default();
        homes.len() == 2
    });
    [0, 1].map(|index| homes[index].0 as usize)
}

#[test]
fn both_sides_of_a_partition_report_it_and_its_end() {
    let mut live = LiveCall::new(2);
    let _viewer = live.watch();
    let [ingest, second] = homes(&live);
    live.cluster.isolate(ingest).unwrap();
    reports(&live, ingest, "partitioned", "", "call=\"hall\"");
    reports(&live, ingest, "peer_silent", "", &format!("peer={second}"));
    reports(&live, second, "peer_silent", "", &format!("peer={ingest}"));
    reports(&live, second, "home_change", "silent", &format!("peer={ingest} call=\"hall\""));
    live.cluster.rejoin(ingest).unwrap();
    reports(&live, second, "peer_back", "", &format!("peer={ingest}"));
}

#[test]
fn a_camera_that_leaves_a_draining_ingest_says_so() {
    let mut live = LiveCall::new(2);
    let [ingest, second] = homes(&live);
    live.cluster.drain(ingest).unwrap();
    reports(&live, second, "home_change", "leaving", &format!("peer={ingest}"));
}

#[test]
fn a_refusal_is_reported_with_its_reason() {
    let live = LiveCall::new(1);
    live.first_answer(&serde_json::json!({"type": "join", "version": 99}));
    reports(&live, 0, "refusal", "version", "detail=\"this relay speaks version");
}
