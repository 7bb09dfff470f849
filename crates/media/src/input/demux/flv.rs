//! Takes the main picture and sound out of FLV, and puts them in Matroska. In FLV, ffmpeg knows HEVC
//! only since version 6.1, and Opus and tracks only since 8.

use std::io::Read;
use std::sync::Arc;

use bytes::Buf;

use super::flv_tag::{self, Format, Packet};
use super::piece::{Codec, Demuxer, Kind, Piece, SECOND};
use super::slices::SliceJoiner;
use super::{duration, h264, matroska, starts};

pub const FILE_HEADER_BYTES: usize = 13;
const TAG_HEADER_BYTES: usize = 11;
/// The most side data that waits for the next picture.
const MAX_SIDE_DATA_BYTES: usize = 1 << 20;

/// The track of one kind that is passed on.
struct Track {
    number: u8,
    format: Format,
    /// The codec's configuration record, once it has come.
    config: Vec<u8>,
    codec: Arc<Codec>,
    /// Parameter sets and side data that a running decoder has yet to be given.
    new_parameters: Vec<u8>,
    statements: h264::Statements,
}

impl Track {
    /// The track of a packet that is a setup, or that is not of the `old` one.
    fn new(kind: Kind, packet: &Packet, old: Option<Self>) -> Self {
        let (number, format) = (packet.track, packet.format.clone());
        let config = match packet.is_setup {
            true => packet.data.to_vec(),
            false => config_of_adts(packet).unwrap_or_default(),
        };
        let mut track = Self {
            number,
            format,
            config,
            codec: Arc::default(),
            new_parameters: vec![],
            statements: h264::Statements::default(),
        };
        // A decoder of pictures takes new parameter sets as it goes.
        let goes_on = old.as_ref().is_some_and(|old| {
            let is_framed_alike =
                old.length_bytes().is_some_and(|it| Some(it) == track.length_bytes());
            (old.number, &old.format) == (number, &track.format) && is_framed_alike
        });
        if goes_on {
            track.new_parameters = track.parameter_sets().unwrap_or_default();
        }
        let id = old.as_ref().map_or(0, |old| old.codec.id.wrapping_add(u8::from(!goes_on)));
        track.statements = old.filter(|_| goes_on).map(|old| old.statements).unwrap_or_default();
        track.codec = Arc::new(Codec { id, setup: track.entry(kind) });
        track
    }

    fn entry(&self, kind: Kind) -> Vec<u8> {
        let mut track = matroska::Track { codec_private: &self.config, ..Default::default() };
        let wave_format;
        track.codec_id = match &self.format {
            Format::H264 => "V_MPEG4/ISO/AVC",
            Format::Hevc => "V_MPEGH/ISO/HEVC",
            Format::Aac => "A_AAC",
            Format::Mp3 => "A_MPEG/L3",
            Format::Opus => {
                track.sampling = Some((48_000, self.config.get(9).copied().unwrap_or(2)));
                "A_OPUS"
            }
            &Format::Pcm { rate, channels } => {
                track.sampling = Some((rate, channels));
                "A_PCM/INT/LIT"
            }
            &Format::G711 { is_a_law, channels } => {
                let (tag, channels) = (if is_a_law { 6 } else { 7 }, u16::from(channels));
                wave_format = [tag, channels, 8000, 0, 8000 * channels, 0, channels, 8, 0]
                    .map(u16::to_le_bytes);
                track.codec_private = wave_format.as_flattened();
                track.sampling = Some((8000, channels as u8));
                "A_MS/ACM"
            }
            Format::Unsupported(name) => {
                track.name = Some(name);
                if kind == Kind::Picture { "V_UNKNOWN" } else { "A_UNKNOWN" }
            }
        };
        track.entry(kind)
    }

    /// How many bytes the length of each unit of a picture takes (ISO/IEC 14496-15, 5.3.3.1 and 8.3.3.1).
    fn length_bytes(&self) -> Option<usize> {
        let at = match (&self.format, self.config.first()) {
            (Format::H264, Some(1)) => 4,
            (Format::Hevc, Some(1)) => 21,
            _ => return None,
        };
        self.config.get(at).map(|byte| usize::from(byte & 3) + 1)
    }

    /// The units in the configuration record, each after its length as in a picture.
    fn parameter_sets(&self) -> Option<Vec<u8>> {
        let is_hevc = self.format == Format::Hevc;
        let (mut rest, mut units) = (self.config.get(if is_hevc { 22 } else { 5 }..)?, Vec::new());
        for _ in 0..if is_hevc { rest.try_get_u8().ok()? } else { 2 } {
            let head = rest.try_get_uint(if is_hevc { 3 } else { 1 }).ok()?;
            for _ in 0..head & if is_hevc { 0xffff } else { 0x1f } {
                let len = rest.try_get_u16().ok()?;
                units.extend(self.framed(rest.split_off(..len.into())?));
            }
        }
        Some(units)
    }

    /// A unit after its length.
    fn framed(&self, unit: &[u8]) -> Vec<u8> {
        [&(unit.len() as u32).to_be_bytes()[4 - self.length_bytes().unwrap_or(4)..], unit].concat()
    }

    /// The units that the decoder is to be given before a packet.
    fn preface(&mut self, packet: &Packet) -> Vec<u8> {
        let mut preface = std::mem::take(&mut self.new_parameters);
        if self.format == Format::H264 {
            if packet.is_key {
                let parameters = self.parameter_sets().unwrap_or_default();
                if self.statements.update(self.units(&parameters).chain(self.units(packet.data))) {
                    Arc::make_mut(&mut self.codec).id = self.codec.id.wrapping_add(1);
                }
            }
            preface.extend(self.statements.orientation.iter().flat_map(|unit| self.framed(unit)));
        }
        preface
    }

    /// The units of a packet of H.264 or HEVC.
    fn units<'a>(&self, mut data: &'a [u8]) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        let length_bytes = self.length_bytes().unwrap_or(4);
        std::iter::from_fn(move || {
            let len = data.try_get_uint(length_bytes).ok()?;
            data.split_off(..len as usize)
        })
    }

    fn begins_picture(&self, data: &[u8]) -> bool {
        matches!(self.format, Format::H264 | Format::Hevc)
            && self.units(data).any(|it| starts::is_first_slice(self.format == Format::Hevc, it))
    }

    /// Whether a packet is all side data (SEI), and so no picture.
    fn is_side_data(&self, data: &[u8]) -> bool {
        let Some(length_bytes) = self.length_bytes() else { return false };
        let is_hevc = self.format == Format::Hevc;
        let side_data = self.units(data).take_while(|unit| starts::is_side_data(is_hevc, unit));
        !data.is_empty() && side_data.map(|it| length_bytes + it.len()).sum::<usize>() == data.len()
    }

    fn sound_length(&self, data: &[u8]) -> Option<i64> {
        match self.format {
            Format::Aac => duration::aac(&self.config),
            Format::Mp3 => duration::mpeg(data),
            Format::Opus => duration::opus(data),
            Format::Pcm { rate, channels } => {
                Some(duration::samples(data.len() / 2 / usize::from(channels), rate))
            }
            Format::G711 { channels, .. } => {
                Some(duration::samples(data.len() / usize::from(channels), 8000))
            }
            Format::H264 | Format::Hevc | Format::Unsupported(_) => None,
        }
    }
}

/// The AudioSpecificConfig (ISO/IEC 14496-3, 1.6.2.1) of AAC that has the header of ADTS, as some cameras send it.
fn config_of_adts(packet: &Packet) -> Option<Vec<u8>> {
    let (Format::Aac, &[0xff, 0xf0..=0xf9, third, fourth, ..]) = (&packet.format, packet.data)
    else {
        return None;
    };
    let (object_type, rate, channels) =
        ((third >> 6) + 1, third >> 2 & 15, (third & 1) << 2 | fourth >> 6);
    Some(vec![object_type << 3 | rate >> 1, rate << 7 | channels << 3])
}

/// Passes on the track of each kind that has the lowest number. Metadata is not needed.
#[derive(Default)]
pub struct Flv {
    has_begun: bool,
    /// By their kind.
    tracks: [Option<Track>; 2],
    slices: SliceJoiner,
}

impl Flv {
    /// The piece of a tag, and whether that begins with a later slice of a picture.
    fn piece(&mut self, tag: &[u8]) -> Option<(Piece, bool)> {
        let (kind, packet) = parse_tag(tag)?;
        let track = self.track_of(kind, &packet).filter(|_| !packet.is_setup)?;
        if !packet.is_key && track.is_side_data(packet.data) {
            if track.new_parameters.len() + packet.data.len() <= MAX_SIDE_DATA_BYTES {
                track.new_parameters.extend(packet.data);
            }
            return None;
        }
        let [time, shown_after] =
            [stamp_ms(tag), packet.composition_ms].map(|it| it * SECOND / 1000);
        let data = [&track.preface(&packet), packet.data];
        let is_later = |unit| starts::is_later_slice(track.format == Format::Hevc, unit);
        let is_later_slice =
            track.length_bytes().and(track.units(packet.data).next()).is_some_and(is_later);
        let piece = Piece {
            kind,
            codec: track.codec.clone(),
            time: Some(time),
            shown_after,
            length: track.sound_length(packet.data),
            is_key: packet.is_key,
            begins_picture: track.begins_picture(packet.data),
            bytes: matroska::cluster(
                kind,
                packet.is_key || kind == Kind::Sound,
                time + shown_after,
                &data,
            ),
        };
        Some((piece, is_later_slice))
    }

    fn coded_picture(&mut self, tag: &[u8]) -> Option<h264::CodedPicture> {
        let packet = flv_tag::parse(Kind::Picture, &tag[TAG_HEADER_BYTES..tag.len() - 4])?;
        let track = self.track_of(Kind::Picture, &packet).filter(|_| !packet.is_setup)?;
        let parameters = match track.statements.has_parameters() {
            true => std::mem::take(&mut track.new_parameters),
            false => track.parameter_sets().unwrap_or_default(),
        };
        let units = Vec::from_iter(track.units(&parameters).chain(track.units(packet.data)));
        let time_s = (stamp_ms(tag) + packet.composition_ms) as f64 / 1000.0;
        Some(track.statements.follow(time_s, packet.is_key, &units))
    }

    /// The track of a packet, brought up to date. None unless it is passed on.
    fn track_of(&mut self, kind: Kind, packet: &Packet) -> Option<&mut Track> {
        let slot = &mut self.tracks[kind as usize];
        if slot.as_ref().is_some_and(|track| track.number < packet.track) {
            return None;
        }
        let is_same = slot.as_ref().is_some_and(|track| {
            (track.number, &track.format) == (packet.track, &packet.format)
                && (!packet.is_setup || track.config == packet.data)
        });
        if !is_same {
            *slot = Some(Track::new(kind, packet, slot.take()));
        }
        slot.as_mut()
    }
}

impl Demuxer for Flv {
    fn split(&mut self, bytes: &mut &[u8], pieces: &mut Vec<Piece>) {
        self.has_begun = self.has_begun || bytes.split_off(..FILE_HEADER_BYTES).is_some();
        while self.has_begun
            && let Some(tag) = split_tag(bytes)
        {
            if let Some((piece, is_later_slice)) = self.piece(tag) {
                self.slices.push(piece, is_later_slice, pieces);
            }
        }
    }

    fn finish(&mut self) -> Option<Piece> {
        self.slices.release()
    }

    fn holds_picture(&self) -> bool {
        self.slices.holds_picture()
    }

    fn announces_sound(&self) -> bool {
        self.tracks[Kind::Sound as usize].is_some()
    }
}

/// Takes a tag from the start of `bytes`, if it is whole.
pub fn split_tag<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let &[_, high, middle, low, ..] = *bytes else { return None };
    bytes.split_off(..TAG_HEADER_BYTES + u32::from_be_bytes([0, high, middle, low]) as usize + 4)
}

/// What a whole tag carries, if that is a picture or sound.
pub fn parse_tag(tag: &[u8]) -> Option<(Kind, Packet<'_>)> {
    let kind = match tag[0] {
        8 => Kind::Sound,
        9 => Kind::Picture,
        _ => return None,
    };
    Some((kind, flv_tag::parse(kind, &tag[TAG_HEADER_BYTES..tag.len() - 4])?))
}

/// What holds for each picture of a stream that has only H.264, in the order of decoding.
pub fn coded_pictures(mut stream: impl Read) -> impl Iterator<Item = h264::CodedPicture> {
    let (mut flv, mut tag) = (Flv::default(), Vec::new());
    let has_header = stream.read_exact(&mut [0; FILE_HEADER_BYTES]).is_ok();
    let next_tag = move || {
        tag.resize(TAG_HEADER_BYTES, 0);
        stream.read_exact(&mut tag).ok().filter(|()| has_header)?;
        let len = u32::from_be_bytes([0, tag[1], tag[2], tag[3]]) as usize;
        tag.resize(TAG_HEADER_BYTES + len + 4, 0);
        stream.read_exact(&mut tag[TAG_HEADER_BYTES..]).ok()?;
        Some(flv.coded_picture(&tag))
    };
    std::iter::from_fn(next_tag).flatten()
}

pub fn stamp_ms(tag: &[u8]) -> i64 {
    u32::from_be_bytes([tag[7], tag[4], tag[5], tag[6]]).into()
}
