//! Recordings that lose one replica after another, while their archive stalls, fails and answers
//! late.

use panorelay_proto::units::TimeDelta;

use super::draw::Dice;
use super::{draw, losses};
use crate::population::{Population, stream};
use crate::scenario::{Record, moment};
use crate::sim::{ArchiveFault, ArchiveOptions, Options};

/// The population and the options that a seed stands for.
pub fn draw(seed: u64) -> (Population, Options) {
    use ArchiveFault::{ActsLate, AnswersLate, Down, Stalled};
    let dice = &mut Dice(stream(seed, "archives", 0));
    let (mut population, options) =
        if dice.chance(0.6) { losses::draw(seed) } else { draw::draw(seed) };
    for calls in population.scenario.calls.iter_mut().filter(|calls| !calls.record.is_on()) {
        calls.record = dice.pick([Record::Top, Record::Fit]);
    }
    let (mut faults, mut at) = (Vec::new(), moment(dice.between(0.0, 15.0)));
    while at < population.scenario.end() {
        let until = at + dice.span(0.2, 15.0);
        faults.push((at..until, dice.pick([Down, Stalled, AnswersLate, ActsLate])));
        at = until + if dice.chance(0.3) { TimeDelta::ZERO } else { dice.span(1.0, 15.0) };
    }
    let archive = ArchiveOptions { faults, wipe_before_reading: dice.chance(0.5) };
    (population, Options { archive: Some(archive), ..options })
}
