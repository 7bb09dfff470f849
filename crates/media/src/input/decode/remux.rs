//! Has ffmpeg put any input in MPEG-TS, so that it can be logged like a pushed stream.
//!
//! H.264 and HEVC are copied. Other pictures are encoded, and so are those that need what only their container
//! says, since the encoder puts that in the stream itself.

use std::process::{Command, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use super::command::{self, ambisonic_mix};
use super::description::{ColourTags, Description, LogReader, Sphere, Stereo};
use super::pipe::Pipe;
use super::probe::{Prober, order_in};
use super::tracks::{Choice, Tracks};
use crate::Error;
use crate::ffmpeg::Ffmpeg;

/// Close to lossless, without delay, and with a keyframe every two seconds.
const ENCODING: &str = "-c:v libx264 -preset ultrafast -tune zerolatency -crf 16 \
    -force_key_frames expr:gte(t,n_forced*2) -enc_time_base:v 1:90000";
/// Has a decoder go by the colours that the pictures themselves state.
const UNTAGGED: &str =
    "-colorspace:v unknown -color_primaries:v unknown -color_trc:v unknown -color_range:v unknown";
/// Has pictures shown in the order in which they are decoded.
const TIMING: &str = "-bsf:v setts=pts=if(eq(DTS\\,NOPTS)\\,0\\,DTS):dts=DTS";
const SOUND: &str = "-c:a aac -b:a 256k -ac 2 -ar 48000";
const MUXING: &str =
    "-max_interleave_delta 1 -flush_packets 1 -f mpegts -pes_payload_size 0 pipe:1";

/// What ffmpeg says of an input, up to its first picture.
struct Survey {
    picture: Description,
    tracks: Arc<Tracks>,
    has_length: bool,
    /// Whether its container does not say when pictures are shown.
    is_untimed: bool,
}

/// The command that writes an input as MPEG-TS, and reads it from its standard input if it is a `pipe`. None if
/// the input needs no log, since it can be read again after a crash.
pub fn command(
    name: &str,
    pipe: Option<&Arc<Pipe>>,
    options: &[String],
    timeout: Duration,
) -> Result<Option<Command>, Error> {
    let name = if pipe.is_some() { "pipe:0" } else { name };
    let mut command = command::opening(name, options);
    if listens(name, options) {
        // Its sender may connect only once, so it cannot be surveyed first.
        add_output(&mut command, Choice::default(), ENCODING);
        return Ok(Some(command));
    }
    pipe.inspect(|pipe| pipe.limit_keeping());
    let mut survey = Survey::of(name, pipe, options, Choice::default(), timeout)?;
    if pipe.is_none() && survey.has_length {
        return Ok(None);
    }
    let mut choice = survey.tracks.defaults();
    if choice.pictures > 0 {
        survey = Survey::of(name, pipe, options, choice, timeout)?;
    }
    let of_container = || Prober::ambisonic_order_of(name, &pipe?.kept());
    let sound = survey.tracks.sound_line(choice.sound);
    choice.ambisonic_order = sound.and_then(|line| order_in(&line).or_else(of_container));
    let line = survey.tracks.picture_line(choice.pictures).unwrap_or_default();
    let mut can_copy = ["Video: h264", "Video: hevc"].iter().any(|codec| line.contains(codec))
        && has_plain_shape(&survey.picture);
    if survey.is_untimed {
        // Only a decoder knows when reordered pictures are to be shown.
        can_copy &= pipe.is_some_and(|it| Prober::reorders(&it.kept()) == Some(false));
    }
    if can_copy && !has_plain_colours(&survey.picture) {
        let untagged = Vec::from_iter(UNTAGGED.split_whitespace().map(String::from));
        let own = Survey::of(name, pipe, &[options, &untagged].concat(), choice, timeout)?.picture;
        can_copy = colours(&own) == colours(&survey.picture);
    }
    if pipe.is_some_and(|it| !it.can_rewind()) {
        return Err(refusal("its first picture comes too late"));
    }
    let pictures = match (can_copy, survey.is_untimed) {
        (true, false) => "-c:v copy".into(),
        (true, true) => format!("-c:v copy {TIMING}"),
        (false, _) => encoding(&survey.picture)?,
    };
    add_output(&mut command, choice, &pictures);
    Ok(Some(command))
}

/// Whether ffmpeg is to wait for a sender to connect to it.
pub fn listens(name: &str, options: &[String]) -> bool {
    options.iter().any(|it| it.ends_with("listen"))
        || name.split_once('?').is_some_and(|(_, query)| query.contains("listen"))
}

fn add_output(command: &mut Command, choice: Choice, pictures: &str) {
    command.args(["-map", &format!("0:v:{}", choice.pictures)]);
    command.args(["-map", &format!("0:a:{}?", choice.sound)]);
    command.args(pictures.split_whitespace()).args([Ffmpeg::fps_mode(), "passthrough"]);
    let mix = choice.ambisonic_order.map(ambisonic_mix).unwrap_or_default();
    command.args(["-af", &format!("{mix}anull")]);
    command.args(SOUND.split_whitespace()).args(MUXING.split_whitespace());
}

/// What is said of a picture's colours.
fn colours(said: &Description) -> (&ColourTags, bool) {
    (&said.colours, said.is_full_range)
}

/// Whether a picture's colours are those that it would be taken to have if nothing were said of them.
fn has_plain_colours(said: &Description) -> bool {
    let ColourTags { matrix, primaries, transfer } = &said.colours;
    let is_usual = |tag: &&String| tag.starts_with("bt709") || tag.starts_with("unknown");
    [matrix, primaries, transfer].iter().all(is_usual) && !said.is_full_range
}

/// The same for its shape.
fn has_plain_shape(said: &Description) -> bool {
    let shape = &said.shape;
    !said.is_turned
        && (shape.size.width, shape.pixel_aspect) == (2 * shape.size.height, 1.0)
        && two_eyes(said).is_none()
        && shape.sphere.as_ref().is_none_or(is_whole_and_upright)
}

fn two_eyes(said: &Description) -> Option<&Stereo> {
    said.shape.stereo.as_ref().filter(|it| !["2D", "unspecified"].contains(&it.packing.as_str()))
}

fn is_whole_and_upright(sphere: &Sphere) -> bool {
    *sphere == Sphere { projection: "equirectangular".into(), ..Sphere::default() }
}

/// The options that encode pictures with all that is said of them.
fn encoding(said: &Description) -> Result<String, Error> {
    let (mut options, mut filters) = (ENCODING.to_owned(), Vec::new());
    if said.shape.sphere.as_ref().is_some_and(|it| !is_whole_and_upright(it)) {
        return Err(refusal("it states a projection, bounds or a pose"));
    }
    match two_eyes(said) {
        Some(eyes) => {
            let (packing, swap, shape) = match eyes.packing.as_str() {
                "top and bottom" => (4, "stereo3d=abr:abl", "setdar=1"),
                "side by side" => (3, "stereo3d=sbsr:sbsl", "setdar=4"),
                other => {
                    return Err(refusal(&format!("it is stereoscopic, packed as \"{other}\"")));
                }
            };
            options += &format!(" -x264-params frame-packing={packing}");
            filters.push("sidedata=delete:STEREO3D");
            filters.extend(eyes.is_inverted.then_some(swap));
            filters.extend(said.shape.sphere.as_ref().map(|_| shape));
        }
        // A whole sphere may have any proportions, for which only the shape of its pixels can make up.
        None => filters.extend(said.shape.sphere.as_ref().map(|_| "setdar=2")),
    }
    if said.colours.matrix.starts_with("gbr") {
        options += " -colorspace bt709";
        filters.push("scale=out_color_matrix=bt709:out_range=tv,format=yuv420p");
    }
    if said.first_field.is_some() {
        options += " -flags +ildct+ilme";
    }
    if !filters.is_empty() {
        options += &format!(" -vf {}", filters.join(","));
    }
    Ok(options)
}

fn refusal(why: &str) -> Error {
    Error::Unreadable(format!(
        "{why}, so it cannot be kept in the spool, and a crash would lose some of its recording. Publish \
         it from a file, or send a whole, upright sphere as FLV or MPEG-TS"
    ))
}

impl Survey {
    fn of(
        name: &str,
        pipe: Option<&Arc<Pipe>>,
        options: &[String],
        choice: Choice,
        timeout: Duration,
    ) -> Result<Self, Error> {
        // Ambisonic sound would fail without its mix.
        let mut command = command::named(name, &[options, &["-an".into()]].concat(), choice);
        command.stdin(if pipe.is_some() { Stdio::piped() } else { Stdio::inherit() });
        let (tracks, has_length) = (Arc::<Tracks>::default(), Arc::<OnceLock<bool>>::default());
        let (logged_tracks, stated_length) = (tracks.clone(), has_length.clone());
        let is_untimed = Arc::<OnceLock<bool>>::default();
        let stated_format = is_untimed.clone();
        let (mut log, (describe, described)) = (LogReader::default(), mpsc::channel());
        let read_log = move |line: &str| {
            if let Some((_, length)) = line.split_once("  Duration: ") {
                stated_length.get_or_init(|| {
                    !["N/A", "00:00:00.00"].iter().any(|it| length.starts_with(it))
                });
            }
            if let Some((_, format)) = line.split_once("Input #0, ") {
                stated_format.get_or_init(|| {
                    ["h264,", "hevc,", "avi,"].iter().any(|it| format.starts_with(it))
                });
            }
            logged_tracks.read(line);
            log.read(line).into_iter().for_each(|picture| _ = describe.send(picture));
        };
        // Nobody reads its output, so it soon waits, and takes no more of the pipe than can be kept.
        let (_unread, output) = std::io::pipe()?;
        let mut ffmpeg = Ffmpeg::spawn_logged(command.stdout(output), read_log)?;
        if let Some((pipe, input)) = pipe.zip(ffmpeg.take_stdin()) {
            pipe.clone().feed(input);
        }
        match described.recv_timeout(timeout) {
            Ok(picture) => Ok(Self {
                picture,
                tracks,
                has_length: has_length.get() == Some(&true),
                is_untimed: is_untimed.get() == Some(&true),
            }),
            Err(RecvTimeoutError::Timeout) => Err(Error::Stalled(timeout)),
            Err(RecvTimeoutError::Disconnected) => Err(Error::Unreadable(match ffmpeg.wait() {
                // A stream's address may hold a password.
                Err(Error::Ffmpeg(words)) if !words.contains("matches no streams") => {
                    words.replace(&format!("{name}: "), "").replace(name, "the input")
                }
                _ => "it has no pictures".into(),
            })),
        }
    }
}
