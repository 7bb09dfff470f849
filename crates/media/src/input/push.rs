//! A stream that a camera pushes to us: untrusted bytes, which only child processes parse.

use std::io::{self, Read};
use std::process::Stdio;
use std::time::{Duration, Instant};

use super::{Input, Probe, check_shape, mpegts, output_options};
use crate::Error;
use crate::ffmpeg::Ffmpeg;

/// How much of a stream is studied, in microseconds: enough for the frame rate, and then, for a
/// stream that began between keyframes, enough to reach the next one.
const ANALYSIS_US: [&str; 2] = ["500000", "10000000"];
/// What limits the harm of a hostile stream: a few decoders, pictures of up to 8K, and no files.
const CONFINEMENT: [&str; 8] = [
    "-codec_whitelist",
    "h264,hevc,aac,aac_latm,mp2,mp2float,mp3,mp3float,opus,pcm_alaw,pcm_mulaw,pcm_s16le",
    "-protocol_whitelist",
    "pipe",
    "-max_pixels",
    "34000000",
    "-probesize",
    "64000000",
];
/// What one thread decodes in a second, with room to spare. Each further thread adds a frame of delay.
const PIXELS_A_THREAD: f64 = 120e6;
/// How long ffmpeg may take over the first picture, which ffprobe has already found.
const START_TIMEOUT: Duration = Duration::from_secs(15);

/// What a pushed stream is wrapped in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Container {
    /// FLV, as RTMP carries it.
    Flv,
    /// MPEG-TS, as SRT carries it.
    MpegTs,
}

/// A pushed stream that has been probed, and that nothing decodes yet.
pub struct Push<R> {
    stream: R,
    /// The bytes that probing consumed.
    prefix: Vec<u8>,
    options: Vec<&'static str>,
    probe: Probe,
    began: Instant,
}

impl<R: Read + Send + 'static> Push<R> {
    /// Reads the start of a stream, to learn its size and frame rate.
    pub fn probe(container: Container, mut stream: R) -> Result<Self, Error> {
        let format = match container {
            Container::Flv => "flv",
            Container::MpegTs => "mpegts",
        };
        let (began, mut prefix) = (Instant::now(), Vec::new());
        for analysis_us in ANALYSIS_US {
            let options = [&["-f", format, "-analyzeduration", analysis_us], &CONFINEMENT[..]];
            let mut options = options.concat();
            if let Some(probe) = Probe::of_stream(&options, &mut prefix, &mut stream)? {
                check_shape(probe.size, probe.fps)?;
                if container == Container::MpegTs && mpegts::has_whole_frames(&prefix) {
                    options.extend(["-fflags", "+noparse"]);
                }
                return Ok(Self { stream, prefix, options, probe, began });
            }
        }
        let hint = match container {
            Container::Flv => " (HEVC needs SRT, unless the server has ffmpeg 6.1 or later)",
            Container::MpegTs => "",
        };
        Err(Error::Unreadable(format!("it has no H.264 or HEVC pictures of up to 8K{hint}")))
    }

    /// What the stream holds.
    pub fn found(&self) -> &Probe {
        &self.probe
    }

    /// Starts decoding at `fps`, and waits for the first picture. The input ends when the stream does.
    pub fn decode(self, fps: f64) -> Result<Input, Error> {
        let Self { stream, prefix, options, probe, began } = self;
        let threads = (probe.size.area() as f64 * probe.fps / PIXELS_A_THREAD).ceil();
        let mut command = Ffmpeg::command();
        command.args(["-filter_threads", &(2.0 * threads).to_string()]);
        command.args(options).args([
            "-threads:a",
            "1",
            "-threads:v",
            &threads.to_string(),
            "-i",
            "pipe:0",
        ]);
        output_options(command.stdin(Stdio::piped()), &probe.colour_filter, Some(fps));
        let feed = |ffmpeg: &mut Ffmpeg| {
            let mut input = ffmpeg.take_stdin().expect("it is piped");
            let mut stream = io::Cursor::new(prefix).chain(stream);
            std::thread::spawn(move || io::copy(&mut stream, &mut input));
        };
        let mut input = Input::start("pipe:0", command, feed, Some(began), START_TIMEOUT)?;
        input.timeout = Duration::MAX;
        Ok(input)
    }
}
