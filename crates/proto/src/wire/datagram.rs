//! Datagrams, and the media packets among them.

use smallvec::SmallVec;

use super::bytes::{Reader, put, put_all, width};
use super::{Malformed, RelayHeartbeat, Report, Signal, TransportFeedback, parent_of};
use crate::prefetch::prefetch;
use crate::quantity::Time;
use crate::unit::{Frame, Header, MAX_UNIT_BYTES, TakeId, Track, Unit};

const MEDIA: u8 = 1;
const REPORT: u8 = 2;
const ARRIVALS: u8 = 3;
const HEARTBEAT: u8 = 4;
const SIGNAL: u8 = 8;

/// Anything that is better lost than late.
#[derive(Clone, Debug, PartialEq)]
pub enum Datagram<'a> {
    /// Parts of units, on any hop.
    Media(Media<'a>),
    /// A viewer's whole state, to a relay.
    Report(Report),
    /// Which media packets came, from a relay to the camera or relay that sent them.
    Feedback(TransportFeedback),
    /// A relay's answer to a report.
    Heartbeat(RelayHeartbeat),
    /// A participant's voice or pointer, on any hop.
    Signal(Signal),
}

/// One numbered packet of fragments, all of one take.
#[derive(Clone, Debug, PartialEq)]
pub struct Media<'a> {
    /// Counts the media packets of this connection from 0. What is sent again gets a new number.
    pub number: u64,
    /// None in a packet that only shows the path to be alive.
    pub fragments: SmallVec<[Fragment<'a>; 2]>,
    /// Zero bytes at the end. Packets of one size can leave in one system call.
    pub padding: u16,
}

/// A run of one unit's bytes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Fragment<'a> {
    /// The unit.
    pub header: Header,
    /// Where the run starts.
    pub offset: u32,
    /// How long it is. Never 0.
    pub len: u32,
    /// The run itself; empty if the unit is hollow.
    pub bytes: &'a [u8],
}

impl<'a> Fragment<'a> {
    /// `len` bytes of a unit, from `offset`.
    pub fn of(unit: &'a Unit, offset: u32, len: u32) -> Self {
        let bytes = unit.bytes.get(offset as usize..(offset + len) as usize).unwrap_or_default();
        Self { header: unit.header, offset, len, bytes }
    }

    /// Whether it has the last bytes of a unit of the base.
    pub fn ends_base(&self) -> bool {
        self.header.track == Track::BASE && self.offset + self.len == self.header.size
    }

    /// Asks the processor for the first `most` of its bytes.
    pub fn prefetch(&self, most: usize) {
        prefetch(&self.bytes[..self.bytes.len().min(most)]);
    }

    /// The same run without its bytes, as the simulator carries it.
    pub fn hollow(&self) -> Fragment<'static> {
        Fragment { header: self.header, offset: self.offset, len: self.len, bytes: &[] }
    }

    /// Removes and returns the first `most` bytes, or all if there are fewer.
    pub fn split_off(&mut self, most: u32) -> Self {
        let len = self.len.min(most);
        let (bytes, rest) = self.bytes.split_at_checked(len as usize).unwrap_or_default();
        let first = Self { len, bytes, ..*self };
        *self = Self { offset: self.offset + len, len: self.len - len, bytes: rest, ..*self };
        first
    }

    /// The bytes that precede the run on the wire.
    pub fn overhead(&self) -> usize {
        self.integers().into_iter().map(width).sum::<usize>() + 6
    }

    fn integers(&self) -> [u64; 6] {
        let Header { track, frame, parent, captured, size, .. } = self.header;
        let back = parent.map_or(0, |parent| frame - parent);
        let (size, offset) = (size.into(), self.offset.into());
        [size, offset, track.0.into(), frame.into(), back.into(), captured.0 as u64]
    }

    fn encode(&self, out: &mut Vec<u8>) {
        put_all(out, self.integers());
        out.extend_from_slice(&self.header.checksum.to_be_bytes());
        out.extend_from_slice(&(self.len as u16).to_be_bytes());
        out.extend_from_slice(self.bytes);
    }

    fn decode(take: TakeId, reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let (size, offset): (u32, u32) = (reader.unsigned()?, reader.unsigned()?);
        let (track, frame): (Track, Frame) = (Track(reader.unsigned()?), reader.unsigned()?);
        let (back, captured): (Frame, Time) = (reader.unsigned()?, Time(reader.unsigned()?));
        let checksum = reader.fixed_u32()?;
        let len = u32::from(u16::from_be_bytes([reader.byte()?, reader.byte()?]));
        if size > MAX_UNIT_BYTES || len == 0 || offset > size || len > size - offset {
            return Err(Malformed("fragment"));
        }
        let parent = parent_of(frame, back)?;
        let header = Header { take, track, frame, parent, captured, size, checksum };
        Ok(Self { header, offset, len, bytes: reader.bytes(len as usize)? })
    }
}

impl<'a> Media<'a> {
    /// The bytes that precede the fragments on the wire.
    pub fn overhead(number: u64, take: TakeId) -> usize {
        1 + width(number) + width(take.0)
    }

    /// Its size on the wire, were no fragment hollow.
    pub fn encoded_len(&self) -> usize {
        let fragments = self.fragments.iter().map(|part| part.overhead() + part.len as usize);
        Self::overhead(self.number, self.take()) + fragments.sum::<usize>() + self.padding as usize
    }

    fn take(&self) -> TakeId {
        self.fragments.first().map_or(TakeId(0), |fragment| fragment.header.take)
    }

    fn encode(&self, out: &mut Vec<u8>) {
        put(out, self.number);
        put(out, self.take().0);
        self.fragments.iter().for_each(|fragment| fragment.encode(out));
        out.resize(out.len() + usize::from(self.padding), 0);
    }

    fn decode(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let (number, take) = (reader.unsigned()?, TakeId(reader.unsigned()?));
        let mut fragments = SmallVec::new();
        // A fragment starts with its unit's size, which is never 0.
        while reader.0.first().is_some_and(|&byte| byte != 0) {
            fragments.push(Fragment::decode(take, reader)?);
        }
        let padding = u16::try_from(reader.0.len()).map_err(|_| Malformed("padding"))?;
        Ok(Self { number, fragments, padding })
    }
}

impl<'a> Datagram<'a> {
    /// Appends its bytes.
    pub fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Media(media) => {
                out.push(MEDIA);
                media.encode(out);
            }
            Self::Report(report) => {
                out.push(REPORT);
                report.encode(out);
            }
            Self::Feedback(arrivals) => {
                out.push(ARRIVALS);
                arrivals.encode(out);
            }
            Self::Signal(signal) => {
                out.push(SIGNAL);
                signal.encode(out);
            }
            Self::Heartbeat(heartbeat) => {
                out.push(HEARTBEAT);
                heartbeat.encode(out);
            }
        }
    }

    /// Reads one datagram, borrowing any media from `bytes`.
    pub fn decode(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let reader = &mut Reader(bytes);
        match reader.byte()? {
            MEDIA => Media::decode(reader).map(Self::Media),
            REPORT => Report::decode(reader).map(Self::Report),
            ARRIVALS => TransportFeedback::decode(reader).map(Self::Feedback),
            HEARTBEAT => RelayHeartbeat::decode(reader).map(Self::Heartbeat),
            SIGNAL => Signal::decode(reader).map(Self::Signal),
            _ => Err(Malformed("kind of datagram")),
        }
    }
}
