//! A scenario file: the cluster, the calls, their audiences, and the storms and faults.
//!
//! `docs/dev/measuring.md` has an example.

mod audience;
mod check;
mod clip;
mod faults;
mod footage;
mod values;

use std::path::Path;
use std::sync::Arc;

use panorelay_proto::sphere::{Layout, Projection};
use panorelay_proto::units::{Rate, Time, TimeDelta};
pub use panorelay_relay::admission::Floor;
use serde::{Deserialize, Serialize};

pub use self::audience::{Cohort, Delay, Head, Link, Model, TurnCurve};
pub use self::clip::LoadedClip;
pub use self::faults::{CatalogFault, CatalogFaultKind, Fault, FaultKind};
pub use self::values::{Range, Record, Target};
use crate::source::{Footage, Motion};

/// What is wrong with a scenario or its traces, in one line.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadInput(pub String);

/// The moment so many seconds into a run. Every run starts at `Time(0)`.
pub fn moment(secs: f64) -> Time {
    Time((secs * 1e6).round() as i64)
}

/// One whole run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// The name that heads the report.
    pub name: String,
    /// The seed from which every random draw follows.
    #[serde(default = "first_seed")]
    pub seed: u64,
    /// How long the run lasts.
    pub duration_s: f64,
    /// Promises are judged from the start, figures from here.
    #[serde(default)]
    pub warmup_s: f64,
    /// The relays.
    #[serde(default)]
    pub cluster: Cluster,
    /// Groups of like calls.
    pub calls: Vec<Calls>,
    /// Storms and faults.
    #[serde(default)]
    pub events: Vec<Event>,
}

fn first_seed() -> u64 {
    1
}

impl Scenario {
    /// Reads and checks a file.
    pub fn load(path: &Path) -> Result<Self, BadInput> {
        let blame = |why: &dyn std::fmt::Display| BadInput(format!("{}: {why}", path.display()));
        let text = std::fs::read_to_string(path).map_err(|error| blame(&error))?;
        Self::parse(&text).map_err(|error| blame(&error))
    }

    /// Reads and checks a file's text.
    pub fn parse(text: &str) -> Result<Self, BadInput> {
        let scenario: Self = toml::from_str(text).map_err(|error| {
            let before = text.bytes().take(error.span().map_or(0, |span| span.start));
            let line = 1 + before.filter(|&byte| byte == b'\n').count();
            BadInput(format!("line {line}: {}", error.message().trim().replace('\n', "; ")))
        })?;
        scenario.check()?;
        Ok(scenario)
    }

    /// When figures begin to count.
    pub fn warm(&self) -> Time {
        moment(self.warmup_s)
    }

    /// When the run ends.
    pub fn end(&self) -> Time {
        moment(self.duration_s)
    }

    /// Every cohort with the calls it watches, in the order of their numbers.
    pub fn cohorts(&self) -> impl Iterator<Item = (&Calls, &Cohort)> {
        self.calls.iter().flat_map(|calls| calls.audience.iter().map(move |cohort| (calls, cohort)))
    }

    /// Every storm with its moment, in the file's order.
    pub fn storms(&self) -> impl Iterator<Item = (Time, &Storm)> {
        self.events.iter().filter_map(|event| Some((moment(event.at_s), event.storm.as_ref()?)))
    }

    /// Every fault with its moment, in the file's order.
    pub fn faults(&self) -> impl Iterator<Item = (Time, &Fault)> {
        self.events.iter().filter_map(|event| Some((moment(event.at_s), event.fault.as_ref()?)))
    }

    /// Every fault of the catalog's store with its period, in the file's order.
    pub fn catalog_faults(&self) -> impl Iterator<Item = (std::ops::Range<Time>, &CatalogFault)> {
        let faults = self.events.iter().filter_map(|it| Some((it.at_s, it.catalog.as_ref()?)));
        faults.map(|(at_s, fault)| (moment(at_s)..moment(at_s + fault.for_s), fault))
    }
}

/// The relays, all alike.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Cluster {
    /// How many relays there are.
    pub relays: usize,
    /// How many shards each relay has.
    pub threads: usize,
    /// Each relay's limit, traffic to other relays included.
    pub egress_mbps: f64,
    /// What admission keeps for every viewer.
    pub floor: Floor,
    /// Relays, cameras and viewers are dealt out in turn to so many regions.
    pub regions: usize,
    /// What a round trip between two regions adds.
    pub region_rtt_ms: f64,
    /// The relays of each region are dealt out in turn to so many zones.
    pub zones: usize,
    /// In a simulation, the [`Link::wander_ms`] of the path from each zone to each other.
    pub wander_ms: f64,
    /// In a simulation, how fast each thread's core is, where 1 is an AMD EPYC's. Without it, work
    /// takes no time.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub core_speed: Option<f64>,
}

impl Cluster {
    /// The number of a relay's zone. No two regions share one.
    pub fn zone_of(&self, relay: usize) -> usize {
        relay % (self.regions * self.zones)
    }
}

impl Target {
    /// The relays that it names, given a call's homes by their rank, and each viewer's edge.
    ///
    /// A home that its call does not have yet is taken to be the busiest relay.
    pub fn aim(
        self,
        cluster: &Cluster,
        home: impl Fn(usize, usize) -> Option<usize>,
        edges: impl Iterator<Item = usize>,
    ) -> Vec<usize> {
        let relays = 0..cluster.relays;
        let named = match self {
            Self::Index(index) => Some(index),
            Self::Ingest(call) => home(call, 0),
            Self::Recorder(call) => home(call, 1),
            Self::Busiest => None,
            Self::Zone(zone) => return relays.filter(|&it| cluster.zone_of(it) == zone).collect(),
            Self::Region(region) => return relays.skip(region).step_by(cluster.regions).collect(),
            Self::Homes(call) => return (0..2).filter_map(|rank| home(call, rank)).collect(),
        };
        let relay = named.unwrap_or_else(|| {
            let mut viewers = std::collections::BTreeMap::<usize, usize>::new();
            edges.for_each(|edge| *viewers.entry(edge).or_default() += 1);
            viewers.into_iter().rev().max_by_key(|&(_, count)| count).map_or(0, |(relay, _)| relay)
        });
        vec![relay]
    }
}

impl Default for Cluster {
    fn default() -> Self {
        Self {
            relays: 4,
            threads: 2,
            egress_mbps: 2000.0,
            floor: Floor::Base,
            regions: 1,
            region_rtt_ms: 80.0,
            zones: 1,
            wander_ms: 0.0,
            core_speed: None,
        }
    }
}

/// A group of like calls.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Calls {
    /// How many calls there are in the group.
    pub count: usize,
    /// How many viewers each has at a time.
    pub viewers: Range,
    /// The exponent that skews `viewers` toward its low end; uniform without it.
    pub viewers_zipf: Option<f64>,
    /// Whether they are recorded, and at which level.
    pub record: Record,
    /// When their cameras start.
    pub start_s: f64,
    /// Viewers arrive over so long from then.
    pub join_over_s: f64,
    /// After so long a viewer leaves and a new one joins; all stay without it.
    pub stay_s: Option<Range>,
    /// How many of each call's viewers talk all the time.
    pub voices: usize,
    /// Each viewer's budget.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_mbps: Option<f64>,
    /// Each call's camera.
    pub camera: Camera,
    /// The kinds of viewer.
    pub audience: Vec<Cohort>,
}

impl Calls {
    /// The budget of each viewer in one of its cohorts, if there is any.
    pub fn budget(&self, cohort: &Cohort) -> Option<Rate> {
        self.max_mbps.into_iter().chain(cohort.max_mbps).map(Rate::mbps).min()
    }
}

impl Default for Calls {
    fn default() -> Self {
        Self {
            count: 1,
            viewers: Range::exactly(4.0),
            viewers_zipf: None,
            record: Record::Off,
            start_s: 0.0,
            join_over_s: 3.0,
            stay_s: None,
            voices: 0,
            max_mbps: None,
            camera: Camera::default(),
            audience: vec![Cohort::default()],
        }
    }
}

/// A camera: synthetic, unless it names footage.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Camera {
    /// How the sphere is flattened.
    pub projection: Projection,
    /// Tiles across and down.
    pub grid: [u16; 2],
    /// Frames a second.
    pub fps: f64,
    /// The whole sphere's nominal rate at the top level.
    pub top_mbps: f64,
    /// The kind of footage.
    pub motion: Motion,
    /// The link that all of its connections share.
    pub uplink: Link,
    /// A clip under `--footage`, whose layout, frame rate and bitrates replace those given here.
    pub footage: Option<String>,
    /// That clip, once [`Scenario::load_footage`] has read it.
    #[serde(skip)]
    pub clip: Option<Arc<LoadedClip>>,
}

impl Default for Camera {
    fn default() -> Self {
        Self {
            projection: Projection::Erp,
            grid: [8, 4],
            fps: 30.0,
            top_mbps: 60.0,
            motion: Motion::Walk,
            uplink: Link::default(),
            footage: None,
            clip: None,
        }
    }
}

impl Camera {
    /// How its sphere is tiled.
    pub fn layout(&self) -> Layout {
        if let Some(clip) = &self.clip {
            return clip.footage.manifest.take.layout;
        }
        Layout::grid(self.projection, self.grid[0], self.grid[1])
    }

    /// What the synthetic source is to make.
    pub fn footage(&self) -> Footage {
        let top_rate = Rate::mbps(self.top_mbps);
        Footage { layout: self.layout(), fps: self.fps, top_rate, motion: self.motion }
    }

    /// The time from one frame to the next.
    pub fn frame_interval(&self) -> TimeDelta {
        TimeDelta::secs(1.0 / self.fps)
    }

    /// The base's nominal rate.
    pub fn base_rate(&self) -> Rate {
        if let Some(clip) = &self.clip {
            return clip.footage.manifest.base_rate;
        }
        Rate::mbps(self.top_mbps / 60.0)
    }

    /// The whole sphere's nominal rate at each level, lowest first.
    pub fn level_rates(&self) -> [Rate; 3] {
        if let Some(clip) = &self.clip {
            return clip.footage.manifest.level_rates;
        }
        [0.16, 0.373, 1.0].map(|share| Rate::mbps(self.top_mbps * share))
    }
}

/// A storm, a fault, or several at once.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Event {
    /// When the event happens.
    pub at_s: f64,
    /// Many heads turn.
    pub storm: Option<Storm>,
    /// A relay or a zone fails.
    pub fault: Option<Fault>,
    /// The store that holds the catalog fails.
    pub catalog: Option<CatalogFault>,
}

impl Event {
    /// A fault of a relay or a zone, and nothing else.
    pub fn of_fault(at_s: f64, fault: Fault) -> Self {
        Self { at_s, storm: None, fault: Some(fault), catalog: None }
    }
}

/// Many heads of one call turn to the same place.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Storm {
    /// The call's number.
    pub call: usize,
    /// The share of its viewers that turn.
    pub share: f64,
    /// The yaw that they turn to.
    pub yaw_deg: f32,
    /// The pitch that they turn to.
    pub pitch_deg: f32,
    /// They all arrive within so long of the event.
    pub within_ms: f64,
    /// They stay for so long.
    pub hold_s: f64,
    /// For how long before the event the guide points at the place.
    pub pointer_ms: u16,
    // Gives relays a warning of the turn; that gain was not measured apart. Off because a storm
    // without warning is the harder case. Turn it on to measure a guide's turns. See
    // journal/room.md.
    /// Whether it is a guide's "look here", which viewers hear of before their views turn.
    pub look_here: bool,
    /// Whether every viewer of the call also asks its guide a question at that moment.
    pub asks: bool,
}

impl Default for Storm {
    fn default() -> Self {
        Self {
            call: 0,
            share: 1.0,
            yaw_deg: 170.0,
            pitch_deg: 0.0,
            within_ms: 200.0,
            hold_s: 3.0,
            pointer_ms: 0,
            look_here: false,
            asks: false,
        }
    }
}
