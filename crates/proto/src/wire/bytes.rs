//! What every wire format shares: the version, the error for bad input, and variable-length
//! integers.

use crate::unit::{Frame, MAX_CHAIN_FRAMES};

/// No integer on the wire reaches this, so that sums of them cannot overflow, and JavaScript's
/// numbers hold them.
const LIMIT: u64 = 1 << 53;
/// More than the longest header of a fragment.
const MAX_FIELDS_BYTES: usize = 48;

/// Appends an unsigned LEB128.
pub(super) fn put(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

/// Appends the fields of a header, growing the vector only once.
#[inline]
pub(super) fn put_fields(out: &mut Vec<u8>, write: impl FnOnce(&mut Fields<'_>)) {
    let start = out.len();
    out.extend_from_slice(&[0; MAX_FIELDS_BYTES]);
    let mut fields = Fields { room: out.last_chunk_mut().expect("it was just added"), len: 0 };
    write(&mut fields);
    let end = start + fields.len;
    out.truncate(end);
}

/// Room for the fields of a header.
pub(super) struct Fields<'a> {
    room: &'a mut [u8; MAX_FIELDS_BYTES],
    len: usize,
}

impl Fields<'_> {
    /// Appends an unsigned LEB128.
    #[inline]
    pub fn unsigned(&mut self, mut value: u64) {
        while value >= 1 << 14 {
            self.fixed([value as u8 | 0x80, (value >> 7) as u8 | 0x80]);
            value >>= 14;
        }
        // One byte or two, without a branch: which it is cannot be predicted.
        let is_long = value >= 0x80;
        self.fixed([value as u8 | u8::from(is_long) << 7, (value >> 7) as u8]);
        self.len -= usize::from(!is_long);
    }

    #[inline]
    pub fn fixed<const N: usize>(&mut self, bytes: [u8; N]) {
        self.room[self.len..self.len + N].copy_from_slice(&bytes);
        self.len += N;
    }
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
        if let [byte @ ..0x80, rest @ ..] = self.0 {
            self.0 = rest;
            return T::try_from(u64::from(*byte)).map_err(|_| Malformed("integer"));
        }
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

/// The version of the protocol that viewers and cameras speak. Their first message states it.
pub const VERSION: u32 = 5;

/// The version of what relays, ingests and the operator's commands say to each other. It is apart from
/// [`VERSION`] so that an upgrade of the cluster does not shut out pages and cameras.
pub const CLUSTER_VERSION: u32 = 6;
