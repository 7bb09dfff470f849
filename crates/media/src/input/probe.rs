//! What ffprobe says of an input before it is decoded, and the filter that makes its colours BT.709.

use std::io::{ErrorKind, Read, Write};
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use serde_json::Value;

use crate::ffmpeg::Ffmpeg;
use crate::{Error, Size};

/// How long ffprobe may take over the start of a stream, all of which it is given at once.
const STUDY_TIMEOUT: Duration = Duration::from_secs(10);
/// What is assumed of an input whose frame rate is not known.
pub(super) const USUAL_FPS: f64 = 30.0;
/// Converts the range, and RGB. The matrix of YUV pictures is left alone.
const AS_BT709: &str = "scale=in_color_matrix=bt709:out_color_matrix=bt709:out_range=tv";
/// From PQ or HLG, with the reference white of ITU-R BT.2408.
const TONE_MAP: &str = "zscale=t=linear:npl=203,format=gbrpf32le,zscale=p=bt709,\
    tonemap=mobius:desat=0,zscale=t=bt709:m=bt709:r=tv";

/// The first video stream of an input.
#[derive(Clone, Debug, PartialEq)]
pub struct Probe {
    /// The size of its pictures.
    pub size: Size,
    /// Frames a second.
    pub fps: f64,
    /// The ffmpeg filter that converts it to BT.709 in the limited range.
    pub(super) colour_filter: String,
}

impl Probe {
    /// Probes a file. None if it has no pictures that ffprobe can read.
    pub(super) fn of_file(path: &str) -> Result<Option<Self>, Error> {
        let mut prober = Prober::start(&["-select_streams", "v:0", "-i", path])?;
        Ok(Self::parse(&prober.answer()?["streams"][0]))
    }

    fn parse(stream: &Value) -> Option<Self> {
        let side = |name: &str| stream[name].as_u64().filter(|&pixels| pixels > 0);
        let size = Size { width: side("width")? as usize, height: side("height")? as usize };
        let rate = |name: &str| {
            let (frames, seconds) = stream[name].as_str()?.split_once('/')?;
            let fps = frames.parse::<f64>().ok()? / seconds.parse::<f64>().ok()?;
            (1.0..=120.0).contains(&fps).then_some(fps)
        };
        let fps = match (rate("r_frame_rate"), rate("avg_frame_rate")) {
            // The nominal rate is exact, but is a multiple of the true one if timestamps are uneven.
            (Some(nominal), Some(mean)) if nominal > 1.2 * mean => mean,
            (nominal, mean) => nominal.or(mean).unwrap_or(USUAL_FPS),
        };
        Some(Self { size, fps, colour_filter: colour_filter(stream) })
    }
}

/// A running ffprobe.
pub(super) struct Prober {
    process: Ffmpeg,
    /// Its standard input and output. Unlike a pipe, a socket can time out.
    socket: UnixStream,
}

impl Prober {
    /// Starts one for a stream that is yet to come.
    pub fn spawn(options: &[String], memory_bytes: usize) -> Result<Self, Error> {
        let options = options.iter().map(String::as_str).chain(["-threads", "1", "-i", "pipe:0"]);
        let prober = Self::start(&options.collect::<Vec<_>>())?;
        prober.process.limit_memory(memory_bytes);
        prober.socket.set_read_timeout(Some(STUDY_TIMEOUT))?;
        prober.socket.set_write_timeout(Some(STUDY_TIMEOUT))?;
        Ok(prober)
    }

    fn start(arguments: &[&str]) -> Result<Self, Error> {
        let (socket, theirs) = UnixStream::pair()?;
        let mut command = Ffmpeg::command_of("ffprobe");
        command.args(["-show_streams", "-of", "json"]).args(arguments);
        command.stdin(OwnedFd::from(theirs.try_clone()?)).stdout(OwnedFd::from(theirs));
        Ok(Self { process: Ffmpeg::spawn(&mut command)?, socket })
    }

    /// Probes the `start` of a stream. None if it has no picture that can be decoded.
    pub fn study(mut self, start: &[u8]) -> Result<Option<Probe>, Error> {
        // ffprobe hangs up when it has seen enough.
        if self.socket.write_all(start).is_err_and(|error| error.kind() == ErrorKind::WouldBlock) {
            return Err(hung());
        }
        let answer = self.answer()?;
        if let Err(Error::Ffmpeg(words)) = self.process.wait()
            && let Some((_, rest)) = words.split_once("Codec (")
            && let Some((codec, _)) = rest.split_once(") not on whitelist")
        {
            return Err(Error::Unreadable(format!(
                "it has {codec}, but pictures must be H.264 or HEVC, and sound AAC, MP3 or Opus"
            )));
        }
        let streams = answer["streams"].as_array().into_iter().flatten();
        let of_type = |name| streams.clone().find(|stream| stream["codec_type"] == name);
        let probe = of_type("video").and_then(Probe::parse);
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

/// An untagged picture is taken to be BT.709, as players take any picture of this size to be.
fn colour_filter(stream: &Value) -> String {
    let tag = |name: &str| stream[name].as_str().unwrap_or_default();
    let range = if tag("color_range") == "pc" { "pc" } else { "tv" };
    let primaries = if tag("color_primaries") == "bt2020" { "bt2020" } else { "bt709" };
    match (tag("color_transfer"), tag("color_space")) {
        ("smpte2084" | "arib-std-b67", "bt2020nc") if primaries == "bt2020" => TONE_MAP.into(),
        (_, matrix @ ("bt470bg" | "smpte170m" | "smpte240m" | "fcc" | "bt2020nc")) => format!(
            "colorspace=all=bt709:range=tv:format=yuv420p:\
             itrc=bt709:iprimaries={primaries}:ispace={matrix}:irange={range}"
        ),
        _ if range == "pc" => format!("{AS_BT709}:in_range=pc"),
        _ => AS_BT709.into(),
    }
}
