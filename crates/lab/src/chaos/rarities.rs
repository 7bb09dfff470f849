//! An ordinary random scenario with one rare feature added: regions, a large call that is
//! rebalanced, whole keyframes, or an outage that ends every connection.

use panorelay_proto::units::TimeDelta;

use super::draw::{Dice, TAIL_S};
use crate::population::{ClientId, Population, stream};
use crate::scenario::{Calls, Link, Range, Scenario, moment};
use crate::sim::Options;

/// The longest round trip that the promises cover, the way between two regions included.
const FURTHEST_MS: f64 = 150.0;
/// The longest RTT at which the promises cover a new connection, which takes three RTTs before a
/// keyframe begins.
const REDIAL_FROM_MS: f64 = 75.0;
/// A connection ends after 30 s of silence. Some outages are over just before that.
const LONG_OUTAGE_S: [f64; 2] = [28.0, 34.0];
/// A viewer that redials has a standby within this time. A relay's failure before that counts as a
/// second fault.
const REDIAL: TimeDelta = TimeDelta::ms(1000);

/// The rare feature that a trial must have. It may have regions or whole keyframes besides.
#[derive(Clone, Copy, PartialEq)]
enum Rarity {
    Tour,
    LongOutages,
    Regions,
    WholeKeyframes,
}

/// The population and the options that a seed stands for.
pub fn draw(seed: u64) -> (Population, Options) {
    use Rarity::{LongOutages, Regions, Tour, WholeKeyframes};
    let dice = &mut Dice(stream(seed, "rarities", 0));
    let (mut scenario, mut options) = dice.outline(seed);
    let rarity = [Tour, LongOutages, Regions, WholeKeyframes][(seed % 4) as usize];
    if rarity == Tour {
        dice.tour(&mut scenario, &mut options);
    }
    if rarity == LongOutages {
        scenario.duration_s += LONG_OUTAGE_S[1];
        scenario.calls = vec![dice.light_calls(6.0)];
        scenario.cluster = dice.cluster(&scenario.calls);
        shorten_paths(&mut scenario, REDIAL_FROM_MS / FURTHEST_MS);
    } else if rarity == Regions || dice.chance(0.25) {
        dice.regions(&mut scenario);
    }
    options.structure.whole_keyframes = rarity == WholeKeyframes || dice.chance(0.25);
    // Newcomers dial only their own region, so each region must keep a relay.
    let can_lose_only_one = scenario.cluster.regions > 1;
    let mut population = dice.troubles(scenario, &mut options, can_lose_only_one);
    if rarity == LongOutages {
        dice.long_outages(&mut population, &options);
    }
    (population, options)
}

impl Dice {
    /// One call with enough viewers for several edges, which is evened out when a relay comes or
    /// comes back.
    fn tour(&mut self, scenario: &mut Scenario, options: &mut Options) {
        let viewers = Range::exactly(self.between(70.0, 140.0).round());
        scenario.calls = vec![Calls { viewers, start_s: 0.0, ..self.light_calls(30.0) }];
        scenario.cluster = self.cluster(&scenario.calls);
        scenario.cluster.relays = scenario.cluster.relays.max(3);
        options.lease = Some(self.span(2.0, 6.0));
    }

    fn regions(&mut self, scenario: &mut Scenario) {
        let cluster = &mut scenario.cluster;
        cluster.regions = self.pick([2, 2, 3]);
        cluster.relays = cluster.relays.max(2 * cluster.regions);
        cluster.region_rtt_ms = self.between(10.0, 100.0);
        let share = 1.0 - cluster.region_rtt_ms / FURTHEST_MS;
        shorten_paths(scenario, share);
    }

    fn long_outages(&mut self, population: &mut Population, options: &Options) {
        let injected_faults = options.injected_faults.iter().map(|&(at, _)| at);
        let faults: Vec<_> =
            population.scenario.faults().map(|(at, _)| at).chain(injected_faults).collect();
        let latest_s = population.scenario.duration_s - LONG_OUTAGE_S[1] - TAIL_S;
        for client in
            (0..population.viewers.len()).map(ClientId::Viewer).chain([ClientId::Camera(0)])
        {
            if self.chance(0.4) {
                let start = moment(self.between(0.0, latest_s));
                let span = self.span(LONG_OUTAGE_S[0], LONG_OUTAGE_S[1]);
                let bare = start + span..start + span + REDIAL;
                if !faults.iter().any(|at| bare.contains(at)) {
                    population.outages.insert(client, start..start + span);
                }
            }
        }
    }
}

/// Cuts every camera's and viewer's round trip to a share of what it was.
fn shorten_paths(scenario: &mut Scenario, share: f64) {
    let shorten = |Link { rtt_ms, .. }: &mut Link| {
        let [low, high] = [rtt_ms.low, rtt_ms.high].map(|ms| (ms * share).floor().max(2.0));
        *rtt_ms = Range { low, high };
    };
    for calls in &mut scenario.calls {
        shorten(&mut calls.camera.uplink);
        calls.audience.iter_mut().for_each(|cohort| shorten(&mut cohort.link));
    }
}
