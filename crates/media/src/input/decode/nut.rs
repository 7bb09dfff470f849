//! Reads raw pictures and sound from ffmpeg, each with its timestamp.
//!
//! NUT (<https://ffmpeg.org/~michael/nut.txt>) carries both down one pipe, and holds nothing back.
//! So an input is opened once, which is all that many cameras and every listening socket allow.

use std::io::{self, BufRead, BufReader, ErrorKind, Read};

use crate::Error;
use crate::sound::Sample;

const FILE_ID: &[u8; 25] = b"nut/multimedia container\0";
/// The first byte of every start code, which is that of no frame.
const START: u8 = b'N';
const MAIN_HEADER: u64 = 0x4e4d_7a56_1f5f_04ad;
const STREAM_HEADER: u64 = 0x4e53_1140_5bf2_f9db;
const SYNC_POINT: u64 = 0x4e4b_e4ad_eeca_4569;
const INFO: u64 = 0x4e49_ab68_b596_ba78;
/// The flags of a frame, each of which says that its header has one more field.
const HAS_PTS: u64 = 8;
const HAS_STREAM: u64 = 16;
const HAS_SIZE: u64 = 32;
const HAS_CHECKSUM: u64 = 64;
const HAS_RESERVED: u64 = 128;
const HAS_ELISION: u64 = 1024;
const HAS_MATCH_TIME: u64 = 2048;
const HAS_FLAGS: u64 = 4096;
/// Longer packets have a checksum in their header, and longer frames have no bytes elided.
const SHORT_BYTES: u64 = 4096;
/// Far above any header or run of sound that ffmpeg writes.
const MAX_PACKET_BYTES: u64 = 16 << 20;
/// The name of the frame rate in an info packet, and the mark of a value that is text.
const FRAME_RATE: &[u8] = b"r_frame_rate\x02";

/// What a frame holds.
pub enum Frame<R> {
    /// The length of a picture, and where to read it. All must be read before the next frame.
    Picture(usize, R),
    Sound(Vec<Sample>),
}

/// What a frame's first byte stands for.
#[derive(Clone, Copy, Default)]
struct FrameCode {
    flags: u64,
    stream: u64,
    pts_delta: i64,
    size_step: u64,
    size: u64,
    reserved: u64,
    elision: u64,
}

struct Track {
    is_sound: bool,
    tick: TimeBase,
    pts_bits: u32,
    last_pts: i64,
}

/// Seconds, as a numerator and a denominator.
type TimeBase = [u64; 2];

/// A stream of one track of pictures, and perhaps one of sound.
pub struct Reader<R> {
    from: BufReader<R>,
    /// The frame rate that the headers state.
    pub fps: Option<f64>,
    time_bases: Vec<TimeBase>,
    codes: Vec<FrameCode>,
    /// Common beginnings of frames, which are left out of them.
    elisions: Vec<Vec<u8>>,
    tracks: Vec<Track>,
}

/// The next byte, which stays unread. A read that has a timeout is interrupted by any pause of the process.
fn peek(from: &mut impl BufRead) -> io::Result<Option<u8>> {
    loop {
        match from.fill_buf() {
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            filled => return Ok(filled?.first().copied()),
        }
    }
}

impl<R: Read> Reader<R> {
    /// Reads the headers. None if the stream ends before a frame.
    pub fn new(from: R) -> Result<Option<Self>, Error> {
        let mut from = BufReader::new(from);
        if peek(&mut from)?.is_none() {
            return Ok(None);
        }
        if array(&mut from)? != *FILE_ID {
            return Err(malformed().into());
        }
        let (time_bases, codes, elisions, tracks) = Default::default();
        let mut reader = Self { from, fps: None, time_bases, codes, elisions, tracks };
        Ok(reader.find_frame()?.then_some(reader))
    }

    pub fn has_sound(&self) -> bool {
        self.tracks.iter().any(|track| track.is_sound)
    }

    /// The next frame, after its timestamp in seconds. None at the end.
    pub fn next(&mut self) -> Result<Option<(f64, Frame<impl Read>)>, Error> {
        if !self.find_frame()? {
            return Ok(None);
        }
        let frame = self.frame_header()?;
        let track = nth(&self.tracks, frame.stream)?;
        let time_s = track.last_pts as f64 * track.tick[0] as f64 / track.tick[1] as f64;
        let elision = if frame.size > SHORT_BYTES { 0 } else { frame.elision };
        let mut body = nth(&self.elisions, elision)?.chain(&mut self.from);
        if track.is_sound {
            let bytes = take(&mut body, frame.size)?;
            let samples = bytes.as_chunks::<4>().0.as_chunks::<2>().0.iter();
            let samples = samples.map(|sample| sample.map(f32::from_le_bytes));
            return Ok(Some((time_s, Frame::Sound(samples.collect()))));
        }
        Ok(Some((time_s, Frame::Picture(frame.size as usize, body))))
    }

    /// Takes in whatever stands before the next frame. False if there is none.
    fn find_frame(&mut self) -> io::Result<bool> {
        while peek(&mut self.from)? == Some(START) {
            let code = u64::from_be_bytes(array(&mut self.from)?);
            let len = number(&mut self.from)?;
            take(&mut self.from, if len > SHORT_BYTES { 4 } else { 0 })?;
            let mut body = &take(&mut self.from, len)?[..];
            match code {
                MAIN_HEADER if self.codes.is_empty() => self.main_header(&mut body)?,
                STREAM_HEADER => self.stream_header(&mut body)?,
                SYNC_POINT => self.sync_point(number(&mut body)?)?,
                INFO => self.fps = self.fps.or(frame_rate(body)),
                _ => {}
            }
        }
        Ok(peek(&mut self.from)?.is_some())
    }

    fn main_header(&mut self, body: &mut &[u8]) -> io::Result<()> {
        let [version, _streams, _max_distance, time_bases] = numbers(body)?;
        if version != 3 {
            return Err(malformed());
        }
        self.time_bases = (0..time_bases).map(|_| numbers(body)).collect::<Result<_, _>>()?;
        let mut code = FrameCode { size_step: 1, ..FrameCode::default() };
        while self.codes.len() < 256 {
            let [flags, count] = numbers(body)?;
            let fields: Vec<_> = (0..count).map(|_| number(body)).collect::<Result<_, _>>()?;
            let field = |nth: usize, otherwise| fields.get(nth).copied().unwrap_or(otherwise);
            code = FrameCode {
                flags,
                pts_delta: fields.first().map_or(code.pts_delta, |&it| signed(it)),
                size_step: field(1, code.size_step),
                stream: field(2, code.stream),
                size: field(3, 0),
                reserved: field(4, 0),
                elision: field(7, code.elision),
            };
            for nth in 0..field(5, code.size_step.saturating_sub(code.size)).min(256) {
                if self.codes.len() == usize::from(START) {
                    self.codes.push(FrameCode::default());
                }
                self.codes.push(FrameCode { size: code.size + nth, ..code });
            }
        }
        self.elisions = vec![Vec::new()];
        for _ in 0..number(body)? {
            self.elisions.push(counted(body)?);
        }
        Ok(())
    }

    fn stream_header(&mut self, body: &mut &[u8]) -> io::Result<()> {
        let [id, class] = numbers(body)?;
        // The headers are repeated now and then.
        if id != self.tracks.len() as u64 {
            return Ok(());
        }
        let _codec = counted(body)?;
        let [time_base, pts_bits, _max_distance, _delay, _flags] = numbers(body)?;
        let _codec_data = counted(body)?;
        let is_sound = class == 1;
        let (tick, pts_bits) = (*nth(&self.time_bases, time_base)?, pts_bits.min(32) as u32);
        self.tracks.push(Track { is_sound, tick, pts_bits, last_pts: 0 });
        Ok(())
    }

    fn sync_point(&mut self, stamp: u64) -> io::Result<()> {
        let count = self.time_bases.len().max(1) as u64;
        let [over, under] = nth(&self.time_bases, stamp % count)?.map(u128::from);
        for track in &mut self.tracks {
            let [own_over, own_under] = track.tick.map(u128::from);
            let pts = (u128::from(stamp / count) * over * own_under).checked_div(under * own_over);
            track.last_pts = pts.ok_or_else(malformed)? as i64;
        }
        Ok(())
    }

    /// Reads a frame's header, and moves its track on to its timestamp.
    fn frame_header(&mut self) -> io::Result<FrameCode> {
        let from = &mut self.from;
        let [code] = array(from)?;
        let mut frame = *nth(&self.codes, code.into())?;
        if frame.flags & HAS_FLAGS != 0 {
            frame.flags ^= number(from)?;
        }
        let flags = frame.flags;
        let mut field = |flag: u64| (flags & flag != 0).then(|| number(from)).transpose();
        frame.stream = field(HAS_STREAM)?.unwrap_or(frame.stream);
        let pts = field(HAS_PTS)?;
        frame.size += field(HAS_SIZE)?.unwrap_or(0) * frame.size_step;
        field(HAS_MATCH_TIME)?;
        frame.elision = field(HAS_ELISION)?.unwrap_or(frame.elision);
        for _ in 0..field(HAS_RESERVED)?.unwrap_or(frame.reserved) {
            number(from)?;
        }
        take(from, if flags & HAS_CHECKSUM != 0 { 4 } else { 0 })?;

        let track = self.tracks.get_mut(frame.stream as usize).ok_or_else(malformed)?;
        let mask = (1 << track.pts_bits) - 1;
        track.last_pts = match pts.map(|pts| pts as i64) {
            None => track.last_pts + frame.pts_delta,
            Some(whole) if whole > mask => whole - mask - 1,
            Some(low_bits) => {
                let least = track.last_pts - mask / 2;
                least + ((low_bits - least) & mask)
            }
        };
        Ok(frame)
    }
}

fn frame_rate(info: &[u8]) -> Option<f64> {
    let at = info.windows(FRAME_RATE.len()).position(|it| it == FRAME_RATE)?;
    let text = String::from_utf8(counted(&mut &info[at + FRAME_RATE.len()..]).ok()?).ok()?;
    let (frames, seconds) = text.split_once('/')?;
    Some(frames.parse::<f64>().ok()? / seconds.parse::<f64>().ok()?).filter(|fps| fps.is_normal())
}

fn malformed() -> io::Error {
    ErrorKind::InvalidData.into()
}

fn nth<T>(items: &[T], index: u64) -> io::Result<&T> {
    items.get(index as usize).ok_or_else(malformed)
}

fn array<const N: usize>(from: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    from.read_exact(&mut bytes).map(|()| bytes)
}

fn take(from: &mut impl Read, len: u64) -> io::Result<Vec<u8>> {
    if len > MAX_PACKET_BYTES {
        return Err(malformed());
    }
    let mut bytes = vec![0; len as usize];
    from.read_exact(&mut bytes).map(|()| bytes)
}

/// Bytes after their number.
fn counted(from: &mut impl Read) -> io::Result<Vec<u8>> {
    let len = number(from)?;
    take(from, len)
}

/// Seven bits in each byte, the most significant first, until one whose top bit is clear.
fn number(from: &mut impl Read) -> io::Result<u64> {
    let mut value = 0;
    loop {
        let [byte] = array(from)?;
        value = value << 7 | u64::from(byte & 0x7f);
        if byte < 0x80 {
            return Ok(value);
        }
    }
}

fn numbers<const N: usize>(from: &mut impl Read) -> io::Result<[u64; N]> {
    let mut values = [0; N];
    for value in &mut values {
        *value = number(from)?;
    }
    Ok(values)
}

/// The numbers 0, 1, 2, 3, 4 stand for 0, 1, -1, 2, -2.
fn signed(number: u64) -> i64 {
    if number % 2 == 1 { (number / 2 + 1) as i64 } else { -((number / 2) as i64) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_that_a_pause_interrupts_is_tried_again() {
        struct Paused(bool);
        impl Read for Paused {
            fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
                if std::mem::take(&mut self.0) { Err(ErrorKind::Interrupted.into()) } else { Ok(0) }
            }
        }
        assert!(Reader::new(Paused(true)).is_ok_and(|it| it.is_none()));
    }
}
