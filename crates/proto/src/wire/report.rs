//! Feedback from the receiver of media: packets' arrival times, and a viewer's state.

use std::ops::Range;

use smallvec::SmallVec;

use super::bytes::{Malformed, Reader, put, unzigzag, zigzag};
use crate::sphere::Gaze;
use crate::unit::{Frame, Level, TakeId, Track, UnitId};
use crate::units::{Rate, Time, TimeDelta};

/// When each of a run of media packets arrived, as in WebRTC's transport-wide congestion control
/// feedback (TWCC, RFC 8888). Consecutive runs overlap, so that losing one costs nothing.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct TransportFeedback {
    /// When this was sent, on the receiver's clock.
    pub sent: Time,
    /// The number of the first packet described.
    pub first: u64,
    /// The arrival time of each packet from `first` on; none if it has not come. The last one has
    /// come.
    pub times: SmallVec<[Option<Time>; 12]>,
}

impl TransportFeedback {
    /// The most packets in one run. It leaves room in a datagram for the rest of a report.
    pub const MAX_PACKETS: usize = 320;
    /// The resolution of arrival times on the wire. They are rounded down.
    pub const TICK: TimeDelta = TimeDelta(32);

    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        put(out, zigzag(self.sent.0));
        put(out, self.first);
        put(out, self.times.len() as u64);
        let mut before = self.sent.0.div_euclid(Self::TICK.0);
        for time in &self.times {
            let tick = time.map(|time| time.0.div_euclid(Self::TICK.0));
            put(out, tick.map_or(0, |tick| 1 + zigzag(tick - before)));
            before = tick.unwrap_or(before);
        }
    }

    pub(super) fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let (sent, first) = (Time(reader.signed()?), reader.unsigned()?);
        let count: usize = reader.unsigned()?;
        if count > Self::MAX_PACKETS {
            return Err(Malformed("count of arrivals"));
        }
        let mut tick = sent.0.div_euclid(Self::TICK.0);
        let mut times = SmallVec::from_elem(None, count);
        for time in times.as_mut_slice() {
            if let Some(step) = reader.unsigned::<u32>()?.checked_sub(1) {
                tick += unzigzag(step.into());
                *time = Some(Time(tick * Self::TICK.0));
            }
        }
        Ok(Self { sent, first, times })
    }
}

/// A viewer's whole state. Each report replaces the last, and goes no further than its shard.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Report {
    /// The arrival times of this connection's packets. Its `sent` orders reports.
    pub arrivals: TransportFeedback,
    /// Whether the viewer wants media here. If not, this relay is its standby.
    pub active: bool,
    /// Where the viewer is looking, and what its device can use.
    pub view: View,
    /// The viewer's playout deadline. None until it has had a first unit of the base.
    pub due: Option<Due>,
    /// Present from when the viewer turns to this relay until a heartbeat has answered it. In a report that
    /// is not active it is an offer, which the relay takes up if it thinks that the edge has died.
    pub start: Option<Start>,
}

/// A viewer's viewport: its direction, speed and size.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct View {
    /// When the gaze was sampled, on the viewer's clock.
    pub at: Time,
    /// Where the head pointed then.
    pub gaze: Gaze,
    /// How fast its yaw and pitch were changing, in degrees a second.
    pub velocity_deg_s: [f32; 2],
    /// The width and height of the viewport, in degrees.
    pub fov_deg: [u8; 2],
    /// What its device can use.
    pub limits: Limits,
    /// Where the present movement of the view will end, if the viewer knows.
    pub stop: Option<Stop>,
}

/// The end of a movement that the viewer itself animates, such as a fling's inertia.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Stop {
    /// Where the view will come to rest.
    pub gaze: Gaze,
    /// When the view will come to rest, on the viewer's clock.
    pub at: Time,
}

impl Stop {
    fn encode(self, sent: Time, out: &mut Vec<u8>) {
        put_degrees(out, [self.gaze.yaw_deg, self.gaze.pitch_deg]);
        put(out, zigzag((self.at - sent).0));
    }

    fn decode(sent: Time, reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let [yaw_deg, pitch_deg] = read_degrees(reader)?;
        Ok(Self { gaze: Gaze::new(yaw_deg, pitch_deg), at: sent + TimeDelta(reader.signed()?) })
    }
}

/// Writes a yaw and a pitch, or their rates of change, in hundredths of a degree.
fn put_degrees(out: &mut Vec<u8>, pair: [f32; 2]) {
    for degrees in pair {
        put(out, zigzag(((degrees * 100.0).round() as i32).into()));
    }
}

fn read_degrees(reader: &mut Reader<'_>) -> Result<[f32; 2], Malformed> {
    Ok([reader.signed()? as f32 / 100.0, reader.signed()? as f32 / 100.0])
}

/// What a viewer's device can use, so that its relay sends no more. In each, 0 means no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Limits {
    /// The most tracks of video that it can decode for one frame, the base included. With 1 it
    /// wants only the base and the sound, as a hidden tab does.
    pub decoders: u8,
    /// How many levels it is fast enough to decode, from the lowest up.
    pub levels: u8,
    /// The most detail that its window can show, in pixels for each degree, averaged across the
    /// view. Sent to a hundredth.
    pub pixels_per_deg: f32,
    /// Whether it can show [`Track::ORIGINAL`] in place of tiles.
    pub takes_original: bool,
}

impl Limits {
    /// The most tiles that it can decode beside the base.
    pub fn tiles(self) -> usize {
        usize::from(self.decoders).checked_sub(1).unwrap_or(usize::MAX)
    }

    /// The highest level that it can decode.
    pub fn highest_level(self) -> Level {
        let index = usize::from(self.levels).checked_sub(1);
        index.and_then(|it| Level::ALL.get(it).copied()).unwrap_or(Level::Top)
    }

    fn encode(self, out: &mut Vec<u8>) {
        out.push(self.decoders);
        out.push(self.levels);
        put(out, ((self.pixels_per_deg * 100.0).round() as u16).into());
    }

    fn decode(takes_original: bool, reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let (decoders, levels) = (reader.byte()?, reader.byte()?);
        let pixels_per_deg = f32::from(reader.unsigned::<u16>()?) / 100.0;
        Ok(Self { decoders, levels, pixels_per_deg, takes_original })
    }
}

/// A viewer's playout deadline for one frame. Later frames follow at the take's frame rate.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Due {
    /// The take being shown.
    pub take: TakeId,
    /// The first frame that the viewer may still show.
    pub frame: Frame,
    /// When that frame's units must have arrived, on the viewer's clock.
    pub at: Time,
    /// Whether the viewer has shown the frame before `frame`, and so holds that frame's chain of
    /// the base.
    pub has_shown: bool,
}

/// A viewer's request to a relay to start sending. It says what the viewer holds, so that the relay
/// can carry on where another stopped.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Start {
    /// Counts the times that the viewer has turned to a relay. A new count is a new start.
    pub count: u32,
    /// The link's bandwidth as last estimated; 0 if unknown.
    pub rate: Rate,
    /// The recent minimum RTT to this relay, or on a thin link to the last one; 0 if unknown.
    pub rtt: TimeDelta,
    /// Units of the take in [`Report::due`] that the viewer holds, each with its whole chain.
    pub holds: Vec<UnitId>,
    /// A keyframe of the base that has partly come. On a thin link there is no time to repeat it.
    pub partial: Option<Partial>,
}

/// A unit of the base, and the runs of its bytes that the viewer lacks.
#[derive(Clone, Debug, PartialEq)]
pub struct Partial {
    /// Its frame.
    pub frame: Frame,
    /// The missing byte ranges: from 1 to [`Start::MAX_GAPS`] of them.
    pub gaps: Vec<Range<u32>>,
}

impl Start {
    /// The most units that `holds` may name.
    pub const MAX_HOLDS: usize = 64;
    /// The most gaps that `partial` may name.
    pub const MAX_GAPS: usize = 8;
}

impl Report {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        let partial = self.start.as_ref().and_then(|start| start.partial.as_ref());
        let has_shown = self.due.is_some_and(|due| due.has_shown);
        let flags = [
            self.active,
            self.due.is_some(),
            self.start.is_some(),
            partial.is_some(),
            has_shown,
            self.view.stop.is_some(),
            self.view.limits.takes_original,
        ];
        out.push(flags.iter().rev().fold(0, |bits, &flag| bits << 1 | u8::from(flag)));
        self.arrivals.encode(out);
        let (sent, view) = (self.arrivals.sent, &self.view);
        put(out, zigzag((view.at - sent).0));
        put_degrees(out, [view.gaze.yaw_deg, view.gaze.pitch_deg]);
        put_degrees(out, view.velocity_deg_s);
        out.extend_from_slice(&view.fov_deg);
        view.limits.encode(out);
        if let Some(stop) = view.stop {
            stop.encode(sent, out);
        }
        if let Some(due) = self.due {
            put(out, due.take.0);
            put(out, due.frame.into());
            put(out, zigzag((due.at - sent).0));
        }
        if let Some(start) = &self.start {
            put(out, start.count.into());
            put(out, start.rate.0 as u64);
            put(out, start.rtt.0 as u64);
            put(out, start.holds.len() as u64);
            for id in &start.holds {
                put(out, id.track.0.into());
                put(out, id.frame.into());
            }
        }
        if let Some(Partial { frame, gaps }) = partial {
            let ends = gaps.iter().flat_map(|gap| [gap.start, gap.end]);
            [*frame, gaps.len() as u32].into_iter().chain(ends).for_each(|n| put(out, n.into()));
        }
    }

    pub(super) fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let flags = reader.byte()?;
        let arrivals = TransportFeedback::decode(reader)?;
        let at = arrivals.sent + TimeDelta(reader.signed()?);
        let [yaw_deg, pitch_deg] = read_degrees(reader)?;
        let view = View {
            at,
            gaze: Gaze::new(yaw_deg, pitch_deg),
            velocity_deg_s: read_degrees(reader)?,
            fov_deg: [reader.byte()?, reader.byte()?],
            limits: Limits::decode(flags & 64 != 0, reader)?,
            stop: (flags & 32 != 0).then(|| Stop::decode(arrivals.sent, reader)).transpose()?,
        };
        let due = (flags & 2 != 0)
            .then(|| Due::decode(arrivals.sent, flags & 16 != 0, reader))
            .transpose()?;
        let start = (flags & 4 != 0).then(|| Start::decode(flags & 8 != 0, reader)).transpose()?;
        Ok(Self { arrivals, active: flags & 1 != 0, view, due, start })
    }
}

impl Due {
    fn decode(sent: Time, has_shown: bool, reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let (take, frame) = (TakeId(reader.unsigned()?), reader.unsigned()?);
        Ok(Self { take, frame, at: sent + TimeDelta(reader.signed()?), has_shown })
    }
}

impl Start {
    fn decode(has_partial: bool, reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let (count, rate) = (reader.unsigned()?, Rate(reader.unsigned()?));
        let rtt = TimeDelta(reader.unsigned::<u32>()?.into());
        let held: usize = reader.unsigned()?;
        if held > Self::MAX_HOLDS {
            return Err(Malformed("count of units held"));
        }
        let id = |_| Ok(UnitId { track: Track(reader.unsigned()?), frame: reader.unsigned()? });
        let holds = (0..held).map(id).collect::<Result<_, _>>()?;
        Ok(Self {
            count,
            rate,
            rtt,
            holds,
            partial: has_partial.then(|| Partial::decode(reader)).transpose()?,
        })
    }
}

impl Partial {
    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let (frame, count): (Frame, usize) = (reader.unsigned()?, reader.unsigned()?);
        if !(1..=Start::MAX_GAPS).contains(&count) {
            return Err(Malformed("count of gaps"));
        }
        let gap = |_| Ok(reader.unsigned()?..reader.unsigned()?);
        Ok(Self { frame, gaps: (0..count).map(gap).collect::<Result<_, _>>()? })
    }
}
