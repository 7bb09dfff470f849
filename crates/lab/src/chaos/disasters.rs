//! Failures of many relays at once, and relays that run slowly, on cores that work takes time on.
//!
//! Calls are light, so that a trial takes a fraction of a second.

use panorelay_proto::units::TimeDelta;

use super::draw::{APART_S, Dice};
use crate::population::{Population, stream};
use crate::scenario::{
    Calls, Camera, Cluster, Event, Fault, FaultKind, Range, Record, Scenario, Target, moment,
};
use crate::sim::{Ailment, InjectedFault, Options};

/// What happens in a trial.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Disaster {
    ZoneFails,
    /// A zone fails after another has been down and come back.
    SecondZoneFails,
    /// A zone fails after more viewers have come than the egress carries.
    ZoneFailsWhenFull,
    BothHomesFail,
    RegionFails,
    /// A region's relays lose the others, while every client reaches every relay.
    RegionIsCut,
    RelayIsSlow,
}

impl Disaster {
    fn of(seed: u64) -> Self {
        use Disaster::*;
        let all = [
            ZoneFails,
            SecondZoneFails,
            ZoneFailsWhenFull,
            BothHomesFail,
            RegionFails,
            RegionIsCut,
            RelayIsSlow,
        ];
        all[seed as usize % all.len()]
    }
}

/// How soon every viewer must have a picture again, if this seed's disaster may cost a freeze.
pub fn allowed_gap(seed: u64) -> Option<TimeDelta> {
    match Disaster::of(seed) {
        Disaster::BothHomesFail => Some(TimeDelta::ms(1000)),
        Disaster::RegionFails | Disaster::RegionIsCut => Some(TimeDelta::ms(2000)),
        _ => None,
    }
}

/// The population and the options that a seed stands for.
pub fn draw(seed: u64) -> (Population, Options) {
    let (dice, disaster) = (&mut Dice(stream(seed, "disasters", 0)), Disaster::of(seed));
    let mut cluster = dice.spread_cluster(disaster);
    let mut calls: Vec<_> = (0..dice.pick([1, 1, 2])).map(|_| dice.watched_calls()).collect();
    if disaster == Disaster::ZoneFailsWhenFull {
        let bases = dice.between(15.0, 30.0);
        calls.truncate(1);
        cluster.egress_mbps = calls[0].camera.base_rate().as_mbps() * bases;
        calls[0].viewers = Range::exactly((bases * cluster.relays as f64 * 0.6).round());
        calls[0].record = Record::Off;
    } else if dice.chance(0.04) {
        calls[0].viewers = Range::exactly(dice.between(70.0, 200.0).round());
    }
    let (name, events) = (format!("chaos {seed}"), Vec::new());
    let mut scenario =
        Scenario { name, seed, duration_s: 0.0, warmup_s: 0.0, cluster, calls, events };
    let lease = dice.chance(0.5).then(|| dice.span(2.0, 6.0));
    let mut options = Options { lease, ..Options::default() };
    dice.strike(disaster, &mut scenario, &mut options);
    (Population::new(scenario, None).expect("every draw is a valid scenario"), options)
}

impl Dice {
    fn spread_cluster(&mut self, disaster: Disaster) -> Cluster {
        let (regions, zones, relays) = match disaster {
            Disaster::RegionFails | Disaster::RegionIsCut => {
                self.pick([(2, 1, 4), (2, 3, 6), (3, 1, 6), (3, 3, 9), (3, 3, 12), (2, 3, 18)])
            }
            Disaster::BothHomesFail | Disaster::RelayIsSlow => {
                self.pick([(1, 1, 4), (1, 1, 6), (1, 2, 4), (1, 3, 6), (1, 3, 12)])
            }
            Disaster::ZoneFailsWhenFull => self.pick([(1, 2, 4), (1, 3, 6), (1, 3, 7)]),
            _ => self.pick([(1, 2, 4), (1, 3, 3), (1, 3, 6), (1, 3, 8), (1, 3, 12), (2, 3, 12)]),
        };
        Cluster {
            relays,
            regions,
            zones,
            threads: self.pick([1, 1, 2]),
            region_rtt_ms: self.between(20.0, 100.0),
            core_speed: Some(self.between(0.5, 1.5)),
            ..Cluster::default()
        }
    }

    /// A light call whose viewers have all come within two seconds.
    pub fn watched_calls(&mut self) -> Calls {
        let calls = self.light_calls(12.0);
        let camera = Camera {
            projection: Camera::default().projection,
            grid: self.pick([[2, 1], [3, 2]]),
            fps: self.pick([15.0, 30.0]),
            ..calls.camera
        };
        Calls { start_s: 0.0, join_over_s: self.between(0.0, 2.0), stay_s: None, camera, ..calls }
    }

    /// Adds the faults, and ends the scenario once their consequences have shown.
    fn strike(&mut self, disaster: Disaster, scenario: &mut Scenario, options: &mut Options) {
        let Cluster { regions, zones, .. } = scenario.cluster;
        let (zone, region) = (self.0.usize(..regions * zones), self.0.usize(..regions));
        let (mut at_s, for_s) = (self.between(4.0, 6.0), self.between(3.0, 5.0));
        let mut fail = |dice: &mut Self, at_s, relay, for_s| {
            let kind = dice.pick([FaultKind::Kill, FaultKind::Pause, FaultKind::Isolate]);
            scenario.events.push(Event::of_fault(at_s, Fault { kind, relay, for_s }));
        };
        let mut ail = |at_s, relay, ailment| {
            let fault = InjectedFault::Ail { relay, ailment, span: TimeDelta::secs(for_s) };
            options.injected_faults.push((moment(at_s), fault));
        };
        if disaster == Disaster::SecondZoneFails {
            fail(self, at_s, Target::Zone((zone + regions) % (regions * zones)), Some(for_s));
            at_s += for_s + APART_S;
        }
        let returns = self.chance(0.5).then_some(for_s);
        match disaster {
            Disaster::ZoneFails | Disaster::SecondZoneFails | Disaster::ZoneFailsWhenFull => {
                fail(self, at_s, Target::Zone(zone), returns)
            }
            Disaster::BothHomesFail => fail(self, at_s, Target::Homes(0), returns),
            Disaster::RegionFails => fail(self, at_s, Target::Region(region), returns),
            Disaster::RegionIsCut => {
                ail(at_s, Target::Region(region), Ailment::CutFromOtherRegions)
            }
            Disaster::RelayIsSlow => {
                let relay = self.pick([Target::Busiest, Target::Ingest(0), Target::Recorder(0)]);
                ail(at_s, relay, Ailment::Slow(self.span(0.004, 0.03)))
            }
        }
        scenario.duration_s = at_s + returns.map_or(3.0, |for_s| for_s + 2.5);
    }
}
