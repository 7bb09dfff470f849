//! Anything that ffmpeg can open, or that a camera pushes, as a source.

mod cadence;
mod decode;
mod demux;
mod jitter_buffer;
mod ledger;
mod push;
mod reader;
mod soundtrack;
mod timeline;

use std::path::Path;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use panorelay_proto::sphere::{Layout, Projection, Tile};
use rayon::prelude::*;

use self::decode as nut;
use self::decode::{Decoder, Process, Streams, TIME_OFFSET_S, USUAL_FPS, is_live, stall_or};
pub use self::decode::{Fisheye, Probe};
pub use self::demux::Container;
use self::jitter_buffer::JitterBuffer;
use self::ledger::Ledger;
use self::push::Pump;
pub use self::push::{Push, Sequel};
use self::reader::{Decoded, Reader, STALL};
use self::timeline::Timeline;
use crate::remap::Remap;
use crate::sound::Sample;
use crate::{Advance, Error, Format, Losses, Origin, Picture, Size, Source};

/// After a wait this long, the repeats that fill a gap in a live input's timestamps are skipped:
/// the picture has already stood still for them.
const GAP: Duration = Duration::from_millis(250);
/// A decoder that is given a pushed stream, and makes no frame of it for this long, has hung.
const HUNG: Duration = Duration::from_secs(10);
/// How much faster an input plays when it is hurried.
const HURRY: f64 = 3.0;
/// Decoded frames that may wait for the encoder. Beyond them ffmpeg waits: nothing is dropped.
const QUEUED_FRAMES: usize = 4;

/// How an input's frames are timed.
#[derive(Default)]
struct Timing {
    /// The rate to make, if not the input's own.
    fps: Option<f64>,
    /// Whether pictures are meant to be left out for that.
    is_thinned: bool,
    /// Whether it is a file, whose next frame is always at hand.
    is_file: bool,
    /// Since when the input has been sending, if it is live.
    live_since: Option<Instant>,
    /// The timestamp at which it takes over from another input, without skipping anything.
    from_s: Option<f64>,
    /// What that one has put in frames.
    ledger: Ledger,
}

/// An equirectangular picture from a file, a stream or a device, and its sound.
pub struct Input {
    process: Process,
    /// None unless it is pushed.
    pump: Option<Arc<Pump>>,
    streams: Streams,
    fps: f64,
    /// None unless it is live.
    jitter_buffer: Option<JitterBuffer>,
    timeout: Duration,
    /// Only `advance` reads it; the lock is what lets tiles be painted from many threads.
    frames: Mutex<Receiver<Result<Decoded, Error>>>,
    /// Used pictures go back to the reader, as fresh memory of this size is slow to touch.
    spares: Sender<Picture>,
    picture: Picture,
    sound: Vec<Sample>,
    origin: Origin,
    /// Where in the stream its first frame that was not skipped begins.
    opened_s: Option<f64>,
    losses: Arc<Mutex<Losses>>,
    /// How long the decoder has had something to do since its last frame.
    unanswered: Duration,
    /// When the frame left the decoder, and when it is due if the input is live.
    arrived: Instant,
    due: Option<Instant>,
    /// How much is skipped at its start, if not all the time until it is first played.
    opening: Option<Duration>,
    /// Whether the frame is the first, which `advance` has yet to give.
    is_first: bool,
    is_last: bool,
    backlog: Backlog,
    is_hurried: bool,
    has_caught_up: bool,
    cut: Cut,
}

/// Frames of a live input whose time passed while they were awaited.
#[derive(Clone, Copy, Default)]
struct Backlog {
    length: Duration,
    /// Whether all of them are skipped, or only those that fill a gap.
    is_stale: bool,
}

impl Backlog {
    /// Notes a frame whose time is a `step` after the last one's. Returns whether it is part of the backlog.
    fn pass(&mut self, step: Duration, interval: Duration, is_filler: bool) -> bool {
        // The wait for a gap that was left out has held nothing up.
        self.length = self.length.saturating_sub(step.max(interval));
        // A picture is overdue only once the next frame is due.
        if is_filler { !self.length.is_zero() } else { self.length >= interval }
    }
}

/// How a tile is got from the input's picture.
enum Cut {
    Rectangles(Layout),
    /// With the format and the picture's size that they were made for.
    Remaps(Vec<Remap>, Format, Size),
}

impl Input {
    /// Starts ffmpeg on `name`, with `options` before it, and waits for the first picture.
    /// Whenever there is none for as long as `timeout`, it gives up. With `fps`, frames are
    /// dropped or repeated to make that rate.
    pub fn open(
        name: &str,
        options: &[String],
        fps: Option<f64>,
        timeout: Duration,
    ) -> Result<Self, Error> {
        Self::open_with_lenses(name, options, fps, None, timeout)
    }

    /// Like `open`. With the field of view of each lens, pictures that look like dual fisheye are stitched.
    pub fn open_with_lenses(
        name: &str,
        options: &[String],
        fps: Option<f64>,
        fisheye_fov_deg: Option<f32>,
        timeout: Duration,
    ) -> Result<Self, Error> {
        // With a format named, the name may be something else than a path.
        let is_path =
            name != "-" && !name.contains(':') && !options.iter().any(|option| option == "-f");
        if is_path && !Path::new(name).exists() {
            return Err(Error::NoSuchFile(name.into()));
        }
        let is_file = is_path && Path::new(name).is_file();
        let live_since = is_live(name).then(Instant::now);
        let timing =
            Timing { fps, is_thinned: fps.is_some(), is_file, live_since, ..Timing::default() };
        Self::start(Decoder::open(name, options, fisheye_fov_deg, timeout)?, None, timing, timeout)
    }

    /// Runs a decoder until its first frame.
    fn start(
        (mut process, packets): (Process, Decoder),
        pump: Option<Arc<Pump>>,
        Timing { fps, is_thinned, is_file, live_since, from_s, ledger }: Timing,
        timeout: Duration,
    ) -> Result<Self, Error> {
        let streams = packets.streams;
        let fps = fps.or(streams.fps).unwrap_or(USUAL_FPS);
        check_rate(fps)?;
        let first_s = from_s.map_or(0.0, |from_s| from_s + TIME_OFFSET_S);
        let first_s = first_s.max(ledger.opened_s.unwrap_or(0.0));
        let mut timeline = Timeline::new(streams, fps, is_thinned, live_since.is_some(), first_s);
        timeline.ledger = ledger;
        let (spares, used) = mpsc::channel();
        let losses = Arc::<Mutex<Losses>>::default();
        let mut reader =
            Reader { packets, timeline, used, pump: pump.clone(), losses: losses.clone() };
        let frame = match reader.next() {
            Ok(Some(decoded)) => decoded.frame,
            Ok(None) => return Err(process.refusal()),
            Err(error) => return Err(stall_or(error, timeout)),
        };
        reader.packets.lift_timeout()?;

        let (queue, frames) = mpsc::sync_channel(QUEUED_FRAMES);
        std::thread::spawn(move || reader.pass_on(&queue, is_file));
        let interval = Duration::from_secs_f64(1.0 / fps);
        Ok(Self {
            process,
            pump,
            streams,
            fps,
            jitter_buffer: live_since.map(|_| JitterBuffer::new(interval)),
            timeout,
            frames: Mutex::new(frames),
            spares,
            picture: frame.picture.expect("the first frame has a picture"),
            sound: frame.sound,
            origin: frame.origin,
            opened_s: None,
            losses,
            unanswered: Duration::ZERO,
            arrived: live_since.unwrap_or_else(Instant::now),
            opening: None,
            due: None,
            is_first: live_since.is_none() || from_s.is_some(),
            is_last: false,
            backlog: Backlog::default(),
            is_hurried: false,
            has_caught_up: false,
            cut: Cut::Rectangles(Layout::DEFAULT),
        })
    }

    /// The size of the present picture.
    pub fn present_size(&self) -> Size {
        self.picture.size()
    }

    /// The size of its first picture.
    pub fn size(&self) -> Size {
        self.streams.size
    }

    /// Whether it has a pace of its own.
    pub fn is_live(&self) -> bool {
        self.jitter_buffer.is_some()
    }

    /// Once a pushed input has ended: the rest of its stream, if that needs a decoder of its own.
    pub fn sequel(&mut self) -> Option<Sequel> {
        let mut sequel = self.pump.as_ref()?.take_sequel()?;
        sequel.ledger.opened_s = sequel.ledger.opened_s.or(self.opened_s);
        Some(sequel)
    }

    /// Has a live input play faster from now on, at `min_fps` or more, and skip no picture. Returns
    /// whether nothing that had arrived was left waiting when the last frame was asked for.
    pub fn hurry(&mut self, min_fps: f64) -> bool {
        if let Some(buffer) = &mut self.jitter_buffer {
            buffer.set_interval(Duration::from_secs_f64(1.0 / (HURRY * self.fps).max(min_fps)));
        }
        self.is_hurried = true;
        self.has_caught_up
    }

    /// Has a live input that has yet to play skip only the time that has passed so far. What it waits from
    /// now on is a delay, which it makes up for later.
    pub fn skip_no_further(&mut self) {
        self.opening = Some(self.arrived.elapsed());
    }

    /// Passes over all that is left, for up to `limit`. Returns how many pictures that was, and whether
    /// there may be more.
    pub fn skip_rest(&mut self, limit: Duration) -> (u64, bool) {
        let (until, mut pictures) = (Instant::now() + limit, 0);
        let frames = self.frames.get_mut().expect("never locked");
        while let Some(left) = until.checked_duration_since(Instant::now()) {
            match frames.recv_timeout(left) {
                Ok(Ok(decoded)) => pictures += u64::from(decoded.frame.picture.is_some()),
                Err(RecvTimeoutError::Disconnected) => {
                    return (pictures, self.pump.as_ref().is_some_and(|pump| pump.has_sequel()));
                }
                _ => break,
            }
        }
        (pictures, true)
    }

    /// Whether its decoder has had no room for a picture.
    pub fn lacks_memory(&self) -> bool {
        self.process.lacks_memory()
    }

    /// Why its decoder may have lost pictures, going by what that has complained of.
    pub fn complaints(&self) -> String {
        self.process.complaints()
    }

    /// What has been done about its latest pictures, if they were taken for dual fisheye.
    pub fn fisheye(&self) -> Option<Fisheye> {
        self.process.fisheye()
    }

    /// Moves to the next frame that is not to be skipped.
    fn next_frame(&mut self) -> Result<Advance, Error> {
        let began = Instant::now();
        while began.elapsed() < STALL {
            let asked = Instant::now();
            let frames = self.frames.get_mut().expect("never locked");
            let received = frames.recv_timeout(STALL);
            self.has_caught_up = !matches!(&received, Ok(Ok(it)) if it.arrived < asked)
                && self.pump.as_ref().is_none_or(|pump| pump.is_idle());
            let decoded = match received {
                Ok(decoded) => decoded?,
                Err(RecvTimeoutError::Timeout) if self.arrived.elapsed() < self.timeout => {
                    if self.pump.as_ref().is_some_and(|pump| pump.has_offered()) {
                        self.unanswered += STALL;
                    }
                    if self.unanswered > HUNG {
                        return Err(Error::Stalled(HUNG));
                    }
                    break;
                }
                Err(RecvTimeoutError::Timeout) => return Err(Error::Stalled(self.timeout)),
                Err(RecvTimeoutError::Disconnected) => {
                    return self.process.wait().map(|()| Advance::Ended);
                }
            };
            let skip = self.is_live() && self.is_overdue(&decoded, asked.elapsed());
            (self.arrived, self.unanswered) = (decoded.arrived, Duration::ZERO);
            self.is_last = decoded.is_last;
            (self.sound, self.origin) = (decoded.frame.sound, decoded.frame.origin);
            if let Some(picture) = decoded.frame.picture {
                // The reader may have ended already.
                let _ = self.spares.send(std::mem::replace(&mut self.picture, picture));
            }
            if !skip || !self.origin.late_sound.is_empty() {
                return Ok(Advance::Frame);
            }
            if let Some(buffer) = &mut self.jitter_buffer {
                buffer.reset();
            }
        }
        Ok(Advance::Stalled)
    }

    /// Whether a frame, which was `awaited` so long, is part of a backlog that is to be skipped.
    fn is_overdue(&mut self, decoded: &Decoded, awaited: Duration) -> bool {
        let interval = Duration::from_secs_f64(1.0 / self.fps);
        let has_stalled =
            decoded.silence > STALL && self.pump.as_ref().is_none_or(|pump| pump.was_silent());
        let is_starting = self.due.is_none() && !self.backlog.is_stale;
        if is_starting {
            let length = self.opening.unwrap_or_else(|| self.arrived.elapsed());
            self.backlog = Backlog { length, is_stale: true };
        } else if has_stalled || awaited > GAP {
            let length = decoded.arrived - self.arrived;
            self.backlog = Backlog { length, is_stale: has_stalled };
        } else if awaited > interval / 2 {
            // Frames come at their own pace again.
            self.backlog.length = Duration::ZERO;
        }
        let is_stale = self.backlog.is_stale && !self.is_hurried;
        let step_s = decoded.frame.origin.time_s - self.origin.time_s;
        let step = Duration::try_from_secs_f64(step_s).ok().filter(|_| !is_starting);
        self.backlog.pass(step.unwrap_or(interval), interval, decoded.frame.is_filler)
            && (is_stale || decoded.frame.is_filler)
    }
}

fn check_rate(fps: f64) -> Result<(), Error> {
    match fps {
        0.1..=240.0 => Ok(()),
        _ => Err(Error::Unreadable(format!("{fps:.1} frames/s is beyond what can be sent"))),
    }
}

impl Source for Input {
    fn fps(&self) -> f64 {
        self.fps
    }

    fn has_sound(&self) -> bool {
        self.streams.has_sound
    }

    fn due(&self) -> Option<Instant> {
        self.due
    }

    fn is_last(&self) -> bool {
        self.is_last
    }

    fn take_losses(&mut self) -> Losses {
        std::mem::take(&mut self.losses.lock().expect("nothing panics with it"))
    }

    fn prepare(&mut self, format: &Format) {
        let (from, layout) = ((Projection::Erp, self.picture.size()), format.layout);
        self.cut = match layout.projection {
            Projection::Erp => Cut::Rectangles(layout),
            Projection::Eac => {
                let tiles = (0..layout.tile_count()).into_par_iter();
                Cut::Remaps(
                    tiles
                        .map(|tile| Remap::new(from, layout, tile, format.tile(Tile(tile as u8))))
                        .collect(),
                    *format,
                    from.1,
                )
            }
        };
    }

    fn advance(&mut self) -> Result<Advance, Error> {
        if !std::mem::take(&mut self.is_first) {
            match self.next_frame()? {
                Advance::Frame => {}
                other => return Ok(other),
            }
        }
        self.opened_s.get_or_insert(self.origin.time_s - 0.5 / self.fps);
        if let Cut::Remaps(_, format, size) = self.cut
            && size != self.picture.size()
        {
            self.prepare(&format);
        }
        if let Some(buffer) = &mut self.jitter_buffer {
            let due = buffer.schedule(Instant::now(), self.arrived);
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            self.due = Some(due);
        }
        Ok(Advance::Frame)
    }

    fn paint(&self, tile: Tile, picture: &mut Picture) {
        match &self.cut {
            Cut::Rectangles(layout) => {
                let [left, top, right, bottom] = layout.rect(tile);
                picture.cut_from(&self.picture, [left, top], [right, bottom]);
            }
            Cut::Remaps(remaps, ..) => remaps[tile.index()].apply(&self.picture, picture),
        }
    }

    fn sound(&self) -> &[Sample] {
        &self.sound
    }

    fn origin(&self) -> Option<&Origin> {
        Some(&self.origin)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Which frames are skipped, at one a second. Each has the seconds for which it was awaited, those by
    /// which its time follows the last one's, and whether it only fills a gap.
    fn skipped(frames: &[(f64, f64, bool)]) -> Vec<usize> {
        let options = ["-f", "lavfi"].map(String::from);
        let mut input = Input::open("color=s=128x64:r=1:d=1", &options, None, HUNG * 6).unwrap();
        input.due = Some(Instant::now());
        let is_skipped = |&nth: &usize| {
            let (wait_s, step_s, is_filler) = frames[nth];
            let origin = Origin { time_s: input.origin.time_s + step_s, ..input.origin.clone() };
            let frame = timeline::Frame { picture: None, sound: Vec::new(), is_filler, origin };
            let silence = Duration::from_secs_f64(wait_s);
            let decoded =
                Decoded { frame, arrived: input.arrived + silence, silence, is_last: false };
            let is_overdue = input.is_overdue(&decoded, silence);
            (input.arrived, input.origin) = (decoded.arrived, decoded.frame.origin);
            is_overdue
        };
        (0..frames.len()).filter(is_skipped).collect()
    }

    #[test]
    fn a_picture_that_comes_on_time_after_seconds_is_not_skipped() {
        assert_eq!(skipped(&[(2.01, 1.0, true), (0.0, 1.0, false)]), [0]);
        assert_eq!(skipped(&[(2.6, 1.0, true), (0.0, 1.0, false)]), [0]);
        // A longer gap has been left out.
        assert!(skipped(&[(5.01, 5.0, false), (5.01, 5.0, false)]).is_empty());
        // These were held up.
        let next = (0.0, 1.0, false);
        assert_eq!(skipped(&[(4.01, 1.0, false), next, next, next]), [0, 1, 2]);
    }
}
