//! What is done to the cluster, and when.

use std::collections::VecDeque;
use std::io;

use panorelay_proto::quantity::{Time, TimeDelta};

use super::site::Site;
use super::stage::Stage;
use crate::history::Struck;
use crate::scenario::{Fault, Scenario};

enum Cue {
    /// Figures count from here.
    Warm,
    Strike(Fault),
    /// The end of the fault at this place in [`Script::faults`].
    Recover(usize),
    End,
}

/// The cues to come, in order of time.
pub(super) struct Script {
    cues: VecDeque<(Time, Cue)>,
    /// Every fault so far, with the times at which it really began and ended.
    pub faults: Vec<Struck>,
}

impl Script {
    pub fn new(scenario: &Scenario) -> Self {
        let mut script = Self { cues: VecDeque::new(), faults: Vec::new() };
        script.add(scenario.warm(), Cue::Warm);
        script.add(scenario.end(), Cue::End);
        scenario.faults().for_each(|(at, fault)| script.add(at, Cue::Strike(fault.clone())));
        script
    }

    fn add(&mut self, at: Time, cue: Cue) {
        self.cues.insert(self.cues.partition_point(|&(other, _)| other <= at), (at, cue));
    }

    /// When the next cue is; none after the end.
    pub fn deadline(&self) -> Option<Time> {
        self.cues.front().map(|&(at, _)| at)
    }

    /// Does all that is due.
    pub fn play(&mut self, stage: &Stage, site: &mut Site) -> io::Result<()> {
        site.watch();
        while let Some((_, cue)) = self.cues.pop_front_if(|(at, _)| *at <= stage.now()) {
            match cue {
                Cue::Warm => site.measure(true),
                Cue::Strike(Fault { kind, relay, for_s }) => {
                    let relay = stage.aim(relay);
                    site.settle(relay);
                    let at = stage.now();
                    site.strike(kind, relay)?;
                    if let Some(secs) = for_s {
                        self.add(at + TimeDelta::secs(secs), Cue::Recover(self.faults.len()));
                    }
                    self.faults.push(Struck { at, kind, relay, until: None });
                }
                Cue::Recover(index) => {
                    let fault = &mut self.faults[index];
                    site.recover(fault.kind, fault.relay)?;
                    fault.until = Some(stage.now());
                }
                Cue::End => {
                    site.measure(false);
                    self.cues.clear();
                }
            }
        }
        Ok(())
    }
}
