//! Keeps the coded pictures that a decoder has been given, until their frames are made.
//!
//! Only what every browser decodes is passed on: progressive H.264 of 8 bits in 4:2:0, with no crop at its left
//! or top. Pictures that are reordered need no test here, since their frames never have them in turn.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use h264_reader::nal::sps::{ChromaFormat, FrameMbsFlags, SeqParameterSet};
use h264_reader::nal::{Nal, RefNal};
use h264_reader::rbsp::BitRead;

use super::piece::{Container, Kind, Piece, SECOND};
use super::transport::{H264, PACKET_BYTES, RENEWED_H264, payload_at};
use super::{matroska, pes, sequence, starts};

/// Types of NAL unit (H.264, table 7-1). All others are left out: filler, and messages that may say where the camera is.
const SLICE: u8 = 1;
const IDR_SLICE: u8 = 5;
const SEQUENCE_SET: u8 = 7;
const PICTURE_SET: u8 = 8;
const START_CODE: &[u8] = &[0, 0, 0, 1];
/// The `profile_idc` of Baseline, Main and High.
const PROFILES: [u8; 3] = [66, 77, 100];
/// Timestamps are whole milliseconds.
const TOLERANCE: i64 = SECOND / 2000;
/// The most that waits for its frames, and the most parameter sets and bytes in one.
const MAX_BYTES: usize = 64 << 20;
const MAX_PICTURES: usize = 1024;
const MAX_SETS: usize = 32;
const MAX_SET_BYTES: usize = 1024;

/// Each decoder's pictures are numbered far from all others', so that no chain leads from one to another.
static NEXT_DECODER: AtomicU64 = AtomicU64::new(0);

/// One picture of H.264 as its camera coded it. Decoding it gives the very picture that is tiled.
#[derive(Clone, Debug)]
pub struct Original {
    /// One more than that of the picture that was coded before it.
    pub number: u64,
    /// Whether it is an IDR picture. It then begins with its parameter sets.
    pub is_key: bool,
    /// Its width in pixels.
    pub width: usize,
    /// Its NAL units, each after a start code.
    pub bytes: Bytes,
}

struct Waiting {
    shown_at: i64,
    number: u64,
    /// NAL units after start codes. In FLV, those of the configuration record come before a keyframe's own.
    bytes: Vec<u8>,
    /// Whether its decoded picture has had to be converted.
    is_converted: bool,
}

/// One decoder's coded pictures.
pub struct Originals {
    container: Container,
    waiting: VecDeque<Waiting>,
    waiting_bytes: usize,
    next_number: u64,
    /// The newest parameter set of each type and id.
    sets: BTreeMap<(u8, u32), Vec<u8>>,
    /// The width that the newest sequence parameter set states, if every browser decodes its pictures.
    width: Option<usize>,
}

impl Originals {
    pub fn new(container: Container) -> Self {
        let (waiting, waiting_bytes, sets, width) = Default::default();
        let next_number = NEXT_DECODER.fetch_add(1, Ordering::Relaxed) << 40;
        Self { container, waiting, waiting_bytes, next_number, sets, width }
    }

    /// Takes the next piece that the decoder is given.
    pub fn push(&mut self, piece: &Piece) {
        if piece.kind != Kind::Picture {
            return;
        }
        if let Some(shown_at) = piece.shown_at() {
            let (number, bytes) = (self.next_number, Vec::new());
            self.waiting.push_back(Waiting { shown_at, number, bytes, is_converted: false });
            self.next_number += 1;
        }
        let bytes = match self.container {
            Container::Flv => of_matroska(piece),
            Container::MpegTs => of_mpegts(piece),
        };
        if let Some((newest, bytes)) = self.waiting.back_mut().zip(bytes) {
            self.waiting_bytes += bytes.len();
            newest.bytes.extend(bytes);
        }
        while self.waiting_bytes > MAX_BYTES || self.waiting.len() > MAX_PICTURES {
            self.pop();
        }
    }

    /// Notes that the picture of this time is not tiled as it was decoded.
    pub fn note_conversion(&mut self, time: i64) {
        if let Some(place) = self.find(time) {
            self.waiting[place].is_converted = true;
        }
    }

    /// The picture of this time, if it can be passed on. All that were coded before it are forgotten.
    pub fn take(&mut self, time: i64) -> Option<Original> {
        let place = self.find(time)?;
        let Waiting { number, bytes, is_converted, .. } =
            (0..=place).map_while(|_| self.pop()).last()?;
        let is_key = starts::units(&bytes).any(|unit| kind_of(unit) == IDR_SLICE);
        let is_kept = |unit: &&[u8]| match kind_of(unit) {
            SLICE | IDR_SLICE => true,
            SEQUENCE_SET | PICTURE_SET => !is_key,
            _ => false,
        };
        let sets = self.sets.values().filter(|_| is_key).map(Vec::as_slice);
        let units = sets.chain(starts::units(&bytes).filter(is_kept));
        let bytes = Vec::from_iter(units.flat_map(|unit| [START_CODE, unit])).concat();
        let width = self.width.filter(|_| !is_converted && !bytes.is_empty())?;
        Some(Original { number, is_key, width, bytes: bytes.into() })
    }

    fn find(&self, time: i64) -> Option<usize> {
        self.waiting.iter().position(|it| (it.shown_at - time).abs() <= TOLERANCE)
    }

    /// Takes out the oldest picture, and notes its parameter sets.
    fn pop(&mut self) -> Option<Waiting> {
        let oldest = self.waiting.pop_front()?;
        self.waiting_bytes -= oldest.bytes.len();
        for unit in
            starts::units(&oldest.bytes).filter(|unit| starts::is_parameter_set(false, unit))
        {
            let id = self.read_set(unit).filter(|_| unit.len() <= MAX_SET_BYTES);
            match id.filter(|_| self.sets.len() < MAX_SETS) {
                Some(id) => _ = self.sets.insert((kind_of(unit), id), unit.into()),
                None => (self.width, self.sets) = Default::default(),
            }
        }
        Some(oldest)
    }

    /// The id of a parameter set, if it can be read.
    fn read_set(&mut self, unit: &[u8]) -> Option<u32> {
        let nal = RefNal::new(unit, &[], true);
        if kind_of(unit) == PICTURE_SET {
            return nal.rbsp_bits().read_ue("pic_parameter_set_id").ok();
        }
        let set = SeqParameterSet::from_bits(nal.rbsp_bits()).ok()?;
        // Browsers show such a picture from its coded corner.
        let is_shifted =
            set.frame_cropping.as_ref().is_some_and(|it| it.left_offset > 0 || it.top_offset > 0);
        let is_plain = PROFILES.contains(&set.profile_idc.into())
            && set.chroma_info.chroma_format == ChromaFormat::YUV420
            && set.frame_mbs_flags == FrameMbsFlags::Frames
            && !is_shifted;
        let (width, _) = set.pixel_dimensions().ok()?;
        self.width = is_plain.then_some(width as usize);
        Some(set.id().id().into())
    }
}

fn kind_of(unit: &[u8]) -> u8 {
    unit.first().map_or(0, |header| header & 0x1f)
}

/// What a piece of H.264 in MPEG-TS has of the byte stream.
fn of_mpegts(piece: &Piece) -> Option<Vec<u8>> {
    [H264, RENEWED_H264].contains(&piece.codec.id).then_some(())?;
    let payloads = piece.bytes.as_chunks::<PACKET_BYTES>().0.iter().filter_map(|packet| {
        let (payload, is_start) = (&packet[payload_at(packet)?..], packet[1] & 0x40 != 0);
        Some(if is_start { pes::payload(payload) } else { payload })
    });
    Some(Vec::from_iter(payloads).concat())
}

/// The units of a piece of H.264 in Matroska, as a byte stream (ISO/IEC 14496-15, 5.3.3.1).
fn of_matroska(piece: &Piece) -> Option<Vec<u8>> {
    let config = matroska::codec_private(&piece.codec.setup, matroska::H264)?;
    let packet = matroska::packet_of(&piece.bytes);
    let [1, _, _, _, length_bytes, sequence_sets, rest @ ..] = config else {
        return Some(packet.into());
    };
    let mut units = Vec::new();
    if piece.is_key {
        units.extend(sequence::units(rest, 2).take(usize::from(sequence_sets & 0x1f)));
        let used = units.iter().map(|unit| 2 + unit.len()).sum();
        let (&picture_sets, rest) = rest.get(used..)?.split_first()?;
        units.extend(sequence::units(rest, 2).take(picture_sets.into()));
    }
    units.extend(sequence::units(packet, usize::from(length_bytes & 3) + 1));
    Some(Vec::from_iter(units.into_iter().flat_map(|unit| [START_CODE, unit])).concat())
}
