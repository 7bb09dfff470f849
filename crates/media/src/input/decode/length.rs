//! Finds that an input breaks off before the length that it states, after which ffmpeg still exits with 0.
//!
//! What has been decoded is compared with that length. If that leaves a doubt, and the input can be read again,
//! ffprobe settles it by the packets: the length is that of the longest track, which may not be decoded at all.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Stdio;

use bytes::Buf;

use super::command::{TIME_OFFSET_S, is_live};
use crate::ffmpeg::Ffmpeg;
use crate::input::demux::{Container, Demuxer, Kind, SECOND};

/// By how much an input may fall short of its length, for rounding and for what codecs add to sound.
const TOLERANCE_S: f64 = 0.15;
/// Options that have ffmpeg stop early, as the user wishes.
const LIMITS: [&str; 2] = ["-t", "-to"];
/// How much of an input's end ffprobe reads at first.
const TAIL_S: f64 = 3.0;
/// How long ffprobe waits for a web server, in microseconds.
const TIMEOUT_US: &str = "10000000";
/// The number of pictures that an AVI states if its writer could not go back to put in the true one.
const UNKNOWN_AVI_PICTURES: f64 = (1 << 30) as f64;
const ENTRIES: &str = "packet=stream_index,codec_type,pts_time,dts_time,duration_time\
    :stream=codec_type,start_time,duration,nb_frames,time_base:format=format_name,duration";

/// What one run of ffmpeg has said of its input's length, and has decoded.
#[derive(Default)]
pub struct Length {
    pub name: String,
    options: Vec<String>,
    /// Its duration and its first time, unless it states none, or ffmpeg has only guessed.
    stated_s: Option<(f64, f64)>,
    is_guessed: bool,
    /// ffmpeg scales the length of an AVI by how much of the file there is.
    is_avi: bool,
    /// How many tracks it has, and whether ffmpeg has listed them all.
    tracks: usize,
    are_listed: bool,
    /// Whether it only says for how long its writer meant to go on.
    pub is_provisional: bool,
    /// The pictures and the sound that have been decoded, by the decoder's timestamps.
    pub decoded: [Reach; 2],
}

/// How far an input goes, and how far it says that it does.
#[derive(Clone, Copy)]
pub struct Ending {
    pub reached_s: f64,
    pub stated_s: f64,
}

impl Ending {
    /// Where the input breaks off, if it does.
    pub fn shortfall(self) -> Option<String> {
        let Self { reached_s, stated_s } = self;
        (reached_s + TOLERANCE_S < stated_s)
            .then(|| format!("after about {reached_s:.1} s of the {stated_s:.1} s that it states"))
    }
}

/// How far a track goes.
#[derive(Clone, Copy, Default)]
pub struct Reach {
    /// When its last packet is decoded, and the latest moment at which one begins and ends.
    decoded_s: Option<f64>,
    begun_s: f64,
    ended_s: f64,
    /// The steps between its latest pictures, newest first.
    steps_s: [f64; 5],
}

impl Reach {
    /// Adds a packet, which is shown or heard for `length_s` if that is known.
    pub fn add(&mut self, decoded_s: f64, shown_s: f64, length_s: f64, is_picture: bool) {
        if let Some(last_s) = self.decoded_s.replace(decoded_s).filter(|_| is_picture) {
            self.steps_s.rotate_right(1);
            self.steps_s[0] = decoded_s - last_s;
        }
        self.begun_s = self.begun_s.max(shown_s);
        self.ended_s = self.ended_s.max(shown_s + length_s);
    }

    /// Where it ends. Its last picture may stand for as long as those before it usually did.
    fn end_s(mut self) -> Option<f64> {
        self.steps_s.sort_by(f64::total_cmp);
        let steps_s = Vec::from_iter(self.steps_s.into_iter().filter(|&it| it > 0.0));
        let usual_s = steps_s.get(steps_s.len() / 2).unwrap_or(&0.0);
        self.decoded_s.map(|_| self.ended_s.max(self.begun_s + usual_s))
    }

    /// Where the longest of some tracks ends.
    pub fn of_all(tracks: impl IntoIterator<Item = Self>) -> Option<f64> {
        tracks.into_iter().filter_map(Self::end_s).reduce(f64::max)
    }
}

/// How far the tracks of a stream in FLV or MPEG-TS go.
pub struct PacketReach {
    demuxer: Box<dyn Demuxer>,
    /// The bytes of a tag or packet that is not yet whole.
    pub partial: Vec<u8>,
    pub tracks: [Reach; 2],
}

impl PacketReach {
    pub fn new(container: Container) -> Self {
        Self { demuxer: container.demuxer(), partial: Vec::new(), tracks: Default::default() }
    }

    /// Takes the stream's next bytes, or none at its end.
    pub fn follow(&mut self, bytes: &[u8]) {
        self.partial.extend(bytes);
        let (mut rest, mut pieces) = (&self.partial[..], Vec::new());
        self.demuxer.split(&mut rest, &mut pieces);
        self.partial.drain(..self.partial.len() - rest.len());
        if bytes.is_empty() {
            pieces.extend(std::iter::from_fn(|| self.demuxer.finish()));
        }
        for piece in pieces {
            let Some(time) = piece.time else { continue };
            let ticks = [time, time + piece.shown_after, piece.length.unwrap_or(0)];
            let [decoded_s, shown_s, length_s] = ticks.map(|it| it as f64 / SECOND as f64);
            self.tracks[piece.kind as usize].add(
                decoded_s,
                shown_s,
                length_s,
                piece.kind == Kind::Picture,
            );
        }
    }
}

impl Length {
    /// For an input with this name, before which ffmpeg is given `options`.
    pub fn new(name: &str, options: &[String]) -> Self {
        Self { name: name.into(), options: options.into(), ..Self::default() }
    }

    /// Whether the input says how long it lasts, which a live one cannot.
    pub fn is_stated(&self) -> bool {
        self.stated_s.is_some()
    }

    /// Takes the next line of the log.
    pub fn read(&mut self, line: &str) {
        self.is_guessed |= line.contains("Estimating duration from bitrate");
        self.is_avi |= line.contains("Input #0, avi,");
        self.are_listed |= line.contains("Stream mapping:");
        self.tracks += usize::from(!self.are_listed && line.contains(" Stream #0:"));
        if let Some((_, rest)) = line.split_once("  Duration: ") {
            let mut fields = rest.split(", ");
            let parts = fields.next().into_iter().flat_map(|it| it.split(':'));
            let duration_s =
                parts.map(str::parse::<f64>).try_fold(0.0, |sum, it| it.map(|it| 60.0 * sum + it));
            let start_s = fields.find_map(|it| it.strip_prefix("start: ")?.parse().ok());
            let duration_s = duration_s.ok().filter(|&it| it > 0.0);
            self.stated_s = self.stated_s.or(duration_s.map(|it| (it, start_s.unwrap_or(0.0))));
        }
    }

    /// Notes a picture, or sound that lasts so long, by the decoder's timestamp.
    pub fn see(&mut self, time_s: f64, sound_s: Option<f64>) {
        let track = &mut self.decoded[usize::from(sound_s.is_some())];
        track.add(time_s, time_s, sound_s.unwrap_or(0.0), sound_s.is_none());
    }

    /// To be asked once ffmpeg has ended well: where the input breaks off, if it does.
    pub fn shortfall(&self) -> Option<String> {
        let is_limited = self.options.iter().any(|it| LIMITS.contains(&it.as_str()));
        if is_limited || self.is_provisional || is_live(&self.name) {
            return None;
        }
        self.by_duration().or_else(|| ends_within_fragment(&self.name))
    }

    fn by_duration(&self) -> Option<String> {
        let (stated_s, start_s) = self.stated_s.filter(|_| !self.is_guessed)?;
        let decoded = Ending { reached_s: Reach::of_all(self.decoded)? - TIME_OFFSET_S, stated_s };
        // Other options may skip, repeat or stretch the input.
        let is_comparable = self.options.iter().step_by(2).all(|it| it == "-f") && !self.is_avi;
        if is_comparable && decoded.shortfall().is_none() {
            return None;
        }
        if self.name.starts_with("http") || Path::new(&self.name).is_file() {
            let tail =
                self.probe(Some(stated_s + start_s.min(0.0) - TAIL_S).filter(|&it| it > 0.0));
            if tail.is_some_and(|it| it.shortfall().is_none()) {
                return None;
            }
            if let Some(whole) = self.probe(None) {
                return whole.shortfall();
            }
        }
        // Some containers count their length from 0, and others from their first time.
        let decoded = Ending { stated_s: stated_s - start_s.max(0.0), ..decoded };
        let is_all_decoded = self.tracks <= self.decoded.iter().filter_map(|it| it.end_s()).count();
        decoded.shortfall().filter(|_| is_comparable && is_all_decoded)
    }

    /// How far the packets of all tracks go, read from a time on or else from the start.
    fn probe(&self, from_s: Option<f64>) -> Option<Ending> {
        let mut command = Ffmpeg::command_of("ffprobe");
        command.args(["-of", "compact", "-show_entries", ENTRIES]);
        command.args(self.options.windows(2).find(|it| it[0] == "-f").into_iter().flatten());
        command
            .args(from_s.into_iter().flat_map(|it| ["-read_intervals".into(), format!("{it}%")]));
        command.args(
            self.name
                .starts_with("http")
                .then_some(["-rw_timeout", TIMEOUT_US])
                .into_iter()
                .flatten(),
        );
        command.args(["-i", &self.name]).stdin(Stdio::null());
        let (answer, theirs) = std::io::pipe().ok()?;
        let _ffprobe = Ffmpeg::spawn(command.stdout(theirs)).ok()?;
        drop(command);
        ending_in(BufReader::new(answer).lines().map_while(Result::ok))
    }
}

/// Fragmented MP4 states only the duration of the fragments that are there. But each of its boxes states its size
/// (ISO/IEC 14496-12, 4.2), so a file that ends within one is cut short.
fn ends_within_fragment(name: &str) -> Option<String> {
    let file = Path::new(name).is_file().then(|| File::open(name).ok())??;
    let (len, mut at) = (file.metadata().ok()?.len(), 0u64);
    loop {
        let mut head = [0; 16];
        file.read_at(&mut head, at).ok()?;
        let mut fields = &head[..];
        let (size, kind) = (fields.get_u32(), fields.get_u32().to_be_bytes());
        let size = if size == 1 { fields.get_u64() } else { size.into() };
        (size >= 8 && (at > 0 || matches!(&kind, b"ftyp" | b"styp"))).then_some(())?;
        at = at.saturating_add(size);
        if at > len {
            return matches!(&kind, b"moof" | b"mdat")
                .then(|| "in the middle of a fragment".into());
        }
    }
}

/// Whether a pipe with this `start` is Matroska that is still being written: its segment has no size (RFC 8794, 6.2).
pub fn is_being_written(start: &[u8]) -> bool {
    let segment = [0x18, 0x53, 0x80, 0x67, 1, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff];
    memchr::memmem::find(&start[..start.len().min(256)], &segment).is_some()
}

/// What ffprobe's lines of packets, tracks and the container say, in that order.
fn ending_in(lines: impl Iterator<Item = String>) -> Option<Ending> {
    let mut tracks = BTreeMap::<String, Reach>::new();
    let (mut of_tracks_s, mut of_avi_s) = (0f64, 0f64);
    for line in lines {
        let field =
            |name: &str| line.split('|').find_map(|it| it.strip_prefix(name)?.strip_prefix('='));
        let number = |name: &str| field(name)?.parse::<f64>().ok();
        let kind = field("codec_type");
        match line.split('|').next()? {
            "packet" => {
                let Some(time_s) = number("dts_time").or(number("pts_time")) else { continue };
                let shown_s = number("pts_time").unwrap_or(time_s);
                let track = tracks.entry(field("stream_index")?.into()).or_default();
                track.add(
                    time_s,
                    shown_s,
                    number("duration_time").unwrap_or(0.0),
                    kind == Some("video"),
                );
            }
            "stream" if matches!(kind, Some("video" | "audio")) => {
                let end_s = number("start_time").unwrap_or(0.0) + number("duration").unwrap_or(0.0);
                of_tracks_s = of_tracks_s.max(end_s);
                let pictures = number("nb_frames")
                    .filter(|&it| kind == Some("video") && it != UNKNOWN_AVI_PICTURES);
                let (ticks, per) = field("time_base")?.split_once('/')?;
                let tick_s = ticks.parse::<f64>().ok()? / per.parse::<f64>().ok()?;
                of_avi_s = of_avi_s.max(pictures.unwrap_or(0.0) * tick_s);
            }
            "format" => {
                let stated_s = match field("format_name")? {
                    "avi" => of_avi_s,
                    name if name.contains("mp4") => of_tracks_s,
                    _ => number("duration")?,
                };
                return Some(Ending { reached_s: Reach::of_all(tracks.into_values())?, stated_s });
            }
            _ => {}
        }
    }
    None
}
