//! More viewers or calls than slow cores carry, and then the worst failure that admission prepares for.
//!
//! The first call's camera is often a fixed one that has long been running, so that newcomers and
//! standbys need chains whose keyframes are old.

use super::draw::Dice;
use crate::population::{Population, stream};
use crate::scenario::{Calls, Cluster, Event, Fault, FaultKind, Range, Record, Scenario, Target};
use crate::sim::Options;
use crate::source::Motion;

/// About how many viewers one core of the usual speed carries.
const VIEWERS_A_CORE: f64 = 1400.0;

/// The population and the options that a seed stands for, on cores of up to the `highest_speed`.
pub fn draw(seed: u64, highest_speed: f64) -> (Population, Options) {
    let dice = &mut Dice(stream(seed, "overloads", 0));
    let (zones, relays) = dice.pick([(1, 3), (1, 3), (1, 4), (3, 3), (2, 4), (3, 6)]);
    let speed = dice.between(0.2, highest_speed);
    let cluster =
        Cluster { relays, zones, threads: 1, core_speed: Some(speed), ..Cluster::default() };
    let first = dice.watched_calls();
    let start_s = dice.between(2.5, if first.camera.motion == Motion::Still { 30.0 } else { 4.0 });
    let offered = VIEWERS_A_CORE * speed * relays as f64 * dice.between(0.8, 3.0);
    let join_over_s = dice.between(0.2, 2.0);
    let (count, viewers, record) = match seed % 3 {
        0 => ((offered / 20.0) as usize, 2.0, dice.pick([Record::Off, Record::Top])),
        _ => (1, offered.round(), Record::Off),
    };
    let viewers = Range::exactly(viewers);
    let crowd = Calls { count, viewers, record, start_s, join_over_s, ..dice.watched_calls() };
    let at_s = start_s + join_over_s + 2.0;
    let kind = dice.pick([FaultKind::Kill, FaultKind::Pause, FaultKind::Isolate]);
    let relay = if zones > 1 { Target::Zone(dice.0.usize(..zones)) } else { Target::Busiest };
    let scenario = Scenario {
        name: format!("chaos {seed}"),
        seed,
        duration_s: at_s + 2.0,
        warmup_s: 0.0,
        cluster,
        calls: vec![first, crowd],
        events: vec![Event::of_fault(at_s, Fault { kind, relay, for_s: None })],
    };
    (Population::new(scenario, None).expect("every draw is a valid scenario"), Options::default())
}
