//! Takes the main picture and sound out of FLV, and puts them in Matroska. In FLV, ffmpeg knows HEVC
//! only since version 6.1, and Opus and tracks only since 8.

use std::io::Read;
use std::sync::Arc;

use super::damage::Damage;
use super::flv_tag::{self, Format, Packet};
use super::flv_track::{Coded, Track};
use super::piece::{Codec, Container, Demuxer, Kind, Piece, SECOND};
use super::preface::Entry;
use super::slices::SliceJoiner;
use super::{h264, matroska};

pub const FILE_HEADER_BYTES: usize = 13;
const TAG_HEADER_BYTES: usize = 11;

/// Passes on the track of each kind that has the lowest number. Metadata is not needed.
#[derive(Default)]
pub struct Flv {
    has_begun: bool,
    has_true_times: bool,
    /// By their kind.
    tracks: [Option<Track>; 2],
    slices: SliceJoiner,
    damage: Damage,
    /// The timestamp of the newest tag of pictures.
    picture_stamp: Option<i64>,
}

impl Flv {
    /// Adds the pieces that a tag completes.
    fn take(&mut self, tag: &[u8], pieces: &mut Vec<Piece>) -> Option<()> {
        match tag[0] {
            Container::FLV_TRUE_TIMES => self.has_true_times = true,
            Container::FLV_LOSS => match tag[TAG_HEADER_BYTES..tag.len() - 4].try_into() {
                Ok(count) => self.damage.lose_pictures(u32::from_be_bytes(count)),
                Err(_) => self.damage.lose_some(),
            },
            _ => {}
        }
        let (kind, packet) = parse_tag(tag)?;
        let track = Self::track_of(&mut self.tracks, kind, &packet).filter(|_| !packet.is_setup)?;
        if self.has_true_times && !track.codec.has_true_times() {
            Arc::make_mut(&mut track.codec).setup.extend(Codec::TRUE_TIMES);
        }
        let [time, shown_after] =
            [stamp_ms(tag), packet.composition_ms].map(|it| it * SECOND / 1000);
        let has_units = track.has_units(packet.data);
        // In a codec that is not known, or not set up, only a new timestamp shows a new picture.
        let is_new = kind == Kind::Picture && self.picture_stamp.replace(time) != Some(time);
        if is_new && packet.format == Format::Vp8 {
            let entry = if packet.is_key { Entry::Intra } else { Entry::Predicted };
            self.damage.see_picture(time, entry, true);
        }
        let parts = match has_units {
            true => track.pictures(&packet, time, &mut self.damage),
            false => vec![Coded {
                is_key: packet.is_key,
                is_later_slice: false,
                data: packet.data.into(),
            }],
        };
        for Coded { is_key, is_later_slice, data } in parts {
            let begins_picture = if has_units { !is_later_slice } else { is_new };
            let piece = Piece {
                kind,
                codec: track.codec.clone(),
                time: Some(time),
                shown_after,
                length: track.sound_length(&data),
                is_key,
                begins_picture,
                bytes: matroska::cluster(
                    kind,
                    is_key || kind == Kind::Sound,
                    time + shown_after,
                    &[&data],
                ),
            };
            self.slices.push(piece, is_later_slice, pieces);
        }
        Some(())
    }

    fn coded_picture(&mut self, tag: &[u8]) -> Option<h264::CodedPicture> {
        let packet = flv_tag::parse(Kind::Picture, &tag[TAG_HEADER_BYTES..tag.len() - 4])?;
        let track = Self::track_of(&mut self.tracks, Kind::Picture, &packet);
        let track = track.filter(|_| !packet.is_setup)?;
        let preface = std::mem::take(&mut track.preface);
        let sets = track.parameter_sets().filter(|_| !track.statements.has_parameters());
        let earlier = sets.iter().flatten().map(Vec::as_slice).chain(preface.units());
        let units = Vec::from_iter(earlier.chain(track.units(packet.data).0));
        let time_s = (stamp_ms(tag) + packet.composition_ms) as f64 / 1000.0;
        Some(track.statements.follow(time_s, packet.is_key, &units))
    }

    /// The track of a packet, brought up to date. None unless it is passed on.
    fn track_of<'a>(
        tracks: &'a mut [Option<Track>; 2],
        kind: Kind,
        packet: &Packet,
    ) -> Option<&'a mut Track> {
        let slot = &mut tracks[kind as usize];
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
            self.take(tag, pieces);
        }
    }

    fn finish(&mut self) -> Option<Piece> {
        self.slices.release()
    }

    fn take_damaged(&mut self, stamp: i64) -> u32 {
        self.damage.take(stamp)
    }

    fn announces_sound(&self) -> bool {
        self.tracks[Kind::Sound as usize].is_some()
    }

    fn has_true_times(&self) -> bool {
        self.has_true_times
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
