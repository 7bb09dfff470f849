//! Recordings whose relays fail in part, and that are read meanwhile, from either side of a cut.

use panorelay_proto::units::{Rate, TimeDelta};

use super::draw::{Dice, RECOVERY_S, TAIL_S};
use crate::population::{Population, stream};
use crate::scenario::{Record, Target, moment};
use crate::sim::{Ailment, Cut, EarlyRead, History, InjectedFault, Options, Peers};

/// The population and the options that a seed stands for.
pub fn draw(seed: u64) -> (Population, Options) {
    use Ailment::{DiskFull, DiskHung, ReadsFail, RecorderCut, RecorderDeaf};
    let dice = &mut Dice(stream(seed, "ailments", 0));
    let (mut scenario, mut options) = dice.outline(seed);
    scenario.calls = vec![dice.light_calls(6.0)];
    (scenario.calls[0].record, scenario.calls[0].start_s) =
        (dice.pick([Record::Top, Record::Fit]), 0.0);
    scenario.cluster = dice.cluster(&scenario.calls);
    scenario.cluster.relays = dice.pick([2, 3, 3, 4, 5]);
    // Here a lease takes a relay off the list altogether, which is an operator's word that it is gone.
    options.lease = None;
    let mut at_s = dice.between(2.0, 5.0);
    while at_s < scenario.duration_s - TAIL_S {
        let index = Target::Index(dice.0.usize(..scenario.cluster.relays));
        let relay = dice.pick([Target::Ingest(0), Target::Recorder(0), index]);
        let for_s = dice.between(0.5, 8.0).min(scenario.duration_s - at_s);
        let span = TimeDelta::secs(for_s);
        let fault = if dice.chance(0.4) {
            let cut = Cut { inbound: Peers::ALL, outbound: Peers::ALL };
            let cut = if dice.chance(0.5) { cut } else { dice.cut() };
            InjectedFault::Partition { relay, cut, span: Some(span) }
        } else {
            let rate = Rate::mbps(dice.between(0.3, 3.0));
            let flapping =
                Ailment::Flapping { down: dice.span(0.1, 0.4), up: dice.span(0.03, 0.3) };
            let throttled = dice.pick([Ailment::ThrottledIn(rate), Ailment::ThrottledOut(rate)]);
            let network = dice.pick([RecorderCut, RecorderDeaf, flapping, throttled]);
            let ailment = dice.pick([DiskFull, DiskHung, ReadsFail, network, network]);
            InjectedFault::Ail { relay, ailment, span }
        };
        options.injected_faults.push((moment(at_s), fault));
        for is_beside_fault in [false, true] {
            let at = moment(at_s + dice.between(0.1, for_s));
            options.injected_faults.push((at, InjectedFault::Read { call: 0, is_beside_fault }));
        }
        at_s += for_s + RECOVERY_S + dice.between(0.0, 3.0);
    }
    (Population::new(scenario, None).expect("every draw is a valid scenario"), options)
}

/// How many reads in mid-run passed for whole, and lacked a frame that was saved when they began.
pub fn short_reads(history: &History) -> u64 {
    let is_short = |EarlyRead { call, read, is_sure, .. }: &&EarlyRead| {
        let given = read.frames();
        let mut saved = history.run.cameras[*call].saved.iter().filter(|saved| saved.at < read.at);
        *is_sure
            && saved.any(|it| it.frames.clone().any(|frame| !given.contains(&(it.take, frame))))
    };
    history.early_reads.iter().filter(is_short).count() as u64
}
