//! How soon tiles are sharp again when the ingest goes, in a whole simulated cluster.

use panorelay_lab::judge::judge;
use panorelay_lab::population::Population;
use panorelay_lab::scenario::Scenario;
use panorelay_lab::sim::{self, Options};

/// The p99, for still heads on steady links. The second home has no viewers and so no tiles, and the
/// uplink has little room for their chains.
fn sharp_again_ms(fault: &str, viewers: u64) -> u64 {
    let text = format!(
        "name = 'sharp-again'
        duration_s = 8
        cluster = {{ relays = 3, threads = 1 }}
        events = [{{ at_s = 5, fault = {{ kind = '{fault}', relay = 'ingest:0' }} }}]
        [[calls]]
        viewers = {viewers}
        camera = {{ top_mbps = 6, uplink = {{ mbps = 12, rtt_ms = 20 }} }}
        audience = [{{ head = {{ model = 'still' }}, link = {{ mbps = [0.5, 2.5], rtt_ms = 40 }} }}]"
    );
    let population = Population::new(Scenario::parse(&text).unwrap(), None).unwrap();
    let history = sim::run(&population, &Options::default(), |_| {});
    let report = judge(&population, history.run, &history.viewers, None).unwrap();
    assert_eq!((report.exit_code(), report.faults[0].viewers), (0, viewers));
    report.faults[0].sharp_again_p99_ms
}

#[test]
fn nobody_sees_a_soft_picture_when_the_ingest_is_drained() {
    assert_eq!(sharp_again_ms("drain", 10), 0);
}

#[test]
fn tiles_are_sharp_within_a_second_of_the_ingests_death_though_their_chains_take_longer() {
    let ms = sharp_again_ms("kill", 30);
    assert!(ms < 1000, "{ms}");
}

/// The call is spread over all relays, so the second home has every chain.
#[test]
fn the_camera_changes_homes_so_soon_that_the_median_viewer_sees_no_blur() {
    let text = "name = 'change-of-ingest'
        duration_s = 8
        cluster = { relays = 3, threads = 1 }
        events = [{ at_s = 5, fault = { kind = 'kill', relay = 'ingest:0' } }]
        [[calls]]
        viewers = 120
        camera = { top_mbps = 6, uplink = { mbps = 15, rtt_ms = 20 } }
        audience = [{ head = { model = 'still' }, link = { mbps = 2.5, rtt_ms = 40 } }]";
    let population = Population::new(Scenario::parse(text).unwrap(), None).unwrap();
    let history = sim::run(&population, &Options::default(), |_| {});
    let report = judge(&population, history.run, &history.viewers, None).unwrap();
    assert_eq!((report.exit_code(), report.faults[0].viewers), (0, 120));
    assert_eq!(report.faults[0].sharp_again_p50_ms, 0);
}
