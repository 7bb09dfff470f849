//! Tells a true keyframe from the start of a gradual refresh.

use bytes::Buf;

use super::piece::{Container, Piece};
use super::transport::{HEVC, payload_at};
use super::{matroska, starts};

/// More transport packets than any camera puts before a picture's first slice.
const HEAD_PACKETS: usize = 512;

impl Container {
    /// At how many keyframes before this one a decoder must begin, to show all pictures from this one on.
    ///
    /// A gradual refresh lasts a little longer than from one keyframe to the next. But encoders count that in
    /// reference pictures, so with reordered pictures a decoder shows nothing for several times as long.
    pub(crate) fn keys_before(self, key: &Piece) -> usize {
        match (self.is_intra(key), key.shown_after) {
            (true, _) => 0,
            (false, 0) => 2,
            (false, _) => 6,
        }
    }

    /// Whether a piece that is marked as a keyframe needs no other picture, as far as can be told.
    fn is_intra(self, piece: &Piece) -> bool {
        match self {
            Self::Flv if matroska::codec_private(&piece.codec.setup, matroska::VP8).is_some() => {
                true
            }
            Self::Flv => {
                let is_hevc = piece.codec.setup.windows(7).any(|it| it == b"V_MPEGH");
                let mut rest = matroska::packet_of(&piece.bytes);
                let units = std::iter::from_fn(|| {
                    let len = rest.try_get_u32().ok()? as usize;
                    rest.split_off(..len)
                });
                begins_intra(is_hevc, units)
            }
            Self::MpegTs => {
                let packets = piece.bytes.as_chunks().0.iter().take(HEAD_PACKETS);
                let payloads = packets.filter_map(|packet| packet.get(payload_at(packet)?..));
                begins_intra(
                    piece.codec.id == HEVC,
                    starts::units(&Vec::from_iter(payloads).concat()),
                )
            }
        }
    }
}

fn begins_intra<'a>(is_hevc: bool, mut units: impl Iterator<Item = &'a [u8]>) -> bool {
    let slice = units.find(|unit| starts::is_first_slice(is_hevc, unit));
    slice.is_none_or(|unit| starts::is_intra(is_hevc, unit))
}
