//! What ffmpeg and ffprobe are told.

use std::ffi::OsString;
use std::io::{self, PipeReader};
use std::path::Path;
use std::process::{Command, Stdio};

use command_fds::{CommandFdExt, FdMapping};

use super::tracks::Choice;
use crate::ffmpeg::Ffmpeg;
use crate::input::demux::Container;

/// What ffmpeg adds to every timestamp, since NUT has no negative ones.
pub const TIME_OFFSET_S: f64 = 1000.0;
/// Lets ffmpeg look through five minutes or 2 GB of an input for its first keyframe.
pub const LONG_STUDY: [&str; 4] = ["-analyzeduration", "300M", "-probesize", "2G"];
/// Has ffmpeg go on with a track of MPEG-TS whose PID changes. It would take that for a new one, and leave it out.
pub const FOLLOW_PIDS: [&str; 2] = ["-merge_pmt_versions", "1"];
/// Streams whose scheme starts so, and devices whose path does, have a pace of their own.
const LIVE_SCHEMES: [&str; 7] = ["rtsp", "rtmp", "srt", "rtp", "rist", "udp", "tcp"];
const LIVE_DEVICES: [&str; 2] = ["/dev/video", "/dev/v4l/"];
/// Has a lost part of a picture taken from the picture before. By default ffmpeg guesses its motion, which takes
/// longer than a picture lasts, so that a lossy stream falls ever further behind.
const QUICK_CONCEALMENT: [&str; 2] = ["-ec:v", "favor_inter"];
/// Without this, ffmpeg keeps up to 63 columns of what a stream crops at its left.
const EXACT_CROP: [&str; 2] = ["-flags:v", "+unaligned"];
/// A filter that makes packets of sound short, since a muxer holds its newest packet back.
pub const SHORT_SOUND: &str = ",asetnsamples=256:pad=0";
/// The largest picture of a pushed stream, which is a little over 8K.
pub const MAX_PIXELS: usize = 34_000_000;
/// What else limits the harm of a hostile stream: a few decoders, and no files.
const CONFINEMENT: [&str; 8] = [
    "-codec_whitelist",
    "h264,hevc,vp8,aac,aac_latm,mp2,mp2float,mp3,mp3float,opus,pcm_alaw,pcm_mulaw,pcm_s16le,s302m",
    "-protocol_whitelist",
    "pipe",
    "-max_streams",
    "2",
    "-probesize",
    "70000000",
];

/// A stream that has been probed, and that a decoder is to be given.
pub struct Pushed<'a> {
    pub container: Container,
    pub has_sound: bool,
    /// Whether that is the PCM of SMPTE 302M.
    pub has_pcm: bool,
    /// How much of it ffmpeg may study before it decodes any. It decodes for that too, on one thread.
    pub analysis_s: Option<f64>,
    /// A filter that leaves pictures out, with a comma after it; or nothing.
    pub thinning: &'a str,
}

/// Whether an input with this name has a pace of its own.
pub fn is_live(name: &str) -> bool {
    let starts = |start: &&str| name.starts_with(start);
    (name.contains("://") && LIVE_SCHEMES.iter().any(starts)) || LIVE_DEVICES.iter().any(starts)
}

/// Has ffmpeg open `name`, with the user's `options` before it.
pub fn opening(name: &str, options: &[String]) -> Command {
    let mut command = Ffmpeg::command();
    if is_live(name) {
        // By default ffmpeg studies a stream for five seconds before it passes anything on.
        // Frame threads would each hold a picture back, and `low_delay` would keep MPEG-2 from reordering.
        command.args(["-analyzeduration", "1000000", "-thread_type", "slice"]);
        command.args(QUICK_CONCEALMENT);
    }
    if name.starts_with("rtmp") && is_live(name) {
        // Only by this name does ffmpeg expect FLV's timestamps to jump.
        command.args(["-f", "live_flv"]);
    }
    // A threaded sound decoder lags by seconds, and the pictures would leave without their sound.
    command.args(hardware_options()).args(EXACT_CROP).args(["-threads:a", "1"]);
    command.args(options).args(["-i", name]);
    // Only at the higher level does it say that it has followed a change of PIDs.
    let follows_pids = options.iter().any(|it| it == FOLLOW_PIDS[0]);
    add_logging(&mut command, if follows_pids { "verbose" } else { "info" });
    command
}

/// Has it decode that too.
pub fn named(name: &str, options: &[String], choice: Choice) -> Command {
    let mut command = opening(name, options);
    add_tracks(&mut command, choice, SHORT_SOUND);
    add_output(&mut command, "");
    command
}

/// Has the ffmpeg of `named` also copy the packets of its pictures, as FLV, if they are H.264.
pub fn add_coded_copy(command: &mut Command, choice: Choice) -> io::Result<PipeReader> {
    let (copy, theirs) = io::pipe()?;
    let mapping = FdMapping { parent_fd: theirs.into(), child_fd: 3 };
    command.fd_mappings(vec![mapping]).map_err(io::Error::other)?;
    // 7 is FLV's tag for H.264, so the copy fails for any other codec. Under `tee`, ffmpeg then goes on.
    command.args(["-map", &format!("0:v:{}", choice.pictures)]);
    command.args(["-c", "copy", "-tag:v", "7", "-copyinkf", "-copytb", "1"]);
    // FLV needs times of presentation, which AVI lacks. But ffmpeg closes a filter at a loop's first end.
    if !command.get_args().any(|it| it == "-stream_loop") {
        command.args(["-bsf:v", "setts=pts=if(eq(PTS\\,NOPTS)\\,DTS\\,PTS):dts=DTS"]);
    }
    command.args(["-output_ts_offset", &TIME_OFFSET_S.to_string(), "-f", "tee"]);
    let flv = "f=flv:flvflags=no_duration_filesize+no_metadata:flush_packets=1:onfail=ignore";
    command.arg(format!("[{flv}]pipe:3|[f=null]-"));
    Ok(copy)
}

/// Has ffmpeg decode a pushed stream from its standard input, with so many threads.
pub fn pushed(stream: &Pushed, threads: usize, ambisonic_order: Option<usize>) -> Command {
    let mut command = Ffmpeg::command();
    command.args(["-filter_threads", &(2 * threads).to_string(), "-copyts"]);
    command.args(pushed_options(stream.container, stream.analysis_s.unwrap_or(0.0)));
    command.args(["-fpsprobesize", "0"]);
    command.args(stream.analysis_s.is_none().then_some("-nofind_stream_info"));
    // ffmpeg would search 2,500 packets of it for some compressed codec, and pass nothing on meanwhile.
    command.args(["-max_probe_packets", "1"].iter().filter(|_| stream.has_pcm));
    command.args(hardware_options()).args(QUICK_CONCEALMENT).args(EXACT_CROP);
    command.args(["-threads:a", "1", "-threads:v", &threads.to_string(), "-i", "pipe:0"]);
    add_logging(&mut command, "info");
    add_tracks(&mut command, Choice { ambisonic_order, ..Choice::default() }, "");
    // The filter of `SHORT_SOUND` would keep most of each packet until the next picture had been decoded.
    command.args(["-bsf:a", "pcm_rechunk=n=256:p=0"]);
    add_output(command.stdin(Stdio::piped()), stream.thinning);
    command
}

/// Has a graphics card decode, if the machine has one and `PANORELAY_HWACCEL` says nothing else. ffmpeg decodes
/// in software whatever the card cannot.
fn hardware_options() -> impl Iterator<Item = OsString> {
    let has_card = cfg!(target_os = "macos")
        || ["/dev/nvidiactl", "/dev/dri/renderD128"].iter().any(|it| Path::new(it).exists());
    let chosen = std::env::var_os("PANORELAY_HWACCEL").filter(|it| !it.is_empty());
    let method = chosen.or(has_card.then(|| "auto".into()));
    method.into_iter().flat_map(|method| ["-hwaccel".into(), method])
}

/// How ffmpeg or ffprobe is to open a pushed stream, of which it may study `analysis_s`.
pub fn pushed_options(container: Container, analysis_s: f64) -> Vec<String> {
    let format: &[_] = match container {
        Container::Flv => &["-f", "matroska"],
        Container::MpegTs => &["-f", "mpegts", "-scan_all_pmts", "0"],
    };
    let analysis = ["-analyzeduration", &format!("{:.0}", analysis_s * 1e6)];
    let largest = ["-max_pixels", &MAX_PIXELS.to_string()];
    [format, &analysis, &largest, &CONFINEMENT].concat().into_iter().map(String::from).collect()
}

fn add_logging(command: &mut Command, level: &str) {
    command.args(["-loglevel", &format!("repeat+level+{level}"), "-hide_banner", "-nostats"]);
}

/// Has an output take the chosen tracks, with the sound at 48 kHz and then through `more` filters.
pub fn add_tracks(command: &mut Command, choice: Choice, more: &str) {
    command.args(["-map", &format!("0:v:{}", choice.pictures)]);
    command.args(["-map", &format!("0:a:{}?", choice.sound)]);
    let mix = choice.ambisonic_order.map(ambisonic_mix).unwrap_or_default();
    command.args(["-af", &format!("{mix}aresample=48000{more}")]);
}

/// Has ffmpeg write every picture and sample at its own time, and log what is said of each picture.
fn add_output(command: &mut Command, thinning: &str) {
    // This converts the range, the sampling and RGB. The matrix of YUV pictures is left alone.
    let pictures = format!(
        "{thinning}showinfo=checksum=0,setparams=colorspace=bt709,\
         scale=in_color_matrix=bt709:out_color_matrix=bt709:out_range=tv:interl=-1,\
         format=yuv420p|yuv420p10le"
    );
    command.args(["-vf", &pictures, "-noautoscale"]);
    command.args([Ffmpeg::fps_mode(), "passthrough", "-enc_time_base:v", "1:90000"]);
    command.args(["-c:v", "rawvideo", "-ar", "48000", "-ac", "2", "-c:a", "pcm_f32le"]);
    command.args(["-output_ts_offset", &TIME_OFFSET_S.to_string()]);
    // With more threads, even the raw encoder holds a frame back until it is given the next.
    command.args(["-threads", "1", "-max_interleave_delta", "1", "-flush_packets", "1"]);
    // An index would grow for as long as the stream lasts.
    command.args(["-map_metadata", "-1", "-map_chapters", "-1", "-write_index", "0"]);
    // A picture is written in one call, and not copied through a small buffer.
    command.args(["-avioflags", "direct", "-f", "nut", "pipe:1"]);
}

/// Two cardioids, to the left and to the right, of the channels W and Y of ACN and SN3D. A head-locked
/// pair of channels may follow those of the sound field. `pan` ignores any that are missing.
fn ambisonic_mix(order: usize) -> String {
    let (left, right) = ((order + 1).pow(2), (order + 1).pow(2) + 1);
    format!("pan=stereo|c0=0.5*c0+0.5*c1+c{left}|c1=0.5*c0-0.5*c1+c{right},")
}
