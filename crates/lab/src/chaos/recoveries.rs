//! Many small calls on busy relays, a trigger of a few seconds, and whether the cluster then recovers.
//!
//! Nobody may freeze before the trigger, nor at any time if that is the loss of one zone. No promise covers
//! the loss of all relays or of their cores, until ten seconds after its end. Viewers must then have their
//! earlier service again, and so must the recordings.

use std::ops::Range as Span;

use panorelay_proto::units::{Time, TimeDelta};

use super::draw::Dice;
use crate::history::{CameraLog, ViewerHistory};
use crate::population::{Population, stream};
use crate::scenario::{
    Calls, Camera, Cluster, Cohort, Event, Fault, FaultKind, Link, Range, Record, Scenario, Target,
    moment,
};
use crate::sim::{History, InjectedFault, Options};

/// When all viewers have come, and other work fills the machines.
pub const SQUEEZE_S: f64 = 5.0;
pub const TRIGGER_S: f64 = 8.0;
/// How long a recovery may take.
const RECOVERY_S: f64 = 10.0;
/// For how long service is measured, before the trigger and after the recovery.
const MEASURED: TimeDelta = TimeDelta::ms(2500);
/// The longest that a viewer may go without a new frame, and a recording without a saved one.
pub const LONGEST_GAP: TimeDelta = TimeDelta::ms(500);
const LONGEST_PAUSE: TimeDelta = TimeDelta::ms(2000);
/// The least share of their earlier bytes that viewers must get. Their heads alone make it vary.
const LEAST_SHARE: f64 = 0.8;

/// The population and the options that a seed stands for.
pub fn draw(seed: u64) -> (Population, Options) {
    let dice = &mut Dice(stream(seed, "recoveries", 0));
    let cluster = busy_cluster(dice);
    let calls = dice.small_calls(cluster.relays);
    let busy = dice.between(0.6, 0.9);
    let for_s = dice.between(2.0, 8.0);
    let mut injected_faults = vec![(moment(SQUEEZE_S), InjectedFault::Squeeze { busy })];
    let kill = |relay| {
        Event::of_fault(TRIGGER_S, Fault { kind: FaultKind::Kill, relay, for_s: Some(for_s) })
    };
    let mut events = Vec::new();
    match seed % 3 {
        _ if loses_a_zone(seed) => events.push(kill(Target::Zone(dice.0.usize(..3)))),
        0 => {
            let (share, span) = (dice.between(0.03, 0.4), TimeDelta::secs(for_s));
            injected_faults.push((moment(TRIGGER_S), InjectedFault::Hog { share, span }));
        }
        _ => events.push(kill(Target::Region(0))),
    }
    let scenario = Scenario {
        name: format!("chaos {seed}"),
        seed,
        duration_s: TRIGGER_S + for_s + RECOVERY_S + MEASURED.as_secs(),
        warmup_s: 0.0,
        cluster,
        calls: vec![calls],
        events,
    };
    let lease = dice.chance(0.5).then(|| dice.span(2.0, 6.0));
    let options = Options { lease, injected_faults, ..Options::default() };
    (Population::new(scenario, None).expect("every draw is a valid scenario"), options)
}

/// Whether a seed's trigger is the outage of one zone.
pub fn loses_a_zone(seed: u64) -> bool {
    seed % 3 == 1
}

/// A few relays in three zones, whose work takes time.
pub fn busy_cluster(dice: &mut Dice) -> Cluster {
    let relays = dice.pick([3, 6, 6, 9]);
    Cluster { relays, zones: 3, threads: 1, core_speed: Some(1.0), ..Cluster::default() }
}

impl Dice {
    /// Light calls on good links, so that only the cores are short.
    pub(super) fn small_calls(&mut self, relays: usize) -> Calls {
        let link =
            |mbps, rtt_ms| Link { mbps: Some(Range::exactly(mbps)), rtt_ms, ..Link::default() };
        let camera = Camera {
            grid: [2, 1],
            fps: self.pick([15.0, 30.0]),
            top_mbps: self.pick([0.3, 1.0, 2.0]),
            uplink: link(20.0, Range::exactly(20.0)),
            ..Camera::default()
        };
        let cohort = Cohort {
            link: link(10.0, Range { low: 20.0, high: 60.0 }),
            gaze_hz: self.pick([20.0, 60.0]),
            ..Cohort::default()
        };
        Calls {
            count: relays * self.0.usize(2..=4),
            viewers: Range::exactly(self.pick([2.0, 4.0, 4.0, 8.0])),
            record: self.pick([Record::Off, Record::Top, Record::Top]),
            join_over_s: 2.0,
            camera,
            audience: vec![cohort],
            ..Calls::default()
        }
    }
}

/// How many viewers froze before the trigger, and what is still wrong when the recovery should be over, each with
/// its name: how many viewers freeze, how many recordings pause, and by how many percent the viewers' bytes are short.
pub fn counts(population: &Population, history: &History) -> [(&'static str, u64); 4] {
    let end = population.scenario.end();
    let [before, after] = [moment(TRIGGER_S), end].map(|until| until - MEASURED..until);
    let admitted = history.viewers.iter().filter(|log| log.admitted().is_some());
    let viewers: Vec<_> = admitted.map(|log| log.unpack(population)).collect();
    let freezes = |viewer: &&ViewerHistory| {
        longest_gap(viewer.shown.iter().map(|it| it.at), &after) > LONGEST_GAP
    };
    let pauses = |camera: &&CameraLog| {
        population.spec(camera.call).record.is_on()
            && longest_gap(camera.saved.iter().map(|it| it.at), &after) > LONGEST_PAUSE
    };
    let bytes = |during: &Span<Time>| {
        let received = viewers.iter().flat_map(|viewer| &viewer.received);
        received.filter(|it| during.contains(&it.at)).map(|it| f64::from(it.size)).sum::<f64>()
    };
    let share = bytes(&after) / bytes(&before);
    [
        (
            "froze_before",
            viewers.iter().filter(|it| froze_before(it, moment(TRIGGER_S))).count() as u64,
        ),
        ("still_frozen", viewers.iter().filter(freezes).count() as u64),
        ("still_unsaved", history.run.cameras.iter().filter(pauses).count() as u64),
        ("still_short", if share < LEAST_SHARE { (100.0 * (1.0 - share)) as u64 } else { 0 }),
    ]
}

/// Whether a viewer froze between its first picture and a moment, or had none by then.
pub fn froze_before(viewer: &ViewerHistory, until: Time) -> bool {
    let mut shown = viewer.shown.iter().map(|it| it.at);
    let first = shown.next().filter(|&at| at < until);
    first.is_none_or(|first| longest_gap(shown, &(first..until)) > LONGEST_GAP)
}

/// The longest part of a period that has none of these moments, which are in order.
pub fn longest_gap(moments: impl Iterator<Item = Time>, during: &Span<Time>) -> TimeDelta {
    let within = moments.filter(|at| during.contains(at));
    let all: Vec<_> = [during.start].into_iter().chain(within).chain([during.end]).collect();
    all.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or_default()
}
