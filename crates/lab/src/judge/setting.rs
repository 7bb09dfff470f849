//! What the judging of all viewers has in common: rates, geometry, faults and waivers.

use std::borrow::Cow;
use std::sync::Arc;

use panorelay_proto::units::{Rate, Time, TimeDelta};

use super::pictures::Grade;
use super::room::{egress, relays_up};
use super::scoring::Scoring;
use super::sight::Sights;
use crate::history::{CameraLog, Crowd, Note, Run, Struck, ViewerHistory};
use crate::scenario::{Camera, Cohort};

/// Guards are suspended for this long after a fault.
pub const AFTER_FAULT: TimeDelta = TimeDelta::ms(2000);
/// A level is owed if the base and a usual focus at that level fit this share of the link, in
/// percent.
pub const OWED_PERCENT: i64 = 70;
/// A focus that touches more tiles than usual must fit this share.
pub const CROWDED_PERCENT: i64 = 90;

/// One cohort and the camera that it watches.
#[derive(Clone)]
pub struct Setting<'a> {
    pub camera: &'a Camera,
    pub cohort: &'a Cohort,
    pub sights: Arc<Sights>,
    pub base: Rate,
    /// Each viewer's budget. No more is asked of it than of a link of that rate.
    pub budget: Rate,
    /// One tile's nominal rate at each grade.
    pub tile_rates: [Rate; 4],
    /// How views are scored, if the camera plays footage.
    pub scoring: Option<Scoring<'a>>,
}

impl Setting<'_> {
    /// Whether sharpness is defined. With footage it takes an H.264 rival.
    pub fn defines_sharp(&self) -> bool {
        self.scoring.as_ref().is_none_or(|scoring| !scoring.h264().all().is_empty())
    }

    /// The nominal rate of the base and so many tiles.
    pub fn nominal(&self, tiles: usize, grade: Grade) -> Rate {
        self.base + Rate(self.tile_rates[usize::from(grade)].0 * tiles as i64)
    }

    /// Whether the base and so many tiles fit a share of a link.
    pub fn fits(&self, tiles: usize, grade: Grade, percent: i64, link: Rate) -> bool {
        self.nominal(tiles, grade).0 * 100 <= link.0 * percent
    }

    /// The grade owed on a link of this lowest rate, with so many tiles in the focus.
    pub fn owed(&self, link: Rate, in_focus: usize) -> Grade {
        let fits = |&grade: &Grade| {
            self.fits(self.sights.most_in_focus, grade, OWED_PERCENT, link)
                && self.fits(in_focus, grade, CROWDED_PERCENT, link)
        };
        [3, 2].into_iter().find(fits).unwrap_or(1)
    }
}

/// The best grade that can be asked of a camera with an uplink of this rate: the uplink's level.
///
/// It is the top level if the uplink carries every track. Otherwise the highest level at which the base
/// and the whole sphere, at that level and those below, fit 70% of it; at least the low level.
pub fn uplink_grade(camera: &Camera, uplink: Rate) -> Grade {
    let [low, middle, top] = camera.level_rates();
    let up_to_middle = camera.base_rate() + low + middle;
    if uplink >= up_to_middle + top {
        3
    } else if up_to_middle.0 * 100 <= uplink.0 * OWED_PERCENT {
        2
    } else {
        1
    }
}

/// The lowest rate of a camera's uplink in a period, outages aside.
pub fn lowest_uplink(camera: &CameraLog, [from, to]: [Time; 2]) -> Rate {
    let first = camera.uplink.partition_point(|&(at, _)| at <= from).saturating_sub(1);
    let last = camera.uplink.partition_point(|&(at, _)| at <= to).max(first + 1);
    let rates = camera.uplink.iter().take(last).skip(first).map(|&(_, rate)| rate);
    rates.filter(|&rate| rate > Rate::ZERO).min().unwrap_or(Rate::UNLIMITED)
}

/// A run, made ready for its viewers to be judged side by side.
pub struct PreparedRun<'a> {
    pub run: &'a Run,
    /// One for each cohort.
    pub settings: Vec<Setting<'a>>,
    /// Whether the links added up to more than the egress, in each [`Crowd::SPAN`].
    overloaded: Vec<bool>,
}

impl<'a> PreparedRun<'a> {
    pub fn new(run: &'a Run) -> Self {
        let mut settings: Vec<Setting> = Vec::new();
        for (calls, cohort) in run.scenario.cohorts() {
            let (camera, layout) = (&calls.camera, calls.camera.layout());
            let alike = |other: &&Setting| {
                other.camera.layout() == layout && other.cohort.fov_deg == cohort.fov_deg
            };
            let known = settings.iter().find(alike).map(|other| other.sights.clone());
            let sights = known.unwrap_or_else(|| {
                Arc::new(Sights::new(layout, cohort.fov_deg.map(|deg| deg.low as f32)))
            });
            let tile = |rate: Rate| Rate(rate.0 / layout.tile_count() as i64);
            let [low, middle, top] = camera.level_rates().map(tile);
            let (base, tile_rates) = (camera.base_rate(), [Rate::ZERO, low, middle, top]);
            let scoring = Scoring::new(camera, sights.fov_deg);
            let budget = calls.budget(cohort).unwrap_or(Rate::UNLIMITED);
            settings.push(Setting { camera, cohort, sights, base, budget, tile_rates, scoring });
        }
        let over = |(slot, crowd): (usize, &Crowd)| {
            crowd.links > egress(run, relays_up(run, Time(slot as i64 * Crowd::SPAN.0)).count())
        };
        Self { run, settings, overloaded: run.crowd.iter().enumerate().map(over).collect() }
    }

    /// A viewer's setting: its cohort's, with the geometry of its own field of view.
    pub fn setting(&self, history: &ViewerHistory) -> Cow<'_, Setting<'a>> {
        let setting = &self.settings[history.cohort];
        if setting.sights.fov_deg == history.fov_deg {
            return Cow::Borrowed(setting);
        }
        let sights = Arc::new(Sights::new(setting.camera.layout(), history.fov_deg));
        let scoring = Scoring::new(setting.camera, history.fov_deg);
        Cow::Owned(Setting { sights, scoring, ..setting.clone() })
    }

    /// Whether the viewers' links add up to more than the egress of the relays that are up.
    pub fn is_overloaded(&self, at: Time) -> bool {
        self.overloaded.get((at.0 / Crowd::SPAN.0) as usize).is_some_and(|&over| over)
    }

    /// The faults on a relay that a viewer, its call or its recording used, by their index.
    pub fn faults_touching(&self, history: &ViewerHistory) -> Vec<usize> {
        let relays = history.notes.iter().filter_map(|&(at, note)| match note {
            Note::Relay(relay) => Some((at, relay)),
            _ => None,
        });
        let touches = |fault: &Struck| {
            let then = relays.clone().take_while(|&(at, _)| at <= fault.at).last();
            let soon = relays.clone().filter(|&(at, _)| follows(fault, [at, at]));
            then.into_iter().chain(soon).any(|(_, relay)| relay == fault.relay)
                || call_used(&self.run.cameras[history.call], fault)
        };
        let faults = self.run.faults.iter().enumerate();
        faults.filter(|(_, fault)| touches(fault)).map(|(index, _)| index).collect()
    }

    /// Whether any of a period lies in the grace period after one of these faults.
    pub fn excuses(&self, faults: &[usize], period: [Time; 2]) -> bool {
        faults.iter().any(|&index| follows(&self.run.faults[index], period))
    }
}

/// Whether any of a period lies in the grace period after any fault.
pub fn follows(fault: &Struck, [from, to]: [Time; 2]) -> bool {
    fault.at <= to && from < fault.at + AFTER_FAULT
}

/// Whether a fault struck one of a call's homes, or a holder of its recording.
pub fn call_used(camera: &CameraLog, fault: &Struck) -> bool {
    let homes = camera.homes.iter().take_while(|(at, _)| *at <= fault.at).last();
    let saved = camera.saved[..camera.saved.partition_point(|saved| saved.at <= fault.at)].last();
    homes.is_some_and(|(_, homes)| homes.contains(&fault.relay))
        || saved.is_some_and(|saved| saved.holders.contains(&fault.relay))
}
