//! Has ffmpeg encode what a decoder gives into MPEG-TS.
//!
//! Those pictures are whole, upright spheres in BT.709, whatever the input says of each. So only their size can
//! change, and each size gets an encoder of its own.

use std::io::{self, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{ChildStdin, Stdio};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use super::super::{Decoder, Packet, Process, Streams};
use super::output::add_output;
use super::raw;
use crate::ffmpeg::Ffmpeg;
use crate::input::demux::Kind;
use crate::sound::{SAMPLE_RATE, Sample};
use crate::{Error, Size};

/// The header says all there is to know, so nothing is held back to be studied.
const INPUT: &str = "-copyts -probesize 32 -analyzeduration 1 -fpsprobesize 0 -threads 1 \
    -f matroska -i pipe:0";
/// Close to lossless, without delay, and with a keyframe every two seconds.
const ENCODING: &str = "-c:v libx264 -preset ultrafast -tune zerolatency -crf 16 \
    -force_key_frames expr:isnan(prev_forced_t)+gte(t,prev_forced_t+2) -enc_time_base:v 1:90000 \
    -vf setdar=2:max=65535";
/// Sound has stopped if it is so far behind the pictures, beyond what its container explains.
const STOPPED_S: f64 = 1.0;

/// The encoded stream. It fails in place of its end if the decoder or an encoder has.
pub struct Encoded {
    process: Process,
    socket: UnixStream,
    encoding: Option<JoinHandle<Result<(), Error>>>,
}

impl Encoded {
    pub fn start((process, decoder): (Process, Decoder), sorting: Duration) -> io::Result<Self> {
        let (socket, output) = UnixStream::pair()?;
        let encoding = Some(thread::spawn(move || encode(decoder, &output, sorting)));
        Ok(Self { process, socket, encoding })
    }
}

impl Read for Encoded {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let len = self.socket.read(buffer)?;
        let Some(encoding) = self.encoding.take_if(|_| len == 0) else { return Ok(len) };
        let encoded = encoding.join().map_err(|_| io::Error::other("internal error"))?;
        match encoded.and_then(|()| self.process.wait()) {
            Ok(()) => Ok(0),
            Err(Error::Io(error)) => Err(error),
            Err(error) => Err(io::Error::other(error)),
        }
    }
}

/// Encodes all that a decoder gives.
fn encode(mut decoder: Decoder, output: &UnixStream, sorting: Duration) -> Result<(), Error> {
    let mut encoder = Encoder::start(decoder.streams, output)?;
    let (mut spare, mut sound_end_s) = (None, None);
    let ending = loop {
        let written = match decoder.next(|| spare.take()) {
            Ok(Some(Packet::Picture(time_s, picture))) => {
                if picture.size() != encoder.size {
                    encoder.finish()?;
                    let streams = Streams { size: picture.size(), ..decoder.streams };
                    encoder = Encoder::start(streams, output)?;
                    // ffmpeg writes nothing until it has had some sound.
                    let stopped_s = time_s - STOPPED_S - sorting.as_secs_f64();
                    if let Some(end_s) = sound_end_s.filter(|&it| it < stopped_s) {
                        encoder.write_sound(end_s, &[[0.0; 2]; 48])?;
                    }
                }
                encoder.write(Kind::Picture, time_s, spare.insert(picture).bytes())
            }
            Ok(Some(Packet::Sound(time_s, samples))) => {
                sound_end_s = Some(time_s + samples.len() as f64 / f64::from(SAMPLE_RATE));
                encoder.write_sound(time_s, &samples)
            }
            ending => break ending.map(drop),
        };
        if let Err(error) = written {
            break Err(error.into());
        }
    };
    encoder.finish().and(ending)
}

/// An ffmpeg that encodes pictures of one size.
struct Encoder {
    ffmpeg: Ffmpeg,
    input: ChildStdin,
    size: Size,
}

impl Encoder {
    fn start(streams: Streams, output: &UnixStream) -> Result<Self, Error> {
        let Streams { size, fps, has_sound, .. } = streams;
        let mut command = Ffmpeg::command();
        command.args(INPUT.split_whitespace()).args(ENCODING.split_whitespace());
        if size.width % 2 + size.height % 2 > 0 {
            // H.264 has odd sizes only where each pixel has a colour of its own.
            command.args(["-pix_fmt", "yuv444p"]);
        }
        add_output(&mut command);
        command.stdin(Stdio::piped()).stdout(OwnedFd::from(output.try_clone()?));
        let mut ffmpeg = Ffmpeg::spawn(&mut command)?;
        let mut input = ffmpeg.take_stdin().expect("it is piped");
        input.write_all(&raw::header(size, fps, has_sound))?;
        Ok(Self { ffmpeg, input, size })
    }

    fn write(&mut self, kind: Kind, time_s: f64, bytes: &[u8]) -> io::Result<()> {
        self.input.write_all(&raw::packet_head(kind, time_s, bytes.len()))?;
        self.input.write_all(bytes)
    }

    fn write_sound(&mut self, time_s: f64, samples: &[Sample]) -> io::Result<()> {
        let bytes = Vec::from_iter(samples.as_flattened().iter().flat_map(|it| it.to_le_bytes()));
        self.write(Kind::Sound, time_s, &bytes)
    }

    /// Waits until it has written all that it was given.
    fn finish(mut self) -> Result<(), Error> {
        drop(self.input);
        self.ffmpeg.wait()
    }
}
