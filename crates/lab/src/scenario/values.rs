//! The values that a scenario may write in more than one way.

use fastrand::Rng;
use serde::{Deserialize, Serialize};

/// A number, or `[low, high]` to draw one from.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "WrittenRange", into = "WrittenRange")]
pub struct Range {
    /// The least.
    pub low: f64,
    /// The most.
    pub high: f64,
}

impl Range {
    /// A range of one value.
    pub const fn exactly(value: f64) -> Self {
        Self { low: value, high: value }
    }

    /// A uniform draw.
    pub fn draw(self, rng: &mut Rng) -> f64 {
        self.low + (self.high - self.low) * rng.f64()
    }
}

#[derive(Serialize, Deserialize)]
#[serde(untagged, expecting = "expected a number or [low, high]")]
enum WrittenRange {
    One(f64),
    Two([f64; 2]),
}

impl From<WrittenRange> for Range {
    fn from(written: WrittenRange) -> Self {
        match written {
            WrittenRange::One(value) => Self::exactly(value),
            WrittenRange::Two([low, high]) => Self { low, high },
        }
    }
}

impl From<Range> for WrittenRange {
    fn from(Range { low, high }: Range) -> Self {
        if low == high { Self::One(low) } else { Self::Two([low, high]) }
    }
}

/// Whether a call is recorded, and at which level.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "WrittenRecord", into = "WrittenRecord")]
pub enum Record {
    /// `false`: not at all.
    Off,
    /// `true`: at the top level.
    Top,
    /// `"fit"`: at the best whole level that the uplink carries.
    Fit,
}

impl Record {
    /// Whether anything is recorded.
    pub fn is_on(self) -> bool {
        self != Self::Off
    }
}

#[derive(Serialize, Deserialize)]
#[serde(untagged, expecting = r#"expected true, false or "fit""#)]
enum WrittenRecord {
    Flag(bool),
    Name(String),
}

impl TryFrom<WrittenRecord> for Record {
    type Error = &'static str;

    fn try_from(written: WrittenRecord) -> Result<Self, Self::Error> {
        match written {
            WrittenRecord::Flag(false) => Ok(Self::Off),
            WrittenRecord::Flag(true) => Ok(Self::Top),
            WrittenRecord::Name(name) if name == "fit" => Ok(Self::Fit),
            WrittenRecord::Name(_) => Err(r#"expected true, false or "fit""#),
        }
    }
}

impl From<Record> for WrittenRecord {
    fn from(record: Record) -> Self {
        match record {
            Record::Off => Self::Flag(false),
            Record::Top => Self::Flag(true),
            Record::Fit => Self::Name("fit".into()),
        }
    }
}

/// The relay that a fault strikes, found when it strikes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "WrittenTarget", into = "WrittenTarget")]
pub enum Target {
    /// The relay of this number.
    Index(usize),
    /// The one with the most viewers.
    #[default]
    Busiest,
    /// The home to which this call's camera sends all its tracks.
    Ingest(usize),
    /// The replica of this call's recording that is not its ingest.
    Recorder(usize),
    /// Every relay of the zone with this number.
    Zone(usize),
    /// Every relay of the region with this number.
    Region(usize),
    /// Both homes of this call.
    Homes(usize),
}

#[derive(Serialize, Deserialize)]
#[serde(untagged, expecting = "expected a relay's number or name")]
enum WrittenTarget {
    Index(usize),
    Name(String),
}

impl TryFrom<WrittenTarget> for Target {
    type Error = &'static str;

    fn try_from(written: WrittenTarget) -> Result<Self, Self::Error> {
        let name = match written {
            WrittenTarget::Index(index) => return Ok(Self::Index(index)),
            WrittenTarget::Name(name) => name,
        };
        match name.split_once(':').map(|(role, call)| (role, call.parse())) {
            None if name == "busiest" => Ok(Self::Busiest),
            Some(("ingest", Ok(call))) => Ok(Self::Ingest(call)),
            Some(("recorder", Ok(call))) => Ok(Self::Recorder(call)),
            Some(("zone", Ok(zone))) => Ok(Self::Zone(zone)),
            Some(("region", Ok(region))) => Ok(Self::Region(region)),
            Some(("homes", Ok(call))) => Ok(Self::Homes(call)),
            _ => Err(
                r#"expected a relay's number, "busiest", "ingest:CALL", "recorder:CALL", "homes:CALL", "zone:ZONE" or "region:REGION""#,
            ),
        }
    }
}

impl From<Target> for WrittenTarget {
    fn from(target: Target) -> Self {
        match target {
            Target::Index(index) => Self::Index(index),
            Target::Busiest => Self::Name("busiest".into()),
            Target::Ingest(call) => Self::Name(format!("ingest:{call}")),
            Target::Recorder(call) => Self::Name(format!("recorder:{call}")),
            Target::Zone(zone) => Self::Name(format!("zone:{zone}")),
            Target::Region(region) => Self::Name(format!("region:{region}")),
            Target::Homes(call) => Self::Name(format!("homes:{call}")),
        }
    }
}
