//! Large JSON is stored as gzip. No JSON begins as that does, so both kinds can stand under one key.

use std::borrow::Cow;
use std::io::{self, Read, Write};

use flate2::Compression;
use flate2::read::MultiGzDecoder;
use flate2::write::GzEncoder;

const GZIP_MAGIC: &[u8] = &[0x1f, 0x8b];
/// Less than this is left as it is, for whoever looks into the catalog.
const SMALL_BYTES: usize = 4096;

pub fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::new(2));
    encoder.write_all(bytes).and_then(|()| encoder.finish()).expect("it writes to memory")
}

pub fn pack(json: Vec<u8>) -> Vec<u8> {
    if json.len() < SMALL_BYTES { json } else { gzip(&json) }
}

pub fn is_packed(bytes: &[u8]) -> bool {
    bytes.starts_with(GZIP_MAGIC)
}

pub fn gunzip(bytes: &[u8]) -> io::Result<Vec<u8>> {
    let mut plain = Vec::new();
    MultiGzDecoder::new(bytes).read_to_end(&mut plain).map(|_| plain)
}

/// Undoes [`pack`]. What is damaged is left as it is, and so is no JSON.
pub fn unpack(bytes: &[u8]) -> Cow<'_, [u8]> {
    is_packed(bytes).then(|| gunzip(bytes).ok()).flatten().map_or(bytes.into(), Cow::Owned)
}
