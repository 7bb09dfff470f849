//! Viewers by WebSocket, on the simulator's model of TCP.

use panorelay_lab::judge::judge;
use panorelay_lab::population::Population;
use panorelay_lab::report::Report;
use panorelay_lab::scenario::Scenario;
use panorelay_lab::sim::{self, Options};

/// Runs one call for 20 s, in which no promise may be broken.
fn run(transport: &str, call: &str, link: &str, events: &str) -> Report {
    let scenario = format!(
        "name = 'tcp'
        duration_s = 20
        events = [{events}]
        [[calls]]
        {call}
        audience = [{{ transport = '{transport}', head = {{ model = 'wander' }}, link = {{ {link} }} }}]"
    );
    let population = Population::new(Scenario::parse(&scenario).unwrap(), None).unwrap();
    let history = sim::run(&population, &Options::default(), |_| {});
    let report = judge(&population, history.run, &history.viewers, None).unwrap();
    assert_eq!(report.violations, Default::default(), "{}", report.summary());
    report
}

#[test]
fn a_link_is_kept_busy_while_tcp_repairs_a_loss() {
    let link = "mbps = 20, rtt_ms = 50, jitter_ms = 2, loss = 0.003";
    let [tcp, quic] =
        ["websocket", "quic"].map(|it| run(it, "viewers = 8", link, "").cost.egress_gbit);
    assert!((0.93..1.0).contains(&(tcp / quic)), "{tcp} Gbit by TCP, and {quic} by QUIC");
}

#[test]
fn viewers_on_thin_links_lose_their_relay_without_a_freeze() {
    let link = "mbps = [0.5, 2], swing_s = [2, 5], rtt_ms = [20, 80], loss = 0.002";
    let kill = "{ at_s = 12, fault = { kind = 'kill', relay = 'busiest' } }";
    let report = run("websocket", "viewers = 60\ncamera = { top_mbps = 4 }", link, kill);
    assert!(report.faults[0].viewers >= 20, "{}", report.summary());
}
