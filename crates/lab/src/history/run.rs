//! What is true of a run as a whole.

use panorelay_proto::units::{Rate, Time, TimeDelta};
use serde::{Deserialize, Serialize};

use super::byte_series::ByteSeries;
use super::{CameraLog, ViewerLog};
use crate::histogram::Histogram;
use crate::population::Population;
use crate::scenario::{FaultKind, Floor, Scenario};

/// With the low level as the floor, each base counts with this share of the low tiles.
const LOW_FLOOR_SHARE: f64 = 10.0 / 32.0;

/// All of a history but its viewers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    /// The scenario, with the seed that was used.
    pub scenario: Scenario,
    /// What ran it, in a few words for the report's heading: "sim", "bench, keyframe baseline".
    pub driver: String,
    /// A log for each call, by its number. They are stored in files of their own.
    #[serde(skip)]
    pub cameras: Vec<CameraLog>,
    /// Every fault, in order of time.
    pub faults: Vec<Struck>,
    /// What the relays used, by the operating system's account.
    pub cost: Cost,
    /// How late the load driver sent its packets. It stays empty in a simulation.
    pub lateness: Histogram,
    /// From each report's sending to its use, less the link's delay.
    pub gaze_lag: Histogram,
    /// The bytes that relays sent each other, if the driver can see them.
    pub between_relays: Option<ByteSeries>,
    /// Those of them that went to another zone.
    #[serde(default)]
    pub between_zones: Option<ByteSeries>,
    /// Who was watching in each [`Crowd::SPAN`], as [`Self::count_in`] found.
    pub crowd: Vec<Crowd>,
}

/// A fault, as it was injected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Struck {
    /// When the fault began.
    pub at: Time,
    /// The kind of fault.
    pub kind: FaultKind,
    /// Which relay.
    pub relay: usize,
    /// When the relay came back, if it did.
    pub until: Option<Time>,
}

impl Struck {
    /// Whether the relay was out of service at a moment.
    pub fn is_down(&self, at: Time) -> bool {
        self.at <= at && self.until.is_none_or(|until| at < until)
    }
}

/// What the relays used. Zero where nothing was measured, as in a simulation that models no cores.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cost {
    /// User and system time of all relay processes, from the warm-up to the end.
    pub relay_cpu_s: f64,
    /// The most resident memory that any one relay had.
    pub relay_peak_mib: u64,
}

/// All admitted viewers at one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Crowd {
    /// The sum of their links' true rates.
    pub links: Rate,
    /// The sum of the nominal rates of what the cluster's floor keeps for them.
    pub bases: Rate,
    /// How many they are, with those who have asked and are about to be admitted.
    #[serde(default)]
    pub seated: u32,
}

impl Crowd {
    /// How often the admitted viewers are summed up.
    pub const SPAN: TimeDelta = TimeDelta::ms(100);
}

impl Run {
    /// A run in which nothing has happened yet.
    pub fn new(population: &Population, driver: &str) -> Self {
        Self {
            scenario: population.scenario.clone(),
            driver: driver.into(),
            cameras: (0..population.calls.len())
                .map(|call| CameraLog::new(population, call))
                .collect(),
            faults: Vec::new(),
            cost: Cost::default(),
            lateness: Histogram::default(),
            gaze_lag: Histogram::default(),
            between_relays: None,
            between_zones: None,
            crowd: Vec::new(),
        }
    }

    /// Whether the simulator ran it.
    pub fn is_simulated(&self) -> bool {
        self.driver.starts_with("sim")
    }

    /// Makes [`Self::crowd`] from the logs of all viewers, before any is judged.
    pub fn count_in(&mut self, population: &Population, logs: &[ViewerLog]) {
        let slot = |at: Time| (at.0.max(0) as usize).div_ceil(Crowd::SPAN.0 as usize);
        self.crowd = vec![Crowd::default(); slot(self.scenario.end())];
        for log in logs {
            let Some(admitted) = log.admitted() else { continue };
            let (viewer, link) = (population.viewers[log.viewer()], population.link(log.viewer()));
            let camera = &population.spec(viewer.call).camera;
            let base = match population.scenario.cluster.floor {
                Floor::Base => camera.base_rate(),
                Floor::Low => camera.base_rate() + camera.level_rates()[0] * LOW_FLOOR_SHARE,
            };
            let had_to_wait = log.notes().first().is_some_and(|&(at, _)| at < admitted);
            let asked = if had_to_wait { admitted } else { viewer.join };
            (slot(asked)..slot(viewer.leave)).for_each(|slot| self.crowd[slot].seated += 1);
            for slot in slot(admitted)..slot(viewer.leave) {
                self.crowd[slot].links += link.rate.at(Time(slot as i64 * Crowd::SPAN.0)).0;
                self.crowd[slot].bases += base;
            }
        }
    }
}
