//! The timeline of a run: the end of the warm-up, each fault and its end, and the finish.

use std::collections::VecDeque;
use std::io;

use panorelay_proto::units::{Time, TimeDelta};

use super::cluster::ClusterUnderTest;
use super::run_state::RunState;
use crate::history::Struck;
use crate::scenario::{CatalogFaultKind, Cluster, Fault, Scenario};

enum Step {
    /// The warm-up ends, and figures count from here.
    Warm,
    Strike(Fault),
    /// The end of the fault at this place in [`Script::faults`].
    Recover(usize),
    StopCatalog,
    /// The end of a fault of the store.
    StartCatalog(CatalogFaultKind),
    End,
}

/// The steps to come, in order of time.
pub(super) struct Script {
    steps: VecDeque<(Time, Step)>,
    cluster: Cluster,
    /// Every fault so far, with the times at which it really began and ended.
    pub faults: Vec<Struck>,
}

impl Script {
    pub fn new(scenario: &Scenario) -> Self {
        let mut script =
            Self { steps: VecDeque::new(), cluster: scenario.cluster.clone(), faults: Vec::new() };
        script.add(scenario.warm(), Step::Warm);
        for (during, fault) in scenario.catalog_faults() {
            script.add(during.start, Step::StopCatalog);
            script.add(during.end.min(scenario.end()), Step::StartCatalog(fault.kind));
        }
        script.add(scenario.end(), Step::End);
        scenario.faults().for_each(|(at, fault)| script.add(at, Step::Strike(fault.clone())));
        script
    }

    fn add(&mut self, at: Time, step: Step) {
        self.steps.insert(self.steps.partition_point(|&(other, _)| other <= at), (at, step));
    }

    /// When the next step is due; none after the end.
    pub fn deadline(&self) -> Option<Time> {
        self.steps.front().map(|&(at, _)| at)
    }

    /// Does all that is due.
    pub fn play(&mut self, run_state: &RunState, cluster: &mut ClusterUnderTest) -> io::Result<()> {
        cluster.watch();
        while let Some((_, step)) = self.steps.pop_front_if(|(at, _)| *at <= run_state.now()) {
            match step {
                Step::Warm => cluster.measure(true),
                Step::Strike(fault) => self.strike(&fault, run_state, cluster)?,
                Step::StopCatalog => cluster.stop_catalog(),
                Step::StartCatalog(kind) => {
                    cluster.start_catalog(kind == CatalogFaultKind::Lose)?
                }
                Step::Recover(index) => {
                    let fault = &mut self.faults[index];
                    cluster.recover(fault.kind, fault.relay)?;
                    fault.until = Some(run_state.now());
                }
                Step::End => {
                    cluster.measure(false);
                    self.steps.clear();
                }
            }
        }
        Ok(())
    }

    fn strike(
        &mut self,
        &Fault { kind, relay, for_s }: &Fault,
        run_state: &RunState,
        cluster: &mut ClusterUnderTest,
    ) -> io::Result<()> {
        let relays = run_state.aim(relay, &self.cluster);
        relays.iter().for_each(|&relay| cluster.settle(relay));
        for relay in relays {
            let at = run_state.now();
            cluster.strike(kind, relay)?;
            if let Some(secs) = for_s {
                self.add(at + TimeDelta::secs(secs), Step::Recover(self.faults.len()));
            }
            self.faults.push(Struck { at, kind, relay, until: None });
        }
        Ok(())
    }
}
