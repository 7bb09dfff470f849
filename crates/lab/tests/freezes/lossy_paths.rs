//! A path between two of three zones that loses much, and still carries heartbeats.

use panorelay_lab::history::Shown;
use panorelay_lab::population::Population;
use panorelay_lab::scenario::{Scenario, Target, moment};
use panorelay_lab::sim::{self, Ailment, InjectedFault, Options};
use panorelay_proto::units::TimeDelta;

/// The first two zones lose 30% of each other's packets from 4 s on. Returns the share of the frames from 9 s on
/// in which the worst served viewer had tiles.
fn least_share_with_tiles(seed: u64) -> f64 {
    let text = format!(
        "name = 'lossy-path'
        seed = {seed}
        duration_s = 14
        cluster = {{ relays = 6, zones = 3, threads = 1 }}
        [[calls]]
        count = 3
        viewers = 130
        record = true
        join_over_s = 2
        camera = {{ grid = [2, 1], fps = 15, top_mbps = 2, uplink = {{ mbps = 20, rtt_ms = 20 }} }}
        audience = [{{ gaze_hz = 20, head = {{ model = 'still' }}, link = {{ mbps = 10, rtt_ms = 40 }} }}]"
    );
    let population = Population::new(Scenario::parse(&text).unwrap(), None).unwrap();
    let ailment = Ailment::LossyWith { relays: [1, 4], share: 0.3 };
    let fault = InjectedFault::Ail { relay: Target::Zone(0), ailment, span: TimeDelta::secs(10.0) };
    let options = Options { injected_faults: vec![(moment(4.0), fault)], ..Options::default() };
    let history = sim::run(&population, &options, |_| {});
    let has_tiles = |it: &&Shown| it.units.iter().any(|(track, _)| !track.is_essential());
    let shares = history.viewers.iter().map(|log| {
        let shown = log.unpack(&population).shown;
        shown.iter().filter(|it| it.at >= moment(9.0)).filter(has_tiles).count() as f64 / 75.0
    });
    shares.fold(1.0, f64::min)
}

#[test]
fn tiles_go_round_a_path_between_zones_that_loses_30_percent() {
    let shares = [1, 2, 3].map(least_share_with_tiles);
    assert!(shares.iter().all(|&share| share > 0.95), "{shares:?}");
}
