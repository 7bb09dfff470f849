//! Writes as much of Matroska (RFC 9559) as ffmpeg needs for a live stream.

use super::piece::{Codec, Kind, SECOND};

/// Where a cluster's timestamp is: after the cluster's ID and size, and its own.
const TIMESTAMP_AT: usize = 4 + 8 + 1 + 8;

/// Its name for H.264.
pub const H264: &str = "V_MPEG4/ISO/AVC";
/// Its name for VP8.
pub const VP8: &str = "V_VP8";

/// What is said of a track.
#[derive(Default)]
pub struct Track<'a> {
    pub codec_id: &'a str,
    pub codec_private: &'a [u8],
    pub name: Option<&'a str>,
    /// Samples a second and channels, for sound whose packets do not say.
    pub sampling: Option<(u32, u8)>,
}

impl Track<'_> {
    /// Its `TrackEntry`, which is a [`Codec`]'s setup.
    pub fn entry(&self, kind: Kind) -> Vec<u8> {
        let mut parts = vec![element(0x63a2, self.codec_private)];
        parts.extend(self.name.map(|name| element(0x536e, name.as_bytes())));
        // Without a `Video` element, ffmpeg takes the container to say that there is one eye.
        parts.extend((kind == Kind::Picture).then(|| element(0xe0, &element(0x9a, &[0]))));
        if let Some((rate, channels)) = self.sampling {
            let rate = element(0xb5, &f64::from(rate).to_be_bytes());
            let audio = [rate, element(0x9f, &[channels]), element(0x6264, &[16])];
            parts.push(element(0xe1, &audio.concat()));
        }
        track_entry(kind, self.codec_id, &parts)
    }
}

/// A `TrackEntry` with some further elements.
pub fn track_entry(kind: Kind, codec_id: &str, elements: &[Vec<u8>]) -> Vec<u8> {
    // TrackNumber, TrackUID and TrackType are all the same.
    let numbers = [0xd7, 0x73c5, 0x83].map(|id| element(id, &[kind as u8 + 1])).concat();
    element(0xae, &[numbers, element(0x86, codec_id.as_bytes()), elements.concat()].concat())
}

/// The `codec_private` in the [entry](Track::entry) of a track, if that has this codec.
pub fn codec_private<'a>(entry: &'a [u8], codec_id: &str) -> Option<&'a [u8]> {
    // The ID of `CodecPrivate` directly follows the codec's.
    let before = [&element(0x86, codec_id.as_bytes())[..], &[0x63, 0xa2]].concat();
    let at = memchr::memmem::find(entry, &before)? + before.len();
    let (size, rest) = entry[at..].split_first_chunk()?;
    rest.get(..(u64::from_be_bytes(*size) ^ 1 << 56) as usize)
}

/// What goes before the clusters of these tracks, whose timestamps are milliseconds.
pub fn header(picture: &Codec, sound: Option<&Codec>) -> Vec<u8> {
    segment(1_000_000, &[&picture.setup[..], sound.map_or(&[], |it| &it.setup)].concat())
}

/// The EBML header, and the start of a segment of unknown size.
pub fn segment(tick_ns: u32, tracks: &[u8]) -> Vec<u8> {
    [
        element(0x1a45_dfa3, &element(0x4282, b"matroska")),
        vec![0x18, 0x53, 0x80, 0x67, 0xff],
        element(0x1549_a966, &element(0x2a_d7b1, &tick_ns.to_be_bytes())),
        element(0x1654_ae6b, tracks),
    ]
    .concat()
}

/// A cluster with one packet, to be shown at `time`.
pub fn cluster(kind: Kind, is_key: bool, time: i64, packet: &[&[u8]]) -> Vec<u8> {
    let head = cluster_head(kind, is_key, 0, packet.iter().map(|part| part.len()).sum());
    let mut bytes = [&[&head[..]], packet].concat().concat();
    restamp(&mut bytes, time);
    bytes
}

/// All of a cluster but the `len` bytes of its one packet.
pub fn cluster_head(kind: Kind, is_key: bool, timestamp: u64, len: usize) -> Vec<u8> {
    let start = [0x81 + kind as u8, 0, 0, u8::from(is_key) << 7];
    let block = element_head(0xa3, start.len() + len);
    let inner = [element(0xe7, &timestamp.to_be_bytes()), block, start.into()].concat();
    [element_head(0x1f43_b675, inner.len() + len), inner].concat()
}

/// The packet of a [`cluster`].
pub fn packet_of(cluster: &[u8]) -> &[u8] {
    // It follows the timestamp, the block's ID and size, and its track, time and flags.
    &cluster[TIMESTAMP_AT + 8 + 1 + 8 + 4..]
}

pub fn restamp(cluster: &mut [u8], time: i64) {
    let time_ms = time.max(0) / (SECOND / 1000);
    cluster[TIMESTAMP_AT..][..8].copy_from_slice(&time_ms.to_be_bytes());
}

pub fn element(id: u32, body: &[u8]) -> Vec<u8> {
    [&element_head(id, body.len()), body].concat()
}

/// The ID, and the size in eight bytes.
fn element_head(id: u32, len: usize) -> Vec<u8> {
    let size = (1 << 56 | len as u64).to_be_bytes();
    [&id.to_be_bytes()[id.leading_zeros() as usize / 8..], &size].concat()
}
