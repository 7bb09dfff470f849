//! Finds where a pushed stream can be cut, so that another decoder goes on with it.

use std::collections::BTreeMap;

use super::flv::{FILE_HEADER_BYTES, parse_tag, split_tag};
use super::mpegts::{MpegTs, Role, split_packet};
use super::piece::{Container, Kind};

/// A keyframe's place in a stream.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CutPoint {
    /// How many bytes of the stream come before it.
    pub offset: u64,
    /// What a decoder needs ahead of the bytes from there on.
    pub preface: Vec<u8>,
}

/// Follows one stream.
pub struct Cutter {
    format: Format,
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
        Self { format, rest: Vec::new(), offset: 0 }
    }

    /// Takes the stream's next bytes, and returns the cuts that they show.
    pub fn push(&mut self, bytes: &[u8]) -> Vec<CutPoint> {
        self.rest.extend(bytes);
        let (mut unread, end) = (&self.rest[..], self.offset + self.rest.len() as u64);
        let cuts = match &mut self.format {
            Format::Flv(flv) => flv.scan(&mut unread, end),
            Format::MpegTs(mpegts) => mpegts.scan(&mut unread, end),
        };
        self.offset = end - unread.len() as u64;
        self.rest.drain(..self.rest.len() - unread.len());
        cuts
    }

    /// No cut that is yet to be found lies before this offset.
    pub fn settled(&self) -> u64 {
        match &self.format {
            Format::MpegTs(mpegts) => mpegts.undecided.as_ref().map_or(self.offset, |it| it.offset),
            Format::Flv(_) => self.offset,
        }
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
    fn scan(&mut self, bytes: &mut &[u8], end: u64) -> Vec<CutPoint> {
        let mut cuts = Vec::new();
        if self.header.is_empty() {
            let Some(header) = bytes.split_off(..FILE_HEADER_BYTES) else { return cuts };
            self.header = header.into();
        }
        while let Some(tag) = split_tag(bytes) {
            let Some((kind, packet)) = parse_tag(tag) else { continue };
            let track = (kind == Kind::Sound, packet.track);
            if packet.is_setup {
                self.setups.insert(track, tag.into());
            } else if kind == Kind::Picture
                && packet.is_key
                && self.setups.keys().next() == Some(&track)
            {
                let preface = self.header.iter().chain(self.setups.values().flatten());
                let offset = end - (tag.len() + bytes.len()) as u64;
                cuts.push(CutPoint { offset, preface: preface.copied().collect() });
            }
        }
        cuts
    }
}

#[derive(Default)]
struct MpegTsCuts {
    demuxer: MpegTs,
    /// The packets of the latest program association table and program map, and of sound that is not whole.
    context: [Vec<u8>; 3],
    /// The start of a picture that may yet turn out to be a keyframe.
    undecided: Option<CutPoint>,
}

impl MpegTsCuts {
    fn scan(&mut self, bytes: &mut &[u8], end: u64) -> Vec<CutPoint> {
        let mut cuts = Vec::new();
        while let Some(packet) = split_packet(bytes) {
            let (role, is_start) = self.demuxer.skim(packet);
            let [programs, map, sound] = &mut self.context;
            let context = match role {
                Role::Programs => programs,
                Role::Map => map,
                Role::Sound { is_whole: false } => sound,
                Role::Sound { is_whole: true } => {
                    sound.clear();
                    continue;
                }
                Role::Picture { is_key } => {
                    if is_start {
                        let offset = end - (packet.len() + bytes.len()) as u64;
                        self.undecided = Some(CutPoint { offset, preface: self.context.concat() });
                    }
                    let decided = self.undecided.take_if(|_| is_key.is_some());
                    cuts.extend(decided.filter(|_| is_key == Some(true)));
                    continue;
                }
                Role::Other => continue,
            };
            if is_start {
                context.clear();
            }
            // No table or packet of sound is longer.
            if context.len() < 2 * usize::from(u16::MAX) {
                context.extend(packet);
            }
        }
        cuts
    }
}
