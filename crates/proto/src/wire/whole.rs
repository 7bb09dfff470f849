//! Units as recordings have them: whole on a disk, and piece by piece on a stream.

use bytes::{Buf, BufMut, Bytes};

use super::Fragment;
use super::bytes::{Malformed, parent_of};
use crate::unit::{Header, MAX_UNIT_BYTES, TakeId, Track, Unit, checksum};
use crate::units::Time;

/// A track takes this many bits of its two bytes. The others are the highest of the distance to the
/// parent, for which one byte is too few.
const TRACK_BITS: u32 = 14;

impl Header {
    /// The length of an encoded header.
    pub const BYTES: usize = 31;

    /// Appends the header, in network order.
    pub fn encode(&self, out: &mut Vec<u8>) {
        let Self { take, track, frame, parent, captured, size, checksum } = *self;
        out.put_u64(take.0);
        let back = parent.map_or(0, |parent| frame - parent);
        out.put_u16(track.0 | ((back >> u8::BITS) as u16) << TRACK_BITS);
        out.put_u32(frame);
        out.put_u8(back as u8);
        out.put_i64(captured.0);
        out.put_u32(size);
        out.put_u32(checksum);
    }

    /// Takes a header off the front of `bytes`.
    pub fn decode(bytes: &mut impl Buf) -> Result<Self, Malformed> {
        if bytes.remaining() < Self::BYTES {
            return Err(Malformed("length"));
        }
        let (take, shared, frame) = (TakeId(bytes.get_u64()), bytes.get_u16(), bytes.get_u32());
        let track = Track(shared % (1 << TRACK_BITS));
        let back = u32::from(shared >> TRACK_BITS) << u8::BITS | u32::from(bytes.get_u8());
        let captured = Time(bytes.get_i64());
        let (size, checksum) = (bytes.get_u32(), bytes.get_u32());
        let parent = parent_of(frame, back)?;
        if captured < Time(0) {
            return Err(Malformed("frame or parent"));
        }
        if !(1..=MAX_UNIT_BYTES).contains(&size) {
            return Err(Malformed("unit"));
        }
        Ok(Self { take, track, frame, parent, captured, size, checksum })
    }
}

impl Unit {
    /// Appends its header, in network order, and its bytes.
    pub fn encode(&self, out: &mut Vec<u8>) {
        self.header.encode(out);
        out.put_slice(&self.bytes);
    }

    /// Takes one unit off the front of `bytes`, without copying, and checks its checksum.
    pub fn decode(bytes: &mut Bytes) -> Result<Self, Malformed> {
        let header = Header::decode(bytes)?;
        if bytes.get(..header.size as usize).is_none_or(|own| checksum(own) != header.checksum) {
            return Err(Malformed("unit"));
        }
        Ok(Self { header, bytes: bytes.split_to(header.size as usize) })
    }
}

/// A range of a unit's bytes, as a message on the reliable stream. Units go in pieces because a
/// whole keyframe would queue ahead of live media.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece {
    header: Header,
    offset: u32,
    len: u32,
    /// The bytes of the range; empty in the simulator, whose units have no payload.
    bytes: Bytes,
}

impl Piece {
    /// At most `most` bytes of a unit, from `offset`.
    pub fn of(unit: &Unit, offset: u32, most: u32) -> Self {
        let len = most.min(unit.header.size - offset);
        let bytes = unit.bytes.slice_ref(Fragment::of(unit, offset, len).bytes);
        Self { header: unit.header, offset, len, bytes }
    }

    /// The unit, without a copy, if this piece is all of it and matches its checksum.
    pub fn whole_unit(&self) -> Option<Unit> {
        let Self { header, ref bytes, .. } = *self;
        let is_whole = bytes.len() == header.size as usize && checksum(bytes) == header.checksum;
        is_whole.then(|| Unit { header, bytes: bytes.clone() })
    }

    /// The same piece, as an assembler takes it.
    pub fn fragment(&self) -> Fragment<'_> {
        Fragment { header: self.header, offset: self.offset, len: self.len, bytes: &self.bytes }
    }

    pub(super) fn encoded_len(&self) -> usize {
        Header::BYTES + size_of::<u32>() + self.len as usize
    }

    /// Appends all of it but the unit's bytes, which it returns.
    pub(super) fn encode_head(&self, out: &mut Vec<u8>) -> Bytes {
        self.header.encode(out);
        out.put_u32(self.offset);
        self.bytes.clone()
    }

    /// `keep` makes the piece's bytes of the part of `bytes` that has them.
    pub(super) fn decode(
        mut bytes: &[u8],
        keep: impl FnOnce(&[u8]) -> Bytes,
    ) -> Result<Self, Malformed> {
        let header = Header::decode(&mut bytes)?;
        let offset = bytes.try_get_u32().map_err(|_| Malformed("length"))?;
        if bytes.is_empty() || offset as usize + bytes.len() > header.size as usize {
            return Err(Malformed("piece"));
        }
        Ok(Self { header, offset, len: bytes.len() as u32, bytes: keep(bytes) })
    }
}
