//! The report's figures of turn-to-sharp, and its causes of lateness.

use panorelay_proto::units::TimeDelta;
use serde::{Deserialize, Serialize};

/// A turn that takes longer to become sharp is late.
pub const IN_TIME: TimeDelta = TimeDelta::ms(150);
/// The time that is counted for a turn that never became sharp.
pub const NEVER_SHARP: TimeDelta = TimeDelta::ms(9999);

/// Turn-to-sharp for each kind of turn.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Turns {
    /// Every turn.
    pub all: Figures,
    /// The turns that covered 60 degrees in 500 ms.
    pub large: Figures,
    /// The turns made in a storm.
    pub storm: Figures,
    /// With footage, the figures above ask for 2 dB more than the H.264 rival. These ask for no more than it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub matching_rival: Option<MatchingRival>,
    /// The share of turns whose rate lay outside those that rivals were made for. The nearest stood in.
    pub beyond_rivals: f64,
    /// The shares of turns that were owed the low, middle and top level.
    pub owed_levels: [f64; 3],
    /// By the level that was owed.
    pub by_owed_level: ByLevel<Figures>,
    /// By what the link did nearby.
    pub by_link: ByTrend<Figures>,
}

/// Turn-to-sharp on real footage, where sharp is no worse than the H.264 rival.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct MatchingRival {
    /// Every turn.
    pub all: Figures,
    /// The turns that covered 60 degrees in 500 ms.
    pub large: Figures,
    /// The turns made in a storm.
    pub storm: Figures,
}

/// Turn-to-sharp of some turns. All zero if there were none.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Figures {
    /// How many turns there were.
    pub count: u64,
    /// The share that were in time.
    pub within_150ms: f64,
    /// The median.
    pub p50_ms: u64,
    /// The slowest 1% took this long or longer.
    pub p99_ms: u64,
}

/// Something for each level.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct ByLevel<T> {
    /// The low one.
    pub low: T,
    /// The middle one.
    pub middle: T,
    /// The top one.
    pub top: T,
}

impl<T> From<[T; 3]> for ByLevel<T> {
    fn from([low, middle, top]: [T; 3]) -> Self {
        Self { low, middle, top }
    }
}

/// What a link did from 2 s before a turn to 0.5 s after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trend {
    /// It neither fell nor rose.
    Steady,
    /// It lost over a fifth of its rate.
    Fell,
    /// It gained over a quarter, and did not also fall.
    Rose,
}

/// Something for each [`Trend`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct ByTrend<T> {
    /// For [`Trend::Steady`].
    pub steady: T,
    /// For [`Trend::Fell`].
    pub fell: T,
    /// For [`Trend::Rose`].
    pub rose: T,
}

impl<T> From<[T; 3]> for ByTrend<T> {
    fn from([steady, fell, rose]: [T; 3]) -> Self {
        Self { steady, fell, rose }
    }
}

/// The late turns of one cause.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Late {
    /// Why they were late.
    pub cause: Cause,
    /// How many turns were late for this cause.
    pub count: u64,
    /// Their share of all turns, late or not.
    pub share_of_turns: f64,
    /// Their median turn-to-sharp.
    pub p50_ms: u64,
    /// How many, by the level owed.
    pub by_owed_level: ByLevel<u64>,
    /// How many, by what the link did nearby.
    pub by_link: ByTrend<u64>,
    /// A few to look into with `panorelay check --viewer`.
    pub examples: Vec<Example>,
}

/// One turn of a stored viewer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Example {
    /// The viewer's number.
    pub viewer: usize,
    /// When the turn's clock started.
    pub at_ms: i64,
}

/// Why a turn was late. The first that fits is named.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// A relay that it depended on had just failed.
    Fault,
    /// Its first picture was under a second old.
    Joining,
    /// With footage: not even the top level would have been sharp.
    NoLevel,
    /// The base and the focus at the owed level did not fit 90% of the link.
    ThinLink,
    /// Packets waited 100 ms in the link's buffer, or overflowed it.
    Queue,
    /// The viewers' links added up to more than the relays' egress.
    Overload,
    /// The relay's estimate was under three quarters of the true rate.
    Estimate,
    /// The whole focus had been at a lower level than was owed.
    Level,
    /// A packet was lost, and a tile's units were overtaken or interrupted.
    Loss,
    /// The link was full, while the focus was fed a higher level than was owed.
    HighLevel,
    /// The link was full, and the tile's chain had not all come.
    ChainBytes,
    /// The link had room, and the tile had only just entered the focus.
    Prediction,
    /// The link had room, and the tile had long been in the focus.
    HeldBack,
}

impl Cause {
    /// The cause in a few words.
    pub fn meaning(self) -> &'static str {
        match self {
            Self::Fault => "a relay had just failed",
            Self::Joining => "the viewer had just joined",
            Self::NoLevel => "no level is good enough",
            Self::ThinLink => "link too thin for the focus",
            Self::Queue => "queue in the link",
            Self::Overload => "relays short of egress",
            Self::Estimate => "rate estimate too low",
            Self::Level => "change of level",
            Self::Loss => "packet loss",
            Self::HighLevel => "higher level filled the link",
            Self::ChainBytes => "chain bytes filled the link",
            Self::Prediction => "wrong prediction",
            Self::HeldBack => "not sent, with room to spare",
        }
    }
}
