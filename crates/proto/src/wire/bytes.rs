//! What every wire format shares: the version, the error for bad input, and variable-length
//! integers.

use crate::unit::{Frame, MAX_CHAIN_FRAMES};

/// No integer on the wire reaches this, so that sums of them cannot overflow, and JavaScript's
/// numbers hold them.
const LIMIT: u64 = 1 << 53;
/// The most bytes that any `u64` takes.
const MAX_WIDTH: usize = 10;

/// Appends an unsigned LEB128.
pub(super) fn put(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

/// Appends several unsigned LEB128s, growing the vector only once.
pub(super) fn put_all<const N: usize>(out: &mut Vec<u8>, values: [u64; N]) {
    let (start, mut len) = (out.len(), 0);
    out.extend_from_slice([[0; MAX_WIDTH]; N].as_flattened());
    let room = &mut out[start..];
    for mut value in values {
        while value >= 0x80 {
            (room[len], len, value) = (value as u8 | 0x80, len + 1, value >> 7);
        }
        (room[len], len) = (value as u8, len + 1);
    }
    out.truncate(start + len);
}

/// How many bytes [`put`] appends.
pub(super) fn width(value: u64) -> usize {
    (value | 1).ilog2() as usize / 7 + 1
}

/// Maps 0, -1, 1, -2 and so on to 0, 1, 2, 3.
pub(super) fn zigzag(value: i64) -> u64 {
    ((value << 1) ^ (value >> 63)) as u64
}

/// Undoes [`zigzag`].
pub(super) fn unzigzag(value: u64) -> i64 {
    (value >> 1) as i64 ^ -((value & 1) as i64)
}

/// The bytes not yet read.
pub(super) struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    pub fn bytes(&mut self, count: usize) -> Result<&'a [u8], Malformed> {
        self.0.split_off(..count).ok_or(Malformed("length"))
    }

    pub fn byte(&mut self) -> Result<u8, Malformed> {
        self.0.split_off_first().copied().ok_or(Malformed("length"))
    }

    pub fn fixed_u32(&mut self) -> Result<u32, Malformed> {
        Ok(self.bytes(4)?.iter().fold(0, |value, &byte| value << 8 | u32::from(byte)))
    }

    #[inline]
    pub fn unsigned<T: TryFrom<u64>>(&mut self) -> Result<T, Malformed> {
        let mut value = 0;
        for shift in (0..56).step_by(7) {
            let byte = self.byte()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 && value < LIMIT {
                return T::try_from(value).map_err(|_| Malformed("integer"));
            }
            if byte < 0x80 {
                break;
            }
        }
        Err(Malformed("integer"))
    }

    pub fn signed(&mut self) -> Result<i64, Malformed> {
        self.unsigned().map(unzigzag)
    }
}

/// Bytes that are not what the protocol says. They end the connection that carried them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed {0}")]
pub struct Malformed(pub &'static str);

/// The parent of a frame that is predicted from `back` frames before. 0 stands for a keyframe.
pub(super) fn parent_of(frame: Frame, back: Frame) -> Result<Option<Frame>, Malformed> {
    if back > frame.min(MAX_CHAIN_FRAMES) || frame >= 1 << 31 {
        return Err(Malformed("frame or parent"));
    }
    Ok((back > 0).then(|| frame - back))
}

/// The protocol's version. The first message of every connection states it.
pub const VERSION: u32 = 4;
