//! What ffprobe says of an input before it is decoded.

use std::io::{ErrorKind, Read, Write};
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use serde_json::Value;

use super::command::{MAX_PIXELS, pushed_options};
use crate::ffmpeg::Ffmpeg;
use crate::input::demux::Container;
use crate::{Error, Size};

/// How long ffprobe may take over the start of a stream, all of which it is given at once.
const STUDY_TIMEOUT: Duration = Duration::from_secs(10);
/// The memory that ffprobe may take, which holds a few pictures of 8K.
const MEMORY_BYTES: usize = 900 << 20;

/// The first video stream of an input.
#[derive(Clone, Debug, PartialEq)]
pub struct Probe {
    /// The size of its pictures.
    pub size: Size,
    /// Frames a second, once its timestamps have been measured.
    pub fps: f64,
    /// None unless the input's sound is ambisonic.
    pub(super) ambisonic_order: Option<usize>,
}

impl Probe {
    fn parse(stream: &Value, sound: Option<&Value>, known: Option<Size>) -> Option<Self> {
        let side = |name: &str| Some(stream[name].as_u64()? as usize).filter(|&pixels| pixels > 0);
        let found = side("width").zip(side("height")).map(|(width, height)| Size { width, height });
        let size = found.or(known.filter(|it| it.area() <= MAX_PIXELS))?;
        Some(Self { size, fps: 0.0, ambisonic_order: sound.and_then(ambisonic_order) })
    }
}

/// A running ffprobe.
pub struct Prober {
    process: Ffmpeg,
    /// Its standard input and output. Unlike a pipe, a socket can time out.
    socket: UnixStream,
}

impl Prober {
    /// Starts one for a stream that is yet to come, of which it may study `analysis_s`. Unless it `decodes`
    /// pictures, it may not find their size.
    pub fn spawn(container: Container, analysis_s: f64, decodes: bool) -> Result<Self, Error> {
        Ffmpeg::ask_version_early();
        let options = pushed_options(container, analysis_s);
        let skipped = if decodes { "default" } else { "all" };
        let decoding = ["-skip_frame:v", skipped, "-threads", "1", "-i", "pipe:0"];
        let options = options.iter().map(String::as_str).chain(decoding);
        let prober = Self::start(&options.collect::<Vec<_>>())?;
        prober.process.limit_memory(MEMORY_BYTES);
        Ok(prober)
    }

    /// The order of an input's ambisonic sound, as its container says. Nothing is decoded for this,
    /// since AAC's decoder would overwrite what an MP4 says. Of a pipe, only the `start` is read.
    pub(super) fn ambisonic_order_of(name: &str, start: &[u8]) -> Option<usize> {
        let arguments = ["-nofind_stream_info", "-select_streams", "a:0", "-i", name];
        let mut prober = Self::start(&arguments).ok()?;
        // ffprobe hangs up when it has seen enough.
        _ = prober.socket.write_all(start);
        ambisonic_order(&prober.answer().ok()?["streams"][0])
    }

    /// Whether the pictures in the `start` of a pipe are decoded in another order than they are shown in.
    pub(super) fn reorders(start: &[u8]) -> Option<bool> {
        let mut prober = Self::start(&["-select_streams", "v:0", "-i", "pipe:0"]).ok()?;
        // ffprobe hangs up when it has seen enough.
        _ = prober.socket.write_all(start);
        Some(prober.answer().ok()?["streams"][0]["has_b_frames"].as_u64()? > 0)
    }

    fn start(arguments: &[&str]) -> Result<Self, Error> {
        let (socket, theirs) = UnixStream::pair()?;
        socket.set_read_timeout(Some(STUDY_TIMEOUT))?;
        socket.set_write_timeout(Some(STUDY_TIMEOUT))?;
        let mut command = Ffmpeg::command_of("ffprobe");
        command.args(["-show_streams", "-of", "json"]).args(arguments);
        command.stdin(OwnedFd::from(theirs.try_clone()?)).stdout(OwnedFd::from(theirs));
        Ok(Self { process: Ffmpeg::spawn(&mut command)?, socket })
    }

    /// Probes the `start` of a stream, whose size may be `known`. None if no size is found, or it is above 8K.
    pub fn study(mut self, start: &[u8], known: Option<Size>) -> Result<Option<Probe>, Error> {
        // ffprobe hangs up when it has seen enough.
        if self.socket.write_all(start).is_err_and(|error| error.kind() == ErrorKind::WouldBlock) {
            return Err(hung());
        }
        let answer = self.answer()?;
        if let Err(Error::Ffmpeg(words)) = self.process.wait()
            && let Some((_, rest)) = words.split_once("Codec (")
            && let Some((codec, _)) = rest.split_once(") not on whitelist")
        {
            return Err(unsupported(codec));
        }
        let streams = answer["streams"].as_array().into_iter().flatten();
        let of_type = |name| streams.clone().find(|stream| stream["codec_type"] == name);
        // The demuxer gives a title only to a track whose codec it cannot pass on.
        if let Some(codec) = streams.clone().find_map(|stream| stream["tags"]["title"].as_str()) {
            return Err(unsupported(codec));
        }
        let probe = of_type("video").and_then(|it| Probe::parse(it, of_type("audio"), known));
        if probe.is_some() && of_type("audio").is_some_and(|sound| sound["channels"] == 0) {
            return Err(Error::Unreadable("its sound cannot be decoded".into()));
        }
        Ok(probe)
    }

    /// What it says once its input has ended. Null if it fails.
    fn answer(&mut self) -> Result<Value, Error> {
        let (_, mut answer) = (self.socket.shutdown(Shutdown::Write), Vec::new());
        match self.socket.read_to_end(&mut answer) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Err(hung()),
            // A socket that is closed with bytes unread ends in an error.
            _ => Ok(serde_json::from_slice(&answer).unwrap_or_default()),
        }
    }
}

fn hung() -> Error {
    Error::Ffmpeg(format!("ffprobe has not answered in {} s", STUDY_TIMEOUT.as_secs()))
}

fn unsupported(codec: &str) -> Error {
    Error::Unreadable(format!(
        "it has {codec}, but pictures must be H.264 or HEVC, and sound AAC, MP3 or Opus"
    ))
}

fn ambisonic_order(sound: &Value) -> Option<usize> {
    order_in(sound["channel_layout"].as_str()?)
}

/// The order of the ambisonic layout that some words of ffmpeg's name, as in `ambisonic 1+stereo`.
pub(super) fn order_in(words: &str) -> Option<usize> {
    let digit = words.split_once("ambisonic ")?.1.chars().next()?.to_digit(10)?;
    Some(digit as usize).filter(|&order| order > 0)
}
