//! Works out whom each viewer should have heard, so that a voice that is gone for good has a gap.

use std::collections::BTreeMap;

use panorelay_proto::units::{Time, TimeDelta};
use serde::{Deserialize, Serialize};

use crate::history::{Note, ViewerHistory, ViewerLog};
use crate::population::Population;

/// A newcomer's base goes first, so it need not hear or be heard until this long after its admission.
const SETTLING: TimeDelta = TimeDelta::ms(2000);
/// With more speakers than this, relays leave some out on purpose.
const HEARD_AT_ONCE: usize = 4;

/// By call, each speaker that was admitted, and from when until when it was there.
#[derive(Serialize, Deserialize)]
pub struct Speakers(BTreeMap<usize, Vec<(usize, [Time; 2])>>);

impl Speakers {
    pub fn new(population: &Population, logs: &[ViewerLog]) -> Self {
        let mut calls = BTreeMap::<usize, Vec<_>>::new();
        for (index, viewer) in population.viewers.iter().enumerate() {
            let (speakers, voices) =
                (calls.entry(viewer.call).or_default(), population.spec(viewer.call).voices);
            if speakers.len() < voices && voices <= HEARD_AT_ONCE {
                speakers.push(index);
            }
        }
        let with_stay = |&speaker: &usize| {
            let log = logs.iter().find(|log| log.viewer() == speaker)?;
            Some((speaker, stay(population, log)?))
        };
        let admitted = |speakers: Vec<usize>| speakers.iter().filter_map(with_stay).collect();
        Self(calls.into_iter().map(|(call, speakers)| (call, admitted(speakers))).collect())
    }

    /// A viewer's history, with the silences before and after each voice among its gaps.
    pub fn unpack(&self, population: &Population, log: &ViewerLog) -> ViewerHistory {
        let mut history = log.unpack(population);
        let Some([from, until]) = stay(population, log) else { return history };
        let others = self.0[&history.call].iter().filter(|it| it.0 != history.viewer);
        let shared = others.map(|(_, it)| [from.max(it[0]), until.min(it[1])]);
        history.voices.count_silences(&Vec::from_iter(shared.filter(|it| it[0] < it[1])));
        history
    }
}

fn stay(population: &Population, log: &ViewerLog) -> Option<[Time; 2]> {
    let dropped = log.notes().iter().find(|(_, note)| *note == Note::Dropped);
    let until = dropped.map_or(population.viewers[log.viewer()].leave, |&(at, _)| at);
    Some([population.scenario.warm().max(log.admitted()? + SETTLING), until])
}
