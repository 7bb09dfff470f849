//! What ffprobe says of an input before it is decoded, and the filter that makes its colours BT.709.

use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use serde_json::Value;

use crate::{Error, Size};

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
        Self::finish(spawn(&["-i", path], Stdio::null())?)
    }

    /// Probes `prefix` followed by as much of `stream` as it takes, which is added to `prefix`.
    pub(super) fn of_stream(
        options: &[&str],
        prefix: &mut Vec<u8>,
        stream: &mut impl Read,
    ) -> Result<Option<Self>, Error> {
        let mut child = spawn(&[options, &["-i", "pipe:0"]].concat(), Stdio::piped())?;
        let mut input = child.stdin.take().expect("it is piped");
        let (mut written, mut buffer) = (0, vec![0; 64 << 10]);
        // ffprobe closes the pipe when it has seen enough.
        while input.write_all(&prefix[written..]).is_ok() {
            written = prefix.len();
            match stream.read(&mut buffer) {
                Ok(0) | Err(_) => break,
                Ok(len) => prefix.extend_from_slice(&buffer[..len]),
            }
        }
        drop(input);
        Self::finish(child)
    }

    fn finish(child: Child) -> Result<Option<Self>, Error> {
        let answer = serde_json::from_slice::<Value>(&child.wait_with_output()?.stdout);
        Ok(answer.ok().and_then(|answer| Self::parse(&answer["streams"][0])))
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

fn spawn(arguments: &[&str], input: Stdio) -> Result<Child, Error> {
    let mut command = Command::new("ffprobe");
    command.args(["-loglevel", "quiet", "-select_streams", "v:0", "-show_streams", "-of", "json"]);
    command.args(arguments).stdin(input).stdout(Stdio::piped()).process_group(0);
    command.spawn().map_err(|error: io::Error| match error.kind() {
        ErrorKind::NotFound => Error::NoFfmpeg,
        _ => error.into(),
    })
}
