//! The tags of FLV (version 10.1, annex E, and Enhanced RTMP). Their bodies are left to ffmpeg.

use std::sync::Arc;

use bytes::Buf;

use super::clock::{Clock, SECOND};
use super::piece::{Codec, Demuxer, Kind, Piece, Slowness};
use super::starts;

const FILE_HEADER_BYTES: usize = 13;
const TAG_HEADER_BYTES: usize = 11;
const SOUND_TAG: u8 = 8;
const PICTURE_TAG: u8 = 9;
const TICKS_A_MS: i64 = SECOND / 1000;

/// What a tag's body holds.
#[derive(PartialEq)]
enum Content {
    Setup,
    Key,
    Packet,
}

/// Passes on sound and pictures. Metadata would be a third track to ffmpeg, and is not needed.
#[derive(Default)]
pub struct Flv {
    has_begun: bool,
    clock: Clock,
    picture: Option<Arc<Codec>>,
    sound: Option<Arc<Codec>>,
}

impl Flv {
    fn piece(&mut self, tag: &[u8]) -> Option<Piece> {
        let body = &tag[TAG_HEADER_BYTES..tag.len() - 4];
        let (kind, codec, (id, content)) = match tag[0] {
            PICTURE_TAG => (Kind::Picture, &mut self.picture, of_picture(body)?),
            SOUND_TAG => (Kind::Sound, &mut self.sound, of_sound(body)?),
            _ => return None,
        };
        let stamp_ms = u32::from_be_bytes([tag[7], tag[4], tag[5], tag[6]]);
        // Cameras often stamp a setup 0, whatever their clock says.
        let is_setup = content == Content::Setup;
        let stamp = i64::from(stamp_ms) * TICKS_A_MS;
        let setup = codec.as_ref().filter(|it| it.id == id).map_or(&[][..], |it| &it.setup);
        let is_new = kind == Kind::Picture && begins_picture(id, setup, body);
        let time = (!is_setup).then(|| self.clock.place(kind, stamp, is_new));
        let mut bytes = tag.to_vec();
        let time_ms = (time.unwrap_or(self.clock.now()) / TICKS_A_MS) as u32;
        bytes[4..8].copy_from_slice(&time_ms.rotate_left(8).to_be_bytes());
        if is_setup || codec.as_ref().is_none_or(|it| it.id != id) {
            let setup = if is_setup { bytes.clone() } else { Vec::new() };
            *codec = Some(Arc::new(Codec { id, setup }));
        }
        let shown_after = if kind == Kind::Picture { composition_ms(body) * TICKS_A_MS } else { 0 };
        let is_key = content == Content::Key;
        let is_twin = is_new && self.clock.spread.has_twin();
        Some(Piece { kind, codec: codec.clone()?, time, shown_after, is_key, is_twin, bytes })
    }
}

impl Demuxer for Flv {
    fn split(&mut self, bytes: &mut &[u8], arrived: Option<i64>, pieces: &mut Vec<Piece>) {
        self.clock.arrived = arrived;
        self.has_begun = self.has_begun || bytes.split_off(..FILE_HEADER_BYTES).is_some();
        while self.has_begun
            && let &[_, high, middle, low, ..] = *bytes
            && let len = u32::from_be_bytes([0, high, middle, low]) as usize
            && let Some(tag) = bytes.split_off(..TAG_HEADER_BYTES + len + 4)
        {
            pieces.extend(self.piece(tag));
        }
    }

    fn announces_sound(&self) -> bool {
        self.sound.is_some()
    }

    fn slowness(&self) -> Slowness {
        self.clock.slowness.clone()
    }

    fn lacks_rate(&self) -> bool {
        self.clock.spread.lacks_rate()
    }

    fn header(&self, picture: &Codec, sound: Option<&Codec>) -> Vec<u8> {
        let tracks = if sound.is_some() { 5 } else { 1 };
        let sound = sound.map_or(&[][..], |it| &it.setup);
        [b"FLV\x01", &[tracks][..], b"\0\0\0\x09\0\0\0\0", &picture.setup, sound].concat()
    }
}

/// The codec and the content of a picture's tag, unless it holds nothing to decode.
fn of_picture(body: &[u8]) -> Option<(u8, Content)> {
    let &[first, second, ..] = body else { return None };
    let (frame_type, low) = (first >> 4 & 7, first & 15);
    let (id, packet_type) = match (first >> 7, low) {
        (1, 3) => (second, 1),
        (1, _) => (second, low),
        (_, 7 | 12) => (low, second),
        _ => (low, 1),
    };
    match (packet_type, frame_type) {
        (0, 1..=4) => Some((id, Content::Setup)),
        (1, 1) => Some((id, Content::Key)),
        (1, 2..=4) => Some((id, Content::Packet)),
        _ => None,
    }
}

/// Whether a tag of H.264 or HEVC has a picture's first slice. The tag of its `setup` says how many bytes
/// the length of each unit takes (ISO/IEC 14496-15, 5.3.3.1 and 8.3.3.1).
fn begins_picture(id: u8, setup: &[u8], body: &[u8]) -> bool {
    let (is_hevc, length_at) = match id {
        7 | b'a' => (false, 4),
        12 | b'h' => (true, 21),
        _ => return false,
    };
    let length_bytes = setup.get(TAG_HEADER_BYTES + 5 + length_at).map_or(4, |it| (it & 3) + 1);
    let has_composition = body[0] & 0x8f == 0x81;
    let mut units = body.get(if has_composition { 8 } else { 5 }..).unwrap_or_default();
    std::iter::from_fn(|| {
        let len = units.try_get_uint(length_bytes.into()).ok()?;
        units.split_off(..len as usize)
    })
    .any(|unit| starts::is_first_slice(is_hevc, unit))
}

/// How long after its timestamp the picture in a tag is shown.
fn composition_ms(body: &[u8]) -> i64 {
    let signed =
        |bytes: [u8; 3]| i64::from(i32::from_be_bytes([bytes[0], bytes[1], bytes[2], 0]) >> 8);
    match *body {
        [first @ 0..0x80, 1, a, b, c, ..] if matches!(first & 15, 7 | 12) => signed([a, b, c]),
        [first @ 0x80..=0xff, _, _, _, _, a, b, c, ..] if first & 15 == 1 => signed([a, b, c]),
        _ => 0,
    }
}

/// The codec and the content of a tag of sound, unless it holds nothing to decode.
fn of_sound(body: &[u8]) -> Option<(u8, Content)> {
    let &[first, second, _, ..] = body else { return None };
    let (id, packet_type) = match first >> 4 {
        9 => (second, first & 15),
        10 => (10, second),
        id => (id, 1),
    };
    match packet_type {
        0 => Some((id, Content::Setup)),
        1 => Some((id, Content::Packet)),
        _ => None,
    }
}
