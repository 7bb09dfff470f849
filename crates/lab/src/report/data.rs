//! The contents of `report.json`.

use panorelay_proto::units::{Rate, Time, TimeDelta};
use serde::{Deserialize, Serialize};

use super::guards::Guards;
use super::picture::{ByteUse, PictureQuality, SideBySide};
use super::turns::{Late, Turns};
use crate::histogram::Histogram;
use crate::scenario::FaultKind;

/// One run, judged.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Report {
    /// The scenario's name.
    pub name: String,
    /// The seed that was used.
    pub seed: u64,
    /// Which driver ran the scenario, with any baseline or overrides.
    pub driver: String,
    /// How long the run lasted.
    pub duration_s: f64,
    /// Whether the load driver ran too late for anything here to count.
    pub void: bool,
    /// How late the load driver sent its packets, at p99.
    pub driver_late_p99_ms: f64,
    /// How many viewers were admitted and refused.
    pub viewers: Viewers,
    /// Turn-to-sharp.
    pub turns: Turns,
    /// Turn-to-sharp in calls of up to 40 viewers.
    pub small_calls: Calls,
    /// Turn-to-sharp in calls of more than 40 viewers.
    pub large_calls: Calls,
    /// Why turns were late, the commonest cause first.
    pub late: Vec<Late>,
    /// Each `[[calls.audience]]` of the scenario.
    pub cohorts: Vec<Cohort>,
    /// Each measure of each guard, in the cohort where it is worst.
    pub guards: Guards,
    /// Broken promises.
    pub violations: Violations,
    /// The first few viewers to whom a promise was broken. Their histories are always stored.
    pub wronged: Vec<usize>,
    /// The longest that any viewer went without a newer frame.
    pub longest_freeze_ms: u64,
    /// Gaps of over 300 ms that no thin link or silent camera excuses: the near misses of a freeze.
    #[serde(default)]
    pub long_gaps: u64,
    /// What the eye sees.
    pub eye: Eye,
    /// With footage: viewport PSNR, and the gain over ordinary streams.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub picture: Option<PictureQuality>,
    /// With footage: what became of the bytes that viewers received.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bytes: Option<ByteUse>,
    /// How the viewers' links fared.
    pub links: Links,
    /// What each fault cost.
    pub faults: Vec<Fault>,
    /// The viewers' reports.
    pub gaze: Gaze,
    /// What viewers heard of each other.
    pub voices: Voices,
    /// What was asked of the cameras.
    pub camera: Camera,
    /// What the relays did, and used.
    pub cost: Cost,
    /// Turn-to-sharp of all, large and storm turns, to plot.
    #[serde(skip)]
    pub distribution: [Histogram; 3],
    /// One viewer, to plot.
    #[serde(skip)]
    pub sample: Option<Sample>,
    /// With footage: a view of each cohort beside its rival's, to show.
    #[serde(skip)]
    pub side_by_side: Vec<SideBySide>,
}

/// Viewers that were let in, and viewers that were turned away. One that tried again may be both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Viewers {
    /// How many were admitted.
    pub admitted: u64,
    /// How many were refused on asking to join.
    pub refused: u64,
}

/// The calls of one size.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Calls {
    /// Their turns.
    pub turns: Turns,
}

/// One kind of viewer.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Cohort {
    /// Where the scenario describes it.
    pub name: String,
    /// How many of its viewers were admitted and refused.
    pub viewers: Viewers,
    /// Its turns.
    pub turns: Turns,
    /// What its viewers' eyes see.
    pub eye: Eye,
    /// With footage: viewport PSNR, and the gain over ordinary streams.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub picture: Option<PictureQuality>,
    /// With footage: what became of the bytes that viewers received.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bytes: Option<ByteUse>,
    /// How its links fared.
    pub links: Links,
    /// Its guards.
    pub guards: Guards,
}

/// What the eye sees, from the warm-up and the first picture on, faults included.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Eye {
    /// The time by which pictures stayed beyond 1.5 frame intervals.
    pub stall_ms_per_min: f64,
    /// Whole viewports that fell to a lower level, for each minute with the head still.
    pub flicker_per_min: f64,
    /// The share of the viewport that showed only the base.
    pub bare: f64,
    /// The age of the picture on the screen, less propagation.
    pub mean_age_ms: f64,
}

/// How viewers' links fared after the warm-up.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Links {
    /// The share of packets to viewers that queues and policers dropped.
    pub congestion_loss: f64,
    /// The least that any viewer on a shared link received, over that link's mean.
    pub least_share: f64,
}

/// Counts that must all be 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violations {
    /// Displayed frames without their base.
    pub sphere: u64,
    /// Gaps of over 500 ms on a link that had twice the base's rate.
    pub freeze: u64,
    /// Displayed frames with parts of two source frames.
    pub mixed: u64,
    /// Tiles whose take and frame did not increase.
    pub order: u64,
    /// Displayed units with a bad checksum or an incomplete chain.
    pub corrupt: u64,
    /// Frames called saved before two relays had synced them.
    pub saved_early: u64,
    /// Saved frames that the recording does not give back.
    pub saved_lost: u64,
    /// Admitted viewers that were dropped or refused.
    pub evicted: u64,
}

impl Violations {
    /// Each count with its name.
    pub fn counts(&self) -> [(&'static str, u64); 8] {
        [
            ("sphere", self.sphere),
            ("freeze", self.freeze),
            ("mixed", self.mixed),
            ("order", self.order),
            ("corrupt", self.corrupt),
            ("saved_early", self.saved_early),
            ("saved_lost", self.saved_lost),
            ("evicted", self.evicted),
        ]
    }
}

/// What one fault cost the viewers that it touched.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Fault {
    /// When the fault began.
    pub at_s: f64,
    /// The kind of fault.
    pub kind: FaultKind,
    /// Which relay it struck.
    pub relay: usize,
    /// How many were watching through that relay, or in a call that used it.
    pub viewers: u64,
    /// Their longest gap between frames in the 2 s from then.
    pub longest_freeze_ms: u64,
    /// The worst stall of any viewer in the 3 s from then.
    pub stall_ms: u64,
    /// The longest that a viewer whose edge or standby it struck was without a second relay.
    pub new_standby_ms: u64,
    /// From the fault until the focus was sharp again, for the median viewer.
    pub sharp_again_p50_ms: u64,
    /// From the fault until the focus was sharp again, at p99.
    pub sharp_again_p99_ms: u64,
}

/// The viewers' reports.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Gaze {
    /// Reports a second, from all viewers together.
    pub updates_per_s: u64,
    /// From a report's sending to its use, less the link's delay, at p99.
    pub lag_p99_ms: f64,
}

/// The packets of voice that reached viewers, faults included.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Voices {
    /// How many.
    pub packets: u64,
    /// The share that never came, even as redundancy, and so would be concealed.
    pub missed: f64,
    /// The median time from speaker to viewer, propagation included.
    pub transit_p50_ms: u64,
    /// The time from speaker to viewer at p99, propagation included.
    pub transit_p99_ms: u64,
    /// The longest that any viewer waited for the next packet of a voice, even one that never came.
    pub longest_gap_ms: u64,
}

/// What was asked of the cameras.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Camera {
    /// Always 0, as the protocol has no such request. Other systems are compared by it.
    pub keyframe_requests: u64,
}

/// What the relays did, and used, after the warm-up.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Cost {
    /// The units that viewers received, without padding or duplicates.
    pub egress_gbit: f64,
    /// User and system time of all relay processes.
    pub relay_cpu_s: f64,
    /// `egress_gbit` over `relay_cpu_s`.
    pub gbit_per_core: f64,
    /// Seconds watched for each second of CPU.
    pub viewers_per_core: f64,
    /// The most resident memory that any one relay had.
    pub relay_peak_mib: u64,
    /// What relays sent each other, with headers. Only a simulation can tell.
    pub between_relays_mbps: Option<f64>,
    /// The part of that which went to another zone.
    pub between_zones_mbps: Option<f64>,
}

/// A sample's received rate is taken over this long, so that one keyframe makes no spike.
pub const RECEIVED_OVER: TimeDelta = TimeDelta::ms(250);

/// One viewer over time.
#[derive(Clone, Debug, PartialEq)]
pub struct Sample {
    /// Its number.
    pub viewer: usize,
    /// When it joined and left.
    pub stay: [Time; 2],
    /// Its link's true rate, from each moment on.
    pub link: Vec<(Time, Rate)>,
    /// Its relay's estimate of that.
    pub estimates: Vec<(Time, Rate)>,
    /// The rate at which units came, from each moment on.
    pub received: Vec<(Time, Rate)>,
    /// What it displayed.
    pub frames: Vec<SampleFrame>,
    /// When each turn's clock started, and its turn-to-sharp.
    pub turns: Vec<(Time, TimeDelta)>,
}

/// One displayed frame. A grade is 0 for the base, and 1 to 3 for the levels.
#[derive(Clone, Debug, PartialEq)]
pub struct SampleFrame {
    /// When it appeared and was replaced.
    pub period: [Time; 2],
    /// The true yaw and pitch.
    pub gaze_deg: [f64; 2],
    /// Each tile's grade.
    pub grades: Vec<u8>,
    /// The best grade that 95% of the focus shows.
    pub focus_grade: u8,
    /// The grade that is owed.
    pub owed_grade: u8,
}
