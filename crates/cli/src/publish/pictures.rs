//! Publishing real pictures: an input, or the built-in scene.

use std::fs::File;
use std::path::Path;
use std::sync::{Arc, Weak, mpsc};

use anyhow::Context;
use indicatif::{ProgressBar, ProgressStyle};
use panorelay_media::{
    Error, Format, Input, InputTakes, LiveEncoder, LogSetup, NewLog, Pace, PreEncodedLoop, Scene,
    Settings, Source, StreamLog,
};
use panorelay_node::clock;
use panorelay_proto::recording::StreamId;
use panorelay_proto::unit::TakeId;
use panorelay_publisher::{
    Destination, Publisher, StreamDeleted, Unfinished, combine, new_stream_id, new_take_id,
};

use super::args::{Args, DEFAULT_FPS, Erasure};
use crate::failure::bad_input;
use crate::output::{complain, say};

/// The scene is painted finely enough for 4K.
const SCENE_WIDTH: usize = 3840;

fn format(args: &Args, width: usize, fps: f64) -> anyhow::Result<Format> {
    let format = Format { layout: args.layout(), width, fps, top_rate: args.top_mbps };
    format.check().map_err(bad_input)?;
    Ok(format)
}

fn scene_format(args: &Args) -> anyhow::Result<Format> {
    format(args, args.width.map_or(SCENE_WIDTH, usize::from), args.fps.unwrap_or(DEFAULT_FPS))
}

/// Publishes whatever ffmpeg makes of `name`.
pub fn input(args: &Args, name: &str) -> anyhow::Result<()> {
    let mut options: Vec<_> = args.ffmpeg_options.split_whitespace().map(String::from).collect();
    let listens = name.contains("?listen") || options.iter().any(|it| it.ends_with("listen"));
    if name.starts_with("rtmp") && listens {
        return Err(bad_input(
            "ffmpeg's RTMP listener takes any stream key: use `panorelay serve` or `panorelay ingest`",
        ));
    }
    if args.repeat {
        options.extend(["-stream_loop", "-1"].map(String::from));
    }
    let timeout = clock::duration(args.input_timeout_s);
    let config = args.config(Box::new(|| false))?;
    let destination = Destination::new(&config.entries, &config.token);
    let spool = config.saving.spool.filter(|_| config.record.is_on());
    let max_width = args.width.map_or(usize::MAX, usize::from);
    let stream = config.stream;
    let setup = LogSetup {
        stream: Some(stream),
        fisheye_fov_deg: args.fisheye_fov,
        is_equirectangular: args.input_projection.is_some(),
        first_take: new_take_id(),
        max_width,
        ..LogSetup::default()
    };
    let (call, destination) = (&args.call, &destination);
    let new_log = spool.map(|it| move || it.log_stream(call, destination.clone(), setup, None));
    let new_log = new_log.as_ref().map(|it| it as NewLog);
    let input = Input::open_with_optics(name, &options, args.fps, setup.optics(), timeout, new_log)
        .map_err(|error| match error {
            Error::Stalled(_) | Error::Io(_) => error.into(),
            _ => bad_input(error),
        })?;
    let log = input.account().recorded_log().cloned();
    let (closing, closed) = mpsc::channel();
    let demand_all = |input: &Input| {
        if config.record.is_on() {
            let closing = closing.clone();
            input.account().demand_all(move |balance, _| _ = closing.send(balance.lost));
        }
    };
    // What is refused before it has begun is not recorded either.
    let first_width = input.size().width.min(max_width);
    format(args, first_width, input.fps())
        .inspect_err(|_| log.iter().for_each(|it| it.discard()))?;
    let outcome = with_publisher(|publisher| {
        let mut next = Some(input);
        while let Some(input) = next {
            demand_all(&input);
            let (size, sound) = (input.size(), if input.has_sound() { "with" } else { "without" });
            say!("The input is {size} at {:.2} frames/s, {sound} sound", input.fps());
            let width = size.width.min(max_width);
            let stream = log.as_ref().and_then(|it| it.setup().stream).unwrap_or(stream);
            let (source, successor) = InputTakes::new(input, args.fps, setup.optics(), timeout);
            let format = format(args, width, source.fps())?;
            next = match (take(args, format, Box::new(source), stream, publisher), &log) {
                (Err(error), Some(log))
                    if error.is::<StreamDeleted>() && log.setup().stream != Some(stream) =>
                {
                    let input = Input::of_new_stream(log, args.fps, timeout)?.ok_or(error)?;
                    complain!("WARNING: the recording has been deleted, so a new one begins");
                    Some(input)
                }
                (outcome, _) => outcome.map(|()| successor.try_recv().ok())?,
            };
        }
        Ok(())
    });
    if let Some(log) =
        log.filter(|_| outcome.as_ref().is_err_and(anyhow::Error::is::<StreamDeleted>))
    {
        log.discard();
    }
    match closed.try_iter().sum() {
        0 => outcome,
        lost => combine(outcome, Err(Unfinished::Unrecorded(lost).into())),
    }
}

/// Erases the `log` of a stream that is not to be saved. What still arrives after a deletion is a new stream.
fn on_erasure(log: Weak<StreamLog>) -> impl Fn(StreamId, Erasure) + Send {
    move |stream, why| match log.upgrade().filter(|it| it.setup().stream == Some(stream)) {
        Some(log) if log.has_ended() || why == Erasure::TooLate => log.discard(),
        Some(log) => log.begin_anew(new_stream_id(), new_take_id()),
        None => {}
    }
}

/// Publishes the scene, encoding it as it goes.
pub fn scene(args: &Args) -> anyhow::Result<()> {
    let format = scene_format(args)?;
    with_publisher(|publisher| {
        take(args, format, Box::new(Scene::new(format.fps)), new_stream_id(), publisher)
    })
}

/// Runs `takes`, the first of which starts the publisher.
fn with_publisher(
    takes: impl FnOnce(&mut Option<Publisher>) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut publisher = None;
    let outcome = takes(&mut publisher);
    // Whatever happened, what was sent must still be saved, and the viewers told.
    combine(outcome, publisher.map_or(Ok(()), Publisher::finish))
}

fn take(
    args: &Args,
    format: Format,
    source: Box<dyn Source>,
    stream: StreamId,
    publisher: &mut Option<Publisher>,
) -> anyhow::Result<()> {
    let settings = Settings {
        codec: args.codec,
        keyframe_interval: args.keyframe_every,
        stamped: args.stamp,
        keep_size: args.keep_size,
    };
    let least = publisher.as_ref().and_then(Publisher::renumbered).map_or(0, |it| it.0 + 1);
    let log = source.log().map_or_else(Weak::new, Arc::downgrade);
    let mut live =
        LiveEncoder::new(source, format, new_take_id().max(TakeId(least)), settings, clock::now)?;
    let take = live.encoder().take().clone();
    let publisher = match publisher {
        Some(publisher) => {
            publisher.begin(take, args.record.unwrap_or_default(), stream).map(|()| publisher)?
        }
        None => publisher.insert(args.start(take, stream, on_erasure(log))?),
    };
    publisher.run(live)
}

/// Publishes the scene from the pre-encoded loop in a file, making that first if need be.
pub fn pre_encoded(args: &Args, path: &Path) -> anyhow::Result<()> {
    let format = scene_format(args)?;
    if format.fps.fract() != 0.0 {
        return Err(bad_input("a pre-encoded loop needs a whole number of frames a second"));
    }
    let stored =
        PreEncodedLoop::load(path, &format).map_or_else(|| encode_loop(path, &format), Ok)?;
    let take = stored.take(new_take_id());
    let (mut id, mut pace) = (take.id, Pace::new(clock::now, take.frame_interval()));
    let mut publisher = args.start(take, new_stream_id(), |_, _| ())?;
    publisher.describe(stored.catalog(id))?;
    let mut frame = 0;
    while publisher.wait_until(clock::now())? {
        if let Some(due) = publisher.take_due_number() {
            (id, frame) = (due, 0);
            publisher.begin(
                stored.take(id),
                args.record.unwrap_or_default(),
                publisher.stream(),
            )?;
            publisher.describe(stored.catalog(id))?;
        }
        publisher.push(stored.replay(id, frame, pace.wait()))?;
        frame += 1;
    }
    publisher.finish()
}

fn encode_loop(path: &Path, format: &Format) -> anyhow::Result<PreEncodedLoop> {
    let unwritable = || format!("cannot write {}", path.display());
    if !PreEncodedLoop::may_replace(path) {
        return Err(bad_input(format!(
            "{} is not a pre-encoded loop: name a new file",
            path.display()
        )));
    }
    let file = File::create(path).with_context(unwritable).map_err(bad_input)?;
    say!("Encoding the scene into {}. This is done only once.", path.display());
    let style = ProgressStyle::with_template("{wide_bar} {percent}%, {eta} left")?;
    let bar = ProgressBar::new(PreEncodedLoop::frames(format).into()).with_style(style);
    let stored = PreEncodedLoop::encode(format, || bar.inc(1))?;
    bar.finish_and_clear();
    stored.write(file).with_context(unwritable)?;
    Ok(stored)
}
