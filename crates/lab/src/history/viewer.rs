//! One viewer's history, laid out for the judge and for readers in other languages.

use panorelay_proto::unit::{Frame, TakeId, Track};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use serde::{Deserialize, Serialize};

use super::voices::HeardVoices;

/// All that is true of one viewer, and all that it saw. Every list is in order of time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ViewerHistory {
    /// Its number in the population.
    pub viewer: usize,
    /// Its call's number.
    pub call: usize,
    /// Its cohort's number.
    pub cohort: usize,
    /// When it first asked to join.
    pub join: Time,
    /// When it left by the script, or the run ended.
    pub leave: Time,
    /// Its viewport's width and height.
    pub fov_deg: [f32; 2],
    /// Its link's RTT at its join, when nothing is queued.
    pub rtt: TimeDelta,
    /// Each later change of route, with the RTT from then on.
    pub reroutes: Vec<(Time, TimeDelta)>,
    /// The extra delay in the direction of the media, which moves evenly from each of these to the next.
    #[serde(default)]
    pub wander: Vec<(Time, TimeDelta)>,
    /// The number of the link that it shares with others, if it does.
    pub shared_link: Option<usize>,
    /// Its true yaw and pitch in hundredths of a degree, each [`Self::GAZE_STEP`] from `join`.
    pub gaze: Vec<[i16; 2]>,
    /// When each of its turns in a storm began and ended.
    pub storms: Vec<[Time; 2]>,
    /// Its link's true rate, from each moment on.
    pub link: Vec<(Time, Rate)>,
    /// Its admissions, refusals and changes of relay.
    pub notes: Vec<(Time, Note)>,
    /// Every unit that arrived whole.
    pub received: Vec<Received>,
    /// Every frame displayed.
    pub shown: Vec<Shown>,
    /// What it heard of others' voices.
    #[serde(default)]
    pub voices: HeardVoices,
    /// How many reports it sent after the warm-up.
    pub reports: u64,
    /// How many packets for it entered its link after the warm-up.
    pub packets: u64,
    /// How many of those packets a queue or a policer dropped.
    pub overflowed: u64,
    /// Only to explain late turns: what its relay took the link's rate to be.
    pub estimates: Vec<(Time, Rate)>,
    /// Only to explain late turns: how its link fared in each [`Strain::SPAN`] of trouble.
    pub strains: Vec<Strain>,
}

impl ViewerHistory {
    /// The gaze is kept, and judged, this finely.
    pub const GAZE_STEP: TimeDelta = TimeDelta::ms(5);
}

/// A change in a viewer's relation to the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Note {
    /// From now on the viewer asks to join at this relay, or has it as its edge.
    Relay(usize),
    /// From now on it has this relay as its standby, or is dialling it for that.
    Standby(usize),
    /// This relay has accepted its ticket.
    Welcome(usize),
    /// A relay admitted the viewer.
    Admitted,
    /// A relay refused the viewer. After an admission, that is an eviction.
    Refused,
    /// The cluster put the viewer out, or it gave up.
    Dropped,
}

/// A unit that arrived whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Received {
    /// When its last byte came.
    pub at: Time,
    /// Its take.
    pub take: TakeId,
    /// Its track.
    pub track: Track,
    /// Its frame.
    pub frame: Frame,
    /// The frame it is predicted from; none for a keyframe.
    pub parent: Option<Frame>,
    /// How many bytes it has.
    pub size: u32,
    /// The CRC-32C of the bytes that came.
    pub checksum: u32,
}

/// A frame as it was displayed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shown {
    /// When the frame was displayed.
    pub at: Time,
    /// Its take.
    pub take: TakeId,
    /// The source frame that it claims to be.
    pub frame: Frame,
    /// The track and frame of each unit in it. A tile without one shows the base.
    pub units: Vec<(Track, Frame)>,
}

/// A link's queueing and loss over one short interval.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Strain {
    /// When the interval began.
    pub at: Time,
    /// The longest that a packet waited in the queue.
    pub wait: TimeDelta,
    /// Packets that found the buffer full.
    pub overflowed: u32,
    /// Packets lost on the way.
    pub lost: u32,
}

impl Strain {
    /// The length of an interval.
    pub const SPAN: TimeDelta = TimeDelta::ms(50);
}
