//! The headers in FLV's tags of sound and pictures: version 10.1, annex E, and Enhanced RTMP version 2.

use bytes::Buf;

use super::piece::Kind;

/// Enhanced RTMP's packet type for a modifier, which stands before the real type.
const MOD_EX: u8 = 7;

/// How a track is coded.
#[derive(Clone, Debug, PartialEq)]
pub enum Format {
    H264,
    Hevc,
    Vp8,
    Aac,
    Mp3,
    Opus,
    /// 16 bits, little-endian.
    Pcm {
        rate: u32,
        channels: u8,
    },
    /// 8,000 samples a second.
    G711 {
        is_a_law: bool,
        channels: u8,
    },
    /// Anything else, by its name.
    Unsupported(String),
}

/// What a tag holds for one track.
pub struct Packet<'a> {
    /// The main track is 0.
    pub track: u8,
    pub format: Format,
    /// Whether it is the codec's configuration, and not a picture or sound.
    pub is_setup: bool,
    pub is_key: bool,
    /// How long after its timestamp a picture is shown.
    pub composition_ms: i64,
    pub data: &'a [u8],
}

/// What the body of a tag holds for the first of its tracks, unless there is nothing to decode.
pub fn parse(kind: Kind, mut body: &[u8]) -> Option<Packet<'_>> {
    let first = body.try_get_u8().ok()?;
    let frame_type = first >> 4 & 7;
    let (track, format, packet_type) = match (kind, first >> 4) {
        (Kind::Picture, _) if !(1..=4).contains(&frame_type) => return None,
        (Kind::Picture, 8..) | (Kind::Sound, 9) => enhanced(kind, first & 15, &mut body)?,
        _ => {
            let format = legacy_format(kind, first);
            let has_type = matches!(format, Format::H264 | Format::Hevc | Format::Aac);
            (0, format, if has_type { body.try_get_u8().ok()? } else { 1 })
        }
    };
    let has_composition =
        matches!(format, Format::H264 | Format::Hevc) && (first < 0x80 || packet_type == 1);
    let composition_ms = if has_composition { body.try_get_uint(3).ok()? } else { 0 };
    // Type 3 is a picture whose composition time is left out.
    let is_used = packet_type <= 1 || (packet_type == 3 && kind == Kind::Picture && first >= 0x80);
    (is_used && !body.is_empty()).then_some(Packet {
        track,
        format,
        is_setup: packet_type == 0,
        is_key: kind == Kind::Picture && frame_type == 1,
        composition_ms: (composition_ms as i64) << 40 >> 40,
        data: body,
    })
}

/// Narrows `body` to the data of its track with the lowest number. Returns that number, the track's
/// format and the real packet type.
fn enhanced(kind: Kind, mut packet_type: u8, body: &mut &[u8]) -> Option<(u8, Format, u8)> {
    // The only modifier refines the timestamp by less than a millisecond.
    while packet_type == MOD_EX {
        let len = match body.try_get_u8().ok()? {
            255 => body.try_get_u16().ok()?,
            len => len.into(),
        };
        body.split_off(..=usize::from(len))?;
        packet_type = body.try_get_u8().ok()? & 15;
    }
    let format = |body: &mut &[u8]| Some(named_format(kind, body.split_off(..4)?));
    let multitrack = if kind == Kind::Picture { 6 } else { 5 };
    if packet_type != multitrack {
        return Some((0, format(body)?, packet_type));
    }
    let types = body.try_get_u8().ok()?;
    let (is_one_track, has_many_codecs) = (types >> 4 == 0, types >> 4 == 2);
    let shared = if has_many_codecs { None } else { Some(format(body)?) };
    let tracks = std::iter::from_fn(|| {
        let (format, track) = (shared.clone().or_else(|| format(body))?, body.try_get_u8().ok()?);
        let len = if is_one_track { body.len() } else { body.try_get_uint(3).ok()? as usize };
        Some((track, format, body.split_off(..len)?))
    });
    let (track, format, data) = tracks.min_by_key(|&(track, ..)| track)?;
    *body = data;
    Some((track, format, types & 15))
}

fn named_format(kind: Kind, four_cc: &[u8]) -> Format {
    match (kind, four_cc) {
        (Kind::Picture, b"avc1") => Format::H264,
        (Kind::Picture, b"hvc1") => Format::Hevc,
        (Kind::Picture, b"vp08") => Format::Vp8,
        (Kind::Sound, b"mp4a") => Format::Aac,
        (Kind::Sound, b".mp3") => Format::Mp3,
        (Kind::Sound, b"Opus") => Format::Opus,
        (_, b"av01") => Format::Unsupported("AV1".into()),
        (_, b"vp09") => Format::Unsupported("VP9".into()),
        _ => Format::Unsupported(four_cc.escape_ascii().to_string()),
    }
}

fn legacy_format(kind: Kind, first: u8) -> Format {
    let channels = 1 + (first & 1);
    let name = match (kind, if kind == Kind::Picture { first & 15 } else { first >> 4 }) {
        (Kind::Picture, 7) => return Format::H264,
        // Many cameras used this number before there was a standard.
        (Kind::Picture, 12) => return Format::Hevc,
        (Kind::Sound, 10) => return Format::Aac,
        (Kind::Sound, 2 | 14) => return Format::Mp3,
        (Kind::Sound, id @ (7 | 8)) => return Format::G711 { is_a_law: id == 7, channels },
        (Kind::Sound, 0 | 3) if first & 2 != 0 => {
            return Format::Pcm { rate: 44_100 >> (3 - (first >> 2 & 3)), channels };
        }
        (Kind::Picture, 2) => "flv1",
        (Kind::Picture, 3 | 6) => "flashsv",
        (Kind::Picture, 4 | 5) => "VP6",
        (Kind::Sound, 0 | 3) => "8-bit PCM",
        (Kind::Sound, 1) => "ADPCM",
        (Kind::Sound, 4..=6) => "Nellymoser",
        (Kind::Sound, 11) => "Speex",
        (_, id) => return Format::Unsupported(format!("FLV's codec {id}")),
    };
    Format::Unsupported(name.into())
}
