//! Datagrams, and the media packets among them.

use smallvec::SmallVec;

use super::bytes::{Malformed, Reader, parent_of, put, put_fields, width};
use super::{MissedVoice, RelayHeartbeat, Report, Signal, TransportFeedback, signal};
use crate::prefetch::prefetch;
use crate::room::Voice;
use crate::unit::{Frame, Header, MAX_UNIT_BYTES, TakeId, Track, Unit};
use crate::units::Time;

const MEDIA: u8 = 1;
const REPORT: u8 = 2;
const ARRIVALS: u8 = 3;
const HEARTBEAT: u8 = 4;
const SIGNAL: u8 = 8;
const VOICES: u8 = 9;
const MISSED: u8 = 10;
const HELD: u8 = 11;
const FEC_SOURCE: u8 = 16;
const FEC_PARITY: u8 = 17;

/// The flags in a fragment's form, and how many there are.
const NEW_FRAME: u64 = 1;
const PARTIAL: u64 = 2;
const FORM_FLAGS: u32 = 2;

/// What is sent unreliably, as a QUIC datagram (RFC 9221), since it is better lost than late.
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
    /// A bundle of voices, from a relay to a viewer whose presence says that it reads them.
    Voices(Vec<Voice>),
    /// A voice from between two takes of a stream, from a home to the camera of the second.
    Missed(MissedVoice),
    /// From relay to relay: a voice that has been held since this time, in milliseconds on the call's clock.
    Held(u64, Signal),
}

/// One numbered packet of fragments, all of one take.
#[derive(Clone, Debug, PartialEq)]
pub struct Media<'a> {
    /// The packet number: it counts this connection's media packets from 0. As in QUIC, a
    /// retransmission gets a new number.
    pub number: u64,
    /// The fragments. A keep-alive packet has none.
    pub fragments: SmallVec<[Fragment<'a>; 2]>,
    /// How many zero bytes end the packet. Packets of one size can leave in one system call (UDP
    /// GSO).
    pub padding: u16,
    /// The packet's role in forward error correction.
    pub fec: Fec,
}

/// A packet's part in forward error correction, which protects groups of consecutive packets.
#[derive(Clone, Debug, Default, PartialEq)]
pub enum Fec {
    /// The packet is in no group.
    #[default]
    None,
    /// It is protected.
    Source,
    /// It ends a group, and has no fragments.
    Parity(Parity),
}

/// A weighted sum of the [payloads](Media::encode_payload) of the last few groups.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Parity {
    /// How many packets each group has, newest first. One parity packet lies between two groups.
    pub groups: [u8; Self::GROUPS],
    /// Each payload's weight is this power of 2 times that of the next, and the last one's is 1.
    pub power: u8,
    /// The sum in GF(2^8), byte by byte, of the payloads extended with zeros.
    pub sum: Vec<u8>,
}

impl Parity {
    /// How many groups one parity covers.
    pub const GROUPS: usize = 3;
    /// How much longer a parity packet is than the longest packet that it covers.
    pub const HEADER_BYTES: usize = Self::GROUPS + 1;
}

/// A contiguous range of one unit's bytes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Fragment<'a> {
    /// The unit.
    pub header: Header,
    /// Where the range starts in the unit.
    pub offset: u32,
    /// The range's length. Never 0.
    pub len: u32,
    /// The bytes of the range; empty in the simulator, whose units have no payload.
    pub bytes: &'a [u8],
}

impl<'a> Fragment<'a> {
    /// `len` bytes of a unit, from `offset`.
    pub fn of(unit: &'a Unit, offset: u32, len: u32) -> Self {
        let bytes = unit.bytes.get(offset as usize..(offset + len) as usize).unwrap_or_default();
        Self { header: unit.header, offset, len, bytes }
    }

    /// Whether the fragment has the last bytes of a unit of the base.
    pub fn ends_base(&self) -> bool {
        self.header.track == Track::BASE && self.offset + self.len == self.header.size
    }

    /// Prefetches the first `most` of the fragment's bytes.
    pub fn prefetch(&self, most: usize) {
        prefetch(&self.bytes[..self.bytes.len().min(most)]);
    }

    /// The same fragment without its bytes, as the simulator carries it.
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

    /// The size of the fragment's header on the wire, after the `previous` fragment of its packet.
    pub fn overhead(&self, previous: Option<&Self>) -> usize {
        let Header { track, frame, captured, size, .. } = self.header;
        let form = self.form(previous);
        let mut bytes = width(size.into()) + width(track.0.into()) + width(form) + 4;
        if form & NEW_FRAME != 0 {
            bytes += width(frame.into()) + width(captured.0 as u64);
        }
        if form & PARTIAL != 0 {
            bytes += self.range_bytes();
        }
        bytes
    }

    /// The size of the header of as much of the fragment as fits `room`. A part of a unit has a longer
    /// header than a whole one.
    #[inline]
    pub fn overhead_within(&self, room: usize, previous: Option<&Self>) -> usize {
        let overhead = self.overhead(previous);
        let is_cut = self.len == self.header.size && overhead + self.len as usize > room;
        overhead + if is_cut { self.range_bytes() } else { 0 }
    }

    /// What it takes to say which part of its unit the fragment is.
    fn range_bytes(&self) -> usize {
        width(self.offset.into()) + size_of::<u16>()
    }

    /// The distance to the unit's parent, with flags for the fields that follow. On a thin link most
    /// units are whole and a few dozen bytes long, so a full header would take a tenth of the link.
    fn form(&self, previous: Option<&Self>) -> u64 {
        let Header { frame, parent, captured, size, .. } = self.header;
        let is_same = |it: &Self| (it.header.frame, it.header.captured) == (frame, captured);
        let new_frame = if previous.is_some_and(is_same) { 0 } else { NEW_FRAME };
        let partial = if self.len == size { 0 } else { PARTIAL };
        u64::from(parent.map_or(0, |parent| frame - parent)) << FORM_FLAGS | new_frame | partial
    }

    fn encode(&self, previous: Option<&Self>, out: &mut Vec<u8>) {
        let Header { track, frame, captured, size, checksum, .. } = self.header;
        let form = self.form(previous);
        put_fields(out, |fields| {
            fields.unsigned(size.into());
            fields.unsigned(track.0.into());
            fields.unsigned(form);
            if form & NEW_FRAME != 0 {
                fields.unsigned(frame.into());
                fields.unsigned(captured.0 as u64);
            }
            if form & PARTIAL != 0 {
                fields.unsigned(self.offset.into());
                fields.fixed((self.len as u16).to_be_bytes());
            }
            fields.fixed(checksum.to_be_bytes());
        });
        out.extend_from_slice(self.bytes);
    }

    fn decode(
        take: TakeId,
        previous: Option<&Self>,
        is_hollow: bool,
        reader: &mut Reader<'a>,
    ) -> Result<Self, Malformed> {
        let (size, track): (u32, Track) = (reader.unsigned()?, Track(reader.unsigned()?));
        let form = u64::from(reader.unsigned::<u32>()?);
        let (frame, captured): (Frame, Time) = match previous {
            _ if form & NEW_FRAME != 0 => (reader.unsigned()?, Time(reader.unsigned()?)),
            Some(previous) => (previous.header.frame, previous.header.captured),
            None => return Err(Malformed("first fragment")),
        };
        let (mut offset, mut len) = (0, size);
        if form & PARTIAL != 0 {
            offset = reader.unsigned()?;
            len = u32::from(u16::from_be_bytes([reader.byte()?, reader.byte()?]));
        }
        let checksum = reader.fixed_u32()?;
        if size > MAX_UNIT_BYTES || len == 0 || offset > size || len > size - offset {
            return Err(Malformed("fragment"));
        }
        let parent = parent_of(frame, (form >> FORM_FLAGS) as Frame)?;
        let header = Header { take, track, frame, parent, captured, size, checksum };
        let bytes = reader.bytes(if is_hollow { 0 } else { len as usize })?;
        Ok(Self { header, offset, len, bytes })
    }
}

impl<'a> Media<'a> {
    /// A packet of these fragments, with no padding and no forward error correction.
    pub fn new(number: u64, fragments: SmallVec<[Fragment<'a>; 2]>) -> Self {
        Self { number, fragments, padding: 0, fec: Fec::None }
    }

    /// A packet with nothing in it.
    pub fn empty(number: u64) -> Self {
        Self::new(number, SmallVec::new())
    }

    /// Whether it carries neither fragments nor parity.
    pub fn is_empty(&self) -> bool {
        self.fragments.is_empty() && !matches!(self.fec, Fec::Parity(_))
    }

    /// The same packet without its fragments' bytes, as the simulator carries it.
    pub fn hollow(&self) -> Media<'static> {
        let fragments = self.fragments.iter().map(Fragment::hollow).collect();
        Media { number: self.number, fragments, padding: self.padding, fec: self.fec.clone() }
    }

    /// The bytes that precede the fragments on the wire.
    pub fn overhead(number: u64, take: TakeId) -> usize {
        1 + width(number) + width(take.0)
    }

    /// The packet's size on the wire, counting the bytes that a simulated fragment stands for.
    pub fn encoded_len(&self) -> usize {
        let rest = match &self.fec {
            Fec::None | Fec::Source => self.payload_len(),
            Fec::Parity(parity) => Parity::HEADER_BYTES + parity.sum.len(),
        };
        1 + width(self.number) + rest + usize::from(self.padding)
    }

    /// The size of the packet's payload, counting the bytes that a simulated fragment stands for.
    pub fn payload_len(&self) -> usize {
        let fragments =
            self.pairs().map(|(previous, part)| part.overhead(previous) + part.len as usize);
        width(self.take().0) + fragments.sum::<usize>()
    }

    /// Appends its *payload*, which is what parity protects: the take and the fragments.
    pub fn encode_payload(&self, out: &mut Vec<u8>) {
        put_fields(out, |fields| fields.unsigned(self.take().0));
        let mut previous = None;
        for fragment in &self.fragments {
            fragment.encode(previous.replace(fragment), out);
        }
    }

    /// Each fragment, paired with the one before it.
    fn pairs(&self) -> impl Iterator<Item = (Option<&Fragment<'a>>, &Fragment<'a>)> {
        std::iter::once(None).chain(self.fragments.iter().map(Some)).zip(&self.fragments)
    }

    /// Reads a payload and any padding after it. `is_hollow` is for the simulator, whose fragments
    /// have no bytes.
    pub fn decode_payload(
        number: u64,
        bytes: &'a [u8],
        is_hollow: bool,
    ) -> Result<Self, Malformed> {
        let reader = &mut Reader(bytes);
        let take = TakeId(reader.unsigned()?);
        let mut media = Self::empty(number);
        // A fragment starts with its unit's size, which is never 0.
        while reader.0.first().is_some_and(|&byte| byte != 0) {
            media.fragments.push(Fragment::decode(
                take,
                media.fragments.last(),
                is_hollow,
                reader,
            )?);
        }
        media.padding = u16::try_from(reader.0.len()).map_err(|_| Malformed("padding"))?;
        Ok(media)
    }

    fn take(&self) -> TakeId {
        self.fragments.first().map_or(TakeId(0), |fragment| fragment.header.take)
    }

    /// Appends its bytes, as those of a [`Datagram`].
    pub fn encode(&self, out: &mut Vec<u8>) {
        let kind = match self.fec {
            Fec::None => MEDIA,
            Fec::Source => FEC_SOURCE,
            Fec::Parity(_) => FEC_PARITY,
        };
        put_fields(out, |fields| {
            fields.fixed([kind]);
            fields.unsigned(self.number);
        });
        if let Fec::Parity(parity) = &self.fec {
            out.extend(parity.groups);
            out.push(parity.power);
            out.extend_from_slice(&parity.sum);
        } else {
            self.encode_payload(out);
        }
        out.resize(out.len() + usize::from(self.padding), 0);
    }

    fn decode(kind: u8, reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let number = reader.unsigned()?;
        match kind {
            FEC_PARITY => {
                let groups = [reader.byte()?, reader.byte()?, reader.byte()?];
                let fec =
                    Fec::Parity(Parity { groups, power: reader.byte()?, sum: reader.0.to_vec() });
                Ok(Self { fec, ..Self::empty(number) })
            }
            FEC_SOURCE => {
                Ok(Self { fec: Fec::Source, ..Self::decode_payload(number, reader.0, false)? })
            }
            _ => Self::decode_payload(number, reader.0, false),
        }
    }
}

impl<'a> Datagram<'a> {
    /// Appends its bytes.
    pub fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Media(media) => {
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
            Self::Held(since_ms, signal) => {
                out.push(HELD);
                put(out, *since_ms);
                signal.encode(out);
            }
            Self::Missed(missed) => {
                out.push(MISSED);
                missed.encode(out);
            }
            Self::Voices(voices) => {
                out.push(VOICES);
                signal::put_voices(out, voices);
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
            kind @ (MEDIA | FEC_SOURCE | FEC_PARITY) => {
                Media::decode(kind, reader).map(Self::Media)
            }
            REPORT => Report::decode(reader).map(Self::Report),
            ARRIVALS => TransportFeedback::decode(reader).map(Self::Feedback),
            HEARTBEAT => RelayHeartbeat::decode(reader).map(Self::Heartbeat),
            SIGNAL => Signal::decode(reader).map(Self::Signal),
            HELD => Ok(Self::Held(reader.unsigned()?, Signal::decode(reader)?)),
            MISSED => MissedVoice::decode(reader).map(Self::Missed),
            VOICES => signal::voices(reader).map(Self::Voices),
            _ => Err(Malformed("kind of datagram")),
        }
    }
}
