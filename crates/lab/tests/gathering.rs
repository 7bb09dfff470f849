//! Calls that an outage has scattered move back together.

use panorelay_lab::population::Population;
use panorelay_lab::scenario::{Scenario, moment};
use panorelay_lab::sim::{self, Options};
use panorelay_proto::units::TimeDelta;

/// What relays send each other just after all have restarted and a minute after, as multiples of what they did before.
fn growth_of_trunks(record: bool) -> [f64; 2] {
    let text = format!(
        "name = 'scattered'
        duration_s = 72
        cluster = {{ relays = 6, zones = 3, threads = 1 }}
        events = [{{ at_s = 10, fault = {{ kind = 'kill', relay = 'region:0', for_s = 2 }} }}]
        [[calls]]
        count = 6
        viewers = 4
        record = {record}
        camera = {{ top_mbps = 1, fps = 15, grid = [2, 1], uplink = {{ mbps = 20, rtt_ms = 20 }} }}
        audience = [{{ gaze_hz = 20, link = {{ mbps = 10, rtt_ms = [20, 60] }} }}]"
    );
    let population = Population::new(Scenario::parse(&text).unwrap(), None).unwrap();
    let trunks = sim::run(&population, &Options::default(), |_| {}).run.between_relays.unwrap();
    let rate = |from_s, span_s| trunks.rate(moment(from_s), TimeDelta::secs(span_s));
    [rate(13.0, 3.0), rate(66.0, 6.0)].map(|it| it / rate(4.0, 6.0))
}

#[test]
fn a_minute_after_a_restart_the_trunks_of_recorded_calls_carry_what_they_did() {
    let [scattered, gathered] = growth_of_trunks(true);
    assert!(scattered > 2.0 && gathered < 1.2, "{scattered}, {gathered}");
}

/// Their trunks carried little but bases, so that a few more links show.
#[test]
#[should_panic(expected = "the trunks stay larger")]
fn known_issue_the_trunks_of_unrecorded_calls_stay_somewhat_larger() {
    let [scattered, gathered] = growth_of_trunks(false);
    assert!(gathered < scattered / 10.0, "they were not gathered: {scattered}, {gathered}");
    assert!(gathered < 1.2, "the trunks stay larger: {gathered}");
}
