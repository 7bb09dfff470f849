//! Writes FLV (version 10.1, annex E), in which the streams of RTMP and WHIP enter their logs.

use bytes::{BufMut, Bytes, BytesMut};

/// What goes before the first tag.
pub const HEADER: &[u8] = b"FLV\x01\x05\0\0\0\x09\0\0\0\0";

/// A tag, with its size after it.
pub fn tag(kind: u8, timestamp_ms: u32, body: &[u8]) -> Bytes {
    let mut tag = BytesMut::with_capacity(body.len() + 15);
    tag.put_u8(kind);
    tag.put_uint(body.len() as u64, 3);
    tag.put_u32(timestamp_ms.rotate_left(8));
    tag.put_uint(0, 3);
    tag.put_slice(body);
    tag.put_u32(tag.len() as u32);
    tag.freeze()
}
