//! A random scenario in which more viewers come than are admitted, and relays fail one after another.
//!
//! Calls are recorded, so bases and copies compete for what a failure leaves. Every relay comes
//! back, and finds the others still carrying its viewers.

use panorelay_proto::units::TimeDelta;

use super::draw::{APART_S, Dice, RECOVERY_S, TAIL_S};
use crate::population::{Population, stream};
use crate::scenario::{Calls, Cluster, Event, Fault, FaultKind, Range, Record, Scenario, Target};
use crate::sim::Options;

/// Two relays are always up and the uplink is wide, so saving never stands still for longer than this.
/// It takes over two seconds where the new holder's chains must cross what the bases leave.
pub const LONGEST_PAUSE: TimeDelta = TimeDelta::ms(4000);
/// A relay's egress, as a multiple of the top rate. The least can copy all that a third failure needs.
const EGRESS: [f64; 2] = [4.0, 6.0];
/// The bases of all arriving viewers, as a share of the egress of all relays but one.
const WANTED: [f64; 2] = [0.4, 0.7];

/// The population and the options that a seed stands for.
pub fn draw(seed: u64) -> (Population, Options) {
    let dice = &mut Dice(stream(seed, "crowds", 0));
    let call = dice.modest_call();
    let (relays, threads) = (dice.pick([3, 3, 4]), dice.pick([1, 2]));
    let egress_mbps = (call.camera.top_mbps * dice.between(EGRESS[0], EGRESS[1])).ceil();
    let bases_mbps = egress_mbps * (relays - 1) as f64 * dice.between(WANTED[0], WANTED[1]);
    let viewers = Range::exactly((bases_mbps / call.camera.base_rate().as_mbps()).ceil());
    let calls = vec![Calls { viewers, record: Record::Top, start_s: 0.0, ..call }];
    let cluster = Cluster { relays, threads, egress_mbps, ..Cluster::default() };

    let first_s = dice.between(3.0, 7.0);
    let fail = |nth: u8| {
        use FaultKind::{Drain, Isolate, Kill, Pause, Wipe};
        let kind = dice.pick([Wipe, Wipe, Wipe, Kill, Pause, Isolate, Drain]);
        let relay = dice.pick([Target::Busiest, Target::Ingest(0), Target::Recorder(0)]);
        let fault = Fault { kind, relay, for_s: Some(dice.between(0.05, RECOVERY_S)) };
        Event {
            at_s: first_s + f64::from(nth) * (APART_S + 0.1),
            storm: None,
            fault: Some(fault),
            catalog: None,
        }
    };
    let events: Vec<_> = (0..3).map(fail).collect();
    let (name, duration_s) = (format!("chaos {seed}"), events[2].at_s + RECOVERY_S + TAIL_S);
    let scenario = Scenario { name, seed, duration_s, warmup_s: 0.0, cluster, calls, events };
    let lease = dice.chance(0.5).then(|| dice.span(2.0, 6.0));
    let population = Population::new(scenario, None).expect("every draw is a valid scenario");
    (population, Options { lease, ..Options::default() })
}

impl Dice {
    /// A call that is cheap to simulate, whose uplink carries every track.
    fn modest_call(&mut self) -> Calls {
        loop {
            let call = self.calls();
            let (camera, [across, down]) = (&call.camera, call.camera.grid);
            let is_wide = camera.uplink.mbps.is_some_and(|it| it.low >= 2.0 * camera.top_mbps);
            if is_wide && camera.top_mbps <= 12.0 && across * down <= 32 {
                return call;
            }
        }
    }
}
