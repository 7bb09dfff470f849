//! A tour on many relays, in which those that forward it fail one after another, alone or by the zone.
//!
//! The relays' egress is so small that each feeds only a few others, which makes the trees deep.

use panorelay_proto::units::TimeDelta;

use super::draw::{APART_S, Dice, RECOVERY_S, TAIL_S};
use crate::population::{Population, stream};
use crate::scenario::{
    Calls, Camera, Cluster, Cohort, FaultKind, Head, Link, Model, Range, Record, Scenario, moment,
};
use crate::sim::{Ailment, Cut, Harm, InjectedFault, Options, Peers};
use crate::source::Motion;

/// The population and the options that a seed stands for.
pub fn draw(seed: u64) -> (Population, Options) {
    let dice = &mut Dice(stream(seed, "trees", 0));
    let (regions, zones, relays) =
        dice.pick([(1, 1, 14), (1, 2, 14), (1, 3, 18), (2, 1, 14), (2, 3, 18), (3, 3, 27)]);
    let tour = dice.cheap_tour(relays);
    let cluster = Cluster {
        relays,
        regions,
        zones,
        threads: dice.pick([1, 1, 2]),
        egress_mbps: tour.camera.top_mbps * dice.between(11.0, 16.0),
        region_rtt_ms: dice.between(20.0, 150.0),
        ..Cluster::default()
    };
    let lease = dice.chance(0.5).then(|| dice.span(2.0, 6.0));
    let mut options = Options { lease, ..Options::default() };
    let (mut at_s, mut duration_s) = (dice.between(4.0, 5.0), 0.0);
    for _ in 0..dice.pick([1, 2, 2]) {
        let whole_zone = zones > 1 && dice.chance(0.3);
        let (pick, harm, for_s) = (dice.0.f64(), dice.harm(whole_zone), dice.between(0.1, 3.0));
        let span = TimeDelta::secs(for_s);
        let fault = InjectedFault::Forwarder { call: 0, pick, whole_zone, harm, span };
        options.injected_faults.push((moment(at_s), fault));
        duration_s = at_s + for_s + TAIL_S;
        at_s += for_s + if whole_zone { APART_S } else { RECOVERY_S };
    }
    let (name, calls, events) = (format!("chaos {seed}"), vec![tour], Vec::new());
    let scenario = Scenario { name, seed, duration_s, warmup_s: 0.0, cluster, calls, events };
    (Population::new(scenario, None).expect("every draw is a valid scenario"), options)
}

impl Dice {
    /// A call that is cheap to simulate, on links that are good, so that any freeze is the relays' fault.
    fn cheap_tour(&mut self, relays: usize) -> Calls {
        let top_mbps = 2.0;
        let link = |mbps| Link {
            mbps: Some(Range::exactly(mbps)),
            rtt_ms: Range { low: 20.0, high: 80.0 },
            ..Link::default()
        };
        let camera = Camera {
            grid: [2, 1],
            fps: self.pick([10.0, 15.0]),
            top_mbps,
            motion: self.pick([Motion::Still, Motion::Walk, Motion::Busy]),
            uplink: link(4.0 * top_mbps),
            ..Camera::default()
        };
        let head = Head { model: Some(Model::Still), ..Head::default() };
        Calls {
            viewers: Range::exactly((relays as f64 * self.between(45.0, 55.0)).round()),
            record: self.pick([Record::Off, Record::Top]),
            join_over_s: self.between(0.0, 3.0),
            audience: vec![Cohort {
                gaze_hz: 10.0,
                head,
                link: link(0.2 * top_mbps),
                ..Cohort::default()
            }],
            camera,
            ..Calls::default()
        }
    }

    fn harm(&mut self, whole_zone: bool) -> Harm {
        use FaultKind::{Drain, Isolate, Kill, Pause};
        let (relays, none) = (Peers { relays: true, clients: false }, Peers::default());
        let (inbound, outbound) = self.pick([(relays, relays), (relays, none), (none, relays)]);
        let flapping = Ailment::Flapping { down: self.span(0.05, 0.4), up: self.span(0.05, 0.4) };
        match self.0.u8(..4) {
            _ if whole_zone => Harm::Fault(self.pick([Kill, Pause, Isolate])),
            0 => Harm::Cut(Cut { inbound, outbound }),
            1 => Harm::Ail(self.pick([Ailment::Lossy, Ailment::Starved, flapping])),
            _ => Harm::Fault(self.pick([Kill, Kill, Pause, Isolate, Drain])),
        }
    }
}
