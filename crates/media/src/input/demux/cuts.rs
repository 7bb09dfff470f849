//! Finds where a pushed stream can be cut, so that another decoder goes on with it.

use std::collections::{BTreeMap, VecDeque};

use bytes::Buf;

use super::flv::{FILE_HEADER_BYTES, parse_tag, split_tag, stamp_ms};
use super::mpegts::{MpegTs, Role, shown_at};
use super::parameter_sets::ParameterSets;
use super::piece::{Container, Kind, SECOND};
use super::transport::split_packet;
use super::{flv_tag, starts};

/// How many pictures and packets of sound after a keyframe are looked through for earlier ones, and how many bytes.
const MAX_POSTSCRIPT: (usize, usize) = (64, 32 << 20);
/// For how long after a cut both decoders get the sound, since the first packet of one is never whole.
const SOUND_OVERLAP: i64 = SECOND / 5;
/// How far ahead of its pictures, or behind them, sound is followed. Beyond four seconds it has a clock of its own.
const MAX_SOUND_SKEW: i64 = 9 * SECOND / 2;
/// More pictures and packets of sound than any camera sends in that time, and more bytes than a packet of sound has.
const MAX_SKEWED: (usize, usize) = (2048, 1 << 17);

/// A keyframe's place in a stream.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CutPoint {
    /// How many bytes of the stream come before it.
    pub offset: u64,
    /// What a decoder needs ahead of the bytes from there on.
    pub preface: Vec<u8>,
    /// What a decoder needs after the bytes before it: later sound and pictures that are shown before the keyframe.
    /// Such pictures, which an open group has, come with the keyframe itself.
    pub postscript: Vec<u8>,
    /// A decoder that has so many bytes of the stream has all of that.
    pub whole_at: u64,
    /// Whether it only begins a gradual refresh, so that a decoder shows nothing until about the next cut.
    pub is_gradual: bool,
}

/// A cut whose postscript is being collected.
struct Pending {
    cut: CutPoint,
    /// When its picture is shown, and whether that is known to be a keyframe.
    shown: i64,
    is_key: bool,
    /// The postscript with the keyframe in it, and whether any picture needs that.
    with_pictures: Vec<u8>,
    has_leading: bool,
    /// For each kind, whether it has gone past the keyframe.
    has_passed: [bool; 2],
    starts: usize,
}

/// Collects postscripts, whatever the container.
#[derive(Default)]
struct Postscripts {
    pending: Vec<Pending>,
    /// For each kind, when its latest packet is shown.
    shown: [Option<i64>; 2],
    whole: Vec<CutPoint>,
    /// The packets of sound from the latest picture's time on, each after its own.
    early_sound: VecDeque<(i64, Vec<u8>)>,
    pictures_since_sound: usize,
}

impl Postscripts {
    /// Notes the start of a picture, or of a packet of sound.
    fn start(&mut self, kind: Kind, shown: i64) {
        self.shown[kind as usize] = Some(shown);
        self.pending.iter_mut().for_each(|it| it.starts += 1);
        if kind == Kind::Sound {
            self.pictures_since_sound = 0;
            self.early_sound.push_back((shown, Vec::new()));
        } else {
            self.pictures_since_sound += 1;
        }
        let picture = self.shown[Kind::Picture as usize];
        while self.early_sound.len() > MAX_SKEWED.0 / 4
            || self.early_sound.get(1).is_some_and(|next| Some(next.0 + SECOND) <= picture)
        {
            self.early_sound.pop_front();
        }
    }

    /// The sound that has come ahead of the picture that has just started, and is heard with it or later.
    fn sound_ahead(&self) -> Option<Vec<u8>> {
        let [picture, sound] = [self.shown[0]?, self.shown[1]?];
        (1..=MAX_SOUND_SKEW).contains(&(sound - picture)).then(|| {
            let first = self.early_sound.iter().rposition(|it| it.0 <= picture).unwrap_or(0);
            self.early_sound.range(first..).flat_map(|it| &it.1).copied().collect()
        })
    }

    /// Begins a cut at the picture that has just started.
    fn begin(&mut self, offset: u64, preface: Vec<u8>) {
        let mut has_passed = [false; 2];
        has_passed[Kind::Sound as usize] = self.shown[Kind::Sound as usize].is_none();
        self.decide(false, false);
        self.pending.push(Pending {
            cut: CutPoint { offset, preface, ..CutPoint::default() },
            shown: self.shown[Kind::Picture as usize].unwrap_or(0),
            is_key: false,
            with_pictures: Vec::new(),
            has_leading: false,
            has_passed,
            starts: 0,
        });
    }

    /// Notes whether that picture is marked as a keyframe, and whether it needs no other.
    fn decide(&mut self, is_key: bool, is_intra: bool) {
        let Some(new) = self.pending.pop_if(|it| !it.is_key).filter(|_| is_key) else { return };
        self.pending.push(Pending {
            is_key,
            cut: CutPoint { is_gradual: !is_intra, ..new.cut },
            ..new
        });
    }

    /// Takes bytes of the latest packet of a kind, which stop at the offset `end`.
    fn push(&mut self, kind: Kind, bytes: &[u8], end: u64) {
        let (shown, is_sound) =
            (self.shown[kind as usize].unwrap_or(i64::MAX), kind == Kind::Sound);
        if let Some((_, packet)) = self.early_sound.back_mut()
            && is_sound
            && packet.len() + bytes.len() <= MAX_SKEWED.1
        {
            packet.extend(bytes);
        }
        let heard = self.shown[Kind::Sound as usize]
            .filter(|_| self.pictures_since_sound < MAX_POSTSCRIPT.0);
        for it in &mut self.pending {
            it.has_passed[kind as usize] |=
                shown > it.shown + if is_sound { SOUND_OVERLAP } else { 0 };
            if !it.has_passed[kind as usize] {
                it.with_pictures.extend(bytes);
                it.cut.postscript.extend(if is_sound { bytes } else { &[] });
                it.has_leading |= !is_sound && shown < it.shown;
            }
        }
        let is_whole = |it: &mut Pending| {
            let late = it.shown - MAX_SOUND_SKEW..=it.shown + SOUND_OVERLAP;
            let awaits_sound = it.is_key && heard.is_some_and(|heard| late.contains(&heard));
            let most_starts = if awaits_sound { MAX_SKEWED.0 } else { MAX_POSTSCRIPT.0 };
            let is_full = it.starts > most_starts || it.with_pictures.len() > MAX_POSTSCRIPT.1;
            is_full || (it.is_key && it.has_passed == [true; 2])
        };
        while self.pending.first_mut().is_some_and(is_whole) {
            let Pending { cut, is_key, with_pictures, has_leading, .. } = self.pending.remove(0);
            let postscript = if has_leading { with_pictures } else { cut.postscript };
            self.whole.extend(is_key.then_some(CutPoint { postscript, whole_at: end, ..cut }));
        }
    }
}

/// Follows one stream.
pub struct Cutter {
    format: Format,
    cuts: Postscripts,
    /// The start of a tag or packet that is not whole yet, and how many bytes came before it.
    rest: Vec<u8>,
    offset: u64,
}

enum Format {
    Flv(FlvCuts),
    MpegTs(Box<MpegTsCuts>),
}

impl Cutter {
    /// For a stream that is about to begin.
    pub fn new(container: Container) -> Self {
        let format = match container {
            Container::Flv => Format::Flv(FlvCuts::default()),
            Container::MpegTs => Format::MpegTs(Box::default()),
        };
        Self { format, cuts: Postscripts::default(), rest: Vec::new(), offset: 0 }
    }

    /// Takes the stream's next bytes, and returns the cuts whose postscripts they complete.
    pub fn push(&mut self, bytes: &[u8]) -> Vec<CutPoint> {
        self.rest.extend(bytes);
        let (mut unread, end) = (&self.rest[..], self.offset + self.rest.len() as u64);
        match &mut self.format {
            Format::Flv(flv) => flv.scan(&mut unread, end, &mut self.cuts),
            Format::MpegTs(mpegts) => mpegts.scan(&mut unread, end, &mut self.cuts),
        }
        self.offset = end - unread.len() as u64;
        self.rest.drain(..self.rest.len() - unread.len());
        std::mem::take(&mut self.cuts.whole)
    }

    /// No cut that is yet to be returned lies before this offset.
    pub fn settled(&self) -> u64 {
        self.cuts.pending.first().map_or(self.offset, |it| it.cut.offset)
    }
}

#[derive(Default)]
struct FlvCuts {
    header: Vec<u8>,
    /// The latest tag that sets up each track, by whether it is sound and by its number.
    setups: BTreeMap<(bool, u8), Vec<u8>>,
}

impl FlvCuts {
    /// Takes what is whole from the start of `bytes`, which stop at the offset `end`.
    fn scan(&mut self, bytes: &mut &[u8], end: u64, cuts: &mut Postscripts) {
        if self.header.is_empty() {
            let Some(header) = bytes.split_off(..FILE_HEADER_BYTES) else { return };
            self.header = header.into();
        }
        while let Some(tag) = split_tag(bytes) {
            let Some((kind, packet)) = parse_tag(tag) else { continue };
            let track = (kind == Kind::Sound, packet.track);
            if packet.is_setup {
                self.setups.insert(track, tag.into());
                continue;
            }
            if self.setups.keys().find(|it| it.0 == track.0).is_some_and(|main| *main != track) {
                continue;
            }
            let tag_end = end - bytes.len() as u64;
            cuts.start(kind, (stamp_ms(tag) + packet.composition_ms) * SECOND / 1000);
            if packet.is_key && self.setups.contains_key(&track) && !is_later_slice(&packet) {
                let sound = cuts.sound_ahead().unwrap_or_default();
                let preface = self.header.iter().chain(self.setups.values().flatten());
                cuts.begin(tag_end - tag.len() as u64, preface.copied().chain(sound).collect());
                cuts.decide(true, is_intra(&packet));
            }
            cuts.push(kind, tag, tag_end);
        }
    }
}

/// The units of a tag's picture.
fn units<'a>(packet: &flv_tag::Packet<'a>) -> impl Iterator<Item = &'a [u8]> {
    let mut data = packet.data;
    std::iter::from_fn(move || {
        let len = data.try_get_u32().ok()? as usize;
        data.split_off(..len)
    })
}

/// Whether a tag has more of the picture before it.
fn is_later_slice(packet: &flv_tag::Packet<'_>) -> bool {
    let is_hevc = packet.format == flv_tag::Format::Hevc;
    units(packet).next().is_some_and(|unit| starts::is_later_slice(is_hevc, unit))
}

/// Whether a tag's picture is known to need no other.
fn is_intra(packet: &flv_tag::Packet<'_>) -> bool {
    units(packet).any(|unit| starts::is_intra(packet.format == flv_tag::Format::Hevc, unit))
}

#[derive(Default)]
struct MpegTsCuts {
    demuxer: MpegTs,
    parameter_sets: ParameterSets,
    /// The packets of the latest program association table and program map, and of sound that is not whole.
    context: [Vec<u8>; 3],
}

impl MpegTsCuts {
    fn scan(&mut self, bytes: &mut &[u8], end: u64, cuts: &mut Postscripts) {
        while let Some(packet) = split_packet(bytes) {
            let (role, is_start) = self.demuxer.skim(packet);
            let packet_end = end - bytes.len() as u64;
            if let Role::Picture { .. } | Role::Sound { .. } = role {
                let kind = if let Role::Sound { .. } = role { Kind::Sound } else { Kind::Picture };
                shown_at(packet).filter(|_| is_start).inspect(|&shown| cuts.start(kind, shown));
                if is_start && kind == Kind::Picture {
                    let [programs, map, unfinished] = self.context.clone();
                    let sound = cuts.sound_ahead().unwrap_or(unfinished);
                    cuts.begin(packet_end - packet.len() as u64, [programs, map, sound].concat());
                }
                if kind == Kind::Picture {
                    self.parameter_sets.push(packet, is_start);
                }
                if let Role::Picture { is_key: Some(is_key), is_intra } = role {
                    let lacking = self.parameter_sets.lacking(self.demuxer.is_hevc(), is_intra);
                    if let Some((sets, begun)) = lacking.as_ref().zip(cuts.pending.last_mut()) {
                        begun.cut.preface.extend(sets);
                    }
                    cuts.decide(is_key || lacking.is_some(), is_intra);
                }
                cuts.push(kind, packet, packet_end);
            }
            let [programs, map, sound] = &mut self.context;
            let context = match role {
                Role::Programs => programs,
                Role::Map => map,
                Role::Sound { is_whole: false } => sound,
                Role::Sound { is_whole: true } => {
                    sound.clear();
                    continue;
                }
                Role::Picture { .. } | Role::Other => continue,
            };
            if is_start {
                context.clear();
            }
            // No table or packet of sound is longer.
            if context.len() < 2 * usize::from(u16::MAX) {
                context.extend(packet);
            }
        }
    }
}
