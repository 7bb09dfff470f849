//! What the sequence parameter set of H.264 says. ffprobe would decode a keyframe to find that out.

use bytes::Buf;
use h264_reader::nal::sps::SeqParameterSet;
use h264_reader::nal::{Nal, RefNal};

use super::piece::{Container, Piece};
use super::transport::{H264, PACKET_BYTES, RENEWED_H264, payload_at};
use super::{matroska, starts};

/// A keyframe's parameter sets are among so many of its first transport packets.
const SEARCHED_PACKETS: usize = 64;

/// What holds for the pictures from one keyframe on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Sequence {
    pub width: usize,
    pub height: usize,
    /// Whether it says how far pictures are reordered. Otherwise a decoder must find out by trying.
    pub states_reordering: bool,
}

impl Sequence {
    /// That of a keyframe. None unless it is H.264, with a parameter set that can be read.
    pub fn of(container: Container, key: &Piece) -> Option<Self> {
        match container {
            Container::Flv => Self::in_matroska(key),
            Container::MpegTs => Self::in_mpegts(key),
        }
    }

    fn in_mpegts(key: &Piece) -> Option<Self> {
        [H264, RENEWED_H264].contains(&key.codec.id).then_some(())?;
        let packets = key.bytes.as_chunks::<PACKET_BYTES>().0.iter().take(SEARCHED_PACKETS);
        let payloads = packets.filter_map(|packet| Some(&packet[payload_at(packet)?..]));
        Self::among(starts::units(&Vec::from_iter(payloads.flatten().copied())))
    }

    /// A set in the keyframe overrules that of the configuration record (ISO/IEC 14496-15, 5.3.3.1).
    fn in_matroska(key: &Piece) -> Option<Self> {
        let config = matroska::codec_private(&key.codec.setup, matroska::H264)?;
        let [1, _, _, _, length_bytes, _, configured @ ..] = config else { return None };
        let own = units(matroska::packet_of(&key.bytes), usize::from(length_bytes & 3) + 1);
        Self::among(own.chain(units(configured, 2).take(1)))
    }

    fn among<'a>(mut units: impl Iterator<Item = &'a [u8]>) -> Option<Self> {
        let unit = units.find(|unit| starts::is_sequence_header(false, unit))?;
        let set = SeqParameterSet::from_bits(RefNal::new(unit, &[], true).rbsp_bits()).ok()?;
        let (width, height) = set.pixel_dimensions().ok()?;
        let states_reordering =
            set.vui_parameters.is_some_and(|it| it.bitstream_restrictions.is_some());
        Some(Self { width: width as usize, height: height as usize, states_reordering })
    }
}

/// The units in some bytes, each of which follows its length.
pub fn units(mut bytes: &[u8], length_bytes: usize) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let len = bytes.try_get_uint(length_bytes).ok()?;
        bytes.split_off(..len as usize)
    })
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn the_size_of_h264_is_read_from_a_keyframe_in_either_container() {
        for (container, format) in [(Container::Flv, "flv"), (Container::MpegTs, "mpegts")] {
            let source = "-v error -f lavfi -i testsrc=s=200x100:d=0.2 -pix_fmt yuv420p";
            let arguments = format!("{source} -c:v libx264 -f {format} -");
            let clip = Command::new("ffmpeg").args(arguments.split(' ')).output().unwrap().stdout;
            let mut pieces = Vec::new();
            container.demuxer().split(&mut &clip[..], &mut pieces);
            let key = pieces.iter().find(|piece| piece.is_key).unwrap();
            let stated = Sequence { width: 200, height: 100, states_reordering: true };
            assert_eq!(Sequence::of(container, key), Some(stated), "{format}");
        }
    }
}
