//! A drain is planned, and so costs a still head on a steady link no sharp picture.

use panorelay_lab::cast::Cast;
use panorelay_lab::judge::judge;
use panorelay_lab::scenario::Scenario;
use panorelay_lab::sim::{self, Options};

/// The second home has no viewers and so no tiles, and the uplink has little room for their chains.
const SCENARIO: &str = r#"
name = "drain"
duration_s = 8
cluster = { relays = 3, threads = 1 }
events = [{ at_s = 5, fault = { kind = "drain", relay = "ingest:0" } }]
[[calls]]
viewers = 10
camera = { top_mbps = 6, uplink = { mbps = 12, rtt_ms = 20 } }
[[calls.audience]]
head = { model = "still" }
link = { mbps = [0.5, 2.5], rtt_ms = [20, 60] }
"#;

#[test]
fn nobody_sees_a_soft_picture_when_the_ingest_is_drained() {
    let cast = Cast::new(Scenario::parse(SCENARIO).unwrap(), None).unwrap();
    let history = sim::run(&cast, &Options::default(), |_| {});
    let report = judge(&cast, history.run, &history.viewers, None).unwrap();
    let drain = &report.faults[0];
    assert_eq!((drain.viewers, drain.sharp_again_p99_ms), (10, 0));
}
