//! Writes the pictures and the sound of WebRTC as the tags of Enhanced RTMP.

use std::io::Read;

use bytes::{BufMut, Bytes};
use h264_reader::annexb::AnnexBReader;
use h264_reader::nal::{Nal, RefNal};
use h264_reader::push::NalInterest;
use panorelay_media::Container;

use super::matrix;
use crate::flv;

const SOUND: u8 = 8;
const PICTURE: u8 = 9;
/// The first byte of a tag's body, for a codec's configuration and for what it has coded.
const SOUND_SETUP: u8 = 0x90;
const SOUND_PACKET: u8 = 0x91;
const PICTURE_SETUP: u8 = 0x90;
const KEYFRAME: u8 = 0x93;
const OTHER_PICTURE: u8 = 0xa3;
/// Two channels at 48 kHz, with nothing to skip (RFC 7845, section 5.1). Their decoder takes mono too.
const OPUS_HEAD: &[u8] = b"OpusHead\x01\x02\0\0\x80\xbb\0\0\0\0\0";
/// The types of H.264's parameter sets: those of a sequence, and of a picture.
const PARAMETER_SETS: [u8; 2] = [7, 8];

/// What a stream begins with.
pub fn start(has_sound: bool) -> Bytes {
    let sound = has_sound.then(|| tag(SOUND, 0, SOUND_SETUP, b"Opus", OPUS_HEAD));
    let true_times = flv::tag(Container::FLV_TRUE_TIMES, 0, &[]);
    [flv::HEADER, &true_times, &sound.unwrap_or_default()].concat().into()
}

/// What stands where pictures were lost.
pub fn loss() -> Bytes {
    flv::tag(Container::FLV_LOSS, 0, &[])
}

/// What stands where the timestamps cannot show how many pictures were lost.
pub fn loss_of(count: u32) -> Bytes {
    flv::tag(Container::FLV_LOSS, 0, &count.to_be_bytes())
}

/// Whether some units of H.264 have any part of a picture.
pub fn has_slice(bytes: &[u8]) -> bool {
    units(bytes).iter().any(|unit| (1..=5).contains(&(unit[0] & 0x1f)))
}

/// Whether a picture of H.264 brings the parameter sets that it needs.
pub fn has_configuration(picture: &[u8]) -> bool {
    configuration(&units(picture)).is_some()
}

pub fn opus(time_ms: u32, packet: &[u8]) -> Bytes {
    tag(SOUND, time_ms, SOUND_PACKET, b"Opus", packet)
}

pub fn vp8(time_ms: u32, is_key: bool, picture: &[u8]) -> Bytes {
    tag(PICTURE, time_ms, if is_key { KEYFRAME } else { OTHER_PICTURE }, b"vp08", picture)
}

/// The tags of a picture whose units have start codes. Any parameter sets among them make a configuration too.
/// Those without colour tags are given some if it `is_bt601`.
pub fn h264(
    time_ms: u32,
    is_key: bool,
    is_bt601: bool,
    picture: &[u8],
) -> impl Iterator<Item = Bytes> + use<> {
    let (mut units, mut framed) = (units(picture), Vec::with_capacity(picture.len()));
    for unit in &mut units {
        if is_bt601 && let Some(tagged) = matrix::with_bt601(unit) {
            *unit = tagged;
        }
        framed.put_u32(unit.len() as u32);
        framed.put_slice(unit);
    }
    let setup = configuration(&units).map(|it| tag(PICTURE, time_ms, PICTURE_SETUP, b"avc1", &it));
    let first = if is_key { KEYFRAME } else { OTHER_PICTURE };
    setup.into_iter().chain([tag(PICTURE, time_ms, first, b"avc1", &framed)])
}

pub(super) fn units(picture: &[u8]) -> Vec<Vec<u8>> {
    let mut units = Vec::new();
    let mut reader = AnnexBReader::accumulate(|unit: RefNal<'_>| {
        let mut bytes = Vec::new();
        if unit.is_complete() && unit.reader().read_to_end(&mut bytes).is_ok_and(|len| len > 0) {
            units.push(bytes);
        }
        NalInterest::Buffer
    });
    reader.push(picture);
    reader.reset();
    units
}

/// The configuration record (ISO/IEC 14496-15, 5.3.3.1), if both kinds of parameter set are among some units.
fn configuration(units: &[Vec<u8>]) -> Option<Vec<u8>> {
    let [sequence, picture] =
        PARAMETER_SETS.map(|kind| units.iter().find(|unit| unit[0] & 0x1f == kind));
    let mut record = [&[1], sequence?.get(1..4)?, &[0xff]].concat();
    for (count, set) in [(0xe1, sequence?), (1, picture?)] {
        record.put_u8(count);
        record.put_u16(set.len().try_into().ok()?);
        record.put_slice(set);
    }
    Some(record)
}

fn tag(kind: u8, time_ms: u32, first: u8, codec: &[u8; 4], data: &[u8]) -> Bytes {
    flv::tag(kind, time_ms, &[&[first][..], codec, data].concat())
}
