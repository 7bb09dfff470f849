//! A whole unit as bytes: how recordings travel on a stream, and how they lie on a disk.

use bytes::{Buf, BufMut, Bytes};

use super::Malformed;
use crate::quantity::Time;
use crate::unit::{Header, MAX_CHAIN_FRAMES, MAX_UNIT_BYTES, TakeId, Track, Unit, checksum};

impl Unit {
    /// The bytes that [`Self::encode`] puts before the unit's own.
    pub const HEADER_BYTES: usize = 31;

    /// Appends its header, in network order, and its bytes.
    pub fn encode(&self, out: &mut Vec<u8>) {
        let Header { take, track, frame, parent, captured, size, checksum } = self.header;
        out.put_u64(take.0);
        out.put_u16(track.0);
        out.put_u32(frame);
        out.put_u8(parent.map_or(0, |parent| frame - parent) as u8);
        out.put_i64(captured.0);
        out.put_u32(size);
        out.put_u32(checksum);
        out.put_slice(&self.bytes);
    }

    /// Takes one unit off the front of `bytes`, without copying, and checks its checksum.
    pub fn decode(bytes: &mut Bytes) -> Result<Self, Malformed> {
        if bytes.len() < Self::HEADER_BYTES {
            return Err(Malformed("length"));
        }
        let (take, track, frame) =
            (TakeId(bytes.get_u64()), Track(bytes.get_u16()), bytes.get_u32());
        let (back, captured) = (u32::from(bytes.get_u8()), Time(bytes.get_i64()));
        let (size, sum) = (bytes.get_u32(), bytes.get_u32());
        if back > frame.min(MAX_CHAIN_FRAMES) || frame >= 1 << 31 || captured < Time(0) {
            return Err(Malformed("frame or parent"));
        }
        let own = bytes.get(..size as usize).filter(|_| (1..=MAX_UNIT_BYTES).contains(&size));
        if own.is_none_or(|own| checksum(own) != sum) {
            return Err(Malformed("unit"));
        }
        let parent = (back > 0).then(|| frame - back);
        let header = Header { take, track, frame, parent, captured, size, checksum: sum };
        Ok(Self { header, bytes: bytes.split_to(size as usize) })
    }
}
