//! The tables and tracks of MPEG-TS (ITU-T H.222.0).

use std::sync::Arc;

use super::byte_stream::ByteStream;
use super::piece::{Codec, Demuxer, Kind, Piece};
use super::transport::{
    self, Continuity, H264, HEVC, PACKET_BYTES, PICTURE_PID, RENEWED_H264, SYNC_BYTE, payload_at,
    split_packet,
};
use super::{duration, pes};

/// The other PIDs of the stream that ffmpeg is given.
const SOUND_PID: u16 = 0x101;
const MAP_PID: u16 = 0x1000;
/// The stream type of whatever its descriptors name.
const PRIVATE: u8 = 0x06;
/// That of AAC in LATM.
pub const LATM: u8 = 0x11;
/// The name of the uncompressed sound of SMPTE 302M.
const PCM: &[u8; 4] = b"BSSD";
/// The most of a track's descriptors that is kept, so that the program map fits one packet.
const MAX_DESCRIPTOR_BYTES: usize = 72;
const MAX_SECTION_BYTES: usize = 1024;
/// The most of a PES packet that is held until it is whole: more than any of sound.
const MAX_HELD_BYTES: usize = 1 << 20;

struct Track {
    pid: u16,
    codec: Arc<Codec>,
    /// Whether the start of its present PES packet has been passed on.
    is_in_packet: bool,
    /// Its last transport packet, which may be sent twice (section 2.4.3.3).
    last: [u8; PACKET_BYTES],
    continuity: Continuity,
    /// How much of that PES packet has yet to come, if it states its length.
    remaining: Option<usize>,
    /// How much of its header has.
    header_rest: usize,
    /// Whether the stream has been marked as lacking packets since the last.
    is_marked: bool,
}

impl Track {
    /// Whether its last transport packet has ended a PES packet, as far as that can be told.
    fn is_at_end(&self) -> bool {
        self.remaining.map_or_else(|| transport::is_stuffed(&self.last), |it| it == 0)
    }
}

/// Passes on the first program's first pictures and sound. ffmpeg would decode all that it is given.
#[derive(Default)]
pub struct MpegTs {
    unwrapper: pes::Unwrapper,
    map_pid: Option<u16>,
    /// What has come of the program association table, and of the program map.
    sections: [Vec<u8>; 2],
    picture: Option<Track>,
    sound: Option<Track>,
    pictures: ByteStream,
    /// For each kind, the newest piece and the PES packet in it, until that is whole. H.264 and HEVC are not held here.
    held: [Option<(Piece, Vec<u8>)>; 2],
}

impl MpegTs {
    fn take(&mut self, packet: [u8; PACKET_BYTES], pieces: &mut Vec<Piece>) -> Option<()> {
        if transport::is_erroneous(&packet) {
            self.picture.as_mut()?.is_marked = true;
            return None;
        }
        let (pid, is_start) = (pid_of(&packet[1..]), packet[1] & 0x40 != 0);
        let payload_at = payload_at(&packet)?;
        let payload = &packet[payload_at..];
        if pid == 0 || Some(pid) == self.map_pid {
            return self.take_table(pid, is_start, payload);
        }
        let (kind, track) = match (&mut self.picture, &mut self.sound) {
            (Some(track), _) if track.pid == pid => (Kind::Picture, track),
            (_, Some(track)) if track.pid == pid => (Kind::Sound, track),
            _ => return None,
        };
        let was_at_end = track.is_at_end();
        let last = std::mem::replace(&mut track.last, packet);
        if last[..4] == packet[..4] && last[payload_at..] == *payload {
            return None;
        }
        let mut has_gap = track.continuity.has_gap(&packet) | std::mem::take(&mut track.is_marked);
        let mut times = None;
        if is_start {
            let stamps = pes::timestamps(payload);
            (track.is_in_packet, times) = (stamps.is_some(), stamps.flatten());
            times = times.map(|(stamp, shown_after)| (self.unwrapper.extend(stamp), shown_after));
            (track.remaining, track.header_rest) =
                (pes::stated_len(payload), pes::header_len(payload));
            has_gap |= stamps.is_none();
        }
        track.remaining = track.remaining.map(|it| it.saturating_sub(payload.len()));
        match (kind == Kind::Picture && has_gap, was_at_end) {
            (true, true) => self.pictures.damage.lose_between(),
            (true, false) => self.pictures.damage.lose_within(),
            (false, _) => {}
        }
        let codec = track.is_in_packet.then(|| track.codec.clone())?;
        if !matches!(codec.id, H264 | HEVC) {
            self.hold(kind, codec, times, packet, pieces);
            return Some(());
        }
        if is_start {
            self.pictures.begin_packet(&codec, times, pieces);
        }
        let (header, data) = payload.split_at(track.header_rest.min(payload.len()));
        track.header_rest -= header.len();
        self.pictures.push(data, pieces);
        if track.is_at_end() {
            pieces.extend(self.pictures.release());
        }
        Some(())
    }

    /// Takes a packet of sound, or of pictures that cannot be decoded and are only passed on to be named.
    fn hold(
        &mut self,
        kind: Kind,
        codec: Arc<Codec>,
        times: Option<(i64, i64)>,
        mut packet: [u8; PACKET_BYTES],
        pieces: &mut Vec<Piece>,
    ) {
        let is_start = packet[1] & 0x40 != 0;
        let new_pid = if kind == Kind::Picture { PICTURE_PID } else { SOUND_PID };
        [packet[1], packet[2]] = (u16::from(is_start) << 14 | new_pid).to_be_bytes();
        if is_start {
            pieces.extend(self.release(kind));
        }
        let piece = || Piece {
            kind,
            time: times.map(|it| it.0),
            shown_after: times.map_or(0, |it| it.1),
            length: None,
            is_key: false,
            begins_picture: kind == Kind::Picture && times.is_some(),
            codec,
            bytes: Vec::new(),
        };
        let (piece, pes) = self.held[kind as usize].get_or_insert_with(|| (piece(), Vec::new()));
        piece.bytes.extend(packet);
        pes.extend(payload_at(&packet).map_or(&[][..], |at| &packet[at..]));
        if pes::stated_len(pes).is_some_and(|it| it <= pes.len()) || pes.len() > MAX_HELD_BYTES {
            pieces.extend(self.pictures.release_unless_key());
            pieces.extend(self.release(kind));
        }
    }

    fn release(&mut self, kind: Kind) -> Option<Piece> {
        let (mut piece, pes) = self.held[kind as usize].take()?;
        let data = if piece.time.is_some() { pes::payload(&pes) } else { &[] };
        piece.length = match piece.codec.id {
            0x03 | 0x04 => duration::mpeg(data),
            0x0f => duration::adts(data),
            _ if is_pcm(&piece.codec) => duration::smpte_302m(data),
            PRIVATE => duration::opus_in_mpegts(data),
            _ => None,
        };
        Some(piece)
    }

    fn take_table(&mut self, pid: u16, is_start: bool, mut payload: &[u8]) -> Option<()> {
        let section = &mut self.sections[usize::from(pid != 0)];
        if is_start {
            section.clear();
            payload = payload.get(1 + usize::from(*payload.first()?)..)?;
        }
        section.extend(payload);
        section.truncate(MAX_SECTION_BYTES);
        let len = 3 + length_of(section.get(1..3)?);
        let section = Some(section.get(..len)?.to_vec()).filter(|it| crc(it) == 0)?;
        let body = section.get(8..len.checked_sub(4)?)?;
        match (pid, section[0]) {
            (0, 0) => {
                let program = body.chunks_exact(4).find(|entry| entry[..2] != [0, 0])?;
                self.map_pid = Some(pid_of(&program[2..]));
            }
            (1.., 2) => self.take_map(body.get(4 + length_of(body.get(2..4)?)..)?),
            _ => {}
        }
        Some(())
    }

    fn take_map(&mut self, mut entries: &[u8]) {
        let mut tracks = Vec::new();
        while let Some(entry) = entries.split_off(..5)
            && let Some(descriptors) = entries.split_off(..length_of(&entry[3..]))
        {
            let setup = descriptors[..descriptors.len().min(MAX_DESCRIPTOR_BYTES)].into();
            tracks.push((pid_of(&entry[1..]), Codec { id: entry[0], setup }));
        }
        for (kind, track) in [(Kind::Picture, &mut self.picture), (Kind::Sound, &mut self.sound)] {
            // One that cannot be decoded is taken for want of a better, to be refused by its name.
            let ranked = tracks.iter().filter_map(|it| Some((rank(kind, &it.1)?, it)));
            let best = ranked.min_by_key(|&(rank, _)| rank).map(|(_, (pid, codec))| (*pid, codec));
            if best != track.as_ref().map(|it| (it.pid, &*it.codec)) {
                let new = |(pid, codec): (u16, &Codec)| Track {
                    pid,
                    codec: Arc::new(codec.clone()),
                    is_in_packet: false,
                    last: [0; PACKET_BYTES],
                    continuity: Continuity::default(),
                    remaining: None,
                    header_rest: 0,
                    is_marked: false,
                };
                *track = best.map(new);
            }
        }
    }
}

impl Demuxer for MpegTs {
    fn split(&mut self, bytes: &mut &[u8], pieces: &mut Vec<Piece>) {
        while let Some(packet) = split_packet(bytes) {
            self.take(*packet, pieces);
        }
        pieces.extend(self.pictures.release_unless_key());
    }

    fn take_damaged(&mut self, stamp: i64) -> u32 {
        self.pictures.damage.take(stamp)
    }

    fn announces_sound(&self) -> bool {
        self.sound.is_some()
    }

    fn finish(&mut self) -> Option<Piece> {
        let picture = self.pictures.finish().or_else(|| self.release(Kind::Picture));
        picture.or_else(|| self.release(Kind::Sound))
    }
}

/// The tables of a program with these tracks.
pub fn header(picture: &Codec, sound: Option<&Codec>) -> Vec<u8> {
    let reference = |pid: u16| (0xe000 | pid).to_be_bytes();
    // No PID has the program's clock, and the program has no descriptors.
    let mut map = vec![0xff, 0xff, 0xf0, 0];
    for (pid, codec) in [(PICTURE_PID, picture)].into_iter().chain(Some(SOUND_PID).zip(sound)) {
        let length = [0xf0, codec.setup.len() as u8];
        let stream_type = if codec.id == RENEWED_H264 { H264 } else { codec.id };
        map.extend([&[stream_type][..], &reference(pid), &length, &codec.setup].concat());
    }
    [table(0, 0, &[[0, 1], reference(MAP_PID)].concat()), table(MAP_PID, 2, &map)].concat()
}

/// 0 for a track of this kind that can be decoded, 1 for one that cannot, and none for any other.
fn rank(kind: Kind, codec: &Codec) -> Option<u8> {
    let has_any = |names: [&[u8; 4]; 2]| names.iter().any(|name| is_named(codec, name));
    match (kind, codec.id) {
        (Kind::Picture, H264 | HEVC) => Some(0),
        // MPEG-1, -2 and -4.
        (Kind::Picture, 0x01 | 0x02 | 0x10) => Some(1),
        // MPEG audio, and AAC in ADTS or in LATM.
        (Kind::Sound, 0x03 | 0x04 | 0x0f | LATM) => Some(0),
        (Kind::Sound, PRIVATE) if has_any([b"Opus", PCM]) => Some(0),
        (Kind::Sound, PRIVATE) if has_any([b"AC-3", b"EAC3"]) => Some(1),
        // AC-3, DTS and E-AC-3.
        (Kind::Sound, 0x81 | 0x82 | 0x87) => Some(1),
        _ => None,
    }
}

/// Whether a track is of SMPTE 302M.
pub fn is_pcm(codec: &Codec) -> bool {
    codec.id == PRIVATE && is_named(codec, PCM)
}

/// Whether a track's descriptors register it under a name.
fn is_named(codec: &Codec, name: &[u8; 4]) -> bool {
    codec.setup.windows(4).any(|it| it == name)
}

fn pid_of(bytes: &[u8]) -> u16 {
    u16::from_be_bytes([bytes[0], bytes[1]]) & 0x1fff
}

fn length_of(bytes: &[u8]) -> usize {
    usize::from(pid_of(bytes) & 0xfff)
}

/// Sets the timestamps of the PES packet that starts in the first of these transport packets.
pub fn restamp(packets: &mut [u8], decoding: i64, shown: i64) {
    if let Some(at) = packets.first_chunk().and_then(payload_at) {
        pes::restamp(&mut packets[at..], decoding, shown);
    }
}

/// A packet with a whole table, of program or stream number 1.
fn table(pid: u16, id: u8, body: &[u8]) -> Vec<u8> {
    let mut section = [&[id, 0xb0, body.len() as u8 + 9, 0, 1, 0xc1, 0, 0], body].concat();
    section.extend(crc(&section).to_be_bytes());
    let [high, low] = (0x4000 | pid).to_be_bytes();
    let mut packet = [&[SYNC_BYTE, high, low, 0x10, 0], &section[..]].concat();
    packet.resize(PACKET_BYTES, 0xff);
    packet
}

/// The CRC of annex A.
fn crc(bytes: &[u8]) -> u32 {
    bytes.iter().fold(u32::MAX, |crc, &byte| {
        (0..8).fold(crc ^ u32::from(byte) << 24, |crc, _| (crc << 1) ^ ((crc >> 31) * 0x04c1_1db7))
    })
}
