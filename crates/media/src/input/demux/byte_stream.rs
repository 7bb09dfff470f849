//! Makes pictures of the H.264 or HEVC in MPEG-TS, which is a stream of units with start codes (annex B of either).
//!
//! A camera may cut that into PES packets as it likes: one may hold several pictures, part of one, or none. So
//! the units alone say where a picture begins, and each picture is put in new packets. The first of those has
//! only the timestamps and a delimiter, at which ffmpeg's parser lets go of the picture before.

use std::sync::Arc;

use super::damage::Damage;
use super::h264::Statements;
use super::piece::{Codec, Kind, Piece};
use super::preface::{Entry, MAX_SIDE_DATA_BYTES, Preface};
use super::starts::{self, HEAD_BYTES, Role};
use super::transport::{Packetizer, RENEWED_H264};
use super::{pes, transport};

const START_CODE: [u8; 3] = [0, 0, 1];
/// Access unit delimiters that allow any type of slice, with their start codes.
const H264_DELIMITER: &[u8] = &[0, 0, 0, 1, 9, 0xf0];
const HEVC_DELIMITER: &[u8] = &[0, 0, 0, 1, 0x46, 1, 0x50];
/// The most of a keyframe that is held until it is whole: more than one of 8K.
const MAX_HELD_BYTES: usize = 8 << 20;

/// A decoding time, and how much later the picture is shown.
type Stamps = (i64, i64);

/// A picture of which nothing has been passed on.
struct Opening {
    stamps: Stamps,
    is_key: bool,
}

/// Follows the payloads of one stream's pictures.
#[derive(Default)]
pub struct ByteStream {
    pub damage: Damage,
    codec: Arc<Codec>,
    /// The latest bytes, if they may be the beginning of a unit whose role is not known yet.
    unscanned: Vec<u8>,
    /// The role of the present unit, and what has come of it if it is for the preface.
    role: Option<Role>,
    unit: Vec<u8>,
    preface: Preface,
    /// The parameter sets that came with the latest sequence header, with their start codes.
    parameter_sets: Vec<u8>,
    /// The latest timestamps, whether no picture has had them, and whether a sequence header has followed them.
    stamps: Option<Stamps>,
    are_stamps_new: bool,
    has_own_header: bool,
    /// The timestamps of the present picture, and its units as far as they have not been passed on.
    picture: Option<Stamps>,
    data: Vec<u8>,
    opening: Option<Opening>,
    statements: Statements,
    /// Whether those have called for a new decoder an odd number of times.
    is_renewed: bool,
    packetizer: Packetizer,
}

impl ByteStream {
    /// Notes the start of a PES packet.
    pub fn begin_packet(
        &mut self,
        codec: &Arc<Codec>,
        stamps: Option<Stamps>,
        pieces: &mut Vec<Piece>,
    ) {
        if *codec != self.codec {
            pieces.extend(self.finish());
            (self.codec, self.picture, self.preface) = (codec.clone(), None, Preface::default());
            self.parameter_sets.clear();
        }
        self.has_own_header = false;
        if stamps.is_some() {
            if stamps != self.picture {
                pieces.extend(self.release());
            }
            (self.stamps, self.are_stamps_new) = (stamps, true);
        }
    }

    /// Takes more of that packet's payload.
    pub fn push(&mut self, payload: &[u8], pieces: &mut Vec<Piece>) {
        let mut bytes = std::mem::take(&mut self.unscanned);
        bytes.extend(payload);
        let mut rest = &bytes[..];
        loop {
            let Some(at) = starts::find_start_code(rest) else {
                let zeros = rest.iter().rev().take(2).take_while(|&&byte| byte == 0).count();
                self.add(&rest[..rest.len() - zeros]);
                rest = &rest[rest.len() - zeros..];
                break;
            };
            self.add(&rest[..at]);
            rest = &rest[at..];
            let Some(head) = rest.get(START_CODE.len()..).filter(|it| it.len() >= HEAD_BYTES)
            else {
                break;
            };
            self.begin_unit(head, pieces);
            rest = &rest[START_CODE.len()..];
        }
        bytes.drain(..bytes.len() - rest.len());
        self.unscanned = bytes;
    }

    /// What can be passed on. A keyframe of H.264 is held until it is whole, since it may state how it is to
    /// be shown after its slices.
    pub fn release_unless_key(&mut self) -> Option<Piece> {
        let is_held = !self.is_hevc() && self.opening.as_ref().is_some_and(|it| it.is_key);
        if is_held && self.data.len() < MAX_HELD_BYTES { None } else { self.release() }
    }

    /// All that has come of the present picture, and has not been passed on.
    pub fn release(&mut self) -> Option<Piece> {
        let mut data = Some(std::mem::take(&mut self.data)).filter(|it| !it.is_empty())?;
        let opening = self.opening.take();
        let mut bytes = Vec::new();
        if let Some(opening) = &opening {
            if !self.is_hevc() {
                data = self.with_orientation(data, opening.is_key);
            }
            let delimiter = if self.is_hevc() { HEVC_DELIMITER } else { H264_DELIMITER };
            let head = [&pes::picture_header(Some(opening.stamps)), delimiter].concat();
            self.packetizer.write(true, &head, &mut bytes);
            data.splice(..0, pes::picture_header(None));
        }
        self.packetizer.write(opening.is_some(), &data, &mut bytes);
        let mut codec = self.codec.clone();
        if self.is_renewed && !self.is_hevc() {
            Arc::make_mut(&mut codec).id = RENEWED_H264;
        }
        Some(Piece {
            kind: Kind::Picture,
            codec,
            time: opening.as_ref().map(|it| it.stamps.0),
            shown_after: opening.as_ref().map_or(0, |it| it.stamps.1),
            length: None,
            begins_picture: opening.is_some(),
            is_key: opening.is_some_and(|it| it.is_key),
            bytes,
        })
    }

    /// The same, once nothing more will come.
    pub fn finish(&mut self) -> Option<Piece> {
        let unscanned = std::mem::take(&mut self.unscanned);
        self.add(&unscanned);
        self.end_unit();
        self.release()
    }

    fn is_hevc(&self) -> bool {
        self.codec.id == transport::HEVC
    }

    /// Takes more of the present unit.
    fn add(&mut self, bytes: &[u8]) {
        match self.role {
            Some(Role::FirstSlice | Role::LaterSlice) => self.data.extend(bytes),
            Some(Role::Setup | Role::SideData) if self.unit.len() <= 2 * MAX_SIDE_DATA_BYTES => {
                self.unit.extend(bytes);
            }
            _ => {}
        }
    }

    fn end_unit(&mut self) {
        let unit = std::mem::take(&mut self.unit);
        self.preface.add(self.is_hevc(), unit.strip_suffix(&[0]).unwrap_or(&unit));
        self.role = None;
    }

    fn begin_unit(&mut self, head: &[u8], pieces: &mut Vec<Piece>) {
        self.end_unit();
        let role = starts::role(self.is_hevc(), head);
        self.has_own_header |= starts::is_sequence_header(self.is_hevc(), head);
        if role.is_slice() {
            if role == Role::FirstSlice {
                // A keyframe that is still held has yet to say whether pictures have fields.
                pieces.extend(self.release());
            }
            if role == Role::FirstSlice && !self.is_hevc() {
                let fields = &mut self.statements.fields;
                self.preface.units().for_each(|unit| fields.see_setup(unit));
                self.are_stamps_new &= !fields.is_second(head);
            }
            if let Some(stamps) = self.stamps.filter(|_| self.begins_picture(role)) {
                pieces.extend(self.release());
                self.begin_picture(stamps, head);
            }
            if self.picture.is_none() {
                return;
            }
            self.data.extend(START_CODE);
        }
        self.role = Some(role);
    }

    fn begins_picture(&self, slice: Role) -> bool {
        match slice {
            // The second field of an interlaced picture has no timestamp of its own, or that has been dropped.
            Role::FirstSlice => {
                self.are_stamps_new || self.is_hevc() || !self.statements.has_fields()
            }
            // Its first slice has been lost.
            _ => self.damage.has_gap() && self.are_stamps_new && self.stamps != self.picture,
        }
    }

    fn begin_picture(&mut self, stamps: Stamps, slice: &[u8]) {
        let (is_hevc, preface) = (self.is_hevc(), std::mem::take(&mut self.preface));
        let entry = preface.entry(is_hevc, slice);
        let has_header = preface.has_sequence_header(is_hevc);
        // Pictures after a mere intra picture of H.264 may need some from before it.
        let is_idr = if is_hevc { entry == Entry::Intra } else { slice[0] & 0x1f == 5 };
        let is_entry =
            is_idr || preface.units().any(|unit| starts::is_recovery_point(is_hevc, unit));
        if has_header {
            let sets = preface.units().filter(|unit| starts::is_parameter_set(is_hevc, unit));
            self.parameter_sets =
                sets.flat_map(|unit| [&[0], &START_CODE[..], unit].concat()).collect();
        } else if is_entry {
            // Some cameras send them only once, and no decoder could otherwise begin here.
            self.data.extend(&self.parameter_sets);
        }
        // Others repeat them in packets of their own, before whichever picture is next.
        let is_key = (has_header && (self.has_own_header || entry != Entry::Predicted))
            || (is_entry && !self.parameter_sets.is_empty());
        self.damage.see_picture(stamps.0, entry, starts::is_first_slice(is_hevc, slice));
        for unit in preface.units() {
            self.data.extend([&[0], &START_CODE[..], unit].concat());
        }
        (self.picture, self.are_stamps_new) = (Some(stamps), false);
        self.opening = Some(Opening { stamps, is_key });
    }

    /// A picture's units, after the orientation that its last keyframe has stated.
    fn with_orientation(&mut self, data: Vec<u8>, is_key: bool) -> Vec<u8> {
        if is_key {
            let after_slices = self.preface.units().chain([&self.unit[..]]);
            self.is_renewed ^= self.statements.update(starts::units(&data).chain(after_slices));
        }
        match &self.statements.orientation {
            Some(unit) => [&[0], &START_CODE[..], unit, &data].concat(),
            None => data,
        }
    }
}
