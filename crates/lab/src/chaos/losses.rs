//! A random scenario that is as hard on recordings as their promise allows.
//!
//! Every call is recorded, a relay loses its disk or goes for good every ten seconds, and egress is
//! little more than the copying in between needs. Calls are small, so that a trial can be long.

use super::draw::{APART_S, Dice, RECOVERY_S, TAIL_S};
use crate::population::{Population, stream};
use crate::scenario::{Calls, Cluster, Event, Fault, FaultKind, Record, Scenario, Target, moment};
use crate::sim::{InjectedFault, Options};

/// How long a loss takes to be noticed, or a relay that is back to be found.
const NOTICE_S: f64 = 1.5;
/// The egress that carries a take to all three holders, as a multiple of its top rate.
const THREE_COPIES: f64 = 2.0;

/// The population and the options that a seed stands for.
pub fn draw(seed: u64) -> (Population, Options) {
    let dice = &mut Dice(stream(seed, "losses", 0));
    let first_s = dice.between(2.0, 16.0);
    let duration_s = first_s + dice.pick([1.0, 1.0, 2.0, 3.0]) * (APART_S + 0.3) + TAIL_S;
    let calls: Vec<_> = (0..dice.pick([1, 1, 2])).map(|_| dice.recorded_calls()).collect();
    let recorded_mbps: f64 = calls.iter().map(|calls| calls.camera.top_mbps).sum();
    let (relays, threads) = (dice.pick([2, 3, 3, 4, 4, 5]), dice.pick([1, 1, 2]));
    let cluster = Cluster { relays, threads, ..Cluster::default() };
    let (name, events) = (format!("chaos {seed}"), Vec::new());
    let mut scenario = Scenario { name, seed, duration_s, warmup_s: 0.0, cluster, calls, events };
    let lease = dice.chance(0.5).then(|| dice.span(2.0, 6.0));
    let mut options = Options { lease, ..Options::default() };
    let least = dice.losses(first_s, &mut scenario, &mut options);
    scenario.cluster.egress_mbps = (recorded_mbps * least * dice.between(1.5, 2.5)).ceil();
    let mut population = Population::new(scenario, None).expect("every draw is a valid scenario");
    dice.upsets(&mut population, &mut options);
    (population, options)
}

impl Dice {
    fn recorded_calls(&mut self) -> Calls {
        Calls { record: Record::Top, start_s: 0.0, ..self.light_calls(4.0) }
    }

    /// Adds the failures. Returns the least egress with which any system could outlive them, as a
    /// multiple of the recorded rate.
    fn losses(&mut self, mut at_s: f64, scenario: &mut Scenario, options: &mut Options) -> f64 {
        let mut alive: Vec<usize> = (0..scenario.cluster.relays).collect();
        let mut least = if alive.len() > 2 { THREE_COPIES } else { 1.0 };
        while alive.len() > 1 && at_s < scenario.duration_s - TAIL_S {
            let for_s = self.chance(0.6).then(|| self.between(0.05, APART_S - RECOVERY_S));
            let index = self.0.usize(..alive.len());
            if for_s.is_some() {
                let call = self.0.usize(..scenario.calls.len());
                let any = Target::Index(alive[index]);
                let relay = self.pick([any, Target::Ingest(call), Target::Recorder(call)]);
                let fault = Some(Fault { kind: FaultKind::Wipe, relay, for_s });
                scenario.events.push(Event { at_s, storm: None, fault, catalog: None });
            } else {
                self.for_good(at_s, Target::Index(alive.remove(index)), scenario, options);
            }
            // All that there is must be copied before the failure that would take its last copy.
            let last_copy_s = at_s + if alive.len() > 2 { 2.0 * APART_S } else { APART_S };
            if last_copy_s < scenario.duration_s {
                let begins_s = at_s + for_s.unwrap_or(0.0) + NOTICE_S;
                least = least.max(at_s / (last_copy_s - begins_s));
            }
            at_s += APART_S + self.between(0.001, 0.25);
        }
        least
    }

    fn for_good(
        &mut self,
        at_s: f64,
        relay: Target,
        scenario: &mut Scenario,
        options: &mut Options,
    ) {
        if self.chance(0.5) {
            let partition = InjectedFault::Partition { relay, cut: self.cut(), span: None };
            options.injected_faults.push((moment(at_s), partition));
        } else {
            let kind = self.pick([FaultKind::Kill, FaultKind::Pause, FaultKind::Drain]);
            let fault = Some(Fault { kind, relay, for_s: None });
            scenario.events.push(Event { at_s, storm: None, fault, catalog: None });
        }
    }
}
