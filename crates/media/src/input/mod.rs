//! Anything that ffmpeg can open, as a source.

mod avi;

use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Mutex;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, SyncSender, TrySendError};
use std::time::Duration;

use panorelay_proto::sphere::{Layout, Projection, Tile};
use rayon::prelude::*;

use self::avi::{Reader, Shot, Streams};
use crate::ffmpeg::Ffmpeg;
use crate::remap::Remap;
use crate::sound::Sample;
use crate::{Advance, Error, Format, Picture, Size, Source};

/// Streams whose scheme starts so, and devices whose path does, have a pace of their own and cannot
/// be made to wait.
const LIVE_SCHEMES: [&str; 7] = ["rtsp", "rtmp", "srt", "rtp", "rist", "udp", "tcp"];
const LIVE_DEVICES: [&str; 2] = ["/dev/video", "/dev/v4l/"];
/// An input that gives no picture for this long has stalled.
const STALL: Duration = Duration::from_secs(2);
/// Decoded shots that may wait for the encoder: enough to ride out one slow frame.
const QUEUED_SHOTS: usize = 4;
/// How far from 2:1 a picture may be, as some cameras round their sizes to whole macroblocks.
const SHAPE_TOLERANCE: f64 = 0.01;

/// An equirectangular picture from a file, a stream or a device, and its sound.
pub struct Input {
    name: String,
    ffmpeg: Ffmpeg,
    streams: Streams,
    live: bool,
    patience: Duration,
    stalled: Duration,
    /// Only `advance` reads it; the lock is what lets tiles be painted from many threads.
    shots: Mutex<Receiver<Result<Shot, Error>>>,
    /// Used pictures go back to the reader, as fresh memory of this size is slow to touch.
    spares: Sender<Picture>,
    shot: Shot,
    cut: Cut,
}

/// How a tile is got from the input's picture.
enum Cut {
    Rectangles(Layout),
    Remaps(Vec<Remap>),
}

impl Input {
    /// Starts ffmpeg on `name`, with `options` before it, and waits for the first picture.
    /// Whenever there is none for as long as `patience`, it gives up. With `fps`, frames are
    /// dropped or repeated to make that rate.
    pub fn open(
        name: &str,
        options: &[String],
        fps: Option<f64>,
        patience: Duration,
    ) -> Result<Self, Error> {
        // With a format named, the name may be something else than a path.
        let is_path =
            name != "-" && !name.contains(':') && !options.iter().any(|option| option == "-f");
        if is_path && !Path::new(name).exists() {
            return Err(Error::NoSuchFile(name.into()));
        }
        let live = is_live(name);
        // A socket has a larger buffer than a pipe, and can time out.
        let (ours, theirs) = UnixStream::pair()?;
        ours.set_read_timeout(Some(patience))?;
        let mut ffmpeg = spawn(name, options, fps, live, theirs.into())?;
        let reader = match Reader::new(ours.try_clone()?) {
            Ok(Some(reader)) => reader,
            Ok(None) => return Err(refusal(name, ffmpeg.wait())),
            Err(_) => return Err(Error::Stalled(patience)),
        };
        ours.set_read_timeout(None)?;
        let streams = reader.streams;
        check(streams)?;

        let ((queue, shots), (spares, used)) = (mpsc::sync_channel(QUEUED_SHOTS), mpsc::channel());
        std::thread::spawn(move || read(reader, live, &queue, &used));
        Ok(Self {
            name: name.into(),
            ffmpeg,
            streams,
            live,
            patience,
            stalled: Duration::ZERO,
            shots: Mutex::new(shots),
            spares,
            shot: Shot { picture: Picture::new(streams.size), sound: Vec::new() },
            cut: Cut::Remaps(Vec::new()),
        })
    }

    /// The size of its pictures.
    pub fn size(&self) -> Size {
        self.streams.size
    }
}

fn is_live(name: &str) -> bool {
    let starts = |start: &&str| name.starts_with(start);
    (name.contains("://") && LIVE_SCHEMES.iter().any(starts)) || LIVE_DEVICES.iter().any(starts)
}

fn spawn(
    name: &str,
    options: &[String],
    fps: Option<f64>,
    live: bool,
    output: OwnedFd,
) -> Result<Ffmpeg, Error> {
    let mut command = Ffmpeg::command();
    if live {
        // By default ffmpeg studies a stream for five seconds before it passes anything on.
        command.args(["-analyzeduration", "1000000", "-flags", "low_delay"]);
    }
    command.args(options).args(["-i", name, "-map", "0:v:0", "-map", "0:a:0?"]);
    command.args(fps.iter().flat_map(|fps| ["-r".into(), fps.to_string()]));
    // Frames are repeated or dropped, and sound is stretched, so that counts alone tell the time.
    command.args(["-vsync", "cfr", "-c:v", "rawvideo", "-pix_fmt", "yuv420p"]);
    command.args(["-af", "aresample=48000:async=1000:first_pts=0"]);
    command.args(["-ac", "2", "-c:a", "pcm_f32le"]);
    command.args(["-max_interleave_delta", "1000000", "-flush_packets", "1"]);
    command.args(["-f", "avi", "pipe:1"]);
    Ffmpeg::spawn(command.stdout(output))
}

/// Why ffmpeg ended without a picture.
fn refusal(name: &str, ending: Result<(), Error>) -> Error {
    Error::Unreadable(match ending {
        Err(Error::Ffmpeg(words)) if !words.contains("matches no streams") => conceal(name, &words),
        _ => "it has no pictures".into(),
    })
}

/// ffmpeg's words without the input's name, since a stream's address may hold a password.
fn conceal(name: &str, words: &str) -> String {
    words.replace(&format!("{name}: "), "").replace(name, "the input")
}

fn check(Streams { size, fps, .. }: Streams) -> Result<(), Error> {
    let shape = size.width as f64 / size.height as f64 / 2.0;
    if !(1.0 - SHAPE_TOLERANCE..=1.0 + SHAPE_TOLERANCE).contains(&shape) {
        Err(Error::NotEquirectangular(size))
    } else if size.width > Size::MAX_SIDE || !(0.1..=240.0).contains(&fps) {
        Err(Error::Unreadable(format!("{size} at {fps:.1} frames/s is beyond what can be sent")))
    } else {
        Ok(())
    }
}

/// Passes shots on until the stream or the [`Input`] ends. A live input's shot is dropped if the
/// encoder is not ready for it, as the delay would otherwise grow without end.
fn read(
    mut reader: Reader<UnixStream>,
    live: bool,
    queue: &SyncSender<Result<Shot, Error>>,
    used: &Receiver<Picture>,
) {
    let size = reader.streams.size;
    let spare = || used.try_recv().unwrap_or_else(|_| Picture::new(size));
    while let Some(shot) = reader.next(spare).transpose() {
        let failed = shot.is_err();
        let gone = if live && !failed {
            matches!(queue.try_send(shot), Err(TrySendError::Disconnected(_)))
        } else {
            queue.send(shot).is_err()
        };
        if failed || gone {
            return;
        }
    }
}

impl Source for Input {
    fn fps(&self) -> f64 {
        self.streams.fps
    }

    fn has_sound(&self) -> bool {
        self.streams.has_sound
    }

    fn is_live(&self) -> bool {
        self.live
    }

    fn prepare(&mut self, format: &Format) {
        let (from, layout) = ((Projection::Erp, self.streams.size), format.layout);
        self.cut = match layout.projection {
            Projection::Erp => Cut::Rectangles(layout),
            Projection::Eac => {
                let tiles = (0..layout.tile_count()).into_par_iter();
                Cut::Remaps(
                    tiles
                        .map(|tile| Remap::new(from, layout, tile, format.tile(Tile(tile as u8))))
                        .collect(),
                )
            }
        };
    }

    fn advance(&mut self) -> Result<Advance, Error> {
        match self.shots.get_mut().expect("never locked").recv_timeout(STALL) {
            Ok(shot) => {
                let used = std::mem::replace(&mut self.shot, shot?);
                // The reader may have ended already.
                let _ = self.spares.send(used.picture);
                self.stalled = Duration::ZERO;
                Ok(Advance::Frame)
            }
            Err(RecvTimeoutError::Timeout) => {
                self.stalled += STALL;
                let patient = self.stalled < self.patience;
                if patient { Ok(Advance::Stalled) } else { Err(Error::Stalled(self.stalled)) }
            }
            Err(RecvTimeoutError::Disconnected) => match self.ffmpeg.wait() {
                Err(Error::Ffmpeg(words)) => Err(Error::Ffmpeg(conceal(&self.name, &words))),
                ending => ending.map(|()| Advance::Ended),
            },
        }
    }

    fn paint(&self, tile: Tile, picture: &mut Picture) {
        match &self.cut {
            Cut::Rectangles(layout) => {
                let [left, top, right, bottom] = layout.rect(tile);
                picture.cut_from(&self.shot.picture, [left, top], [right, bottom]);
            }
            Cut::Remaps(remaps) => remaps[tile.index()].apply(&self.shot.picture, picture),
        }
    }

    fn sound(&self) -> &[Sample] {
        &self.shot.sound
    }
}
