//! Reads raw pictures and sound from ffmpeg.
//!
//! AVI is the simplest container that carries both down one pipe, with their size and frame rate.
//! So an input is opened once, which is all that many cameras and every listening socket allow.

use std::io::{self, ErrorKind, Read};

use crate::sound::{self, Sample};
use crate::{Error, Picture, Size};

/// Far above any header or run of sound that ffmpeg writes.
const MAX_CHUNK_BYTES: usize = 16 << 20;
/// The most sound that is held for pictures yet to come: ten seconds.
const MAX_SAMPLES: usize = 10 * sound::SAMPLE_RATE as usize;

/// What the header says.
#[derive(Clone, Copy)]
pub struct Streams {
    pub size: Size,
    pub fps: f64,
    pub has_sound: bool,
}

/// One picture with the sound that lasts until the next.
pub struct RawFrame {
    pub picture: Picture,
    pub sound: Vec<Sample>,
}

/// A stream of `yuv420p` pictures and 48 kHz stereo floats.
pub struct Reader<R> {
    from: R,
    pub streams: Streams,
    /// A picture that waits for its sound.
    waiting: Option<Picture>,
    frames: u64,
    /// Sound for the frames to come.
    sound: Vec<Sample>,
    samples_read: u64,
}

impl<R: Read> Reader<R> {
    /// Reads the header. None if the stream ends first.
    pub fn new(mut from: R) -> Result<Option<Self>, Error> {
        let mut streams = Streams { size: [0, 0].into(), fps: 0.0, has_sound: false };
        while let Some((name, len)) = next_chunk(&mut from)? {
            if &name == b"movi" {
                let sound = Vec::new();
                return Ok(Some(Self {
                    from,
                    streams,
                    waiting: None,
                    frames: 0,
                    sound,
                    samples_read: 0,
                }));
            }
            let body = read_body(&mut from, len)?;
            let word =
                |nth: usize| body.as_chunks().0.get(nth).map_or(0, |it| u32::from_le_bytes(*it));
            match (&name, body.first_chunk()) {
                (b"avih", _) => {
                    streams.size = Size { width: word(8) as usize, height: word(9) as usize }
                }
                (b"strh", Some(b"vids")) => streams.fps = f64::from(word(6)) / f64::from(word(5)),
                (b"strh", Some(b"auds")) => streams.has_sound = true,
                _ => {}
            }
        }
        Ok(None)
    }

    /// The next frame, read into a picture from `spare`. None at the end.
    pub fn next(&mut self, mut spare: impl FnMut() -> Picture) -> Result<Option<RawFrame>, Error> {
        loop {
            let end = sound::start_of(self.frames + 1, self.streams.fps);
            if self.waiting.is_some() && (!self.streams.has_sound || self.samples_read >= end) {
                return Ok(self.replace(None));
            }
            match next_chunk(&mut self.from)? {
                None => return Ok(self.replace(None)),
                Some((name, len)) if name.starts_with(b"00") && len > 0 => {
                    let mut picture = spare();
                    if len != picture.bytes().len() {
                        return Err(Error::Ffmpeg("a picture has the wrong size".into()));
                    }
                    self.from.read_exact(picture.bytes_mut())?;
                    // Every chunk is padded to an even length.
                    self.from.read_exact(&mut [0][..len % 2])?;
                    if let Some(frame) = self.replace(Some(picture)) {
                        return Ok(Some(frame));
                    }
                }
                Some((name, len)) => {
                    let body = read_body(&mut self.from, len)?;
                    if &name == b"01wb" {
                        self.push_sound(&body);
                    }
                }
            }
        }
    }

    fn push_sound(&mut self, bytes: &[u8]) {
        let samples = bytes.as_chunks::<4>().0.as_chunks::<2>().0;
        // Sound that comes after its picture has gone is dropped, so the rest stays in step.
        let late = sound::start_of(self.frames, self.streams.fps).saturating_sub(self.samples_read);
        self.sound.extend(samples.iter().skip(late as usize).map(|it| it.map(f32::from_le_bytes)));
        self.sound.truncate(MAX_SAMPLES);
        self.samples_read += samples.len() as u64;
    }

    /// Gives up the waiting picture, with silence for whatever of its sound has not come.
    fn replace(&mut self, next: Option<Picture>) -> Option<RawFrame> {
        let picture = std::mem::replace(&mut self.waiting, next)?;
        let len = sound::samples_of(self.frames, self.streams.fps).count();
        self.frames += 1;
        self.sound.resize(self.sound.len().max(len), [0.0; 2]);
        Some(RawFrame { picture, sound: self.sound.drain(..len).collect() })
    }
}

/// The next chunk's name and length. A list is entered, and reads as an empty chunk named for it.
fn next_chunk(from: &mut impl Read) -> io::Result<Option<([u8; 4], usize)>> {
    let [mut name, mut len] = [[0; 4]; 2];
    match from.read_exact(&mut name) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(None),
        result => result.and_then(|()| from.read_exact(&mut len))?,
    }
    if matches!(&name, b"RIFF" | b"LIST") {
        return from.read_exact(&mut name).map(|()| Some((name, 0)));
    }
    Ok(Some((name, u32::from_le_bytes(len) as usize)))
}

fn read_body(from: &mut impl Read, len: usize) -> io::Result<Vec<u8>> {
    if len > MAX_CHUNK_BYTES {
        return Err(ErrorKind::InvalidData.into());
    }
    let mut body = vec![0; len.next_multiple_of(2)];
    from.read_exact(&mut body).map(|()| body)
}
