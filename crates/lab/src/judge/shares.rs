//! Lets each load driver judge its own share of a large call, whose logs are too many to gather.

use std::convert::Infallible;

use serde::{Deserialize, Serialize};

use super::audience::{STORE_ALL, is_stored, tally};
use super::setting::PreparedRun;
use super::tally::Tally;
use super::voices::Speakers;
use crate::history::{CameraLog, Crowd, Run, Struck, ViewerLog};
use crate::population::Population;

/// Whether a viewer is judged by the driver that has played it. Only its notes then go to the leader.
pub fn is_judged_by_its_driver(population: &Population, viewer: usize) -> bool {
    is_large(population, population.viewers[viewer].call) && !is_stored(population, viewer)
}

fn is_large(population: &Population, call: usize) -> bool {
    population.calls[call].viewers.len() > STORE_ALL
}

/// What a driver must know of the whole run, to judge viewers of its large calls.
#[derive(Serialize, Deserialize)]
pub struct RunSummary {
    cameras: Vec<CameraLog>,
    faults: Vec<Struck>,
    crowd: Vec<Crowd>,
    speakers: Speakers,
}

/// What a driver has found of its viewers.
#[derive(Serialize, Deserialize)]
pub struct JudgedShare {
    pub(super) viewers: Vec<usize>,
    pub(super) tally: Tally,
    /// The whole logs of the first few to whom a promise was broken.
    pub(super) wronged: Vec<ViewerLog>,
}

impl RunSummary {
    /// It needs every viewer's log, but only for the notes.
    pub fn new(population: &Population, run: &Run, logs: &[ViewerLog]) -> Self {
        let mut counted = Run::new(population, &run.driver);
        counted.count_in(population, logs);
        let cameras = run.cameras.iter().filter(|camera| is_large(population, camera.call));
        Self {
            cameras: cameras.cloned().collect(),
            faults: run.faults.clone(),
            crowd: counted.crowd,
            speakers: Speakers::new(population, logs),
        }
    }

    /// Judges viewers of large calls.
    pub fn judge(self, population: &Population, mut logs: Vec<ViewerLog>) -> JudgedShare {
        let Self { cameras, faults, crowd, speakers } = self;
        let mut run = Run { faults, crowd, ..Run::new(population, "") };
        for camera in cameras {
            let call = camera.call;
            run.cameras[call] = camera;
        }
        let unpack = |log: &ViewerLog| Ok::<_, Infallible>(speakers.unpack(population, log));
        let Ok(tally) = tally(&PreparedRun::new(&run), &logs, false, unpack);
        let viewers = logs.iter().map(ViewerLog::viewer).collect();
        logs.retain(|log| tally.wronged.contains(&log.viewer()));
        JudgedShare { viewers, tally, wronged: logs }
    }
}
