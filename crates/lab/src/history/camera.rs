//! What one call's camera made, sent and was told, and what became of its recording.

use std::collections::BTreeSet;
use std::ops::Range;

use panorelay_proto::unit;
use panorelay_proto::unit::{Frame, Header, Level, TakeId, Track, Unit, UnitId};
use panorelay_proto::units::{Rate, Time, TimeDelta};
use panorelay_reader::Finding;
use serde::{Deserialize, Serialize};

use super::ByteSeries;
use crate::population::Population;

/// The log of one call's camera and recording.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CameraLog {
    /// The call's number.
    pub call: usize,
    /// Which of the scenario's `[[calls]]` it is one of.
    pub group: usize,
    /// How many viewers the call has at a time.
    pub slots: usize,
    /// The uplink's RTT at the start, when nothing is queued.
    pub rtt: TimeDelta,
    /// Each later change of route, with the RTT from then on.
    pub reroutes: Vec<(Time, TimeDelta)>,
    /// The extra delay in the direction of the media, which moves evenly from each of these to the next.
    #[serde(default)]
    pub wander: Vec<(Time, TimeDelta)>,
    /// The uplink's true rate, from each moment on.
    pub uplink: Vec<(Time, Rate)>,
    /// All that the camera made.
    pub takes: Vec<TakeLog>,
    /// The bytes that the camera offered its uplink.
    pub sent: ByteSeries,
    /// The camera's homes, from each moment on.
    pub homes: Vec<(Time, Vec<usize>)>,
    /// When it was told that the cluster has no room for it.
    #[serde(default)]
    pub refused: Vec<Time>,
    /// When the camera found two disks to hold which frames, before the catalog had them.
    #[serde(default)]
    pub held: Vec<(Time, TakeId, Range<Frame>)>,
    /// What the camera was told is saved.
    pub saved: Vec<Saved>,
    /// When which relay's disk was seen to have synced which unit.
    pub synced: Vec<(Time, usize, Kept)>,
    /// When the archive got which unit.
    #[serde(default)]
    pub archived: Vec<(Time, Kept)>,
    /// The recording as it was read afterwards. Without one, every saved frame counts as lost.
    pub read_back: Option<ReadBack>,
}

/// All that a camera made in one take.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TakeLog {
    /// Its number.
    pub take: TakeId,
    /// When each frame was captured, by frame number.
    pub captured: Vec<Time>,
    /// Each frame's units, by frame number and then by track.
    pub units: Vec<Vec<Made>>,
    /// The units of the camera's own stream, by frame number.
    #[serde(default)]
    pub originals: Vec<Made>,
}

/// A unit as it was made: frames back to its parent (0 for a keyframe), size and checksum.
/// The size is 0 where there is no unit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Made(pub u32, pub u32, pub u32);

impl Made {
    /// From a unit's frame, parent, size and checksum.
    pub fn new(frame: Frame, parent: Option<Frame>, size: u32, checksum: u32) -> Self {
        Self(parent.map_or(0, |parent| frame.wrapping_sub(parent)), size, checksum)
    }

    /// The parent of this unit, given its own frame.
    pub fn parent(self, frame: Frame) -> Option<Frame> {
        frame.checked_sub(self.0).filter(|&parent| parent < frame)
    }
}

/// The camera came to count some frames as saved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Saved {
    /// When the camera counted them.
    pub at: Time,
    /// Their take.
    pub take: TakeId,
    /// The frames.
    pub frames: Range<Frame>,
    /// The level that their tiles are said to have; none for the base and the sound alone.
    #[serde(default = "top_level")]
    pub level: Option<Level>,
    /// The relays said to hold them.
    pub holders: [usize; 2],
}

fn top_level() -> Option<Level> {
    Some(Level::Top)
}

/// A unit found on a disk or in a recording.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kept(pub TakeId, pub Track, pub Frame, pub Made);

impl Kept {
    /// A unit known by its header alone.
    pub fn of_header(header: &Header) -> Self {
        let made = Made::new(header.frame, header.parent, header.size, header.checksum);
        Self(header.take, header.track, header.frame, made)
    }

    /// A unit with its checksum computed anew, if it has a payload.
    pub fn of(Unit { header, bytes }: &Unit) -> Self {
        let checksum = if bytes.is_empty() { header.checksum } else { unit::checksum(bytes) };
        Self::of_header(&Header { checksum, ..*header })
    }
}

/// A recording, read through the cluster after the run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReadBack {
    /// When the recording was read. A relay whose fault had not ended by then was down.
    pub at: Time,
    /// The units, in the order in which they came.
    pub units: Vec<Kept>,
    /// The units of earlier frames that came with frames just after a change of level.
    #[serde(default)]
    pub ancestors: Vec<Kept>,
}

impl ReadBack {
    /// The frames that it gave.
    pub fn frames(&self) -> BTreeSet<(TakeId, Frame)> {
        self.units.iter().map(|&Kept(take, _, frame, _)| (take, frame)).collect()
    }

    /// Notes the units of a frame that was read.
    pub fn add(&mut self, finding: &Finding) {
        if let Finding::Frame { frame, .. } = finding {
            let (ancestors, own) = frame.split();
            self.ancestors.extend(ancestors.iter().map(|unit| Kept::of(unit)));
            self.units.extend(own.iter().map(|unit| Kept::of(unit)));
        }
    }
}

impl CameraLog {
    /// An empty log for a call of the population.
    pub fn new(population: &Population, call: usize) -> Self {
        let crate::population::Call { group, slots, start, .. } = population.calls[call];
        let link = population.uplink(call);
        let stay = [start, population.scenario.end()];
        let uplink = link.rate.steps(stay);
        Self {
            call,
            group,
            slots,
            rtt: link.rtt,
            wander: link.wander_draws(stay),
            reroutes: link.reroutes,
            uplink,
            ..Self::default()
        }
    }

    /// Logs a unit of a frame that was truly captured at `captured`.
    pub fn made(&mut self, captured: Time, header: &Header) {
        if self.takes.last().is_none_or(|take| take.take != header.take) {
            self.takes.push(TakeLog { take: header.take, ..TakeLog::default() });
        }
        let last = self.takes.len() - 1;
        let (take, frame) = (&mut self.takes[last], header.frame as usize);
        if take.captured.len() <= frame {
            let tracks = take.units.last().map_or(0, Vec::len);
            take.captured.resize(frame + 1, captured);
            take.units.resize_with(frame + 1, || Vec::with_capacity(tracks));
        }
        let (units, index) = match header.track {
            Track::ORIGINAL => (&mut take.originals, frame),
            track => (&mut take.units[frame], track.index()),
        };
        units.resize(units.len().max(index + 1), Made::default());
        units[index] = Kept::of_header(header).3;
    }

    /// Logs a change of the camera's homes.
    pub fn uses(&mut self, now: Time, homes: &[usize]) {
        if self.homes.last().is_none_or(|(_, last)| last != homes) {
            self.homes.push((now, homes.to_vec()));
        }
    }

    /// A take's log.
    pub fn take(&self, take: TakeId) -> Option<&TakeLog> {
        self.takes.iter().find(|log| log.take == take)
    }

    /// A unit as the camera made it, if it did.
    pub fn unit(&self, take: TakeId, UnitId { track, frame }: UnitId) -> Option<Made> {
        let made = match track {
            Track::ORIGINAL => self.take(take)?.originals.get(frame as usize)?,
            _ => self.take(take)?.units.get(frame as usize)?.get(track.index())?,
        };
        Some(*made).filter(|made| made.1 > 0)
    }

    /// When a frame was captured, if it was.
    pub fn captured(&self, take: TakeId, frame: Frame) -> Option<Time> {
        self.take(take)?.captured.get(frame as usize).copied()
    }
}
