//! Many small calls on relays that are overloaded or have just been, one of which then dies.
//!
//! The others are late, and must not be taken for dead. The one that is dead must be left as soon as ever.
//! No promise covers what the overload does by itself, so only those freezes are left out.

use panorelay_proto::units::TimeDelta;

use super::draw::Dice;
use super::recoveries::{
    LONGEST_GAP, SQUEEZE_S, TRIGGER_S, busy_cluster, froze_before, longest_gap,
};
use crate::history::ViewerHistory;
use crate::population::{Population, stream};
use crate::scenario::{Event, Fault, FaultKind, Scenario, Target, moment};
use crate::sim::{History, InjectedFault, Options};

/// For how long before the death a viewer's picture must have been fluent, if a lasting overload has frozen others.
const BEFORE: TimeDelta = TimeDelta::ms(1000);
/// For how long viewers are watched after the death: as long as any recovery may take.
const AFTER_S: f64 = 10.0;
/// A freeze that is due to the failover shows within this time, whatever the viewer had in its jitter buffer.
const FAILOVER: TimeDelta = TimeDelta::ms(1200);
/// The overload itself is near to freezing a viewer that has just had a longer gap than this.
const BEARABLE_GAP: TimeDelta = TimeDelta::ms(200);

/// The population and the options that a seed stands for.
pub fn draw(seed: u64) -> (Population, Options) {
    let dice = &mut Dice(stream(seed, "deaths", 0));
    let cluster = busy_cluster(dice);
    let calls = dice.small_calls(cluster.relays);
    // Either the overload is mild and lasts, or it is severe and has just ended.
    let (share, for_s, after_s) = match overload_lasts(seed) {
        true => (dice.between(0.25, 0.5), 10.0, dice.between(2.0, 4.0)),
        false => (dice.between(0.03, 0.1), 1.0, dice.between(2.2, 4.0)),
    };
    let injected_faults = vec![
        (moment(SQUEEZE_S), InjectedFault::Squeeze { busy: dice.between(0.4, 0.6) }),
        (moment(TRIGGER_S), InjectedFault::Hog { share, span: TimeDelta::secs(for_s) }),
    ];
    let kind = dice.pick([FaultKind::Kill, FaultKind::Pause, FaultKind::Isolate]);
    let fault = Fault { kind, relay: Target::Busiest, for_s: None };
    let scenario = Scenario {
        name: format!("chaos {seed}"),
        seed,
        duration_s: TRIGGER_S + after_s + AFTER_S,
        warmup_s: 0.0,
        cluster,
        calls: vec![calls],
        events: vec![Event::of_fault(TRIGGER_S + after_s, fault)],
    };
    let options = Options { injected_faults, ..Options::default() };
    (Population::new(scenario, None).expect("every draw is a valid scenario"), options)
}

fn overload_lasts(seed: u64) -> bool {
    seed.is_multiple_of(2)
}

/// How many viewers froze before the overload, at the death and later, each with its name.
pub fn counts(population: &Population, history: &History) -> [(&'static str, u64); 3] {
    let end = population.scenario.end();
    let death = end - TimeDelta::secs(AFTER_S);
    let admitted = history.viewers.iter().filter(|log| log.admitted().is_some());
    let viewers = Vec::from_iter(admitted.map(|log| log.unpack(population)));
    let gap =
        |viewer: &ViewerHistory, during| longest_gap(viewer.shown.iter().map(|it| it.at), &during);
    let early = viewers.iter().filter(|viewer| froze_before(viewer, moment(TRIGGER_S))).count();
    let is_too_much = overload_lasts(population.scenario.seed)
        && viewers.iter().any(|viewer| froze_before(viewer, death));
    let covered = viewers
        .iter()
        .filter(|viewer| !is_too_much || gap(viewer, death - BEFORE..death) <= BEARABLE_GAP);
    let frozen = covered.filter(|viewer| gap(viewer, death - BEARABLE_GAP..end) > LONGEST_GAP);
    let (at_once, later): (Vec<_>, Vec<_>) = frozen
        .partition(|viewer| gap(viewer, death - BEARABLE_GAP..death + FAILOVER) > LONGEST_GAP);
    [("froze_before", early), ("froze_at_death", at_once.len()), ("froze_later", later.len())]
        .map(|(name, count)| (name, count as u64))
}
