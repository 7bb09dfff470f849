//! One track of FLV: what Matroska must say of it, and the pictures in its packets.

use std::sync::Arc;

use bytes::Buf;

use super::damage::Damage;
use super::flv_tag::{Format, Packet};
use super::piece::{Codec, Kind};
use super::preface::{Entry, Preface};
use super::starts::{self, Role};
use super::{duration, h264, matroska};

/// A picture, some later slices of one, or a packet of sound, as a decoder is given it.
pub struct Coded {
    pub is_key: bool,
    pub is_later_slice: bool,
    pub data: Vec<u8>,
}

/// The track of one kind that is passed on.
pub struct Track {
    pub number: u8,
    pub format: Format,
    /// The codec's configuration record, once it has come.
    pub config: Vec<u8>,
    pub codec: Arc<Codec>,
    /// Parameter sets and side data that a running decoder has yet to be given.
    pub preface: Preface,
    pub statements: h264::Statements,
}

impl Track {
    /// The track of a packet that is a setup, or that is not of the `old` one.
    pub fn new(kind: Kind, packet: &Packet, old: Option<Self>) -> Self {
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
            preface: Preface::default(),
            statements: h264::Statements::default(),
        };
        // A decoder of pictures takes new parameter sets as it goes.
        let goes_on = old.as_ref().is_some_and(|old| {
            let is_framed_alike =
                old.length_bytes().is_some_and(|it| Some(it) == track.length_bytes());
            (old.number, &old.format) == (number, &track.format) && is_framed_alike
        });
        let id = old.as_ref().map_or(0, |old| old.codec.id.wrapping_add(u8::from(!goes_on)));
        if let Some(old) = old.filter(|_| goes_on) {
            (track.statements, track.preface) = (old.statements, old.preface);
            for unit in track.parameter_sets().unwrap_or_default() {
                track.preface.add(track.is_hevc(), &unit);
            }
        }
        track.codec = Arc::new(Codec { id, setup: track.entry(kind) });
        track
    }

    fn entry(&self, kind: Kind) -> Vec<u8> {
        let mut track = matroska::Track { codec_private: &self.config, ..Default::default() };
        let wave_format;
        track.codec_id = match &self.format {
            Format::H264 => matroska::H264,
            Format::Hevc => "V_MPEGH/ISO/HEVC",
            Format::Vp8 => matroska::VP8,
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
        let at = match (&self.format, &self.config[..]) {
            (Format::H264, [1, ..]) => 4,
            // Early encoders of HEVC gave their record the version 0.
            (Format::Hevc, [1, ..] | [0, 1..=255, ..]) => 21,
            _ => return None,
        };
        self.config.get(at).map(|byte| usize::from(byte & 3) + 1)
    }

    /// The units in the configuration record.
    pub fn parameter_sets(&self) -> Option<Vec<Vec<u8>>> {
        let is_hevc = self.is_hevc();
        let (mut rest, mut units) = (self.config.get(if is_hevc { 22 } else { 5 }..)?, Vec::new());
        for _ in 0..if is_hevc { rest.try_get_u8().ok()? } else { 2 } {
            let head = rest.try_get_uint(if is_hevc { 3 } else { 1 }).ok()?;
            for _ in 0..head & if is_hevc { 0xffff } else { 0x1f } {
                let len = rest.try_get_u16().ok()?;
                units.push(rest.split_off(..len.into())?.into());
            }
        }
        Some(units)
    }

    fn is_hevc(&self) -> bool {
        self.format == Format::Hevc
    }

    /// Whether a packet is made of units, and it is known how those are framed.
    pub fn has_units(&self, data: &[u8]) -> bool {
        matches!(self.format, Format::H264 | Format::Hevc)
            && (self.length_bytes().is_some() || has_start_code(data))
    }

    /// A unit after its length, or after a start code if the configuration gives no size for that.
    fn framed(&self, unit: &[u8]) -> Vec<u8> {
        let len = (unit.len() as u32).to_be_bytes();
        [self.length_bytes().map_or(&[0, 0, 0, 1][..], |it| &len[4 - it..]), unit].concat()
    }

    /// The units of a packet, and whether they are well formed. Some cameras give them start codes, and no lengths.
    pub fn units<'a>(&self, data: &'a [u8]) -> (Vec<&'a [u8]>, bool) {
        let (mut rest, mut units) = (data, Vec::new());
        let mut is_whole = true;
        while let Ok(len) = rest.try_get_uint(self.length_bytes().unwrap_or(4)) {
            is_whole = len as usize <= rest.len();
            let unit = rest.split_off(..rest.len().min(len as usize));
            units.extend(unit.filter(|it| !it.is_empty()));
        }
        if has_start_code(data) && (!is_whole || self.length_bytes().is_none()) {
            return (starts::units(data).collect(), true);
        }
        (units, is_whole)
    }

    /// The pictures that begin or go on in a packet of units. All other units are kept for the next.
    pub fn pictures(&mut self, packet: &Packet, stamp: i64, damage: &mut Damage) -> Vec<Coded> {
        let (is_hevc, (units, is_whole)) = (self.is_hevc(), self.units(packet.data));
        let Some(slice) = units.iter().find(|it| starts::role(is_hevc, it).is_slice()) else {
            if is_whole {
                units.iter().for_each(|unit| self.preface.add(is_hevc, unit));
            } else {
                damage.lose_pictures(1);
            }
            return Vec::new();
        };
        // The flag of a keyframe may have gone with the message that had its parameter sets.
        let is_key = packet.is_key
            || (self.preface.has_sequence_header(is_hevc) && starts::is_intra(is_hevc, slice));
        if is_key && !is_hevc {
            self.read_statements(&units);
        }
        if !is_whole {
            damage.see_picture(stamp, Entry::Predicted, false);
            let data = [&self.take_preface(), packet.data].concat();
            return vec![Coded { is_key, is_later_slice: false, data }];
        }
        let mut pictures = Vec::<Coded>::new();
        for unit in units {
            let role = starts::role(is_hevc, unit);
            if !role.is_slice() {
                self.preface.add(is_hevc, unit);
                continue;
            }
            let is_second_field =
                role == Role::FirstSlice && !is_hevc && self.statements.fields.is_second(unit);
            let is_first = role == Role::FirstSlice && !is_second_field;
            if pictures.is_empty() || (is_first && (is_hevc || !self.statements.has_fields())) {
                let is_key = is_key && pictures.is_empty();
                // A camera that sends slices apart may drop the first when its uplink is full.
                let begins = is_first || (!is_second_field && damage.is_past_picture(stamp));
                if begins {
                    damage.see_picture(stamp, self.preface.entry(is_hevc, unit), is_first);
                }
                let data = if begins { self.take_preface() } else { Vec::new() };
                pictures.push(Coded { is_key, is_later_slice: !begins, data });
            }
            let framed = self.framed(unit);
            pictures.last_mut().into_iter().for_each(|it| it.data.extend(&framed));
        }
        pictures
    }

    /// Notes what a keyframe of H.264 with these units states, which may call for a new decoder.
    fn read_statements(&mut self, units: &[&[u8]]) {
        let sets = self.parameter_sets().unwrap_or_default();
        let earlier = sets.iter().map(Vec::as_slice).chain(self.preface.units());
        if self.statements.update(earlier.chain(units.iter().copied())) {
            Arc::make_mut(&mut self.codec).id = self.codec.id.wrapping_add(1);
        }
    }

    /// The units that the decoder is to be given before a picture's slices.
    fn take_preface(&mut self) -> Vec<u8> {
        let preface = std::mem::take(&mut self.preface);
        let units = self.statements.orientation.as_deref().into_iter().chain(preface.units());
        units.flat_map(|unit| self.framed(unit)).collect()
    }

    pub fn sound_length(&self, data: &[u8]) -> Option<i64> {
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
            Format::H264 | Format::Hevc | Format::Vp8 | Format::Unsupported(_) => None,
        }
    }
}

fn has_start_code(data: &[u8]) -> bool {
    data.starts_with(&[0, 0, 0, 1]) || data.starts_with(&[0, 0, 1])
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
